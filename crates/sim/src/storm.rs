//! A story drawn from a seed: faults come at random while writes go on, then they heal, and the promises are checked.
//!
//! Any number of servers may crash, be cut off, or have a clock that is 2 s off. At most f at once are Byzantine nodes, or have
//! lost part of a disk and not yet recovered. At most f more have a clock that is off by up to a month. Byzantine nodes go on
//! lying to the end. Machines differ in speed, and some cannot keep up during their slow spells.
//!
//! In a storm of lost disks, all but f + 1 of the honest servers may have lost data at once. A storm of
//! [rollbacks] goes as far as the restart rule does.

mod absences;
mod changes;
mod clocks;
mod faults;
mod record;
mod releases;
mod rollbacks;
mod witnesses;

use rand::{RngExt, seq::IndexedRandom};
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use troth_model::{Hash, Height, Rules, Timestamp};
use troth_node::{Error, Limits, Newest, release::RELEASE_AFTER};
use troth_trie::StoreError;

use super::{
    Disk, LastVote, Misbehaviour, NetworkFault, PATIENCE, Setup, Simulation, Speed, ballast::Weight,
    speed::SPELL_PERIOD,
};
use crate::network::USUAL_LINK;
pub use absences::storm_of_absences;
use changes::Changes;
use clocks::Machines;
use record::Record;
pub use releases::Outage;
use releases::Releases;
pub use rollbacks::RestartRule;
pub use witnesses::Veto;
use witnesses::Witnesses;

const STORM: Duration = Duration::from_secs(20);
/// How soon after the storm every honest server must answer, vote, and get a write committed.
const RECOVERY_MAX: Duration = Duration::from_secs(60);
/// The same where disks are slow, and a server may first wait in vain for blocks that are trimmed.
const OLD_RECOVERY_MAX: Duration = Duration::from_secs(300);
/// A server that lacks fewer blocks than 256 takes it that its peers have them.
const BLOCKS_KEPT: u64 = 300;
/// A real host waits longer, but then none would take an old state while the storm rages.
const NEW_BLOCK_WAIT: Duration = Duration::from_secs(3);
/// A storm has only about four writes a second, so each must be far costlier than a real one for execution to lag.
const ROW_TIMES: [Duration; 3] = [Duration::from_micros(100), Duration::from_millis(10), Duration::from_millis(50)];
/// What each of a Byzantine node's costly transactions takes on a machine of middling speed. It has one ready for every turn.
const COSTLY_TRANSACTION_TIME: Duration = Duration::from_millis(100);

/// How often each thing happened.
pub type Counts = BTreeMap<String, u64>;

struct Storm<'a> {
    simulation: &'a mut Simulation,
    servers: Vec<Condition>,
    record: Record,
    counts: Counts,
    losses: Losses,
    age: Option<Age>,
    /// What is offered to Byzantine nodes that fill their blocks, and how many they have been offered.
    costly: Option<(Weight, i64)>,
    changes: Option<Changes>,
    witnesses: Option<Witnesses>,
    releases: Option<Releases>,
}

/// How long the network has run when a storm of lost disks begins.
#[derive(Clone, Copy, PartialEq)]
pub enum Age {
    /// It has its first certificate, but may have saved no block's state.
    New,
    /// Its logs are trimmed, and the first backups are from before that. Disks may be slow from their next start on.
    Old,
}

#[derive(Clone, Copy, PartialEq)]
enum Losses {
    /// Old disks come back whole and unannounced.
    Unnoticed,
    Noticed,
    /// They are noticed, and strike many servers at once. So many honest ones are spared.
    Many {
        whole_min: usize,
    },
    /// See [`rollbacks`].
    Rollbacks(RestartRule),
    /// See [`witnesses`].
    WitnessedRollbacks(Veto),
    /// See [`releases`].
    ListedWitnesses(Outage),
}

