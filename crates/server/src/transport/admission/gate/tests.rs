//! A gate in front of a simulated link, in steps of a millisecond.

use super::*;
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use std::{
    ops::Range,
    sync::{Arc, atomic::Ordering::Relaxed},
};
use troth_model::OverloadNote;

const MS: Duration = Duration::from_millis(1);
/// What the link carries in a second, and what a visit and a refusal take of that.
const PACKETS: f64 = 60_000.0;
const VISIT_PACKETS: f64 = 30.0;
const REFUSAL_PACKETS: f64 = 2.0;
const CAPACITY: f64 = PACKETS / VISIT_PACKETS;

struct Simulation {
    gate: Gate,
    own_delay: Arc<Mutex<Duration>>,
    now: Instant,
    random: StdRng,
    /// The round trips of the visitors, in ms, without any queue.
    distances: Range<u32>,
    addresses: u32,
    /// Each of so many others dials 25 times a second, and takes 0.9 s for its handshake.
    slow_addresses: u32,
    queue_s: f64,
    handshakes: Vec<(Instant, Duration)>,
}

#[derive(Debug, Default)]
struct Outcome {
    admitted_share: f64,
    admitted_per_s: f64,
    longest_queue_s: f64,
    longest_shut: Duration,
}

impl Simulation {
    fn new(distances: Range<u32>) -> Self {
        let own_delay = Arc::new(Mutex::new(Duration::ZERO));
        let delay = own_delay.clone();
        let gate = Gate::new(move || *delay.lock());
        let (now, random) = (gate.stepped_at, StdRng::seed_from_u64(1));
        let gate = Gate { began: now, ..gate };
        Self {
            gate,
            own_delay,
            now,
            random,
            distances,
            addresses: u32::MAX,
            slow_addresses: 0,
            queue_s: 0.0,
            handshakes: Vec::new(),
        }
    }

    fn run(&mut self, attempts_per_s: f64, seconds: u32) -> Outcome {
        let (mut outcome, mut attempts, mut admitted, mut open_at) = (Outcome::default(), 0.0, 0.0, self.now);
        for _ in 0..seconds * 1000 {
            self.now += MS;
            self.queue_s = (self.queue_s - MS.as_secs_f64()).max(0.0);
            self.gate.step(Duration::default, self.now);
            let is_shut = self.gate.is_shut(self.now);
            for _ in 0..(attempts_per_s / 1000.0 + self.random.random::<f64>()) as u32 {
                let distance = self.random.random_range(self.distances.clone()) * MS;
                let round_trip = distance + Duration::from_secs_f64(self.queue_s);
                self.handshakes.extend((!is_shut).then_some((self.now + round_trip, round_trip)));
                self.queue_s += if is_shut { REFUSAL_PACKETS } else { VISIT_PACKETS } / PACKETS;
                attempts += 1.0;
                admitted += f64::from(!is_shut);
            }
            for (_, round_trip) in self.handshakes.extract_if(.., |(end, _)| *end <= self.now) {
                let from = AddressPrefix::V4(self.random.random_range(0..self.addresses));
                self.gate.note_connection(from, Some(round_trip), self.now);
            }
            for address in 0..self.slow_addresses {
                if !is_shut && self.random.random_bool(0.025) {
                    self.gate.note_connection(AddressPrefix::V6(address.into()), Some(900 * MS), self.now);
                }
            }
            open_at = if is_shut { open_at } else { self.now };
            outcome.longest_shut = outcome.longest_shut.max(self.now - open_at);
            outcome.longest_queue_s = outcome.longest_queue_s.max(self.queue_s);
        }
        Outcome { admitted_share: admitted / attempts, admitted_per_s: admitted / f64::from(seconds), ..outcome }
    }
}

#[test]
fn visitors_at_any_mix_of_distances_are_all_admitted_while_the_link_has_room() {
    for (distances, attempts) in
        [(50..51, 1500.0), (10..400, 1500.0), (10..400, 100.0), (10..400, 10.0), (600..700, 60.0)]
    {
        let mut simulation = Simulation::new(distances.clone());
        simulation.run(attempts, 10);
        let outcome = simulation.run(attempts, 120);
        assert!(outcome.admitted_share > 0.99, "{distances:?} at {attempts}: {outcome:?}");
    }
}

#[test]
fn a_surge_keeps_the_link_busy_and_its_queue_short_and_all_are_admitted_soon_after() {
    for (distances, multiple) in [(50..51, 1.3), (50..51, 3.0), (10..400, 1.3), (10..400, 3.0), (300..301, 2.0)] {
        let mut simulation = Simulation::new(distances.clone());
        simulation.run(0.4 * CAPACITY, 60);
        simulation.run(multiple * CAPACITY, 10);
        let surge = simulation.run(multiple * CAPACITY, 150);
        // The refusals take their part of the link.
        let most = (PACKETS - multiple * CAPACITY * REFUSAL_PACKETS) / (VISIT_PACKETS - REFUSAL_PACKETS);
        assert!(
            surge.admitted_per_s > 0.8 * most && surge.longest_queue_s < 0.7,
            "{distances:?}, {multiple}: {surge:?}"
        );
        simulation.run(0.4 * CAPACITY, 4);
        assert_eq!(simulation.run(0.4 * CAPACITY, 5).admitted_share, 1.0, "{distances:?}, {multiple}");
    }
}

