//! Lets heavy gossip wait unchecked while this server has no block to propose.
//!
//! A signature costs a third less in a batch of 400 than in one of 100. Only a leader needs the newest gossip in its
//! mempool: a voter can put a block together from unchecked gossip, and checks those signatures with the block.
//! See `journal/2027-01-08-a-cheaper-intake.md`.

use commonware_runtime::Clock;
use std::{sync::Arc, time::Duration};
use tokio::sync::mpsc;

use super::{
    BATCH_BYTES,
    unchecked::{Batch, MESSAGE_BYTES_MAX, PEER_BYTES_MAX},
};
use crate::runtime::elapsed;

/// A longer wait saves no more, and leaves a voter more to check.
const WAIT_MAX: Duration = Duration::from_millis(100);
/// The wait ends once this much has come. Any peer then still has room for its longest message, and a block leaves a
/// voter at most a few thousand signatures to check.
const WAITING_BYTES_MAX: usize = PEER_BYTES_MAX - MESSAGE_BYTES_MAX;
/// Gossip is heavy if so many transactions come in the average interval. Deferring less would save too little.
const HEAVY_COUNT_MIN: usize = 16;

/// Returns the next messages to check, in the order of their arrival, or `None` if no more can come.
pub async fn next_messages(
    heard: &mut mpsc::UnboundedReceiver<Arc<Batch>>,
    clock: &impl Clock,
    interval: Duration,
    proposes_soon: impl Fn() -> bool,
) -> Option<Vec<Arc<Batch>>> {
    let mut messages = vec![heard.recv().await?];
    let began = clock.current();
    let mut bytes = messages[0].bytes();
    let mut intervals = 1;
    loop {
        while bytes < BATCH_BYTES
            && let Ok(message) = heard.try_recv()
        {
            bytes += message.bytes();
            messages.push(message);
        }
        let count: usize = messages.iter().map(|message| message.transactions.len()).sum();
        let is_heavy = count >= intervals * HEAVY_COUNT_MIN;
        let may_wait = is_heavy && bytes < WAITING_BYTES_MAX && elapsed(clock, began) < WAIT_MAX;
        if !may_wait || proposes_soon() {
            return Some(messages);
        }
        intervals += 1;
        clock.sleep(interval).await;
    }
}

#[cfg(test)]
mod tests {
    use commonware_cryptography::{Signer, ed25519::PrivateKey};
    use commonware_runtime::{Runner, deterministic};
    use tokio::sync::Semaphore;

    use super::*;
    use crate::{fixtures::transaction, gossip::Unchecked};

    const INTERVAL: Duration = Duration::from_millis(20);
    const NEVER: u32 = 1000;

    /// One message of `bytes` comes in each interval, with the next of `counts` as its number of transactions. This server
    /// is about to lead from the interval `leads_from` on. Returns how many messages had come when the wait ended.
    fn messages_awaited(counts: &[usize], bytes: u32, leads_from: u32) -> usize {
        let (checker, mut heard) = mpsc::unbounded_channel();
        let peer = PrivateKey::from_seed(1).public_key();
        let room = Arc::new(Semaphore::new(1 << 30));
        deterministic::Runner::default().start(async |clock| {
            let began = clock.current();
            let send = async {
                for &count in counts {
                    let permits = [(); 2].map(|()| room.clone().try_acquire_many_owned(bytes).unwrap());
                    let message = Unchecked::default().add(peer.clone(), vec![transaction(1); count], permits);
                    checker.send(message).unwrap();
                    clock.sleep(INTERVAL).await;
                }
            };
            let proposes_soon = || elapsed(&clock, began) >= INTERVAL * leads_from;
            let ((), messages) = futures::join!(send, next_messages(&mut heard, &clock, INTERVAL, proposes_soon));
            messages.unwrap().len()
        })
    }

    #[test]
    fn gossip_waits_only_for_as_long_as_it_is_heavy() {
        assert_eq!(messages_awaited(&[15; 50], 3000, NEVER), 1);
        assert_eq!(messages_awaited(&[30, 2, 15, 100, 100], 3000, NEVER), 3);
    }

    #[test]
    fn the_wait_is_bounded_in_time_and_in_bytes() {
        assert_eq!(messages_awaited(&[16; 50], 3000, NEVER), 6);
        assert_eq!(messages_awaited(&[16; 50], 200_000, NEVER), 3);
    }

    #[test]
    fn a_server_that_is_about_to_lead_checks_everything_at_once() {
        assert_eq!(messages_awaited(&[100; 50], 3000, 0), 1);
        assert_eq!(messages_awaited(&[100; 50], 3000, 2), 3);
    }
}
