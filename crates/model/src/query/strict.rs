//! How writes and constraints evaluate a row: overflow and division by zero are errors, as in PostgreSQL.
//!
//! A query's condition takes undefined arithmetic for NULL, because the rows that a proof hides cannot raise errors.
//! A CHECK is met by NULL, so if it did the same, a writer could pass any limit by making the arithmetic overflow.

use crate::{Cell, Condition, Scalar, Undefined};

/// What a condition comes to for one row.
#[derive(Clone, Copy)]
struct Verdict {
    /// `None` is SQL's unknown.
    truth: Result<Option<bool>, Undefined>,
    /// What the truth could be if each formula could be anything, which is all that a summary knows of a formula.
    could_be_true: bool,
    could_be_false: bool,
}

impl Condition {
    /// The truth of a CHECK, where `None` is SQL's unknown.
    ///
    /// AND and OR work from left to right, and ignore what follows the first part that decides them. So
    /// `n = 0 OR 100 / n < 5` is safe. An unknown part decides nothing.
    pub fn strict_truth(&self, row: &[Cell]) -> Result<Option<bool>, Undefined> {
        self.verdict(row).truth
    }

    /// Whether the WHERE of a write or of a guard selects `row`.
    ///
    /// A row raises no error if it is ruled out whatever the arithmetic comes to, as by `id = 7` in
    /// `100 / n > 1 AND id = 7`. Summaries prune only such rows, so the outcome does not depend on the index.
    pub fn strictly_selects(&self, row: &[Cell]) -> Result<bool, Undefined> {
        let verdict = self.verdict(row);
        Ok(verdict.could_be_true && verdict.truth? == Some(true))
    }

    /// Whether any row could raise an error. If so, a summary cannot stand in for the rows that it selects.
    pub fn may_be_undefined(&self) -> bool {
        match self {
            Self::And(parts) | Self::Or(parts) => parts.iter().any(Self::may_be_undefined),
            Self::Not(inner) => inner.may_be_undefined(),
            other => matches!(other, Self::Formula(..)),
        }
    }

    fn verdict(&self, row: &[Cell]) -> Verdict {
        match self {
            Self::And(parts) => Verdict::all(parts.iter().map(|part| part.verdict(row))),
            Self::Or(parts) => Verdict::all(parts.iter().map(|part| part.verdict(row).not())).not(),
            Self::Not(inner) => inner.verdict(row).not(),
            Self::Formula(left, comparison, right) => {
                let compare = || match (left.evaluate(row)?, right.evaluate(row)?) {
                    (Scalar::Null, _) | (_, Scalar::Null) => Ok(None),
                    (left, right) => Ok(Some(comparison.holds(left.cmp(&right)))),
                };
                Verdict { truth: compare(), could_be_true: true, could_be_false: true }
            }
            _ => Verdict::certain(self.truth(row)),
        }
    }
}

impl Verdict {
    fn certain(truth: Option<bool>) -> Self {
        Self { truth: Ok(truth), could_be_true: truth == Some(true), could_be_false: truth == Some(false) }
    }

    fn all(parts: impl Iterator<Item = Self>) -> Self {
        let mut all = Self::certain(Some(true));
        for part in parts {
            all.truth = match (all.truth, part.truth) {
                (decided @ (Err(_) | Ok(Some(false))), _) => decided,
                (Ok(None), Ok(Some(true))) => Ok(None),
                (_, truth) => truth,
            };
            all.could_be_true &= part.could_be_true;
            all.could_be_false |= part.could_be_false;
            // No later part can change anything.
            if part.truth == Ok(Some(false)) && !all.could_be_true {
                break;
            }
        }
        all
    }

    fn not(self) -> Self {
        let truth = self.truth.map(|truth| truth.map(|truth| !truth));
        Self { truth, could_be_true: self.could_be_false, could_be_false: self.could_be_true }
    }
}
