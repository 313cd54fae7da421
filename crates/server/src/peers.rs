//! Encrypted TCP connections to the committee, on which each server is known by its key.

pub mod versions;

use commonware_cryptography::ChaCha20Poly1305;
use commonware_p2p::{AddressableManager, authenticated::lookup};
use commonware_runtime::{Handle, Quota, Spawner, Supervisor};
use commonware_stream::{cups, sake};
use commonware_utils::{NZU32, NZUsize};
use std::{collections::BTreeSet, time::Duration};
use troth_model::PEER_VERSION;

use super::{
    address::Address,
    machine::{
        RealContext, dials,
        port::{self, PeerAddresses},
    },
    settings::Folder,
    sockets,
};
use crate::Error;
use troth_node::{Links, PeerKey, PerChannel, consensus, message_bytes_max, peer_keys};

/// A connection that has carried nothing for this long, not even a ping, is dialled afresh.
pub const SILENCE_MAX: Duration = Duration::from_secs(10);
/// A handshake's timestamp is not checked, so a server with a wrong clock still reaches its peers and learns from them
/// that it is wrong. The timestamp would only limit the replay of a first message, and a replay cannot complete the
/// handshake, which needs the secret of a fresh key exchange.
pub const ANY_TIME: Duration = Duration::from_millis(u64::MAX);

type Oracle = lookup::Oracle<PeerKey>;
type TcpLinks = Links<lookup::Sender<PeerKey, RealContext>, lookup::Receiver<PeerKey>, Oracle>;

pub fn connect(runtime: &RealContext, folder: &Folder) -> Result<(TcpLinks, Handle<()>), Error> {
    let Folder { settings, key, network } = folder;
    let servers = peer_keys(&network.founding.committee)?;
    let handshake = sake::Sake {
        signer: consensus::signer(key),
        synchrony_bound: ANY_TIME,
        max_handshake_age: ANY_TIME,
        version: sake::Version::V1,
    };
    // The engine's "recommended" settings suit an open network: no private addresses, and a minute between dials.
    let closed_network = lookup::Config::local(
        cups::Cups::<_, ChaCha20Poly1305>::new(handshake, cups::Version::V1),
        &versions::namespace(&network.founding, PEER_VERSION),
        settings.peer_listen,
        NZUsize!(servers.len()),
        message_bytes_max(&network.founding)?,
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
        // A blocked server counts as a fault, so one that has been mended must not stay blocked for long.
        block_duration: Duration::from_secs(60),
        ..closed_network
    };
    PeerAddresses::keep_resolving(runtime, &settings.peers);
    let own = network.founding.committee.0.iter().position(|server| *server == key.public()).unwrap_or(0);
    let dials = runtime.machine().dials.clone();
    dials.among(settings.peers.iter().map(Address::port).collect(), own);
    let (mut connections, mut oracle) = lookup::Network::new(runtime.child("network"), config);
    // Pauses change only whom the engine dials, so the rest of the server is not told of them.
    let blocker = oracle.clone();
    let addressed = Vec::from_iter(servers.into_iter().zip(settings.peers.iter().map(Address::for_engine)));
    let mut index = 0;
    let mut track = move |paused: &BTreeSet<usize>| {
        oracle.track(index, dials::peer_sets(&addressed, paused));
        index += 1;
    };
    track(&BTreeSet::new());
    runtime.child("dials").spawn(|_| dials.watch(track));
    let channels = PerChannel::from_fn(|channel| connections.register(channel.number(), channel.quota()));
    Ok((Links { channels, blocker }, connections.start()))
}
