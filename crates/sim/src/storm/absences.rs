//! A storm of joins, drops, moves, absences and crashes at boundaries, among whole processes.
//!
//! It ends with only a bare quorum of the newest committee, which includes the validator that has been away longest. That
//! quorum starts in any order, and must commit a write with no command. No machine reboots, since the restart rule would then
//! rightly wait for the absent.

use rand::{
    RngExt,
    seq::{IndexedRandom, SliceRandom},
};
use std::{ops::Range, sync::Arc, time::Duration};
use troth_model::{Ending, Hash, Receipt, Rules, SignedTransaction, Timestamp};
use troth_node::Error;

use super::{Counts, Disk, NetworkFault, Record, Setup, Simulation};

/// How soon a quorum that runs must commit a write, and how soon any other step must end.
const PROGRESS_MAX: Duration = Duration::from_secs(90);
const STEPS_MAX: usize = 6;
const SEND_AGAIN_AFTER: Duration = Duration::from_secs(1);

struct Storm<'a> {
    simulation: &'a mut Simulation,
    /// The validators that stay down, the longest first. That one stays in the committee, and down until the end.
    absent: Vec<usize>,
    /// The machines that have yet to be used.
    spares: Range<usize>,
    leavers: Vec<usize>,
    record: Record,
    counts: Counts,
}

/// Panics if a promise is broken. Returns what happened, and the hash of the last header.
pub fn storm_of_absences(seed: u64, servers: usize) -> (Counts, Hash) {
    let setup = Setup::governed(servers, servers / 2 + 4, Rules::NEWEST);
    Simulation::run_for(20 * PROGRESS_MAX, seed, setup, async |simulation| {
        let (absent, leavers, record, counts) = Default::default();
        let mut storm = Storm { simulation, absent, spares: servers..servers + setup.spares, leavers, record, counts };
        storm.start_in_any_order(Vec::from_iter(0..servers)).await;
        storm.commit_a_write().await;
        let steps = storm.simulation.runtime.random_range(2..=STEPS_MAX);
        let first_absence = storm.simulation.runtime.random_range(0..steps.min(3));
        for step in 0..steps {
            if step >= first_absence {
                storm.change_who_is_absent().await;
            }
            storm.step().await;
        }
        let last = storm.end_with_a_bare_quorum().await;
        storm.counts.extend(storm.record.counts());
        (storm.counts, last)
    })
}

