//! An import finds the lines that the table holds by what they mean, and only those.

use crate::{
    governance::pass,
    harness::{Output, Site, until},
    import::args,
    import_mappings::{add_if_asked, answer, expect_success, mapped},
    mirrors::{status, url},
    relay::relay,
};
use serde_json::{Value, json};
use troth_model::{Moment, Request};

const COLUMNS: &str =
    "id BIGINT PRIMARY KEY, charity BIGINT NOT NULL, day DATE NOT NULL, memo TEXT, amount NUMERIC(9, 2) NOT NULL";

/// The mapping `values` makes ids from a line's values, and `references` from its column `Other`.
pub fn site(rules: &str) -> Site {
    let mut site = Site::new();
    site.write("schema.sql", format!("CREATE TABLE entries ({COLUMNS} {rules})"));
    let others = "charity.value = 1\nday = 'Date'\nmemo = 'Details'\namount = 'Value'";
    site.write("values", format!("unchecked = true\n[columns]\nid.make-id = 'bank'\n{others}"));
    site.write("references", format!("[columns]\nid = {{ make-id = 'card', from = 'Other' }}\n{others}"));
    site.up(&["--servers", "1", "--schema", "schema.sql"]);
    site
}

/// Each line has a day of March, a memo, an amount, and a field that is not stored.
fn import(site: &Site, mapping: &str, lines: &[&str], options: &[&str]) -> Output {
    let lines = String::from_iter(lines.iter().map(|line| format!("2026-03-0{line}\n")));
    site.write("a.csv", format!("Date,Details,Value,Other\n{lines}"));
    site.run(&[&mapped("a.csv", mapping), options].concat())
}

fn totals(site: &Site) -> Value {
    site.rows("SELECT count(*), sum(amount)::BIGINT FROM entries")[0].clone()
}

/// Leaves the home as one on another computer would be, once it had seen the newest block.
pub fn forget_imports(site: &Site) {
    for path in std::fs::read_dir(site.path("home")).unwrap().map(|entry| entry.unwrap().path()) {
        if path.extension().is_some_and(|extension| extension == "import") {
            std::fs::remove_file(path).unwrap();
        }
    }
}

#[test]
fn a_line_is_found_however_either_file_spelt_it() {
    let site = site(", OWNED BY (charity)");
    let spellings = ["\"Zoë Day   \"", "Zoë Day", "Zoe\u{308} Day", "Zoë\u{a0}Day", "\" Zoë  Day\""];
    for (earlier, name) in spellings.iter().enumerate() {
        // Each export has one more of these equal gifts.
        let gift = format!("4,{name},25,");
        let output = import(&site, "values", &[vec!["3,Fee,0,"], vec![&gift; earlier + 1]].concat(), &[]);
        expect_success(&output, &[if earlier == 0 { "2 rows imported" } else { "1 row imported" }]);
    }
    for name in ["00123", "123"] {
        expect_success(&import(&site, "values", &[&format!("5,{name},1,"), "6,Fee,0,"], &[]), &[]);
    }
    assert_eq!(totals(&site), json!([8, 126]));

    // Another account's equal line is another gift.
    site.write("savings", site.read("values").replace("bank", "savings"));
    import(&site, "savings", &["5,123,1,"], &[]).expect_complaint(&["line 2", "--account new"]);
    expect_success(&import(&site, "savings", &["5,123,1,"], &["--account", "new"]), &["1 row imported"]);
    expect_success(&import(&site, "references", &["6,\"Gift  \",7,0042"], &[]), &["1 row imported"]);
    expect_success(
        &import(&site, "references", &["6,Gift,7,42", "6,Gift,7,43"], &["--leading-zeros", "same"]),
        &["1 row imported", "holds 1 line"],
    );
}

