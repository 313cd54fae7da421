//! How long to wait before trying an aborted transaction again.
//!
//! Of all who read a range and then write to it, one wins in each round of about two blocks. If the losers came straight
//! back, they would load the servers with tries that cannot all succeed. So each waits a random part of a window that
//! doubles with every loss, until the tries are about as far apart as the wins. A win only halves the window: a phone
//! that keeps writing to a hot spot does not have to learn again that it is hot.

use std::time::Duration;

const WINDOW_MIN: Duration = Duration::from_millis(250);
const WINDOW_MAX: Duration = Duration::from_secs(32);

#[derive(Debug)]
pub struct Backoff {
    window: Duration,
    random: fastrand::Rng,
}

impl Backoff {
    /// `seed` must differ from phone to phone, or the losers would come back together.
    pub fn new(seed: u64) -> Self {
        Self { window: WINDOW_MIN, random: fastrand::Rng::with_seed(seed) }
    }

    /// A transaction was aborted. Returns the wait before its next try.
    pub fn lost(&mut self) -> Duration {
        self.window = WINDOW_MAX.min(self.window * 2);
        self.window.mul_f64(self.random.f64())
    }

    /// A transaction committed.
    pub fn won(&mut self) {
        self.window = WINDOW_MIN.max(self.window / 2);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    /// In each round the first who tries wins, and the others lose. Returns the tries, and when the last one won.
    fn crowd(phones: usize, mut wait: impl FnMut(usize) -> Duration) -> (usize, Duration) {
        const ROUND: Duration = Duration::from_millis(500);
        let mut due: BTreeSet<_> = (0..phones).map(|light_client| (Duration::ZERO, light_client)).collect();
        let (mut tries, mut last_win) = (0, Duration::ZERO);
        while let Some((began, light_client)) = due.pop_first() {
            tries += 1;
            if began >= last_win {
                last_win = began + ROUND;
            } else {
                due.insert((began + ROUND + wait(light_client), light_client));
            }
        }
        (tries, last_win)
    }

    #[test]
    fn a_crowd_gets_through_in_a_few_tries_each() {
        let mut phones: Vec<_> = (0..100).map(Backoff::new).collect();
        let (eager, patient) = (crowd(100, |_| Duration::ZERO), crowd(100, |light_client| phones[light_client].lost()));
        println!("at once: {eager:?}; with backoff: {patient:?}");
        assert!(patient.0 * 5 < eager.0 && patient.1 < eager.1 * 3, "{patient:?} against {eager:?}");
    }

    #[test]
    fn waits_are_bounded_and_shrink_again_after_wins() {
        let mut backoff = Backoff::new(1);
        let longest = (0..100).map(|_| backoff.lost()).max().unwrap();
        assert!(longest > WINDOW_MAX / 2 && longest <= WINDOW_MAX);
        (0..7).for_each(|_| backoff.won());
        assert!(backoff.lost() <= WINDOW_MIN * 2);
    }
}
