//! One of the engine's runtimes, with its clock and its disk replaced by those of a [`Machine`].
//!
//! The engine's real runtime times everything by the wall clock. After that clock has been set back, its rate limiters
//! let no message out until the clock shows the old time again, which silences a validator for as long as the step was.

use commonware_runtime::{
    Clock, Error, Handle, Listener, Metrics, Name, Network, Resolver, Spawner, Storage, Supervisor,
    signal::Signal,
    telemetry::metrics::{Metric, Registered},
};
use futures::future::Either;
use rand::{CryptoRng, TryCryptoRng, TryRng};
use std::{
    convert::Infallible,
    fmt::Display,
    io,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::{Duration, SystemTime},
};
use tokio::sync::mpsc;

use super::{Dilation, LogFailure, Processor, Wal, WallClock};
use crate::{Clearance, Epoch, Step, VoteRecord, last_vote::StepOrigin};

/// What a [`Context`] takes from the engine's real or deterministic runtime. Of its clock, only `sleep` is used.
pub trait Engine: Spawner + Clock + Metrics + CryptoRng {}

impl<T: Spawner + Clock + Metrics + CryptoRng> Engine for T {}

/// The clocks, the processor and the disk of a real or a simulated machine.
pub trait Machine: Send + Sync + 'static {
    type Disk: Storage;

    /// It keeps pace with the engine's `sleep`, from any starting point, and also counts a suspension. The engine's traits dictate the type.
    fn monotonic_time(&self) -> SystemTime;

    fn wall_time(&self) -> SystemTime;

    /// The [`Self::monotonic_time`] at which the process started. A state sync does not change it.
    fn started_at(&self) -> SystemTime;

    /// A process that runs one server after another keeps this, so that a new one does not take a jump for the right time.
    fn lasting_belief(&self) -> Option<&parking_lot::Mutex<crate::Belief>> {
        None
    }

    /// How much longer a block of `work` units keeps the executor busy, once the call that executes it has returned.
    /// A real clock has run during that call, so the answer is zero. A simulated clock has stood still.
    fn execution_delay(&self, work: u64) -> Duration;

    /// Tells the system's tools what the calling thread does. All simulated tasks share one thread.
    fn name_thread(&self, _name: &str) {}

    /// Holds the block log and the engine's other journals.
    fn disk(&self) -> &Self::Disk;

    /// What it knows of the votes that have left it.
    fn vote_record(&self) -> VoteRecord;

    /// How many servers may lie, if its operator has said so since its last vote.
    fn liars_max(&self) -> Option<usize>;

    /// Whether its operator has said, since its last vote, that it may vote again in rounds whose votes it has lost.
    fn allows_second_history(&self) -> bool {
        false
    }

    /// The validators that such a second history leaves out. It waits for all others, since they may hold later writes.
    /// With `None` it leaves out any that has not answered after a while.
    fn left_out(&self) -> Option<Vec<troth_model::PublicKey>> {
        None
    }

    /// Whether a copy of this server's folder has started on this machine since this process did, or was found to have
    /// started elsewhere. That outlasts a state sync.
    fn has_later_start(&self) -> bool {
        false
    }

    /// `None` if this server is suspect: its record was not shown to be the newest by a copy in the machine's memory, or by an
    /// operator's word. A record that is in doubt or missing has no clearance.
    fn clearance(&self) -> Option<Clearance>;

    /// Writes the copy in memory, with the present record and `clearance`. With `None`, it erases the copy.
    fn set_clearance(&self, clearance: Option<Clearance>) -> io::Result<()>;

    /// Makes `vote` the record, and ends any doubt. It blocks until that is durable, and the copy in memory, if there is one, has it.
    fn record_vote(&self, vote: Step) -> io::Result<()>;

    /// The last round that this server has promised never to finalize, even if its record is in doubt.
    fn last_promise(&self) -> Step;

    /// Raises that, in the record and then in its copy. It leaves the last vote as it is, and ends no doubt or bound.
    fn record_promise(&self, promise: Step) -> io::Result<()>;

    /// Whether `committed` was this newcomer's own incarnation, and it has drawn later ones only to end a suspicion. Those replace no
    /// other folder, so it does no harm if its row lacks them.
    fn has_committed_incarnation(&self, _committed: Option<u64>) -> bool {
        false
    }

    /// Puts the record in doubt, durably, until the next vote. That ends its clearance.
    fn record_doubt(&self) -> io::Result<()>;

    /// The same as an epoch begins. That doubt is no sign of a later start, even if this process has voted.
    fn begin_epoch_in_doubt(&self) -> io::Result<()> {
        self.record_doubt()
    }

    /// The view of the highest incarnation that this folder has announced, or has doubted its record for.
    fn known_incarnation(&self) -> Option<u64>;

    /// Raises that, durably. It is kept with the record, so that it cannot come with a backup of another folder's data.
    fn record_incarnation(&self, view: u64) -> io::Result<()>;

    /// Whether this start has used up an operator's word. It is true for the first call at most.
    fn take_vouching(&self) -> bool {
        false
    }
}

