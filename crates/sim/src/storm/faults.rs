//! The faults that a storm draws from.

use commonware_p2p::simulated::Link;
use commonware_utils::probability;
use rand::RngExt;
use std::{sync::Arc, time::Duration};

use super::{super::LogFault, Condition, Disk, Losses, Storm};
use crate::network::USUAL_LINK;

/// How wrong any number of clocks can be at once.
pub const SKEW_MAX_MS: i64 = 2000;

#[derive(Clone, Copy, Debug)]
enum Fault {
    Crash,
    CrashSome,
    CrashAll,
    Restart,
    Partition,
    CutOneWay,
    LoseRoute,
    Delay,
    Loss,
    MendNetwork,
    ClockJump,
    ClockStep,
    CorrectClocks,
    FullDisk,
    LogDiskFails,
    Backup,
    RollBack,
    Wipe,
    LoseLog,
    LoseState,
}

/// Mending is likelier than any one fault, or the chain would seldom move.
const WEIGHTS: [(Fault, usize); 20] = [
    (Fault::Crash, 3),
    (Fault::CrashSome, 1),
    (Fault::CrashAll, 2),
    (Fault::Restart, 8),
    (Fault::Partition, 1),
    (Fault::CutOneWay, 1),
    (Fault::LoseRoute, 2),
    (Fault::Delay, 1),
    (Fault::Loss, 1),
    (Fault::MendNetwork, 6),
    (Fault::ClockJump, 1),
    (Fault::ClockStep, 3),
    (Fault::CorrectClocks, 1),
    (Fault::FullDisk, 1),
    (Fault::LogDiskFails, 2),
    (Fault::Backup, 3),
    (Fault::RollBack, 4),
    (Fault::Wipe, 2),
    (Fault::LoseLog, 1),
    (Fault::LoseState, 1),
];

