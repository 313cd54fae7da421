//! `troth size`: the disks, memory and quotas that a workload needs.

use crate::cluster;
use anyhow::{Context, Result, ensure};
use clap::value_parser;
use std::{
    io::{self, Write},
    path::PathBuf,
    process::ExitCode,
};
use troth_database::{Quota, capacity_needed, quota_of_row};
use troth_model::{Capacity, Catalogue, Rules, Table};

const MB: f64 = 1e6;
const DAYS_PER_YEAR: f64 = 365.25;
/// A renewal covers so many usual days.
const DAYS_PER_RENEWAL: f64 = 2.0;

/// What a server's store and log take, as measured on Openhand's schema by `troth measure --ids random --history`.
///
/// The disk's figures come to 433 bytes a row, which a packed store takes once writes have unpacked its busy parts.
mod measured {
    /// A row in one index takes this much of the disk, and this share of its own bytes.
    pub const DISK_PER_ENTRY: f64 = 12.0;
    pub const DISK_PER_ROW_BYTE: f64 = 0.5;
    /// A transaction leaves its receipt, and an old version of its member's quota.
    pub const DISK_PER_TRANSACTION: f64 = 115.0;
    /// The headers, with or without writes.
    pub const DISK_PER_DAY: f64 = 33e6;
    /// What the server's memory must grow by for a row in one index. A transaction counts as three of those.
    pub const MEMORY_PER_ENTRY: f64 = 7.0;
    pub const ENTRIES_PER_TRANSACTION: f64 = 3.0;
    /// The headers are seldom read, but would be copied by a state sync.
    pub const MEMORY_PER_DAY: f64 = 2.4e6;
    /// A day of empty blocks in the log, which keeps about one day.
    pub const IDLE_LOG: f64 = 500e6;
    /// A transaction's own bytes are these, and so many for each byte of its rows.
    pub const ENVELOPE_BYTES: f64 = 140.0;
    pub const SENT_PER_ROW_BYTE: f64 = 1.5;
    /// What a receipt in its two indexes and an old version of the quota count for in that quota.
    pub const QUOTA_PER_TRANSACTION: f64 = 384.0;
}

#[derive(clap::Args)]
#[command(after_help = "The figures are estimates for each server. docs/quotas.md explains them.\n\n\
    Openhand: troth size --rows-per-day 274000 --years 5 --members 40 --largest 14 --peak 5000")]
pub struct Args {
    /// The rows that all members together write on a usual day. Count an update as two
    #[arg(long, value_name = "N", value_parser = value_parser!(u64).range(..=10_000_000_000))]
    rows_per_day: u64,
    /// How long the servers should last
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = value_parser!(u8).range(1..=100))]
    years: u8,
    /// The rows of old books that the members will import
    #[arg(long, value_name = "N", default_value_t = 0, value_parser = value_parser!(u64).range(..=1_000_000_000_000))]
    imported: u64,
    /// The rows a second at the peak
    #[arg(long, value_name = "N", default_value_t = 0, value_parser = value_parser!(u64).range(..=1_000_000))]
    peak: u64,
    /// How long the longest peak lasts
    #[arg(long, value_name = "N", default_value_t = 60, value_parser = value_parser!(u64).range(..=1440))]
    peak_minutes: u64,
    /// How many members write
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = value_parser!(u16).range(1..))]
    members: u16,
    /// Member 0's share of the rows. The others share the rest equally [default: an equal share]
    #[arg(long, value_name = "PERCENT", value_parser = value_parser!(u8).range(1..=99))]
    largest: Option<u8>,
    /// How many validators the network has
    #[arg(long, value_name = "N", default_value_t = 12, value_parser = value_parser!(u16).range(1..=1000))]
    servers: u16,
    /// CREATE statements, in place of Openhand's tables with their safeguards, closed books and names. May be repeated
    #[arg(long, value_name = "FILE")]
    schema: Vec<PathBuf>,
    /// The table that gets most rows [default: the one with the most indexes]
    #[arg(long, value_name = "NAME")]
    table: Option<String>,
    /// A usual row's length: its text, and about 4 bytes for each other column
    #[arg(long, value_name = "BYTES", default_value_t = 60, value_parser = value_parser!(u16).range(1..))]
    row_bytes: u16,
    /// The share of the rows that each partial index holds
    #[arg(long, value_name = "PERCENT", default_value_t = 15, value_parser = value_parser!(u8).range(..=100))]
    partial: u8,
    /// The rows that a usual transaction writes
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = value_parser!(u16).range(1..))]
    batch: u16,
}

/// What one row takes, in bytes, with its share of its transaction.
struct RowCost {
    disk: f64,
    memory: f64,
    log: f64,
    quota: f64,
}

