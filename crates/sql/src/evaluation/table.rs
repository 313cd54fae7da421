//! Rows in memory.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::sync::Arc;

use troth_model::sorting;

use super::{EvaluationError, Run, Stop};
use crate::builtin::Computed;
use crate::lookup::exact_key;
use crate::{Formula, Operand};

/// A relation's arguments go along with its rows, in the slots from this one on.
pub const FIRST_ARGUMENT: usize = 1 << 28;

#[derive(Clone, Debug, Default)]
pub struct Table {
    /// The slot that each column stands for. A relation's result has none, since its columns go by their places.
    pub slots: Vec<usize>,
    pub rows: Vec<Row>,
    pub bytes: usize,
    /// If it is a part of a product: the factors that it covers.
    pub factors: Vec<usize>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Row {
    /// The place of its context.
    pub context: usize,
    pub values: Vec<Operand>,
}

/// The different values that some arguments have in the rows of a table.
pub struct Contexts {
    pub table: Arc<Table>,
    /// By [`exact_key`], the place of each.
    pub places: BTreeMap<Vec<Operand>, usize>,
    /// The place for each row.
    pub of_rows: Vec<usize>,
}

impl Table {
    pub fn new(slots: Vec<usize>) -> Table {
        Table { slots, ..Table::default() }
    }

    /// The one context of a relation that takes no arguments.
    pub fn unit() -> Arc<Table> {
        Table::context(Vec::new())
    }

    pub fn context(values: Vec<Operand>) -> Arc<Table> {
        let mut table = Table::new((FIRST_ARGUMENT..).take(values.len()).collect());
        table.push(Row { context: 0, values });
        table.into()
    }

    pub fn push(&mut self, row: Row) {
        self.bytes += 2 * size_of::<Row>() + Operand::bytes_of(&row.values);
        self.rows.push(row);
    }

    /// Fails once the table takes more than `room`.
    pub fn add(&mut self, context: usize, values: Vec<Operand>, room: usize) -> Run<()> {
        self.push(Row { context, values });
        if self.bytes > room { Err(Stop::Failed(EvaluationError::TooLarge)) } else { Ok(()) }
    }

    /// `formula` in terms of the places in this table's rows.
    pub fn localised(&self, formula: &Formula) -> Formula {
        localised(formula, &self.slots)
    }

    pub fn all_localised<'f>(&self, formulas: impl IntoIterator<Item = &'f Formula>) -> Vec<Formula> {
        formulas.into_iter().map(|formula| self.localised(formula)).collect()
    }

    /// The values of `formulas` for each row.
    pub fn project(&self, formulas: &[Formula], room: usize) -> Run<Table> {
        let (formulas, mut table) = (self.all_localised(formulas), Table::default());
        self.rows.iter().try_for_each(|row| table.add(row.context, evaluate_all(&formulas, &row.values)?, room))?;
        Ok(table)
    }

    /// It passes over the rows that do not meet all the `guards`.
    pub fn contexts(&self, arguments: &[Formula], guards: &[Formula], room: usize) -> Run<Contexts> {
        let (arguments, guard) = (self.all_localised(arguments), Formula::And(self.all_localised(guards)));
        let mut table = Table::new((FIRST_ARGUMENT..).take(arguments.len()).collect());
        let (mut places, mut of_rows) = (BTreeMap::new(), Vec::new());
        for row in self.rows.iter().filter(|row| guard.holds(&row.values) == Ok(true)) {
            let (values, next) = (evaluate_all(&arguments, &row.values)?, table.rows.len());
            if *of_rows.push_mut(*places.entry(exact_key(values.clone())).or_insert(next)) == next {
                table.add(next, values, room / 2)?;
            }
        }
        Ok(Contexts { table: table.into(), places, of_rows })
    }

    /// The same rows in each of the `contexts`.
    pub fn for_each(self: Arc<Table>, contexts: &Table, room: usize) -> Run {
        if contexts.rows.len() == 1 {
            return Ok(self);
        }
        let mut table = Table::new(self.slots.clone());
        for context in 0..contexts.rows.len() {
            self.rows.iter().try_for_each(|row| table.add(context, row.values.clone(), room))?;
        }
        Ok(table.into())
    }

    /// Puts the rows in an order that depends on nothing but their values.
    pub fn sort(&mut self) {
        let by_spelling =
            |a: &Row, b: &Row| a.values.iter().map(Operand::spelling).cmp(b.values.iter().map(Operand::spelling));
        self.sort_by(&|a, b| a.cmp(b).then_with(|| by_spelling(a, b)));
    }

    pub fn sort_by(&mut self, compare: &dyn Fn(&Row, &Row) -> Ordering) {
        sorting::sort_by(&mut self.rows, compare);
    }
}

/// A slot that is not among `slots` is NULL.
pub fn localised(formula: &Formula, slots: &[usize]) -> Formula {
    let mut formula = formula.clone();
    formula.substitute(&|slot| slots.iter().position(|own| *own == slot).map_or(Formula::NULL, Formula::Slot));
    formula
}

pub fn evaluate_all(formulas: &[Formula], row: &[Operand]) -> Computed<Vec<Operand>> {
    crate::callee::values_of(formulas, &|formula| formula.evaluate(row))
}
