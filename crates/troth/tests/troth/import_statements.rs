//! Like [`crate::import_ledgers`], but each export is a bank's statement, with references, a transfer and footers.
//!
//! The exports are imported in any order, with kills, new homes and new keys. Each has whole days, so only a footer can
//! make one ambiguous. No other may be refused, and the table must then equal the ledger.

use crate::{
    harness::{Site, until},
    import_mappings::add_if_asked,
    import_overlaps::forget_imports,
    import_records::{grant, signed_by},
    mirrors::url,
    relay::relay,
};
use rand::{
    RngExt, SeedableRng,
    rngs::Xoshiro256PlusPlus as Rng,
    seq::{IndexedRandom, SliceRandom},
};
use rust_xlsxwriter::Workbook;
use std::{fs, ops::Range, process::Stdio, thread, time::Duration};

const DAYS: u32 = 18;
/// Only a reference shows the last two to be payments.
const NAMES: [&str; 8] = [
    "Gift by card",
    "Zoë Day",
    "O'Neil, \"Jo\"",
    "Total Fitness Ltd",
    "Summer fair",
    "0071",
    "Previous balance",
    "Weekly total",
];
const DOUBTFUL_FOOTERS: [&str; 2] = ["Total paid in", "Account balance"];

/// A day of March, the place of a name, and an amount.
type Entry = (u32, usize, i64);

struct Export {
    file: String,
    sheet: Option<String>,
    is_ambiguous: bool,
}

#[test]
fn the_table_equals_the_ledger_however_it_was_exported() {
    thread::scope(|scope| {
        (0..4).for_each(|seed| _ = scope.spawn(move || check(seed, "BIGINT", "{ make-id = 'bank' }")))
    });
}

#[test]
fn the_table_equals_a_ledger_with_references() {
    check(4, "BIGINT", "{ make-id = 'bank', from = ['Date', 'Number', 'Value'] }");
}

#[test]
fn the_table_equals_a_ledger_with_references_of_text() {
    check(5, "BIGINT", "{ make-id = 'bank', from = 'Code' }");
}

#[test]
fn the_table_equals_a_ledger_with_keys_of_text() {
    check(6, "TEXT", "'Code'");
}

fn check(seed: u64, key_type: &str, id_rule: &str) {
    let (rng, site) = (&mut Rng::seed_from_u64(seed), site(key_type, id_rule));
    let names = if id_rule.ends_with("'bank' }") { NAMES.len() - 2 } else { NAMES.len() };
    let entry = |_| (rng.random_range(1..=DAYS), rng.random_range(0..names), *[25, 25, 10, -25].choose(rng).unwrap());
    let mut ledger: Vec<Entry> = (0..150).map(entry).collect();
    ledger.sort();
    let exports = export(&site, &ledger, rng);
    // The others overtake this one, which goes on last.
    lose_transactions(&site, &command(exports.last().unwrap(), "strict", rng));
    let mut home = fs::read_dir(site.path("home")).unwrap().map(|entry| entry.unwrap().path());
    let record = home.find(|path| path.extension() == Some("import".as_ref())).unwrap();
    fs::rename(&record, site.path("record")).unwrap();
    for (n, export @ Export { file, is_ambiguous, .. }) in exports.iter().enumerate() {
        if n + 1 == exports.len() {
            fs::rename(site.path("record"), &record).unwrap();
        }
        if *is_ambiguous {
            let output = site.run(&[command(export, "usual", rng), vec!["--dry-run"]].concat());
            assert!(
                output.code == 1 || output.stderr.contains("Left out as totals"),
                "seed {seed}: {file}'s footer is stored"
            );
        }
        let (first, second) = (command(export, "strict", rng), command(export, "strict", rng));
        if rng.random_bool(0.5) {
            let mut import = site.troth(&first).stderr(Stdio::null()).spawn().unwrap();
            thread::sleep(Duration::from_millis(rng.random_range(0..300)));
            import.kill().unwrap();
            import.wait().unwrap();
        }
        let output = add_if_asked(|answer| site.run(&[&second, answer].concat()));
        assert_eq!(output.code, 0, "seed {seed}, {file}: {}{}", output.stdout, output.stderr);
        if rng.random_bool(0.3) {
            forget_imports(&site);
        }
    }
    assert_eq!(stored(&site), ledger, "seed {seed}");
}

/// Only the mapping `strict` leaves out the doubtful footers.
fn site(key_type: &str, id_rule: &str) -> Site {
    let mut site = Site::new();
    let others = "charity BIGINT NOT NULL, day DATE, memo TEXT, amount NUMERIC(9, 2), OWNED BY (charity)";
    site.write("schema.sql", format!("CREATE TABLE entries (id {key_type} PRIMARY KEY, {others})"));
    for (name, footers) in [("usual", &[][..]), ("strict", &DOUBTFUL_FOOTERS)] {
        let columns = format!("id = {id_rule}\ncharity.value = 1\nday = 'Date'\nmemo = 'Details'\namount = 'Value'");
        let except = format!("Date = 'End of statement'\nDetails = {:?}", [footers, &["Own transfer"]].concat());
        site.write(name, format!("dates = 'dmy'\ntotals = 'skip'\n[columns]\n{columns}\n[except]\n{except}"));
    }
    site.up(&["--servers", "1", "--schema", "schema.sql"]);
    grant(&site, "staff.key");
    site
}

