//! Random ledgers, split into overlapping exports that are spelt and saved in different ways.
//!
//! The exports are imported in any order, with kills, new homes and new keys. None is ambiguous, since each has whole days.
//! So none may be refused, and the table must then equal the ledger.

use crate::{
    harness::Site,
    import_overlaps::{forget_imports, site},
    import_records::{grant, signed_by},
};
use rand::{
    RngExt, SeedableRng,
    rngs::Xoshiro256PlusPlus as Rng,
    seq::{IndexedRandom, SliceRandom},
};
use rust_xlsxwriter::Workbook;
use std::{ops::Range, process::Stdio, thread, time::Duration};

const DAYS: u32 = 18;
const NAMES: [&str; 6] = ["Gift by card", "Zoë Day", "O'Neil, \"Jo\"", "Total Fitness Ltd", "Summer fair", "0071"];

/// A day of March, the place of a name, and an amount.
type Entry = (u32, usize, i64);

#[test]
fn the_table_equals_the_ledger_however_it_was_exported() {
    for seed in 0..4 {
        let (rng, site) = (&mut Rng::seed_from_u64(seed), site(", OWNED BY (charity)"));
        let entry =
            |_| (rng.random_range(1..=DAYS), rng.random_range(0..NAMES.len()), *[25, 25, 10, -25].choose(rng).unwrap());
        let mut ledger: Vec<Entry> = (0..150).map(entry).collect();
        ledger.sort();
        grant(&site, "staff.key");
        for (file, options) in export(&site, &ledger, rng) {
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
            let output = site.run(&second);
            assert_eq!(output.code, 0, "seed {seed}, {file}: {}{}", output.stdout, output.stderr);
            if rng.random_bool(0.3) {
                forget_imports(&site);
            }
        }
        assert_eq!(stored(&site), ledger, "seed {seed}");
    }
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
        let place = NAMES.iter().position(|name| *name == memo).unwrap();
        (row[0].as_str().unwrap()[8..].parse().unwrap(), place, row[2].as_i64().unwrap())
    }));
    entries.sort();
    entries
}
