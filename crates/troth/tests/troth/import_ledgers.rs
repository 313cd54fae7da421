//! Random ledgers, split into overlapping exports that are spelt and saved in different ways.
//!
//! The exports are imported in any order, with kills, new homes and new keys. Each has whole days, so none may lack a
//! stored row, and the table must then equal the ledger.

use crate::{
    harness::Site,
    import_mappings::add_if_asked,
    import_overlaps::{forget_imports, site},
    import_records::{grant, signed_by},
};
use rand::{
    RngExt, SeedableRng,
    rngs::Xoshiro256PlusPlus as Rng,
    seq::{IndexedRandom, SliceRandom},
};
use rust_xlsxwriter::{ExcelDateTime, Format, Workbook, XlsxError};
use std::{ops::Range, process::Stdio, thread, time::Duration};

const DAYS: u32 = 18;
const NAMES: [&str; 8] = [
    "Gift by card",
    "Zoë Day",
    "O'Neil, \"Jo\"",
    "Total Fitness Ltd",
    "Summer fair",
    "0071",
    "+254712345678",
    "2026.10",
];
/// The names after these are left to the files that a spreadsheet has saved.
const PLAIN_NAMES: usize = 6;

/// A day of March, the place of a name, and an amount.
type Entry = (u32, usize, i64);

#[test]
fn the_table_equals_the_ledger_however_it_was_exported() {
    for seed in 0..4 {
        let (rng, site) = (&mut Rng::seed_from_u64(seed), site(", OWNED BY (charity)"));
        let entry =
            |_| (rng.random_range(1..=DAYS), rng.random_range(0..PLAIN_NAMES), *[25, 25, 10, -25].choose(rng).unwrap());
        let mut ledger: Vec<Entry> = (0..150).map(entry).collect();
        ledger.sort();
        site.write("values", site.read("values").replace("unchecked = true", ""));
        let exports = export(&site, &ledger, rng);
        expect_ledger(&site, &ledger, exports, seed, rng, |_| {});
    }
}

/// Every file also has tests of a card reader, which the mapping leaves out by their amount.
#[test]
fn the_table_equals_the_ledger_after_a_spreadsheet_has_saved_its_exports() {
    // Either the rows have made ids and are moved between funds, or they have a reference that some lines lack.
    let keys = [
        ("id BIGINT, PRIMARY KEY (fund, id)", "id.make-id = 'bank'\nfund.value = 1"),
        ("n BIGSERIAL PRIMARY KEY, id TEXT UNIQUE", "id = 'Ref'"),
    ];
    for (seed, (key, rules)) in (0..4).zip(keys.into_iter().cycle()) {
        let (rng, mut site) = (&mut Rng::seed_from_u64(seed), Site::new());
        let columns = "fund BIGINT, day DATE, memo TEXT, amount NUMERIC(9, 2)";
        site.write("schema.sql", format!("CREATE TABLE entries ({columns}, {key})"));
        let columns = "day = 'Date'\nmemo = 'Details'\namount = 'Value'";
        site.write(
            "mapping",
            format!("unchecked = true\ncr = 'positive'\nexcept.Value = 1\n[columns]\n{columns}\n{rules}"),
        );
        site.up(&["--servers", "1", "--schema", "schema.sql"]);
        let entry = |n| (n % DAYS + 1, rng.random_range(0..NAMES.len()), *[25, 25, 1000, -25].choose(rng).unwrap());
        let mut ledger: Vec<Entry> = (0..150).map(entry).collect();
        ledger.sort();
        let mut exports = Vec::from_iter((1..=DAYS).step_by(2).map(|first| {
            let days = first..first + 2 * rng.random_range(1..4);
            let lines = ledger.iter().enumerate().filter(|(_, (day, ..))| days.contains(day));
            let reference = |n: usize| if n.is_multiple_of(3) { String::new() } else { format!("T{n}") };
            let lines = lines.map(|(n, &(day, name, amount))| (day, NAMES[name], amount, reference(n)));
            let lines = Vec::from_iter([(first, "Test", 1, String::new())].into_iter().chain(lines));
            let file = if rng.random_bool(0.5) { as_workbook(&lines).unwrap() } else { as_german_csv(&lines).into() };
            site.write(&first.to_string(), file);
            (first.to_string(), "--mapping mapping --dates dmy --decimal comma".into())
        }));
        exports.shuffle(rng);
        expect_ledger(&site, &ledger, exports, seed, rng, |rng| {
            let day = rng.random_range(1..=DAYS);
            site.sql(&format!("UPDATE entries SET fund = fund + 1 WHERE day = '2026-03-{day:02}'")).expect("committed");
        });
    }
}