pub struct Context<E, M> {
    engine: E,
    machine: Arc<M>,
    log_failure: LogFailure,
    reads_log: bool,
    dilation: Option<Dilation>,
    wal: Option<Wal>,
    origin: StepOrigin,
    /// Each task of an epoch holds a sender until it has ended.
    tasks: Option<mpsc::WeakSender<()>>,
    /// Set if the task that it spawns has a thread to itself.
    thread_name: Option<&'static str>,
}

/// The tasks that were spawned from one epoch's context.
pub(crate) struct EpochTasks(mpsc::Sender<()>, mpsc::Receiver<()>);

impl EpochTasks {
    /// Waits until all of them have ended, so that none holds a file or signs anything.
    pub async fn ended(self) {
        let Self(own, mut tasks) = self;
        drop(own);
        tasks.recv().await;
    }
}

impl<E: Engine, M: Machine> Context<E, M> {
    pub fn new(engine: E, machine: M, log_failure: LogFailure) -> Self {
        let (machine, origin) = (Arc::new(machine), StepOrigin::default());
        let (tasks, thread_name) = (None, None);
        Self { engine, machine, log_failure, reads_log: false, dilation: None, wal: None, origin, tasks, thread_name }
    }

    /// A child whose task may block, since it gets a thread of this name to itself.
    pub(crate) fn thread(&self, name: &'static str) -> Self {
        Self { thread_name: Some(name), ..self.child(name).dedicated() }
    }

    /// A child for the parts of one epoch. It reads and writes the vote record in the terms of that epoch's engine.
    pub(crate) fn for_epoch(&self, epoch: &Epoch) -> (Self, EpochTasks) {
        let (sender, receiver) = mpsc::channel(1);
        let origin = StepOrigin { epoch: epoch.number(), views_before: epoch.views_before() };
        let child = self.child("epoch").with_attribute("epoch", epoch.number());
        (Self { origin, tasks: Some(sender.downgrade()), ..child }, EpochTasks(sender, receiver))
    }

    pub fn machine(&self) -> &M {
        &self.machine
    }

    pub(crate) fn log_failure(&self) -> &LogFailure {
        &self.log_failure
    }

    /// Runs the tasks of this context and of its children under [`LogFailure::catch_damage`].
    pub(crate) fn reading_log(self) -> Self {
        Self { reads_log: true, ..self }
    }

    /// Gives this context and its children a clock that runs as slowly as `stretch` says.
    ///
    /// A sleep keeps the length that it began with. The engine's loops work theirs out again after every event.
    pub(crate) fn dilated(self, dilation: Dilation) -> Self {
        Self { dilation: Some(dilation), ..self }
    }

    /// Has `wal` hold the small files of this context and of its children.
    pub(crate) fn behind(self, wal: Wal) -> Self {
        Self { wal: Some(wal), ..self }
    }

    pub(super) fn wal(&self) -> Option<&Wal> {
        self.wal.as_ref()
    }

    pub(crate) fn vote_record(&self) -> VoteRecord {
        match self.machine.vote_record() {
            VoteRecord::Last(vote) => VoteRecord::Last(self.origin.to_engine(vote)),
            other => other,
        }
    }

    pub(crate) fn last_promise(&self) -> Step {
        self.origin.to_engine(self.machine.last_promise())
    }

