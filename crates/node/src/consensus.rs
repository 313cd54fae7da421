//! The engine's wiring. `simplex` agrees on blocks; `marshal` logs them, fetches the missing ones, and
//! delivers the final ones in order.

mod application;
mod double_sign;
mod log;
mod pacemaker;
#[cfg(test)]
mod tests;

pub use double_sign::{
    handover::Handover,
    incarnations::{incarnation_at, incarnation_of_candidate},
    vote_tracker::VoteTracker,
};
#[cfg(test)]
pub use log::deliveries::Deliveries;
pub use log::{
    Log, UNSAVED_BLOCKS_MAX,
    archives::{Archives, BlockRequest, LogLayout},
    deliveries::{UNACKNOWLEDGED_BLOCKS_MAX, has_room_for_batch},
    proposal_buffer::{Own, ProposalBuffer},
    section::file_header,
};

use double_sign::vote_tracker::Signed;

use commonware_codec::{Decode, DecodeExt};
use commonware_consensus::{
    Reporters,
    marshal::standard::Deferred,
    simplex::{self, elector::RoundRobin},
    types::{self, FixedEpocher, ViewDelta},
};
use commonware_cryptography::{Blake3, Digested, Digestible, certificate::Verifier, ed25519::PrivateKey};
use commonware_p2p::{Blocker, Receiver, Sender};
use commonware_parallel::Sequential;
use commonware_runtime::{
    Clock, Handle, Spawner, Supervisor,
    buffer::paged::{CacheRef, page_size},
};
use commonware_utils::{NZDuration, NZU64, NZUsize, Participant};
use std::{
    num::{NonZeroU64, NonZeroUsize},
    sync::Arc,
    time::Duration,
};
use tokio::sync::oneshot;
use troth_model::{Malformed, SecretKey};
use troth_trie::StoreError;

use crate::{
    Clearance, Context, Engine, Epoch, Epochs, Error, Limits, Machine, PeerKey, Timing, VoteRecord,
    block::{Block, Chain},
    clock_check::ClockCheck,
    ordering::Orderer,
    routes::Routes,
    runtime::{Dilation, WallClock},
    settings::millis,
    veto_context::VetoContext,
};
use application::Application;
use double_sign::{
    fence::Fence,
    handover::is_incarnation_lost,
    incarnations::{IncarnationKey, Incarnations},
    lease::{Carrying, Lease, Leased},
    loopback::Loopback,
    promises::Promises,
    recovery_votes::RecoveryVotes,
    rejoin::Rejoin,
    rejoin_check::{Decision, RejoinCheck, view_of},
    restart_rule::RestartRule,
    veto_keeper::VetoKeeper,
    vote_record::RecordingSender,
    vote_store::VoteStore,
    vote_tracker::Finalization,
};
use pacemaker::{
    leader_reputation::LeaderReputation, leader_skip::LeaderSkip, pause::PausingSender, timeouts::Timeouts,
};

pub type Scheme = double_sign::guard::GuardedScheme;

const JOURNAL: &str = "votes-epoch-0";
const INCARNATIONS: &str = "takeovers";
const MAILBOX_SIZE: NonZeroUsize = NZUsize!(1024);
/// The engine waits for the disk before each vote, and skips to the newest finalization only once its mailbox is full.
/// With a long one, a server whose disk is slow would stay hundreds of rounds behind.
const ENGINE_MAILBOX_SIZE: NonZeroUsize = NZUsize!(8);
const SMALL_BUFFER_BYTES: NonZeroUsize = NZUsize!(64 << 10);
const LARGE_BUFFER_BYTES: NonZeroUsize = NZUsize!(1 << 20);
const FETCH_RETRY: Duration = Duration::from_millis(100);
/// How long votes and abandoned blocks are kept for peers that lag.
const VIEWS_KEPT: ViewDelta = ViewDelta::new(16);
/// The rounds up to this one have no block, so the only vote in them is to give them up. Earlier releases rely on that, since
/// they take a folder without a record for a new one until a round has ended.
const EMPTY_VIEWS: u64 = 2;

