//! Real servers in the engine's deterministic runtime. Time, the network and the disks are simulated, so a story takes
//! far less than the time that it tells of, and one seed always tells it the same way.
//!
//! The network has one member and one table, `notes (id BIGINT PRIMARY KEY)`.

mod disk;
mod founding;

use commonware_p2p::{
    Receiver, Recipients, Sender,
    simulated::{self, Link, Oracle},
};
use commonware_runtime::{
    Clock, Handle, Runner, Spawner, Supervisor,
    deterministic::{self, Context},
};
use commonware_utils::{NZUsize, probability};
use std::{convert::Infallible, sync::Arc, time::Duration};
use troth_model::{
    Height, Network, Query, Receipt, Reply, Request, SecretKey, SignedTransaction, StampDomain, Timestamp,
    TransactionId, wire,
};
use troth_server::{CHANNELS, Error, Limits, Links, PeerKey, Refusal, Server, Service, TimeMessage, Timing, now};
use troth_verify::{Trust, Verified};

use disk::Disk;
use founding::Founded;

/// A story that has not ended after this much simulated time has hung.
const PATIENCE: Duration = Duration::from_secs(300);
const LINK: Link =
    Link { latency: Duration::from_millis(40), jitter: Duration::from_millis(10), success_rate: probability!(1.0) };

pub struct Simulation {
    runtime: Context,
    founded: Founded,
    trust: Trust,
    wires: Oracle<PeerKey, Context>,
    machines: Vec<Machine>,
}

struct Machine {
    address: PeerKey,
    disk: Arc<Disk>,
    running: Option<(Service, Handle<Result<Infallible, Error>>)>,
}

impl Simulation {
    /// Starts `servers` servers, 80 ms apart there and back, and tells `story` about them.
    pub fn run<T>(seed: u64, servers: usize, story: impl AsyncFnOnce(&mut Self) -> T) -> T {
        let config = deterministic::Config::new().with_seed(seed).with_timeout(Some(PATIENCE));
        deterministic::Runner::new(config).start(async |runtime| story(&mut Self::new(runtime, servers).await).await)
    }

    async fn new(mut runtime: Context, servers: usize) -> Self {
        let founded = Founded::new(servers, &mut runtime);
        let founding = &founded.network.founding;
        let addresses = troth_server::peer_keys(&founding.committee).expect("the committee is sound");
        let config = simulated::Config {
            max_size: troth_server::message_bytes_max(founding).expect("the committee is sound"),
            max_peers_per_set: NZUsize!(servers),
            disconnect_on_block: true,
            tracked_peer_sets: NZUsize!(1),
        };
        let (network, wires) =
            simulated::Network::new_with_peers(runtime.child("network"), config, addresses.clone()).await;
        network.start();

        let machine = |address| Machine { address, disk: Arc::new(Disk::copy_of(&founded.first_state)), running: None };
        let machines = addresses.into_iter().map(machine).collect();
        let trust = Trust::new(&founded.network).expect("the network is sound");
        let mut simulation = Self { runtime, founded, trust, wires, machines };
        for server in 0..servers {
            simulation.reconnect(server).await;
            simulation.start(server).await;
        }
        simulation
    }

    pub fn network(&self) -> &Network {
        &self.founded.network
    }

    pub fn key(&self, server: usize) -> &SecretKey {
        &self.founded.server_keys[server]
    }

    /// Panics unless the server is running.
    pub fn service(&self, server: usize) -> &Service {
        &self.machines[server].running.as_ref().expect("the server is running").0
    }

    pub async fn wait(&self, time: Duration) {
        self.runtime.sleep(time).await;
    }

    /// What every honest clock says.
    pub fn now(&self) -> Timestamp {
        now(&self.runtime)
    }

    /// Signs the insertion of a note.
    pub fn note(&self, id: i64) -> SignedTransaction {
        self.founded.note(id, self.runtime.current())
    }

    /// Asks for a receipt, and checks the reply as a phone would. Panics if it does not hold.
    pub fn receipt(&self, server: usize, id: TransactionId) -> Result<Verified<Option<Receipt>>, Refusal> {
        let bytes = self.ask(server, Receipt::query(id))?;
        let reply = Reply::decode(&bytes).expect("the reply is well formed");
        let header = self.trust.certify(reply.header, reply.certificate).expect("the certificate holds");
        Ok(troth_verify::receipt(id, &header, self.trust.catalogue(), reply.proofs).expect("the proof holds"))
    }

