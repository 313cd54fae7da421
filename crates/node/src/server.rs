//! The parts of a server, which start and stop together. They start afresh in each epoch, while its state, its mempool, its
//! [`Service`] and its connections live on.

use commonware_p2p::{Blocker, Receiver, Sender, utils::StaticProvider};
use commonware_runtime::{Clock, Spawner, Supervisor};
use futures::future;
use std::{
    convert::Infallible,
    sync::Arc,
    time::{Duration, SystemTime},
};
use tokio::sync::{Mutex, mpsc};
use troth_database::{Database, State};
use troth_model::{EpochConfig, EpochProof, Genesis, Header, Height, Restart, Rules, SecretKey, SignedTransaction};
use troth_trie::Store;

use crate::{
    Anchor, Channel, Context, Engine, Error, Limits, Links, Machine, PeerKey, Service, Timing,
    announcer::{self, Advertised},
    certification::Certifier,
    consensus::{Archives, BlockRequest, ConsensusContext, Handover, Log, ProposalBuffer},
    execution,
    execution::{Executor, Priority, Replica},
    feed::{Feed, Logs},
    gossip::{Batches, Gossip, Pace, Unchecked},
    mempool::{Mempool, backlog_notes::NoteExchange},
    ordering::{BackPressure, Orderer, RestartCall, Terms, Word},
    p2p,
    relay::{Assembly, Relay, SlowAsks, Stock},
    runtime::WallClock,
    service::Inbox,
    settings::millis,
    states::proof_cache::ProofCache,
    timekeeper::{StampRequest, Timekeeper},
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
    epoch: EpochRun,
    saved: State,
    inbox: Inbox,
}

/// All that the parts of one epoch start from, except the saved state. This lives as long as the epoch does, and a state
/// that is held keeps the memory and the disk of all that later blocks replace.
struct EpochRun {
    consensus_context: ConsensusContext,
    key: SecretKey,
    advertised: Advertised,
    restart_call: RestartCall,
    rules: &'static Rules,
    /// The header of the saved state.
    header: Header,
    /// What that state was saved with.
    certificate: Vec<u8>,
    timing: Timing,
    limits: Limits,
    database: Database,
    mempool: Mempool,
    service: Service,
}

/// The queues of a [`Service`], which one epoch after another reads.
struct Queues {
    news: Arc<Mutex<mpsc::Receiver<SignedTransaction>>>,
    wishes: Arc<Mutex<mpsc::Receiver<StampRequest>>>,
}

impl Server {
    /// `store` holds the network's first state, or whatever this server last saved.
    pub fn open(
        founding: &Genesis,
        key: &SecretKey,
        store: Arc<dyn Store>,
        timing: Timing,
        limits: Limits,
    ) -> Result<Self, Error> {
        timing.check()?;
        limits.check()?;
        let (database, saved) = execution::open_database(store, &limits)?;
        check_network(founding, &database, &saved)?;
        let mempool = Mempool::new(limits.pending_bytes, limits.member_bytes_per_s);
        let (service, inbox) = Service::new(
            founding.id(),
            mempool.clone(),
            Feed::new(limits.feed_bytes),
            ProofCache::new(limits.shared_proof_bytes),
        );
        service.status.begin_epoch(0);
        let (header, certificate) =
            (database.header().unwrap_or_else(|| founding.header()), database.certificate().to_vec());
        service.states.epochs.recall(founding, &header, &saved, &certificate)?;
        let epoch = service.states.epochs.newest(founding);
        let rules = epoch.rules()?.unwrap_or(saved.rules());
        let mut consensus_context = ConsensusContext::new(&epoch, key, timing, limits)?;
        if !rules.has_governance {
            // A save raises the store's format, so Troth 0.1.0 refuses the folder. It would take a closing block for damage.
            database.save_checkpoint(database.checkpoint(), &certificate)?;
        }
        if let Some((_, finalization)) =
            database.anchor().filter(|(anchor, _)| anchor.height > consensus_context.chain.base)
        {
            consensus_context.anchor_at(finalization)?;
        }
        if header.height == Height(0) && certificate.is_empty() {
            service.states.offer_first(Anchor::first(founding), saved.clone());
        }
        if let Some(proof) = epoch.proof().filter(|proof| proof.header == header) {
            service.states.note_certified(header.time);
            service.states.publish_to_validators(header.clone(), &proof.certificate, saved.clone());
        }
        let (key, advertised) = (key.clone(), Advertised::default());
        let epoch = EpochRun {
            consensus_context,
            key,
            advertised,
            restart_call: RestartCall::default(),
            rules,
            header,
            certificate,
            timing,
            limits,
            database,
            mempool,
            service,
        };
        Ok(Self { epoch, saved, inbox })
    }

