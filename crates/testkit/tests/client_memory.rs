//! The memory and the bytes that one answer takes of a client. It has a binary to itself, because it measures the whole process.

#[path = "spoilers/scripted.rs"]
#[allow(dead_code)]
mod scripted;

use peak_alloc::PeakAlloc;
use scripted::{Response, Stage, plan};
use std::{
    collections::HashMap,
    sync::{Arc, LazyLock, Mutex},
    time::Duration,
};
use troth_client::{Error, Fault, Limits, PagedQuery};
use troth_database::{Budget, StateBuilderError};
use troth_model::{TableId, Value, proof::NODES_MAX};
use troth_testkit::{
    TestChain, openhand,
    openhand::Rules,
    workload::{Ledger, Scale},
};
use troth_trie::MemoryStore;
use troth_verify::AnswerError;

#[global_allocator]
static ALLOCATOR: PeakAlloc = PeakAlloc;
static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());

/// All that a phone has.
const PHONE_MEBIBYTES: usize = 64;
/// Ends a query that may be refused for its memory.
const TOO_LARGE: &str = "-- too large";

static LEDGER: LazyLock<TestChain> = LazyLock::new(|| {
    let rows = 1_000_000;
    let ledger = Ledger::new(1, Scale::full(rows));
    let store = Arc::new(MemoryStore::default());
    TestChain::found::<StateBuilderError>(
        openhand::catalogue(Rules::Plain),
        store,
        &std::env::temp_dir(),
        2 << 30,
        |genesis| {
            ledger.funds().try_for_each(|fund| genesis.insert(TableId(3), fund.values()))?;
            (0..rows).try_for_each(|id| genesis.insert(TableId(4), ledger.entry(id).values()))
        },
    )
    .unwrap()
});

/// The most that the client holds, if each page is dropped as it comes. The replies are made in a first run and kept, so
/// that the second measures only the client. `budget` is that of each server.
fn peak_mebibytes(test_chain: &TestChain, sql: &str, servers: usize, budget: impl Fn(usize) -> Budget) -> usize {
    let mut replies = HashMap::new();
    let mut run = || {
        let before = ALLOCATOR.current_usage();
        ALLOCATOR.reset_peak_usage();
        let stage = Stage::new(test_chain, 0, |server, request, _| {
            let reply = replies.entry((budget(server).nodes, request.encode())).or_insert_with(|| {
                let mut test_chain = test_chain.clone();
                test_chain.budget = budget(server);
                test_chain.serve(request, test_chain.header().time).unwrap()
            });
            Response::after(Duration::from_millis(50), reply.clone())
        });
        let phone = stage.phone(test_chain, servers, Limits { max_age: Duration::MAX, ..Limits::default() });
        let mut reading = PagedQuery::new(plan(test_chain, sql));
        while !reading.is_complete() {
            match stage.run(phone.next_page(&mut reading)) {
                Err(Error::Answer(AnswerError::TooLarge(_))) if sql.ends_with(TOO_LARGE) => break,
                page => drop(page.unwrap()),
            }
        }
        (ALLOCATOR.peak_usage().saturating_sub(before) >> 20, stage.bytes.get() >> 10)
    };
    let [_, (peak, received)] = [run(), run()];
    println!("{servers} servers, {received} KiB received, {peak} MiB held: {sql}");
    peak
}

/// Every server is honest. Each that gives a second opinion has an attempt.
#[test]
fn second_opinions_do_not_multiply_the_memory_of_an_answer() {
    let _alone = ONE_AT_A_TIME.lock();
    let sql = "SELECT * FROM entries ORDER BY memo LIMIT 15000";
    let peaks = [1, 12].map(|servers| peak_mebibytes(&LEDGER, sql, servers, |_| Budget::DEFAULT));
    assert!(peaks[1] < PHONE_MEBIBYTES, "with 1 server and with 12: {peaks:?}");
}

/// Server 0 needs no key. It sends true rows, but as many as the verifier takes.
#[test]
fn the_largest_reply_fits_in_a_phone() {
    let _alone = ONE_AT_A_TIME.lock();
    let largest = Budget { nodes: NODES_MAX, bytes: 6 << 20 };
    let peaks = [Budget::DEFAULT, largest].map(|first| {
        let budget = |server| if server == 0 { first } else { Budget::DEFAULT };
        let peak = |rows| peak_mebibytes(&LEDGER, &format!("SELECT * FROM entries WHERE id < {rows}"), 12, budget);
        peak(30_000).max(peak(65_000))
    });
    assert!(peaks[1] < PHONE_MEBIBYTES, "among honest servers, and with one liar: {peaks:?}");
}