    fn ask(&self, server: usize, query: Query) -> Result<Vec<u8>, Refusal> {
        self.service(server).answer(&Request::new(Height(0), self.trust.catalogue().hash(), query))
    }

    /// Starts a server from what its disk holds.
    pub async fn start(&mut self, server: usize) {
        self.start_with(server, Limits::default()).await;
    }

    pub async fn start_with(&mut self, server: usize, limits: Limits) {
        let Machine { address, disk, .. } = &self.machines[server];
        let (founding, key) = (&self.network().founding, self.key(server));
        let opened = Server::open(founding, key, disk.clone(), Timing::default(), limits);
        let opened = opened.expect("the server opens");

        let control = self.wires.control(address.clone());
        let mut channels = Vec::new();
        for (channel, quota) in CHANNELS {
            channels.push(control.register(channel, quota).await.expect("the network is up"));
        }
        let channels = channels.try_into().expect("there is one for each");
        let links = Links { channels, peers: self.wires.manager(), blocker: control };
        let runtime = self.runtime.child("server").with_attribute("number", server);
        self.machines[server].running = Some((opened.service(), runtime.spawn(|runtime| opened.run(runtime, links))));
    }

    /// Ends a server at once. It loses all that it had in memory.
    pub async fn kill(&mut self, server: usize) {
        let (_, task) = self.machines[server].running.take().expect("the server is running");
        task.abort();
        // Its tasks let go of their files as they are next scheduled.
        self.wait(Duration::from_millis(10)).await;
    }

    /// Sends gossip to all in the name of a server that has been killed.
    pub async fn gossip_as(&self, server: usize, transactions: &[SignedTransaction]) {
        let ((channel, quota), mut bytes) = (CHANNELS[5], Vec::new());
        troth_server::write_transactions(transactions, &mut bytes);
        let control = self.wires.control(self.machines[server].address.clone());
        let (mut peers, _) = control.register(channel, quota).await.expect("the network is up");
        peers.send(Recipients::All, bytes, false);
    }

    /// From now on, answers in the name of a killed server whoever asks it the time: with `key`, and `shift_ms` wrong.
    pub async fn stamp_as(&self, server: usize, key: SecretKey, shift_ms: i64) {
        let ((channel, quota), domain) = (CHANNELS[7], StampDomain::new(&self.network().founding));
        let control = self.wires.control(self.machines[server].address.clone());
        let (mut to_peers, mut from_peers) = control.register(channel, quota).await.expect("the network is up");
        self.runtime.child("false_clock").spawn(async move |clock| {
            while let Ok((peer, bytes)) = from_peers.recv().await {
                let Ok(TimeMessage::Ask { root }) = TimeMessage::decode(bytes.as_ref()) else { continue };
                let time = Timestamp(now(&clock).0.saturating_add_signed(shift_ms));
                let tell = TimeMessage::Tell { root, time, signature: key.sign(&domain.message(root, time)) };
                to_peers.send(Recipients::One(peer), wire::encode(&tell), true);
            }
        });
    }

    /// Makes the server's store refuse or accept writes.
    pub fn set_disk_full(&self, server: usize, full: bool) {
        self.machines[server].disk.set_full(full);
    }

    /// Waits for a server to stop by itself, and says why it did.
    pub async fn failure(&mut self, server: usize) -> Error {
        let (_, task) = self.machines[server].running.take().expect("the server is running");
        let Err(failure) = task.await.expect("the server does not panic");
        failure
    }

    pub async fn cut_off(&self, server: usize) {
        for (from, to) in self.links_of(server) {
            let _ = self.wires.remove_link(from, to).await; // Its other end may be cut off already.
        }
    }

    pub async fn reconnect(&self, server: usize) {
        for (from, to) in self.links_of(server) {
            let _ = self.wires.add_link(from, to, LINK).await; // It may be there already.
        }
    }

    fn links_of(&self, server: usize) -> impl Iterator<Item = (PeerKey, PeerKey)> {
        let own = &self.machines[server].address;
        let others = self.machines.iter().map(|machine| &machine.address).filter(move |&other| other != own);
        others.flat_map(move |other| [(own.clone(), other.clone()), (other.clone(), own.clone())])
    }
}
