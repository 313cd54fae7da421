//! Lets a network's only validator give its own engine a certificate that it has assembled from [seconds](super::recovery_votes).
//!
//! The network carries no message to its sender. Any other validator gets the certificate back from its peers' engines.

use commonware_p2p::{Message, Receiver};
use std::num::NonZeroUsize;
use tokio::sync::mpsc;

use crate::PeerKey;

pub type LoopbackSender = mpsc::Sender<Message<PeerKey>>;

#[derive(Debug)]
pub struct Loopback<R> {
    network: R,
    own: mpsc::Receiver<Message<PeerKey>>,
}

impl<R> Loopback<R> {
    pub fn new(network: R) -> (LoopbackSender, Self) {
        // At most two views are open at once.
        let (sender, own) = mpsc::channel(2);
        (sender, Self { network, own })
    }
}

impl<R: Receiver<PublicKey = PeerKey>> Receiver for Loopback<R> {
    type Error = R::Error;
    type PublicKey = PeerKey;

    async fn recv(&mut self) -> Result<Message<PeerKey>, R::Error> {
        tokio::select! {
            biased;
            Some(message) = self.own.recv() => Ok(message),
            received = self.network.recv() => received,
        }
    }

    fn capacity(&self) -> NonZeroUsize {
        self.network.capacity()
    }
}
