//! Random concurrent transactions, replayed in commit order into SQLite, give the same state. Every commit's reads were
//! still true, every abort had a real conflict, and every rejection broke the rule that it names.
//!
//! A seed makes a `case`, in which clients take turns at the `steps` of their transactions. The `judge` holds each read
//! and each ending to what `sqlite` makes of it. `TROTH_CASES` sets how many cases to run, and `TROTH_SEED` the first.

mod case;
mod judge;
mod sqlite;
mod steps;

use crate::setting;
use std::{collections::BTreeMap, iter, panic, sync::Mutex, thread};

const CASES_IN_CI: u64 = 64;
const CASES_AT_ONCE: usize = 8;

/// How often each thing happened. Random tests rot quietly: if all were rejected, all would agree.
type Coverage = BTreeMap<String, u64>;

const ALWAYS_COVERED: [&str; 22] = [
    "read: rows",
    "read: totals",
    "read: groups",
    "read: page",
    "read: join",
    "read: left join",
    "read: page of a join",
    "read: after its own writes",
    "read: changed by its own writes",
    "committed",
    "committed: past a write to a table that it read",
    "committed: with a read changed by its own writes",
    "aborted: by an earlier block",
    "aborted: within its block",
    "aborted: for a row that entered",
    "aborted: for a row that left",
    "aborted: for a row that it wrote",
    "rejected: a guard failed",
    "rejected: solvent",
    "rejected: in_own_fund",
    "rejected: entries_owned",
    "rejected: one_voucher",
];

#[test]
fn concurrent_transactions_agree_with_sqlite() {
    let (first, cases) = (setting("TROTH_SEED", 0), setting("TROTH_CASES", CASES_IN_CI));
    let seeds = Mutex::new(first..first + cases);
    let run = |seed| panic::catch_unwind(|| case::run(seed)).map_err(|_| seed);
    let work = || iter::from_fn(|| seeds.lock().unwrap().next()).map(run).collect::<Vec<_>>();
    let results: Vec<_> = thread::scope(|scope| {
        [(); CASES_AT_ONCE].map(|()| scope.spawn(work)).into_iter().flat_map(|worker| worker.join().unwrap()).collect()
    });

    let mut coverage = Coverage::new();
    results.iter().flatten().flatten().for_each(|(what, times)| *coverage.entry(what.clone()).or_default() += times);
    coverage.iter().for_each(|(what, times)| println!("{times:>10} {what}"));
    let failed: Vec<_> = results.iter().filter_map(|result| result.as_ref().err()).collect();
    assert!(
        failed.is_empty(),
        "{} cases failed: {failed:?}. Replay one with \
         TROTH_SEED={} TROTH_CASES=1 cargo test -p troth-testkit --test isolation random",
        failed.len(),
        failed[0]
    );
    if cases >= CASES_IN_CI {
        ALWAYS_COVERED.iter().for_each(|&what| assert!(coverage.contains_key(what), "never happened: {what}"));
    }
}
