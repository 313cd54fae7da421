//! A mirror: a server without a vote, which follows any server or mirror without its permission or its trust.
//!
//! ```text
//! upstreams ─▶ puller ─▶ follower ─▶ newest certified state ─▶ Service ◀─ clients, and other mirrors
//!     ▲                                                          │
//!     └──────────── batches of nonces, and transactions ─────────┘
//! ```
//!
//! It keeps no log: all that it has not saved can be pulled again. See `journal/mirrors.md`.

mod folder;
mod follower;
mod lag;
mod puller;
mod race;
mod readings;
mod spool;
mod upstreams;
mod writes;

use std::{
    net::SocketAddr,
    path::Path,
    pin::{Pin, pin},
    sync::Arc,
    thread,
};
use tokio::{runtime::Runtime, sync::mpsc};
use troth_database::{Database, StoreError};
use troth_model::{Height, Network, ServerAddress};
use troth_trie::DiskStore;

use super::{
    address::{Address, servers_here},
    folder::{DATA, STATE, cannot},
    http, memory, run,
    state_sync::{self, ownership},
    tls,
    usage::Meter,
};
use crate::Error;
use folder::Settings;
use follower::Follower;
use puller::Puller;
use spool::Spool;
use troth_node::{
    Error as NodeError, Service, block::Chain, feed::Feed, mempool::Mempool, server::check_network, service::Inbox,
    settings::millis, states::proof_cache::ProofCache,
};
use upstreams::Upstreams;

pub struct Mirror {
    pub network: Network,
    pub listen: SocketAddr,
    /// The URLs of the servers or mirrors to follow. With none, it follows the network's voters.
    pub follow: Vec<String>,
}

impl Mirror {
    /// Runs in `dir` until `stop` is ready, or until it fails. It must not be called from an async task.
    ///
    /// If its state is missing or damaged, or nobody has the blocks that it lacks, it fetches a snapshot and carries on.
    /// At a fork it fails, and keeps its state.
    pub fn run(mut self, dir: &Path, stop: impl Future<Output = ()>) -> Result<(), Error> {
        let listed = self.network.servers.iter().filter_map(|server| server.host_and_port().parse().ok());
        let listed: Vec<Address> = listed.collect();
        let servers = servers_here(&listed);
        if self.follow.is_empty() {
            self.network.servers.truncate(self.network.founding.committee.0.len());
        } else {
            self.network.servers = self.follow.iter().map(|url| ServerAddress { url: url.clone() }).collect();
        }
        Upstreams::new(&self.network)?; // Before anything is written.
        let (mut settings, mut stop) = (Settings::read(dir)?, pin!(stop));
        settings.limits = memory::fit_to_memory(settings.limits, servers, self.network.founding.committee.0.len())?;
        let mut acceptor = None;
        let memory_bytes = settings.limits.memory_bytes;
        run::keep_running(
            dir,
            self.network.id,
            memory_bytes,
            servers,
            settings.metrics_listen,
            |phones, threads, trouble, attempts| {
                let acceptor = tls::Acceptor::resume(&mut acceptor, dir, settings.tls.as_ref(), phones.handle())?;
                self.serve(dir, (&settings, acceptor, attempts), phones, threads, trouble, stop.as_mut())
            },
        )
    }

