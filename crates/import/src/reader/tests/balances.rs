//! A statement is held to its running balance, however its bank lays that out.

use super::{lines::stored, read};

/// Each line is a day of March, an amount and a balance.
fn check(rules: &str, lines: &str) -> Result<usize, String> {
    let lines = String::from_iter(lines.split(' ').map(|line| format!("Gift,2026-03-0{line}\n")));
    let mapping = format!("{rules}\n[columns]\nid.make-id = ''\nday = 'Date'\nn = 'Value'");
    let columns = "id BIGINT PRIMARY KEY, day DATE, n NUMERIC(9, 2), kind kind";
    stored(read(columns, &mapping, format!("Type,Date,Value,Balance\n{lines}")))
}

#[test]
fn balances_may_run_either_way_and_stand_only_at_the_end_of_a_day() {
    for lines in [
        "1,5,105 2,-7,98 2,1,99",
        "2,1,99 2,-7,98 1,5,105",
        "1,5,105 2,-7, 2,1,99",
        "2,1,99 2,-7, 1,5,105",
        "1,5,105 2,1,99 2,-7,98",
        "1,-5,105 2,7,98 2,-1,99",
    ] {
        assert_eq!(check("", lines), Ok(3), "{lines}");
    }
}

#[test]
fn a_line_that_is_lost_doubled_or_misread_breaks_the_balance() {
    for (lines, line) in [
        ("1,5,105 2,1,99 3,2,101", 3),
        ("1,5,105 2,7,112 2,7,112 3,1,113", 4),
        ("1,5,105 2,3,108 2,7,101", 4),
        ("1,5,105 2,5,110 3,10,", 4),
        ("3,10, 2,5,110 1,5,105", 2),
        ("1,20,20 2,1250,12", 3),
    ] {
        assert!(check("", lines).is_err_and(|why| why.contains(&format!("line {line}: the balance"))), "{lines}");
        for word in ["unchecked = true", "skip-column = 'Balance'"] {
            assert!(check(word, lines).is_ok(), "{lines}");
        }
    }
}

#[test]
fn a_line_that_the_mapping_leaves_out_may_move_the_balance() {
    assert_eq!(check("except.Value = 7", "1,5,105 2,7,112 2,1,113 3,2,115"), Ok(3));
    assert!(check("except.Value = 7", "1,5,105 2,7,112 2,1,113 3,2,116").is_err());
}

#[test]
fn amounts_with_no_sign_may_move_the_balance_either_way_if_a_column_tells_their_kind() {
    let mapping = "[columns]\nid.make-id = ''\nday = 'Date'\nn = 'Value'\nkind = { from = 'Type', translate = { C = 'gift', D = 'fee' } }";
    let check = |last: &str| {
        let file = format!("Type,Date,Value,Balance\nC,2026-03-01,5,105\nC,2026-03-01,3,108\nD,2026-03-02,7,{last}\n");
        stored(read("id BIGINT PRIMARY KEY, day DATE, n NUMERIC(9, 2), kind kind", mapping, file))
    };
    assert!(check("101") == Ok(3) && check("100").is_err());
}

#[test]
fn the_balance_is_followed_across_a_line_that_is_left_out() {
    for (rules, lines, is_sound) in [
        ("except.Value = 0", "1,5,105 2,0,105 3,25,130", true),
        ("except.Value = 0", "1,5,105 2,0,105 3,2500,130", false),
        ("except.Value = 7", "1,7,107 3,2500,132", false),
        ("except.Value = 7", "3,25,132 2,2500,107 1,7,82", false),
        // It was declined, or is pending, or is of an account in another currency.
        ("except.Value = 7", "1,5,105 2,7,105 3,1,106", true),
        ("except.Value = 7", "1,5,105 2,7, 3,1,106 4,7,", true),
        ("except.Value = 7", "1,7,907 1,5,105 2,7,914 3,1,106", true),
        ("only.Value = [5, 1]", "1,7,907 1,5,105 3,1,106", true),
        ("only.Value = [5, 1]", "1,5,105 2,7, 3,1,113", true),
        ("only.Value = [5, 1]", "1,5,105 2,7, 3,1,114", false),
    ] {
        assert_eq!(check(rules, lines).is_ok(), is_sound, "{lines}");
    }
}