#[test]
fn it_opens_in_every_period_however_far_behind_the_server_is() {
    let mut simulation = Simulation::new(50..51);
    *simulation.own_delay.lock() = Duration::from_secs(600);
    assert_eq!(simulation.run(2.0, 20).admitted_share, 1.0, "a few clients are not held back");
    simulation.run(500.0, 5);
    let behind = simulation.run(500.0, 60);
    assert!((0.015..0.05).contains(&behind.admitted_share) && behind.longest_shut < PERIOD, "{behind:?}");
    *simulation.own_delay.lock() = Duration::ZERO;
    simulation.run(500.0, 5);
    assert_eq!(simulation.run(500.0, 5).admitted_share, 1.0);
}

#[test]
fn one_large_block_holds_back_nobody() {
    let mut simulation = Simulation::new(50..51);
    simulation.run(500.0, 5);
    *simulation.own_delay.lock() = Duration::from_secs(3600);
    (1..STANDING_STEPS as u32).for_each(|step| simulation.gate.step(Duration::default, simulation.now + step * STEP));
    assert!(!simulation.gate.is_throttling());
}

#[test]
fn it_does_not_stick_when_the_crowd_leaves_or_only_far_clients_remain() {
    let mut simulation = Simulation::new(20..21);
    simulation.run(0.4 * CAPACITY, 60);
    simulation.run(3.0 * CAPACITY, 10);
    simulation.run(0.0, 8);
    assert!(!simulation.gate.is_throttling());

    simulation.run(3.0 * CAPACITY, 10);
    simulation.distances = 300..301;
    simulation.run(0.1 * CAPACITY, 60);
    let far = simulation.run(0.1 * CAPACITY, 10);
    assert_eq!(far.admitted_share, 1.0, "{far:?}");
}

#[test]
fn a_crowd_that_follows_a_few_near_callers_is_no_queue() {
    let mut simulation = Simulation::new(1..2);
    simulation.run(3.0, 600);
    simulation.distances = 80..81;
    assert_eq!(simulation.run(0.4 * CAPACITY, 20).admitted_share, 1.0);
}

#[test]
fn slow_handshakes_from_a_few_addresses_feign_no_queue() {
    let mut simulation = Simulation::new(20..21);
    simulation.run(20.0, 60);
    (simulation.distances, simulation.addresses) = (900..901, 3);
    assert_eq!(simulation.run(500.0, 20).admitted_share, 1.0);
}

#[test]
fn a_dozen_slow_addresses_that_dial_all_the_time_keep_no_visitors_out() {
    let mut simulation = Simulation::new(20..21);
    simulation.run(15.0, 60);
    simulation.slow_addresses = 12;
    let outcome = simulation.run(15.0, 120);
    assert!(outcome.admitted_share > 0.9, "{outcome:?}");
}

#[test]
fn a_surge_is_reported_within_seconds_and_no_longer_than_it_lasts() {
    let mut simulation = Simulation::new(50..51);
    simulation.run(0.8 * CAPACITY, 60);
    assert_eq!(simulation.gate.excess.percent(), 0);
    simulation.run(3.0 * CAPACITY, 2);
    assert!((50..=95).contains(&simulation.gate.excess.percent()));
    simulation.run(0.4 * CAPACITY, 8);
    assert_eq!(simulation.gate.excess.percent(), 0);
}

#[test]
fn a_server_that_is_behind_reports_that_only_beside_a_crowd_and_not_for_a_moment() {
    let percent = |attempts_per_s, seconds| {
        let mut simulation = Simulation::new(50..51);
        simulation.run(attempts_per_s, 10);
        *simulation.own_delay.lock() = Duration::from_secs(5);
        simulation.run(attempts_per_s, seconds);
        simulation.gate.excess.percent()
    };
    assert_eq!([percent(12.0, 30), percent(500.0, 2)], [0, 0]);
    assert!(percent(500.0, 4) > 90);
}

/// They can shut the gate of a server that has no other visitors. That must not send anybody away from the whole network.
#[test]
fn a_dozen_addresses_that_turn_slow_are_reported_as_no_overload() {
    let mut simulation = Simulation::new(20..21);
    simulation.addresses = 12;
    simulation.run(100.0, 10);
    simulation.distances = 900..901;
    for _ in 0..30 {
        simulation.run(100.0, 1);
        assert_eq!(simulation.gate.excess.percent(), 0);
    }
    assert!(simulation.gate.is_throttling());
}

