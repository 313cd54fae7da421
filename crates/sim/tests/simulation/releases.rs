//! Listed witnesses let rebooted validators go on without absent ones.

use crate::{SECOND, assert_kept, commit, storms::setting};
use std::time::Duration;
use troth_model::{Receipt, Rules, TransactionId};
use troth_node::release::RELEASE_AFTER;
use troth_sim::{Simulation, Witness};

const WRITE_EVERY: Duration = Duration::from_millis(100);

/// A network under writes, beside one witness that testifies with the keys in `numbers`.
struct Story<'a> {
    simulation: &'a mut Simulation,
    running: Vec<usize>,
    witness: Witness,
    numbers: Vec<usize>,
    writes: i64,
    unconfirmed: Vec<(TransactionId, usize)>,
    confirmed: Vec<Receipt>,
}

fn tell(seed: u64, servers: usize, tell: impl AsyncFnOnce(&mut Story)) {
    Simulation::run_with_listed_witnesses(seed, servers, async |simulation| {
        let (running, witness, unconfirmed, confirmed) = Default::default();
        let mut story = Story { simulation, running, witness, numbers: vec![0, 2], writes: 0, unconfirmed, confirmed };
        story.start(0..servers).await;
        commit(story.simulation, 0, 0).await;
        story.write_for(3 * SECOND + Duration::from_millis(seed * 37 % 1000)).await;
        tell(&mut story).await;
        // The last write may just have been confirmed by one validator.
        let last = story.confirmed.iter().map(|receipt| receipt.version.height()).max().expect("writes were confirmed");
        for &server in &story.running {
            story.simulation.service(server).states.reached(last).await;
        }
        assert_kept(story.simulation, story.running.iter().copied(), &story.confirmed).await;
        assert_eq!(story.simulation.violations(), []);
    });
}

impl Story<'_> {
    async fn start(&mut self, servers: impl IntoIterator<Item = usize>) {
        for server in servers {
            self.simulation.start(server).await;
            self.running.push(server);
        }
    }

    async fn cut_power(&mut self, servers: &[usize], kept: f64) {
        self.simulation.cut_power(servers, kept).await;
        self.running.retain(|server| !servers.contains(server));
        self.unconfirmed.clear();
    }

    /// Returns whether a write was confirmed in this moment.
    async fn step(&mut self, time: Duration) -> bool {
        self.simulation.wait(time).await;
        let simulation = &*self.simulation;
        self.writes += 1;
        if self.writes % 5 == 0 {
            self.witness.look(simulation);
            for &number in &self.numbers {
                (0..simulation.network().founding.committee.0.len())
                    .for_each(|server| self.witness.testify(simulation, number, server));
            }
        }
        let (server, note) = (self.running[self.writes as usize % self.running.len()], simulation.note(self.writes));
        if simulation.service(server).intake.offer(note.clone()).is_ok() {
            self.unconfirmed.push((note.id(), server));
        }
        let before = self.confirmed.len();
        self.unconfirmed.retain(|&(id, server)| {
            let receipt = simulation.receipt(server, id).ok().and_then(|receipt| receipt.into_inner());
            receipt.map(|receipt| self.confirmed.push(receipt)).is_none()
        });
        self.confirmed.len() > before
    }

    async fn write_for(&mut self, time: Duration) {
        let end = self.simulation.now().after(time);
        while self.simulation.now() < end {
            self.step(WRITE_EVERY.min(end.since(self.simulation.now()))).await;
        }
    }

    /// How long it takes until a write is confirmed, if that is less than `limit`.
    async fn time_to_commit(&mut self, limit: Duration) -> Option<Duration> {
        let began = self.simulation.now();
        while self.simulation.now().since(began) < limit {
            if self.step(WRITE_EVERY).await {
                return Some(self.simulation.now().since(began));
            }
        }
        None
    }
}

#[test]
fn twelve_lose_power_under_writes_and_go_on_although_up_to_three_never_return() {
    let first = setting("TROTH_SEED", 0);
    for seed in first..first + setting("TROTH_SEEDS", 3) {
        tell(seed, 12, async |story| {
            story.cut_power(&story.running.clone(), [0.0, 0.5, 1.0][seed as usize / 3 % 3]).await;
            let absent = 1 + seed as usize % 3;
            story.start((absent..12).map(|server| (server + 5 * seed as usize) % 12)).await;
            let took = story.time_to_commit(90 * SECOND).await.expect("no write commits");
            println!("seed {seed}: {absent} absent, {took:?}, {} writes confirmed", story.confirmed.len());
            assert!(took >= RELEASE_AFTER, "they have not waited for the absent");
        });
    }
}

#[test]
fn one_witness_of_three_ends_no_wait_and_a_second_ends_it_at_once() {
    tell(1, 5, async |story| {
        story.numbers = vec![1];
        story.cut_power(&[0, 1, 2, 3, 4], 0.0).await;
        story.start(0..4).await;
        assert_eq!(story.time_to_commit(90 * SECOND).await, None);
        story.numbers = vec![1, 2];
        assert!(story.time_to_commit(10 * SECOND).await.is_some());
    });
}

#[test]
fn a_witness_that_was_off_for_the_last_blocks_ends_no_wait() {
    tell(2, 5, async |story| {
        story.simulation.wait(40 * SECOND).await;
        story.cut_power(&[0, 1, 2, 3, 4], 0.0).await;
        story.simulation.wait(40 * SECOND).await;
        story.start(0..4).await;
        assert_eq!(story.time_to_commit(90 * SECOND).await, None);
        story.start([4]).await;
        assert!(story.time_to_commit(10 * SECOND).await.is_some());
    });
}

#[test]
fn a_copied_folder_does_not_count_as_a_whole_disk() {
    tell(3, 5, async |story| {
        story.cut_power(&[0, 1, 2, 3, 4], 1.0).await;
        let copy = story.simulation.backup(0).in_doubt();
        story.simulation.replace_disk(0, copy);
        story.start(0..4).await;
        assert_eq!(story.time_to_commit(90 * SECOND).await, None);
        story.start([4]).await;
        assert!(story.time_to_commit(15 * SECOND).await.is_some());
    });
}

/// The others have found M from all answers, and still need its promises.
#[test]
fn a_validator_may_die_at_any_moment_of_the_recovery() {
    for ms in (4900..5900).step_by(200) {
        tell(4, 5, async |story| {
            story.cut_power(&[0, 1, 2, 3, 4], 0.0).await;
            story.start(0..5).await;
            story.write_for(Duration::from_millis(ms)).await;
            story.cut_power(&[2], 0.0).await;
            assert!(story.time_to_commit(85 * SECOND).await.is_some(), "{ms} ms");
        });
    }
}

#[test]
fn a_validator_that_first_catches_up_with_an_epoch_waits_no_second_minute() {
    tell(5, 5, async |story| {
        story.cut_power(&[4], 1.0).await;
        let proposal = story.simulation.agree_on(0, &[], &[], Some(Rules::NEWEST.version)).await;
        story.simulation.settle(0, story.simulation.enactment(proposal)).await;
        story.write_for(10 * SECOND).await;
        assert_eq!(story.simulation.newest_epoch(), 1);
        story.cut_power(&[0, 1, 2, 3], 0.0).await;
        story.simulation.cut_off(4).await;
        (1..5).for_each(|server| story.simulation.start_host(server));
        story.simulation.wait(35 * SECOND).await;
        story.running.extend(1..4);
        story.simulation.reconnect(4).await;
        assert!(story.time_to_commit(55 * SECOND).await.is_some());
    });
}
