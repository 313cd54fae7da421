//! Encrypted TCP connections to the committee, on which each server is known by its key.

mod list;
mod tracker;
pub mod versions;

use commonware_cryptography::ChaCha20Poly1305;
use commonware_p2p::authenticated::lookup;
use commonware_runtime::{Quota, Supervisor};
use commonware_stream::{cups, sake};
use commonware_utils::{NZU32, NZUsize};
use parking_lot::Mutex;
use std::{net::SocketAddr, time::Duration};
use troth_model::{PEER_VERSION, SecretKey};

use super::machine::{RealContext, port};
use crate::{Error, host::sockets};
pub use list::PeerList;
use tracker::Tracker;
use troth_node::{Links, PeerKey, PerChannel, consensus, message_bytes_max};

/// A connection that has carried nothing for this long, not even a ping, is dialled afresh.
pub const SILENCE_MAX: Duration = Duration::from_secs(10);
/// A handshake's timestamp is not checked, so a server with a wrong clock still reaches its peers and learns from them
/// that it is wrong. The timestamp would only limit the replay of a first message, and a replay cannot complete the
/// handshake, which needs the secret of a fresh key exchange.
pub const ANY_TIME: Duration = Duration::from_millis(u64::MAX);

type Oracle = lookup::Oracle<PeerKey>;
type TcpLinks = Links<lookup::Sender<PeerKey, RealContext>, lookup::Receiver<PeerKey>, Oracle>;

/// Also returns what keeps the connections in step with the `peers`. That ends only with an error.
pub fn connect(
    runtime: &RealContext,
    listen: SocketAddr,
    key: &SecretKey,
    peers: PeerList,
) -> Result<(TcpLinks, impl Future<Output = Error> + use<>), Error> {
    let trust = peers.roster.trust();
    let handshake = sake::Sake {
        signer: consensus::signer(key),
        synchrony_bound: ANY_TIME,
        max_handshake_age: ANY_TIME,
        version: sake::Version::V1,
    };
    // The engine's "recommended" settings suit an open network: no private addresses, and a minute between dials.
    let closed_network = lookup::Config::local(
        cups::Cups::<_, ChaCha20Poly1305>::new(handshake, cups::Version::V1),
        &versions::namespace(trust.founding(), PEER_VERSION),
        listen,
        NZUsize!(peers.places),
        message_bytes_max(trust.founding())?,
        NZUsize!(1024),
    );
    let config = lookup::Config {
        bypass_ip_check: true,
        max_concurrent_handshakes: sockets::handshakes_max(),
        handshake_timeout: port::HANDSHAKE_TIME_MAX,
        // Strangers in a validator's subnet would use this up. The port bounds them by its places.
        allowed_handshake_rate_per_subnet: Quota::per_second(NZU32!(1_000_000)),
        dial_frequency: Duration::from_millis(50),
        peer_connection_cooldown: Duration::from_millis(500),
        dial_timeout: port::CONNECT_TIME_MAX + port::HANDSHAKE_TIME_MAX,
        ping_frequency: SILENCE_MAX / 4,
        tracked_peer_sets: NZUsize!(1),
        // A blocked server counts as a fault, so one that has been repaired must not stay blocked for long.
        block_duration: Duration::from_secs(60),
        ..closed_network
    };
    let (mut connections, oracle) = lookup::Network::new(runtime.child("network"), config);
    let blocker = oracle.clone();
    let mut tracker = Tracker::new(runtime, oracle, key.public());
    tracker.set_peers(peers.current());
    let channels = PerChannel::from_fn(|channel| connections.register(channel.number(), channel.quota()));
    let (connections, dials) = (connections.start(), runtime.machine().dials.clone());
    let upkeep = async move {
        let tracker = Mutex::new(tracker);
        tokio::select! {
            () = peers.follow(|peers| tracker.lock().set_peers(peers)) => return Error::NewRole,
            _ = connections => {}
            () = dials.watch(|_| tracker.lock().track()) => {}
        }
        Error::Failed("the connections to peers ended".into())
    };
    Ok((Links { channels, blocker }, upkeep))
}
