//! Finding out, at every start, whether this server has forgotten votes of its own.
//!
//! It asks its peers for their highest certificate, and for the newest thing that they saw it sign. A vote is journalled
//! before it is sent, so a server with an intact journal is never shown a newer one, and may vote at once. That matters:
//! if every restart meant silence, restarting all servers would stop the chain for good.
//!
//! A server that is shown a newer vote, or whose journal has none, stays silent through the highest certified view + 2.
//! To vote in view v it needed a certificate for v - 1. Some honest signer of that is among those who answer, and holds
//! a certificate for v - 2 at least. `journal/rejoining.md` says what this does not cover.

use commonware_actor::Feedback;
use commonware_codec::{Decode, Encode};
use commonware_consensus::{
    Reporter, Viewable,
    simplex::types::{self, Activity, Attributable},
};
use commonware_cryptography::{
    blake3::Digest,
    certificate::{Scheme as _, Verifier},
};
use commonware_p2p::{Receiver, Recipients, Sender};
use commonware_parallel::Sequential;
use commonware_utils::{Participant, ordered::Quorum};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use super::Scheme;
use crate::{PeerKey, Runtime};

const ASK_EVERY: Duration = Duration::from_millis(100);

type Certificate = types::Certificate<Scheme, Digest>;
type Vote = types::Vote<Scheme, Digest>;
/// The highest certificate; the highest that the asker signed; and its highest vote. A question is an empty message.
type Testimony = (Option<Certificate>, Option<Certificate>, Option<Vote>);

/// What this server has seen signed, since it started or in its journal, which the engine reports as it reads it.
#[derive(Clone, Default)]
pub struct Witness(Arc<Mutex<Seen>>);

#[derive(Default)]
struct Seen {
    highest: Option<Certificate>,
    signed_by: BTreeMap<Participant, Certificate>,
    voted_by: BTreeMap<Participant, Vote>,
}

/// What the peers have proven so far.
#[derive(Default)]
struct Inquiry {
    answered: BTreeSet<Participant>,
    highest_view: u64,
    own_view: u64,
}

pub struct Rejoin {
    pub scheme: Scheme,
    pub witness: Witness,
    pub faults: usize,
}

impl Rejoin {
    /// Opens the gate once enough peers have answered, and answers theirs for as long as the server runs.
    pub async fn run(
        self,
        mut runtime: impl Runtime,
        (mut to_peers, mut from_peers): (impl Sender<PublicKey = PeerKey>, impl Receiver<PublicKey = PeerKey>),
    ) {
        let me = self.scheme.me().and_then(|me| me.signer()).expect("a server is in its committee");
        // Up to f peers were outside any one quorum and up to f lie. But up to f may never answer.
        let needed = (2 * self.faults + 1).min(self.scheme.participants().len() - 1 - self.faults);
        let (mut inquiry, mut next_question) = (Some(Inquiry::default()), runtime.current());
        loop {
            let is_journal_read = self.scheme.was_tried();
            if let Some(inquiry) = inquiry.take_if(|inquiry| is_journal_read && inquiry.answered.len() >= needed) {
                self.open_gate(me, &inquiry);
            }
            let (peer, message) = tokio::select! {
                biased;
                () = runtime.sleep_until(next_question), if inquiry.is_some() => {
                    next_question = runtime.current() + ASK_EVERY;
                    to_peers.send(Recipients::All, Vec::<u8>::new(), true);
                    continue;
                }
                received = from_peers.recv() => match received {
                    Ok(received) => received,
                    Err(_) => return,
                },
            };
            let Some(number) = self.scheme.participants().index(&peer) else { continue };
            if message.is_empty() {
                if self.scheme.was_tried() {
                    to_peers.send(Recipients::One(peer), self.witness.testify(number).encode(), true);
                }
            } else if let Some(inquiry) = inquiry.as_mut().filter(|inquiry| !inquiry.answered.contains(&number)) {
                let limit = self.scheme.certificate_codec_config();
                let Ok(testimony) = Testimony::decode_cfg(message, &(limit, limit, ())) else { continue };
                inquiry.answered.insert(number);
                inquiry.weigh(testimony, me, &self.scheme, &mut runtime);
            }
        }
    }

