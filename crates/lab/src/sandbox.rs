//! Openhand on this machine, for as long as one demo, benchmark or test needs it.

use crate::{
    openhand,
    openhand::{Keys, OpenhandError, Rules},
};
use std::path::Path;
use tempfile::TempDir;
use troth_cli::{
    Interrupt,
    cluster::{
        local,
        local::{Cluster, ClusterError, Ports},
        publish,
    },
};
use troth_model::Network;
use troth_server::Extras;
use troth_testkit::workload::Ledger;

/// A local cluster on free ports and in a temporary folder. Dropping it leaves no process and no file.
pub struct Sandbox {
    // Fields drop in this order, so the servers stop before their folders go.
    publisher: Option<publish::Running>,
    cluster: Cluster,
    keys: Keys,
    dir: TempDir,
    _ports: Ports,
}

/// What a sandbox runs. The network lists the mirrors after the servers.
#[derive(Clone, Copy, Debug)]
pub struct Layout {
    pub servers: usize,
    pub mirrors: usize,
    pub tls: bool,
    pub has_publisher: bool,
}

impl Sandbox {
    /// Returns once every server answers. `binary` is `troth`. Call it outside any async runtime.
    pub fn start(
        binary: &Path,
        ledger: &Ledger,
        rules: Rules,
        servers: usize,
        interrupt: &Interrupt,
    ) -> Result<Self, OpenhandError> {
        Self::with_layout(
            binary,
            ledger,
            rules,
            Layout { servers, mirrors: 0, tls: false, has_publisher: false },
            interrupt,
        )
    }

    pub fn with_layout(
        binary: &Path,
        ledger: &Ledger,
        rules: Rules,
        Layout { servers, mirrors, tls, has_publisher }: Layout,
        interrupt: &Interrupt,
    ) -> Result<Self, OpenhandError> {
        let dir = TempDir::with_prefix("troth-").map_err(OpenhandError::Scratch)?;
        let ports = Ports::reserve().map_err(|reason| ClusterError::Port { address: "127.0.0.1".into(), reason })?;
        let (voters, mirrors) = local::loopback_with_mirrors(ports.first(), servers, mirrors)?;
        let mut publishers = publish::loopback(ports.first(), voters.len() + mirrors.len());
        publishers.retain(|_| has_publisher);
        openhand::found(
            dir.path(),
            ledger,
            rules,
            voters,
            &Extras { mirrors, tls, publishers, ..Extras::default() },
            interrupt,
        )?;
        let keys = Keys::read(&dir.path().join("keys"))?;
        let mut cluster = Cluster::start(binary, dir.path())?.temporary();
        cluster.wait_until_ready(interrupt)?;
        let publisher = publish::Running::local(dir.path());
        let publisher = publisher.map_err(|error| troth_server::Error::Failed(format!("{error:#}")))?;
        Ok(Self { publisher, cluster, keys, dir, _ports: ports })
    }

    pub fn stop_publisher(&mut self) {
        self.publisher = None;
    }

    pub fn dir(&self) -> &Path {
        self.dir.path()
    }

    pub fn network(&self) -> &Network {
        self.cluster.network()
    }

    pub fn keys(&self) -> &Keys {
        &self.keys
    }

    pub fn pids(&self) -> Vec<u32> {
        (0..self.network().servers.len()).filter_map(|server| self.cluster.pid(server)).collect()
    }
}
