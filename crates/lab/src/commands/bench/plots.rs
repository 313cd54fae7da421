//! What `--plots` writes: wait over time, its causes, wait against load, and the figures of each second.

mod panel;

use crate::bench::{Figures, Percentiles, Report, SecondReport, ServerSecond, Stage, StageReport};
use anyhow::Result;
use panel::{BLUE, GREY, Line, ORANGE, PALE_BLUE, Panel};
use plotters::style::RGBColor;
use std::{fmt::Write, fs, path::Path};
use troth_cli::show;

type Rate = fn(&Stage) -> u64;
type Figure = fn(&SecondReport) -> Option<f64>;

const QUERY_WAIT: &str = "Wait for a query, ms (all classes but whole)";
const WRITE_WAIT: &str = "Wait for a write, ms";
const QUERY_TARGET: (f64, &str) = (150.0, "target: 150, or 300 connecting");
const WRITE_TARGET: (f64, &str) = (1000.0, "target: 1,000");

pub fn write(dir: &Path, report: &Report) -> Result<()> {
    let size = format!("{}, {}", show::count(report.servers as u64, "server"), show::count(report.rows, "row"));
    fs::write(dir.join("seconds.csv"), seconds(report)?)?;
    fs::write(dir.join("servers.csv"), servers(report)?)?;
    panel::draw(&dir.join("wait-over-time.svg"), &format!("Wait over time: {size}"), &over_time(report))?;
    panel::draw(&dir.join("causes-over-time.svg"), &format!("Servers and load over time: {size}"), &causes(report))?;
    let panels = against_load(&report.stages);
    if !panels.is_empty() {
        panel::draw(&dir.join("wait-against-load.svg"), &format!("Wait against load: {size}"), &panels)?;
    }
    Ok(())
}

/// Time counts from the end of the warm-up, which is left out.
fn timed(report: &Report, values: impl Iterator<Item = Option<f64>>) -> Vec<(f64, Option<f64>)> {
    let warm_up = report.offered.schedule.warm_up_seconds as usize;
    (0..).map(|at| f64::from(at) + 0.5).zip(values.skip(warm_up)).collect()
}

fn line_of(report: &Report) -> impl Fn(&'static str, RGBColor, Figure) -> Line {
    |name, colour, value| Line { name, colour, points: timed(report, report.seconds.iter().map(value)) }
}

fn over_time(report: &Report) -> Vec<Panel> {
    let line = line_of(report);
    let offered = |rate: Rate| Line {
        name: "offered",
        colour: GREY,
        points: timed(report, report.offered.schedule.each_second(rate).map(Some)),
    };
    let queries = vec![
        line("p50", PALE_BLUE, |second| Some(second.query_ms?.p50)),
        line("p99 open", BLUE, |second| Some(second.open_ms?.p99)),
        line("p99 connecting", ORANGE, |second| Some(second.connecting_ms?.p99)),
    ];
    let writes = vec![
        line("p50", PALE_BLUE, |second| Some(second.write_ms?.p50)),
        line("p99", BLUE, |second| Some(second.write_ms?.p99)),
        line("header age p99", ORANGE, |second| Some(second.header_age_ms?.p99)),
    ];
    let answered = line("verified", BLUE, |second| Some(second.answered as f64));
    let written = line("confirmed", BLUE, |second| Some(second.written as f64));
    vec![
        Panel::of_waits(QUERY_WAIT, "seconds", QUERY_TARGET, queries),
        Panel::of_waits(WRITE_WAIT, "seconds", WRITE_TARGET, writes),
        Panel::of_rates("Queries a second", "seconds", vec![offered(|stage| stage.queries_per_s), answered]),
        Panel::of_rates("Rows a second", "seconds", vec![offered(|stage| stage.rows_per_s), written]),
    ]
}

/// What explains the waits: a server that lags or is full, retries, or a load that fell behind.
fn causes(report: &Report) -> Vec<Panel> {
    let line = line_of(report);
    let for_each_server = |value: fn(&ServerSecond) -> Option<f64>| {
        let points =
            |server: usize| timed(report, report.seconds.iter().map(|second| value(&second.each_server[server])));
        let line =
            |server| Line { name: if server == 0 { "each server" } else { "" }, colour: BLUE, points: points(server) };
        (0..report.servers).map(line).collect()
    };
    let ages = for_each_server(|server| Some(server.header_age_worst_ms? as f64));
    let calls = vec![
        line("queries", BLUE, |second| Some(second.query_calls as f64)),
        line("writes", PALE_BLUE, |second| Some(second.write_calls as f64)),
        line("hedges", ORANGE, |second| Some(second.hedges as f64)),
        line("new connections", GREY, |second| Some(second.connections as f64)),
    ];
    let late = vec![line("worst", BLUE, |second| Some(second.load_late_ms.max(1) as f64))];
    vec![
        Panel::of_waits("Oldest header in an answer, ms", "seconds", (2000.0, "target at p99: 2,000"), ages),
        Panel::of_rates("Server CPU, % of a core", "seconds", for_each_server(|server| Some(server.cores * 100.0))),
        Panel::of_rates("Calls a second", "seconds", calls),
        Panel::of_waits("The load's own delay, ms", "seconds", (20.0, "limit at p99: 20"), late),
    ]
}

