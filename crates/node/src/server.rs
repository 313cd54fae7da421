//! The parts of a server, started together and stopped together.

use commonware_p2p::{Blocker, Provider, Receiver, Sender};
use commonware_runtime::{Clock, Spawner, Supervisor};
use futures::future;
use std::{convert::Infallible, sync::Arc, time::Duration};
use tokio::sync::mpsc;
use troth_database::{Database, State};
use troth_model::{Founding, Header, Height, SecretKey};
use troth_trie::Store;

use crate::{
    Anchor, Channel, Context, Engine, Error, Limits, Links, Machine, PeerKey, Service, Timing,
    certification::Certifier,
    consensus::{ConsensusContext, Log, ProposalBuffer},
    execution,
    execution::{Executor, Priority, Replica},
    feed::Feed,
    gossip::{Batches, Gossip, Pace, Unchecked},
    mempool::{Mempool, backlog_notes::NoteExchange},
    ordering::{BackPressure, Orderer},
    p2p,
    relay::{Assembly, Relay, SlowAsks, Stock},
    service::Inbox,
    settings::millis,
    states::proof_cache::ProofCache,
    timekeeper::Timekeeper,
};

const PARTS: [&str; 12] = [
    "voting",
    "rejoining",
    "the saving of peers' votes",
    "the block log",
    "gossip out",
    "gossip in",
    "the checking of gossip",
    "the intake's clock",
    "the timekeeper",
    "the relay",
    "backlog notes",
    "the clock check",
];

/// How long a part that has ended without a reason waits for another to give one.
const REASON_WAIT: Duration = Duration::from_secs(5);

/// How far below its saved state a server looks for a block with a finalization of its own. Nearly every block has one.
const ANCHOR_DEPTH_MAX: usize = 256;

pub struct Server {
    founding: Founding,
    seat: ConsensusContext,
    identity: p2p::Identity,
    /// The header of `saved`.
    header: Header,
    timing: Timing,
    limits: Limits,
    database: Database,
    saved: State,
    mempool: Mempool,
    service: Service,
    inbox: Inbox,
    timekeeper: Timekeeper,
    note_exchange: NoteExchange,
    certifier: Certifier,
}

impl Server {
    /// `store` holds the network's first state, or whatever this server last saved.
    pub fn open(
        founding: &Founding,
        key: &SecretKey,
        store: Arc<dyn Store>,
        timing: Timing,
        limits: Limits,
    ) -> Result<Self, Error> {
        timing.check()?;
        limits.check()?;
        let mut seat = ConsensusContext::new(founding, key, timing, limits)?;
        let (database, saved) = Database::open(store, limits.memory_budget())?;
        check_network(founding, &database, &saved)?;
        let mempool = Mempool::new(limits.pending_bytes, limits.member_bytes_per_s);
        let (service, inbox) = Service::new(
            founding.id(),
            mempool.clone(),
            Feed::new(limits.feed_bytes),
            ProofCache::new(limits.shared_proof_bytes),
        );
        service.status.note_silent_through(u64::MAX);
        service.status.note_yet_to_vote(true);
        match database.anchor() {
            Some((header, _)) if header.height == Height(0) => seat.has_fetched_first_state = true,
            Some((_, finalization)) => seat.anchor_at(finalization)?,
            None => {}
        }
        let header = database.header().unwrap_or_else(|| founding.header());
        if header.height == Height(0) && database.certificate().is_empty() {
            service.states.offer_first(Anchor::first(founding), saved.clone());
        }
        let timekeeper = Timekeeper::new(founding, seat.number, key, seat.clock_check.clone(), service.status.clone())?;
        let note_exchange =
            NoteExchange::new(founding, seat.number, key, mempool.clone(), service.intake.backlog_notes().clone());
        let certifier = Certifier::new(founding, seat.number, key, service.clone(), seat.clock_check.clone())?;
        Ok(Self {
            founding: founding.clone(),
            identity: p2p::Identity::new(founding, seat.number, key)?,
            seat,
            header,
            timing,
            limits,
            database,
            saved,
            mempool,
            service,
            inbox,
            timekeeper,
            note_exchange,
            certifier,
        })
    }

    pub fn number(&self) -> u16 {
        self.seat.number
    }

    /// The state that it starts from.
    pub fn saved(&self) -> (&Database, &State) {
        (&self.database, &self.saved)
    }

    /// It refuses everything until the server is running and has caught up.
    pub fn service(&self) -> Service {
        self.service.clone()
    }

    /// Runs until some part fails, and says why. Ending the task that runs this is as safe as a crash.
    pub async fn run(
        self,
        runtime: Context<impl Engine, impl Machine>,
        links: Links<
            impl Sender<PublicKey = PeerKey>,
            impl Receiver<PublicKey = PeerKey>,
            impl Provider<PublicKey = PeerKey>,
            impl Blocker<PublicKey = PeerKey>,
        >,
    ) -> Result<Infallible, Error> {
        let log_failure = runtime.log_failure().clone();
        tokio::select! {
            biased;
            failure = log_failure.wait() => Err(failure),
            ended = self.run_parts(runtime, links) => ended,
        }
    }

