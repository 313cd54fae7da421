//! Members that keep changing the validators while a storm rages, and what hosts do for servers that an epoch has left behind.

use rand::RngExt;
use std::time::Duration;
use troth_model::{Ending, Hash, Receipt, Rules, SignedTransaction, Timestamp};

use super::{RECOVERY_MAX, Storm};
use crate::memory::Memory;

/// How many machines wait to replace a validator.
pub const SPARES: usize = 3;
const SEND_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// How long a host lets its server stay in an epoch that has ended, before it fetches the blocks itself.
const LAG_MAX: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Changes {
    /// The newest epoch that the storm has acted on.
    epoch: u64,
    /// How many spares have been proposed.
    spares_used: usize,
    /// The transactions that must still commit, in order, and when the first is next to be sent.
    unsettled: Vec<SignedTransaction>,
    send_at: Timestamp,
    /// Set from a proposal until the storm has seen its epoch begin.
    awaited_epoch: Option<u64>,
    newcomer: Option<usize>,
    is_over: bool,
}

impl Storm<'_> {
    /// Call it at every tick. It does nothing in a storm without changes.
    pub(super) async fn keep_changing(&mut self) {
        let Some(mut changes) = self.changes.take() else { return };
        self.simulation.mirror_blocks().await;
        let newest = self.simulation.wires.shared.newest_epoch();
        if newest > std::mem::replace(&mut changes.epoch, newest) {
            self.count("epochs");
            changes.awaited_epoch.take_if(|awaited| *awaited <= newest);
            let validators = self.simulation.validators(newest);
            for (server, condition) in self.servers.iter_mut().enumerate() {
                condition.is_spare = !validators.contains(&server);
            }
        }
        self.send_next(&mut changes);
        if changes.unsettled.is_empty() && changes.awaited_epoch.is_none() && !changes.is_over {
            self.propose(&mut changes);
        }
        self.changes = Some(changes);
        for server in 0..self.servers.len() {
            self.help_if_left_behind(server, newest).await;
        }
    }

    /// Lets the change that is under way take effect on every server, once the faults have healed. Returns false if the chain
    /// waits for a liar instead.
    pub(super) async fn finish_changes(&mut self) -> bool {
        let healed = self.simulation.now();
        while let Some(changes) = &mut self.changes {
            changes.is_over = true;
            let (epoch, is_settled) = (changes.epoch, changes.awaited_epoch.is_none());
            let has_proposals = epoch > 0 || self.simulation.trust.catalogue().rules().has_governance;
            // A host that brings its server to the epoch restarts it, which loses the writes that only it holds.
            let has_arrived = |server: usize| {
                self.simulation.machines[server].running.is_some() && self.simulation.epoch_of(server) == epoch
            };
            if is_settled && has_proposals && self.honest().into_iter().all(has_arrived) {
                break;
            }
            if self.simulation.now().since(healed) >= RECOVERY_MAX && self.waits_for_liars() {
                return false;
            }
            assert!(self.simulation.now().since(healed) < RECOVERY_MAX, "the epoch does not end\n{}", self.describe());
            for server in 0..self.servers.len() {
                self.start(server).await;
            }
            self.tick().await;
        }
        true
    }

    fn propose(&mut self, changes: &mut Changes) {
        if changes.epoch == 0 && !self.simulation.trust.catalogue().rules().has_governance {
            return;
        }
        let replaces = changes.spares_used < SPARES && self.simulation.runtime.random_bool(0.7);
        changes.newcomer = replaces.then(|| self.servers.len() - SPARES + changes.spares_used);
        changes.spares_used += usize::from(replaces);
        let dropped = replaces.then(|| self.draw(&self.simulation.validators(changes.epoch)));
        let rules = Some(Rules::NEWEST.version);
        let change = self.simulation.change_of(changes.newcomer.as_slice(), dropped.as_slice(), rules);
        println!("epoch {} is to add {:?} and drop {dropped:?}", changes.epoch + 1, changes.newcomer);
        changes.unsettled = vec![self.simulation.proposal(change)];
        changes.awaited_epoch = Some(changes.epoch + 1);
    }

    fn send_next(&mut self, changes: &mut Changes) {
        let answering = Vec::from_iter(self.honest().into_iter().filter(|&server| self.newest(server).is_some()));
        let (Some(next), false) = (changes.unsettled.first().cloned(), answering.is_empty()) else { return };
        let server = self.draw(&answering);
        let announcer = changes.newcomer.filter(|&newcomer| self.simulation.key(newcomer).public() == next.signer());
        if let Some(newcomer) = announcer.filter(|&newcomer| self.simulation.announced_at(server, newcomer).is_some()) {
            // Its host would see that announcement too, and take a clearance.
            let machine = &mut self.simulation.machines[newcomer];
            machine.memory = Memory::trusting(&machine.disk.voted.lock());
            changes.unsettled.remove(0);
            changes.send_at = Timestamp(0);
            return;
        }
        match self.simulation.receipt(server, next.id()).expect("it answers").into_inner() {
            Some(Receipt { ending, proposal, .. }) => {
                assert_eq!(ending, Ending::Committed);
                changes.unsettled.remove(0);
                changes.unsettled.extend(proposal.into_iter().flat_map(|id| self.steps_to_enact(id, changes.newcomer)));
                changes.send_at = Timestamp(0);
            }
            None if self.simulation.now() >= changes.send_at => {
                // A server that lags may not know the newcomer's key yet.
                let _ = self.simulation.service(server).intake.offer(next);
                changes.send_at = self.simulation.now().after(SEND_AGAIN_AFTER);
            }
            None => {}
        }
    }

    fn steps_to_enact(&self, proposal: Hash, newcomer: Option<usize>) -> Vec<SignedTransaction> {
        let announcement = newcomer.map(|server| self.simulation.announcement(server, Rules::NEWEST.version, None));
        announcement
            .into_iter()
            .chain([self.simulation.approval(proposal), self.simulation.enactment(proposal)])
            .collect()
    }

    /// Whether the server's saved state is of an epoch in which it is no validator.
    pub(super) fn must_follow(&self, server: usize) -> bool {
        self.changes.is_some() && !self.simulation.validators(self.simulation.saved_epoch(server)).contains(&server)
    }

    async fn help_if_left_behind(&mut self, server: usize, newest: u64) {
        let (now, condition) = (self.simulation.now(), &mut self.servers[server]);
        let is_behind = match &self.simulation.machines[server].running {
            Some((service, _)) => service.states.epochs.newest_number() < newest,
            None => condition.is_following,
        };
        condition.behind_since = is_behind.then(|| condition.behind_since.unwrap_or(now));
        if condition.behind_since.take_if(|since| now.since(*since) > LAG_MAX).is_none() {
            return;
        }
        self.simulation.kill(server).await;
        self.servers[server].is_following = false;
        if self.servers[server].is_spare || self.servers[server].needs_snapshot {
            return;
        }
        if self.simulation.follow(server).await {
            self.count("followed into an epoch");
        } else {
            let offers_newer =
                |(service, _): &(troth_node::Service, _)| service.states.epochs.newest_number() == newest;
            self.servers[server].needs_snapshot =
                self.simulation.machines.iter().filter_map(|one| one.running.as_ref()).any(offers_newer);
        }
        self.start(server).await;
    }

    /// Until the chain has a server's takeover, a new committee would find that server in doubt again.
    pub(super) fn lacks_takeover_of(&self, server: usize) -> bool {
        let committed =
            || self.newest(server)?.state.server(&self.simulation.key(server).public()).ok()??.announcement.takeover;
        self.changes.is_some() && committed() < self.simulation.machines[server].disk.voted.lock().takeover
    }
}
