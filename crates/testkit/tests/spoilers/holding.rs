//! Ways to keep an answer from ending.

use crate::{
    costs::{ENTRIES, ID, LEDGER},
    network::{ROUND_TRIP, table},
    scripted::{Response, Stage, plan},
};
use std::{
    collections::HashMap,
    sync::{LazyLock, Mutex},
    time::Duration,
};
use troth_client::{Error, Fault, Limits};
use troth_database::Budget;
use troth_model::{Comparison, Condition, Cursor, Freshness, Order, Request, Rows, Scan, Sort, Timestamp};
use troth_testkit::{TestChain, forgery::Forgery};

const SECOND: Duration = Duration::from_secs(1);

/// A captive portal does this: the connection that is open goes on working, and every new one gets the portal's page.
#[test]
fn an_answer_ends_once_every_server_has_been_caught_lying() {
    let test_chain = table();
    for servers in [2, 12] {
        let mut is_busy_until = Duration::ZERO;
        let stage = Stage::new(&test_chain, 0, |server, request, now| {
            if server > 0 || now < is_busy_until {
                return Response::after(ROUND_TRIP * 3 / 4, b"<html>".into());
            }
            is_busy_until = now + ROUND_TRIP;
            Response::after(ROUND_TRIP, test_chain.serve(request, test_chain.header().time).unwrap())
        });
        let phone = stage.phone(&test_chain, servers, Limits { max_age: Duration::MAX, ..Limits::default() });
        let ending = stage.run(phone.select(plan(&test_chain, "SELECT count(*) FROM t WHERE text LIKE '%aa%'")));
        assert!(matches!(ending, Ok(_) | Err(Error::Refused(_))), "{ending:?}");
    }
}

/// A chain with a block every second.
pub struct Chain(Mutex<Vec<TestChain>>);

/// Other tests share the database of [`LEDGER`], and expect no new block in it.
pub static CHAIN: LazyLock<Chain> = LazyLock::new(|| Chain::new(crate::costs::ledger()));

impl Chain {
    pub fn new(first: TestChain) -> Self {
        Self(vec![first].into())
    }

    pub fn at(&self, now: Duration) -> TestChain {
        let (mut states, wanted) = (self.0.lock().unwrap(), now.as_secs() as usize);
        while states.len() <= wanted {
            let mut next = states.last().unwrap().clone();
            next.commit_at(next.header().time.after(SECOND), &[]);
            states.push(next);
        }
        states[wanted].clone()
    }
}

/// The true rows whose ids lie between the last cursor and `last_id`, wanted or not. It needs no key.
/// The query has another order, so the cursor stays with the liar.
fn unwanted_rows(test_chain: &TestChain, request: &Request, time: Timestamp, rows: i64) -> Option<Vec<u8>> {
    let first = request.query.scans[0].after.last().map_or(0, |after| after.position[0].cell().int().unwrap() + 1);
    let last = Some(first + rows - 1).filter(|last| *last < 39_000)?;
    let bound = |comparison, id: i64| Condition::Compare(ID, comparison, id.into());
    let range = Condition::And(vec![bound(Comparison::GreaterOrEqual, first), bound(Comparison::LessOrEqual, last)]);
    let mut asked = Request { page_halvings: 0, ..request.clone() };
    asked.query.scans[0] =
        Scan { rows: Some(Rows { order: Order(Vec::new()), limit: None }), ..Scan::new(ENTRIES, range) };
    let mut reply =
        Forgery::read(&asked.query, test_chain.catalogue(), &test_chain.serve(&asked, time).unwrap()).unwrap();
    reply.pieces[0].head.end = Some(Cursor { order: Order(vec![Sort::ascending(ID)]), position: vec![last.into()] });
    Some(reply.encode())
}

/// How liars spin out an answer that an honest server gives in one reply.
#[derive(Clone, Copy, Debug)]
struct Holding {
    /// They are the first servers.
    liars: usize,
    /// Each page has this many rows and takes this long. After `pages` of them the liars send the rest at once.
    rows: i64,
    takes: Duration,
    pages: usize,
}

const SLOW_PAGES: Holding = Holding { liars: 1, rows: 3000, takes: Duration::from_millis(8900), pages: 7 };
const QUICK_PAGES: Holding = Holding { liars: 1, rows: 600, takes: Duration::from_millis(1400), pages: 60 };
const LARGE_PAYMENTS: &str = "SELECT * FROM entries WHERE fund = 7 AND kind = 'payment' AND amount > 100000";

