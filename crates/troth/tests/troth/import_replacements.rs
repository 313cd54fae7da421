//! A statement is held to its balances or its total, and corrects the ledger on the user's word.

use crate::{
    harness::{Output, Site, until},
    import::args,
    import_mappings::{answer, expect_success, mapped, plan_for},
    import_whole::{bad_lines, count},
    mirrors::url,
    relay::relay,
};
use serde_json::json;
use std::{fs::File, sync::Mutex, time::SystemTime};
use troth_model::{Datum, time::DAY};

const SCHEMA: &str = include_str!("../../../../examples/openhand/schema.sql");
const SUMS: &str = "SELECT count(*), sum(amount) FROM entries";

/// Openhand with these further rules, and with `loaded` as its first entries.
fn site(rules: &str, loaded: &str) -> Site {
    let mut site = Site::new();
    site.write("schema.sql", format!("{SCHEMA}{rules}"));
    site.write("bank.toml", include_str!("../../../../examples/openhand/import/bank.toml"));
    site.write("funds.csv", "id,charity\n1,1\n");
    write(&site, loaded);
    let options =
        "--servers 1 --schema schema.sql --load funds=funds.csv --load entries=a.csv --mapping entries=bank.toml";
    site.up(&Vec::from_iter(options.split(' ')));
    site
}

/// A line that starts with one digit is of that day of March 2026.
fn write(site: &Site, lines: &str) {
    let header = if lines.lines().any(|line| line.split(',').count() > 3) { ",Balance" } else { "" };
    let lines = lines.lines().map(|line| format!("{}{line}\n", if &line[1..2] == "," { "2026-03-0" } else { "" }));
    site.write("a.csv", format!("Date,Details,Value{header}\n{}", String::from_iter(lines)));
}

fn import(site: &Site, lines: &str, options: &[&str]) -> Output {
    write(site, lines);
    site.run(&[&mapped("a.csv", "bank.toml"), options].concat())
}

/// The command of another computer.
fn elsewhere(file: &str) -> Vec<&str> {
    mapped(file, "bank.toml").into_iter().map(|arg| if arg == "home" { "other" } else { arg }).collect()
}

fn replace(site: &Site, lines: &str) -> Output {
    answer("--replace", |answer| import(site, lines, &[&["--unchecked"], answer].concat()))
}

#[test]
fn a_statement_with_no_balances_needs_its_total_or_the_users_word() {
    let (site, lines) = (site("", ""), "1,Ana,20\n2,Rent,-1250");
    import(&site, lines, &[]).expect_complaint(&["--total", "--unchecked"]);
    // It is cut between lines or within a number, or has a total in another language, an uncomputed 0 or a lost sign.
    for damaged in [
        "1,Ana,20",
        "1,Ana,20\n2,Rent,-12",
        "1,Ana,20\n2,Rent,-1250\n2,Samtals,-1230",
        "1,Ana,0\n2,Rent,-1250",
        "1,Ana,20\n2,Rent,1250",
    ] {
        import(&site, damaged, &["--total", "-1230"]).expect_complaint(&["but --total is -1230"]);
    }
    assert_eq!(count(&site), 0);
    expect_success(&import(&site, lines, &["--total", "-1230.00"]), &["2 rows imported"]);
    expect_success(&import(&site, "3,Bo,7", &["--unchecked"]), &["1 row imported"]);
}

#[test]
fn an_opening_balance_shows_what_has_changed_before_the_first_line() {
    let site = site("", "");
    expect_success(&import(&site, "1,Ana,5,105\n2,Bo,7,112\n3,Cy,9,121", &[]), &["Kept 0, added 3, missing 0"]);
    let later = "3,Cy,9,114\n4,Di,1,115";
    let asked = import(&site, later, &[]);
    asked.expect_complaint(&["opens at 105, but 2026-03-02 closed at 112", "--from"]);
    import(&site, later, &["--replace", plan_for(&asked, "--add").unwrap()]).expect_complaint(&["opens at 105"]);
    let replaced = answer("--replace", |answer| import(&site, later, &[&["--from", "2026-03-02"], answer].concat()));
    expect_success(&replaced, &["1 row withdrawn", "1 row imported"]);
    // The evening's export goes on where the morning's ended, and then another home fills a gap.
    expect_success(&import(&site, "4,Di,1,116\n5,Ed,2,118", &[]), &["2 rows imported"]);
    write(&site, "6,Flo,2,120");
    expect_success(&site.run(&elsewhere("a.csv")), &["1 row imported"]);
    until("this home has seen that", || count(&site) == 6);
    expect_success(&import(&site, "7,Gus,3,123", &[]), &["1 row imported"]);
    assert_eq!(site.rows(SUMS), json!([[7, 2300]]));
}

