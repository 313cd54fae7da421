//! Files that were corrected, reworded or cut by another date neither double a line nor lose one.

use crate::{
    harness::Site,
    import_mappings::{answer, expect_success},
    import_spellings::{import, map_id, site, site_of},
    import_whole::{bad_lines, count},
};
use serde_json::json;

fn bank() -> Site {
    let site = site_of("id BIGINT PRIMARY KEY, day TIMESTAMPTZ");
    map_id(&site, "id.make-id = 'bank'");
    site
}

/// Gifts of different amounts, at 01:00 and every five hours after it.
fn gifts(days: u32, each_day: u32) -> String {
    let line = |n| format!("{:02}/03/2026 {:02}:00,,,Donor {n},{}\n", n / each_day + 1, n % each_day * 5 + 1, 50 + n);
    (0..days * each_day).map(line).collect()
}

#[track_caller]
fn expect_replacement(site: &Site, stored: &str, changed: &str) {
    expect_success(&import(site, stored, &[]), &[]);
    expect_success(&answer("--replace", |answer| import(site, changed, answer)), &[]);
    let amount = |line: &str| line.rsplit(',').next().unwrap().parse::<i64>().unwrap();
    let totals = json!([[changed.lines().count(), changed.lines().map(amount).sum::<i64>()]]);
    assert_eq!(site.rows("SELECT count(*), sum(amount)::BIGINT FROM entries"), totals);
}

#[test]
fn a_corrected_line_is_noticed_in_a_sheet_of_one_day() {
    expect_replacement(&bank(), &gifts(1, 5), &gifts(1, 5).replace(",54", ",45"));
}

#[test]
fn reworded_lines_are_noticed_on_the_first_and_last_days_and_beside_a_missing_one() {
    let (site, stored) = (bank(), gifts(6, 3));
    let changed = stored.replace("03/03/2026 06:00,,,Donor 7,57\n", "").replace("Donor", "FPI Donor");
    expect_replacement(&site, &stored, &changed);
}

/// Returns how many of the `lines` are stored twice, if they are read first in UTC and then in New York.
fn doubled_by_a_zone(lines: &str) -> usize {
    let site = bank();
    expect_success(&import(&site, lines, &[]), &[]);
    let next = format!("{lines}09/03/2026 12:00,,,Ana,5");
    let in_new_york = |answer: &[&str]| import(&site, &next, &[&["--time-zone", "America/New_York"], answer].concat());
    expect_success(&answer("--replace", in_new_york), &[]);
    count(&site) as usize - next.lines().count()
}

#[test]
fn lines_are_noticed_once_their_zone_is_given() {
    assert_eq!(doubled_by_a_zone(gifts(7, 5).split_once('\n').unwrap().1), 0);
}

#[test]
fn a_row_that_its_zone_puts_before_the_first_day_is_noticed() {
    assert_eq!(doubled_by_a_zone(&gifts(7, 5)), 0, "a line is stored twice");
}

#[test]
fn a_row_that_was_corrected_in_the_table_and_in_the_sheet_is_stored_once() {
    let (site, right) = (bank(), gifts(3, 2));
    expect_success(&import(&site, &right.replace("02/03/2026 01", "02/03/2025 01"), &[]), &[]);
    site.sql("UPDATE entries SET day = '2026-03-02 01:00' WHERE memo = 'Donor 2'").expect("committed");
    expect_success(&import(&site, &right, &[]), &["Kept 6", "0 rows imported"]);
}

#[test]
fn a_corrected_line_with_an_empty_key_is_noticed() {
    for corrected in ["Cash,45", "Collection,40"] {
        let site = site("n BIGSERIAL PRIMARY KEY, id TEXT UNIQUE");
        map_id(&site, "id = 'Batch'");
        let stored = "01/03/2026,T1,,Card,25\n02/03/2026,,,Cash,40\n03/03/2026,T2,,Card,7";
        expect_replacement(&site, stored, &stored.replace("Cash,40", corrected));
        expect_success(
            &answer("--add", |answer| import(&site, &format!("{stored}\n02/03/2026,,,{corrected}"), answer)),
            &["1 row imported"],
        );
    }
}

#[test]
fn an_equal_line_of_an_interleaved_statement_is_not_passed_over() {
    let (site, fare) = (bank(), "14/03/2026,,,Bus,-3");
    expect_success(&import(&site, &format!("13/03/2026,,,Books,-5\n{fare}\n14/03/2026,,,Tea,-4"), &[]), &[]);
    let next = format!("13/03/2026,,,Hotel,-80\n{fare}\n17/03/2026,,,Food,-8");
    expect_success(&answer("--add-all", |answer| import(&site, &next, answer)), &["3 rows imported"]);
    expect_success(&import(&site, &next, &[]), &["by an earlier run"]);
}

#[test]
fn a_rejected_payment_is_tried_again_after_another_accounts_gift() {
    let site = site("id BIGINT PRIMARY KEY, fund BIGINT NOT NULL DEFAULT 1, FOR EACH (fund) CHECK (sum(amount) >= 0)");
    let import_as = |label: &str, line: &str| {
        map_id(&site, &format!("id.make-id = '{label}'"));
        import(&site, line, &[])
    };
    let payment = "02/03/2026,,,Grant,-100";
    assert_eq!(bad_lines(&import_as("bank", payment)), [2]);
    expect_success(&import_as("cards", "01/03/2026,,,Gift,500"), &[]);
    assert_eq!(import_as("bank", payment).code, 0, "the payment is not tried again");
}

#[test]
fn a_short_overlap_is_noticed_although_it_is_reworded() {
    let (site, lines) = (bank(), "01/03/2026 09:00,,,Gift Ana,5\n02/03/2026 09:00,,,Gift Bo,7");
    expect_replacement(&site, lines, &lines.replace("Gift", "Credit"));
}

#[test]
fn a_line_with_an_empty_key_is_noticed_on_another_day() {
    let site = site("n BIGSERIAL PRIMARY KEY, id TEXT UNIQUE");
    map_id(&site, "id = 'Batch'");
    let stored = "01/03/2026,T1,,Card,25\n02/03/2026,,,Cash,40\n03/03/2026,T2,,Card,7";
    expect_replacement(&site, stored, &stored.replace("02/03", "09/03"));
}