#[test]
fn lines_that_state_the_opening_and_the_closing_balance_must_fit_the_others() {
    let mapping = "totals = 'skip'\n[columns]\nid.make-id = ''\nday = 'Date'\nn = 'Value'\nmemo = 'Details'";
    let check = |opening: &str, closing: &str| {
        let gifts = "2026-03-02,Gift,25,525\n2026-03-03,Gift,30,555";
        let file = format!("Date,Details,Value,Balance\n2026-03-01,{opening}\n{gifts}\n2026-03-04,{closing}\n");
        stored(read("id BIGINT PRIMARY KEY, day DATE, n NUMERIC(9, 2), memo TEXT", mapping, file))
    };
    assert_eq!(check("Opening balance,,500", "Closing balance,,555"), Ok(2));
    assert!(check("Opening balance,,0", "Closing balance,,555").is_err_and(|why| why.contains("line 2")));
    assert!(check("Opening balance,,500", "Closing balance,,855").is_err_and(|why| why.contains("line 5")));
    assert!(check("Opening balance,,500", "Carried over,-50,505").is_err());
}

#[test]
fn money_in_and_money_out_are_never_stored_as_one_kind() {
    let check = |rule: &str, lines: &str| {
        let kinds = format!("translate = {{ CREDIT = 'gift', DEBIT = 'fee', TFR = 'fee', IN = 'gift' }}{rule}");
        let columns = "id.make-id = ''\nday = 'Date'\nn = { from = 'Value', absolute = true }";
        let mapping = format!("[columns]\n{columns}\nkind = {{ from = 'Type', {kinds} }}");
        let lines = String::from_iter(lines.split(' ').map(|line| format!("2026-03-01,{line}\n")));
        let columns = "id BIGINT PRIMARY KEY, day DATE, n NUMERIC(9, 2), kind kind";
        stored(read(columns, &mapping, format!("Date,Type,Value,Balance\n{lines}"))).is_ok()
    };
    assert!(check("", "CREDIT,100,100 DEBIT,30,70 TFR,20,50") && check("", "CREDIT,100,100 DEBIT,-30,70 TFR,-20,50"));
    assert!(!check("", "CREDIT,100,100 DEBIT,30,70 TFR,20,90") && !check("", "CREDIT,100,100 DEBIT,-30,70 TFR,20,90"));
    assert!(!check("", "CREDIT,100,100 IN,5,105 TFR,20,125") && check(", outgoing = []", "IN,5,105 TFR,20,125"));
}

/// Reads the column `In`. Each line is a day of March, the values of `Type`, `In` and `Out`, and a balance.
fn check_part(rules: &str, lines: &str) -> Result<usize, String> {
    let lines = String::from_iter(lines.split(' ').map(|line| format!("2026-03-0{line}\n")));
    let mapping = format!("{rules}\n[columns]\nid.make-id = ''\nday = 'Date'\nn = 'In'");
    stored(read(
        "id BIGINT PRIMARY KEY, day DATE, n NUMERIC(9, 2)",
        &mapping,
        format!("Date,Type,In,Out,Balance\n{lines}"),
    ))
}

#[test]
fn a_line_that_is_left_out_may_lack_its_sign_or_have_its_amount_in_another_column() {
    for (rules, payment) in itertools::iproduct!(["only.Type = 'CR'", "except.Type = 'DR'"], ["100,", ",100", "-99,1"])
    {
        let check = |lines: &str| check_part(rules, &lines.replace('?', payment));
        assert_eq!(check("1,DR,?,500 1,CR,25,,525 2,DR,?,425 3,CR,40,,465 4,DR,?,365"), Ok(2), "{payment}");
        assert_eq!(check("4,DR,?,365 3,CR,40,,465 2,DR,?,425 1,CR,25,,525 1,DR,?,500"), Ok(2), "{payment}");
        assert!(check("1,CR,25,,525 2,DR,?,425 3,CR,4000,,465").is_err(), "{payment}");
        assert!(check("1,CR,25,,525 2,DR,?,420 3,CR,40,,460").is_err(), "{payment}");
    }
}

#[test]
fn the_excepted_lines_of_another_account_may_stand_at_either_end() {
    for lines in ["1,Main,25,,525 2,Main,40,,565 1,Savings,1,,9001", "1,Savings,1,,9001 1,Main,25,,525 2,Main,40,,565"]
    {
        assert_eq!(check_part("except.Type = 'Savings'", lines), Ok(2), "{lines}");
    }
}

#[test]
fn a_country_called_in_gives_no_direction() {
    let kind = "kind = { from = 'Type', translate = { Received = 'gift', Paid = 'fee' } }";
    let country = "country = { from = 'Country', translate = { IN = 'India', KE = 'Kenya' } }";
    let mapping = format!("[columns]\nid.make-id = ''\nday = 'Date'\nn = 'Value'\n{kind}\n{country}");
    let lines = ["Received,KE,25,525", "Paid,KE,100,425", "Paid,IN,40,385", "Received,IN,5,390"];
    let file = format!("Type,Country,Value,Balance,Date\n{},2026-03-01\n", lines.join(",2026-03-01\n"));
    let columns = "id BIGINT PRIMARY KEY, day DATE, n NUMERIC(9, 2), kind kind, country TEXT";
    assert_eq!(stored(read(columns, &mapping, file)), Ok(4));
}