    /// Has it announce these addresses, if the network knows it by others.
    pub fn advertise(&mut self, advertised: Advertised) {
        self.epoch.advertised = advertised;
    }

    /// Has it call for a new history. See [`RestartCall::new`].
    pub fn call_for_restart(&mut self, word: Word, on_end: impl FnOnce() + Send + 'static) {
        self.epoch.restart_call = RestartCall::new(word, on_end);
    }

    /// Its number in the epoch in which it starts.
    pub fn number(&self) -> u16 {
        self.epoch.consensus_context.number
    }

    /// The state that it starts from.
    pub fn saved(&self) -> (&Database, &State) {
        (&self.epoch.database, &self.saved)
    }

    /// It refuses everything until the server is running and has caught up.
    pub fn service(&self) -> Service {
        self.epoch.service.clone()
    }

    /// Runs one epoch after another until some part fails, or until it can take no part in the next, and says why. Ending the
    /// task that runs this is as safe as a crash.
    pub async fn run(
        self,
        runtime: Context<impl Engine, impl Machine>,
        links: Links<
            impl Sender<PublicKey = PeerKey>,
            impl Receiver<PublicKey = PeerKey>,
            impl Blocker<PublicKey = PeerKey>,
        >,
    ) -> Result<Infallible, Error> {
        let Self { mut epoch, mut saved, inbox: Inbox { news, wishes, mut failures } } = self;
        let (news, wishes) = (Arc::new(Mutex::new(news)), Arc::new(Mutex::new(wishes)));
        let (connections, started) = (p2p::Connections::new(links.channels), runtime.current());
        epoch.consensus_context.is_vouched_for = runtime.take_vouching();
        loop {
            let (context, tasks) = runtime.for_epoch(&epoch.consensus_context.epoch);
            let links =
                Links { channels: connections.open(&epoch.service.states.epochs), blocker: links.blocker.clone() };
            let queues = Queues { news: news.clone(), wishes: wishes.clone() };
            // All the epoch's parts descend from this task, and end with it.
            let parts = context.spawn(async move |runtime| {
                let last = epoch.run_parts(saved, runtime, started, links, queues).await?;
                Ok::<_, Error>((epoch, last))
            });
            let (ended, last) = tokio::select! {
                biased;
                failure = runtime.log_failure().wait() => return Err(failure),
                Some(failure) = failures.recv() => return Err(failure.into()),
                ended = parts => ended.map_err(|cause| Error::Failed(format!("the epoch's task ended: {cause}")))??,
            };
            tasks.ended().await;
            (epoch, saved) = (ended.next()?, last);
        }
    }
}

