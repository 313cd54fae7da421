//! How the connections of one serving thread take turns at it.
//!
//! A request is read as soon as it arrives, which costs little. That tells a write from a query, and lets the thread
//! notice a client that hangs up. Everything that costs more waits for a turn in the thread's [`FairQueue`].
//!
//! A call for a time reading costs less than waiting for a turn does, so it [passes the queue](Caller::pass_queue).

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use std::{
    future::poll_fn,
    iter, mem,
    pin::Pin,
    sync::Arc,
    task::Poll,
    time::{Duration, Instant},
};
use tokio::{
    runtime::Handle,
    sync::{Notify, oneshot},
    task::yield_now,
};

use super::{
    fair_queue::{Class, FairQueue, Source},
    policy::{ALLOWANCE, BURST, CONNECTIONS, PASSING_INTERVAL, READING_PER_TURN_MAX, TURNS_WITHOUT_READING_MAX},
};
use troth_node::Refusal;

pub struct Scheduler {
    queue: FairQueue<oneshot::Sender<()>>,
    arrived: Notify,
    /// What the thread has spent outside turns since it last gave any, in an overload.
    reading: Mutex<Duration>,
    /// When the requests that passed the queue in an overload will have been made up for.
    passed_until: Mutex<Instant>,
}

/// One connection, as the queues see it.
pub struct Caller {
    pub source: Source,
    turns: Arc<Scheduler>,
    state: Mutex<State>,
}

#[derive(Clone)]
struct State {
    /// The class of its current request.
    class: Class,
    /// A turn lasts until the connection next has to wait for anything.
    has_turn: bool,
    /// Whether the current poll has had one, even if it has ended.
    had_turn: bool,
    is_exempt: bool,
    /// When it will have regained its whole allowance.
    rested_at: Instant,
}

impl Scheduler {
    fn new() -> Arc<Self> {
        let (reading, passed_until) = (Mutex::default(), Instant::now().into());
        Arc::new(Self { queue: FairQueue::new(), arrived: Notify::new(), reading, passed_until })
    }

    /// Gives turns on `thread` for as long as that runs.
    pub fn start(thread: &Handle) -> Arc<Self> {
        let turns = Self::new();
        thread.spawn(turns.clone().give());
        turns
    }

    async fn give(self: Arc<Self>) {
        let mut read_at = Instant::now();
        loop {
            while self.queue.is_empty() {
                self.arrived.notified().await;
                read_at = Instant::now();
            }
            let now = Instant::now();
            // A caller whose turn is dropped takes that as a refusal.
            drop(self.queue.shed(now));
            // A flood of bytes that never become requests makes each round of reading long. With one turn for each round,
            // it would starve everyone. The further turns go only to addresses that are within their share.
            let owed = mem::take(&mut *self.reading.lock()).div_duration_f32(READING_PER_TURN_MAX) as usize;
            let mut turns = Vec::from_iter(iter::from_fn(|| self.queue.pop_within_share(now)).take(owed));
            if turns.is_empty() {
                turns.extend(self.queue.pop(now));
            }
            turns.into_iter().for_each(|turn| _ = turn.send(()));
            if self.queue.is_empty() {
                continue;
            }
            run_woken_tasks().await;
            if read_at.elapsed() >= TURNS_WITHOUT_READING_MAX {
                // The runtime now reads whatever has arrived.
                yield_now().await;
                read_at = Instant::now();
            }
        }
    }

    pub fn is_saturated(&self) -> bool {
        self.queue.is_saturated(Instant::now())
    }
}

impl Caller {
    pub fn new(turns: &Arc<Scheduler>, source: Source) -> Arc<Self> {
        let state = State {
            class: Class::NewConnection,
            has_turn: false,
            had_turn: false,
            is_exempt: false,
            rested_at: Instant::now(),
        };
        Arc::new(Self { source, turns: turns.clone(), state: state.into() })
    }

    /// The same connection on another thread. It keeps what it has been charged.
    pub fn moved_to(&self, turns: &Arc<Scheduler>) -> Arc<Self> {
        Arc::new(Self { source: self.source, turns: turns.clone(), state: self.state.lock().clone().into() })
    }

    /// It never waits for a turn, so it needs no thread to give them.
    #[cfg(test)]
    pub fn exempt() -> Arc<Self> {
        let caller = Self::new(&Scheduler::new(), Source::numbered(0));
        caller.set_exempt(true);
        caller
    }

