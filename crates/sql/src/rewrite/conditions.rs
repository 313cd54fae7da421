//! Moves conditions down to the tables that they are about.

use std::mem;

use crate::callee::Callee;
use crate::relation::{Block, Input, Origin};
use crate::{Formula, Operand};

/// An OR with more conditions than this is left as it is, since comparing them all takes quadratic time.
const FACTORED_MAX: usize = 256;

impl Input {
    /// Applies `condition` as far down as it can go. Returns it if it reads anything else than this input.
    pub fn push(&mut self, condition: Formula) -> Option<Formula> {
        if !condition.reads_only(&|slot| self.has_slot(slot)) || condition.is_late() {
            return Some(condition);
        }
        let left_over = match &mut self.origin {
            Origin::Product(factors) => {
                factors.iter_mut().try_fold(condition, |condition, factor| factor.push(condition))
            }
            Origin::Outer { sides, is_full: false, .. } => sides[0].push(condition),
            _ => Some(condition),
        };
        self.filter.extend(left_over);
        None
    }

    /// Pushes down all the conditions within it.
    pub fn distribute(&mut self) {
        self.drop_needless_outer_joins();
        for condition in mem::take(&mut self.filter).into_iter().flat_map(factored) {
            if let Origin::Product(factors) = &mut self.origin {
                for factor in factors.iter_mut() {
                    implied_for(factor, &condition).and_then(|implied| factor.push(implied));
                }
            }
            let left_over = self.push(condition);
            self.filter.extend(left_over);
        }
        match &mut self.origin {
            Origin::Product(factors) => factors.iter_mut().for_each(Input::distribute),
            Origin::Outer { sides, on, is_full } => {
                let all = mem::take(on).into_iter().flat_map(factored);
                on.extend(
                    all.filter_map(|condition| if *is_full { Some(condition) } else { sides[1].push(condition) }),
                );
                sides.iter_mut().for_each(Input::distribute);
            }
            _ => {}
        }
    }

    /// If a condition drops every row that found no partner, the join may as well be an inner one.
    fn drop_needless_outer_joins(&mut self) {
        let Origin::Outer { sides, on, is_full: false } = &mut self.origin else { return };
        let drops_unmatched = |condition: &Formula| {
            !condition.is_pending()
                && condition.reads_only(&|slot| sides[1].has_slot(slot))
                && condition.holds(&[] as &[Operand]) == Ok(false)
        };
        if self.filter.iter().any(drops_unmatched) {
            self.filter.append(on);
            *self = Input::product(sides.to_vec(), mem::take(&mut self.filter));
        }
    }
}

/// `(a AND b) OR (a AND c)` is `a` and `b OR c`. That can bring out the key of a join.
fn factored(condition: Formula) -> Vec<Formula> {
    let Formula::Or(branches) = &condition else { return vec![condition] };
    let mut branches = Vec::from_iter(branches.iter().cloned().map(Formula::conjuncts));
    let is_small = branches.iter().map(Vec::len).sum::<usize>() <= FACTORED_MAX;
    let mut shared = branches.first().filter(|_| is_small).cloned().unwrap_or_default();
    shared.retain(|part| branches.iter().all(|branch| branch.contains(part)));
    if shared.is_empty() {
        return vec![condition];
    }
    branches.iter_mut().for_each(|branch| branch.retain(|part| !shared.contains(part)));
    if !branches.iter().any(Vec::is_empty) {
        shared.push(Formula::Or(branches.into_iter().map(Formula::And).collect()));
    }
    shared
}

/// What an OR over several inputs demands of one of them.
fn implied_for(input: &Input, condition: &Formula) -> Option<Formula> {
    let is_own = |part: &Formula| part.reads_only(&|slot| input.has_slot(slot));
    let Formula::Or(branches) = condition else { return None };
    let own_parts = |branch: &Formula| {
        let mut parts = branch.clone().conjuncts();
        parts.retain(|part| is_own(part) && !part.has(&|inner| inner.callee().is_some()));
        (!parts.is_empty()).then_some(Formula::And(parts))
    };
    if is_own(condition) { None } else { branches.iter().map(own_parts).collect::<Option<_>>().map(Formula::Or) }
}

impl Block {
    /// Leaves out early the rows for which `condition`, which reads its outputs, would fail. It does nothing if it cannot.
    pub fn narrow(&mut self, condition: &Formula) {
        let is_movable = |output: usize| {
            let output = &self.plan.outputs[output];
            let is_other_window = |part: &Formula| match part.callee() {
                Some(Callee::Window(window)) => !part.parts()[window.arguments..][..window.partition].contains(output),
                _ => false,
            };
            output.is_cheap_key() && !self.plan.results().any(|result| result.has(&is_other_window))
        };
        if !self.picks_rows() && condition.reads_only(&is_movable) {
            let mut condition = condition.clone();
            condition.substitute(&|output| self.plan.outputs[output].clone());
            self.add_condition(condition);
        }
    }

    /// Adds a condition on what its outputs read: its groups if it has any, and otherwise its rows.
    pub(super) fn add_condition(&mut self, mut condition: Formula) {
        let mut target = &mut self.plan.filter;
        if let Some(groups) = &mut self.plan.aggregation {
            // A condition on plain keys holds for a group just if it holds for each of its rows.
            let key = |slot: usize| groups.keys.get(slot.checked_sub(groups.aggregates.len())?);
            if !groups.keys.is_empty() && condition.reads_only(&|slot| key(slot).is_some_and(Formula::is_cheap_key)) {
                condition.substitute(&|slot| key(slot).cloned().unwrap_or(Formula::NULL));
            } else {
                target = &mut groups.having;
            }
        }
        *target = Formula::And([target.take().conjuncts(), vec![condition]].into_iter().flatten().collect());
    }
}
