//! A leader says what it is about to execute, so that the voters execute it at the same time.
//!
//! A block carries the root of the state after it, so it can be sent only once it has been executed. Voters who waited for
//! it would double the length of a round. A preview names transactions that they hold already. It is only a hint: a
//! block that does not match its preview is executed as if there had been none. See `journal/previews.md`.

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_p2p::{Receiver, Recipients, Sender};
use commonware_runtime::Clock;
use commonware_utils::ordered::Set;
use std::{collections::BTreeMap, time::Duration};
use tokio::sync::mpsc;
use troth_database::Allowance;
use troth_model::{Hash, SignedTransaction, Timestamp, TransactionId, wire};

use super::Mailbox;
use crate::{
    PeerKey,
    consensus::{BODY_BYTES_MAX, Witness, encoded_len},
    pending::Pending,
};

/// A preview may come a little before the gossip of its transactions, or before the certificate that opens its round.
const RETRY: Duration = Duration::from_millis(5);
const RETRIES_MAX: u32 = 30;

/// All that decides what a leader's execution comes to. It travels with ids in place of the transactions.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Preview<T = SignedTransaction> {
    pub view: u64,
    pub parent: Hash,
    pub time: Timestamp,
    pub allowance: Allowance,
    pub candidates: Vec<T>,
}

pub struct Previews {
    pub servers: Set<PeerKey>,
    pub witness: Witness,
    pub pending: Pending,
    pub executor: Mailbox,
}

/// A preview that cannot be executed yet.
struct Waiting {
    preview: Preview<TransactionId>,
    found: Vec<SignedTransaction>,
    retries: u32,
}

impl<T> Preview<T> {
    pub fn with<U>(&self, candidates: Vec<U>) -> Preview<U> {
        Preview { view: self.view, parent: self.parent, time: self.time, allowance: self.allowance.clone(), candidates }
    }
}

impl Previews {
    /// Only the leader of the round that is open is heeded, and only once. So a liar can waste one block's execution in
    /// its own turn, which it could do with a block as well.
    pub async fn run(
        self,
        clock: impl Clock,
        mut own: mpsc::Receiver<Preview<TransactionId>>,
        (mut to_peers, mut from_peers): (impl Sender<PublicKey = PeerKey>, impl Receiver<PublicKey = PeerKey>),
    ) {
        let (mut by_leader, mut heeded_view, mut next_retry) = (BTreeMap::new(), 0, clock.current());
        loop {
            tokio::select! {
                biased;
                Some(preview) = own.recv() => drop(to_peers.send(Recipients::All, wire::encode(&preview), true)),
                () = clock.sleep_until(next_retry), if !by_leader.is_empty() => {
                    by_leader.retain(|_, waiting| self.must_wait(waiting, &mut heeded_view));
                    next_retry = clock.current() + RETRY;
                }
                heard = from_peers.recv() => {
                    let Ok((peer, bytes)) = heard else { return };
                    let preview = wire::decode::<Preview<_>>(bytes.as_ref(), BODY_BYTES_MAX, "preview").ok();
                    if let Some(preview) = preview.filter(|preview| self.leader_of(preview.view) == &peer) {
                        by_leader.insert(peer, Waiting { preview, found: Vec::new(), retries: 0 });
                    }
                }
            }
        }
    }

    /// Hands the preview to the executor if it is ready.
    fn must_wait(&self, Waiting { preview, found, retries }: &mut Waiting, heeded_view: &mut u64) -> bool {
        let open_view = self.witness.certified_view() + 1;
        if preview.view == open_view && *heeded_view < open_view {
            self.pending.find(&preview.candidates[found.len()..], found);
            if found.len() == preview.candidates.len() {
                *heeded_view = open_view;
                if found.iter().map(encoded_len).sum::<usize>() <= BODY_BYTES_MAX {
                    self.executor.foresee(preview.with(std::mem::take(found)));
                }
            }
        }
        *retries += 1;
        preview.view >= open_view && preview.view > *heeded_view && *retries <= RETRIES_MAX
    }

    fn leader_of(&self, view: u64) -> &PeerKey {
        &self.servers[(view % self.servers.len() as u64) as usize]
    }
}
