//! Honest servers that are slower than a quorum, and faulty ones that claim to be.

use crate::{SECOND, commit, known_issues::commits_within};
use std::time::Duration;
use troth_node::Limits;
use troth_sim::{Load, Misbehaviour, Simulation, Speed};

/// The slow machine executes 7,000 rows a second, which is well over the peak. One member takes its whole share of
/// work for three minutes. A write must then finish within a client's timeout, although the quorum needs the slow server.
#[test]
fn a_crash_does_not_stop_writes_while_a_slower_server_works_off_an_import() {
    Simulation::run_unstarted(84, 4, async |simulation| {
        for (server, row_us) in [45, 45, 45, 140].into_iter().enumerate() {
            let row_time = Duration::from_micros(row_us);
            simulation.set_speed(server, Speed { row_time, spell_factor: 1.0, spell_phase: Duration::ZERO });
            simulation.start(server).await;
        }
        commit(simulation, 0, 1).await;
        let mut import = simulation.costliest(1);
        for _ in 0..1800 {
            if simulation.service(0).intake.pending() < 4 {
                let _ = simulation.service(0).intake.offer(import.next().unwrap()); // The member sends more soon.
            }
            simulation.wait(SECOND / 10).await;
        }
        drop(import);
        let lag = simulation.now().since(simulation.service(3).states.newest().unwrap().header.time);
        simulation.kill(1).await;
        let has_committed = commits_within(20 * SECOND, simulation, 2).await;
        assert!(has_committed, "the chain waits for the slow server, which was {lag:?} behind");
    });
}

/// That is 10,000 rows a second, and just over `work_per_s`.
const LEAST_ROW_US: u64 = 100;

/// Server 3 is the slow one, and server 1 commits the `treachery`.
async fn start_with_one_slow(simulation: &mut Simulation, slow_row_us: u64, misbehaviour: Option<Misbehaviour>) {
    for (server, row_us) in [15, 15, 15, slow_row_us].into_iter().enumerate() {
        let row_time = Duration::from_micros(row_us);
        simulation.set_speed(server, Speed { row_time, spell_factor: 1.0, spell_phase: Duration::ZERO });
        match misbehaviour.filter(|_| server == 1) {
            Some(misbehaviour) => simulation.start_as(server, misbehaviour).await,
            None => simulation.start(server).await,
        }
    }
    commit(simulation, 0, 1).await;
}

/// Eight members offer all the work that these servers take, for two minutes. Returns the slow server's greatest lag.
async fn flood(simulation: &Simulation, servers: &[usize]) -> Duration {
    flood_by(8, simulation, servers).await
}

async fn flood_by(count: u8, simulation: &Simulation, servers: &[usize]) -> Duration {
    let mut members = Vec::from_iter((1..=count).map(|member| simulation.costliest(member)));
    let mut lag = Duration::ZERO;
    for step in 0..2400 {
        for &server in servers.iter().filter(|&&server| simulation.service(server).intake.pending() < 16) {
            let transaction = members[step % usize::from(count)].next().unwrap();
            let _ = simulation.service(server).intake.offer(transaction); // More is offered soon.
        }
        simulation.wait(SECOND / 20).await;
        lag = lag.max(simulation.service(3).states.lag().unwrap());
    }
    lag
}

#[test]
fn many_members_together_do_not_leave_the_least_machine_behind() {
    Simulation::run_unstarted(85, 4, async |simulation| {
        start_with_one_slow(simulation, LEAST_ROW_US, None).await;
        let lag = flood(simulation, &[0]).await;
        assert!(lag < 8 * SECOND, "{lag:?}");
    });
}

#[test]
fn nor_does_a_leader_that_ignores_the_back_pressure() {
    Simulation::run_unstarted(86, 4, async |simulation| {
        start_with_one_slow(simulation, LEAST_ROW_US, Some(Misbehaviour::CostlyBlocks)).await;
        let lag = flood(simulation, &[0, 1]).await;
        assert!(lag < 15 * SECOND, "{lag:?}");
        simulation.kill(1).await;
        assert!(commits_within(20 * SECOND, simulation, 2).await);
    });
}

