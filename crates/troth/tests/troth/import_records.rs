//! Which earlier import a run goes on with, in a table whose only key is generated.

use crate::{
    harness::{Output, Site, until},
    import::args,
    import_mappings::expect_success,
    import_whole::count,
};
use rust_xlsxwriter::Workbook;
use serde_json::json;
use std::fs;

fn site() -> Site {
    let mut site = Site::new();
    site.write("schema.sql", "CREATE TABLE entries (id BIGSERIAL PRIMARY KEY, day DATE, amount BIGINT NOT NULL)");
    site.up(&["--servers", "1", "--schema", "schema.sql"]);
    site
}

fn write_book(site: &Site, sheets: &[(&str, i32)]) {
    let mut workbook = Workbook::new();
    for &(name, amount) in sheets {
        workbook.add_worksheet().set_name(name).unwrap().write(0, 0, "amount").unwrap().write(1, 0, amount).unwrap();
    }
    site.write("book.xlsx", workbook.save_to_buffer().unwrap());
}

fn import_sheet(site: &Site, name: &str) -> Output {
    site.run(&[args("book.xlsx"), vec!["--sheet", name]].concat())
}

/// Earlier versions wrote the same records under the same names, and no subjects.
fn make_records_old(site: &Site) {
    for path in fs::read_dir(site.path("home")).unwrap().map(|entry| entry.unwrap().path()) {
        if path.extension().is_some_and(|extension| extension == "subject") {
            fs::remove_file(path).unwrap();
        }
    }
}

/// Returns the public key.
pub fn grant(site: &Site, file: &str) -> String {
    let key = site.run(&["key", "new", file]).stdout.trim().to_owned();
    let proof = site.run(&["key", "prove", file, "--network", "net/network.json", "--member", "1"]).stdout;
    site.sql(&format!("GRANT KEY '{key}' TO 'Ana' WITH PROOF '{}'", proof.trim())).expect("committed");
    key
}

pub fn signed_by<'a>(key: &'a str, file: &'a str) -> Vec<&'a str> {
    args(file).into_iter().map(|arg| if arg.ends_with(".key") { key } else { arg }).collect()
}

#[test]
fn each_sheet_of_a_workbook_is_imported_once() {
    for is_old in [false, true] {
        let site = site();
        write_book(&site, &[("November", 1), ("December", 20), ("January", 20)]);
        expect_success(&import_sheet(&site, "November"), &["1 row imported;"]);
        if is_old {
            make_records_old(&site);
        }
        for sheet in ["December", "January"] {
            expect_success(&import_sheet(&site, sheet), &["1 row imported;"]);
        }
        for sheet in ["november", "December", "January", "November"] {
            expect_success(&import_sheet(&site, sheet), &["none by this one"]);
        }
        write_book(&site, &[("November", 1), ("February", 300)]);
        import_sheet(&site, "November").expect_complaint(&["same rows from another file"]);
        expect_success(&import_sheet(&site, "February"), &["1 row imported;"]);

        write_book(&site, &[("March", 4000)]);
        expect_success(&site.run(&args("book.xlsx")), &["1 row imported;"]);
        expect_success(&import_sheet(&site, "March"), &["none by this one"]);
        assert_eq!(site.rows("SELECT sum(amount) FROM entries"), json!([[4341]]));
    }
}

#[test]
fn a_finished_import_is_not_taken_for_one_that_reads_other_rows() {
    let site = site();
    site.write("a.csv", "day,amount\n03/04/2026,5\n");
    let import = |order| site.run(&[args("a.csv"), vec!["--dates", order]].concat());
    expect_success(&import("dmy"), &[]);
    import("mdy").expect_complaint(&["read this file differently"]);
    make_records_old(&site);
    import("mdy").expect_complaint(&["line 2", "Nothing was imported"]);
    expect_success(&import("dmy"), &["none by this one"]);
}

#[test]
fn a_finished_import_notices_that_a_row_with_a_generated_key_is_gone() {
    let site = site();
    site.sql("INSERT INTO entries (amount) VALUES (5)").expect("committed");
    site.write("a.csv", "amount\n5\n5\n");
    expect_success(&site.run(&args("a.csv")), &[]);
    site.sql("DELETE FROM entries WHERE id = 3").expect("committed");
    site.run(&args("a.csv")).expect_complaint(&["line 3", "deleted or changed"]);
}

const ROWS: u64 = 60_000;

fn interrupt(site: &Site, key: &str) {
    site.write("a.csv", format!("amount\n{}", String::from_iter((0..ROWS).map(|n| format!("{n}0001\n")))));
    // What a revoked key has signed and not sent must expire before it is signed again, and this timeout bounds its life.
    let command = Vec::from_iter(signed_by(key, "a.csv").into_iter().map(|arg| if arg == "55" { "20" } else { arg }));
    let mut import = site.troth(&command).spawn().unwrap();
    until("some rows have come", || count(site) > 0);
    import.kill().unwrap();
    import.wait().unwrap();
}

#[test]
fn another_key_of_the_member_goes_on_with_an_import() {
    for is_old in [false, true] {
        let site = site();
        let first = grant(&site, "first.key");
        interrupt(&site, "first.key");
        site.sql(&format!("REVOKE KEY '{first}'")).expect("committed");
        if is_old {
            make_records_old(&site);
        }
        grant(&site, "second.key");
        expect_success(&site.run(&signed_by("second.key", "a.csv")), &["60,000 rows imported"]);
        expect_success(&site.run(&args("a.csv")), &["none by this one"]);
        assert_eq!(count(&site), ROWS);
    }
}

#[test]
fn an_import_that_goes_on_notices_that_its_first_rows_are_gone() {
    let site = site();
    interrupt(&site, "net/keys/charity-1.key");
    site.sql("DELETE FROM entries WHERE id = 1").expect("committed");
    site.run(&args("a.csv")).expect_complaint(&["deleted or changed"]);
    assert_eq!(count(&site), ROWS - 1);
}