    /// Runs `connection`, and charges it for the time that it takes in an overload.
    pub async fn meter<F: Future>(&self, mut connection: Pin<&mut F>) -> F::Output {
        poll_fn(|task| {
            let began = self.turns.queue.is_overloaded(Instant::now()).then(thread_time);
            let polled = connection.as_mut().poll(task);
            let mut state = self.state.lock();
            state.has_turn = false;
            let had_turn = mem::take(&mut state.had_turn);
            if let Some(began) = began.filter(|_| !state.is_exempt) {
                let time = thread_time().saturating_sub(began);
                state.charge(time);
                self.turns.queue.charge(self.source, time);
                if !had_turn {
                    *self.turns.reading.lock() += time;
                }
            }
            polled
        })
        .await
    }

    /// Starts a new request, which needs a turn of its own.
    pub fn begin(&self, class: Class) {
        let mut state = self.state.lock();
        state.class = class;
        state.has_turn = false;
    }

    /// An exempt connection neither waits nor is charged. It is for callers that have proven who they are, and whose
    /// work has limits of its own.
    pub fn set_exempt(&self, is_exempt: bool) {
        self.state.lock().is_exempt = is_exempt;
    }

    /// Gives a very cheap request its turn at once, unless the thread is overloaded and many have just had theirs in this way.
    ///
    /// A mirror asks for readings far more often than an address's share allows. If those were late in an overload, the clients
    /// of the cache in front of it would turn to the validators, and keep them overloaded.
    pub fn pass_queue(&self) {
        let now = Instant::now();
        if self.turns.queue.is_overloaded(now) {
            let mut passed_until = self.turns.passed_until.lock();
            if *passed_until > now + BURST {
                return;
            }
            *passed_until = now.max(*passed_until) + PASSING_INTERVAL;
        }
        self.state.lock().has_turn = true;
    }

    /// Waits until this connection may use its thread.
    pub async fn turn(&self) {
        self.wait_for_turn(None).await;
    }

    /// The same for a request or a handshake on which nothing has been spent yet. A saturated thread may refuse that.
    pub async fn turn_or_refusal(&self) -> Result<(), Refusal> {
        let wait_max = self.state.lock().class.wait_max();
        if self.wait_for_turn(wait_max).await { Ok(()) } else { Err(Refusal::Busy) }
    }

    /// Returns whether it got the turn.
    async fn wait_for_turn(&self, wait_max: Option<Duration>) -> bool {
        if matches!(*self.state.lock(), State { has_turn: true, .. } | State { is_exempt: true, .. }) {
            return true;
        }
        let (give, given) = oneshot::channel();
        let _place = self.turns.queue.push(self.source, self.class(), wait_max, give, Instant::now());
        self.turns.arrived.notify_one();
        let is_given = given.await.is_ok();
        let mut state = self.state.lock();
        state.has_turn = is_given;
        state.had_turn = is_given;
        is_given
    }

    /// Whether the current request is a query, as opposed to a write.
    pub fn is_query(&self) -> bool {
        self.state.lock().class != Class::Write
    }

    #[cfg(test)]
    pub fn is_exempt(&self) -> bool {
        self.state.lock().is_exempt
    }

    pub fn class(&self) -> Class {
        let state = self.state.lock();
        let is_busy = state.rested_at > Instant::now() + ALLOWANCE * CONNECTIONS;
        if is_busy && !state.is_exempt { Class::BusyConnection } else { state.class }
    }
}

impl State {
    fn charge(&mut self, time: Duration) {
        let now = Instant::now();
        // The debt is bounded, so that one slow request does not mark a connection for minutes.
        let debt = self.rested_at.duration_since(now) + time * CONNECTIONS;
        self.rested_at = now + debt.min(2 * ALLOWANCE * CONNECTIONS);
    }
}

/// Lets the tasks that are ready run first. Unlike `yield_now`, it does not have the runtime ask the kernel for events.
async fn run_woken_tasks() {
    let mut has_waited = false;
    poll_fn(|task| {
        if mem::replace(&mut has_waited, true) {
            return Poll::Ready(());
        }
        task.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
}

/// The thread's own time, so that nobody is charged for a core that the thread lost.
pub fn thread_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}

#[test]
fn in_an_overload_a_flood_passes_the_queue_only_at_the_pace_that_mirrors_need() {
    let (scheduler, source, began) = (Scheduler::new(), Source::numbered(0), Instant::now());
    let caller = Caller::new(&scheduler, source);
    let passes = |_: &u32| {
        caller.begin(Class::Write);
        caller.pass_queue();
        caller.state.lock().has_turn
    };
    assert_eq!((0..1000).filter(passes).count(), 1000);
    let _waiting = scheduler.queue.push(source, Class::Query, None, oneshot::channel().0, began - 2 * BURST);
    let passed = (0..100_000).filter(passes).count() as u32;
    assert!((BURST..=BURST + began.elapsed() + PASSING_INTERVAL).contains(&(passed * PASSING_INTERVAL)), "{passed}");
}
