//! What such servers can cost a client in bytes and in time, on Openhand's ledger and with simulated clocks.

use std::{
    sync::{Arc, LazyLock},
    time::Duration,
};
use troth_client::{Error, Fault, Limits, PagedQuery};
use troth_database::{Budget, StateBuilderError};
use troth_model::{
    ColumnId, Comparison, Condition, Cursor, Datum, Order, Reply, Request, Scan, Sort, TableId, Timestamp, Value,
};
use troth_sql::Command;
use troth_testkit::{
    TestChain, TestClient,
    forgery::Forgery,
    openhand,
    openhand::Rules,
    workload::{Ledger, Scale},
};
use troth_trie::MemoryStore;
use troth_verify::{AnswerError, Handover};

const TURN: Duration = Duration::from_millis(1500);
pub const ENTRIES: TableId = TableId(4);
pub const ID: ColumnId = ColumnId(2);
const PARTY: ColumnId = ColumnId(8);

/// The app's page of a fund and its list of funds, a total of everything, and a statement with and without a limit.
const SMALL_ANSWERS: [&str; 5] = [
    "SELECT f.id, f.charity, f.name, month(at), kind, count(*), sum(amount) FROM funds f
     LEFT JOIN entries e ON e.fund = f.id WHERE f.id = 0 GROUP BY f.id, f.charity, f.name, month(at), kind",
    "SELECT fund, kind, count(*), sum(amount) FROM entries
     WHERE fund IN (0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19) GROUP BY fund, kind",
    "SELECT kind, count(*), sum(amount) FROM entries GROUP BY kind",
    "SELECT id, amount FROM entries WHERE fund = 0 ORDER BY at DESC LIMIT 20",
    "SELECT id, amount FROM entries WHERE fund = 30",
];
/// No summary helps with it, so it takes every row.
const LONG_TOTAL: &str = "SELECT count(*) FROM entries WHERE memo LIKE '%e%'";
const EXPORT: &str = "SELECT id FROM entries WHERE id < 30000";

/// Set `TROTH_ROWS` to see that the costs do not grow with the table.
pub static LEDGER: LazyLock<TestChain> = LazyLock::new(ledger);

pub fn ledger() -> TestChain {
    let rows = std::env::var("TROTH_ROWS").map_or(40_000, |rows| rows.parse().unwrap());
    let ledger = Ledger::new(1, Scale::full(rows));
    let store = Arc::new(MemoryStore::default());
    TestChain::found::<StateBuilderError>(
        openhand::catalogue(Rules::Plain),
        store,
        &std::env::temp_dir(),
        2 << 30,
        |genesis| {
            ledger.funds().try_for_each(|fund| genesis.insert(TableId(3), fund.values()))?;
            (0..rows).try_for_each(|id| genesis.insert(ENTRIES, ledger.entry(id).values()))
        },
    )
    .unwrap()
}

/// What the client received on the way to an answer.
#[derive(Debug, Default)]
struct Traffic {
    /// The server and the size of each reply.
    replies: Vec<(usize, usize)>,
    took: Duration,
}

impl Traffic {
    fn bytes(&self, from: impl Fn(usize) -> bool) -> usize {
        self.replies.iter().filter(|(server, _)| from(*server)).map(|(_, bytes)| bytes).sum()
    }
}

/// Asks server 0 first. With `TROTH_TWIN` set, the wasm client must make the same calls.
fn select(
    sql: &str,
    servers: usize,
    serve: impl FnMut(usize, &Request, Timestamp) -> Vec<u8>,
) -> (Result<Vec<Vec<Datum>>, Error>, Traffic) {
    select_within(Limits::default().max_proof_bytes, sql, servers, serve)
}

fn select_within(
    max_proof_bytes: u64,
    sql: &str,
    servers: usize,
    mut serve: impl FnMut(usize, &Request, Timestamp) -> Vec<u8>,
) -> (Result<Vec<Vec<Datum>>, Error>, Traffic) {
    // The clocks move with each call, and these tests make no blocks.
    let mut phone =
        TestClient::new(&LEDGER, servers, Limits { max_age: Duration::MAX, max_proof_bytes, ..Limits::default() });
    let mut traffic = Traffic::default();
    phone.prefer(0);
    let rows = phone.select(sql, |server, request, time| {
        let reply = serve(server, request, time);
        traffic.replies.push((server, reply.len()));
        reply
    });
    (rows, Traffic { took: phone.now.steady, ..traffic })
}

fn honest(request: &Request, time: Timestamp) -> Vec<u8> {
    LEDGER.serve(request, time).unwrap()
}

