//! Watches the replies that a mirror is receiving, and cuts off those that only take the link from another.
//!
//! Rivals are asked for the same blocks, which can be megabytes. If the mirror's own link is what is slow, a rival gets no
//! more of it than the earlier calls do, and is cut off. If an upstream is what is slow, the rival gets more, and goes on.
//! So an upstream can keep rivals out only by using two fifths of what they could. It may use that for junk, which is why
//! some calls are *sure*: they are cut off only for silence.

use futures::future::AbortHandle;
use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};
use tokio::time::Instant;
use troth_client::Call;

/// A rival's speed is judged once its reply has been arriving for this long.
const TRIAL: Duration = Duration::from_millis(300);
/// A rival that will have ended within this time is left to do so.
const SHORT_REST: Duration = Duration::from_millis(500);
/// Less than this between two reviews is a trickle.
const ARRIVING_BYTES_MIN: usize = 4 << 10;

#[derive(Default)]
pub struct Race {
    /// The oldest first.
    calls: Vec<Entrant>,
    /// What all calls have received. The owner may reset it.
    pub bytes_heard: usize,
}

struct Entrant {
    upstream: usize,
    is_sure: bool,
    abort: AbortHandle,
    promised: Arc<AtomicUsize>,
    /// What has come since the last review, and before it.
    unreviewed: Arc<AtomicUsize>,
    arrived: usize,
    heard_at: Instant,
    trial: Option<Trial>,
}

/// What a call has received since its reply began, and what the older and the sure calls have meanwhile.
struct Trial {
    began: Instant,
    own_bytes: usize,
    others_bytes: usize,
}

impl Race {
    /// Returns where the call is to count the bytes of its reply.
    pub fn begin(&mut self, call: &Call, is_sure: bool, abort: AbortHandle, now: Instant) -> Arc<AtomicUsize> {
        let (upstream, promised, heard) = (call.server, call.promised.clone(), Arc::<AtomicUsize>::default());
        let unreviewed = heard.clone();
        self.calls.push(Entrant {
            upstream,
            is_sure,
            abort,
            promised,
            unreviewed,
            arrived: 0,
            heard_at: now,
            trial: None,
        });
        heard
    }

    pub fn end(&mut self, upstream: usize) {
        self.calls.retain(|call| call.upstream != upstream);
    }

    pub fn make_sure(&mut self, upstream: usize) {
        self.calls.iter_mut().for_each(|call| call.is_sure |= call.upstream == upstream);
    }

    /// Cuts off what is silent or redundant, and returns whether replies are arriving.
    pub fn review(&mut self, now: Instant) -> bool {
        let news = Vec::from_iter(self.calls.iter().map(|call| call.unreviewed.swap(0, Ordering::Relaxed)));
        let sure_bytes: usize = self.calls.iter().zip(&news).filter(|(call, _)| call.is_sure).map(|(_, new)| new).sum();
        let mut senior_bytes = sure_bytes;
        for (call, &new) in self.calls.iter_mut().zip(&news) {
            if new > 0 {
                (call.arrived, call.heard_at) = (call.arrived + new, now);
            }
            if now - call.heard_at > Call::TIME_MAX || !call.is_sure && call.is_redundant(new, senior_bytes, now) {
                call.abort.abort();
            }
            senior_bytes += if call.is_sure { 0 } else { new };
        }
        self.bytes_heard += senior_bytes;
        senior_bytes >= ARRIVING_BYTES_MIN
    }
}

impl Entrant {
    fn is_redundant(&mut self, own_bytes: usize, others_bytes: usize, now: Instant) -> bool {
        let Some(trial) = &mut self.trial else {
            self.trial = (own_bytes > 0).then_some(Trial { began: now, own_bytes: 0, others_bytes: 0 });
            return false;
        };
        trial.own_bytes += own_bytes;
        trial.others_bytes += others_bytes;
        let (lasted, rest_bytes) =
            (now - trial.began, self.promised.load(Ordering::Relaxed).saturating_sub(self.arrived));
        let ends_soon = rest_bytes as f64 * lasted.as_secs_f64() < trial.own_bytes as f64 * SHORT_REST.as_secs_f64();
        lasted >= TRIAL
            && !ends_soon
            && trial.others_bytes >= ARRIVING_BYTES_MIN
            && 3 * trial.others_bytes > 2 * trial.own_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Which calls for 2 MB are cut off within 2 s, given whether each is sure, and its kilobytes in each 350 ms.
    fn cut_off<const N: usize>(calls: [(bool, usize); N]) -> [bool; N] {
        let (mut race, began) = (Race::default(), Instant::now());
        let calls = calls.map(|(is_sure, kilobytes)| {
            let (call, (abort, _)) = (Call::new(race.calls.len(), String::new(), Vec::new()), AbortHandle::new_pair());
            call.promised.store(2_000_000, Ordering::Relaxed);
            (race.begin(&call, is_sure, abort.clone(), began), kilobytes * 1000, abort)
        });
        for review in 1..6 {
            calls.iter().for_each(|(heard, bytes, _)| heard.store(*bytes, Ordering::Relaxed));
            race.review(began + review * Duration::from_millis(350));
        }
        calls.map(|(_, _, abort)| abort.is_aborted())
    }

    #[test]
    fn of_calls_that_share_a_full_link_one_is_left() {
        assert_eq!(cut_off([(true, 50), (false, 60)]), [false, true]);
        assert_eq!(cut_off([(false, 50), (true, 50)]), [true, false]);
        assert_eq!(cut_off([(false, 30), (false, 30), (false, 30)]), [false, true, true]);
    }

    #[test]
    fn slow_liars_keep_no_rival_out_and_quick_ones_no_sure_call() {
        assert_eq!(cut_off([(true, 20), (false, 0), (false, 20), (false, 70)]), [false, false, true, false]);
        assert_eq!(cut_off([(true, 300), (true, 10)]), [false, false]);
    }
}
