//! Searches for the requests and peer messages that cost a server the most CPU time and memory for each byte.
//!
//!     SECONDS_TO_SEARCH=300 SEED=1 cargo test --release -p troth-server --lib cost_search::search -- --ignored --nocapture
//!
//! It keeps the worst input for each [`Target`], score and order of size, and mutates those (the MAP-Elites method). It is
//! a test, not an example, because it drives the server's private parts with no consensus running, which would add noise.

mod mutation;
mod seeds;
mod victim;

use peak_alloc::PeakAlloc;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use std::{
    collections::BTreeMap,
    fmt,
    time::{Duration, Instant},
};
use strum::VariantArray;

use victim::Victim;

#[global_allocator]
static ALLOCATOR: PeakAlloc = PeakAlloc;

/// Ratios count an input as at least this long, or the fixed cost of a connection would hide all else.
const BYTES_MIN: usize = 16 << 10;
const SCORES: [&str; 5] =
    ["CPU time", "CPU time per byte", "peak memory", "peak memory per byte", "held memory per byte"];
/// What a server may keep of an input while it waits, for each of its bytes. Small transactions come closest.
const HELD_PER_BYTE_MAX: f64 = 6.0;

/// Where an input is sent, and what it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, VariantArray)]
enum Target {
    /// Any bytes on the HTTP port.
    Http,
    /// A query that is answered at once.
    Query,
    /// A query that waits for a time reading.
    WaitingQuery,
    /// A transaction that a member has signed, which joins the mempool.
    Write,
    /// Copies of a transaction from a validator, which has no member's key: as gossip, a proposal, or a whole block.
    Gossip,
    Proposal,
    Block,
    /// Any bytes as the list of a proposed block.
    List,
}

#[derive(Clone)]
struct Input {
    target: Target,
    bytes: Vec<u8>,
    /// For the targets that take many transactions.
    copies: usize,
}

#[derive(Clone, Copy, Default)]
struct Cost {
    wire_bytes: usize,
    time: Duration,
    peak_bytes: usize,
    /// What is still allocated once the server has done all that it can for now.
    held_bytes: usize,
}

#[test]
#[ignore = "it runs for minutes"]
fn search() {
    let setting = |name, default| std::env::var(name).map_or(default, |text| text.parse().expect("a number"));
    let deadline = Instant::now() + Duration::from_secs(setting("SECONDS_TO_SEARCH", 60));
    let mut random = StdRng::seed_from_u64(setting("SEED", 0));
    let mut victim = Victim::new();
    let seeds = seeds::all();
    let mut untried = seeds.iter().cloned();
    let mut worst = BTreeMap::<(Target, usize, u32), (Input, Cost)>::new();
    // Each target gets the same time, however slow its inputs are.
    let mut spent = BTreeMap::from_iter(Target::VARIANTS.iter().map(|&target| (target, Duration::ZERO)));
    let mut tried = 0;
    while Instant::now() < deadline {
        let input = untried.next().unwrap_or_else(|| {
            let target = *spent.keys().min_by_key(|target| spent[target]).expect("there are targets");
            let kept = worst.values().map(|(input, _)| input);
            let parents = Vec::from_iter(kept.chain(&seeds).filter(|input| input.target == target));
            mutation::mutate(parents[random.random_range(0..parents.len())], &mut random)
        });
        let began = Instant::now();
        let size = (input.bytes.len() * input.copies).ilog(4);
        let is_worse = |cost: Cost, score, worst: &BTreeMap<_, (Input, Cost)>| {
            worst.get(&(input.target, score, size)).is_none_or(|(_, old)| cost.score(score) > old.score(score))
        };
        let mut cost = victim.measure(&input);
        // A cost that stands out is measured again, or the search would select for noise and for cold caches.
        if (0..SCORES.len()).any(|score| is_worse(cost, score, &worst)) {
            cost = cost.least(victim.measure(&input));
        }
        for score in 0..SCORES.len() {
            if is_worse(cost, score, &worst) {
                worst.insert((input.target, score, size), (input.clone(), cost));
            }
        }
        spent.entry(input.target).and_modify(|time| *time += began.elapsed());
        tried += 1;
    }

    println!("{tried} inputs");
    for (target, score) in
        Target::VARIANTS.iter().flat_map(|&target| (0..SCORES.len()).map(move |score| (target, score)))
    {
        let of_any_size = worst.range((target, score, 0)..(target, score + 1, 0)).map(|(_, found)| found);
        let Some((input, cost)) = of_any_size.max_by_key(|(_, cost)| (1000.0 * cost.score(score)) as u64) else {
            continue;
        };
        let start = hex::encode(&input.bytes[..input.bytes.len().min(96)]);
        println!("{target:?}, the most {}: {cost}\n    {} x {start}", SCORES[score], input.copies);
    }
    assert!(worst.values().all(|(_, cost)| cost.per_byte(cost.held_bytes) <= HELD_PER_BYTE_MAX));
}

/// Other tests in the same process would be counted too, so this one starts a process of its own.
#[test]
fn what_waits_is_held_at_about_its_size_on_the_wire() {
    if std::env::var_os("IS_ALONE").is_none() {
        let name = "cost_search::what_waits_is_held";
        let status =
            std::process::Command::new(std::env::current_exe().unwrap()).arg(name).env("IS_ALONE", "1").status();
        return assert!(status.unwrap().success());
    }
    let mut victim = Victim::new();
    for input in seeds::bombs() {
        let cost = victim.measure(&input);
        assert!(cost.wire_bytes > 200_000, "{:?}: {cost}", input.target);
        assert!(cost.per_byte(cost.held_bytes) <= HELD_PER_BYTE_MAX, "{:?}: {cost}", input.target);
    }
}

impl Cost {
    /// In the order of [`SCORES`].
    fn score(self, score: usize) -> f64 {
        let nanoseconds = self.time.as_nanos() as usize;
        let [time, peak, held] = [nanoseconds, self.peak_bytes, self.held_bytes].map(|amount| self.per_byte(amount));
        [nanoseconds as f64, time, self.peak_bytes as f64, peak, held][score]
    }

    fn per_byte(self, amount: usize) -> f64 {
        amount as f64 / self.wire_bytes.max(BYTES_MIN) as f64
    }

    fn least(self, other: Self) -> Self {
        Self {
            time: self.time.min(other.time),
            peak_bytes: self.peak_bytes.min(other.peak_bytes),
            held_bytes: self.held_bytes.min(other.held_bytes),
            ..self
        }
    }
}

impl fmt::Display for Cost {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} bytes took {:.1?} ({:.0} ns a byte), ", self.wire_bytes, self.time, self.score(1))?;
        write!(f, "peaked at {} KiB ({:.1} times), ", self.peak_bytes >> 10, self.score(3))?;
        write!(f, "and held {} KiB ({:.1} times)", self.held_bytes >> 10, self.score(4))
    }
}