    fn open_gate(&self, me: Participant, &Inquiry { highest_view, own_view, .. }: &Inquiry) {
        let journalled = self.witness.0.lock().voted_by.get(&me).map_or(0, view);
        if own_view > journalled || (journalled == 0 && highest_view > 0) {
            let silent_through = own_view.max(highest_view + 2);
            tracing::info!(
                journalled,
                own_view,
                silent_through,
                "this server may have forgotten votes, so it sits some out"
            );
            self.scheme.open_above(silent_through);
        } else {
            self.scheme.open_above(0);
        }
    }
}

impl Inquiry {
    /// Only signatures count, so a liar can keep nobody silent for longer than the truth would.
    fn weigh(
        &mut self,
        (highest, signed, vote): Testimony,
        me: Participant,
        scheme: &Scheme,
        random: &mut impl Runtime,
    ) {
        for certificate in
            highest.iter().chain(&signed).filter(|certificate| certificate.verify(random, scheme, &Sequential))
        {
            self.highest_view = self.highest_view.max(view(certificate));
            if signers(certificate).contains(&me) {
                self.own_view = self.own_view.max(view(certificate));
            }
        }
        let is_genuine = |vote: &Vote| match vote {
            Vote::Notarize(vote) => vote.verify(random, scheme, &Sequential),
            Vote::Nullify(vote) => vote.verify::<_, Digest>(random, scheme, &Sequential),
            Vote::Finalize(vote) => vote.verify(random, scheme, &Sequential),
        };
        let own_vote = vote.filter(|vote| voter(vote) == me).filter(is_genuine);
        self.own_view = self.own_view.max(own_vote.as_ref().map_or(0, view));
    }
}

impl Witness {
    fn testify(&self, asker: Participant) -> Testimony {
        let seen = self.0.lock();
        (seen.highest.clone(), seen.signed_by.get(&asker).cloned(), seen.voted_by.get(&asker).cloned())
    }

    fn saw_vote(&self, vote: Vote) {
        keep_newest(&mut self.0.lock().voted_by, voter(&vote), &vote);
    }

    fn saw_certificate(&self, certificate: Certificate) {
        let seen = &mut *self.0.lock();
        signers(&certificate).into_iter().for_each(|signer| keep_newest(&mut seen.signed_by, signer, &certificate));
        if seen.highest.as_ref().is_none_or(|highest| view(highest) < view(&certificate)) {
            seen.highest = Some(certificate);
        }
    }
}

impl Reporter for Witness {
    type Activity = Activity<Scheme, Digest>;

    fn report(&mut self, activity: Self::Activity) -> Feedback {
        match activity {
            Activity::Notarize(vote) => self.saw_vote(Vote::Notarize(vote)),
            Activity::Nullify(vote) => self.saw_vote(Vote::Nullify(vote)),
            Activity::Finalize(vote) => self.saw_vote(Vote::Finalize(vote)),
            Activity::Notarization(certificate) => self.saw_certificate(Certificate::Notarization(certificate)),
            Activity::Nullification(certificate) => self.saw_certificate(Certificate::Nullification(certificate)),
            Activity::Finalization(certificate) => self.saw_certificate(Certificate::Finalization(certificate)),
            _ => {}
        }
        Feedback::Ok
    }
}

fn keep_newest<T: Viewable + Clone>(newest: &mut BTreeMap<Participant, T>, signer: Participant, signed: &T) {
    if newest.get(&signer).is_none_or(|kept| view(kept) < view(signed)) {
        newest.insert(signer, signed.clone());
    }
}

fn view(signed: &impl Viewable) -> u64 {
    signed.view().get()
}

fn signers(certificate: &Certificate) -> Vec<Participant> {
    match certificate {
        Certificate::Notarization(one) => one.certificate.signers.iter().collect(),
        Certificate::Nullification(one) => one.certificate.signers.iter().collect(),
        Certificate::Finalization(one) => one.certificate.signers.iter().collect(),
    }
}

fn voter(vote: &Vote) -> Participant {
    match vote {
        Vote::Notarize(vote) => vote.signer(),
        Vote::Nullify(vote) => vote.signer(),
        Vote::Finalize(vote) => vote.signer(),
    }
}
