//! A whole client and honest servers, with a clock that moves only when the client has nothing to do.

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
use troth_client::{
    Call, Client, Delivery, Error, Fault, LightClientOn, Limits, Now, Platform, SharedClient, SignatureCache,
};
use troth_database::Budget;
use troth_model::{Datum, Freshness, Height, Query, Request, TableId, Timestamp, Value};
use troth_sql::Command;
use troth_testkit::TestChain;

pub const ROUND_TRIP: Duration = Duration::from_millis(50);
pub const ROWS: i64 = 10_500;
/// Rows below this id are their own parents. The rest are the children of a few rows just above it.
pub const ONLY_CHILDREN: i64 = 1500;
/// Pages are small, to keep the tests quick, but the client is told that each took as much as a usual one.
pub const PAGE_WIRE_BYTES: u64 = 1_100_000;
/// How long a server holds a strict request, until it has a block that is dated a second after its time reading.
const STRICT_HOLD: Duration = Duration::from_millis(1100);

static TABLE: LazyLock<TestChain> = LazyLock::new(table);

/// About 50 of its rows fit in a page. No index or summary helps to find a row by `scattered`.
pub fn table() -> TestChain {
    let schema = "CREATE TABLE t (id BIGINT PRIMARY KEY, text TEXT, scattered BIGINT, parent BIGINT);
                  CREATE INDEX ON t (parent)";
    let row = |id: i64| {
        let parent = if id < ONLY_CHILDREN { id } else { ONLY_CHILDREN + (id - ONLY_CHILDREN) / 1500 * 150 };
        [id.into(), Value::Bytes(vec![b'a'; 1500]), (id * 7919 % ROWS).into(), parent.into()]
    };
    let mut test_chain =
        TestChain::with_rows(schema, |genesis| (0..ROWS).try_for_each(|id| genesis.insert(TableId(3), row(id))))
            .unwrap();
    test_chain.budget = Budget { nodes: 200, ..Budget::DEFAULT };
    test_chain
}

pub struct Network {
    pub ledger: RefCell<TestChain>,
    /// Whether a block is made after each request.
    pub makes_blocks: bool,
    /// How long each server takes to answer, or `None` if it never does.
    pub latency: Box<dyn Fn(usize) -> Option<Duration>>,
    /// The sizes that the client is told for the pages of the answer, repeated as needed. If empty, it is told the truth.
    pub page_bytes: Vec<u64>,
    pub limits: Limits,
    pub state: State,
}

#[derive(Default)]
pub struct State {
    steady: Cell<Duration>,
    timers: RefCell<Vec<(Duration, Waker)>>,
    calls: Cell<u32>,
    floors: RefCell<Vec<Height>>,
    /// Each different query so far, and how long the first call for it took.
    pages: RefCell<Vec<(Query, Duration)>>,
}

/// How one answer went.
pub struct Run {
    pub rows: Vec<Vec<Datum>>,
    pub wait: Duration,
    pub calls: u32,
    /// The floor that each answered request named.
    pub floors: Vec<Height>,
    /// How many different queries were asked. Without new blocks, all servers cut an answer at the same places.
    pub pages: u32,
    /// The part of the wait that was not spent on the first call for a page.
    pub idle: Duration,
}

struct Link(Rc<Network>);

impl Platform for Link {
    fn now(&self) -> Now {
        let steady = self.0.state.steady.get();
        Now { wall: TABLE.header().time.after(steady), steady }
    }

    fn random(&self) -> [u8; 32] {
        [7; 32]
    }

    async fn sleep_until(&self, until: Duration) {
        poll_fn(|context| {
            if self.0.state.steady.get() >= until {
                return Poll::Ready(());
            }
            self.0.state.timers.borrow_mut().push((until, context.waker().clone()));
            Poll::Pending
        })
        .await
    }

