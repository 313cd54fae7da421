//! Whether a refusal proves that the network is refusing the writes of this key's member.
//!
//! A server's own word cannot end a write, or a liar could send the client away. But if every refused write went on to
//! all the other servers, refusing would multiply an overload. So the refusal carries the signed notes of more
//! validators than liars can sway. They name the member, and only that member's own transactions can fill its queue.

use crate::{Client, Now};
use std::time::Duration;
use troth_model::{BacklogProof, PublicKey, Reply, wire};

/// A liar can draw out a real backlog by this much, for the clients that ask it first.
const NOTE_LIFE: Duration = Duration::from_secs(3);

impl Client {
    /// `None` unless `proof` holds. Without a time reading no proof does, since last week's notes would pass for new.
    pub(crate) fn check_backlog(&self, key: PublicKey, proof: &[u8], now: Now) -> Option<()> {
        let time = self.time(now)?;
        let BacklogProof { notes, key_reply } = wire::decode(proof, proof.len(), "proof of a backlog").ok()?;
        let reply = Reply::decode(&key_reply).ok()?;
        let header = self.signature_cache.certify(reply.header, reply.certificate).ok()?;
        self.signature_cache.trust().is_current(header.header()).then_some(())?;
        let signer = troth_verify::signer(key, &header, &self.memory.catalogue, reply.proofs).ok()?.into_inner()?;

        let holds = notes.len() == BacklogProof::notes_needed(self.signature_cache.trust().committee())
            && notes.is_sorted_by(|a, b| a.server < b.server)
            // The key may once have been another member's.
            && time.since(header.header().time) <= self.limits.max_age
            && notes.iter().all(|note| {
                time.since(note.time).max(note.time.since(time)) <= NOTE_LIFE
                    && note.signers.contains(&signer)
                    && self.signature_cache.is_signed(note)
            });
        holds.then_some(())
    }
}
