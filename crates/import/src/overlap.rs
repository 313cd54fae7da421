//! A file's lines beside the table's rows that have the same values.
//!
//! Both sides are sorted by a fingerprint that ignores only what saving a file again can change, such as padding.

use super::{
    scratch::{Run, Sorter, Spool},
    snapshot::{RowVersion, Snapshot, values_in},
    source::Line,
};
use crate::reader::{
    column_at,
    meaning::{self, Fingerprint, fingerprint},
};
use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use itertools::{Either, Itertools};
use std::{collections::BTreeMap, io, path::Path};
use troth_model::{Comparison, Condition, Table, Value};

/// So many old versions are followed up at once.
const CHUNK: usize = 4096;

/// A version of a row, and what has become of it. A line is found by any version, so staff may update its row.
#[derive(Clone, BorshSerialize, BorshDeserialize, PartialEq, Eq, PartialOrd, Ord)]
pub struct Stored {
    pub state: State,
    pub version: RowVersion,
}

#[derive(Clone, BorshSerialize, BorshDeserialize, PartialEq, Eq, PartialOrd, Ord)]
pub enum State {
    Present,
    /// The row has been updated, to this.
    Became(RowVersion),
    /// Staff have reversed it. It still stands for its line, and cannot be withdrawn again.
    Cancelled,
    /// It was deleted, or an import has reversed it.
    Gone,
}

#[derive(BorshSerialize, BorshDeserialize, PartialEq, Eq, PartialOrd, Ord)]
enum Entry {
    Row(Stored),
    Line(Line),
}

impl Stored {
    /// The row as it is now, or was last.
    pub fn latest(&self) -> &[Value] {
        if let State::Became(present) = &self.state { &present.row } else { &self.version.row }
    }

    /// When the row was last written, deleted or withdrawn.
    pub fn last_change(&self) -> i128 {
        let ended = self.version.until.unwrap_or(self.version.since);
        if let State::Became(present) = &self.state { present.since } else { ended }
    }

    /// What all the versions of the row have in common.
    pub fn key(&self, table: &Table) -> Fingerprint {
        fingerprint(&values_in(&table.primary_key, self.latest()))
    }
}

/// All the versions that meet the condition. A row is followed by its primary key, or by its made id if that is a part of it.
pub async fn rows(snapshot: Snapshot<'_>, condition: Condition, id: Option<usize>, dir: &Path) -> Result<Run<Stored>> {
    let (mut all, mut ended) = (Spool::new(dir)?, Spool::new(dir)?);
    let sort = |version: RowVersion| match version.until {
        None => all.push(&Stored { state: State::Present, version }),
        Some(_) => ended.push(&version),
    };
    snapshot.for_each_version(condition, sort).await?;
    let key = &snapshot.table.primary_key[..];
    let id = id.map(|id| [column_at(id)]).filter(|id| key.len() > 1 && key.contains(&id[0]));
    for chunk in &ended.end_run()?.items().chunks(CHUNK) {
        let mut gone: Vec<_> = chunk.try_collect()?;
        for columns in [key].into_iter().chain(id.as_ref().map(|id| &id[..])) {
            let later = snapshot.versions_of(columns, gone.iter().map(|it| values_in(columns, &it.row))).await?;
            for version in std::mem::take(&mut gone) {
                let mut later = later.get(&values_in(columns, &version.row)).into_iter().flatten();
                match later.find(|later| later.until.is_none() && Some(later.since) >= version.until) {
                    Some(present) => all.push(&Stored { state: State::Became(present.clone()), version })?,
                    None => gone.push(version),
                }
            }
        }
        gone.into_iter().try_for_each(|version| all.push(&Stored { state: State::Gone, version }))?;
    }
    Ok(all.end_run()?)
}

/// Selects the rows whose numbers and times at these places lie within those of the lines.
pub fn bounds(lines: &Run<Line>, places: impl Iterator<Item = usize>) -> io::Result<Condition> {
    let mut ranges = BTreeMap::from_iter(places.map(|place| (place, (i64::MAX, i64::MIN))));
    for line in lines.items() {
        let Ok(row) = line?.row else { continue };
        ranges.retain(|&place, (least, greatest)| {
            row[place].cell().int().map(|n| (*least, *greatest) = (n.min(*least), n.max(*greatest))).is_some()
        });
    }
    let within = |(place, (least, greatest)): (usize, (i64, i64))| {
        let compare = |comparison, bound: i64| Condition::Compare(column_at(place), comparison, bound.into());
        match least == greatest {
            true => vec![compare(Comparison::Equal, least)],
            false => vec![compare(Comparison::GreaterOrEqual, least), compare(Comparison::LessOrEqual, greatest)],
        }
    };
    Ok(Condition::And(ranges.into_iter().flat_map(within).collect()))
}

/// Visits each set of rows and sound lines that agree at the `places`. Present rows come first.
pub fn for_each_set(
    table: &Table,
    places: &[usize],
    (rows, lines): (&Run<Stored>, &Run<Line>),
    dir: &Path,
    mut visit: impl FnMut(Vec<Stored>, Vec<Line>) -> io::Result<()>,
) -> io::Result<()> {
    let mut sorter = Sorter::new(dir)?;
    for stored in rows.items() {
        let stored = stored?;
        sorter.push((meaning::of_row(table, places, &stored.version.row), Entry::Row(stored)))?;
    }
    for line in lines.items().filter_ok(|line| line.row.is_ok()) {
        let line = line?;
        sorter.push((meaning::of_row(table, places, line.sound()), Entry::Line(line)))?;
    }
    sorter.finish()?.process_results(|entries| {
        entries.chunk_by(|(meaning, _)| *meaning).into_iter().try_for_each(|(_, set)| {
            let (rows, lines) = set.partition_map(|(_, entry)| match entry {
                Entry::Row(stored) => Either::Left(stored),
                Entry::Line(line) => Either::Right(line),
            });
            visit(rows, lines)
        })
    })?
}
