//! Changes that cannot break a rule over sums, as a donation cannot make a fund insolvent.
//!
//! Every group that has a row keeps its rule: the genesis and each transaction are checked, and a rule that is added later comes
//! here only once its job has checked every group. So if the rule also holds of a group without rows,
//! it holds of every group before any change.

use std::cmp::Ordering;
use troth_model::{Claim, Comparison, Expression, Operator, Value};

/// Whether `claim` is true of an empty group, and stays true of any group when `changes` are added to its figures.
pub fn is_harmless(claim: &Claim, changes: &[i128]) -> bool {
    let Some([left, right]) = linear(&claim.left, changes).zip(linear(&claim.right, changes)).map(<[_; 2]>::from)
    else {
        return false;
    };
    let is_towards_safety = match left.change.cmp(&right.change) {
        Ordering::Less => matches!(claim.comparison, Comparison::Less | Comparison::LessOrEqual),
        Ordering::Equal => true,
        Ordering::Greater => matches!(claim.comparison, Comparison::Greater | Comparison::GreaterOrEqual),
    };
    is_towards_safety && claim.comparison.holds(left.when_empty.cmp(&right.when_empty))
}

struct Linear {
    when_empty: i128,
    change: i128,
}

/// `None` unless `side` only adds and subtracts on 128 bits. No table has enough rows for that to overflow, and any other
/// arithmetic could become undefined.
fn linear(side: &Expression, changes: &[i128]) -> Option<Linear> {
    match side {
        Expression::Column(figure) => Some(Linear { when_empty: 0, change: *changes.get(figure.index())? }),
        Expression::Value(Value::Int(number)) => Some(Linear { when_empty: (*number).into(), change: 0 }),
        Expression::Arithmetic(operator @ (Operator::Add | Operator::Subtract), left, right) => {
            let (left, right) = (linear(left, changes)?, linear(right, changes)?);
            let apply = if *operator == Operator::Add { i128::checked_add } else { i128::checked_sub };
            Some(Linear {
                when_empty: apply(left.when_empty, right.when_empty)?,
                change: apply(left.change, right.change)?,
            })
        }
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use troth_model::{ColumnId, Scalar, Width};

    #[test]
    fn no_harmless_change_breaks_a_claim_that_held() {
        use {Comparison::*, Operator::*};
        let [a, b] = [0, 1].map(|figure| Expression::Column(ColumnId(figure)));
        let leaves =
            [a, b, Expression::Value(2.into()), Expression::Value((-1).into()), Expression::Value(Value::Null)];
        let mut sides = leaves.to_vec();
        for (left, right) in leaves.iter().flat_map(|left| leaves.iter().map(move |right| (left, right))) {
            let (left, right) = (Box::new(left.clone()), Box::new(right.clone()));
            sides.extend([Add, Subtract, Multiply].map(|how| Expression::Arithmetic(how, left.clone(), right.clone())));
            sides.push(Expression::Bounded(Width::Bits16, Add, left, right));
        }
        let pairs = Vec::from_iter([-3, -1, 0, 2, 32_767].into_iter().flat_map(|a| [-2, 0, 1, 3].map(|b| [a, b])));
        let mut harmless = 0;
        for (left, right) in sides.iter().flat_map(|left| leaves.iter().map(move |right| (left, right))) {
            for comparison in [Less, LessOrEqual, Equal, NotEqual, GreaterOrEqual, Greater] {
                let claim = Claim { left: left.clone(), comparison, right: right.clone() };
                let holds = |figures: [i128; 2]| claim.check(&figures.map(Scalar::Int)).is_ok();
                for change in pairs.iter().filter(|change| is_harmless(&claim, *change)) {
                    harmless += 1;
                    assert!(holds([0, 0]), "{claim:?}");
                    for before in pairs.iter().filter(|&&before| holds(before)) {
                        assert!(
                            holds([before[0] + change[0], before[1] + change[1]]),
                            "{claim:?} {before:?} {change:?}"
                        );
                    }
                }
            }
        }
        assert!(harmless > 1000, "{harmless}");
    }
}
