//! Keeps a server whose copy has taken over out of the copy's rounds, even if no honest peer can reach it to say so.
//!
//! The engine enters a round only on a certificate for the one before. So it is shown a vote or a certificate for view v
//! only once enough peers have *granted* that. A grant shows the [incarnation](super::incarnations) that the peer holds for this
//! server, and the [fence](super::fence) sees that first. There are two kinds:
//!
//! - Each peer sends one unasked whenever it has saved a newer certificate. If that is for view c, the grant covers views up to
//!   c + 1. It travels beside the peer's own votes in that view, so a healthy chain seldom waits for it.
//! - If a message is still held back after a moment, this server asks for a renewal, with a nonce. The answers cover every
//!   message that came before the question. A peer answers however far behind it is, and whether or not it votes.
//!
//! Either way the original cannot vote after M + 2, which is as far as its copy [stays silent](super::rejoin_check).
//!
//! # Why the original cannot vote after M + 2
//!
//! A lease takes grants from G = min(2f + 1, n - 1 - f) peers, and a copy in doubt finds M a second time, after its
//! peers have saved its incarnation. The granting peers share an honest peer P with those that saved the incarnation.
//! If P's grant shows the incarnation, the fence shuts. So P sent its grant before it saved the incarnation. The
//! original's engine votes in view v only after seeing a certificate for v - 1, or the votes that make one, and there
//! are two cases.
//!
//! 1. A grant by view let one of those messages pass. Then P had journalled a certificate for some c ≥ v - 2 before it
//!    saved the incarnation. Its later answer to the copy shows c or more, so M ≥ v - 2. A peer reads its view before
//!    the incarnation for a grant, and after it for an answer, so no race breaks this order.
//! 2. Grants by nonce let all of them pass. Then every peer's signature in that certificate existed before P saved the
//!    incarnation, and so before the copy's second questions. Step 4 of the argument in `rejoin_check.rs` gives
//!    M ≥ v - 2.
//!
//! P could grant the view of the finalization from which its engine starts, and crash before journalling it. But a
//! quorum had journalled that view's notarization before voting to finalize it, so step 4 covers that too. P's answer
//! at the original's start is also a grant, but may show a certificate for c that P has not synced. So that answer
//! grants only the views up to c, for which the certificate's signatures give case 2.
//!
//! No step uses a clock. The lease only delays or drops messages, as a network may, so it cannot harm the engine's
//! safety. It cannot stop the chain either, because at least G honest peers remain, and each answers a nonce from the
//! moment that it starts. A vouched copy abstains from no view, so its original can still vote in the views that its
//! last grants cover.

use commonware_codec::{Decode, DecodeExt, RangeCfg};
use commonware_consensus::Viewable;
use commonware_p2p::{Message as Received, Receiver, Recipients, Sender};
use commonware_runtime::{Clock, IoBuf};
use commonware_utils::Participant;
use parking_lot::Mutex;
use rand::RngExt;
use std::{
    collections::{BTreeMap, BTreeSet},
    num::NonZeroUsize,
    sync::Arc,
    time::Duration,
};
use tokio::sync::Notify;

use super::{
    incarnations::Incarnations,
    messages::Message,
    vote_tracker::{Certificate, Vote},
};
use crate::{PeerKey, Runtime, consensus::ConsensusContext, runtime::Wal};

/// How long a message waits for the grants that come unasked.
const ASK_AFTER: Duration = Duration::from_millis(100);
const ASK_AGAIN_EVERY: Duration = Duration::from_millis(250);
/// A vote usually follows a certificate within this time, and its sync then serves the grant too.
const VOTE_WAIT: Duration = Duration::from_millis(10);
/// For each peer and channel. The oldest is dropped, as a network might have.
const HELD_MESSAGES_MAX: usize = 64;

#[derive(Debug)]
pub struct Lease {
    /// How many peers must grant. An honest one among them is then among those that saved any incarnation.
    needed: usize,
    grants: Mutex<Grants>,
    has_grown: Notify,
    is_wanted: Notify,
}

#[derive(Debug, Default)]
struct Grants {
    /// The highest certified view that each peer has named, and the highest that enough of them have reached.
    views: BTreeMap<Participant, u64>,
    granted_view: u64,
    /// How many renewals have been asked for, and how many of those were answered by enough peers.
    renewals_asked: u64,
    renewals_granted: u64,
    /// The nonce of the last renewal, and who has answered it.
    nonce: Option<u64>,
    answered: BTreeSet<Participant>,
    /// The highest view of a message that has been held back since that was asked for.
    wanted_view: u64,
}

