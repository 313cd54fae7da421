//! `troth measure --soak`: one line for each lap, printed as it ends.

use anyhow::{Result, ensure};
use clap::value_parser;
use std::{
    io::{self, Write},
    time::Duration,
};
use troth_lab::{
    Interrupt,
    bench::{Alone, Lap, Soak},
};

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// First run blocks, saves and questions all at once for this many laps, and print a line for each
    #[arg(long, value_name = "LAPS", default_value_t = 0)]
    soak: u32,
    /// The length of a lap
    #[arg(long, value_name = "SECONDS", default_value_t = 60, value_parser = value_parser!(u64).range(1..=86_400))]
    lap: u64,
    /// Rows a second in the soak
    #[arg(long, value_name = "N", default_value_t = 5_000, value_parser = value_parser!(u64).range(100..=1 << 20))]
    writes: u64,
    /// Questions a second in the soak. The default is a twelfth of the peak
    #[arg(long, value_name = "N", default_value_t = 4_167, value_parser = value_parser!(u64).range(10..=1 << 20))]
    queries: u64,
}

const MB: f64 = 1e6;

/// A heading in two lines, the decimals to show, and the figure.
type Column = (&'static str, &'static str, usize, fn(&Lap) -> f64);

const COLUMNS: [Column; 17] = [
    ("rows", "a second", 0, |lap| lap.rows_per_s),
    ("block", "p50 ms", 0, |lap| lap.block.p50),
    ("block", "p99 ms", 0, |lap| lap.block.p99),
    ("save", "p50 ms", 0, |lap| lap.save.p50),
    ("save", "worst ms", 0, |lap| lap.save.worst),
    ("answers", "a second", 0, |lap| lap.queries_per_s),
    ("wait", "p50 ms", 1, |lap| lap.wait.p50),
    ("wait", "p99 ms", 1, |lap| lap.wait.p99),
    ("wait", "worst ms", 0, |lap| lap.wait.worst),
    ("CPU", "cores", 2, |lap| lap.cores),
    ("memory", "MB", 0, |lap| lap.memory_bytes as f64 / MB),
    ("tables", "B a row", 0, |lap| lap.table_bytes_a_row),
    ("history", "MB", 0, |lap| lap.history_bytes as f64 / MB),
    ("receipts", "MB", 0, |lap| lap.receipt_bytes as f64 / MB),
    ("saved", "MB/s", 0, |lap| lap.saved_bytes_per_s / MB),
    ("written", "MB/s", 0, |lap| lap.written_bytes_per_s / MB),
    ("read", "MB/s", 0, |lap| lap.read_bytes_per_s / MB),
];

impl Args {
    pub fn run(self, alone: &mut Alone, interrupt: &Interrupt) -> Result<()> {
        if self.soak == 0 {
            return Ok(());
        }
        print("", COLUMNS.map(|(above, ..)| above.into()))?;
        print("lap", COLUMNS.map(|(_, below, ..)| below.into()))?;
        let Self { soak: laps, lap, writes: rows_per_s, queries: queries_per_s } = self;
        let mut number = 0;
        alone.soak(Soak { rows_per_s, queries_per_s, laps, lap: Duration::from_secs(lap) }, interrupt, |lap| {
            number += 1;
            let figures = COLUMNS.map(|(_, _, decimals, figure)| format!("{:.decimals$}", figure(&lap)));
            // If nobody reads any more, the next thing printed says so.
            print(&number.to_string(), figures).unwrap_or_default();
        })?;
        ensure!(!interrupt.happened(), "interrupted");
        Ok(())
    }
}

fn print(lap: &str, cells: [String; COLUMNS.len()]) -> io::Result<()> {
    writeln!(io::stdout(), "{lap:>3}{}", cells.map(|cell| format!("{cell:>9}")).concat())
}
