//! A run's figures, for people.

use crate::bench::{
    CallReport, Figures, FloodReport, HotReport, LoadSockets, Percentiles, PhoneReport, Report, Requests, RowCosts,
    ServerCosts, ServerReport, VisitReport, Waits,
};
use std::{
    collections::BTreeMap,
    io::{self, Write},
};
use troth_cli::{
    show,
    show::{Format, Sheet, Style},
};
use troth_model::Datum;

type Line = (&'static str, String);

pub fn print(report: &Report) -> io::Result<()> {
    print_classes(report, Format::Table)?;
    super::stages::print(&report.stages)?;
    print_servers(&report.figures.each_server)?;
    let Report { compared, wrong, undecided, warm_up, missing_machines, .. } = report;
    let mut lines = figures(&report.figures);
    lines.push(match missing_machines.is_empty() {
        true => ("wrong", format!("{wrong} of {compared} compared with a plain database; {undecided} undecided")),
        false => ("ONLY A SHARE", format!("--merge it with machines {missing_machines:?}; no answer was compared")),
    });
    let warm_up_failures = warm_up.queries.failed + warm_up.writes.failed;
    lines.push(("warm-up", format!("{warm_up_failures} failed; queries waited {}", waits(&warm_up.queries.wait_ms))));
    lines.extend(report.first_failure.clone().map(|why| ("first failure", why)));
    let phone_failure = report.phones.as_ref().and_then(|phones| phones.first_failure.clone());
    lines.extend(phone_failure.map(|why| ("phone failure", why)));
    lines.extend(report.first_wrong.clone().map(|sql| ("first wrong", sql)));
    lines.extend(report.unchecked.clone().map(|why| ("NOT CHECKED", why)));
    lines.extend(report.flood.iter().flat_map(flood));
    lines.extend(report.hot_fund.iter().flat_map(hot_fund));
    lines.iter().try_for_each(|(label, text)| writeln!(io::stdout(), "{label:>14}  {}", show::inert(text)))
}

pub fn print_classes(Report { figures, phones, .. }: &Report, format: Format) -> io::Result<()> {
    const WAITS: [&str; 6] = ["class", "count", "failed", "p50 ms", "p99 ms", "worst ms"];
    const MORE: [&str; 8] = [
        "p99 awake",
        "p99 waking",
        "p99 open",
        "p99 connecting",
        "% of limit",
        "p50 bytes",
        "p99 bytes",
        "% of byte limit",
    ];
    let mut sheet = Sheet::new(format, WAITS.into_iter().chain(MORE));
    let mut push = |name: &str, Requests { count, failed, wait_ms }: Requests, more: &[Datum]| {
        let counts = [Datum::Text(name.into()), Datum::Integer(count.into()), Datum::Integer(failed.into())];
        let mut row = [&counts, &[wait_ms.p50, wait_ms.p99, wait_ms.worst].map(tenths), more].concat();
        row.resize(WAITS.len() + MORE.len(), Datum::Text(String::new()));
        sheet.push(&row)
    };
    let judged = |Waits { awake, waking, open, connecting, share_of_wait_limit, .. }: Waits| {
        let p99s = [awake, waking, open, connecting].map(|requests| tenths(requests.wait_ms.p99));
        [&p99s[..], &[whole(share_of_wait_limit * 100.0)]].concat()
    };
    for class in &figures.classes {
        let bytes = [class.sizes.bytes.p50, class.sizes.bytes.p99, class.sizes.share_of_byte_limit * 100.0].map(whole);
        push(class.class.name(), class.waits.all, &[judged(class.waits), bytes.into()].concat())?;
    }
    push("all but whole", figures.all_but_whole.all, &judged(figures.all_but_whole))?;
    if figures.visits.is_some() {
        push("of those: open", figures.all_but_whole.open, &[])?;
        push("of those: connecting", figures.all_but_whole.connecting, &[])?;
    }
    push("all queries", figures.queries.all, &judged(figures.queries))?;
    push("writes", figures.writes, &[])?;
    if let Some(phones @ &PhoneReport { new, returning, open, whole_share_of_wait_limit: share, .. }) = phones.as_ref()
    {
        push("phone: new", new, &[])?;
        push("phone: returning", returning, &[])?;
        push("phone: open", open, &[])?;
        let blanks = vec![Datum::Text(String::new()); 4];
        push("phone: whole", phones.whole, &[blanks, vec![whole(share * 100.0)]].concat())?;
    }
    sheet.print(Style::default())
}

fn print_servers(servers: &[ServerReport]) -> io::Result<()> {
    const COLUMNS: [&str; 10] = [
        "server",
        "answers",
        "age p50 ms",
        "age p99",
        "age worst",
        "lag p99 ms",
        "lag worst",
        "most blocks behind",
        "CPU %",
        "silent s",
    ];
    let mut sheet = Sheet::new(Format::Table, COLUMNS);
    for (number, server) in (0..).zip(servers) {
        let age = server.header_age_ms;
        let row = [
            f64::from(number),
            server.answers as f64,
            age.p50,
            age.p99,
            age.worst,
            server.lag_ms.p99,
            server.lag_ms.worst,
            server.blocks_behind.worst,
            server.cores * 100.0,
            server.silent_s as f64,
        ];
        sheet.push(&row.map(whole))?;
    }
    sheet.print(Style::default())
}

fn tenths(ms: f64) -> Datum {
    if ms.is_finite() {
        Datum::Decimal(troth_model::Decimal { digits: (ms * 10.0).round() as i128, scale: 1 })
    } else {
        whole(ms)
    }
}

pub fn whole(value: f64) -> Datum {
    if value.is_finite() { Datum::Integer(value.round() as i128) } else { Datum::Text("never".into()) }
}

fn figures(figures: &Figures) -> Vec<Line> {
    let Figures { failed, rerouted, blocks, blocks_seen, load_cpu_s, load_limits, .. } = figures;
    let [queries, rows] = [figures.queries_per_s, figures.rows_per_s].map(|per_s| show::number(per_s.round() as u64));
    let after = if *failed > 0 { format!(", after {}", waits(&figures.failed_after_ms)) } else { String::new() };
    let (busiest, late) = (figures.load_cpu_share * 100.0, waits(&figures.lateness_ms));
    let rates = format!("{queries} queries and {rows} rows a second");
    let mut lines = vec![
        match figures.unchecked_proofs {
            0 => ("verified", rates),
            unchecked => {
                ("accepted", format!("{rates}; the proofs of {} went unread", show::count(unchecked, "answer")))
            }
        },
        ("failed", format!("{failed}{after}; {rerouted} answers needed a second server")),
        ("query calls", calls(&figures.query_calls)),
        ("write calls", calls(&figures.write_calls)),
        ("header age", waits(&figures.header_age_ms)),
        ("block gaps", format!("{}; {blocks_seen} of {blocks} blocks seen", waits(&figures.block_gap_ms))),
    ];
    lines.extend(by_kind("failed queries", &figures.query_calls.failed_requests));
    lines.extend(by_kind("query faults", &figures.query_calls.failed_calls));
    lines.extend(by_kind("failed writes", &figures.write_calls.failed_requests));
    lines.extend(by_kind("write faults", &figures.write_calls.failed_calls));
    lines.extend(figures.visits.map(|VisitReport { count, queries_each, think_ms, .. }| {
        ("visits", format!("{} of {queries_each:.1} queries each; thinking {}", show::number(count), waits(&think_ms)))
    }));
    lines.extend(figures.visits.filter(|visits| visits.browsers > 0).map(|visits| {
        let [fetches, bytes] = [visits.browsers, visits.network_json_bytes].map(show::number);
        ("network.json", format!("{fetches} browsers each fetch its {bytes} bytes with the app's page"))
    }));
    lines.extend(figures.server_costs.as_ref().map(|costs| ("servers", self::costs(costs))));
    lines.extend(figures.per_row.map(|RowCosts { cpu_us, read_bytes, written_bytes }| {
        (
            "for each row",
            format!(
                "{cpu_us} µs of CPU, {read_bytes} bytes read and {written_bytes} written a server, queries included"
            ),
        )
    }));
    let each = figures.load_cpu_us_per_request;
    let cpu = format!("{load_cpu_s:.1} s of CPU, {each} µs a request, at most {busiest:.0}% of a machine");
    let busy = figures.load_machine_busy_share * 100.0;
    lines.push(("load", format!("{cpu} ({busy:.0}% with its other processes); late by {late}")));
    let LoadSockets { peak, budget, time_wait_peak } = figures.load_sockets;
    lines.push((
        "load's sockets",
        format!("at most {peak} of {budget} on a machine, and {time_wait_peak} in TIME_WAIT"),
    ));
    lines.push(match load_limits.is_empty() {
        true => ("load's limit", "not reached".into()),
        false => ("LOAD'S LIMIT", load_limits.join("; ")),
    });
    lines
}

fn by_kind(label: &'static str, counts: &BTreeMap<String, u64>) -> Option<Line> {
    let kinds = Vec::from_iter(counts.iter().map(|(kind, &count)| format!("{} x {kind}", show::number(count))));
    (!kinds.is_empty()).then(|| (label, kinds.join("; ")))
}

fn calls(report: &CallReport) -> String {
    let CallReport { per_request, spare, busy, busy_after_ms, by_server, connections, .. } = report;
    let [sent, received] = [report.bytes_sent_per_request, report.bytes_received_per_request].map(show::number);
    let [least, most] = [by_server.iter().min(), by_server.iter().max()].map(|n| show::number(*n.unwrap_or(&0)));
    let after = if *busy > 0 { format!(", after {}", waits(busy_after_ms)) } else { String::new() };
    let (spare, busy) = (show::number(*spare), show::number(*busy));
    let connections = show::number(*connections);
    format!(
        "{per_request:.3} for each, {least} to {most} a server; {connections} connections; \
         {sent} bytes sent and {received} received for each; {spare} hedges; {busy} refused as busy{after}"
    )
}

fn flood(flood: &FloodReport) -> Vec<Line> {
    let replies = flood.replies.iter().map(|(harm, statuses)| {
        let statuses = Vec::from_iter(statuses.iter().map(|(status, n)| format!("{} x {status}", show::number(*n))));
        ("flood", format!("{harm:?}: {}", statuses.join(", ")))
    });
    let once = ("replayed", format!("{} applied once each", flood.applied_once));
    replies.chain([once]).chain(flood.breaches.iter().map(|breach| ("BREACH", breach.clone()))).collect()
}

fn hot_fund(fund: &HotReport) -> Vec<Line> {
    let HotReport { payments_per_s: paid, declined_per_s: declined, donations_per_s: given, .. } = fund;
    let HotReport { payments_offered, payments_made, given_up, aborts, tries, tries_worst, failed, .. } = fund;
    let mut lines = vec![
        ("hot fund", format!("{paid:.1} payments, {given:.1} donations and {declined:.1} declined a second")),
        (
            "payments",
            format!("{payments_made} made of {payments_offered}; {given_up} given up; {failed} writes failed"),
        ),
        ("conflicts", format!("{aborts} aborts in {tries} tries; at most {tries_worst} tries for one payment")),
        ("history", format!("lowest balance {}; {} entries mismatched", fund.lowest_balance, fund.mismatched)),
    ];
    lines.extend(fund.wait_ms.map(|wait| ("payments wait", waits(&wait))));
    lines.extend(fund.first_failure.clone().map(|why| ("first failure", why)));
    lines
}

fn waits(Percentiles { p50, p99, worst }: &Percentiles) -> String {
    format!("p50 {p50:.1} ms, p99 {p99:.1} ms, worst {worst:.1} ms")
}

fn costs(costs: &ServerCosts) -> String {
    let (memory, disk) = (show::bytes(costs.server_memory_bytes), show::bytes(costs.server_disk_bytes));
    let lost = if costs.servers_lost > 0 { format!("; {} STOPPED", costs.servers_lost) } else { String::new() };
    let (cpu_s, cores) = (costs.server_cpu_s, costs.server_cores.iter().copied().fold(0.0, f64::max));
    format!("{cpu_s:.1} s of CPU in all; each at most {cores:.2} cores, {memory} of memory and {disk} of disk{lost}")
}
