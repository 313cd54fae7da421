//! What `troth measure` prints: a line for each lap as it ends, and then the report.

use super::{Label, Report};
use crate::bench::{Costs, Deepened, Lap, LargeBlocks, SqlCost, Started};
use serde::Serialize;
use serde_json::json;
use std::io::{self, Write};
use troth_cli::{
    show,
    show::{Sheet, Style},
};
use troth_model::Datum;

#[derive(Clone, Copy, Default, PartialEq, clap::ValueEnum)]
pub enum Format {
    #[default]
    Table,
    /// One line for each lap, and a last line with the report
    Json,
}

#[derive(Clone, Copy)]
pub struct Printer(pub Format);

/// A heading in two lines, the decimals to show, and the figure.
type Column = (&'static str, &'static str, usize, fn(&Lap) -> f64);

const COLUMNS: [Column; 16] = [
    ("rows", "a second", 0, |lap| lap.rows_per_s),
    ("CPU", "µs a row", 1, |lap| lap.cpu_us_per_row),
    ("read", "B a row", 0, |lap| lap.read_bytes_per_row),
    ("written", "B a row", 0, |lap| lap.written_bytes_per_row),
    ("device", "B a row", 0, |lap| lap.device_written_bytes_per_row),
    ("block", "p50 ms", 0, |lap| lap.block_ms.p50),
    ("block", "p99 ms", 0, |lap| lap.block_ms.p99),
    ("save", "worst ms", 0, |lap| lap.save_ms.worst),
    ("queries", "a second", 0, |lap| lap.queries_per_s),
    ("wait", "p50 ms", 1, |lap| lap.wait_ms.p50),
    ("wait", "p99 ms", 1, |lap| lap.wait_ms.p99),
    ("query", "CPU µs", 0, |lap| lap.cpu_us_per_query),
    ("query", "B read", 0, |lap| lap.read_bytes_per_query),
    ("cores", "busy", 2, |lap| lap.cores),
    ("memory", "MB", 0, |lap| lap.memory_bytes as f64 / 1e6),
    ("disk", "B a row", 0, |lap| lap.disk_bytes_per_row),
];

impl Printer {
    pub fn load(self, label: &Label) -> io::Result<()> {
        if self.0 == Format::Json {
            return json_line(label);
        }
        let Label { load, .. } = label;
        writeln!(
            io::stdout(),
            "load: {} rows a second on {} cores, in {} of memory; {:.0} bytes a row on disk",
            show::number(load.rows_per_s as u64),
            load.cores,
            show::bytes(load.peak_memory_bytes),
            load.disk_bytes_per_row,
        )
    }

    pub fn lap_headings(self, part: &str) -> io::Result<()> {
        if self.0 == Format::Table {
            columns("", COLUMNS.map(|(above, ..)| above.into()))?;
            columns(part, COLUMNS.map(|(_, below, ..)| below.into()))?;
        }
        Ok(())
    }

    pub fn lap(self, part: &str, number: u32, lap: &Lap) -> io::Result<()> {
        match self.0 {
            Format::Table => lap_line(&number.to_string(), lap),
            Format::Json => json_line(&json!({ "part": part, "lap": number, "figures": lap })),
        }
    }

    pub fn report(self, report: &Report) -> io::Result<()> {
        if self.0 == Format::Json {
            return json_line(report);
        }
        let totals = [("paced", &report.paced), ("flat out", &report.flat_out)];
        if totals.iter().any(|(_, lap)| lap.is_some()) {
            self.lap_headings("in all")?;
        }
        totals.iter().try_for_each(|(part, lap)| lap.iter().try_for_each(|lap| lap_line(part, lap)))?;
        self.load(&report.label)?;
        start(&report.start)?;
        report.large_blocks.iter().try_for_each(large_blocks)?;
        classes(&report.classes)?;
        let cost = |SqlCost { sql, rows, bytes, refused }: &SqlCost| {
            let code = sql.lines().filter(|line| !line.starts_with("--")).flat_map(str::split_whitespace);
            let refusal = refused.as_ref().map(|why| format!(" -- REFUSED: {why}")).unwrap_or_default();
            (Vec::from_iter(code).join(" ") + &refusal, [*rows as f64, *bytes as f64])
        };
        table("query", ["rows", "bytes"], report.sql.iter().map(cost))?;
        let deepened = |&Deepened { class, before, after }| (class.to_string(), [before as f64, after as f64]);
        table(
            "class",
            ["bytes beyond the result", "once a writer has deepened its path"],
            report.deepened.iter().map(deepened),
        )
    }
}

