//! PostgreSQL's side: a private server on loopback TCP, given every advantage that we could find.
//!
//! Its columns are narrow. Q1 and Q2 read only an index that holds whole rows, and Q3 one row of a summary table whose
//! upkeep is not timed. Statements are prepared and planned once, and rows are sent in binary.

use super::{
    CACHE_MIB, Client, CompareError, Cores, Server,
    work::{Answer, Query, Row, Work, month_of},
};
use futures_util::SinkExt;
use rustix::process::{Pid, Signal, kill_process};
use std::{
    fs::{self, File},
    io::Cursor,
    pin::pin,
    process::Child,
    time::Duration,
};
use tempfile::TempDir;
use tokio_postgres::{NoTls, Statement};
use troth_cli::Interrupt;
use troth_testkit::postgres::command;

const SETTINGS: &str = "listen_addresses=127.0.0.1 unix_socket_directories= maintenance_work_mem=1GB \
    wal_level=minimal max_wal_senders=0 autovacuum=off max_parallel_workers=0 max_parallel_workers_per_gather=0 \
    jit=off random_page_cost=1.1 plan_cache_mode=force_generic_plan";

/// A table that is made and filled in one transaction costs no log.
const TABLE: &str = "BEGIN;
    CREATE TABLE entries (id bigint, charity smallint, fund smallint, kind smallint, amount int, at int, party int,
        category smallint, country smallint, memo text, month smallint)";

const INDEXES: &str = "ALTER TABLE entries ADD PRIMARY KEY (id);
    CREATE INDEX ON entries (fund, kind, month, amount) INCLUDE (id, at, party, charity, category, country, memo);
    CREATE TABLE totals AS SELECT fund, (month / 12)::smallint AS year, count(*), sum(amount)
        FROM entries WHERE kind = 1 GROUP BY 1, 2;
    ALTER TABLE totals ADD PRIMARY KEY (fund, year);
    COMMIT";

const ROWS: &str = "SELECT id, charity, fund, kind, amount, at, party, category, country, memo FROM entries";

pub struct Postgres {
    process: Child,
    port: u16,
    dir: TempDir,
}

pub struct Connection {
    client: tokio_postgres::Client,
    month: Statement,
    days: Statement,
    total: Statement,
    row: Statement,
}

impl Postgres {
    pub async fn start(work: &Work, port: u16, cores: &Cores, interrupt: &Interrupt) -> Result<Self, CompareError> {
        let dir = TempDir::with_prefix("troth-postgres-")?;
        let made = command("initdb", dir.path())?.args(["-U", "postgres", "-A", "trust", "--no-locale"]).output()?;
        if !made.status.success() {
            return Err(CompareError::PostgresStopped(String::from_utf8_lossy(&made.stderr).trim().into()));
        }
        let settings = format!("{SETTINGS} port={port} shared_buffers={CACHE_MIB}MB");
        let mut server = command("postgres", dir.path())?;
        server.args(settings.split(' ').flat_map(|setting| ["-c", setting]));
        server.stderr(File::create(dir.path().join("log"))?);
        let mut postgres = Self { process: cores.on_servers(|| server.spawn())??, port, dir };
        fill(&postgres.first_client().await?, work, interrupt).await?;
        Ok(postgres)
    }

    async fn first_client(&mut self) -> Result<tokio_postgres::Client, CompareError> {
        while self.process.try_wait()?.is_none() {
            match self.client().await {
                Ok(client) => return Ok(client),
                Err(_) => tokio::time::sleep(Duration::from_millis(50)).await,
            }
        }
        Err(CompareError::PostgresStopped(fs::read_to_string(self.dir.path().join("log"))?.trim().into()))
    }

    async fn client(&self) -> Result<tokio_postgres::Client, CompareError> {
        let address = format!("host=127.0.0.1 port={} user=postgres", self.port);
        let (client, connection) = tokio_postgres::connect(&address, NoTls).await?;
        tokio::spawn(connection);
        Ok(client)
    }
}

