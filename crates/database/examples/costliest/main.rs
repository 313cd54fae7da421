//! Searches for the transactions that take the most CPU time and memory for each work unit that they are charged.
//!
//!     cargo run --release -p troth-database --example costliest -- SECONDS [SEED]
//!     cargo run --release -p troth-database --example costliest -- rows=16 text=60000 filter=1 ...
//!
//! The first form searches. The second measures one case, as the first prints it.
//!
//! A case is a list of numbers that describe a schema, its rows and a hand-made transaction. The search keeps the worst
//! case of each kind of transaction by each score, and mutates those (the MAP-Elites method), so that one costly path
//! does not hide the others. It fails if a transaction takes longer than the documented bound.

mod case;
mod transaction;
mod world;

use case::{Case, Gene};
use peak_alloc::PeakAlloc;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use rustix::time::{ClockId, clock_gettime};
use std::{
    collections::BTreeMap,
    fmt,
    process::ExitCode,
    time::{Duration, Instant},
};
use troth_database::work;
use troth_model::Rules;
use world::World;

#[global_allocator]
static ALLOCATOR: PeakAlloc = PeakAlloc;

/// With its extra work for changes.
const UNITS_MAX: u64 = work::TRANSACTION_MAX + Rules::NEWEST.extra_change_work;
/// The documented bound is 500 ms for 600,000 units.
const TIME_MAX: Duration = Duration::from_millis(500 * UNITS_MAX / 600_000);
/// Building a world takes far longer than running a transaction, so each world is used for several.
const TRANSACTIONS_PER_WORLD: usize = 8;
const SCORES: [&str; 4] = ["CPU time per unit", "CPU time", "memory per unit", "memory"];

/// The search starts from the attacks that are known, and from random cases.
const KNOWN: [&str; 12] = [
    "rows=16 text=60000 filter=1 length=2",
    "rows=20000 access=2 filter=2 length=250000",
    "rows=256 text=60000 action=1 access=2 checks=4 check_pattern=100",
    "rows=600000 depth=42 action=2 batch=100",
    "rows=600000 depth=42 integers=3 indexes=3 action=2 batch=100",
    "rows=600000 key_prefix=1 depth=1950 action=2",
    "rows=60000 key_prefix=1 depth=1950 action=1 rescan=1",
    "rows=60000 key_prefix=1 leftward=1 depth=950 action=1 spread=1 rescan=1",
    "rows=600000 key_prefix=1 depth=1950 access=1",
    "rows=60000 key_prefix=1 depth=1950 access=1 spread=1",
    "rows=60000 integers=120 action=1 access=2",
    "rows=20000 tables=500 children=500",
];

#[derive(Clone, Copy, Default)]
struct Cost {
    units: u64,
    time: Duration,
    peak_bytes: usize,
}

fn main() -> ExitCode {
    // With one thread in the pool, the CPU time of the process is what a server with one core would wait.
    rayon::ThreadPoolBuilder::new().num_threads(1).build_global().expect("no pool has been made yet");
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let number = |place: usize| arguments.get(place).and_then(|text| text.parse::<u64>().ok());
    let longest = if let Some(seconds) = number(0) {
        search(Duration::from_secs(seconds), number(1).unwrap_or(0))
    } else if let Some(case) = Case::parse(&arguments.join(" "))
        && let Some(world) = World::new(&case)
    {
        let cost = measure(&world, &case, 3);
        println!("{cost}");
        cost.time
    } else {
        eprintln!("usage: costliest SECONDS [SEED], or costliest GENE=NUMBER...");
        return ExitCode::from(2);
    };
    if longest > TIME_MAX { ExitCode::FAILURE } else { ExitCode::SUCCESS }
}