fn honestly(sql: &str) -> (Vec<Vec<Datum>>, Traffic) {
    let (rows, traffic) = select(sql, 12, |_, request, time| honest(request, time));
    (rows.unwrap(), traffic)
}

/// A true reply whose piece of `entries` is empty, and ends at `end`, which lies before every row. It needs no key.
fn empty_page(request: &Request, time: Timestamp, end: Cursor) -> Vec<u8> {
    let mut asked = request.clone();
    let place = asked.query.scans.iter().position(|scan| scan.table == ENTRIES).unwrap();
    asked.query.scans[place] = Scan::new(ENTRIES, Condition::equal(end.order.0[0].column, end.position[0].clone()));
    let mut reply = Forgery::read(&asked.query, LEDGER.catalogue(), &honest(&asked, time)).unwrap();
    reply.pieces[place].head.end = Some(end);
    reply.encode()
}

fn cursor(column: ColumnId, position: i64) -> Cursor {
    Cursor { order: Order(vec![Sort::ascending(column)]), position: vec![position.into()] }
}

/// A page that gets nowhere, but looks full: it carries the rows of an honest page of the whole table.
fn padded_page(request: &Request, time: Timestamp, end: Cursor) -> Vec<u8> {
    let mut asked = request.clone();
    let place = asked.query.scans.iter().position(|scan| scan.table == ENTRIES).unwrap();
    asked.query.scans[place] =
        LEDGER.answer("SELECT * FROM entries", Default::default()).next_query().unwrap().scans[0].clone();
    let mut reply = Forgery::read(&asked.query, LEDGER.catalogue(), &honest(&asked, time)).unwrap();
    reply.pieces[place].head.end = Some(end);
    reply.encode()
}

/// Each is further on than the last, and before every row.
fn creeping_cursors() -> impl FnMut() -> Cursor {
    let mut position = -1_000_000_000;
    move || {
        position += 1;
        cursor(ID, position)
    }
}

#[test]
fn one_true_empty_page_does_not_make_an_answer_dear() {
    for sql in SMALL_ANSWERS {
        let (truth, usual) = honestly(sql);
        assert_eq!(usual.replies.len(), 1);
        for column in [PARTY, ID] {
            let mut lie = Some(cursor(column, -1));
            let (rows, traffic) = select(sql, 12, |server, request, time| match lie.take_if(|_| server == 0) {
                Some(end) => empty_page(request, time, end),
                None => honest(request, time),
            });
            println!("{:?} became {:?}", usual.replies, traffic.replies);
            assert_eq!((rows.unwrap(), traffic.replies.len()), (truth.clone(), 2));
            assert!(traffic.bytes(|_| true) < 3 * usual.bytes(|_| true), "{sql}: {traffic:?}");
        }
    }
}

#[test]
fn each_liar_costs_at_most_one_largest_reply_and_a_multiple_of_the_honest_bytes() {
    for (sql, liars) in [(SMALL_ANSWERS[1], 1), (SMALL_ANSWERS[0], 3), (LONG_TOTAL, 1), (EXPORT, 1)] {
        let (truth, usual) = honestly(sql);
        let mut next_cursor = creeping_cursors();
        let (rows, traffic) = select(sql, 12, |server, request, time| match server < liars {
            true => padded_page(request, time, next_cursor()),
            false => honest(request, time),
        });
        let honest_bytes = usual.bytes(|_| true);
        println!("{honest_bytes} bytes became {} with {liars} liars", traffic.bytes(|_| true));
        assert_eq!(rows.unwrap(), truth);
        assert!(traffic.bytes(|_| true) <= honest_bytes + liars * (Reply::BYTES_MAX + 16 * honest_bytes), "{sql}");
        assert!(traffic.bytes(|server| server >= liars) <= 2 * honest_bytes, "{sql}: {traffic:?}");
    }
}

#[test]
fn liars_that_overrun_a_small_budget_cannot_have_an_answer_refused_that_fits_it() {
    let (truth, usual) = honestly(LONG_TOTAL);
    let mut next_cursor = creeping_cursors();
    let (budget, liars) = (usual.bytes(|_| true) as u64 * 4 / 3, LEDGER.network.founding.committee.faults());
    let (rows, _) = select_within(budget, LONG_TOTAL, 12, |server, request, time| match server < liars {
        true => padded_page(request, time, next_cursor()),
        false => honest(request, time),
    });
    assert_eq!(rows.unwrap(), truth);
}

