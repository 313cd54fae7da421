//! Gossip that the mempool could not take, because its lane was full or it holds another signature of the transaction.
//!
//! A member can bring about either at every server. Each voter would then have to ask the leader for what it has just
//! heard, which on a slow link costs the round. So that gossip is kept here until it is ordered or expires, only to put blocks
//! together. It is never proposed, and its signatures may be unchecked.
//!
//! Each peer has its own room, and an honest one gossips no more of a lane than fits: see [`UNORDERED_BYTES_MAX`].

use std::{collections::BTreeMap, ops::RangeInclusive};
use troth_model::{SignedTransaction, Timestamp, TransactionId};

use crate::PeerKey;

/// How much of a lane a server on a slow link may have gossiped that is not yet ordered. Two of the longest transactions
/// fit, so that one can be sent while the other waits for its block.
pub const UNORDERED_BYTES_MAX: usize = 1_100_000;
/// Both lanes of one member fit.
pub const PEER_BYTES_MAX: usize = 2 * UNORDERED_BYTES_MAX;
/// What a transaction takes in memory beyond its own bytes, with its entries here.
const OVERHEAD_BYTES: usize = 448;

/// By the peer that they came from. Those that a final block left out have none.
#[derive(Default)]
pub struct Overflow(BTreeMap<Option<PeerKey>, Kept>);

#[derive(Default)]
struct Kept {
    by_id: BTreeMap<TransactionId, (u64, SignedTransaction)>,
    by_arrival: BTreeMap<u64, TransactionId>,
    bytes: usize,
}

pub fn kept_bytes(transaction: &SignedTransaction) -> usize {
    transaction.bytes().len() + OVERHEAD_BYTES
}

impl Overflow {
    /// The peer's oldest make room for it.
    pub fn insert(&mut self, peer: Option<PeerKey>, transaction: &SignedTransaction) {
        let kept = self.0.entry(peer).or_default();
        kept.remove(transaction.id());
        let arrival = kept.by_arrival.last_key_value().map_or(0, |(last, _)| last + 1);
        kept.by_arrival.insert(arrival, transaction.id());
        kept.by_id.insert(transaction.id(), (arrival, transaction.clone()));
        kept.bytes += kept_bytes(transaction);
        while kept.bytes > PEER_BYTES_MAX {
            kept.remove(*kept.by_arrival.values().next().expect("it holds some bytes"));
        }
    }

    pub fn remove(&mut self, transactions: &[SignedTransaction]) {
        for kept in self.0.values_mut() {
            transactions.iter().for_each(|one| kept.remove(one.id()));
        }
    }

    pub fn expire(&mut self, time: Timestamp) {
        self.0.retain(|_, kept| {
            while let Some(id) = kept.by_id.keys().next().copied().filter(|id| id.expiry <= time) {
                kept.remove(id);
            }
            kept.bytes > 0
        });
    }

    /// Each peer's first few whose ids are in this range, so that no peer can hide another's.
    pub fn among(&self, ids: RangeInclusive<TransactionId>, count_max: usize) -> Vec<SignedTransaction> {
        let alike = self.0.values().flat_map(|kept| kept.by_id.range(ids.clone()).take(count_max));
        alike.map(|(_, (_, transaction))| transaction.clone()).collect()
    }
}

impl Kept {
    fn remove(&mut self, id: TransactionId) {
        if let Some((arrival, transaction)) = self.by_id.remove(&id) {
            self.by_arrival.remove(&arrival);
            self.bytes -= kept_bytes(&transaction);
        }
    }
}

#[test]
fn a_peer_displaces_only_its_own_oldest_and_nothing_outlasts_its_block_or_its_expiry() {
    use crate::relay::tests::large;
    use commonware_cryptography::{Signer, ed25519::PrivateKey};
    let [honest, liar] = [1, 2].map(|seed| Some(PrivateKey::from_seed(seed).public_key()));
    let mut overflow = Overflow::default();
    let kept = |overflow: &Overflow| {
        let mut expiries =
            Vec::from_iter(overflow.among(large(0).id()..=large(99).id(), 99).iter().map(|one| one.id().expiry.0));
        expiries.sort_unstable();
        expiries
    };
    overflow.insert(honest, &large(1));
    (2..20).chain([19]).for_each(|expiry| overflow.insert(liar.clone(), &large(expiry)));
    assert_eq!(kept(&overflow), [1, 16, 17, 18, 19]);
    overflow.remove(&[large(18)]);
    overflow.expire(Timestamp(16));
    assert_eq!(kept(&overflow), [17, 19]);
}
