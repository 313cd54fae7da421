//! Wall clocks that are wrong by a day. The storms step them too, amid other faults.

use crate::{known_issues::commits_within, *};
use troth_model::{Coverage, Nonce, TimeReading};
use troth_sim::Speed;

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
    assert_eq!(simulation.service(server).status.clock_error_ms(), None);
}

fn error_in_days(simulation: &Simulation, server: usize) -> Option<i64> {
    simulation.service(server).status.clock_error_ms().map(|ms| (ms as f64 / DAY_MS as f64).round() as i64)
}

/// A leader that went by its own clock would drop the note from its mempool, as one that had expired.
#[test]
fn a_fast_leader_dates_its_block_rightly_and_includes_what_only_it_holds() {
    Simulation::run(1, 4, async |simulation| {
        for censor in 1..4 {
            simulation.kill(censor).await;
            simulation.start_with(censor, Limits { pending_bytes: 0, ..Limits::default() }).await;
        }
        simulation.service(0).states.reached(Height(4)).await;
        simulation.set_clock(0, DAY_MS);
        let receipt = commit(simulation, 0, 1).await;
        let header = &simulation.service(0).states.reached(receipt.version.height()).await.header;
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

/// Its log is far ahead of its execution. The 5 s begin once it has executed again what it had, as in the storms.
#[test]
#[should_panic(expected = "G78:")]
fn a_slow_server_that_restarts_with_a_wrong_clock_votes_within_5_s_of_the_correction() {
    Simulation::run(4, 4, async |simulation| {
        commit(simulation, 3, 1).await;
        simulation.set_speed(3, Speed { row_time: SECOND, spell_factor: 1.0, spell_phase: Duration::ZERO });
        simulation.kill(3).await;
        simulation.start(3).await;
        simulation.wait(2 * SECOND).await;
        for id in 2..42 {
            simulation.service(0).intake.offer(simulation.note(id)).unwrap();
            simulation.wait(SECOND / 4).await;
        }
        let executed = simulation.service(3).status.executed_view();
        simulation.set_clock(3, DAY_MS);
        simulation.kill(3).await;
        simulation.start(3).await;
        simulation.wait(SECOND).await;
        simulation.set_clock(3, 0);
        while simulation.service(3).status.executed_view() < executed {
            simulation.wait(SECOND / 100).await;
        }
        let (began, corrected_in) = (simulation.now(), simulation.last_vote(0).view);
        while !(simulation.last_vote(3).is_final && simulation.last_vote(3).view > corrected_in) {
            simulation.wait(SECOND / 100).await;
        }
        let took = simulation.now().since(began);
        assert!(took <= 5 * SECOND, "G78: it executes its whole log first, and votes after {took:?}");
    });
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
        simulation.service(0).states.reached(Height(2)).await;
        (0..4).for_each(|server| simulation.set_clock(server, -DAY_MS));
        for server in 0..12 {
            let asked = simulation.now();
            let reading = simulation.service(server).readings.read_time(Nonce([0; 32])).await.unwrap();
            assert!(reading.stamps.iter().all(|stamp| stamp.time >= asked), "through server {server}");
        }
    });
}

/// The servers run throughout, so their monotonic clocks tell them of the jump.
#[test]
fn writes_resume_after_all_clocks_were_a_year_fast() {
    Simulation::run(83, 4, async |simulation| {
        commit(simulation, 0, 1).await;
        (0..4).for_each(|server| simulation.set_clock(server, 365 * 86_400_000));
        simulation.wait(10 * SECOND).await;
        (0..4).for_each(|server| simulation.set_clock(server, 0));
        simulation.wait(180 * SECOND).await;
        let date = simulation.service(0).states.newest().unwrap().header.time;
        let has_resumed = date.since(simulation.now()) < SECOND && commits_within(60 * SECOND, simulation, 2).await;
        assert!(has_resumed, "the chain waits for the false date, which is {:?} away", date.since(simulation.now()));
    });
}

async fn read_time(simulation: &Simulation) -> Option<TimeReading> {
    simulation.service(0).readings.read_time(Nonce([0; 32])).await.ok()
}

/// If the one that restarts could finalise a block by its clock, or the others told it theirs, that round would never end.
#[test]
fn a_jump_stays_out_of_the_chain_although_one_server_restarts_and_believes_it() {
    Simulation::run(7, 4, async |simulation| {
        let hiding = date_before_a_write(simulation, 1).await;
        simulation.kill(3).await;
        (0..4).for_each(|server| simulation.set_clock(server, DAY_MS));
        simulation.start(3).await;
        simulation.wait(5 * SECOND).await;
        simulation.kill(2).await;
        simulation.wait(10 * SECOND).await;
        commit(simulation, 0, 2).await;
        assert!(read_time(simulation).await.is_none_or(|reading| age_by(&reading, hiding) == Duration::MAX));
        assert_eq!(error_in_days(simulation, 0), Some(1));
        (0..4).for_each(|server| simulation.set_clock(server, 0));
        assert_back_in_5_s(simulation, 0, 3).await;
        assert!(read_time(simulation).await.is_some());
    });
}

fn assert_no_block_is_dated_ahead(simulation: &Simulation) {
    let ahead = simulation.service(0).states.newest().unwrap().header.time.since(simulation.now());
    assert!(ahead < SECOND, "a wrong jump has entered the chain, which is {ahead:?} ahead");
}

/// All clocks jump by a day. The last `believers` servers restart, or lie, and so tell the others the time with the jump.
fn assert_a_jump_stays_out(servers: usize, believers: usize) {
    Simulation::run(11, servers, async |simulation| {
        commit(simulation, 0, 1).await;
        (0..servers).for_each(|server| simulation.set_clock(server, DAY_MS));
        for server in servers - believers..servers {
            simulation.kill(server).await;
            simulation.start(server).await;
        }
        simulation.wait(15 * SECOND).await;
        assert_no_block_is_dated_ahead(simulation);
        (0..servers).for_each(|server| simulation.set_clock(server, 0));
        assert_back_in_5_s(simulation, 0, 2).await;
    });
}

#[test]
fn three_liars_of_12_and_two_restarted_servers_get_no_jump_believed() {
    assert_a_jump_stays_out(12, 5);
}

/// A known issue. The others see just what they do when two servers are restarted to confirm a jump that is right.
#[test]
#[should_panic(expected = "a wrong jump has entered the chain")]
fn a_liar_of_4_and_a_restarted_server_get_no_jump_believed() {
    assert_a_jump_stays_out(4, 2);
}

#[test]
fn a_jump_stays_out_of_the_chain_although_the_clocks_were_behind_it() {
    Simulation::run(12, 4, async |simulation| {
        commit(simulation, 0, 1).await;
        for ahead_ms in [-30_000, DAY_MS] {
            (0..4).for_each(|server| simulation.set_clock(server, ahead_ms));
            simulation.wait(5 * SECOND).await;
        }
        assert_no_block_is_dated_ahead(simulation);
        (0..4).for_each(|server| simulation.set_clock(server, 0));
        assert_back_in_5_s(simulation, 0, 2).await;
    });
}

/// Returns the date of the header before that of a new write. A liar could show that header to hide the write.
async fn date_before_a_write(simulation: &Simulation, id: i64) -> Timestamp {
    let written = commit(simulation, 0, id).await.version.height();
    Timestamp(simulation.service(0).states.reached(written).await.header.time.0 - 1)
}

/// The servers see just what they would if all clocks had jumped by mistake. The second freeze comes while the first is doubted.
#[test]
fn reads_resume_within_seconds_after_all_machines_were_frozen_and_no_earlier_header_looks_new() {
    for (servers, frozen_ms) in [(4, 3_600_000), (4, DAY_MS), (12, DAY_MS)] {
        Simulation::run(8, servers, async |simulation| {
            for freezes in 1..=2 {
                let hiding = date_before_a_write(simulation, freezes).await;
                (0..servers).for_each(|server| simulation.set_clock(server, freezes * frozen_ms));
                let thawed = simulation.now();
                while simulation.now().since(thawed) < 3 * SECOND {
                    let reading = read_time(simulation).await;
                    assert!(reading.is_none_or(|reading| age_by(&reading, hiding) == Duration::MAX));
                    simulation.wait(SECOND / 100).await;
                }
                let service = simulation.service(0);
                let usual = read_time(simulation).await.expect("reads have resumed");
                let strict = service.readings.read_time_strictly(Nonce([0; 32])).await.expect("so have strict ones");
                for reading in [usual, strict] {
                    assert!(age_by(&reading, service.states.newest().unwrap().header.time) < SECOND);
                    assert_eq!(age_by(&reading, hiding), Duration::MAX);
                }
            }
        });
    }
}

/// Server 2 was frozen for under a minute, so it has followed its clock at once, and its count has lost that time.
#[test]
fn a_server_that_has_followed_its_jump_bears_out_no_stamp_that_leaves_one_out() {
    Simulation::run(8, 4, async |simulation| {
        commit(simulation, 0, 1).await;
        simulation.kill(3).await;
        for (server, ahead_ms) in [(0, DAY_MS), (1, DAY_MS), (2, 50_000)] {
            simulation.set_clock(server, ahead_ms);
        }
        simulation.wait(5 * SECOND).await;
        assert!(read_time(simulation).await.is_none());
    });
}

/// A frozen peer of 0.2.1 tells the time without its jump, and keeps its count. So it looks like these eight, which were not frozen.
#[test]
fn neither_does_one_whose_count_has_not_begun_again() {
    Simulation::run(8, 12, async |simulation| {
        commit(simulation, 0, 1).await;
        (0..4).for_each(|server| simulation.set_clock(server, DAY_MS));
        simulation.wait(3 * SECOND).await;
        assert!((0..12).all(|server| simulation.service(server).status.cannot_stamp() == (server < 4)));
    });
}

/// Servers 0 and 1 are frozen first, and miss a write. Each then thaws in its own time, after a freeze of its own length.
#[test]
fn staggered_freezes_give_no_age_to_a_header_that_lacks_a_write() {
    for gap_ms in [0, 150, 700, 2500] {
        Simulation::run(gap_ms, 7, async |simulation| {
            commit(simulation, 2, 1).await;
            for server in 0..2 {
                simulation.cut_off(server).await;
            }
            let written = commit(simulation, 2, 2).await.version.height();
            let hiding = Timestamp(simulation.service(2).states.reached(written).await.header.time.0 - 1);
            for server in 2..7 {
                simulation.cut_off(server).await;
            }
            for server in 0..7 {
                simulation.set_clock(server, DAY_MS + 100 * server as i64);
                simulation.reconnect(server).await;
                simulation.cut_between(&[server], &Vec::from_iter(server + 1..7)).await;
                let thawed = simulation.now();
                while simulation.now().since(thawed) < Duration::from_millis(if server < 6 { gap_ms } else { 5000 }) {
                    let reading = read_time(simulation).await;
                    assert!(reading.is_none_or(|reading| age_by(&reading, hiding) == Duration::MAX));
                    simulation.wait(SECOND / 50).await;
                }
            }
            assert!(read_time(simulation).await.is_some());
        });
    }
}

/// That is how it looks when all machines were suspended. Until then no reading may make the old headers look new.
#[test]
fn a_jump_that_is_right_is_believed_after_a_tenth_of_it_or_a_restart() {
    for restarts in [false, true] {
        Simulation::run(8, 4, async |simulation| {
            let hiding = date_before_a_write(simulation, 1).await;
            (0..4).for_each(|server| simulation.set_clock(server, 300_000));
            simulation.wait(5 * SECOND).await;
            assert_eq!(age_by(&read_time(simulation).await.unwrap(), hiding), Duration::MAX);
            // Once f + 1 have restarted, the others follow.
            for server in (2..4).filter(|_| restarts) {
                simulation.kill(server).await;
                simulation.start(server).await;
            }
            simulation.wait(if restarts { 10 * SECOND } else { 28 * SECOND }).await;
            let time = read_time(simulation).await.expect("there is a reading").latest();
            assert!(time.since(simulation.now()) > 299 * SECOND);
            assert!(time.since(simulation.service(0).states.newest().unwrap().header.time) < 2 * SECOND);
        });
    }
}

/// How old a client takes a header with this date to be.
fn age_by(reading: &TimeReading, date: Timestamp) -> Duration {
    reading.coverage().age(date, reading.latest()).unwrap_or(Duration::MAX)
}

/// A liar may show the header before a write's. A second after that write is `max_age` old, that header must look older.
/// The clocks go back by 30 s, either while the servers run or during an `outage`.
fn assert_no_time_is_lost(max_age: Duration, outage: Option<Duration>) {
    Simulation::run(9, 4, async |simulation| {
        let written = commit(simulation, 0, 1).await.version.height();
        let (confirmed, date) = (simulation.now(), simulation.service(0).states.reached(written).await.header.time);
        simulation.crash(if outage.is_some() { &[0, 1, 2, 3] } else { &[] }, 1.0).await;
        (0..4).for_each(|server| simulation.set_clock(server, -30_000));
        if let Some(outage) = outage {
            simulation.wait(outage).await;
            for server in 0..4 {
                simulation.start(server).await;
            }
        }
        simulation.wait(confirmed.after(max_age + SECOND).since(simulation.now())).await;
        let mut header_age = None;
        while simulation.now() < confirmed.after(45 * SECOND) {
            if let Some(reading) = read_time(simulation).await {
                let (age, looks) = (simulation.now().since(confirmed), age_by(&reading, Timestamp(date.0 - 1)));
                assert!(looks > max_age, "an answer may lack a write that was confirmed {age:?} ago");
                header_age =
                    simulation.service(0).states.newest().ok().map(|newest| age_by(&reading, newest.header.time));
            }
            simulation.wait(SECOND / 4).await;
        }
        assert!(header_age.is_some_and(|age| age < 2 * SECOND), "reads have not resumed");
    });
}

#[test]
fn clocks_that_are_all_set_back_make_no_old_header_look_new() {
    assert_no_time_is_lost(10 * SECOND, None);
    assert_no_time_is_lost(10 * SECOND, Some(SECOND));
}

/// To every server and client, this is just what a quick restart with right clocks looks like.
#[test]
pub fn clocks_that_are_all_set_back_by_the_length_of_an_outage_make_no_old_header_look_new() {
    assert_no_time_is_lost(10 * SECOND, Some(30 * SECOND));
}

#[test]
fn clocks_that_are_all_set_back_deceive_no_client_with_a_longer_limit_on_age() {
    assert_no_time_is_lost(20 * SECOND, None);
}

/// Server 3 is honest, and its clock was always right.
#[test]
pub fn a_liar_and_a_server_that_missed_a_spell_of_fast_clocks_make_no_old_header_look_new() {
    Simulation::run(10, 4, async |simulation| {
        commit(simulation, 3, 1).await;
        simulation.cut_off(3).await;
        (0..3).for_each(|server| simulation.set_clock(server, 20_000));
        simulation.wait(8 * SECOND).await;
        let written = commit(simulation, 0, 2).await.version.height();
        let date = simulation.service(0).states.reached(written).await.header.time;
        simulation.crash(&[0, 1, 2], 0.0).await;
        simulation.reconnect(3).await;
        simulation.stamp_as(2, simulation.key(2).clone(), 0).await;
        simulation.wait(20 * SECOND).await;
        if let Ok(reading) = simulation.service(3).readings.read_time(Nonce([0; 32])).await {
            let looks = age_by(&reading, date);
            assert!(looks >= 10 * SECOND, "an answer may lack a write that was confirmed 20 s ago");
        }
    });
}

/// Server 1 signed the headers of the spell, and then starts from a folder that it had left behind. Server 2 is the liar, and goes back too.
#[test]
pub fn nor_do_they_with_a_folder_that_was_left_behind_and_has_only_just_started() {
    for pause_ms in [0, 50, 100, 150] {
        Simulation::run(15, 4, async |simulation| {
            commit(simulation, 3, 1).await;
            let left_behind = restores::move_away(simulation, 1, false).await;
            simulation.cut_off(3).await;
            let liars = simulation.backup(2);
            (0..3).for_each(|server| simulation.set_clock(server, 20_000));
            simulation.wait(8 * SECOND).await;
            let written = commit(simulation, 0, 2).await.version.height();
            let date = simulation.service(0).states.reached(written).await.header.time;
            simulation.crash(&[0, 1, 2], 0.0).await;
            (0..3).for_each(|server| simulation.set_clock(server, 0));
            simulation.reconnect(3).await;
            simulation.wait(18 * SECOND + Duration::from_millis(pause_ms)).await;
            for (server, disk) in [(1, left_behind), (2, liars)] {
                simulation.replace_disk_and_memory(server, disk);
                simulation.start(server).await;
            }
            simulation.wait(4 * SECOND).await;
            simulation.kill(2).await;
            simulation.stamp_as(2, simulation.key(2).clone(), 0).await;
            let reading = simulation.service(3).readings.read_time(Nonce([0; 32])).await;
            let looks = reading.map_or(Duration::MAX, |reading| age_by(&reading, Timestamp(date.0 - 1)));
            assert!(looks >= 10 * SECOND, "an answer that lacks a write of 22 s ago looks {looks:?} old");
        });
    }
}

/// Server 3 hears again from a server that signed those headers, and whose clock has been put right.
#[test]
fn nor_does_such_a_server_once_it_is_back_among_the_others() {
    Simulation::run(13, 4, async |simulation| {
        commit(simulation, 3, 1).await;
        simulation.cut_off(3).await;
        (0..3).for_each(|server| simulation.set_clock(server, 20_000));
        simulation.wait(8 * SECOND).await;
        let written = commit(simulation, 0, 2).await.version.height();
        let date = simulation.service(0).states.reached(written).await.header.time;
        (0..3).for_each(|server| simulation.set_clock(server, 0));
        simulation.wait(17 * SECOND).await;
        simulation.reconnect(3).await;
        let mut header_age = None;
        while simulation.now() < date.after(15 * SECOND) {
            if let Ok(reading) = simulation.service(3).readings.read_time(Nonce([0; 32])).await {
                assert!(age_by(&reading, Timestamp(date.0 - 1)) > 17 * SECOND, "an answer may lack a write");
                header_age =
                    simulation.service(3).states.newest().ok().map(|newest| age_by(&reading, newest.header.time));
            }
            simulation.wait(SECOND / 4).await;
        }
        assert!(header_age.is_some_and(|age| age < 2 * SECOND), "reads have not resumed");
    });
}

#[test]
fn liars_whose_stamps_cover_nothing_make_no_header_look_old() {
    Simulation::run(14, 12, async |simulation| {
        simulation.wait(15 * SECOND).await;
        simulation.crash(&[1, 2, 3], 0.0).await;
        let (never, now) = (Timestamp(u64::MAX), simulation.now());
        for (from, until) in [(never, never), (now, never), (Timestamp(0), Timestamp(now.0 - 5000))] {
            for liar in 1..4 {
                simulation.stamp_narrowly_as(liar, simulation.key(liar).clone(), 0, Coverage { from, until }).await;
            }
            for _ in 0..10 {
                let coverage = read_time(simulation).await.expect("there is a reading").coverage();
                assert!(now.since(coverage.from) >= 10 * SECOND && coverage.until == never, "{coverage:?}");
            }
        }
    });
}

#[test]
fn restarts_of_one_server_after_another_do_not_hide_the_age_of_a_saved_answer() {
    Simulation::run(17, 4, async |simulation| {
        simulation.wait(5 * SECOND).await;
        let saved = simulation.now();
        for server in 0..4 {
            simulation.wait(5 * SECOND).await;
            simulation.kill(server).await;
            simulation.start(server).await;
        }
        simulation.wait(5 * SECOND).await;
        let age = age_by(&read_time(simulation).await.expect("there is a reading"), saved);
        assert!((25 * SECOND..60 * SECOND).contains(&age), "a saved answer looks {age:?} old");
    });
}

/// The liar's stamp covers the last 10 s, which is enough for a query.
#[test]
fn a_liars_stamp_does_not_hide_the_age_of_a_saved_answer() {
    Simulation::run(16, 4, async |simulation| {
        simulation.wait(5 * SECOND).await;
        let saved = simulation.now();
        simulation.wait(20 * SECOND).await;
        simulation.kill(1).await;
        let coverage = Coverage { from: saved.after(SECOND), ..Coverage::FULL };
        simulation.stamp_narrowly_as(1, simulation.key(1).clone(), 0, coverage).await;
        for _ in 0..20 {
            for server in [0, 2, 3] {
                let reading =
                    simulation.service(server).readings.read_time(Nonce([0; 32])).await.expect("there is a reading");
                assert!(age_by(&reading, saved) < 60 * SECOND, "the age of a saved answer is unknown");
            }
        }
    });
}
