//! What a server does at every start, before its engine runs: it asks its peers how the chain stands, and follows it.
//!
//! The block log takes their certificates as it would the engine's, so blocks are fetched and executed while nothing
//! can be signed. The [`RejoinCheck`] says when that has gone far enough.

use commonware_codec::{Decode, DecodeExt, Encode};
use commonware_consensus::Viewable;
use commonware_cryptography::certificate::{Scheme as _, Verifier};
use commonware_p2p::{Receiver, Recipients, Sender};
use commonware_runtime::{Clock, IoBuf};
use commonware_storage::metadata::{self, Metadata};
use commonware_utils::{Participant, ordered::Quorum, sequence::U64};
use rand::RngExt;
use std::{sync::Arc, time::Duration};
use tokio::sync::oneshot;

use super::{
    fence::Fence,
    lease,
    lease::Lease,
    rejoin_check::{Decision, RejoinCheck},
    seconding::{EXPLAIN_EVERY, Seconds},
    takeovers::{Takeover, TakeoverKey, Takeovers},
    vote_tracker::{LastVotes, Nullify, VoteTracker},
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
const ASK_EVERY: Duration = Duration::from_millis(100);

/// On the wire each is a number and a tag, and then the rest.
pub enum Message {
    /// A number that the asker drew as it started.
    Question(u64),
    /// That number, a testimony, whether the witness votes, and the asker's highest takeover that it has saved.
    Answer(u64, Box<LastVotes>, bool, Option<Takeover>),
    /// See [`super::seconding`]. Its number is 0.
    Second(Nullify),
    /// See [`super::takeovers`]. Its number is 0.
    Takeover(Takeover),
    /// The highest takeover of the sender's that it knows of, and the highest of the recipient's that it has saved. Its number is 0.
    Reminder(Option<Takeover>, Option<Takeover>),
    /// Asks for a grant with this nonce. See [`super::lease`].
    Renewal(u64),
    /// The sender's newest certified view, the nonce if it was asked, and the recipient's highest takeover that it has saved.
    Grant(u64, Option<u64>, Option<Takeover>),
}

impl Message {
    pub fn encode(self) -> IoBuf {
        match self {
            Self::Question(start) => (start, 0u8).encode().into(),
            Self::Answer(start, last_votes, is_voting, held) => {
                (start, 1u8, *last_votes, is_voting, held).encode().into()
            }
            Self::Takeover(takeover) => (0u64, 3u8, takeover).encode().into(),
            Self::Reminder(own, held) => (0u64, 4u8, own, held).encode().into(),
            Self::Renewal(nonce) => (nonce, 5u8).encode().into(),
            Self::Grant(view, nonce, held) => (view, 6u8, nonce, held).encode().into(),
            Self::Second(vote) => (0u64, 2u8, vote).encode().into(),
        }
    }

    fn decode(bytes: IoBuf, scheme: &Scheme) -> Option<Self> {
        let limit = scheme.certificate_codec_config();
        if bytes.as_ref().get(size_of::<u64>()) == Some(&2) {
            return <(u64, u8, Nullify)>::decode(bytes).ok().map(|(_, _, vote)| Self::Second(vote));
        }
        if bytes.as_ref().get(size_of::<u64>()) == Some(&3) {
            return <(u64, u8, Takeover)>::decode_cfg(bytes, &((), (), ((), ()))).ok().map(|all| Self::Takeover(all.2));
        }
        if bytes.as_ref().get(size_of::<u64>()) == Some(&4) {
            let all = <(u64, u8, Option<Takeover>, Option<Takeover>)>::decode_cfg(bytes, &((), (), ((), ()), ((), ())));
            return all.ok().map(|(_, _, own, held)| Self::Reminder(own, held));
        }
        if bytes.as_ref().get(size_of::<u64>()) == Some(&5) {
            return <(u64, u8)>::decode(bytes).ok().map(|(nonce, _)| Self::Renewal(nonce));
        }
        if bytes.as_ref().get(size_of::<u64>()) == Some(&6) {
            let all = <(u64, u8, Option<u64>, Option<Takeover>)>::decode_cfg(bytes, &((), (), (), ((), ())));
            return all.ok().map(|(view, _, nonce, held)| Self::Grant(view, nonce, held));
        }
        let config = ((), ((limit, limit, limit, ()), (), ((), ())));
        match <(u64, Option<(LastVotes, bool, Option<Takeover>)>)>::decode_cfg(bytes, &config).ok()? {
            (start, None) => Some(Self::Question(start)),
            (start, Some((last_votes, is_voting, held))) => {
                Some(Self::Answer(start, Box::new(last_votes), is_voting, held))
            }
        }
    }
}

/// Tells each peer of this server's takeover, in case it has missed or lost that, and shows it its own.
pub fn remind(
    seat: &ConsensusContext,
    known: Option<u64>,
    takeovers: &Takeovers,
    to_peers: &mut impl Sender<PublicKey = PeerKey>,
) {
    let own = known.map(|view| seat.takeover_key.announce(view));
    for (number, peer) in (0..).zip(seat.chain.servers.iter()).filter(|&(_, peer)| *peer != seat.key) {
        let held = takeovers.saved(Participant::new(number));
        if own.is_some() || held.is_some() {
            to_peers.send(Recipients::One(peer.clone()), Message::Reminder(own, held).encode(), true);
        }
    }
}

pub struct Rejoin {
    pub scheme: Scheme,
    pub takeover_key: TakeoverKey,
    /// It has read all that the disk holds.
    pub vote_tracker: VoteTracker,
    pub log: Log,
    pub orderer: Orderer,
    pub status: Arc<Status>,
    pub seconds: Seconds,
    pub takeovers: Takeovers,
    pub lease: Arc<Lease>,
}

impl Rejoin {
    /// Asks until it can decide. Answers the peers for as long as the server runs.
    pub async fn run(
        self,
        mut runtime: Context<impl Engine, impl Machine>,
        (mut to_peers, mut from_peers): (impl Sender<PublicKey = PeerKey>, impl Receiver<PublicKey = PeerKey>),
        rejoin_check: RejoinCheck,
        decide: oneshot::Sender<Decision>,
        fence: Arc<Fence<impl Engine, impl Machine>>,
    ) {
        let (mut recalled, mut proof_of_chain) = (rejoin_check.finalized().cloned(), None);
        let knows_of_a_chain = rejoin_check.knows_of_a_chain(runtime.named_vote());
        let (mut asking, mut next_question) = (Some((rejoin_check, decide)), runtime.current());
        let (mut this_start, mut next_explanation) = (runtime.random(), runtime.current() + EXPLAIN_EVERY);
        let (mut followed_view, mut follow_anyway_at) = (0, runtime.current());
        let (mut last_executed, mut stuck_since) = (0, runtime.current());
        loop {
            let (peer, message) = tokio::select! {
                biased;
                () = runtime.sleep_until(next_question), if asking.is_some() => {
                    let (now, executed) = (runtime.current(), self.status.executed_view());
                    if let Some((rejoin_check, _)) = &mut asking && fence.is_open() && let Some(takeover) = rejoin_check.takeover() {
                        if !runtime.record_takeover(takeover.0) {
                            return;
                        }
                        if rejoin_check.is_announcing() {
                            to_peers.send(Recipients::All, Message::Takeover(takeover).encode(), true);
                        }
                    }
                    if let Some((rejoin_check, _)) = &mut asking && rejoin_check.begins_again() {
                        this_start = runtime.random();
                    }
                    match asking.take_if(|(rejoin_check, _)| rejoin_check.is_over(now, self.orderer.logged_view(), executed)) {
                        Some((rejoin_check, decide)) => drop(decide.send(rejoin_check.decide())), // The server may be stopping.
                        None => drop(to_peers.send(Recipients::All, Message::Question(this_start).encode(), true)),
                    }
                    if let Some((rejoin_check, _)) = asking.as_ref().filter(|_| now >= next_explanation) {
                        rejoin_check.explain_wait();
                        next_explanation = now + EXPLAIN_EVERY;
                    }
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
                    // These come first, so that the testimony reaches as far as any vote that this server has lost, and
                    // any grant that it sent before it saved that takeover.
                    let held = self.takeovers.saved(number);
                    let is_voting = self.vote_tracker.certified_view() >= self.status.silent_through();
                    let mut last_votes = Box::new(self.vote_tracker.last_votes_of(number));
                    // The witness knows only what the engine has seen, and a peer must not take the network for a new one.
                    let known = [&recalled, &last_votes.1].into_iter().flatten();
                    last_votes.1 = known.max_by_key(|finalization| finalization.view()).cloned();
                    if knows_of_a_chain && last_votes.0.is_none() && last_votes.1.is_none() {
                        // It has lost its certificates, and to show none would say that the network is new.
                        let Some(certificate) = proof_of_chain.clone() else { continue };
                        last_votes.0 = Some(certificate);
                    }
                    // An answer also serves as a grant, for which the order is the opposite. The peer will ask again.
                    if held == self.takeovers.saved(number) {
                        let answer = Message::Answer(start, last_votes, is_voting, held);
                        to_peers.send(Recipients::One(peer), answer.encode(), true);
                    }
                }
                (Some(Message::Answer(start, last_votes, is_voting, held)), Some((rejoin_check, _)))
                    if start == this_start =>
                {
                    if rejoin_check.hear_takeover(number, held) {
                        if !runtime.record_doubt() {
                            return;
                        }
                        self.status.note_restore(rejoin_check.restore());
                    }
                    let certified_view = last_votes.0.as_ref().map_or(0, |highest| highest.view().get());
                    rejoin_check.hear(number, *last_votes, is_voting, &mut runtime);
                    self.lease.hear_answer(number, certified_view);
                    recalled = rejoin_check.finalized().cloned();
                    proof_of_chain = rejoin_check.proof_of_chain().cloned();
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
                (Some(Message::Takeover(takeover)), _) => self.takeovers.hear(number, takeover),
                (Some(Message::Reminder(own, held)), asking) => {
                    own.into_iter().for_each(|takeover| self.takeovers.hear(number, takeover));
                    // While it asks, the same peer's answer shows the same.
                    if let Some(view) = self.takeover_key.check(held).filter(|_| asking.is_none()) {
                        fence.hear_takeover(view);
                    }
                }
                (Some(Message::Renewal(nonce)), _) => {
                    let grant = lease::grant(self.vote_tracker.durable_view(), &self.takeovers, number, Some(nonce));
                    to_peers.send(Recipients::One(peer), grant, true);
                }
                (Some(Message::Grant(view, nonce, held)), None) => {
                    self.takeover_key.check(held).into_iter().for_each(|view| fence.hear_takeover(view));
                    self.lease.hear(number, view, nonce);
                }
                (Some(Message::Second(vote)), _) => drop(self.seconds.lock().insert(number, vote)),
                _ => {}
            }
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