async fn fill(client: &tokio_postgres::Client, work: &Work, interrupt: &Interrupt) -> Result<(), CompareError> {
    client.batch_execute(TABLE).await?;
    let mut copy = pin!(client.copy_in("COPY entries FROM STDIN CSV").await?);
    for rows in work.rows().chunks(10_000) {
        if interrupt.happened() {
            return Err(CompareError::Interrupted);
        }
        let line = |row: &Row| {
            format!("{},{},{}\n", row.numbers.map(|n| n.to_string()).join(","), row.memo, month_of(row.at()))
        };
        copy.send(Cursor::new(rows.iter().map(line).collect::<String>())).await?;
    }
    copy.finish().await?;
    for statements in [INDEXES, "VACUUM (FREEZE, ANALYZE)", "CHECKPOINT"] {
        client.batch_execute(statements).await?;
    }
    Ok(())
}

impl Drop for Postgres {
    fn drop(&mut self) {
        // Its "immediate" stop, which ends its children too. Either call fails only if it is already gone.
        if let Ok(None) = self.process.try_wait() {
            let _ = kill_process(Pid::from_child(&self.process), Signal::QUIT);
            let _ = self.process.wait();
        }
    }
}

impl Server for Postgres {
    type Client = Connection;
    const CONNECTIONS: [usize; 2] = [6, 24];

    async fn connect(&self) -> Result<Connection, CompareError> {
        let client = self.client().await?;
        let payments = format!("{ROWS} WHERE fund = $1 AND kind = 1 AND amount > $2");
        Ok(Connection {
            month: client.prepare(&format!("{payments} AND month = $3")).await?,
            days: client.prepare(&format!("{payments} AND month = ANY ($3) AND at >= $4 AND at < $5")).await?,
            total: client.prepare("SELECT count, sum FROM totals WHERE fund = $1 AND year = $2").await?,
            row: client.prepare(&format!("{ROWS} WHERE id = $1")).await?,
            client,
        })
    }

    /// One for each connection, its own workers, and their parent. Those of closed connections get time to go.
    async fn pids(&self) -> Result<Vec<u32>, CompareError> {
        const OTHERS: &str = "SELECT pid FROM pg_stat_activity WHERE pid <> pg_backend_pid()";
        tokio::time::sleep(Duration::from_millis(200)).await;
        let rows = self.client().await?.query(OTHERS, &[]).await?;
        Ok(rows.iter().map(|row| row.get::<_, i32>(0) as u32).chain([self.process.id()]).collect())
    }
}

impl Client for Connection {
    const SERVER: &str = "PostgreSQL";

    async fn ask(&self, query: &Query) -> Result<Answer, CompareError> {
        let rows = match *query {
            Query::Month { fund, over, month } => self.client.query(&self.month, &[&fund, &over, &month]).await?,
            Query::Days { fund, over, from, to } => {
                let months = Vec::from_iter(month_of(from.into())..=month_of((to - 1).into()));
                self.client.query(&self.days, &[&fund, &over, &months, &from, &to]).await?
            }
            Query::Total { fund, year } => {
                let total = self.client.query_opt(&self.total, &[&fund, &year]).await?;
                return Ok(total.map_or(Answer::total(0, 0), |total| Answer::total(total.get(0), total.get(1))));
            }
            Query::Row { id } => self.client.query(&self.row, &[&id]).await?,
        };
        let read = |row: &tokio_postgres::Row| {
            let (small, int) = (|n| row.get::<_, i16>(n).into(), |n| row.get::<_, i32>(n).into());
            let numbers = [row.get(0), small(1), small(2), small(3), int(4), int(5), int(6), small(7), small(8)];
            Answer::row(&numbers, row.get(9))
        };
        Ok(rows.iter().map(read).sum())
    }
}
