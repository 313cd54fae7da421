//! Wall clocks that are stepped by seconds or days, and how soon their servers take part again after the correction.

use rand::{RngExt, seq::IndexedRandom};
use std::time::Duration;

use super::{RECOVERY_MAX, Storm, faults::SKEW_MAX_MS};

const STEPS_S: [i64; 6] = [3, 20, 90, 3600, 86_400, 30 * 86_400];
/// How soon after its clock is corrected a server must be ready, and vote to finalise a block.
const RETURN_MAX: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, PartialEq)]
pub enum Machines {
    Quick,
    /// One block can take them longer than [`RETURN_MAX`], whatever their clocks say. So the limit begins once restarted
    /// servers have replayed their logs. It binds their votes but not their first answers, which need a new block executed.
    Slow,
}

impl Storm<'_> {
    /// Clocks that are further off than a jump count as faults of their own, so at most f are at once.
    pub(super) fn may_step_clock(&self, server: usize) -> bool {
        let is_stepped = |&other: &usize| self.simulation.machines[other].skew.ahead_ms().abs() > SKEW_MAX_MS;
        (0..self.servers.len()).filter(|&other| other != server).filter(is_stepped).count() < self.faults()
    }

    pub(super) fn step_clock(&mut self, server: usize) {
        let ahead_s = self.draw(&STEPS_S) * self.draw(&[-1, 1]);
        println!("the clock of server {server} is now {ahead_s} s ahead");
        self.simulation.set_clock(server, ahead_s * 1000);
    }

    /// Runs once the other faults have healed, because they could delay a server for longer than this allows.
    pub(super) async fn step_and_correct_clocks(&mut self, machines: Machines) {
        let honest = self.honest();
        let count = self.draw(&Vec::from_iter(1..=self.faults()));
        let stepped = Vec::from_iter(honest.sample(&mut self.simulation.runtime, count).copied());
        let mut replays = Vec::new();
        for &server in &stepped {
            self.step_clock(server);
            if self.simulation.runtime.random_bool(0.3) {
                self.count("starts with a wrong clock");
                replays.push((server, self.simulation.service(server).status.executed_view()));
                self.simulation.crash(&[server], 1.0).await;
                self.start(server).await;
            }
        }
        let wrong_for = Duration::from_millis(self.simulation.runtime.random_range(1000..5000));
        self.write_for(wrong_for).await;
        for &server in &stepped {
            let error_ms = self.simulation.service(server).status.clock_error_ms();
            assert!(error_ms.is_some(), "server {server} does not say that its clock is wrong");
            self.set_clock_well(server);
        }
        if machines == Machines::Slow {
            self.await_replays(&replays).await;
        }
        self.await_return(stepped, machines).await;
    }

    /// Waits until each server has executed again all that it had before its restart, which is given as a view.
    async fn await_replays(&mut self, replays: &[(usize, u64)]) {
        let began = self.simulation.now();
        while replays.iter().any(|&(server, view)| self.simulation.service(server).status.executed_view() < view) {
            assert!(self.simulation.now().since(began) < RECOVERY_MAX, "a replay does not end: {replays:?}");
            self.tick().await;
        }
    }

    async fn await_return(&mut self, mut absent: Vec<usize>, machines: Machines) {
        let corrected = self.simulation.now();
        let views = self.honest().into_iter().map(|server| self.simulation.last_vote(server).view);
        let corrected_in = views.max().expect("some server is honest");
        while !absent.is_empty() {
            self.tick().await;
            let is_late = self.simulation.now().since(corrected) > RETURN_MAX;
            assert!(!is_late, "servers {absent:?} take no part, although their clocks have been corrected");
            absent.retain(|&server| {
                let vote = self.simulation.last_vote(server);
                let is_ready = (machines == Machines::Slow || self.newest(server).is_some())
                    && self.simulation.service(server).status.clock_error_ms().is_none();
                !(is_ready && vote.is_final && vote.view > corrected_in)
            });
        }
        let seconds = self.simulation.now().since(corrected).as_secs() + 1;
        self.count(format!("back within {seconds} s of a clock's correction"));
    }
}