/// What the storm knows of one server.
#[derive(Default)]
struct Condition {
    backup: Option<(Disk, LastVote)>,
    /// In a storm of rollbacks, whether its disk is one of those that can lose data.
    may_go_back: bool,
    needs_snapshot: bool,
    /// Whether its disk has filled up since its last start.
    was_full: bool,
    /// When its host began to wait for a peer's snapshot.
    fetching_since: Option<Timestamp>,
    /// Set from the loss of data until it answers again, and has cast a later vote than this.
    forgetful_since: Option<LastVote>,
    /// Whether it is no validator in the newest epoch.
    is_spare: bool,
}

/// Panics if a promise is broken. Returns what happened, and the hash of the last header.
pub fn storm(seed: u64, servers: usize) -> (Counts, Hash) {
    run(seed, Setup::plain(servers), Losses::Unnoticed, None, None)
}

/// The same, but old disks come back as copies of files, and no server is excused a second vote.
pub fn storm_of_noticed_restores(seed: u64, servers: usize) -> (Counts, Hash) {
    run(seed, Setup::plain(servers), Losses::Noticed, None, None)
}

/// The same, while the members keep replacing validators. Every third network starts under rules 1, and first closes its epoch.
pub fn storm_of_changes(seed: u64, servers: usize) -> (Counts, Hash) {
    let rules = if seed % 3 == 2 { Rules::V1 } else { Rules::NEWEST };
    run(seed, Setup::governed(servers, changes::SPARES, rules), Losses::Noticed, None, None)
}

/// The same as [`storm_of_noticed_restores`], but more than f disks are old or empty at once, beside the Byzantine nodes. Where too few are whole for the chain to
/// go on by itself, the operators say how many Byzantine nodes there are. If that is not enough either, it may wait for good.
pub fn storm_of_lost_disks(seed: u64, servers: usize, network_fault: Option<NetworkFault>) -> (Counts, Hash) {
    run(seed, Setup::plain(servers), many_losses(seed, servers), network_fault, None)
}

/// The same, earlier or later in the network's life.
pub fn storm_at_age(seed: u64, servers: usize, age: Age) -> (Counts, Hash) {
    run(seed, Setup::plain(servers), many_losses(seed, servers), None, Some(age))
}

/// The same as [`storm`], but machines reboot, and the disks that go back are one short of a quorum together with the Byzantine
/// nodes. Those claim to be trusted, and to have seen nothing. In every third network the members keep replacing validators.
pub fn storm_of_rollbacks(seed: u64, servers: usize, rule: RestartRule) -> (Counts, Hash) {
    run_with_rollbacks(seed, servers, Losses::Rollbacks(rule))
}

/// The same, but beside witnesses, and now and then a quorum's disks go back, or all.
pub fn storm_beside_witnesses(seed: u64, servers: usize, veto: Veto) -> (Counts, Hash) {
    run_with_rollbacks(seed, servers, Losses::WitnessedRollbacks(veto))
}

/// The same as [`storm_of_rollbacks`], but up to the lower bound of a list of witnesses, which can end a wait.
pub fn storm_with_listed_witnesses(seed: u64, servers: usize, outage: Outage) -> (Counts, Hash) {
    let spares = if seed % 3 == 2 { changes::SPARES } else { 0 };
    let setup = Setup { lists_witnesses: true, ..Setup::governed(servers, spares, Rules::NEWEST) };
    run(seed, setup, Losses::ListedWitnesses(outage), Some(NetworkFault::TraitorsPassForWhole), None)
}

fn run_with_rollbacks(seed: u64, servers: usize, losses: Losses) -> (Counts, Hash) {
    let setup =
        if seed % 3 == 2 { Setup::governed(servers, changes::SPARES, Rules::NEWEST) } else { Setup::plain(servers) };
    run(seed, setup, losses, Some(NetworkFault::TraitorsPassForWhole), None)
}

fn many_losses(seed: u64, servers: usize) -> Losses {
    let faults = (servers - 1) / 3;
    Losses::Many { whole_min: faults + 1 + seed as usize / (faults + 1) % (servers - 2 * faults - 1) }
}

