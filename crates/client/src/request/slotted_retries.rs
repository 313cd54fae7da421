//! The rota, by which all clients that cannot connect call the same server at the same time.
//!
//! An unanswered request must call every server, so no backoff can lower the number of a crowd's retries. Spread evenly, they
//! fill every server's link, and then nothing is answered. By the rota they fill one or two links at a time, which the network
//! tolerates as it does faulty servers. First calls and consensus get through on the other links, so the retries die out.
//!
//! The slots go by the wall clock. A wrong clock only shifts them. See `journal/2027-01-08-retries-by-a-rota.md`.

use std::time::Duration;
use troth_model::Timestamp;

/// Twelve slots fit into the usual timeout, after two attempts to connect.
pub(super) const SLOT: Duration = Duration::from_millis(SLOT_MS);
const SLOT_MS: u64 = 1000;
/// Neighbours in the list tend to share a site, and to stamp for each other. So a slot's server is this far from the last one.
const STRIDE: u64 = 5;

/// The server whose slot it is `now`, and how long that slot still lasts.
pub(super) fn slot(servers: usize, now: Timestamp) -> (usize, Duration) {
    let servers = servers as u64;
    let stride = if servers.is_multiple_of(STRIDE) { 1 } else { STRIDE };
    ((now.0 / SLOT_MS * stride % servers) as usize, Duration::from_millis(SLOT_MS - now.0 % SLOT_MS))
}
