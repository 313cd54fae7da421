//! What keeps a server from voting twice in a new epoch, whose engine knows nothing of its past.
//!
//! A genuine record of an earlier epoch shows that this folder has not voted in the new one. But another folder may: the one
//! that it took over from, or a copy that has taken over from it. Peers hold [incarnations](super::incarnations) only for as long
//! as the committee stays the same, so each server also commits its incarnation to its row of `troth_servers`.
//!
//! Every folder that enters an epoch has that row. One that finds a higher incarnation there has been replaced. One that finds its
//! own knows that all earlier folders will. Any other meets a new committee in doubt. `docs/epochs.md` has the argument.

use super::fence::IsShut;
use crate::{Epoch, VoteRecord};

/// What one run of a server carries from each epoch into the next.
#[derive(Clone, Default)]
pub struct Handover {
    pub is_fence_shut: IsShut,
    /// Whether the run has been in an earlier epoch.
    pub has_crossed: bool,
    /// Whether it voted in the epoch before.
    pub has_voted: bool,
}

/// Whether an earlier folder could vote in `epoch` without hearing of the incarnation that this one has `known`. `record` is the
/// machine's own.
pub fn is_incarnation_lost(epoch: &Epoch, record: VoteRecord, known: Option<u64>, committed: Option<u64>) -> bool {
    known > committed && matches!(record, VoteRecord::Last(last) if last.epoch < epoch.committee_since())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Step, fixtures::founding};
    use troth_model::{Committee, EpochConfig, EpochProof, Header};

    fn after(epoch: &Epoch, servers: usize) -> Epoch {
        let committee = Committee(founding().committee.0[..servers].into());
        let next = EpochConfig { rules: 2, number: epoch.number() + 1, committee };
        let header = Header { epoch: epoch.number(), next_committee: next.hash(), ..founding().header() };
        epoch.next(EpochProof { header, certificate: Vec::new(), next })
    }

    #[test]
    fn an_incarnation_is_lost_if_the_committee_has_changed_since_the_last_vote_and_the_chain_lacks_it() {
        let voted_in = |epoch| VoteRecord::Last(Step { epoch, view: 105, is_second: true });
        let same = after(&Epoch::first(&founding()), 4);
        let changed = after(&same, 3);
        let same_again = after(&changed, 3);

        assert!(!is_incarnation_lost(&same, voted_in(0), Some(50), None));
        assert!(!is_incarnation_lost(&changed, voted_in(1), None, None));
        assert!(!is_incarnation_lost(&changed, voted_in(1), Some(50), Some(50)));
        assert!(is_incarnation_lost(&changed, voted_in(1), Some(50), Some(20)));
        assert!(is_incarnation_lost(&same_again, voted_in(1), Some(50), None));
        assert!(!is_incarnation_lost(&same_again, voted_in(2), Some(50), None));
    }
}
