//! Honest servers whose disks or links are too slow for the usual timeouts.

use crate::{SECOND, commit, height, reboots::vouch_after_wait};
use std::time::Duration;
use troth_model::Nonce;
use troth_sim::{NetworkFault, Simulation};

async fn commits_within(limit: Duration, simulation: &Simulation, id: i64) -> bool {
    tokio::select! {
        biased;
        _ = commit(simulation, 0, id) => true,
        () = simulation.wait(limit) => false,
    }
}

/// All four servers are honest and idle.
#[test]
fn the_chain_moves_on_slow_disks() {
    for sync_time in [20, 500].map(Duration::from_millis) {
        Simulation::run_unstarted(80, 4, async |simulation| {
            for server in 0..4 {
                simulation.set_sync_time(server, sync_time);
                simulation.start(server).await;
            }
            assert!(commits_within(200 * SECOND, simulation, 1).await, "syncs of {sync_time:?} have stopped the chain");
        });
    }
}

/// Its peers finalise blocks more quickly than it can sync their certificates.
#[test]
fn a_server_with_a_slow_disk_stores_new_blocks_after_a_restart() {
    for sync_time in [300, 600].map(Duration::from_millis) {
        Simulation::run(83, 4, async |simulation| {
            commit(simulation, 0, 1).await;
            simulation.kill(3).await;
            simulation.wait(2 * SECOND).await;
            simulation.set_sync_time(3, sync_time);
            simulation.start(3).await;
            simulation.wait(30 * SECOND).await;
            let view = simulation.service(0).status.executed_view();
            simulation.wait(120 * SECOND).await;
            assert!(
                simulation.service(3).status.executed_view() > view,
                "with syncs of {sync_time:?} it stores no block"
            );
        });
    }
}

#[test]
fn twelve_servers_go_on_when_three_are_dead_and_four_have_slow_disks() {
    Simulation::run_unstarted(81, 12, async |simulation| {
        (0..12).step_by(3).for_each(|server| simulation.set_sync_time(server, Duration::from_millis(600)));
        for server in 0..12 {
            simulation.start(server).await;
        }
        assert!(commits_within(100 * SECOND, simulation, 1).await);
        simulation.crash(&[1, 2, 7], 0.0).await;
        for id in 2..6 {
            assert!(commits_within(45 * SECOND, simulation, id).await, "write {id}");
        }
    });
}

/// The longest that the chain stands still in the 20 s after `dead` have crashed. Server 6 has a slow disk.
fn longest_gap_beside_a_slow_disk(dead: [usize; 3]) -> Duration {
    Simulation::run(89, 12, async |simulation| {
        commit(simulation, 0, 1).await;
        // The simulated record of votes takes no time, so a view takes as long as with real syncs of 500 ms.
        simulation.change_sync_time(6, Duration::from_millis(750));
        simulation.wait(8 * SECOND).await;
        simulation.crash(&dead, 0.0).await;
        let (mut longest, mut newest) = (Duration::ZERO, (height(simulation, 0), simulation.now()));
        for _ in 0..200 {
            simulation.wait(SECOND / 10).await;
            longest = longest.max(simulation.now().since(newest.1));
            if height(simulation, 0) > newest.0 {
                newest = (height(simulation, 0), simulation.now());
            }
        }
        longest
    })
}

/// Regression: views were lost until their lengths had made the timeouts grow.
#[test]
fn the_timeouts_are_ready_for_a_slow_disk_when_the_quorum_comes_to_need_it() {
    for dead in [[1, 2, 3], [2, 5, 9]] {
        let gap = longest_gap_beside_a_slow_disk(dead);
        assert!(gap < 8 * SECOND, "no header came for {gap:?} after {dead:?} had crashed");
    }
}

/// The leader that is dead costs what it cost before, once the links are quick again.
#[test]
fn the_chain_moves_on_slow_links_and_regains_its_pace() {
    for servers in [4, 12] {
        Simulation::run(82, servers, async |simulation| {
            commit(simulation, 0, 1).await;
            simulation.crash(&[1], 0.0).await;
            simulation.delay_links(2 * SECOND).await;
            for id in 2..5 {
                assert!(commits_within(60 * SECOND, simulation, id).await, "write {id} among {servers}");
            }
            simulation.delay_links(Duration::from_millis(40)).await;
            simulation.wait(20 * SECOND).await;
            let before = height(simulation, 0);
            simulation.wait(10 * SECOND).await;
            assert!(height(simulation, 0) >= before + 35);
        });
    }
}

