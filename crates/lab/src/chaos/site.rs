//! A local cluster with a relay on every link, and the ways to harm it.

use super::{ChaosError, RETURN_TIME_MAX, Storm, relay::Relay};
use crate::{
    liar::{Liar, Role},
    openhand,
    openhand::{OpenhandError, Rules},
};
use rustix::process::{Pid, Signal, kill_process};
use std::{
    fs, io,
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant},
};
use tokio::{runtime::Handle, time::timeout};
use troth_cli::{
    Interrupt,
    cluster::{
        local,
        local::{Cluster, Ports},
    },
};
use troth_client::Servers;
use troth_model::{Network, ServerAddress};
use troth_server::{Extras, Plan};

const POLL: Duration = Duration::from_millis(100);

pub struct Site {
    pub cluster: Cluster,
    /// Clients and mirrors come in by these, so that a liar can take a server's place.
    doors: Vec<Relay>,
    links: Vec<Link>,
    liars: Vec<Liar>,
    servers: Servers,
    runtime: Handle,
    _ports: Ports,
}

/// Between a server or mirror that dials, and one that is dialled.
struct Link {
    ends: [usize; 2],
    target: String,
    relay: Relay,
}

impl Site {
    pub fn start(
        binary: &Path,
        dir: &Path,
        Storm { servers, mirrors, .. }: Storm,
        runtime: &Handle,
        interrupt: &Interrupt,
    ) -> Result<Self, ChaosError> {
        let ports = Ports::reserve()?;
        let (addresses, mirrors) = local::loopback_with_mirrors(ports.first(), servers, mirrors)?;
        let plan = Plan {
            catalogue: openhand::catalogue(Rules::Plain),
            members: openhand::MEMBERS,
            member_name: openhand::MEMBER_NAME.into(),
            servers: addresses.clone(),
        };
        let extras = Extras { mirrors, ..Extras::default() };
        let network = troth_server::found_with(dir, plan, &extras, |_| Ok::<_, OpenhandError>(()))?;

        let door = |server: &ServerAddress| runtime.block_on(Relay::start(host(&server.url)));
        let (doors, mut links) = (network.servers.iter().map(door).collect::<io::Result<Vec<_>>>()?, Vec::new());
        for from in 0..doors.len() {
            let mut link = |to, target: String| {
                let relay = runtime.block_on(Relay::start(&target))?;
                let address = relay.address().to_string();
                links.push(Link { ends: [from, to], target, relay });
                io::Result::Ok(address)
            };
            let folder = local::folder(dir, &network, from);
            if from < servers {
                let peers = (0..servers).map(|to| link(to, addresses[to].peer.clone()));
                set_peers(&folder, peers.collect::<Result<_, _>>()?)?;
            } else {
                let followed = if (from - servers) % 2 == 0 { 0..servers } else { from - 1..from };
                let upstreams = followed.map(|to| link(to, doors[to].address().to_string()));
                set_upstreams(&folder, &network, upstreams.collect::<Result<_, _>>()?)?;
            }
        }

        let mut cluster = Cluster::start(binary, dir)?.temporary();
        cluster.wait_until_ready(interrupt)?;
        let (servers, runtime) = (Servers::new(&network)?, runtime.clone());
        Ok(Self { cluster, doors, links, liars: Vec::new(), servers, runtime, _ports: ports })
    }

    /// With the servers' own addresses.
    pub fn network(&self) -> &Network {
        self.cluster.network()
    }

    pub fn network_for_clients(&self) -> Network {
        let mut network = self.network().clone();
        for (server, door) in network.servers.iter_mut().zip(&self.doors) {
            server.url = format!("http://{}", door.address());
        }
        network
    }

    /// Every other server tells the truth.
    pub fn set_liars(&mut self, roles: &[Role]) -> io::Result<()> {
        self.doors.iter().zip(self.servers.urls()).for_each(|(door, own)| door.lead_to(Some(host(own))));
        self.liars.clear();
        for role in roles {
            let honest = &self.network().servers[role.server].url;
            let liar = self.runtime.block_on(Liar::start(role.lie, honest, self.servers.catalogue().clone()))?;
            self.doors[role.server].lead_to(Some(host(liar.url())));
            self.liars.push(liar);
        }
        Ok(())
    }

    /// Parts `side` from the other servers and mirrors, and mends every other link. Clients still reach both sides.
    pub fn cut_off(&self, side: &[usize]) {
        for Link { ends: [from, to], target, relay } in &self.links {
            relay.lead_to((side.contains(from) == side.contains(to)).then_some(target));
        }
    }

    pub fn signal(&self, server: usize, signal: Signal) -> io::Result<()> {
        let pid = self.cluster.pid(server).and_then(|pid| Pid::from_raw(pid as i32));
        Ok(pid.map_or(Ok(()), |pid| kill_process(pid, signal))?)
    }

    pub fn wipe(&self, server: usize) -> io::Result<()> {
        fs::remove_dir_all(self.path(server, "data"))
    }

    pub fn back_up(&self, server: usize) -> io::Result<()> {
        copy(&self.path(server, "data"), &self.path(server, "backup"))
    }

    pub fn restore(&self, server: usize) -> io::Result<()> {
        self.wipe(server)?;
        fs::rename(self.path(server, "backup"), self.path(server, "data"))
    }

    /// Waits until every server and mirror has a block that none had before. If one never does, it says which and why.
    pub fn recover(&mut self, interrupt: &Interrupt) -> Result<(), String> {
        let began = Instant::now();
        let before = (0..self.doors.len()).filter_map(|server| self.height(server)).max();
        for server in 0..self.doors.len() {
            while self.height(server) <= before && !interrupt.happened() {
                if let Some(stopped) = self.cluster.next_stopped() {
                    return Err(stopped.to_string());
                }
                if began.elapsed() > RETURN_TIME_MAX {
                    return Err(format!("server {server} had no new block after {} s", RETURN_TIME_MAX.as_secs()));
                }
                thread::sleep(POLL);
            }
        }
        Ok(())
    }

    fn height(&self, server: usize) -> Option<u64> {
        let status = self.runtime.block_on(async { timeout(10 * POLL, self.servers.status(server)).await });
        let status = status.ok()?.ok().filter(|status| status.ready)?;
        Some(status.height?.0)
    }

    fn path(&self, server: usize, name: &str) -> PathBuf {
        self.cluster.folder(server).join(name)
    }
}

fn host(url: &str) -> &str {
    url.trim_start_matches("http://")
}

fn set_upstreams(folder: &Path, network: &Network, hosts: Vec<String>) -> io::Result<()> {
    let servers = hosts.iter().map(|host| ServerAddress { url: format!("http://{host}") }).collect();
    // One that follows a wiped mirror has to take a snapshot, and the run would stand still while it waited.
    fs::write(folder.join("settings.toml"), "timing.catch_up_timeout_ms = 2000")?;
    fs::write(folder.join("network.json"), serde_json::to_vec(&Network { servers, ..network.clone() })?)
}

fn set_peers(folder: &Path, peers: Vec<String>) -> io::Result<()> {
    let path = folder.join("settings.toml");
    let mut settings: toml::Table = fs::read_to_string(&path)?.parse().map_err(io::Error::other)?;
    settings.insert("peers".into(), peers.into());
    fs::write(path, settings.to_string())
}

fn copy(from: &Path, to: &Path) -> io::Result<()> {
    if !from.is_dir() {
        return fs::copy(from, to).map(drop);
    }
    fs::create_dir(to)?;
    fs::read_dir(from)?.try_for_each(|entry| entry.and_then(|entry| copy(&entry.path(), &to.join(entry.file_name()))))
}