/// One server's seat in one committee: all that the engine's parts are told.
#[derive(Clone)]
pub struct ConsensusContext {
    pub number: u16,
    pub key: PeerKey,
    pub epoch: Epoch,
    pub handover: Handover,
    /// The incarnation in this server's row of `troth_servers`, in the state that it starts from.
    pub committed_incarnation: Option<u64>,
    /// Whether that row may have changed since the epoch began. A folder that enters the epoch then finds an older one.
    pub is_row_of_this_epoch: bool,
    /// Whether the epoch's start has used up an operator's word.
    pub is_vouched_for: bool,
    /// Whether its state began from a snapshot, in whichever epoch. It may then have lost a log of this one.
    pub has_fetched_state: bool,
    pub chain: Chain,
    pub vote_tracker: VoteTracker,
    pub clock_check: ClockCheck,
    pub routes: Routes,
    scheme: Scheme,
    pub faults: usize,
    incarnation_key: IncarnationKey,
    first_block: Digested<Block>,
    /// Where the log or the engine starts, if not at the first block.
    anchor: Option<Finalization>,
    /// Whether it began the epoch with a clearance that holds there.
    has_clearance: bool,
    epochs: FixedEpocher,
    pages: CacheRef,
    pub timing: Timing,
    /// Of the clock by which the engine times its rounds and its fetches.
    pub dilation: Dilation,
    blocks_per_file: NonZeroU64,
}

/// The same key, as the engine holds it.
pub fn signer(key: &SecretKey) -> PrivateKey {
    PrivateKey::decode(key.seed().to_vec()).expect("any 32 bytes are a key")
}

impl ConsensusContext {
    pub fn new(epoch: &Epoch, key: &SecretKey, timing: Timing, limits: Limits) -> Result<Self, Error> {
        let (chain, committee) = (epoch.chain()?, epoch.committee());
        let outsider = || Error::Outsider(key.public());
        let number = committee.0.iter().position(|&member| member == key.public()).ok_or_else(outsider)?;
        let keys = simplex::scheme::ed25519::Scheme::signer(&epoch.namespace(), (*chain.servers).clone(), signer(key));
        Ok(Self {
            number: number as u16,
            key: chain.servers[number].clone(),
            scheme: Scheme::new(keys.ok_or_else(outsider)?),
            epoch: epoch.clone(),
            handover: Handover::default(),
            committed_incarnation: None,
            is_row_of_this_epoch: false,
            is_vouched_for: false,
            has_fetched_state: false,
            faults: committee.faults(),
            incarnation_key: IncarnationKey::new(epoch.founding(), key),
            anchor: None,
            has_clearance: false,
            vote_tracker: VoteTracker::default(),
            clock_check: ClockCheck::new(committee),
            routes: Routes::new(number, chain.servers.len(), committee.faults()),
            first_block: Block::checked(&chain, epoch.first_head(), Vec::new())
                .expect("it is the epoch's own")
                .digested(),
            // Execution ends an epoch, and the engine is never told.
            epochs: FixedEpocher::new(NZU64!(1 << 62)),
            pages: page_cache(),
            chain,
            timing,
            dilation: Dilation::default(),
            blocks_per_file: limits.blocks_per_file,
        })
    }

    /// Starts the log from the block that `finalization` finalises, unless it is past that already.
    pub fn anchor_at(&mut self, finalization: Vec<u8>) -> Result<(), StoreError> {
        let anchor = Finalization::decode_cfg(finalization, &self.scheme.certificate_codec_config());
        self.anchor = Some(anchor.map_err(|_| Malformed("finalization of a snapshot"))?);
        Ok(())
    }

