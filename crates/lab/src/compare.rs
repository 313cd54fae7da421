//! Queries a core: Troth beside PostgreSQL, which proves nothing, on the same rows and the same list of queries.
//!
//! Both servers are held to one core and take turns on it, while their clients run on the others. A rate is right answers
//! over the CPU time of all a server's processes, so the kernel's work counts and a slow client does not.

mod cores;
mod postgres;
mod troth;
mod work;

pub use work::{Shape, Work};

use crate::openhand::OpenhandError;
use cores::{Cores, cpu_seconds};
use futures_util::future::try_join_all;
use postgres::Postgres;
use std::{
    io,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::{Duration, Instant},
};
use tokio::{runtime::Runtime, task::JoinSet};
use troth::Troth;
use troth_cli::{
    Interrupt,
    cluster::local::{ClusterError, Ports},
};
use work::{Answer, Case, Query};

/// Either server may keep this much in its own cache.
const CACHE_MIB: u32 = 4096;

/// Two servers that hold the same rows. Dropping it leaves no process and no file.
pub struct Comparison {
    troth: Troth,
    postgres: Postgres,
    clients: Runtime,
    interrupt: Interrupt,
    _ports: [Ports; 2],
}

/// One server's turn at one shape of query.
#[derive(Clone, Copy, Debug)]
pub struct Turn {
    pub per_cpu_second: f64,
    /// How much of the core it used. Well below 1, its clients were too slow or the machine was busy.
    pub busy: f64,
}

#[derive(Debug, thiserror::Error)]
pub enum CompareError {
    #[error("PostgreSQL did not start: {0}")]
    PostgresStopped(String),
    #[error("the servers need one core, and their clients at least one more")]
    Cores,
    #[error("{server} gave a wrong answer to {query}")]
    Wrong { server: &'static str, query: String },
    #[error("PostgreSQL failed")]
    Postgres(#[from] tokio_postgres::Error),
    #[error(transparent)]
    Troth(#[from] OpenhandError),
    #[error(transparent)]
    Cluster(#[from] ClusterError),
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("interrupted")]
    Interrupted,
}

trait Server {
    type Client: Client;
    /// It is tried with few and with many, and keeps its better rate.
    const CONNECTIONS: [usize; 2];

    async fn connect(&self) -> Result<Self::Client, CompareError>;
    async fn pids(&self) -> Result<Vec<u32>, CompareError>;
}

trait Client: Send + Sync + 'static {
    const SERVER: &str;

    fn ask(&self, query: &Query) -> impl Future<Output = Result<Answer, CompareError>> + Send;
}

impl Comparison {
    /// Says what is missing, before any time is spent on rows.
    pub fn check_machine() -> Result<(), CompareError> {
        troth_testkit::postgres::programs()?;
        Cores::divide().map(drop)
    }

    /// `binary` is `troth`. Call it outside any async runtime. The calling thread leaves the servers' core for good.
    pub fn start(binary: &Path, work: &Work, interrupt: &Interrupt) -> Result<Self, CompareError> {
        let (cores, ports) = (Cores::divide()?, [Ports::reserve()?, Ports::reserve()?]);
        cores.keep_off_servers()?;
        let clients = Runtime::new()?;
        let postgres = clients.block_on(Postgres::start(work, ports[0].first(), &cores, interrupt))?;
        let troth = Troth::start(binary, work, ports[1].first(), &cores, interrupt)?;
        Ok(Self { troth, postgres, clients, interrupt: interrupt.clone(), _ports: ports })
    }

    /// Troth's turn, then PostgreSQL's. Each spends `time` on each number of connections.
    pub fn round(&self, cases: &Arc<[Case]>, time: Duration) -> Result<[Turn; 2], CompareError> {
        self.clients.block_on(async {
            Ok([self.turn(&self.troth, cases, time).await?, self.turn(&self.postgres, cases, time).await?])
        })
    }

    async fn turn<S: Server>(&self, server: &S, cases: &Arc<[Case]>, time: Duration) -> Result<Turn, CompareError> {
        let mut best = Turn { per_cpu_second: 0.0, busy: 0.0 };
        for connections in S::CONNECTIONS {
            let connect = async |_| server.connect().await.map(Arc::new);
            let clients = try_join_all((0..connections).map(connect)).await?;
            self.press(&clients, cases, Duration::ZERO).await?; // Warms the caches.

            let pids = server.pids().await?;
            let (before, started) = (cpu_seconds(&pids)?, Instant::now());
            let answers = self.press(&clients, cases, time).await?;
            let cpu_s = cpu_seconds(&pids)? - before;
            let turn = Turn { per_cpu_second: answers as f64 / cpu_s, busy: cpu_s / started.elapsed().as_secs_f64() };
            if turn.per_cpu_second > best.per_cpu_second {
                best = turn;
            }
        }
        Ok(best)
    }

    /// Goes round the list, once at least and for `time` at least, and returns how many answers came. All were right.
    async fn press<C: Client>(
        &self,
        clients: &[Arc<C>],
        cases: &Arc<[Case]>,
        time: Duration,
    ) -> Result<usize, CompareError> {
        let (end, next) = (Instant::now() + time, Arc::new(AtomicUsize::new(0)));
        let ask = |client: &Arc<C>| {
            let (client, cases, next, interrupt) =
                (client.clone(), cases.clone(), next.clone(), self.interrupt.clone());
            async move {
                while !interrupt.happened() {
                    let Case { query, answer } = &cases[next.fetch_add(1, Ordering::Relaxed) % cases.len()];
                    if client.ask(query).await? != *answer {
                        return Err(CompareError::Wrong { server: C::SERVER, query: query.sql() });
                    }
                    if next.load(Ordering::Relaxed) >= cases.len() && Instant::now() >= end {
                        return Ok(());
                    }
                }
                Err(CompareError::Interrupted)
            }
        };
        clients.iter().map(ask).collect::<JoinSet<_>>().join_all().await.into_iter().collect::<Result<(), _>>()?;
        Ok(next.load(Ordering::Relaxed))
    }
}
