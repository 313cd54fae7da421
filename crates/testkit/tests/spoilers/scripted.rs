//! A whole client among servers that are one function, with a clock that moves only when the client has nothing to do.

use futures_util::FutureExt;
use std::{
    cell::{Cell, RefCell},
    future::poll_fn,
    pin::pin,
    rc::{Rc, Weak},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    task::Poll,
    time::Duration,
};
use troth_client::{
    Call, Client, Delivery, Error, Fault, LightClientOn, Limits, Now, Platform, SharedClient, SignatureCache,
};
use troth_model::{Request, Timestamp};
use troth_sql::{Command, Plan};
use troth_testkit::TestChain;

const TICK: Duration = Duration::from_millis(50);
/// A client that reads its clock this often without ever waiting is in an endless loop.
const READINGS_MAX: u32 = 100_000;

/// The body arrives evenly over the time that it takes. If it is [`Fault::Silent`], `wire_bytes` arrive and the call stays open.
pub struct Response {
    pub takes: Duration,
    pub body: Result<Vec<u8>, Fault>,
    /// The size that the client is told, if that is not the true one.
    pub wire_bytes: Option<u64>,
}

impl Response {
    pub fn after(takes: Duration, body: Vec<u8>) -> Self {
        Self { takes, body: Ok(body), wire_bytes: None }
    }
}

type Serve<'a> = dyn FnMut(usize, &Request, Duration) -> Response + 'a;

pub struct Stage<'a> {
    started: Timestamp,
    seed: u64,
    steady: Cell<Duration>,
    next_timer: Cell<Option<Duration>>,
    readings: Cell<u32>,
    serve: RefCell<Box<Serve<'a>>>,
    /// How many bytes the client has received.
    pub bytes: Cell<u64>,
    /// If it is set, all replies share a link of this speed, on top of the time that each takes.
    pub bytes_per_second: Cell<Option<u64>>,
    /// Nothing of a reply arrives sooner than this after its call, unless all of it does.
    pub first_byte: Cell<Duration>,
    /// How much has arrived of each reply that is under way.
    replies: RefCell<Vec<Weak<Cell<u64>>>>,
    /// The most that those have come to.
    pub peak_buffered_bytes: Cell<u64>,
    /// How often the client has used its clock, its home or the network.
    pub steps: Cell<u32>,
    pub delay: Cell<Option<Delay>>,
    /// How long the monotonic clock has stood still.
    slept: Cell<Duration>,
}

/// Time that passes unannounced at one of the client's steps.
#[derive(Clone, Copy, Debug)]
pub struct Delay {
    pub step: u32,
    pub length: Duration,
    /// Whether only the wall clock counts it.
    pub is_sleep: bool,
}

pub struct Link<'a>(Rc<Stage<'a>>);

impl<'a> Stage<'a> {
    /// `serve` is given a server's number, the request, and the time since the newest header of `solo`.
    pub fn new(
        test_chain: &TestChain,
        seed: u64,
        serve: impl FnMut(usize, &Request, Duration) -> Response + 'a,
    ) -> Rc<Self> {
        let (steady, next_timer, readings, bytes, bytes_per_second, replies, peak_buffered_bytes) = Default::default();
        let (started, serve) = (test_chain.header().time, RefCell::new(Box::new(serve) as Box<Serve>));
        Rc::new(Self {
            started,
            seed,
            steady,
            next_timer,
            readings,
            serve,
            bytes,
            bytes_per_second,
            replies,
            peak_buffered_bytes,
            first_byte: Cell::default(),
            steps: Cell::default(),
            delay: Cell::default(),
            slept: Cell::default(),
        })
    }

    /// It asks server 0 first.
    pub fn phone(self: &Rc<Self>, test_chain: &TestChain, servers: usize, limits: Limits) -> LightClientOn<Link<'a>> {
        let phone = LightClientOn::on(
            Link(self.clone()),
            Arc::new(SignatureCache::new(&test_chain.network).unwrap()),
            servers,
            limits,
        );
        phone.prefer(0);
        phone
    }

    pub fn elapsed(&self) -> Duration {
        self.steady.get()
    }

    /// Unlike [`Self::elapsed`], this counts the device's sleep.
    pub fn true_elapsed(&self) -> Duration {
        self.elapsed() + self.slept.get()
    }

    fn step(&self) {
        let step = self.steps.replace(self.steps.get() + 1);
        if let Some(Delay { length, is_sleep, .. }) = self.delay.get().filter(|delay| delay.step == step) {
            if is_sleep { &self.slept } else { &self.steady }.update(|time| time + length);
        }
    }

    pub fn run<T>(&self, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        loop {
            if let Some(done) = work.as_mut().now_or_never() {
                return done;
            }
            let timer = self.next_timer.take().expect("the client waits for nothing, and so for ever");
            self.steady.update(|now| now.max(timer));
            self.readings.set(0);
        }
    }

    pub async fn sleep_until(&self, until: Duration) {
        poll_fn(|_| {
            if self.steady.get() >= until {
                return Poll::Ready(());
            }
            self.next_timer.set(Some(self.next_timer.get().map_or(until, |next| next.min(until))));
            Poll::Pending
        })
        .await
    }
}