#[test]
fn a_late_gift_as_large_as_the_first_day_is_not_taken_for_a_split_day() {
    let site = site("", "");
    expect_success(&import(&site, "1,Ana,5,105\n2,Bo,25,130\n3,Cy,9,139", &[]), &[]);
    import(&site, "2,Bo,25,155\n3,Cy,9,164\n4,Di,1,165", &[]).expect_complaint(&["opens at 130"]);
    assert_eq!(count(&site), 3);
}

#[test]
fn a_line_that_may_have_moved_into_a_short_overlap_is_asked_about() {
    let site = site("", "1,Ana,5\n2,Bo,7\n3,Cy,9\n4,Di,1");
    import(&site, "3,Cy,9\n4,Di,1\n4,Bo,7", &["--total", "17"]).expect_complaint(&["line 4", "with another date"]);
    expect_success(&import(&site, "3,Cy,9\n4,Di,1\n4,Ed,7\n5,Bo,7", &["--total", "24"]), &["2 rows imported"]);
}

#[test]
fn a_balance_is_forgotten_once_another_home_has_corrected_an_earlier_day() {
    for rules in ["", "REVOKE UPDATE, DELETE ON entries FROM PUBLIC;"] {
        let site = site(rules, "");
        expect_success(&import(&site, "1,Ana,5,5\n2,Bo,7,12\n3,Cy,9,21\n4,Di,1,22", &[]), &[]);
        write(&site, "1,Ana,5,5\n3,Cy,9,14");
        expect_success(&answer("--replace", |answer| site.run(&[&elsewhere("a.csv"), answer].concat())), &[]);
        until("this home has seen that", || site.rows("SELECT sum(amount) FROM entries") == json!([[1500]]));
        expect_success(&import(&site, "4,Di,1,15\n5,Ed,2,17", &[]), &["1 row imported"]);
    }
}

#[test]
fn two_homes_make_a_correction_of_a_closed_month_once() {
    let statement = |amount| format!("2020-03-01,Ana,5\n2020-03-02,Bo,{amount}\n2020-03-03,Cy,9");
    let site = site(include_str!("../../../../examples/openhand/closed-books.sql"), &statement(7));
    let asked = import(&site, &statement(8), &[]);
    let (front, options) = (front(&site, 0), ["--unchecked", "--replace", plan_for(&asked, "--replace").unwrap()]);
    let mut first = site.troth(&[&elsewhere("a.csv"), &options[..], &["--server", &front]].concat()).spawn().unwrap();
    until("the first import has signed the correction", || site.path("held").exists());
    expect_success(&import(&site, &statement(8), &options), &["1 row withdrawn"]);
    site.write("go", "");
    assert!(first.wait().unwrap().success());
    assert_eq!(site.rows(SUMS), json!([[5, 2200]]));
}

#[test]
fn the_corrections_of_a_closed_month_are_found_again() {
    let rules = include_str!("../../../../examples/openhand/closed-books.sql");
    let statement = |middle: &str| format!("2020-03-01,Ana,5\n{middle}2020-03-03,Cy,9");
    let site = site(rules, &statement("2020-03-02T10:15:00Z,Bo,7\n"));
    let equal = |text: &str, count| format!("2020-03-02,{text},1\n").repeat(count);
    for (middle, pounds) in [
        ("2020-03-02T10:15:00Z,Bo,8\n".into(), 22),
        ("2020-03-02T23:59:59Z,Bo,6\n".into(), 20),
        (equal("Gift", 40), 54),
        (equal("Cash", 500), 514),
        (equal("Card", 450), 464),
        (equal("Card", 2), 16),
        (String::new(), 14),
    ] {
        expect_success(&replace(&site, &statement(&middle)), &["withdrawn"]);
        assert_eq!(site.rows("SELECT sum(amount) FROM entries"), json!([[pounds * 100]]), "{middle}");
    }
    assert_eq!(site.rows("SELECT sum(amount) FROM entries WHERE at < '2021-01-01'"), json!([[2100]]));
}

