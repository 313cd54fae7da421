//! `troth measure`.

use crate::show::{self, Format, Sheet, Style};
use anyhow::{Context, Result, ensure};
use clap::value_parser;
use std::{
    io::{self, Write},
    process::ExitCode,
};
use troth_lab::{
    Interrupt,
    bench::{Alone, BLOCK_ROWS, Costs},
    workload::{Class, Ledger, Scale},
};
use troth_model::Datum;

#[derive(clap::Args)]
#[command(after_help = "It keeps its data under TMPDIR, and removes it. Every answer is verified.")]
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
}

pub fn run(Args { rows, questions, saves, cache, seed }: Args) -> Result<ExitCode> {
    let (interrupt, seed) = (Interrupt::watch()?, seed.unwrap_or_else(|| rand::random::<u32>().into()));
    let folder =
        tempfile::TempDir::with_prefix("troth-").context("cannot make a folder; set TMPDIR to one with room")?;
    show::note(&format!("Loading {} from seed {seed}", show::count(rows, "row")));
    let mut alone =
        Alone::load(Ledger::new(seed, Scale::full(rows)), folder.path(), u64::from(cache) << 20, &interrupt)?;
    let rate = show::number((rows as f64 / alone.load_time.as_secs_f64()) as u64);
    writeln!(io::stdout(), "load: {rate} rows a second; {} bytes a row on disk", alone.disk_bytes / rows)?;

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
    Ok(ExitCode::SUCCESS)
}

fn row<const N: usize>(class: Class, figures: [f64; N]) -> Vec<Datum> {
    [Datum::Text(class.name().into())].into_iter().chain(figures.map(|n| Datum::Integer(n.round() as i128))).collect()
}
