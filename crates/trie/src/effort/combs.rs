//! The part of a forecast that concerns combs.
//!
//! A change that only passes a comb hashes its links again. One that adds or removes a link, or alters a light side's
//! weight, may also move the boundaries of the combs above it, whose rows are then copied into new images.

use super::{Effort, Forecast};
use crate::{
    Route,
    comb::{COMB_WEIGHT, Comb, LINKS_MIN},
    interior::Tree,
    rule::SEGMENT_WEIGHT,
};

/// The work of opening some combs: reading their spines, and hashing their links.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CombEffort {
    pub combs: u32,
    pub links: u32,
    /// The length of the seals of their links and sides, in all.
    pub seal_bytes: u32,
}

impl CombEffort {
    pub(crate) fn of(comb: &Comb) -> Self {
        let mut effort = Self::default();
        effort.add(comb);
        effort
    }

    pub(super) fn add(&mut self, comb: &Comb) {
        self.combs += 1;
        self.links += u32::from(comb.spine().facts.links);
        self.seal_bytes += comb.spine().facts.seal_bytes;
    }
}

impl Forecast {
    /// A key that strays from a prefix on its `path` makes a new link, which may start a comb or join one.
    pub(super) fn add_link_if_stray(&mut self, path: &[&Tree], key: &[u8], effort: &mut Effort) {
        let Some(last) = path.last().map(|last| last.label()).filter(|last| !last.covers(key)) else { return };
        let bit = last.agreement(key);
        let below = path.partition_point(|step| step.label().prefix_bits <= bit);
        if self.new_links.insert((path[below].id(), bit)) {
            effort.combs_written += u32::from(links_around(&path[..below], path[below]) >= LINKS_MIN - 1);
            self.regroup(&path[..=below], effort);
        }
    }

    /// A delete may leave a side light enough to start a comb with its neighbours.
    pub(super) fn lighten_side(&mut self, path: &[&Tree], effort: &mut Effort) {
        if let Some((side, below)) = path.last().and_then(|last| last.as_link())
            && links_around(path, below) >= LINKS_MIN
            && self.changed.get(&side.label().id()).is_some_and(|changed| changed.least_weight < COMB_WEIGHT)
            && self.rewritten.insert(side.label().id())
        {
            effort.combs_written += 1;
        }
    }

    /// Adds the work of writing again the combs in the run of links that ends where `path` does. Its last step counts as a link.
    pub(super) fn regroup(&mut self, path: &[&Tree], effort: &mut Effort) {
        for (height, &step) in path.iter().rev().enumerate() {
            if height > 0
                && let [left, right] = step.children()
                && self.least_weight(left).min(self.least_weight(right)) >= SEGMENT_WEIGHT
            {
                return;
            }
            // A run can have thousands of links, and many changes below it.
            if !self.regrouped.insert(step.id()) {
                return;
            }
            for tree in step.children().iter().chain([step]) {
                if let Tree::Comb(comb) = tree
                    && self.rewritten.insert(tree.id())
                {
                    effort.combs_written += 1;
                    effort.comb_weight_written += comb.stored.weight;
                    if self.branches.insert(tree.id()) {
                        effort.opened.add(comb);
                    }
                }
            }
        }
    }

    /// Does what [`Self::regroup`] would, and returns true, if the route shows that the run of links has no comb. Otherwise it
    /// changes nothing. Servers differ in which keys have routes, so any difference between the two would fork the charges.
    ///
    /// Every segment weighs less than [`SEGMENT_WEIGHT`], and any other child counts as that much unless it is a light branch. So
    /// the run goes on for just as long as its steps have a segment as a child.
    pub(super) fn try_regroup_by(&mut self, route: Route) -> bool {
        let run = || route.steps().take_while(|step| step.has_segment);
        if route.steps().next().is_none_or(|last| self.regrouped.contains(&last.id)) {
            return true;
        }
        // A branch that deletes have made light would continue the run.
        if !self.light_branches.is_empty() || run().any(|step| step.has_comb) {
            return false;
        }
        run().all(|step| self.regrouped.insert(step.id));
        true
    }
}

/// The links in a row at the end of `path` and from `below` on down, counting no more each way than a comb needs.
fn links_around(path: &[&Tree], below: &Tree) -> usize {
    let upward = path.iter().rev().map_while(|step| step.as_link());
    let downward = std::iter::successors(below.as_link(), |(_, below)| below.as_link());
    upward.take(LINKS_MIN).count() + downward.take(LINKS_MIN).count()
}
