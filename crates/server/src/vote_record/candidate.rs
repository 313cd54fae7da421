//! How a server that is yet to be admitted gets a record that lets it vote at once. The new committee may have no quorum without it.
//!
//! Its key has cast no vote, so the only danger is another copy of its folder. It therefore takes over from all of those, and
//! commits that takeover with the announcement that it is ready. Every folder that enters the epoch then finds one number in
//! its row of `troth_servers`, and all but the folder that knows just that number begin in doubt. `docs/epochs.md` has the argument.
//!
//! A disk that has gone back to before the admission looks like a candidate's too. So a candidate is suspect until a state from
//! before its admission holds a takeover that this very process has drawn.

use std::io;
use troth_database::State;
use troth_model::PublicKey;
use troth_node::{Clearance, Step, VoteRecord, consensus::takeover_of_candidate};

use super::VoteRecordFolder;

impl VoteRecordFolder {
    /// Call it only if a recent header shows that this server has been in no committee. `committed` is the takeover in its row.
    /// Returns the takeover that it must announce.
    pub fn prepare_for_admission(&mut self, committed: Option<u64>) -> io::Result<Option<u64>> {
        let is_original = self.vote_record() == VoteRecord::Last(Step::default()) && !self.was_vouched_for;
        let needs_proof = self.clearance.is_none() && self.drawn_takeover.is_none();
        if !is_original || needs_proof || self.takeover < committed {
            let drawn = takeover_of_candidate(self.takeover.max(committed), rand::random());
            self.set_clearance(None)?;
            // This comes first, so that no crash leaves a clean record without it.
            self.record_takeover(drawn)?;
            self.write(Step::default(), Step::default(), false)?;
            // The highest number of all is not random.
            self.drawn_takeover = Some(drawn).filter(|_| takeover_of_candidate(Some(drawn), 0) > drawn);
            // An operator's word would let it enter its epoch without comparing that takeover with its row.
            self.was_vouched_for = false;
        }
        Ok(self.takeover)
    }

    /// Ends the suspicion if `state` holds the takeover that this process has drawn. It must be the state of a final block from
    /// before the first epoch of `key`.
    pub fn clear_if_announced(&mut self, key: PublicKey, state: &State) -> io::Result<()> {
        let Some(drawn) = self.drawn_takeover else { return Ok(()) };
        if state.server(&key).map_err(io::Error::other)?.is_some_and(|row| row.announcement.takeover == Some(drawn)) {
            self.set_clearance(Some(Clearance::default()))?;
            self.drawn_takeover = None;
        }
        Ok(())
    }
}
