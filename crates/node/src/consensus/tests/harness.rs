//! Up to four real engines, joined by queues in memory. Nobody proposes a block, so they nullify one view after another.

use commonware_actor::{Feedback, Unreliable};
use commonware_consensus::{
    Automaton, CertifiableAutomaton, Relay, Reporter, Reporters, Viewable,
    simplex::{self, elector::RoundRobin, types::Activity},
    types::Epoch,
};
use commonware_cryptography::{Blake3, blake3::Digest};
use commonware_p2p::{BlockedSubscription, Blocker, CheckedSender, LimitedSender, Message, Receiver, Recipients};
use commonware_parallel::Sequential;
use commonware_runtime::{Handle, IoBufs};
use commonware_utils::{
    NZDuration,
    channel::{oneshot, ring},
};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    num::NonZeroUsize,
    sync::Arc,
    time::SystemTime,
};
use tokio::sync::mpsc;
use troth_model::SecretKey;

use crate::{
    Limits, PeerKey, Timing, VoteRecord,
    block::Slot,
    consensus::{
        ConsensusContext, ENGINE_MAILBOX_SIZE, FETCH_RETRY, MAILBOX_SIZE, SMALL_BUFFER_BYTES, Scheme, VIEWS_KEPT,
        VoteTracker,
        double_sign::{
            lease::{Carrying, Lease, Leased},
            vote_record::RecordingSender,
        },
    },
    fixtures::founding,
    settings::millis,
};

const SERVERS: usize = 4;

#[derive(Default)]
pub struct Engines {
    pub trackers: [VoteTracker; SERVERS],
    applications: [IdleApplication; SERVERS],
    channels: [Inboxes; 3],
}

/// What a test changes about one engine.
pub struct Hooks {
    pub silent_through: u64,
    /// Stands for the vote record, and is given the view of each vote.
    pub record: Box<dyn Fn(u64) + Send + Sync>,
    /// Applies only to fetched certificates.
    pub fetch_lease: Arc<Lease>,
}

impl Default for Hooks {
    fn default() -> Self {
        Self { silent_through: 0, record: Box::new(drop), fetch_lease: Arc::new(Lease::new(0)) }
    }
}

impl Engines {
    pub fn start(
        &self,
        runtime: &(impl crate::Engine + commonware_runtime::Storage),
        server: usize,
        hooks: Hooks,
    ) -> Handle<()> {
        let (epoch, key) = (crate::Epoch::first(&founding()), SecretKey::from_seed([server as u8 + 1; 32]));
        let consensus_context = ConsensusContext::new(&epoch, &key, Timing::default(), Limits::default()).unwrap();
        let application = &self.applications[server];
        let config = simplex::Config {
            scheme: consensus_context.scheme.open_above(hooks.silent_through),
            elector: RoundRobin::<Blake3>::default(),
            blocker: application.clone(),
            automaton: application.clone(),
            relay: application.clone(),
            reporter: Reporters::from((self.trackers[server].clone(), application.clone())),
            track_historical_votes: false,
            strategy: Sequential,
            partition: format!("votes-{server}"),
            mailbox_size: ENGINE_MAILBOX_SIZE,
            epoch: Epoch::zero(),
            floor: simplex::Floor::Genesis(Digest([0; 32])),
            replay_buffer: SMALL_BUFFER_BYTES,
            write_buffer: SMALL_BUFFER_BYTES,
            page_cache: consensus_context.pages,
            leader_timeout: millis(50),
            certification_timeout: millis(100),
            timeout_retry: millis(50),
            view_retention: VIEWS_KEPT,
            skip: simplex::SkipPolicy::Disabled,
            fetch_timeout: NZDuration!(millis(200)),
            fetch_retry_delay: FETCH_RETRY,
            forward: simplex::ForwardPolicy::Disabled,
        };
        let [votes, certificates, fetches] = self.channels.each_ref().map(|inboxes| {
            let (inbox, receiver) = mpsc::unbounded_channel();
            inboxes.lock().insert(consensus_context.key.clone(), inbox);
            (Outbox { from: consensus_context.key.clone(), to: Vec::new(), inboxes: inboxes.clone() }, Inbox(receiver))
        });
        let to_voters = RecordingSender::new(votes.0, VoteRecord::Missing, move |vote| {
            vote.inspect(|vote| (hooks.record)(vote.view));
            true
        });
        let fetches = (fetches.0, Leased::new(fetches.1, Carrying::Fetches(SERVERS), hooks.fetch_lease));
        simplex::Engine::new(runtime.child("engine"), config).start((to_voters, votes.1), certificates, fetches)
    }

