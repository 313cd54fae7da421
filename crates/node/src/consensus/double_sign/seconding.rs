//! How a server that sits rounds out still helps to end them, when too many sit out for the chain to move.
//!
//! A vote to give a round up does harm only if that round can also become final. Once f + 1 honest servers have given it
//! up, it never can: they will not vote to finalise it, and no quorum can do without all of them. So whatever this server
//! has forgotten, it may then add its own vote, which is called a second. It never votes for a block in such a round.
//!
//! No engine is sent a second, since one that holds a forgotten vote to finalise would ban its signer. The servers that
//! sit out exchange their seconds, and send the engines a whole certificate.
//! `docs/consensus.md` has the argument.

use commonware_codec::Encode;
use commonware_consensus::{
    Viewable,
    simplex::types::{Attributable, Nullification},
    types::{Epoch, Round, View},
};
use commonware_cryptography::{blake3::Digest, certificate::Scheme as _};
use commonware_p2p::{Recipients, Sender};
use commonware_parallel::Sequential;
use commonware_runtime::Clock;
use commonware_utils::{Participant, iter::NonEmpty};
use parking_lot::Mutex;
use std::{collections::BTreeMap, future, sync::Arc, time::Duration};

use super::{
    rejoin::Message,
    vote_tracker::{Certificate, Nullify, Signed, Vote, VoteTracker},
};
use crate::{
    Context, Engine, Machine, PeerKey, Runtime, Step,
    consensus::{ConsensusContext, Scheme},
};

const LOOK_EVERY: Duration = Duration::from_millis(500);
pub const EXPLAIN_EVERY: Duration = Duration::from_secs(10);

/// The last second that each peer has sent. They have not been verified.
pub type Seconds = Arc<Mutex<BTreeMap<Participant, Nullify>>>;

/// How many peers with whole disks a server needs, so that f + 1 of them are honest.
#[derive(Clone, Copy)]
pub struct WholePeers {
    faults: usize,
    pub needed: usize,
}

impl WholePeers {
    /// Up to f may lie, unless an operator has said that fewer do.
    pub fn new(faults: usize, liars_max: Option<usize>) -> Self {
        Self { faults, needed: faults + 1 + liars_max.unwrap_or(faults).min(faults) }
    }

    /// Tells the operator why the server waits, if that is because only `found` such peers take part.
    pub fn explain_wait(self, found: usize) {
        let Self { faults, needed } = self;
        let remedy = match found.checked_sub(faults + 1) {
            _ if found >= needed => return,
            Some(liars) => format!(
                "and you know that at most {liars} of all servers lie, stop this one, run `troth disk recover --liars \
                 {liars}` on its folder, and start it again"
            ),
            None => format!(
                "the chain will not go on: with fewer than {}, a confirmed write may be gone from all of them. Put back \
                 the newest data of others",
                faults + 1
            ),
        };
        tracing::warn!(
            "this server may have lost votes, so it needs {needed} peers that vote from their own data, and hears {found}. \
             Start those that are down. If there are no more, {remedy}. See docs/halts.md"
        );
    }
}

pub struct Seconding {
    /// Its gate is open.
    scheme: Scheme,
    me: Participant,
    quorum: usize,
    whole_peers: WholePeers,
    silent_through: u64,
    vote_tracker: VoteTracker,
    seconds: Seconds,
}

impl Seconding {
    pub fn new(seat: &ConsensusContext, whole_peers: WholePeers, silent_through: u64, seconds: Seconds) -> Self {
        Self {
            scheme: seat.scheme.clone().open_above(0),
            me: Participant::new(seat.number.into()),
            quorum: seat.scheme.participants().len() - seat.faults,
            whole_peers,
            silent_through,
            vote_tracker: seat.vote_tracker.clone(),
            seconds,
        }
    }

