//! A value with two plausible readings is settled by its file, its column or an option, or else refused.

use super::{expect, expect_values, read};

const MONEY: &str = "v NUMERIC(9, 2) PRIMARY KEY";

#[test]
fn a_refund_that_is_marked_cr_does_not_get_the_sign_of_the_charges() {
    let card = "v\n40.00\n25.00 CR\n";
    expect(read(MONEY, "", card), &["40.00", "25.00", "!\"25.00 CR\" on line 3"]);
    expect(read(MONEY, "", "v\n25cr\n40\n"), &["25.00", "40.00", "!--cr negative"]);
    expect(read(MONEY, "cr = 'negative'", card), &["40.00", "-25.00"]);
    expect(read(MONEY, "cr = 'positive'", card), &["40.00", "25.00"]);
    expect(read(MONEY, "", "v\n40.00 DR\n25.00 CR\n0.00\n"), &["-40.00", "25.00", "0.00"]);

    let mapping = "columns.v = { from = 'in', minus = 'out' }\n";
    let file = "in,out\n,40.00\n,25.00 CR\n7 CR,\n";
    expect(read(MONEY, mapping, file), &["-40.00", "!--cr negative", "7.00"]);
    expect(read(MONEY, &format!("{mapping}cr = 'negative'"), file), &["-40.00", "25.00", "7.00"]);
    expect(read(MONEY, &format!("{mapping}cr = 'positive'"), file), &["-40.00", "-25.00", "7.00"]);
}

#[test]
fn an_amount_that_alone_names_its_currency_is_not_added_to_the_others() {
    expect(read(MONEY, "", "v\n25\nKES 900\n"), &["25.00", "900.00", "!\"KES 900\" on line 3"]);
    expect(read(MONEY, "currency = '£'", "v\n25\n£9\nKES 900\n"), &["25.00", "9.00", "!another currency"]);
    expect(read(MONEY, "", "v\n£25\n0\n"), &["25.00", "0.00"]);
    let file = "id,v\n1,25\n2,5\nTotal,£30\n";
    expect(read("id INT PRIMARY KEY, v NUMERIC(9, 2)", "totals = 'skip'", file), &["1|25.00", "2|5.00"]);
}

#[test]
fn a_point_before_three_digits_is_settled_by_the_file_or_the_column() {
    let columns = "id INT PRIMARY KEY, v NUMERIC(9, 3)";
    expect(read(columns, "", "id;v\n1;1.250\n"), &["1|1.250", "!--decimal comma"]);
    expect(read(columns, "decimal = 'comma'", "id;v\n1;1.250\n"), &["1|1250.000"]);
    expect(read(columns, "decimal = 'point'", "id;v\n1;1.250\n"), &["1|1.250"]);
    expect(read(columns, "", "id;v\n1;1.250\n2;0.125\n"), &["1|1.250", "2|0.125"]);
    expect(read(columns, "", "id,v\n1,1.250\n"), &["1|1.250"]);
}

#[test]
fn a_year_of_two_digits_is_not_put_far_in_the_future_unasked() {
    expect_values(
        "DATE",
        "dates = 'dmy'",
        "04/03/68 => !in 1968 or in 2068; 04/03/26 => 2026-03-04; 4/3/69 => 1969-03-04",
    );
    expect_values("DATE", "dates = 'dmy'\nyears-from = 1927", "04/03/68 => 1968-03-04; 04/03/26 => 2026-03-04");
    expect_values("DATE", "dates = 'dmy'\nyears-from = 1969", "04/03/68 => 2068-03-04");
}

#[test]
fn a_local_time_that_the_clocks_repeat_needs_an_option() {
    for (option, expected) in [
        ("", "!--repeated-hour"),
        ("repeated-hour = 'earlier'", "2026-10-25T00:30:00Z"),
        ("repeated-hour = 'later'", "2026-10-25T01:30:00Z"),
    ] {
        let cases = format!("2026-10-25 01:30 => {expected}; 25 Oct 2026 1:30 AM => {expected}");
        expect_values("TIMESTAMPTZ", &format!("time-zone = 'Europe/London'\n{option}"), &cases);
    }
}

#[test]
fn a_year_of_another_calendar_is_not_taken_for_ours() {
    for (written, read_as, doubt) in [
        ("1447/09/15", "1447-09-15", "!Hijri"),
        ("2569-03-04", "2569-03-04", "!Thai"),
        ("1905-07-18", "1905-07-18", "!format of a date"),
    ] {
        expect(read("v DATE PRIMARY KEY", "", format!("v\n{written}\n")), &[read_as, doubt]);
        expect(read("v DATE PRIMARY KEY", "gregorian = true", format!("v\n{written}\n")), &[read_as]);
    }
    expect_values("DATE", "", "1815-06-18 => 1815-06-18; 1905-01-09 => 1905-01-09; 2999-12-31 => 2999-12-31");
}

