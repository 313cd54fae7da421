//! Joins two tables in memory. The right one is sorted by the values that must be equal, and each left row is looked up in it.

use troth_model::{Comparison, sorting};

use super::table::{Table, evaluate_all, localised};
use super::{Evaluation, EvaluationError, Run, Step, Stop};
use crate::relation::Input;
use crate::{ErrorKind, Formula, Operand, ValueError};

/// Pairs that fail the condition take no memory, so their number has a limit of its own. It takes some seconds to reach.
const PAIRS_MAX: u64 = 200_000_000;

/// A run pauses after this many pairs, which take some tens of milliseconds.
const PAIRS_PER_RUN: usize = 1 << 19;
/// A join sorts its rows again after each pause, so large tables pause less often.
const PAIRS_PER_ROW: usize = 64;

/// How far a join has got.
#[derive(Clone, Debug)]
pub struct Progress {
    joined: Table,
    /// For each right row.
    is_matched: Vec<bool>,
    tried: u64,
    /// Of the left table.
    rows_done: usize,
}

pub struct Join {
    pub keys: Keys,
    /// The rest of the condition.
    pub others: Vec<Formula>,
    pub kind: JoinKind,
}

/// Values of the two sides that must be equal, pair by pair.
#[derive(Default)]
pub struct Keys {
    pub left: Vec<Formula>,
    pub right: Vec<Formula>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum JoinKind {
    Inner,
    /// Each left row takes only its first partner.
    Semi,
    Left,
    Full,
}

impl Keys {
    /// Also returns the `conditions` that are no keys.
    pub fn of(conditions: &[Formula], right: &Input) -> (Keys, Vec<Formula>) {
        let (mut keys, mut others) = (Keys::default(), Vec::new());
        let is_left = |side: &Formula| side.reads_only(&|slot| !right.has_slot(slot));
        let is_right = |side: &Formula| side.reads_only(&|slot| right.has_slot(slot)) && !is_left(side);
        for condition in conditions {
            let (left, right) = match (condition, condition.parts()) {
                (Formula::Compare(Comparison::Equal, _), [a, b] | [b, a]) if is_left(a) && is_right(b) => (a, b),
                _ => {
                    others.push(condition.clone());
                    continue;
                }
            };
            keys.left.push(left.clone());
            keys.right.push(right.clone());
        }
        (keys, others)
    }
}

impl Evaluation {
    /// The `n`th left row meets only right rows of the context `contexts[n]`. The right rows' columns stand for `slots`.
    pub(super) fn run_join(
        &mut self,
        join: &Join,
        left: &Table,
        contexts: &[usize],
        right: &Table,
        slots: &[usize],
        room: usize,
    ) -> Run {
        let right_keys = Vec::from_iter(join.keys.right.iter().map(|key| localised(key, slots)));
        let (mut sorted, mut room) = (Vec::new(), room);
        for (n, row) in right.rows.iter().enumerate() {
            let key = evaluate_all(&right_keys, &row.values)?;
            room = room.checked_sub(Operand::bytes_of(&key)).ok_or(Stop::Failed(EvaluationError::TooLarge))?;
            sorted.extend((!key.iter().any(Operand::is_null)).then_some(((row.context, key), n)));
        }
        sorting::sort(&mut sorted);

        let (left_keys, mut partners) = (left.all_localised(&join.keys.left), Vec::new());
        for (row, &context) in left.rows.iter().zip(contexts) {
            let key = (context, evaluate_all(&left_keys, &row.values)?);
            let rest = &sorted[sorted.partition_point(|(other, _)| *other < key)..];
            partners.push(&rest[..rest.partition_point(|(other, _)| *other == key)]);
        }
        if join.kind != JoinKind::Semi {
            allow_pairs(partners.iter().map(|found| found.len() as u64).sum())?;
        }

        let Progress { mut joined, mut is_matched, mut tried, rows_done } =
            self.paused.take().unwrap_or_else(|| Progress {
                joined: Table::new([&left.slots, slots].concat()),
                is_matched: vec![false; right.rows.len()],
                tried: 0,
                rows_done: 0,
            });
        let (condition, width) = (joined.localised(&Formula::And(join.others.clone())), joined.slots.len());
        let pause_at = PAIRS_PER_RUN + PAIRS_PER_ROW * (left.rows.len() + right.rows.len());
        for (rows_done, (row, partners)) in left.rows.iter().zip(partners).enumerate().skip(rows_done) {
            if self.pairs > pause_at {
                self.paused = Some(Progress { joined, is_matched, tried, rows_done });
                return Err(Stop::Needs(Step::Paused));
            }
            let (mut pair, count) = (row.values.clone(), joined.rows.len());
            // Rows are in the order of their values, so an inequality that holds for any is likely to hold at one end.
            let last = partners.last().filter(|_| join.kind == JoinKind::Semi);
            for &(_, n) in last.into_iter().chain(partners) {
                tried += 1;
                self.pairs += 1;
                pair.extend_from_slice(&right.rows[n].values);
                if condition.holds(&pair)? {
                    is_matched[n] = true;
                    joined.add(row.context, pair.clone(), room)?;
                    if join.kind == JoinKind::Semi {
                        break;
                    }
                }
                pair.truncate(left.slots.len());
            }
            allow_pairs(tried)?;
            if joined.rows.len() == count && matches!(join.kind, JoinKind::Left | JoinKind::Full) {
                pair.resize(width, Operand::Null);
                joined.add(row.context, pair, room)?;
            }
        }
        if join.kind == JoinKind::Full {
            // Both sides hold the arguments of their context.
            let padded = Vec::from_iter(joined.slots.iter().map(|&slot| localised(&Formula::Slot(slot), slots)));
            for (row, _) in right.rows.iter().zip(is_matched).filter(|(_, is_matched)| !is_matched) {
                joined.add(row.context, evaluate_all(&padded, &row.values)?, room)?;
            }
        }
        Ok(joined.into())
    }
}

fn allow_pairs(count: u64) -> Run<()> {
    let problem =
        "a join or a subquery would compare over 200 million pairs of rows; narrow it, or match on equal values";
    if count > PAIRS_MAX { Err(ValueError::Invalid(ErrorKind::TooComplex, problem).into()) } else { Ok(()) }
}
