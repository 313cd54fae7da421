//! `troth dump`: the ledger at one height, as SQL that PostgreSQL loads.
//!
//! Rows are written as their pages are proven, so a table of any size takes little memory. The whole script is one
//! transaction, so a dump that was cut short loads nothing.

pub mod names;
pub mod portable;
pub mod postgres;

use crate::{
    connect,
    show::{self, Format, Report, Style},
};
use anyhow::{Context, Result, bail, ensure};
use postgres::{Export, comment, identifier};
use std::{
    io::{self, BufWriter, Write},
    process::ExitCode,
};
use troth_client::{Error, LightClient, Limits, PagedQuery, Unsent};
use troth_model::{Catalogue, ColumnId, Datum, Height, History, Table, system::id_ranges};
use troth_sql::Command;

#[derive(clap::Args)]
#[command(after_help = "Load it with `psql -v ON_ERROR_STOP=1 -f FILE`.")]
pub struct Args {
    #[command(flatten)]
    connect: connect::Args,
    /// Dump only this table, which may be a system table. May be repeated [default: all that the members have declared]
    #[arg(long = "table", value_name = "NAME")]
    tables: Vec<String>,
    /// Dump the rows as they were at this height, under today's schema
    #[arg(long, value_name = "HEIGHT")]
    as_of: Option<u64>,
    /// Dump every version of each row, with the columns _since and _until, and without keys or constraints
    #[arg(long)]
    history: bool,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let light_client = args.connect.light_client(Limits::default())?;
    finish(dump(&args, &light_client, &mut BufWriter::new(io::stdout().lock())))
}

/// Runs `work`. If an answer has failed, it exits as `troth sql` would.
pub fn finish(work: impl Future<Output = Result<()>>) -> Result<ExitCode> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let Err(error) = runtime.block_on(work) else { return Ok(ExitCode::SUCCESS) };
    let report = Report::from(error.downcast::<Error>()?);
    let exit_code = report.exit_code();
    report.print(Format::Csv, Style::default())?;
    Ok(exit_code.into())
}

async fn dump(args: &Args, light_client: &LightClient, out: &mut impl Write) -> Result<()> {
    let present = light_client.refresh_catalogue().await?;
    let (catalogue, history) = (light_client.catalogue(), light_client.history());
    let height = args.as_of.map_or(present, Height);
    ensure!(height <= present, "the network has reached only height {present}");
    let exports = exports(&catalogue, &args.tables, args.history)?;

    let title = format!("Troth network {}, history {}", args.connect.network()?.id, history.name);
    write!(out, "{}{}", comment(&format!("{title}, at height {height}.")), postgres::opening(&exports))?;
    let mut rows = 0;
    for export in &exports {
        let versions = if args.history { "FOR SYSTEM_TIME ALL" } else { "" };
        let query = format!("SELECT {} FROM {} {versions}", export.select_list(), identifier(&export.source.name));
        let mut reading = reading(light_client, &query, (history, height)).await?;
        write!(out, "{}", export.create_and_copy())?;
        while !reading.is_complete() {
            let page = light_client.next_page(&mut reading).await?;
            rows += page.rows.len();
            page.rows.iter().try_for_each(|row| postgres::write_row(out, row))?;
        }
        writeln!(out, "\\.")?;
    }
    for export in exports.iter().filter(|_| !args.history) {
        write!(out, "{}", export.keys_and_rules())?;
        for column in export.identities() {
            let query = query_of_greatest_id(&catalogue, export.source, column);
            let found = light_client.complete(&mut reading(light_client, &query, (history, height)).await?).await?;
            if let [Datum::Integer(greatest)] = found.concat()[..] {
                write!(out, "{}", export.restart_identity(column, greatest + 1))?;
            }
        }
    }
    for export in exports.iter().filter(|_| !args.history) {
        write!(out, "{}", export.foreign_keys(&catalogue))?;
    }
    // Each table was asked for by its name.
    ensure!(
        light_client.catalogue().altered_at() == catalogue.altered_at(),
        "a table was altered meanwhile; dump again"
    );
    writeln!(out, "{}COMMIT;", postgres::annotations(&catalogue, &exports))?;
    out.flush()?;
    show::note(&format!("Verified and dumped at height {height}. Tables: {}. Rows: {rows}.", exports.len()));
    Ok(())
}

/// The tables with these `names`, or all that the members have declared. Each has the columns that `SELECT *` shows.
pub fn exports<'a>(catalogue: &'a Catalogue, names: &[String], has_history: bool) -> Result<Vec<Export<'a>>> {
    let mut taken = names::TakenNames::new(catalogue.tables());
    let export = |table| Export::new(table, catalogue.tables(), &mut taken, has_history);
    Ok(chosen_tables(catalogue, names)?.into_iter().map(export).collect())
}

/// A reserved id counts, since a program may have been given it for a row that is yet to commit.
fn query_of_greatest_id(catalogue: &Catalogue, table: &Table, column: ColumnId) -> String {
    let name = postgres::names(table, &[column]);
    let held = format!("SELECT max({name}) FROM {} FOR SYSTEM_TIME ALL", identifier(&table.name));
    match (catalogue.find(id_ranges::NAME), catalogue.find(&table.name)) {
        (Some(_), Some((table, _))) => format!(
            "SELECT greatest(({held}), (SELECT max(last_id) FROM {} WHERE table_id = {} AND column_id = {}))",
            id_ranges::NAME,
            table.0,
            column.0
        ),
        _ => held,
    }
}

fn chosen_tables<'a>(catalogue: &'a Catalogue, names: &[String]) -> Result<Vec<&'a Table>> {
    for name in names {
        catalogue.find(name).with_context(|| format!("there is no table {name}"))?;
    }
    let is_chosen = |table: &&Table| if names.is_empty() { table.is_alterable() } else { names.contains(&table.name) };
    Ok(catalogue.tables().iter().filter(is_chosen).collect())
}

pub async fn reading(
    light_client: &LightClient,
    query: &str,
    (history, height): (History, Height),
) -> Result<PagedQuery> {
    match light_client.parse(query, &[]).await {
        Ok(Command::Select(plan)) => Ok(PagedQuery::new(plan).pinned_at(height).in_history(history.name)),
        Ok(_) => bail!("{query} is no query"),
        Err(Unsent::Unanswered(error)) => Err(error.into()),
        Err(invalid) => Err(invalid.into()),
    }
}
