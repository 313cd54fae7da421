//! The simulated machine, as the real process sees it from its own thread.

use bytes::Bytes;
use futures_util::{
    FutureExt,
    future::{BoxFuture, LocalBoxFuture},
};
use parking_lot::Mutex;
use rand::{RngExt, rngs::StdRng};
use std::{any::Any, collections::VecDeque, fmt, future, pin::pin, sync::Arc, thread, time::Duration};
use tokio::{
    runtime::Runtime,
    sync::{Notify, oneshot},
    time::sleep,
};
use troth_client::{Environment, Simulator};
use troth_model::Timestamp;
use troth_node::{Error as NodeError, Server, Service};
use troth_server::{
    Error,
    platform::{InProcess, Platform, Port, Roster, SharedVoteFolder, Validator},
};
use troth_trie::Store;

use super::{
    clock::{TURN, Turn},
    folder::RealFolder,
    vote_folder::SimulatedVoteFolder,
};
use crate::{
    START,
    hardware::Skew,
    internet::{Reply, refusal},
    network::Shared,
    node::Launcher,
};

/// A process that changes its role so often while no time passes is in a loop.
const ATTEMPTS_AT_ONCE_MAX: u32 = 100;

pub struct Process {
    pub folder: RealFolder,
    pub turn: Turn,
    pub mailbox: Mutex<Mailbox>,
    server: usize,
    shared: Arc<Shared>,
    skew: Skew,
    random: Mutex<StdRng>,
    voted: SharedVoteFolder,
    /// What listens on its port for clients.
    port: Mutex<Option<InProcess>>,
    /// When the last attempt ended, and how many have ended at that moment.
    last_attempt: Mutex<(Duration, u32)>,
    stop: Notify,
}

/// What passes between a process and the simulation.
#[derive(Default)]
pub struct Mailbox {
    /// A node to run, and where to report its failure. It is to run only for as long as the process awaits that.
    pub node: Option<(Server, oneshot::Sender<NodeError>)>,
    /// Of the node that runs.
    pub service: Option<Service>,
    pub failures: VecDeque<NodeError>,
    pub has_exited: bool,
}

struct Attempt {
    process: Arc<Process>,
    runtime: Runtime,
}

/// It acts when it is dropped, also in a panic.
struct Finally(Arc<Process>, fn(&Process));

impl Process {
    pub fn new(launcher: &Launcher, folder: RealFolder, turn: Turn, random: StdRng) -> Self {
        Self {
            folder,
            last_attempt: (turn.first(), 0).into(),
            turn,
            mailbox: Mutex::default(),
            server: launcher.server,
            shared: launcher.wires.shared.clone(),
            skew: launcher.skew.clone(),
            random: random.into(),
            voted: Arc::new(Mutex::new(SimulatedVoteFolder::new(launcher))),
            port: Mutex::default(),
            stop: Notify::new(),
        }
    }

    pub fn spawn(self: Arc<Self>) -> thread::JoinHandle<()> {
        self.shared.internet.set_has_process(self.server, true);
        thread::spawn(move || {
            let _span = tracing::warn_span!("process", server = self.server).entered();
            let _exit = Finally(self.clone(), |process| {
                process.shared.internet.set_has_process(process.server, false);
                process.turn.give_up();
            });
            if self.turn.begin() {
                self.run();
            }
        })
    }

    fn run(self: Arc<Self>) {
        let (environment, stop) = (Environment::simulated(self.clone()), pin!(self.stop.notified()));
        let attempt = |trouble: Option<&Error>| self.clone().attempt(trouble);
        let ended = troth_server::run_simulated(self.folder.path(), environment, &attempt, stop);
        let mut mailbox = self.mailbox.lock();
        mailbox.has_exited = true;
        mailbox.failures.extend(ended.err().map(|failure| match failure {
            Error::Node(failure) => failure,
            other => NodeError::Failed(other.to_string()),
        }));
    }

    fn attempt(self: Arc<Self>, trouble: Option<&Error>) -> Box<dyn Platform> {
        // A story must hear of all that the process mends, except a lack of blocks.
        self.mailbox.lock().failures.extend(match trouble {
            None | Some(Error::Node(NodeError::FarBehind(_)) | Error::LongReplay(_)) => None,
            Some(&Error::Node(NodeError::Mismatched(height))) => Some(NodeError::Mismatched(height)),
            Some(other) => Some(NodeError::Failed(other.to_string())),
        });
        let (time, attempts) = *self.last_attempt.lock();
        assert!(attempts < ATTEMPTS_AT_ONCE_MAX, "server {} keeps changing its role", self.server);
        let runtime = self.turn.runtime_at(time);
        runtime.spawn(self.clone().take_turns());
        Box::new(Attempt { process: self, runtime })
    }

