//! How much longer honest answers of many shapes take from many servers than from one.

use crate::network::{Network, ONLY_CHILDREN, PAGE_WIRE_BYTES, ROUND_TRIP, ROWS, Run};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use std::{ops::RangeInclusive, time::Duration};
use troth_client::Limits;
use troth_model::{Cell, TableId};
use troth_testkit::{TestChain, hostile_keys};

const KIB: u64 = 1 << 10;
const MIB: u64 = 1 << 20;

#[derive(Clone, Debug)]
struct Shape {
    query: QueryShape,
    strict: bool,
    /// The sizes of the pages, repeated for as long as the answer lasts.
    page_bytes: Vec<u64>,
    /// One for each server.
    latencies: Vec<Duration>,
}

#[derive(Clone, Copy, Debug)]
pub enum QueryShape {
    /// Only the server that began it can go on with it.
    Total { rows: i64 },
    /// Any server can send any page.
    Export { rows: i64 },
    /// Each batch of about 25 rows scans `scanned` rows with one server, and then yields enough to become the shared state.
    Join { rows: i64, scanned: i64 },
    /// It begins like an export, and then meets rows with so many partners that their batches stay with one server.
    SkewedJoin { first: i64, last: i64 },
}

impl QueryShape {
    pub fn sql(self) -> String {
        let wide_row = ["a.text"; 40].join(", ");
        match self {
            Self::Total { rows } => format!("SELECT count(*) FROM t WHERE id < {rows} AND text LIKE '%aa%'"),
            Self::Export { rows } => format!("SELECT id FROM t WHERE id < {rows}"),
            Self::Join { rows, scanned } => format!(
                "SELECT {wide_row} FROM t a LEFT JOIN t b ON b.scattered = a.id AND b.id < {scanned} WHERE a.id < {rows}"
            ),
            Self::SkewedJoin { first, last } => {
                format!(
                    "SELECT a.text, b.text FROM t a JOIN t b ON b.parent = a.id WHERE a.id BETWEEN {first} AND {last}"
                )
            }
        }
    }
}

impl Shape {
    fn usual(query: QueryShape, servers: usize) -> Self {
        Self { query, strict: false, page_bytes: vec![PAGE_WIRE_BYTES], latencies: vec![ROUND_TRIP; servers] }
    }

    /// The slowest server takes at most `slowest`, and the fastest at least one round trip.
    fn random(seed: u64, sizes: RangeInclusive<u64>, slowest: Duration) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let query = match random.random_range(0..6) {
            0 => QueryShape::Total { rows: random.random_range(1..ROWS / 2) },
            1 => QueryShape::Export { rows: random.random_range(1..ROWS / 4) },
            2 | 3 => QueryShape::Join { rows: random.random_range(1..300), scanned: random.random_range(1..1200) },
            _ => QueryShape::SkewedJoin {
                first: random.random_range(0..ONLY_CHILDREN),
                last: ONLY_CHILDREN + random.random_range(0..400),
            },
        };
        let page_bytes = (0..random.random_range(1..8)).map(|_| random.random_range(sizes.clone())).collect();
        let latencies = (0..random.random_range(2..=30)).map(|_| random.random_range(ROUND_TRIP..=slowest));
        Self { query, page_bytes, latencies: latencies.collect(), strict: random.random() }
    }

    fn run(&self, servers: usize) -> Run {
        let Self { query, strict, page_bytes, latencies } = self.clone();
        let network = Network::new(move |server| Some(latencies[server]));
        Network { limits: Limits { strict, ..network.limits }, page_bytes, ..network }.select(servers, &query.sql())
    }

    /// How long the client waited for anything but the next page. A lone server is the baseline for the pages.
    fn extra_wait(&self) -> Duration {
        let alone = self.run(1);
        let run = self.run(self.latencies.len());
        println!("{} pages took {} calls and {:?} more: {:?}", run.pages, run.calls, run.idle, self.query);
        assert_eq!((alone.calls, alone.idle), (run.pages, Duration::ZERO), "{self:?}");
        assert!(run.rows == alone.rows, "{self:?}");
        run.idle
    }
}

#[test]
fn a_strict_query_waits_for_a_new_block_only_once() {
    for servers in [2, 4, 12, 30] {
        let shape = Shape { strict: true, ..Shape::usual(QueryShape::Total { rows: 2000 }, servers) };
        assert_eq!(shape.extra_wait(), Duration::ZERO, "{shape:?}");
    }
}

