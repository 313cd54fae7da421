//! The real [`Platform`]: the ports, the files, and the engine on its own threads.

use commonware_runtime::{Runner, Spawner, Supervisor, tokio as engine};
use futures::future::LocalBoxFuture;
use parking_lot::Mutex;
use std::{
    any::Any,
    cell::OnceCell,
    io,
    net::{SocketAddr, TcpListener},
    path::Path,
    sync::Arc,
    time::Duration,
};
use tokio::runtime::Runtime;
use troth_database::State;
use troth_model::PublicKey;
use troth_node::{Error as NodeError, LogFailure, Step, VoteRecord};
use troth_trie::{DiskStore, Store};

use crate::{
    Error, api, folder,
    host::{diagnosis, usage::Meter},
    lifecycle::{
        platform::{Platform, Port, Preflight, SharedVoteFolder, Validator, VoteFolder},
        supervisor::STOP_WAIT,
    },
    membership::roster::Roster,
    memory,
    p2p::{handshake, machine, peers},
    settings::{Settings, address::servers_here},
    transport::tls,
    vote_record::VoteRecordFolder,
};

pub struct Native<'a> {
    pub dir: &'a Path,
    pub settings: &'a Settings,
    pub phones: &'a Runtime,
    pub threads: &'a api::Threads,
    pub acceptor: tls::Acceptor,
    /// It outlasts the attempt.
    pub voted: &'a OnceCell<Arc<Mutex<VoteRecordFolder>>>,
}

impl Native<'_> {
    fn open_voted(&self) -> Result<Arc<Mutex<VoteRecordFolder>>, Error> {
        if let Some(opened) = self.voted.get() {
            return Ok(opened.clone());
        }
        let (opened, _) = VoteRecordFolder::open(self.dir, self.settings.every_start_is_a_restore)?;
        Ok(self.voted.get_or_init(|| Arc::new(opened.into())).clone())
    }
}

impl Platform for Native<'_> {
    fn runtime(&self) -> &Runtime {
        self.phones
    }

    fn vote_folder(&self) -> Result<SharedVoteFolder, Error> {
        Ok(self.open_voted()?)
    }

    fn open_store(&self) -> Result<Arc<dyn Store>, Error> {
        Ok(Arc::new(DiskStore::open(&self.dir.join(folder::STATE))?.cached_within(self.settings.limits.memory_bytes)))
    }

    fn check_ports(&self) -> Result<(), Error> {
        let Settings { http_listen, peer_listen, .. } = *self.settings;
        TcpListener::bind(http_listen).map_err(taken("http_listen", http_listen))?;
        // The engine would panic on a port in use, so try it first.
        TcpListener::bind(peer_listen).map(drop).map_err(taken("peer_listen", peer_listen))
    }

    fn preflight(&self) -> Option<Preflight> {
        Some(Preflight::of(self.settings))
    }

    fn listen(&self) -> Result<Port<'_>, Error> {
        let address = self.settings.http_listen;
        let listener = self.phones.block_on(async { api::Listener::bind(address) });
        let listener = listener.map_err(taken("http_listen", address))?.with_acceptor(self.acceptor.clone());
        Ok(Box::new(|endpoints| {
            api::serve(listener, self.threads.handles(), Meter::start(self.phones.handle(), self.dir), endpoints);
        }))
    }

    fn serve_gossip_alone(&self, roster: Roster) -> Box<dyn Any> {
        let Settings { http_listen, limits, .. } = self.settings;
        Box::new(api::serve_gossip_alone(*http_listen, self.acceptor.clone(), roster, limits))
    }

    fn vote(&self, validator: Validator, interruption: LocalBoxFuture<Result<(), Error>>) -> Result<(), Error> {
        let Validator { server, key, founding, peers, delay } = validator;
        let (settings, voted, log) = (self.settings, self.open_voted()?, self.dir.join(folder::LOG));
        let cores = memory::cores(settings.limits.memory_bytes, servers_here(&settings.peers));
        let config = engine::Config::new()
            .with_worker_threads(engine_workers(cores))
            .with_storage_directory(&log)
            .with_read_write_timeout(peers::SILENCE_MAX)
            .with_catch_panics(false);
        let log_failure = &LogFailure::new(&log);
        let serve = |runtime: engine::Context| async move {
            let ahead = Duration::from_secs(settings.timing.clock_ahead_s.into());
            let runtime = machine::context(runtime, ahead, log_failure.clone(), voted);
            let (links, connections) = peers::connect(&runtime, settings.peer_listen, key, peers)?;
            let (links, fork) = handshake::guard(links, server.service(), founding.clone());
            let run = async {
                tokio::time::sleep(delay).await;
                server.run(runtime.child("server"), links).await
            };
            tokio::select! {
                Err(failure) = run => Err(failure.into()),
                fork = fork => Err(fork.into()),
                failure = connections => Err(failure),
                ended = interruption => {
                    ended?;
                    // The log already holds all that matters, so this is a courtesy to the engine and may be cut short.
                    let _ = runtime.stop(0, Some(STOP_WAIT)).await;
                    Ok(())
                }
            }
        };
        let mut ended = None;
        let caught =
            diagnosis::catch(|| engine::Runner::new(config).start(async |runtime| ended = Some(serve(runtime).await)));
        let ended = match ended {
            // A part that has lost the block log may report that before the log's own failure has been noted.
            None | Some(Err(Error::Node(NodeError::Mismatched(_) | NodeError::Failed(_)) | Error::Failed(_))) => {
                caught.and(log_failure.get().map(|failure| Err(failure.into())).or(ended).unwrap_or(Ok(())))
            }
            // Stopping can itself make a task panic, which must not hide why the server stopped.
            Some(ended) => ended,
        };
        ended.map_err(diagnosis::follow_up)
    }
}

impl VoteFolder for VoteRecordFolder {
    fn note_start(&mut self) -> io::Result<()> {
        self.note_start()
    }

    fn is_suspect(&self) -> bool {
        self.clearance().is_none()
    }

    fn prepare_for_admission(&mut self, committed: Option<u64>) -> io::Result<Option<u64>> {
        self.prepare_for_admission(committed)
    }

    fn clear_if_announced(&mut self, key: PublicKey, state: &State) -> io::Result<()> {
        self.clear_if_announced(key, state)
    }

    fn false_offers_max(&self) -> Option<usize> {
        self.false_offers_max()
    }

    fn allows_second_history(&self) -> bool {
        self.allows_second_history()
    }

    fn vote_record(&self) -> VoteRecord {
        self.vote_record()
    }

    fn binding_step(&self) -> Step {
        self.binding_step()
    }

    fn note_other_history(&mut self) -> io::Result<()> {
        self.note_other_history()
    }
}

/// The threads that carry the peers' messages and run the engine. Two wake each other for most messages, so only a server
/// with cores to spare gets a second. Whatever takes long must run on another thread.
/// See `journal/2027-01-10-one-worker-for-the-mesh.md`.
fn engine_workers(cores: usize) -> usize {
    if cores <= 4 { 1 } else { 2 }
}

fn taken(setting: &'static str, address: SocketAddr) -> impl FnOnce(io::Error) -> Error {
    move |cause| Error::Listen { setting, address, cause }
}