/// A stranger dials 25 times a second, promptly for `prompt_s` and then late for a minute. Returns the greatest figure meanwhile.
fn percent_beside_stranger(address: fn(u32) -> AddressPrefix, prompt_s: u32, visitors_per_s: f64, seed: u64) -> u8 {
    let (Simulation { mut gate, mut now, .. }, mut random) = (Simulation::new(0..1), StdRng::seed_from_u64(seed));
    let (mut most, mut owed) = (0, 0.0);
    for step in 0..100 * (prompt_s + 60) {
        now += 10 * MS;
        owed += 0.25;
        while owed >= 1.0 && !gate.is_shut(now) {
            owed -= 1.0;
            gate.note_connection(
                address(random.random()),
                Some(if step < 100 * prompt_s { 20 } else { 1300 } * MS),
                now,
            );
        }
        if !gate.is_shut(now) && random.random_bool(visitors_per_s / 100.0) {
            gate.note_connection(AddressPrefix::V4(random.random()), Some(random.random_range(20..150) * MS), now);
        }
        gate.step(Duration::default, now);
        most = most.max(gate.excess.percent());
    }
    assert!(gate.throttled_at.is_some(), "the stranger has shut the gate");
    most
}

#[test]
fn the_addresses_of_one_ipv4_site_have_nobody_turned_away() {
    for (seed, visitors_per_s) in [(1, 1.0), (2, 3.0), (3, 10.0)] {
        assert_eq!(percent_beside_stranger(|n| AddressPrefix::V4(n % 64), 10, visitors_per_s, seed), 0);
    }
}

#[test]
fn one_site_cannot_teach_a_round_trip_by_which_ordinary_visitors_testify_for_it() {
    for seed in 0..3 {
        assert_eq!(percent_beside_stranger(|n| AddressPrefix::V6((n % 256).into()), 300, 10.0, seed), 0);
    }
}

#[test]
fn a_few_sites_cannot_teach_a_round_trip_by_which_ordinary_visitors_testify_for_them() {
    fn address<const SITES: u32>(n: u32) -> AddressPrefix {
        AddressPrefix::V6((u64::from(n % SITES) << 16) | u64::from(n >> 16))
    }
    for (seed, visitors_per_s) in [(0, 10.0), (1, 10.0), (2, 20.0), (3, 50.0)] {
        let percents = [address::<4>, address::<6>].map(|from| percent_beside_stranger(from, 60, visitors_per_s, seed));
        assert_eq!(percents, [0, 0], "beside {visitors_per_s} visitors a second");
    }
}

/// Runs `shortage` after a calm minute, and returns the `percent` of the note, which must have a figure.
fn note_after(distances: Range<u32>, addresses: u32, shortage: impl FnOnce(&mut Simulation) -> Outcome) -> u8 {
    let (mut simulation, note) = (Simulation { addresses, ..Simulation::new(distances) }, Arc::<AtomicU8>::default());
    simulation.gate = simulation.gate.reporting_to(note.clone());
    simulation.run(0.4 * CAPACITY, 60);
    let outcome = shortage(&mut simulation);
    assert!(simulation.gate.excess.percent() > 0, "{:?}, {addresses}: {outcome:?}", simulation.distances);
    note.load(Relaxed)
}

#[test]
fn a_full_link_sets_its_bit_within_a_second_also_for_a_crowd_at_24_sites() {
    for (distances, addresses) in [(50..51, u32::MAX), (10..400, u32::MAX), (50..51, 24 << 8), (20..150, 24 << 8)] {
        let note = note_after(distances.clone(), addresses, |simulation| simulation.run(3.0 * CAPACITY, 1));
        assert_ne!(note & OverloadNote::FULL_LINK, 0, "{distances:?}, {addresses}");
    }
}

#[test]
fn a_short_processor_leaves_the_bit_for_a_full_link_clear() {
    for distances in [50..51, 10..400] {
        let note = note_after(distances, u32::MAX, |simulation| {
            *simulation.own_delay.lock() = Duration::from_secs(1);
            simulation.run(0.4 * CAPACITY, 10)
        });
        assert_eq!(note & OverloadNote::FULL_LINK, 0);
    }
}

#[test]
fn far_visitors_do_not_testify_for_the_slow_addresses_of_one_site() {
    let mut simulation = Simulation::new(20..150);
    simulation.run(25.0, 60);
    for step in 0..6000 {
        simulation.now += 10 * MS;
        let (gate, now) = (&mut simulation.gate, simulation.now);
        gate.note_connection(AddressPrefix::V6(step), Some(900 * MS), now);
        if step % 10 == 0 {
            let round_trip = simulation.random.random_range(20..150) * MS;
            gate.note_connection(AddressPrefix::V4((step as u32) << 8), Some(round_trip), now);
        }
        gate.step(Duration::default, now);
        assert_eq!(gate.excess.percent(), 0, "at step {step}");
    }
    assert!(simulation.gate.has_lately_throttled(simulation.now));
}

#[test]
fn separate_bursts_of_work_add_up_to_no_overload() {
    let mut simulation = Simulation::new(50..51);
    for _ in 0..40 {
        for (delay, seconds) in [(Duration::from_secs(1), 1), (Duration::ZERO, 2)] {
            *simulation.own_delay.lock() = delay;
            simulation.run(500.0, seconds);
            assert_eq!(simulation.gate.excess.percent(), 0);
        }
    }
}
