//! What a server does at every start, before its engine runs: it asks its peers how the chain stands, and follows it.
//!
//! The block log takes their certificates as it would the engine's, so blocks are fetched and executed while nothing
//! can be signed. The [`RejoinCheck`] says when that has gone far enough.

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

/// How long the block of one final certificate is awaited, before the log is given a newer one all the same.
const FOLLOW_PATIENCE: Duration = Duration::from_secs(5);
/// A wait for a final block is logged once it has lasted this long without progress.
const BLOCK_PATIENCE: Duration = Duration::from_secs(30);
/// While such a wait makes no progress, the newest finalization is sent to the peers' engines this often.
///
/// A server that restarts after its epoch's last block waits until the epoch ends, since it cannot execute the later blocks. Peers
/// that lag must still hear of the last, or too few may sign its header.
const REPEAT_FINALIZATION_EVERY: Duration = Duration::from_secs(2);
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
        let (mut asking, mut next_question) = (Some((rejoin_check, decide)), runtime.current());
        let (mut this_start, mut wait_report) = (runtime.random(), WaitReport::new(self.status.clone(), self.faults));
        let (mut followed_view, mut follow_anyway_at) = (0, runtime.current());
        let (mut last_executed, mut stuck_since, mut repeated_at) = (0, runtime.current(), runtime.current());
        loop {
            let (peer, message) = tokio::select! {
                biased;
                () = runtime.sleep_until(next_question), if asking.is_some() => {
                    let (now, executed) = (runtime.current(), self.status.executed_view());
                    if let Some((rejoin_check, _)) = &mut asking && fence.is_open() && let Some(incarnation) = rejoin_check.incarnation() {
                        if !runtime.record_incarnation(incarnation.0) {
                            return;
                        }
                        if rejoin_check.is_announcing() {
                            to_peers.send(Recipients::All, Message::Incarnation(incarnation).encode(), true);
                        }
                    }
                    if let Some((rejoin_check, _)) = &mut asking && rejoin_check.begins_again() {
                        this_start = runtime.random();
                    }
                    let is_allowed = match &mut asking {
                        Some((rejoin_check, _)) => veto.allows(rejoin_check).await,
                        None => false,
                    };
                    match asking.take_if(|(rejoin_check, _)| is_allowed && rejoin_check.is_over(now, self.orderer.logged_view(), executed)) {
                        Some((rejoin_check, decide)) => {
                            if rejoin_check.is_second_history() {
                                veto.note_restart().await;
                            }
                            drop(decide.send(rejoin_check.decide())); // The server may be stopping.
                        }
                        None => drop(to_peers.send(Recipients::All, Message::Question(this_start).encode(), true)),
                    }
                    wait_report.update(asking.as_ref().and_then(|(rejoin_check, _)| rejoin_check.wait()), now);
                    let awaited = asking.as_ref().and_then(|(rejoin_check, _)| rejoin_check.awaited_block(now, executed));
                    if awaited.is_none() || executed != last_executed {
                        (last_executed, stuck_since) = (executed, now);
                    } else if now >= stuck_since + BLOCK_PATIENCE {
                        tracing::warn!(
                            view = awaited,
                            "no peer has supplied the block of a round that is final, or one before it. Start any server \
                             that may have it. If none has, as after a start from backups, see docs/restoring.md"
                        );
                        stuck_since = now;
                    }
                    if now >= stuck_since.max(repeated_at) + REPEAT_FINALIZATION_EVERY && let Some(newest) = recalled.clone() {
                        to_engines.send(Recipients::All, Certificate::Finalization(newest).encode(), true);
                        repeated_at = now;
                    }
                    next_question = now + ASK_EVERY;
                    continue;
                }
                received = from_peers.recv() => match received {
                    Ok(received) => received,
                    Err(_) => return,
                },
            };
            let Some(number) = self.scheme.participants().index(&peer) else { continue };
            match (Message::decode(message, &self.scheme), &mut asking) {
                (Some(Message::Question(start)), _) => {
                    if let Some(record) = veto.record_for_peers() {
                        to_peers.send(Recipients::One(peer.clone()), Message::Veto(record.into()).encode(), true);
                    }
                    self.recall_from_log(&mut recalled).await;
                    // These come first, so that the testimony reaches as far as any vote that this server has lost, and
                    // any grant that it sent before it saved that incarnation.
                    let held = self.incarnations.saved(number);
                    let is_voting = self.vote_tracker.certified_view() >= self.status.silent_through();
                    let standing = if is_voting { Standing::Trusted } else { Standing::of_abstainer(&self.status) };
                    let mut last_votes = Box::new(self.vote_tracker.last_votes_of(number));
                    // The witness knows only what the engine has seen, and a peer must not take the network for a new one.
                    let known = [&recalled, &last_votes.1].into_iter().flatten();
                    last_votes.1 = known.max_by_key(|finalization| finalization.view()).cloned();
                    // An answer also serves as a grant, for which the order is the opposite. The peer will ask again.
                    if held == self.incarnations.saved(number) {
                        let answer = Message::Answer(start, last_votes, standing, held);
                        to_peers.send(Recipients::One(peer), answer.encode(), true);
                    }
                }
                (Some(Message::Answer(start, last_votes, standing, held)), Some((rejoin_check, _)))
                    if start == this_start =>
                {
                    if rejoin_check.hear_incarnation(number, held) {
                        if !runtime.record_doubt() {
                            return;
                        }
                        self.status.note_suspect(true);
                        self.status.note_restore(rejoin_check.restore());
                    }
                    let certified_view = last_votes.0.as_ref().map_or(0, |highest| highest.view().get());
                    rejoin_check.hear(number, *last_votes, standing, &mut runtime);
                    self.lease.hear_answer(number, certified_view);
                    recalled = recalled.into_iter().chain(rejoin_check.finalized().cloned()).max_by_key(Viewable::view);
                    // The log syncs each certificate before it reads any block that it has fetched. On a slow disk, a
                    // stream of them would keep it from ever storing one.
                    let has_room = self.orderer.logged_view() >= followed_view || runtime.current() >= follow_anyway_at;
                    if let Some(newest) =
                        rejoin_check.finalized().filter(|newest| has_room && newest.view().get() > followed_view)
                    {
                        (followed_view, follow_anyway_at) = (newest.view().get(), runtime.current() + FOLLOW_PATIENCE);
                        self.log.follow(newest.clone());
                    }
                }
                (Some(Message::Incarnation(incarnation)), _) => self.incarnations.hear(number, incarnation),
                (Some(Message::Reminder(own, held)), asking) => {
                    own.into_iter().for_each(|incarnation| self.incarnations.hear(number, incarnation));
                    // While it asks, the same peer's answer shows the same.
                    if let Some(view) = self.incarnation_key.check(held).filter(|_| asking.is_none()) {
                        fence.hear_incarnation(view);
                    }
                }
                (Some(Message::Renewal(nonce)), _) => {
                    let grant = lease::grant(self.vote_tracker.durable_view(), &self.incarnations, number, Some(nonce));
                    to_peers.send(Recipients::One(peer), grant, true);
                }
                (Some(Message::Grant(view, nonce, held)), None) => {
                    self.incarnation_key.check(held).into_iter().for_each(|view| fence.hear_incarnation(view));
                    self.lease.hear(number, view, nonce);
                }
                (Some(Message::Promise(view, standing)), _) => self.promises.hear_promise(number, view, standing),
                (Some(Message::Second(vote)), _) => self.promises.hear_second(number, vote),
                (Some(Message::Veto(record)), Some(_)) => veto.hear(number, *record),
                _ => {}
            }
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
