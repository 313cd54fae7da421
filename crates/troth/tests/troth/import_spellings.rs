//! A line that two files spell differently is stored once, also beside an interruption, an update or a rejection.

use crate::{
    harness::{Output, Site, until},
    import::args,
    import_mappings::{expect_success, mapped},
    import_whole::{bad_lines, count},
    mirrors::url,
    relay::relay,
};
use std::{
    fs::File,
    process::{Child, Stdio},
    sync::Mutex,
};

const HEADER: &str = "Date,Batch,Item,Details,Value\n";
const BY_VALUES: &str = "id.make-id = 'bank'";
const BY_REFERENCE: &str = "id = { make-id = 'card', from = 'Batch' }";
const BY_TEXT: &str = "id = 'Batch'";

pub fn site(key: &str) -> Site {
    site_of(&format!("{key}, day DATE"))
}

pub fn site_of(columns: &str) -> Site {
    let mut site = Site::new();
    site.write("schema.sql", format!("CREATE TABLE entries ({columns}, memo TEXT, amount NUMERIC(9, 2))"));
    site.up(&["--servers", "1", "--schema", "schema.sql"]);
    site
}

pub fn map_id(site: &Site, rule: &str) {
    site.write(
        "mapping",
        format!("dates = 'dmy'\ntime-zone = 'UTC'\nunchecked = true\n[columns]\nday = 'Date'\nmemo = 'Details'\namount = 'Value'\n{rule}"),
    );
}

pub fn import(site: &Site, lines: &str, options: &[&str]) -> Output {
    site.write("b.csv", format!("{HEADER}{lines}\n"));
    site.run(&[&mapped("b.csv", "mapping"), options].concat())
}

#[test]
fn a_reference_is_found_however_each_of_its_cells_is_written() {
    let site = site("id BIGINT PRIMARY KEY");
    let cases = [
        ("['Batch', 'Item']", "04/03/2026,000123,02,Gift,25", "04/03/2026,123,2,Gift,25"),
        ("['Date', 'Item']", "04/03/2026,,0012,Gift,25", "2026-03-04,,12,Gift,25"),
        ("['Date', 'Item']", "4-Mar-26 9:05,,A,Gift,25", "04.03.2026 09:05:00,,A,Gift,25"),
        ("['Batch', 'Value']", "04/03/2026,R,,Gift,\"-1,250.00\"", "04/03/2026,R,,Gift,-1250"),
        ("'Batch'", "04/03/2026,FP   12  3,,Gift,25", "04/03/2026,FP 12 3,,Gift,25"),
        ("'Batch'", "04/03/2026,0000000000000000012345,,Gift,25", "04/03/2026,12345,,Gift,25"),
        ("'Batch'", "04/03/2026,501.0,,Gift,25", "04/03/2026,501,,Gift,25"),
    ];
    let both_orders = cases.into_iter().flat_map(|(from, one, other)| [(from, one, other), (from, other, one)]);
    for (label, (from, first, second)) in both_orders.enumerate() {
        map_id(&site, &format!("id = {{ make-id = '{label}', from = {from} }}"));
        expect_success(&import(&site, first, &[]), &["1 row imported"]);
        expect_success(&import(&site, second, &["--leading-zeros", "same"]), &[]);
        assert_eq!(count(&site), label as u64 + 1, "{first} and then {second}");
    }
}

#[test]
fn references_that_only_look_alike_are_all_stored() {
    let site = site("id BIGINT PRIMARY KEY");
    site.write(
        "mapping",
        "columns = { id = { make-id = '', from = ['Date', 'Item'] }, day = 'Date', amount = 'Value' }",
    );
    expect_success(&import(&site, "2026-03-04,,1,,25\n2026-01-11,,A 1,,25", &[]), &["2 rows imported"]);
    let others = "2026-04-03,,1,,25\n2026-03-04,,10,,25\n2026-11-01,,A 1,,25\n2026-01-11,,A1,,25";
    expect_success(&import(&site, others, &[]), &["4 rows imported", "other references or labels: 2 lines"]);
    map_id(&site, BY_REFERENCE);
    expect_success(&import(&site, "04/03/2026,1-2-10,,Seat,5", &[]), &[]);
    import(&site, "04/03/2026,1.2.10,,Seat,5", &[]).expect_complaint(&["--leading-zeros new"]);
}