    pub(crate) fn liars_max(&self) -> Option<usize> {
        self.machine.liars_max()
    }

    pub(crate) fn allows_second_history(&self) -> bool {
        self.machine.allows_second_history()
    }

    pub(crate) fn has_later_start(&self) -> bool {
        self.machine.has_later_start()
    }

    /// Returns whether the vote may leave. A failure stops the server, as any other of its disk does.
    pub(crate) fn record_vote(&self, vote: Step) -> bool {
        self.record(|| self.machine.record_vote(self.origin.to_record(vote)))
    }

    pub(crate) fn record_promise(&self, promise: Step) -> bool {
        self.last_promise() >= promise || self.record(|| self.machine.record_promise(self.origin.to_record(promise)))
    }

    pub(crate) fn set_clearance(&self, clearance: Option<Clearance>) -> bool {
        self.record(|| self.machine.set_clearance(clearance))
    }

    pub(crate) fn record_doubt(&self) -> bool {
        self.record(|| self.machine.record_doubt())
    }

    pub(crate) fn begin_epoch_in_doubt(&self) -> bool {
        self.record(|| self.machine.begin_epoch_in_doubt())
    }

    pub(crate) fn known_incarnation(&self) -> Option<u64> {
        self.machine.known_incarnation()
    }

    pub(crate) fn record_incarnation(&self, view: u64) -> bool {
        self.known_incarnation() >= Some(view) || self.record(|| self.machine.record_incarnation(view))
    }

    pub(crate) fn take_vouching(&self) -> bool {
        self.machine.take_vouching()
    }

    fn record(&self, write: impl FnOnce() -> io::Result<()>) -> bool {
        let note = |cause: io::Error| self.log_failure.note_error(cause.into());
        !self.log_failure.has_happened() && write().map_err(note).is_ok()
    }

    pub(super) fn disk(&self) -> &M::Disk {
        self.machine.disk()
    }
}

impl<E: Engine, M: Machine> Clock for Context<E, M> {
    fn current(&self) -> SystemTime {
        let real = || self.machine.monotonic_time();
        self.dilation.as_ref().map_or_else(real, |dilation| dilation.shown(real))
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + 'static + use<E, M> {
        const DILATION_CHECK_INTERVAL: Duration = Duration::from_secs(1);
        let Some(dilation) = self.dilation.clone().filter(|dilation| dilation.percent() > Dilation::NONE) else {
            return Either::Left(self.engine.sleep(duration));
        };
        // A timer that was set during a dilation must not stay long once that has ended.
        let (clock, machine) = (self.engine.child("timer"), self.machine.clone());
        let began = self.current();
        Either::Right(async move {
            loop {
                let slept = dilation.shown(|| machine.monotonic_time()).duration_since(began).unwrap_or_default();
                if slept >= duration {
                    return;
                }
                clock.sleep(dilation.lengthen(duration - slept).min(DILATION_CHECK_INTERVAL)).await;
            }
        })
    }

    fn sleep_until(&self, deadline: SystemTime) -> impl Future<Output = ()> + Send + 'static + use<E, M> {
        self.sleep(deadline.duration_since(self.current()).unwrap_or_default())
    }
}

/// The clock of the rate limiters.
impl<E: Engine, M: Machine> governor::clock::Clock for Context<E, M> {
    type Instant = SystemTime;

    fn now(&self) -> SystemTime {
        self.current()
    }
}

impl<E: Engine, M: Machine> governor::clock::ReasonablyRealtime for Context<E, M> {}

impl<E: Engine, M: Machine> WallClock for Context<E, M> {
    fn wall_time(&self) -> SystemTime {
        self.machine.wall_time()
    }

    fn lasting_belief(&self) -> Option<&parking_lot::Mutex<crate::Belief>> {
        self.machine.lasting_belief()
    }
}

impl<E: Engine, M: Machine> Processor for Context<E, M> {
    fn execution_delay(&self, work: u64) -> Duration {
        self.machine.execution_delay(work)
    }
}

impl<E: Engine, M: Machine> Supervisor for Context<E, M> {
    fn name(&self) -> Name {
        self.engine.name()
    }

