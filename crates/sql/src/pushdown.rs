//! Moves work from the client into scans, where summaries prove it without the rows. No move changes the answer.

mod choices;
mod filters;
mod fixed_point;
mod join;
mod lower;
mod monotone;
mod order;
mod page;
pub mod periods;
pub mod spellings;
mod totals;
mod units;
mod wanted;

use troth_model::{ColumnId, Query, Rules, Scan, Table, wire};

use crate::{Dialect, Plan};

pub use fixed_point::{aligned, for_servers};
pub use join::NoKey;
pub use lower::{Lowering, is_decodable, whole_seconds};
pub use wanted::groups_as_its_scan;

/// One scan of a query is kept for finding the height of a time.
pub const TABLES_MAX: usize = Query::SCANS_MAX - 1;

/// Half of what a server takes, which leaves room for cursors and the keys of joins.
const SCAN_SIZE_MAX: usize = Scan::SIZE_MAX / 2;
pub const SCANS_BYTES_MAX: usize = troth_model::Request::BYTES_MAX / 2;

pub fn fits_in_request(plan: &Plan) -> bool {
    scans_fit_in_request(plan.sources.iter().map(|source| &source.scan))
}

/// Whether one request has room for all of them, and for their cursors.
pub fn scans_fit_in_request<'s>(scans: impl Iterator<Item = &'s Scan> + Clone) -> bool {
    scans.clone().all(|scan| scan.size() <= SCAN_SIZE_MAX)
        && scans.map(|scan| wire::encode(scan).len()).sum::<usize>() <= SCANS_BYTES_MAX
}

pub fn leads_an_index(table: &Table, column: ColumnId) -> bool {
    let mut keys = table.ready_indexes().filter_map(|(_, index)| index.key(table));
    keys.any(|key| key.columns().chain(table.primary_key.iter().copied()).next() == Some(column))
}

/// Whether a total over many tables is better read table by table, as a compound query is. A plan reads a joined table once
/// for each batch of the rows before it, which takes quadratic time if no index leads to its keys.
pub fn rereads_tables(plan: &Plan, catalogue: &troth_model::Catalogue) -> bool {
    let is_looked_up = |source: &crate::Source| {
        let table = catalogue.table(source.scan.table);
        source.join.keys.iter().any(|&(column, _)| table.is_some_and(|table| leads_an_index(table, column)))
    };
    plan.aggregation.is_some() && plan.sources.len() > 2 && !plan.sources[1..].iter().all(is_looked_up)
}

/// `tables` holds each source's table.
pub fn push(plan: &mut Plan, mut tables: Vec<&Table>, rules: &Rules, dialect: Dialect) -> Result<(), NoKey> {
    if dialect >= Dialect::V3 && units::may_apply(plan) {
        units::use_columns(plan);
    }
    join::place_conditions(plan, &mut tables, dialect)?;
    totals::distinct_as_groups(plan);
    order::want_rows(plan, &tables);
    if rules.has_banded_totals {
        filters::skip_uncounted_rows(plan, dialect);
    }
    if dialect >= Dialect::V3 {
        totals::count_rows_for_values(plan, &tables);
    }
    totals::want_groups(plan, &tables, rules, dialect);
    totals::want_windows(plan);
    if dialect >= Dialect::V5 && wanted::may_apply(plan, &tables) {
        wanted::narrow(plan);
    }
    Ok(())
}
