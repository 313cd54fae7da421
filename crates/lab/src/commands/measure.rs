//! `troth measure`.

mod print;

use crate::{
    bench::{Alone, Costs, Deepened, Lap, LargeBlocks, Loaded, Soak, SqlCost, Started},
    openhand,
    openhand::{PEAK_BLOCK_ROWS, Rules},
};
use anyhow::{Context, Result, ensure};
use clap::value_parser;
use print::{Format, Printer};
use serde::{Deserialize, Serialize};
use std::{
    fs,
    path::{Path, PathBuf},
    process::ExitCode,
    time::Duration,
};
use troth_cli::{Interrupt, cluster, files, show};
use troth_testkit::workload::{Class, Ids, Ledger, Scale};

#[derive(clap::Args)]
#[command(
    after_help = "Unless given a folder, it keeps its data under TMPDIR, and removes it. Every answer is verified.\n\
    To measure with memory capped, use --load-into, and then run --from under scripts/capped."
)]
pub struct Args {
    /// Only load, into this new folder, so that runs can have fewer cores or less memory
    #[arg(long, value_name = "DIR")]
    load_into: Option<PathBuf>,
    /// Measure what --load-into left in this folder. Each run goes on from the writes of the one before
    #[arg(long, value_name = "DIR", conflicts_with_all = ["load_into", "rows", "ids", "history", "schemas", "seed"])]
    from: Option<PathBuf>,
    #[arg(long, value_enum, default_value_t)]
    format: Format,
    #[command(flatten)]
    load: LoadArgs,
    #[command(flatten)]
    run: RunArgs,
}

#[derive(clap::Args)]
#[command(next_help_heading = "The load")]
struct LoadArgs {
    /// Entries, with versions as if blocks had written them. Openhand writes 8,300,000 a month
    #[arg(long, value_name = "N", default_value_t = 1_000_000, value_parser = value_parser!(u64).range(100_000..=10_000_000_000))]
    rows: u64,
    /// How writers choose ids: sequential or random
    #[arg(long, default_value = "sequential")]
    ids: Ids,
    // This makes the state as large as a real one, which is about three times its entries. It is off so that runs compare
    // with the earlier ones. Turn it on to judge memory, disk or a start. See journal/2027-01-08-a-load-with-its-history.md.
    /// Also load the receipts, old versions and headers that writing those entries would have left.
    /// Then write a fiftieth as many more, which brings the tails of the busy segments into memory
    #[arg(long)]
    history: bool,
    /// These files must declare Openhand's tables [default: examples/openhand/schema.sql and solvency.sql]
    #[arg(long = "schema", value_name = "FILE")]
    schemas: Vec<PathBuf>,
    /// Decides every row, write and query [default: a new one]
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
}

#[derive(clap::Args)]
#[command(next_help_heading = "The run, in the order of its parts")]
struct RunArgs {
    /// The database's own cache [default: what a server would choose]
    #[arg(long, value_name = "MIB")]
    cache: Option<u32>,
    // These three show what a shortage of memory and a cold disk cost. They are off because a lap otherwise measures a
    // server that fits its memory. Turn them on to judge a change to spilling or paging. See
    // journal/2027-01-08-memory-that-follows-the-working-set.md.
    /// Keep only this share of the tails that are in memory at the start, as a server that is short of memory would
    #[arg(long, value_name = "PERCENT", value_parser = value_parser!(u64).range(..=100))]
    tails: Option<u64>,
    /// The same for the interiors
    #[arg(long, value_name = "PERCENT", value_parser = value_parser!(u64).range(..=100))]
    interiors: Option<u64>,
    /// Empty the system's cache of the database's file after each save in a lap
    #[arg(long)]
    cold: bool,
    /// The share of writes that update a loaded row
    #[arg(long, value_name = "PERCENT", default_value_t = Scale::UPDATE_PERCENT, value_parser = value_parser!(u64).range(..=99))]
    updates: u64,
    /// The pace of the warm-up and of the paced laps. A block holds a quarter of these
    #[arg(long, value_name = "N", default_value_t = 5_000, value_parser = value_parser!(u64).range(100..=40_000))]
    rows_per_s: u64,
    /// In every lap. The default is a twelfth of the peak
    #[arg(long, value_name = "N", default_value_t = 4_167, value_parser = value_parser!(u64).range(..=1 << 20))]
    queries_per_s: u64,
    /// The length of a lap
    #[arg(long, value_name = "SECONDS", default_value_t = 10, value_parser = value_parser!(u64).range(1..=86_400))]
    lap: u64,
    /// Paced laps that the totals leave out
    #[arg(long, value_name = "LAPS", default_value_t = 1)]
    warm_up: u32,
    /// Laps at --rows-per-s. Many make a soak
    #[arg(long, value_name = "LAPS", default_value_t = 2)]
    paced: u32,
    /// Laps in which blocks of --block-rows follow each other as fast as they can
    #[arg(long, value_name = "LAPS", default_value_t = 1)]
    flat_out: u32,
    /// In those laps. Rows that need more work than one block may do take several
    #[arg(long, value_name = "N", default_value_t = PEAK_BLOCK_ROWS, value_parser = value_parser!(u64).range(25..=50_000))]
    block_rows: u64,
    /// In every lap, each charity sends a block's inserts in transactions of up to so many rows, as an import does
    #[arg(long, value_name = "ROWS", default_value_t = 1, value_parser = value_parser!(u16).range(1..=5_000))]
    batch: u16,
    /// Saves to time, each after four blocks of 5,000 rows, with no queries
    #[arg(long, value_name = "N", default_value_t = 5)]
    saves: u32,
    /// Queries of each class whose replies are measured, with no writes
    #[arg(long, value_name = "N", default_value_t = 2_000, value_parser = value_parser!(u64).range(..=1 << 20))]
    questions: u64,
    /// Also measure the replies to the queries in this file, such as examples/openhand/audits.sql
    #[arg(long, value_name = "FILE")]
    sql: Option<PathBuf>,
}

