//! A table with a row for each stage of a run.

use super::summary::whole;
use crate::bench::StageReport;
use std::io;
use troth_cli::show::{Format, Sheet, Style};
use troth_model::Datum;

/// Waits are in milliseconds, and those of queries leave out the class `whole`.
const COLUMNS: [&str; 19] = [
    "stage",
    "queries/s",
    "p50 ms",
    "p99 ms",
    "p99 awake",
    "p99 waking",
    "p99 open",
    "p99 connecting",
    "rows/s",
    "write p99",
    "failed",
    "calls/100 queries",
    "calls/100 writes",
    "429s",
    "hedges",
    "age p99",
    "gap p99",
    "server CPU %",
    "load's limit",
];

pub fn print(stages: &[StageReport]) -> io::Result<()> {
    if stages.is_empty() {
        return Ok(());
    }
    let mut sheet = Sheet::new(Format::Table, COLUMNS);
    stages.iter().try_for_each(|stage| sheet.push(&row(stage)))?;
    sheet.print(Style::default())
}

fn row(StageReport { offered, figures }: &StageReport) -> Vec<Datum> {
    let (waits, queries, writes) = (&figures.all_but_whole, &figures.query_calls, &figures.write_calls);
    let cores = figures.server_costs.iter().flat_map(|costs| &costs.server_cores).copied().fold(0.0, f64::max);
    let numbers = [
        figures.queries_per_s,
        waits.all.wait_ms.p50,
        waits.all.wait_ms.p99,
        waits.awake.wait_ms.p99,
        waits.waking.wait_ms.p99,
        waits.open.wait_ms.p99,
        waits.connecting.wait_ms.p99,
        figures.rows_per_s,
        figures.write_p99_ms,
        figures.failed as f64,
        queries.per_request * 100.0,
        writes.per_request * 100.0,
        (queries.busy + writes.busy) as f64,
        (queries.spare + writes.spare) as f64,
        figures.header_age_ms.p99,
        figures.block_gap_ms.p99,
        cores * 100.0,
    ];
    let limit = if figures.load_limits.is_empty() { "" } else { "REACHED" };
    [&[Datum::Text(offered.to_string())], &numbers.map(whole)[..], &[Datum::Text(limit.into())]].concat()
}
