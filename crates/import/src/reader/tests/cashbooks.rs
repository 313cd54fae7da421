//! Balances, subtotals and zones, as statements and cashbooks have them.

use super::*;

const LINES: &str = "Smith,25.00,;Jones,40.10,;Legacy,200.00,;Pumps,,50.50";

/// The number of rows, or else the first complaint. Each line has a memo, money coming in and money going out.
fn stored(lines: &str) -> Result<usize, String> {
    let mapping = "totals = 'skip'\ncolumns = { day = 'day', memo = 'memo', n = { from = 'in', minus = 'out' } }";
    let lines = String::from_iter(lines.split(';').map(|line| format!("2026-03-04,{line}\n")));
    let columns = "id INT PRIMARY KEY DEFAULT 1, day DATE, memo TEXT, n NUMERIC(9, 2)";
    lines::stored(read(columns, mapping, format!("day,memo,in,out\n{lines}")))
}

#[test]
fn a_balance_is_no_gift_however_its_words_are_put_together() {
    let openings = "BALANCE FORWARD;Balance fwd;Start balance;Opening balance b/f;Opening bank balance;Opening Bal;\
        Balance b/f from November;B/F balance;Brought forward balance;Statement opening balance;Initial balance;\
        Balance from previous statement;Balance brought forward from last year;Bal. B.F.;Cash balance (b/fwd)";
    for label in openings.split(';') {
        assert_eq!(stored(&format!("{label},1523.17,;{LINES}")), Ok(4), "{label}");
    }
    for label in ["End balance", "New balance", "Closing bank balance", "Balance at bank", "December total"] {
        assert_ne!(stored(&format!("Balance b/f,1523.17,;{LINES};{label},1737.77,")), Ok(5), "{label}");
    }
    for payee in ["NEW BALANCE", "Balance of grant", "Balance from Mrs Lee", "Forward Trust", "Start Ballet"] {
        assert_eq!(stored(&format!("{LINES};{payee},,81.20;{LINES}")), Ok(9), "{payee}");
    }
    assert_eq!(stored(&format!("Balance b/f,1523.17,;{LINES};To savings,,1737.77")), Ok(5));
}

#[test]
fn a_subtotal_between_the_lines_is_no_gift() {
    assert!(stored(&format!("{LINES};November,265.10,50.50;{LINES}")).is_err());
    for label in ["Total:", "Total for January", "TOTAL 05/01/2027", "Totaal", "Total gifts"] {
        assert_eq!(stored(&format!("Ann,50,;Bo,5,;{label},55,;Cy,20,;Di,30,;{label},50,")), Ok(4), "{label}");
    }
    assert!(stored("Smith,5,;Smith Total,5,;Jones,7,").is_err());
    assert_eq!(stored("Ann,10,0.30;Bo,10,0.30;Cy,20,0.60;Di,5,0.15"), Ok(4));
}

#[test]
fn a_payment_that_is_named_total_is_not_left_out_for_a_chance_sum() {
    assert_eq!(stored(&format!("{LINES};TOTAL CHARGES TO 12 NOV 2026,,5.00;{LINES}")), Ok(9));
    assert!(stored("Account fee,,5.00;Smith,20.00,;TOTAL CHARGES,,5.00").is_err());
    let file = "memo,kind,n\nCash,1,122\nTesco,7,46\nTotal Energies,8,61\nStamps,9,2\n";
    let rows = read("id INT PRIMARY KEY DEFAULT 1, memo TEXT, kind INT, n INT", "totals = 'skip'", file);
    assert!(rows[2].contains("may be data"), "{rows:?}");
}

#[test]
fn a_zone_is_noticed_however_late_the_summer_begins() {
    let winter = "2026-01-05 12:00,GMT\n".repeat(150);
    let read = |rest: &str| {
        let file = format!("at,TimeZone\n{winter}{rest}");
        lines::stored(read("id INT PRIMARY KEY DEFAULT 1, at TIMESTAMPTZ", "", file))
    };
    assert_eq!(read(""), Ok(150));
    assert!(read("2026-04-05 23:30,BST\n").unwrap_err().contains("says BST"));
}

#[test]
fn lines_with_only_a_slight_likeness_to_totals_are_stored() {
    assert_eq!(stored("Balance b/f,,0;Smith,25.00,;,25.00,"), Ok(2));
    let file = "memo,kind,n\nCash,4,122\nSunday collection total,4,61\nStamps,9,2\n";
    assert_eq!(lines::stored(read("id INT PRIMARY KEY DEFAULT 1, memo TEXT, kind INT, n INT", "", file)), Ok(3));
}
