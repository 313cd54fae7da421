//! A file's lines beside the table's rows that mean the same.
//!
//! A made id hashes a line as it is spelt, its place among equal lines, and the table's rule of ownership. A key of text
//! is stored as it is spelt. So the table may hold a line under another key than the one that it gets today. Both sides are
//! therefore sorted by what they mean, and [`super::pairing`] then tells which row is which line's.

use super::{
    moves, repeats,
    scratch::{Run, Sorter, Spool},
    snapshot::{Snapshot, holding_any_if_few, values_in, written_after},
    source::{Line, Source},
};
use crate::reader::{
    self,
    meaning::{self, Fingerprint},
};
use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use std::{
    collections::{BTreeMap, HashMap},
    io,
    path::Path,
};
use troth_model::{ColumnId, Comparison, Condition, Height, Table, Type, Value, time::DAY};

/// The file's sound lines and the stored rows that may be theirs, in the order of their meanings.
pub struct Overlap {
    entries: Run<(Fingerprint, Entry)>,
    /// The present keys of the rows that have kept their made ids under other keys, by their former keys.
    pub moves: HashMap<Vec<Value>, Vec<Value>>,
}

#[derive(BorshSerialize, BorshDeserialize, PartialEq, Eq, PartialOrd, Ord)]
enum Entry {
    Stored(Vec<Value>),
    Former(Vec<Value>),
    Line(Line),
}

/// Which rows are fetched, and what they are sorted by.
pub struct Search<'a> {
    /// The places of the values that make up a meaning, in rising order.
    pub meaningful: Vec<usize>,
    /// A row's numbers and times at these places must lie within the file's.
    pub bounded: Vec<usize>,
    /// Only rows that were written after this are wanted.
    pub after: Option<Height>,
    /// If rows have a key, those that have been updated are also found by what they once were.
    pub key: Option<&'a [ColumnId]>,
    /// If this is only a part of the key, or none of it, a row is followed when its key changes.
    pub made_id: Option<ColumnId>,
    /// Unrelated rows may have one made id, as the first cheques of two funds do.
    pub may_share_ids: bool,
    /// Rows within a day of the file's times are wanted too.
    pub has_margin: bool,
}

impl Search<'_> {
    /// It finds only the present versions of rows.
    pub fn new(meaningful: Vec<usize>, bounded: Vec<usize>, after: Option<Height>) -> Self {
        Self { meaningful, bounded, after, key: None, made_id: None, may_share_ids: false, has_margin: false }
    }
}

/// Rows and lines with one meaning.
#[derive(Default)]
pub struct Equals {
    pub stored: Vec<Vec<Value>>,
    /// Earlier versions of rows that the table still holds.
    pub former: Vec<Vec<Value>>,
    pub lines: Vec<Line>,
}

/// The place of a line's first time.
pub fn time_place(table: &Table, source: &Source) -> Option<usize> {
    source.compared_places.iter().copied().find(|&place| table.declared()[place].kind.is_time())
}

/// The places by which the stored rows can be narrowed down, if all those of the file's period are to remain.
pub fn period_places(table: &Table, source: &Source) -> Vec<usize> {
    let time = time_place(table, source);
    let is_bounded = |&place: &usize| {
        time.is_none_or(|time| time == place)
            || source.constant_places.contains(&place)
            || reader::is_identifier(table, place)
    };
    source.compared_places.iter().copied().filter(is_bounded).collect()
}