    /// Finds out whether this server begins the epoch as a suspect, and erases a clearance that does not hold in it.
    pub fn check_clearance(
        &mut self,
        runtime: &Context<impl Engine, impl Machine>,
        epochs: &Epochs,
    ) -> Result<(), Error> {
        let clearance = runtime.machine().clearance();
        self.has_clearance = clearance.is_some_and(|clearance| clearance.holds_in(epochs));
        if !self.has_clearance {
            self.clock_check.note_rejoined_at(u64::MAX);
            (clearance.is_none() || runtime.set_clearance(None)).then_some(()).ok_or_else(unrecorded)?;
        }
        Ok(())
    }

    /// Catches up, finds out in which rounds it may have voted already, and then takes part in the rest.
    pub async fn vote(
        &self,
        runtime: &Context<impl Engine, impl Machine>,
        log: &Log,
        orderer: Orderer,
        veto_context: VetoContext,
        blocker: impl Blocker<PublicKey = PeerKey>,
        [votes, certificates, missing, inquiries]: [(impl Sender<PublicKey = PeerKey>, impl Receiver<PublicKey = PeerKey>);
            4],
    ) -> Result<[Handle<()>; 3], Error> {
        let (vote_tracker, status) = (self.vote_tracker.clone(), veto_context.status.clone());
        let veto = VetoKeeper::open(runtime.child("veto"), self.partition("veto"), &self.epoch, veto_context).await;
        let journal = runtime.child("journal").behind(log.wal());
        vote_tracker.read_journal(&journal, &self.partition(JOURNAL), &self.scheme, self.pages.clone()).await?;
        let is_second_history = runtime.allows_second_history() && self.has_clearance;
        let is_shut = self.handover.is_fence_shut.clone();
        let fence = Arc::new(Fence::new(runtime.child("recorder"), status.clone(), self.clock_check.clone(), is_shut));
        if !self.is_vouched_for && !is_second_history {
            self.enter_epoch(runtime, &fence)?;
        }
        // The word for a second history has erased the record, so the disk must not pass for whole once that word has lapsed.
        let has_word_lapsed = runtime.allows_second_history() && !is_second_history;
        let mut record = if has_word_lapsed { VoteRecord::Doubtful } else { runtime.vote_record() };
        let (servers, log_failure) = (self.chain.servers.len(), runtime.log_failure().clone());
        let rule = RestartRule::new(self.number, servers, self.faults, runtime.liars_max());
        let (consensus_context, machine, mut to_peers) =
            (self.clone(), runtime.child("reminders"), inquiries.0.clone());
        let remind = move |held: &Incarnations| {
            double_sign::rejoin::remind(&consensus_context, machine.known_incarnation(), held, &mut to_peers)
        };
        let (incarnations, saving) = Incarnations::open(
            runtime.child("takeovers"),
            self.partition_of(self.epoch.committee_since(), INCARNATIONS),
            servers,
            log_failure,
            remind,
        )
        .await?;
        // An operator's word covers the journal, which may be newer than the record. An incarnation from before its last vote is
        // then this folder's own past. A failure to record that stops the server.
        let is_vouched_for = self.is_vouched_for && !is_second_history;
        let vouched_vote =
            vote_tracker.last_votes_of(Participant::new(self.number.into())).3.filter(|_| is_vouched_for);
        if let Some(vote) = &vouched_vote {
            runtime.record_incarnation(incarnation_at(
                self.epoch.views_before() + vote.step().view,
                runtime.known_incarnation(),
            ));
        }
        let (incarnation, promised_view) = (runtime.known_incarnation(), runtime.last_promise().view);
        let mut rejoin_check =
            RejoinCheck::new(self, &vote_tracker, record, incarnation, promised_view, rule, runtime.current());
        if let VoteRecord::Last(vote) = runtime.machine().vote_record() {
            rejoin_check.note_recorded_view(vote.view);
        }
        if let Some(vote) = vouched_vote {
            rejoin_check.note_vouching(vote.step().view);
        }
        if is_second_history {
            let validators = (0..).zip(self.epoch.committee().0.iter().copied());
            let awaited = (runtime.machine().left_out())
                .map(|lost| validators.filter(|(number, key)| *number != self.number && !lost.contains(key)).collect());
            rejoin_check.allow_second_history(runtime.current(), runtime.wall_time(), awaited);
        }
        if self.committed_incarnation.is_some_and(|committed| rejoin_check.read_incarnation(committed)) {
            runtime.record_doubt().then_some(()).ok_or_else(unrecorded)?;
            record = VoteRecord::Doubtful;
        }
        if status.executed_view().max(orderer.logged_view()) > view_of(rejoin_check.finalized()) {
            rejoin_check.recall(log.newest_finalization().await);
        }
        status.note_suspect(rejoin_check.is_suspect());
        status.note_restore(rejoin_check.restore());
        let vote_store =
            VoteStore::open(runtime.child("notebook"), self.partition("seen"), vote_tracker.clone()).await?;
        let (promises, to_seconders) = (Arc::new(Promises::default()), inquiries.0.clone());
        let lease = Arc::new(Lease::new(rejoin_check.answers_needed()));
        let votes = (votes.0, Leased::new(votes.1, Carrying::Votes, lease.clone()));
        let (to_own_engine, from_all) = Loopback::new(certificates.1);
        let certificates = (certificates.0, Leased::new(from_all, Carrying::Certificates(servers), lease.clone()));
        let missing = (missing.0, Leased::new(missing.1, Carrying::Fetches(servers), lease.clone()));
        let (for_grants, to_grantors) =
            ((self.clone(), incarnations.clone(), lease.clone(), log.wal()), inquiries.0.clone());
        let rejoin = Rejoin {
            lease: lease.clone(),
            faults: self.faults,
            promises: promises.clone(),
            incarnations,
            incarnation_key: self.incarnation_key,
            scheme: self.scheme.clone(),
            vote_tracker: vote_tracker.clone(),
            log: log.clone(),
            orderer: orderer.clone(),
            status: status.clone(),
        };

        let (for_rejoin, to_engines, releases) =
            (fence.clone(), certificates.0.clone(), veto.releases(runtime.machine()));
        let ((decide, decision), mut consensus_context, log) = (oneshot::channel(), self.clone(), log.clone());
        let voting = runtime.child("voting").spawn(async move |runtime| {
            let Ok(decision) = decision.await else { return };
            let Decision {
                highest_view,
                silent_through,
                unsure_through,
                suspect_through,
                promised_through,
                notarized_through,
                floor,
            } = decision;
            // The engine begins in the round after its floor, and that may have come from a liar.
            lease.wait_for(view_of(floor.as_ref())).await;
            consensus_context.anchor = floor;
            let silent_through = match double_sign::rejoin::keep_decision(
                runtime.child("gate"),
                consensus_context.partition("gate"),
                silent_through,
                is_second_history,
            )
            .await
            {
                Ok(silent_through) => silent_through.max(unsure_through).max(suspect_through.unwrap_or(0)),
                Err(cause) => {
                    return runtime.log_failure().note_damage(format!("the gate cannot be read: {cause}"));
                }
            };
            let clock_check = consensus_context.clock_check.clone();
            fence.while_open(|| {
                // A suspect would be one again after a restart, so it counts as voting only once it has voted.
                if suspect_through.is_none() {
                    status.note_silent_through(silent_through);
                }
                clock_check.note_rejoined_at(silent_through);
            });
            let recovery_votes = RecoveryVotes {
                scheme: consensus_context.scheme.clone().open_above(0),
                me: Participant::new(consensus_context.number.into()),
                rule,
                releases,
                silent_through,
                vote_tracker: vote_tracker.clone(),
                promises,
                status,
                wal: log.wal(),
                to_seconders,
                to_engines: certificates.0.clone(),
                to_own_engine,
            };
            let recovery_votes = recovery_votes.run(runtime.child("seconding"), fence.clone());
            let clearance = suspect_through
                .map(|abstained_through| Clearance { epoch: consensus_context.epoch.number(), abstained_through });
            let (recorder, wal) = (fence.clone(), log.wal());
            let record_vote = move |step: Option<_>| {
                wal.note_sending();
                step.is_none_or(|step| recorder.record_vote(step, silent_through, clearance))
            };
            let wal = log.wal();
            consensus_context.scheme =
                consensus_context.scheme.notarizing_above(notarized_through).finalizing_above(promised_through).fenced(
                    move || {
                        wal.note_signing();
                        fence.is_open()
                    },
                );
            let votes =
                (RecordingSender::new(PausingSender::new(votes.0, orderer.clone()), record, record_vote), votes.1);
            let application = Application {
                orderer,
                clock_check,
                timing: consensus_context.timing,
                silent_through,
                notarized_through,
            };
            let timeouts = Timeouts::new(runtime.child("timeouts"), consensus_context.clone());
            let pacing =
                pacemaker::run(runtime.child("pacemaker"), timeouts.clone(), log.clone(), certificates.0.clone());
            let engine = consensus_context.start_engine(
                &runtime,
                &log,
                application,
                timeouts,
                vote_tracker,
                blocker,
                votes,
                certificates,
                missing,
            );
            tokio::select! {
                biased;
                _ = engine => {}
                () = pacing => {}
                () = recovery_votes, if silent_through >= highest_view.max(1) => {}
            }
        });
        let rejoining = runtime
            .child("rejoin")
            .spawn(|runtime| rejoin.run(runtime, inquiries, to_engines, (rejoin_check, veto), decide, for_rejoin));
        let log_failure = runtime.log_failure().clone();
        let noting = runtime.child("noting").spawn(async move |runtime| {
            let (consensus_context, incarnations, lease, wal) = for_grants;
            tokio::select! {
                biased;
                () = double_sign::lease::keep_granting(runtime.child("grants"), wal, &consensus_context, &incarnations, to_grantors.clone()) => {}
                () = lease.renew(runtime.child("lease"), to_grantors) => {}
                () = vote_store.keep(runtime, log_failure) => {}
                () = saving => {}
            }
        });
        Ok([voting, rejoining, noting])
    }

