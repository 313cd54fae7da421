//! Random faults. `TROTH_SEEDS` sets how many storms each test runs, and `TROTH_SEED` the first seed.
//! A failed storm prints its faults, and `RUST_LOG` adds what the servers log.

use std::{
    fmt, iter, panic,
    sync::{Mutex, OnceLock},
    thread,
};
use tokio::time::Instant;
use tracing_subscriber::{
    EnvFilter,
    fmt::{format::Writer, time::FormatTime},
};
use troth_sim::{
    Age, Counts, Misbehaviour, NetworkFault, Outage, RestartRule, Veto, storm, storm_at_age, storm_beside_witnesses,
    storm_of_absences, storm_of_changes, storm_of_lost_disks, storm_of_noticed_restores, storm_of_rollbacks,
    storm_with_listed_witnesses,
};

const STORMS_AT_ONCE: usize = 8;

#[test]
fn of_4_servers() {
    weather("of_4_servers", 40, |seed| storm(seed, 4).0);
}

#[test]
fn of_12_servers() {
    weather("of_12_servers", 4, |seed| storm(seed, 12).0);
}

#[test]
fn with_noticed_restores_among_4() {
    weather("with_noticed_restores_among_4", 16, |seed| storm_of_noticed_restores(seed, 4).0);
}

#[test]
fn with_noticed_restores_among_12() {
    weather("with_noticed_restores_among_12", 1, |seed| storm_of_noticed_restores(seed, 12).0);
}

#[test]
fn with_changes_among_4() {
    weather("with_changes_among_4", 20, |seed| storm_of_changes(seed, 4).0);
}

#[test]
fn with_changes_among_12() {
    weather("with_changes_among_12", 3, |seed| storm_of_changes(seed, 12).0);
}

#[test]
fn with_absences_among_4() {
    weather("with_absences_among_4", 16, |seed| storm_of_absences(seed, 4).0);
}

#[test]
fn with_absences_among_12() {
    weather("with_absences_among_12", 2, |seed| storm_of_absences(seed, 12).0);
}

#[test]
fn with_lost_disks_among_4() {
    weather("with_lost_disks_among_4", 8, |seed| storm_of_lost_disks(seed, 4, None).0);
}

#[test]
fn with_lost_disks_among_12() {
    weather("with_lost_disks_among_12", 2, |seed| storm_of_lost_disks(seed, 12, None).0);
}

/// In the other storms Byzantine nodes say that they do not vote, so no server that is in doubt takes their word.
#[test]
fn with_false_witnesses_among_12() {
    weather("with_false_witnesses_among_12", 2, |seed| {
        storm_of_lost_disks(seed, 12, Some(NetworkFault::TraitorsPassForWhole)).0
    });
}

#[test]
fn before_the_first_save_among_4() {
    weather("before_the_first_save_among_4", 8, |seed| storm_at_age(seed, 4, Age::New).0);
}

#[test]
fn before_the_first_save_among_12() {
    weather("before_the_first_save_among_12", 1, |seed| storm_at_age(seed, 12, Age::New).0);
}

#[test]
fn with_trimmed_logs_and_slow_disks_among_4() {
    weather("with_trimmed_logs_and_slow_disks_among_4", 4, |seed| storm_at_age(seed, 4, Age::Old).0);
}

#[test]
fn with_trimmed_logs_and_slow_disks_among_12() {
    weather("with_trimmed_logs_and_slow_disks_among_12", 1, |seed| storm_at_age(seed, 12, Age::Old).0);
}

#[test]
fn with_rollbacks_and_reboots_among_4() {
    weather("with_rollbacks_and_reboots_among_4", 24, |seed| storm_of_rollbacks(seed, 4, RestartRule::Kept).0);
}

#[test]
fn with_rollbacks_and_reboots_among_12() {
    weather("with_rollbacks_and_reboots_among_12", 4, |seed| storm_of_rollbacks(seed, 12, RestartRule::Kept).0);
}

#[test]
fn beside_witnesses_among_4() {
    weather("beside_witnesses_among_4", 18, |seed| storm_beside_witnesses(seed, 4, Veto::Kept).0);
}

#[test]
fn beside_witnesses_among_12() {
    weather("beside_witnesses_among_12", 3, |seed| storm_beside_witnesses(seed, 12, Veto::Kept).0);
}

#[test]
fn with_listed_witnesses_among_5() {
    weather("with_listed_witnesses_among_5", 12, |seed| storm_with_listed_witnesses(seed, 5, outage(seed)).0);
}

/// Only among 3f + 1 does the list's bound exceed what two quorums bear by themselves.
#[test]
fn with_listed_witnesses_among_7() {
    weather("with_listed_witnesses_among_7", 6, |seed| storm_with_listed_witnesses(seed, 7, outage(seed)).0);
}

#[test]
fn with_listed_witnesses_among_12() {
    weather("with_listed_witnesses_among_12", 2, |seed| storm_with_listed_witnesses(seed, 12, outage(seed)).0);
}

/// The period is prime to those of the numbers and kinds of liars, and of the changes of epoch.
fn outage(seed: u64) -> Outage {
    if seed % 11 % 3 == 1 { Outage::BeyondTheBound } else { Outage::WithinTheBound }
}

#[test]
fn beside_a_stalling_liar_a_restarted_server_votes_within_5_s_of_its_clocks_correction() {
    storm_of_rollbacks(6987, 4, RestartRule::Kept);
}

/// Two disks go back and a third validator lags, all by two epochs. Only the newcomer offers a state.
#[test]
fn validators_of_an_earlier_epoch_take_the_only_state_that_is_offered() {
    storm_of_rollbacks(20630, 4, RestartRule::Kept);
}