    async fn call(&self, call: Call, heard: &AtomicUsize) -> Result<Delivery, Fault> {
        // A survey is free here. Beside a silent server, a real client's first request takes up to 2 s longer.
        if call.target.starts_with("/v1/epochs") {
            return Ok(Delivery { wire_bytes: 0, body: Default::default() });
        }
        let network = &self.0;
        network.state.calls.update(|calls| calls + 1);
        let Some(latency) = (network.latency)(call.server) else { return std::future::pending().await };
        let request = Request::decode(&call.body).expect("the request is a POST");
        network.state.floors.borrow_mut().push(request.floor);
        let (time, latency) = match request.freshness {
            Freshness::Strict(_) => (Timestamp(TABLE.header().time.0 - 1001), latency + STRICT_HOLD),
            // Blocks come quicker than this clock moves, and none may be dated in the client's future.
            _ if network.makes_blocks => (TABLE.header().time.after(Duration::from_secs(86_400)), latency),
            _ => (TABLE.header().time, latency),
        };
        let body = network.ledger.borrow().serve(&request, time).unwrap();
        network.ledger.borrow_mut().idle(network.makes_blocks.into());
        let page = network.state.page_number(request.query, latency);
        let wire_bytes = network.page_bytes.iter().cycle().nth(page).map_or(body.len() as u64, |bytes| *bytes);

        self.sleep_until(network.state.steady.get() + latency).await;
        if wire_bytes > call.bytes_max as u64 {
            heard.fetch_add(call.bytes_max, Ordering::Relaxed);
            return Err(Fault::Endless);
        }
        heard.fetch_add(body.len(), Ordering::Relaxed);
        Ok(Delivery { wire_bytes, body: body.into() })
    }

    async fn at_home<T>(&self, client: &SharedClient, act: impl FnOnce(&mut Client) -> T) -> Result<T, Error> {
        Ok(act(&mut client.lock()))
    }

    fn keep_experience(&self, _: impl FnOnce() -> Vec<u8>) {}
}

impl State {
    fn page_number(&self, query: Query, latency: Duration) -> usize {
        let mut pages = self.pages.borrow_mut();
        pages.iter().position(|(earlier, _)| *earlier == query).unwrap_or_else(|| {
            pages.push((query, latency));
            pages.len() - 1
        })
    }
}

impl Network {
    pub fn new(latency: impl Fn(usize) -> Option<Duration> + 'static) -> Self {
        Self {
            ledger: TABLE.clone().into(),
            makes_blocks: false,
            latency: Box::new(latency),
            page_bytes: vec![PAGE_WIRE_BYTES],
            limits: Limits { max_age: Duration::MAX, ..Limits::default() },
            state: State::default(),
        }
    }

    /// Asks server 0 first.
    pub fn select(self, servers: usize, sql: &str) -> Run {
        let Ok(Command::Select(plan)) = troth_sql::parse(sql, &[], self.ledger.borrow().catalogue()) else {
            panic!("{sql}")
        };
        let network = Rc::new(self);
        let signature_cache = Arc::new(SignatureCache::new(&network.ledger.borrow().network).unwrap());
        let phone = LightClientOn::on(Link(network.clone()), signature_cache, servers, network.limits);
        phone.prefer(0);

        let state = &network.state;
        let mut answer = pin!(phone.select(plan));
        let rows = loop {
            if let Some(selected) = answer.as_mut().now_or_never() {
                break selected.unwrap().rows;
            }
            let mut timers = state.timers.borrow_mut();
            let next = timers.iter().map(|(until, _)| *until).min().expect("the client waits for something");
            state.steady.set(next);
            timers.extract_if(.., |(until, _)| *until == next).for_each(|(_, waker)| waker.wake());
        };
        let wait = state.steady.get();
        let pages = state.pages.borrow();
        let idle = wait.saturating_sub(pages.iter().map(|(_, took)| *took).sum());
        Run { rows, wait, calls: state.calls.get(), floors: state.floors.take(), pages: pages.len() as u32, idle }
    }
}
