//! Links that are missing between servers which both still reach a third.

use crate::{SECOND, commit, height, known_issues::commits_within, reboots::vouch_after_wait};
use std::time::Duration;
use troth_model::Nonce;
use troth_sim::{NetworkFault, Simulation};

/// `sites` has a letter for each server. The route between sites A and B fails.
async fn lose_route(simulation: &Simulation, sites: &str) {
    let [a, b] = ['A', 'B'].map(|site| Vec::from_iter(sites.match_indices(site).map(|(server, _)| server)));
    simulation.cut_between(&a, &b).await;
}

/// Each of `servers` must commit a write and give a strict time reading, at two blocks a second or more.
async fn assert_all_serve(simulation: &Simulation, servers: impl Iterator<Item = usize>) {
    let began = simulation.now();
    let first_height = height(simulation, 0);
    for server in servers {
        commit(simulation, server, 100 + server as i64).await;
        simulation.service(server).readings.read_time_strictly(Nonce([server as u8; 32])).await.unwrap();
    }
    let pace = (height(simulation, 0) - first_height) as f64 / simulation.now().since(began).as_secs_f64();
    println!("{pace:.1} blocks a second");
    assert!(pace >= 2.0, "{pace} blocks a second");
    assert_eq!(simulation.violations(), []);
    assert_eq!(simulation.pardon().await, [[0; 2]; 0]);
}

#[test]
#[should_panic(expected = "G35:")]
fn the_chain_goes_on_although_its_validators_are_linked_only_in_a_line() {
    Simulation::run(90, 7, async |simulation| {
        commit(simulation, 0, 1).await;
        for server in 0..5 {
            simulation.cut_between(&[server], &Vec::from_iter(server + 2..7)).await;
        }
        simulation.wait(SECOND).await;
        assert!(commits_within(30 * SECOND, simulation, 2).await, "G35: no message takes two relays");
    });
}

#[test]
fn a_lost_route_between_two_of_three_sites_stops_nothing() {
    for sites in ["ABCABCABCABC", "AAAABBBBCCCC", "ABABABABABAC", "ABCA"] {
        Simulation::run(90, sites.len(), async |simulation| {
            commit(simulation, 0, 1).await;
            lose_route(simulation, sites).await;
            simulation.wait(SECOND).await;
            assert!(commits_within(6 * SECOND, simulation, 2).await, "{sites}");
            // By then every server has forgotten the clocks that it read directly.
            simulation.wait(12 * SECOND).await;
            assert_all_serve(simulation, 0..sites.len()).await;
        });
    }
}

#[test]
fn one_honest_relay_among_liars_is_enough() {
    Simulation::run(91, 12, async |simulation| {
        commit(simulation, 0, 1).await;
        simulation.meddle(Some(NetworkFault::RelaysTamper(&[2, 5, 8])));
        lose_route(simulation, "ABCABCABCABC").await;
        simulation.wait(12 * SECOND).await;
        assert_all_serve(simulation, 0..12).await;
    });
}

#[test]
pub fn a_bare_quorum_without_one_link_comes_back_from_power_cuts() {
    for struck in [&[0][..], &[1], &[2], &[0, 1, 2]] {
        Simulation::run(92, 4, async |simulation| {
            commit(simulation, 0, 1).await;
            lose_route(simulation, "ABCC").await;
            simulation.kill(3).await;
            simulation.wait(12 * SECOND).await;
            simulation.crash(struck, 0.0).await;
            for &server in struck {
                simulation.start(server).await;
            }
            vouch_after_wait(simulation, struck.iter().copied(), 3..4).await;
            assert!(commits_within(15 * SECOND, simulation, 2).await, "{struck:?}");
            simulation.wait(5 * SECOND).await;
            assert_all_serve(simulation, 0..3).await;
        });
    }
}

#[test]
fn messages_are_relayed_and_a_link_is_reported_only_while_it_is_missing() {
    Simulation::run(93, 4, async |simulation| {
        let missing_links = || [0, 1, 2, 3].map(|server| simulation.service(server).status.missing_links());
        simulation.wait(10 * SECOND).await;
        assert_eq!(simulation.envelopes_sent(), 0);
        lose_route(simulation, "ABCC").await;
        simulation.wait(4 * SECOND).await;
        assert_eq!(missing_links(), [vec![1], vec![0], vec![], vec![]]);
        simulation.delay_links(Duration::from_millis(40)).await;
        simulation.wait(SECOND).await;
        let sent = simulation.envelopes_sent();
        assert!(sent > 0);
        simulation.wait(10 * SECOND).await;
        assert_eq!(simulation.envelopes_sent(), sent);
        assert!(missing_links().iter().all(Vec::is_empty));
    });
}
