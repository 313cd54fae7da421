//! Every vote, certificate and signature of a header that an honest server sends, whether or not it arrives.
//!
//! Each epoch's engine counts its views from 0. Here a view has the number of its epoch in its high bits.

use commonware_codec::{Decode, DecodeExt};
use commonware_consensus::{
    Viewable,
    simplex::{scheme::ed25519::Scheme, types},
};
use commonware_cryptography::blake3::Digest;
use std::collections::{BTreeMap, BTreeSet};
use troth_model::{Committee, Hash, HeaderId, Height, Timestamp, wire};
use troth_node::{Head, HeaderMessage, Service};

use super::knowledge::{Knowledge, Step};

pub type Vote = types::Vote<Scheme, Digest>;
type Certificate = types::Certificate<Scheme, Digest>;

#[derive(Default)]
pub struct Watch {
    /// How many peers a starting server may do without. It hears 2f + 1, or all but f if that is fewer.
    unheard: usize,
    /// How many honest servers are in any quorum.
    honest_in_quorum: usize,
    quorum: usize,
    /// The views whose nullification an honest server has seconded.
    seconded: BTreeSet<u64>,
    /// The view of each block that has been proposed, by its height and time.
    proposals: BTreeMap<(Height, Timestamp), u64>,
    /// The honest servers that have voted to finalise, by view.
    finalisers: BTreeMap<u64, BTreeSet<usize>>,
    /// The first header that an honest server signed at each height.
    signed_headers: BTreeMap<Height, Hash>,
    /// By server and view.
    votes: BTreeMap<(usize, u64), Vec<Sent>>,
    /// Servers that have not voted since they started.
    starting: BTreeMap<usize, Service>,
    voting: BTreeSet<usize>,
    /// For a server whose lost votes had too few witnesses, the last vote on its old disk. It ends at its next vote.
    doubts: BTreeMap<usize, LastVote>,
    pub knowledge: Knowledge,
    /// Servers that have contradicted a vote of which they could not learn. See `journal/rejoining.md`.
    pub excused: BTreeSet<usize>,
    /// Blocks that are not valid.
    pub false_blocks: BTreeSet<Digest>,
    pub violations: Vec<Violation>,
}

struct Sent {
    step: Step,
    vote: Vote,
    /// A rollback lost it, and no peer that the server then heard could show it that.
    is_untraceable: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Violation {
    VotedWhileBehind {
        server: usize,
        executed_view: u64,
        final_view: u64,
    },
    VotedTwice {
        server: usize,
        view: u64,
    },
    FinalisedFalsehood {
        server: usize,
        view: u64,
    },
    /// An honest server has seconded its nullification, and a quorum of honest servers have voted to finalise it.
    SecondedFinalView {
        view: u64,
    },
    SignedBeforeFinal {
        server: usize,
        height: Height,
    },
    /// It is not the one that it, or another honest server, signed earlier.
    SignedAnotherHeader {
        server: usize,
        height: Height,
    },
}

/// How far a server has voted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct LastVote {
    pub view: u64,
    /// Whether it has voted to finalise that view's block.
    pub is_final: bool,
}

impl Watch {
    pub fn new(committee: &Committee) -> Self {
        let (peers, faults) = (committee.0.len() - 1, committee.faults());
        let unheard = peers.saturating_sub(2 * faults + 1).max(faults);
        Self { unheard, quorum: committee.quorum(), honest_in_quorum: committee.quorum() - faults, ..Self::default() }
    }

    pub fn started(&mut self, server: usize, service: Service, now: Timestamp) {
        self.starting.insert(server, service);
        self.knowledge.started(server, now);
    }

    pub fn stopped(&mut self, server: usize, now: Timestamp) {
        self.voting.remove(&server);
        self.knowledge.stopped(server, now);
    }

    pub fn rolled_back(&mut self, server: usize, remembered: LastVote) {
        if self.knowledge.witnesses(server, remembered.view) <= self.unheard && self.last_vote(server) > remembered {
            self.doubts.insert(server, remembered);
        }
    }

    pub fn saw_vote(&mut self, server: usize, epoch: u64, bytes: &[u8]) {
        if let Some(service) = self.starting.remove(&server) {
            self.saw_first_vote(server, in_epoch(epoch, service.status.executed_view()));
        }
        let vote = Vote::decode(bytes.to_vec()).expect("an honest vote is well formed");
        let view = in_epoch(epoch, vote.view().get());
        let earlier = self.votes.entry((server, view)).or_default();
        for contradicted in earlier.iter().filter(|earlier| conflict(&earlier.vote, &vote)) {
            match contradicted.is_untraceable {
                true => drop(self.excused.insert(server)),
                false => self.violations.push(Violation::VotedTwice { server, view }),
            }
        }
        if matches!(&vote, Vote::Finalize(vote) if self.false_blocks.contains(&vote.proposal.payload)) {
            self.violations.push(Violation::FinalisedFalsehood { server, view });
        }
        if matches!(vote, Vote::Finalize(_)) {
            self.finalisers.entry(view).or_default().insert(server);
        }
        earlier.push(Sent { step: step(epoch, &vote), vote, is_untraceable: false });
        self.check_seconds(view);
    }

