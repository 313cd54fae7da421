//! A mirror: a server without a vote, which follows any server or mirror without its permission or its trust.
//!
//! ```text
//! upstreams ─▶ puller ─▶ follower ─▶ newest certified state ─▶ Service ◀─ clients, and other mirrors
//!     ▲                                                          │
//!     └──────────── batches of nonces, and transactions ─────────┘
//! ```
//!
//! A validator's folder is run in the same way while it cannot vote: see [`crate::lifecycle::roles`].
//! It keeps no log: all that it has not saved can be pulled again. See `journal/mirrors.md`.

mod folder;
mod follower;
mod lag;
mod last_known;
mod own_log;
mod puller;
mod race;
mod readings;
mod spool;
mod turns;
mod upstreams;
mod writes;

use futures::FutureExt;
use std::{
    net::SocketAddr,
    path::Path,
    pin::{Pin, pin},
    sync::{Arc, OnceLock},
};
use tokio::{runtime::Runtime, sync::mpsc};
use troth_database::StoreError;
use troth_model::{Header, Height, Network, ServerAddress, Timestamp};
use troth_trie::DiskStore;

use crate::{
    Error, api,
    folder::{DATA, LOG, STATE, cannot},
    host::{blocking, usage::Meter},
    lifecycle::{
        platform::Port,
        roles::{self, Operator},
        supervisor::{keep_running, until_stopped},
    },
    membership::roster::Roster,
    memory,
    recovery::{
        position::saved_replica,
        state_sync::{self, ownership},
    },
    settings::address::{Address, servers_here},
    transport::tls,
    witness::Witness,
};
use folder::Settings;
use follower::Follower;
use own_log::OwnLog;
use puller::Puller;
use spool::Spool;
use troth_node::{
    Error as NodeError, Limits, Service, Timing, execution::Replica, feed::Feed, history::FinalBlock, mempool::Mempool,
    service::Inbox, settings::millis, states::proof_cache::ProofCache,
};
use upstreams::Upstreams;

pub struct Mirror {
    pub network: Network,
    pub listen: SocketAddr,
    /// The URLs of the servers or mirrors to follow. With none, it follows the network's voters.
    pub follow: Vec<String>,
}

/// One attempt to follow the chain, in a mirror's folder or a validator's.
pub(crate) struct Following<'a> {
    pub dir: &'a Path,
    pub roster: &'a Roster,
    /// The URLs to follow. With none, it follows the validators wherever they go.
    pub follow: &'a [String],
    /// A mirror has none, and neither has a validator that has deleted its key.
    pub operator: Option<Operator<'a>>,
    pub timing: Timing,
    pub limits: Limits,
}

impl Mirror {
    /// Runs in `dir` until `stop` is ready, or until it fails. It must not be called from an async task.
    ///
    /// If its state is missing or damaged, or nobody has the blocks that it lacks, it fetches a snapshot and carries on.
    /// At a fork it fails, and keeps its state.
    pub fn run(self, dir: &Path, stop: impl Future<Output = ()>) -> Result<(), Error> {
        let listed = self.network.servers.iter().filter_map(|server| server.host_and_port().parse().ok());
        let listed: Vec<Address> = listed.collect();
        let servers = servers_here(&listed);
        let roster = Roster::open(dir, &self.network)?;
        upstreams(&roster, &self.follow)?; // Before anything is written.
        let (Settings { metrics_listen, tls, timing, limits }, mut stop) = (Settings::read(dir)?, pin!(stop));
        let limits = memory::fit_folder(dir, limits, servers, &roster)?;
        let _watchdog = memory::Watchdog::start(&roster)?;
        let following = Following { dir, roster: &roster, follow: &self.follow, operator: None, timing, limits };
        let mut acceptor = None;
        let (id, memory_bytes) = (self.network.id, limits.memory_bytes);
        keep_running(dir, id, memory_bytes, servers, metrics_listen, |phones, threads, trouble, attempts| {
            let acceptor =
                tls::Acceptor::resume(&mut acceptor, dir, tls.as_ref(), (&self.network, None), phones.handle())?;
            let listener = phones.block_on(async { api::Listener::bind(self.listen) });
            let listener = listener.map_err(|cause| Error::MirrorListen { address: self.listen, cause })?;
            let (listener, meter) = (listener.with_acceptor(acceptor), Meter::start(phones.handle(), dir));
            let port = Box::new(|endpoints| api::serve(listener, threads.handles(), meter, endpoints));
            following.serve((port, attempts), phones, trouble, stop.as_mut())
        })
    }
}

