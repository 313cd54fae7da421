//! Moves work from the client into scans, where summaries prove it without the rows. No move changes the answer.

mod choices;
mod join;
mod lower;
mod order;
mod page;
mod totals;

use troth_model::Table;

use crate::Plan;

pub use join::NoKey;
pub use lower::{Lowering, for_servers};

/// `tables` holds each source's table.
pub fn push(plan: &mut Plan, mut tables: Vec<&Table>) -> Result<(), NoKey> {
    join::place_conditions(plan, &mut tables)?;
    totals::distinct_as_groups(plan);
    order::want_rows(plan, &tables);
    totals::want_groups(plan, &tables);
    totals::want_windows(plan);
    Ok(())
}
