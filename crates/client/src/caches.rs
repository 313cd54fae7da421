//! Which of the network's HTTP caches to ask, and how long to wait for it. [`crate::request::cache`] makes the calls.

use crate::Fault;
use std::time::Duration;

/// A cache that has yet to answer gets this many times the usual patience, since TCP and TLS each take a round trip.
const NEW_ROUND_TRIPS: u32 = 3;
const AVOID_AFTER_FAILURE: Duration = Duration::from_secs(10);
const AVOID_AFTER_LIE: Duration = Duration::from_secs(600);

/// Which queries may go to a cache. Strict reads and those of a transaction never do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum CacheUse {
    /// Those that compare only the cache's [public columns](troth_model::Cache::public_columns).
    #[default]
    Public,
    Always,
    Never,
}

/// How one run has fared with the caches. All times are by the monotonic clock.
#[derive(Debug)]
pub(crate) struct CacheSelector {
    standings: Vec<Standing>,
    /// Each client goes through the caches from a place of its own, and so stays with the first that serves it well.
    first: usize,
}

#[derive(Clone, Copy, Debug, Default)]
struct Standing {
    avoided_until: Duration,
    /// Until then it is not asked even if the servers have no room.
    distrusted_until: Duration,
    /// The least that an answer has taken, so that no cache can teach the client to wait by slowing down.
    pace: Option<Duration>,
}

impl From<bool> for CacheUse {
    fn from(is_cached: bool) -> Self {
        if is_cached { Self::Always } else { Self::Never }
    }
}

impl CacheSelector {
    pub fn new(caches: usize, seed: u64) -> Self {
        Self { standings: vec![Standing::default(); caches], first: usize::from(seed as u16) }
    }

    /// The caches that are not avoided, in the order in which to ask them. As a last resort, only liars are.
    pub fn usable(&self, is_last_resort: bool, now: Duration) -> impl Iterator<Item = usize> {
        let count = self.standings.len();
        let in_order = (0..count).map(move |step| (self.first + step) % count);
        in_order.filter(move |&cache| {
            let Standing { avoided_until, distrusted_until, .. } = self.standings[cache];
            distrusted_until <= now && (is_last_resort || avoided_until <= now)
        })
    }

    pub fn patience(&self, cache: usize, least: Duration) -> Duration {
        self.standings[cache].pace.map_or(NEW_ROUND_TRIPS * least, |pace| least.max(2 * pace))
    }

    pub fn answered(&mut self, cache: usize, took: Duration) {
        let Standing { avoided_until, pace, .. } = &mut self.standings[cache];
        *avoided_until = Duration::ZERO;
        *pace = Some(pace.map_or(took, |pace| pace.min(took)));
    }

    pub fn failed(&mut self, cache: usize, fault: &Fault, now: Duration) {
        let standing = &mut self.standings[cache];
        if fault.is_lie() {
            standing.distrusted_until = now + AVOID_AFTER_LIE;
        }
        standing.avoided_until = now + AVOID_AFTER_FAILURE;
        self.first = cache + 1;
    }
}
