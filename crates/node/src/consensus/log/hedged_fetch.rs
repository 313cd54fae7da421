//! Asks a notarised block's voters for it, if it has not come soon after its notarization.
//!
//! A faulty leader can keep its block from f honest servers. The block log fetches it from one peer at a time, and a faulty
//! one may take two rounds' timeouts to answer. So the rounds after that leader's would be lost however long the timeouts
//! grew. Here f voters other than the leader are asked at once. If the leader is faulty, one of them is honest and has the block.
//!
//! The requests are those that the block log sends, so peers serve them within the same budgets. A reply is used only if it
//! is the block that a quorum has voted for.

use bytes::Bytes;
use commonware_actor::Feedback;
use commonware_codec::{Decode, Encode};
use commonware_consensus::{
    Reporter, Viewable,
    marshal::resolver::handler::Key,
    simplex::types::{Activity, Notarization},
};
use commonware_cryptography::{Digestible, blake3::Digest};
use commonware_p2p::{Message, Receiver, Recipients, Sender};
use commonware_runtime::{Clock, IoBuf};
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    num::NonZeroUsize,
    sync::Arc,
    time::{SystemTime, UNIX_EPOCH},
};
use tokio::sync::mpsc;

use super::Mailbox;
use crate::{
    PeerKey,
    block::Block,
    consensus::ProposalBuffer,
    consensus::{
        ConsensusContext, Scheme,
        double_sign::vote_tracker::{Certificate, Signed},
    },
    settings::millis,
};

/// The block log has a quarter of a round's timeout first. A wait of half or more would itself keep the timeouts long.
const WAITS_PER_TIMEOUT: u32 = 4;
/// If even the first reply takes longer than that, the links are slow, and further copies would make them slower.
/// So none is asked for until this many times as long has passed.
const REST_FACTOR: u32 = 8;
const QUEUED_MAX: usize = 16;
/// The library's messages are an id, one of these, and the rest. Its own ids are random, and ours are views.
pub(super) const REQUEST: u8 = 0;
pub(super) const REPLY: u8 = 1;

/// A notarization whose block was lacking, and when it came.
type Lack = (Notarization<Scheme, Digest>, SystemTime);
/// For each peer that owes a reply: the request's id, and where the reply goes.
type Asked = Arc<Mutex<BTreeMap<PeerKey, (u64, mpsc::UnboundedSender<IoBuf>)>>>;

/// Hears of notarizations from the engine.
#[derive(Clone)]
pub struct HedgeWatch {
    clock: Arc<dyn Fn() -> SystemTime + Send + Sync>,
    proposal_buffer: ProposalBuffer,
    lacks: mpsc::Sender<Lack>,
}

pub struct Hedge<C> {
    clock: Arc<C>,
    consensus_context: ConsensusContext,
    proposal_buffer: ProposalBuffer,
    lacks: mpsc::Receiver<Lack>,
    asked: Asked,
}

/// The channel for missing blocks, without the replies to a [`Hedge`].
#[derive(Debug)]
pub struct HedgeReceiver<R> {
    network: R,
    asked: Asked,
}

/// `clock` is the stretched one.
pub fn hedge<C: Clock, R>(
    clock: C,
    consensus_context: &ConsensusContext,
    proposal_buffer: ProposalBuffer,
    network: R,
) -> (HedgeWatch, Hedge<C>, HedgeReceiver<R>) {
    let (clock, asked, (sender, lacks)) = (Arc::new(clock), Asked::default(), mpsc::channel(QUEUED_MAX));
    let hedge = Hedge {
        clock: clock.clone(),
        consensus_context: consensus_context.clone(),
        proposal_buffer: proposal_buffer.clone(),
        lacks,
        asked: asked.clone(),
    };
    let watch = HedgeWatch { clock: Arc::new(move || clock.current()), proposal_buffer, lacks: sender };
    (watch, hedge, HedgeReceiver { network, asked })
}

