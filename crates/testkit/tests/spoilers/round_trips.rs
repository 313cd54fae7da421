//! How long a whole client waits for a long total, on a simulated link with a fixed latency.

use crate::network::{Network, ROUND_TRIP, ROWS, table};
use std::time::Duration;
use troth_model::Datum;

impl Network {
    /// Counts the first `rows` in a way that no summary helps with. Returns the wait and the calls.
    fn count(self, servers: usize, rows: i64) -> (Duration, u32) {
        let run = self.select(servers, &format!("SELECT count(*) FROM t WHERE id < {rows} AND text LIKE '%aa%'"));
        assert_eq!(run.rows, [[Datum::Integer(rows.into())]]);
        (run.wait, run.calls)
    }
}

/// A lone server is asked for each page once, and there is nobody to ask for a second opinion.
fn pages(rows: i64) -> u32 {
    Network::new(|_| Some(ROUND_TRIP)).count(1, rows).1
}

#[test]
fn an_honest_answer_of_n_pages_takes_n_round_trips() {
    let mut sizes = Vec::new();
    for rows in (25..200).step_by(25).chain((200..1300).step_by(50)).chain([2500, 5000, 7500, ROWS]) {
        let pages = pages(rows);
        for servers in [4, 12] {
            let (wait, calls) = Network::new(|_| Some(ROUND_TRIP)).count(servers, rows);
            println!("{pages} pages from {servers} servers: {wait:?} and {calls} calls");
            assert_eq!(wait, ROUND_TRIP * pages, "{pages} pages from {servers} servers");
            assert!(3 * calls <= 5 * pages, "{pages} pages took {calls} calls");
        }
        sizes.push(pages);
    }
    assert!(sizes.contains(&1) && sizes.iter().any(|&pages| pages >= 200), "{sizes:?}");
}

/// Each second opinion is under a newer header than the page that it runs alongside, and arrives just before it.
#[test]
fn second_opinions_do_not_overtake_the_leading_attempt() {
    let latency = |server| Some(if server == 0 { ROUND_TRIP } else { ROUND_TRIP - Duration::from_millis(1) });
    for rows in (125..700).step_by(50) {
        let (wait, _) = Network { ledger: table().into(), makes_blocks: true, ..Network::new(latency) }.count(12, rows);
        assert_eq!(wait, ROUND_TRIP * pages(rows));
    }
}

#[test]
fn second_opinions_that_take_twice_as_long_hold_nothing_up() {
    let latency = |server| Some(if server == 0 { ROUND_TRIP } else { 2 * ROUND_TRIP });
    assert_eq!(Network::new(latency).count(12, ROWS).0, ROUND_TRIP * pages(ROWS));
}

#[test]
fn a_long_answer_is_completed_although_second_opinions_never_come() {
    for latency in [|server| (server < 9).then_some(ROUND_TRIP), |server| (server == 0).then_some(ROUND_TRIP)] {
        let (wait, calls) = Network::new(latency).count(12, ROWS);
        println!("{wait:?} and {calls} calls");
    }
}

/// The first page of each is overtaken, and so is asked for again. The quick server could be a liar that means to shut them out.
#[test]
fn slow_second_opinions_are_heard_while_a_quick_server_brings_newer_headers() {
    for (servers, slowness) in [(4, 4), (4, 25), (12, 4), (12, 25)] {
        let latency = move |server| Some(if server == 0 { ROUND_TRIP } else { slowness * ROUND_TRIP });
        let network = Network { ledger: table().into(), makes_blocks: true, ..Network::new(latency) };
        let (wait, calls) = network.count(servers, 2500);
        assert!(wait < Duration::from_secs(20) && calls > pages(2500), "{wait:?} and {calls} calls");
    }
}
