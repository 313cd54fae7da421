//! Openhand, the example: its tables and members.

use troth_model::Catalogue;
use troth_sql::Schema;

pub const SCHEMA: &str = include_str!("../../../examples/openhand/schema.sql");
pub const VIEWS: &str = include_str!("../../../examples/openhand/views.sql");
pub const SUMMARIES: &str = include_str!("../../../examples/openhand/summaries.sql");
pub const SOLVENCY: &str = include_str!("../../../examples/openhand/solvency.sql");
pub const SAFEGUARDS: &str = include_str!("../../../examples/openhand/safeguards.sql");
pub const CLOSED_BOOKS: &str = include_str!("../../../examples/openhand/closed-books.sql");
pub const NAMES: &str = include_str!("../../../examples/openhand/names.sql");
/// All writes to one fund change the same group of this view.
pub const FUND_TOTALS: &str =
    "CREATE MATERIALIZED VIEW fund_totals AS SELECT fund, count(*), sum(amount) FROM entries GROUP BY fund;";
/// Under [`SAFEGUARDS`], an id divided by this leaves its charity's number.
pub const ID_STEP: i64 = 100;
pub const MEMBERS: u16 = 40;
/// What Openhand calls a member.
pub const MEMBER_NAME: &str = "charity";

/// Which of the example's files a network is founded with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rules {
    /// [`SCHEMA`] alone.
    Plain,
    /// [`SOLVENCY`] as well.
    Solvent,
    /// [`SOLVENCY`] and [`VIEWS`].
    Audited,
    /// Those, [`SAFEGUARDS`], [`CLOSED_BOOKS`], [`NAMES`] and [`SUMMARIES`]. A ledger must be made [`crate::workload::Ledger::with_own_ids`].
    Safeguarded,
    /// [`VIEWS`] and [`FUND_TOTALS`], with or without [`SOLVENCY`].
    Hot { is_solvent: bool },
}

pub fn catalogue(rules: Rules) -> Catalogue {
    let mut schema = Schema::new();
    schema.read(SCHEMA).expect("the example is valid");
    if !matches!(rules, Rules::Plain | Rules::Hot { is_solvent: false }) {
        schema.read(SOLVENCY).expect("the example is valid");
    }
    if rules == Rules::Safeguarded {
        schema.read(&[SAFEGUARDS, CLOSED_BOOKS, NAMES].concat()).expect("the example is valid");
    }
    if matches!(rules, Rules::Audited | Rules::Safeguarded | Rules::Hot { .. }) {
        schema.read(VIEWS).expect("the example is valid");
    }
    if rules == Rules::Safeguarded {
        schema.read(SUMMARIES).expect("the example is valid");
    }
    if matches!(rules, Rules::Hot { .. }) {
        schema.read(FUND_TOTALS).expect("the view is valid");
    }
    schema.finish()
}
