//! How long a whole client waits for an answer of many pages, on a simulated link with a fixed latency.

use futures_util::FutureExt;
use std::{
    cell::{Cell, RefCell},
    future::poll_fn,
    pin::pin,
    rc::Rc,
    sync::{
        Arc, LazyLock,
        atomic::{AtomicUsize, Ordering},
    },
    task::{Poll, Waker},
    time::Duration,
};
use troth_client::{Call, Certifier, Client, Delivery, Device, Error, Fault, Limits, Now, PhoneOn, SharedClient};
use troth_database::Budget;
use troth_lab::Solo;
use troth_model::{Datum, Request, TableId, Value};
use troth_sql::Command;

const ROUND_TRIP: Duration = Duration::from_millis(50);
const ROWS: i64 = 10_500;
/// Pages are small, to keep the test quick, but the client is told that each took as much as a usual one.
const PAGE_WIRE_BYTES: u64 = 1_100_000;

static TABLE: LazyLock<Solo> = LazyLock::new(table);

/// About 50 of its rows fit in a page.
fn table() -> Solo {
    let mut solo = Solo::with_rows("CREATE TABLE t (id BIGINT PRIMARY KEY, text TEXT)", |genesis| {
        (0..ROWS).try_for_each(|id| genesis.insert(TableId(3), [id.into(), Value::Bytes(vec![b'a'; 400])]))
    })
    .unwrap();
    solo.budget = Budget { nodes: 200, ..Budget::DEFAULT };
    solo
}

/// Honest servers, and a clock that moves only when the client has nothing to do.
struct Network {
    ledger: RefCell<Solo>,
    /// Whether a block is made after each request.
    makes_blocks: bool,
    /// How long each server takes to answer, or `None` if it never does.
    latency: fn(usize) -> Option<Duration>,
    steady: Cell<Duration>,
    timers: RefCell<Vec<(Duration, Waker)>>,
    calls: Cell<u32>,
}

struct Link(Rc<Network>);

impl Device for Link {
    fn now(&self) -> Now {
        let steady = self.0.steady.get();
        Now { wall: TABLE.header().time.after(steady), steady }
    }

    fn random(&self) -> [u8; 32] {
        [7; 32]
    }

    async fn sleep_until(&self, until: Duration) {
        poll_fn(|context| {
            if self.0.steady.get() >= until {
                return Poll::Ready(());
            }
            self.0.timers.borrow_mut().push((until, context.waker().clone()));
            Poll::Pending
        })
        .await
    }

    async fn call(&self, call: Call, heard: &AtomicUsize) -> Result<Delivery, Fault> {
        let network = &self.0;
        network.calls.set(network.calls.get() + 1);
        let Some(latency) = (network.latency)(call.server) else { return std::future::pending().await };
        // Blocks come quicker than this clock moves, and none may be dated in the client's future.
        let time = TABLE.header().time.after(Duration::from_secs(86_400));
        let body = network.ledger.borrow().serve(&Request::decode(&call.body).unwrap(), time).unwrap();
        network.ledger.borrow_mut().idle(network.makes_blocks.into());
        self.sleep_until(network.steady.get() + latency).await;
        heard.fetch_add(body.len(), Ordering::Relaxed);
        Ok(Delivery { wire_bytes: PAGE_WIRE_BYTES, body: body.into() })
    }

    async fn at_home<T>(&self, client: &SharedClient, act: impl FnOnce(&mut Client) -> T) -> Result<T, Error> {
        Ok(act(&mut client.lock()))
    }

    fn keep_experience(&self, _: impl FnOnce() -> Vec<u8>) {}
}

impl Network {
    fn new(latency: fn(usize) -> Option<Duration>) -> Self {
        Self {
            ledger: TABLE.clone().into(),
            makes_blocks: false,
            latency,
            steady: Cell::default(),
            timers: RefCell::default(),
            calls: Cell::default(),
        }
    }

    /// Counts the first `rows` in a way that no summary helps with, asking server 0 first. Returns the wait and the calls.
    fn count(self, servers: usize, rows: i64) -> (Duration, u32) {
        let sql = format!("SELECT count(*) FROM t WHERE id < {rows} AND text LIKE '%aa%'");
        let Ok(Command::Select(plan)) = troth_sql::parse(&sql, &[], TABLE.catalogue()) else { panic!("it is a query") };
        let network = Rc::new(self);
        let certifier = Arc::new(Certifier::new(&network.ledger.borrow().network).unwrap());
        let limits = Limits { max_age: Duration::MAX, ..Limits::default() };
        let phone = PhoneOn::on(Link(network.clone()), certifier, servers, limits);
        phone.prefer(0);

        let mut answer = pin!(phone.select(plan));
        loop {
            if let Some(selected) = answer.as_mut().now_or_never() {
                assert_eq!(selected.unwrap().rows, [[Datum::Integer(rows.into())]]);
                return (network.steady.get(), network.calls.get());
            }
            let mut timers = network.timers.borrow_mut();
            let next = timers.iter().map(|(until, _)| *until).min().expect("the client waits for something");
            network.steady.set(next);
            timers.extract_if(.., |(until, _)| *until == next).for_each(|(_, waker)| waker.wake());
        }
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
