//! Servers that do anything at random, while rows change: the answer is right, and it comes if one server is honest.
//!
//! `TROTH_CASES=first..last` chooses the cases.

use crate::scripted::{Response, Stage, plan};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use std::{panic::AssertUnwindSafe, time::Duration};
use troth_client::{Accepted, Error, Fault, KeptReply, Limits, PagedQuery, Warrant};
use troth_database::Budget;
use troth_model::{
    ColumnId, Cursor, Datum, Ending, Order, Reply, Request, Scan, Sort, TableId, Timestamp, Value, proof::PieceHead,
    row,
};
use troth_testkit::{TestChain, forgery::Insider};
use troth_verify::{AnswerBudget, AnswerError};

const ROWS: i64 = 120;
const BLOCKS: usize = 24;
const BLOCK_INTERVAL: Duration = Duration::from_millis(250);
const MS: Duration = Duration::from_millis(1);

/// Each with whether it fixes the order of its rows.
const QUERIES: [(&str, bool); 14] = [
    ("SELECT id, n FROM t", false),
    ("SELECT id, n FROM t WHERE parent < 9", false),
    ("SELECT id, n FROM t ORDER BY id DESC", true),
    ("SELECT id, n FROM t ORDER BY n, id LIMIT 70 OFFSET 3", true),
    ("SELECT id, n FROM t WHERE n + id > 40 ORDER BY parent, id LIMIT 50", true),
    ("SELECT count(*), sum(n) FROM t WHERE text LIKE '%aa%'", true),
    ("SELECT parent, count(*), max(n) FROM t WHERE n % 3 > 0 GROUP BY parent ORDER BY parent", true),
    ("SELECT id, sum(n) OVER () FROM t ORDER BY n DESC, id LIMIT 9", true),
    ("SELECT DISTINCT n % 7 FROM t", false),
    ("SELECT a.id, b.id, a.text, a.text, a.text, a.text, a.text, b.text FROM t a JOIN t b ON b.parent = a.id", false),
    ("SELECT a.id, b.id FROM t a LEFT JOIN t b ON b.n = a.id ORDER BY a.id, b.id", true),
    ("SELECT a.id, count(b.id) FROM t a LEFT JOIN t b ON b.parent = a.id WHERE a.id < 30 GROUP BY a.id", false),
    ("SELECT a.id, b.id, c.n FROM t a JOIN t b ON b.id = a.parent LEFT JOIN t c ON c.id = b.n", false),
    ("SELECT id, n, _until FROM t FOR SYSTEM_TIME ALL", false),
];

/// For rows of 40 KB, so that each mention of `text` takes 5 MB. These fill the client's memory, make it drop attempts, and
/// make it hand over rows that could not wait any longer.
const LARGE_QUERIES: [(&str, bool); 7] = [
    ("SELECT id, text, text, text, text, text FROM t ORDER BY n + id, id", true),
    ("SELECT id, text, text, text, text, text FROM t ORDER BY n + id, id LIMIT 90", true),
    ("SELECT id, text FROM t ORDER BY n, id", true),
    ("SELECT id % 100, max(text), min(text) FROM t GROUP BY 1", false),
    (
        "SELECT a.id, b.id, a.text, a.text, a.text, a.text, a.text, a.text, a.text, b.text FROM t a JOIN t b ON b.n = a.id",
        false,
    ),
    ("SELECT a.id, b.id, b.text FROM t a JOIN t b ON b.parent = a.id ORDER BY a.id, b.id", true),
    (TOO_LARGE, true),
];
/// Only a liar that hardly cuts it can get this answered.
const TOO_LARGE: &str =
    "SELECT id, text, text, text, text, text, text, text, text, text, text FROM t ORDER BY n + id, id";

/// The states of successive blocks, each of which changes rows all over the table.
fn chain(text_bytes: usize) -> Vec<TestChain> {
    let schema =
        "CREATE TABLE t (id BIGINT PRIMARY KEY, text TEXT, n BIGINT, parent BIGINT); CREATE INDEX ON t (parent)";
    let row = |id: i64| [id.into(), Value::Bytes(vec![b'a'; text_bytes]), (id * 79 % ROWS).into(), (id % 13).into()];
    let mut test_chain =
        TestChain::with_rows(schema, |genesis| (0..ROWS).try_for_each(|id| genesis.insert(TableId(3), row(id))))
            .unwrap();
    // An insider reads the whole table in one reply.
    test_chain.budget.bytes = 6 << 20;
    let mut block = |n: usize| {
        let sql = format!(
            "UPDATE t SET n = n + 1, parent = (parent + 1) % 13 WHERE id = {}; DELETE FROM t WHERE id = {};
             INSERT INTO t VALUES ({}, 'aa', {n}, 3)",
            n * 37 % 120,
            n * 53 % 120,
            1000 + n
        );
        assert_eq!(test_chain.write(0, &sql), Ending::Committed);
        test_chain.clone()
    };
    (0..BLOCKS).map(&mut block).collect()
}

