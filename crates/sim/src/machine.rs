//! Starting and ending servers, and what can befall their machines.

use commonware_runtime::{Clock, Handle, Spawner, Supervisor};
use futures_util::FutureExt;
use rand::RngExt;
use std::{path::Path, time::Duration};
use troth_database::Database;
use troth_model::{Height, Network};
use troth_node::{Context, Error, Limits, LogFailure, Server, Service, Step, Timing, VoteRecord};
use troth_server::platform::DATA;
use troth_trie::Fault;

use super::{
    Disk, LogFault, Misbehaviour, Simulation, Speed,
    files::SyncTime,
    hardware::{Hardware, SharedSpeed, Skew},
    memory::{Memory, crashes_reboot},
};
use crate::{host::Host, network::Route, node::Launcher};

pub struct Machine {
    pub disk: Disk,
    pub memory: Memory,
    pub skew: Skew,
    /// These four take effect at the next start.
    pub sync_time: SyncTime,
    pub speed: SharedSpeed,
    pub limits: Limits,
    pub misbehaviour: Option<Misbehaviour>,
    /// It runs either a node by itself, or a whole process.
    pub node: Option<(Service, Handle<Error>)>,
    pub host: Option<Host>,
    /// Its `network.json`, unless that is the first.
    pub network_file: Option<Network>,
    /// Whether its settings say that it has moved.
    pub has_moved: bool,
}

impl Machine {
    /// Its operator has said that this is its first start.
    pub fn new(disk: Disk) -> Self {
        let memory = Memory::trusting(&disk.voted.lock());
        let (sync_time, limits) = (SyncTime::new(Duration::from_millis(2).into()), Limits::default());
        Self {
            disk,
            memory,
            skew: Skew::default(),
            sync_time,
            speed: SharedSpeed::default(),
            limits,
            misbehaviour: None,
            node: None,
            host: None,
            network_file: None,
            has_moved: false,
        }
    }

    pub fn limits(&self) -> Limits {
        self.misbehaviour.map_or(self.limits, |misbehaviour| misbehaviour.limits(self.limits))
    }
}

impl Simulation {
    /// Starts a server's node from what its disk holds, without [the process](Self::start_host) around it.
    pub async fn start(&mut self, server: usize) {
        // The real runtime syncs the whole disk as it starts, and the engine counts on that.
        self.machines[server].disk = self.backup(server);
        self.machines[server].node = Some(self.launcher(server).launch(&self.runtime, None).await);
    }

    pub(crate) fn launcher(&self, server: usize) -> Launcher {
        let machine = &self.machines[server];
        Launcher {
            server,
            started_at: self.runtime.current(),
            founding: self.network().founding.clone(),
            key: self.key(server).clone(),
            wires: self.wires.clone(),
            disk: machine.disk.share(),
            memory: machine.memory.clone(),
            skew: machine.skew.clone(),
            sync_time: machine.sync_time.clone(),
            speed: machine.speed.clone(),
            limits: machine.limits(),
            misbehaviour: machine.misbehaviour,
        }
    }

    /// Like [`Self::start`], but the function that it returns then starts a copy of the folder on another machine, and returns its service.
    /// Its second argument makes the copy from a backup.
    pub async fn start_before_a_copy(
        &mut self,
        server: usize,
    ) -> impl FnOnce(&Self, fn(Disk) -> Disk) -> Service + use<> {
        let mut links = self.wires.connect(&self.runtime, server, None, true).await;
        let mut start = move |simulation: &Self, disk: &Disk, memory: Memory| {
            let (founding, key) = (&simulation.network().founding, simulation.key(server));
            let opened = Server::open(founding, key, disk.state.clone(), Timing::default(), Limits::default());
            let (opened, links) = (opened.expect("the server opens"), links.remove(0));
            let (service, files) = (opened.service(), (disk.log.clone(), disk.voted.clone(), memory));
            simulation.wires.shared.sources_of_epochs.lock().push(service.states.epochs.clone());
            let sync_time = simulation.machines[server].sync_time.clone();
            let task = simulation.runtime.child("folder").spawn(async move |mut runtime| {
                let hardware = Hardware::new(&mut runtime, Skew::default(), files, sync_time, SharedSpeed::default());
                let context = Context::new(runtime, hardware, LogFailure::new(Path::new("log")));
                let Err(failure) = opened.run(context, links).await;
                failure
            });
            (service, task)
        };
        self.machines[server].disk = self.backup(server);
        let Machine { disk, memory, .. } = &self.machines[server];
        self.machines[server].node = Some(start(self, disk, memory.clone()));
        move |simulation, copy| {
            // A copy that is not in doubt has been vouched for.
            let disk = copy(simulation.backup(server));
            let memory = Memory::trusting(&disk.voted.lock());
            start(simulation, &disk, memory).0
        }
    }