impl Platform for Link<'_> {
    fn now(&self) -> Now {
        self.0.readings.update(|readings| readings + 1);
        assert!(self.0.readings.get() < READINGS_MAX, "the client is in an endless loop");
        self.0.step();
        Now { wall: self.0.started.after(self.0.true_elapsed()), steady: self.0.elapsed() }
    }

    fn random(&self) -> [u8; 32] {
        std::array::from_fn(|n| self.0.seed.to_le_bytes()[n % 8])
    }

    async fn sleep_until(&self, until: Duration) {
        self.0.sleep_until(until).await;
    }

    async fn call(&self, call: Call, heard: &AtomicUsize) -> Result<Delivery, Fault> {
        // A survey is free here. Beside a silent server, a real client's first request takes up to 2 s longer.
        if call.target.starts_with("/v1/epochs") {
            return Ok(Delivery { wire_bytes: 0, body: Default::default() });
        }
        self.0.step();
        let (stage, called) = (&self.0, self.0.elapsed());
        let request = Request::decode(&call.body).expect("it is a query");
        let Response { takes, body, wire_bytes } =
            stage.serve.borrow_mut()(call.server, &request, stage.true_elapsed());
        let is_held = matches!(body, Err(Fault::Silent)) && wire_bytes.is_some();
        let wire_bytes =
            body.as_ref().map_or(wire_bytes.filter(|_| is_held), |body| wire_bytes.or(Some(body.len() as u64)));
        let wire_bytes = wire_bytes.unwrap_or(0);
        call.promised.store(wire_bytes as usize, Ordering::Relaxed);
        let (mut arrived, buffer) = (0, Rc::new(Cell::new(0)));
        stage.replies.borrow_mut().push(Rc::downgrade(&buffer));
        while stage.elapsed() < called + takes || arrived < wire_bytes || is_held {
            if stage.elapsed() >= called + Call::TIME_MAX {
                return Err(Fault::Silent);
            }
            let left = Some((called + takes).saturating_sub(stage.elapsed())).filter(|left| !left.is_zero());
            stage.sleep_until(stage.elapsed() + TICK.min(left.unwrap_or(TICK))).await;
            if stage.elapsed() < called + stage.first_byte.get().min(takes) {
                continue;
            }
            let due = (u128::from(wire_bytes) * (stage.elapsed() - called).as_nanos() / takes.as_nanos()) as u64;
            let mut replies = stage.replies.borrow_mut();
            replies.retain(|reply| reply.strong_count() > 0);
            let sharing = replies.len() as u64;
            let carried = stage.bytes_per_second.get().map(|speed| speed * TICK.as_millis() as u64 / 1000 / sharing);
            let due = due.min(wire_bytes).min(call.bytes_max as u64).min(carried.map_or(due, |more| arrived + more));
            buffer.set(due);
            let buffered = replies.iter().filter_map(Weak::upgrade).map(|reply| reply.get()).sum();
            stage.peak_buffered_bytes.update(|peak| peak.max(buffered));
            stage.bytes.update(|bytes| bytes + due - arrived);
            heard.fetch_add((due - std::mem::replace(&mut arrived, due)) as usize, Ordering::Relaxed);
            if arrived == call.bytes_max as u64 && wire_bytes > arrived {
                return Err(Fault::Endless);
            }
        }
        stage.step();
        body.map(|body| Delivery { wire_bytes, body: body.into() })
    }

    async fn at_home<T>(&self, client: &SharedClient, act: impl FnOnce(&mut Client) -> T) -> Result<T, Error> {
        self.0.step();
        let done = act(&mut client.lock());
        self.0.step();
        Ok(done)
    }

    fn keep_experience(&self, _: impl FnOnce() -> Vec<u8>) {
        self.0.step();
    }
}

pub fn plan(test_chain: &TestChain, sql: &str) -> Plan {
    let Ok(Command::Select(plan)) = troth_sql::parse(sql, &[], test_chain.catalogue()) else {
        panic!("{sql} is no query")
    };
    plan
}