impl Storm<'_> {
    pub(super) async fn strike(&mut self) {
        let fault = self.draw(&Vec::from_iter(WEIGHTS.iter().flat_map(|&(fault, weight)| vec![fault; weight])));
        let all = Vec::from_iter(0..self.servers.len());
        let server = self.draw(&all);
        let some = Vec::from_iter(all.iter().copied().filter(|_| self.simulation.runtime.random()));
        if !self.allows(fault, server) {
            return;
        }
        let (now, height) = (self.simulation.now().0, self.highest());
        println!("{now} ms, at {height:?}: {fault:?}, of server {server} or of {some:?}");
        self.count(format!("{fault:?}"));

        let crosses = |from, to| some.contains(&from) != some.contains(&to);
        match fault {
            Fault::Crash => self.crash(&[server]).await,
            Fault::CrashSome => self.crash(&some).await,
            Fault::CrashAll => self.crash(&all).await,
            Fault::Restart => self.start_each(&all).await,
            Fault::Partition => self.simulation.set_links(crosses, None).await,
            Fault::CutOneWay => {
                self.simulation.set_links(|from, to| crosses(from, to) && some.contains(&from), None).await;
            }
            Fault::LoseRoute => {
                let sites = Vec::from_iter(all.iter().map(|_| self.draw(&['A', 'B', 'C'])));
                let is_lost = |from: usize, to: usize| matches!([sites[from], sites[to]], ['A', 'B'] | ['B', 'A']);
                self.simulation.set_links(is_lost, None).await;
            }
            Fault::Delay => {
                let latency = Duration::from_millis(self.draw(&[1, 150, 400, 1200]));
                self.simulation.set_links(crosses, Some(Link { latency, jitter: latency / 2, ..USUAL_LINK })).await;
            }
            Fault::Loss => {
                let success_rate = self.draw(&[probability!(0.5), probability!(0.8), probability!(0.95)]);
                self.simulation.set_links(|_, _| true, Some(Link { success_rate, ..USUAL_LINK })).await;
            }
            Fault::MendNetwork => self.simulation.set_links(|_, _| true, Some(USUAL_LINK)).await,
            Fault::ClockJump => {
                let ahead_ms = self.simulation.runtime.random_range(-SKEW_MAX_MS..=SKEW_MAX_MS);
                self.simulation.machines[server].skew.set(ahead_ms);
            }
            Fault::ClockStep => self.step_clock(server),
            Fault::CorrectClocks => all.iter().for_each(|&server| self.set_clock_well(server)),
            Fault::FullDisk => {
                self.simulation.set_disk_full(server, true);
                self.servers[server].was_full = true;
            }
            Fault::LogDiskFails => {
                let journal = self.draw(&["votes", "blocks", "marshal", ""]);
                let fault = self.draw(&[LogFault::Full, LogFault::Sync, LogFault::Sync, LogFault::Read]);
                self.simulation.fail_log(server, journal, fault);
            }
            Fault::Backup => all.iter().for_each(|&server| self.back_up(server)),
            Fault::RollBack | Fault::Wipe | Fault::LoseLog if self.loses_many() => self.lose_many(fault, &all).await,
            Fault::RollBack | Fault::Wipe | Fault::LoseLog | Fault::LoseState => self.lose_data(fault, server).await,
        }
    }

    fn allows(&self, fault: Fault, server: usize) -> bool {
        let honest = self.honest();
        let is_sound = |&&other: &&usize| other != server && self.servers[other].forgetful_since.is_none();
        let faulty = self.servers.iter().filter(|condition| !condition.is_spare).count()
            - honest.iter().filter(is_sound).count();
        let faulty_max = match self.losses {
            Losses::Many { whole_min } => self.servers.len() - whole_min,
            _ => self.faults(),
        };
        let may_forget = honest.contains(&server) && faulty <= faulty_max;
        let Condition { may_go_back, backup, .. } = &self.servers[server];
        match fault {
            Fault::RollBack if self.rolls_back_many() => *may_go_back && honest.contains(&server) && backup.is_some(),
            Fault::Wipe | Fault::LoseLog | Fault::LoseState if self.rolls_back_many() => *may_go_back && may_forget,
            Fault::RollBack => may_forget && backup.is_some(),
            Fault::Wipe | Fault::LoseLog | Fault::LoseState => may_forget,
            Fault::ClockStep => self.may_step_clock(server),
            _ => true,
        }
    }

    async fn crash(&mut self, servers: &[usize]) {
        self.stop(servers).await;
        if self.simulation.runtime.random() {
            self.start_each(servers).await;
        }
    }

    /// By a kill, which loses no write, or by a power loss, which loses or tears those not synced.
    pub(super) async fn stop(&mut self, servers: &[usize]) {
        let kept = self.draw(&[0.0, 0.5, 0.999, 1.0]);
        if self.rolls_back_many() && !self.lacks_restart_rule() && self.simulation.runtime.random_bool(0.7) {
            self.count("reboots");
            self.simulation.cut_power(servers, kept).await;
        } else {
            self.simulation.crash(servers, kept).await;
        }
        servers.iter().for_each(|&server| self.servers[server].fetching_since = None);
    }

    pub(super) async fn start_each(&mut self, servers: &[usize]) {
        for &server in servers {
            self.start(server).await;
        }
    }

    pub(super) fn back_up(&mut self, server: usize) {
        if self.servers[server].forgetful_since.is_none() {
            self.servers[server].backup = Some((self.simulation.backup(server), self.simulation.last_vote(server)));
        }
    }

    /// As many servers as may lose data at one moment, most of them by `fault`. Half the time the rest restart too.
    async fn lose_many(&mut self, fault: Fault, all: &[usize]) {
        let mut struck = Vec::new();
        for server in all.iter().map(|_| self.draw(all)).collect::<Vec<_>>() {
            let fault = self.draw(&[fault, fault, Fault::RollBack, Fault::Wipe]);
            if self.allows(fault, server) && struck.iter().all(|&(_, other)| other != server) {
                self.servers[server].forgetful_since = Some(self.simulation.last_vote(server));
                struck.push((fault, server));
            }
        }
        let all_restart = self.simulation.runtime.random();
        let stopped = if all_restart { all.into() } else { Vec::from_iter(struck.iter().map(|&(_, server)| server)) };
        self.stop(&stopped).await;
        let is_word_given = self.simulation.runtime.random_bool(0.3);
        for (fault, server) in struck {
            self.lose_data(fault, server).await;
            if is_word_given {
                self.give_word(server).await;
            }
        }
        self.start_each(&stopped).await;
    }

    async fn lose_data(&mut self, fault: Fault, server: usize) {
        self.stop(&[server]).await;
        let last_vote = self.simulation.last_vote(server);
        match fault {
            Fault::RollBack => self.roll_back(server),
            Fault::Wipe => self.simulation.replace_disk(server, Disk::default()),
            Fault::LoseLog => self.simulation.replace_log(server, Disk::default()),
            _ => self.simulation.machines[server].disk.state = Arc::default(),
        }
        self.servers[server].needs_snapshot |= !matches!(fault, Fault::RollBack);
        self.servers[server].forgetful_since = Some(last_vote);
        if self.simulation.runtime.random_bool(0.8) {
            self.start(server).await;
        }
    }

    fn roll_back(&mut self, server: usize) {
        let (disk, remembered) = self.servers[server].backup.take().expect("there is a backup");
        self.servers[server].needs_snapshot = false;
        if self.rolls_back_many() {
            self.go_back(server, disk);
        } else if self.losses == Losses::Unnoticed {
            self.simulation.replace_disk(server, disk);
            self.simulation.watch().rolled_back(server, remembered);
        } else if self.simulation.runtime.random() {
            self.simulation.replace_disk(server, disk.in_doubt());
        } else {
            self.simulation.replace_data(server, disk);
        }
    }
}