    /// Divides the peers' messages between a server and that copy.
    pub fn route(&self, route: Route) {
        *self.wires.shared.route.lock() = Some(route);
    }

    /// The view of the last vote that a server's first folder has recorded, unless that record is in doubt.
    pub fn recorded_view(&self, server: usize) -> Option<u64> {
        match self.machines[server].disk.voted.lock().record {
            VoteRecord::Last(vote) => Some(vote.view),
            VoteRecord::Missing | VoteRecord::Doubtful => None,
        }
    }

    /// The same, with other limits from now on.
    pub async fn start_with(&mut self, server: usize, limits: Limits) {
        self.machines[server].limits = limits;
        self.start(server).await;
    }

    /// Makes execution take time from the server's next start on.
    pub fn set_speed(&self, server: usize, speed: Speed) {
        *self.machines[server].speed.lock() = Some(speed);
    }

    /// Makes each sync of the block log or the journal of votes take this long, from the server's next start on.
    pub fn set_sync_time(&mut self, server: usize, time: Duration) {
        self.machines[server].sync_time = SyncTime::new(time.into());
    }

    /// The same at once, for a server that is running.
    pub fn change_sync_time(&self, server: usize, time: Duration) {
        *self.machines[server].sync_time.lock() = time;
    }

    /// Starts a server, as a Byzantine node from now on.
    pub async fn start_as(&mut self, server: usize, misbehaviour: Misbehaviour) {
        self.machines[server].misbehaviour = Some(misbehaviour);
        self.start(server).await;
    }

    /// Ends a server at once. It loses all that it had not synced.
    pub async fn kill(&mut self, server: usize) {
        self.end(&[server], 0.0).await;
    }

    /// Ends `servers` at one moment. Each byte that they had not synced survives with the chance `kept`.
    ///
    /// Their machines keep their memory, except within [`crate::with_reboots`].
    pub async fn crash(&mut self, servers: &[usize], kept: f64) {
        if crashes_reboot() { self.cut_power(servers, kept).await } else { self.end(servers, kept).await }
    }

    /// The same, and their machines lose their memory, so that they start as suspects.
    pub async fn cut_power(&mut self, servers: &[usize], kept: f64) {
        self.end(servers, kept).await;
        servers.iter().for_each(|&server| self.machines[server].memory = Memory::default());
    }

    async fn end(&mut self, servers: &[usize], kept: f64) {
        let running = servers.iter().filter_map(|&server| self.machines[server].node.take());
        running.for_each(|(_, task)| task.abort());
        servers.iter().flat_map(|&server| &self.machines[server].host).for_each(Host::freeze);
        // Their tasks end as they are next scheduled.
        self.wait(Duration::from_millis(10)).await;
        for &server in servers {
            self.watch().stopped(server, self.now());
            let (seed, host) = (self.now().0, self.machines[server].host.take());
            host.iter().for_each(Host::update_disk);
            let disk = &mut self.machines[server].disk;
            *disk = disk.after_crash(seed, || self.runtime.random_bool(kept));
        }
    }

    /// Waits for a server to stop by itself, and says why it did.
    pub async fn failure(&mut self, server: usize) -> Error {
        loop {
            match self.take_failure(server) {
                Some(failure) => return failure,
                None => self.wait(Duration::from_millis(10)).await,
            }
        }
    }

    /// Why a server has stopped by itself, if it has.
    pub fn take_failure(&mut self, server: usize) -> Option<Error> {
        if let Some(host) = &self.machines[server].host {
            let failure = host.take_failure();
            self.machines[server].host.take_if(|host| host.has_exited()).iter().for_each(Host::update_disk);
            return failure;
        }
        let running = &mut self.machines[server].node;
        let failure = (&mut running.as_mut()?.1).now_or_never()?.expect("the server does not panic");
        *running = None;
        self.watch().stopped(server, self.now());
        Some(failure)
    }

    /// Steps a server's wall clock to this far ahead of the true time, whether or not the server is running.
    pub fn set_clock(&self, server: usize, ahead_ms: i64) {
        self.machines[server].skew.set(ahead_ms);
    }

    /// Makes the server's store refuse or accept writes. A disk fills up at any point within a save.
    pub fn set_disk_full(&self, server: usize, full: bool) {
        let store = &self.machines[server].disk.state;
        if full { store.fail_after(self.now().0 as usize % 5, Fault::Full) } else { store.clear_fault() }
    }

    /// Makes one operation fail: the next of its kind in a journal whose name contains `journal`. A start cancels that.
    pub fn fail_log(&self, server: usize, journal: &'static str, fault: LogFault) {
        self.machines[server].disk.log.fail(Some((journal, fault)));
    }

