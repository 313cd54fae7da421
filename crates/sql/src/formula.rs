//! An expression whose names are resolved and whose types agree, and its value for one row.

use std::slice;

use troth_model::{Comparison, Operator, Period, Undefined, like};

use crate::Operand;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Formula {
    /// A place in the row. See [`crate::Plan`] for what the row holds.
    Slot(usize),
    Constant(Operand),
    Arithmetic(Operator, Box<[Formula; 2]>),
    StartOf(Period, Box<Formula>),
    Absolute(Box<Formula>),
    Rounded(Box<Formula>),
    Coalesce(Vec<Formula>),
    /// A condition and its value, for each branch; then the value if none holds.
    Case(Vec<Formula>),
    Compare(Comparison, Box<[Formula; 2]>),
    /// The list is sorted and not empty.
    In(Box<Formula>, Vec<Operand>),
    Like(Box<Formula>, String),
    IsNull(Box<Formula>),
    Not(Box<Formula>),
    And(Vec<Formula>),
    Or(Vec<Formula>),
}

impl Formula {
    pub const TRUE: Formula = Formula::And(Vec::new());

    /// Whether it is true of `row`, as WHERE, ON and HAVING demand.
    pub fn holds(&self, row: &[impl Clone + Into<Operand>]) -> bool {
        self.truth(row) == Some(true)
    }

    pub fn evaluate(&self, row: &[impl Clone + Into<Operand>]) -> Result<Operand, Undefined> {
        Ok(match self {
            Formula::Slot(slot) => row.get(*slot).cloned().map_or(Operand::Null, Into::into),
            Formula::Constant(constant) => constant.clone(),
            Formula::Arithmetic(operator, sides) => {
                sides[0].evaluate(row)?.apply(*operator, &sides[1].evaluate(row)?)?
            }
            Formula::StartOf(period, time) => match time.evaluate(row)? {
                Operand::Int(seconds) => {
                    Operand::Int(period.start(seconds.try_into().map_err(|_| Undefined::Overflow)?).into())
                }
                _ => Operand::Null,
            },
            Formula::Absolute(number) => number.evaluate(row)?.absolute()?,
            Formula::Rounded(number) => number.evaluate(row)?.rounded(),
            Formula::Coalesce(choices) => {
                let mut values = choices.iter().map(|choice| choice.evaluate(row));
                values.find(|value| *value != Ok(Operand::Null)).unwrap_or(Ok(Operand::Null))?
            }
            Formula::Case(parts) => {
                let taken = parts.chunks(2).find(|branch| branch.len() == 1 || branch[0].holds(row));
                taken.and_then(<[_]>::last).map_or(Ok(Operand::Null), |value| value.evaluate(row))?
            }
            Formula::Compare(comparison, sides) => {
                let sides = sides[0].known(row).zip(sides[1].known(row));
                sides.map(|(left, right)| comparison.holds(left.cmp(&right))).into()
            }
            Formula::In(value, list) => {
                let found = value.known(row).map(|value| list.binary_search(&value).is_ok());
                found.filter(|&found| found || !list[0].is_null()).into()
            }
            Formula::Like(text, pattern) => match text.known(row) {
                Some(Operand::Bytes(text)) => Some(like::matches(pattern, &text)).into(),
                _ => Operand::Null,
            },
            Formula::IsNull(value) => Some(value.known(row).is_none()).into(),
            Formula::Not(inner) => inner.truth(row).map(|truth| !truth).into(),
            Formula::And(parts) => decided_by(false, parts, row).into(),
            Formula::Or(parts) => decided_by(true, parts, row).into(),
        })
    }

    /// Inside a condition, undefined arithmetic counts as NULL. Scans do the same, so pushing one down changes nothing.
    fn known(&self, row: &[impl Clone + Into<Operand>]) -> Option<Operand> {
        self.evaluate(row).ok().filter(|value| !value.is_null())
    }

    fn truth(&self, row: &[impl Clone + Into<Operand>]) -> Option<bool> {
        self.known(row)?.truth()
    }

    /// Adds the conditions that this one joins by AND.
    pub(crate) fn split_into(self, conjuncts: &mut Vec<Formula>) {
        match self {
            Formula::And(parts) => parts.into_iter().for_each(|part| part.split_into(conjuncts)),
            other => conjuncts.push(other),
        }
    }

    /// Whether `test` passes for every slot that the formula reads.
    pub(crate) fn reads_only(&self, test: &impl Fn(usize) -> bool) -> bool {
        match self {
            Formula::Slot(slot) => test(*slot),
            _ => self.parts().iter().all(|part| part.reads_only(test)),
        }
    }

    pub(crate) fn parts(&self) -> &[Formula] {
        use Formula::*;
        match self {
            Slot(_) | Constant(_) => &[],
            Arithmetic(_, sides) | Compare(_, sides) => &sides[..],
            StartOf(_, one) | Absolute(one) | Rounded(one) | In(one, _) | Like(one, _) | IsNull(one) | Not(one) => {
                slice::from_ref(one)
            }
            Coalesce(parts) | Case(parts) | And(parts) | Or(parts) => parts,
        }
    }

    pub(crate) fn parts_mut(&mut self) -> &mut [Formula] {
        use Formula::*;
        match self {
            Slot(_) | Constant(_) => &mut [],
            Arithmetic(_, sides) | Compare(_, sides) => &mut sides[..],
            StartOf(_, one) | Absolute(one) | Rounded(one) | In(one, _) | Like(one, _) | IsNull(one) | Not(one) => {
                slice::from_mut(one)
            }
            Coalesce(parts) | Case(parts) | And(parts) | Or(parts) => parts,
        }
    }
}

/// One false part decides an AND, and one true part an OR.
fn decided_by(decisive: bool, parts: &[Formula], row: &[impl Clone + Into<Operand>]) -> Option<bool> {
    let mut truth = Some(!decisive);
    for part in parts {
        match part.truth(row) {
            Some(found) if found == decisive => return found.into(),
            Some(_) => {}
            None => truth = None,
        }
    }
    truth
}
