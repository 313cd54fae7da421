//! Timeouts that have grown must not outlast their cause.

use crate::{SECOND, commit, height};
use std::time::Duration;
use troth_sim::Simulation;

/// A healthy chain makes 40 blocks in 10 s.
async fn assert_full_pace_after(wait: Duration, simulation: &Simulation) {
    simulation.wait(wait).await;
    let before = height(simulation, 0);
    simulation.wait(10 * SECOND).await;
    let blocks = height(simulation, 0) - before;
    assert!(blocks >= 35, "{blocks} blocks were made in 10 s");
    assert_eq!(simulation.violations(), []);
}

/// Every round is lost meanwhile, so the engine stops skipping the dead leaders.
#[test]
fn rounds_that_wait_for_the_clocks_do_not_lengthen_the_timeouts() {
    for (servers, dead, seconds) in [(4, &[][..], 240), (7, &[1], 150), (12, &[4, 5], 120)] {
        Simulation::run(95, servers, async |simulation| {
            commit(simulation, 0, 1).await;
            simulation.crash(dead, 0.0).await;
            (0..servers).for_each(|server| simulation.set_clock(server, -3_600_000));
            let first_view = simulation.last_vote(0).view;
            simulation.wait(seconds * SECOND).await;
            let rounds = simulation.last_vote(0).view - first_view;
            assert!(rounds >= u64::from(seconds) / 2, "{rounds} rounds took {seconds} s");
            (0..servers).for_each(|server| simulation.set_clock(server, 0));
            assert_full_pace_after(5 * SECOND, simulation).await;
        });
    }
}

/// The engine would wait a whole grown timeout for each of them, since it has heard them too lately to skip them.
#[test]
fn leaders_that_die_as_a_slow_spell_ends_are_not_waited_for_any_longer() {
    for servers in [4, 12] {
        Simulation::run(96, servers, async |simulation| {
            commit(simulation, 0, 1).await;
            simulation.delay_links(4 * SECOND).await;
            simulation.wait(120 * SECOND).await;
            while !(simulation.last_vote(0).view as usize + 1).is_multiple_of(servers) {
                simulation.wait(SECOND / 10).await;
            }
            simulation.crash(&Vec::from_iter(1..=(servers - 1) / 3), 0.0).await;
            simulation.wait(4 * SECOND).await;
            simulation.delay_links(Duration::from_millis(40)).await;
            assert_full_pace_after(10 * SECOND, simulation).await;
        });
    }
}

/// Four servers' disks are so slow for `time` that the timeouts grow to about a minute.
async fn grow_timeouts_for(time: Duration, simulation: &Simulation) {
    (0..4).for_each(|server| simulation.change_sync_time(server, 8 * SECOND));
    simulation.wait(time).await;
    (0..4).for_each(|server| simulation.change_sync_time(server, Duration::ZERO));
}

/// The engine repeats a lost vote only after a timeout.
#[test]
fn votes_that_an_outage_has_lost_are_repeated_soon_however_long_the_timeouts_were() {
    Simulation::run(97, 4, async |simulation| {
        simulation.wait(6 * SECOND).await;
        simulation.crash(&[1], 0.0).await;
        grow_timeouts_for(200 * SECOND, simulation).await;
        simulation.cut_off(3).await;
        simulation.wait(30 * SECOND).await;
        simulation.reconnect(3).await;
        assert_full_pace_after(5 * SECOND, simulation).await;
    });
}

#[test]
fn a_leader_that_dies_in_its_own_round_is_not_waited_for_any_longer() {
    for seconds in [180, 200, 220, 240] {
        Simulation::run(97, 4, async |simulation| {
            simulation.wait(6 * SECOND).await;
            grow_timeouts_for(seconds * SECOND, simulation).await;
            simulation.crash(&[1], 0.0).await;
            assert_full_pace_after(10 * SECOND, simulation).await;
        });
    }
}

/// A known issue. The outage is too short to make the round futile, so its lost votes are repeated only after a grown timeout.
#[test]
#[should_panic(expected = "G62:")]
fn a_short_outage_at_the_end_of_a_slow_spell_costs_under_ten_seconds() {
    let waits = [110, 115, 120, 125, 130].map(|seconds| {
        Simulation::run(97, 4, async |simulation| {
            commit(simulation, 0, 1).await;
            simulation.crash(&[1], 0.0).await;
            simulation.delay_links(4 * SECOND).await;
            simulation.wait(seconds * SECOND).await;
            simulation.delay_links(Duration::from_millis(40)).await;
            simulation.cut_off(3).await;
            simulation.wait(6 * SECOND).await;
            simulation.reconnect(3).await;
            let healed = simulation.now();
            commit(simulation, 0, 2).await;
            simulation.now().since(healed)
        })
    });
    assert!(waits.iter().all(|&wait| wait <= 10 * SECOND), "G62: writes waited {waits:?}");
}
