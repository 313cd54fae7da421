use commonware_cryptography::{Signer, ed25519::PrivateKey};
use commonware_runtime::{Runner, deterministic};
use troth_model::Hash;

use super::*;
use crate::{
    pending::tests::transaction,
    relay::tests::{Waiting, large},
};

fn message(transactions: &[SignedTransaction]) -> Vec<u8> {
    let mut bytes = Vec::new();
    write_transactions(transactions, &mut bytes);
    bytes
}

/// A liar sends its `lies`, and then an honest peer a message. Returns how many of the liar's reach a checker that is stuck.
fn heard_of(lies: Vec<Vec<u8>>) -> usize {
    let [liar, honest] = [1, 2].map(|seed| PrivateKey::from_seed(seed).public_key());
    let lies = lies.into_iter().map(|lie| (liar.clone(), lie));
    let peers = Waiting(lies.chain([(honest.clone(), message(&vec![large(0); 3]))]).collect());
    let (checker, mut heard) = mpsc::unbounded_channel();
    deterministic::Runner::default().start(|clock| Unchecked::default().hear(clock, Hash::default(), peers, checker));
    let mut senders = Vec::from_iter(std::iter::from_fn(|| Some(heard.try_recv().ok()?.peer.clone())));
    assert_eq!(senders.pop(), Some(honest));
    senders.len()
}

#[test]
fn a_peer_goes_unheard_after_a_malformed_or_overlong_batch() {
    let good = message(&[transaction(1)]);
    assert_eq!(heard_of(vec![good.clone(); 3]), 3);
    for bad in [[&good[..], &[1]].concat(), Vec::new(), message(&vec![large(0); 4])] {
        assert_eq!(heard_of(vec![good.clone(), bad, good.clone()]), 1);
    }
}

#[test]
fn one_peer_cannot_fill_the_room_for_unchecked_gossip() {
    assert_eq!(heard_of(vec![message(&[large(0)]); 20]), 4);
}