    async fn run_parts(
        self,
        runtime: Context<impl Engine, impl Machine>,
        links: Links<
            impl Sender<PublicKey = PeerKey>,
            impl Receiver<PublicKey = PeerKey>,
            impl Provider<PublicKey = PeerKey>,
            impl Blocker<PublicKey = PeerKey>,
        >,
    ) -> Result<Infallible, Error> {
        let Self {
            founding,
            seat,
            identity,
            header,
            timing,
            limits,
            database,
            saved,
            mempool,
            service,
            inbox,
            timekeeper,
            note_exchange,
            mut certifier,
        } = self;
        let Inbox { news, wishes, mut failures } = inbox;
        let Links { channels, peers, mut blocker } = links;
        let config = p2p::Config {
            identity,
            chain: &seat.chain,
            routes: seat.routes.clone(),
            status: service.status.clone(),
            bans: blocker.blocked(),
            peer_queue_bytes: limits.peer_queue_bytes,
        };
        let mut channels = p2p::start(runtime.child("p2p"), channels, config);
        let started = runtime.current();
        let clock_check = seat.clock_check.clone();

        let back_pressure = BackPressure::new(seat.number, seat.chain.servers.len(), limits.work_per_s);
        let (orderer, final_blocks) = Orderer::new(
            database.rules(),
            seat.number,
            &limits,
            mempool.clone(),
            certifier.watermark(),
            back_pressure.clone(),
            header.height,
        );
        let (proposal_buffer, own) = ProposalBuffer::new(seat.key.clone());
        let (log, marshal) = Log::start(
            &runtime,
            &seat,
            orderer.clone(),
            peers,
            blocker.clone(),
            proposal_buffer.clone(),
            channels.take(Channel::MissingBlocks),
        )
        .await?;
        if header.state != saved.root() || !log_has(&log, &header, &database).await {
            return Err(Error::Mismatched(saved.height()));
        }
        // The log has nothing at the height of a snapshot until it has fetched that block, but may have older ones.
        let snapshot = database.anchor().map(|(header, finalization)| Anchor { header, finalization });
        let snapshot = snapshot.filter(|anchor| anchor.header.height > Height(0));
        let anchors = snapshot.into_iter().chain(last_anchor(&log, &header, &saved).await);
        certifier.recall(database.certificate(), anchors.max_by_key(|anchor| anchor.header.height));
        let acknowledged = log.acknowledged().await;
        tracing::info!(server = seat.number, height = %header.height, "started");
        service.status.executed_blocks().note_replay_end(log.end_of_run_at_start(header.height.max(acknowledged)));
        service.states.note_executed(&header, &saved);
        // It may have signed the headers of blocks whose states it had not saved.
        clock_check.note_final_block(header.time.max(log.newest_date().await.unwrap_or(header.time)), &runtime);
        let check = clock_check.clone().run(
            runtime.child("clock"),
            service.status.clone(),
            channels.take(Channel::ClockProbes),
        );
        let checking = runtime.child("clock_check").spawn(|_| check);
        service.feed.log.get_or_init(|| log.clone());
        let voting = [Channel::Votes, Channel::Certificates, Channel::MissingCertificates, Channel::Rejoin]
            .map(|channel| channels.take(channel));
        let [simplex, rejoin, noting] =
            seat.vote(&runtime, &log, orderer.clone(), service.status.clone(), blocker, voting).await?;

        let (saving, savable, checkpointer) =
            execution::checkpointer(database.clone(), millis(timing.save_interval_ms), limits);
        let gossip = Gossip {
            intake: service.intake.clone(),
            mempool: mempool.clone(),
            interval: millis(timing.gossip_interval_ms),
        };
        let (unchecked, (checker, heard)) = (Unchecked::default(), mpsc::unbounded_channel());
        let relay = Relay {
            assembly: Assembly::new(
                seat.chain.clone(),
                Stock { mempool: mempool.clone(), unchecked: unchecked.clone() },
            ),
            slow_asks: SlowAsks::new(seat.chain.servers.len(), seat.faults, millis(timing.round_timeout_ms) / 2),
            intake: service.intake.clone(),
            mempool: mempool.clone(),
            orderer: orderer.clone(),
            vote_tracker: seat.vote_tracker.clone(),
            proposal_buffer,
            own,
        };
        let relayed = [Channel::Proposals, Channel::MissingTransactions].map(|channel| channels.take(channel));
        let relaying = runtime.child("relay").spawn(|runtime| relay.run(runtime, relayed));
        let others = seat.chain.servers.iter().filter(|&peer| *peer != seat.key).cloned();
        let clock = runtime.child("pace");
        let pace = Pace::new(move || clock.current(), others, seat.faults);
        let (gossip_out, gossip_in) = channels.take(Channel::Gossip);
        let gossip_in = Batches::new(gossip_out.clone(), gossip_in, pace.clone());
        let (network, hearer) = (seat.chain.network, unchecked.clone());
        let hearing = runtime.child("hearing").spawn(move |runtime| hearer.hear(runtime, network, gossip_in, checker));
        let (to_certifier, executed) = mpsc::channel(1);
        let executor = Executor {
            server: seat.number,
            final_height: header.height,
            acknowledged,
            is_after_snapshot: database.anchor().is_some_and(|(anchor, _)| anchor == header),
            replica: Replica::new(&founding, database, header, saved)?,
            orderer,
            mempool,
            log,
            vote_tracker: seat.vote_tracker.clone(),
            service,
            saving,
            certifier: to_certifier,
            clock_check,
            blocks_kept: limits.blocks_kept,
            patience: millis(timing.catch_up_timeout_ms),
            fetch_time: millis(timing.fetch_timeout_ms) * 2 * (seat.faults as u32 + 1),
            dilation: seat.dilation.clone(),
            stuck: None,
            priority: Priority::default(),
            revoked: Default::default(),
        };

        let (teller, timer) = (gossip.clone(), gossip.clone());
        let telling = runtime.child("telling").spawn(|runtime| teller.tell(runtime, pace, news, gossip_out));
        let intake = runtime.child("intake").spawn(|runtime| timer.keep_time(runtime));
        let backlog_notes = channels.take(Channel::BacklogNotes);
        let signing = runtime.child("backlog_notes").spawn(|runtime| note_exchange.run(runtime, backlog_notes));
        // These five block, so each has a thread to itself and none holds up the engine.
        let thread = |name| runtime.child(name).dedicated();
        let executor = thread("executor").spawn(|runtime| executor.run(runtime, final_blocks));
        let header_signatures = channels.take(Channel::HeaderSignatures);
        let certifier = thread("certifier")
            .spawn(move |runtime| certifier.run(runtime, started, executed, savable, back_pressure, header_signatures));
        let checkpointer = thread("saver").spawn(|runtime| checkpointer.run(runtime));
        let leads_soon = leads_soon(&seat);
        let listening = thread("peers").spawn(|runtime| gossip.listen(runtime, unchecked, heard, leads_soon));
        let stamps = channels.take(Channel::Stamps);
        let stamping = thread("timekeeper").spawn(|runtime| timekeeper.run(runtime, wishes, stamps));

        // A failing executor or checkpointer drops its blocks' acknowledgements, which ends the log before it can say why.
        let ended = async {
            let (_, part, _) = future::select_all([
                simplex, rejoin, noting, marshal, telling, hearing, listening, intake, stamping, relaying, signing,
                checking,
            ])
            .await;
            runtime.sleep(REASON_WAIT).await;
            Error::Failed(format!("{} ended", PARTS[part]))
        };
        tokio::select! {
            biased;
            Some(failure) = failures.recv() => Err(failure.into()),
            Ok(Err(failure)) = checkpointer => Err(failure),
            Ok(Err(failure)) = executor => Err(failure),
            Ok(Err(failure)) = certifier => Err(failure),
            failure = ended => Err(failure),
        }
    }
}

