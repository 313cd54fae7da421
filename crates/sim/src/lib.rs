//! Real servers in the engine's deterministic runtime. Time, the network and the disks are simulated, so a story takes
//! far less than the time that it tells of, and one seed always tells it the same way.
//!
//! A story is written by hand, or drawn at random by [`storm()`]. See `journal/simulation.md`.
//!
//! Stories write as one member to one table, `notes (id BIGINT PRIMARY KEY)`. A [`Load`] has members and a table of its own.

mod ballast;
mod byzantine;
mod client;
mod disk;
mod epochs;
mod files;
mod founding;
mod hardware;
mod host;
mod internet;
mod knowledge;
mod load;
mod machine;
mod memory;
mod network;
mod node;
mod rationing;
mod speed;
mod storm;
mod uplinks;
mod watch;
mod withholding;
mod witness;

pub use ballast::MEMBERS as LOAD_MEMBERS;
pub use byzantine::Misbehaviour;
pub use disk::Disk;
pub use files::LogFault;
pub use load::{Load, LoadReport, Percentiles};
pub use memory::{crashes_reboot, with_reboots};
pub use network::NetworkFault;
pub use speed::Speed;
pub use storm::{
    Age, Counts, Outage, RestartRule, Veto, storm, storm_at_age, storm_beside_witnesses, storm_of_absences,
    storm_of_changes, storm_of_lost_disks, storm_of_noticed_restores, storm_of_rollbacks, storm_with_listed_witnesses,
};
pub use watch::{LastVote, Violation};
pub use witness::Witness;

use commonware_p2p::{Receiver, Recipients, Sender, simulated::Link};
use commonware_runtime::{
    Clock, Runner, Spawner, Supervisor,
    deterministic::{self, Context},
};
use parking_lot::MutexGuard;
use std::{
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};
use troth_database::Quota;
use troth_model::{Coverage, Network, SecretKey, SignedTransaction, StampDomain, Timestamp, wire};
use troth_node::{Channel, PeerKey, Service, TimeMessage, epoch_tag, now};
use troth_verify::TrustAnchor;

use founding::{Founded, Setup};
use machine::Machine;
use network::{SHORT_LINK, USUAL_LINK, Wires, tagged, untagged};
use watch::Watch;

/// A story that has not ended after this much simulated time has hung.
const PATIENCE: Duration = Duration::from_secs(300);
/// Late enough that a clock can be weeks behind.
const START: Duration = Duration::from_secs(100 * 24 * 3600);

pub struct Simulation {
    runtime: Context,
    founded: Founded,
    trust: TrustAnchor,
    wires: Wires,
    machines: Vec<Machine>,
    clock: Arc<host::Clock>,
}

impl Simulation {
    /// Starts `servers` servers, 80 ms apart there and back, and tells `story` about them.
    pub fn run<T>(seed: u64, servers: usize, story: impl AsyncFnOnce(&mut Self) -> T) -> T {
        Self::run_unstarted(seed, servers, async |simulation| {
            for server in 0..servers {
                simulation.start(server).await;
            }
            story(simulation).await
        })
    }

    /// The same, for a story that starts them itself.
    pub fn run_unstarted<T>(seed: u64, servers: usize, story: impl AsyncFnOnce(&mut Self) -> T) -> T {
        Self::run_with(deterministic::Config::new().with_seed(seed), servers, story)
    }

    /// Like [`Self::run`], on a network that gives each member this quota.
    pub fn run_with_quota<T>(seed: u64, servers: usize, quota: Quota, story: impl AsyncFnOnce(&mut Self) -> T) -> T {
        Self::found_and_run(
            deterministic::Config::new().with_seed(seed),
            Setup { quota: Some(quota), ..Setup::plain(servers) },
            async |simulation| {
                for server in 0..servers {
                    simulation.start(server).await;
                }
                story(simulation).await
            },
        )
    }

    /// Like [`Self::run_unstarted`], for a story that may take longer.
    fn run_for<T>(patience: Duration, seed: u64, setup: Setup, story: impl AsyncFnOnce(&mut Self) -> T) -> T {
        Self::run_within(patience, deterministic::Config::new().with_seed(seed), setup, story)
    }

    fn run_with<T>(config: deterministic::Config, servers: usize, story: impl AsyncFnOnce(&mut Self) -> T) -> T {
        Self::found_and_run(config, Setup::plain(servers), story)
    }

    fn found_and_run<T>(config: deterministic::Config, setup: Setup, story: impl AsyncFnOnce(&mut Self) -> T) -> T {
        Self::run_within(PATIENCE, config, setup, story)
    }

