//! The parts of a server, started together and stopped together.

use commonware_p2p::{Blocker, Provider, Receiver, Sender};
use commonware_runtime::{Clock, Spawner, Supervisor};
use futures::future;
use std::{convert::Infallible, sync::Arc, time::Duration};
use tokio::sync::mpsc;
use troth_database::{Database, State};
use troth_model::{Founding, Header, SecretKey};
use troth_trie::Store;

use crate::{
    Context, Engine, Error, Limits, Links, Machine, PeerKey, Service, Timing,
    consensus::{Log, Seat},
    execution::{self, BlockSize, Executor, Shares, Worker},
    feed::Feed,
    gossip::{Gossip, Unchecked},
    links,
    overload::Notary,
    pending::Pending,
    relay::{Assembly, Relay, Shelf, Stock},
    service::Inbox,
    settings::millis,
    shared_proofs::SharedProofs,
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
    "busy notes",
    "the clock check",
];

/// How long a part that has ended without a reason waits for another to give one.
const REASON_WAIT: Duration = Duration::from_secs(5);

pub struct Server {
    seat: Seat,
    /// The header of `saved`, if that is a snapshot whose block the log may not have yet.
    anchor: Option<Header>,
    timing: Timing,
    limits: Limits,
    database: Database,
    saved: State,
    pending: Pending,
    service: Service,
    inbox: Inbox,
    timekeeper: Timekeeper,
    notary: Notary,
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
        let mut seat = Seat::new(founding, key, timing, limits)?;
        let (database, saved) = Database::open(store, limits.memory_budget())?;
        let pending = Pending::new(limits.pending_bytes, limits.member_bytes_per_s);
        let (service, inbox) = Service::new(
            founding.id(),
            pending.clone(),
            Feed::new(limits.feed_bytes),
            SharedProofs::new(limits.shared_proof_bytes),
        );
        let anchor = database.anchor().map(|(header, certificate)| seat.anchor_at(certificate).map(|()| header));
        let anchor = anchor.transpose()?.filter(|header| header.height == saved.height());
        let timekeeper = Timekeeper::new(founding, seat.number, key, seat.clock_check.clone())?;
        let notary = Notary::new(founding, seat.number, key, service.overload().clone());
        Ok(Self { seat, anchor, timing, limits, database, saved, pending, service, inbox, timekeeper, notary })
    }

    pub fn number(&self) -> u16 {
        self.seat.number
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
        let Self { seat, anchor, timing, limits, database, saved, pending, service, inbox, timekeeper, notary } = self;
        let Inbox { news, wishes, mut failures } = inbox;
        let Links { channels, peers, blocker } = links;
        let (channels, drain) = links::bounded(channels, &seat.chain, &seat.key);
        // Its end closes the receivers, and so ends the parts that read them.
        runtime.child("inbound").spawn(|_| drain);
        let [
            votes,
            certificates,
            missing_certificates,
            outlines,
            missing_blocks,
            (gossip_out, gossip_in),
            inquiries,
            stamps,
            lists,
            busy_notes,
            asks,
            clock_probes,
        ] = channels;
        let started = runtime.current();
        let clock_check = seat.clock_check.clone();

        let (mailbox, jobs) = execution::mailbox();
        let (shelf, own) = Shelf::new(seat.key.clone());
        let (log, marshal) =
            Log::start(&runtime, &seat, mailbox.clone(), peers, blocker.clone(), shelf.clone(), missing_blocks).await?;
        let header = if anchor.is_some() { anchor } else { log.header(saved.height()).await };
        let header = header.filter(|header| header.state == saved.root()).ok_or(Error::Mismatched(saved.height()))?;
        tracing::info!(server = seat.number, height = %header.height, "started");
        service.note_executed(&header);
        clock_check.note_final_block(header.time);
        let check = clock_check.clone().run(runtime.child("clock"), service.clone(), clock_probes);
        let checking = runtime.child("clock_check").spawn(|_| check);
        service.feed().log.get_or_init(|| log.clone());
        let channels = [votes, certificates, missing_certificates, inquiries];
        let [simplex, rejoin, noting] =
            seat.vote(&runtime, &log, mailbox.clone(), service.clone(), blocker, channels).await?;

        let (saving, saver) = execution::saver(database.clone(), millis(timing.save_interval_ms), limits.unsaved_bytes);
        let gossip =
            Gossip { service: service.clone(), pending: pending.clone(), interval: millis(timing.gossip_interval_ms) };
        let block_size = BlockSize::new(limits.block_bytes, millis(timing.leader_timeout_ms), seat.faults);
        let shares = Shares::new(limits.member_work);
        let (unchecked, (checker, heard)) = (Unchecked::default(), mpsc::unbounded_channel());
        let relay = Relay {
            assembly: Assembly::new(
                seat.chain.clone(),
                Stock { pending: pending.clone(), unchecked: unchecked.clone() },
            ),
            pending: pending.clone(),
            witness: seat.witness.clone(),
            executor: mailbox,
            shelf: shelf.clone(),
            own,
        };
        let relaying = runtime.child("relay").spawn(|runtime| relay.run(runtime, [lists, outlines, asks]));
        let (network, hearer) = (seat.chain.network, unchecked.clone());
        let hearing = runtime.child("hearing").spawn(move |runtime| hearer.hear(runtime, network, gossip_in, checker));
        let executor = Executor::new(seat.number, database, header, saved, pending, block_size, shares);
        let (blocks_kept, patience) = (limits.blocks_kept, millis(timing.catch_up_timeout_ms));
        let worker = Worker {
            server: seat.number,
            chain: seat.chain.clone(),
            executor,
            witness: seat.witness.clone(),
            log,
            service,
            saving,
            shelf,
            clock_check,
            started,
            blocks_kept,
            patience,
            stuck_since: None,
        };

        let (teller, timer) = (gossip.clone(), gossip.clone());
        let telling = runtime.child("telling").spawn(|runtime| teller.tell(runtime, news, gossip_out));
        let intake = runtime.child("intake").spawn(|runtime| timer.keep_time(runtime));
        let signing = runtime.child("notary").spawn(|runtime| notary.run(runtime, busy_notes));
        // These four block, so each has a thread to itself and none holds up the engine.
        let thread = |name| runtime.child(name).dedicated();
        let executor = thread("executor").spawn(|runtime| worker.run(runtime, jobs));
        let saver = thread("saver").spawn(|runtime| saver.run(runtime));
        let listening = thread("peers").spawn(|runtime| gossip.listen(runtime, unchecked, heard));
        let stamping = thread("timekeeper").spawn(|runtime| timekeeper.run(runtime, wishes, stamps));

        // A failing executor or saver drops its blocks' acknowledgements, which ends the log before it can say why.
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
            Ok(Err(failure)) = saver => Err(failure),
            Ok(Err(failure)) = executor => Err(failure),
            failure = ended => Err(failure),
        }
    }
}
