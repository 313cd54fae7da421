//! `troth measure`.

mod soak;

use crate::show::{self, Format, Sheet, Style};
use anyhow::{Context, Result, ensure};
use clap::value_parser;
use std::{
    fs,
    io::{self, Write},
    path::{Path, PathBuf},
    process::ExitCode,
};
use troth_lab::{
    Interrupt,
    bench::{Alone, BLOCK_ROWS, Costs, Loaded},
    workload::{Class, Ledger, Scale},
};
use troth_model::Datum;

#[derive(clap::Args)]
#[command(
    after_help = "Unless given a folder, it keeps its data under TMPDIR, and removes it. Every answer is verified."
)]
pub struct Args {
    /// Entries at the founding. Openhand writes 8,300,000 a month
    #[arg(long, value_name = "N", default_value_t = 1_000_000, value_parser = value_parser!(u64).range(100_000..=10_000_000_000))]
    rows: u64,
    /// Questions of each class
    #[arg(long, value_name = "N", default_value_t = 2_000, value_parser = value_parser!(u64).range(..=1 << 32))]
    questions: u64,
    /// Saves to time, each after four blocks
    #[arg(long, value_name = "N", default_value_t = 5)]
    saves: u32,
    /// For decoded pages
    #[arg(long, value_name = "MIB", default_value_t = 512)]
    cache: u32,
    /// Decides every row and question [default: a new one]
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Only load, into this new folder, so that the rest can run on fewer cores or in less memory
    #[arg(long, value_name = "DIR")]
    load_into: Option<PathBuf>,
    /// Measure what --load-into left in this folder. That writes to it, so it serves once
    #[arg(long, value_name = "DIR", conflicts_with_all = ["load_into", "rows", "seed"])]
    from: Option<PathBuf>,
    #[command(flatten)]
    soak: soak::Args,
}

/// Holds the rows and the seed of a load that nothing has written to.
const LABEL: &str = "loaded.json";

pub fn run(Args { rows, questions, saves, cache, seed, load_into, from, soak }: Args) -> Result<ExitCode> {
    let (interrupt, seed) = (Interrupt::watch()?, seed.unwrap_or_else(|| rand::random::<u32>().into()));
    if let Some(folder) = load_into {
        fs::create_dir(&folder).with_context(|| format!("cannot make {}; name a new folder", folder.display()))?;
        return load(&folder, rows, seed, &interrupt).map(|()| ExitCode::SUCCESS);
    }
    let scratch =
        tempfile::TempDir::with_prefix("troth-").context("cannot make a folder; set TMPDIR to one with room")?;
    if from.is_none() {
        load(scratch.path(), rows, seed, &interrupt)?;
    }
    let mut alone = open(from.as_deref().unwrap_or(scratch.path()), u64::from(cache) << 20)?;
    soak.run(&mut alone, &interrupt)?;
    measure(alone, saves, questions, &interrupt).map(|()| ExitCode::SUCCESS)
}

fn load(folder: &Path, rows: u64, seed: u64, interrupt: &Interrupt) -> Result<()> {
    show::note(&format!("Loading {} from seed {seed}", show::count(rows, "row")));
    let Loaded { time, disk_bytes } = Alone::load(&Ledger::new(seed, Scale::full(rows)), folder, interrupt)?;
    fs::write(folder.join(LABEL), serde_json::to_vec(&(rows, seed))?)?;
    let rate = show::number((rows as f64 / time.as_secs_f64()) as u64);
    Ok(writeln!(io::stdout(), "load: {rate} rows a second; {} bytes a row on disk", disk_bytes / rows)?)
}

fn open(folder: &Path, cache_bytes: u64) -> Result<Alone> {
    let label = fs::read(folder.join(LABEL)).ok().and_then(|bytes| serde_json::from_slice(&bytes).ok());
    let (rows, seed) =
        label.with_context(|| format!("{} holds no unused load; make one with --load-into", folder.display()))?;
    let alone = Alone::open(Ledger::new(seed, Scale::full(rows)), folder, cache_bytes)?;
    fs::remove_file(folder.join(LABEL))?;
    Ok(alone)
}

fn measure(mut alone: Alone, saves: u32, questions: u64, interrupt: &Interrupt) -> Result<()> {
    let [executing, saving] = alone.write(saves)?;
    let [executing, saving] = [executing, saving].map(|ms| format!("{:.0} ms (worst {:.0})", ms.p50, ms.worst));
    writeln!(io::stdout(), "a block of {BLOCK_ROWS} rows: executed and hashed in {executing}, saved in {saving}")?;

    let columns =
        ["class", "p50 bytes", "p99 bytes", "% of limit", "prove p50 µs", "p99 µs", "again p50 µs", "verify p50 µs"];
    let mut sheet = Sheet::new(Format::Table, columns);
    for class in Class::ALL {
        ensure!(!interrupt.happened(), "interrupted");
        let Costs { bytes, share_of_byte_limit: share, proving, proving_again, verifying } =
            alone.costs(class, questions);
        sheet.push(&row(
            class,
            [bytes.p50, bytes.p99, share * 100.0, proving.p50, proving.p99, proving_again.p50, verifying.p50],
        ))?;
    }
    sheet.print(Style::default())?;

    let mut sheet =
        Sheet::new(Format::Table, ["class", "bytes beyond the result", "once a writer has deepened its path"]);
    alone.deepen().into_iter().try_for_each(|(class, bytes)| sheet.push(&row(class, bytes.map(|n| n as f64))))?;
    sheet.print(Style::default())?;
    Ok(())
}

fn row<const N: usize>(class: Class, figures: [f64; N]) -> Vec<Datum> {
    [Datum::Text(class.name().into())].into_iter().chain(figures.map(|n| Datum::Integer(n.round() as i128))).collect()
}
