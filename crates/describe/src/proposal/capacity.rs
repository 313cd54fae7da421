//! Whether the quotas would fit in the capacity once a proposal is enacted.

use std::{collections::BTreeMap, fmt};
use troth_model::{Capacity, Catalogue, Change, Quota, capacity_needed};

pub struct Room {
    pub stated: Option<Capacity>,
    /// Those of the present members.
    pub quotas: BTreeMap<i64, Quota>,
}

#[derive(Clone, Copy)]
pub struct Shortfall {
    needed: Capacity,
    stated: Capacity,
}

impl Room {
    /// Why the validators would reject `changes` now. They pass changes that do not raise what the quotas need.
    pub fn obstacle(&self, changes: &[Change], catalogue: &Catalogue) -> Option<Shortfall> {
        if !sets_quota_or_capacity(changes) {
            return None;
        }
        let after = catalogue_after(changes, catalogue)?;
        let needed_before = capacity_needed(&after, self.quotas.values().copied());
        let sets_capacity = changes.iter().any(|change| change.capacity().is_some());
        self.shortfall(changes, &after).filter(|it| sets_capacity || !needed_before.covers(it.needed))
    }

    /// A wider index is not rejected for the capacity, but later grants then are.
    pub fn warning(&self, changes: &[Change], catalogue: &Catalogue) -> Option<String> {
        let after = catalogue_after(changes, catalogue)?;
        let [before, widened] = [catalogue, &after].map(|one| capacity_needed(one, self.quotas.values().copied()));
        let shortfall = self.shortfall(changes, &after).filter(|_| !before.covers(widened))?;
        Some(format!(
            "its wider index means that {shortfall}. No member can then be admitted, and no quota raised, however small, \
             until a proposal with SET CAPACITY states more or the quotas are lowered."
        ))
    }

    fn shortfall(&self, changes: &[Change], after: &Catalogue) -> Option<Shortfall> {
        let stated = changes.iter().find_map(Change::capacity).or(self.stated)?;
        let mut quotas = self.quotas.clone();
        for (member, change) in changes.iter().filter_map(|change| Some((change.member()?, change))) {
            match change.quota() {
                Some(quota) => quotas.insert(member, quota),
                None => quotas.remove(&member),
            };
        }
        let needed = capacity_needed(after, quotas.into_values());
        (!stated.covers(needed)).then_some(Shortfall { needed, stated })
    }
}

pub fn sets_quota_or_capacity(changes: &[Change]) -> bool {
    changes.iter().any(|change| change.quota().is_some() || change.capacity().is_some())
}

fn catalogue_after(changes: &[Change], catalogue: &Catalogue) -> Option<Catalogue> {
    changes
        .iter()
        .find_map(Change::schema)
        .map_or_else(|| Some(catalogue.clone()), |change| change.apply(catalogue).ok())
}

impl fmt::Display for Shortfall {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "the quotas would need {} on each server, and the capacity is {}", self.needed, self.stated)
    }
}