    pub fn has_nullification(&self, server: usize, view: u64) -> bool {
        self.applications[server].nullified.lock().contains(&view)
    }
}

#[derive(Clone, Default)]
struct IdleApplication {
    nullified: Arc<Mutex<BTreeSet<u64>>>,
}

impl Automaton for IdleApplication {
    type Context = Slot;
    type Digest = Digest;

    async fn propose(&mut self, _: Slot) -> oneshot::Receiver<Digest> {
        oneshot::channel().1
    }

    async fn verify(&mut self, _: Slot, _: Digest) -> oneshot::Receiver<bool> {
        unreachable!("nobody proposes")
    }
}

impl CertifiableAutomaton for IdleApplication {}

impl Relay for IdleApplication {
    type Digest = Digest;
    type PublicKey = PeerKey;
    type Plan = simplex::Plan<PeerKey>;

    fn broadcast(&mut self, _: Digest, _: Self::Plan) -> Feedback {
        unreachable!("nobody proposes")
    }
}

impl Reporter for IdleApplication {
    type Activity = Activity<Scheme, Digest>;

    fn report(&mut self, activity: Self::Activity) -> Feedback {
        if let Activity::Nullification(nullification) = activity {
            self.nullified.lock().insert(nullification.view().get());
        }
        Feedback::Ok
    }
}

impl Blocker for IdleApplication {
    type PublicKey = PeerKey;

    fn block(&mut self, peer: PeerKey) -> Feedback {
        panic!("the engine has banned {peer}, which is honest")
    }

    fn blocked(&mut self) -> BlockedSubscription<PeerKey> {
        ring::channel(NonZeroUsize::MIN).1
    }
}

type Inboxes = Arc<Mutex<BTreeMap<PeerKey, mpsc::UnboundedSender<Message<PeerKey>>>>>;

#[derive(Clone)]
struct Outbox {
    from: PeerKey,
    to: Vec<PeerKey>,
    inboxes: Inboxes,
}

impl LimitedSender for Outbox {
    type PublicKey = PeerKey;
    type Checked<'a> = Self;

    fn check(&mut self, recipients: Recipients<PeerKey>) -> Result<Self, SystemTime> {
        let to = match recipients {
            Recipients::All => self.inboxes.lock().keys().filter(|&peer| *peer != self.from).cloned().collect(),
            Recipients::Some(peers) => peers,
            Recipients::One(peer) => vec![peer],
        };
        Ok(Self { to, ..self.clone() })
    }
}

impl CheckedSender for Outbox {
    type PublicKey = PeerKey;

    fn recipients(&self) -> Vec<PeerKey> {
        self.to.clone()
    }

    fn send(self, message: impl Into<IoBufs> + Send, _: bool) -> Unreliable<Feedback> {
        let (bytes, inboxes) = (message.into().coalesce(), self.inboxes.lock());
        for inbox in self.to.iter().filter_map(|peer| inboxes.get(peer)) {
            let _ = inbox.send((self.from.clone(), bytes.clone())); // That engine may have been stopped.
        }
        Unreliable::new(Feedback::Ok)
    }
}

#[derive(Debug)]
struct Inbox(mpsc::UnboundedReceiver<Message<PeerKey>>);

impl Receiver for Inbox {
    type Error = io::Error;
    type PublicKey = PeerKey;

    async fn recv(&mut self) -> io::Result<Message<PeerKey>> {
        Ok(self.0.recv().await.ok_or(io::ErrorKind::BrokenPipe)?)
    }

    fn capacity(&self) -> NonZeroUsize {
        MAILBOX_SIZE
    }
}
