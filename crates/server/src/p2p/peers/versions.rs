//! Keeps validators of different peer versions apart, and tells the operator when that may be why this one is stuck.
//!
//! Such validators would take each other's messages for misbehaviour. So the version is part of what a handshake signs, and
//! they never connect. A failed handshake gives no reason, so the reason is looked up over HTTP.

use futures::future::join_all;
use std::time::Duration;
use tokio::time::sleep;
use troth_client::{ServerVersions, Servers};
use troth_model::{Genesis, PEER_VERSION, PROGRAM_VERSION, WIRE_VERSION};

/// How long a validator may be without a new header before it asks its peers for their versions.
pub const PATIENCE: Duration = Duration::from_secs(5);
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(25);

/// The namespace of a handshake.
pub(super) fn namespace(founding: &Genesis, peer_version: u8) -> Vec<u8> {
    [founding.namespace(), format!("/peers/{peer_version}").into()].concat()
}

/// Logs the peers that claim another version, whenever this validator `is_stuck`. Nothing else depends on their claims.
pub async fn report(peers: Servers, is_stuck: impl Fn() -> bool) -> ! {
    let peers = peers.apart(0);
    loop {
        sleep(PATIENCE).await;
        if !is_stuck() {
            continue;
        }
        let statuses = join_all((0..peers.urls().len()).map(|peer| peers.status(peer))).await;
        for (url, status) in peers.urls().zip(statuses) {
            match status.map(|status| status.versions) {
                Ok(ServerVersions { wire_version: WIRE_VERSION, peer_version: PEER_VERSION, .. }) => {}
                Ok(ServerVersions { version, wire_version, peer_version }) => tracing::warn!(
                    url,
                    "a peer says that it runs Troth {version} (wire version {wire_version}, peer version {peer_version}), \
                     and this server runs {PROGRAM_VERSION} (wire version {WIRE_VERSION}, peer version {PEER_VERSION}), \
                     so the older one may need an update; see docs/versions.md"
                ),
                Err(fault) if fault.is_other_version() => tracing::warn!(url, "a peer {fault}"),
                Err(_) => {}
            }
        }
        sleep(ASK_AGAIN_AFTER).await;
    }
}

#[test]
fn each_peer_version_shakes_hands_in_a_namespace_of_its_own() {
    use troth_model::{Committee, Hash, Timestamp};
    let founding = Genesis {
        time: Timestamp(0),
        committee: Committee(Vec::new()),
        catalogue: Hash::default(),
        tries: Hash::default(),
    };
    assert_eq!(namespace(&founding, 2), [&founding.namespace()[..], b"/peers/2"].concat());
    assert_ne!(namespace(&founding, 2), namespace(&founding, 3));
}
