//! What a server does at every start, before its engine runs: it asks its peers how the chain stands, and follows it.
//!
//! The block log takes their certificates as it would the engine's, so blocks are fetched and executed while nothing
//! can be signed. [`Rejoining`] makes every decision, and this module does its I/O.

use commonware_codec::Encode;
use commonware_consensus::Viewable;
use commonware_cryptography::certificate::Scheme as _;
use commonware_p2p::{Receiver, Recipients, Sender};
use commonware_runtime::Clock;
use commonware_storage::metadata::{self, Metadata};
use commonware_utils::{Participant, ordered::Quorum, sequence::U64};
use rand::RngExt;
use std::{sync::Arc, time::Duration};
use tokio::sync::oneshot;

use super::{
    fence::Fence,
    incarnations::{IncarnationKey, Incarnations},
    lease,
    lease::Lease,
    messages::Message,
    promises::Promises,
    rejoin_check::{Decision, RejoinCheck, view_of},
    rejoining::{Answer, Effect, Progress, Rejoining},
    restart_rule::Standing,
    veto_keeper::VetoKeeper,
    vote_tracker::{Certificate, Finalization, VoteTracker},
    wait_report::WaitReport,
};
use crate::{
    Context, Engine, Machine, PeerKey, Runtime, Status,
    consensus::{ConsensusContext, Log, Scheme},
    ordering::Orderer,
};

const ASK_EVERY: Duration = Duration::from_millis(100);

/// Tells each peer of this server's incarnation, in case it has missed or lost that, and shows it its own.
pub fn remind(
    consensus_context: &ConsensusContext,
    known: Option<u64>,
    incarnations: &Incarnations,
    to_peers: &mut impl Sender<PublicKey = PeerKey>,
) {
    let own = known.map(|view| consensus_context.incarnation_key.announce(view));
    for (number, peer) in
        (0..).zip(consensus_context.chain.servers.iter()).filter(|&(_, peer)| *peer != consensus_context.key)
    {
        let held = incarnations.saved(Participant::new(number));
        if own.is_some() || held.is_some() {
            to_peers.send(Recipients::One(peer.clone()), Message::Reminder(own, held).encode(), true);
        }
    }
}

pub struct Rejoin {
    pub scheme: Scheme,
    pub incarnation_key: IncarnationKey,
    /// It has read all that the disk holds.
    pub vote_tracker: VoteTracker,
    pub log: Log,
    pub orderer: Orderer,
    pub status: Arc<Status>,
    pub faults: usize,
    pub promises: Arc<Promises>,
    pub incarnations: Incarnations,
    pub lease: Arc<Lease>,
}

impl Rejoin {
    /// Asks until it can decide. Answers the peers for as long as the server runs.
    pub async fn run(
        self,
        mut runtime: Context<impl Engine, impl Machine>,
        (mut to_peers, mut from_peers): (impl Sender<PublicKey = PeerKey>, impl Receiver<PublicKey = PeerKey>),
        mut to_engines: impl Sender<PublicKey = PeerKey>,
        (rejoin_check, mut veto): (RejoinCheck, VetoKeeper<impl Runtime>),
        decide: oneshot::Sender<Decision>,
        fence: Arc<Fence<impl Engine, impl Machine>>,
    ) {
        let mut recalled = rejoin_check.finalized().cloned();
        let (mut next_tick, mut decide) = (runtime.current(), Some(decide));
        let nonce = runtime.random();
        veto.take_testimonies(nonce);
        let releases = veto.releases(runtime.machine());
        let mut rejoining = Some(Rejoining::new(rejoin_check, nonce, veto.began(), runtime.current()));
        let mut wait_report = WaitReport::new(self.status.clone(), self.faults);
        loop {
            let received = tokio::select! {
                biased;
                () = runtime.sleep_until(next_tick), if rejoining.is_some() => None,
                received = from_peers.recv() => match received {
                    Ok(received) => Some(received),
                    Err(_) => return,
                },
            };
            let now = runtime.current();
            let progress = || Progress {
                now,
                logged_view: self.orderer.logged_view(),
                executed: veto.context.reached(),
                is_fence_open: fence.is_open(),
            };
            let effects = match (received, &mut rejoining) {
                (None, Some(rejoining)) => {
                    next_tick = now + ASK_EVERY;
                    let (progress, release) = (progress(), releases.at(now));
                    veto.context.veto.with(|veto| rejoining.tick(progress, veto, release, &mut runtime))
                }
                (None, None) => continue,
                (Some((key, message)), rejoining) => {
                    let Some(peer) = self.scheme.participants().index(&key) else { continue };
                    match (Message::decode(message, &self.scheme), rejoining) {
                        (Some(Message::Answer(nonce, last_votes, standing, incarnation)), Some(rejoining)) => {
                            let answer = Answer { peer, nonce, last_votes: *last_votes, standing, incarnation };
                            let effects = rejoining.hear(answer, progress(), &mut runtime);
                            recalled =
                                recalled.into_iter().chain(rejoining.finalized().cloned()).max_by_key(Viewable::view);
                            effects
                        }
                        (Some(Message::Veto(record)), Some(_)) => {
                            veto.hear(peer, *record);
                            continue;
                        }
                        (Some(Message::Question(nonce)), _) => {
                            if let Some(record) = veto.record_for_peers() {
                                to_peers.send(
                                    Recipients::One(key.clone()),
                                    Message::Veto(record.into()).encode(),
                                    true,
                                );
                            }
                            if let Some(answer) = self.answer(peer, nonce, &mut recalled).await {
                                to_peers.send(Recipients::One(key), answer.encode(), true);
                            }
                            continue;
                        }
                        (Some(Message::Renewal(nonce)), _) => {
                            let grant =
                                lease::grant(self.vote_tracker.durable_view(), &self.incarnations, peer, Some(nonce));
                            to_peers.send(Recipients::One(key), grant, true);
                            continue;
                        }
                        (Some(message), rejoining) => {
                            self.take(peer, message, rejoining.is_none().then_some(&*fence));
                            continue;
                        }
                        (None, _) => continue,
                    }
                }
            };
            for effect in effects {
                match effect {
                    Effect::RecordIncarnation(view) => {
                        if !runtime.record_incarnation(view) {
                            return;
                        }
                    }
                    Effect::RecordDoubt(restore) => {
                        if !runtime.record_doubt() {
                            return;
                        }
                        self.status.note_suspect(true);
                        self.status.note_restore(restore);
                    }
                    Effect::Broadcast(message) => drop(to_peers.send(Recipients::All, message.encode(), true)),
                    Effect::Grant(peer, certified_view) => self.lease.hear_answer(peer, certified_view),
                    Effect::Follow(finalization) => self.log.follow(finalization),
                    Effect::RepeatFinalization => {
                        if let Some(newest) = recalled.clone() {
                            to_engines.send(Recipients::All, Certificate::Finalization(newest).encode(), true);
                        }
                    }
                    Effect::KeepVeto { objection, hears_enough_peers } => {
                        veto.keep(objection.as_deref(), hears_enough_peers).await;
                    }
                    Effect::ReportWait(wait, release) => wait_report.update(wait, release, now),
                    Effect::ReportRelease => tracing::warn!(
                        "the listed witnesses have seen no later block, so this server goes on without the absent validators"
                    ),
                    Effect::ReportMissingBlock(view) => tracing::warn!(
                        view,
                        "no peer has supplied the block of a round that is final, or one before it. Start any server that may \
                         have it. If none has, as after a start from backups, see docs/restoring.md"
                    ),
                    Effect::GiveUpLaterBlocks => veto.note_restart().await,
                    Effect::Decide(decision) => {
                        rejoining = None;
                        if let Some(decide) = decide.take() {
                            drop(decide.send(*decision)); // The server may be stopping.
                        }
                    }
                }
            }
        }
    }