/// Returns how long the answer took, and how old the state that it shows was by then.
fn held(sql: &str, servers: usize, seed: u64, limits: Limits, holding: Holding) -> (Duration, Result<Duration, Error>) {
    let Holding { liars, rows, takes, mut pages } = holding;
    let first = CHAIN.at(Duration::ZERO);
    let mut last_page = first.clone();
    let stage = Stage::new(&first, seed, |server, request, now| {
        let (newest, time) = (CHAIN.at(now), first.header().time.after(now));
        let page = (server < liars && pages > 0).then(|| unwanted_rows(&newest, request, time, rows)).flatten();
        match (page, request.freshness) {
            (None, _) => Response::after(ROUND_TRIP, newest.serve(request, time).unwrap()),
            // A header that is too old makes the client send a nonce, whose reading then excuses the next slow page.
            (Some(_), Freshness::Known) if takes > 5 * SECOND && request.floor <= last_page.header().height => {
                let takes = (last_page.header().time.after(10 * SECOND + ROUND_TRIP)).since(time).max(ROUND_TRIP);
                Response::after(takes, unwanted_rows(&last_page, request, time, rows.min(600)).unwrap())
            }
            (Some(page), _) => {
                (pages, last_page) = (pages - 1, newest);
                Response::after(takes, page)
            }
        }
    });
    let phone = stage.phone(&first, servers, limits);
    let age = stage.run(phone.select(plan(&first, sql))).map(|selected| {
        assert_eq!(selected.rows.len(), first.select(sql).rows.len());
        stage.elapsed() - SECOND * (selected.warrant.as_of.0 - first.header().height.0) as u32
    });
    println!("{holding:?} among {servers}: after {:?}, {age:?}", stage.elapsed());
    (stage.elapsed(), age)
}

/// With `ORDER BY at` the liars' cursors stay with them. In the other two cases any server can go on from those, so the
/// first page fixes the height. Among four addresses, the honest one may be the last to be asked.
#[test]
fn liars_cannot_hold_a_small_answer_and_hand_it_over_late() {
    let limits = Limits::default();
    let medium = "SELECT * FROM entries WHERE fund = 0 AND kind = 'payment'";
    for (sql, order) in
        [LARGE_PAYMENTS, medium].map(|sql| ["ORDER BY at", "ORDER BY id", ""].map(|order| (sql, order))).concat()
    {
        for holding in [SLOW_PAGES, QUICK_PAGES, Holding { takes: SECOND / 10, rows: 400, pages: 90, liars: 1 }] {
            for (seed, (liars, servers)) in (0..).zip([(1, 12), (3, 12), (3, 4), (3, 4), (3, 4)]) {
                let holding = Holding { liars, ..holding };
                let (took, age) = held(&format!("{sql} {order}"), servers, seed, limits, holding);
                let age = age.unwrap();
                assert!(took.max(age) <= limits.max_age, "{holding:?} {order}: it took {took:?}, and was {age:?} old");
            }
        }
    }
}

/// The liars send just what honest servers would, but slowly. Each answer has 40 pages or more.
///
/// The bound on bytes needs an eighth of the pages from a second server. So if only one is honest, those are slow.
#[test]
fn liars_cannot_spin_out_an_answer_of_many_pages() {
    let mut test_chain = LEDGER.clone();
    test_chain.budget = Budget { nodes: 4000, ..Budget::DEFAULT };
    for sql in LONG_ANSWERS {
        let (rows, mut replies) = (test_chain.select(sql).rows.len(), HashMap::new());
        let mut took = |liars: usize, servers, seed, takes| {
            let stage = Stage::new(&test_chain, seed, |server, request, _| {
                let serve = || test_chain.serve(request, test_chain.header().time).unwrap();
                let reply = replies.entry(request.encode()).or_insert_with(serve).clone();
                Response::after(if server < liars { takes } else { ROUND_TRIP }, reply)
            });
            let phone = stage.phone(&test_chain, servers, Limits { max_age: Duration::MAX, ..Limits::default() });
            assert_eq!(stage.run(phone.select(plan(&test_chain, sql))).unwrap().rows.len(), rows);
            stage.elapsed()
        };
        let honestly = took(0, 1, 0, ROUND_TRIP);
        for takes in [700, 1400, 2900, 8900].map(Duration::from_millis) {
            for (seed, (liars, servers)) in (0..).zip([(1, 12), (3, 12), (3, 4)]) {
                let took = took(liars, servers, seed, takes);
                println!("{liars} of {servers} take {takes:?}: {honestly:?} became {took:?}: {sql}");
                let slow_pages = if servers > liars + 1 { 0 } else { honestly.div_duration_f32(ROUND_TRIP) as u32 / 8 };
                let most = 2 * honestly + 3 * SECOND * (liars as u32 + slow_pages);
                assert!(took <= most, "{honestly:?} became {took:?}");
            }
        }
    }
}