#[test]
fn a_page_of_empty_columns_fits_in_a_phone() {
    let _alone = ONE_AT_A_TIME.lock();
    let columns = String::from_iter((0..120).map(|n| format!(", c{n} BIGINT")));
    let test_chain = TestChain::with_rows(&format!("CREATE TABLE t (id BIGINT PRIMARY KEY{columns})"), |genesis| {
        let row = |id: i64| [vec![id.into()], vec![Value::Null; 120]].concat();
        (0..65_000).try_for_each(|id| genesis.insert(TableId(3), row(id)))
    })
    .unwrap();
    let largest = Budget { nodes: NODES_MAX, bytes: 6 << 20 };
    let peaks = [Budget::DEFAULT, largest].map(|first| {
        peak_mebibytes(&test_chain, "SELECT * FROM t", 12, |server| if server == 0 { first } else { Budget::DEFAULT })
    });
    assert!(peaks.iter().all(|&peak| peak < PHONE_MEBIBYTES), "among honest servers, and with one liar: {peaks:?}");
}

/// Each liar sends nearly the largest reply, slowly. The last address is honest, if there is an honest one.
/// It takes 9 s, which is too long once the liars have had their turns. That is a known issue.
#[test]
#[should_panic(expected = "the honest server was asked too late")]
fn unfinished_replies_do_not_add_up() {
    assert_unfinished_replies_do_not_add_up(Limits::default().timeout);
}

#[test]
fn unfinished_replies_do_not_add_up_in_twice_the_usual_timeout() {
    assert_unfinished_replies_do_not_add_up(2 * Limits::default().timeout);
}

fn assert_unfinished_replies_do_not_add_up(timeout: Duration) {
    let _alone = ONE_AT_A_TIME.lock();
    let test_chain = TestChain::new("CREATE TABLE t (id BIGINT PRIMARY KEY)");
    for (liars, servers) in [(3, 3), (11, 12), (30, 30)] {
        let stage = Stage::new(&test_chain, 0, |server, request, _| match server < liars {
            true => Response { wire_bytes: Some(8 << 20), ..Response::after(Duration::from_secs(14), Vec::new()) },
            false => {
                Response::after(Duration::from_secs(9), test_chain.serve(request, test_chain.header().time).unwrap())
            }
        });
        let phone = stage.phone(&test_chain, servers, Limits { timeout, max_age: Duration::MAX, ..Limits::default() });
        let ending = stage.run(phone.select(plan(&test_chain, "SELECT * FROM t WHERE id = 5")));
        assert_eq!(ending.is_ok(), servers > liars, "the honest server was asked too late");
        assert!(stage.peak_buffered_bytes.get() < 14 << 20, "{liars} liars: {}", stage.peak_buffered_bytes.get());
    }
}

/// Each liar holds a little less than the honest reply takes, so that the honest one is the largest when the room runs out.
/// Only hostile keys make a page of 4 MiB that cannot be made smaller. Only mirrors make eleven liars.
#[test]
fn liars_that_hold_unfinished_replies_cannot_crowd_out_an_honest_one() {
    let _alone = ONE_AT_A_TIME.lock();
    let test_chain = TestChain::new("CREATE TABLE t (id BIGINT PRIMARY KEY)");
    for (liars, honest_bytes, held_bytes) in
        [(3, 4 << 20, 3 << 20), (11, 1500 << 10, 1100 << 10), (11, 4 << 20, 3 << 20)]
    {
        for sql in ["SELECT count(*) FROM t", "SELECT * FROM t"] {
            for seed in 0..8 {
                let stage = Stage::new(&test_chain, seed, |server, request, _| {
                    let honest = test_chain.serve(request, test_chain.header().time).unwrap();
                    let honest_bytes = if liars > 3 { honest_bytes >> request.page_halvings } else { honest_bytes };
                    let (body, bytes) =
                        if server < liars { (Err(Fault::Silent), held_bytes) } else { (Ok(honest), honest_bytes) };
                    Response { takes: Duration::from_millis(500), body, wire_bytes: Some(bytes) }
                });
                let phone = stage.phone(&test_chain, liars + 1, Limits { max_age: Duration::MAX, ..Limits::default() });
                let ending = stage.run(phone.select(plan(&test_chain, sql)));
                assert!(ending.is_ok(), "{liars} liars, seed {seed}: {sql}: {}", ending.unwrap_err());
            }
        }
    }
}

