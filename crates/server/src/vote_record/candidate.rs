//! How a server that is yet to be admitted gets a record that lets it vote at once. The new committee may have no quorum without it.
//!
//! Its key has cast no vote, so the only danger is another copy of its folder. It therefore takes over from all of those, and
//! commits that takeover with the announcement that it is ready. Every folder that enters the epoch then finds one number in
//! its row of `troth_servers`, and all but the folder that knows just that number begin in doubt. `docs/epochs.md` has the argument.
//!
//! A disk that has gone back to before the admission looks like a candidate's too. So a candidate is suspect until it has seen an
//! announcement of this very process in a block from before its admission.

use std::io;
use troth_database::State;
use troth_node::{Clearance, Step, VoteRecord, announcer::Candidacy, consensus::takeover_of_candidate};

use super::VoteRecordFolder;

impl VoteRecordFolder {
    /// Call it only if a recent header shows that this server has been in no committee. `committed` is the takeover in its row.
    /// Returns the takeover that it must announce.
    pub fn prepare_for_admission(&mut self, committed: Option<u64>) -> io::Result<Option<u64>> {
        let is_original = self.vote_record() == VoteRecord::Last(Step::default()) && !self.was_vouched_for;
        if !is_original || self.takeover < committed {
            // This comes first, so that no crash leaves a clean record without it.
            self.record_takeover(takeover_of_candidate(self.takeover.max(committed), rand::random()))?;
            self.set_clearance(None)?;
            self.write(Step::default(), Step::default(), false)?;
            // An operator's word would let it enter its epoch without comparing that takeover with its row.
            self.was_vouched_for = false;
        }
        Ok(self.takeover)
    }

    /// The announcements that this process has made as a suspect.
    pub fn candidacy(&mut self) -> &mut Candidacy {
        &mut self.candidacy
    }

    /// Ends the suspicion if `state` holds one of those. It must be that of a final block from before the server's first epoch.
    pub fn clear_if_announced(&mut self, state: &State) -> io::Result<()> {
        if self.clearance.is_some() || !self.candidacy.is_cleared_by(state) {
            return Ok(());
        }
        // They must not end a later suspicion.
        self.candidacy = Candidacy::new(rand::random());
        self.set_clearance(Some(Clearance::default()))
    }
}