fn run(
    seed: u64,
    setup: Setup,
    losses: Losses,
    network_fault: Option<NetworkFault>,
    age: Option<Age>,
) -> (Counts, Hash) {
    let patience = if age == Some(Age::Old) || setup.lists_witnesses { 5 * PATIENCE } else { PATIENCE };
    Simulation::run_for(patience, seed, setup, async |simulation| {
        simulation.meddle(network_fault);
        let conditions = (0..setup.servers + setup.spares)
            .map(|n| Condition { is_spare: n >= setup.servers, ..Condition::default() })
            .collect();
        let mut storm = Storm {
            simulation,
            servers: conditions,
            record: Record::default(),
            counts: Counts::new(),
            losses,
            age,
            costly: None,
            changes: (setup.spares > 0).then(Changes::default),
            witnesses: if let Losses::WitnessedRollbacks(veto) = losses { Some(Witnesses::new(veto)) } else { None },
            releases: if let Losses::ListedWitnesses(outage) = losses { Some(Releases::new(outage)) } else { None },
        };
        storm.begin(seed as usize).await;
        storm.rage().await;
        if storm.releases.is_some() {
            storm.stage_an_outage().await;
            storm.rage().await;
        }
        if storm.may_fork() {
            return (storm.counts, Hash([0; 32]));
        }
        if !storm.heal().await {
            storm.count(if storm.rolls_back_many() {
                "waits safely for a liar"
            } else {
                "waits safely, with too few whole disks"
            });
            return (storm.counts, Hash([0; 32]));
        }
        // The checks of clocks allow no time for slow disks.
        let checks_clocks = age != Some(Age::Old);
        if checks_clocks {
            storm.step_and_correct_clocks(Machines::Slow).await;
        }
        storm.end_slow_execution().await;
        if checks_clocks {
            storm.step_and_correct_clocks(Machines::Quick).await;
        }
        let last = storm.record.assert_all_is_kept(storm.simulation, &storm.honest()).await;
        let false_blocks = storm.simulation.watch().false_blocks.len();
        let excused = storm.simulation.watch().excused.len();
        storm.counts.insert("servers excused a second vote".into(), excused as u64);
        storm.counts.extend([("false blocks".into(), false_blocks as u64)].into_iter().chain(storm.record.counts()));
        (storm.counts, last)
    })
}