    fn run_within<T>(
        patience: Duration,
        config: deterministic::Config,
        setup: Setup,
        story: impl AsyncFnOnce(&mut Self) -> T,
    ) -> T {
        let clock = Arc::new(host::Clock::default());
        let _clock = clock.enter();
        deterministic::Runner::new(config.with_start_time(UNIX_EPOCH + START).with_timeout(Some(patience)))
            .start(async |runtime| story(&mut Self::new(runtime, setup, clock.clone()).await).await)
    }

    async fn new(mut runtime: Context, setup: Setup, clock: Arc<host::Clock>) -> Self {
        let founded = Founded::new(setup, &mut runtime);
        let wires = Wires::new(&runtime, &founded.network.founding, &founded.server_keys).await;
        let machine = |_| Machine::new(Disk::first(&founded.first_state));
        let machines = (0..founded.server_keys.len()).map(machine).collect();
        let trust = TrustAnchor::new(&founded.network).expect("the network is sound");
        let simulation = Self { runtime, founded, trust, wires, machines, clock };
        simulation.set_links(|_, _| true, Some(USUAL_LINK)).await;
        simulation
    }

    pub fn network(&self) -> &Network {
        &self.founded.network
    }

    pub fn key(&self, server: usize) -> &SecretKey {
        &self.founded.server_keys[server]
    }

    /// Panics unless the server's node is running.
    pub fn service(&self, server: usize) -> Service {
        self.running(server).expect("the server is running")
    }

    /// The service of a server's node, if that is running.
    pub fn running(&self, server: usize) -> Option<Service> {
        let Machine { node, host, .. } = &self.machines[server];
        node.as_ref().map(|(service, _)| service.clone()).or_else(|| host.as_ref()?.service())
    }

    /// Whether it runs in any role.
    pub fn is_up(&self, server: usize) -> bool {
        self.machines[server].node.is_some() || self.machines[server].host.is_some()
    }

    pub async fn wait(&self, time: Duration) {
        self.runtime.sleep(time).await;
    }

    /// What a true clock says.
    pub fn now(&self) -> Timestamp {
        now(&self.runtime)
    }

    /// Signs the insertion of a note.
    pub fn note(&self, id: i64) -> SignedTransaction {
        self.founded.note(id, self.now())
    }

    /// Signs its deletion.
    pub fn erasure(&self, id: i64) -> SignedTransaction {
        self.founded.erasure(id, self.now())
    }

    /// Signs, each time that it is asked, a new transaction of `member` with the bytes and the work of so many rows.
    pub fn rows(&self, member: u8, rows: usize) -> impl Iterator<Item = SignedTransaction> {
        let (ballast, weight) = (&self.founded.ballast, self.founded.ballast.weight_of_rows(rows));
        (i64::from(member) << 32..).map(move |id| ballast.sign(member, id, weight, self.now()))
    }

    /// Signs, each time that it is asked, a new transaction of `member` that does the most work that one can.
    pub fn costliest(&self, member: u8) -> impl Iterator<Item = SignedTransaction> {
        let (ballast, weight) = (&self.founded.ballast, self.founded.ballast.costliest());
        (i64::from(member) << 32..).map(move |id| ballast.sign(member, id, weight, self.now()))
    }

    pub fn last_vote(&self, server: usize) -> LastVote {
        self.watch().last_vote(server)
    }

    /// How many votes a server's engine has sent, counting repeats.
    pub fn votes_sent(&self, server: usize) -> usize {
        self.watch().votes_sent(server)
    }

    /// What honest servers have sent, and should not have.
    /// How many blocks have been proposed so far.
    pub fn proposals(&self) -> usize {
        self.watch().proposals()
    }

    pub fn violations(&self) -> Vec<Violation> {
        self.watch().violations.clone()
    }

    /// Ends every ban, and says who had banned whom.
    pub async fn pardon(&self) -> Vec<[usize; 2]> {
        self.wires.pardon().await
    }

