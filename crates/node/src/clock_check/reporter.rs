//! Logs each change in the verdict on the clock, and repeats a complaint for as long as it holds.

use commonware_runtime::Clock;
use std::{
    mem,
    time::{Duration, SystemTime},
};

use super::Verdict;
use crate::runtime::elapsed;

/// How long a validator that has just started waits for its peers before it complains of their silence.
const SILENCE_MAX: Duration = Duration::from_secs(10);
const COMPLAIN_EVERY: Duration = Duration::from_secs(30);
/// It is added to the advised `clock_ahead_s`, so that no header from before the halt looks new.
const MARGIN: Duration = Duration::from_secs(60);

pub struct Reporter {
    started: SystemTime,
    complaint: Option<(Verdict, SystemTime)>,
}

impl Reporter {
    pub fn new(clock: &impl Clock) -> Self {
        Self { started: clock.current(), complaint: None }
    }

    pub fn report(&mut self, verdict: Verdict, clock: &impl Clock) {
        let is_repeat = self.complaint.is_some_and(|(last, at)| {
            mem::discriminant(&last) == mem::discriminant(&verdict) && elapsed(clock, at) < COMPLAIN_EVERY
        });
        match verdict {
            _ if is_repeat => return,
            Verdict::Right => {
                if self.complaint.take().is_some() {
                    tracing::info!("this server's clock agrees with its peers' clocks");
                }
                return;
            }
            Verdict::Unknown if elapsed(clock, self.started) < SILENCE_MAX => return,
            Verdict::Unknown => tracing::warn!(
                "fewer than a quorum of servers are in reach, so this server cannot check its clock or finalise blocks"
            ),
            Verdict::Wrong { ahead_ms } if ahead_ms > 0 => tracing::warn!(
                "this server's clock is {:.1} s ahead of its peers' clocks. It dates blocks by theirs, and signs no \
                 time for clients, until the clock is corrected",
                ahead_ms as f64 / 1e3
            ),
            Verdict::Wrong { ahead_ms } => tracing::warn!(
                "this server's clock is {:.1} s behind its peers' clocks. It cannot vote to finalise their blocks, and \
                 signs no time for clients, until the clock is corrected",
                ahead_ms as f64 / -1e3
            ),
            Verdict::Jumped { by, doubt_left } => tracing::warn!(
                "this server's clock has jumped, and is {:.1} s ahead of its peers' clocks and of the chain. It dates \
                 blocks as if it had not, and signs no time that includes the jump, until the clock is corrected. If the clock is \
                 right, restart the server, or wait {} s",
                by.as_secs_f64(),
                doubt_left.as_secs()
            ),
            Verdict::BehindChain { by } => tracing::warn!(
                "this server's clock is {:.1} s behind the newest block, and it cannot vote to finalise another until \
                 then. If this clock is right, a quorum of clocks were fast together. To go on sooner, add {} to \
                 timing.clock_ahead_s on every server, as docs/halts.md says",
                by.as_secs_f64(),
                (by + MARGIN).as_secs()
            ),
        }
        self.complaint = Some((verdict, clock.current()));
    }
}
