//! How a server reaches its peers, on a real network or a simulated one.

mod inbound;
mod outbound;
mod reply_budget;

use commonware_codec::DecodeExt;
use commonware_consensus::{
    marshal::{self, standard::Standard},
    simplex,
};
use commonware_cryptography::blake3::Digest;
use commonware_p2p::{Channel, Receiver};
use commonware_runtime::Quota;
use commonware_utils::{NZU32, ordered::Set};
use futures::{FutureExt, future};
use troth_model::{BacklogNote, Committee, Founding};

use crate::{
    Error, HeaderMessage,
    block::{Block, Chain},
    consensus::Scheme,
    gossip,
    relay::{ASK_BYTES_MAX, NAMES_BYTES_MAX},
};
use inbound::BoundedReceiver;
use outbound::BoundedSender;
pub use reply_budget::limit_replies;

/// A server's public key, as the engine holds it.
pub type PeerKey = commonware_cryptography::ed25519::PublicKey;

/// The number of each channel, and how many messages a peer may send on it.
pub const CHANNELS: [(Channel, Quota); 12] = [
    (0, Quota::per_second(NZU32!(256))), // votes
    (1, Quota::per_second(NZU32!(256))), // certificates
    (2, Quota::per_second(NZU32!(256))), // missing certificates
    (3, Quota::per_second(NZU32!(32))),  // proposed blocks
    (4, Quota::per_second(NZU32!(64))),  // missing blocks
    (5, Quota::per_second(NZU32!(128))), // transactions
    (6, Quota::per_second(NZU32!(128))), // what a restarted server has signed, and grants
    (7, Quota::per_second(NZU32!(512))), // time readings
    (8, Quota::per_second(NZU32!(128))), // signatures of headers
    (9, Quota::per_second(NZU32!(8))),   // backlog notes
    (10, Quota::per_second(NZU32!(32))), // asks for listed transactions
    (11, Quota::per_second(NZU32!(32))), // clock probes
];

pub struct Links<Sender, Receiver, Peers, Blocker> {
    /// One for each of [`CHANNELS`], in order.
    pub channels: [(Sender, Receiver); CHANNELS.len()],
    /// Says who the peers are.
    pub peers: Peers,
    /// Cuts off a peer that is caught lying.
    pub blocker: Blocker,
}

/// The committee's keys. The engine numbers them in sorted order, which must therefore be the committee's order too.
pub fn peer_keys(committee: &Committee) -> Result<Set<PeerKey>, Error> {
    let Committee(keys) = committee;
    if !(1..=usize::from(u16::MAX)).contains(&keys.len()) || !keys.is_sorted_by(|a, b| a < b) {
        return Err(Error::BadCommittee);
    }
    let keys: Result<Vec<_>, _> = keys.iter().map(|key| PeerKey::decode(key.0.to_vec())).collect();
    keys.map(Set::from_iter_dedup).map_err(|_| Error::BadCommittee)
}

/// Bounds the bytes that each peer can make this server hold on each channel. The future must run from the start.
pub fn bounded<S: Clone, R: Receiver<PublicKey = PeerKey>>(
    channels: [(S, R); CHANNELS.len()],
    chain: &Chain,
    own: &PeerKey,
    peer_queue_bytes: usize,
) -> ([(BoundedSender<S>, BoundedReceiver); CHANNELS.len()], impl Future<Output = ()> + use<S, R>) {
    let bytes_max = channel_bytes_max(chain);
    let mut drains = Vec::new();
    let channels = channels.map(|(sender, receiver)| {
        let message_bytes_max = bytes_max[drains.len()];
        let (receiver, drain) = inbound::bounded(receiver, CHANNELS[drains.len()], message_bytes_max, peer_queue_bytes);
        drains.push(drain);
        let peers = chain.servers.iter().filter(|&peer| peer != own);
        (BoundedSender::new(sender, peers, message_bytes_max, 2 * peer_queue_bytes), receiver)
    });
    (channels, future::join_all(drains).map(drop))
}

/// The longest message that the network must carry: a full block with its certificate, or with its names.
pub fn message_bytes_max(founding: &Founding) -> Result<u32, Error> {
    Ok(channel_bytes_max(&Chain::new(founding)?).into_iter().fold(0, usize::max) as u32)
}

/// The longest message that an honest server sends on each of [`CHANNELS`].
fn channel_bytes_max(chain: &Chain) -> [usize; CHANNELS.len()] {
    const FEW_FIELDS: usize = 128;
    let servers = chain.servers.len() as u32;
    let certificate = simplex::max_payload_size::<Scheme, Digest>(servers);
    let block = marshal::max_payload_size::<Standard<Block>, Scheme>(servers, chain);
    [
        certificate,                                   // votes
        certificate,                                   // certificates
        certificate,                                   // missing certificates
        block + NAMES_BYTES_MAX,                       // proposed blocks
        block,                                         // missing blocks
        gossip::MESSAGE_BYTES_MAX,                     // transactions
        4 * certificate + FEW_FIELDS,                  // what a restarted server has signed
        FEW_FIELDS,                                    // time readings
        HeaderMessage::bytes_max(chain.servers.len()), // signatures of headers
        BacklogNote::BYTES_MAX,                        // backlog notes
        ASK_BYTES_MAX,                                 // asks for listed transactions
        FEW_FIELDS,                                    // clock probes
    ]
}
