//! Spells out `CASE`, `coalesce` and `abs` in a condition, which servers cannot evaluate, as plain AND, OR and NOT.
//!
//! `coalesce(a, 0) = b` becomes `a IS NULL AND 0 = b OR a IS NOT NULL AND a = b`. The condition can then go into a scan,
//! and a transaction does not count as having read the rows that it rules out. The result is true, false or unknown for
//! just the same rows, because the test that picks a branch is never unknown.

use std::mem;

use troth_model::{Comparison, Operator};

use crate::Formula::{self, *};
use crate::Operand;

/// Each choice doubles the condition around it. These keep the work small, and the result well within what servers decode.
const NODES_MAX: usize = 1024;
const DEPTH_MAX: usize = 24;

/// `None` if the result would be too large, or cannot be written.
pub fn without_choices(condition: &Formula) -> Option<Formula> {
    let mut condition = condition.clone();
    spell_out(&mut condition, &mut { NODES_MAX }, DEPTH_MAX).map(|()| condition)
}

fn spell_out(condition: &mut Formula, nodes: &mut usize, depth: usize) -> Option<()> {
    if let And(_) | Or(_) | Not(_) = condition {
        return condition.parts_mut().iter_mut().try_for_each(|part| spell_out(part, nodes, depth.checked_sub(1)?));
    }
    spend(condition, nodes, depth)?;
    if condition.reads_only(&|_| false) {
        *condition = Constant(condition.evaluate(&[] as &[Operand]).ok()?);
        return Some(());
    }
    let mut otherwise = condition.clone();
    *condition = match (first_choice(condition), first_choice(&mut otherwise)) {
        (Some(choice), Some(copy)) => {
            let test;
            [test, *choice, *copy] = branches(choice)?;
            Or(vec![And(vec![test.clone(), mem::replace(condition, Formula::TRUE)]), And(vec![not(test), otherwise])])
        }
        _ => match condition {
            IsNull(value) if !matches!(**value, Slot(_)) => is_null_by_its_parts(value)?,
            _ => return Some(()),
        },
    };
    spell_out(condition, nodes, depth)
}

fn spend(formula: &Formula, nodes: &mut usize, depth: usize) -> Option<()> {
    let weight = |constant: &Operand| if let Operand::Bytes(bytes) = constant { 1 + bytes.len() / 32 } else { 1 };
    *nodes = nodes.checked_sub(match formula {
        Constant(constant) => weight(constant),
        In(_, list) => list.iter().map(weight).sum(),
        Like(_, pattern) => 1 + pattern.len() / 32,
        _ => 1,
    })?;
    formula.parts().iter().try_for_each(|part| spend(part, nodes, depth.checked_sub(1)?))
}

fn first_choice(formula: &mut Formula) -> Option<&mut Formula> {
    match formula {
        Case(_) | Coalesce(_) | Absolute(_) => Some(formula),
        _ => formula.parts_mut().iter_mut().find_map(first_choice),
    }
}

/// A test that is never unknown, the value if it is true, and the value if it is false.
fn branches(choice: &Formula) -> Option<[Formula; 3]> {
    let is_true = |test: &Formula| And(vec![test.clone(), not(is_null(test))]);
    let rest = |parts: &[Formula], choice: fn(_) -> _| match parts {
        [] => Constant(Operand::Null),
        [last] => last.clone(),
        _ => choice(parts.to_vec()),
    };
    Some(match (choice, choice.parts()) {
        (Coalesce(_), [first, others @ ..]) => [is_null(first), rest(others, Coalesce), first.clone()],
        (Case(_), [test, value, others @ ..]) => [is_true(test), value.clone(), rest(others, Case)],
        (Absolute(_), [number]) => {
            let negated = Arithmetic(Operator::Subtract, [Constant(Operand::Int(0)), number.clone()].into());
            [is_true(&with_zero(number, Comparison::Less)), negated, number.clone()]
        }
        _ => return None,
    })
}