const LONG_ANSWERS: [&str; 4] = [
    "SELECT * FROM entries",
    "SELECT id FROM entries ORDER BY memo LIMIT 300",
    "SELECT count(*) FROM entries WHERE memo LIKE '%e%'",
    "SELECT f.name, e.id FROM funds f JOIN entries e ON e.fund = f.id",
];
const SMALL_TOTAL: &str = "SELECT count(*) FROM entries WHERE fund = 7";
const MANY_SLOW_PAGES: Holding = Holding { rows: 900, pages: 12, ..SLOW_PAGES };

/// A client cannot tell this from a long honest total on a slow link. The warrant shows the age.
#[test]
#[should_panic(expected = "the answer was held")]
fn a_liar_that_alone_is_in_reach_cannot_hold_a_small_total_unless_the_caller_bounds_its_age() {
    let (took, age) = held(SMALL_TOTAL, 1, 0, Limits::default(), MANY_SLOW_PAGES);
    assert!(took <= 3 * Limits::default().timeout, "the answer was held for {took:?}, and was then {age:?} old");
}

/// Each of three liars sends one true page of 20 rows, at its time in `pages_at`, and is silent after that. Server 3 is
/// honest, and any further ones are silent. Returns how the query ended, and when.
fn among_sparing_liars(servers: usize, seed: u64, pages_at: [u32; 3]) -> (Result<(), Error>, Duration) {
    let pages_at = pages_at.map(|tenths| tenths * SECOND / 10);
    let first = CHAIN.at(Duration::ZERO);
    let stage = Stage::new(&first, seed, |server, request, now| match pages_at.get(server) {
        Some(&at) if now < at => {
            Response::after(at - now, unwanted_rows(&first, request, first.header().time, 20).unwrap())
        }
        _ if server == 3 => Response::after(ROUND_TRIP, first.serve(request, first.header().time).unwrap()),
        _ => Response { takes: SECOND, body: Err(Fault::Silent), wire_bytes: Some(0) },
    });
    let phone =
        stage.phone(&first, servers, Limits { timeout: 12 * SECOND, max_age: Duration::MAX, ..Limits::default() });
    let ending = stage.run(phone.select(plan(&first, &format!("{LARGE_PAYMENTS} ORDER BY at LIMIT 20"))));
    (ending.map(drop), stage.elapsed())
}

/// In tenths of a second.
const PAGE_TIMES: [[u32; 3]; 6] =
    [[30, 999, 999], [999, 55, 999], [14, 28, 42], [30, 60, 90], [80, 90, 100], [119, 133, 147]];

#[test]
fn a_few_true_rows_buy_liars_no_time_beyond_the_timeout() {
    for pages_at in PAGE_TIMES {
        let (ending, took) = among_sparing_liars(3, 0, pages_at);
        assert!(matches!(ending, Err(Error::Timeout(_))) && took <= 12 * SECOND, "{pages_at:?}: {took:?}, {ending:?}");
    }
}

#[test]
fn nor_do_they_use_up_the_time_before_the_only_honest_server_is_asked() {
    for pages_at in PAGE_TIMES {
        for (servers, seed) in (0..24).flat_map(|seed| [(4, seed), (12, seed)]) {
            let (ending, took) = among_sparing_liars(servers, seed, pages_at);
            assert!(ending.is_ok(), "{pages_at:?} among {servers}, seed {seed}: {took:?}, {ending:?}");
        }
    }
}

#[test]
fn a_caller_can_bound_the_age_of_a_finished_answer() {
    for sql in [SMALL_TOTAL, LARGE_PAYMENTS] {
        for bound in [5 * SECOND, 30 * SECOND] {
            let limits = Limits { max_answer_age: Some(bound), ..Limits::default() };
            let (took, age) = held(sql, 1, 0, limits, MANY_SLOW_PAGES);
            let error = age.unwrap_err();
            assert!(took <= bound + limits.timeout, "{took:?}");
            assert!(matches!(error.failures()[0].fault, Fault::TooOld { max_age, .. } if max_age == bound), "{error}");
            assert!(held(sql, 12, 0, limits, MANY_SLOW_PAGES).1.unwrap() <= bound);
        }
    }
}

