//! Troth's side: a real server that is a whole network by itself, asked over HTTP by real phones.

use super::{
    CACHE_MIB, Client, CompareError, Cores, Server,
    work::{Answer, FUNDS, Query, Row, Work},
};
use crate::{
    openhand,
    openhand::{MEMBER_NAME, MEMBERS, OpenhandError, Rules},
};
use std::{fs, io, path::Path};
use tempfile::TempDir;
use troth_cli::{
    Interrupt,
    cluster::{
        local,
        local::{Cluster, ClusterError},
    },
};
use troth_client::{LightClient, Limits, Servers};
use troth_database::StateBuilder;
use troth_model::{Datum, Value};
use troth_server::Plan;
use troth_testkit::workload::Fund;

pub struct Troth {
    // Fields drop in this order, so the server stops before its folder goes.
    cluster: Cluster,
    _dir: TempDir,
}

impl Troth {
    pub fn start(
        binary: &Path,
        work: &Work,
        port: u16,
        cores: &Cores,
        interrupt: &Interrupt,
    ) -> Result<Self, CompareError> {
        let dir = TempDir::with_prefix("troth-").map_err(OpenhandError::Scratch)?;
        let (catalogue, servers) = (openhand::catalogue(Rules::Plain), local::loopback(port, 1)?);
        let plan = Plan { catalogue, members: MEMBERS, member_name: MEMBER_NAME.into(), servers };
        troth_server::found(dir.path(), plan, |genesis| fill(genesis, work, interrupt))?;
        set_cache(&dir.path().join("server-0/settings.toml"))?;
        let mut cluster = cores.on_servers(|| Cluster::start(binary, dir.path()))??.temporary();
        cluster.wait_until_ready(interrupt)?;
        Ok(Self { cluster, _dir: dir })
    }
}

fn fill(genesis: &mut StateBuilder, work: &Work, interrupt: &Interrupt) -> Result<(), OpenhandError> {
    let [funds, entries] = ["funds", "entries"].map(|name| genesis.catalogue().find(name).expect("it is declared").0);
    for id in 0..FUNDS as i64 {
        genesis.insert(funds, Fund { id, charity: id, name: String::new(), budget: 0 }.values())?;
    }
    for Row { numbers, memo } in work.rows() {
        if interrupt.happened() {
            return Err(OpenhandError::Interrupted);
        }
        let values: Vec<_> = numbers.iter().map(|&n| Value::Int(n)).chain([memo.as_str().into()]).collect();
        genesis.insert(entries, &values)?;
    }
    Ok(())
}

fn set_cache(path: &Path) -> io::Result<()> {
    let mut settings: toml::Table = fs::read_to_string(path)?.parse().map_err(io::Error::other)?;
    let limits = settings["limits"].as_table_mut().expect("a new folder's settings have that table");
    limits.insert("cache_bytes".into(), (i64::from(CACHE_MIB) << 20).into());
    // The same queries come again and again here, and the others must work each out anew.
    limits.insert("shared_proof_bytes".into(), 0.into());
    fs::write(path, settings.to_string())
}

impl Server for Troth {
    type Client = LightClient;
    /// Each query waits about 20 ms for a time reading, so fewer would leave the server idle.
    const CONNECTIONS: [usize; 2] = [200, 700];

    async fn connect(&self) -> Result<LightClient, CompareError> {
        Ok(LightClient::new(&Servers::new(self.cluster.network()).map_err(ClusterError::from)?, Limits::default()))
    }

    async fn pids(&self) -> Result<Vec<u32>, CompareError> {
        Ok(Vec::from_iter(self.cluster.pid(0)))
    }
}

impl Client for LightClient {
    const SERVER: &str = "Troth";

    async fn ask(&self, query: &Query) -> Result<Answer, CompareError> {
        let rows = openhand::ask(self, &query.sql()).await?.rows;
        let read = |row: &Vec<Datum>| match &row[..] {
            [numbers @ .., Datum::Text(memo)] => Answer::row(&std::array::from_fn(|n| number(&numbers[n])), memo),
            total => Answer::total(number(&total[0]), number(&total[1])),
        };
        Ok(rows.iter().map(read).sum())
    }
}

/// As [`Row`] has it. The sum of no rows is 0.
fn number(datum: &Datum) -> i64 {
    match datum {
        Datum::Integer(n) => *n as i64,
        Datum::Time(seconds) => *seconds,
        Datum::Text(kind) => (kind == "payment").into(),
        _ => 0,
    }
}
