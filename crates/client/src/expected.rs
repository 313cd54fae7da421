//! What an honest reply will be like, as far as the question shows.

use troth_model::{Catalogue, ColumnId, Comparison, Condition, Query, Scan};

/// About as many rows as a new connection sends in its first round trip.
const SHORT_ROWS_MAX: u64 = 200;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Expected {
    /// A few kilobytes. A server that sends more earns no time by it.
    Short,
    /// Any number of rows. Such a reply is not late while it keeps arriving.
    Long,
    /// A receipt, which the server holds back until there is a block.
    Held,
}

impl Expected {
    pub(crate) fn of(query: &Query, catalogue: &Catalogue) -> Self {
        if query.scans.iter().all(|scan| is_short(scan, catalogue)) { Self::Short } else { Self::Long }
    }
}

fn is_short(scan: &Scan, catalogue: &Catalogue) -> bool {
    let is_limited = scan.rows.as_ref().is_none_or(|rows| rows.limit.is_some_and(|limit| limit <= SHORT_ROWS_MAX));
    let is_one_row = catalogue
        .table(scan.table)
        .is_some_and(|table| table.primary_key.iter().all(|&column| fixes(&scan.condition, column)));
    is_limited || is_one_row
}

fn fixes(condition: &Condition, column: ColumnId) -> bool {
    match condition {
        Condition::And(parts) => parts.iter().any(|part| fixes(part, column)),
        Condition::Compare(compared, Comparison::Equal, _) => *compared == column,
        _ => false,
    }
}