/// What each server and each member needs. The sizes are in bytes.
struct Needs {
    rows: f64,
    state: f64,
    log: f64,
    memory: f64,
    largest: Quota,
    others: Quota,
    capacity: Capacity,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let catalogue = cluster::catalogue(Rules::NEWEST, &args.schema)?;
    let Needs { rows, state, log, memory, largest, others, capacity } = args.needs(&catalogue)?;
    let gb = |bytes: f64| format!("{:.1} GB", (bytes / 1e8).ceil() / 10.0);
    let [disk_kept, memory_kept] = [capacity.disk_bytes, capacity.memory_bytes].map(|bytes| bytes as f64);
    let figures = |of: fn(Quota) -> u64| match [others, largest].map(|quota| of(quota) / MB as u64) {
        [others, largest] if others == largest => others.to_string(),
        [others, largest] => format!("{others},0={largest}"),
    };
    let mut out = io::stdout().lock();
    writeln!(out, "Each server will hold {} rows.", crate::show::number(rows as u64))?;
    writeln!(out, "\nDisk: {}", gb(2.0 * state + log + disk_kept))?;
    writeln!(out, "  {} for the rows and their history", gb(state))?;
    writeln!(out, "  {} for a second copy during a repair", gb(state))?;
    writeln!(out, "  {} for the block log", gb(log))?;
    writeln!(out, "  {} in case all members use their quotas in the worst way", gb(disk_kept))?;
    writeln!(out, "\nMemory: {}", gb(memory + memory_kept))?;
    writeln!(out, "  {} for the server and its rows", gb(memory))?;
    writeln!(out, "  {} in case all members use their quotas in the worst way", gb(memory_kept))?;
    writeln!(
        out,
        "\nOptions for `troth cluster init`:\n  --quota {} --quota-per-day {} --server-disk {} --server-memory {}",
        figures(|quota| quota.bytes),
        figures(|quota| quota.bytes_per_day),
        (disk_kept / MB).ceil(),
        (memory_kept / MB).ceil(),
    )?;
    Ok(ExitCode::SUCCESS)
}

impl Args {
    fn needs(&self, catalogue: &Catalogue) -> Result<Needs> {
        const IMPORTED_PER_TRANSACTION: f64 = 1000.0;
        let table = self.table(catalogue)?;
        let [written, imported] = [self.batch.into(), IMPORTED_PER_TRANSACTION].map(|batch| self.cost(table, batch));
        let days = f64::from(self.years) * DAYS_PER_YEAR;
        let (per_day, imported_rows) = (self.rows_per_day as f64, self.imported as f64);
        let peak_rows = (self.peak * self.peak_minutes * 60) as f64;
        let of_all_rows = |part: fn(&RowCost) -> f64| days * per_day * part(&written) + imported_rows * part(&imported);

        let quota = |share: f64| {
            let whole_mb = |bytes: f64| ((share * bytes / MB).ceil().max(1.0) * MB) as u64;
            let renewal = DAYS_PER_RENEWAL * per_day * written.quota;
            let at_once = renewal + peak_rows * written.quota + imported_rows * imported.quota;
            Quota { bytes: whole_mb(at_once), bytes_per_day: whole_mb(renewal) }
        };
        let [largest, others] = self.shares()?.map(quota);
        let quotas = std::iter::once(largest).chain(std::iter::repeat_n(others, usize::from(self.members) - 1));
        let capacity = capacity_needed(catalogue, quotas);
        ensure!(
            capacity.disk_bytes.max(capacity.memory_bytes) <= u64::from(u32::MAX) * MB as u64,
            "these quotas need more than any network can state; import the old books in several steps, or load them at the founding"
        );
        Ok(Needs {
            rows: days * per_day + imported_rows,
            state: of_all_rows(|cost| cost.disk) + days * measured::DISK_PER_DAY,
            log: measured::IDLE_LOG + (per_day + peak_rows) * written.log + imported_rows * imported.log,
            memory: troth_server::least_memory_bytes(self.servers.into()) as f64
                + of_all_rows(|cost| cost.memory)
                + days * measured::MEMORY_PER_DAY,
            largest,
            others,
            capacity,
        })
    }

    fn table<'c>(&self, catalogue: &'c Catalogue) -> Result<&'c Table> {
        let mut declared = catalogue.tables().iter().filter(|table| !table.is_system());
        match &self.table {
            Some(name) => {
                declared.find(|table| table.name == *name).with_context(|| format!("the schema has no table {name}"))
            }
            None => declared.max_by_key(|table| table.indexes.len()).context("the schema has no table"),
        }
    }

    fn cost(&self, table: &Table, rows_per_transaction: f64) -> RowCost {
        let partial = f64::from(self.partial) / 100.0;
        let entries: f64 =
            table.ready_indexes().map(|(_, index)| if index.condition.is_some() { partial } else { 1.0 }).sum();
        let (bytes, transactions) = (f64::from(self.row_bytes), rows_per_transaction.recip());
        let counted = quota_of_row(self.row_bytes.into()) as f64;
        let weight = counted / quota_of_row(1) as f64;
        let log = measured::SENT_PER_ROW_BYTE * bytes + transactions * measured::ENVELOPE_BYTES;
        RowCost {
            disk: entries * (measured::DISK_PER_ENTRY + measured::DISK_PER_ROW_BYTE * bytes)
                + transactions * measured::DISK_PER_TRANSACTION,
            memory: measured::MEMORY_PER_ENTRY * (entries * weight + transactions * measured::ENTRIES_PER_TRANSACTION),
            log,
            quota: entries * counted + log + transactions * measured::QUOTA_PER_TRANSACTION,
        }
    }

    /// The share of the rows that the largest member writes, and that of each other.
    fn shares(&self) -> Result<[f64; 2]> {
        let members = f64::from(self.members);
        let Some(largest) = self.largest.map(|percent| f64::from(percent) / 100.0) else {
            return Ok([members.recip(); 2]);
        };
        ensure!(largest * members >= 1.0, "--largest is less than an equal share; raise it, or give --members");
        Ok([largest, (1.0 - largest) / (members - 1.0)])
    }
}
