//! How a server that abstains from views still helps to end them, when too many abstain for the chain to move.
//!
//! A vote to nullify a view does harm only if that view can also become final. So the server first *promises* never to
//! finalize the view. Once the [restart rule](super::restart_rule) finds that enough peers have promised that too, or have voted
//! to nullify, no quorum can finalize it. Whatever this server has forgotten, it may then add its own vote to nullify, which
//! is called a *second*. A promise counts in no certificate, and neither of the two ends a suspicion.
//!
//! No engine is sent a second, since one that holds a forgotten vote to finalise would ban its signer. The servers that
//! abstain exchange their seconds, and send the engines a whole certificate.
//!
//! # Why a second is safe
//!
//! A server promises a view once its own engine or 2f + 1 peers have entered it, unless its journal has a vote to
//! finalize it. It seconds the view once the engines of 2f + 1 peers have voted to nullify it. It also does so once
//! every validator has voted for that or promised, if 2f + 1 disks are whole, or once a group that witnesses have
//! released has.
//!
//! 1. A second is never a vote for a block, so a view still has at most one notarized block.
//! 2. A seconded view can never be finalized. In the first case, f + 1 honest validators have voted to nullify. None of
//!    them has voted to finalize that view, none will, and a quorum can spare only f. In the other cases, any quorum's
//!    votes to finalize would include that of an honest validator that has lost nothing, and has promised or voted
//!    otherwise.
//! 3. A second therefore needs no journal. It may contradict a lost vote to finalize, but that vote can be in no
//!    certificate. Such a pair of votes is thus no proof of a lie.
//! 4. The bound M + 2 still holds. A validator promises view v only once a certificate for v - 1 is synced. Whatever it
//!    loses later, it is not trusted until it holds one again.
//! 5. A promise is written to the vote record first, and outlasts a vouching. Only `--despite-lost-votes` erases it.
//!    Neither a promise nor a second changes whether a disk is whole.
//! 6. The next block has a parent. A power cut can leave a notarization whose block is on no disk. No engine leaves
//!    that view, so it is the one that all promise and second.
//!
//! `troth disk recover --liars K` lowers each 2f + 1 to f + 1 + K. If more than K validators are Byzantine, points 2
//! and 4 fail and the chain can fork, so only an operator may do that. No copy or snapshot keeps the lower bound, and
//! the validator's next vote removes it. With f or fewer intact disks no K is enough, since a quorum may have confirmed
//! a write that none of them saw.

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
use std::{collections::BTreeMap, future, sync::Arc, time::Duration};

use super::{
    fence::Fence,
    loopback::LoopbackSender,
    messages::Message,
    promises::Promises,
    restart_rule::{RestartRule, Standing, Standings},
    veto_keeper::Releases,
    vote_tracker::{Certificate, Nullify, Signed, Vote, VoteTracker},
    wait_report::WaitReport,
};
use crate::{Context, Engine, Machine, PeerKey, Runtime, Status, Step, Wait, consensus::Scheme, runtime::Wal};

/// Any message can be lost, so all are sent again this often until their view has ended.
const REPEAT_EVERY: Duration = Duration::from_millis(500);

pub struct RecoveryVotes<S> {
    /// Its gate is open.
    pub scheme: Scheme,
    pub me: Participant,
    pub rule: RestartRule,
    pub releases: Releases,
    pub silent_through: u64,
    pub vote_tracker: VoteTracker,
    pub promises: Arc<Promises>,
    pub status: Arc<Status>,
    pub wal: Wal,
    pub to_seconders: S,
    pub to_engines: S,
    pub to_own_engine: LoopbackSender,
}

/// The last thing that this server has sent for a view, since it last began to repeat them.
#[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
enum Sent {
    #[default]
    Nothing,
    Promise,
    Second,
    Certificate,
}

impl<S: Sender<PublicKey = PeerKey>> RecoveryVotes<S> {
    /// Acts until the last view from which this server abstains has ended. It never returns.
    pub async fn run<E: Engine, M: Machine>(mut self, mut runtime: Context<E, M>, fence: Arc<Fence<E, M>>) {
        let mut report = WaitReport::new(self.status.clone(), self.rule.faults);
        let (mut sent, mut repeat_at) = (BTreeMap::new(), runtime.current() + REPEAT_EVERY);
        loop {
            // Only an engine's progress counts. If all went past a notarized block that none of them holds, no later
            // block could have a parent. A notarized view stays open, since peers may be unable to leave it.
            let entry = self.vote_tracker.entry().as_ref().map(Signed::step);
            let (first_open, entered) =
                entry.map_or((1, 1), |step| (step.view + u64::from(step.is_second), step.view + 1));
            if first_open > self.silent_through || !fence.is_open() {
                drop(report);
                return future::pending().await;
            }
            let (mut wait, release) = (None, self.releases.at(runtime.current()));
            self.rule = self.rule.with(release);
            let of_peers = self.view_of_peers(entered, &mut runtime);
            let open = (first_open..=entered).chain(of_peers).filter(|&view| view <= self.silent_through);
            for view in Vec::from_iter(open) {
                if self.may_promise(view) && self.record_promise(view, &runtime).await {
                    wait = self.help_to_end(view, sent.entry(view).or_default(), &mut runtime);
                }
            }
            report.update(wait.filter(|_| entered <= self.silent_through), release, runtime.current());
            tokio::select! {
                biased;
                () = runtime.sleep_until(repeat_at) => {
                    (sent, repeat_at) = (BTreeMap::new(), runtime.current() + REPEAT_EVERY);
                    self.repeat_certificates();
                }
                () = self.vote_tracker.until_news() => {}
                () = self.promises.until_news() => {}
            }
        }
    }