/// All are honest, and all calls share 2 Mbit/s, so that one page takes about 3 s.
fn on_a_shared_link(sql: &str, servers: usize) -> Duration {
    let stage = Stage::new(&LEDGER, 0, |_, request, _| {
        Response::after(ROUND_TRIP, LEDGER.serve(request, LEDGER.header().time).unwrap())
    });
    stage.bytes_per_second.set(Some(250_000));
    let phone = stage.phone(&LEDGER, servers, Limits { max_age: Duration::MAX, ..Limits::default() });
    let ending = stage.run(phone.select(plan(&LEDGER, sql)));
    assert!(ending.is_ok(), "after {:?}: {}", stage.elapsed(), ending.unwrap_err());
    stage.elapsed()
}

#[test]
fn calls_to_other_servers_do_not_choke_a_slow_link() {
    for sql in ["SELECT * FROM entries", "SELECT id FROM entries ORDER BY memo LIMIT 300"] {
        let [alone, among_twelve] = [1, 12].map(|servers| on_a_shared_link(sql, servers));
        println!("{alone:?} became {among_twelve:?}: {sql}");
        assert!(among_twelve < 3 * alone);
    }
}

/// All are honest, and the limits are the usual ones, so a page that takes over 10 s is too old. Each query begins with a
/// link that carries a page only just within that.
#[test]
fn what_one_server_can_answer_on_a_slow_link_twelve_can_too() {
    let first = CHAIN.at(Duration::ZERO);
    for (sql, speeds) in [
        ("SELECT * FROM entries WHERE id < 6000", &[35, 40][..]),
        ("SELECT * FROM entries", &[80, 90]),
        ("SELECT id FROM entries ORDER BY memo LIMIT 300", &[90, 130, 250, 400]),
    ] {
        for kilobytes_per_second in speeds {
            let [alone, among_twelve] = [1, 12].map(|servers| {
                let stage = Stage::new(&first, 0, |_, request, now| {
                    Response::after(SECOND / 20, CHAIN.at(now).serve(request, first.header().time.after(now)).unwrap())
                });
                stage.bytes_per_second.set(Some(kilobytes_per_second * 1000));
                let ending = stage.run(stage.phone(&first, servers, Limits::default()).select(plan(&first, sql)));
                assert!(ending.is_ok(), "{servers} at {kilobytes_per_second} KB/s: {sql}: {}", ending.unwrap_err());
                stage.elapsed()
            });
            assert!(among_twelve < alone * 5 / 2, "{alone:?} became {among_twelve:?}: {sql}");
        }
    }
}

/// The reply to a total is expected to be short, so at first it is hedged however well it is arriving.
#[test]
fn a_long_total_finishes_on_a_slow_link() {
    on_a_shared_link("SELECT count(*) FROM entries WHERE memo LIKE '%e%'", 12);
}

/// All are honest, and each call has 256 kbit/s to itself: eight times the slowest progress that keeps an answer alive.
#[test]
fn an_export_finishes_on_a_slow_link() {
    let stage = Stage::new(&LEDGER, 0, |_, request, _| {
        let reply = LEDGER.serve(request, LEDGER.header().time).unwrap();
        Response::after(ROUND_TRIP + SECOND * reply.len() as u32 / 32_000, reply)
    });
    let phone = stage.phone(&LEDGER, 12, Limits { max_age: Duration::MAX, ..Limits::default() });
    let ending = stage.run(phone.select(plan(&LEDGER, "SELECT * FROM entries WHERE id < 12000")));
    assert!(ending.is_ok(), "after {:?}: {}", stage.elapsed(), ending.unwrap_err());
}