    /// Acts whenever the chain stands still, until the last round that this server sits out has ended. It never returns.
    pub async fn run(
        self,
        mut runtime: Context<impl Engine, impl Machine>,
        mut to_seconders: impl Sender<PublicKey = PeerKey>,
        mut to_engines: impl Sender<PublicKey = PeerKey>,
    ) {
        let (mut reached, mut next_explanation) = (Step::default(), runtime.current() + EXPLAIN_EVERY);
        while reached < end_of(self.silent_through) {
            runtime.sleep(LOOK_EVERY).await;
            let (highest, ..) = self.vote_tracker.last_votes_of(self.me);
            let step = highest.as_ref().map(Signed::step).unwrap_or_default();
            if std::mem::replace(&mut reached, step) != step {
                next_explanation = runtime.current() + EXPLAIN_EVERY;
                continue;
            }
            // An engine repeats its highest certificate together with its vote, so a silent one never does.
            if let Some(highest) = highest {
                to_engines.send(Recipients::All, highest.encode(), true);
            }
            let mut found = 0;
            for view in (step.view + u64::from(step.is_second)).max(1)..=self.silent_through.min(step.view + 1) {
                let mut votes = self.votes_to_give_up(view, &mut runtime);
                found = found.max(votes.len());
                let Some(own) = self.second(view).filter(|_| votes.len() >= self.whole_peers.needed) else { continue };
                // Peers that have lost votes count on each signer of a certificate to know how far it has signed.
                if !runtime.record_second(end_of(view)) {
                    continue;
                }
                to_seconders.send(Recipients::All, Message::Second(own.clone()).encode(), true);
                votes.insert(self.me, own);
                if let Some(certificate) = self.complete(view, votes, &mut runtime) {
                    to_engines.send(Recipients::All, certificate.encode(), true);
                }
            }
            if runtime.current() >= next_explanation {
                self.whole_peers.explain_wait(found);
                next_explanation += EXPLAIN_EVERY;
            }
        }
        future::pending().await
    }

    /// Those that the peers' engines have cast. The engine reports a vote only if it came from its signer.
    fn votes_to_give_up(&self, view: u64, random: &mut impl Runtime) -> BTreeMap<Participant, Nullify> {
        let votes = self.vote_tracker.votes().into_iter().filter_map(|vote| match vote {
            Vote::Nullify(vote) if vote.signer() != self.me && self.is_genuine(&vote, view, random) => Some(vote),
            _ => None,
        });
        votes.map(|vote| (vote.signer(), vote)).collect()
    }

    /// Returns `None` if its journal has, or may have, a vote to finalise that round.
    fn second(&self, view: u64) -> Option<Nullify> {
        let is_free = match self.vote_tracker.last_votes_of(self.me).3 {
            Some(Vote::Nullify(last)) => last.view().get() <= view,
            Some(last) => last.step() < end_of(view),
            None => true,
        };
        is_free.then(|| Nullify::sign::<Digest>(&self.scheme, round(view))).flatten()
    }

    /// Adds the peers' seconds to `votes`, and returns the certificate if that makes a quorum.
    fn complete(
        &self,
        view: u64,
        mut votes: BTreeMap<Participant, Nullify>,
        random: &mut impl Runtime,
    ) -> Option<Certificate> {
        let mut seconds = self.seconds.lock().clone();
        seconds.retain(|&peer, second| second.signer() == peer && self.is_genuine(second, view, random));
        votes.extend(seconds);
        let quorum = NonEmpty::try_new(votes.values().take(self.quorum)).filter(|_| votes.len() >= self.quorum)?;
        Nullification::from_nullifies(&self.scheme, quorum, &Sequential).ok().map(Certificate::Nullification)
    }

    fn is_genuine(&self, vote: &Nullify, view: u64, random: &mut impl Runtime) -> bool {
        vote.round == round(view) && vote.verify::<_, Digest>(random, &self.scheme, &Sequential)
    }
}

fn round(view: u64) -> Round {
    Round::new(Epoch::zero(), View::new(view))
}

fn end_of(view: u64) -> Step {
    Step { epoch: 0, view, is_second: true }
}