/// For each server, rounds are then long and short in turn.
fn write_between_two_sites(servers: usize) {
    for latency in [500, 600, 800, 1200].map(Duration::from_millis) {
        Simulation::run(86, servers, async |simulation| {
            commit(simulation, 0, 1).await;
            simulation.part_into_two_sites(latency).await;
            for id in 2..22 {
                let limit = 12 * latency + 2 * SECOND;
                assert!(commits_within(limit, simulation, id).await, "write {id} is late at a distance of {latency:?}");
            }
        });
    }
}

#[test]
fn the_chain_moves_between_two_distant_servers() {
    write_between_two_sites(2);
}

/// The median of three rounds is short whenever the next round is long.
#[test]
fn it_keeps_its_pace_between_two_distant_pairs() {
    write_between_two_sites(4);
}

/// All that are left are needed, and each waits for a round trip to all the others before it sees a vote.
#[test]
pub fn renewals_of_the_lease_alone_bring_the_chain_through_a_power_loss_with_f_dead() {
    for servers in [1, 2, 3, 4, 7, 12] {
        Simulation::run(85, servers, async |simulation| {
            commit(simulation, 0, 1).await;
            simulation.meddle(Some(NetworkFault::OnlyRenewals));
            for id in 2..5 {
                simulation.wait(Duration::from_millis(70 * id as u64)).await;
                let left = servers - (servers - 1) / 3;
                simulation.crash(&Vec::from_iter(0..if id == 2 { servers } else { left }), 0.0).await;
                for server in 0..left {
                    simulation.start(server).await;
                }
                vouch_after_wait(simulation, (0..left).filter(|_| left < servers), left..servers).await;
                assert!(commits_within(60 * SECOND, simulation, id).await, "write {id} among {servers}");
            }
        });
    }
}

/// The liars' votes end each round before the slow servers have heard of it, so those grant only when they are asked.
#[test]
fn the_chain_moves_while_f_servers_withhold_their_grants_and_f_others_are_slow() {
    for (servers, liars, slow) in [(4, &[1][..], 3..4), (12, &[1, 4, 7], 9..12)] {
        Simulation::run(86, servers, async |simulation| {
            commit(simulation, 0, 1).await;
            simulation.meddle(Some(NetworkFault::NoGrantsFrom(liars)));
            for server in slow {
                simulation.delay_links_of(server, 2 * SECOND).await;
            }
            for id in 2..5 {
                assert!(commits_within(60 * SECOND, simulation, id).await, "write {id} among {servers}");
            }
        });
    }
}

/// Offers server 0 a thousand rows a second, which take 200 KB.
async fn write_for(seconds: u32, simulation: &Simulation, member: u8) {
    for transaction in simulation.rows(member, 250).take(4 * seconds as usize) {
        simulation.service(0).intake.offer(transaction).unwrap();
        simulation.wait(SECOND / 4).await;
    }
}

/// Whether server 3, which misses 30 s of those writes, comes to be as `wanted` within 100 s more of them.
fn recovers_on_a_downlink_of(bytes_per_s: usize, wanted: fn(&Simulation) -> bool) -> bool {
    Simulation::run(84, 4, async |simulation| {
        commit(simulation, 0, 1).await;
        simulation.limit_downlink(3, bytes_per_s).await;
        simulation.kill(3).await;
        write_for(30, simulation, 1).await;
        simulation.start(3).await;
        for member in 2..12 {
            write_for(10, simulation, member).await;
        }
        wanted(simulation)
    })
}

fn is_level(simulation: &Simulation) -> bool {
    simulation.service(3).status.executed_view() + 8 > simulation.service(0).status.executed_view()
}

/// Regression: its requests timed out while their replies were on the way, and the repeats kept its link full.
#[test]
fn a_server_on_a_modest_link_catches_up_after_an_absence() {
    let has_made_up_for_it = |simulation: &Simulation| {
        simulation.service(3).status.executed_view() + 100 > simulation.service(0).status.executed_view()
    };
    assert!(recovers_on_a_downlink_of(650_000, has_made_up_for_it));
    assert!(recovers_on_a_downlink_of(900_000, is_level));
}

/// Once it votes again, it is sent each new block more than twice.
#[test]
#[should_panic(expected = "it stays behind")]
fn a_server_whose_link_carries_three_times_the_writes_draws_level() {
    assert!(recovers_on_a_downlink_of(650_000, is_level), "it stays behind");
}