impl EpochRun {
    /// Call it once the last state of this epoch has been saved.
    fn next(self) -> Result<Self, Error> {
        let Self { consensus_context: old, service, mempool, timing, limits, .. } = &self;
        let epoch = service.states.epochs.newest(old.epoch.founding());
        let EpochProof { header, certificate, next } = epoch.proof().expect("an epoch has ended").clone();
        tracing::info!(height = %header.height, epoch = next.number, validators = next.committee.0.len(), rules = next.rules, "an epoch has ended");
        service.feed.set_logs(None);
        if !next.committee.0.contains(&self.key.public()) {
            return Err(Error::Retired(next.number));
        }
        let rules = Rules::of_version(next.rules)?;
        mempool.forget_blocks_after(header.height);
        if let Some(restart) = Restart::by(&header) {
            tracing::warn!("{restart}");
            mempool.keep_only(epoch.history());
        }
        old.clock_check.begin_epoch(&next.committee, header.view);
        let mut consensus_context = ConsensusContext::new(&epoch, &self.key, *timing, *limits)?;
        consensus_context.clock_check = old.clock_check.clone();
        consensus_context.handover =
            Handover { has_crossed: true, has_voted: service.status.has_voted(), ..old.handover.clone() };
        Ok(Self { consensus_context, rules, header, certificate, ..self })
    }

