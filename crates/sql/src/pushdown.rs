//! Moves work from the client into scans, where summaries prove it without the rows. No move changes the answer.

mod choices;
mod filters;
mod fixed_point;
mod join;
mod lower;
mod order;
mod page;
mod spellings;
mod totals;

use troth_model::{Rules, Table};

use crate::Plan;

pub use fixed_point::{aligned, as_cell, for_servers};
pub use join::NoKey;
pub use lower::{Lowering, whole_seconds};

/// `tables` holds each source's table.
pub fn push(plan: &mut Plan, mut tables: Vec<&Table>, rules: &Rules) -> Result<(), NoKey> {
    join::place_conditions(plan, &mut tables)?;
    totals::distinct_as_groups(plan);
    order::want_rows(plan, &tables);
    if rules.has_banded_totals {
        filters::skip_uncounted_rows(plan);
    }
    totals::want_groups(plan, &tables, rules);
    totals::want_windows(plan);
    Ok(())
}