/// What a message waits for: a grant of its view, or else this renewal.
#[derive(Clone, Copy, Debug)]
struct Ticket {
    view: u64,
    renewal: u64,
}

impl Grants {
    /// Begins a renewal. Once its ticket is covered, so is every message that is held back now.
    fn ask(&mut self, nonce: u64) -> Ticket {
        (self.renewals_asked, self.nonce, self.answered) = (self.renewals_asked + 1, Some(nonce), BTreeSet::new());
        Ticket { view: std::mem::take(&mut self.wanted_view), renewal: self.renewals_asked }
    }

    fn cover(&self, ticket: Ticket) -> bool {
        ticket.view <= self.granted_view.saturating_add(1) || ticket.renewal <= self.renewals_granted
    }
}

impl Lease {
    pub fn new(needed: usize) -> Self {
        let grants = Grants { granted_view: if needed == 0 { u64::MAX } else { 0 }, ..Grants::default() };
        Self { needed, grants: grants.into(), has_grown: Notify::new(), is_wanted: Notify::new() }
    }

    /// Takes in a grant. The caller must already have acted on the incarnation that came with it.
    pub fn hear(&self, peer: Participant, certified_view: u64, nonce: Option<u64>) {
        let grants = &mut *self.grants.lock();
        let before = (grants.granted_view, grants.renewals_granted);
        let view = grants.views.entry(peer).or_default();
        *view = certified_view.max(*view);
        let mut views = Vec::from_iter(grants.views.values().copied());
        views.sort_unstable();
        if let Some(&view) = views.len().checked_sub(self.needed).and_then(|at| views.get(at)) {
            grants.granted_view = view;
        }
        if nonce.is_some() && nonce == grants.nonce {
            grants.answered.insert(peer);
            if grants.answered.len() >= self.needed {
                grants.renewals_granted = grants.renewals_asked;
            }
        }
        if before != (grants.granted_view, grants.renewals_granted) {
            self.has_grown.notify_waiters();
        }
    }

    /// Takes in an answer to this server's questions at its start. The peer may not have synced the certificate that it
    /// shows, so that grants only its own view, whose signers have synced the one before.
    pub fn hear_answer(&self, peer: Participant, certified_view: u64) {
        self.hear(peer, certified_view.saturating_sub(1), None);
    }

    /// Returns once the engine may be shown a certificate for `view` that this server has already.
    pub async fn wait_for(&self, view: u64) {
        if let Some(ticket) = self.ticket(view) {
            self.until_covered(ticket).await;
        }
    }

    /// Asks for a renewal whenever a message has been held back for a moment. It never returns.
    pub async fn renew(&self, mut runtime: impl Runtime, mut to_peers: impl Sender<PublicKey = PeerKey>) {
        loop {
            self.is_wanted.notified().await;
            let view = self.grants.lock().wanted_view;
            runtime.sleep(ASK_AFTER).await;
            let (nonce, ticket) = {
                let grants = &mut *self.grants.lock();
                if grants.cover(Ticket { view, renewal: grants.renewals_asked + 1 }) {
                    continue;
                }
                let nonce = runtime.random();
                (nonce, grants.ask(nonce))
            };
            loop {
                to_peers.send(Recipients::All, Message::Renewal(nonce).encode(), true);
                tokio::select! {
                    biased;
                    () = self.until_covered(ticket) => break,
                    () = runtime.sleep(ASK_AGAIN_EVERY) => {}
                }
            }
        }
    }

    /// Returns `None` if a message for `view` may pass at once.
    fn ticket(&self, view: u64) -> Option<Ticket> {
        let grants = &mut *self.grants.lock();
        let ticket = Ticket { view, renewal: grants.renewals_asked + 1 };
        if grants.cover(ticket) {
            return None;
        }
        grants.wanted_view = view.max(grants.wanted_view);
        self.is_wanted.notify_one();
        Some(ticket)
    }

    async fn until_covered(&self, ticket: Ticket) {
        loop {
            let has_grown = self.has_grown.notified();
            if self.grants.lock().cover(ticket) {
                return;
            }
            has_grown.await;
        }
    }
}

/// A grant for `peer`. The view is read first, so a grant that lacks an incarnation names a view from before that was saved.
pub fn grant(certified_view: u64, incarnations: &Incarnations, peer: Participant, nonce: Option<u64>) -> IoBuf {
    Message::Grant(certified_view, nonce, incarnations.saved(peer)).encode()
}

