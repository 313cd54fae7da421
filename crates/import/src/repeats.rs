//! Which lines of a file the table already holds.

use super::{
    scratch::{Items, Run, Spool},
    snapshot::{QUERIES_AT_ONCE, Snapshot, holding_any, keys_per_query, values_in},
    source::{Line, Source},
};
use crate::reader::{self, meaning, place};
use anyhow::{Result, bail};
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use std::{io, path::Path, pin::pin};
use troth_model::{ColumnId, Table, Value};

/// The first key that the file gives or makes. Rows have none if validators generate their only key.
pub fn lookup_key<'a>(table: &'a Table, filled_places: &[usize]) -> Option<&'a [ColumnId]> {
    let is_filled = |column: &ColumnId| filled_places.contains(&place(*column));
    let is_known = |column: &ColumnId| is_filled(column) || !table.columns[column.index()].has_generated_default();
    reader::keys(table).find(|key| key.iter().all(is_known) && key.iter().any(is_filled))
}

/// The key that tells of every sound line whether the table holds it, if there is one.
pub fn key_of_all<'a>(table: &'a Table, source: &Source) -> io::Result<Option<&'a [ColumnId]>> {
    let Some(key) = lookup_key(table, &source.filled_places) else { return Ok(None) };
    Ok((!any_lacks_key(table, key, &source.lines)?).then_some(key))
}

fn any_lacks_key(table: &Table, key: &[ColumnId], lines: &Run<Line>) -> io::Result<bool> {
    let mut columns = key.iter().map(|column| &table.columns[column.index()]);
    let lacks_key = |line: Line| line.row.is_ok() && row_with_key(table, key, &line).is_none();
    Ok(columns.any(|column| column.nullable || column.has_generated_default())
        && lines.items().process_results(|mut lines| lines.any(lacks_key))?)
}

/// Returns the first line up to `last_line` whose row is not in the table, or differs there. With `lacks_keyless`, a
/// line with no key counts too.
///
/// The record of a finished import is kept, since its run may have been killed before it could report. So the record
/// cannot tell such a rerun from a wish to load the file again after its rows were deleted. Only the table can.
pub async fn first_missing_line(
    snapshot: Snapshot<'_>,
    key: &[ColumnId],
    lines: Items<Line>,
    last_line: u64,
    lacks_keyless: bool,
) -> Result<Option<u64>> {
    let mut looked_up = pin!(look_up(snapshot, key, lines));
    while let Some((line, held)) = looked_up.try_next().await?.filter(|(line, _)| line.number <= last_line) {
        if let Err(row) = line.row {
            bail!("an earlier run imported line {}, which is now refused: {}", line.number, row.why);
        }
        if held.map_or(lacks_keyless, |held| held != Held::ItsRow) {
            return Ok(Some(line.number));
        }
    }
    Ok(None)
}

/// Returns the lines that the table does not hold, and the number of the others.
pub async fn without_stored(
    snapshot: Snapshot<'_>,
    key: &[ColumnId],
    lines: Items<Line>,
    dir: &Path,
) -> Result<(Run<Line>, u64)> {
    let mut looked_up = pin!(look_up(snapshot, key, lines));
    let mut new_lines = Spool::new(dir)?;
    let mut stored = 0;
    while let Some((line, held)) = looked_up.try_next().await? {
        match held {
            Some(Held::ItsRow) => stored += 1,
            _ => new_lines.push(&line)?,
        }
    }
    Ok((new_lines.end_run()?, stored))
}

/// What the table has under a line's key.
#[derive(Clone, Copy, PartialEq)]
enum Held {
    Nothing,
    OtherValues,
    ItsRow,
}

/// Each line, with what the table holds of it. That is unknown if it is unreadable or has no key.
fn look_up(
    snapshot: Snapshot<'_>,
    key: &[ColumnId],
    lines: impl Iterator<Item = io::Result<Line>>,
) -> impl Stream<Item = Result<(Line, Option<Held>)>> {
    let chunks = stream::iter(lines).try_chunks(keys_per_query(key));
    let lookups = chunks.map(move |chunk| async move {
        let lines = chunk.map_err(|error| error.1)?;
        let rows = Vec::from_iter(lines.iter().map(|line| row_with_key(snapshot.table, key, line)));
        let keys = rows.iter().flatten().map(|row| values_in(key, row));
        let stored = snapshot.select("*", holding_any(key, keys), "").await?;
        let stored = stored.iter().map(|row| snapshot.values(row)).collect::<Result<Vec<_>>>()?;
        let held = |row| compare(snapshot.table, key, row, &stored);
        let found = Vec::from_iter(rows.iter().map(|row| row.map(held)));
        anyhow::Ok(stream::iter(lines.into_iter().zip(found).map(Ok)))
    });
    lookups.buffered(QUERIES_AT_ONCE).try_flatten()
}

fn row_with_key<'l>(table: &Table, key: &[ColumnId], line: &'l Line) -> Option<&'l [Value]> {
    let row = line.row.as_deref().ok()?;
    let is_known = |&column: &ColumnId| {
        let value = &row[place(column)];
        *value != Value::Null && !table.columns[column.index()].is_placeholder(value.cell())
    };
    key.iter().all(is_known).then_some(row)
}

/// Texts outside the key may be spelt in another way. A value that validators generate may be anything.
fn compare(table: &Table, key: &[ColumnId], row: &[Value], stored: &[Vec<Value>]) -> Held {
    let has_key = |stored: &&Vec<Value>| key.iter().all(|&column| stored[place(column)] == row[place(column)]);
    stored.iter().find(has_key).map_or(Held::Nothing, |stored| {
        let known = Vec::from_iter((0..row.len()).filter(|&n| !table.declared()[n].is_placeholder(row[n].cell())));
        let is_same = meaning::of_row(table, &known, stored) == meaning::of_row(table, &known, row);
        if is_same { Held::ItsRow } else { Held::OtherValues }
    })
}
