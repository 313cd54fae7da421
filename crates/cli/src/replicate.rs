//! `troth replicate`: a PostgreSQL database that equals the ledger at a proven height.
//!
//! Each step is one transaction there. It deletes the rows whose versions have ended since the last step, copies those that
//! have begun, and records the new height. The replica itself holds all that the next step needs, so a kill at any moment
//! leaves it whole at an earlier height.

mod ddl;
mod layout;
mod password;
mod psql;
mod retyping;

use crate::{
    connect,
    dump::{
        self,
        postgres::{self, Export, identifier},
    },
    show, watch,
};
use anyhow::{Result, ensure};
use layout::Layout;
use psql::Psql;
use std::{io::Write, process::ExitCode, time::Duration};
use troth_client::{Error, LightClient, Limits, PagedQuery};
use troth_model::{Datum, Header, Height, History, Version, system::erasures::NAME as ERASURES};
use troth_verify::AnswerError;

const OPENING: &str = "SET client_min_messages = warning;
    DO 'BEGIN PERFORM pg_advisory_lock(hashtext(''troth replicate'')); END';
    CREATE SCHEMA IF NOT EXISTS troth;
    CREATE TABLE IF NOT EXISTS troth.replica (height bigint NOT NULL, at timestamptz NOT NULL, header text NOT NULL);
    CREATE TABLE IF NOT EXISTS troth.columns (relation text NOT NULL, place integer NOT NULL, declared text NOT NULL);";
const ROLLBACK: &str = "SET client_min_messages = error; ROLLBACK; SET client_min_messages = warning;";

#[derive(clap::Args)]
#[command(after_help = "It needs psql, and runs until it is interrupted. The table troth.replica names the height.")]
pub struct Args {
    #[command(flatten)]
    connect: connect::Args,
    /// The PostgreSQL database, as psql takes it: a name or a URL
    #[arg(long, env = "TROTH_REPLICA", value_name = "DATABASE", hide_env_values = true)]
    to: String,
    /// Keep only this table, which may be a system table. May be repeated [default: all that the members have declared]
    #[arg(long = "table", value_name = "NAME")]
    tables: Vec<String>,
    /// How long to wait between two steps
    #[arg(long, value_name = "SECONDS", value_parser = connect::seconds, default_value = "1")]
    interval: Duration,
    /// Bring the replica up to date, and stop
    #[arg(long)]
    once: bool,
}

struct Replica<'a> {
    args: &'a Args,
    light_client: LightClient,
    psql: Psql,
    layout: Layout,
    /// The height that it holds, and the hash of that header. A new replica has none.
    held: Option<(Height, String)>,
    /// The history in which that header has been proven to this process.
    proven_in: Option<History>,
    /// The script that last added labels to the enumerations.
    labels: String,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let database = password::Database::parse(&args.to)?;
    database.clear_own_command_line(&args.to)?;
    let light_client = args.connect.light_client(Limits::default())?;
    let mut psql = Psql::connect(&database)?;
    psql.run(&format!("{}{OPENING}\n{}", postgres::SETTINGS, postgres::CREATE_COLLATION))?;
    let held = match psql.run("SELECT height, header FROM troth.replica;")?.pop() {
        Some(row) => Some((Height(row[0].parse()?), row[1].clone())),
        None => None,
    };
    retyping::collate(&mut psql)?;
    let layout = Layout::read(&mut psql)?;
    let mut replica = Replica { args: &args, light_client, psql, layout, held, proven_in: None, labels: String::new() };
    dump::finish(replica.follow())
}