/// What was loaded into a folder. It is kept there, in [`LABEL`].
#[derive(Serialize, Deserialize)]
struct Label {
    seed: u64,
    rows: u64,
    ids: Ids,
    #[serde(default)]
    history: bool,
    load: Loaded,
}

const LABEL: &str = "loaded.json";

/// In JSON this is the last line. A part that was not run is `null` or empty.
#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    label: Label,
    update_percent: u64,
    start: Started,
    paced: Option<Lap>,
    flat_out: Option<Lap>,
    large_blocks: Option<LargeBlocks>,
    classes: Vec<Costs>,
    sql: Vec<SqlCost>,
    deepened: Vec<Deepened>,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let interrupt = Interrupt::watch()?;
    let printer = Printer(args.format);
    if let Some(folder) = &args.load_into {
        fs::create_dir(folder).with_context(|| format!("cannot make {}; name a new folder", folder.display()))?;
        printer.load(&load(folder, args.load, &interrupt)?)?;
        return Ok(ExitCode::SUCCESS);
    }
    let queries = args.run.sql.as_deref().map(statements).transpose()?.unwrap_or_default();
    let scratch =
        tempfile::TempDir::with_prefix("troth-").context("cannot make a folder; set TMPDIR to one with room")?;
    let (folder, label) = match &args.from {
        Some(folder) => (folder.as_path(), read_label(folder)?),
        None => (scratch.path(), load(scratch.path(), args.load, &interrupt)?),
    };
    printer.report(&measure(folder, label, &args.run, &queries, printer, &interrupt)?)?;
    Ok(ExitCode::SUCCESS)
}

fn load(folder: &Path, args: LoadArgs, interrupt: &Interrupt) -> Result<Label> {
    let LoadArgs { rows, ids, history, schemas, seed } = args;
    let catalogue = if schemas.is_empty() {
        openhand::catalogue(Rules::Solvent)
    } else {
        cluster::catalogue(troth_model::Rules::NEWEST, &schemas)?
    };
    let seed = seed.unwrap_or_else(|| rand::random::<u32>().into());
    show::note(&format!("Loading {} from seed {seed}", show::count(rows, "row")));
    let ledger = Ledger::new(seed, Scale { ids, has_history: history, ..Scale::full(rows) });
    let label = Label { seed, rows, ids, history, load: Alone::load(&ledger, catalogue, folder, interrupt)? };
    if history {
        Alone::open(ledger, folder, None)?.0.warm_tails(interrupt)?;
    }
    fs::write(folder.join(LABEL), serde_json::to_vec(&label)?)?;
    Ok(label)
}

fn read_label(folder: &Path) -> Result<Label> {
    let label = fs::read(folder.join(LABEL)).ok().and_then(|bytes| serde_json::from_slice(&bytes).ok());
    label.with_context(|| format!("{} holds no load; make one with --load-into", folder.display()))
}

fn statements(path: &Path) -> Result<Vec<String>> {
    let mut splitter = troth_sql::Splitter::new();
    splitter.push(&files::text(path)?);
    splitter.finish();
    Ok(std::iter::from_fn(|| splitter.next_statement()).collect())
}

fn measure(
    folder: &Path,
    label: Label,
    args: &RunArgs,
    queries: &[String],
    printer: Printer,
    interrupt: &Interrupt,
) -> Result<Report> {
    let ledger = Ledger::new(
        label.seed,
        Scale { ids: label.ids, has_history: label.history, update_percent: args.updates, ..Scale::full(label.rows) },
    );
    let (mut alone, start) = Alone::open(ledger, folder, args.cache.map(|mib| u64::from(mib) << 20))?;
    args.tails.into_iter().for_each(|percent| alone.limit_tails(percent));
    args.interiors.into_iter().for_each(|percent| alone.limit_interiors(percent));

    let mut soak = |part: &str, rows_per_s, laps| -> Result<Option<Lap>> {
        if laps == 0 {
            return Ok(None);
        }
        let soak = Soak {
            rows_per_s,
            block_rows: args.block_rows,
            batch_rows: args.batch.into(),
            queries_per_s: args.queries_per_s,
            laps,
            lap: Duration::from_secs(args.lap),
            is_cold: args.cold,
        };
        printer.lap_headings(part)?;
        let mut number = 0;
        let total = alone.soak(soak, interrupt, |lap| {
            number += 1;
            // If nobody reads any more, the next thing printed says so.
            printer.lap(part, number, &lap).unwrap_or_default();
        })?;
        Ok(Some(total))
    };
    soak("warm-up", Some(args.rows_per_s), args.warm_up)?;
    let paced = soak("paced", Some(args.rows_per_s), args.paced)?;
    let flat_out = soak("flat out", None, args.flat_out)?;
    // Even with no saves to time, this saves and checks the writes of the laps.
    let large_blocks = Some(alone.large_blocks(args.saves, interrupt)?).filter(|_| args.saves > 0);

    let classes = Class::ALL.into_iter().filter(|_| args.questions > 0 && !interrupt.happened());
    let classes = classes.map(|class| alone.costs(class, args.questions)).collect();
    let sql =
        queries.iter().filter(|_| !interrupt.happened()).map(|sql| alone.cost_of(sql)).collect::<Result<_, _>>()?;
    ensure!(!interrupt.happened(), "interrupted");
    let deepened = if args.questions > 0 { alone.deepen() } else { Vec::new() };
    Ok(Report { label, update_percent: args.updates, start, paced, flat_out, large_blocks, classes, sql, deepened })
}
