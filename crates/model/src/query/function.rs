//! The choices and conditions that a `SET` can make, so that validators can run it on a row as that is at the commit.
//!
//! A truth is 1, 0 or NULL. No scan, guard or constraint can call a function, so summaries and proofs know nothing of them.

use crate::{Comparison, Scalar, Undefined};
use borsh::{BorshDeserialize, BorshSerialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Function {
    /// It takes a truth and a value for each branch, and then perhaps the value if none is true.
    Case,
    Coalesce,
    Greatest,
    Least,
    Compare(Comparison),
    IsNull,
    And,
    Or,
}

impl Function {
    /// As in SQL, it evaluates `arguments` from left to right, and only those that it needs. A missing one is NULL.
    #[inline(never)]
    pub(crate) fn apply<'a>(
        self,
        arguments: usize,
        argument: &dyn Fn(usize) -> Result<Scalar<'a>, Undefined>,
    ) -> Result<Scalar<'a>, Undefined> {
        let truth = |is_true: bool| Scalar::Int(is_true.into());
        let value = |n| if n < arguments { argument(n) } else { Ok(Scalar::Null) };
        let mut values = (0..arguments).map(argument);
        match self {
            Self::Case => {
                for branch in 0..arguments / 2 {
                    if value(2 * branch)? == truth(true) {
                        return value(2 * branch + 1);
                    }
                }
                value(arguments / 2 * 2)
            }
            Self::Coalesce => values.find(|value| *value != Ok(Scalar::Null)).unwrap_or(Ok(Scalar::Null)),
            Self::Greatest | Self::Least => values.try_fold(Scalar::Null, |best, value| {
                Ok(match (best, value?) {
                    (Scalar::Null, other) | (other, Scalar::Null) => other,
                    (best, value) if self == Self::Greatest => best.max(value),
                    (best, value) => best.min(value),
                })
            }),
            Self::Compare(comparison) => Ok(match (value(0)?, value(1)?) {
                (Scalar::Null, _) | (_, Scalar::Null) => Scalar::Null,
                (left, right) => truth(comparison.holds(left.cmp(&right))),
            }),
            Self::IsNull => Ok(truth(value(0)? == Scalar::Null)),
            Self::And | Self::Or => {
                let deciding = truth(self == Self::Or);
                let mut undecided = truth(self == Self::And);
                for value in values {
                    match value? {
                        value if value == deciding => return Ok(deciding),
                        Scalar::Null => undecided = Scalar::Null,
                        _ => {}
                    }
                }
                Ok(undecided)
            }
        }
    }
}