    /// Flips bits throughout the journals whose names contain `journal`.
    pub fn damage_log(&self, server: usize, journal: &str) {
        self.machines[server].disk.log.damage(journal);
    }

    /// Flips one bit of the last entry in a stopped server's journal of votes.
    pub fn damage_last_vote(&self, server: usize) {
        self.machines[server].disk.log.damage_end("votes");
    }

    /// The length of each file of the journals whose names contain `journal`.
    pub fn log_files(&self, server: usize, journal: &str) -> Vec<usize> {
        self.machines[server].disk.log.lengths(journal)
    }

    /// A copy of all that a server has written up to this moment.
    pub fn backup(&self, server: usize) -> Disk {
        self.machines[server].host.iter().for_each(Host::update_disk);
        self.machines[server].disk.after_crash(0, || true)
    }

    /// The height of the state from which a server would start.
    pub fn saved_height(&self, server: usize) -> Height {
        let opened = Database::open(self.backup(server).state, Limits::default().memory_budget());
        opened.expect("the store opens").1.height()
    }

    /// Of the snapshot that its state began from, or 0.
    pub fn snapshot_height(&self, server: usize) -> Height {
        let opened = Database::open(self.backup(server).state, Limits::default().memory_budget());
        opened.expect("the store opens").0.anchor().map_or(Height(0), |(header, _)| header.height)
    }

    pub(super) fn has_saved_a_certificate(&self, server: usize) -> bool {
        let opened = Database::open(self.backup(server).state, Limits::default().memory_budget());
        !opened.expect("the store opens").0.certificate().is_empty()
    }

    /// Gives a stopped server an old disk, whole and unannounced, or with `Disk::default()` an empty one.
    pub fn replace_disk(&mut self, server: usize, disk: Disk) {
        self.machines[server].disk = disk;
        self.watch().knowledge.discount(server);
    }

    /// The same, but its machine's memory matches that disk. That is so for a liar, for a snapshot that includes the memory,
    /// and for a folder that was left behind on a machine that has stayed up.
    pub fn replace_disk_and_memory(&mut self, server: usize, disk: Disk) {
        self.machines[server].memory = Memory::trusting(&disk.voted.lock());
        self.replace_disk(server, disk);
    }

    /// Takes a stopped server back to a snapshot. That includes its memory, except within [`crate::with_reboots`].
    pub fn roll_back(&mut self, server: usize, disk: Disk) {
        if crashes_reboot() {
            self.machines[server].memory = Memory::default();
            self.replace_disk(server, disk);
        } else {
            self.replace_disk_and_memory(server, disk);
        }
    }

    /// Like [`Self::replace_disk`], for its blocks and votes alone.
    pub fn replace_log(&mut self, server: usize, disk: Disk) {
        let state = self.machines[server].disk.state.clone();
        self.replace_data(server, Disk { state, ..disk });
    }

    /// The same for its folder `data`, which leaves it the record of its last vote.
    pub fn replace_data(&mut self, server: usize, disk: Disk) {
        let voted = self.machines[server].disk.voted.clone();
        let other_files = self.machines[server].disk.other_files.clone();
        let in_data = disk.other_files.lock().clone().into_iter().filter(|(path, _)| path.starts_with(DATA));
        other_files.lock().retain(|path, _| !path.starts_with(DATA));
        other_files.lock().extend(in_data);
        self.replace_disk(server, Disk { voted, other_files, ..disk });
    }

    /// Vouches for a stopped server's disk, whose journal it then takes for whole.
    pub fn vouch(&mut self, server: usize) {
        self.machines[server].disk.voted.lock().record(Step::default());
        self.vouch_for_record(server);
    }

    /// The same for a server whose record is genuine, and stays as it is.
    pub fn vouch_for_record(&mut self, server: usize) {
        let Machine { disk, memory, .. } = &mut self.machines[server];
        *disk = std::mem::take(disk).vouched_for();
        *memory = Memory::trusting(&disk.voted.lock());
    }

    /// Has a stopped server's record say that it has promised never to finalize this view of the first epoch.
    pub fn record_promise(&mut self, server: usize, view: u64) {
        self.machines[server].disk.voted.lock().promise = Step { epoch: 0, view, is_second: true };
    }

    /// Tells a stopped server that at most so many lie, as `troth disk recover` does.
    pub fn bound_liars(&mut self, server: usize, liars: usize) {
        self.machines[server].disk.voted.lock().liars_max = Some(liars);
    }

    /// Removes a killed server's notes of its peers' votes, as if it had never saved them.
    pub fn lose_notebook(&self, server: usize) {
        self.machines[server].disk.log.remove(&format!("server-{server}-seen"), None).expect("it has a notebook");
    }
}