#[test]
fn a_distant_server_rejoins_while_the_chain_moves() {
    Simulation::run(85, 4, async |simulation| {
        commit(simulation, 0, 1).await;
        simulation.kill(3).await;
        simulation.delay_links_of(3, Duration::from_millis(700)).await;
        simulation.start(3).await;
        simulation.wait(40 * SECOND).await;
        assert!(!simulation.service(3).status.is_sitting_out());
    });
}

/// No reply can come within `fetch_timeout_ms`, and the others' rounds are quick.
#[test]
fn a_restarted_server_catches_up_over_round_trips_of_over_two_seconds() {
    for servers in [4, 12] {
        Simulation::run(85, servers, async |simulation| {
            commit(simulation, 0, 1).await;
            simulation.kill(3).await;
            simulation.wait(10 * SECOND).await;
            simulation.delay_links_of(3, Duration::from_millis(1200)).await;
            simulation.start(3).await;
            let view = simulation.service(0).status.executed_view();
            simulation.wait(40 * SECOND).await;
            assert!(simulation.service(3).status.executed_view() > view, "it has fetched too little among {servers}");
            // Now the quorum needs its vote.
            simulation.crash(if servers == 4 { &[1] } else { &[1, 5, 9] }, 0.0).await;
            assert!(commits_within(90 * SECOND, simulation, 2).await, "among {servers}");
        });
    }
}

/// At first only the faulty servers supply withheld blocks, so the timeouts grow, and block logs learn to ask those servers.
fn assert_timeouts_shrink_although_blocks_are_withheld(servers: usize, by: &'static [usize]) {
    Simulation::run(83, servers, async |simulation| {
        commit(simulation, 0, 1).await;
        simulation.meddle(Some(NetworkFault::BlocksWithheld { by, others_supply: false }));
        simulation.wait(15 * SECOND).await;
        simulation.meddle(Some(NetworkFault::BlocksWithheld { by, others_supply: true }));
        simulation.wait(100 * SECOND).await;
        let before = height(simulation, 0);
        simulation.wait(20 * SECOND).await;
        let blocks = height(simulation, 0) - before;
        // With the shortest timeouts a faulty leader's round takes about a second, and an honest one's under half of that.
        assert!(blocks >= 25, "{blocks} blocks were made in 20 s");
        assert_eq!(simulation.violations(), []);
    });
}

#[test]
fn three_leaders_of_ten_that_withhold_their_blocks_cannot_keep_the_timeouts_long() {
    assert_timeouts_shrink_although_blocks_are_withheld(10, &[1, 4, 7]);
}

#[test]
fn three_leaders_of_twelve_that_withhold_their_blocks_cannot_keep_the_timeouts_long() {
    assert_timeouts_shrink_although_blocks_are_withheld(12, &[1, 5, 9]);
}

/// Among twelve servers, a write is sent every second for 20 s from the moment at which those disks turn slow.
fn slowest_write_after_disks_turn_slow(slow: &[usize], sync_time: Duration) -> Duration {
    Simulation::run(87, 12, async |simulation| {
        commit(simulation, 0, 1).await;
        simulation.wait(3 * SECOND).await;
        slow.iter().for_each(|&server| simulation.change_sync_time(server, sync_time));
        let write = async |second: u32| {
            simulation.wait(second * SECOND).await;
            let sent = simulation.now();
            commit(simulation, 0, 2 + i64::from(second)).await;
            simulation.now().since(sent)
        };
        futures_util::future::join_all((0..20).map(write)).await.into_iter().max().unwrap()
    })
}

#[test]
fn writes_finish_in_time_when_three_disks_of_twelve_turn_slow() {
    assert!(slowest_write_after_disks_turn_slow(&[3, 7, 8], Duration::from_millis(1500)) < 30 * SECOND);
}

/// Every quorum then has a slow disk. A write took 50 s while only the median lengthened the timeouts.
#[test]
fn writes_finish_in_time_when_four_disks_of_twelve_turn_slow() {
    let slowest = slowest_write_after_disks_turn_slow(&[3, 7, 8, 9], Duration::from_millis(1500));
    assert!(slowest < 30 * SECOND, "a write took {slowest:?}, which is over a client's timeout");
}

#[test]
fn writes_finish_in_time_when_four_disks_of_twelve_turn_slower_still() {
    let slowest = slowest_write_after_disks_turn_slow(&[3, 7, 8, 9], 2 * SECOND);
    assert!(slowest < 30 * SECOND, "a write took {slowest:?}, which is over a client's timeout");
}

