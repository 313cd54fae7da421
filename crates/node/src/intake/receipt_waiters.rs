//! Who waits for which transaction, so that a block wakes only those whose fate it settles.

use parking_lot::Mutex;
use std::{collections::BTreeMap, mem};
use tokio::sync::watch;
use troth_model::{Timestamp, TransactionId};

use crate::Refusal;

#[derive(Default)]
pub struct ReceiptWaiters(Mutex<Waits>);

#[derive(Default)]
struct Waits {
    /// Ids sort by expiry. Dropping a sender wakes all who wait for it. Sending on it first turns them away.
    awaited: BTreeMap<TransactionId, watch::Sender<()>>,
    /// In final blocks, but not yet in a state that answers come from.
    included: Vec<TransactionId>,
}

/// Its fields are dropped in this order.
struct Wait<'a> {
    end: watch::Receiver<()>,
    _tidier: Tidier<'a>,
}

/// Forgets an id that nobody waits for any more, since anyone may begin to wait for any id.
struct Tidier<'a>(&'a ReceiptWaiters, TransactionId);

impl ReceiptWaiters {
    /// It misses no [`Self::wake`] after this call, so look at the newest state between calling and awaiting.
    pub fn wait_for(&self, id: TransactionId) -> impl Future<Output = Result<(), Refusal>> {
        let end = self.0.lock().awaited.entry(id).or_default().subscribe();
        Wait { end, _tidier: Tidier(self, id) }.end()
    }

    /// For a transaction that turned out to have settled already.
    pub fn forget(&self, id: TransactionId) {
        self.0.lock().awaited.remove(&id);
    }

    /// Only those who wait now are told.
    pub fn turn_away(&self, id: TransactionId) {
        let end = self.0.lock().awaited.remove(&id);
        end.inspect(|end| end.send_replace(()));
    }

    pub fn note_included(&self, ids: impl Iterator<Item = TransactionId>) {
        self.0.lock().included.extend(ids);
    }

    pub fn note_included_if_awaited(&self, ids: impl Iterator<Item = TransactionId>) {
        let Waits { awaited, included } = &mut *self.0.lock();
        included.extend(ids.filter(|id| awaited.contains_key(id)));
    }

    /// Answers now come from a state that is dated `time`, and has all that was included.
    pub fn wake(&self, time: Timestamp) {
        let mut waits = self.0.lock();
        let Waits { awaited, included } = &mut *waits;
        let mut settled: Vec<_> = mem::take(included).into_iter().filter_map(|id| awaited.remove(&id)).collect();
        while let Some(expired) = awaited.first_entry().filter(|first| first.key().expiry < time) {
            settled.push(expired.remove());
        }
        // Those who wake must not find the lock held.
        drop(waits);
    }
}

impl Wait<'_> {
    async fn end(mut self) -> Result<(), Refusal> {
        self.end.changed().await.map_or(Ok(()), |()| Err(Refusal::NotTaken))
    }
}

impl Drop for Tidier<'_> {
    fn drop(&mut self) {
        let Self(receipt_waiters, id) = self;
        let awaited = &mut receipt_waiters.0.lock().awaited;
        if awaited.get(id).is_some_and(watch::Sender::is_closed) {
            awaited.remove(id);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;
    use troth_model::Hash;

    #[test]
    fn a_waiter_wakes_once_its_transaction_is_in_a_published_state_or_has_expired() {
        let ids = [30, 20, 21].map(|expiry| TransactionId::new(Hash::default(), Timestamp(expiry), Hash::default()));
        let receipt_waiters = ReceiptWaiters::default();
        receipt_waiters.note_included([ids[0]].into_iter());
        let waits =
            [ids[0], ids[0], ids[1], ids[2]].map(|id| receipt_waiters.wait_for(id).map(Result::unwrap).shared());
        let woken = || waits.clone().map(|wait| wait.now_or_never().is_some());
        assert_eq!(woken(), [false; 4]);
        receipt_waiters.wake(Timestamp(20));
        assert_eq!(woken(), [true, true, false, false]);
        receipt_waiters.wake(Timestamp(21));
        assert_eq!(woken(), [true, true, true, false]);
    }

    #[test]
    fn a_replay_keeps_only_the_awaited_ids_and_no_room_for_more() {
        let id = |expiry| TransactionId::new(Hash::default(), Timestamp(expiry), Hash::default());
        let receipt_waiters = ReceiptWaiters::default();
        let wait = receipt_waiters.wait_for(id(7));
        receipt_waiters.note_included_if_awaited((1..1000).map(id));
        assert_eq!(receipt_waiters.0.lock().included, [id(7)]);
        receipt_waiters.wake(Timestamp(0));
        assert!(matches!(wait.now_or_never(), Some(Ok(()))));
        assert_eq!(receipt_waiters.0.lock().included.capacity(), 0);
    }

    #[test]
    fn a_wait_counts_before_it_is_awaited_and_ends_no_other_when_it_is_dropped() {
        let (receipt_waiters, id) =
            (ReceiptWaiters::default(), TransactionId::new(Hash::default(), Timestamp(1), Hash::default()));
        let (wait, forgers) = (receipt_waiters.wait_for(id), receipt_waiters.wait_for(id));
        drop(forgers);
        receipt_waiters.turn_away(id);
        assert!(matches!(wait.now_or_never(), Some(Err(Refusal::NotTaken))));
        drop(receipt_waiters.wait_for(id));
        assert!(receipt_waiters.0.lock().awaited.is_empty());
    }
}
