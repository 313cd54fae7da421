//! The results of a subquery, for each combination of arguments that it was asked with.

use std::collections::BTreeMap;

use troth_model::{Comparison, Undefined, sorting};

use crate::builtin::Computed;
use crate::relation::Test;
use crate::{ErrorKind, Formula, Operand, ValueError};

#[derive(Debug, PartialEq, Eq)]
pub struct Lookup {
    test: Test,
    /// By [`exact_key`], the place in `results`.
    places: BTreeMap<Vec<Operand>, usize>,
    results: Vec<Found>,
}

#[derive(Clone, Debug, Default, Eq)]
struct Found {
    /// The rows that have no NULL, in order.
    whole: Vec<Vec<Operand>>,
    with_nulls: Vec<Vec<Operand>>,
}

/// One subquery can stand for another only if their values are spelt alike.
impl PartialEq for Found {
    fn eq(&self, other: &Self) -> bool {
        let [ours, theirs] = [self, other].map(|found| found.whole.iter().flatten().map(Operand::spelling));
        self.whole == other.whole && self.with_nulls == other.with_nulls && ours.eq(theirs)
    }
}

/// A key that also tells 1.0 from 1.00, since what is computed from them differs.
pub fn exact_key(mut values: Vec<Operand>) -> Vec<Operand> {
    if values.iter().any(|value| value.spelling() != (0, 0)) {
        let spellings = values.iter().flat_map(|value| <[i32; 2]>::from(value.spelling()));
        values.push(Operand::Bytes(spellings.flat_map(i32::to_le_bytes).collect()));
    }
    values
}

impl Lookup {
    /// Each row comes with the place of its arguments.
    pub(crate) fn new(
        test: Test,
        places: BTreeMap<Vec<Operand>, usize>,
        rows: impl Iterator<Item = (usize, Vec<Operand>)>,
    ) -> Self {
        let mut results = vec![Found::default(); places.len()];
        for (place, row) in rows {
            let Found { whole, with_nulls } = &mut results[place];
            if row.iter().any(Operand::is_null) { with_nulls } else { whole }.push(row);
        }
        results.iter_mut().for_each(|found| sorting::sort(&mut found.whole));
        Lookup { test, places, results }
    }

    /// Takes the values that are tested, and then the arguments.
    pub(crate) fn evaluate(&self, mut tested: Vec<Operand>) -> Computed {
        let arguments = exact_key(tested.split_off(self.test.width()));
        let found = &self.results[*self.places.get(&arguments).ok_or(Undefined::WrongType)?];
        let mut rows = found.whole.iter().chain(&found.with_nulls);
        Ok(match (self.test, rows.next(), rows.next()) {
            (Test::Exists, first, _) => Some(first.is_some()).into(),
            (Test::Any(comparison, _), ..) => found.any(comparison, &tested).into(),
            (Test::Value, only, None) => only.map_or(Operand::Null, |row| row[0].clone()),
            (Test::Value, ..) => {
                return Err(ValueError::Invalid(
                    ErrorKind::TooManyRows,
                    "a subquery that stands for one value gives several rows",
                ));
            }
        })
    }

    /// The same test in a form that a scan can take, if there is one. That needs a single set of arguments.
    pub(crate) fn spelt_out(&self, parts: &[Formula]) -> Option<Formula> {
        let (Test::Any(comparison, 1), [found]) = (self.test, &self.results[..]) else { return None };
        let null = found.with_nulls.first().into_iter();
        let compared = |row: &Vec<Operand>| {
            Formula::Compare(comparison, [parts[0].clone(), Formula::Constant(row[0].clone())].into())
        };
        Some(if comparison == Comparison::Equal && found.whole.len() > 1 {
            Formula::In(parts[0].clone().into(), null.chain(&found.whole).map(|row| row[0].clone()).collect())
        } else {
            Formula::Or(null.chain(found.deciding(comparison)).map(compared).collect())
        })
    }
}

impl Found {
    fn any(&self, comparison: Comparison, tested: &Vec<Operand>) -> Option<bool> {
        let has_null = tested.iter().any(Operand::is_null);
        let holds = match comparison {
            _ if has_null => false,
            Comparison::Equal => self.whole.binary_search(tested).is_ok(),
            _ => self.deciding(comparison).any(|row| comparison.holds(tested.cmp(row))),
        };
        let may_hold = |row: &Vec<Operand>| row.iter().zip(tested).all(|(a, b)| a.is_null() || b.is_null() || a == b);
        let mut doubtful = self.with_nulls.iter().chain(if has_null { &self.whole[..] } else { &[] });
        (holds || !doubtful.any(may_hold)).then_some(holds)
    }

    /// If an inequality holds for any row, it holds for one of these.
    fn deciding(&self, comparison: Comparison) -> impl Iterator<Item = &Vec<Operand>> {
        let least = self.whole.first().filter(|_| comparison.holds(std::cmp::Ordering::Greater));
        let greatest = self.whole.last().filter(|_| least.is_none() || comparison == Comparison::NotEqual);
        least.into_iter().chain(greatest)
    }
}
