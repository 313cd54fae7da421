//! Whether the table still holds a file that an earlier run imported.
//!
//! The record of a finished import is kept, since its run may have been killed before it could report. So the record
//! cannot tell such a rerun from a wish to load the file again after its rows were deleted. Only the table can.

use super::{scratch::Items, source::Line};
use anyhow::{Context, Result, anyhow, bail};
use troth_client::LightClient;
use troth_model::{ColumnId, Condition, Datum, Scan, Table, Value};
use troth_sql::Command;

/// So many of the longest keys fill half of a request.
const KEYS_MAX: usize = 256;

/// Reads the file up to `last_line`, and returns the first line whose row is not in the table, or differs there.
pub async fn first_missing_line(
    light_client: &LightClient,
    table: &Table,
    mut lines: Items<Line>,
    last_line: u64,
) -> Result<Option<u64>> {
    let sql = format!("SELECT * FROM \"{}\"", table.name.replace('"', "\"\""));
    let Command::Select(mut plan) = troth_sql::parse(&sql, &[], &light_client.catalogue())? else {
        bail!("{sql} is not a query");
    };
    let keys_max = KEYS_MAX.min(Scan::SIZE_MAX / 2 / (1 + table.primary_key.len()));
    loop {
        let mut wanted = Vec::new();
        while wanted.len() < keys_max
            && let Some(Line { number, row, .. }) = lines.read()?.filter(|line| line.number <= last_line)
        {
            let row =
                row.map_err(|row| anyhow!("an earlier run imported line {number}, which is now refused: {}", row.why));
            wanted.push((number, row?));
        }
        if wanted.is_empty() {
            return Ok(None);
        }
        // A row whose key was generated cannot be looked up.
        wanted.retain(|(_, row)| {
            !table.primary_key.iter().any(|id| is_generated(table, row, id.index() - ColumnId::HIDDEN))
        });
        if wanted.is_empty() {
            continue;
        }
        plan.sources[0].scan.condition = Condition::Or(wanted.iter().map(|(_, row)| has_key_of(table, row)).collect());
        let stored =
            light_client.select(plan.clone()).await.context("cannot look up what an earlier run imported")?.rows;
        if let Some((line, _)) = wanted.iter().find(|(_, row)| !stored.iter().any(|stored| agrees(table, row, stored)))
        {
            return Ok(Some(*line));
        }
    }
}

fn has_key_of(table: &Table, row: &[Value]) -> Condition {
    let equal = |column: &ColumnId| Condition::equal(*column, row[column.index() - ColumnId::HIDDEN].clone());
    Condition::And(table.primary_key.iter().map(equal).collect())
}

fn is_generated(table: &Table, row: &[Value], place: usize) -> bool {
    table.declared()[place].is_placeholder(row[place].cell())
}

fn agrees(table: &Table, row: &[Value], stored: &[Datum]) -> bool {
    let mut cells = table.declared().iter().zip(row).zip(stored);
    cells.all(|((column, value), stored)| {
        column.is_placeholder(value.cell()) || Datum::new(&column.kind, value.cell()) == *stored
    })
}
