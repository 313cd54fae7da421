//! How long phones wait among bad servers, in simulated time. Run with `--nocapture` for the table in `journal/choice.md`.
//!
//! The link takes 50 ms, and connecting with TLS twice as much again. A time reading takes 90 ms. An honest server takes up to 20 ms,
//! and for one query in 200 another 100. It does that work while it waits for the reading.

use super::stage::*;
use crate::{Call, Client, Fault, Limits, Now};
use std::{sync::Arc, time::Duration};
use troth_model::Request;

const MS: Duration = Duration::from_millis(1);
const PHONES: u64 = 2_000;
const QUERIES: u32 = 20;
const GAP: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug)]
enum Kind {
    Honest,
    Silent,
    Lying,
    Refusing,
    Slow,
    Overloaded,
}

#[derive(Default)]
struct Tally {
    /// Of each phone's first query, and of all the others.
    first: Vec<Duration>,
    later: Vec<Duration>,
    /// Of the one query before which servers turn bad.
    turning: Vec<Duration>,
    first_calls: usize,
    later_calls: usize,
}

/// The servers not listed are honest. For every other phone, the listed ones turn bad only halfway through.
fn simulate(kinds: &[Kind]) -> Tally {
    let (stage, mut tally, mut random) = (Stage::new(), Tally::default(), fastrand::Rng::with_seed(1));
    let (signature_cache, (_, truth)) = (Arc::new(stage.signature_cache()), stage.honest(1));
    let limits = Limits { max_age: 2 * QUERIES * GAP, ..Limits::default() };
    for light_client in 0..PHONES {
        let (mut client, mut is_open) =
            (Client::new(signature_cache.clone(), SERVERS, limits, secret(light_client)), [false; SERVERS]);
        let bad_from = if light_client % 2 == 0 { 0 } else { QUERIES / 2 };
        for n in 0..QUERIES {
            let ran = run_from(n * GAP, &mut client, short_query(), |call: &Call, _: Now| {
                let link = if is_open[call.server] { 50 * MS } else { 150 * MS };
                let has_nonce = Request::decode(&call.body).unwrap().freshness.nonce().is_some();
                let work = (random.u32(..20) + 100 * u32::from(random.u32(..200) == 0)).max(90 * u32::from(has_nonce));
                let honest = (link + work * MS, truth.clone());
                match kinds.get(call.server).filter(|_| n >= bad_from).unwrap_or(&Kind::Honest) {
                    Kind::Honest => honest,
                    Kind::Silent => silent(),
                    Kind::Lying => forged(honest),
                    Kind::Refusing => (link, Err(Fault::refusal(429, "busy"))),
                    Kind::Slow => (honest.0 + 200 * MS, honest.1),
                    Kind::Overloaded => (honest.0 + random.u32(300..700) * MS, honest.1),
                }
            });
            ran.asked.iter().for_each(|&server| is_open[server] = false);
            is_open[ran.result.unwrap().warrant.server] = true;
            tally.turning.extend((n > 0 && n == bad_from).then_some(ran.took));
            if n > 0 {
                tally.later.push(ran.took);
                tally.later_calls += ran.asked.len();
            } else if bad_from == 0 {
                tally.first.push(ran.took);
                tally.first_calls += ran.asked.len();
            }
        }
    }
    tally.print(kinds);
    tally
}

impl Tally {
    fn print(&self, kinds: &[Kind]) {
        let figures = |waits: &[Duration], calls: usize| {
            let (p50, p99) = (percentile(waits, 50), percentile(waits, 99));
            format!("p50 {p50} ms, p99 {p99} ms, {:.2} calls", calls as f64 / waits.len() as f64)
        };
        let (first, later) = (figures(&self.first, self.first_calls), figures(&self.later, self.later_calls));
        let (kinds, turning) = (&kinds[..kinds.len().min(3)], percentile(&self.turning, 99));
        println!("{kinds:?}: first {first}; later {later}; turning p99 {turning} ms");
    }
}

fn percentile(waits: &[Duration], percent: usize) -> u128 {
    waits.to_vec().select_nth_unstable(waits.len() * percent / 100).1.as_millis()
}

#[test]
fn among_honest_servers_hardly_a_call_is_wasted() {
    let tally = simulate(&[]);
    assert!(percentile(&tally.later, 99) <= 150, "later queries wait too long");
    assert!(tally.later_calls * 100 < tally.later.len() * 103 && tally.first_calls * 100 < tally.first.len() * 103);
}

#[test]
fn three_bad_servers_cost_one_more_try() {
    use Kind::*;
    for kinds in [[Silent; 3], [Lying; 3], [Refusing; 3], [Slow; 3], [Silent, Lying, Refusing]] {
        let tally = simulate(&kinds);
        assert!(percentile(&tally.first, 99) <= 600, "new clients wait too long: {kinds:?}");
        assert!(percentile(&tally.later, 99) <= 250, "later queries wait too long: {kinds:?}");
    }
}

#[test]
fn an_overload_is_not_deepened_by_much() {
    let tally = simulate(&[Kind::Overloaded; SERVERS]);
    assert!(tally.first_calls <= 3 * tally.first.len() && tally.later_calls * 100 < tally.later.len() * 125);
}
