//! A running server that has missed blocks, and so has no certificate for the states that it computes from them.

use crate::{SECOND, commit, committed};
use std::time::{Duration, Instant};
use troth_database::State;
use troth_model::{Height, Timestamp};
use troth_node::Refusal;
use troth_sim::{Simulation, Speed};

const REPLAY_ROW_TIME: Duration = Duration::from_millis(35);

/// Server 3 is the slow one.
async fn start_with_one_slow(simulation: &mut Simulation, row_time: Duration) {
    simulation.set_speed(3, Speed { row_time, spell_factor: 1.0, spell_phase: Duration::ZERO });
    for server in 0..4 {
        simulation.start(server).await;
    }
    commit(simulation, 3, 1).await;
}

/// Server 3 misses 270 empty blocks, and then a minute of writes that will take it half as long. Returns the state from which it
/// last answered, once it has executed the empty ones.
async fn replay_far(simulation: &mut Simulation) -> State {
    simulation.cut_off(3).await;
    simulation.wait(SECOND).await;
    let states = simulation.service(3).states;
    let old = states.newest().unwrap().state.clone();
    let last_empty = Height(old.height().0 + 270);
    simulation.service(0).states.reached(last_empty).await;
    for write in simulation.rows(1, 10).take(60) {
        simulation.service(0).intake.offer(write).unwrap();
        simulation.wait(SECOND).await;
    }
    simulation.reconnect(3).await;
    while states.executed().unwrap().0.height < last_empty {
        simulation.wait(SECOND / 10).await;
    }
    old
}

#[test]
fn a_long_replay_lets_go_of_the_last_certified_state_even_while_a_reader_waits() {
    Simulation::run_unstarted(301, 4, async |simulation| {
        start_with_one_slow(simulation, REPLAY_ROW_TIME).await;
        let states = simulation.service(3).states;
        let old = tokio::select! {
            biased;
            () = states.passed(Timestamp(u64::MAX)) => unreachable!("that time never comes"),
            old = replay_far(simulation) => {
                assert!(!old.is_shared(), "the old state is still held");
                old
            }
        };
        assert!(matches!(states.newest(), Err(Refusal::CatchingUp)) && states.check_last_known().is_err());
        assert_eq!(states.last_published().unwrap().0.height, old.height(), "its status still has a height");
        let tip = simulation.service(0).states.newest().unwrap().header.height;
        assert!(states.reached(Height(0)).await.header.height > old.height());
        states.reached(tip).await;
        assert_eq!(simulation.violations(), []);
    });
}

/// By the header that it last answered from, it would seem to gain nothing, and would let the crowd in after 20 s.
#[test]
fn a_replay_that_gains_holds_back_a_crowd_until_it_is_level() {
    Simulation::run_unstarted(302, 4, async |simulation| {
        start_with_one_slow(simulation, REPLAY_ROW_TIME).await;
        replay_far(simulation).await;
        let (states, start, mut seconds) = (simulation.service(3).states, Instant::now(), 0);
        while states.is_behind() {
            assert!(states.holds_back_crowd(start + seconds * SECOND), "it let the crowd in after {seconds} s");
            simulation.wait(SECOND).await;
            seconds += 1;
        }
        assert!(seconds > 25, "the replay took only {seconds} s");
    });
}

#[test]
fn a_server_without_a_certified_state_still_takes_writes_and_wakes_their_senders() {
    Simulation::run_unstarted(303, 4, async |simulation| {
        start_with_one_slow(simulation, REPLAY_ROW_TIME).await;
        replay_far(simulation).await;
        let note = simulation.note(2);
        simulation.service(3).intake.offer(note.clone()).unwrap();
        committed(simulation, 0, &note).await;
        assert!(simulation.service(3).states.newest().is_err());
        committed(simulation, 3, &note).await;
    });
}

/// No new certificate comes, so it must reach the newest one that its peers repeat.
#[test]
fn it_serves_validators_again_if_the_chain_stops_during_its_replay() {
    Simulation::run_unstarted(304, 4, async |simulation| {
        start_with_one_slow(simulation, REPLAY_ROW_TIME).await;
        replay_far(simulation).await;
        simulation.crash(&[1, 2], 0.0).await;
        simulation.wait(2 * SECOND).await;
        let (last, states) =
            (simulation.service(0).states.newest().unwrap().header.clone(), simulation.service(3).states);
        assert!(states.newest().is_err());
        states.reached(last.height).await;
        assert!(states.check_last_known().is_ok() && states.anchor_for_validator().is_ok());
    });
}

/// Its newest header is the network's newest, so it has no lag.
#[test]
fn a_slow_server_knows_while_the_quorum_waits_for_it_and_no_other_thinks_so() {
    Simulation::run_unstarted(305, 4, async |simulation| {
        start_with_one_slow(simulation, SECOND / 5).await;
        for write in simulation.rows(1, 10).take(8) {
            simulation.service(0).intake.offer(write).unwrap();
            simulation.wait(SECOND / 2).await;
        }
        let awaited =
            |simulation: &Simulation| [0, 2, 3].map(|n| simulation.service(n).states.delay_of_quorum().is_some());
        assert!(simulation.service(3).states.is_behind() && awaited(simulation) == [false; 3]);
        simulation.kill(1).await;
        let mut phases = Vec::new();
        for step in 0..600 {
            if step < 30 && step % 10 == 0 {
                simulation.service(0).intake.offer(simulation.rows(2, 10).nth(step).unwrap()).unwrap();
            }
            phases.push(awaited(simulation));
            simulation.wait(SECOND / 10).await;
        }
        assert!(phases.contains(&[false, false, true]) && phases.iter().all(|phase| phase[..2] == [false; 2]));
        assert_eq!(phases.last(), Some(&[false; 3]));
    });
}