/// With so many members, only its voters hold it back. The lag is then about 4 s, and without them it passes 9 s.
#[test]
fn nor_does_such_a_leader_with_forty_members() {
    Simulation::run_unstarted(86, 4, async |simulation| {
        start_with_one_slow(simulation, LEAST_ROW_US, Some(Misbehaviour::CostlyBlocks)).await;
        let lag = flood_by(40, simulation, &[0, 1]).await;
        assert!(lag < 7 * SECOND, "{lag:?}");
    });
}

/// This machine executes 3,000 rows a second, so the peak alone would leave it behind.
#[test]
#[should_panic(expected = "the chain waits for the slow server")]
fn a_crash_does_not_stop_writes_beside_a_machine_below_the_least() {
    Simulation::run_unstarted(88, 4, async |simulation| {
        start_with_one_slow(simulation, 330, None).await;
        let lag = flood(simulation, &[0]).await;
        simulation.kill(1).await;
        let has_committed = commits_within(20 * SECOND, simulation, 2).await;
        assert!(has_committed, "the chain waits for the slow server, which was {lag:?} behind");
    });
}

/// They make that claim to half of the honest servers, so the other half know of it only by warnings.
#[test]
fn servers_that_claim_to_lag_cost_no_round_and_no_write_at_the_peak() {
    let (faulty_servers, misbehaviour) = (&[1, 5, 9], Some(Misbehaviour::ClaimsToLag));
    let (row_time, length) = (Duration::from_micros(30), 30 * SECOND);
    let report =
        Load { faulty_servers, misbehaviour, row_time, rows_per_transaction: 100, length, ..Load::default() }.run();
    assert_eq!((report.failed_share, report.lost_round_share), (0.0, 0.0), "{report}");
    assert!(report.write_latency.p99 < 3 * SECOND && report.rows_per_second > 4800.0, "{report}");
}

#[test]
fn a_liar_cannot_have_honest_leaders_refused_by_claiming_to_lag_to_their_voters() {
    let (faulty_servers, misbehaviour) = (&[1, 5, 9], Some(Misbehaviour::ClaimsToLag));
    let (row_time, length, rows_per_second) = (Duration::from_micros(10), 40 * SECOND, 30_000.0);
    let load = Load { faulty_servers, misbehaviour, row_time, rows_per_transaction: 2000, length, ..Load::default() };
    let report = Load { rows_per_second, ..load }.run();
    assert!(report.lost_round_share == 0.0 && report.rows_per_second > 5000.0, "{report}");
}

/// The rows are half as many again as `work_per_s` allows.
#[test]
fn servers_that_claim_to_lag_cost_no_round_and_no_write_in_a_surge() {
    let (faulty_servers, misbehaviour) = (&[1, 5, 9], Some(Misbehaviour::ClaimsToLag));
    let (row_time, length, rows_per_second) = (Duration::from_micros(15), 2 * SECOND, 15_000.0);
    let load = Load { faulty_servers, misbehaviour, row_time, rows_per_transaction: 100, length, ..Load::default() };
    let report = Load { rows_per_second, spell_factor: 1.0, ..load }.run();
    assert_eq!((report.failed_share, report.lost_round_share), (0.0, 0.0), "{report}");
}

/// The writes are five times `work_per_s` and five times what the slow server executes, and one member sends half of them.
#[test]
fn a_slow_server_costs_no_round_and_no_write_in_a_surge_that_a_quorum_can_carry() {
    Simulation::run_unstarted(92, 4, async |simulation| {
        simulation.set_speed(3, Speed { row_time: SECOND / 1000, spell_factor: 1.0, spell_phase: Duration::ZERO });
        for server in 0..4 {
            simulation.start_with(server, Limits { work_per_s: 210_000, ..Limits::default() }).await;
        }
        commit(simulation, 0, 1).await;
        let newest = || simulation.service(0).states.newest().unwrap().header.clone();
        let (first, mut members) = (newest(), [1, 2, 3].map(|member| simulation.rows(member, 50)));
        let mut writes = Vec::new();
        for step in 0..2500 {
            writes.push(members[[0, 1, 0, 2][step % 4]].next().unwrap());
            simulation.service(step % 3).intake.offer(writes[step].clone()).expect("no write is refused");
            simulation.wait(SECOND / 100).await;
            if let Some(old) = step.checked_sub(800) {
                assert!(simulation.receipt(0, writes[old].id()).unwrap().is_some(), "write {old} has waited 8 s");
            }
        }
        assert!(simulation.service(3).states.lag() > Some(10 * SECOND));
        assert_eq!(newest().height.0 - first.height.0, newest().view - first.view, "rounds were lost");
    });
}

