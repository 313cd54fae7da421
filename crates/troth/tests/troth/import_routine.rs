//! An ordinary next export is neither refused nor asked about, and what staff have entered beside it is stored once.

use crate::{
    harness::{Output, Site},
    import_accounts::{Line, MAPPING, date, import_in, mapping_of, openhand, pounds_in, statement},
    import_mappings::expect_success,
    mirrors::url,
    relay::relay,
};
use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering},
};

fn import(site: &Site, mapping: &str, text: &str, options: &[&str]) -> Output {
    import_in(site, "home", mapping, text, options)
}

/// Staff enter a gift by hand.
fn enter(site: &Site, fund: u64, ago: i64, pounds: i64) {
    let values = format!("{fund}{ago}{pounds}, 1, {fund}, 'donation', {pounds}00, '{}'", date(ago));
    site.sql(&format!("INSERT INTO entries (id, charity, fund, kind, amount, at) VALUES ({values})"))
        .expect("committed");
}

/// Each line begins with how many days ago it was.
fn file(header: &str, lines: &str) -> String {
    let line = |line: &str| line.split_once(',').map(|(ago, rest)| format!("{},{rest}\n", date(ago.parse().unwrap())));
    format!("{header}\n{}", String::from_iter(lines.split(' ').filter_map(line)))
}

#[test]
fn an_entered_gift_is_asked_about_although_no_balance_explains_an_earlier_pair() {
    let (site, lines) = (openhand(""), [(12, "Legacy", 1000), (10, "Gift", 10), (10, "Gift", 10), (8, "Gift", 10)]);
    for (fund, mapping) in
        [(1, format!("unchecked = true\n{}", mapping_of(1))), (2, mapping_of(2) + "[except]\nValue = [0]")]
    {
        let text =
            |start, end| statement(&lines[..end], start).replace("Balance", ["Note", "Balance"][fund as usize - 1]);
        expect_success(&import(&site, &mapping, &text(0, 1), &[]), &[]);
        enter(&site, fund, 10, 10);
        expect_success(&import(&site, &mapping, &text(0, 3), &["--account", "same"]), &["added 1"]);
        enter(&site, fund, 8, 10);
        import(&site, &mapping, &text(3, 4), &[]).expect_complaint(&["--account same"]);
        assert_eq!(pounds_in(&site, "home", fund), 1030);
    }
}

#[test]
fn a_gift_that_staff_entered_before_the_mornings_import_may_be_of_the_afternoon() {
    let (site, lines) = (openhand(""), [(12, "Legacy", 1000), (10, "Ana", 25), (10, "Bo", 40), (8, "Cy", 7)]);
    for (fund, morning_home) in [(1, "home"), (2, "laptop")] {
        let (mapping, afternoon) = (mapping_of(fund), statement(&lines, 2));
        expect_success(&import(&site, &mapping, &statement(&lines[..1], 0), &[]), &[]);
        enter(&site, fund, 10, 40);
        expect_success(&import_in(&site, morning_home, &mapping, &statement(&lines[..2], 1), &[]), &[]);
        import(&site, &mapping, &afternoon, &[]).expect_complaint(&["--account same"]);
        expect_success(&import(&site, &mapping, &afternoon, &["--account", "same"]), &["Kept 1, added 1"]);
        assert_eq!(pounds_in(&site, "home", fund), 1072);
    }
}

#[test]
fn an_answer_about_an_entered_gift_does_not_cover_the_cash_box() {
    let (site, lines) = (openhand(""), [(20, "Legacy", 1000), (14, "Bo", 40), (12, "Cy", 7)]);
    expect_success(&import(&site, MAPPING, &statement(&lines[..1], 0), &[]), &[]);
    enter(&site, 1, 14, 40);
    enter(&site, 1, 13, 3);
    expect_success(&import(&site, MAPPING, &statement(&lines, 1), &["--account", "same"]), &["added 1, missing 0"]);
    assert_eq!(pounds_in(&site, "home", 1), 1050);
}

#[test]
fn a_first_line_that_is_left_out_may_or_may_not_have_moved_the_opening_balance() {
    let (site, header) = (openhand(""), "Date,Details,Value,Balance");
    for (fund, (lines, follows)) in (1..).zip([
        ("20,Shop,-20,500 20,Ana,25,525 18,Bo,40,565", true),
        ("18,Bo,40,565 20,Ana,25,525 20,Shop,-20,500", true),
        ("20,Shop,-20, 20,Ana,25,505 18,Bo,40,545", true),
        ("20,Shop,-20,600 20,Ana,25,625 18,Bo,40,665", false),
    ]) {
        let mapping = mapping_of(fund) + "[except]\nDetails = 'Shop'";
        expect_success(&import(&site, &mapping, &file(header, "22,Cy,25,500"), &[]), &[]);
        let next = import(&site, &mapping, &file(header, lines), &[]);
        match follows {
            true => expect_success(&next, &["added 2"]),
            false => next.expect_complaint(&["closed at 500"]),
        }
    }
}

