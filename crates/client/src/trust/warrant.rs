//! What comes with every answer: why to believe it, and what it cost.

use crate::Failure;
use bytes::Bytes;
use std::sync::Arc;
use std::time::Duration;
use troth_model::{Catalogue, EpochProof, Hash, Height, Reply};
use troth_verify::{CertifiedHeader, Verified};

/// What one acceptable reply showed.
#[derive(Debug)]
pub struct Accepted<T> {
    pub value: T,
    pub warrant: Warrant,
    /// The one that the reply's header commits to.
    pub catalogue: Arc<Catalogue>,
    /// As they came, so that they can be saved and checked again.
    pub proofs: Bytes,
    /// How much arrived of other replies to the same question: false ones, late ones and those that were cut off.
    pub wasted_bytes: u64,
    pub call: WinningCall,
}

/// The call that brought an accepted reply.
#[derive(Clone, Debug, Default)]
pub struct WinningCall {
    pub took: Duration,
    /// See [`troth_model::Request::page_halvings`].
    pub page_halvings: u8,
    /// Its server, and those that had failed or had a whole turn by the time that it won.
    pub had_turns: Vec<usize>,
}

impl<T> Accepted<Verified<T>> {
    /// The reply written anew, to be checked again by anyone who has the network's file. The server's own may lean on
    /// a certificate, a catalogue or proofs of epochs that this phone held.
    pub fn to_reply(&self, first_catalogue: Hash) -> Vec<u8> {
        let (header, certificate) = (self.warrant.header.header().clone(), self.warrant.header.certificate());
        let catalogue = if self.catalogue.hash() == first_catalogue {
            Vec::new()
        } else {
            self.catalogue.with_proof(self.value.tries())
        };
        let epochs = EpochProof::encode_all(self.warrant.header.epoch_proofs());
        Reply { epochs: &epochs, ..Reply::new(header, certificate, &catalogue, &self.proofs) }.encode()
    }
}

#[derive(Clone, Debug)]
pub struct Warrant {
    /// The height whose state the answer shows.
    pub as_of: Height,
    /// The header that proved the answer, or its last page.
    pub header: CertifiedHeader,
    /// The most that the answer's age can have been when it was handed over: that of its first page's header.
    pub age: Duration,
    /// Whether servers signed the time for this very request. Otherwise `age` was counted on from an earlier reading by
    /// the device's own clocks, and is too small if both have stood still since.
    pub age_proven: bool,
    /// The accepted replies in full, HTTP's own lines included.
    pub wire_bytes: u64,
    pub replies: u32,
    /// Whether one of them brought a time reading, as the first after waking does.
    pub with_reading: bool,
    /// How many of their bytes showed that the last header seen before is in this history.
    pub lineage_bytes: u64,
    /// See [`troth_verify::Answer::erasures`].
    pub erasures: u64,
    /// Who sent the last of them. Caches are numbered after the servers.
    pub server: usize,
    /// The servers that lied or failed on the way, each once.
    pub failures: Vec<Failure>,
}

impl Warrant {
    /// The warrant of an answer whose next page came with `next`.
    #[must_use]
    pub fn followed_by(self, mut next: Self) -> Self {
        next.recall(self.failures);
        let (wire_bytes, replies) = (self.wire_bytes + next.wire_bytes, self.replies + next.replies);
        let (with_reading, lineage_bytes) =
            (self.with_reading || next.with_reading, self.lineage_bytes + next.lineage_bytes);
        // The first page fixes the state that the answer shows, so it is the one that needs a nonce.
        Self { age_proven: self.age_proven, wire_bytes, replies, with_reading, lineage_bytes, ..next }
    }

    /// Adds the failures of an earlier request. A lie is never forgotten for a later failure of the same server.
    pub(crate) fn recall(&mut self, earlier: impl IntoIterator<Item = Failure>) {
        for failure in earlier {
            match self.failures.iter_mut().find(|later| later.server == failure.server) {
                Some(later) if failure.fault.is_lie() => *later = failure,
                Some(_) => {}
                None => self.failures.push(failure),
            }
        }
    }
}