    /// Returns the epoch's last state.
    async fn run_parts(
        &mut self,
        saved: State,
        runtime: Context<impl Engine, impl Machine>,
        started: SystemTime,
        links: Links<
            impl Sender<PublicKey = PeerKey>,
            impl Receiver<PublicKey = PeerKey>,
            impl Blocker<PublicKey = PeerKey>,
        >,
        Queues { news, wishes }: Queues,
    ) -> Result<State, Error> {
        let (own, base) = (saved.server(&self.key.public())?, self.consensus_context.epoch.base());
        self.restart_call.begin_epoch(self.consensus_context.epoch.committee(), base.is_restart());
        for proof in self.service.states.epochs.proofs_after(0).iter().filter(|proof| proof.header.is_restart()) {
            self.restart_call.note_restart(
                proof.header.next_committee,
                proof.header.time,
                crate::runtime::now(&runtime),
            );
        }
        self.consensus_context.is_row_of_this_epoch =
            self.header != base && own.as_ref().is_some_and(|own| own.announced_at >= Some(base.time.int() / 1000));
        self.consensus_context.committed_incarnation = own.and_then(|own| own.announcement.incarnation);
        self.consensus_context.has_fetched_state =
            self.database.anchor().is_some_and(|(anchor, _)| anchor.height > Height(0));
        self.consensus_context.check_clearance(&runtime, &self.service.states.epochs)?;
        let Self { consensus_context, key, timing, limits, .. } = &*self;
        let (timing, limits, epoch) = (*timing, *limits, &consensus_context.epoch);
        let (header, database) = (self.header.clone(), self.database.clone());
        let (mempool, service) = (self.mempool.clone(), self.service.clone());
        let identity = p2p::Identity::new(epoch, consensus_context.number, key)?;
        let timekeeper = Timekeeper::new(
            epoch,
            consensus_context.number,
            key,
            consensus_context.clock_check.clone(),
            service.status.clone(),
        )?;
        let note_exchange = NoteExchange::new(
            epoch,
            consensus_context.number,
            key,
            mempool.clone(),
            service.intake.backlog_notes().clone(),
        );
        let mut certifier = Certifier::new(
            epoch,
            consensus_context.number,
            key,
            service.clone(),
            consensus_context.clock_check.clone(),
        )?;
        let Links { channels, mut blocker } = links;
        let peers = StaticProvider::new(0, (*consensus_context.chain.servers).clone());
        let config = p2p::Config {
            identity,
            chain: &consensus_context.chain,
            routes: consensus_context.routes.clone(),
            status: service.status.clone(),
            bans: blocker.blocked(),
            peer_queue_bytes: limits.peer_queue_bytes,
        };
        let mut channels = p2p::start(runtime.child("p2p"), channels, config);
        let clock_check = consensus_context.clock_check.clone();

        let back_pressure =
            BackPressure::new(consensus_context.number, consensus_context.chain.servers.len(), limits.work_per_s);
        let (orderer, final_blocks) = Orderer::new(
            self.terms(&saved),
            consensus_context.number,
            &limits,
            mempool.clone(),
            certifier.watermark(),
            back_pressure.clone(),
            header.height,
        );
        let (proposal_buffer, own) = ProposalBuffer::new(consensus_context.key.clone());
        let (log, marshal) = Log::start(
            &runtime,
            consensus_context,
            orderer.clone(),
            peers,
            blocker.clone(),
            proposal_buffer.clone(),
            channels.take(Channel::MissingBlocks),
        )
        .await?;
        if header.state != saved.root() || !(header == epoch.base() || log_has(&log, &header, &database).await) {
            return Err(Error::Mismatched(saved.height()));
        }
        // The log has nothing at the height of a snapshot until it has fetched that block, but may have older ones.
        let snapshot = database.anchor().map(|(header, finalization)| Anchor { header, finalization });
        let snapshot = snapshot.filter(|anchor| anchor.header.height > consensus_context.chain.base);
        let anchors = snapshot.into_iter().chain(last_anchor(&log, &header, &saved).await);
        if let Some(proof) = epoch.proof() {
            service.states.offer_anchor(Some(Anchor { header: proof.header.clone(), finalization: Vec::new() }));
        }
        certifier.recall(&self.certificate, anchors.max_by_key(|anchor| anchor.header.height));
        let acknowledged = log.acknowledged().await;
        tracing::info!(server = consensus_context.number, epoch = epoch.number(), height = %header.height, "started");
        service.status.executed_blocks().note_replay_end(log.end_of_run_at_start(header.height.max(acknowledged)));
        service.states.note_executed(&header, &saved);
        service.status.begin_epoch(if header.epoch == epoch.number() { header.view } else { 0 });
        let logged = log.newest_block().await;
        service.status.executed_blocks().note_newest_logged(epoch.number(), logged);
        // It may have signed the headers of blocks whose states it had not saved.
        clock_check.note_final_block(header.time.max(logged.map_or(header.time, |block| block.time)), &runtime);
        let check = clock_check.clone().run(
            runtime.child("clock"),
            service.status.clone(),
            channels.take(Channel::ClockProbes),
        );
        let checking = runtime.child("clock_check").spawn(|_| check);
        let earlier = self.serve_earlier_log(&runtime);
        service.feed.set_logs(Some(Logs { present: log.clone(), base: consensus_context.chain.base, earlier }));
        let voting = [Channel::Votes, Channel::Certificates, Channel::MissingCertificates, Channel::Rejoin]
            .map(|channel| channels.take(channel));
        let [simplex, rejoin, noting] =
            consensus_context.vote(&runtime, &log, orderer.clone(), service.veto_context(), blocker, voting).await?;

        let (saving, savable, checkpointer) = execution::checkpointer(
            database.clone(),
            !self.certificate.is_empty(),
            millis(timing.save_interval_ms),
            limits,
        );
        let gossip = Gossip {
            intake: service.intake.clone(),
            mempool: mempool.clone(),
            interval: millis(timing.gossip_interval_ms),
        };
        let (unchecked, (checker, heard)) = (Unchecked::default(), mpsc::unbounded_channel());
        let relay = Relay {
            assembly: Assembly::new(
                consensus_context.chain.clone(),
                Stock { mempool: mempool.clone(), unchecked: unchecked.clone() },
            ),
            slow_asks: SlowAsks::new(
                consensus_context.chain.servers.len(),
                consensus_context.faults,
                millis(timing.round_timeout_ms) / 2,
            ),
            intake: service.intake.clone(),
            mempool: mempool.clone(),
            orderer: orderer.clone(),
            vote_tracker: consensus_context.vote_tracker.clone(),
            proposal_buffer,
            own,
        };
        let relayed = [Channel::Proposals, Channel::MissingTransactions].map(|channel| channels.take(channel));
        let relaying = runtime.child("relay").spawn(|runtime| relay.run(runtime, relayed));
        let others = consensus_context.chain.servers.iter().filter(|&peer| *peer != consensus_context.key).cloned();
        let clock = runtime.child("pace");
        let pace = Pace::new(move || clock.current(), others, consensus_context.faults);
        let (gossip_out, gossip_in) = channels.take(Channel::Gossip);
        let gossip_in = Batches::new(gossip_out.clone(), gossip_in, pace.clone());
        let (history, hearer) = (consensus_context.chain.history, unchecked.clone());
        let hearing = runtime.child("hearing").spawn(move |runtime| hearer.hear(runtime, history, gossip_in, checker));
        let (to_certifier, executed) = mpsc::channel(1);
        let executor = Executor {
            server: consensus_context.number,
            epoch: epoch.number(),
            final_height: header.height,
            acknowledged,
            is_after_snapshot: database.anchor().is_some_and(|(anchor, _)| anchor == header),
            replica: Replica::new(epoch.founding(), database, header, saved)?,
            orderer,
            mempool,
            log,
            vote_tracker: consensus_context.vote_tracker.clone(),
            service,
            saving,
            certifier: to_certifier,
            clock_check,
            blocks_kept: limits.blocks_kept,
            patience: millis(timing.catch_up_timeout_ms),
            fetch_time: millis(timing.fetch_timeout_ms) * 2 * (consensus_context.faults as u32 + 1),
            dilation: consensus_context.dilation.clone(),
            stuck: None,
            priority: Priority::default(),
            batches: crate::execution::Batches::new(limits.unsaved_bytes),
        };

        let (teller, timer) = (gossip.clone(), gossip.clone());
        let telling = runtime
            .child("telling")
            .spawn(async move |runtime| teller.tell(runtime, pace, &mut *news.lock().await, gossip_out).await);
        let intake = runtime.child("intake").spawn(|runtime| timer.keep_time(runtime));
        let backlog_notes = channels.take(Channel::BacklogNotes);
        let signing = runtime.child("backlog_notes").spawn(|runtime| note_exchange.run(runtime, backlog_notes));
        // These four block, so each has a thread to itself and none holds up the engine.
        let thread = |name| runtime.thread(name);
        let executor = thread("executor").spawn(|runtime| executor.run(runtime, final_blocks));
        let header_signatures = channels.take(Channel::HeaderSignatures);
        let certifier = thread("certifier")
            .spawn(move |runtime| certifier.run(runtime, started, executed, savable, back_pressure, header_signatures));
        let checkpointer = thread("saver").spawn(|runtime| checkpointer.run(runtime));
        let proposes_soon = proposes_soon(consensus_context, gossip.mempool.clone(), runtime.child("proposals"));
        let listening = thread("gossip").spawn(|runtime| gossip.listen(runtime, unchecked, heard, proposes_soon));
        // Half of the mesh's messages are for the timekeeper. It takes less time over one than waking another thread does.
        let stamps = channels.take(Channel::Stamps);
        let stamping = runtime
            .child("timekeeper")
            .spawn(async move |runtime| timekeeper.run(runtime, &mut *wishes.lock().await, stamps).await);
        self.announce(&runtime);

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
            Ok(Err(failure)) = checkpointer => Err(failure),
            Ok(Err(failure)) = executor => Err(failure),
            Some(ending) = async { certifier.await.ok()?.transpose() } => ending,
            failure = ended => Err(failure),
        }
    }

    fn terms(&self, saved: &State) -> Terms {
        let epoch = &self.consensus_context.epoch;
        let is_upgradable =
            || epoch.committee().0.len() <= EpochConfig::SERVERS_MAX && saved.catalogue().upgraded().is_some();
        let can_close = !self.rules.has_governance && is_upgradable();
        if !self.rules.has_governance && !can_close {
            tracing::warn!(
                "this network stays under rules 1, since its schema or its committee is too large to upgrade"
            );
        }
        Terms {
            rules: self.rules,
            later_epoch: Some(epoch.clone()).filter(|epoch| epoch.number() > 0),
            can_close,
            can_restart: self.rules.names_histories && epoch.committee().0.len() <= EpochConfig::SERVERS_MAX,
            restart_call: self.restart_call.clone(),
        }
    }

    /// Lets followers read the blocks of the epoch before, if this server was a validator in it.
    fn serve_earlier_log(&self, runtime: &Context<impl Engine, impl Machine>) -> mpsc::Sender<BlockRequest> {
        let ((sender, requests), epoch) = (mpsc::channel(1), &self.consensus_context.epoch);
        let earlier =
            epoch.number().checked_sub(1).and_then(|number| self.service.states.epochs.get(epoch.founding(), number));
        if let Some(consensus_context) =
            earlier.and_then(|epoch| ConsensusContext::new(&epoch, &self.key, self.timing, self.limits).ok())
        {
            let (last, layout) = (self.consensus_context.chain.base, consensus_context.log_layout());
            runtime.child("earlier_log").spawn(async move |runtime| match Archives::open(&runtime, &layout).await {
                Ok(archives) => archives.serve(last, requests).await,
                Err(failure) => tracing::warn!("the blocks of the epoch before cannot be served: {failure}"),
            });
        }
        sender
    }

    fn announce(&self, runtime: &Context<impl Engine, impl Machine>) {
        let (machine, status) = (runtime.child("takeover"), self.service.status.clone());
        // Until it has voted, an earlier folder may not have heard of its incarnation.
        let incarnation = move || machine.known_incarnation().filter(|_| status.has_voted());
        let (service, key, advertised) = (self.service.clone(), self.key.clone(), self.advertised.clone());
        let is_fence_shut = self.consensus_context.handover.is_fence_shut.clone();
        // An open fence is locked while a vote goes to the disk.
        let is_replaced = move || is_fence_shut.try_lock().is_some_and(|is_shut| *is_shut);
        runtime
            .child("announcer")
            .spawn(|clock| announcer::run(service, key, advertised, incarnation, is_replaced, clock));
    }
}

