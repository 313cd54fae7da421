//! Where to cut a run of rows into transactions.
//!
//! A `FOR EACH` rule is checked as each transaction ends, and may hold only once all the lines of a group are in, as
//! with the legs of a double entry. So adjacent lines of one group are kept together wherever there is a choice.

use std::ops::RangeInclusive;
use troth_model::{ColumnId, Comparison, RuleKind, Table, Value};

/// The columns that each `FOR EACH` rule of a table groups by, as places among the declared ones.
#[derive(Default)]
pub struct Groups(Vec<Vec<usize>>);

impl Groups {
    pub fn of(table: &Table) -> Self {
        let mut rules = Vec::from_iter(table.rules.iter().filter_map(|rule| match &rule.kind {
            RuleKind::Balance(balance) => Some(balance),
            _ => None,
        }));
        // Part of a group seldom satisfies an equation, so those rules come first where not all can be respected.
        rules.sort_by_key(|rule| rule.claim.comparison != Comparison::Equal);
        let place = |column: &ColumnId| column.index().checked_sub(ColumnId::HIDDEN);
        Self(rules.iter().map(|rule| rule.group_by.iter().filter_map(place).collect()).collect())
    }

    #[cfg(test)]
    pub fn by(rules: &[&[usize]]) -> Self {
        Self(rules.iter().map(|places| places.to_vec()).collect())
    }

    pub fn has_rules(&self) -> bool {
        !self.0.is_empty()
    }

    /// The best of these cuts, in order. Cut `n` lies between `rows[n - 1]` and `rows[n]`, which must both exist.
    pub fn best_cuts(&self, rows: &[Vec<Value>], cuts: RangeInclusive<usize>) -> Vec<usize> {
        let parted_groups = |cut: usize| {
            let is_alike = |&place: &usize| rows[cut - 1].get(place) == rows[cut].get(place);
            Vec::from_iter(self.0.iter().map(|places| places.iter().all(is_alike)))
        };
        let least = cuts.clone().map(parted_groups).min();
        cuts.filter(|&cut| Some(parted_groups(cut)) == least).collect()
    }

    /// The last of the best cuts that leave at most `most` rows before them. There must be more rows than that.
    pub fn last_cut(&self, rows: &[Vec<Value>], most: usize) -> usize {
        if self.has_rules() { self.best_cuts(rows, 1..=most).pop().unwrap_or(most) } else { most }
    }
}
