//! A transaction commits only if no write has landed, since its read height, in any range that it read.
//!
//! The check runs on the tables as the block has left them so far, so it sees earlier transactions of the same block.

use super::{Failure, tables::Tables};
use crate::choose::Sought;
use troth_model::{
    Cell, ColumnId, Condition, Era, Height, Range, Reads, Reason, TableId, Version,
    reason::{Columns, Name},
    row,
    system::{erasures, headers},
};

/// Others' writes are to blame for a transaction's lack of work if they have taken over one part in so many of its limit.
const WORK_PARTS: u64 = 16;

pub fn check(tables: &mut Tables, Reads { height, ranges }: &Reads) -> Result<(), Failure> {
    if *height >= tables.version().height() {
        return Err(Failure::Rejected(Reason::FutureRead { height: *height }));
    }
    for range in ranges.iter().chain(&erasures_in(tables, ranges)) {
        for era in [Era::Live, Era::History] {
            let (search, mut has_met_later) = (tables.search(range.table, era, Sought::Conflict(range))?, false);
            let before = search.work.done();
            let found = search.conflict(range, *height, &mut has_met_later);
            if has_met_later {
                tables.work_for_later_writes += tables.work.done() - before;
            }
            if let Some((version, row)) = found? {
                return Err(lost_to(tables, version, range.table, &row::cells(&row))?);
            }
        }
    }
    Ok(())
}

/// An erasure makes no new version, so a reader of an erasable table also counts as having read its erasures. It could
/// otherwise write an erased value back.
fn erasures_in(tables: &Tables, ranges: &[Range]) -> Option<Range> {
    let is_erasable = |id: &TableId| tables.table(*id).is_ok_and(|table| table.erasable_columns().next().is_some());
    let ids =
        Vec::from_iter(ranges.iter().map(|range| range.table).filter(is_erasable).map(|id| i64::from(id.0).into()));
    let table = tables.schema().erasures.filter(|_| !ids.is_empty())?;
    Some(Range { table, condition: Condition::among(erasures::TABLE_ID, ids), last: None })
}

/// A transaction that others' writes have left short of work may well commit if it begins again, so it is aborted.
pub fn abort_if_reads_are_too_old(tables: &Tables, reads: Option<&Reads>, failure: Failure) -> Failure {
    match (reads, failure) {
        (Some(&Reads { height, .. }), Failure::Rejected(Reason::TooMuchWork { limit }))
            if tables.parent.rules().aborts_for_old_reads && tables.work_for_later_writes > limit / WORK_PARTS =>
        {
            Failure::Aborted(Reason::ReadsTooOld { height })
        }
        (_, failure) => failure,
    }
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
    let receipt = tables.receipt_at(version)?;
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
