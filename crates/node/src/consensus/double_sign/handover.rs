//! What keeps a server from voting twice in a new epoch, whose engine knows nothing of its past.
//!
//! A genuine record of an earlier epoch shows that this folder has not voted in the new one. But another folder may: the one
//! that it took over from, or a copy that has taken over from it. Peers hold [incarnations](super::incarnations) only for as long
//! as the committee stays the same, so each server also commits its incarnation to its row of `troth_servers`.
//!
//! Every folder that enters an epoch has that row. One that finds a higher incarnation there has been replaced. One that finds its
//! own knows that all earlier folders will. Any other meets a new committee in doubt.
//!
//! | At the start of an epoch's engine | The validator |
//! |---|---|
//! | It is suspect, or was so until about the last block of the epoch before. | is suspect, and asks the new committee |
//! | It is not suspect, and the record is of an earlier epoch. | votes at once, even if it had to fetch a state |
//! | The record is genuine, and of a later epoch. | casts no vote, since its data is older than its record |
//! | The record is in doubt, or the fence is shut. | stays that way |
//!
//! A clearance names the epoch and the view M + 2 of its validator's last suspicion, and holds in later epochs only if
//! that epoch's last block is of a later view. A block that was final when the validator started is of view M + 1 at
//! most, so a later last block proves that the next epoch had not begun. Otherwise its disk may have gone back from
//! there. A suspect still signs headers, since an epoch ends only with the certificate of its last. A process that
//! voted in the epoch before skips the wait for a chain that stands still, since no disk was rolled back under it.
//!
//! | The row's incarnation is | The folder |
//! |---|---|
//! | higher than its own | has been replaced. A running process shuts its fence, and a new start is in doubt |
//! | its own | votes at once |
//! | lower, and it last voted in the same committee | votes at once, since the same peers still hold its incarnation |
//! | lower, and the committee has changed | begins in doubt, and announces a new incarnation to the new committee |
//!
//! A row that has changed since the epoch began counts as lower, since an earlier folder would not find that change.
//!
//! The upgrade from Troth 0.1.0 relies on the third case, because rules 1 have no such row. The peers that saved the
//! incarnation share an honest one with those that an earlier folder hears in any later epoch. That peer saved the
//! incarnation before it left the old epoch, so it shows it before the earlier folder votes in a later one.
//!
//! The views in vote records and incarnations include the views in which all earlier epochs ended, so that they can be
//! compared across epochs.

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