#[test]
fn a_line_is_found_however_either_file_spelt_its_own_key() {
    let mut site = Site::new();
    site.write("schema.sql", "CREATE TABLE entries (id TEXT PRIMARY KEY, amount NUMERIC(9, 2))");
    site.write("own", "columns = { id = 'Other', amount = 'Value' }");
    site.up(&["--servers", "1", "--schema", "schema.sql"]);
    expect_success(&import(&site, "own", &["1,,25,\"ch_1  \"", "1,,25,7"], &[]), &[]);
    // A file that has both spellings means two keys.
    expect_success(
        &import(&site, "own", &["1,,25,ch_1", "1,,25,007", "1,,25,7"], &[]),
        &["1 row imported", "holds 2 lines"],
    );
    assert_eq!(site.rows("SELECT id FROM entries ORDER BY id"), json!([["007"], ["7"], ["ch_1  "]]));
    expect_zeros_to_tell_keys_apart(&site, "own");
}

#[test]
fn references_that_differ_in_their_zeros_are_not_taken_for_one_unasked() {
    let site = site("");
    expect_zeros_to_tell_keys_apart(&site, "references");
    expect_success(&import(&site, "values", &["5,01,1,"], &[]), &["1 row imported"]);
    expect_success(
        &answer("--add-all", |answer| import(&site, "values", &["5,001,1.0,", "6,Fee,-1,"], answer)),
        &["2 rows imported"],
    );
}

fn expect_zeros_to_tell_keys_apart(site: &Site, mapping: &str) {
    let import = |key: &str, options: &[&str]| import(site, mapping, &[&format!("1,Gift,9,{key}")], options);
    for key in ["01", "001", "2"] {
        expect_success(&import(key, &[]), &["1 row imported"]);
    }
    for (key, answer, result) in [("1", "same", "0 rows imported"), ("02", "new", "1 row imported")] {
        import(key, &[]).expect_complaint(&["line 2", "--leading-zeros"]);
        expect_success(&import(key, &["--leading-zeros", answer]), &[result]);
    }
}

#[test]
fn a_line_is_found_after_the_table_has_gained_or_lost_its_owner() {
    let site = site("");
    let lines = ["1,Ana,1,a", "2,Bo,2,b", "3,Cy,4,c"];
    let changes = ["ADD CONSTRAINT owned OWNED BY (charity)", "DROP CONSTRAINT owned"];
    for count in 1..=3 {
        for mapping in ["values", "references"] {
            let apart = ["--account", "new", "--equal-rows", "new"];
            let output = add_if_asked(|answer| import(&site, mapping, &lines[..count], &[&apart, answer].concat()));
            expect_success(&output, &["1 row imported"]);
            expect_success(&import(&site, mapping, &lines[..1], &[]), &["none by this one"]);
        }
        changes.get(count - 1).inspect(|change| pass(&site, &format!("ALTER TABLE entries {change}")));
    }
    assert_eq!(totals(&site), json!([6, 14]));
}

#[test]
fn a_reference_that_is_twice_in_a_file_stores_no_gift_twice() {
    let site = site(", OWNED BY (charity)");
    let (gift, refund, other) = ("1,Gift,25,ch_1", "3,Refund,-25,ch_1", "5,Gift,7,ch_2");
    expect_success(&import(&site, "references", &[gift], &[]), &[]);
    expect_success(&import(&site, "references", &[refund, gift], &[]), &["1 row imported"]);
    expect_success(&import(&site, "references", &[refund], &[]), &["0 rows imported"]);
    let joined = import(&site, "references", &[gift, refund, other, other], &["--repeats", "skip"]);
    expect_success(&joined, &["1 row imported", "same reference and values: line 5"]);
    // Either of these may be the stored gift, changed.
    let changed = import(&site, "references", &["6,Refund,-7,ch_2", "5,Gift (refunded),7,ch_2"], &[]);
    assert_eq!(crate::import_whole::bad_lines(&changed), [2, 3]);
    assert_eq!(totals(&site), json!([3, 7]));
}