#[test]
fn an_answer_covers_only_the_plan_that_was_shown() {
    let site = site("", "1,Ana,5\n2,Bo,7\n3,Cy,9");
    site.sql("INSERT INTO entries (id, charity, fund, kind, amount, at) VALUES (1, 1, 1, 'donation', 1, '2026-03-02')")
        .expect("committed");
    let corrected = "1,Ana,5\n2,Bo,8\n3,Cy,9";
    let asked = import(&site, corrected, &[]);
    asked.expect_complaint(&["Kept 2, added 1, missing 1", "missing  donation, 700", "added    donation, 800"]);
    let old = ["--unchecked", "--replace", plan_for(&asked, "--replace").unwrap()];
    import(&site, "1,Ana,5\n3,Cy,9", &old).expect_complaint(&["another file's"]);
    let unreadable =
        |answer: &[&str]| import(&site, "1,Ana,5\n2,Bo,n/a\n3,Cy,9", &[&["--skip-bad-lines"], answer].concat());
    let refused = unreadable(&["--replace", plan_for(&unreadable(&[]), "--replace").unwrap()]);
    assert!(refused.stderr.contains("lines that cannot be read"), "{}", refused.stderr);
    let added = answer("--add", |answer| {
        import(&site, "1,Ana,5\n2,Bo,7\n2,Di,1\n3,Cy,9", &[&["--unchecked"], answer].concat())
    });
    expect_success(&added, &["1 row imported"]);
    import(&site, corrected, &old).expect_complaint(&["missing 2"]);
    expect_success(&replace(&site, corrected), &["2 rows withdrawn"]);
    // The row that staff typed is of no account, so it stays.
    assert_eq!(site.rows(SUMS), json!([[4, 2201]]));
}

#[test]
fn closed_books_are_corrected_by_reversals() {
    let rules = [
        include_str!("../../../../examples/openhand/safeguards.sql"),
        include_str!("../../../../examples/openhand/closed-books.sql"),
    ];
    let today = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() as i64 / DAY;
    for (first_day, is_closed) in [(today - 9, false), (today - 200, true)] {
        let lines = |amounts: [i64; 3]| {
            let lines = (first_day..).zip(amounts).filter(|(_, amount)| *amount != 0);
            String::from_iter(lines.map(|(day, amount)| format!("{},Gift,{amount}\n", Datum::Date(day * DAY))))
        };
        let site = site(&rules.concat(), &lines([5, 7, 9]));
        for (amounts, rows) in [([5, 8, 9], 5), ([5, 7, 9], 7), ([5, 0, 9], 8)] {
            expect_success(&replace(&site, &lines(amounts)), &["1 row withdrawn"]);
            assert_eq!(site.rows(SUMS), json!([[rows, amounts.iter().sum::<i64>() * 100]]));
            expect_success(&import(&site, &lines(amounts).replace("Gift", "Gift "), &[]), &["added 0, missing 0"]);
            crate::import_overlaps::forget_imports(&site);
        }
        let then = format!("SELECT sum(amount) FROM entries WHERE at < '{}'", Datum::Date((first_day + 3) * DAY));
        assert_eq!(site.rows(&then), json!([[if is_closed { 2100 } else { 1400 }]]));

        // An entry that staff have reversed is neither brought back nor reversed again.
        let [id, at] = [0, 1].map(|n| site.rows("SELECT id, at FROM entries WHERE amount = 900")[0][n].clone());
        let columns = "id, charity, fund, kind, amount, at, reverses, reversed_amount, reversed_at";
        site.sql(&format!(
            "INSERT INTO entries ({columns}) VALUES (1, 1, 1, 'donation', -900, now(), {id}, 900, {at})"
        ))
        .expect("committed");
        let last_day = Datum::Date((first_day + 2) * DAY).to_string();
        for amounts in [[5, 0, 9], [5, 0, 0]] {
            expect_success(&import(&site, &lines(amounts), &["--to", &last_day]), &["added 0, missing 0"]);
        }
    }
}