#[test]
fn a_total_is_refused_past_the_callers_budget_and_an_export_is_not() {
    let within = |sql| select_within(100_000, sql, 12, |_, request, time| honest(request, time));
    let (refusal, traffic) = within(LONG_TOTAL);
    assert!(matches!(refusal, Err(Error::Answer(AnswerError::TooCostly(100_000)))), "{refusal:?}");
    assert!(traffic.replies.len() <= 12, "{traffic:?}");
    assert_eq!(within(EXPORT).0.unwrap(), honestly(EXPORT).0);
}

/// An order that is as long as can be, and new each time. A few of them make a request too large to answer.
fn entangling_page(request: &Request, time: Timestamp, n: usize) -> Vec<u8> {
    let sorts = 400 + n % 80;
    let position = [vec![Value::Int(n as i64 - 1_000_000)], vec![Value::Int(0); sorts - 1]].concat();
    padded_page(request, time, Cursor { order: Order(vec![Sort::ascending(ID); sorts]), position })
}

/// Mirrors are not among the f faulty servers, so there may be any number of them.
#[test]
fn no_number_of_lying_mirrors_can_have_an_answer_refused() {
    for (sql, liars) in [(EXPORT, 3), (EXPORT, 8), (SMALL_ANSWERS[2], 8)] {
        let mut pages = 0;
        let (rows, traffic) = select(sql, liars + 1, |server, request, time| {
            pages += 1;
            if server < liars { entangling_page(request, time, pages) } else { honest(request, time) }
        });
        assert_eq!(rows.unwrap(), honestly(sql).0, "{traffic:?}");
    }
    let mut next_cursor = creeping_cursors();
    let (rows, _) = select(SMALL_ANSWERS[2], 501, |server, request, time| match server {
        500 => honest(request, time),
        _ => empty_page(request, time, next_cursor()),
    });
    assert_eq!(rows.unwrap(), honestly(SMALL_ANSWERS[2]).0);
}

#[test]
fn honest_answers_take_as_many_replies_from_twelve_servers_as_from_one() {
    for sql in
        [LONG_TOTAL, EXPORT, "SELECT id FROM entries ORDER BY memo LIMIT 5", "SELECT * FROM entries WHERE fund >= 1"]
    {
        let (_, alone) = select(sql, 1, |_, request, time| honest(request, time));
        assert!(alone.replies.len() > 1, "{sql} takes only one page");
        assert_eq!(honestly(sql).1.replies.len(), alone.replies.len(), "{sql}");
    }
}

/// This holds if an index suits the export's order, or it asks for none. Otherwise it goes back to its last final row.
#[test]
fn an_export_goes_on_from_where_it_was_when_servers_die() {
    let mut small_pages = LEDGER.clone();
    small_pages.budget = Budget { nodes: 4000, ..Budget::DEFAULT };
    for sql in [EXPORT, "SELECT id FROM entries WHERE fund < 99", "SELECT id FROM entries ORDER BY id DESC"] {
        let (truth, alone) = select(sql, 1, |_, request, time| small_pages.serve(request, time).unwrap());
        assert!(alone.replies.len() > 1, "{sql} takes only one page");
        // Each server sends one page, and after that only noise.
        let mut has_sent = vec![false; alone.replies.len()];
        let (rows, traffic) = select(sql, has_sent.len(), |server, request, time| {
            let is_dead = std::mem::replace(&mut has_sent[server], true);
            if is_dead { Vec::new() } else { small_pages.serve(request, time).unwrap() }
        });
        assert_eq!(rows.ok(), truth.ok(), "{sql}: {alone:?} became {traffic:?}");
    }
}

#[test]
fn pages_that_get_nowhere_end_in_a_timeout_whether_empty_or_padded() {
    let timeout = Limits::default().timeout;
    let mut next_cursor = creeping_cursors();
    let (ending, traffic) = select(SMALL_ANSWERS[2], 1, |_, request, time| empty_page(request, time, next_cursor()));
    assert!(matches!(&ending, Err(Error::Timeout(failures)) if failures.0[0].fault == Fault::Stalled), "{ending:?}");
    // The first page and two turns are free.
    assert!(traffic.took <= timeout + 2 * TURN + 2 * TestClient::ROUND_TRIP, "{:?}", traffic.took);

    let timeout = Duration::from_secs(1);
    let mut phone = TestClient::new(&LEDGER, 1, Limits { timeout, max_age: Duration::MAX, ..Limits::default() });
    let ending = phone.select(EXPORT, |_, request, time| padded_page(request, time, next_cursor()));
    assert!(matches!(ending, Err(Error::Timeout(_))), "{ending:?}");
    assert!(phone.now.steady <= timeout * 5 / 4 + 2 * TestClient::ROUND_TRIP, "{:?}", phone.now.steady);
}

