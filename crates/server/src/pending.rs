//! The transactions that wait for a block. Each has a good signature, and is held until it is included or expires.

use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};
use troth_model::{SignedTransaction, Timestamp, TransactionId};

#[derive(Clone)]
pub struct Pending(Arc<Mutex<Queue>>);

#[derive(Default)]
struct Queue {
    by_arrival: BTreeMap<u64, SignedTransaction>,
    /// Ids sort by expiry, so the first here expires first.
    arrivals: BTreeMap<TransactionId, u64>,
    arrived: u64,
    bytes_free: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Added {
    New,
    AlreadyHeld,
    NoRoom,
}

impl Pending {
    pub fn new(bytes_max: usize) -> Self {
        Self(Arc::new(Mutex::new(Queue { bytes_free: bytes_max, ..Queue::default() })))
    }

    pub fn len(&self) -> usize {
        self.0.lock().arrivals.len()
    }

    /// The caller has checked its signature.
    pub fn add(&self, transaction: &SignedTransaction) -> Added {
        let queue = &mut *self.0.lock();
        if queue.arrivals.contains_key(&transaction.id()) {
            return Added::AlreadyHeld;
        }
        let Some(bytes_free) = queue.bytes_free.checked_sub(transaction.bytes().len()) else { return Added::NoRoom };
        queue.bytes_free = bytes_free;
        queue.arrived += 1;
        queue.arrivals.insert(transaction.id(), queue.arrived);
        queue.by_arrival.insert(queue.arrived, transaction.clone());
        Added::New
    }

    /// Whether these very bytes are held, so that their signature is known to be good.
    ///
    /// The id does not cover the signature. Going by it, a leader could swap in a bad one, and only the servers that
    /// had missed the gossip would notice.
    pub fn holds(&self, transaction: &SignedTransaction) -> bool {
        let queue = self.0.lock();
        let held = queue.arrivals.get(&transaction.id()).map(|arrival| &queue.by_arrival[arrival]);
        held.is_some_and(|held| held.bytes() == transaction.bytes())
    }

    /// Those that came first, up to `bytes_max`. One that is larger by itself goes alone, or it would never go.
    pub fn oldest(&self, bytes_max: usize, except: &BTreeSet<TransactionId>) -> Vec<SignedTransaction> {
        let queue = self.0.lock();
        let (mut chosen, mut bytes) = (Vec::new(), 0);
        for transaction in queue.by_arrival.values().filter(|transaction| !except.contains(&transaction.id())) {
            bytes += crate::consensus::encoded_len(transaction);
            if bytes > bytes_max && !chosen.is_empty() {
                break;
            }
            chosen.push(transaction.clone());
        }
        chosen
    }

    pub fn remove<'a>(&self, transactions: impl IntoIterator<Item = &'a SignedTransaction>) {
        let mut queue = self.0.lock();
        transactions.into_iter().for_each(|transaction| queue.remove(transaction.id()));
    }

    /// Forgets all that no block after the one dated `time` may include.
    pub fn expire(&self, time: Timestamp) {
        let mut queue = self.0.lock();
        while let Some(id) = queue.arrivals.keys().next().copied().filter(|id| id.expiry <= time) {
            queue.remove(id);
        }
    }
}

impl Queue {
    fn remove(&mut self, id: TransactionId) {
        if let Some(transaction) = self.arrivals.remove(&id).and_then(|arrival| self.by_arrival.remove(&arrival)) {
            self.bytes_free += transaction.bytes().len();
        }
    }
}

#[cfg(test)]
pub mod tests {
    use super::*;
    use troth_model::{Hash, SecretKey, Transaction};

    pub fn transaction(expiry: u64) -> SignedTransaction {
        let key = SecretKey::from_seed([7; 32]);
        Transaction {
            signer: key.public(),
            salt: [0; 16],
            expiry: Timestamp(expiry),
            reads: None,
            statements: Vec::new(),
        }
        .sign(Hash::default(), &key)
    }

    /// The same transaction, with a bad signature.
    pub fn forged(transaction: &SignedTransaction) -> SignedTransaction {
        let mut bytes = transaction.bytes().to_vec();
        *bytes.iter_mut().nth_back(8).unwrap() ^= 1;
        SignedTransaction::decode(Hash::default(), &bytes).unwrap()
    }

    fn holding(expiries: &[u64]) -> Pending {
        let pending = Pending::new(expiries.len() * transaction(0).bytes().len());
        expiries.iter().for_each(|&expiry| assert_eq!(pending.add(&transaction(expiry)), Added::New));
        pending
    }

    fn oldest(pending: &Pending, bytes_max: usize, except: &[u64]) -> Vec<u64> {
        let except = except.iter().map(|&expiry| transaction(expiry).id()).collect();
        pending.oldest(bytes_max, &except).iter().map(|transaction| transaction.id().expiry.0).collect()
    }

    #[test]
    fn proposes_in_order_of_arrival_and_always_at_least_one() {
        let pending = holding(&[30, 10, 20]);
        let two = 2 * crate::consensus::encoded_len(&transaction(0));
        assert_eq!(oldest(&pending, two, &[]), [30, 10]);
        assert_eq!(oldest(&pending, two, &[10]), [30, 20]);
        assert_eq!(oldest(&pending, 1, &[]), [30]);
    }

    #[test]
    fn a_full_queue_refuses_newcomers_until_others_are_included_or_expire() {
        let pending = holding(&[30, 10, 20]);
        assert_eq!(pending.add(&transaction(10)), Added::AlreadyHeld);
        assert_eq!(pending.add(&transaction(40)), Added::NoRoom);
        pending.remove(&[transaction(30)]);
        pending.expire(Timestamp(10));
        let added = [40, 50, 60].map(|expiry| pending.add(&transaction(expiry)));
        assert_eq!(added, [Added::New, Added::New, Added::NoRoom]);
        assert_eq!(oldest(&pending, usize::MAX, &[]), [20, 40, 50]);
    }

    #[test]
    fn a_held_transaction_does_not_vouch_for_another_signature() {
        let pending = holding(&[10]);
        assert!(pending.holds(&transaction(10)));
        assert_eq!(forged(&transaction(10)).id(), transaction(10).id());
        assert!(!pending.holds(&forged(&transaction(10))));
    }
}
