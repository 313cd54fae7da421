//! Runs a node on a simulated machine.

use commonware_runtime::{Handle, Spawner, Supervisor, deterministic};
use futures_util::{FutureExt, future};
use std::{path::Path, time::SystemTime};
use troth_model::{Genesis, SecretKey};
use troth_node::{Context, Error, Limits, LogFailure, Server, Service, Timing, now};

use crate::{
    Disk, Misbehaviour,
    byzantine::ByzantineNode,
    files::SyncTime,
    hardware::{Hardware, SharedSpeed, Skew},
    memory::Memory,
    network::Wires,
};

/// One machine, as it was when its server was started.
pub struct Launcher {
    pub server: usize,
    pub started_at: SystemTime,
    pub founding: Genesis,
    pub key: SecretKey,
    pub wires: Wires,
    pub disk: Disk,
    pub memory: Memory,
    pub skew: Skew,
    pub sync_time: SyncTime,
    pub speed: SharedSpeed,
    pub limits: Limits,
    pub misbehaviour: Option<Misbehaviour>,
}

impl Launcher {
    /// It opens the node from the disk, unless its process has `opened` it.
    pub async fn launch(
        &self,
        runtime: &deterministic::Context,
        mut opened: Option<Server>,
    ) -> (Service, Handle<Error>) {
        let &Self { server, started_at, limits, misbehaviour, .. } = self;
        let Self { founding, key, wires, disk, memory, skew, sync_time, .. } = self;
        let byzantine = misbehaviour.map(|misbehaviour| ByzantineNode::new(misbehaviour, founding, key));
        let links = wires.connect(runtime, server, byzantine, false).await;

        // A twin starts from a copy of the disk, and its clock differs, so that its blocks do.
        let twin = (links.len() > 1).then(|| (disk.after_crash(0, || true), Skew::default()));
        twin.iter().for_each(|(_, twins_skew)| twins_skew.set(skew.ahead_ms() + 7));
        let copies = [(disk, skew)].into_iter().chain(twin.iter().map(|(disk, skew)| (disk, skew)));
        let copies = Vec::from_iter(copies.zip(links).map(|((disk, skew), links)| {
            let open = || Server::open(founding, key, disk.state.clone(), Timing::default(), limits);
            // A Byzantine node is never suspect.
            let memory = if misbehaviour.is_some() { Memory::trusting(&disk.voted.lock()) } else { memory.clone() };
            (
                opened.take().map_or_else(open, Ok).expect("the server opens"),
                links,
                skew.clone(),
                (disk.log.clone(), disk.voted.clone(), memory),
                sync_time.clone(),
            )
        }));

        let (speed, service) = (self.speed.clone(), copies[0].0.service());
        wires.shared.sources_of_epochs.lock().extend(copies.iter().map(|copy| copy.0.service().states.epochs.clone()));
        wires.shared.watch.lock().started(server, service.clone(), now(runtime));
        let task = runtime.child("server").with_attribute("number", server).spawn(async move |runtime| {
            let runs = copies.into_iter().enumerate().map(|(copy, (opened, links, skew, files, sync_time))| {
                let mut runtime = runtime.child("copy").with_attribute("copy", copy);
                let mut hardware = Hardware::new(&mut runtime, skew, files, sync_time, speed.clone());
                hardware.started_at = started_at;
                opened.run(Context::new(runtime, hardware, LogFailure::new(Path::new("log"))), links).boxed()
            });
            let (Err(failure), ..) = future::select_all(runs).await;
            failure
        });
        (service, task)
    }
}
