//! Holds a transaction's write to the schema as it is made, so that it fails at its own statement, as in PostgreSQL.
//!
//! A check runs its statements here, as validators will, on only the rows that bear on them. It asks for those in two rounds:
//! 1. the rows that the statements replace, and the member that signs;
//! 2. the rows that hold or refer to the keys which the statements add and remove.
//!
//! All are proven at one height, and the [`Effects`] of the transaction's earlier writes are laid over them. None of them is
//! reported as read, so a check cannot make its transaction abort. Validators check everything again at the commit.
//!
//! A check fails only for what is sure to be wrong at that height. So it passes over whatever depends on a value that
//! validators have yet to generate, except that it [foresees](pending) the keys of parents. It passes over the rules over sums too, since those need hold only at the commit.

mod effects;
mod gaps;
mod keys;
mod pending;
mod rehearsal;
mod row_checks;

use std::mem;
use std::sync::Arc;

use troth_model::{
    Catalogue, ColumnId, Condition, Datum, Hash, Order, Range, Reason, Rows, RuleKind, Sort, Statement, TableId,
    Timestamp, Value, Versions, row, system, wire,
};

use crate::write_plan::{Row, as_rows, greatest_id, whole_rows};
use crate::{Plan, Writer, pushdown};
pub use effects::Effects;
use gaps::Gap;
use rehearsal::Rehearsal;

/// Conditions on one table are asked for together while they stay within this size.
const JOINT_SIZE_MAX: usize = 1800;
const JOINT_BYTES_MAX: usize = 64 << 10;
/// The same for the keys of different indexes. A server proves each side of an OR from its own index only if it is small.
const JOINT_KEYS_BYTES_MAX: usize = 2 << 10;

/// A constraint that a write breaks.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    /// What validators would put in the receipt.
    pub reason: Arc<Reason>,
    /// The rows that it tells of. A transaction that goes on from a savepoint has read those.
    pub ranges: Vec<Range>,
}

/// Call [`Self::next`] until it gives no query, and [`Self::accept`] the rows of each.
#[derive(Debug)]
pub struct WriteCheck {
    statements: Vec<Statement>,
    /// Those of the earlier writes, and of these too once they have passed.
    effects: Effects,
    writer: Option<Writer>,
    /// The catalogue by which it has chosen its rows.
    catalogue: Option<Hash>,
    round: Round,
    /// The last of these is the one that is being asked.
    pending: Vec<Fetch>,
    /// A row bears on the statements only if it lies in one of these.
    relevant: Vec<Fetch>,
    /// Committed rows.
    found: Vec<(TableId, Row)>,
    gaps: Vec<Gap>,
    /// Whether it has had to ask for keys.
    has_asked: bool,
    /// The greatest id that each of these columns has held. It is `None` while that is being asked.
    greatest_ids: Vec<(TableId, ColumnId, Option<i64>)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Round {
    NotBegun,
    ReplacedRows,
    Keys,
    Passed,
}

#[derive(Clone, Debug)]
struct Fetch {
    table: TableId,
    condition: Condition,
    limit: Option<u64>,
    /// Present if its row is the end of this gap.
    gap: Option<Gap>,
}

impl WriteCheck {
    /// Without a `writer`, `OWNED BY` is left to validators.
    pub fn new(statements: Vec<Statement>, earlier: Effects, writer: Option<Writer>) -> Self {
        let (catalogue, pending, relevant, found, greatest_ids) = Default::default();
        Self {
            statements,
            effects: earlier,
            writer,
            catalogue,
            round: Round::NotBegun,
            pending,
            relevant,
            found,
            gaps: Vec::new(),
            has_asked: false,
            greatest_ids,
        }
    }

    /// The query to ask next, or `None` if the statements have passed.
    ///
    /// `now` is the date of the newest reply, which has proven `catalogue`. The check does not fail before it has had one,
    /// since a constraint of an older catalogue may have been dropped.
    pub fn next(&mut self, catalogue: &Catalogue, now: Option<Timestamp>) -> Result<Option<Plan>, Violation> {
        if self.round != Round::Passed && self.catalogue.replace(catalogue.hash()) != Some(catalogue.hash()) {
            (self.pending, self.relevant, self.found, self.round) = (vec![], vec![], vec![], Round::NotBegun);
            self.greatest_ids.clear();
        }
        while self.pending.is_empty() {
            match self.round {
                Round::NotBegun => self.want_replaced_rows(catalogue),
                Round::ReplacedRows => self.want_keys(catalogue),
                Round::Keys => {
                    let mut rehearsal = Rehearsal::of(self, catalogue, now);
                    if let Some((table, column)) = rehearsal.needs_greatest_id {
                        let plan = greatest_id(catalogue, table, column);
                        self.greatest_ids.retain(|(.., greatest)| greatest.is_some());
                        self.greatest_ids.push((table, column, None));
                        return Ok(Some(plan));
                    }
                    match (rehearsal.violation.take(), now) {
                        (Some(violation), Some(_)) => return Err(violation),
                        (violation, None) if violation.is_some() || rehearsal.needs_time => {
                            return Ok(Some(Self::empty_query(catalogue)));
                        }
                        _ => {}
                    }
                    let mut steps = rehearsal.steps;
                    if let [step] = &mut steps[..] {
                        (step.gaps, step.has_asked) = (mem::take(&mut self.gaps), self.has_asked);
                    }
                    self.effects.extend(steps, &mut self.found);
                    self.round = Round::Passed;
                }
                Round::Passed => return Ok(None),
            }
        }
        Ok(self.pending.last().map(|fetch| fetch.plan(catalogue)))
    }

