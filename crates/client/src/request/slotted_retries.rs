//! The rota, by which all clients that cannot get in call the same servers at the same time.
//!
//! An unanswered request must call every server, so no backoff can lower the number of a crowd's retries. Spread evenly, they
//! fill every server, so that first calls fail in turn and the overload renews itself. By the rota they fill about two servers at
//! a time, which the network tolerates as it does faulty ones. First calls and consensus get through on the others, so the retries
//! die out. It takes nothing but a clock, so a browser can follow it, and no server needs to know of it.
//!
//! A request whose attempts to connect are *ignored*, as on a full link, joins at once, and calls one server in each slot.
//! A query that is *refused* joins at half of its time, since most overloads are over by then and the rota leaves it less room.
//!
//! The slots go by the wall clock. A wrong clock only shifts them. See `journal/2027-01-08-retries-by-a-rota.md` and
//! `journal/2027-01-10-one-rota-for-all-retries.md`.

use std::time::Duration;
use troth_model::Timestamp;

/// Twelve slots fit into the usual timeout, after two attempts to connect.
pub(super) const SLOT: Duration = Duration::from_millis(SLOT_MS);
const SLOT_MS: u64 = 1000;
/// Neighbours in the list tend to share a site, and to stamp for each other. So a slot's server is this far from the last one.
const STRIDE: u64 = 5;
/// A refused query has only half of its time left, so it goes through all servers in so many slots.
const REFUSED_LAP_SLOTS: usize = 6;

/// The server whose slot it is so many slots `later` than `now`.
pub(super) fn server(servers: usize, now: Timestamp, later: usize) -> usize {
    let servers = servers as u64;
    let stride = if servers.is_multiple_of(STRIDE) { 1 } else { STRIDE };
    ((now.0 / SLOT_MS + later as u64) * stride % servers) as usize
}

/// The servers that a refused query may call `now`, which are about a sixth of all.
pub(crate) fn servers_for_refused(servers: usize, now: Timestamp) -> impl Iterator<Item = usize> {
    (0..servers.div_ceil(REFUSED_LAP_SLOTS)).map(move |lap| server(servers, now, lap * REFUSED_LAP_SLOTS))
}

/// How long the slot of `now` still lasts.
pub(super) fn left(now: Timestamp) -> Duration {
    Duration::from_millis(SLOT_MS - now.0 % SLOT_MS)
}
