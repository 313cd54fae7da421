//! SQL text to what the rest of Troth speaks. It runs on the client, or a server could answer another question.
//!
//! Text goes through three stages:
//! 1. `grammar` reads it into `syntax`, and refuses what it does not understand.
//! 2. `bind` looks up names and checks types, which gives [`Formula`]s.
//! 3. `pushdown` moves all that it soundly can into scans, where summaries prove it cheaply. What is left of the
//!    [`Plan`] is done on the client.
//!
//! A query that is more than one plan can say is a [`Compound`], and an [`Evaluation`] works it out from several plans.
//!
//! A [`Schema`] reads schema files into a catalogue, and a [`Splitter`] cuts a stream of text into statements.

mod batches;
mod bind;
mod builtin;
mod callee;
mod changes;
mod error;
mod evaluation;
mod formula;
mod grammar;
pub mod host;
mod interval;
pub mod keys;
mod kind;
mod lookup;
mod meaning;
mod operand;
mod period;
mod plan;
mod provenance;
mod pushdown;
mod relation;
mod rewrite;
mod schema;
pub mod spell;
mod split;
mod syntax;
mod total;
mod write_check;
mod write_plan;
mod writer;
mod writes;

use std::sync::Arc;

use troth_model::{Catalogue, Datum, Index, Table};

pub use batches::Batches;
pub use bind::constants::{Arguments, Constants};
pub use bind::{meets_unknown_labels, with_backslashes};
pub use builtin::convert::{float_text, postgres_text};
pub use builtin::{Builtin, Class};
pub use changes::{ChangePlan, Unwatchable};
pub use error::{ErrorKind, SqlError, ValueError};
pub use evaluation::{Evaluation, EvaluationError, Step};
pub use formula::Formula;
pub use grammar::{
    Boundary, boundary, comment_swallows_begin, hex_bytes, is_proposal, is_rollback, is_write, may_hide_begin,
    quoted_name, selects_all_columns, unqualified_tables,
};
pub use interval::Interval;
pub use kind::Kind;
pub use meaning::Meaning;
pub use operand::Operand;
pub use period::period_name;
pub use plan::{Aggregate, Aggregation, Function, Heading, Join, Plan, SortKey, Sorted, Source, Window};
pub use provenance::{Planned, Provenance, Sql};
pub use pushdown::scans_fit_in_request;
pub use relation::Compound;
pub use schema::{Schema, change_of_schema, has_same_view};
pub use split::Splitter;
pub use total::Total;
pub use write_check::{Effects, Violation, WriteCheck};
pub use write_plan::{Generation, ResolvedWrite, WritePlan};
pub use writer::Writer;
pub use writes::Writes;

/// The version of the way in which a query becomes scans, which a saved answer records.
///
/// Its proofs fit only the scans that were asked then. So if a query that the last release accepted is to give other scans,
/// raise this, and keep the old choice for answers that record a lower number. Versions 1 to 5 are released and frozen.
pub const PLANNER_VERSION: u32 = 6;

/// The longest statement or schema file.
pub const TEXT_BYTES_MAX: usize = 1 << 20;

/// What one statement asks for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Command {
    Select(Plan),
    Explain(Plan),
    /// One statement, except that an ASSERT makes a guard of each of its comparisons.
    Write(Writes),
    /// A write with `ON CONFLICT` or `RETURNING`.
    PlannedWrite(Arc<WritePlan>),
    /// A write that takes many transactions.
    Batches(Box<Batches>),
    Begin {
        is_read_only: bool,
    },
    Commit,
    Rollback,
    /// With the savepoint's name.
    Savepoint(SavepointAction, String),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SavepointAction {
    Set,
    Release,
    RollBackTo,
}

impl Command {
    /// For a caller that has no use for a write's rows before it commits. See [`WritePlan::for_effect`].
    #[must_use]
    pub fn for_effect(self) -> Self {
        if let Self::PlannedWrite(plan) = &self { plan.for_effect() } else { self }
    }
}

/// The time zone of the session that a statement comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Zone {
    Utc,
    /// Whatever depends on the zone is refused, such as a time without an offset.
    Other,
}

/// A version of Troth's SQL. Text that was stored, such as the query of a saved answer, is read in its own version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Dialect {
    V1,
    /// Reserves the words that begin and end transactions, and takes `AS OF` a second for its end rather than its start.
    V2,
    /// Means the same as `V2`, but asks scans for more: totals of multiples of a column, and conditions in other units.
    V3,
    /// Takes `AS OF` a time whose fraction is zero for that millisecond, and refuses to round a time past the calendar.
    V4,
    /// Takes the case and the classes of letters from Unicode, and not only from ASCII.
    V5,
    /// Fails a query whose `WHERE` or `ON` divides by zero, where earlier dialects take that for NULL.
    #[default]
    V6,
}