    fn watch(&self) -> MutexGuard<'_, Watch> {
        self.wires.shared.watch.lock()
    }

    pub fn meddle(&self, network_fault: Option<NetworkFault>) {
        *self.wires.shared.network_fault.lock() = network_fault;
    }

    pub async fn cut_off(&self, server: usize) {
        self.set_links(|from, to| from == server || to == server, None).await;
    }

    /// Cuts every link between a server of one group and a server of the other.
    pub async fn cut_between(&self, some: &[usize], others: &[usize]) {
        let joins = |a, b| some.contains(&a) && others.contains(&b);
        self.set_links(|from, to| joins(from, to) || joins(to, from), None).await;
    }

    /// It is still heard.
    pub async fn deafen(&self, server: usize) {
        self.set_links(|_, to| to == server, None).await;
    }

    pub async fn reconnect(&self, server: usize) {
        self.set_links(|from, to| from == server || to == server, Some(USUAL_LINK)).await;
    }

    /// Deals the servers out to `sites` in turn. Within one they are 2 ms apart there and back.
    pub async fn form_sites(&self, sites: usize) {
        self.set_links(|from, to| from % sites == to % sites, Some(SHORT_LINK)).await;
    }

    /// Every message takes this long to arrive.
    pub async fn delay_links(&self, latency: Duration) {
        self.set_links(|_, _| true, Some(Link { latency, ..USUAL_LINK })).await;
    }

    /// Every message to or from this server takes this long to arrive.
    pub async fn delay_links_of(&self, server: usize, latency: Duration) {
        self.set_links(|from, to| from == server || to == server, Some(Link { latency, ..USUAL_LINK })).await;
    }

    /// The servers with even numbers are this far from those with odd ones.
    pub async fn part_into_two_sites(&self, latency: Duration) {
        self.set_links(|from, to| from % 2 != to % 2, Some(Link { latency, ..USUAL_LINK })).await;
    }

    /// Each server can send this much to all its peers together.
    pub fn limit_uplinks(&self, bytes_per_s: usize) {
        self.wires.limit_uplinks(&self.runtime, bytes_per_s);
    }

    /// This server can receive this much from all its peers together.
    pub async fn limit_downlink(&self, server: usize, bytes_per_s: usize) {
        self.wires.limit_downlink(server, bytes_per_s).await;
    }

    async fn set_links(&self, mut is_chosen: impl FnMut(usize, usize) -> bool, link: Option<Link>) {
        let servers = self.machines.len();
        for (from, to) in (0..servers).flat_map(|from| (0..servers).map(move |to| (from, to))) {
            if from != to && is_chosen(from, to) {
                self.wires.set_link(from, to, link.clone()).await;
            }
        }
    }

    /// Sends gossip to all in the name of a server that has been killed.
    pub async fn gossip_as(&self, server: usize, transactions: &[SignedTransaction]) {
        self.send_gossip(server, Recipients::All, transactions).await;
    }

    /// The same, to one peer.
    pub async fn gossip_to(&self, server: usize, peer: usize, transactions: &[SignedTransaction]) {
        self.send_gossip(server, Recipients::One(self.wires.shared.addresses[peer].clone()), transactions).await;
    }

    async fn send_gossip(&self, server: usize, to: Recipients<PeerKey>, transactions: &[SignedTransaction]) {
        let mut bytes = Vec::from(epoch_tag(0));
        troth_node::write_transactions(transactions, &mut bytes);
        self.wires.open(server, Channel::Gossip).await.0.send(to, bytes, false);
    }

    /// How many stamps honest servers have asked for so far. Each is one message there, and one back.
    pub fn stamps_asked(&self) -> usize {
        *self.wires.shared.stamps_asked.lock()
    }

    /// What honest servers have sent so far of gossip and blocks, fetched ones included.
    pub fn bytes_relayed(&self) -> usize {
        *self.wires.shared.bytes_relayed.lock()
    }

    /// How many messages honest servers have sent so far to relays, or as relays, because links were missing.
    pub fn envelopes_sent(&self) -> usize {
        *self.wires.shared.envelopes_sent.lock()
    }

    /// From now on, nobody answers for this server when it is asked the time.
    pub async fn withhold_stamps(&self, server: usize) {
        self.wires.open(server, Channel::Stamps).await;
    }

    /// From now on, answers in the name of a killed server whoever asks it the time: with `key`, and `shift_ms` wrong.
    pub async fn stamp_as(&self, server: usize, key: SecretKey, shift_ms: i64) {
        self.stamp_narrowly_as(server, key, shift_ms, Coverage::FULL).await;
    }

    /// The same, with stamps that say that they cover no more than this.
    pub async fn stamp_narrowly_as(&self, server: usize, key: SecretKey, shift_ms: i64, coverage: Coverage) {
        let domain = StampDomain::new(&self.network().founding);
        let (mut to_peers, mut from_peers) = self.wires.open(server, Channel::Stamps).await;
        self.runtime.child("false_clock").spawn(async move |clock| {
            while let Ok((peer, bytes)) = from_peers.recv().await {
                let Ok(TimeMessage::Ask { root }) = TimeMessage::decode(untagged(bytes.as_ref()).1) else { continue };
                let time = Timestamp(now(&clock).0.saturating_add_signed(shift_ms));
                let tell = TimeMessage::Tell {
                    root,
                    time,
                    header_age_ms: 0,
                    coverage,
                    signature: key.sign(&domain.message(root, time, 0, coverage)),
                };
                to_peers.send(Recipients::One(peer), tagged(0, &wire::encode(&tell)), true);
            }
        });
    }
}