#[test]
fn an_honest_answer_may_take_many_times_the_timeout() {
    let mut small_pages = LEDGER.clone();
    small_pages.budget = Budget { nodes: 1000, ..Budget::DEFAULT };
    let timeout = 2 * TestClient::ROUND_TRIP;
    for sql in [EXPORT, LONG_TOTAL] {
        let mut phone = TestClient::new(&LEDGER, 1, Limits { timeout, max_age: Duration::MAX, ..Limits::default() });
        let rows = phone.select(sql, |_, request, time| small_pages.serve(request, time).unwrap());
        assert_eq!(rows.unwrap(), honestly(sql).0);
        assert!(phone.now.steady > 10 * timeout, "{sql} was too quick to show anything");
    }
}

/// No index has `country`, so each batch of funds costs a scan of all entries.
#[test]
fn a_liar_cannot_leave_a_small_batch_of_a_join_to_the_others() {
    let sql = "SELECT f.id, e.id FROM funds f LEFT JOIN entries e ON e.country = f.id AND e.memo LIKE '%zzz%'";
    let mut answer = LEDGER.answer(sql, Default::default());
    let query = answer.next_query().unwrap().clone();
    let cut_after = |last_fund: i64| {
        let mut asked = query.clone();
        asked.scans[0].condition = Condition::Compare(ID, Comparison::LessOrEqual, last_fund.into());
        let mut reply = Forgery::read(&asked, LEDGER.catalogue(), &LEDGER.reply(&asked).unwrap()).unwrap();
        reply.pieces[0].head.end = Some(cursor(ID, last_fund));
        reply.pieces[1].head.end = Some(cursor(ID, -1));
        LEDGER.check(&query, &reply.encode()).unwrap()
    };
    let mut whole = answer.clone();
    whole.accept(LEDGER.ask(&query)).unwrap();
    assert!(whole.next_query().is_some(), "the scan of entries takes several pages");
    assert_eq!(whole.handover(LEDGER.catalogue()), Handover::Harmless);
    answer.accept(cut_after(1)).unwrap();
    assert_eq!(answer.handover(LEDGER.catalogue()), Handover::Costly);
}

#[test]
fn padding_cannot_spend_the_budget_that_honest_servers_need() {
    let sql = "SELECT id FROM entries WHERE amount > id + 1000000000";
    let Ok(Command::Select(plan)) = troth_sql::parse(sql, &[], LEDGER.catalogue()) else { panic!("it is a query") };
    let mut reading = PagedQuery::new(plan);
    let mut phone = TestClient::new(&LEDGER, 1, Limits { max_age: Duration::MAX, ..Limits::default() });
    let mut next_cursor = creeping_cursors();
    let mut shared_bytes = 0;
    // Server 1 is asked the same as the liar for as long as the liar's pages are shared.
    while reading.next_query(0) == reading.next_query(1) {
        let query = reading.next_query(0).unwrap().clone();
        let reply = phone.ask(query, |_, request, time| padded_page(request, time, next_cursor())).unwrap();
        shared_bytes += reply.warrant.wire_bytes;
        reading.accept(reply).unwrap();
    }
    assert!((60 << 20..70 << 20).contains(&shared_bytes), "{shared_bytes}");
}

/// Each page comes just before another server would be asked as well, and looks full.
#[test]
fn slow_liars_cannot_use_up_the_time_before_an_honest_server_is_asked() {
    let sql = SMALL_ANSWERS[1];
    let Ok(Command::Select(plan)) = troth_sql::parse(sql, &[], LEDGER.catalogue()) else { panic!("it is a query") };
    let limits = Limits { max_age: Duration::MAX, ..Limits::default() };
    let liars = 20;
    let mut phone = TestClient::new(&LEDGER, liars + 1, limits);
    let mut reading = PagedQuery::new(plan);
    let mut next_cursor = creeping_cursors();
    phone.prefer(0);
    while !reading.is_complete() {
        let (request, task) = reading.next_task(limits.timeout, &mut phone.client, phone.now).unwrap().unwrap();
        let reply = phone.run(task, |server, request, time| match server < liars {
            true => padded_page(request, time, next_cursor()),
            false => honest(request, time),
        });
        phone.wait(TURN - 2 * TestClient::ROUND_TRIP);
        reading.end_task(request, Ok(reply.unwrap()), phone.now.steady).unwrap();
    }
}
