//! A strict client takes any header that is dated after its reading's bound. So no confirmed write may be dated later.

use crate::*;
use troth_model::{Nonce, TimeReading};
use troth_verify::TrustAnchor;

async fn read(simulation: &Simulation, server: usize) -> Option<TimeReading> {
    let (trust, nonce) = (TrustAnchor::new(simulation.network()).unwrap(), Nonce([0; 32]));
    let reading = simulation.service(server).readings.read_time_strictly(nonce).await.ok()?;
    trust.check_time(nonce, &reading).unwrap();
    Some(reading)
}

async fn confirm(simulation: &Simulation, id: i64) -> Timestamp {
    commit(simulation, 0, id).await;
    simulation.service(0).states.newest().unwrap().header.time
}

/// Asks `server` for readings until that date has passed. Returns how many it gave.
async fn assert_bounded(simulation: &Simulation, server: usize, confirmed: Timestamp) -> usize {
    let mut readings = 0;
    while simulation.now() < confirmed.after(3 * SECOND) {
        if let Some(reading) = read(simulation, server).await {
            let missed = confirmed.since(reading.strict_bound());
            assert!(missed.is_zero(), "a strict read may miss the last {missed:?} of confirmed writes");
            readings += 1;
        }
        simulation.wait(SECOND / 4).await;
    }
    readings
}

async fn set_clocks(simulation: &Simulation, servers: usize, ahead_ms: i64) {
    simulation.service(0).states.reached(Height(2)).await;
    (0..servers).for_each(|server| simulation.set_clock(server, ahead_ms));
}

#[test]
fn no_strict_bound_is_before_a_confirmed_write_after_fast_clocks_are_put_right() {
    Simulation::run(62, 4, async |simulation| {
        set_clocks(simulation, 4, 20_000).await;
        simulation.wait(10 * SECOND).await;
        let confirmed = confirm(simulation, 1).await;
        set_clocks(simulation, 4, 0).await;
        assert!(assert_bounded(simulation, 0, confirmed).await > 0);
    });
}

/// The last f servers miss the end of the fast clocks, and the f before them lie.
#[test]
fn servers_that_are_behind_and_liars_make_no_early_strict_bound() {
    for (servers, faults) in [(4, 1), (5, 1), (7, 2), (12, 3)] {
        Simulation::run(74, servers, async |simulation| {
            set_clocks(simulation, servers, 20_000).await;
            simulation.wait(3 * SECOND).await;
            let (behind, liars) = (servers - faults..servers, Vec::from_iter(servers - 2 * faults..servers - faults));
            for server in behind.clone() {
                simulation.cut_off(server).await;
            }
            simulation.wait(8 * SECOND).await;
            let confirmed = confirm(simulation, 1).await;
            set_clocks(simulation, servers, 0).await;
            simulation.crash(&Vec::from_iter(0..behind.start), 0.0).await;
            for server in behind {
                simulation.reconnect(server).await;
            }
            for liar in liars {
                simulation.stamp_as(liar, simulation.key(liar).clone(), 0).await;
            }
            assert_bounded(simulation, servers - 1, confirmed).await;
        });
    }
}

/// Server 1 signed the header and restarts, server 2 lies, and server 3 is behind.
#[test]
pub fn a_server_that_has_restarted_makes_no_early_strict_bound_whatever_its_disk_holds() {
    for disk in ["whole", "old", "empty"] {
        Simulation::run_unstarted(75, 4, async |simulation| {
            let empty = simulation.backup(1);
            for server in 0..4 {
                simulation.start(server).await;
            }
            commit(simulation, 0, 1).await;
            simulation.wait(5 * SECOND).await;
            let old = simulation.backup(1);
            simulation.cut_off(3).await;
            set_clocks(simulation, 4, 20_000).await;
            simulation.wait(5 * SECOND).await;
            let confirmed = confirm(simulation, 2).await;
            set_clocks(simulation, 4, 0).await;
            simulation.crash(&[0, 1, 2], 0.0).await;
            match disk {
                "old" => simulation.roll_back(1, old),
                "empty" => simulation.roll_back(1, empty),
                _ => {}
            }
            simulation.start(1).await;
            simulation.reconnect(3).await;
            simulation.stamp_as(2, simulation.key(2).clone(), 0).await;
            assert_bounded(simulation, 3, confirmed).await;
        });
    }
}

#[test]
fn strict_reads_finish_with_honest_clocks_a_second_apart_and_f_servers_dead_or_lying() {
    for (servers, faults) in [(4, 1), (12, 3)] {
        Simulation::run(76, servers, async |simulation| {
            simulation.service(0).states.reached(Height(2)).await;
            (0..servers).step_by(2).for_each(|server| simulation.set_clock(server, 1000));
            let faulty = Vec::from_iter(servers - faults..servers);
            simulation.crash(&faulty, 0.0).await;
            for (id, shift_ms) in (0..).zip([None, Some(-86_400_000), Some(-1000), Some(1900), Some(86_400_000)]) {
                for (&liar, shift_ms) in faulty.iter().zip(shift_ms.iter().cycle()) {
                    simulation.stamp_as(liar, simulation.key(liar).clone(), *shift_ms).await;
                }
                for server in [0, 1] {
                    let (confirmed, began) = (confirm(simulation, 2 * id + server as i64).await, simulation.now());
                    let bound = read(simulation, server).await.expect("there is a reading").strict_bound();
                    assert!(bound >= confirmed);
                    simulation.service(server).states.passed(bound).await;
                    assert!(simulation.now().since(began) < 6 * SECOND);
                }
            }
        });
    }
}
