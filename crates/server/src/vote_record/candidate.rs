//! How a server that is yet to be admitted gets a record that lets it vote at once. The new committee may have no quorum without it.
//!
//! Its key has cast no vote, so the only danger is another copy of its folder. It therefore takes over from all of those, and
//! commits that incarnation with the announcement that it is ready. Every folder that enters the epoch then finds one number in
//! its row of `troth_servers`, and all but the folder that knows just that number begin in doubt.
//!
//! A disk that has gone back to before the admission looks like a candidate's too. So a candidate is suspect until it sees that a
//! incarnation which it has drawn was committed before its admission. Its machine's memory keeps that incarnation through a crash.
//!
//! The number is random, and above any that the folder knows. Two copies that draw before either has announced get the
//! same number once in 65,536 times.

use std::io;
use troth_database::State;
use troth_model::{Announcement, PublicKey};
use troth_node::{Clearance, Step, VoteRecord, consensus::incarnation_of_candidate};

use super::{VoteRecordFolder, mark::Mark};

impl VoteRecordFolder {
    /// Call it only if a recent header shows that this server has been in no committee. `committed` is the incarnation in its row.
    /// Returns the incarnation that it must announce.
    pub fn prepare_for_admission(&mut self, committed: Option<u64>) -> io::Result<Option<u64>> {
        let is_original = self.vote_record() == VoteRecord::Last(Step::default()) && !self.was_vouched_for;
        let needs_proof = self.clearance.is_none() && self.drawn_incarnation.is_none();
        if !is_original || needs_proof || self.incarnation < committed {
            let drawn = incarnation_of_candidate(self.incarnation.max(committed), rand::random());
            let replaces_nobody =
                is_original && (self.incarnation == committed || self.has_committed_incarnation(committed));
            self.set_clearance(None)?;
            // This comes first, so that no crash leaves a clean record without it.
            self.write_incarnation(drawn, replaces_nobody.then(|| committed.unwrap_or(0)))?;
            let mark = self.write(Step::default(), Step::default(), false)?;
            // The highest number of all is not random.
            if incarnation_of_candidate(Some(drawn), 0) > drawn {
                self.drawn_incarnation = Some(drawn);
                // Without the token, the next start merely draws again.
                drop(self.drawn_token.write(mark.fingerprint(), &drawn.to_string()));
            }
            // An operator's word would let it enter its epoch without comparing that incarnation with its row.
            self.was_vouched_for = false;
        }
        Ok(self.incarnation)
    }

    /// Ends the suspicion if a final block's `state` shows that the drawn incarnation was committed before `key` was admitted.
    pub fn clear_if_announced(&mut self, key: PublicKey, state: &State) -> io::Result<()> {
        let Some(drawn) = self.drawn_incarnation else { return Ok(()) };
        let Some(row) = state.server(&key).map_err(io::Error::other)? else { return Ok(()) };
        // A key is admitted only once. That fills its allowance of announcements, and each later one leaves less.
        let is_from_candidacy = !row.is_validator || row.announcements_left == Announcement::SAVED_MAX;
        if is_from_candidacy && row.announcement.incarnation == Some(drawn) {
            self.set_clearance(Some(Clearance::default()))?;
            self.forget_drawn_incarnation()?;
        }
        Ok(())
    }

    pub(super) fn recall_drawn_incarnation(&mut self, mark: Option<Mark>) -> io::Result<()> {
        self.drawn_incarnation = mark.and_then(|mark| self.drawn_token.read(mark.fingerprint())?.parse().ok());
        if self.drawn_incarnation.is_none() { self.drawn_token.erase() } else { Ok(()) }
    }

    /// This must come before any later mark, or a disk that went back to the candidate's could be cleared again.
    pub(super) fn forget_drawn_incarnation(&mut self) -> io::Result<()> {
        if self.drawn_incarnation.is_some() {
            self.drawn_token.erase()?;
            self.drawn_incarnation = None;
        }
        Ok(())
    }
}