impl Storm<'_> {
    /// Seeds take turns at each number and kind of Byzantine node, so that any short run has them all.
    async fn begin(&mut self, seed: usize) {
        let faults = self.faults();
        let mut misbehaviour = Misbehaviour::ALL[seed / (faults + 1) % Misbehaviour::ALL.len()];
        for _ in 0..seed % (faults + 1) {
            let server = self.draw(&self.honest());
            self.simulation.machines[server].misbehaviour = Some(misbehaviour);
            println!("server {server} is a traitor: {misbehaviour:?}");
            self.count(format!("traitor: {misbehaviour:?}"));
            let other = self.draw(&Misbehaviour::ALL);
            misbehaviour = self.draw(&[misbehaviour, other]);
        }
        if self.rolls_back_many() {
            self.choose_disks_that_go_back();
        }
        let row_time = self.draw(&ROW_TIMES);
        self.count(format!("a row takes {row_time:?}"));
        if self.simulation.machines.iter().any(|machine| machine.misbehaviour == Some(Misbehaviour::CostlyBlocks)) {
            let rows = COSTLY_TRANSACTION_TIME.div_duration_f64(row_time) as usize;
            self.costly = Some((self.simulation.founded.ballast.weight_of_rows(rows), 0));
        }
        for server in 0..self.servers.len() {
            let sync_time = Duration::from_millis(self.draw(&[1, 2, 5, 20]));
            self.simulation.set_sync_time(server, sync_time);
            if self.age == Some(Age::Old) {
                let blocks_per_file = 8.try_into().expect("it is not 0");
                self.simulation.machines[server].limits =
                    Limits { blocks_kept: Some(BLOCKS_KEPT), blocks_per_file, ..Limits::default() };
            }
            let speed = self.draw_speed(row_time);
            self.simulation.set_speed(server, speed);
            self.set_clock_well(server);
            self.start(server).await;
        }
    }

    /// Each machine is up to twice as quick or as slow as `row_time`, and has its slow spells at its own times.
    fn draw_speed(&mut self, row_time: Duration) -> Speed {
        Speed {
            row_time: row_time.mul_f64(self.draw(&[0.5, 1.0, 1.0, 2.0])),
            spell_factor: self.draw(&[1.0, 2.0, 4.0]),
            spell_phase: self.simulation.runtime.random_range(Duration::ZERO..SPELL_PERIOD),
        }
    }

    async fn rage(&mut self) {
        if self.loses_many() {
            self.wait_for_saves().await;
        }
        let end = self.simulation.now().after(if self.witnesses.is_some() {
            3 * STORM
        } else if self.releases.is_some() {
            STORM
        } else if self.changes.is_some() || self.rolls_back_many() {
            2 * STORM
        } else {
            STORM
        });
        let gap_max_ms = self.draw(&[500, 1500, 4000]);
        while self.simulation.now() < end {
            let gap = Duration::from_millis(self.simulation.runtime.random_range(0..gap_max_ms));
            self.write_for(gap).await;
            self.pardon().await;
            if !(self.strike_beside_witnesses().await || self.rolls_back_many() && self.strike_with_rollbacks().await) {
                self.strike().await;
            }
        }
    }

    /// A network has no state to offer before its first certificate.
    async fn wait_for_saves(&mut self) {
        (0..self.servers.len()).for_each(|server| self.back_up(server));
        let is_due = |simulation: &Simulation, server, age| match age {
            Some(Age::New) => simulation.has_saved_a_certificate(server),
            None => simulation.saved_height(server) > Height(0),
            Some(Age::Old) => simulation.saved_height(server).0 > BLOCKS_KEPT + 100,
        };
        while !self.honest().into_iter().all(|server| is_due(self.simulation, server, self.age)) {
            match self.age {
                Some(Age::New) => self.tick().await,
                None => self.write_for(Duration::from_secs(1)).await,
                Some(Age::Old) => {
                    self.write_for(Duration::from_secs(1)).await;
                    self.simulation.wait(Duration::from_secs(4)).await;
                }
            }
        }
        for server in (0..self.servers.len()).filter(|_| self.age == Some(Age::Old)).collect::<Vec<_>>() {
            let sync_time = Duration::from_millis(self.draw(&[2, 20, 100, 300]));
            self.simulation.set_sync_time(server, sync_time);
        }
    }

    async fn write_for(&mut self, duration: Duration) {
        let due = self.simulation.now().after(duration);
        while self.simulation.now() < due {
            if self.simulation.runtime.random_bool(0.1) {
                let server = self.draw(&self.honest());
                self.record.write(self.simulation, server);
            }
            self.tick().await;
        }
    }

    /// Returns whether the chain goes on. It panics if the chain does not, but should.
    async fn heal(&mut self) -> bool {
        self.simulation.set_links(|_, _| true, Some(USUAL_LINK)).await;
        self.pardon().await;
        for server in 0..self.servers.len() {
            self.set_clock_well(server);
            self.simulation.set_disk_full(server, false);
            self.simulation.machines[server].disk.log.fail(None);
        }
        let faults_ended = self.simulation.now();
        if !self.finish_changes().await {
            return false;
        }
        let must_go_on = !self.loses_many() || self.recover().await;
        // The last change of epoch counts towards the time to recover.
        let healed = if self.changes.is_some() { faults_ended } else { self.simulation.now() };
        let honest = self.honest();
        let recovery_max = self.recovery_max();
        let mut waiting =
            Vec::from_iter(honest.iter().map(|&server| (server, self.simulation.last_vote(server), None)));
        // A server whose disk was full may still stop for that at its next save. Only what it does after a save or a start counts.
        let saved = Vec::from_iter((0..self.servers.len()).map(|server| self.saved_height_if_it_was_full(server)));
        while !waiting.is_empty() {
            let waited = self.simulation.now().since(healed);
            if waited >= recovery_max && (!must_go_on || self.waits_for_liars()) {
                return false;
            }
            assert!(waited < recovery_max, "no progress after the faults healed: {waiting:?}\n{}", self.describe());
            for server in 0..self.servers.len() {
                self.start(server).await;
            }
            self.tick().await;
            waiting.retain_mut(|(server, voted, write)| {
                if saved[*server].is_some() && self.saved_height_if_it_was_full(*server) == saved[*server] {
                    *voted = self.simulation.last_vote(*server);
                    return true;
                }
                *write = write.or_else(|| self.record.write(self.simulation, *server));
                let vote = self.simulation.last_vote(*server);
                !(write.is_some_and(|id| self.record.is_confirmed(id)) && vote.view > voted.view && vote.is_final)
            });
        }
        self.pardon().await;
        let seconds = self.simulation.now().since(healed).as_secs() / 5 * 5 + 5;
        self.count(format!("recovered within {seconds:2} s"));
        true
    }

    /// Witnesses end a wait for a silent liar, and the recovery then begins only with their release.
    fn recovery_max(&self) -> Duration {
        match (self.age, &self.releases) {
            (Some(Age::Old), _) => OLD_RECOVERY_MAX,
            (_, Some(_)) => RELEASE_AFTER + RECOVERY_MAX,
            _ => RECOVERY_MAX,
        }
    }

    /// Returns `None` too for a server that is not running, since its next start opens the store afresh.
    fn saved_height_if_it_was_full(&self, server: usize) -> Option<Height> {
        let is_running = self.simulation.is_up(server);
        (self.servers[server].was_full && is_running).then(|| self.simulation.saved_height(server))
    }

    /// Does what docs/halts.md tells operators to, if it is needed. Returns whether enough disks are whole.
    async fn recover(&mut self) -> bool {
        let (honest, whole, faults) = (self.honest(), self.whole().len(), self.faults());
        let byzantine_nodes = self.servers.len() - honest.len();
        let needs_word = whole <= 2 * faults && byzantine_nodes < faults;
        if honest.len() - whole > faults {
            self.count(format!("ends with over f disks lost, {} a word", if needs_word { "with" } else { "without" }));
        }
        if needs_word {
            for server in honest {
                self.give_word(server).await;
            }
        }
        whole > faults + byzantine_nodes
    }

    /// Stops a server that has lost data, and tells it truthfully how many Byzantine nodes there are.
    async fn give_word(&mut self, server: usize) {
        if self.servers[server].forgetful_since.is_some() {
            self.simulation.kill(server).await;
            self.simulation.bound_liars(server, self.servers.len() - self.honest().len());
        }
    }

    /// Makes all machines quick, and waits until no honest server is still working on an old block.
    async fn end_slow_execution(&mut self) {
        self.simulation.machines.iter().for_each(|machine| *machine.speed.lock() = None);
        let ended = self.simulation.now();
        while self
            .honest()
            .into_iter()
            .any(|server| self.newest(server).is_none_or(|newest| newest.header.time <= ended))
        {
            assert!(self.simulation.now().since(ended) < RECOVERY_MAX, "a server stays behind on a quick machine");
            self.tick().await;
        }
    }

    /// Lets a moment pass, and then does what each server's host would.
    async fn tick(&mut self) {
        let moment = Duration::from_millis(self.simulation.runtime.random_range(1..50));
        self.simulation.wait(moment).await;
        for server in 0..self.servers.len() {
            match self.simulation.take_failure(server) {
                Some(Error::Store(StoreError::Full(_))) => self.count("stopped by a full disk"),
                Some(Error::Disk { .. }) => self.count("stopped by the disk of its log"),
                Some(Error::Retired(_)) => {
                    self.count("retired");
                    self.servers[server].is_spare = true;
                }
                Some(Error::FarBehind(_)) if self.rolls_back_many() => {
                    self.servers[server].needs_snapshot = true;
                    self.start(server).await;
                }
                // It drops its own requests for blocks.
                Some(Error::FarBehind(_))
                    if self.simulation.machines[server].misbehaviour == Some(Misbehaviour::Stalls) =>
                {
                    self.servers[server].needs_snapshot = true;
                    self.start(server).await;
                }
                // Its peers have trimmed those blocks, or have lost them.
                Some(Error::FarBehind(height)) if self.loses_many() => {
                    // A Byzantine node's twin may miss the replies to its own requests.
                    let honest = self.honest();
                    let holder =
                        honest.iter().find(|&&peer| honest.contains(&server) && self.has_block_after(peer, height));
                    assert_eq!(
                        holder, None,
                        "server {server} gave up at height {height}, but a peer has the next block"
                    );
                    self.count("stopped for lack of blocks");
                    self.servers[server].needs_snapshot = true;
                    self.start(server).await;
                }
                Some(failure @ Error::Mismatched(_)) => {
                    let may_have = self.servers[server].forgetful_since.is_some();
                    assert!(may_have, "server {server} lost nothing, but stopped: {failure}");
                    self.servers[server].needs_snapshot = true;
                    self.start(server).await;
                }
                Some(failure) => panic!("server {server} stopped: {failure}"),
                None => {}
            }
            self.try_snapshot(server).await;
            self.offer_costly_work(server);
            if let Some(newest) = self.newest(server) {
                self.record.observe(self.simulation, server, &newest.header);
                let vote = self.simulation.last_vote(server);
                let is_settled = !self.lacks_incarnation_of(server);
                self.servers[server].forgetful_since.take_if(|since| vote > *since && vote.is_final && is_settled);
            }
        }
        Box::pin(self.keep_changing()).await;
        self.let_witnesses_call();
        self.let_witnesses_testify();
        if !self.may_fork() {
            assert_eq!(self.simulation.violations(), [], "an honest server signed what it must not");
        }
    }

    /// Whether `peer` is running, has executed the block after `height`, and cannot have trimmed it.
    fn has_block_after(&self, peer: usize, height: Height) -> bool {
        let Some(service) = self.simulation.running(peer) else { return false };
        let is_trimmed = self.age == Some(Age::Old) && self.simulation.saved_height(peer).0 > height.0 + BLOCKS_KEPT;
        service.states.anchor_for_validator().is_ok_and(|offer| offer.header.height > height)
            && self.simulation.snapshot_height(peer) <= height
            && !is_trimmed
    }

    fn offer_costly_work(&mut self, server: usize) {
        let machine = &self.simulation.machines[server];
        if let (Some(Misbehaviour::CostlyBlocks), Some(service), Some((weight, offered))) =
            (machine.misbehaviour, self.simulation.running(server), &mut self.costly)
            && service.states.newest().is_ok()
            && service.intake.pending() == 0
        {
            *offered += 1;
            let _ =
                service.intake.offer(self.simulation.founded.ballast.sign(1, *offered, *weight, self.simulation.now()));
        }
    }

    /// Does nothing to a server that is running or fetching. Where validators change, it starts the whole process, also of a spare.
    async fn start(&mut self, server: usize) {
        let has_process = self.servers.len() > self.simulation.network().founding.committee.0.len();
        self.servers[server].needs_snapshot &= !has_process;
        if self.servers[server].needs_snapshot {
            self.servers[server].fetching_since.get_or_insert(self.simulation.now());
        } else if !self.simulation.is_up(server) {
            self.servers[server].was_full = false;
            self.record.note_start(self.simulation, server);
            if has_process { self.simulation.start_host(server) } else { self.simulation.start(server).await }
        }
    }

    async fn try_snapshot(&mut self, server: usize) {
        let Some(since) = self.servers[server].fetching_since else { return };
        let anchor = |peer: usize| self.simulation.running(peer)?.states.anchor().ok();
        let is_recent = |&peer: &usize| anchor(peer).is_some_and(|anchor| anchor.header.time > since);
        let recent = (0..self.servers.len()).find(is_recent);
        let Some(peer) = recent.or_else(|| self.highest_offer(since)) else { return };
        self.simulation.take_snapshot(server, peer);
        (self.servers[server].needs_snapshot, self.servers[server].fetching_since) = (false, None);
        self.count("snapshots");
        self.start(server).await;
    }

    /// The peer that a host turns to if no new block comes. Only where many disks are lost may that be needed.
    fn highest_offer(&self, since: Timestamp) -> Option<usize> {
        let offer = |peer: usize| {
            let service = self.simulation.running(peer)?;
            Some((service.states.anchor_for_validator().ok()?.header.height, peer))
        };
        let offers = Vec::from_iter((0..self.servers.len()).filter_map(offer));
        let is_due =
            (self.loses_many() || self.rolls_back_many()) && self.simulation.now().since(since) > NEW_BLOCK_WAIT;
        offers.iter().max().filter(|_| is_due && offers.len() > self.faults()).map(|&(_, peer)| peer)
    }

    fn describe(&self) -> String {
        let describe = |(server, condition): (usize, &Condition)| {
            let service = self.simulation.running(server);
            let service = service.as_ref();
            let offer = service.and_then(|service| Some(service.states.anchor_for_validator().ok()?.header.height));
            let (executed, restore) = (
                service.map(|service| service.status.executed_view()),
                service.and_then(|service| service.status.restore()),
            );
            let (has_lost, is_fetching) = (condition.forgetful_since.is_some(), condition.needs_snapshot);
            format!(
                "server {server}: lost data {has_lost}, fetching {is_fetching}, {restore:?}, executed view {executed:?}, \
                 offers {offer:?}, {:?}\n",
                self.wait_of(server)
            )
        };
        self.servers.iter().enumerate().map(describe).collect()
    }

    fn loses_many(&self) -> bool {
        matches!(self.losses, Losses::Many { .. })
    }

    /// The honest servers that have lost nothing, or have recovered.
    fn whole(&self) -> Vec<usize> {
        self.honest().into_iter().filter(|&server| self.servers[server].forgetful_since.is_none()).collect()
    }

    async fn pardon(&mut self) {
        let honest = self.honest();
        for [by, banned] in self.simulation.wires.pardon().await {
            let is_innocent =
                honest.contains(&banned) && !self.simulation.watch().excused.contains(&banned) && !self.may_fork();
            assert!(!(honest.contains(&by) && is_innocent), "server {by} banned the honest server {banned}");
            self.count("traitors banned");
        }
        *self.simulation.wires.shared.sides.lock() = self.simulation.runtime.random();
    }

    /// Any two such clocks are within the half second that servers allow each other.
    fn set_clock_well(&mut self, server: usize) {
        self.simulation.machines[server].skew.set(self.simulation.runtime.random_range(-200..=200));
    }

    fn newest(&self, server: usize) -> Option<Arc<Newest>> {
        self.simulation.running(server)?.states.newest().ok()
    }

    fn faults(&self) -> usize {
        self.simulation.network().founding.committee.faults()
    }

    fn honest(&self) -> Vec<usize> {
        let is_honest = |&server: &usize| self.simulation.machines[server].misbehaviour.is_none();
        (0..self.servers.len()).filter(|&server| !self.servers[server].is_spare).filter(is_honest).collect()
    }

    fn draw<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.simulation.runtime).expect("there is a choice")
    }

    fn count(&mut self, what: impl Into<String>) {
        *self.counts.entry(what.into()).or_default() += 1;
    }

    fn highest(&self) -> Option<Height> {
        (0..self.servers.len()).filter_map(|server| Some(self.newest(server)?.header.height)).max()
    }
}
