//! How long the validators' disks take to sync, as each says of its own. The timeouts of rounds allow for that.

use std::{collections::BTreeMap, time::Duration};
use troth_model::Timestamp;

use crate::PeerKey;

/// A quicker disk is not reported, so a healthy network sends nothing for this.
const REPORTED_MIN: Duration = Duration::from_millis(50);
/// Reports go out with the probes, so this outlasts the loss of one.
const REPORT_LIFE: Duration = Duration::from_millis(2500);

#[derive(Default)]
pub struct SyncTimes {
    pub own: Duration,
    /// Each peer's last report, and when it came.
    by_peer: BTreeMap<PeerKey, (Duration, Timestamp)>,
}

impl SyncTimes {
    pub fn own_report_ms(&self) -> Option<u32> {
        (self.own >= REPORTED_MIN).then(|| self.own.as_millis().try_into().unwrap_or(u32::MAX))
    }

    pub fn add(&mut self, peer: PeerKey, time: Duration, now: Timestamp) {
        self.by_peer.retain(|_, (_, received)| now.since(*received) <= REPORT_LIFE);
        self.by_peer.insert(peer, (time, now));
    }

    pub fn of(&self, peer: &PeerKey, now: Timestamp) -> Duration {
        let report = self.by_peer.get(peer).filter(|(_, received)| now.since(*received) <= REPORT_LIFE);
        report.map_or(Duration::ZERO, |&(time, _)| time)
    }
}