impl Overlap {
    pub async fn find(snapshot: Snapshot<'_>, lines: &Run<Line>, search: Search<'_>, dir: &Path) -> Result<Self> {
        let meaning = |row: &[Value]| meaning::of_row(snapshot.table, &search.meaningful, row);
        let mut ranges = BTreeMap::from_iter(search.bounded.iter().map(|&place| (place, (i64::MAX, i64::MIN))));
        let mut sorter = Sorter::new(dir)?;
        for line in lines.items() {
            let line = line?;
            let Ok(row) = &line.row else { continue };
            ranges.retain(|&place, (least, greatest)| {
                row[place].cell().int().map(|n| (*least, *greatest) = (n.min(*least), n.max(*greatest))).is_some()
            });
            sorter.push((meaning(row), Entry::Line(line)))?;
        }
        let bounds = ranges.into_iter().flat_map(|(place, (least, greatest))| {
            // Another export may have had a line's time with more or less precision.
            let kind = &snapshot.table.declared()[place].kind;
            let has_margin = search.has_margin && kind.is_time() && *kind != Type::Date && least <= greatest;
            let margin = has_margin.then(|| kind.fit(i128::from(DAY - 1).into())?.cell().int()).flatten().unwrap_or(0);
            within(reader::column_at(place), (least.saturating_sub(margin), greatest.saturating_add(margin)))
        });
        let condition = Condition::And(bounds.chain(search.after.map(written_after)).collect());
        snapshot.for_each_row(condition.clone(), |row| sorter.push((meaning(&row), Entry::Stored(row)))).await?;
        let mut moves = HashMap::new();
        if let Some(key) = search.key {
            let mut ended = Spool::new(dir)?;
            snapshot.for_each_ended_row(condition, |row| ended.push(&row)).await?;
            let mut push = |row: Vec<Value>| sorter.push((meaning(&row), Entry::Former(row)));
            let id = search.made_id.map(|id| [id]).filter(|id| id != key);
            let mut gone = HashMap::<_, Vec<_>>::new();
            let sort = |row: Vec<Value>, is_held| match id {
                _ if is_held => push(row),
                Some(id) => {
                    gone.entry(values_in(&id, &row)).or_default().push(row);
                    Ok(())
                }
                None => Ok(()),
            };
            repeats::look_up_keys(snapshot, key, ended.end_run()?.items(), sort).await?;
            if let Some(id) = id.filter(|_| !gone.is_empty()) {
                let sought = holding_any_if_few(&id, gone.keys().cloned());
                let mut histories = HashMap::<_, Vec<_>>::new();
                snapshot
                    .for_each_version(sought, |version| {
                        let id = values_in(&id, &version.row);
                        if gone.contains_key(&id) {
                            histories.entry(id).or_default().push(version);
                        }
                    })
                    .await?;
                for (id, versions) in histories {
                    for former in gone.remove(&id).into_iter().flatten() {
                        if let Some(present) = moves::follow(&former, &versions, key, search.may_share_ids) {
                            moves.insert(values_in(key, &former), values_in(key, present));
                            push(former)?;
                        }
                    }
                }
            }
        }
        Ok(Self { entries: sorter.into_run(dir)?, moves })
    }

    pub fn for_each(&self, mut visit: impl FnMut(Fingerprint, Equals) -> io::Result<()>) -> io::Result<()> {
        let mut entries = self.entries.items();
        let mut next = entries.read()?;
        while let Some(&(meaning, _)) = next.as_ref() {
            let mut equals = Equals::default();
            while let Some((_, entry)) = next.take_if(|(other, _)| *other == meaning) {
                match entry {
                    Entry::Stored(row) => equals.stored.push(row),
                    Entry::Former(row) => equals.former.push(row),
                    Entry::Line(line) => equals.lines.push(line),
                }
                next = entries.read()?;
            }
            visit(meaning, equals)?;
        }
        Ok(())
    }

    /// For rows that have no key to look up: the first line for which no stored row is left.
    pub fn first_missing_line(&self) -> io::Result<Option<u64>> {
        let mut first = None;
        self.for_each(|_, Equals { stored, lines, .. }| {
            first = first.into_iter().chain(lines.get(stored.len()).map(|line| line.number)).min();
            Ok(())
        })?;
        Ok(first)
    }
}

impl Equals {
    /// The values that they share, but for their spelling.
    pub fn row(&self) -> &[Value] {
        self.stored.first().or(self.former.first()).map_or_else(|| self.lines[0].made().0, Vec::as_slice)
    }
}

fn within(column: ColumnId, (least, greatest): (i64, i64)) -> Vec<Condition> {
    if least == greatest {
        return vec![Condition::equal(column, least.into())];
    }
    let bounds = [(Comparison::GreaterOrEqual, least), (Comparison::LessOrEqual, greatest)];
    bounds.map(|(comparison, bound)| Condition::Compare(column, comparison, bound.into())).into()
}