#[test]
fn an_equal_gift_with_a_reference_of_its_own_is_stored_unasked() {
    let site = site("id BIGINT PRIMARY KEY");
    map_id(&site, BY_REFERENCE);
    expect_success(&import(&site, "03/03/2026,005,,Ana,5\n04/03/2026,006,,Gift,25", &[]), &[]);
    let evening = import(&site, "04/03/2026,007,,Gift,25", &[]);
    expect_success(&evening, &["1 row imported", "other references or labels: 1 line"]);
    // The answer about zeros covers no other reference.
    let saved = "04/03/2026,7,,Gift,25\n04/03/2026,8,,Gift,25";
    import(&site, saved, &[]).expect_complaint(&["line 2", "--leading-zeros same"]);
    expect_success(&import(&site, saved, &["--leading-zeros", "same"]), &["1 row imported"]);
    // A whole day under another label is asked about, also if the file has no other.
    let day = "05/03/2026,A,,Ana,5\n05/03/2026,B,,Bo,6\n05/03/2026,C,,Cy,7";
    expect_success(&import(&site, day, &[]), &["3 rows imported"]);
    map_id(&site, &BY_REFERENCE.replace("card", "cards"));
    import(&site, day, &[]).expect_complaint(&["--equal-rows same"]);
    assert_eq!(count(&site), 7);
}

#[test]
fn a_line_whose_row_or_amount_was_corrected_is_not_stored_again_in_any_spelling() {
    for rule in [BY_VALUES, BY_REFERENCE, BY_TEXT] {
        let site = site("id TEXT PRIMARY KEY");
        map_id(&site, rule);
        expect_success(
            &import(&site, "04/03/2026,A  1,,\"Gift  \",25\n05/03/2026,007,,Fee,-1\n06/03/2026,B  7,,Fee,-3", &[]),
            &[],
        );
        site.sql("UPDATE entries SET memo = 'Legacy', day = '2026-04-01' WHERE amount = 25").expect("committed");
        let again = import(&site, "04/03/2026,A 1,,Gift,25\n05/03/2026,007,,Fee,-1\n06/03/2026,B 7,,Fee,-3", &[]);
        if rule == BY_VALUES {
            expect_success(&again, &["Kept 3"]);
        } else {
            assert_eq!(bad_lines(&again), [2], "{rule}");
            assert_eq!(bad_lines(&import(&site, "05/03/2026,7,,Fee,-2", &["--leading-zeros", "same"])), [2], "{rule}");
            assert_eq!(bad_lines(&import(&site, "06/03/2026,B 7,,Fee,-2", &[])), [2], "{rule}");
        }
        site.sql("DELETE FROM entries").expect("committed");
        expect_success(&import(&site, "04/03/2026,A 1,,Gift,25\n05/03/2026,7,,Fee,-1", &[]), &["2 rows imported"]);
        assert_eq!(site.rows("SELECT count(*) FROM entries WHERE memo = 'Gift'")[0][0], 1);
    }
}

const LINES: u64 = 4000;

fn gifts(padding: &str, numbers: impl Iterator<Item = u64>) -> String {
    numbers.map(|n| format!("04/03/2026,T {padding}{n},,\"Gift{padding}\",5\n")).collect()
}

/// Starts an import of padded gifts, and returns once its first transaction has committed. No other reaches the server.
fn stall(site: &Site, options: &[&str]) -> Child {
    stall_with(site, &gifts("  ", 0..LINES), options)
}

fn stall_with(site: &Site, lines: &str, options: &[&str]) -> Child {
    let (server, lost, first) = (url(site, 0), site.path("lost"), Mutex::new(None));
    let front = relay(move |request| {
        if request.target.contains("/v1/submit")
            && *first.lock().unwrap().get_or_insert(request.body.clone()) != request.body
        {
            File::create(&lost).ok()?;
            return None;
        }
        request.pass_to(&server)
    });
    let before = count(site);
    site.write("a.csv", HEADER.to_owned() + lines);
    // This timeout bounds the life of the lost transactions, which a later run must wait out.
    let command = mapped("a.csv", "mapping").into_iter().map(|arg| if arg == "55" { "25" } else { arg });
    let command = Vec::from_iter(command.chain(["--server", &front]).chain(options.iter().copied()));
    let import = site.troth(&command).spawn().unwrap();
    until("the import is stalled", || site.path("lost").exists() && count(site) > before);
    import
}