    /// Takes the answer to the last query.
    pub fn accept(&mut self, rows: Vec<Vec<Datum>>) {
        if let Some((.., greatest @ None)) = self.greatest_ids.last_mut() {
            let found = as_rows(rows).into_iter().flatten().next();
            *greatest = Some(if let Some(Value::Int(id)) = found { id.max(0) } else { 0 });
            return;
        }
        let Some(Fetch { table, gap, .. }) = self.pending.pop() else { return };
        if table == system::keys::TABLE {
            return self.writer.iter().for_each(|writer| writer.learn_member(rows.clone()));
        }
        let rows = as_rows(rows);
        self.gaps.extend(gap.map(|gap| gap.ended_by(rows.first())));
        self.found.extend(rows.into_iter().map(|row| (table, row)));
    }

    /// The effects of all the transaction's writes, if these have passed.
    pub fn into_effects(self) -> Option<Effects> {
        (self.round == Round::Passed).then_some(self.effects)
    }

    /// A query of no rows. Its reply proves a height, a date and a catalogue.
    pub fn empty_query(catalogue: &Catalogue) -> Plan {
        Fetch { table: system::keys::TABLE, condition: Condition::Or(Vec::new()), limit: None, gap: None }
            .plan(catalogue)
    }

    fn want_replaced_rows(&mut self, catalogue: &Catalogue) {
        let mut has_owner = false;
        for statement in &self.statements {
            let Some((table, condition)) = target(statement) else { continue };
            let Some(declared) = catalogue.table(table) else { continue };
            has_owner |= declared.all_rules().any(|rule| matches!(rule.kind, RuleKind::OwnedBy(_)));
            // A statement that the schema forbids fails whatever its rows are.
            if let Some(condition) = condition.filter(|condition| can_be_asked(table, condition, catalogue))
                && row_checks::is_allowed(declared, statement).is_ok()
            {
                Fetch { table, condition: condition.clone(), limit: None, gap: None }
                    .join(&mut self.pending, JOINT_BYTES_MAX);
            }
        }
        self.relevant.clone_from(&self.pending);
        if let Some(writer) = self.writer.as_ref().filter(|writer| has_owner && writer.member().is_none()) {
            let condition = writer.own_row();
            self.pending.push(Fetch { table: system::keys::TABLE, condition, limit: None, gap: None });
        }
        self.round = Round::ReplacedRows;
    }

    /// The first rehearsal names the keys, and the second leaves out those that the transaction's own rows settle.
    fn want_keys(&mut self, catalogue: &Catalogue) {
        let named = Rehearsal::of(self, catalogue, None).fetches(false);
        self.relevant.extend(named);
        self.pending = Rehearsal::of(self, catalogue, None).fetches(true);
        self.has_asked = !self.pending.is_empty();
        self.round = Round::Keys;
    }

    fn is_relevant(&self, table: TableId, row: &Row) -> bool {
        let cells = row::cells(row);
        self.relevant.iter().any(|fetch| fetch.table == table && fetch.condition.selects(&cells))
    }
}

impl Fetch {
    fn plan(&self, catalogue: &Catalogue) -> Plan {
        let table = catalogue.table(self.table).expect("a check asks only for tables of its catalogue");
        let mut plan = whole_rows(self.table, table, self.condition.clone(), Versions::Live);
        let sorted_by = self.gap.iter().flat_map(|gap| &gap.key().columns);
        let sorts = sorted_by.map(|&column| Sort { column, descending: false, nulls_first: true });
        plan.sources[0].scan.rows = Some(Rows { order: Order::total(sorts, table, Versions::Live), limit: self.limit });
        Plan { limit: self.limit, read_in_order: true, ..plan }
    }

    /// Adds it to `fetches`, as a part of the last one of its table if both together take at most `bytes_max`.
    fn join(self, fetches: &mut Vec<Self>, bytes_max: usize) {
        let fits = |other: &&mut Self| {
            other.limit.or(self.limit).is_none()
                && other.condition.size() + self.condition.size() < JOINT_SIZE_MAX
                && wire::encode(&(&other.condition, &self.condition)).len() <= bytes_max
        };
        match fetches.iter_mut().rfind(|other| other.table == self.table).filter(fits) {
            Some(Self { condition: Condition::Or(sides), .. }) => sides.push(self.condition),
            Some(other) => other.condition = Condition::Or(vec![other.condition.clone(), self.condition]),
            None => fetches.push(self),
        }
    }
}

/// The table that a statement writes rows of, with the condition of an UPDATE or a DELETE.
fn target(statement: &Statement) -> Option<(TableId, Option<&Condition>)> {
    Some((statement.written_table()?, statement.condition()))
}

/// A transaction can hold a longer condition than a query can.
fn can_be_asked(table: TableId, condition: &Condition, catalogue: &Catalogue) -> bool {
    pushdown::fits_in_request(&Fetch { table, condition: condition.clone(), limit: None, gap: None }.plan(catalogue))
}
