//! Every vote and certificate that an honest server sends, whether or not it arrives.

use commonware_codec::{Decode, DecodeExt};
use commonware_consensus::{
    Viewable,
    simplex::{scheme::ed25519::Scheme, types},
};
use commonware_cryptography::blake3::Digest;
use std::collections::{BTreeMap, BTreeSet};

pub type Vote = types::Vote<Scheme, Digest>;
type Certificate = types::Certificate<Scheme, Digest>;

#[derive(Default)]
pub struct Watch {
    /// By server and view.
    votes: BTreeMap<(usize, u64), Vec<Vote>>,
    /// By holder and signer, the highest view of a certificate that the one passed on and the other signed.
    vouched: BTreeMap<(usize, usize), u64>,
    /// Blocks with a false root or time.
    pub false_blocks: BTreeSet<Digest>,
    pub misdeeds: Vec<Misdeed>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Misdeed {
    VotedTwice { server: usize, view: u64 },
    FinalisedFalsehood { server: usize, view: u64 },
}

/// How far a server has voted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct LastVote {
    pub view: u64,
    /// Whether it has voted to finalise that view's block.
    pub is_final: bool,
}

impl Watch {
    pub fn saw_vote(&mut self, server: usize, bytes: &[u8]) {
        let vote = Vote::decode(bytes.to_vec()).expect("an honest vote is well formed");
        let view = vote.view().get();
        let earlier = self.votes.entry((server, view)).or_default();
        if earlier.iter().any(|earlier| conflict(earlier, &vote)) {
            self.misdeeds.push(Misdeed::VotedTwice { server, view });
        }
        if matches!(&vote, Vote::Finalize(vote) if self.false_blocks.contains(&vote.proposal.payload)) {
            self.misdeeds.push(Misdeed::FinalisedFalsehood { server, view });
        }
        earlier.push(vote);
    }

    pub fn saw_certificate(&mut self, holder: usize, bytes: &[u8], servers: usize) {
        let certificate = Certificate::decode_cfg(bytes.to_vec(), &servers).expect("an honest one is well formed");
        let signers = match &certificate {
            Certificate::Notarization(one) => &one.certificate.signers,
            Certificate::Nullification(one) => &one.certificate.signers,
            Certificate::Finalization(one) => &one.certificate.signers,
        };
        for signer in signers.iter() {
            let highest = self.vouched.entry((holder, signer.into())).or_default();
            *highest = certificate.view().get().max(*highest);
        }
    }

    pub fn last_vote(&self, server: usize) -> LastVote {
        let last = self.votes.range((server, 0)..(server + 1, 0)).next_back();
        last.map_or_else(LastVote::default, |(&(_, view), votes)| LastVote {
            view,
            is_final: votes.iter().any(|vote| matches!(vote, Vote::Finalize(_))),
        })
    }

    /// How many others can prove that `server` voted after `view`.
    pub fn witnesses(&self, server: usize, view: u64) -> usize {
        let is_witness =
            |&(&(holder, signer), &highest): &(_, _)| signer == server && holder != server && highest > view;
        self.vouched.iter().filter(is_witness).count()
    }

    /// For a server that has lost what it knew of the others.
    pub fn discount(&mut self, witness: usize) {
        self.vouched.retain(|&(holder, _), _| holder != witness);
    }

    /// Lets `server` contradict its votes so far.
    pub fn excuse(&mut self, server: usize) {
        self.votes.retain(|&(voter, _), _| voter != server);
    }
}

fn conflict(one: &Vote, other: &Vote) -> bool {
    match (one, other) {
        (Vote::Notarize(one), Vote::Notarize(other)) => one.proposal != other.proposal,
        (Vote::Finalize(one), Vote::Finalize(other)) => one.proposal != other.proposal,
        (Vote::Finalize(_), Vote::Nullify(_)) | (Vote::Nullify(_), Vote::Finalize(_)) => true,
        _ => false,
    }
}