fn expect_overtaken_lines_to_be_stored_once(key: &str, rule: &str, options: &[&str]) {
    let site = site(key);
    map_id(&site, rule);
    // A statement has whole days.
    let others = gifts("", LINES..LINES + 20).replace("04/03", if rule == BY_VALUES { "03/03" } else { "04/03" });
    expect_success(&import(&site, &others, &[]), &[]);
    let mut first = stall(&site, options);
    first.kill().unwrap();
    first.wait().unwrap();
    assert!(count(&site) < LINES / 2);
    expect_success(&import(&site, &(gifts("", 0..LINES - 5) + &others), options), &[]);
    for _finished_or_not in 0..2 {
        expect_success(&site.run(&[&mapped("a.csv", "mapping"), options].concat()), &["Resuming"]);
        assert_eq!(count(&site), LINES + 20);
    }
}

#[test]
fn an_import_that_goes_on_finds_the_text_keys_that_another_has_stored_meanwhile() {
    expect_overtaken_lines_to_be_stored_once("id TEXT PRIMARY KEY", BY_TEXT, &[]);
}

#[test]
fn an_import_that_goes_on_finds_the_lines_with_empty_keys_that_another_has_stored_meanwhile() {
    let site = site("n BIGSERIAL PRIMARY KEY, id TEXT UNIQUE");
    map_id(&site, BY_TEXT);
    let pair = |n| format!("{0:02}/03/2026,T{n},,Card,5\n{0:02}/03/2026,,,Cash,5\n", n / 100 + 1);
    let mut first = stall_with(&site, &String::from_iter((0..LINES / 2).map(pair)), &[]);
    first.kill().unwrap();
    first.wait().unwrap();
    let overlap = String::from_iter((LINES / 4..LINES / 2 - 5).map(pair));
    expect_success(&import(&site, &overlap, &[]), &[]);
    expect_success(&site.run(&mapped("a.csv", "mapping")), &["Resuming"]);
    assert_eq!(count(&site), LINES);
}

#[test]
fn an_import_that_goes_on_finds_the_references_that_another_has_stored_meanwhile() {
    expect_overtaken_lines_to_be_stored_once("n BIGSERIAL PRIMARY KEY, id TEXT UNIQUE", BY_REFERENCE, &[]);
}

#[test]
fn a_statement_that_goes_on_finds_the_gifts_that_another_has_stored_meanwhile() {
    expect_overtaken_lines_to_be_stored_once("id TEXT PRIMARY KEY", BY_VALUES, &[]);
}

#[test]
fn an_import_waits_for_another_of_its_home_that_may_have_the_same_lines() {
    let site = site("id TEXT PRIMARY KEY");
    map_id(&site, BY_TEXT);
    let mut first = stall(&site, &[]);
    crate::harness::signal(first.id(), rustix::process::Signal::STOP);
    site.write("b.csv", HEADER.to_owned() + &gifts("", 0..=LINES));
    let said = File::create(site.path("said")).unwrap();
    let mut second = site.troth(&mapped("b.csv", "mapping")).stdout(Stdio::null()).stderr(said).spawn().unwrap();
    until("it waits or ends", || site.read("said").contains("Waiting") || second.try_wait().unwrap().is_some());
    let rows = count(&site);
    first.kill().unwrap();
    first.wait().unwrap();
    assert!(second.wait().unwrap().success() && rows < LINES / 2, "{}", site.read("said"));
    assert_eq!(count(&site), LINES + 1);
}

