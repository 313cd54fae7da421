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
