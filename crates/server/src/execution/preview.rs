//! A leader says what it is about to execute, so that the voters execute it at the same time.
//!
//! A block carries the root of the state after it, so it can be sent only once it has been executed. Voters who waited for
//! it would double the length of a round. A preview is only a hint: a block that does not match its preview is executed
//! as if there had been none. See `journal/previews.md`.

use commonware_p2p::{Receiver, Recipients, Sender};
use commonware_runtime::{Clock, IoBuf};
use std::{collections::BTreeMap, time::Duration};
use tokio::sync::mpsc;
use troth_database::Allowance;
use troth_model::{
    Hash, SignedTransaction, Timestamp,
    wire::{self, Reader},
};

use super::Mailbox;
use crate::{
    PeerKey,
    consensus::{Chain, Witness, read_transactions, write_transactions},
};

/// A preview may come a little before the certificate that opens its round.
const RETRY: Duration = Duration::from_millis(5);
const RETRIES_MAX: u32 = 30;

/// All that decides what a leader's execution comes to.
#[derive(Clone)]
pub struct Preview {
    pub view: u64,
    pub parent: Hash,
    pub time: Timestamp,
    pub allowance: Allowance,
    pub candidates: Vec<SignedTransaction>,
}

pub struct Previews {
    pub chain: Chain,
    pub witness: Witness,
    pub executor: Mailbox,
}

/// It is decoded only if it is heeded.
struct Heard {
    view: u64,
    bytes: IoBuf,
    retries: u32,
}

impl Preview {
    fn encode(&self) -> Vec<u8> {
        let mut bytes = wire::encode(&(self.view, self.parent, self.time, &self.allowance));
        write_transactions(&self.candidates, &mut bytes);
        bytes
    }

    /// The network has bounded `bytes` to about a block's.
    fn decode(network: Hash, bytes: &[u8]) -> Option<Self> {
        let mut reader = Reader(bytes);
        let (view, parent, time, allowance) = reader.get("preview").ok()?;
        Some(Self { view, parent, time, allowance, candidates: read_transactions(network, reader.0)? })
    }
}

impl Previews {
    /// Only the leader of the round that is open is heeded, and only once. So a liar can waste one block's execution in
    /// its own turn, which it could do with a block as well.
    pub async fn run(
        self,
        clock: impl Clock,
        mut own: mpsc::Receiver<Preview>,
        (mut to_peers, mut from_peers): (impl Sender<PublicKey = PeerKey>, impl Receiver<PublicKey = PeerKey>),
    ) {
        let (mut by_sender, mut heeded_view, mut next_retry) = (BTreeMap::new(), 0, clock.current());
        loop {
            tokio::select! {
                biased;
                Some(preview) = own.recv() => drop(to_peers.send(Recipients::All, preview.encode(), true)),
                () = clock.sleep_until(next_retry), if !by_sender.is_empty() => {
                    self.heed(&mut by_sender, &mut heeded_view);
                    next_retry = clock.current() + RETRY;
                }
                heard = from_peers.recv() => {
                    let Ok((peer, bytes)) = heard else { return };
                    let Ok(view) = Reader(bytes.as_ref()).get("preview") else { continue };
                    by_sender.insert(peer, Heard { view, bytes, retries: 0 });
                }
            }
        }
    }

    fn heed(&self, by_sender: &mut BTreeMap<PeerKey, Heard>, heeded_view: &mut u64) {
        let (open_view, servers) = (self.witness.certified_view() + 1, &self.chain.servers);
        let leader = &servers[(open_view % servers.len() as u64) as usize];
        if let Some(heard) = by_sender.get(leader).filter(|heard| heard.view == open_view && *heeded_view < open_view) {
            *heeded_view = open_view;
            if let Some(preview) = Preview::decode(self.chain.network, heard.bytes.as_ref()) {
                self.executor.foresee(preview);
            }
        }
        by_sender.values_mut().for_each(|heard| heard.retries += 1);
        by_sender.retain(|_, heard| heard.view > open_view && heard.retries <= RETRIES_MAX);
    }
}