    async fn take_turns(self: Arc<Self>) {
        while self.turn.next().await {
            for (request, responder) in self.shared.internet.receive(self.server, self.turn.now()) {
                let (answer, process) = (self.port.lock().as_ref().map(|port| port.answer(request)), self.clone());
                tokio::spawn(async move {
                    let reply = if let Some(answer) = answer { Ok(answer.await) } else { refusal() };
                    drop(responder.send((process.turn.now(), reply)));
                });
            }
        }
        self.stop.notify_one();
    }
}

impl Simulator for Process {
    fn fetch(&self, request: http::Request<Bytes>) -> BoxFuture<'static, Reply> {
        let is_alive = !self.turn.is_over_for_good();
        match is_alive.then(|| self.shared.internet.send(self.server, request, self.turn.now())).flatten() {
            Some(reply) => reply.map(|reply| reply.expect("an exchange lasts as long as its caller waits")).boxed(),
            None => future::pending().boxed(),
        }
    }

    fn wall_time(&self) -> Timestamp {
        Timestamp(Timestamp(0).after(START + self.turn.now()).0.saturating_add_signed(self.skew.ahead_ms()))
    }

    fn random(&self) -> [u8; 32] {
        self.random.lock().random()
    }
}

impl fmt::Debug for Process {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "server {}", self.server)
    }
}

impl Platform for Attempt {
    fn runtime(&self) -> &Runtime {
        &self.runtime
    }

    fn vote_folder(&self) -> Result<SharedVoteFolder, Error> {
        Ok(self.process.voted.clone())
    }

    fn open_store(&self) -> Result<Arc<dyn Store>, Error> {
        Ok(self.process.folder.open_store())
    }

    fn check_ports(&self) -> Result<(), Error> {
        Ok(())
    }

    fn listen(&self) -> Result<Port<'_>, Error> {
        Ok(Box::new(|endpoints| *self.process.port.lock() = Some(InProcess::new(endpoints))))
    }

    fn serve_gossip_alone(&self, roster: Roster) -> Box<dyn Any> {
        *self.process.port.lock() = Some(InProcess::for_gossip(roster));
        Box::new(Finally(self.process.clone(), |process| *process.port.lock() = None))
    }

    fn vote(&self, validator: Validator, interruption: LocalBoxFuture<Result<(), Error>>) -> Result<(), Error> {
        let (Validator { server: node, peers, delay, .. }, process) = (validator, &*self.process);
        let Process { server, shared, folder, mailbox, .. } = process;
        folder.begin_voting();
        let connect = peers.follow(|peers| {
            let peers = peers.into_iter().map(|(key, at)| (shared.machine_of(&key), at.map(|at| at.to_string())));
            shared.internet.set_peers(*server, Some(peers.collect()));
        });
        let run = async {
            sleep(delay).await;
            let (report, failure) = oneshot::channel();
            mailbox.lock().node = Some((node, report));
            failure.await
        };
        let ended = self.runtime.block_on(async {
            tokio::select! {
                biased;
                () = connect => Err(Error::NewRole),
                Ok(failure) = run => Err(failure.into()),
                ended = interruption => ended,
            }
        });
        if let Err(Error::Node(NodeError::Retired(epoch))) = ended {
            mailbox.lock().failures.push_back(NodeError::Retired(epoch));
        }
        // The simulation ends the node between two turns.
        self.runtime.block_on(sleep(TURN + Duration::from_millis(1)));
        shared.internet.set_peers(*server, None);
        if !process.turn.is_over_for_good() {
            folder.end_voting();
        }
        ended
    }
}

impl Drop for Attempt {
    fn drop(&mut self) {
        let _clock = self.runtime.enter();
        let (now, last) = (self.process.turn.now(), &mut *self.process.last_attempt.lock());
        *last = (now, if last.0 == now { last.1 + 1 } else { 0 });
        *self.process.port.lock() = None;
    }
}

impl Drop for Finally {
    fn drop(&mut self) {
        self.1(&self.0);
    }
}