#[test]
fn a_repeated_import_tries_its_rejected_lines_again() {
    for (key, id) in [("BIGINT", "id"), ("BIGSERIAL", "n")] {
        let mut site = Site::new();
        let entries = format!("CREATE TABLE entries (id {key} PRIMARY KEY, n BIGINT, fund BIGINT REFERENCES funds)");
        site.write("schema.sql", format!("CREATE TABLE funds (id BIGINT PRIMARY KEY); {entries}"));
        site.up(&["--servers", "1", "--schema", "schema.sql"]);
        site.write("a.csv", format!("{id},fund\n1,1\n2,2\n3,3\n"));
        let import_after = |sql: &str| {
            site.sql(sql).expect("committed");
            site.run(&args("a.csv"))
        };
        assert_eq!(bad_lines(&site.run(&args("a.csv"))), [2, 3, 4]);
        assert_eq!(bad_lines(&import_after("INSERT INTO funds VALUES (1)")), [3, 4]);
        let third = import_after("INSERT INTO funds VALUES (2)");
        if id == "n" {
            // Nothing tells which of the rows are stored.
            third.expect_complaint(&["not tried again"]);
            assert_eq!(count(&site), 1);
            continue;
        }
        assert_eq!(bad_lines(&third), [4]);
        import_after("DELETE FROM entries WHERE id = 1").expect_complaint(&["deleted or changed"]);
        site.sql("INSERT INTO entries (id, fund) VALUES (1, 1)").expect("committed");
        expect_success(&import_after("INSERT INTO funds VALUES (3)"), &["3 rows imported; 0 bad"]);
        expect_success(&site.run(&args("a.csv")), &["none by this one"]);
    }
}

#[test]
fn imports_that_run_at_once_from_two_homes_store_each_line_once() {
    let site = site("id TEXT PRIMARY KEY");
    map_id(&site, BY_TEXT);
    site.write("a.csv", HEADER.to_owned() + &gifts("  ", 0..1));
    let (server, held, done) = (url(&site, 0), site.path("held"), site.path("done"));
    let front = relay(move |request| {
        if request.target.contains("/v1/submit") {
            File::create(&held).ok()?;
            until("the second import has ended", || done.exists());
        }
        request.pass_to(&server)
    });
    let elsewhere = mapped("a.csv", "mapping").into_iter().map(|arg| if arg == "home" { "other-home" } else { arg });
    let mut first = site.troth(&Vec::from_iter(elsewhere.chain(["--server", &front]))).spawn().unwrap();
    until("the first import has made its plan", || site.path("held").exists());
    expect_success(&import(&site, &gifts("", 0..1), &[]), &[]);
    site.write("done", "");
    assert!(first.wait().unwrap().success());
    let rows = site.sql_with(&["--home", "other-home"], "SELECT count(*) FROM entries").expect("verified");
    assert_eq!(rows["rows"][0][0], 1, "neither import saw the other's lines");
}

#[test]
fn a_rejected_line_that_another_file_has_mended_is_not_stored_again() {
    let mut site = Site::new();
    let entries = "id BIGSERIAL PRIMARY KEY, made BIGINT UNIQUE, fund BIGINT REFERENCES funds, amount BIGINT";
    site.write("schema.sql", format!("CREATE TABLE funds (id BIGINT PRIMARY KEY); CREATE TABLE entries ({entries})"));
    site.up(&["--servers", "1", "--schema", "schema.sql"]);
    site.sql("INSERT INTO funds VALUES (1)").expect("committed");
    for (fund, rule) in [(2, ""), (3, "made.make-id = ''"), (5, "made = 'Item'")] {
        site.write("mapping", format!("[columns]\nfund = 'Item'\namount = {{ from = 'Value', multiply = 1 }}\n{rule}"));
        let mistaken = format!(",,{fund},,5");
        assert_eq!(bad_lines(&import(&site, &mistaken, &[])), [2]);
        expect_success(&import(&site, ",,1,,5", &["--account", "new", "--equal-rows", "new"]), &["1 row imported"]);
        site.sql(&format!("INSERT INTO funds VALUES ({fund})")).expect("committed");
        let advice = if rule.contains("make-id") { "import the whole file" } else { "from a new file" };
        import(&site, &mistaken, &[]).expect_complaint(&["not tried again", advice]);
    }
    // One line is missing, as before, but it is another.
    site.write("mapping", "columns = { made = 'Value', fund = 'Item' }");
    assert_eq!(bad_lines(&import(&site, ",,1,,8\n,,4,,9", &["--equal-rows", "new"])), [3]);
    site.sql("BEGIN; INSERT INTO funds VALUES (4); UPDATE entries SET made = 9, fund = 4 WHERE made = 8; COMMIT");
    // The first line is followed to its row, which now has other values.
    assert_eq!(bad_lines(&import(&site, ",,1,,8\n,,4,,9", &[])), [2]);
    assert_eq!(count(&site), 4);
}