    /// The view after its highest certificate, if its own engine is not there yet but f + 1 honest peers are, and so hold the block.
    /// This server may be unable to check that block, as when its clock is slow.
    fn view_of_peers(&self, entered: u64, random: &mut impl Runtime) -> Option<u64> {
        let view = Some(self.vote_tracker.certified_view() + 1).filter(|&view| view > entered)?;
        (self.standings(view, &self.votes_to_nullify(view, random)).len() >= self.rule.needed).then_some(view)
    }

    /// The peers that have promised `view`, or have cast one of these `votes` to nullify it.
    fn standings(&self, view: u64, votes: &BTreeMap<Participant, Nullify>) -> Standings {
        let mut standings = self.promises.promises(view);
        standings.extend(votes.keys().map(|&peer| (peer, Standing::Trusted)));
        standings
    }

    /// Returns false if its journal has, or may have, a vote to finalise that view.
    fn may_promise(&self, view: u64) -> bool {
        match self.vote_tracker.last_votes_of(self.me).3 {
            Some(Vote::Nullify(last)) => last.view().get() <= view,
            Some(last) => last.step() < end_of(view),
            None => true,
        }
    }

    async fn record_promise(&self, view: u64, runtime: &Context<impl Engine, impl Machine>) -> bool {
        // Peers that have lost votes count on each signer of a certificate to hold the certificate of the view before.
        if self.vote_tracker.durable_view() + 1 < view {
            self.wal.flush().await;
        }
        runtime.record_promise(end_of(view))
    }

    /// Sends whatever has become due for a view that it has promised. Returns what keeps it from seconding.
    fn help_to_end(&mut self, view: u64, sent: &mut Sent, random: &mut impl Runtime) -> Option<Wait> {
        let standing = Standing::of_abstainer(&self.status);
        if *sent < Sent::Promise {
            self.to_seconders.send(Recipients::All, Message::Promise(view, standing).encode(), true);
            *sent = Sent::Promise;
        }
        let mut votes = self.votes_to_nullify(view, random);
        if let Some(wait) = self.rule.wait(standing, &self.standings(view, &votes)) {
            return Some(wait);
        }
        let own = Nullify::sign::<Digest>(&self.scheme, round(view)).expect("the gate is open");
        if *sent < Sent::Second {
            self.to_seconders.send(Recipients::All, Message::Second(own.clone()).encode(), true);
            *sent = Sent::Second;
        }
        votes.insert(self.me, own);
        if *sent < Sent::Certificate
            && let Some(certificate) = self.complete(view, votes, random)
        {
            self.to_engines.send(Recipients::All, certificate.encode(), true);
            if let [own_key] = self.scheme.participants().as_ref() {
                let _ = self.to_own_engine.try_send((own_key.clone(), certificate.encode().into())); // It will be repeated.
            }
            *sent = Sent::Certificate;
        }
        None
    }

    /// An engine repeats the certificate by which it entered its view together with its vote, so a silent one never does.
    fn repeat_certificates(&mut self) {
        let mut certificates = Vec::from_iter(self.vote_tracker.entry());
        certificates.extend(self.vote_tracker.last_votes_of(self.me).0);
        certificates.dedup_by_key(|certificate| certificate.step());
        for certificate in certificates {
            self.to_engines.send(Recipients::All, certificate.encode(), true);
        }
    }

    /// Those that the peers' engines have cast. The engine reports a vote only if it came from its signer.
    fn votes_to_nullify(&self, view: u64, random: &mut impl Runtime) -> BTreeMap<Participant, Nullify> {
        let votes = self.vote_tracker.votes().into_iter().filter_map(|vote| match vote {
            Vote::Nullify(vote) if vote.signer() != self.me && self.is_genuine(&vote, view, random) => Some(vote),
            _ => None,
        });
        votes.map(|vote| (vote.signer(), vote)).collect()
    }

    /// Adds the peers' seconds to `votes`, and returns the certificate if that makes a quorum.
    fn complete(
        &self,
        view: u64,
        mut votes: BTreeMap<Participant, Nullify>,
        random: &mut impl Runtime,
    ) -> Option<Certificate> {
        let quorum = self.scheme.participants().len() - self.rule.faults;
        votes.extend(
            self.promises.seconds(view).into_iter().filter(|(_, second)| self.is_genuine(second, view, random)),
        );
        let signers = NonEmpty::try_new(votes.values().take(quorum)).filter(|_| votes.len() >= quorum)?;
        Nullification::from_nullifies(&self.scheme, signers, &Sequential).ok().map(Certificate::Nullification)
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