/// A point for each steady stage, against whichever rate differs among them: that of queries, or else that of rows.
fn against_load(stages: &[StageReport]) -> Vec<Panel> {
    let is_steady = |Stage { is_ramp, queries_per_s, rows_per_s, .. }| !is_ramp && queries_per_s + rows_per_s > 0;
    let mut stages = Vec::from_iter(stages.iter().filter(|stage| is_steady(stage.offered)));
    let axes: [(_, Rate); 2] = [
        ("queries offered a second", |stage| stage.queries_per_s),
        ("rows offered a second", |stage| stage.rows_per_s),
    ];
    let varies = |load: Rate| stages.iter().any(|stage| load(&stage.offered) != load(&stages[0].offered));
    let Some((axis, load)) = axes.into_iter().find(|&(_, load)| varies(load)) else { return Vec::new() };
    stages.sort_by_key(|stage| load(&stage.offered));

    let line = |name, colour, value: fn(&Stage, &Figures) -> Option<f64>| {
        let point = |stage: &&StageReport| (load(&stage.offered) as f64, value(&stage.offered, &stage.figures));
        Line { name, colour, points: stages.iter().map(point).collect() }
    };
    let queries = vec![
        line("p50", PALE_BLUE, |_, seen| Some(seen.all_but_whole.all.waits()?.p50)),
        line("p99 open", BLUE, |_, seen| Some(seen.all_but_whole.open.waits()?.p99)),
        line("p99 connecting", ORANGE, |_, seen| Some(seen.all_but_whole.connecting.waits()?.p99)),
    ];
    let writes = vec![
        line("p50", PALE_BLUE, |_, seen| Some(seen.writes.waits()?.p50)),
        line("p99", BLUE, |_, seen| Some(seen.writes.waits()?.p99)),
    ];
    let answered = vec![
        line("offered", GREY, |offered, _| Some(offered.queries_per_s as f64)),
        line("verified", BLUE, |_, seen| Some(seen.queries_per_s)),
    ];
    let written = vec![
        line("offered", GREY, |offered, _| Some(offered.rows_per_s as f64)),
        line("confirmed", BLUE, |_, seen| Some(seen.rows_per_s)),
    ];
    vec![
        Panel::of_waits(QUERY_WAIT, axis, QUERY_TARGET, queries),
        Panel::of_waits(WRITE_WAIT, axis, WRITE_TARGET, writes),
        Panel::of_rates("Queries a second", axis, answered),
        Panel::of_rates("Rows a second", axis, written),
    ]
}

/// The warm-up's seconds are negative.
fn numbered(report: &Report) -> impl Iterator<Item = (i64, &SecondReport)> {
    (-(report.offered.schedule.warm_up_seconds as i64)..).zip(&report.seconds)
}

fn seconds(report: &Report) -> Result<String> {
    let mut csv = String::from(
        "second,queries,rows,failed,query_p50_ms,query_p99_ms,write_p50_ms,write_p99_ms,header_age_p50_ms,\
         header_age_p99_ms,server_cores,server_memory_bytes,server_disk_bytes,open_p50_ms,open_p99_ms,\
         connecting_p50_ms,connecting_p99_ms,query_calls,write_calls,hedges,connections,load_cores,load_sockets,\
         load_busy_share,load_late_ms\n",
    );
    let cells = |waits: Option<Percentiles>| waits.map_or(",".into(), |waits| format!("{},{}", waits.p50, waits.p99));
    for (at, second) in numbered(report) {
        let SecondReport { answered, written, failed, server_cores, server_memory_bytes, server_disk_bytes, .. } =
            second;
        let waits = [second.query_ms, second.write_ms, second.header_age_ms].map(cells).join(",");
        write!(
            csv,
            "{at},{answered},{written},{failed},{waits},{server_cores},{server_memory_bytes},{server_disk_bytes}"
        )?;
        let SecondReport { query_calls, write_calls, hedges, connections, load_cores, load_sockets, .. } = second;
        let waits = [second.open_ms, second.connecting_ms].map(cells).join(",");
        write!(csv, ",{waits},{query_calls},{write_calls},{hedges},{connections},{load_cores:.2},{load_sockets}")?;
        writeln!(csv, ",{:.2},{}", second.load_busy_share, second.load_late_ms)?;
    }
    Ok(csv)
}

/// A cell is empty if the server gave no answer, or did not report its status.
fn servers(report: &Report) -> Result<String> {
    let mut csv = String::from("second,server,answers,header_age_worst_ms,lag_ms,blocks_behind,cores\n");
    let cell = |value: Option<u64>| value.map_or(String::new(), |value| value.to_string());
    for (at, second) in numbered(report) {
        for (number, server) in second.each_server.iter().enumerate() {
            let ServerSecond { answers, header_age_worst_ms, lag_ms, blocks_behind, cores } = *server;
            let delays = [header_age_worst_ms, lag_ms, blocks_behind].map(cell).join(",");
            writeln!(csv, "{at},{number},{answers},{delays},{cores}")?;
        }
    }
    Ok(csv)
}
