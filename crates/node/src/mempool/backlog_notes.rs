//! The signed notes that go with the refusal of a write, so that its client need not try every other server as well.
//!
//! A validator that refuses some members' writes tells its peers whose they are. Once enough validators name a member,
//! each refusal of that member's writes carries their notes. Nothing is signed or sent while nobody is refused.

use arc_swap::ArcSwap;
use commonware_p2p::{Receiver, Recipients, Sender};
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use troth_model::{BacklogNote, BacklogProof, Committee, Hash, SecretKey, Signer, Timestamp, wire};

use super::Mempool;
use crate::{
    Epoch, PeerKey,
    runtime::{WallClock, now},
};

const TICK: Duration = Duration::from_millis(200);
/// It allows for clocks that differ by a second, and is well within what clients accept.
const NOTE_LIFE: Duration = Duration::from_millis(1500);

/// For each signer that enough validators name, their notes. A mirror has none.
#[derive(Clone, Default)]
pub struct BacklogNotes(Arc<ArcSwap<BTreeMap<Signer, Vec<Arc<BacklogNote>>>>>);

/// Signs this validator's notes, and collects its peers'.
pub struct NoteExchange {
    network: Hash,
    committee: Committee,
    number: u16,
    key: SecretKey,
    mempool: Mempool,
    published: BacklogNotes,
    latest: BTreeMap<u16, Arc<BacklogNote>>,
}

impl BacklogNotes {
    pub fn about(&self, signer: Signer) -> Option<Vec<BacklogNote>> {
        Some(self.0.load().get(&signer)?.iter().map(|note| BacklogNote::clone(note)).collect())
    }
}

impl NoteExchange {
    pub fn new(epoch: &Epoch, number: u16, key: &SecretKey, mempool: Mempool, published: BacklogNotes) -> Self {
        Self {
            network: epoch.founding().id(),
            committee: epoch.committee().clone(),
            number,
            key: key.clone(),
            mempool,
            published,
            latest: BTreeMap::new(),
        }
    }

    pub async fn run(
        mut self,
        clock: impl WallClock,
        (mut to_peers, mut from_peers): (impl Sender<PublicKey = PeerKey>, impl Receiver<PublicKey = PeerKey>),
    ) {
        let mut next_tick = clock.current();
        loop {
            tokio::select! {
                biased;
                () = clock.sleep_until(next_tick) => {
                    if let Some(note) = self.sign(self.mempool.lately_backed_up(), now(&clock)) {
                        to_peers.send(Recipients::All, wire::encode(&*note), true);
                    }
                    self.publish(now(&clock));
                    next_tick = clock.current() + TICK;
                }
                heard = from_peers.recv() => {
                    let Ok((peer, bytes)) = heard else { return };
                    self.hear(peer.as_ref(), bytes.as_ref());
                }
            }
        }
    }

    fn sign(&mut self, mut signers: Vec<Signer>, now: Timestamp) -> Option<Arc<BacklogNote>> {
        if signers.is_empty() {
            return None;
        }
        signers.truncate(BacklogNote::SIGNERS_MAX);
        let note = Arc::new(BacklogNote::sign(self.network, self.number, &self.key, now, signers));
        self.latest.insert(self.number, note.clone());
        Some(note)
    }

    /// Only a peer's own note is taken, so none can put an old one of another's in the place of a new one. A note that
    /// named a signer twice would count twice.
    fn hear(&mut self, peer: &[u8], bytes: &[u8]) {
        if let Ok(note) = wire::decode::<BacklogNote>(bytes, BacklogNote::BYTES_MAX, "backlog note")
            && self.committee.0.get(usize::from(note.server)).is_some_and(|key| key.0 == peer)
            && note.signers.is_sorted_by(|a, b| a < b)
            && note.is_signed(self.network, &self.committee)
        {
            self.latest.insert(note.server, note.into());
        }
    }

    fn publish(&mut self, now: Timestamp) {
        // A note from a fast clock must go too, or it would be passed on until its date.
        self.latest.retain(|_, note| now.since(note.time).max(note.time.since(now)) <= NOTE_LIFE);
        let needed = BacklogProof::notes_needed(&self.committee);
        let mut by_signer = BTreeMap::<Signer, Vec<_>>::new();
        for note in self.latest.values() {
            note.signers.iter().for_each(|&signer| by_signer.entry(signer).or_default().push(note.clone()));
        }
        by_signer.retain(|_, notes| notes.len() >= needed);
        by_signer.values_mut().for_each(|notes| notes.truncate(needed));
        self.published.0.store(by_signer.into());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BUSY: Signer = Signer { member: 1, is_staff: false };
    const OTHER: Signer = Signer { member: 2, is_staff: false };

    #[test]
    fn notes_are_published_once_enough_validators_name_the_signer_and_until_they_are_old() {
        let keys = [1, 2, 3, 4].map(|seed| SecretKey::from_seed([seed; 32]));
        let committee = Committee(keys.iter().map(SecretKey::public).collect());
        let founding =
            troth_model::Genesis { time: Timestamp(0), committee, catalogue: Hash::default(), tries: Hash::default() };
        let mut exchange =
            NoteExchange::new(&Epoch::first(&founding), 0, &keys[0], Mempool::new(0, 0), BacklogNotes::default());
        let tell = |exchange: &mut NoteExchange, peer: usize, server: u16, key: usize, signers: &[Signer]| {
            let note = BacklogNote::sign(founding.id(), server, &keys[key], Timestamp(0), signers.into());
            exchange.hear(&keys[peer].public().0, &wire::encode(&note));
        };
        let servers_at = |exchange: &mut NoteExchange, time_ms, signer| {
            exchange.publish(Timestamp(time_ms));
            Some(Vec::from_iter(exchange.published.about(signer)?.iter().map(|note| note.server)))
        };

        assert_eq!(exchange.sign(Vec::new(), Timestamp(0)), None);
        exchange.sign(vec![BUSY], Timestamp(0)).unwrap();
        tell(&mut exchange, 1, 1, 1, &[BUSY, OTHER]);
        tell(&mut exchange, 1, 2, 2, &[BUSY]);
        tell(&mut exchange, 2, 2, 1, &[BUSY]);
        tell(&mut exchange, 1, 9, 1, &[BUSY]);
        tell(&mut exchange, 3, 3, 3, &[BUSY, BUSY]);
        assert_eq!(servers_at(&mut exchange, 200, BUSY), None);

        tell(&mut exchange, 2, 2, 2, &[BUSY]);
        tell(&mut exchange, 3, 3, 3, &[BUSY, OTHER]);
        assert_eq!(servers_at(&mut exchange, 400, BUSY), Some(vec![0, 1, 2]));
        assert_eq!(servers_at(&mut exchange, 400, OTHER), None);
        assert_eq!(servers_at(&mut exchange, 2000, BUSY), None);
    }
}
