//! Values that the unit tests of this crate and of `troth-server` share.

use commonware_p2p::{Message, Receiver};
use std::{collections::VecDeque, io, num::NonZeroUsize};
use troth_model::{Committee, Genesis, Hash, SecretKey, SignedTransaction, Timestamp, Transaction};

use crate::{
    PeerKey,
    block::{Block, Chain, Head},
    relay::{OwnProposal, Salt},
};

const SALT: Salt = [3; 16];

/// Here a transaction goes by its expiry.
pub fn transaction(expiry: u64) -> SignedTransaction {
    let (key, expiry) = (SecretKey::from_seed([7; 32]), Timestamp(expiry));
    Transaction { signer: key.public(), salt: [0; 16], expiry, reads: None, statements: Vec::new() }
        .sign(Hash::default(), &key)
}

/// Of four servers.
pub fn founding() -> Genesis {
    let mut keys = Vec::from_iter((1..=4).map(|seed| SecretKey::from_seed([seed; 32]).public()));
    keys.sort();
    Genesis { time: Timestamp(0), committee: Committee(keys), catalogue: Hash::default(), tries: Hash::default() }
}

pub(crate) fn turn(view: u64, body: &[SignedTransaction]) -> OwnProposal {
    let chain = Chain::new(&founding()).unwrap();
    let leader = chain.leader_number(view) as u16;
    let head =
        Head { view, leader, time: Timestamp(1), body: SignedTransaction::body_hash(body), ..Head::first(&founding()) };
    OwnProposal::new(Block::new(head, body.into(), chain.leader(view).clone()), SALT)
}

/// The bytes of a list that carries all its transactions.
pub fn whole_list(view: u64, body: &[SignedTransaction]) -> Vec<u8> {
    turn(view, body).list(|_, _| true).encode()
}

/// A channel on which these messages wait, and which then closes.
#[derive(Debug)]
pub struct Waiting(pub VecDeque<(PeerKey, Vec<u8>)>);

impl Receiver for Waiting {
    type Error = io::Error;
    type PublicKey = PeerKey;

    async fn recv(&mut self) -> io::Result<Message<PeerKey>> {
        self.0.pop_front().map(|(peer, bytes)| (peer, bytes.into())).ok_or(io::ErrorKind::BrokenPipe.into())
    }

    fn capacity(&self) -> NonZeroUsize {
        NonZeroUsize::MAX
    }
}
