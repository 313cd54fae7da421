//! Random schemas, data, writes and queries agree with SQLite, now and at past heights.
//!
//! A seed makes a `case`: a `schema`, its first rows, and then `write`s and `query`s. Each is written in both
//! `dialects`, and goes to a real database and to its `mirror` in SQLite. The database's answers take the phone's whole
//! path: text, plan, pieces, proofs, verifier. See journal/agreement.md.
//!
//! That finds faults in proofs and plans, but cannot see what SQL means: for that, `postgres` has a second oracle.
//!
//! `TROTH_QUERIES` sets how many queries to ask, and `TROTH_SEED` the first seed.

mod case;
mod coverage;
mod dialects;
mod dice;
mod exact;
mod expected;
mod expression;
mod from;
mod mirror;
mod postgres;
mod query;
mod schema;
mod strict;
mod values;
mod write;

use coverage::Coverage;
use std::{iter, ops::Range, panic, sync::Mutex, thread};

const QUERIES_IN_CI: u64 = 3000;
const CASES_AT_ONCE: usize = 8;

#[test]
fn answers_and_rejections_agree_with_sqlite() {
    let (first, queries) = (setting("TROTH_SEED", 0), setting("TROTH_QUERIES", QUERIES_IN_CI));
    let cases = run_cases(first..first + queries.div_ceil(case::QUERIES));

    let coverage: Coverage = cases.iter().flatten().sum();
    println!("{coverage}");
    let replay = |seed| {
        format!("TROTH_SEED={seed} TROTH_QUERIES={} cargo test -p troth-testkit --test agreement\n", case::QUERIES)
    };
    let failures: String = cases.iter().filter_map(|case| case.as_ref().err()).map(replay).collect();
    assert!(failures.is_empty(), "some cases disagree. To replay them:\n{failures}");
    if queries >= QUERIES_IN_CI {
        coverage.assert_nothing_was_missed();
    }
}

/// Each case's coverage, or its seed if it failed. They stay off rayon's threads, which a founding waits for.
fn run_cases(seeds: Range<u64>) -> Vec<Result<Coverage, u64>> {
    let seeds = Mutex::new(seeds);
    let run = |seed| panic::catch_unwind(|| case::run(seed)).map_err(|_| seed);
    let work = || iter::from_fn(|| seeds.lock().unwrap().next()).map(run).collect::<Vec<_>>();
    thread::scope(|scope| {
        let workers = [(); CASES_AT_ONCE].map(|()| scope.spawn(work));
        workers.into_iter().flat_map(|worker| worker.join().unwrap()).collect()
    })
}

fn setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |text| text.parse().unwrap_or_else(|_| panic!("{name} must be a number")))
}