fn any_head(random: &mut StdRng, insider: &Insider, scan: &Scan) -> PieceHead {
    let table = insider.test_chain.catalogue().table(scan.table).unwrap();
    let index = random.random_range(0..table.indexes.len());
    let order = match (&scan.rows, random.random_range(0..4)) {
        (Some(rows), 0 | 1) => rows.order.clone(),
        (_, 0..3) => {
            Order::total(table.indexes[index].key(table).unwrap().columns().map(Sort::ascending), table, scan.versions)
        }
        _ => Order(vec![Sort::descending(*[ColumnId(0), ColumnId(2), ColumnId(4)].choose(random).unwrap())]),
    };
    let mut position = order.position(&row::cells(insider.rows(scan.table).choose(random).unwrap()));
    for value in position.iter_mut() {
        if random.random_range(0..12) == 0 {
            *value = [Value::Null, (-1).into(), "".into(), i64::MAX.into()].choose(random).unwrap().clone();
        }
    }
    PieceHead { index: index as u8, end: random.random_bool(0.85).then_some(Cursor { order, position }), last: None }
}

fn case(seed: u64, queries: &[(&str, bool)], chain: &[TestChain], insiders: &[Insider]) -> Result<(), String> {
    let mut random = StdRng::seed_from_u64(seed);
    let (sql, is_ordered) = *queries.choose(&mut random).unwrap();
    let (liars, honest) = (random.random_range(0..5), *[0, 1, 1, 2, 9].choose(&mut random).unwrap());
    let honest = if liars == 0 { honest.max(1) } else { honest };
    let page_bytes = *[None, Some(300_000), Some(1_100_000), Some(3_000_000)].choose(&mut random).unwrap();
    let budget = Budget { nodes: *[80, 120, 200].choose(&mut random).unwrap(), ..Budget::DEFAULT };
    // How often a liar does something that ends its call, of 100.
    let rudeness = *[0, 5, 20, 50].choose(&mut random).unwrap();
    // No header is dated in the client's future.
    let stamped = chain[BLOCKS - 1].header().time;

    let serve = |server: usize, request: &Request, now: Duration| {
        let time = Timestamp(stamped.0 + now.as_millis() as u64);
        let newest = ((now.as_millis() / BLOCK_INTERVAL.as_millis()) as usize).min(BLOCKS - 1);
        let honestly = |request: &Request| {
            let mut test_chain = chain[newest].clone();
            test_chain.budget = budget;
            test_chain.serve(request, time).map_err(|error| Fault::refusal(400, &error.to_string()))
        };
        if server >= liars {
            return Response {
                takes: random.random_range(20..180) * MS,
                body: honestly(request),
                wire_bytes: page_bytes,
            };
        }
        let takes = *[1, 10, 60, 190, 500, 1400, 4000].choose(&mut random).unwrap() * MS;
        let body = if random.random_range(0..100) < rudeness {
            let faults = [Fault::Dropped, Fault::Silent, Fault::refusal(400, ""), Fault::refusal(503, "")];
            random.random_bool(0.4).then(Vec::new).ok_or(faults.choose(&mut random).unwrap().clone())
        } else if random.random_bool(0.3) || request.catching_up {
            honestly(request)
        } else {
            let lowest = request.floor.0.saturating_sub(chain[0].header().height.0) as usize;
            let insider = &insiders[random.random_range(lowest.min(newest)..=newest)];
            let mut attempt = |_| {
                let mut reply = insider.prove(&request.query, |scan| any_head(&mut random, insider, scan));
                reply = if random.random_bool(0.5) { insider.opened(&reply) } else { reply };
                let times = [0, 1, 2, 3].map(|server| (server, time));
                reply.reading = request.freshness.nonce().map(|nonce| insider.test_chain.reading(nonce, &times));
                Some(reply.encode()).filter(|reply| insider.test_chain.check(&request.query, reply).is_ok())
            };
            (0..4).find_map(&mut attempt).map_or_else(|| honestly(request), Ok)
        };
        let wire_bytes = *[None, None, Some(1_100_000), Some(3_900_000), Some(7_000_000)].choose(&mut random).unwrap();
        Response { takes, body, wire_bytes }
    };

    let stage = Stage::new(&chain[0], seed, serve);
    let phone = stage.phone(&chain[0], liars + honest, Limits { max_age: Duration::MAX, ..Limits::default() });
    let mut reading = PagedQuery::new(plan(&chain[0], sql));
    reading.keep_replies(chain[0].catalogue().hash());
    let (mut rows, mut replies) = (Vec::new(), Vec::new());
    let ending: Result<(), Error> = stage.run(async {
        while !reading.is_complete() {
            let page = phone.next_page(&mut reading).await?;
            rows.extend(page.rows);
            replies.extend(page.replies);
        }
        Ok(())
    });
    let about = format!("{liars} liars and {honest} honest, {budget:?}, {page_bytes:?}, {:?}: {sql}", stage.elapsed());
    match ending {
        Err(Error::Answer(AnswerError::TooLarge(_))) if sql == TOO_LARGE => return Ok(()),
        Err(error) if honest > 0 => return Err(format!("NO ANSWER: {error}; {about}")),
        Err(_) => return Ok(()),
        Ok(()) => {}
    }
    let as_of = reading.finish().as_of;
    let test_chain = chain.iter().find(|test_chain| test_chain.header().height == as_of).unwrap();
    let mut answer = test_chain.answer(sql, AnswerBudget { memory_bytes: 1 << 30, ..AnswerBudget::default() });
    while let Some(query) = answer.next_query() {
        answer.accept(test_chain.ask(query)).unwrap();
    }
    let mut truth = answer.take_rows();
    let replayed = replay(&chain[0], sql, replies);
    if replayed.as_ref() != Ok(&rows) {
        return Err(format!("SAVED REPLIES DIFFER: {:?}; {about}", replayed.map(|rows| rows.len())));
    }
    if !is_ordered {
        [&mut rows, &mut truth].into_iter().for_each(|rows| rows.sort_by_cached_key(|row| sort_key(row)));
    }
    if rows == truth { Ok(()) } else { Err(format!("WRONG: {} rows for {}; {about}", rows.len(), truth.len())) }
}