fn is_null_by_its_parts(value: &Formula) -> Option<Formula> {
    let mut cases = Vec::from_iter(value.parts().iter().map(is_null));
    match value {
        IsNull(_) => cases.clear(),
        NullIfZero(number) => cases.push(with_zero(number, Comparison::Equal)),
        // One part is unknown, and none decides the whole.
        And(parts) | Or(parts) => {
            let leaves_open = |part: &Formula| if let And(_) = value { part.clone() } else { not(part.clone()) };
            let open = parts.iter().map(|part| Or(vec![is_null(part), leaves_open(part)]));
            return Some(And(open.chain([Or(cases)]).collect()));
        }
        Call(..) => return None,
        In(_, list) if list[0].is_null() => return None,
        // A second operation may overflow 128 bits, and in a scan that gives NULL too.
        Arithmetic(_, sides) | Numeric(_, sides) if !sides.iter().all(is_narrow) => return None,
        _ => {}
    }
    Some(Or(cases))
}

fn is_narrow(number: &Formula) -> bool {
    !matches!(number, Arithmetic(..) | Numeric(..)) && number.parts().iter().all(is_narrow)
}

fn with_zero(number: &Formula, comparison: Comparison) -> Formula {
    Compare(comparison, [number.clone(), Constant(Operand::Int(0))].into())
}

fn is_null(value: &Formula) -> Formula {
    IsNull(value.clone().into())
}

fn not(test: Formula) -> Formula {
    Not(test.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Dice(u64);

    impl Dice {
        fn below(&mut self, sides: u64) -> u64 {
            self.0 = self.0.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            (self.0 >> 33) % sides
        }

        fn number(&mut self, depth: u32) -> Formula {
            match self.below(if depth == 0 { 3 } else { 9 }) {
                0 | 1 => Slot(self.below(2) as usize),
                2 => Constant(value(self.below(4))),
                3 => Absolute(self.number(depth - 1).into()),
                4 => Coalesce(vec![self.number(depth - 1), self.number(0), self.number(0)]),
                5 => Case(vec![self.condition(depth - 1), self.number(depth - 1)]),
                6 => Case(vec![
                    self.condition(depth - 1),
                    self.number(0),
                    self.condition(0),
                    self.number(0),
                    self.number(0),
                ]),
                7 => Arithmetic(Operator::Subtract, [self.number(depth - 1), self.number(0)].into()),
                _ => Arithmetic(Operator::Divide, [self.number(0), NullIfZero(self.number(depth - 1).into())].into()),
            }
        }

        fn condition(&mut self, depth: u32) -> Formula {
            match self.below(if depth == 0 { 3 } else { 8 }) {
                0 => Compare(Comparison::Less, [self.number(depth), self.number(0)].into()),
                1 => is_null(&self.number(depth)),
                2 => In(self.number(depth).into(), vec![value(self.below(3)), value(3)]),
                3 => not(self.condition(depth - 1)),
                4 => And(vec![self.condition(depth - 1), self.condition(0)]),
                5 => Or(vec![self.condition(depth - 1), self.condition(0)]),
                6 => is_null(&self.condition(depth - 1)),
                _ => Coalesce(vec![self.condition(depth - 1), self.condition(0)]),
            }
        }
    }

    fn value(n: u64) -> Operand {
        if n == 0 { Operand::Null } else { Operand::Int(i128::from(n) - 2) }
    }

    #[test]
    fn a_condition_that_is_spelt_out_has_the_same_truth_for_every_row() {
        let (mut dice, mut compared) = (Dice(0), 0);
        for _ in 0..20_000 {
            let condition = dice.condition(3);
            let Some(mut spelt_out) = without_choices(&condition) else { continue };
            assert!(first_choice(&mut spelt_out).is_none());
            for row in (0..16).map(|n| [value(n / 4), value(n % 4)]) {
                assert_eq!(spelt_out.evaluate(&row), condition.evaluate(&row), "{condition:?} of {row:?}");
            }
            compared += 1;
        }
        assert!(compared > 10_000, "only {compared} could be spelt out");
    }
}