impl<C: Clock> Hedge<C> {
    pub async fn run(mut self, log: Mailbox, mut to_peers: impl Sender<PublicKey = PeerKey>) {
        let wait = millis(self.consensus_context.timing.round_timeout_ms) / WAITS_PER_TIMEOUT;
        let mut rested = UNIX_EPOCH;
        while let Some((notarization, seen)) = self.lacks.recv().await {
            self.clock.sleep_until(seen + wait).await;
            if self.clock.current() < rested || log.get_block(&notarization.proposal.payload).await.is_some() {
                continue;
            }
            let began = self.clock.current();
            tokio::select! {
                biased;
                () = self.fetch(notarization, &mut to_peers) => {}
                () = self.clock.sleep(millis(self.consensus_context.timing.fetch_timeout_ms)) => {}
            }
            let took = self.clock.current().duration_since(began).unwrap_or_default();
            if took > wait {
                rested = self.clock.current() + took * REST_FACTOR;
            }
        }
    }

    async fn fetch(&self, notarization: Notarization<Scheme, Digest>, to_peers: &mut impl Sender<PublicKey = PeerKey>) {
        let ConsensusContext { chain, number, faults, .. } = &self.consensus_context;
        let (view, digest, own) = (notarization.view().get(), notarization.proposal.payload, usize::from(*number));
        let mut voters = Vec::from_iter(Certificate::Notarization(notarization).signers().into_iter().map(usize::from));
        voters.retain(|&voter| voter != own && voter != chain.leader_number(view));
        // Each server begins with the voters after itself, which spreads the cost.
        voters.sort_by_key(|&voter| (voter < own, voter));
        let voters = Vec::from_iter(voters.into_iter().take(*faults).map(|voter| chain.servers[voter].clone()));

        let (sender, mut replies) = mpsc::unbounded_channel();
        *self.asked.lock() = voters.iter().map(|voter| (voter.clone(), (view, sender.clone()))).collect();
        drop(sender);
        for voter in voters {
            to_peers.send(Recipients::One(voter), (view, REQUEST, Key::Block(digest)).encode(), true);
        }
        while let Some(reply) = replies.recv().await {
            let Ok((_, REPLY, bytes)) = <(u64, u8, Bytes)>::decode_cfg(reply, &((), (), (..).into())) else { continue };
            if let Some(block) = Block::decode_cfg(bytes, chain).ok().filter(|block| block.digest() == digest) {
                return self.proposal_buffer.put(chain.leader(view).clone(), block.digested());
            }
        }
    }
}

impl Reporter for HedgeWatch {
    type Activity = Activity<Scheme, Digest>;

    fn report(&mut self, activity: Self::Activity) -> Feedback {
        if let Activity::Notarization(notarization) = activity
            && !self.proposal_buffer.has(notarization.proposal.payload)
        {
            let _ = self.lacks.try_send((notarization, (self.clock)())); // The block log fetches it in any case.
        }
        Feedback::Ok
    }
}

impl<R: Receiver<PublicKey = PeerKey>> Receiver for HedgeReceiver<R> {
    type Error = R::Error;
    type PublicKey = PeerKey;

    async fn recv(&mut self) -> Result<Message<PeerKey>, R::Error> {
        loop {
            let (peer, bytes) = self.network.recv().await?;
            let mut asked = self.asked.lock();
            // That peer may be asking this server for the same block, under the same id.
            let is_reply_to = |id: u64| {
                bytes.as_ref().strip_prefix(&id.to_be_bytes()).is_some_and(|rest| rest.first() != Some(&REQUEST))
            };
            if !asked.get(&peer).is_some_and(|(id, _)| is_reply_to(*id)) {
                return Ok((peer, bytes));
            }
            let (_, replies) = asked.remove(&peer).expect("it was just found");
            let _ = replies.send(bytes); // Another peer may have been first.
        }
    }

    fn capacity(&self) -> NonZeroUsize {
        self.network.capacity()
    }
}
