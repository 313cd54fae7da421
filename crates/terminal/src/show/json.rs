//! One line of JSON for each statement. Integers and times are exact numbers, however large.

use super::{Report, Saved, Sheet, Style};
use serde_json::{Value, json};
use std::io::{self, Write};
use troth_client::{Change, LastKnown, Stall, Warrant};
use troth_model::{Datum, Reason, time};

pub fn print(report: Report) -> io::Result<()> {
    let status = report.status();
    let fields = match report {
        Report::Verified { sheet, warrant, saved } => return verified(sheet, &warrant, saved.as_deref()),
        Report::LastKnown { sheet, last_known } => return of_last_known_state(status, sheet, &last_known),
        Report::Stalled { reason, stall } => return stalled(status, &reason, &stall),
        Report::Ok | Report::Cancelled => vec![],
        Report::Included { receipt, warrant, block } => [
            ("id", json!(receipt.id.to_string())),
            ("height", json!(receipt.version.height())),
            ("position", json!(receipt.version.position())),
            ("header", json!(block)),
            ("proven_at", json!(warrant.as_of)),
            ("reason", json!(receipt.ending.reason().map(Reason::to_string))),
            ("code", json!(receipt.ending.reason().map(Reason::code))),
        ]
        .into_iter()
        .chain(receipt.proposal.map(|id| ("proposal", json!(id))))
        .collect(),
        Report::Fork(fork) => vec![
            ("heights", json!([fork.earlier(), fork.later()].map(|header| header.header().height))),
            ("headers", json!([fork.earlier().hash(), fork.later().hash()])),
            ("signers", json!(fork.signers_of_both())),
        ],
        Report::Violation(reason) => vec![("reason", json!(reason.to_string())), ("code", json!(reason.code()))],
        Report::Partial { reason, transactions, resume } => {
            vec![("reason", json!(reason)), ("transactions", json!(transactions)), ("resume", json!(resume))]
        }
        Report::Expired { id, .. } => vec![("id", json!(id.to_string()))],
        Report::Unknown { id, reason } => vec![("id", json!(id.to_string())), ("reason", json!(reason))],
        Report::Invalid { reason, .. } | Report::Refused { reason } | Report::Timeout { reason } => {
            vec![("reason", json!(reason))]
        }
    };
    writeln!(io::stdout(), "{}}}", opening(status, &fields))
}

fn verified(sheet: Sheet, warrant: &Warrant, saved: Option<&Saved>) -> io::Result<()> {
    let mut fields = Vec::from_iter(saved.into_iter().flat_map(Saved::json_fields));
    fields.extend([
        ("as_of", json!(warrant.as_of)),
        ("height", json!(warrant.header.header().height)),
        ("header", json!(warrant.header.hash())),
        ("age_ms", json!(warrant.age.as_millis() as u64)),
        ("age_proven", json!(warrant.age_proven)),
        ("signers", json!(warrant.header.signers())),
        ("wire_bytes", json!(warrant.wire_bytes)),
        ("columns", json!(sheet.columns)),
    ]);
    fields.extend((warrant.erasures > 0).then(|| ("erasures", json!(warrant.erasures))));
    with_rows(&opening("verified", &fields), sheet)
}

fn of_last_known_state(status: &str, sheet: Sheet, last_known: &LastKnown) -> io::Result<()> {
    let mut fields = vec![
        ("as_of", json!(last_known.as_of)),
        ("height", json!(last_known.header.header().height)),
        ("header", json!(last_known.header.hash())),
        ("time_ms", json!(last_known.time)),
        ("signers", json!(last_known.header.signers())),
        ("wire_bytes", json!(last_known.wire_bytes)),
        ("columns", json!(sheet.columns)),
    ];
    fields.extend((last_known.erasures > 0).then(|| ("erasures", json!(last_known.erasures))));
    with_rows(&opening(status, &fields), sheet)
}

fn with_rows(opening: &str, sheet: Sheet) -> io::Result<()> {
    write!(io::stdout(), "{opening},\"rows\":[")?;
    sheet.print(Style::default())?;
    writeln!(io::stdout(), "]}}")
}

/// The old rows have an object of their own, so that no script takes them for an answer.
fn stalled(status: &str, reason: &str, Stall { height, age, answer, .. }: &Stall) -> io::Result<()> {
    let mut out = io::stdout().lock();
    let opening = opening(status, &[("reason", json!(reason))]);
    write!(out, "{opening},\"stalled\":{{\"height\":{},\"age_ms\":{}", height.0, age.as_millis())?;
    if let Some(answer) = answer {
        let columns = Vec::from_iter(answer.columns.iter().map(|column| &column.name));
        write!(out, ",\"columns\":{},\"rows\":[", json!(columns))?;
        answer.rows.iter().enumerate().try_for_each(|(n, values)| row(values, n == 0, &mut out))?;
        write!(out, "]")?;
    }
    writeln!(out, "}}}}")
}

/// A line of `troth watch`. It is written at once, so that a signal does not cut it.
pub fn change(Change { height, added, removed, erased }: &Change) -> io::Result<()> {
    let mut line = format!("{{\"height\":{height}").into_bytes();
    for (name, rows) in [("added", added), ("removed", removed)] {
        write!(line, ",\"{name}\":[")?;
        rows.iter().enumerate().try_for_each(|(n, values)| row(values, n == 0, &mut line))?;
        line.push(b']');
    }
    line.extend(if *erased { &b",\"erased\":true}\n"[..] } else { b"}\n" });
    io::stdout().write_all(&line)
}

/// An object without its closing brace, since rows that do not fit in memory may follow.
fn opening(status: &str, fields: &[(&str, Value)]) -> String {
    let fields: String = fields.iter().map(|(name, value)| format!(",\"{name}\":{value}")).collect();
    format!("{{\"status\":\"{status}\"{fields}")
}

pub fn row(row: &[Datum], is_first: bool, out: &mut impl Write) -> io::Result<()> {
    out.write_all(if is_first { b"[" } else { b",[" })?;
    for (n, datum) in row.iter().enumerate() {
        if n > 0 {
            out.write_all(b",")?;
        }
        match datum {
            Datum::Null => out.write_all(b"null")?,
            Datum::Time(seconds) => write!(out, "{seconds}")?,
            Datum::PreciseTime(micros) => write!(out, "{}", time::from_micros(*micros))?,
            Datum::Integer(_) | Datum::Boolean(_) | Datum::Decimal(_) => write!(out, "{datum}")?,
            Datum::Text(text) => serde_json::to_writer(&mut *out, text)?,
            Datum::Bytes(_) | Datum::Date(_) | Datum::Uuid(_) => serde_json::to_writer(&mut *out, &datum.to_string())?,
        }
    }
    out.write_all(b"]")
}
