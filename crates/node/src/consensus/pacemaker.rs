//! Liveness: adaptive timeouts, leader reputation, and what a validator does while the chain is stalled.

pub mod leader_reputation;
pub mod leader_skip;
pub mod pause;
pub mod timeouts;

use commonware_codec::Encode;
use commonware_consensus::Viewable;
use commonware_p2p::{Recipients, Sender};
use commonware_runtime::Clock;
use std::time::Duration;

use crate::{
    PeerKey,
    consensus::{Log, double_sign::vote_tracker::Certificate},
};
use timeouts::Timeouts;

const TICK: Duration = Duration::from_secs(1);

/// Does what a stalled chain needs and the engine does not do: it shortens a futile round, and repeats the newest finalization.
///
/// Validators repeat only their newest signatures of headers, which make a certificate only if they are at one height. The
/// engine sends a finalization once, since its own progress does not need it. Ours does: a validator that alone has seen
/// one signs a later header than the rest. If it then restarts, and forgets its certificates, the window never opens.
///
/// `to_engines` is the engine's channel for certificates, so each peer's engine checks what it is sent.
pub async fn run(clock: impl Clock, timeouts: Timeouts, log: Log, mut to_engines: impl Sender<PublicKey = PeerKey>) {
    let mut previous = None;
    loop {
        clock.sleep(TICK).await;
        timeouts.check_round(log.wal().sync_time());
        let newest = log.newest_finalization().await;
        log.prepare_files(newest.as_ref().map_or(0, |newest| newest.view().get()));
        if let Some(stalled) = newest.clone().filter(|_| newest == previous) {
            to_engines.send(Recipients::All, Certificate::Finalization(stalled).encode(), true);
        }
        previous = newest;
    }
}
