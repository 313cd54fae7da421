//! A liar's cursors pile up in its own attempt, and every leaf of its next reply is compared with each of them.

use crate::{
    costs::{ENTRIES, ID, LEDGER},
    scripted::{Response, Stage, plan},
};
use rustix::time::{ClockId, clock_gettime};
use std::{cell::Cell, time::Duration};
use troth_client::{Error, Fault, Limits};
use troth_database::Budget;
use troth_model::{ColumnId, Comparison, Condition, Cursor, Order, Request, Rows, Scan, Sort, Value, proof::NODES_MAX};
use troth_testkit::forgery::Forgery;

const SQL: &str = "SELECT count(*), sum(amount) FROM entries WHERE fund = 7";
const TIES: usize = 505;
/// One reply can show this many.
const ROWS: i64 = 25_000;

/// Every row ties with it on 505 columns that do not exist, and only then is its id compared. Each `n` gives another order.
fn slow_cursor(n: usize, id: i64) -> Cursor {
    let tie =
        |place: usize| Sort { column: ColumnId(200), descending: place < 16 && n >> place & 1 == 1, nulls_first: true };
    let order = Order((0..TIES).map(tie).chain([Sort::ascending(ID)]).collect());
    Cursor { order, position: [vec![Value::Null; TIES], vec![id.into()]].concat() }
}

/// The true rows below an id, and a cursor. It needs no key.
fn page(request: &Request, rows: i64, end: Cursor) -> Vec<u8> {
    let (mut roomy, mut asked) = (LEDGER.clone(), request.clone());
    roomy.budget = Budget { nodes: NODES_MAX, bytes: 6 << 20 };
    let scan = Scan::new(ENTRIES, Condition::Compare(ID, Comparison::Less, rows.into()));
    asked.query.scans[0] = Scan { rows: Some(Rows { order: Order(Vec::new()), limit: None }), ..scan };
    let reply = roomy.serve(&asked, LEDGER.header().time).unwrap();
    let mut reply = Forgery::read(&asked.query, LEDGER.catalogue(), &reply).unwrap();
    assert!(reply.pieces[0].head.end.replace(end).is_none(), "the rows do not fit in one reply");
    reply.encode()
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

/// Server 0 sends `cursors` small pages, and then 1 MB of rows. Returns the longest that the client spent on one reply.
fn longest_check(servers: usize, cursors: usize, padding_rows: i64) -> Duration {
    let (mut pages, longest, since) = (0, Cell::new(Duration::ZERO), Cell::new(None));
    let lap = || longest.update(|longest| longest.max(since.get().map_or(longest, |since| cpu_time() - since)));
    let stage = Stage::new(&LEDGER, 0, |server, request, _| {
        lap();
        pages += usize::from(server == 0);
        let reply = match pages {
            _ if server > 0 => LEDGER.serve(request, LEDGER.header().time).unwrap(),
            _ if pages <= cursors => page(request, padding_rows, slow_cursor(pages, -1)),
            _ if pages == cursors + 1 => page(request, ROWS, slow_cursor(pages, ROWS - 1)),
            _ => Vec::new(),
        };
        since.set(Some(cpu_time()));
        Response::after(Duration::from_millis(50), reply)
    });
    let phone = stage.phone(&LEDGER, servers, Limits { max_age: Duration::MAX, ..Limits::default() });
    let ending = stage.run(phone.select(plan(&LEDGER, SQL)));
    lap();
    println!(
        "{servers} servers, {cursors} cursors, {} KiB: {:?} for one reply",
        stage.bytes.get() >> 10,
        longest.get()
    );
    assert!(ending.is_ok() || servers == 1);
    longest.get()
}

/// Each cursor is short, but there is no end to them.
#[test]
fn a_server_that_sends_many_odd_cursors_is_dropped() {
    let pages = Cell::new(0);
    let stage = Stage::new(&LEDGER, 0, |_, request, _| {
        assert!(request.query.scans[0].size() < 160, "it has {} cursors", request.query.scans[0].after.len());
        pages.update(|pages| pages + 1);
        let order = Order(vec![Sort::ascending(ID), Sort::ascending(ColumnId(pages.get()))]);
        Response::after(Duration::from_millis(50), page(request, 0, Cursor { order, position: vec![(-1).into(); 2] }))
    });
    let phone = stage.phone(&LEDGER, 1, Limits { max_age: Duration::MAX, ..Limits::default() });
    let ending = stage.run(phone.select(plan(&LEDGER, SQL)));
    assert!(matches!(ending, Err(Error::Refused(_))));
    // Each cursor counts as three sorts, so it is the limit of 128 that ended this, and not a fault in an earlier proof.
    assert!(matches!(ending.err().unwrap().failures()[0].fault, Fault::Stalled));
    assert_eq!(pages.get(), 43);
}

/// The same reply is checked three times: first, after 14 small pages among honest servers, and after 100 with none.
#[test]
fn the_time_for_a_reply_depends_only_on_its_size_and_the_query() {
    let [first, among_honest, alone] = [longest_check(12, 0, 0), longest_check(12, 14, 400), longest_check(1, 100, 0)];
    assert!(among_honest.max(alone) < 3 * first, "{first:?} became {among_honest:?} and {alone:?}");
}