#[test]
fn an_equal_gift_in_the_rest_of_a_day_is_not_passed_over() {
    let site = site(", OWNED BY (charity)");
    // The running balance tells, on the computer that imported the morning's export.
    site.write("balances", site.read("values").replace("unchecked = true", "balance = 'Other'"));
    expect_success(&import(&site, "balances", &["1,Gift,25,25.00"], &[]), &[]);
    for _finished_or_not in 0..2 {
        expect_success(&import(&site, "balances", &["1,Gift,25,50.00"], &[]), &["1 row imported"]);
    }
    let newest_first = ["2,Gift,25,100", "1,Gift,25,75", "1,Gift,25,50", "1,Gift,25,25"];
    expect_success(&import(&site, "balances", &newest_first, &[]), &["2 rows imported"]);
    assert_eq!(totals(&site), json!([4, 100]));

    // On any computer, the table tells that the evening's export lacks a part of its first day.
    expect_success(&import(&site, "values", &["4,Fee,-1,", "5,Legacy,900,", "5,Gift,25,"], &[]), &[]);
    forget_imports(&site);
    let evening = ["5,Gift,25,", "6,Fee,-2,"];
    import(&site, "values", &evening, &[]).expect_complaint(&["lacks 1 stored row", "--add-all"]);
    expect_success(&answer("--add", |answer| import(&site, "values", &evening, answer)), &["1 row imported"]);
    expect_success(
        &import(&site, "values", &["5,Legacy,900,", "5,Gift,25,", "6,Fee,-2,", "7,Fee,-3,"], &[]),
        &["1 row imported"],
    );
    assert_eq!(totals(&site), json!([9, 1019]));
}

#[test]
fn a_whole_day_may_overlap_although_a_column_that_is_not_stored_has_changed() {
    let site = site("");
    // First the date of the export changes, and then a late posting changes the balances.
    for lines in [
        ["1,Fee,-1,2026-03-02", "1,Gift,7,2026-03-02", "2,Gift,25,2026-03-02"],
        ["2,Gift,25,2026-03-09", "3,Ana,5,2026-03-09", "3,Bo,6,2026-03-09"],
        ["3,Ana,5,105", "3,Bo,6,111", "4,Cy,9,120"],
    ] {
        expect_success(&add_if_asked(|answer| import(&site, "values", &lines, answer)), &[]);
    }
    assert_eq!(totals(&site), json!([6, 51]));
}

#[test]
fn an_equal_gift_is_stored_even_if_nothing_shows_that_its_day_was_split() {
    let site = site("");
    expect_success(&import(&site, "values", &["1,Fee,-1,", "2,Gift,25,"], &[]), &[]);
    expect_success(&answer("--add-all", |answer| import(&site, "values", &["2,Gift,25,", "3,Fee,-1,"], answer)), &[]);
    assert_eq!(totals(&site), json!([4, 48]));
}

/// The mirror gets no more blocks from before the rows are deleted.
#[test]
fn an_import_does_not_go_by_a_state_that_is_too_old() {
    let mut site = site("");
    let lines = ["1,Ana,1,", "2,Bo,2,"];
    expect_success(&import(&site, "values", &lines, &[]), &[]);
    let (server, is_cut) = (url(&site, 0), site.path("cut"));
    let source =
        relay(
            move |request| {
                if is_cut.exists() && request.target.contains("/v1/blocks") { None } else { request.pass_to(&server) }
            },
        );
    site.mirror(1, &[source]);
    let height = status(&site, 0)["height"].as_u64();
    until("the mirror has the rows", || status(&site, 1)["height"].as_u64() >= height);
    site.write("cut", "");
    let mirror = url(&site, 1);
    until("its state is old", || status(&site, 1)["stalled_ms"].as_u64() > Some(2000));
    site.sql("DELETE FROM entries").expect("committed");

    // This is as if the mirror caught up just before it was asked about a height.
    let server = url(&site, 0);
    let front = relay(move |exchange| {
        let names_height =
            Request::decode(&exchange.body).is_ok_and(|request| matches!(request.query.as_of, Moment::Height(_)));
        exchange.pass_to(if names_height { &server } else { &mirror })
    });
    let options = ["--mapping", "values", "--server", &front, "--max-age", "1"];
    let elsewhere = args("a.csv").into_iter().map(|arg| match arg {
        "home" => "other-home",
        "55" => "6",
        other => other,
    });
    let output = site.run(&Vec::from_iter(elsewhere.chain(options)));
    output.expect_complaint(&["the limit is 1 s"]);
}
