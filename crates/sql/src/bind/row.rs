//! Comparisons of rows, and the tests that are never unknown. All become plain comparisons, which scans can take.

use troth_model::Comparison::{self, *};

use super::Binder;
use crate::Formula::{self, And, Or};
use crate::error::Checked;
use crate::syntax::{Expr, Form};

impl Binder<'_> {
    /// `(a, b) > (x, y)` is `a >= x AND (a > x OR b > y)`, so that summaries prune by the first column.
    #[inline(never)]
    pub(super) fn compare_rows(&mut self, left: &[Expr], comparison: Comparison, right: &Expr) -> Checked<Formula> {
        let mut pairs = left.iter().zip(row_like(left, right)?);
        let (loose, strict) = match comparison {
            Equal | NotEqual => {
                let parts = pairs.map(|(a, b)| self.compare(a, comparison, b)).collect::<Checked<_>>()?;
                return Ok(if comparison == Equal { And(parts) } else { Or(parts) });
            }
            Less | LessOrEqual => (LessOrEqual, Less),
            Greater | GreaterOrEqual => (GreaterOrEqual, Greater),
        };
        right.span.check_depth(self.depth + 2 * left.len())?;
        let (a, b) = pairs.next_back().expect("a row has a value");
        let last = self.compare(a, comparison, b)?;
        pairs.try_rfold(last, |rest, (a, b)| {
            Ok(And(vec![self.compare(a, loose, b)?, Or(vec![self.compare(a, strict, b)?, rest])]))
        })
    }

    #[inline(never)]
    pub(super) fn row_among(&mut self, row: &Expr, list: &[Expr]) -> Checked<Formula> {
        list.iter().map(|item| self.compare(row, Equal, item)).collect::<Checked<_>>().map(Or)
    }

    #[inline(never)]
    pub(super) fn is_distinct(&mut self, left: &Expr, right: &Expr) -> Checked<Formula> {
        if let Form::Row(values) = &left.form {
            let pairs = values.iter().zip(row_like(values, right)?);
            return pairs.map(|(a, b)| self.is_distinct(a, b)).collect::<Checked<_>>().map(Or);
        }
        let differ = self.compare(left, NotEqual, right)?;
        let sides = self.alike(&[left, right])?.0;
        let mut nulls = |wanted: [bool; 2]| {
            let test = |(is_null, (side, _)): (bool, &(Formula, _))| {
                let test = Formula::IsNull(self.copy(side, left.span)?.into());
                super::value::folded(if is_null { test } else { Formula::Not(test.into()) }, left.span)
            };
            wanted.into_iter().zip(&sides).map(test).collect::<Checked<Vec<_>>>()
        };
        Ok(Or(vec![
            And([nulls([false, false])?, vec![differ]].concat()),
            And(nulls([true, false])?),
            And(nulls([false, true])?),
        ]))
    }

    #[inline(never)]
    pub(super) fn has_truth(&mut self, tested: &Expr, truth: Option<bool>) -> Checked<Formula> {
        let value = self.condition(tested)?;
        let is_unknown = Formula::IsNull(self.copy(&value, tested.span)?.into());
        Ok(match truth {
            None => is_unknown,
            Some(truth) => {
                And(vec![if truth { value } else { Formula::Not(value.into()) }, Formula::Not(is_unknown.into())])
            }
        })
    }
}

/// The values of `right`, if it is a row that can be compared with `left`.
fn row_like<'e>(left: &[Expr], right: &'e Expr) -> Checked<&'e [Expr]> {
    match &right.form {
        Form::Row(values) if left.iter().chain(values).any(|value| matches!(value.form, Form::Row(_))) => {
            Err(right.span.unsupported("a row cannot hold another", "drop the inner brackets"))
        }
        Form::Row(values) if values.len() == left.len() => Ok(values),
        _ => {
            Err(right.span.mistake(format!("this is not a row of {} values", left.len()), "list as many, in brackets"))
        }
    }
}