#[test]
fn a_lone_date_without_separators_is_not_taken_for_a_unix_time_of_long_ago() {
    expect(read("v TIMESTAMPTZ PRIMARY KEY", "", "v\n1403261230\n"), &["2014-06-20T10:47:10Z", "!YYMMDDhhmm"]);
}

#[test]
fn a_mapping_must_say_whether_a_lone_date_without_separators_is_a_unix_time() {
    let read = |mapping| read("v TIMESTAMPTZ PRIMARY KEY", mapping, "v\n1801011200\n");
    expect(read("columns.v = 'v'"), &["2027-01-27T00:53:20Z", "!--unix-seconds"]);
    for settled in ["", "unix-seconds = true\ncolumns.v = 'v'"] {
        expect(read(settled), &["2027-01-27T00:53:20Z"]);
    }
}

#[test]
fn whole_pounds_are_not_stored_as_pence() {
    let read = |rule| read("id INT PRIMARY KEY DEFAULT 0, pence BIGINT", rule, "Value\n25\n");
    expect(read("columns.pence = 'Value'"), &["!multiply = 100"]);
    expect(read("columns.pence = { from = 'Value', multiply = 1 }"), &["0|25"]);
}

#[test]
fn a_mapping_must_state_the_zone_of_its_times() {
    let read = |mapping, file| read("v TIMESTAMPTZ PRIMARY KEY", mapping, file);
    expect(read("columns.v = 'At'", "At\n2026-07-01 12:00\n"), &["2026-07-01T12:00:00Z", "!--time-zone"]);
    expect(read("time-zone = 'UTC'\ncolumns.v = 'At'", "At\n2026-07-01 12:00\n"), &["2026-07-01T12:00:00Z"]);
    expect(read("columns.v = 'At'", "At\n2026-07-01\n"), &["2026-07-01T00:00:00Z"]);
}

#[test]
fn full_width_digits_and_options_in_capitals_are_read() {
    expect_values("NUMERIC(9, 2)", "", "２５．００ => 25.00; －１，２５０．５０ => -1250.50");
    expect_values("DATE", "dates = 'DMY'", "04/03/2026 => 2026-03-04; ０４／０３／２０２６ => 2026-03-04");
}

#[test]
fn a_bad_value_is_reported_under_the_files_own_column() {
    let mapping = "columns.v = { from = 'Value', positive = 'gift', negative = 'fee' }";
    expect(read("v kind PRIMARY KEY", mapping, "Value\nn/a\n"), &["!column \"Value\", which fills v"]);
}

#[test]
fn whole_amounts_under_the_name_of_a_currency_need_their_unit() {
    for name in ["Value (£)", "Amount GBP"] {
        let (file, rule) = (format!("{name}\n25\n"), format!("columns.v.from = '{name}'"));
        expect(read("id INT PRIMARY KEY DEFAULT 0, v BIGINT", &rule, &file), &["!multiply = 100"]);
        expect(
            read("id INT PRIMARY KEY DEFAULT 0, v BIGINT", &format!("{rule}\ncolumns.v.multiply = 100"), &file),
            &["0|2500"],
        );
    }
    expect(read("id INT PRIMARY KEY DEFAULT 0, v BIGINT", "columns.v = 'GBP pence'", "GBP pence\n25\n"), &["0|25"]);
    expect(read("id INT PRIMARY KEY DEFAULT 0, amount_gbp BIGINT", "", "Amount GBP\n25\n"), &["0|25"]);
}

#[test]
fn a_time_is_not_taken_for_utc_if_its_file_names_another_zone() {
    let (columns, noon) = ("v TIMESTAMPTZ PRIMARY KEY", "2026-07-01T12:00:00Z");
    let mixed = "v\n2026-07-01 13:00+01:00\n2026-07-01 12:00\n";
    expect(read(columns, "", mixed), &[noon, noon, "!--time-zone"]);
    expect(read(columns, "time-zone = 'UTC'", mixed), &[noon, noon]);
    expect(read(columns, "", "v\n2026-07-01 12:00+00:00\n2026-07-01 12:00\n"), &[noon, noon]);
    expect(read(columns, "", "v,TimeZone\n2026-07-01 12:00,PDT\n"), &[noon, "!--time-zone"]);
    expect(read(columns, "", "v,TimeZone\n2026-07-01 12:00,GMT\n"), &[noon]);
}

#[test]
fn two_dates_without_separators_are_not_taken_for_unix_times() {
    assert!(read("v TIMESTAMPTZ PRIMARY KEY", "", "v\n1801011200\n1801020930\n")[2].contains("YYMMDDhhmm"));
}
