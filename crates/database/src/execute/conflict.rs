//! A transaction commits only if no write has landed, since its read height, in any range that it read.
//!
//! The check runs on the tables as the block has left them so far, so it sees earlier transactions of the same block.

use super::{Failure, tables::Tables};
use crate::choose::Sought;
use troth_model::{
    Cell, ColumnId, Condition, Era, Height, Reads, Reason, Receipt, TableId, Version,
    reason::{Columns, Name},
    row,
    system::{headers, receipts},
};

pub fn check(tables: &mut Tables, Reads { height, ranges }: &Reads) -> Result<(), Failure> {
    if *height >= tables.version().height() {
        return Err(Failure::Rejected(Reason::FutureRead { height: *height }));
    }
    for range in ranges {
        for era in [Era::Live, Era::History] {
            if let Some((version, row)) =
                tables.search(range.table, era, Sought::Conflict(range))?.conflict(range, *height)?
            {
                return Err(lost_to(tables, version, range.table, &row::cells(&row))?);
            }
        }
    }
    Ok(())
}

/// A row that a reader overwrites or deletes counts as read, unless it wrote that row itself.
pub fn check_replaced(tables: &mut Tables, read_height: Height, table: TableId, row: &[Cell]) -> Result<(), Failure> {
    match row::cell(row, ColumnId::SINCE).int().map(Version) {
        Some(since) if since.height() > read_height && since != tables.version() => {
            Err(lost_to(tables, since, table, row)?)
        }
        _ => Ok(()),
    }
}

/// The abort that names the winner.
fn lost_to(tables: &mut Tables, version: Version, table: TableId, row: &[Cell]) -> Result<Failure, Failure> {
    let found = tables.select(receipts::TABLE, &Condition::equal(ColumnId::SINCE, version.0.into()), 1)?;
    let receipts = tables.table(receipts::TABLE)?;
    let receipt =
        found.first().and_then(|bytes| Receipt::from_row(tables.network, &row::decode(receipts, bytes).ok()?));
    // A header or a quota is given the first version of its block, but no transaction wrote it.
    let is_written = table != headers::TABLE && Some(table) != tables.schema().quotas;
    let winner = receipt.filter(|_| is_written).map(|receipt| receipt.id);
    let table = tables.table(table)?;
    Ok(Failure::Aborted(Reason::Conflict {
        winner,
        height: version.height(),
        position: version.position(),
        table: Name::new(&table.name),
        key: Columns::new(table, &table.primary_key, row),
    }))
}
