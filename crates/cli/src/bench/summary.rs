//! A run's figures, for people.

use crate::show::{self, Format, Sheet, Style};
use std::io::{self, Write};
use troth_lab::bench::{FloodReport, HotReport, Percentiles, PhoneReport, Report, Requests, ServerCosts};
use troth_model::Datum;

pub fn print(report: &Report) -> io::Result<()> {
    print_classes(report, Format::Table)?;
    let Report { compared, wrong, undecided, warm_up, .. } = report;
    let rate = |per_s: f64| show::number(per_s.round() as u64);
    let mut lines = vec![
        ("verified", format!("{} queries and {} rows a second", rate(report.queries_per_s), rate(report.rows_per_s))),
        ("failed", format!("{}; {} answers needed a second server", report.failed, report.rerouted)),
        ("wrong", format!("{wrong} of {compared} compared with a plain database; {undecided} undecided")),
        ("header age", waits(&report.header_age_ms)),
    ];
    lines.extend(report.server_costs.map(|costs| ("servers", self::costs(&costs))));
    lines.push(("load", format!("{:.1} s of CPU; late by {}", report.load_cpu_s, waits(&report.lateness_ms))));
    let warm_up_failures = warm_up.queries.failed + warm_up.writes.failed;
    lines.push(("warm-up", format!("{warm_up_failures} failed; queries waited {}", waits(&warm_up.queries.wait_ms))));
    lines.extend(report.first_failure.clone().map(|why| ("first failure", why)));
    let phone_failure = report.phones.as_ref().and_then(|phones| phones.first_failure.clone());
    lines.extend(phone_failure.map(|why| ("phone failure", why)));
    lines.extend(report.first_wrong.clone().map(|sql| ("first wrong", sql)));
    lines.extend(report.flood.iter().flat_map(flood));
    lines.extend(report.hot_fund.iter().flat_map(hot_fund));
    lines.iter().try_for_each(|(label, text)| writeln!(io::stdout(), "{label:>13}  {}", show::inert(text)))
}

pub fn print_classes(report: &Report, format: Format) -> io::Result<()> {
    let columns =
        ["class", "count", "failed", "p50 ms", "p99 ms", "worst ms", "p50 bytes", "p99 bytes", "% of byte limit"];
    let mut sheet = Sheet::new(format, columns);
    for class in &report.classes {
        let bytes = [class.bytes.p50, class.bytes.p99, class.share_of_byte_limit * 100.0];
        sheet.push(&row(class.class.name(), &class.requests, bytes.map(|n| Datum::Integer(n.round() as i128))))?;
    }
    let phones = report.phones.iter().flat_map(|PhoneReport { new, returning, open, whole, .. }| {
        [("phone: new", new), ("phone: returning", returning), ("phone: open", open), ("phone: whole", whole)]
    });
    let Report { waking, awake, queries, writes, .. } = report;
    let crowd = [("on waking", waking), ("awake", awake), ("all queries", queries), ("writes", writes)];
    for (name, requests) in crowd.into_iter().chain(phones) {
        sheet.push(&row(name, requests, [const { Datum::Null }; 3]))?;
    }
    sheet.print(Style::default())
}

fn row(name: &str, Requests { count, failed, wait_ms }: &Requests, bytes: [Datum; 3]) -> Vec<Datum> {
    let tenths = |ms: f64| match ms.is_finite() {
        true => Datum::Mean { sum: (ms * 10.0).round() as i128, count: 10 },
        false => Datum::Text("never".into()),
    };
    let counts = [Datum::Text(name.into()), Datum::Integer((*count).into()), Datum::Integer((*failed).into())];
    [counts, [wait_ms.p50, wait_ms.p99, wait_ms.worst].map(tenths), bytes].concat()
}

fn flood(flood: &FloodReport) -> Vec<(&'static str, String)> {
    let replies = flood.replies.iter().map(|(harm, statuses)| {
        let statuses = Vec::from_iter(statuses.iter().map(|(status, n)| format!("{} x {status}", show::number(*n))));
        ("flood", format!("{harm:?}: {}", statuses.join(", ")))
    });
    let once = ("replayed", format!("{} applied once each", flood.applied_once));
    replies.chain([once]).chain(flood.breaches.iter().map(|breach| ("BREACH", breach.clone()))).collect()
}

fn hot_fund(fund: &HotReport) -> Vec<(&'static str, String)> {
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
    format!("{:.1} s of CPU in all; each at most {memory} of memory and {disk} of disk{lost}", costs.server_cpu_s)
}
