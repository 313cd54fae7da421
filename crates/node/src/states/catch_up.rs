//! Decides when a server that is behind keeps a crowd out, whose handshakes would take the time that it needs to catch up.
//!
//! Some clients may reach no other server. So one that gains nothing by it lets the crowd in again, and tries ever more seldom.

use std::time::{Duration, Instant};

/// A shorter lag comes and goes on any busy server.
const FAR_BEHIND: Duration = Duration::from_secs(3);
/// In each such time it must gain [`GAIN_MIN`] on the chain.
const TRIAL: Duration = Duration::from_secs(20);
const GAIN_MIN: Duration = Duration::from_secs(1);
const FIRST_REST: Duration = Duration::from_secs(40);

/// One spell of being behind.
#[derive(Default)]
pub struct CatchUp {
    trial: Option<Trial>,
    /// When the last trial failed, and for how long no other begins.
    rest: Option<(Instant, Duration)>,
}

#[derive(Clone, Copy)]
struct Trial {
    began: Instant,
    greatest_lag: Duration,
}

impl CatchUp {
    pub fn holds_back_crowd(&mut self, lag: Duration, now: Instant) -> bool {
        let begins = match &mut self.trial {
            Some(trial) if now - trial.began < TRIAL => {
                trial.greatest_lag = trial.greatest_lag.max(lag);
                return true;
            }
            Some(trial) if lag + GAIN_MIN <= trial.greatest_lag => true,
            Some(_) => {
                self.rest = Some((now, self.rest.map_or(FIRST_REST, |(_, rest)| 2 * rest)));
                false
            }
            None => lag > FAR_BEHIND && self.rest.is_none_or(|(since, rest)| now - since >= rest),
        };
        self.trial = begins.then_some(Trial { began: now, greatest_lag: lag });
        begins
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds of ten minutes in which the crowd is held back.
    fn held(lag_ms: fn(u64) -> u64) -> Vec<u64> {
        let (mut catch_up, start) = (CatchUp::default(), Instant::now());
        let holds = |&second: &u64| {
            catch_up.holds_back_crowd(Duration::from_millis(lag_ms(second)), start + Duration::from_secs(second))
        };
        (0..600).filter(holds).collect()
    }

    #[test]
    fn a_crowd_is_held_back_for_as_long_as_the_server_gains_and_not_for_a_short_lag() {
        assert_eq!(held(|second| 61_500 - 100 * second).len(), 600);
        // After a pause it learns only by degrees how far behind it is.
        assert_eq!(held(|second| (4000 + 20_000 * second).min(61_500 - 100 * second)).len(), 600);
        assert!(held(|_| 2500).is_empty());
    }

    #[test]
    fn a_server_that_never_draws_level_holds_it_back_ever_more_seldom() {
        assert_eq!(held(|_| 30_000), Vec::from_iter([0..20, 60..80, 160..180, 340..360].into_iter().flatten()));
    }
}
