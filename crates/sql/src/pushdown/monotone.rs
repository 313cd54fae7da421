//! Aggregates of a formula that follow from the totals of the one column in it, such as `sum(-amount)`.
//!
//! Within a group, the formula only rises or only falls with that column. So its extremes, and any overflow, are at the
//! column's extremes. For a sum it must also be a multiple of the column.

use troth_model::{ColumnId, Comparison, Measure, Operator};

use super::{Lowering, filters};
use crate::Formula::{self, *};
use crate::{Aggregate, Function, Operand};

/// Has the scan measure that column. Returns the formulas that must then have one value in each group.
#[inline(never)]
pub fn measure(aggregate: &mut Aggregate, lowering: &Lowering, measures: &mut Vec<Measure>) -> Option<Vec<Formula>> {
    let is_sum = match aggregate.function {
        Function::Sum | Function::Mean if !aggregate.distinct => true,
        Function::Min | Function::Max => false,
        _ => return None,
    };
    let parts = if let Case(parts) = &aggregate.argument { parts } else { std::slice::from_ref(&aggregate.argument) };
    let (tests, values) = filters::branches(parts);
    let mut search = Search { lowering, is_sum, fixed: tests.cloned().collect() };
    let mut columns = values.filter(|value| !matches!(value, Constant(_))).map(|value| search.column_of(value));
    let column = columns.next()?.filter(|&first| columns.all(|other| other == Some(first)))?;
    drop(columns);

    let first = measures.len();
    measures.extend([Measure::Min(column), Measure::Max(column)]);
    if is_sum {
        measures.extend([Measure::Sum(column), Measure::Count(column)]);
    }
    (aggregate.measures, aggregate.measured_slot) = (first..measures.len(), Some(lowering.0.start + column.index()));
    Some(search.fixed)
}

struct Search<'a> {
    lowering: &'a Lowering,
    is_sum: bool,
    fixed: Vec<Formula>,
}

impl Search<'_> {
    fn column_of(&mut self, formula: &Formula) -> Option<ColumnId> {
        let zero = Constant(Operand::Int(0));
        match (formula, formula.parts()) {
            (Within(..), [number]) => self.column_of(number),
            (StartOf(..) | Rounded(..), [value]) if !self.is_sum => self.column_of(value),
            (Arithmetic(Operator::Subtract, _) | Numeric(Operator::Subtract, _), [from, number]) if *from == zero => {
                self.column_of(number)
            }
            (Arithmetic(Operator::Multiply, _) | Numeric(Operator::Multiply, _), [left, right]) => {
                let (column, factor) =
                    self.column_of(left).zip(Some(right)).or_else(|| self.column_of(right).zip(Some(left)))?;
                self.fixed.push(factor.clone());
                factor.reads_only(&|slot| slot != self.lowering.0.start + column.index()).then_some(column)
            }
            (Absolute(_), [number]) => {
                let column = self.lowering.cell(number)?;
                self.fixed.push(Compare(Comparison::Less, [number.clone(), zero].into()));
                Some(column)
            }
            _ => self.lowering.cell(formula),
        }
    }
}