impl Replica<'_> {
    async fn follow(&mut self) -> Result<()> {
        let mut is_current = None;
        loop {
            let altered_at = self.light_client.catalogue().altered_at();
            match self.step().await {
                Ok(height) if is_current.replace(true) != Some(true) => {
                    show::note(&format!("The replica equals the ledger at height {height}."));
                }
                Ok(_) => {}
                Err(error)
                    if matches!(error.downcast_ref(), Some(Error::Answer(AnswerError::Erased)))
                        || self.light_client.catalogue().altered_at() > altered_at =>
                {
                    self.psql.run(ROLLBACK)?;
                    continue;
                }
                Err(error) if !self.args.once && error.downcast_ref().is_some_and(watch::is_outage) => {
                    self.psql.run(ROLLBACK)?;
                    if is_current.replace(false) != Some(false) {
                        show::note(&format!("The replica stays as it is until a server answers: {error}"));
                    }
                }
                Err(error) => return Err(error),
            }
            if self.args.once {
                return Ok(());
            }
            tokio::time::sleep(self.args.interval).await;
        }
    }

    async fn step(&mut self) -> Result<Height> {
        let header = self.newest_header().await?;
        let catalogue = self.light_client.catalogue();
        let exports = dump::exports(&catalogue, &self.args.tables, false)?;
        let labels = self.layout.adding_labels(&exports, &catalogue);
        if labels != self.labels {
            self.psql.run(&labels)?;
            self.labels = labels;
        }
        retyping::widen(&mut self.layout, &exports, &catalogue, &mut self.psql)?;

        writeln!(self.psql, "BEGIN;")?;
        let (layout, mut unfilled) = self.layout.follow(&exports, &catalogue, &mut self.psql)?;
        let last = self.held.as_ref().map(|(height, _)| Version::end_of(*height).0);
        // An erasure makes no new version.
        if let Some(last) = last.filter(|_| catalogue.find(ERASURES).is_some()) {
            let query = format!("SELECT DISTINCT table_id FROM {ERASURES} WHERE _since > {last}");
            let mut reading = self.reading(&query, header.height).await?;
            let erased = self.light_client.complete(&mut reading).await?.concat();
            let tables = (0..).zip(catalogue.tables()).filter(|(id, _)| erased.contains(&Datum::Integer(*id)));
            unfilled.extend(tables.map(|(_, table)| table.name.clone()));
        }
        for export in &exports {
            self.update(export, last.filter(|_| !unfilled.contains(&export.source.name)), header.height).await?;
        }
        // Each table was asked for by its name.
        ensure!(self.light_client.catalogue().altered_at() == catalogue.altered_at(), "a table was altered meanwhile");
        // Another client with the same home may have been told to follow a restart.
        ensure!(self.proven_in == Some(self.light_client.history()), "the network has restarted; run this again");
        let (height, at, hash) = (header.height, header.time.0, header.hash().to_string());
        let record = format!("INSERT INTO troth.replica VALUES ({height}, to_timestamp({at} / 1000.0), '{hash}')");
        self.psql.run(&format!("DELETE FROM troth.replica; {record}; COMMIT;"))?;
        (self.layout, self.held) = (layout, Some((height, hash)));
        Ok(height)
    }

    /// It descends from the header that the replica holds.
    async fn newest_header(&mut self) -> Result<Header> {
        const ELSEWHERE: &str = "the replica is of another network, or of blocks that this one has given up; \
                                 replicate into another database";
        let present = self.light_client.refresh_catalogue().await?;
        let history = Some(self.light_client.history());
        if let Some((height, hash)) = self.held.as_ref().filter(|_| self.proven_in != history) {
            let found = match self.light_client.reached_header(*height).await {
                Err(Error::Timeout(_)) if self.light_client.refresh_catalogue().await? < *height => None,
                found => found?.value.as_ref().map(|header| header.hash().to_string()),
            };
            ensure!(found.as_ref() == Some(hash), "{ELSEWHERE} (it holds height {height}, and the network {present})");
        }
        self.proven_in = history;
        Ok(self.light_client.newest_header().expect("a reply has been accepted"))
    }

    /// Applies the changes after the version `last`. Without one, it copies all rows.
    async fn update(&mut self, export: &Export<'_>, last: Option<i64>, height: Height) -> Result<()> {
        let (source, target) = (identifier(&export.source.name), export.name());
        let (key, columns) = (export.key_list(), export.column_list());
        let mut new_rows = format!("SELECT {} FROM {source}", export.select_list());
        if let Some(last) = last {
            new_rows += &format!(" WHERE _since > {last}");
            let source_key = postgres::names(export.source, &export.source.primary_key);
            let ended = format!(
                "SELECT {source_key} FROM {source} FOR SYSTEM_TIME ALL WHERE _until > {last} AND _since <= {last}"
            );
            let stage = format!("CREATE TEMP TABLE ended AS SELECT {key} FROM {target} LIMIT 0;\nCOPY pg_temp.ended");
            if self.copy(&ended, height, &stage).await? {
                writeln!(
                    self.psql,
                    "DELETE FROM {target} WHERE ({key}) IN (TABLE pg_temp.ended); DROP TABLE pg_temp.ended;"
                )?;
            }
        } else {
            writeln!(self.psql, "DELETE FROM {target};")?;
        }
        self.copy(&new_rows, height, &format!("COPY {target} ({columns})")).await?;
        Ok(())
    }

    async fn reading(&self, query: &str, height: Height) -> Result<PagedQuery> {
        dump::reading(&self.light_client, query, (self.proven_in.expect("a step has begun"), height)).await
    }

    /// Feeds a query's rows to a script that ends in a `COPY`. It runs nothing, and returns false, if there are no rows.
    async fn copy(&mut self, query: &str, height: Height, script: &str) -> Result<bool> {
        let mut reading = self.reading(query, height).await?;
        let mut has_begun = false;
        let mut outcome = Ok(());
        while outcome.is_ok() && !reading.is_complete() {
            let page = self.light_client.next_page(&mut reading).await;
            for row in page.iter().flat_map(|page| &page.rows) {
                if !std::mem::replace(&mut has_begun, true) {
                    writeln!(self.psql, "{script} FROM stdin;")?;
                }
                postgres::write_row(&mut self.psql, row)?;
            }
            outcome = page.map(drop);
        }
        if has_begun {
            writeln!(self.psql, "\\.")?;
        }
        outcome?;
        Ok(has_begun)
    }
}