#[test]
fn a_table_that_only_forbids_deletions_gets_a_row_with_the_opposite_amount() {
    let site = site("REVOKE UPDATE, DELETE ON entries FROM PUBLIC;", "1,Ana,5\n2,Bo,7\n3,Cy,9");
    for (amount, rows) in [(8, 5), (7, 7)] {
        expect_success(&replace(&site, &format!("1,Ana,5\n2,Bo,{amount}\n3,Cy,9")), &["1 row withdrawn"]);
        assert_eq!(site.rows(SUMS), json!([[rows, 1400 + amount * 100]]));
    }
}

#[test]
fn a_correction_keeps_the_rules_of_the_table_or_is_not_made() {
    let site = site(include_str!("../../../../examples/openhand/solvency.sql"), "1,Ana,50\n2,Bo,1\n3,Rent,-40");
    expect_success(&replace(&site, "1,Ana,45\n2,Bo,1\n3,Rent,-40"), &["1 row withdrawn"]);
    replace(&site, "1,Ana,5\n2,Bo,1\n3,Rent,-40").expect_complaint(&["no part of it was made"]);
    assert_eq!(site.rows(SUMS), json!([[3, 8600]]));
}

fn busy_days(wording: &str) -> String {
    (0..900).map(|n| format!("{},{wording} {},1\n", n / 100 + 1, n % 7)).collect()
}

/// A front that lets so many transactions through, and holds up the next until the file `go` exists.
fn front(site: &Site, passed: usize) -> String {
    let (server, held, go, seen) = (url(site, 0), site.path("held"), site.path("go"), Mutex::new(Vec::new()));
    relay(move |request| {
        if request.target.contains("/v1/submit") {
            let mut seen = seen.lock().unwrap();
            if seen.len() < passed && !seen.contains(&request.body) {
                seen.push(request.body.clone());
            }
            let is_held = !seen.contains(&request.body);
            drop(seen);
            if is_held {
                File::create(&held).ok()?;
                until("it may go on", || go.exists());
            }
        }
        request.pass_to(&server)
    })
}

#[test]
fn a_replacement_that_is_killed_leaves_whole_days_and_goes_on() {
    let site = site("", &busy_days("Gift"));
    let asked = import(&site, &busy_days("Credit"), &["--total", "900"]);
    let command =
        [mapped("a.csv", "bank.toml"), vec!["--total", "900", "--replace", plan_for(&asked, "--replace").unwrap()]]
            .concat();
    let mut killed = site.troth(&[&command[..], &["--server", &front(&site, 2)]].concat()).spawn().unwrap();
    until("four days are replaced", || site.path("held").exists());
    killed.kill().unwrap();
    killed.wait().unwrap();
    let reworded = "SELECT count(*) FROM entries WHERE memo LIKE 'Credit%'";
    assert_eq!((count(&site), site.rows(reworded)), (900, json!([[400]])));
    // The transaction that was on its way now races the next run.
    site.write("go", "");
    expect_success(&site.run(&command), &[]);
    assert_eq!((count(&site), site.rows(reworded)), (900, json!([[900]])));
}

#[test]
fn two_homes_that_import_at_once_store_each_line_once() {
    for (wording, code) in [("Gift  ", 0), ("Credit", 1)] {
        let site = site("", "");
        write(&site, &busy_days(wording));
        let front = front(&site, 0);
        let elsewhere = elsewhere("a.csv").into_iter();
        let mut first =
            site.troth(&Vec::from_iter(elsewhere.chain(["--unchecked", "--server", &front]))).spawn().unwrap();
        until("the first import has made its plan", || site.path("held").exists());
        expect_success(&import(&site, &busy_days("Gift"), &["--unchecked"]), &["900 rows imported"]);
        site.write("go", "");
        assert_eq!(first.wait().unwrap().code(), Some(code));
        assert_eq!(site.sql_with(&["--home", "other"], SUMS).expect("verified")["rows"], json!([[900, 90_000]]));
    }
}

