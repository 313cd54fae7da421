//! Works out a compound query from the rows of plain plans. It does no I/O: it says which plan it needs next.
//!
//! A relation is evaluated once for all the *contexts* that it is needed in, each being one set of values for its
//! arguments. So a correlated subquery is a join with its contexts, and costs no query for each outer row.
//!
//! When rows are missing, the evaluation unwinds, and later starts again from the root. A log holds the results of the
//! stages that had finished, so that none is done twice. Every stage is deterministic, and rows that were read are first
//! put in a fixed order. So a server, which chooses the order of rows, cannot choose among ties.

mod block;
mod group;
mod input;
mod join;
mod percentiles;
mod read;
mod set;
mod subquery;
mod table;
mod window;

use std::collections::BTreeMap;
use std::sync::Arc;

use troth_model::{Datum, Timestamp, Undefined, time};

use self::table::{Row, Table};
use crate::callee::Callee;
use crate::relation::Relation;
use crate::{Compound, ErrorKind, Formula, Heading, Operand, Plan, ValueError};

/// Stages are nested on the stack.
const DEPTH_MAX: usize = 160;

#[derive(Clone, Debug)]
pub struct Evaluation {
    compound: Arc<Compound>,
    now: Operand,
    /// The stages that have finished and are still needed, in the order in which they are met.
    log: Vec<Finished>,
    /// The common tables that are used more than once.
    shared: BTreeMap<usize, Arc<Table>>,
    /// The rows of the plan that is being read.
    received: Table,
    /// Whether those are complete.
    has_rows: bool,
    /// Where the present run has got to in the log, and how many stages it is within.
    position: usize,
    depth: usize,
    newest: Vec<Arc<Table>>,
    memory_bytes: usize,
    /// How many pairs of rows the present run has compared.
    pairs: usize,
    /// The join in which the last run has paused. The stages before it are in the log, so it is the next to run.
    paused: Option<join::Progress>,
}