fn command<'a>(Export { file, sheet, .. }: &'a Export, mapping: &'a str, rng: &mut Rng) -> Vec<&'a str> {
    let key = ["staff.key", "net/keys/charity-1.key"].choose(rng).unwrap();
    let sheet = sheet.iter().flat_map(|sheet| ["--sheet", sheet]);
    signed_by(key, file).into_iter().chain(["--mapping", mapping, "--leading-zeros", "same"]).chain(sheet).collect()
}

/// Kills the import once it has signed transactions, none of which reaches the server.
fn lose_transactions(site: &Site, command: &[&str]) {
    let (server, lost) = (url(site, 0), site.path("lost"));
    let front = relay(move |request| match request.target.contains("/v1/submit") {
        true => fs::write(&lost, "").ok().and(None),
        false => request.pass_to(&server),
    });
    // This timeout bounds the life of the transactions, which a later run must wait out.
    let command = command.iter().map(|&arg| if arg == "55" { "20" } else { arg }).chain(["--server", &front]);
    let mut import = site.troth(&Vec::from_iter(command)).spawn().unwrap();
    until("a transaction is lost", || site.path("lost").exists());
    import.kill().unwrap();
    import.wait().unwrap();
}

/// Writes files that cover every day, and returns them in a random order.
fn export(site: &Site, ledger: &[Entry], rng: &mut Rng) -> Vec<Export> {
    let (mut workbook, mut exports) = (Workbook::new(), Vec::new());
    for first in (1..=DAYS).step_by(2) {
        let is_ambiguous = rng.random_bool(0.3);
        let rows = spell(ledger, first..first + rng.random_range(2..7), is_ambiguous, rng);
        if rng.random_bool(0.4) {
            workbook.add_worksheet().set_name(format!("s{first}")).unwrap().write_row_matrix(0, 0, rows).unwrap();
            exports.push(Export { file: "book.xlsx".into(), sheet: Some(format!("s{first}")), is_ambiguous });
            continue;
        }
        let (separator, quotes_all) = (*[",", ";", "\t"].choose(rng).unwrap(), rng.random_bool(0.5));
        let field = |text: String| {
            if quotes_all || text.contains([',', '"']) { format!("\"{}\"", text.replace('"', "\"\"")) } else { text }
        };
        let lines = Vec::from_iter(rows.into_iter().map(|row| row.map(field).join(separator)));
        site.write(&format!("{first}.csv"), lines.join(["\n", "\r\n"].choose(rng).unwrap()));
        exports.push(Export { file: format!("{first}.csv"), sheet: None, is_ambiguous });
    }
    site.write("book.xlsx", workbook.save_to_buffer().unwrap());
    exports.shuffle(rng);
    // The sheets of a workbook may share the name of a record, so the last is a file of its own.
    let own = exports.remove(exports.iter().rposition(|export| export.sheet.is_none()).unwrap());
    exports.push(own);
    exports
}

/// A header and the entries of these days, with a running balance, a transfer that is no entry, and footers.
fn spell(ledger: &[Entry], days: Range<u32>, is_ambiguous: bool, rng: &mut Rng) -> Vec<[String; 6]> {
    let (name_style, number_style) = (rng.random_range(0..4), rng.random_range(0..4));
    let name = |name: &str| match name_style {
        0 => format!("{name:24}"),
        1 => name.replace(' ', "\u{a0}"),
        2 => name.replace('ë', "e\u{308}"),
        _ => name.trim_start_matches('0').into(),
    };
    let number = |n: i64| match number_style {
        0 => format!("{n}.00"),
        1 => format!("{n},00 €"),
        2 => format!("{}.00 {}", n.abs(), if n < 0 { "DR" } else { "CR" }),
        _ => n.to_string(),
    };
    let (is_iso, width) = (rng.random_bool(0.5), *[1, 6].choose(rng).unwrap());
    let date = |day: u32| if is_iso { format!("2026-03-{day:02}") } else { format!("{day}/3/2026") };
    let (mut balance, mut total, mut rows) = (0, 7, Vec::new());
    for (n, &(day, place, amount)) in (100..).zip(ledger) {
        balance += amount;
        if days.contains(&day) {
            total += amount;
            let (own_number, code) = (format!("{n:0width$}"), format!("FP {n:width$}"));
            rows.push([date(day), own_number, code, name(NAMES[place]), number(amount), number(balance)]);
        }
    }
    if rng.random_bool(0.5) {
        rows.reverse();
    }
    let other = |date: &str, label: &str, amount| [date, "", "", label, &number(amount), ""].map(String::from);
    rows.insert(1, other(&date(days.start), "Own transfer", 7));
    rows.push(match (is_ambiguous, rng.random_bool(0.5)) {
        (true, true) => other(&date(31), DOUBTFUL_FOOTERS[0], total),
        (true, false) => other(&date(31), DOUBTFUL_FOOTERS[1], balance),
        (false, true) => other("", "", total),
        (false, false) => other(&date(31), "Closing balance", balance),
    });
    rows.push(other("End of statement", "", 0));
    rows.insert(0, ["Date", "Number", "Code", "Details", "Value", "Balance"].map(String::from));
    rows
}

fn stored(site: &Site) -> Vec<Entry> {
    let rows = site.rows("SELECT day, memo, amount::BIGINT FROM entries");
    let mut entries = Vec::from_iter(rows.as_array().unwrap().iter().map(|row| {
        let memo = format!("{:0>4}", row[1].as_str().unwrap().trim().replace('\u{a0}', " ").replace("e\u{308}", "ë"));
        let place = NAMES.iter().position(|name| *name == memo).unwrap();
        (row[0].as_str().unwrap()[8..].parse().unwrap(), place, row[2].as_i64().unwrap())
    }));
    entries.sort();
    entries
}