#[test]
fn a_join_does_not_wait_however_often_its_rows_are_handed_over() {
    let skewed = QueryShape::SkewedJoin { first: 0, last: ROWS };
    for query in [100, 400, 2000].map(|scanned| QueryShape::Join { rows: 200, scanned }).into_iter().chain([skewed]) {
        for servers in [2, 4, 12] {
            let shape = Shape::usual(query, servers);
            assert_eq!(shape.extra_wait(), Duration::ZERO, "{shape:?}");
        }
    }
}

/// Answers of about 80 pages, in which pages of `large` bytes come at the start, soon after it, once, or from the middle on.
fn with_large_pages(query: QueryShape, large: u64) -> impl Iterator<Item = Shape> {
    [0..100, 2..100, 10..11, 20..100].into_iter().flat_map(move |pages| {
        let page_bytes =
            Vec::from_iter((0..100).map(|page| if pages.contains(&page) { large } else { PAGE_WIRE_BYTES }));
        [2, 12, 30].map(|servers| Shape { page_bytes: page_bytes.clone(), ..Shape::usual(query, servers) })
    })
}

/// Some wait cannot be avoided. Two such pages are more than a liar may cost, so the second needs another server's word.
#[test]
fn pages_of_over_half_the_largest_reply_add_a_few_round_trips_and_never_restart_a_total() {
    for large in [4 * MIB + 1, 6 * MIB] {
        for shape in with_large_pages(QueryShape::Total { rows: 4000 }, large) {
            let most = if shape.latencies.len() <= 12 { 7 } else { 11 };
            assert!(shape.extra_wait() <= most * ROUND_TRIP, "{shape:?}");
        }
    }
}

#[test]
fn pages_of_any_size_add_no_round_trip_to_an_export() {
    for shape in with_large_pages(QueryShape::Export { rows: 4000 }, 6 * MIB) {
        assert_eq!(shape.extra_wait(), Duration::ZERO, "{shape:?}");
    }
}

/// These pages have their true sizes. They take up to 3.9 MiB, and most of that is seals.
#[test]
fn a_total_over_the_deepest_tries_that_keys_allow_does_not_wait() {
    let schema = "CREATE TABLE t (k BYTEA PRIMARY KEY, text TEXT)";
    let table = TableId(3);
    let keys =
        hostile_keys::deepest(TestChain::new(schema).catalogue().table(table).unwrap().primary_key_bytes_max() - 2);
    let copies = (0..3).flat_map(|copy| keys.iter().map(move |key| [&[key[0] + copy], &key[1..]].concat()));
    let mut test_chain = TestChain::with_rows(schema, |genesis| {
        copies.clone().try_for_each(|key| hostile_keys::add_with_history(genesis, table, &key, &[Cell::Bytes(b"aaa")]))
    })
    .unwrap();
    test_chain.idle(1);
    let network = Network { ledger: test_chain.into(), page_bytes: Vec::new(), ..Network::new(|_| Some(ROUND_TRIP)) };
    let run = network.select(12, "SELECT count(*) FROM t FOR SYSTEM_TIME ALL WHERE text LIKE '%a_a%'");
    assert!(run.pages >= 10);
    assert_eq!(run.idle, Duration::ZERO);
}

/// Set `TROTH_SEEDS` to try more.
fn assert_random_shapes_wait_at_most(most: Duration, sizes: RangeInclusive<u64>, slowest: Duration) {
    let seeds = std::env::var("TROTH_SEEDS").map_or(40, |seeds| seeds.parse().unwrap());
    let is_late = |&seed: &u64| Shape::random(seed, sizes.clone(), slowest).extra_wait() > most;
    // With seed 400, second opinions once took the room that the next page needed.
    let late = Vec::from_iter((0..seeds).chain([400]).filter(is_late));
    assert!(late.is_empty(), "these seeds waited too long: {late:?}");
}

#[test]
fn random_answers_do_not_wait_if_the_servers_are_equally_fast() {
    assert_random_shapes_wait_at_most(Duration::ZERO, 256 * KIB..=2 * MIB, ROUND_TRIP);
}

#[test]
fn random_answers_in_usual_pages_do_not_wait_if_servers_take_up_to_twice_as_long() {
    assert_random_shapes_wait_at_most(Duration::ZERO, 512 * KIB..=MIB, 2 * ROUND_TRIP);
}

/// The first second opinion is asked for only after 2 MiB, and two large pages can use up the room before a slow one comes.
#[test]
fn random_answers_in_uneven_pages_wait_less_than_a_round_trip_if_servers_take_up_to_twice_as_long() {
    assert_random_shapes_wait_at_most(ROUND_TRIP, 256 * KIB..=2 * MIB, 2 * ROUND_TRIP);
}
