//! Ends the search of a write whose lateness is proven to be everyone's.
//!
//! A server holds a write's call until there is a receipt, so a client cannot tell one that has dropped it from a chain that is
//! late. If each late write then went to every server, over a new connection each, the writers alone would fill the links.
//!
//! So a patient client's copies ask [not to be held](Call::UNLESS_LATE) while the chain is late. The reply shows that its server is
//! in reach, and its stamps show the lateness, which liars can only make too small. Of f + 1 servers that have replied, one is
//! honest and passes the write on. The write is then *placed*, and only asks those for its receipt, until the lateness is long past.

use super::{Call, RequestTask};
use crate::{Client, Now, Question};
use std::time::Duration;

/// A usual write ends within this. If it were shorter, slow replies would send all late writes on to the other servers together.
const PROOF_LIFE: Duration = Duration::from_secs(15);

impl<Q: Question> RequestTask<Q> {
    /// `server` has proven that there is no receipt yet, or has shown a header that is too old. `chain_age` is from its reading.
    pub(super) fn note_holder(&mut self, client: &Client, now: Now, server: usize, chain_age: Option<Duration>) {
        if self.question.writer().is_none() || !client.selector.is_patient {
            return;
        }
        if !self.holders.contains(&server) {
            self.holders.push(server);
        }
        if chain_age >= Some(Call::LATE_AGE) {
            (self.late_until, self.schedule.is_chain_late) = (now.steady + PROOF_LIFE, true);
        }
    }

    pub(super) fn is_placed(&self, client: &Client, now: Now) -> bool {
        self.question.writer().is_some() && now.steady < self.late_until && self.holders.len() > client.selector.faults
    }
}
