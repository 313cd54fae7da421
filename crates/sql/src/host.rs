//! Lets another front end use the evaluator. The proxy builds its queries on PostgreSQL's catalogues from these parts.
//!
//! Such a *host* has types of its own, such as arrays, which it holds in operands as it likes. It gives each column of a
//! statement a slot of its own, and a relation may read those of the queries around it until it is [closed](Relation::close).

use std::fmt;
use std::sync::Arc;

use troth_model::{Catalogue, Datum, Timestamp};

use crate::callee::Callee;
pub use crate::relation::{Block, CommonTable, Input, Origin, Relation, SetKind, SetOperator, Test};
use crate::relation::{Frame, Subquery, WindowCall, WindowFunction};
use crate::{Compound, Evaluation, EvaluationError, Formula, Heading, Kind, Operand, SortKey, Step, ValueError};

/// The slots that a host may give to columns. Lower ones are the places in a group.
pub const SLOTS: std::ops::Range<usize> = 1 << 16..1 << 24;

type Body = dyn Fn(&[Operand]) -> Result<Vec<Operand>, ValueError> + Send + Sync;

pub struct HostFunction {
    /// Functions of one name must be the same.
    pub name: String,
    /// Whether a condition that calls it must see only the rows that meet all others.
    pub is_late: bool,
    /// It gives one value, or for [`Relation::Generated`] the values of all the rows.
    pub body: Box<Body>,
}

impl HostFunction {
    pub fn of(self, arguments: Vec<Formula>) -> Formula {
        Callee::Host(self).of(arguments)
    }
}

impl fmt::Debug for HostFunction {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&self.name)
    }
}

impl PartialEq for HostFunction {
    fn eq(&self, other: &Self) -> bool {
        self.name == other.name
    }
}

impl Eq for HostFunction {}

/// The rows of a closed relation that has `width` columns, and reads no table of the ledger.
pub fn evaluate(
    root: Relation,
    width: usize,
    common: Vec<CommonTable>,
    catalogue: &Catalogue,
    memory_bytes: usize,
) -> Result<Vec<Vec<Datum>>, EvaluationError> {
    let compound = Arc::new(Compound {
        root,
        common,
        catalogue: catalogue.clone(),
        dialect: crate::Dialect::default(),
        uses_now: false,
        now: None,
    });
    // This type shows integers and bytes as they are.
    let headings = vec![Heading { name: String::new(), kind: Kind::WholeNumeric }; width];
    let mut evaluation = Evaluation::new(compound, Timestamp::default());
    loop {
        match evaluation.resume(&headings, memory_bytes)? {
            Step::Done(rows) => return Ok(rows),
            Step::Paused => {}
            Step::Read(_) | Step::Stream(_) => unreachable!("only the binder can name a table"),
        }
    }
}

pub fn subquery(mut relation: Relation, test: Test) -> Formula {
    let arguments = relation.close();
    Callee::Subquery(Subquery { relation, test }).of(arguments)
}

pub fn row_number(mut partition: Vec<Formula>, mut order: Vec<SortKey>) -> Formula {
    let keys = Vec::from_iter(order.iter_mut().map(|key| key.by.take()));
    let call = WindowCall {
        function: WindowFunction::RowNumber,
        arguments: 0,
        partition: partition.len(),
        order,
        frame: Frame::DEFAULT,
    };
    partition.extend(keys);
    Callee::Window(call).of(partition)
}

impl Relation {
    /// Makes an argument of each slot that it reads of an outer query, and returns those.
    pub fn close(&mut self) -> Vec<Formula> {
        let mut arguments = Vec::new();
        self.close_with(&mut arguments);
        arguments
    }

    fn close_with(&mut self, arguments: &mut Vec<Formula>) {
        match self {
            Relation::Select(block) => {
                let from = block.from.clone();
                block
                    .formulas_mut()
                    .into_iter()
                    .for_each(|formula| capture(formula, &|slot| from.has_slot(slot), arguments));
            }
            Relation::Values(rows) => {
                rows.iter_mut().flatten().for_each(|formula| capture(formula, &|_| false, arguments))
            }
            Relation::Series(parts) | Relation::Generated { arguments: parts, .. } => {
                parts.iter_mut().for_each(|formula| capture(formula, &|_| false, arguments));
            }
            Relation::Set(first, others) => {
                first.close_with(arguments);
                others.iter_mut().for_each(|(_, side)| side.close_with(arguments));
            }
            Relation::Recursive { first, step, .. } => {
                [first, step].into_iter().for_each(|part| part.close_with(arguments))
            }
            Relation::Common(_) | Relation::Newest => {}
        }
    }
}

fn capture(formula: &mut Formula, is_own: &dyn Fn(usize) -> bool, arguments: &mut Vec<Formula>) {
    match formula {
        Formula::Slot(slot) if SLOTS.contains(slot) && !is_own(*slot) => {
            *formula = Callee::Argument(crate::bind::place_of(formula.take(), arguments)).of(Vec::new());
        }
        _ => formula.parts_mut().iter_mut().for_each(|part| capture(part, is_own, arguments)),
    }
}