    /// Returns `None` if the peer's incarnation has changed meanwhile. The peer will ask again.
    async fn answer(&self, peer: Participant, nonce: u64, recalled: &mut Option<Finalization>) -> Option<Message> {
        self.recall_from_log(recalled).await;
        // These come first, so that the answer reaches as far as any vote that this server has lost, and any grant that it sent
        // before it saved that incarnation.
        let held = self.incarnations.saved(peer);
        let is_voting = self.vote_tracker.certified_view() >= self.status.silent_through();
        let standing = if is_voting { Standing::Trusted } else { Standing::of_abstainer(&self.status) };
        let mut last_votes = Box::new(self.vote_tracker.last_votes_of(peer));
        // The tracker knows only what the engine has seen, and a peer must not take the network for a new one.
        let known = [&*recalled, &last_votes.1].into_iter().flatten();
        last_votes.1 = known.max_by_key(|finalization| finalization.view()).cloned();
        // An answer also serves as a grant, for which the order is the opposite.
        (held == self.incarnations.saved(peer)).then_some(Message::Answer(nonce, last_votes, standing, held))
    }

    /// Takes a message that needs no reply. There is no `fence` while the validator asks, since the answers show the same.
    fn take(&self, peer: Participant, message: Message, fence: Option<&Fence<impl Engine, impl Machine>>) {
        let show = |fence: &Fence<_, _>, held| {
            self.incarnation_key.check(held).into_iter().for_each(|view| fence.hear_incarnation(view));
        };
        match (message, fence) {
            (Message::Incarnation(incarnation), _) => self.incarnations.hear(peer, incarnation),
            (Message::Reminder(own, held), _) => {
                own.into_iter().for_each(|incarnation| self.incarnations.hear(peer, incarnation));
                fence.into_iter().for_each(|fence| show(fence, held));
            }
            (Message::Grant(view, nonce, held), Some(fence)) => {
                show(fence, held);
                self.lease.hear(peer, view, nonce);
            }
            (Message::Promise(view, standing), _) => self.promises.hear_promise(peer, view, standing),
            (Message::Second(vote), _) => self.promises.hear_second(peer, vote),
            _ => {}
        }
    }

    /// A power cut can take a finalization from the journal and leave it in the log. A peer that is vetoed runs no engine, so it
    /// hears of that block only in an answer.
    async fn recall_from_log(&self, recalled: &mut Option<Finalization>) {
        if self.status.executed_view() > view_of(recalled.as_ref()).max(self.vote_tracker.final_view()) {
            *recalled =
                recalled.take().into_iter().chain(self.log.newest_finalization().await).max_by_key(Viewable::view);
        }
    }
}

/// Makes a decision outlast restarts, after which its grounds may be out of reach. Returns the strictest yet,
/// unless this one is for a second history, and so replaces the others.
pub async fn keep_decision(
    runtime: impl Runtime,
    partition: String,
    silent_through: u64,
    is_second_history: bool,
) -> Result<u64, metadata::Error> {
    let (kept, key) = (Metadata::init(runtime, metadata::Config { partition, codec_config: () }).await?, U64::new(0));
    let silent_through = silent_through.max(kept.get(&key).copied().filter(|_| !is_second_history).unwrap_or(0));
    super::both_copies::save(kept, &[(key.into(), silent_through)].into()).await?;
    Ok(silent_through)
}