/// All calls share the link, and the limits are the usual ones. The first three servers may never reply.
#[test]
fn long_answers_finish_on_a_shared_link_of_256_kilobits() {
    let first = CHAIN.at(Duration::ZERO);
    let totals = [500, 2000].map(|rows| format!("SELECT count(*) FROM entries WHERE id < {rows} AND memo LIKE '%e%'"));
    for sql in LONG_ANSWERS.into_iter().chain(totals.iter().map(String::as_str)) {
        let rows = first.select(sql).rows.len();
        for (seed, (silent, servers)) in (0..).zip([(0, 1), (0, 12), (3, 12), (3, 4)]) {
            let stage = Stage::new(&first, seed, |server, request, now| {
                let reply = CHAIN.at(now).serve(request, first.header().time.after(now)).unwrap();
                let takes = if server < silent { 60 * SECOND } else { SECOND / 5 };
                Response { wire_bytes: (server < silent).then_some(0), ..Response::after(takes, reply) }
            });
            stage.bytes_per_second.set(Some(32_000));
            let ending = stage.run(stage.phone(&first, servers, Limits::default()).select(plan(&first, sql)));
            let selected = ending.unwrap_or_else(|error| panic!("{silent} of {servers} are silent: {sql}: {error}"));
            println!(
                "{silent} of {servers} are silent: {:?} for {} KiB: {sql}",
                stage.elapsed(),
                stage.bytes.get() >> 10
            );
            assert_eq!(selected.rows.len(), rows);
        }
    }
}

/// Counts 40,000 rows at 256 kbit/s, among honest servers that all fall silent at `silent_from`. The limits are the usual ones.
/// Returns whether it was answered, and when it ended.
fn long_count(servers: usize, silent_from: Duration) -> (Result<(), Error>, Duration) {
    let first = CHAIN.at(Duration::ZERO);
    let stage = Stage::new(&first, 0, |_, request, now| match now < silent_from {
        true => Response::after(ROUND_TRIP, CHAIN.at(now).serve(request, first.header().time.after(now)).unwrap()),
        false => Response { takes: SECOND, body: Err(Fault::Silent), wire_bytes: Some(0) },
    });
    stage.bytes_per_second.set(Some(32_000));
    let ending = stage.run(stage.phone(&first, servers, Limits::default()).select(plan(&first, LONG_ANSWERS[2])));
    (ending.map(drop), stage.elapsed())
}

/// No server is faulty, so promise 10 wants an answer, and the check of promise 11 wants an end within
/// 5 s of the timeout. The link cannot carry the proof by then, so every client fails one of the two assertions.
#[test]
#[should_panic(expected = "it outlasted its timeout")]
fn a_long_answer_both_finishes_and_ends_by_its_timeout() {
    let (ending, took) = long_count(1, Duration::MAX);
    ending.unwrap();
    assert!(took < Limits::default().timeout + 5 * SECOND, "it outlasted its timeout, and took {took:?}");
}

/// Time that was earned back cannot be saved up. The last page may take 4 s.
#[test]
fn a_long_answer_ends_within_one_timeout_of_its_last_page() {
    for (servers, silent_from) in [1, 4, 12].into_iter().flat_map(|servers| [0, 10, 45].map(|s| (servers, s * SECOND)))
    {
        let (ending, took) = long_count(servers, silent_from);
        assert!(matches!(ending, Err(Error::Timeout(_))), "{ending:?}");
        let most = silent_from + 4 * SECOND + Limits::default().timeout;
        assert!(took <= most, "{servers} servers fell silent at {silent_from:?}, and it ended at {took:?}");
    }
}

/// The first `liars` servers fill the link with replies that never end.
fn sort_at_256_kilobits(order: &str, liars: usize, servers: usize, seed: u64) {
    let sql = &format!("SELECT * FROM entries ORDER BY {order}");
    let stage = Stage::new(&LEDGER, seed, |server, request, now| {
        assert!(now < 400 * SECOND, "honest servers keep taking the lead from each other: {sql}");
        match server < liars {
            true => Response { takes: 14 * SECOND, body: Err(Fault::Silent), wire_bytes: Some(2_000_000) },
            false => Response::after(SECOND / 10, LEDGER.serve(request, LEDGER.header().time).unwrap()),
        }
    });
    stage.bytes_per_second.set(Some(32_000));
    let phone = stage.phone(&LEDGER, servers, Limits { max_age: Duration::MAX, ..Limits::default() });
    let ending = stage.run(phone.select(plan(&LEDGER, sql)));
    let selected = ending.unwrap_or_else(|error| panic!("{servers} servers, after {:?}: {error}", stage.elapsed()));
    assert!(selected.rows == LEDGER.select(sql).rows);
}

/// No index has these orders, and the rows do not fit in one round. So later rounds pass over rows that have been seen,
/// and some honest pages are large and get nowhere.
#[test]
fn sorts_of_several_rounds_finish_on_a_slow_link() {
    for (order, liars, servers) in [("at", 0, 1), ("at", 0, 12), ("kind, id", 0, 12), ("kind, id", 3, 12)] {
        sort_at_256_kilobits(order, liars, servers, 1);
    }
}