/// Sends every peer a grant whenever a newer certificate is on this server's disk. It never returns.
pub async fn keep_granting(
    clock: impl Clock,
    wal: Wal,
    consensus_context: &ConsensusContext,
    incarnations: &Incarnations,
    mut to_peers: impl Sender<PublicKey = PeerKey>,
) {
    loop {
        let view =
            consensus_context.vote_tracker.until_certified_after(consensus_context.vote_tracker.durable_view()).await;
        wal.flush_after(clock.sleep(VOTE_WAIT.max(wal.patience()))).await;
        consensus_context.vote_tracker.note_durable(view);
        for (number, peer) in
            (0..).zip(consensus_context.chain.servers.iter()).filter(|&(_, peer)| *peer != consensus_context.key)
        {
            to_peers.send(
                Recipients::One(peer.clone()),
                grant(view, incarnations, Participant::new(number), None),
                true,
            );
        }
    }
}

/// The engine's channels. Those with certificates have the number of servers, which bounds their decoding.
#[derive(Clone, Copy, Debug)]
pub enum Carrying {
    Votes,
    Certificates(usize),
    /// A peer may answer a request for an old certificate with a much newer one.
    Fetches(usize),
}

impl Carrying {
    /// Returns `None` if the engine will find no vote or certificate in the message, since it decodes in the same way.
    fn view_of(self, bytes: IoBuf) -> Option<u64> {
        const RESPONSE_TAG: u8 = 1;
        match self {
            Self::Votes => Some(Vote::decode(bytes).ok()?.view().get()),
            Self::Certificates(servers) => Some(Certificate::decode_cfg(bytes, &servers).ok()?.view().get()),
            Self::Fetches(servers) => {
                let config = ((), (), (RangeCfg::from(..=bytes.len()), ()));
                let (_id, tag, response) = <(u64, u8, Vec<u8>)>::decode_cfg(bytes, &config).ok()?;
                Self::Certificates(servers).view_of(response.into()).filter(|_| tag == RESPONSE_TAG)
            }
        }
    }
}

/// One of the engine's channels, which holds back what the lease does not cover.
#[derive(Debug)]
pub struct Leased<R> {
    network: R,
    carrying: Carrying,
    lease: Arc<Lease>,
    held: Vec<(Ticket, Received<PeerKey>)>,
}

impl<R> Leased<R> {
    pub fn new(network: R, carrying: Carrying, lease: Arc<Lease>) -> Self {
        Self { network, carrying, lease, held: Vec::new() }
    }
}

impl<R: Receiver<PublicKey = PeerKey>> Receiver for Leased<R> {
    type Error = R::Error;
    type PublicKey = PeerKey;

    async fn recv(&mut self) -> Result<Received<PeerKey>, R::Error> {
        loop {
            let has_grown = self.lease.has_grown.notified();
            let covered = {
                let grants = self.lease.grants.lock();
                self.held.iter().position(|&(ticket, _)| grants.cover(ticket))
            };
            if let Some(at) = covered {
                return Ok(self.held.remove(at).1);
            }
            let message = tokio::select! {
                biased;
                () = has_grown, if !self.held.is_empty() => continue,
                message = self.network.recv() => message?,
            };
            let Some(ticket) = self.carrying.view_of(message.1.clone()).and_then(|view| self.lease.ticket(view)) else {
                return Ok(message);
            };
            let from_sender = Vec::from_iter((0..self.held.len()).filter(|&at| self.held[at].1.0 == message.0));
            if from_sender.len() >= HELD_MESSAGES_MAX {
                self.held.remove(from_sender[0]);
            }
            self.held.push((ticket, message));
        }
    }

    fn capacity(&self) -> NonZeroUsize {
        self.network.capacity()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Limits, Timing, fixtures::founding};
    use commonware_codec::Encode;
    use commonware_consensus::{
        simplex::types::{Nullification, Nullify},
        types::{Epoch, Round, View},
    };
    use commonware_cryptography::blake3::Digest;
    use commonware_parallel::Sequential;
    use commonware_utils::iter::NonEmpty;
    use futures::FutureExt;
    use std::{collections::VecDeque, future, io};
    use troth_model::SecretKey;

    #[derive(Debug)]
    struct Arrivals(VecDeque<Received<PeerKey>>);

    impl Receiver for Arrivals {
        type Error = io::Error;
        type PublicKey = PeerKey;