/// Returns a function that says whether this server leads the open round or the one after it, and the next block is nearly due.
fn proposes_soon<C: WallClock>(
    consensus_context: &ConsensusContext,
    mempool: Mempool,
    clock: C,
) -> impl Fn() -> bool + use<C> {
    let vote_tracker = consensus_context.vote_tracker.clone();
    let (chain, clock_check) = (consensus_context.chain.clone(), consensus_context.clock_check.clone());
    let number = usize::from(consensus_context.number);
    // Gossip is looked at once in each of its intervals, and checking it takes less than another.
    let quiet = millis(consensus_context.timing.block_interval_ms)
        .saturating_sub(2 * millis(consensus_context.timing.gossip_interval_ms));
    move || {
        let open_view = vote_tracker.certified_view() + 1;
        [open_view, open_view + 1].into_iter().any(|view| chain.leader_number(view) == number)
            && clock_check.agreed_time(&clock).is_none_or(|now| now >= mempool.final_time().after(quiet))
    }
}

/// Fails if the saved state is another network's. A first state has no header, but the founding names its root.
pub fn check_network(founding: &Genesis, database: &Database, saved: &State) -> Result<(), Error> {
    let first = founding.header();
    let is_own = database.header().map_or(saved.root() == first.state, |header| header.network == first.network);
    if is_own { Ok(()) } else { Err(Error::OtherNetwork) }
}

/// Whether the saved state, whose header this is, belongs with the block log.
async fn log_has(log: &Log, header: &Header, database: &Database) -> bool {
    // The log may not have fetched the block of a snapshot yet.
    let is_starting_point = database.anchor().is_some_and(|(anchor, _)| anchor == *header);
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