/// A reply to a request for a small page is never cut off, since an honest one may be large too.
#[test]
fn three_liars_that_fill_a_slow_link_cannot_crowd_out_the_only_honest_server() {
    sort_at_256_kilobits("kind, id", 3, 4, 4);
}

/// Server 3 alone is honest and in reach. Servers 0 to 2 fill the link, but for the calls on which `tell_truth` says otherwise.
/// That is given the number of the call to the liar, from 1. The limits are the usual ones.
///
/// Honest servers alone take 37 s. Each caller's `seconds_max` is about a fifth over its own slowest run.
fn export_among_liars_at_256_kilobits(servers: usize, seconds_max: u32, tell_truth: fn(u32) -> bool) {
    let (first, sql) = (CHAIN.at(Duration::ZERO), "SELECT * FROM entries WHERE id < 20000");
    let rows = first.select(sql).rows;
    for seed in 0..4 {
        let mut calls = [0; 12];
        let stage = Stage::new(&first, seed, |server, request, now| {
            calls[server] += 1;
            if server == 3 || server < 3 && tell_truth(calls[server]) {
                return Response::after(
                    SECOND / 10,
                    CHAIN.at(now).serve(request, first.header().time.after(now)).unwrap(),
                );
            }
            let wire_bytes = Some(if server < 3 { 2_000_000 } else { 0 });
            Response { takes: 14 * SECOND, body: Err(Fault::Silent), wire_bytes }
        });
        stage.bytes_per_second.set(Some(32_000));
        let ending = stage.run(stage.phone(&first, servers, Limits::default()).select(plan(&first, sql)));
        let selected = ending.unwrap_or_else(|error| panic!("seed {seed}, after {:?}: {error}", stage.elapsed()));
        assert!(selected.rows == rows);
        assert!(stage.elapsed() < seconds_max * SECOND, "seed {seed} among {servers}: {:?}", stage.elapsed());
    }
}

#[test]
fn nor_can_they_while_eight_further_servers_are_out_of_reach() {
    export_among_liars_at_256_kilobits(12, 110, |_| false);
}

#[test]
fn nor_can_they_by_sending_true_pages_in_between() {
    for (servers, once_s, alternately_s) in [(4, 100, 160), (12, 125, 240)] {
        export_among_liars_at_256_kilobits(servers, once_s, |call| call == 1);
        export_among_liars_at_256_kilobits(servers, alternately_s, |call| call % 2 == 0);
    }
}

/// As above, among twelve. But the liars send the smallest true page, after the time that `delay` gives for that moment.
fn export_among_liars_with_tiny_pages(seeds: u64, delay: fn(Duration) -> Duration) {
    let (first, sql) = (CHAIN.at(Duration::ZERO), "SELECT * FROM entries WHERE id < 20000");
    let rows = first.select(sql).rows;
    for seed in 0..seeds {
        let stage = Stage::new(&first, seed, |server, request, now| {
            let serve = |request: &Request| CHAIN.at(now).serve(request, first.header().time.after(now)).unwrap();
            let tiny = Request { page_halvings: Request::PAGE_HALVINGS_MAX, ..request.clone() };
            match server {
                0..3 => Response::after(delay(now), serve(&tiny)),
                3 => Response::after(SECOND / 10, serve(request)),
                _ => Response { takes: 14 * SECOND, body: Err(Fault::Silent), wire_bytes: Some(0) },
            }
        });
        stage.bytes_per_second.set(Some(32_000));
        let ending = stage.run(stage.phone(&first, 12, Limits::default()).select(plan(&first, sql)));
        let selected = ending.unwrap_or_else(|error| panic!("seed {seed}, after {:?}: {error}", stage.elapsed()));
        // The slowest run takes 117 s.
        assert!(selected.rows == rows && stage.elapsed() < 140 * SECOND, "seed {seed}: {:?}", stage.elapsed());
    }
}

/// Quick pages make the client ask for larger ones, so the honest server's is cut off. That must not cost it the lead.
#[test]
fn nor_can_they_by_making_the_honest_servers_page_too_large() {
    export_among_liars_with_tiny_pages(12, |_| SECOND);
}

/// Until a page has been cut off, nothing tells the client that its link is slow, so it asks for full pages.
#[test]
fn nor_can_they_before_the_client_knows_that_its_link_is_slow() {
    export_among_liars_with_tiny_pages(100, |now| if now.as_secs() / 15 % 2 == 1 { 3 * SECOND } else { SECOND / 100 });
}
