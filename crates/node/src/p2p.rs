//! How a server reaches its peers, on a real network or a simulated one.

mod channel;
mod inbound;
mod outbound;

use commonware_p2p::Receiver;
use futures::{FutureExt, future};
use troth_model::Founding;

use crate::{Error, PeerKey, block::Chain};
pub use channel::{Channel, PerChannel};
use inbound::BoundedReceiver;
use outbound::BoundedSender;

pub struct Links<Sender, Receiver, Peers, Blocker> {
    pub channels: PerChannel<(Sender, Receiver)>,
    /// Says who the peers are.
    pub peers: Peers,
    /// Cuts off a peer that is caught lying.
    pub blocker: Blocker,
}

/// Bounds the bytes that each peer can make this server hold on each channel. The future must run from the start.
pub fn bounded<S: Clone, R: Receiver<PublicKey = PeerKey>>(
    channels: PerChannel<(S, R)>,
    chain: &Chain,
    own: &PeerKey,
    peer_queue_bytes: usize,
) -> (PerChannel<(BoundedSender<S>, BoundedReceiver)>, impl Future<Output = ()> + use<S, R>) {
    let mut drains = Vec::new();
    let channels = channels.map(|channel, (sender, receiver)| {
        let message_bytes_max = channel.message_bytes_max(chain);
        let (receiver, drain) =
            inbound::bounded(receiver, (channel.number(), channel.quota()), message_bytes_max, peer_queue_bytes);
        drains.push(drain);
        let peers = chain.servers.iter().filter(|&peer| peer != own);
        (BoundedSender::new(sender, peers, message_bytes_max, 2 * peer_queue_bytes), receiver)
    });
    (channels, future::join_all(drains).map(drop))
}

/// The longest message that the network must carry: a full block with its certificate, or with its names.
pub fn message_bytes_max(founding: &Founding) -> Result<u32, Error> {
    let chain = Chain::new(founding)?;
    Ok(Channel::all().map(|channel| channel.message_bytes_max(&chain)).fold(0, usize::max) as u32)
}
