//! What a storm of rollbacks adds: machines reboot, and as many disks go back undeclared as the restart rule can bear.
//!
//! Together with the Byzantine nodes, those disks are one short of a quorum. Faults that are drawn singly would seldom line up
//! for a fork, so this storm also stages the attack as a whole.

use rand::{RngExt, seq::SliceRandom};
use std::time::Duration;

use super::{Disk, Losses, Storm};
use crate::network::USUAL_LINK;

/// Whether a machine's memory tells its server of a rollback.
#[derive(Clone, Copy, PartialEq)]
pub enum RestartRule {
    Kept,
    /// Each machine's memory always matches its disk, so no server is ever suspect.
    TakenOut,
}

impl Storm<'_> {
    pub(super) fn rolls_back_many(&self) -> bool {
        matches!(self.losses, Losses::Rollbacks(_) | Losses::WitnessedRollbacks(_) | Losses::ListedWitnesses(_))
    }

    /// Honest servers then vote twice, and only a fork ends the storm.
    pub(super) fn may_fork(&self) -> bool {
        self.lacks_restart_rule() || self.lacks_veto() || self.lacks_sound_witnesses()
    }

    pub(super) fn lacks_restart_rule(&self) -> bool {
        self.losses == Losses::Rollbacks(RestartRule::TakenOut)
    }

    pub(super) fn choose_disks_that_go_back(&mut self) {
        let liars = self.liars();
        let mut honest = Vec::from_iter((0..self.servers.len()).filter(|server| !liars.contains(server)));
        honest.shuffle(&mut self.simulation.runtime);
        let bound = self.listed_bound().unwrap_or(self.simulation.network().founding.committee.quorum() - 1);
        honest.truncate(bound - liars.len());
        println!("the disks of {honest:?} may go back");
        honest.into_iter().for_each(|server| self.servers[server].may_go_back = true);
    }

    /// Returns false if a usual fault is to be drawn instead.
    pub(super) async fn strike_with_rollbacks(&mut self) -> bool {
        match self.simulation.runtime.random_range(0..10) {
            0 | 1 => self.stage_a_fork().await,
            2 if !self.liars().is_empty() => self.vouch_truthfully().await,
            _ => return false,
        }
        true
    }

    /// f intact servers miss some blocks. The only other intact one then stops, and all the rest go back to before those.
    async fn stage_a_fork(&mut self) {
        let all = Vec::from_iter(0..self.servers.len());
        self.simulation.set_links(|_, _| true, Some(USUAL_LINK)).await;
        all.iter().for_each(|&server| self.set_clock_well(server));
        self.start_each(&all).await;
        self.write_for_up_to(Duration::from_secs(8)).await;

        let (mut going_back, mut intact): (Vec<_>, Vec<_>) =
            self.honest().into_iter().partition(|&server| self.servers[server].may_go_back);
        going_back.retain(|&server| !self.servers[server].needs_snapshot);
        going_back.extend(self.liars());
        intact.shuffle(&mut self.simulation.runtime);
        let (behind, ahead) = intact.split_at(self.faults());
        println!(
            "{} ms: {behind:?} fall behind, {ahead:?} will stop, and {going_back:?} will go back",
            self.simulation.now().0
        );
        self.simulation.set_links(|from, to| behind.contains(&from) || behind.contains(&to), None).await;
        let (height, backups) =
            (self.highest(), Vec::from_iter(going_back.iter().map(|&server| self.simulation.backup(server))));
        self.write_for_up_to(Duration::from_secs(8)).await;
        self.count(if self.highest() > height {
            "staged forks that lose blocks"
        } else {
            "staged forks that lose none"
        });

        self.stop(&[ahead, &going_back].concat()).await;
        self.write_for_up_to(Duration::from_secs(1)).await;
        for (&server, backup) in going_back.iter().zip(backups) {
            self.go_back(server, backup);
            self.servers[server].needs_snapshot = false;
            self.servers[server].forgetful_since = Some(self.simulation.last_vote(server));
        }
        self.simulation.set_links(|_, _| true, Some(USUAL_LINK)).await;
        self.start_each(&going_back).await;
        self.write_for_up_to(Duration::from_secs(15)).await;
    }

    /// Its machine may not have rebooted, and then holds the copy of a later record.
    pub(super) fn go_back(&mut self, server: usize, disk: Disk) {
        if self.lacks_restart_rule() {
            self.simulation.replace_disk_and_memory(server, disk);
        } else {
            self.simulation.replace_disk(server, disk);
        }
    }

    /// The operators of intact disks end their servers' wait, whatever those have promised.
    async fn vouch_truthfully(&mut self) {
        for server in self.honest() {
            if !self.servers[server].may_go_back && self.wait_of(server).is_some() {
                println!("{} ms: server {server} is vouched for", self.simulation.now().0);
                self.count("true vouchings");
                self.simulation.kill(server).await;
                self.simulation.vouch_for_record(server);
                self.start(server).await;
            }
        }
    }

    /// Whether the chain stands still only because a Byzantine node withholds its word, which is the rule's cost.
    pub(super) fn waits_for_liars(&self) -> bool {
        let awaits_only_liars = |server: usize| {
            self.wait_of(server).is_some_and(|wait| {
                let validators = self.simulation.validators(self.simulation.epoch_of(server));
                let is_liar = |&number: &u16| self.liars().contains(&validators[usize::from(number)]);
                !wait.needs_operators && !wait.absent.is_empty() && wait.absent.iter().all(is_liar)
            })
        };
        let votes =
            |&server: &usize| self.simulation.running(server).is_some_and(|service| !service.status.is_sitting_out());
        self.rolls_back_many()
            && self.honest().into_iter().filter(votes).count() <= 2 * self.faults()
            && self.honest().into_iter().any(awaits_only_liars)
    }

    pub(super) fn wait_of(&self, server: usize) -> Option<troth_node::Wait> {
        self.simulation.running(server)?.status.wait()
    }

    async fn write_for_up_to(&mut self, longest: Duration) {
        let duration = self.simulation.runtime.random_range(Duration::ZERO..longest);
        self.write_for(duration).await;
    }

    pub(super) fn liars(&self) -> Vec<usize> {
        (0..self.servers.len()).filter(|&server| self.simulation.machines[server].misbehaviour.is_some()).collect()
    }
}