/// At the pace that one member gets beside a laggard, they would take 40 s.
#[test]
fn a_few_costly_writes_commit_within_their_usual_life_beside_a_server_that_lags() {
    Simulation::run_unstarted(91, 4, async |simulation| {
        start_with_one_slow(simulation, 10_000, None).await;
        let writes = Vec::from_iter(simulation.costliest(1).take(24));
        for write in &writes {
            simulation.service(0).intake.offer(write.clone()).unwrap();
        }
        simulation.wait(15 * SECOND).await;
        let late = writes.iter().filter(|write| simulation.receipt(0, write.id()).unwrap().is_none());
        assert_eq!(late.count(), 0);
    });
}

/// The chain is idle, but makes blocks more quickly than this disk could sync them one by one.
#[test]
fn a_crash_does_not_stop_writes_beside_a_server_with_a_slow_disk() {
    for sync_time in [300, 600].map(Duration::from_millis) {
        Simulation::run_unstarted(87, 4, async |simulation| {
            simulation.set_sync_time(3, sync_time);
            for server in 0..4 {
                simulation.start(server).await;
            }
            commit(simulation, 0, 1).await;
            simulation.wait(180 * SECOND).await;
            simulation.kill(1).await;
            assert!(commits_within(30 * SECOND, simulation, 2).await, "with syncs of {sync_time:?}");
        });
    }
}

/// The slow server must neither fall behind while it is not needed, nor hold up each round for long once it is.
#[test]
fn twelve_servers_go_on_when_one_disk_has_long_been_slow_and_three_others_crash() {
    Simulation::run(90, 12, async |simulation| {
        simulation.set_sync_time(11, Duration::from_millis(500));
        commit(simulation, 0, 1).await;
        simulation.wait(60 * SECOND).await;
        simulation.crash(&[2, 5, 8], 0.0).await;
        for id in 2..6 {
            assert!(commits_within(10 * SECOND, simulation, id).await, "write {id}");
        }
    });
}

/// Servers 5 and 6 miss a minute of heavy work. Server 5 replays it while server 6 still lags, and is then needed.
#[test]
fn a_server_does_not_hold_the_blocks_that_it_replays_against_their_leaders() {
    Simulation::run_unstarted(89, 7, async |simulation| {
        for (server, row_us) in [10, 10, 10, 10, 10, 10, 1000].into_iter().enumerate() {
            let row_time = Duration::from_micros(row_us);
            simulation.set_speed(server, Speed { row_time, spell_factor: 1.0, spell_phase: Duration::ZERO });
            simulation.start(server).await;
        }
        commit(simulation, 0, 1).await;
        simulation.crash(&[5, 6], 0.0).await;
        flood(simulation, &[0]).await;
        simulation.start(5).await;
        simulation.start(6).await;
        while simulation.service(5).states.lag().is_none_or(|lag| lag > SECOND / 2)
            || simulation.service(5).status.is_sitting_out()
        {
            simulation.wait(SECOND).await;
        }
        simulation.kill(1).await;
        let began = simulation.now();
        for id in 2..7 {
            commit(simulation, 0, id).await;
        }
        let took = simulation.now().since(began);
        assert!(took < 15 * SECOND, "honest leaders are refused, so five writes took {took:?}");
    });
}

/// That is how a server fares on busy cores, if it may not raise its priority. The writer would have waited for it.
#[test]
#[should_panic(expected = "G30:")]
fn a_restarted_server_with_no_time_to_spare_draws_level() {
    Simulation::run(93, 4, async |simulation| {
        commit(simulation, 3, 1).await;
        simulation.kill(3).await;
        simulation.set_speed(3, Speed { row_time: SECOND / 10, spell_factor: 1.0, spell_phase: Duration::ZERO });
        for (step, write) in (0..).zip(Vec::from_iter(simulation.rows(1, 10).take(100))) {
            if step == 10 {
                simulation.start(3).await;
            }
            simulation.service(0).intake.offer(write.clone()).unwrap();
            simulation.wait(SECOND).await;
            crate::committed(simulation, 0, &write).await;
        }
        assert!(!simulation.service(3).states.is_behind(), "G30: it is still behind after 90 s");
    });
}