fn start(started: &Started) -> io::Result<()> {
    let [used, allowed, cache] =
        [started.memory_bytes, started.memory_allowed_bytes, started.cache_bytes].map(show::bytes);
    let Started { seconds, cores, .. } = started;
    let earlier = show::count(started.earlier_writes, "earlier write");
    let [interiors, tails] = [started.interiors_bytes, started.tails_bytes].map(show::bytes);
    writeln!(
        io::stdout(),
        "start: {seconds:.1} s and {used} of memory (crowns {interiors}, tails {tails}), after {earlier}; \
         given {cores} cores, {allowed} and a cache of {cache}"
    )
}

fn large_blocks(blocks: &LargeBlocks) -> io::Result<()> {
    let [both, executed, saved] = [blocks.executed_and_saved_ms, blocks.executed_ms, blocks.saved_ms]
        .map(|ms| format!("{:.0} ms (worst {:.0})", ms.p50, ms.worst));
    writeln!(
        io::stdout(),
        "a block of {} rows: {both}; executed and hashed in {executed}, saved in {saved}",
        LargeBlocks::ROWS
    )
}

fn classes(classes: &[Costs]) -> io::Result<()> {
    let headings = [
        "p50 bytes",
        "p99 bytes",
        "% of limit",
        "% of original",
        "prove p50 µs",
        "p99 µs",
        "again p50 µs",
        "verify p50 µs",
    ];
    let row = |Costs { class, sizes, proving_us, proving_again_us, verifying_us }: &Costs| {
        let figures = [
            sizes.bytes.p50,
            sizes.bytes.p99,
            sizes.share_of_byte_limit * 100.0,
            sizes.share_of_original_byte_limit * 100.0,
            proving_us.p50,
            proving_us.p99,
            proving_again_us.p50,
            verifying_us.p50,
        ];
        (class.to_string(), figures)
    };
    table("class", headings, classes.iter().map(row))
}

/// Prints nothing if there are no rows.
fn table<const N: usize>(
    first: &str,
    headings: [&str; N],
    rows: impl ExactSizeIterator<Item = (String, [f64; N])>,
) -> io::Result<()> {
    if rows.len() == 0 {
        return Ok(());
    }
    let mut sheet = Sheet::new(show::Format::Table, [first].into_iter().chain(headings));
    for (name, figures) in rows {
        sheet.push(&[&[Datum::Text(name)], &figures.map(|n| Datum::Integer(n.round() as i128))[..]].concat())?;
    }
    sheet.print(Style::default())
}

fn lap_line(name: &str, lap: &Lap) -> io::Result<()> {
    let cell = |(_, _, decimals, figure): Column| match figure(lap) {
        figure if figure.is_finite() => format!("{figure:.decimals$}"),
        _ => "-".into(),
    };
    columns(name, COLUMNS.map(cell))
}

fn columns(name: &str, cells: [String; COLUMNS.len()]) -> io::Result<()> {
    writeln!(io::stdout(), "{name:>8}{}", cells.map(|cell| format!("{cell:>9}")).concat())
}

fn json_line(value: &impl Serialize) -> io::Result<()> {
    writeln!(io::stdout(), "{}", serde_json::to_string(value)?)
}