        async fn recv(&mut self) -> io::Result<Received<PeerKey>> {
            let Some(message) = self.0.pop_front() else { return future::pending().await };
            Ok(message)
        }

        fn capacity(&self) -> NonZeroUsize {
            NonZeroUsize::MIN
        }
    }

    fn consensus_context(seed: u8) -> ConsensusContext {
        ConsensusContext::new(
            &crate::Epoch::first(&founding()),
            &SecretKey::from_seed([seed; 32]),
            Timing::default(),
            Limits::default(),
        )
        .unwrap()
    }

    fn message(carrying: Carrying, view: u64) -> Received<PeerKey> {
        let schemes = [1, 2, 3].map(|seed| consensus_context(seed).scheme.open_above(0));
        let round = Round::new(Epoch::zero(), View::new(view));
        let votes = schemes.each_ref().map(|scheme| Nullify::sign::<Digest>(scheme, round).unwrap());
        let whole = Nullification::from_nullifies(&schemes[0], NonEmpty::try_new(votes.iter()).unwrap(), &Sequential);
        let certificate = Certificate::Nullification(whole.unwrap()).encode();
        let bytes = match carrying {
            Carrying::Votes => Vote::Nullify(votes[0].clone()).encode(),
            Carrying::Certificates(_) => certificate,
            Carrying::Fetches(_) => (7u64, 1u8, certificate).encode(),
        };
        (consensus_context(1).key, bytes.into())
    }

    fn channel(carrying: Carrying, views: impl IntoIterator<Item = u64>, needed: usize) -> Leased<Arrivals> {
        let arrivals = Arrivals(views.into_iter().map(|view| message(carrying, view)).collect());
        Leased::new(arrivals, carrying, Arc::new(Lease::new(needed)))
    }

    /// The views of the messages that the engine gets now.
    fn passed(channel: &mut Leased<Arrivals>) -> Vec<u64> {
        let carrying = channel.carrying;
        Vec::from_iter(std::iter::from_fn(|| carrying.view_of(channel.recv().now_or_never()?.unwrap().1)))
    }

    #[test]
    fn no_channel_passes_more_than_one_view_beyond_what_enough_peers_have_granted() {
        for carrying in [Carrying::Votes, Carrying::Certificates(4), Carrying::Fetches(4)] {
            let mut channel = channel(carrying, [12, 11, 1], 2);
            channel.lease.hear(Participant::new(0), u64::MAX, None);
            channel.lease.hear(Participant::new(0), u64::MAX, None);
            assert_eq!(passed(&mut channel), [1]);
            channel.lease.hear(Participant::new(1), 10, None);
            assert_eq!(passed(&mut channel), [11]);
            channel.lease.hear(Participant::new(2), 11, None);
            assert_eq!(passed(&mut channel), [12]);
        }
    }

    #[test]
    fn an_answer_grants_no_view_after_the_certificate_that_a_crash_could_make_its_peer_forget() {
        let mut channel = channel(Carrying::Votes, [11, 10], 1);
        channel.lease.hear_answer(Participant::new(0), 10);
        assert_eq!(passed(&mut channel), [10]);
    }

    #[test]
    fn a_renewal_covers_only_what_came_before_its_question() {
        let mut channel = channel(Carrying::Votes, [50], 2);
        assert_eq!(passed(&mut channel), [0; 0]);
        let lease = channel.lease.clone();
        lease.grants.lock().ask(9);
        channel.network.0.push_back(message(Carrying::Votes, 40));
        for (peer, nonce) in [(0, Some(9)), (0, Some(9)), (1, Some(8)), (2, None)] {
            lease.hear(Participant::new(peer), 0, nonce);
        }
        assert_eq!(passed(&mut channel), [0; 0]);
        lease.hear(Participant::new(1), 0, Some(9));
        assert_eq!(passed(&mut channel), [50]);
    }

    #[test]
    fn only_the_newest_messages_of_a_peer_are_held() {
        let mut channel = channel(Carrying::Votes, 2..100, 1);
        assert_eq!(passed(&mut channel), [0; 0]);
        channel.lease.hear(Participant::new(0), 100, None);
        assert_eq!(passed(&mut channel), Vec::from_iter(100 - HELD_MESSAGES_MAX as u64..100));
    }

    #[test]
    fn a_server_without_peers_needs_no_grant() {
        assert_eq!(passed(&mut channel(Carrying::Votes, [50], 0)), [50]);
    }
}