/// Prints the worst cases, and returns the longest time that one took.
fn search(duration: Duration, seed: u64) -> Duration {
    let began = Instant::now();
    let mut random = StdRng::seed_from_u64(seed);
    let mut known = KNOWN.into_iter().filter_map(Case::parse);
    // By score, and then by kind of transaction.
    let mut worst = BTreeMap::<(usize, [usize; 3]), (Case, Cost)>::new();
    let mut tried = 0;
    while began.elapsed() < duration {
        let mut parent = match known.next() {
            Some(case) => case,
            None if random.random_ratio(1, 4) => Case::random(&mut random),
            None => pick(&worst, &mut random).with_other_world(&mut random),
        };
        let Some(world) = World::new(&parent) else { continue };
        let mut case = parent;
        for _ in 0..TRANSACTIONS_PER_WORLD {
            let kind = [Gene::Action, Gene::Access, Gene::Filter].map(|gene| case[gene]);
            let is_worse = |score, cost: Cost, worst: &BTreeMap<_, (Case, Cost)>| {
                worst.get(&(score, kind)).is_none_or(|(_, old)| cost.score(score) > old.score(score))
            };
            let mut cost = measure(&world, &case, 1);
            // A time that stands out is measured again, or the search would select for noise.
            if is_worse(0, cost, &worst) || is_worse(1, cost, &worst) {
                cost = measure(&world, &case, 2);
            }
            for score in 0..SCORES.len() {
                if is_worse(score, cost, &worst) {
                    worst.insert((score, kind), (case, cost));
                    parent = case;
                }
            }
            case = parent.with_other_transaction(&mut random);
            tried += 1;
        }
    }

    println!("{tried} cases");
    for (score, name) in SCORES.iter().enumerate() {
        let mut cases = Vec::from_iter(worst.iter().filter(|(key, _)| key.0 == score).map(|(_, found)| found));
        cases.sort_by(|a, b| b.1.score(score).total_cmp(&a.1.score(score)));
        println!("The most {name}:");
        cases.iter().take(3).for_each(|(case, cost)| println!("  {cost}: {case}"));
    }
    worst.values().map(|(_, cost)| cost.time).max().unwrap_or_default()
}

/// The worst, by one score, of a few kept cases. Three picks in four go by time.
fn pick(worst: &BTreeMap<(usize, [usize; 3]), (Case, Cost)>, random: &mut StdRng) -> Case {
    let score = random.random_range(0..2) + 2 * usize::from(random.random_ratio(1, 4));
    let kept = Vec::from_iter(worst.values());
    let drawn = (0..12).map(|_| kept[random.random_range(0..kept.len())]);
    drawn.max_by(|a, b| a.1.score(score).total_cmp(&b.1.score(score))).expect("some were drawn").0
}

/// Executes the case's transaction as a block of its own, hashing included, and takes the quickest of `runs`.
///
/// The transaction is grown in steps, because one that is badly undercharged could run for hours at its full size.
fn measure(world: &World, case: &Case, runs: usize) -> Cost {
    let mut cost = Cost::default();
    for shrink in [4096, 64, 8, 1] {
        let transaction = world.sign(transaction::build(world, case, shrink));
        let run = || {
            let resident = ALLOCATOR.current_usage();
            ALLOCATOR.reset_peak_usage();
            let began = cpu_time();
            let units = world.execute(&transaction);
            Cost { units, time: cpu_time() - began, peak_bytes: ALLOCATOR.peak_usage().saturating_sub(resident) }
        };
        cost = run();
        if shrink == 1 || cost.time > 2 * TIME_MAX || cost.units >= UNITS_MAX {
            return (1..runs).map(|_| run()).chain([cost]).min_by_key(|cost| cost.time).expect("there is one");
        }
    }
    cost
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("CPU time is not negative")
}

impl Cost {
    /// In the order of [`SCORES`]. A block has costs of its own, which would swamp the ratios of a tiny transaction.
    fn score(self, score: usize) -> f64 {
        let units = self.units.max(20_000) as f64;
        let nanoseconds = self.time.as_nanos() as f64;
        [nanoseconds / units, nanoseconds, self.peak_bytes as f64 / units, self.peak_bytes as f64][score]
    }
}

impl fmt::Display for Cost {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} units, {} ms ({:.0} ns a unit), ", self.units, self.time.as_millis(), self.score(0))?;
        write!(f, "{} MiB ({:.0} bytes a unit)", self.peak_bytes >> 20, self.score(2))
    }
}
