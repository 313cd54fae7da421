//! Members that keep changing the validators while a storm rages.

use rand::RngExt;
use std::time::Duration;
use troth_model::{Ending, Receipt, Rules, SignedTransaction, Timestamp};

use super::Storm;

/// How many machines wait to replace a validator.
pub const SPARES: usize = 3;
const SEND_AGAIN_AFTER: Duration = Duration::from_secs(1);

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
    /// The newcomer, from its proposal until its announcement.
    unready: Option<usize>,
    is_over: bool,
}

impl Storm<'_> {
    /// Call it at every tick. It does nothing in a storm without changes.
    pub(super) async fn keep_changing(&mut self) {
        let Some(mut changes) = self.changes.take() else { return };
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
            let has_arrived =
                |server: usize| self.simulation.running(server).is_some() && self.simulation.epoch_of(server) == epoch;
            if is_settled && has_proposals && self.honest().into_iter().all(has_arrived) {
                break;
            }
            if self.simulation.now().since(healed) >= self.recovery_max() && self.waits_for_liars() {
                return false;
            }
            assert!(
                self.simulation.now().since(healed) < self.recovery_max(),
                "the epoch does not end\n{}",
                self.describe()
            );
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
        // Its process announces it, once that has caught up.
        if changes.unready.is_some_and(|newcomer| self.simulation.announced_at(server, newcomer).is_none()) {
            return;
        }
        changes.unready = None;
        match self.simulation.receipt(server, next.id()).expect("it answers").into_inner() {
            Some(Receipt { ending, proposal, .. }) => {
                assert_eq!(ending, Ending::Committed);
                changes.unsettled.remove(0);
                if let Some(id) = proposal {
                    changes.unsettled.extend([self.simulation.approval(id), self.simulation.enactment(id)]);
                    changes.unready = changes.newcomer;
                }
                changes.send_at = Timestamp(0);
            }
            // A halt has outlasted the transaction, so its member signs it again.
            None if self.newest(server).is_some_and(|newest| newest.header.time > next.id().expiry) => {
                let statement = next.transaction().statements[0].clone();
                changes.unsettled[0] = self.simulation.founded.sign(statement, self.simulation.now());
            }
            None if self.simulation.now() >= changes.send_at => {
                // A server that lags may not know the newcomer's key yet.
                let _ = self.simulation.service(server).intake.offer(next);
                changes.send_at = self.simulation.now().after(SEND_AGAIN_AFTER);
            }
            None => {}
        }
    }

    /// Until the chain has a server's incarnation, a new committee would find that server in doubt again.
    pub(super) fn lacks_incarnation_of(&self, server: usize) -> bool {
        let committed =
            || self.newest(server)?.state.server(&self.simulation.key(server).public()).ok()??.announcement.incarnation;
        self.changes.is_some() && committed() < self.simulation.machines[server].disk.voted.lock().incarnation
    }
}