/// A front at which another row of the first day is written before each transaction. Before the fourth, which has no
/// guard, it also runs the `rival`.
fn busy_front(site: &Site, rival: &[&str]) -> String {
    let (server, seen, next) = (url(site, 0), Mutex::new(Vec::new()), site.path("next.sql"));
    let insert = "sql --network net/network.json --key net/keys/charity-1.key --home other -f next.sql";
    let insert = Mutex::new(site.troth(&Vec::from_iter(insert.split(' '))));
    let rival = Mutex::new(site.troth(rival));
    relay(move |request| {
        if request.target.contains("/v1/submit") {
            let mut seen = seen.lock().unwrap();
            if !seen.contains(&request.body) {
                seen.push(request.body.clone());
                let columns = "id, charity, fund, kind, amount, at";
                let id = seen.len();
                let sql = format!("INSERT INTO entries ({columns}) VALUES ({id}, 1, 1, 'donation', 0, '2026-03-01');");
                std::fs::write(&next, sql).ok()?;
                insert.lock().unwrap().output().ok()?;
                if id == 4 {
                    rival.lock().unwrap().output().ok()?;
                }
            }
        }
        request.pass_to(&server)
    })
}

#[test]
fn a_statement_is_stored_although_others_keep_writing_in_its_days() {
    let site = site("", "");
    let front = busy_front(&site, &["--version"]);
    expect_success(&import(&site, "1,Ana,5,5", &["--server", &front]), &["1 row imported"]);
    assert_eq!(site.rows("SELECT sum(amount) FROM entries"), json!([[500]]));
}

#[test]
fn an_import_that_has_dropped_its_guard_reports_what_another_home_has_doubled() {
    let site = site("", "");
    site.write("b.csv", "Date,Details,Value,Balance\n2026-03-01,ANA,5,5\n");
    let elsewhere = elsewhere("b.csv").into_iter();
    let front = busy_front(&site, &Vec::from_iter(elsewhere.chain(["--account", "new"])));
    let asked = import(&site, "1,Ana,5,5", &["--server", &front]);
    asked.expect_complaint(&["others have meanwhile written", "missing 1"]);
    let replaced = import(&site, "1,Ana,5,5", &["--replace", plan_for(&asked, "--replace").unwrap()]);
    expect_success(&replaced, &["1 row withdrawn"]);
    assert_eq!(site.rows("SELECT sum(amount) FROM entries"), json!([[500]]));
}

#[test]
fn a_file_with_references_reports_what_another_home_has_doubled_too() {
    let site = site("", "");
    site.write("bank.toml", site.read("bank.toml").replace("account\" }", "account\", from = 'Ref' }"));
    site.write("b.csv", "Date,Details,Value,Ref\n2026-03-01,Ana,5,T 1\n");
    site.write("c.csv", site.read("b.csv").replace("T 1", "T  1"));
    let front = busy_front(&site, &elsewhere("b.csv"));
    let output = site.run(&[mapped("c.csv", "bank.toml"), vec!["--server", &front]].concat());
    output.expect_complaint(&["may be stored twice: 2"]);
}

#[test]
fn an_import_stops_early_if_every_line_is_rejected() {
    let site = site("", "");
    let lines = (0..5000).map(|n| format!("{n},1,9,donation,1,2026-03-14\n"));
    site.write("b.csv", format!("id,charity,fund,kind,amount,at\n{}", String::from_iter(lines)));
    let output = site.run(&args("b.csv"));
    assert!(output.code == 1 && output.stderr.contains("the rest was not sent"), "{}", output.stderr);
    assert!(
        bad_lines(&output).len() < 500 && site.rows("SELECT count(*) FROM troth_receipts")[0][0].as_u64() < Some(1000)
    );
    site.sql("INSERT INTO funds (id, charity) VALUES (9, 1)").expect("committed");
    expect_success(&site.run(&args("b.csv")), &["5,000 rows imported; 0 bad"]);
}

#[test]
fn a_date_that_exists_only_in_the_other_order_stops_the_file() {
    let site = site("", "");
    import(&site, "03/04/2026,Ana,5,5\n03/13/2026,Bo,7,12", &["--skip-bad-lines"])
        .expect_complaint(&["line 3", "--dates mdy"]);
    assert_eq!(count(&site), 0);
}