    /// Shuts the fence or doubts the record, if another folder of this server's may vote in this epoch. See [`Handover`].
    fn enter_epoch<E: Engine, M: Machine>(&self, runtime: &Context<E, M>, fence: &Fence<E, M>) -> Result<(), Error> {
        // A new start takes over in its turn. One that is running must not, or two copies would displace each other for ever.
        if let Some(committed) = self.committed_incarnation.filter(|_| self.handover.has_crossed) {
            fence.hear_incarnation(committed);
        }
        let (record, known) = (runtime.machine().vote_record(), runtime.known_incarnation());
        let committed = self.committed_incarnation.filter(|_| !self.is_row_of_this_epoch);
        let is_settled = runtime.machine().has_committed_incarnation(self.committed_incarnation);
        if is_incarnation_lost(&self.epoch, record, known, committed) && !is_settled && fence.is_open() {
            tracing::warn!(
                "the committee changed before the chain had noted this folder's takeover, so it sits some rounds out"
            );
            self.clock_check.note_rejoined_at(u64::MAX);
            runtime.begin_epoch_in_doubt().then_some(()).ok_or_else(unrecorded)?;
        }
        Ok(())
    }

    #[expect(clippy::too_many_arguments)]
    fn start_engine(
        &self,
        runtime: &Context<impl Engine, impl Machine>,
        log: &Log,
        application: Application,
        timeouts: Timeouts,
        vote_tracker: VoteTracker,
        blocker: impl Blocker<PublicKey = PeerKey>,
        votes: (impl Sender<PublicKey = PeerKey>, impl Receiver<PublicKey = PeerKey>),
        certificates: (impl Sender<PublicKey = PeerKey>, impl Receiver<PublicKey = PeerKey>),
        missing: (impl Sender<PublicKey = PeerKey>, impl Receiver<PublicKey = PeerKey>),
    ) -> Handle<()> {
        let (timing, scheme) = (self.timing, self.scheme.clone().open_above(application.silent_through));
        // Deferred checks a block while its first votes gather, and withholds the final vote until that is done.
        let deferred = Deferred::new(runtime.child("application"), application, log.mailbox(), self.epochs.clone());
        let leaders = LeaderReputation::new(self.chain.clone(), self.faults, self.routes.clone());
        let (to_log, watch) = log::certificates::Certificates::new(deferred.clone(), log.clone());
        runtime.child("finalizations").spawn(|_| watch);
        let (to_peers, send) = double_sign::journalled::JournalledSender::new(certificates.0, log.wal());
        runtime.child("journalled").spawn(|_| send);
        let config = simplex::Config {
            scheme,
            elector: RoundRobin::<Blake3>::default(),
            blocker,
            automaton: LeaderSkip { automaton: deferred.clone(), leaders: leaders.clone() },
            relay: deferred,
            reporter: Reporters::from((
                Reporters::from((to_log, vote_tracker)),
                Reporters::from((Reporters::from((leaders, timeouts)), log.hedge_watch())),
            )),
            track_historical_votes: false,
            strategy: Sequential,
            partition: self.partition(JOURNAL),
            mailbox_size: ENGINE_MAILBOX_SIZE,
            epoch: types::Epoch::zero(),
            floor: self
                .anchor
                .clone()
                .map_or(simplex::Floor::Genesis(self.first_block.digest()), simplex::Floor::Finalized),
            replay_buffer: LARGE_BUFFER_BYTES,
            write_buffer: SMALL_BUFFER_BYTES,
            page_cache: self.pages.clone(),
            leader_timeout: millis(timing.leader_timeout_ms),
            certification_timeout: millis(timing.round_timeout_ms),
            timeout_retry: millis(timing.leader_timeout_ms),
            view_retention: VIEWS_KEPT,
            skip: simplex::SkipPolicy::Enabled {
                timeout: millis(timing.silence_timeout_ms),
                budget: Default::default(),
            },
            fetch_timeout: NZDuration!(millis(timing.fetch_timeout_ms)),
            fetch_retry_delay: FETCH_RETRY,
            forward: simplex::ForwardPolicy::Disabled,
        };
        let runtime = runtime.child("simplex").dilated(self.dilation.clone()).behind(log.wal());
        simplex::Engine::new(runtime, config).start(votes, (to_peers, certificates.1), missing)
    }

