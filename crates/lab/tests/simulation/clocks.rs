//! Wall clocks that are wrong by a day. The storms step them too, amid other faults.

use crate::*;
use troth_model::Nonce;

const DAY_MS: i64 = 86_400_000;

/// Waits 5 s, in which a new write must commit through `server`, and the server must vote to finalise a block.
async fn assert_back_in_5_s(simulation: &Simulation, server: usize, id: i64) {
    let deadline = simulation.now().after(5 * SECOND);
    let before = simulation.last_vote(server).view;
    commit(simulation, server, id).await;
    while !(simulation.last_vote(server).is_final && simulation.last_vote(server).view > before) {
        simulation.wait(SECOND / 100).await;
    }
    assert!(simulation.now() < deadline, "server {server} was back {:?} late", simulation.now().since(deadline));
    assert_eq!(simulation.service(server).clock_error_ms(), None);
}

fn error_in_days(simulation: &Simulation, server: usize) -> Option<i64> {
    simulation.service(server).clock_error_ms().map(|ms| (ms as f64 / DAY_MS as f64).round() as i64)
}

/// A leader that went by its own clock would drop the note from its mempool, as one that had expired.
#[test]
fn a_fast_leader_dates_its_block_rightly_and_includes_what_only_it_holds() {
    Simulation::run(1, 4, async |simulation| {
        for censor in 1..4 {
            simulation.kill(censor).await;
            simulation.start_with(censor, Limits { pending_bytes: 0, ..Limits::default() }).await;
        }
        simulation.service(0).reached(Height(4)).await;
        simulation.set_clock(0, DAY_MS);
        let receipt = commit(simulation, 0, 1).await;
        let header = &simulation.service(0).reached(receipt.version.height()).await.header;
        assert!(header.time <= simulation.now());
        simulation.wait(SECOND).await;
        assert_eq!([0, 1].map(|server| error_in_days(simulation, server)), [Some(1), None]);
    });
}

/// Two votes to finalise a block from tomorrow would leave too few servers to give its round up, until tomorrow.
#[test]
fn two_fast_clocks_of_four_do_not_stop_the_chain() {
    Simulation::run(2, 4, async |simulation| {
        commit(simulation, 0, 1).await;
        [0, 1].into_iter().for_each(|server| simulation.set_clock(server, DAY_MS));
        simulation.wait(5 * SECOND).await;
        commit(simulation, 2, 2).await;
        [0, 1].into_iter().for_each(|server| simulation.set_clock(server, 0));
        simulation.wait(SECOND).await;
        assert_back_in_5_s(simulation, 0, 3).await;
    });
}

#[test]
fn a_chain_that_needs_a_server_with_a_wrong_clock_resumes_at_the_correction() {
    for days in [1, -1] {
        Simulation::run(3, 4, async |simulation| {
            commit(simulation, 0, 1).await;
            simulation.kill(3).await;
            simulation.set_clock(0, days * DAY_MS);
            simulation.wait(20 * SECOND).await;
            assert_eq!([0, 1].map(|server| error_in_days(simulation, server)), [Some(days), None]);
            simulation.set_clock(0, 0);
            assert_back_in_5_s(simulation, 0, 2).await;
        });
    }
}

#[test]
fn a_server_that_starts_with_a_wrong_clock_catches_up_before_it_answers_and_says_what_is_wrong() {
    for days in [1, -1] {
        Simulation::run(4, 4, async |simulation| {
            commit(simulation, 3, 1).await;
            simulation.kill(3).await;
            simulation.wait(10 * SECOND).await;
            let missed = commit(simulation, 0, 2).await;
            simulation.set_clock(3, days * DAY_MS);
            simulation.start(3).await;
            assert_kept(simulation, 3..4, &[missed]).await;
            simulation.wait(SECOND).await;
            assert_eq!(error_in_days(simulation, 3), Some(days));

            simulation.set_clock(3, 0);
            simulation.kill(0).await;
            assert_back_in_5_s(simulation, 3, 3).await;
        });
    }
}

#[test]
fn clocks_that_are_all_slow_are_told_by_the_chain() {
    Simulation::run(5, 4, async |simulation| {
        commit(simulation, 0, 1).await;
        (0..4).for_each(|server| simulation.set_clock(server, -DAY_MS));
        simulation.wait(5 * SECOND).await;
        assert!((0..4).all(|server| error_in_days(simulation, server) == Some(-1)));
        (0..4).for_each(|server| simulation.set_clock(server, 0));
        assert_back_in_5_s(simulation, 0, 2).await;
    });
}

/// Four stamps that agree make a reading, so these four could tell a client that it is yesterday.
#[test]
fn wrong_clocks_stamp_no_reading() {
    Simulation::run(6, 12, async |simulation| {
        simulation.service(0).reached(Height(2)).await;
        (0..4).for_each(|server| simulation.set_clock(server, -DAY_MS));
        for server in 0..12 {
            let asked = simulation.now();
            let reading = simulation.service(server).read_time(Nonce([0; 32])).await.unwrap();
            assert!(reading.stamps.iter().all(|stamp| stamp.time >= asked), "through server {server}");
        }
    });
}
