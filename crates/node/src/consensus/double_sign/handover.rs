//! What keeps a server from voting twice in a new epoch, whose peers and engine know nothing of its past.
//!
//! A genuine record of an earlier epoch shows that this folder has not voted in the new one. But another folder may have: the
//! one that it took over from, or a copy that has taken over from it. Peers hold [takeovers](super::takeovers) only for as long
//! as the committee stays the same, so each server also commits its takeover to its row of `troth_servers`.
//!
//! Every folder that enters an epoch has that row. One that finds a higher takeover there has been replaced. One that finds its
//! own knows that all earlier folders will. Any other begins the epoch in doubt, unless the committee is unchanged and its
//! takeover came before the last block of the epoch before. `docs/epochs.md` has the argument.

use super::{fence::IsShut, takeovers::view_of_takeover};
use crate::{Epoch, VoteRecord};

/// What one run of a server carries from each epoch into the next.
#[derive(Clone, Default)]
pub struct Handover {
    pub is_fence_shut: IsShut,
    /// Whether the run has been in an earlier epoch.
    pub has_crossed: bool,
    /// Whether it voted in the epoch before.
    pub has_voted: bool,
    /// Whether it began the epoch before on an operator's word, which holds for all epochs.
    pub was_vouched_for: bool,
}

impl Handover {
    /// Whether an earlier folder may vote in `epoch` without ever hearing of this one's takeover, or may have done so already.
    /// `record` is the machine's own.
    pub fn leaves_doubt(&self, epoch: &Epoch, record: VoteRecord, known: Option<u64>, committed: Option<u64>) -> bool {
        let (VoteRecord::Last(last), Some(takeover)) = (record, known) else { return false };
        if last.epoch >= epoch.number() || known <= committed {
            return false;
        }
        let is_held_by_peers = last.epoch >= epoch.committee_since();
        // A takeover is not before the last view in which the earlier folder may have voted. If the epoch ended in a later
        // view, then that folder had not entered this one.
        let came_in_time = self.was_vouched_for || view_of_takeover(takeover) < epoch.views_before();
        !(is_held_by_peers && came_in_time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Step, fixtures::founding};
    use troth_model::{Committee, EpochConfig, EpochProof, Header};

    /// The epoch after one that ended in view 100.
    fn second_epoch(servers: usize) -> Epoch {
        let next = EpochConfig { rules: 2, number: 1, committee: Committee(founding().committee.0[..servers].into()) };
        let header = Header { view: 100, next_committee: next.hash(), ..founding().header() };
        Epoch::first(&founding()).next(EpochProof { header, certificate: Vec::new(), next })
    }

    #[test]
    fn a_takeover_that_the_chain_lacks_leaves_doubt_unless_the_same_peers_had_it_in_time() {
        let voted_in = |epoch| VoteRecord::Last(Step { epoch, view: 105, is_second: true });
        let (same, changed, plain) = (second_epoch(4), second_epoch(3), Handover::default());
        let vouched = Handover { was_vouched_for: true, ..Handover::default() };

        assert!(!plain.leaves_doubt(&changed, voted_in(0), None, None));
        assert!(!plain.leaves_doubt(&changed, voted_in(0), Some(50), Some(50)));
        assert!(plain.leaves_doubt(&changed, voted_in(0), Some(50), Some(20)));
        assert!(vouched.leaves_doubt(&changed, voted_in(0), Some(50), None));
        assert!(!plain.leaves_doubt(&changed, voted_in(1), Some(103), None));

        assert!(!plain.leaves_doubt(&same, voted_in(0), Some(99), None));
        assert!(plain.leaves_doubt(&same, voted_in(0), Some(100), None));
        assert!(!vouched.leaves_doubt(&same, voted_in(0), Some(100), None));
    }
}