    /// `trouble` is what ended the last attempt.
    fn serve(
        &self,
        dir: &Path,
        (settings, acceptor, attempts): (&Settings, tls::Acceptor, &mut state_sync::Attempts),
        phones: &Runtime,
        threads: &http::Threads,
        trouble: Option<&Error>,
        mut stop: Pin<&mut impl Future<Output = ()>>,
    ) -> Result<(), Error> {
        let Settings { timing, limits, .. } = *settings;
        let listener = phones.block_on(async { http::Listener::bind(self.listen) });
        let listener =
            listener.map_err(|cause| Error::MirrorListen { address: self.listen, cause })?.with_acceptor(acceptor);
        let mempool = Mempool::new(limits.pending_bytes, limits.member_bytes_per_s);
        let (service, inbox) = Service::new(
            self.network.id,
            mempool.clone(),
            Feed::new(limits.feed_bytes),
            ProofCache::new(limits.shared_proof_bytes),
        );
        let Inbox { news, wishes, mut failures } = inbox;
        let meter = Meter::start(phones.handle(), dir);
        http::serve(listener, threads.handles(), service.clone(), meter, None, timing, limits);

        let upstreams = Upstreams::new(&self.network)?;
        let is_fetching = trouble.is_some() || state_sync::lacks_state(dir)?;
        if trouble.is_none() {
            ownership::check(dir, &self.network.founding, &limits, is_fetching)?;
        }
        let chain = Chain::new(&self.network.founding)?;
        let puller_after =
            |header: &_| Puller::new(upstreams.clone(), chain.clone(), header, millis(timing.catch_up_timeout_ms));
        let mut spool = None;
        if is_fetching {
            let fetch = async {
                // A repair needs no recent header, and leaves the state at its old height.
                if !matches!(trouble, Some(Error::Node(NodeError::Store(StoreError::Damaged(_))))) {
                    let newest = upstreams.newest().await?;
                    let last = Height(newest.height.0.saturating_add(limits.blocks_kept.unwrap_or(u64::MAX)));
                    spool =
                        Some(Spool::start(dir, puller_after(&newest), last).map_err(cannot("keep blocks in", dir))?);
                }
                state_sync::fetch(dir, &upstreams.servers, None, &limits, trouble, false, attempts).await
            };
            let Some(fetched) = run::until_stopped(phones, fetch, &mut stop) else { return Ok(()) };
            fetched?;
        }
        let store = DiskStore::open(&dir.join(STATE))?;
        let (database, saved) = Database::open(Arc::new(store), limits.memory_budget())?;
        check_network(&self.network.founding, &database, &saved)?;
        ownership::label(dir, &self.network.founding, &[DATA])?;
        super::capacity::warn(dir, &database, &saved, &limits)?;
        let Some(header) = run::until_stopped(phones, upstreams.header(saved.height()), &mut stop) else {
            return Ok(());
        };
        let (header, started) = header?;
        database.header().map_or(Ok(()), |own| NodeError::unless_same_block(&own, header.block))?;
        if header.state != saved.root() {
            return Err(Error::Foreign(header.height));
        }
        tracing::info!(height = %header.height, "started");
        phones.spawn(readings::relay(upstreams.clone(), service.clone(), wishes));
        phones.spawn(lag::watch(upstreams.clone(), service.clone(), self.network.founding.committee.faults()));
        let sockets_max = memory::write_sockets_max(self.network.founding.committee.0.len());
        phones.spawn(writes::relay(upstreams.clone(), service.clone(), mempool, news, sockets_max));

        let (runs, pulled) = mpsc::channel(1);
        let first = header.clone();
        let pull = async {
            let (runs, mut last) = (runs, first);
            if let Some(spool) = spool {
                last = spool.replay(last, &upstreams, &chain, &runs).await;
            }
            puller_after(&last).run(runs, |run, _, _| run).await
        };
        phones.spawn(attempts.record.clone().sync_periodically());
        let follower = Follower { database, service, record: attempts.record.clone(), started, timing, limits };
        thread::scope(|scope| {
            let follower = scope.spawn(|| follower.run(header, saved, pulled));
            // On this thread, so that no crowd of clients delays a block. Each side ends when the other does.
            let ended = phones.block_on(async {
                tokio::select! {
                    Some(failure) = failures.recv() => Some(Err(failure.into())),
                    ended = pull => Some(ended),
                    () = stop => None,
                }
            });
            let followed = follower.join().expect("the follower does not panic");
            ended.map_or(Ok(()), |ended| followed.and(ended))
        })
    }
}