fn upstreams(roster: &Roster, follow: &[String]) -> Result<Upstreams, Error> {
    let mut network = roster.network();
    match follow {
        [] => network.servers.truncate(roster.trust().committee().0.len()),
        urls => network.servers = urls.iter().map(|url| ServerAddress { url: url.clone() }).collect(),
    }
    Upstreams::new(roster, &network)
}

impl Following<'_> {
    /// `trouble` is what ended the last attempt.
    pub fn serve(
        &self,
        (port, attempts): (Port, &mut state_sync::Attempts),
        phones: &Runtime,
        trouble: Option<&Error>,
        mut stop: Pin<&mut impl Future<Output = ()>>,
    ) -> Result<(), Error> {
        let Self { dir, roster, follow, timing, limits, .. } = *self;
        let mempool = Mempool::new(limits.pending_bytes, limits.member_bytes_per_s);
        let (service, inbox) = Service::new(
            roster.trust().id(),
            mempool.clone(),
            Feed::new(limits.feed_bytes),
            ProofCache::new(limits.shared_proof_bytes),
        );
        let Inbox { news, wishes, mut failures } = inbox;
        service.states.epochs.catch_up_with(&roster.trust());
        if let Some(voted) = self.operator.and_then(|operator| operator.candidate) {
            service.status.note_suspect(voted.lock().is_suspect());
        }
        port(api::Endpoints { service: service.clone(), roster: roster.clone(), validator: None, timing, limits });

        let mut witnessed = None;
        if self.operator.is_none() {
            let witness = Witness::open(dir, roster.clone())?;
            witnessed = witness.newest().cloned();
            phones.spawn(witness.run_beside(service.clone()));
        }
        let has_state = !state_sync::lacks_state(dir)?;
        let refresh = async {
            match (self.is_validator(), has_state) {
                (true, true) => roster.refresh_briefly().await,
                (true, false) => roster.refresh_after_loss().await?,
                // The chain may be waiting for it, and `cluster join` has made its file by a survey of all.
                (false, _) if self.operator.is_some_and(|operator| operator.is_newcomer()) => roster.keep_up().await,
                (false, true) => roster.try_refresh().await?,
                (false, false) => roster.refresh_from_all().await?,
            }
            Ok::<_, Error>(())
        };
        if follow.is_empty() {
            let Some(refreshed) = until_stopped(phones, refresh, &mut stop) else { return Ok(()) };
            refreshed?;
        }
        let is_awaited = self.is_validator();
        let upstreams = if is_awaited { Upstreams::everyone(roster)? } else { upstreams(roster, follow)? };
        phones.spawn(roster.clone().keep_adding_roots(upstreams.servers.clone()));
        let puller_after = |header: &_| Puller::new(upstreams.clone(), header, millis(timing.catch_up_timeout_ms));
        let mut spool = None;
        let is_fetching = trouble.is_some() || !has_state;
        if trouble.is_none() {
            ownership::check(dir, roster.trust().founding(), &limits, is_fetching)?;
        }
        if is_fetching && self.is_validator() {
            return Err(Error::NewRole);
        } else if is_fetching {
            let fetch = async {
                // A repair needs no recent header, and leaves the state at its old height.
                if !matches!(trouble, Some(Error::Node(NodeError::Store(StoreError::Damaged(_))))) {
                    let newest = upstreams.newest().await?;
                    let last = Height(newest.height.0.saturating_add(limits.blocks_kept.unwrap_or(u64::MAX)));
                    spool =
                        Some(Spool::start(dir, puller_after(&newest), last).map_err(cannot("keep blocks in", dir))?);
                }
                state_sync::fetch(dir, &upstreams.servers, None, &limits, trouble, None, attempts).await
            };
            // A mirror's snapshot needs a new block, and that may need this server's vote.
            let fetch = async {
                tokio::select! {
                    biased;
                    fetched = fetch => fetched,
                    () = self.becomes_validator() => Err(Error::NewRole),
                    () = roster.finds_other_upstreams(&upstreams.servers), if follow.is_empty() => Err(Error::NewRole),
                    () = roster.finds_later_history(&upstreams.servers) => Err(Error::NewRole),
                }
            };
            let Some(fetched) = until_stopped(phones, fetch, &mut stop) else { return Ok(()) };
            fetched?;
        }
        let mut replica = self.open(phones, &service, &upstreams)?;
        let database = replica.database().clone();
        let own_log = dir.join(crate::folder::LOG);
        phones.spawn(crate::recovery::old_logs::keep_deleting_erased(own_log, service.clone(), limits.blocks_kept));
        let Some(unreached) = self.replay_own_log(&mut replica, &service, attempts.record.newest(), stop.as_mut())?
        else {
            return Ok(());
        };
        if self.operator.is_none() {
            let saved = (replica.header().clone(), replica.state().clone());
            phones.spawn(last_known::offer_saved(upstreams.clone(), service.clone(), saved, witnessed));
        }
        let untold = self.first_untold_epoch(replica.header());
        let Some(start) = until_stopped(phones, self.start(&replica, &upstreams), &mut stop) else { return Ok(()) };
        upstreams.check_for_restart(untold)?;
        let (header, started) = (replica.header().clone(), Arc::new(start?.map_or_else(OnceLock::new, OnceLock::from)));
        if self.operator.is_some() {
            // The next epoch has begun, so nobody needs a leaver's last blocks any more.
            service.states.stop_answering();
        }
        let first_height = header.height;
        let date_start = async {
            if started.get().is_none() {
                _ = started.set(upstreams.header(first_height).await?.1);
            }
            std::future::pending().await
        };
        tracing::info!(height = %header.height, "started");
        phones.spawn(readings::relay(upstreams.clone(), service.clone(), wishes));
        phones.spawn(lag::watch(upstreams.clone(), service.clone()));
        phones.spawn(lag::watch_age(service.clone()));
        let sockets_max = memory::write_sockets_max(roster.trust().committee().0.len());
        phones.spawn(writes::relay(upstreams.clone(), service.clone(), mempool, news, sockets_max));
        phones.spawn(roster.clone().keep_up_with(service.clone()));
        self.operator.iter().for_each(|operator| operator.announce(phones, &service, roster.advertised()));

        let (runs, pulled) = mpsc::channel(1);
        let pull = async {
            let (runs, mut last) = (runs, header);
            if let Some(spool) = spool {
                last = spool.replay(last, &upstreams, &runs).await;
            }
            let closed = runs.clone();
            tokio::select! {
                biased;
                ended = puller_after(&last).run(runs, |run, _, _| run) => ended,
                () = closed.closed() => Ok(()),
            }
        };
        phones.spawn(attempts.record.clone().sync_periodically());
        if self.is_validator() {
            phones.spawn(roles::explain_standstill(roster.clone(), attempts.record.clone()));
        }
        let follower = Follower {
            upstreams: upstreams.servers.clone(),
            key: self.operator.as_ref().map(|operator| operator.key.public()),
            stops_at_restart_from: untold,
            database,
            service: service.clone(),
            record: attempts.record.clone(),
            unreached,
            started: started.clone(),
            timing,
            limits,
        };
        let watch = async {
            tokio::select! {
                biased;
                Some(failure) = failures.recv() => Some(Err(failure.into())),
                () = stop => None,
                failure = upstreams.finds_restart(untold) => Some(Err(failure)),
                () = roster.finds_other_upstreams(&upstreams.servers), if follow.is_empty() => Some(Err(Error::NewRole)),
                // A mirror can do without f upstreams, but in a bare quorum the one that is missing may be all that answers.
                () = roster.supersedes(&upstreams.servers), if is_awaited => Some(Err(Error::NewRole)),
                ended = roles::retire(dir, self.operator.as_ref(), roster, &service) => Some(ended),
                ended = pull => Some(ended),
                failed = date_start => Some(failed),
            }
        };
        // It pulls on this thread, so that no crowd of clients delays a block. Each side ends when the other does.
        let (followed, ended) = blocking::join(phones, follower.run(replica, pulled), watch);
        roster.follow(upstreams.servers.signature_cache().trust().proofs());
        ended.map_or(Ok(()), |ended| upstreams.check_for_restart(untold).and(followed).and(ended))
    }

    /// The first epoch whose end this server would stop at if it were a restart. A mirror follows only the restarts that its
    /// `network.json` proves, or that lie behind its `own` header. A validator or a candidate goes where its committee does.
    fn first_untold_epoch(&self, own: &Header) -> u64 {
        match self.operator {
            Some(_) => u64::MAX,
            None => self.roster.file_epoch().max(own.epoch + u64::from(own.is_restart())),
        }
    }

    fn is_validator(&self) -> bool {
        self.operator.as_ref().is_some_and(|operator| self.roster.has_validator(operator.key.public()))
    }

    /// Opens the saved state, and tells all who need them of the epochs that it has reached.
    fn open(&self, phones: &Runtime, service: &Service, upstreams: &Upstreams) -> Result<Replica, Error> {
        let Self { dir, roster, limits, .. } = *self;
        let (trust, epochs) = (roster.trust(), &service.states.epochs);
        phones.block_on(state_sync::wait_until_released(&dir.join(STATE)));
        let store = DiskStore::open(&dir.join(STATE))?.cached_within(limits.memory_bytes);
        let (database, saved) = troth_node::execution::open_database(Arc::new(store), &limits)?;
        let replica = saved_replica(trust.founding(), database, saved, epochs)?;
        let (database, saved) = (replica.database(), replica.state());
        ownership::label(dir, trust.founding(), &[DATA])?;
        crate::host::capacity::warn(dir, database, saved, &limits)?;
        self.check_proofs_against(replica.header())?;
        roster.learn(epochs, saved);
        // A validator without a folder for its log fetches a state, which a candidate must not have to do on its admission.
        if self.operator.is_some_and(|operator| roster.last_epoch_of(operator.key.public()).is_none()) {
            ownership::label(dir, trust.founding(), &[LOG])?;
        }
        let signature_cache = upstreams.servers.signature_cache();
        signature_cache.follow(roster.trust().proofs()).map_err(|why| Error::Failed(why.to_string()))?;
        roster.follow(signature_cache.trust().proofs());
        epochs.catch_up_with(&signature_cache.trust());
        Ok(replica)
    }

    /// Starts the server again without its proofs, if they are of a history that was given up for that of its `own` header.
    ///
    /// A mirror keeps such proofs, since retired keys may have led it astray. A validator is one of those keys.
    fn check_proofs_against(&self, own: &Header) -> Result<(), Error> {
        let trust = self.roster.trust();
        let has_seat = self.operator.is_some_and(|it| trust.committee_of(own.epoch).0.contains(&it.key.public()));
        if has_seat && self.roster.note_own_header(own) { Err(Error::NewRole) } else { Ok(()) }
    }

    /// Returns the blocks of [`OwnLog::replay`], or `None` if the server is to stop.
    fn replay_own_log(
        &self,
        replica: &mut Replica,
        service: &Service,
        recorded: Option<FinalBlock>,
        mut stop: Pin<&mut impl Future<Output = ()>>,
    ) -> Result<Option<Vec<FinalBlock>>, Error> {
        if self.operator.is_none() {
            return Ok(Some(Vec::new()));
        }
        let (trust, mut is_stopping) = (self.roster.trust(), false);
        let log = OwnLog::find(self.dir, &trust, &self.limits)?;
        let unreached = log.replay(replica, service, recorded, || {
            is_stopping = is_stopping || stop.as_mut().now_or_never().is_some();
            is_stopping
        });
        if is_stopping {
            return Ok(None);
        }
        // A wrong execution can miss the end of an epoch, and go on into its void blocks.
        if !matches!(unreached, Err(Error::Node(NodeError::Diverged { .. }))) {
            self.check_proofs_against(replica.header())?;
        }
        if !self.is_validator()
            && let Err(failure) = log.offer_last_blocks(replica, service)
        {
            tracing::warn!("the blocks of the epoch before cannot be served: {failure}");
        }
        unreached.map(Some)
    }

    /// Returns once the newest committee has this server's key.
    async fn becomes_validator(&self) {
        if self.operator.is_none() {
            std::future::pending().await
        }
        while !self.is_validator() {
            self.roster.next_epoch().await;
        }
    }

    /// Checks the header of `replica`, and returns the time after which a header must be dated for clients to be answered under it.
    /// A mirror that starts in a halt learns that time only later.
    async fn start(&self, replica: &Replica, upstreams: &Upstreams) -> Result<Option<Timestamp>, Error> {
        let own = replica.header();
        let (header, started) = tokio::select! {
            biased;
            // The chain may be waiting for this server, so it cannot wait for a recent header. It answers no client.
            () = self.becomes_validator() => {
                let trust = self.roster.trust();
                upstreams.servers.signature_cache().follow(trust.proofs()).map_err(|why| Error::Failed(why.to_string()))?;
                if own.epoch == trust.epoch() {
                    return Err(Error::NewRole);
                }
                (own.clone(), Some(Timestamp(u64::MAX)))
            }
            failure = upstreams.finds_restart(self.first_untold_epoch(own)) => return Err(failure),
            proven = upstreams.header(own.height) => proven.map(|(header, time)| (header, Some(time)))?,
            header = last_known::header(upstreams, own.height), if self.operator.is_none() => (header, None),
            () = self.roster.finds_later_history(&upstreams.servers) => return Err(Error::NewRole),
            () = self.roster.finds_other_upstreams(&upstreams.servers), if self.follow.is_empty() => {
                return Err(Error::NewRole);
            }
        };
        NodeError::unless_same_block(own, header.block)?;
        if header == *own { Ok(started) } else { Err(Error::Foreign(header.height)) }
    }
}