/// Long texts are all alike, and slow to print.
fn sort_key(row: &[Datum]) -> String {
    let is_short = |datum: &&Datum| !matches!(datum, Datum::Text(text) if text.len() > 100);
    format!("{:?}", Vec::from_iter(row.iter().filter(is_short)))
}

/// As `troth verify` does.
fn replay(test_chain: &TestChain, sql: &str, replies: Vec<KeptReply>) -> Result<Vec<Vec<Datum>>, String> {
    let (mut reading, mut rows) = (PagedQuery::new(plan(test_chain, sql)), Vec::new());
    for KeptReply { warrant, bytes } in replies {
        let reply = Reply::decode(&bytes).unwrap();
        let query = reading.next_query(0).map_err(|error| error.to_string())?;
        let value = troth_verify::verify(query, &warrant.header, test_chain.catalogue(), reply.proofs);
        let (value, warrant) =
            (value.map_err(|error| error.to_string())?, Warrant { server: 0, failures: Vec::new(), ..warrant });
        let accepted = Accepted {
            value,
            warrant,
            catalogue: test_chain.catalogue().clone().into(),
            proofs: Default::default(),
            wasted_bytes: 0,
            call: Default::default(),
        };
        rows.extend(reading.accept(accepted).map_err(|error| error.to_string())?.rows);
    }
    if reading.is_complete() { Ok(rows) } else { Err("a reply is missing".into()) }
}

#[test]
fn whatever_servers_do_the_answer_is_right_and_one_honest_server_is_enough() {
    run_cases("2300..2500", &QUERIES, 3000);
}

#[test]
fn whatever_servers_do_to_answers_that_reach_the_budget_of_memory() {
    run_cases("0..40", &LARGE_QUERIES, 40_000);
}

fn run_cases(seeds: &str, queries: &[(&str, bool)], text_bytes: usize) {
    let seeds = std::env::var("TROTH_CASES").unwrap_or(seeds.into());
    let (first, last) = seeds.split_once("..").unwrap();
    let chain = chain(text_bytes);
    let insiders = Vec::from_iter(chain.iter().map(Insider::new));
    let mut failures = 0;
    for seed in first.parse().unwrap()..last.parse().unwrap() {
        let ending = std::panic::catch_unwind(AssertUnwindSafe(|| case(seed, queries, &chain, &insiders)));
        if let Err(failure) = ending.unwrap_or(Err("PANIC".into())) {
            println!("seed {seed}: {failure}");
            failures += 1;
        }
    }
    assert_eq!(failures, 0);
}