/// A known issue. Real servers also sync their state and their record of votes, and fail at 1 s.
#[test]
#[should_panic(expected = "which is over a client's timeout")]
fn writes_finish_in_time_when_four_disks_of_twelve_take_seconds_to_sync() {
    let slowest = slowest_write_after_disks_turn_slow(&[3, 7, 8, 9], 5 * SECOND);
    assert!(slowest < 30 * SECOND, "a write took {slowest:?}, which is over a client's timeout");
}

/// Of 30 strict time readings, for which server 0 is asked a second apart.
fn readings_refused_with_one_of_four_away(round_trip: Duration) -> usize {
    Simulation::run(88, 4, async |simulation| {
        commit(simulation, 0, 1).await;
        simulation.delay_links(round_trip / 2).await;
        simulation.wait(40 * SECOND).await;
        simulation.kill(3).await;
        let read = async |second: u8| {
            simulation.wait(u32::from(second) * SECOND).await;
            simulation.service(0).readings.read_time_strictly(Nonce([second; 32])).await
        };
        futures_util::future::join_all((0..30).map(read)).await.iter().filter(|reading| reading.is_err()).count()
    })
}

#[test]
fn there_are_strict_readings_at_round_trips_of_under_two_seconds() {
    assert_eq!(readings_refused_with_one_of_four_away(Duration::from_millis(1900)), 0);
}

/// Regression: a server waited only 2 s for its peers' stamps, however far away they were.
#[test]
fn there_are_strict_readings_at_round_trips_of_two_seconds() {
    let refused = readings_refused_with_one_of_four_away(2 * SECOND);
    assert!(refused == 0, "{refused} of 30 strict readings were refused");
}

#[test]
fn there_are_strict_readings_at_round_trips_of_three_seconds() {
    assert_eq!(readings_refused_with_one_of_four_away(3 * SECOND), 0);
}

/// A liar can make its round trip seem long. Here one really is, while too few servers are up for a strict reading.
#[test]
fn slow_peers_cannot_make_a_server_wait_long_for_a_reading() {
    for (round_trip, wait) in [(SECOND / 10, 2 * SECOND), (8 * SECOND, 4 * SECOND)] {
        Simulation::run(88, 4, async |simulation| {
            commit(simulation, 0, 1).await;
            simulation.delay_links(round_trip / 2).await;
            simulation.wait(40 * SECOND).await;
            simulation.kill(2).await;
            simulation.kill(3).await;
            let asked = simulation.now();
            assert!(simulation.service(0).readings.read_time_strictly(Nonce([0; 32])).await.is_err());
            let waited = simulation.now().since(asked);
            assert!((wait..wait + SECOND / 2).contains(&waited), "it waited for {waited:?}");
        });
    }
}

/// The greatest age that a client beside server 0 would work out for the answers to 30 strict reads, with one of four away.
fn age_of_strict_answers(round_trip: Duration) -> Duration {
    Simulation::run(88, 4, async |simulation| {
        commit(simulation, 0, 1).await;
        simulation.delay_links(round_trip / 2).await;
        simulation.wait(40 * SECOND).await;
        simulation.kill(3).await;
        let read = async |number: u8| {
            simulation.wait(u32::from(number) * Duration::from_millis(1130)).await;
            let (service, sent) = (simulation.service(0), simulation.now());
            let reading = service.readings.read_time_strictly(Nonce([number; 32])).await.unwrap();
            service.states.passed(reading.strict_bound()).await;
            let time = reading.latest().after(simulation.now().since(sent));
            reading.coverage().age(service.states.newest().unwrap().header.time, time).unwrap()
        };
        futures_util::future::join_all((0..30).map(read)).await.into_iter().max().unwrap()
    })
}

/// Regression: peers were probed too seldom for stamps to cover the header that a strict read waits for.
#[test]
fn strict_answers_are_recent_at_round_trips_of_under_two_seconds() {
    let age = age_of_strict_answers(Duration::from_millis(1700));
    assert!(age <= 10 * SECOND, "an answer counted as {age:?} old");
}

/// A known issue. No reply to a probe is recent by the time that it comes, so no stamp covers that header.
#[test]
#[should_panic(expected = "an answer counted as")]
fn strict_answers_are_recent_at_round_trips_of_two_seconds() {
    let age = age_of_strict_answers(2 * SECOND);
    assert!(age <= 10 * SECOND, "an answer counted as {age:?} old");
}
