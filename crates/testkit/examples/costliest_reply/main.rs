//! Searches for the replies that cost a client the most CPU time and memory for each of their bytes.
//!
//!     cargo run --release -p troth-testkit --example costliest_reply -- SECONDS [SEED]
//!     cargo run --release -p troth-testkit --example costliest_reply -- rows=20000 columns=120 query=1 ...
//!
//! The first form searches. The second measures one case, as the first prints it.
//!
//! A case is a list of numbers that describe a table, its rows, a query and a reply, which may be true or forged. What is
//! measured is all that a client does with the reply: checking it and, if it is true, evaluating the query on it. The
//! search keeps the worst case of each kind of reply by each score, and mutates those, so that one costly path does not
//! hide the others. It fails if a reply takes longer for each byte than `NANOSECONDS_PER_BYTE_MAX`.

mod case;
mod reply;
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
use troth_testkit::{TestChain, forgery::Insider};
use troth_verify::AnswerBudget;

#[global_allocator]
static ALLOCATOR: PeakAlloc = PeakAlloc;

/// The worst that has been found comes to under half of this in a debug build.
const NANOSECONDS_PER_BYTE_MAX: f64 = 10_000.0;
/// Ratios count a reply as at least this long, or the fixed costs would hide all else.
const BYTES_MIN: usize = 16 << 10;
/// Building a table takes far longer than checking a reply, so each table is used for several.
const REPLIES_PER_TABLE: usize = 12;
const SCORES: [&str; 4] = ["CPU time per byte", "CPU time", "memory per byte", "memory"];

/// The search starts from the attacks that are known, and from random cases.
const KNOWN: [&str; 6] = [
    "rows=100 reply=3 empty=1 leaves=15000 sealed=1 top=1 shape=1",
    "rows=100 key=1 reply=2 empty=1 leaves=60000 first_bound=60000 shape=1",
    "rows=100 query=4 reply=2 leaves=100 leaf_text=60000",
    "rows=30000 columns=120 reply=1",
    "rows=30000 reply=1 sorts=400",
    "rows=3000 query=6 reply=1",
];

#[derive(Clone, Copy)]
struct Cost {
    reply_bytes: usize,
    time: Duration,
    peak_bytes: usize,
    is_accepted: bool,
}

fn main() -> ExitCode {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let number = |place: usize| arguments.get(place).and_then(|text| text.parse::<u64>().ok());
    let worst = if let Some(seconds) = number(0) {
        search(Duration::from_secs(seconds), number(1).unwrap_or(0))
    } else if let Some(case) = Case::parse(&arguments.join(" ")) {
        let test_chain = world::database(&case);
        let cost = measure(&Insider::new(&test_chain), &case, 3);
        cost.iter().for_each(|cost| println!("{cost}"));
        cost.map_or(0.0, |cost| cost.scores()[0])
    } else {
        eprintln!("usage: costliest_reply SECONDS [SEED], or costliest_reply GENE=NUMBER...");
        return ExitCode::from(2);
    };
    if worst > NANOSECONDS_PER_BYTE_MAX { ExitCode::FAILURE } else { ExitCode::SUCCESS }
}

/// Returns the most nanoseconds for each byte.
fn search(time: Duration, seed: u64) -> f64 {
    let began = Instant::now();
    let mut random = StdRng::seed_from_u64(seed);
    let mut worst = BTreeMap::<(usize, usize), (Case, Cost)>::new();
    let mut known = KNOWN.iter().map(|text| Case::parse(text).expect("it names genes"));
    let mut tried = 0;
    while began.elapsed() < time {
        let mut case = known.next().unwrap_or_else(|| match worst.values().nth(random.random_range(0..=worst.len())) {
            Some((parent, _)) => parent.mutated(&Gene::ALL, &mut random),
            None => Case::random(&mut random),
        });
        let test_chain = world::database(&case);
        let insider = Insider::new(&test_chain);
        for _ in 0..REPLIES_PER_TABLE {
            let is_record = |cost: &Cost, score: usize, worst: &BTreeMap<_, (Case, Cost)>| {
                let record = worst.get(&(case[Gene::Reply], score));
                record.is_none_or(|(_, record)| cost.scores()[score] > record.scores()[score])
            };
            // A record is measured again, since a busy machine can only make it look slower.
            let cost = measure(&insider, &case, 1).filter(|cost| (0..SCORES.len()).any(|n| is_record(cost, n, &worst)));
            if let Some(cost) = cost.and_then(|_| measure(&insider, &case, 2)) {
                for score in 0..SCORES.len() {
                    if is_record(&cost, score, &worst) {
                        worst.insert((case[Gene::Reply], score), (case.clone(), cost));
                    }
                }
            }
            tried += 1;
            case = case.mutated(Gene::OF_REPLY, &mut random);
        }
    }
    println!("{tried} cases");
    for ((kind, score), (case, cost)) in &worst {
        println!("{}, most {}: {cost}\n    {case}", reply::KINDS[*kind], SCORES[*score]);
    }
    worst.values().map(|(_, cost)| cost.scores()[0]).fold(0.0, f64::max)
}

/// The quickest of `runs`. `None` if the case makes no reply.
fn measure(insider: &Insider, case: &Case, runs: usize) -> Option<Cost> {
    let test_chain: &TestChain = insider.test_chain;
    let blank = test_chain.answer(world::QUERIES[case[Gene::Query]], AnswerBudget::default());
    let query = blank.next_query()?;
    let reply = reply::make(insider, query, case)?;
    let run = |_| {
        let mut answer = blank.clone();
        ALLOCATOR.reset_peak_usage();
        let bytes_before = ALLOCATOR.current_usage();
        let time_before = cpu_time();
        let is_accepted = test_chain.check(query, &reply).map(|findings| answer.accept(findings)).is_ok();
        drop(answer.take_rows());
        let time = cpu_time() - time_before;
        Cost { reply_bytes: reply.len(), time, peak_bytes: ALLOCATOR.peak_usage() - bytes_before, is_accepted }
    };
    (0..runs).map(run).min_by_key(|cost| cost.time)
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("it is not negative")
}

impl Cost {
    /// In the order of [`SCORES`].
    fn scores(&self) -> [f64; 4] {
        let bytes = self.reply_bytes.max(BYTES_MIN) as f64;
        let nanoseconds = self.time.as_nanos() as f64;
        [nanoseconds / bytes, nanoseconds, self.peak_bytes as f64 / bytes, self.peak_bytes as f64]
    }
}

impl fmt::Display for Cost {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let [time_per_byte, _, memory_per_byte, _] = self.scores();
        let verdict = if self.is_accepted { "accepted" } else { "refused" };
        write!(f, "{} bytes, {verdict} in {:.1?} ({time_per_byte:.0} ns a byte)", self.reply_bytes, self.time)?;
        write!(f, " and {} KB ({memory_per_byte:.0} a byte)", self.peak_bytes / 1000)
    }
}