/// Server 0 sends pages that are as large as the verifier takes.
#[test]
fn answers_that_fill_or_pass_the_budget_fit_in_a_phone() {
    let _alone = ONE_AT_A_TIME.lock();
    let larger = Budget { nodes: NODES_MAX, bytes: 6 << 20 };
    for sql in [
        "SELECT id % 110000, count(*) FROM entries WHERE id < 130000 GROUP BY 1",
        "SELECT * FROM entries WHERE id < 36000 ORDER BY id + 1",
        &format!("SELECT id + 1, count(*) FROM entries GROUP BY 1 {TOO_LARGE}"),
        &format!("SELECT DISTINCT id + 1 FROM entries {TOO_LARGE}"),
        &format!("SELECT count(DISTINCT id + 1) FROM entries {TOO_LARGE}"),
        &format!("SELECT id FROM entries ORDER BY id + 1 {TOO_LARGE}"),
    ] {
        let peak = peak_mebibytes(&LEDGER, sql, 12, |server| if server == 0 { larger } else { Budget::DEFAULT });
        assert!(peak < PHONE_MEBIBYTES, "{peak} MiB: {sql}");
    }
}

/// All the rows of one reply are made at once, so the client must ask for smaller pages.
#[test]
fn a_select_list_that_is_far_wider_than_its_table_fits_in_a_phone() {
    let _alone = ONE_AT_A_TIME.lock();
    let test_chain = TestChain::with_rows("CREATE TABLE t (id BIGINT PRIMARY KEY)", |genesis| {
        (0..20_000).try_for_each(|id| genesis.insert(TableId(3), [id.into()]))
    });
    let sql = format!("SELECT {} FROM t", ["id"; 200].join(", "));
    let peak = peak_mebibytes(&test_chain.unwrap(), &sql, 1, |_| Budget::DEFAULT);
    assert!(peak < PHONE_MEBIBYTES, "the page took {peak} MiB");
}

/// Each value takes 60,000 bytes, so 100 copies of one row fit, and 1,600 do not.
#[test]
fn copies_of_long_values_fit_in_a_phone_or_are_refused() {
    let _alone = ONE_AT_A_TIME.lock();
    let (test_chain, copies) = (long_values(20), |count| vec!["body"; count].join(", "));
    let sums = String::from_iter((0..400).map(|n| format!(", max(body) FILTER (WHERE id + {n} >= 0)")));
    for sql in [
        format!("SELECT {} FROM t", copies(100)),
        format!("SELECT {} FROM t {TOO_LARGE}", copies(1600)),
        format!("SELECT DISTINCT {} FROM t {TOO_LARGE}", copies(1600)),
        format!("SELECT count(*) FROM t GROUP BY id + 1, {} {TOO_LARGE}", copies(100)),
        format!("SELECT id{sums} FROM t GROUP BY id {TOO_LARGE}"),
    ] {
        let peak = peak_mebibytes(&test_chain, &sql, 4, |_| Budget::DEFAULT);
        assert!(peak < PHONE_MEBIBYTES, "{peak} MiB: {sql:.100}");
    }
}

fn long_values(rows: i64) -> TestChain {
    let test_chain = TestChain::with_rows("CREATE TABLE t (id BIGINT PRIMARY KEY, body TEXT)", |genesis| {
        (0..rows).try_for_each(|id| genesis.insert(TableId(3), [id.into(), "x".repeat(60_000).as_str().into()]))
    });
    test_chain.unwrap()
}

/// The total takes 50 MiB of proofs, and none is handed over before the last.
#[test]
fn evidence_is_spooled_or_refused_but_never_held_past_the_budget() {
    let _alone = ONE_AT_A_TIME.lock();
    let test_chain = long_values(880);
    for is_spooled in [true, false] {
        let stage = Stage::new(&test_chain, 0, |_, request, _| {
            Response::after(Duration::from_millis(50), test_chain.serve(request, test_chain.header().time).unwrap())
        });
        let phone = stage.phone(&test_chain, 1, Limits { max_age: Duration::MAX, ..Limits::default() });
        let mut reading = PagedQuery::new(plan(&test_chain, "SELECT count(*) FROM t WHERE body LIKE '%e%'"));
        reading.keep_replies(test_chain.catalogue().hash());
        if is_spooled {
            reading.spool_replies(|reply| reply.len().to_le_bytes().into());
        }
        let mut kept = Vec::new();
        let ending = stage.run(async {
            while !reading.is_complete() {
                kept.extend(phone.next_page(&mut reading).await?.replies);
            }
            Ok(())
        });
        if is_spooled {
            let lengths = kept.iter().map(|reply| usize::from_le_bytes(reply.bytes[..].try_into().unwrap()));
            assert!(ending.is_ok() && lengths.sum::<usize>() > 40 << 20);
            assert_eq!(kept.len(), reading.finish().replies as usize);
        } else {
            assert!(matches!(ending, Err(Error::Answer(AnswerError::TooMuchEvidence(_)))), "{ending:?}");
        }
    }
}