/// What the caller must do next.
#[derive(Debug)]
pub enum Step {
    /// Read this plan, give its rows to [`Evaluation::receive`], and then resume.
    Read(Box<Plan>),
    /// Read this plan, whose rows are the answer.
    Stream(Box<Plan>),
    /// It has worked for a while. Resume, unless the query has been cancelled or its time is up.
    Paused,
    Done(Vec<Vec<Datum>>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EvaluationError {
    Value(ValueError),
    /// It needs more memory than it may have.
    TooLarge,
}

/// Why a run has ended early.
enum Stop {
    Needs(Step),
    Failed(EvaluationError),
}

type Run<T = Arc<Table>> = Result<T, Stop>;

#[derive(Clone, Debug)]
struct Finished {
    depth: usize,
    result: Outcome,
    /// The memory of this and all earlier entries.
    bytes: usize,
}

#[derive(Clone, Debug)]
enum Outcome {
    Rows(Arc<Table>),
    /// With its size.
    Lookup(Arc<Callee>, usize),
}

/// What is wanted of a relation. It may always give more.
#[derive(Clone, Default)]
struct Demand {
    /// For each column, whether it is read. `None` means all.
    columns: Option<Vec<bool>>,
    /// Rows that fail one of these will be dropped.
    conditions: Vec<Formula>,
    ignores_copies: bool,
    /// How many rows for each context are enough.
    rows: Option<u64>,
    /// Whether its rows are the answer.
    is_answer: bool,
}

impl Evaluation {
    /// `now` is the date of the block whose state is read. It matters only if [`Compound::uses_now`].
    pub fn new(compound: Arc<Compound>, now: Timestamp) -> Evaluation {
        let (log, shared, received, newest) = Default::default();
        let now = time::from_micros(compound.now.unwrap_or(now).int().saturating_mul(1000)).into();
        Evaluation {
            compound,
            now,
            log,
            shared,
            received,
            has_rows: false,
            position: 0,
            depth: 0,
            newest,
            memory_bytes: 0,
            pairs: 0,
            paused: None,
        }
    }

    /// Takes some rows of the plan that [`Step::Read`] asked for.
    pub fn receive(&mut self, rows: Vec<Vec<Operand>>) {
        rows.into_iter().for_each(|values| self.received.push(Row { context: 0, values }));
    }

    /// Goes on as far as it can. All the rows that the last step asked for must have been received.
    pub fn resume(&mut self, headings: &[Heading], memory_bytes: usize) -> Result<Step, EvaluationError> {
        (self.position, self.depth, self.pairs, self.memory_bytes) = (0, 0, 0, memory_bytes);
        self.newest.clear();
        let (compound, demand) = (self.compound.clone(), Demand { is_answer: true, ..Demand::default() });
        match self.relation(&compound.root, &Table::unit(), &demand) {
            Ok(table) => {
                (self.log, self.shared) = Default::default();
                let shown = |row: Row| {
                    headings.iter().zip(row.values).map(|(heading, value)| heading.kind.show_checked(value)).collect()
                };
                let rows = Arc::unwrap_or_clone(table).rows.into_iter().map(shown).collect::<Result<_, Undefined>>();
                rows.map(Step::Done).map_err(|undefined| EvaluationError::Value(undefined.into()))
            }
            Err(Stop::Needs(Step::Stream(plan))) => {
                (self.log, self.shared) = Default::default();
                Ok(Step::Stream(Box::new(Plan { headings: headings.into(), ..*plan })))
            }
            Err(Stop::Needs(step)) => {
                self.has_rows = matches!(step, Step::Read(_));
                Ok(step)
            }
            Err(Stop::Failed(error)) => Err(error),
        }
    }

    /// Roughly the memory of the rows that it holds.
    pub fn bytes(&self) -> usize {
        let shared: usize = self.shared.values().map(|table| table.bytes).sum();
        self.log.last().map_or(0, |last| last.bytes) + shared + self.received.bytes
    }

    /// The memory that a new table may take.
    fn room(&self) -> usize {
        self.memory_bytes.saturating_sub(self.bytes())
    }

    /// Does `work`, unless an earlier run has. Its result then replaces those of the stages within it.
    fn once(&mut self, work: &mut dyn FnMut(&mut Self) -> Run<Outcome>) -> Run<Outcome> {
        let (position, depth) = (self.position, self.depth);
        if self.log.get(position).is_none_or(|finished| finished.depth != depth) {
            if depth == DEPTH_MAX {
                return Err(
                    ValueError::Invalid(ErrorKind::TooComplex, "the query's parts are nested too deeply").into()
                );
            }
            self.depth += 1;
            let result = work(self)?;
            self.log.truncate(position);
            let own = match &result {
                Outcome::Rows(table) => size_of::<Table>() + table.bytes,
                Outcome::Lookup(_, bytes) => *bytes,
            };
            let bytes = self.log.last().map_or(0, |last| last.bytes) + size_of::<Finished>() + own;
            self.log.push(Finished { depth, result, bytes });
        }
        (self.position, self.depth) = (position + 1, depth);
        Ok(self.log[position].result.clone())
    }

    fn stage(&mut self, work: &mut dyn FnMut(&mut Self) -> Run) -> Run {
        match self.once(&mut |this| work(this).map(Outcome::Rows))? {
            Outcome::Rows(table) => Ok(table),
            Outcome::Lookup(..) => unreachable!("every run meets the stages in the same order"),
        }
    }

    /// The rows for each of the `contexts`. Those of one context are in the relation's order.
    fn relation(&mut self, relation: &Relation, contexts: &Arc<Table>, demand: &Demand) -> Run {
        self.stage(&mut |this| match relation {
            _ if contexts.rows.is_empty() => Ok(Arc::default()),
            Relation::Select(block) => this.block(block, contexts, demand),
            Relation::Values(rows) => this.values(rows, contexts),
            Relation::Series(bounds) => this.series(bounds, contexts),
            Relation::Generated { function, arguments, width } => this.generated(function, arguments, *width, contexts),
            Relation::Set(first, others) => this.set_operations(first, others, contexts, demand),
            Relation::Common(number) => this.common(*number, demand)?.for_each(contexts, this.room()),
            Relation::Recursive { first, step, keeps_copies } => this.recursive(first, step, *keeps_copies),
            Relation::Newest => this.newest.last().cloned().unwrap_or_default().for_each(contexts, this.room()),
        })
    }

    fn common(&mut self, number: usize, demand: &Demand) -> Run {
        let compound = self.compound.clone();
        let common = &compound.common[number];
        if common.uses == 1 {
            return self.relation(&common.relation, &Table::unit(), demand);
        }
        if !self.shared.contains_key(&number) {
            let table = self.relation(&common.relation, &Table::unit(), &Demand::default())?;
            self.shared.insert(number, table);
        }
        Ok(self.shared[&number].clone())
    }
}

impl From<ValueError> for Stop {
    fn from(error: ValueError) -> Stop {
        Stop::Failed(EvaluationError::Value(error))
    }
}

impl From<Undefined> for Stop {
    fn from(undefined: Undefined) -> Stop {
        ValueError::from(undefined).into()
    }
}
