//! The table decides which rows a statement speaks for, whatever a home remembers and however a mapping has changed.

use crate::{
    governance::pass,
    harness::{Output, Site},
    import_mappings::{answer, expect_success, plan_for},
    mirrors::url,
    relay::relay,
};
use serde_json::json;
use std::{sync::Mutex, time::SystemTime};
use troth_model::{Datum, time::DAY};

pub const MAPPING: &str = include_str!("../../../../examples/openhand/import/bank.toml");
pub const CLOSED_BOOKS: &str = include_str!("../../../../examples/openhand/closed-books.sql");

/// How many days ago, a text and pounds.
pub type Line = (i64, &'static str, i64);

const LINES: [Line; 5] = [(20, "Legacy", 1000), (18, "Ana", 25), (16, "Tents", -300), (14, "Bo", 40), (12, "Cy", 7)];

/// Openhand with these further rules, and the funds 1 to 64.
pub fn openhand(rules: &str) -> Site {
    let mut site = Site::new();
    site.write("schema.sql", include_str!("../../../../examples/openhand/schema.sql").to_owned() + rules);
    site.write("funds.csv", format!("id,charity\n{}", String::from_iter((1..=64).map(|id| format!("{id},1\n")))));
    site.up(&["--servers", "1", "--schema", "schema.sql", "--load", "funds=funds.csv"]);
    site
}

pub fn date(ago: i64) -> String {
    static TODAY: std::sync::LazyLock<i64> =
        std::sync::LazyLock::new(|| SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() as i64 / DAY);
    Datum::Date((*TODAY - ago) * DAY).to_string()
}

/// The lines from `start` on, of an account that began at 500. Each donor's number is the length of the text.
pub fn statement(lines: &[Line], start: usize) -> String {
    let mut balance = 500;
    let lines = Vec::from_iter(lines.iter().map(|&(ago, text, pounds)| {
        balance += pounds;
        format!("{},{text},{pounds},{},{balance}\n", date(ago), text.len())
    }));
    format!("Date,Details,Value,Donor,Balance\n{}", lines[start..].concat())
}

pub fn mapping_of(fund: u64) -> String {
    MAPPING
        .replace("fund = { value = 1", &format!("fund = {{ value = {fund}"))
        .replace("relief", &format!("no. {fund}"))
}

/// The home is held to the newest block, as it would be a moment later.
pub fn import_in(site: &Site, home: &str, mapping: &str, text: &str, options: &[&str]) -> Output {
    let [file, rules] = ["csv", "toml"].map(|extension| format!("{home}.{extension}"));
    site.write(&file, text);
    site.write(&rules, mapping);
    site.sql_with(&["--home", home, "--strict"], "SELECT count(*) FROM troth_keys").expect("verified");
    let usual = "--network net/network.json --key net/keys/charity-1.key --timeout 55".split(' ');
    let command = ["import", "entries", &file, "--mapping", &rules, "--home", home].into_iter().chain(usual);
    site.run(&Vec::from_iter(command.chain(options.iter().copied())))
}

fn import(site: &Site, mapping: &str, text: &str, options: &[&str]) -> Output {
    import_in(site, "home", mapping, text, options)
}

pub fn pounds_in(site: &Site, home: &str, fund: u64) -> i64 {
    let signed = "CASE WHEN kind = 'donation' THEN amount ELSE -amount END";
    let sql = format!("SELECT coalesce(sum({signed}), 0) FROM entries WHERE fund = {fund}");
    site.sql_with(&["--home", home, "--strict"], &sql).expect("verified")["rows"][0][0].as_i64().unwrap() / 100
}

fn pounds(site: &Site, fund: u64) -> i64 {
    pounds_in(site, "home", fund)
}

#[test]
fn the_rest_of_a_split_day_is_stored_once_by_any_computer() {
    let site = openhand(CLOSED_BOOKS);
    let lines = [(12, "Legacy", 1000), (10, "Ana", 25), (10, "Bo", 40), (10, "Ana", 25), (8, "Cy", 7), (8, "Cy", 7)];
    let [first, second, third] = [(2, 0), (5, 2), (6, 5)].map(|(end, start)| statement(&lines[..end], start));
    // The servers reject a line of 0, and the mended file is imported whole.
    expect_success(&import(&site, MAPPING, &first, &[]), &[]);
    assert_eq!(import(&site, MAPPING, &statement(&[&lines[..5], &[(8, "Interest", 0)]].concat(), 2), &[]).code, 1);
    expect_success(&import(&site, MAPPING, &second, &[]), &["Kept 3, added 0"]);
    assert_eq!(pounds(&site, 1), 1097);

    for (fund, turns) in [
        (2, [("home", &first), ("laptop", &first), ("home", &second), ("laptop", &second), ("home", &third)]),
        (3, [("home", &first), ("laptop", &first), ("laptop", &second), ("home", &third), ("laptop", &third)]),
    ] {
        turns
            .iter()
            .for_each(|(home, text)| expect_success(&import_in(&site, home, &mapping_of(fund), text, &[]), &[]));
        assert_eq!(pounds(&site, fund), 1104);
    }
}

#[test]
fn a_home_that_remembers_nothing_drops_no_equal_gift_of_a_split_day() {
    let (site, lines) = (openhand(""), [(12, "Legacy", 1000), (10, "Ana", 25), (10, "Ana", 25), (8, "Cy", 7)]);
    expect_success(&import(&site, MAPPING, &statement(&lines[..2], 0), &[]), &["could not be checked"]);
    expect_success(&answer("--add-all", |it| import_in(&site, "laptop", MAPPING, &statement(&lines, 2), it)), &[]);
    assert_eq!(pounds(&site, 1), 1057);
}

#[test]
fn a_missing_statement_is_noticed_after_another_computer_has_imported_one() {
    let site = openhand("");
    expect_success(&import(&site, MAPPING, &statement(&LINES[..2], 0), &[]), &[]);
    expect_success(&import_in(&site, "laptop", MAPPING, &statement(&LINES[..3], 2), &[]), &[]);
    import(&site, MAPPING, &statement(&LINES, 4), &[]).expect_complaint(&["opens at 1265", "closed at 1225"]);
}

#[test]
fn the_rows_of_another_mapping_are_asked_about_whatever_their_age() {
    let site = openhand(CLOSED_BOOKS);
    let changes: [fn(String) -> String; 3] = [
        |old| old + "country.value = 404",
        |old| old + "party = { from = 'Donor', multiply = 1 }",
        |old| old.replace("no. ", "No. "),
    ];
    for (fund, change) in (1..).zip(changes) {
        let (old, new) = (mapping_of(fund), change(mapping_of(fund)));
        expect_success(&import(&site, &old, &statement(&LINES[..3], 0), &[]), &[]);
        // The mapping changes, and then changes back, as when a colleague has another.
        for (mapping, text) in [(&new, statement(&LINES[..4], 1)), (&old, statement(&LINES, 1))] {
            import(&site, mapping, &text, &[]).expect_complaint(&["--account same"]);
            expect_success(&import(&site, mapping, &text, &["--account", "same"]), &["added 1, missing 0"]);
        }
        import(&site, &new, &statement(&LINES, 0), &[]).expect_complaint(&["--account same"]);
        assert_eq!(pounds(&site, fund), 772);
    }
}

#[test]
fn a_correction_that_staff_have_entered_is_not_made_again() {
    let site = openhand(CLOSED_BOOKS);
    for (fund, at) in [(1, format!("'{}'", date(14))), (2, "now()".into())] {
        let mapping = mapping_of(fund);
        expect_success(&import(&site, &mapping, &statement(&[&LINES[..3], &[(14, "Bo", 4)]].concat(), 0), &[]), &[]);
        let id = &site.rows(&format!("SELECT id FROM entries WHERE fund = {fund} AND amount = 400"))[0][0];
        site.sql(&format!(
            "INSERT INTO entries (id, charity, fund, kind, amount, at, reverses, reversed_amount, reversed_at) VALUES \
             ({fund}01, 1, {fund}, 'donation', -400, {at}, {id}, 400, '{}'), \
             (1{fund}01, 1, {fund}, 'donation', 4000, {at}, NULL, NULL, NULL)",
            date(14)
        ))
        .expect("committed");
        import(&site, &mapping, &statement(&LINES, 1), &[]).expect_complaint(&["line 4", "--account same"]);
        expect_success(&import(&site, &mapping, &statement(&LINES, 1), &["--account", "same"]), &["added 1"]);
        assert_eq!(pounds(&site, fund), 772);
    }
}

#[test]
fn a_funds_other_account_is_asked_about_once() {
    let (site, cards) = (openhand(""), MAPPING.replace("relief", "cards"));
    let lines = [(9, "Gift", 10), (8, "Gift", 10), (7, "Gift", 10)];
    let others = [lines[0], lines[1], (8, "Order", 3), lines[2], (7, "Order", 4)];
    expect_success(&import(&site, &cards, &statement(&others, 0), &[]), &[]);
    expect_success(&import(&site, MAPPING, &statement(&lines[..1], 0), &["--account", "new"]), &[]);
    expect_success(&import(&site, MAPPING, &statement(&lines, 1), &[]), &["other accounts' rows: 2"]);
    assert_eq!(pounds(&site, 1), 67);
}

#[test]
fn a_new_line_is_not_taken_for_a_row_that_staff_have_moved_to_its_day() {
    let (site, lines) = (openhand(""), [(20, "Legacy", 1000), (11, "Gift", 25), (10, "Gift", 25), (8, "Tents", -300)]);
    expect_success(&import(&site, MAPPING, &statement(&lines[..2], 0), &[]), &[]);
    site.sql(&format!("UPDATE entries SET at = '{}' WHERE amount = 2500", date(10))).expect("committed");
    import(&site, MAPPING, &statement(&lines, 2), &[]).expect_complaint(&["line 2", "--equal-rows new"]);
    expect_success(&import(&site, MAPPING, &statement(&lines, 2), &["--equal-rows", "new"]), &["added 2"]);
    expect_success(&import(&site, MAPPING, &statement(&lines, 0), &[]), &["Kept 4, added 0"]);
    assert_eq!(pounds(&site, 1), 750);
}

#[test]
fn a_withdrawn_line_neither_stays_nor_comes_back() {
    let site = openhand(CLOSED_BOOKS);
    let older = [(20, "Legacy", 1000), (16, "Cheque", 99), (16, "Soap", -5)];
    let (newer, older) = (statement(&[older[0], older[2]], 0), statement(&older, 0));
    expect_success(&import(&site, MAPPING, &older, &[]), &[]);
    pass(&site, "ERASE memo FROM entries WHERE amount = 9900");
    expect_success(&import_in(&site, "laptop", MAPPING, &older, &[]), &["Kept 3, added 0"]);
    expect_success(&answer("--replace", |answer| import(&site, MAPPING, &newer, answer)), &["1 row withdrawn"]);

    let mapping = mapping_of(2);
    expect_success(&import(&site, &mapping, &older, &[]), &[]);
    expect_success(&answer("--replace", |answer| import(&site, &mapping, &newer, answer)), &[]);
    import_in(&site, "laptop", &mapping, &older, &[]).expect_complaint(&["line 3", "has been withdrawn"]);

    let mapping = mapping_of(3) + "[only]\nDonor = [4, 6]";
    expect_success(&import(&site, &mapping, &statement(&[(18, "Cheque", 99), (16, "Soap", -5)], 0), &[]), &[]);
    let returned = format!("Date,Details,Value,Donor,Balance\n{},Cheque,99,0,\n{},Soap,-5,4,495\n", date(18), date(16));
    import_in(&site, "laptop", &mapping, &returned, &[]).expect_complaint(&["missing 1"]);
    assert_eq!([1, 2].map(|fund| pounds(&site, fund)), [995; 2]);
}

#[test]
fn a_plan_does_not_cover_a_second_edit_of_a_row() {
    let (site, shorter) = (openhand(""), statement(&[LINES[0], LINES[2]], 0));
    expect_success(&import(&site, MAPPING, &statement(&LINES[..3], 0), &[]), &[]);
    site.sql("UPDATE entries SET memo = 'Ana?' WHERE amount = 2500").expect("committed");
    let asked = import(&site, MAPPING, &shorter, &[]);
    site.sql("UPDATE entries SET amount = 2600 WHERE amount = 2500").expect("committed");
    import(&site, MAPPING, &shorter, &["--replace", plan_for(&asked, "--replace").unwrap()])
        .expect_complaint(&["2600"]);
}

#[test]
fn an_import_fails_if_the_table_does_not_equal_the_file_at_its_end() {
    let site = openhand("");
    expect_success(&import(&site, MAPPING, &statement(&LINES[..2], 0), &[]), &[]);
    // No guard sees a deletion.
    let delete = "sql --network net/network.json --key net/keys/charity-1.key --home staff -c".split(' ');
    let delete = Vec::from_iter(delete.chain(["DELETE FROM entries WHERE amount = 2500"]));
    let (server, delete) = (url(&site, 0), Mutex::new(site.troth(&delete)));
    let front = relay(move |request| {
        if request.target.contains("/v1/submit") {
            delete.lock().unwrap().output().ok()?;
        }
        request.pass_to(&server)
    });
    let output = import(&site, MAPPING, &statement(&LINES, 0), &["--server", &front]);
    assert!(output.code == 1 && output.stderr.contains(&date(18)), "{}", output.stderr);
}

/// A table of gifts with these further columns and rules, and a mapping that lacks those columns.
fn gifts(columns: &str, rules: &str) -> (Site, &'static str) {
    let mut site = Site::new();
    let usual = "id BIGINT PRIMARY KEY, memo TEXT, amount NUMERIC(9, 2)";
    site.write("schema.sql", format!("CREATE TABLE entries ({usual}, {columns}); {rules}"));
    site.up(&["--servers", "1", "--schema", "schema.sql"]);
    (site, "[columns]\nid.make-id = 'bank'\nat = 'Date'\nmemo = 'Details'\namount = 'Value'\n")
}

#[test]
fn a_blank_date_does_not_make_this_months_lines_last_months() {
    let (site, mapping) = gifts("at DATE NOT NULL DEFAULT current_date", "");
    let lines = [(50, "Rent", -20), (20, "Rent", -20), (19, "Cash", 7)];
    expect_success(&import(&site, mapping, &statement(&lines[..1], 0), &[]), &[]);
    let undated = statement(&lines, 1).replace(&date(19), "");
    assert!(import(&site, mapping, &undated, &[]).stdout.starts_with("line 3: column at: the date is blank"));
    expect_success(&import(&site, mapping, &statement(&lines, 1), &[]), &["2 rows imported"]);
}

#[test]
fn a_statement_runs_by_the_banks_date_or_the_one_that_its_mapping_names() {
    let (site, mapping) = gifts("invoiced DATE, at DATE", "");
    let mapping = mapping.to_owned() + "invoiced = 'Donor'";
    let file = |lines: &[(i64, Option<i64>)]| {
        let line = |&(ago, invoiced): &(i64, Option<i64>)| {
            format!("{},Bill,{ago},{}\n", date(ago), invoiced.map(date).unwrap_or_default())
        };
        format!("Date,Details,Value,Donor\n{}", String::from_iter(lines.iter().map(line)))
    };
    let import =
        |lines: &[_], options: &[&str]| import(&site, &mapping, &file(lines), &[options, &["--unchecked"]].concat());
    expect_success(&import(&[(20, Some(30)), (18, Some(60)), (16, Some(25))], &[]), &[]);
    let in_order = [(20, Some(30)), (16, Some(25))];
    import(&in_order, &[]).expect_complaint(&["--dated-by"]);
    import(&in_order, &["--dated-by", "at"]).expect_complaint(&["missing 1"]);
    import(&[(20, Some(30)), (16, Some(25)), (14, None)], &[]).expect_complaint(&["missing 1"]);
}

#[test]
fn a_reversal_negates_the_columns_that_the_mapping_names() {
    let (site, mapping) = gifts("at DATE, rate NUMERIC(9, 4), fee BIGINT", "REVOKE DELETE ON entries FROM PUBLIC");
    let mapping = mapping.to_owned() + "rate = 'Donor'\nfee = { from = 'Donor', multiply = 1 }";
    expect_success(&import(&site, &mapping, &statement(&LINES[..3], 0), &[]), &[]);
    let shorter = statement(&[LINES[0], LINES[2]], 0);
    let replace = |mapping: &str| answer("--replace", |answer| import(&site, mapping, &shorter, answer));
    replace(&mapping).expect_complaint(&["amount, rate, fee", "--negate"]);
    expect_success(&replace(&format!("negate = ['amount', 'fee']\n{mapping}")), &["1 row withdrawn"]);
    let reversal = site.rows("SELECT amount::BIGINT, rate::BIGINT, fee FROM entries WHERE amount = -25");
    assert_eq!(reversal, json!([[-25, 3, -3]]));
}

#[test]
fn the_banks_total_holds_for_amounts_with_no_signs() {
    let by_sign = r#""Value", positive = "donation", negative = "payment""#;
    let mapping = MAPPING.replace(by_sign, "'Type', translate = { CREDIT = 'donation', DEBIT = 'payment' }");
    let (site, file) =
        (openhand(""), "Date,Details,Type,Value\n2026-03-01,Legacy,CREDIT,1000\n2026-03-02,Tents,DEBIT,300\n");
    import(&site, &mapping, file, &["--total", "1300"]).expect_complaint(&["add up to 700"]);
    expect_success(&import(&site, &mapping, file, &["--total", "700"]), &["2 rows imported"]);
}

#[test]
fn an_import_goes_on_after_the_table_has_gained_a_column() {
    let mut site = Site::new();
    site.write("schema.sql", "CREATE TABLE entries (id BIGSERIAL PRIMARY KEY, memo TEXT)");
    site.up(&["--servers", "1", "--schema", "schema.sql", "--quota", "2=1"]);
    site.write("a.csv", format!("memo\n{}", String::from_iter((0..4000).map(|n| format!("{n:x<300}\n")))));
    let command = crate::import_records::signed_by("net/keys/charity-2.key", "a.csv");
    site.run(&command).expect_complaint(&["run this again"]);
    pass(
        &site,
        "ALTER MEMBER 2 QUOTA 50 MB PLUS 1 MB PER DAY; ALTER TABLE entries ADD aid BOOLEAN NOT NULL DEFAULT false",
    );
    // The first run may only learn that a transaction was signed for the old table.
    let outputs = [0, 1].map(|_| site.run(&command));
    expect_success(&outputs[1], &["4,000 rows imported"]);
}

#[test]
fn an_export_that_begins_with_a_line_that_is_left_out_is_not_asked_about() {
    let site = openhand("");
    for (fund, first_end) in [(1, 2), (2, 4)] {
        let mapping = mapping_of(fund) + "[except]\nDetails = 'Tents'";
        expect_success(&import(&site, &mapping, &statement(&LINES[..first_end], 0), &[]), &[]);
        let next = import(&site, &mapping, &statement(&LINES, 2), &[]);
        assert!(next.code == 0 && !next.stderr.contains("could not be checked"), "{}", next.stderr);
        assert_eq!(pounds(&site, fund), 1072);
    }
}

#[test]
fn two_equal_gifts_of_which_staff_have_entered_one_are_not_taken_for_two_accounts() {
    let (site, lines) = (openhand(""), [(12, "Legacy", 1000), (10, "Gift", 10), (10, "Gift", 10), (8, "Gift", 10)]);
    expect_success(&import(&site, MAPPING, &statement(&lines[..1], 0), &[]), &[]);
    for (start, end) in [(1, 3), (3, 4)] {
        let values = format!("{start}, 1, 1, 'donation', 1000, '{}'", date(lines[start].0));
        site.sql(&format!("INSERT INTO entries (id, charity, fund, kind, amount, at) VALUES ({values})"))
            .expect("committed");
        let text = statement(&lines[..end], start);
        import(&site, MAPPING, &text, &[]).expect_complaint(&["--account same"]);
        expect_success(&import(&site, MAPPING, &text, &["--account", "same"]), &["Kept 1"]);
    }
    assert_eq!(pounds(&site, 1), 1030);
}
