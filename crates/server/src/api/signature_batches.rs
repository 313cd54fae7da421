//! Lets a stream of writes wait a moment, so that their signatures are checked together at under half the cost.
//!
//! Anyone can send a forgery, which spoils its batch, and a batch's time is charged to no address. So a write joins a batch
//! only against a deposit of credit, which it gets back if it turns out to be a member's new transaction. Only those earn
//! credit. Without credit, each signature is checked in its sender's own turn.

use parking_lot::Mutex;
use std::{
    mem,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::sync::oneshot;
use troth_model::SignedTransaction;
use troth_node::WellSigned;

const WAIT: Duration = Duration::from_millis(20);
/// A batch holds up its serving thread for little more than a millisecond.
const BATCH_LEN_MAX: usize = 64;
/// What a forgery can waste, in checks of signatures.
const DEPOSIT: u32 = BATCH_LEN_MAX as u32;
const CREDIT_MAX: u32 = 4 * BATCH_LEN_MAX as u32 * DEPOSIT;
/// Writes are a stream while so many come within [`STREAM_TIME_MAX`], which makes batches of four or more.
const STREAM_WRITES: u32 = 32;
const STREAM_TIME_MAX: Duration = Duration::from_millis(160);

#[derive(Clone, Default)]
pub struct SignatureBatches(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    waiting: Vec<Waiting>,
    credit: u32,
    /// The new writes since `counted_since`.
    count: u32,
    counted_since: Option<Instant>,
    is_stream: bool,
}

type Waiting = (SignedTransaction, oneshot::Sender<WellSigned>);

impl SignatureBatches {
    /// `None` leaves the signature for the caller to check. Either it joined no batch, or its batch had a forgery.
    pub async fn check(&self, transaction: &SignedTransaction, now: Instant) -> Option<WellSigned> {
        let (verdict, receiver) = oneshot::channel();
        let count = self.0.lock().join((transaction.clone(), verdict), now)?;
        if count >= BATCH_LEN_MAX {
            self.check_waiting();
        } else if count == 1 {
            // It has a task of its own, since any of the callers may hang up.
            let batches = self.clone();
            tokio::spawn(async move {
                tokio::time::sleep(WAIT).await;
                batches.check_waiting();
            });
        }
        receiver.await.ok()
    }

    /// Call it for each transaction that has entered the mempool. `was_batched` says that [`Self::check`] found it good.
    pub fn note_new(&self, was_batched: bool, now: Instant) {
        let mut state = self.0.lock();
        state.credit = CREDIT_MAX.min(state.credit + 1 + if was_batched { DEPOSIT } else { 0 });
        state.count += 1;
        if state.count == STREAM_WRITES {
            state.is_stream = state.has_counted_lately(now);
            (state.count, state.counted_since) = (0, Some(now));
        }
    }

    fn check_waiting(&self) {
        let waiting = mem::take(&mut self.0.lock().waiting);
        let (transactions, verdicts): (Vec<_>, Vec<_>) = waiting.into_iter().unzip();
        for (verdict, signed) in verdicts.into_iter().zip(WellSigned::all(transactions, &mut rand::rng())) {
            let _ = verdict.send(signed); // Its caller may have hung up.
        }
    }
}

impl State {
    /// Returns how many are waiting now, if it may join them.
    fn join(&mut self, write: Waiting, now: Instant) -> Option<usize> {
        self.credit = self.credit.checked_sub(DEPOSIT).filter(|_| self.is_stream && self.has_counted_lately(now))?;
        self.waiting.push(write);
        Some(self.waiting.len())
    }

    fn has_counted_lately(&self, now: Instant) -> bool {
        self.counted_since.is_some_and(|since| now.saturating_duration_since(since) < STREAM_TIME_MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::future::join_all;
    use troth_model::{Hash, SecretKey, Timestamp, Transaction};

    /// The transaction names key 0 as its signer, so any other key makes a forgery.
    fn signed_by(key: u8, salt: u8) -> SignedTransaction {
        let signer = SecretKey::from_seed([0; 32]).public();
        Transaction { signer, salt: [salt; 16], expiry: Timestamp(0), reads: None, statements: Vec::new() }
            .sign(Hash::default(), &SecretKey::from_seed([key; 32]))
    }

    /// Returns the time of the last write too.
    fn after_writes(count: u32, gap: Duration) -> (SignatureBatches, Instant) {
        let (batches, start) = (SignatureBatches::default(), Instant::now());
        (1..=count).for_each(|n| batches.note_new(false, start + gap * n));
        (batches, start + gap * count)
    }

    async fn count_good(batches: &SignatureBatches, keys: &[u8], now: Instant) -> usize {
        let sent = Vec::from_iter(keys.iter().zip(0..).map(|(&key, salt)| signed_by(key, salt)));
        let verdicts = join_all(sent.iter().map(|one| batches.check(one, now))).await;
        let good = verdicts.iter().zip(&sent).filter_map(|(verdict, one)| Some((verdict.as_ref()?, one)));
        good.inspect(|(verdict, one)| assert!(verdict.is(one))).count()
    }

    #[tokio::test]
    async fn a_stream_is_checked_in_batches_and_a_forgery_gets_nothing_in_its_batch_accepted() {
        let (batches, now) = after_writes(CREDIT_MAX, Duration::from_millis(1));
        assert_eq!(count_good(&batches, &[0; BATCH_LEN_MAX + 3], now).await, BATCH_LEN_MAX + 3);
        assert_eq!(count_good(&batches, &[0, 0, 1, 0], now).await, 0);
    }

    #[tokio::test]
    async fn a_write_does_not_wait_unless_others_come_quickly() {
        let (batches, now) = after_writes(CREDIT_MAX, Duration::from_millis(10));
        assert_eq!(count_good(&batches, &[0], now).await, 0);
        let (batches, now) = after_writes(CREDIT_MAX, Duration::from_millis(1));
        assert_eq!(count_good(&batches, &[0], now + STREAM_TIME_MAX).await, 0);
    }

    #[tokio::test]
    async fn writes_that_are_not_new_use_up_the_credit_and_new_ones_get_it_back() {
        let (batches, now) = after_writes(3 * DEPOSIT, Duration::ZERO);
        assert_eq!(count_good(&batches, &[0; 10], now).await, 3);
        batches.note_new(true, now);
        assert_eq!(count_good(&batches, &[0; 10], now).await, 1);
    }
}