#[test]
fn a_pending_line_may_be_posted_in_the_next_export() {
    let (site, header) = (openhand(""), "Date,Details,Value,Balance");
    for lines in ["22,Cy,25,500 21,Pending,-20,480", "20,Shop,-20,480 18,Bo,40,520"] {
        let mapping = mapping_of(1) + "[except]\nDetails = 'Pending'";
        expect_success(&import(&site, &mapping, &file(header, lines), &[]), &[]);
    }
    assert_eq!(pounds_in(&site, "home", 1), 45);
}

#[test]
fn a_funds_other_account_is_asked_about_once_without_balances_too() {
    let (site, lines) = (openhand(""), [(9, "Gift", 10), (8, "Gift", 10)]);
    let text = |start: usize| statement(&lines[..=start], start).replace("Balance", "Note");
    for (start, answer) in [(0, &["--unchecked", "--account", "new"][..]), (1, &["--unchecked"])] {
        expect_success(&import(&site, &MAPPING.replace("relief", "cards"), &text(start), &["--unchecked"]), &[]);
        expect_success(&import(&site, MAPPING, &text(start), answer), &["added 1"]);
    }
}

#[test]
fn a_payment_with_no_sign_is_not_taken_for_a_gift_in_the_opening_balance() {
    let by_sign = r#""Value", positive = "donation", negative = "payment""#;
    let mapping = MAPPING.replace(by_sign, "'Type', translate = { Received = 'donation', Paid = 'payment' }");
    let (site, mapping) = (openhand(""), mapping.replace(", absolute = true", ""));
    for (home, lines) in [
        ("home", "30,Ana,Received,25,525"),
        ("laptop", "25,Rent,Paid,100,425 24,Bo,Received,5,430"),
        ("home", "20,Cy,Received,7,437 19,Di,Received,7,444"),
        // No balance in this file shows which way its first line went.
        ("home", "15,Rent,Paid,100,344 14,Bo,Received,5,349"),
    ] {
        expect_success(&import_in(&site, home, &mapping, &file("Date,Details,Type,Value,Balance", lines), &[]), &[]);
    }
}

#[test]
fn two_accounts_of_a_fund_may_pay_the_same_standing_orders() {
    let (site, cards) = (openhand(""), MAPPING.replace("relief", "cards"));
    let months = |pounds: i64| -> Vec<Line> {
        [60, 30]
            .into_iter()
            .flat_map(|ago| [(ago, "Gift", 10), (ago - 1, "Fee", -5), (ago - 2, "Own", pounds), (ago - 3, "Gift", 10)])
            .collect()
    };
    for (end, answer) in [(4, &["--account", "new"][..]), (8, &[])] {
        expect_success(&import(&site, &cards, &statement(&months(30)[..end], end - 4), &[]), &[]);
        expect_success(&import(&site, MAPPING, &statement(&months(40)[..end], end - 4), answer), &["added 4"]);
    }
    assert_eq!(pounds_in(&site, "home", 1), 200);
}

#[test]
fn a_next_statement_does_not_read_the_other_accounts_of_a_shared_table() {
    for fund in ["fund BIGINT NOT NULL", "fund BIGINT"] {
        let mut site = Site::new();
        let table = format!("entries (id BIGINT PRIMARY KEY, {fund}, at DATE, memo TEXT, amount NUMERIC(9, 2))");
        site.write("schema.sql", format!("CREATE TABLE {table}; CREATE INDEX by_fund ON entries (fund, at)"));
        let others = (0..5000).map(|n| format!("{n},{},{},{n:x<200},1\n", 2 + n % 50, date(n % 20)));
        site.write("others.csv", format!("id,fund,at,memo,amount\n{}", String::from_iter(others)));
        site.up(&["--servers", "1", "--schema", "schema.sql", "--load", "entries=others.csv"]);
        let mapping = "[columns]\nid.make-id = 'bank'\nfund.value = 1\nat = 'Date'\nmemo = 'Details'\namount = 'Value'";
        let lines = [(30, "Legacy", 1000), (19, "Ana", 25), (12, "Bo", 40), (10, "Cy", 7), (1, "Di", 9)];
        expect_success(&import(&site, mapping, &statement(&lines[..1], 0), &[]), &[]);
        expect_success(&import_in(&site, "laptop", mapping, &statement(&lines[..3], 1), &[]), &[]);

        let (server, bytes) = (url(&site, 0), Arc::new(AtomicUsize::new(0)));
        let counter = bytes.clone();
        let front = relay(move |request| {
            let response = request.pass_to(&server)?;
            counter.fetch_add(response.body.len(), Ordering::Relaxed);
            Some(response)
        });
        expect_success(&import(&site, mapping, &statement(&lines, 3), &["--server", &front]), &["added 2"]);
        // The other accounts' rows of these days have a million bytes.
        assert!(bytes.load(Ordering::Relaxed) < 300_000, "{fund}: {bytes:?}");
    }
}