/// Without `TROTH_SEEDS` it stops at the first fork. With that, it prints how many of those storms fork.
fn assert_forks(storm: fn(u64) -> Counts) {
    let forks = |&seed: &u64| {
        let failure = panic::catch_unwind(|| storm(seed)).err();
        failure.is_some_and(|cause| {
            cause.downcast_ref().is_some_and(|text: &String| text.contains("two headers at one height"))
        })
    };
    let (first, count) = (setting("TROTH_SEED", 0), setting("TROTH_SEEDS", 20));
    let forked = Vec::from_iter((first..first + count).filter(forks).take(setting("TROTH_SEEDS", 1) as usize));
    println!("{} storms forked: {forked:?}", forked.len());
    assert_ne!(forked, [0; 0], "these storms would not notice if the rule were gone");
}

#[test]
fn fork_4_servers_without_the_restart_rule() {
    assert_forks(|seed| storm_of_rollbacks(seed, 4, RestartRule::TakenOut).0);
}

#[test]
fn fork_12_servers_without_the_restart_rule() {
    assert_forks(|seed| storm_of_rollbacks(seed, 12, RestartRule::TakenOut).0);
}

#[test]
fn fork_4_servers_without_the_veto() {
    assert_forks(|seed| storm_beside_witnesses(seed, 4, Veto::TakenOut).0);
}

#[test]
fn fork_12_servers_without_the_veto() {
    assert_forks(|seed| storm_beside_witnesses(seed, 12, Veto::TakenOut).0);
}

#[test]
fn fork_5_servers_beyond_the_bound_if_the_listed_witnesses_lie() {
    assert_forks(|seed| storm_with_listed_witnesses(seed, 5, Outage::BeyondTheBoundAmongLiars).0);
}

#[test]
fn replay_from_their_seeds() {
    assert_eq!(storm(1, 4), storm(1, 4));
    assert_ne!(storm(1, 4), storm(2, 4));
}

#[test]
fn replay_whole_processes_from_their_seeds() {
    assert_eq!(storm_of_absences(1, 4), storm_of_absences(1, 4));
}

fn weather(test: &str, seeds_in_ci: u64, storm: fn(u64) -> Counts) {
    if let Ok(filter) = EnvFilter::try_from_default_env() {
        // Another test may have done this already.
        let _ = tracing_subscriber::fmt()
            .with_env_filter(filter)
            .with_timer(SimulatedTime::default())
            .with_test_writer()
            .try_init();
    }
    let (first, count) = (setting("TROTH_SEED", 0), setting("TROTH_SEEDS", seeds_in_ci));
    let seeds = Mutex::new(first..first + count);
    let run = |seed| {
        let replay =
            format!("TROTH_SEED={seed} TROTH_SEEDS=1 cargo test -p troth-sim --test simulation storms::{test}\n");
        panic::catch_unwind(|| storm(seed)).map_err(|_| replay).inspect_err(|replay| print!("{replay}"))
    };
    let work = || iter::from_fn(|| seeds.lock().unwrap().next()).map(run).collect::<Vec<_>>();
    let storms: Vec<_> = thread::scope(|scope| {
        let workers = [(); STORMS_AT_ONCE].map(|()| scope.spawn(work));
        workers.into_iter().flat_map(|worker| worker.join().unwrap()).collect()
    });

    let mut counts = Counts::new();
    storms.iter().flatten().flatten().for_each(|(what, count)| *counts.entry(what.clone()).or_default() += count);
    println!("{counts:#?}");
    let failures: String = storms.into_iter().filter_map(Result::err).collect();
    assert!(failures.is_empty(), "some storms broke a promise. To replay them:\n{failures}");
    if count >= 16 && test.contains("absences") {
        for what in [
            "joins",
            "drops",
            "moves",
            "crashes at a boundary",
            "ends with a validator that has missed 3 or more epochs",
        ] {
            assert!(counts.contains_key(what), "these storms had no {what}");
        }
    } else if count >= 16 && test.starts_with("beside_witnesses") {
        for what in ["rollbacks beyond the bound", "vetoes", "the witness is absent"] {
            assert!(counts.contains_key(what), "these storms had no {what}");
        }
    } else if count >= 12 && test.starts_with("with_listed_witnesses") {
        for what in ["waits that witnesses ended", "waits that went on", "outages beyond the bound"] {
            assert!(counts.contains_key(what), "these storms had no {what}");
        }
    } else if count >= 40 {
        let byzantine_nodes = Misbehaviour::ALL.map(|misbehaviour| format!("traitor: {misbehaviour:?}"));
        let others = [
            "CrashAll",
            "RollBack",
            "Wipe",
            "ClockStep",
            "stopped by the disk of its log",
            "snapshots",
            "false blocks",
            "confirmed writes",
        ]
        .map(String::from);
        for what in byzantine_nodes.into_iter().chain(others) {
            assert!(counts.get(&what) > Some(&0), "these storms had no {what}");
        }
    }
}

/// Dates the lines of one storm's log from its first. This clock advances only in storms of whole processes.
#[derive(Default)]
struct SimulatedTime(OnceLock<Instant>);

impl FormatTime for SimulatedTime {
    fn format_time(&self, line: &mut Writer) -> fmt::Result {
        write!(line, "{:.2}", self.0.get_or_init(Instant::now).elapsed().as_secs_f64())
    }
}

pub fn setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |text| text.parse().unwrap_or_else(|_| panic!("{name} must be a number")))
}

/// A disk is put right just as lying witnesses end the wait.
#[test]
fn an_answer_from_a_disk_that_has_been_put_right_since_ends_no_wait() {
    for (seed, servers) in [(7_300_330, 5), (7_300_836, 5), (7_300_704, 7)] {
        storm_with_listed_witnesses(seed, servers, outage(seed));
    }
}