/// A day of March, a name, an amount and a reference.
type Line = (u32, &'static str, i64, String);

fn as_german_csv(lines: &[Line]) -> String {
    let lines = lines.iter().map(|(day, name, amount, reference)| {
        let (name, amount) = (name.replace('"', "\"\""), format!("{amount},00").replace("1000,00", "1.000"));
        format!("{day}.3.2026;\"{name}\";{amount};{reference}\n")
    });
    format!("Date;Details;Value;Ref\n{}", String::from_iter(lines))
}

/// Texts that read as numbers have become numbers, each day is one merged cell, and only its format marks a debit.
fn as_workbook(lines: &[Line]) -> Result<Vec<u8>, XlsxError> {
    let mut workbook = Workbook::new();
    let sheet = workbook.add_worksheet().write_row(0, 0, ["Date", "Details", "Value", "Ref"])?;
    let [date, credit, debit] = ["d/m/yy", r#"0" Cr""#, r#"0" Dr""#].map(|code| Format::new().set_num_format(code));
    let mut row = 1;
    for day in lines.chunk_by(|one, other| one.0 == other.0) {
        sheet.merge_range(row, 0, row + day.len() as u32 - 1, 0, "", &date)?;
        sheet.write_with_format(row, 0, &ExcelDateTime::from_ymd(2026, 3, day[0].0 as u8)?, &date)?;
        for (_, name, amount, reference) in day {
            match name.parse::<f64>() {
                Ok(number) => sheet.write(row, 1, number)?,
                Err(_) => sheet.write(row, 1, *name)?,
            };
            sheet.write_with_format(row, 2, amount.abs(), if *amount < 0 { &debit } else { &credit })?;
            sheet.write(row, 3, reference)?;
            row += 1;
        }
    }
    workbook.save_to_buffer()
}

/// Imports each file with its options.
fn expect_ledger(
    site: &Site,
    ledger: &[Entry],
    exports: Vec<(String, String)>,
    seed: u64,
    rng: &mut Rng,
    after_each: impl Fn(&mut Rng),
) {
    grant(site, "staff.key");
    for (file, options) in exports {
        let mut command = || {
            let key = ["staff.key", "net/keys/charity-1.key"].choose(rng).unwrap();
            Vec::from_iter(signed_by(key, &file).into_iter().chain(options.split(' ')))
        };
        let (first, second) = (command(), command());
        if rng.random_bool(0.5) {
            let mut import = site.troth(&first).stderr(Stdio::null()).spawn().unwrap();
            thread::sleep(Duration::from_millis(rng.random_range(0..300)));
            import.kill().unwrap();
            import.wait().unwrap();
        }
        let output = add_if_asked(|answer| site.run(&[&second, answer].concat()));
        assert_eq!(output.code, 0, "seed {seed}, {file}: {}{}", output.stdout, output.stderr);
        after_each(rng);
        if rng.random_bool(0.3) {
            forget_imports(site);
        }
    }
    assert_eq!(stored(site), ledger, "seed {seed}");
}

/// Writes files that cover every day, and returns each one's name and options, in a random order.
fn export(site: &Site, ledger: &[Entry], rng: &mut Rng) -> Vec<(String, String)> {
    let (mut workbook, mut exports) = (Workbook::new(), Vec::new());
    for first in (1..=DAYS).step_by(2) {
        let rows = spell(ledger, first..first + rng.random_range(2..7), rng);
        if rng.random_bool(0.4) {
            workbook.add_worksheet().set_name(format!("s{first}")).unwrap().write_row_matrix(0, 0, rows).unwrap();
            exports.push(("book.xlsx".into(), format!("--mapping values --sheet s{first}")));
            continue;
        }
        let (separator, quotes_all) = (*[",", ";", "\t"].choose(rng).unwrap(), rng.random_bool(0.5));
        let field = |text: String| {
            if quotes_all || text.contains([',', '"']) { format!("\"{}\"", text.replace('"', "\"\"")) } else { text }
        };
        let lines = Vec::from_iter(rows.into_iter().map(|row| row.map(field).join(separator)));
        site.write(&format!("{first}.csv"), lines.join(["\n", "\r\n"].choose(rng).unwrap()));
        exports.push((format!("{first}.csv"), "--mapping values".into()));
    }
    site.write("book.xlsx", workbook.save_to_buffer().unwrap());
    exports.shuffle(rng);
    exports
}

/// A header and the entries of these days, with a running balance.
fn spell(ledger: &[Entry], days: Range<u32>, rng: &mut Rng) -> Vec<[String; 4]> {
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
    let (mut balance, mut rows) = (0, Vec::new());
    for &(day, place, amount) in ledger {
        balance += amount;
        rows.extend(
            days.contains(&day)
                .then(|| [format!("2026-03-{day:02}"), name(NAMES[place]), number(amount), number(balance)]),
        );
    }
    if rng.random_bool(0.5) {
        rows.reverse();
    }
    rows.insert(0, ["Date", "Details", "Value", "Balance"].map(String::from));
    rows
}

fn stored(site: &Site) -> Vec<Entry> {
    let rows = site.rows("SELECT day, memo, amount::BIGINT FROM entries");
    let mut entries = Vec::from_iter(rows.as_array().unwrap().iter().map(|row| {
        let memo = format!("{:0>4}", row[1].as_str().unwrap().trim().replace('\u{a0}', " ").replace("e\u{308}", "ë"));
        let place = NAMES
            .iter()
            .position(|name| *name == memo || name.parse::<f64>().is_ok_and(|number| memo.parse() == Ok(number)))
            .unwrap();
        (row[0].as_str().unwrap()[8..].parse().unwrap(), place, row[2].as_i64().unwrap())
    }));
    entries.sort();
    entries
}