/// Returns a function that says whether this server leads the open round or the one after it.
fn leads_soon(seat: &ConsensusContext) -> impl Fn() -> bool + use<> {
    let vote_tracker = seat.vote_tracker.clone();
    let chain = seat.chain.clone();
    let number = usize::from(seat.number);
    move || {
        let open_view = vote_tracker.certified_view() + 1;
        [open_view, open_view + 1].into_iter().any(|view| chain.leader_number(view) == number)
    }
}

/// Fails if the saved state is another network's. A first state has no header, but the founding names its root.
pub fn check_network(founding: &Founding, database: &Database, saved: &State) -> Result<(), Error> {
    let first = founding.header();
    let is_own = database.header().map_or(saved.root() == first.state, |header| header.network == first.network);
    if is_own { Ok(()) } else { Err(Error::OtherNetwork) }
}

/// Whether the saved state, whose header this is, belongs with the block log.
async fn log_has(log: &Log, header: &Header, database: &Database) -> bool {
    // The first header names no block, and the log may not have fetched that of a snapshot yet.
    let is_starting_point =
        header.height == Height(0) || database.anchor().is_some_and(|(anchor, _)| anchor == *header);
    is_starting_point || log.block(header.height).await.is_some_and(|block| block.inner().head().hash() == header.block)
}

/// The newest anchor at or below the saved state, whose header this is.
async fn last_anchor(log: &Log, header: &Header, saved: &State) -> Option<Anchor> {
    for height in (1..=header.height.0).rev().take(ANCHOR_DEPTH_MAX).map(Height) {
        if let Some(finalization) = log.finalization(height).await {
            // Damage to the state is dealt with when execution or a query meets it.
            let header = if height == header.height { header.clone() } else { saved.past_header(height).ok()?? };
            return Some(Anchor { header, finalization });
        }
    }
    None
}
