//! The signed notes that go with a refusal, so that its phone need not try every other server as well.
//!
//! A server that has to refuse queries tells its peers. Once a quorum has, each refusal carries all their notes. A note
//! about writes stays with its signer, since it may concern only one member. See `journal/overload.md`.

use arc_swap::ArcSwap;
use commonware_p2p::{Receiver, Recipients, Sender};
use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};
use troth_model::{BusyNote, Committee, Excess, Founding, Hash, SecretKey, Timestamp, wire};

use crate::{
    PeerKey, Refusal,
    runtime::{WallClock, now},
};

const TICK: Duration = Duration::from_millis(200);
/// A server in a lasting overload refuses in spells, with up to a second between them.
const NOTE_LIFE: Duration = Duration::from_millis(1500);

/// The side that refuses. On a mirror nobody signs, and it has no notes to give.
#[derive(Clone, Default)]
pub struct Overload(Arc<Shared>);

#[derive(Default)]
struct Shared {
    refuses_queries: AtomicBool,
    /// For each [`Excess`].
    notes_in_hex: [ArcSwap<String>; 2],
}

/// The side that signs.
pub struct Notary {
    network: Hash,
    committee: Committee,
    number: u16,
    key: SecretKey,
    overload: Overload,
    /// Each voter's latest about queries.
    notes: BTreeMap<u16, BusyNote>,
}

impl Overload {
    /// Refuses a query, and has this server say for a while that it is overloaded.
    pub fn shed_query(&self) -> Refusal {
        self.0.refuses_queries.store(true, Relaxed);
        self.refusal(Excess::Queries)
    }

    pub fn refusal(&self, excess: Excess) -> Refusal {
        Refusal::Overloaded { notes_in_hex: self.0.notes_in_hex[excess as usize].load_full() }
    }

    fn offer(&self, excess: Excess, notes: Vec<BusyNote>) {
        self.0.notes_in_hex[excess as usize].store(hex::encode(wire::encode(&notes)).into());
    }
}

impl Notary {
    pub fn new(founding: &Founding, number: u16, key: &SecretKey, overload: Overload) -> Self {
        let (network, committee) = (founding.id(), founding.committee.clone());
        Self { network, committee, number, key: key.clone(), overload, notes: BTreeMap::new() }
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
                    if let Some(note) = self.tick(now(&clock)) {
                        to_peers.send(Recipients::All, wire::encode(&note), true);
                    }
                    next_tick = clock.current() + TICK;
                }
                heard = from_peers.recv() => {
                    let Ok((peer, bytes)) = heard else { return };
                    self.hear(peer.as_ref(), bytes.as_ref());
                }
            }
        }
    }

    /// Only a peer's own note is taken, so none can put an old one of another's in the place of a new one.
    fn hear(&mut self, peer: &[u8], bytes: &[u8]) {
        if let Ok(note) = wire::decode::<BusyNote>(bytes, 128, "busy note")
            && note.excess == Excess::Queries
            && let Some(key) = self.committee.0.get(usize::from(note.server)).filter(|key| key.0 == peer)
            && key.signed(&note.message(self.network).0, &note.signature)
        {
            self.notes.insert(note.server, note);
        }
    }

    /// Returns what to tell the peers.
    fn tick(&mut self, now: Timestamp) -> Option<BusyNote> {
        let sign = |excess| BusyNote::sign(self.network, self.number, &self.key, excess, now);
        let news = self.overload.0.refuses_queries.swap(false, Relaxed).then(|| sign(Excess::Queries));
        self.notes.extend(news.map(|note| (self.number, note)));
        // A note from a fast clock must go too, or it would be passed on until its date.
        self.notes.retain(|_, note| now.since(note.time).max(note.time.since(now)) <= NOTE_LIFE);
        let has_quorum = self.notes.len() >= self.committee.quorum();
        let about_queries = self.notes.values().copied().filter(|note| has_quorum || note.server == self.number);
        self.overload.offer(Excess::Queries, about_queries.collect());
        // Kept ready, or the first write to be refused in a while would get none. Only a refusal shows it to anyone.
        self.overload.offer(Excess::Writes, vec![sign(Excess::Writes)]);
        news
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_refusal_carries_its_own_note_or_else_a_quorums() {
        let keys = [1, 2, 3, 4].map(|seed| SecretKey::from_seed([seed; 32]));
        let committee = Committee(keys.iter().map(SecretKey::public).collect());
        let founding = Founding { time: Timestamp(0), committee, catalogue: Hash::default(), tries: Hash::default() };
        let overload = Overload::default();
        let mut notary = Notary::new(&founding, 0, &keys[0], overload.clone());
        let signers = |excess| {
            let Refusal::Overloaded { notes_in_hex } = overload.refusal(excess) else { unreachable!() };
            let notes: Vec<BusyNote> = wire::decode(&hex::decode(&*notes_in_hex).unwrap(), 1000, "notes").unwrap();
            Vec::from_iter(notes.iter().map(|note| note.server))
        };
        let tell = |notary: &mut Notary, peer: usize, server: u16, signer: usize| {
            let note = BusyNote::sign(founding.id(), server, &keys[signer], Excess::Queries, Timestamp(0));
            notary.hear(&keys[peer].public().0, &wire::encode(&note));
        };

        assert_eq!(notary.tick(Timestamp(0)), None);
        assert_eq!((signers(Excess::Queries), signers(Excess::Writes)), (vec![], vec![0]));
        overload.shed_query();
        for (peer, server, signer) in [(1, 1, 1), (1, 2, 2), (2, 2, 1), (1, 9, 1)] {
            tell(&mut notary, peer, server, signer);
        }
        assert!(notary.tick(Timestamp(200)).is_some());
        assert_eq!(signers(Excess::Queries), [0]);
        tell(&mut notary, 2, 2, 2);
        assert_eq!((notary.tick(Timestamp(400)), signers(Excess::Queries)), (None, vec![0, 1, 2]));
        notary.tick(Timestamp(2000));
        assert_eq!((signers(Excess::Queries), signers(Excess::Writes)), (vec![], vec![0]));
    }
}