    fn child(&self, label: &'static str) -> Self {
        Self {
            engine: self.engine.child(label),
            machine: self.machine.clone(),
            log_failure: self.log_failure.clone(),
            reads_log: self.reads_log,
            dilation: self.dilation.clone(),
            wal: self.wal.clone(),
            origin: self.origin,
            tasks: self.tasks.clone(),
            thread_name: None,
        }
    }

    fn with_attribute(self, key: &'static str, value: impl Display) -> Self {
        Self { engine: self.engine.with_attribute(key, value), ..self }
    }
}

impl<E: Engine, M: Machine> Spawner for Context<E, M> {
    fn shared(self, blocking: bool) -> Self {
        Self { engine: self.engine.shared(blocking), ..self }
    }

    fn dedicated(self) -> Self {
        Self { engine: self.engine.dedicated(), ..self }
    }

    fn spawn<F, Task, T>(self, task: F) -> Handle<T>
    where
        F: FnOnce(Self) -> Task + Send + 'static,
        Task: Future<Output = T> + Send + 'static,
        T: Send + 'static,
    {
        let Self { engine, machine, log_failure, reads_log, dilation, wal, origin, tasks, thread_name } = self;
        let running = tasks.as_ref().and_then(mpsc::WeakSender::upgrade);
        engine.spawn(move |engine| {
            let naming = thread_name.map(|name| (machine.clone(), name));
            let context = Self {
                engine,
                machine,
                log_failure: log_failure.clone(),
                reads_log,
                dilation,
                wal,
                origin,
                tasks,
                thread_name: None,
            };
            let task = Box::pin(task(context));
            // A tuple drops its fields in order, so the task's files are closed before it counts as ended.
            let mut held = (task, running);
            async move {
                if let Some((machine, name)) = naming {
                    machine.name_thread(name);
                }
                let held = &mut held;
                let task = &mut held.0;
                if reads_log { log_failure.catch_damage(task).await } else { task.await }
            }
        })
    }

    async fn stop(self, value: i32, timeout: Option<Duration>) -> Result<(), Error> {
        self.engine.stop(value, timeout).await
    }

    fn stopped(&self) -> Signal {
        self.engine.stopped()
    }
}

/// How a [`Machine`] opens its connections to peers, on the engine's sockets. A simulated machine has none.
pub trait PeerSockets<E>: Machine {
    type Listener: Listener;

    /// Must not wait, because the engine refuses a peer's calls for as long as it is looking up that peer's name.
    fn resolve(&self, host: &str) -> Result<Vec<IpAddr>, Error>;
    fn bind(&self, engine: &E, socket: SocketAddr) -> impl Future<Output = Result<Self::Listener, Error>> + Send;
    fn dial(
        &self,
        engine: &E,
        socket: SocketAddr,
    ) -> impl Future<Output = Result<Halves<Self::Listener>, Error>> + Send;
}

type Halves<L> = (<L as Listener>::Sink, <L as Listener>::Stream);

impl<E: Engine, M: PeerSockets<E>> Network for Context<E, M> {
    type Listener = M::Listener;

    async fn bind(&self, socket: SocketAddr) -> Result<M::Listener, Error> {
        self.machine.bind(&self.engine, socket).await
    }

    async fn dial(&self, socket: SocketAddr) -> Result<Halves<M::Listener>, Error> {
        self.machine.dial(&self.engine, socket).await
    }
}

// All else is the engine's own.

impl<E: Engine, M: Machine> Metrics for Context<E, M> {
    fn register<N: Into<String>, H: Into<String>, T: Metric>(&self, name: N, help: H, metric: T) -> Registered<T> {
        self.engine.register(name, help, metric)
    }

    fn encode(&self) -> String {
        self.engine.encode()
    }
}

impl<E: Engine, M: PeerSockets<E>> Resolver for Context<E, M> {
    async fn resolve(&self, host: &str) -> Result<Vec<IpAddr>, Error> {
        self.machine.resolve(host)
    }
}

impl<E: Engine, M> TryRng for Context<E, M> {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        self.engine.try_next_u32()
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        self.engine.try_next_u64()
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Infallible> {
        self.engine.try_fill_bytes(bytes)
    }
}

impl<E: Engine, M> TryCryptoRng for Context<E, M> {}
