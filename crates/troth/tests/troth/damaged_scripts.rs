//! Scripts that are cut off or have lost a part. The unit tests of `sql::script` try many more.

use crate::harness::*;
use serde_json::json;
use std::thread;

/// No part of this may commit anything.
const TRIAL: &str =
    "SELECT f.id FROM funds AS f WHERE name = 'Zoë' ORDER BY id; /* a */ SELECT * FROM funds LIMIT 1;\n";
const ROLLED_BACK: &str = "BEGIN;\nDELETE FROM funds WHERE id = 7;\nROLLBACK;\n";

fn from_file(site: &Site, options: &[&str], script: &[u8]) -> Output {
    let file = tempfile::NamedTempFile::new_in(site.path("")).unwrap();
    std::fs::write(&file, script).unwrap();
    site.run(&Site::sql_args(&[options, &["-f", file.path().to_str().unwrap()]].concat()))
}

#[track_caller]
fn assert_nothing_was_sent(site: &Site) {
    assert_eq!(
        site.sql_with(&["--strict"], "SELECT count(*) FROM troth_receipts").expect("verified")["rows"],
        json!([[0]])
    );
}

#[test]
fn a_write_that_is_cut_off_at_any_byte_is_not_sent_and_the_run_fails() {
    let site = Site::openhand(1);
    for script in
        ["DELETE FROM funds WHERE id = 70 AND name = 'é' ;", "BEGIN; UPDATE funds SET budget = 10 WHERE id = 7; COMMIT"]
    {
        for end in 1..script.len() {
            let cut = &script.as_bytes()[..end];
            for output in [from_file(&site, &[], cut), site.pipe(&[], cut)] {
                assert_eq!(output.code, 1, "{}", cut.escape_ascii());
            }
        }
    }
    assert_eq!(site.sql("BEGIN; DELETE FROM funds WHERE id = 7").code, 1);
    assert_nothing_was_sent(&site);
    site.pipe(&[], "SELECT id FROM funds").expect("verified");
    site.sql("DELETE FROM funds WHERE id = 7").expect("committed");
}

#[test]
fn a_transaction_after_a_cut_at_any_byte_is_still_rolled_back() {
    let site = Site::openhand(1);
    let try_every_cut = |home: &str, gap: &str| {
        let options = ["--home", home];
        for end in 0..TRIAL.len() {
            let script = [&TRIAL.as_bytes()[..end], gap.as_bytes(), ROLLED_BACK.as_bytes()].concat();
            let text = String::from_utf8_lossy(&script);
            for output in
                [from_file(&site, &options, &script), site.pipe(&options, &script), site.sql_with(&options, &text)]
            {
                assert!(!output.statuses().contains(&"committed".into()), "{text}");
            }
        }
    };
    thread::scope(|scope| {
        scope.spawn(|| try_every_cut("joined", ""));
        try_every_cut("parted", "\n");
    });
    assert_nothing_was_sent(&site);
}

/// No `COMMIT` or `ROLLBACK` follows, as when a program waits for each answer before it sends more.
#[test]
fn a_begin_that_is_damaged_or_swallowed_holds_back_the_next_write() {
    let site = Site::openhand(1);
    for begin in [
        "B",
        "BE",
        "BEG",
        "EGIN",
        "IN",
        "N",
        "TRANSACTION",
        "ISOLATION LEVEL SERIALIZABLE",
        "SELECT * FROM\nBEGIN",
        "SELECT * FROM funds AS\nBEGIN",
        "SELECT * FROM funds f WHERE f.\nBEGIN",
        "SELECT * FROM\nSTART TRANSACTION",
        "SELECT * FROM\nSAVEPOINT a",
        "-- the month's repoBEGIN;\nDELETE FROM funds WHERE id = 7",
        "SELECT * FROM funBEGIN",
        "SELECT * FROM funds WHEBEGIN",
        "SELECT 'a\nBEGIN; -- Ana's\nSELECT 1",
        "SELECT \"a\nBEGIN; -- 5\" wide\n",
        "SELECT /* a\nBEGIN; b */",
        "SELECT $$ a\nBEGIN; SELECT $$",
    ] {
        let output = site.pipe(&[], format!("{begin}; DELETE FROM funds WHERE id = 7;"));
        assert_eq!(output.statuses(), ["invalid", "ok"], "{begin}");
    }
    assert_nothing_was_sent(&site);
}

#[test]
fn only_stdin_goes_on_after_a_failure() {
    let site = Site::openhand(1);
    let write = "UPDATE funds SET budget = budget + 1 WHERE id = 7;";
    for (failure, status) in
        [("SELEC 1", "invalid"), ("SELECT start FROM funds", "invalid"), ("DELETE FROM funds WHERE id = 8", "rejected")]
    {
        let script = format!("{write} {failure}; {write}");
        assert_eq!(site.pipe(&[], &script).statuses(), ["committed", status, "committed"]);
        for output in [site.sql(&script), from_file(&site, &[], script.as_bytes())] {
            assert_eq!(output.statuses(), ["committed", status]);
            assert!(output.code != 0 && output.stderr.contains("were not run"), "{}", output.stderr);
        }
    }
    assert_eq!(site.rows("SELECT budget FROM funds WHERE id = 7"), json!([[12]]));
}

#[test]
fn a_lone_commit_in_a_pipe_refuses_no_write_without_a_sign_of_damage() {
    let site = Site::openhand(1);
    let write = "UPDATE funds SET name = 'A fresh start' WHERE id = 7;";
    let script = format!("{write} COMMIT; {write} COMMIT; DELETE FROM funds WHERE id = 8; {write} COMMIT;");
    let statuses = ["committed", "invalid", "committed", "invalid", "rejected", "committed", "invalid"];
    assert_eq!(site.pipe(&[], script).statuses(), statuses);
}

#[test]
fn scripts_from_windows_run_as_clean_ones() {
    let site = Site::openhand(1);
    let script = "\u{feff}BEGIN; -- a\r\nUPDATE funds SET budget = 1\r\nWHERE id = 7;\r\nCOMMIT;\r\n\u{feff}-- b\r\n";
    for output in [site.pipe(&[], script), site.sql(script), from_file(&site, &[], script.as_bytes())] {
        assert_eq!(output.statuses(), ["ok", "ok", "committed"]);
    }
}

#[test]
fn on_stdin_a_write_whose_begin_has_vanished_is_refused_before_a_rollback_or_in_a_file() {
    let site = Site::openhand(1);
    site.pipe(&[], "DELETE FROM funds WHERE id = 7;\nROLLBACK;\n");
    site.write("script.sql", "DELETE FROM funds WHERE id = 7;\nDELETE FROM funds WHERE id = 8;\nCOMMIT;\n");
    let script = std::fs::File::open(site.path("script.sql")).unwrap();
    let output = crate::harness::Output::of(site.troth(&Site::sql_args(&[])).stdin(script));
    assert_eq!(output.statuses(), ["invalid"; 3]);
    assert_nothing_was_sent(&site);
}
