//! A server's whole process, which is the real code that chooses a role, finds peers, follows the chain and fetches a state.
//!
//! That code runs on a thread of its own, in a real folder, and on tokio with a paused clock. It [takes turns](clock) with the
//! simulation, so only one of them runs at a time. Whenever it decides to vote, it hands its node to the simulation.

mod clock;
mod folder;
mod platform;
mod vote_folder;

pub use clock::Clock;

use commonware_runtime::{Handle, Spawner, Supervisor, deterministic::Context};
use futures_util::FutureExt;
use parking_lot::Mutex;
use rand::{SeedableRng, rngs::StdRng};
use std::{net::SocketAddr, sync::Arc, thread};
use tokio::sync::oneshot;
use troth_model::{EpochProof, Network, ServerAddress};
use troth_node::{Error, Service, Timing, now};
use troth_server::platform::{Advertise, Folder, Settings};

use crate::{Simulation, internet::Address, node::Launcher};
use clock::Turns;
use folder::RealFolder;
use platform::Process;

/// Dropping it ends the process.
pub struct Host {
    process: Arc<Process>,
    turns: Arc<Mutex<Option<Turns>>>,
    driver: Handle<()>,
    thread: Option<thread::JoinHandle<()>>,
}

impl Simulation {
    /// Starts a server's whole process from what its disk holds. It has a [service](Self::service) only while it votes.
    pub fn start_host(&mut self, server: usize) {
        self.machines[server].disk = self.backup(server);
        let (launcher, random) = (self.launcher(server), StdRng::from_rng(&mut self.runtime));
        let folder = RealFolder::new(&self.folder_of(server), launcher.disk.share());
        let (turns, turn) = Turns::new(&self.clock, clock::next_turn(&self.runtime));
        let process = Arc::new(Process::new(&launcher, folder, turn, random));
        let thread = Some(process.clone().spawn());
        let (turns, clock) = (Arc::new(Mutex::new(Some(turns))), self.clock.clone());
        let parts = (process.clone(), turns.clone());
        let driver = self.runtime.child("host").spawn(async move |runtime| {
            let (process, turns) = parts;
            let take_turn = |time| {
                clock.advance_to(time);
                turns.lock().as_ref().is_some_and(|turns| turns.give(time))
            };
            drive(&runtime, &process, &launcher, take_turn).await;
        });
        self.machines[server].host = Some(Host { process, turns, driver, thread });
    }

    /// Gives a stopped server an address that nobody has had, and has it advertise that.
    pub fn relocate(&mut self, server: usize) {
        self.wires.shared.internet.relocate(server);
        self.machines[server].has_moved = true;
    }

    /// Returns a stopped server to its first address.
    pub fn move_back(&mut self, server: usize) {
        self.wires.shared.internet.move_back(server);
    }

    /// From now on a server cannot reach its own URL, although others can.
    pub fn disable_hairpin(&mut self, server: usize) {
        self.wires.shared.internet.disable_hairpin(server);
    }

    /// A stopped founder advertises nothing from now on, wherever it is.
    pub fn restore_first_settings(&mut self, server: usize) {
        self.machines[server].has_moved = false;
    }

    /// Gives a stopped server the `network.json` of today.
    pub fn update_network_file(&mut self, server: usize) {
        self.machines[server].network_file =
            Some(self.network_file(self.wires.shared.newest_epoch(), |server| {
                self.wires.shared.internet.address_of(server)
            }));
    }

    fn network_file(&self, epoch: u64, address_of: impl Fn(usize) -> Address) -> Network {
        let proofs = Vec::from_iter((0..=epoch).filter_map(|epoch| self.wires.shared.epoch(epoch).proof().cloned()));
        let servers = self.validators(epoch).into_iter().map(|server| ServerAddress { url: address_of(server).url() });
        Network { servers: servers.collect(), epochs: EpochProof::encode_all(&proofs), ..self.network().clone() }
    }

    /// As the commands write it. A founder lists the founders and advertises nothing until it moves. A newcomer lists nobody.
    fn folder_of(&self, server: usize) -> Folder {
        let (founders, address) = (self.validators(0), self.wires.shared.internet.address_of(server));
        let (is_founder, unused) = (founders.contains(&server), SocketAddr::from(([0; 4], 0)));
        let peer = |address: Address| address.peer().parse().expect("it has a host and a port");
        let settings = Settings {
            http_listen: unused,
            peer_listen: unused,
            metrics_listen: None,
            peers: founders.into_iter().filter(|_| is_founder).map(Address).map(peer).collect(),
            every_start_is_a_restore: false,
            tls: None,
            advertise: (!is_founder || self.machines[server].has_moved)
                .then(|| Advertise { url: address.url(), peer: peer(address) }),
            timing: Timing::default(),
            limits: self.machines[server].limits(),
        };
        let network = self.machines[server].network_file.clone().unwrap_or_else(|| self.network_file(0, Address));
        Folder { settings, key: self.key(server).clone(), network }
    }
}

/// Gives a process its turns until it has exited, and runs each node that it hands over.
async fn drive(
    runtime: &Context,
    process: &Process,
    launcher: &Launcher,
    take_turn: impl Fn(std::time::Duration) -> bool,
) {
    let mut node: Option<(Handle<Error>, oneshot::Sender<Error>)> = None;
    let note_end = || {
        process.mailbox.lock().service = None;
        launcher.wires.shared.watch.lock().stopped(launcher.server, now(runtime));
    };
    let mut time = process.turn.first();
    loop {
        clock::sleep_until(runtime, time).await;
        if let Some(ended) = node.as_mut().and_then(|(task, _)| task.now_or_never()) {
            let (_, report) = node.take().expect("it has just ended");
            drop(report.send(ended.expect("the server does not panic")));
            note_end();
        }
        if !take_turn(time) {
            return assert!(process.mailbox.lock().has_exited, "server {} has panicked", launcher.server);
        }
        if let Some((task, _)) = node.take_if(|(_, report)| report.is_closed()) {
            task.abort();
            note_end();
        }
        let handed_over = process.mailbox.lock().node.take();
        if let Some((opened, report)) = handed_over.filter(|(_, report)| !report.is_closed()) {
            let (service, task) = launcher.launch(runtime, Some(opened)).await;
            process.mailbox.lock().service = Some(service);
            node = Some((task, report));
        }
        time += clock::TURN;
    }
}

impl Host {
    pub fn service(&self) -> Option<Service> {
        self.process.mailbox.lock().service.clone()
    }

    /// Why the process has exited. It also tells of a node that has retired, and of damage that the process mends.
    pub fn take_failure(&self) -> Option<Error> {
        self.process.mailbox.lock().failures.pop_front()
    }

    pub fn has_exited(&self) -> bool {
        let mailbox = self.process.mailbox.lock();
        mailbox.has_exited && mailbox.failures.is_empty()
    }

    /// It gets no more turns, and its node ends.
    pub fn freeze(&self) {
        self.driver.abort();
    }

    /// Brings its machine's disk up to date with its folder.
    pub fn update_disk(&self) {
        self.process.folder.update_disk();
    }
}

impl Drop for Host {
    fn drop(&mut self) {
        self.driver.abort();
        self.turns.lock().take();
        drop(self.thread.take().map(thread::JoinHandle::join)); // The driver has reported any panic.
    }
}