impl Dialect {
    /// The dialect of a saved answer that records this [`PLANNER_VERSION`].
    pub fn of_planner(version: u32) -> Self {
        match version {
            ..2 => Self::V1,
            2 => Self::V2,
            3 => Self::V3,
            4 => Self::V4,
            5 => Self::V5,
            _ => Self::V6,
        }
    }

    fn alphabet(self) -> troth_model::Alphabet {
        if self >= Self::V5 { troth_model::Alphabet::Unicode } else { troth_model::Alphabet::Ascii }
    }
}

/// Reads one statement, with or without its `;`. `$1` is the first of `parameters`.
/// Each parameter is typed as a literal of its value would be, so text takes the type of what it meets.
pub fn parse(text: &str, parameters: &[Datum], catalogue: &Catalogue) -> Result<Command, SqlError> {
    parse_in(Dialect::default(), text, parameters, catalogue)
}

/// Like [`parse`], for text that was written in `dialect`.
pub fn parse_in(
    dialect: Dialect,
    text: &str,
    parameters: &[Datum],
    catalogue: &Catalogue,
) -> Result<Command, SqlError> {
    parse_and_bind(dialect, text, parameters, &[], Zone::Utc, catalogue).map(|(command, _)| command)
}

/// Like [`parse_in`], but letters have the case and the classes that they have today.
pub fn parse_in_unicode(
    dialect: Dialect,
    text: &str,
    parameters: &[Datum],
    catalogue: &Catalogue,
) -> Result<Command, SqlError> {
    let statement = grammar::statement_in(dialect, text).map_err(|mistake| mistake.within(text))?;
    let command = bind::command_in_unicode(dialect, &statement, parameters, catalogue);
    command.map_err(|mistake| mistake.in_binding(text, statement.is_query()))
}

/// Also says whether the statement reads the labels of an enumeration as text.
fn parse_and_bind(
    dialect: Dialect,
    text: &str,
    parameters: &[Datum],
    kinds: &[Kind],
    zone: Zone,
    catalogue: &Catalogue,
) -> Result<(Command, bool), SqlError> {
    let statement = grammar::statement_in(dialect, text).map_err(|mistake| mistake.within(text))?;
    let command = bind::command(dialect, &statement, parameters, kinds, zone, catalogue);
    command.map_err(|mistake| mistake.in_binding(text, statement.is_query()))
}

/// What a statement takes and gives, which a driver asks before it has any values.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Description {
    /// From `$1` to the last that is declared or used.
    pub parameters: Vec<Kind>,
    /// As if every parameter were NULL. It is good for its headings, and must not be run.
    pub command: Command,
    /// Whether it turns an interval into text, which PostgreSQL does by its `IntervalStyle`.
    pub prints_interval: bool,
}

/// Reads one statement without values for its parameters. One that is not `declared` takes the type of what it meets.
pub fn describe(text: &str, declared: &[Option<Kind>], catalogue: &Catalogue) -> Result<Description, SqlError> {
    let statement = grammar::statement(text).map_err(|mistake| mistake.within(text))?;
    bind::describe(&statement, declared, catalogue).map_err(|mistake| mistake.in_binding(text, statement.is_query()))
}

/// The number of the first of `count` parameters that the statement does not use. [`parse`] lets those pass, since a
/// script shares its values among its statements.
pub fn unused_parameter(text: &str, count: usize) -> Option<usize> {
    let used = (count > 0 && text.len() <= TEXT_BYTES_MAX).then(|| grammar::parameters(text).ok())??;
    // A set would add 2 KB to what a browser downloads.
    let mut is_used = vec![false; count + 1];
    used.into_iter().filter(|&number| number <= count).for_each(|number| is_used[number] = true);
    (1..=count).find(|&number| !is_used[number])
}

/// The statement without its comments and line breaks, for showing a stranger's SQL: those could disguise it as another.
pub fn without_comments(text: &str) -> Result<String, SqlError> {
    grammar::without_comments(text).map_err(|mistake| mistake.within(text))
}

/// The declared key of one of the table's indexes, as SQL. It is empty for the primary key's index.
pub fn index_key_text(index: &Index, table: &Table) -> String {
    index.parts(table).map_or("unknown".into(), |parts| schema::key::text(&parts, table))
}