impl Storm<'_> {
    async fn step(&mut self) {
        if self.chance(0.25) {
            let mover = self.draw(&self.present());
            self.crash(&[mover]).await;
            self.relocate(mover);
            self.start(mover);
            self.await_announcement(mover).await;
        } else {
            let epoch = self.epoch();
            let enactment = self.agree_on_a_change().await;
            if self.chance(0.6) {
                self.approach_the_boundary(&enactment).await;
                let victims = self.some_or_all(self.running());
                self.count("crashes at a boundary");
                self.crash(&victims).await;
                self.start_in_any_order(victims).await;
            }
            self.settle(enactment).await;
            self.until("the epoch ends", |storm| storm.epoch() > epoch).await;
        }
        self.commit_a_write().await;
        // Sometimes long enough for old logs to be deleted.
        let pause = self.draw(&[0, 0, 1, 4, 12]);
        self.pass(Duration::from_secs(pause)).await;
        for leaver in self.leavers.clone() {
            if self.chance(0.4) {
                self.crash(&[leaver]).await;
            }
        }
    }

    async fn change_who_is_absent(&mut self) {
        for server in Vec::from_iter(self.absent.iter().skip(1).copied()) {
            if self.chance(0.3) {
                self.count("returns");
                self.absent.retain(|&other| other != server);
                self.start(server);
            }
        }
        // The others may be needed to tell a laggard of the newest epoch.
        self.until("all have caught up", |storm| storm.answering().len() == storm.present().len()).await;
        while self.absent.is_empty() || self.present().len() > self.quorum() && self.chance(0.6) {
            let server = self.draw(&self.present());
            self.say(format!("server {server} stays away"));
            self.absent.push(server);
            self.crash(&[server]).await;
        }
    }

    /// Returns the transaction that will enact it. The committee keeps within one of its first size.
    async fn agree_on_a_change(&mut self) -> SignedTransaction {
        let (validators, founders) = (self.validators(), self.simulation.validators(0).len());
        let faults = (validators.len() - 1) / 3;
        let drops = self.draw(&[0, 1, faults, faults]).min(self.spares.len());
        let may_shrink = validators.len() >= founders && self.absent.len().max(1) <= (validators.len() - 2) / 3;
        let adds = match self.draw(&[-1, 0, 1]) {
            1 if validators.len() <= founders => drops + 1,
            -1 if may_shrink => drops.saturating_sub(1),
            _ => drops,
        };
        let added = Vec::from_iter(self.spares.by_ref().take(adds));
        let mut dropped = Vec::from_iter(validators.into_iter().filter(|server| self.absent.first() != Some(server)));
        dropped.shuffle(&mut self.simulation.runtime);
        dropped.truncate(drops);
        self.say(format!("epoch {} is to add {added:?} and drop {dropped:?}", self.epoch() + 1));
        for &newcomer in &added {
            self.count("joins");
            self.set_up(newcomer).await;
        }
        let change = self.simulation.change_of(&added, &dropped, Some(Rules::NEWEST.version));
        let proposal = self.settle(self.simulation.proposal(change)).await.proposal.expect("it has committed");
        self.settle(self.simulation.approval(proposal)).await;
        for newcomer in added {
            self.await_announcement(newcomer).await;
        }
        dropped.iter().for_each(|_| self.count("drops"));
        self.absent.retain(|server| !dropped.contains(server));
        self.leavers.extend(dropped);
        self.simulation.enactment(proposal)
    }

    /// As `troth cluster join` leaves it: with today's `network.json`, and no data.
    async fn set_up(&mut self, newcomer: usize) {
        if !self.leavers.is_empty() && self.chance(0.3) {
            let leaver = self.leavers.remove(0);
            self.say(format!("server {newcomer} takes the address of server {leaver}"));
            self.count("addresses taken over");
            self.crash(&[leaver]).await;
            self.simulation.wires.shared.internet.swap_addresses(newcomer, leaver);
        }
        self.simulation.replace_data(newcomer, Disk::default());
        self.simulation.update_network_file(newcomer);
        self.start(newcomer);
    }

    /// Returns just before or just after the first validator has ended the epoch. Sometimes one is made to end it alone.
    async fn approach_the_boundary(&mut self, enactment: &SignedTransaction) {
        let (epoch, answering) = (self.epoch(), self.answering());
        let leaving = Vec::from_iter(answering.iter().copied().filter(|server| self.leavers.contains(server)));
        if self.chance(0.4) {
            let first = self.draw(if leaving.is_empty() { &answering } else { &leaving });
            self.simulation.meddle(Some(NetworkFault::NoHeadersFrom(first)));
        }
        answering.iter().for_each(|&server| drop(self.simulation.service(server).intake.offer(enactment.clone())));
        let wait_ms = if self.chance(0.75) { 10_000 } else { self.simulation.runtime.random_range(0..800) };
        let latest = self.simulation.now().after(Duration::from_millis(wait_ms));
        while self.epoch() == epoch && self.simulation.now() < latest {
            self.simulation.wait(Duration::from_millis(1)).await;
        }
        let delay = self.draw(&[0, 0, 5, 50, 300]);
        self.simulation.wait(Duration::from_millis(delay)).await;
        self.simulation.meddle(None);
    }

    async fn end_with_a_bare_quorum(&mut self) -> Hash {
        // An epoch has begun only for those who can learn of it. So if only one knows, that one runs too, even if it has left.
        let mut witness = None;
        if self.chance(0.4) {
            let (epoch, enactment) = (self.epoch(), self.agree_on_a_change().await);
            self.approach_the_boundary(&enactment).await;
            self.until("the epoch ends", |storm| storm.epoch() > epoch).await;
            self.count("ends at a boundary");
            witness = Some(self.first_to_save_the_boundary().await);
        }
        let (stale, validators) = (self.absent[0], self.validators());
        let witness = witness.unwrap_or_else(|| self.draw(&self.answering()));
        let mut quorum = validators.clone();
        quorum.shuffle(&mut self.simulation.runtime);
        quorum.sort_by_key(|&server| server != stale && server != witness);
        quorum.truncate(self.quorum());

        let restarted = self.some_or_all([&quorum[..], &[witness]].concat());
        let stops = |server: &usize| restarted.contains(server) || !quorum.contains(server) && *server != witness;
        self.crash(&Vec::from_iter(self.running().into_iter().filter(stops))).await;
        let missed = self.epoch() - (self.simulation.last_vote(stale).view >> u32::BITS);
        self.say(format!("only {quorum:?} and {witness} go on, and server {stale} has missed {missed} epochs"));
        let at_least = if missed >= 3 { "3 or more".into() } else { missed.to_string() };
        self.count(format!("ends with a validator that has missed {at_least} epochs"));
        if missed > 0 && self.chance(0.15) {
            self.say(format!("server {stale} has lost its state"));
            self.count("lost states");
            self.simulation.machines[stale].disk.state = Arc::default();
        }
        // It knows where all the others are.
        if quorum.contains(&witness) && restarted.contains(&witness) && self.chance(0.3) {
            self.relocate(witness);
        }
        self.start_in_any_order([&quorum[..], &[witness]].concat()).await;
        let started = self.simulation.now();
        self.commit_a_write().await;
        self.count(format!("committed within {:2} s", self.simulation.now().since(started).as_secs() / 10 * 10 + 10));
        self.until("all answer", |storm| storm.answering().len() == quorum.len()).await;
        self.record.assert_all_is_kept(self.simulation, &quorum).await
    }

    async fn first_to_save_the_boundary(&mut self) -> usize {
        let (epoch, mut found) = (self.epoch(), None);
        let end = self.simulation.wires.shared.epoch(epoch).base().height;
        self.until("the epoch's last state is saved", |storm| {
            let has_saved = |&server: &usize| storm.simulation.saved_height(server) >= end;
            found = storm.simulation.validators(epoch - 1).into_iter().find(has_saved);
            found.is_some()
        })
        .await;
        found.expect("it has been found")
    }

    fn relocate(&mut self, server: usize) {
        self.simulation.relocate(server);
        self.say(format!("server {server} moves to {}", self.url_of(server)));
        self.count("moves");
    }

    async fn await_announcement(&mut self, server: usize) {
        let (key, url) = (self.simulation.key(server).public(), self.url_of(server));
        self.until(&format!("server {server} announces its address"), |storm| {
            let announced = |witness| {
                storm.simulation.service(witness).states.newest().ok()?.state.server(&key).ok()??.announcement.url
            };
            storm.answering().into_iter().filter_map(announced).any(|announced| announced == url)
        })
        .await;
    }

    async fn commit_a_write(&mut self) {
        let (mut writes, mut send_at) = (Vec::new(), Timestamp(0));
        self.until("a write commits", |storm| {
            if let Some(server) = storm.next_recipient(&mut send_at) {
                writes.extend(storm.record.write(storm.simulation, server));
            }
            writes.iter().any(|&id| storm.record.is_confirmed(id))
        })
        .await;
    }

    async fn settle(&mut self, transaction: SignedTransaction) -> Receipt {
        let (mut receipt, mut send_at, mut recipient) = (None, Timestamp(0), None);
        self.until("a member's transaction commits", |storm| {
            if let Some(server) = storm.next_recipient(&mut send_at) {
                drop(storm.simulation.service(server).intake.offer(transaction.clone()));
                recipient = Some(server);
            }
            let asked = recipient.filter(|server| storm.answering().contains(server));
            receipt = asked.and_then(|server| storm.simulation.receipt(server, transaction.id()).ok()?.into_inner());
            receipt.is_some()
        })
        .await;
        let receipt = receipt.expect("it has been found");
        assert_eq!(receipt.ending, Ending::Committed);
        receipt
    }

    /// Whom a client tries next, if that is due.
    fn next_recipient(&mut self, send_at: &mut Timestamp) -> Option<usize> {
        let now = self.simulation.now();
        let server = *self.answering().choose(&mut self.simulation.runtime).filter(|_| now >= *send_at)?;
        *send_at = now.after(SEND_AGAIN_AFTER);
        Some(server)
    }

    async fn start_in_any_order(&mut self, mut servers: Vec<usize>) {
        servers.shuffle(&mut self.simulation.runtime);
        let gap_max_ms = self.draw(&[10, 2000, 2000, 8000, 60_000]) / servers.len().max(1) as u64;
        for server in servers {
            if !self.simulation.is_up(server) {
                let gap_ms = self.simulation.runtime.random_range(0..=gap_max_ms);
                self.pass(Duration::from_millis(gap_ms)).await;
                self.start(server);
            }
        }
    }

    fn start(&mut self, server: usize) {
        self.say(format!("server {server} starts"));
        let sync_time = Duration::from_millis(self.draw(&[1, 2, 5, 20]));
        self.simulation.set_sync_time(server, sync_time);
        self.record.note_start(self.simulation, server);
        self.simulation.start_host(server);
    }

    async fn crash(&mut self, servers: &[usize]) {
        let servers = Vec::from_iter(self.running().into_iter().filter(|server| servers.contains(server)));
        if !servers.is_empty() {
            self.say(format!("{servers:?} crash"));
            let kept = self.draw(&[0.0, 0.5, 1.0]);
            self.simulation.crash(&servers, kept).await;
        }
    }

    async fn until(&mut self, what: &str, mut has_happened: impl FnMut(&mut Self) -> bool) {
        let began = self.simulation.now();
        while !has_happened(self) {
            let is_in_time = self.simulation.now().since(began) < PROGRESS_MAX;
            assert!(is_in_time, "it does not happen that {what}\n{}", self.describe());
            self.tick().await;
        }
    }

    async fn pass(&mut self, time: Duration) {
        let end = self.simulation.now().after(time);
        while self.simulation.now() < end {
            self.tick().await;
        }
    }

    async fn tick(&mut self) {
        let moment = Duration::from_millis(self.simulation.runtime.random_range(1..200));
        self.simulation.wait(moment).await;
        for server in self.running() {
            match self.simulation.take_failure(server) {
                None | Some(Error::Retired(_)) => {}
                Some(failure) => panic!("server {server} stopped: {failure}"),
            }
            if let Some(Ok(newest)) = self.simulation.running(server).map(|service| service.states.newest()) {
                self.record.observe(self.simulation, server, &newest.header);
            }
        }
        assert_eq!(self.simulation.violations(), [], "an honest server signed what it must not");
        assert_eq!(self.simulation.pardon().await, [[0; 2]; 0], "an honest server was banned");
    }

    fn describe(&self) -> String {
        let describe = |server| match self.simulation.running(server) {
            Some(service) => format!(
                "server {server}: epoch {}, executed view {}, sits out {}, lacks links to {:?}, {:?}, {:?}\n",
                service.states.epochs.newest_number(),
                service.status.executed_view(),
                service.status.is_sitting_out(),
                service.status.missing_links(),
                service.status.restore(),
                service.status.wait()
            ),
            None => format!("server {server}: no vote, saved height {}\n", self.simulation.saved_height(server)),
        };
        let servers: String = self.running().into_iter().map(describe).collect();
        format!("epoch {} has {:?}\n{servers}", self.epoch(), self.validators())
    }

    fn epoch(&self) -> u64 {
        self.simulation.wires.shared.newest_epoch()
    }

    fn validators(&self) -> Vec<usize> {
        self.simulation.validators(self.epoch())
    }

    fn quorum(&self) -> usize {
        self.simulation.wires.shared.epoch(self.epoch()).committee().quorum()
    }

    fn present(&self) -> Vec<usize> {
        self.validators().into_iter().filter(|server| !self.absent.contains(server)).collect()
    }

    /// The validators that answer clients in the newest epoch.
    fn answering(&self) -> Vec<usize> {
        let answers = |&server: &usize| {
            let states = self.simulation.running(server).map(|service| service.states);
            states.is_some_and(|states| states.newest().is_ok() && states.epochs.newest_number() == self.epoch())
        };
        self.validators().into_iter().filter(answers).collect()
    }

    fn running(&self) -> Vec<usize> {
        (0..self.simulation.machines.len()).filter(|&server| self.simulation.is_up(server)).collect()
    }

    fn url_of(&self, server: usize) -> String {
        self.simulation.wires.shared.internet.address_of(server).url()
    }

    fn some_or_all(&mut self, mut servers: Vec<usize>) -> Vec<usize> {
        let share = self.draw(&[0.3, 0.7, 1.0, 1.0]);
        servers.retain(|_| self.chance(share));
        servers
    }

    fn chance(&mut self, probability: f64) -> bool {
        self.simulation.runtime.random_bool(probability)
    }

    fn draw<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.simulation.runtime).expect("there is a choice")
    }

    fn count(&mut self, what: impl Into<String>) {
        *self.counts.entry(what.into()).or_default() += 1;
    }

    fn say(&self, what: String) {
        println!("{} ms: {what}", self.simulation.now().0);
    }
}
