//! Blocks become rarer while nothing is written, and nothing else may suffer for it.

use crate::{SECOND, commit};
use std::time::Duration;
use troth_model::{Header, Height};
use troth_node::Limits;
use troth_sim::Simulation;

const MS: Duration = Duration::from_millis(1);

async fn start_all(simulation: &mut Simulation) {
    for server in 0..simulation.network().founding.committee.0.len() {
        simulation.start_with(server, Limits { empty_blocks_until_idle: 40, ..Limits::default() }).await;
    }
}

async fn become_idle(simulation: &mut Simulation) {
    start_all(simulation).await;
    let newest = simulation.service(0).states.reached(Height(2)).await;
    simulation.service(0).states.reached(Height(newest.header.height.0 + 50)).await;
}

/// Server 0's newest header before and after `time`, and the greatest age that its newest has had meanwhile.
async fn watch(simulation: &Simulation, time: Duration) -> ([Header; 2], Duration) {
    let newest = || simulation.service(0).states.newest().unwrap().header.clone();
    let (first, mut age_max) = (newest(), Duration::ZERO);
    for _ in 0..time.as_millis() / 20 {
        simulation.wait(20 * MS).await;
        age_max = age_max.max(simulation.now().since(newest().time));
    }
    ([first, newest()], age_max)
}

async fn time_to_commit(simulation: &Simulation, id: i64) -> Duration {
    let began = simulation.now();
    commit(simulation, 0, id).await;
    simulation.now().since(began)
}

#[test]
fn an_idle_chain_makes_a_block_every_900_ms_and_loses_no_round() {
    for (servers, latency) in [(1, MS), (4, MS), (12, 40 * MS)] {
        Simulation::run_unstarted(301, servers, async |simulation| {
            simulation.delay_links(latency).await;
            become_idle(simulation).await;
            let ([first, last], age_max) = watch(simulation, 36 * SECOND).await;
            let blocks = last.height.0 - first.height.0;
            assert!((39..=41).contains(&blocks) && last.view - first.view == blocks, "{first:?} {last:?}");
            assert!(age_max < 1300 * MS, "{age_max:?}");
        });
    }
}

#[test]
fn a_write_ends_the_wait_at_any_point_of_an_idle_round_and_the_usual_pace_returns() {
    for step in [0, 2, 3, 5] {
        Simulation::run_unstarted(302, 4, async |simulation| {
            simulation.delay_links(40 * MS).await;
            become_idle(simulation).await;
            simulation.wait(step * 150 * MS).await;
            let took = time_to_commit(simulation, step.into()).await;
            assert!(took < 600 * MS, "{took:?}");
            let ([first, last], _) = watch(simulation, 5 * SECOND).await;
            assert!(last.height.0 - first.height.0 >= 19, "{first:?} {last:?}");
        });
    }
}

#[test]
fn three_leaders_in_a_row_that_die_while_the_chain_is_idle_keep_to_the_targets() {
    Simulation::run_unstarted(303, 12, async |simulation| {
        simulation.delay_links(40 * MS).await;
        become_idle(simulation).await;
        while !simulation.last_vote(0).view.is_multiple_of(12) {
            simulation.wait(10 * MS).await;
        }
        simulation.crash(&[1, 2, 3], 0.0).await;
        let (_, age_max) = watch(simulation, 30 * SECOND).await;
        assert!(age_max < 4 * SECOND, "{age_max:?}");
        let took = time_to_commit(simulation, 1).await;
        assert!(took < 2 * SECOND, "{took:?}");
        assert_eq!(simulation.violations(), []);
    });
}

#[test]
fn an_idle_chain_goes_on_after_all_its_servers_restart() {
    Simulation::run_unstarted(304, 4, async |simulation| {
        become_idle(simulation).await;
        simulation.crash(&[0, 1, 2, 3], 0.0).await;
        start_all(simulation).await;
        simulation.service(0).states.reached(Height(0)).await;
        simulation.wait(5 * SECOND).await;
        let ([first, last], _) = watch(simulation, 9 * SECOND).await;
        assert!((9..=11).contains(&(last.view - first.view)), "{first:?} {last:?}");
        assert_eq!(last.height.0 - first.height.0, last.view - first.view);
        commit(simulation, 0, 1).await;
    });
}