    pub fn saw_second(&mut self, epoch: u64, bytes: &[u8]) {
        let second = types::Nullify::<Scheme>::decode(bytes.to_vec()).expect("an honest second is well formed");
        let view = in_epoch(epoch, second.view().get());
        self.seconded.insert(view);
        self.check_seconds(view);
    }

    fn check_seconds(&mut self, view: u64) {
        if self.seconded.contains(&view) && self.finalisers.get(&view).is_some_and(|all| all.len() >= self.quorum) {
            self.violations.push(Violation::SecondedFinalView { view });
        }
    }

    pub fn saw_proposal(&mut self, head: &Head) {
        self.proposals.entry((head.height, head.time)).or_insert(in_epoch(head.epoch, head.view));
    }

    pub fn proposals(&self) -> usize {
        self.proposals.len()
    }

    /// No block is final before enough honest servers have voted to finalise it, or one in a later view.
    pub fn saw_header_message(&mut self, server: usize, bytes: &[u8]) {
        let Some(HeaderId { height, time, hash, .. }) = signed_header(bytes) else { return };
        let is_final = |&view: &u64| self.finalisers.range(view..).any(|(_, some)| some.len() >= self.honest_in_quorum);
        if !self.proposals.get(&(height, time)).is_some_and(is_final) {
            self.violations.push(Violation::SignedBeforeFinal { server, height });
        }
        if *self.signed_headers.entry(height).or_insert(hash) != hash {
            self.violations.push(Violation::SignedAnotherHeader { server, height });
        }
    }

    fn saw_first_vote(&mut self, server: usize, executed_view: u64) {
        self.voting.insert(server);
        let final_view = self.knowledge.owed(server, self.unheard);
        if executed_view < final_view {
            self.violations.push(Violation::VotedWhileBehind { server, executed_view, final_view });
        }
        let Some(remembered) = self.doubts.remove(&server) else { return };
        let shown = self.knowledge.shown(server);
        for sent in self.votes.range_mut((server, remembered.view)..(server + 1, 0)).flat_map(|(_, votes)| votes) {
            let is_lost = sent.step > (remembered.view, remembered.is_final);
            sent.is_untraceable |= is_lost && shown.0 <= remembered.view && shown < sent.step;
        }
    }

    /// An engine need heed a vote only if it has come as far as that round.
    pub fn saw_arrival(&mut self, holder: usize, signer: usize, epoch: u64, bytes: &[u8], now: Timestamp) {
        let step = step(epoch, &Vote::decode(bytes.to_vec()).expect("even a traitor's vote is well formed"));
        if self.voting.contains(&holder) && step.0 <= self.last_vote(holder).view {
            self.knowledge.received(holder, signer, step, now);
        }
    }

    pub fn saw_certificate(&mut self, holder: usize, epoch: u64, bytes: &[u8], validators: &[usize]) {
        let certificate =
            Certificate::decode_cfg(bytes.to_vec(), &validators.len()).expect("an honest one is well formed");
        let signers = match &certificate {
            Certificate::Notarization(one) => &one.certificate.signers,
            Certificate::Nullification(one) => &one.certificate.signers,
            Certificate::Finalization(one) => &one.certificate.signers,
        };
        let step = (in_epoch(epoch, certificate.view().get()), !matches!(certificate, Certificate::Notarization(_)));
        let is_final = matches!(certificate, Certificate::Finalization(_));
        self.knowledge.passed_on(holder, signers.iter().map(|signer| validators[usize::from(signer)]), step, is_final);
    }

    pub fn votes_sent(&self, server: usize) -> usize {
        self.votes.range((server, 0)..(server + 1, 0)).map(|(_, votes)| votes.len()).sum()
    }

    pub fn last_vote(&self, server: usize) -> LastVote {
        let last = self.votes.range((server, 0)..(server + 1, 0)).next_back();
        last.map_or_else(LastVote::default, |(&(_, view), votes)| LastVote {
            view,
            is_final: votes.iter().any(|sent| matches!(sent.vote, Vote::Finalize(_))),
        })
    }
}

/// `None` if the message is a certificate.
pub fn signed_header(message: &[u8]) -> Option<HeaderId> {
    match wire::decode(message, usize::MAX, "message").expect("honest code has made it") {
        HeaderMessage::Signature(header, _) => Some(header),
        HeaderMessage::Certificate(_) | HeaderMessage::Warning | HeaderMessage::Congested => None,
    }
}

fn in_epoch(epoch: u64, view: u64) -> u64 {
    epoch << u32::BITS | view
}

fn step(epoch: u64, vote: &Vote) -> Step {
    (in_epoch(epoch, vote.view().get()), !matches!(vote, Vote::Notarize(_)))
}

fn conflict(one: &Vote, other: &Vote) -> bool {
    match (one, other) {
        (Vote::Notarize(one), Vote::Notarize(other)) => one.proposal != other.proposal,
        (Vote::Finalize(one), Vote::Finalize(other)) => one.proposal != other.proposal,
        (Vote::Finalize(_), Vote::Nullify(_)) | (Vote::Nullify(_), Vote::Finalize(_)) => true,
        _ => false,
    }
}