    /// Names a set of the engine's files.
    fn partition(&self, name: &str) -> String {
        self.partition_of(self.epoch.number(), name)
    }

    /// The same for any epoch with this committee.
    fn partition_of(&self, epoch: u64, name: &str) -> String {
        partition_name(epoch, self.number, name)
    }

    pub fn log_layout(&self) -> LogLayout {
        let (chain, pages) = (self.chain.clone(), self.pages.clone());
        LogLayout { chain, server: self.number, pages, blocks_per_file: self.blocks_per_file }
    }
}

fn partition_name(epoch: u64, server: u16, name: &str) -> String {
    if epoch == 0 { format!("server-{server}-{name}") } else { format!("epoch-{epoch}-{name}") }
}

fn page_cache() -> CacheRef {
    CacheRef::new(page_size(4096), NZUsize!(2048))
}

/// The last epoch that uses this set of files. `None` if that is not known, since incarnations last as long as their committee.
pub fn last_epoch_of_partition(partition: &str) -> Option<u64> {
    let [kind, number, name] = Vec::from_iter(partition.splitn(3, '-'))[..] else { return None };
    match kind {
        _ if name == INCARNATIONS => None,
        "server" => Some(0),
        "epoch" => number.parse().ok(),
        _ => None,
    }
}

/// The failure of the disk is reported first, and says more.
fn unrecorded() -> Error {
    Error::Failed("a doubt could not be recorded".into())
}
