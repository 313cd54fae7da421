//! An empty block from which a network can start again, if only a state is left.
//!
//! The engine begins only at a block that it holds, with its finalization, and a header names its block only by a hash. So a quorum
//! of operators make the same child of that header, and sign its finalization by hand. That begins a second history.

use commonware_codec::{DecodeExt, Encode};
use commonware_consensus::{
    simplex::{
        scheme::ed25519::Scheme,
        types::{Attributable, Finalization, Finalize, Proposal},
    },
    types::{self, Round, View},
};
use commonware_cryptography::{Digestible, blake3::Digest};
use commonware_parallel::Sequential;
use commonware_utils::iter::NonEmpty;
use std::collections::BTreeMap;
use troth_model::{Header, SecretKey, Timestamp};

use crate::{
    Epoch, Error,
    block::{Block, Head},
    consensus::signer,
};

pub struct RestartBlock {
    pub block: Block,
    proposal: Proposal<Digest>,
    scheme: Scheme,
}

impl RestartBlock {
    /// `parent` is a header of `epoch`, and not its last.
    pub fn after(parent: &Header, epoch: &Epoch, key: &SecretKey) -> Result<Self, Error> {
        let (chain, view) = (epoch.chain()?, parent.view + 1);
        let head = Head {
            view,
            parent_view: parent.view,
            leader: chain.leader_number(view) as u16,
            height: parent.height.next(),
            time: Timestamp(parent.time.0 + 1),
            parent: parent.block,
            ..epoch.first_head()
        };
        let block = Block::checked(&chain, head, Vec::new()).expect("it is the epoch's own");
        let round = Round::new(types::Epoch::zero(), View::new(view));
        let scheme = Scheme::signer(&epoch.namespace(), (*chain.servers).clone(), signer(key));
        Ok(Self {
            proposal: Proposal::new(round, View::new(parent.view), block.digest()),
            scheme: scheme.ok_or(Error::Outsider(key.public()))?,
            block,
        })
    }

    /// This validator's encoded vote to finalize the block.
    pub fn vote(&self) -> Vec<u8> {
        Finalize::sign(&self.scheme, self.proposal.clone()).expect("the scheme has a key").encode().into()
    }

    /// The encoded finalization, if a quorum's votes for this block are among `votes`. Otherwise it returns how many are.
    pub fn finalization(&self, votes: Vec<Vec<u8>>) -> Result<Vec<u8>, usize> {
        let votes = votes.into_iter().filter_map(|bytes| Finalize::<Scheme, Digest>::decode(bytes).ok());
        let votes = votes
            .filter(|vote| vote.proposal == self.proposal && vote.verify(&mut rand::rng(), &self.scheme, &Sequential));
        let votes = BTreeMap::from_iter(votes.map(|vote| (vote.signer(), vote)));
        let whole = NonEmpty::try_new(votes.values())
            .and_then(|votes| Finalization::from_finalizes(&self.scheme, votes, &Sequential).ok());
        whole.map(|whole| whole.encode().into()).ok_or(votes.len())
    }
}
