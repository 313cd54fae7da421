//! Every line and every cell is stored, left out by the user's own rule, or named.

use super::{expect, read, read_with_notes};

const BOOK: &str = "id BIGINT PRIMARY KEY DEFAULT 0, fund INT, day DATE, memo TEXT, n NUMERIC(9, 0)";
const MAPPING: &str = "columns = { fund.value = 1, day = 'day', memo = 'memo', n = { from = 'n', absolute = true } }\n";
const GIFT: &str = "0|1|2026-03-04|Gift|5";

/// A file of so many gifts of 5, and then these lines.
fn after_gifts(count: usize, lines: &str) -> String {
    format!("day,memo,n\n{}{lines}\n", "2026-03-04,Gift,5\n".repeat(count))
}

#[test]
fn a_payee_with_the_name_of_a_total_is_never_skipped() {
    let skipping = format!("{MAPPING}totals = 'skip'");
    for payee in ["TOTAL 4411", "Summa", "Somme 12", "Sum", "Razem", "Saldo", "Solde 2025"] {
        let payment = format!("2026-03-05,{payee},-10");
        expect(read(BOOK, &skipping, after_gifts(1, &payment)), &[GIFT, "!may be data"]);
        expect(read(BOOK, &skipping, after_gifts(2, &payment)), &[GIFT, GIFT, "!may be data"]);
        expect(read(BOOK, &skipping, after_gifts(1, &format!("{payment}x"))), &[GIFT, "!column n"]);
        expect(read(BOOK, "totals = 'skip'", format!("memo,n\n{payee},-10\n")), &["!may be data"]);
    }
}

#[test]
fn each_line_that_is_left_out_as_totals_is_named() {
    let file =
        after_gifts(2, "2026-03-31,Subtotal,10\n2026-04-01,A,1\n2026-04-02,B,2\n2026-04-30,Subtotal,3\n,Total,13");
    let (rows, notes) = read_with_notes(BOOK, &format!("{MAPPING}totals = 'skip'"), file);
    expect(rows, &[GIFT, GIFT, "0|1|2026-04-01|A|1", "0|1|2026-04-02|B|2"]);
    assert_eq!(notes, ["Left out as totals: line 4, lines 7 to 8."]);
}

#[test]
fn a_total_or_a_balance_is_not_stored_whatever_its_label() {
    let totals = ["Total for December", "Monthly total", "Saldo", "Balance in hand"];
    let balances = [
        "Closing balance as at 31/12/2026",
        "Balance b/f",
        "Brought forward",
        "Bal c/fwd",
        "Available balance",
        "Balance as at 31 March 2026",
    ];
    let lines =
        totals.map(|label| format!("{label},10")).into_iter().chain(balances.map(|label| format!("{label},77")));
    for line in lines {
        let file = after_gifts(2, &format!("2026-03-31,{line}"));
        expect(read(BOOK, MAPPING, &file), &[GIFT, GIFT, "!--totals skip"]);
        expect(read(BOOK, &format!("{MAPPING}totals = 'skip'"), &file), &[GIFT, GIFT]);
    }
    expect(read(BOOK, "", "memo,n\nAna,5\nBen,6\n,11\n"), &["0|||Ana|5", "0|||Ben|6", "!--totals skip"]);
    expect(read(BOOK, MAPPING, "day,memo,n,account\n2026-03-31,Closing balance,7,Current\n"), &["!--totals skip"]);
    let two_columns = "columns = { memo = 'memo', n = { from = 'in', minus = 'out' } }";
    let file = "memo,in,out\nAna,5,\nFuel,,2\nTotals of the appeal,5,2\n";
    expect(read(BOOK, two_columns, file), &["0|||Ana|5", "0|||Fuel|-2", "!may be data"]);
    expect(read(BOOK, MAPPING, after_gifts(2, ",Balance,532")), &[GIFT, GIFT, "!--totals skip"]);
}

#[test]
fn a_dated_line_that_may_be_a_total_is_neither_stored_nor_skipped() {
    for line in ["Relief fund: total received,10", "Balance of hall hire,10", ",10", "Balance,10", "Balance,532"] {
        for option in ["", "totals = 'skip'"] {
            let file = after_gifts(2, &format!("2026-03-31,{line}"));
            expect(read(BOOK, &format!("{MAPPING}{option}"), file), &[GIFT, GIFT, "!may be data"]);
        }
    }
}

#[test]
fn a_payment_that_settles_a_sum_or_has_a_remark_is_stored() {
    let files: [&[&str]; 6] = [
        &["Shop,-10,", "Fuel,-15,", "Payment of statement balance,25,"],
        &["Stamps,-10,", "Tea,-3,", ",13,"],
        &["Deposit,250,", "Deposit,250,", "Balance of hall hire,500,", "Ann,1,"],
        &["Ann,50,", "Bob,50,", "Lump sum from Cy,100,", "Di,1,"],
        &["Ann,10,", "Grant,1500,carried forward"],
        &["Ann,10,BGC", "EDF,15,C/D"],
    ];
    for lines in files {
        let file = String::from_iter(lines.iter().map(|line| format!("2026-03-04,{line}\n")));
        for option in ["", "totals = 'skip'"] {
            let rows = read(BOOK, &format!("{MAPPING}{option}"), format!("day,memo,n,note\n{file}"));
            assert_eq!(rows.iter().filter(|row| !row.starts_with('!')).count(), lines.len(), "{rows:?}");
        }
    }
}

#[test]
fn a_gift_that_happens_to_equal_a_sum_is_data() {
    for memo in ["Gift", "", "Summer fair"] {
        let file = after_gifts(2, &format!("2026-03-05,{memo},10\n2026-03-04,Gift,5"));
        expect(read(BOOK, MAPPING, file), &[GIFT, GIFT, &format!("0|1|2026-03-05|{memo}|10"), GIFT]);
    }
    let file = after_gifts(2, "2026-03-05,Refund,-5\n2026-03-05,Total Fitness Ltd,5\n2026-03-04,Gift,5");
    expect(
        read(BOOK, MAPPING, file),
        &[GIFT, GIFT, "0|1|2026-03-05|Refund|5", "0|1|2026-03-05|Total Fitness Ltd|5", GIFT],
    );
    let file = after_gifts(2, "2026-03-05,Balance of the grant,70");
    expect(read(BOOK, MAPPING, file), &[GIFT, GIFT, "0|1|2026-03-05|Balance of the grant|70"]);
}

#[test]
fn a_filter_goes_by_what_a_field_means() {
    let columns = "n NUMERIC(9, 2) PRIMARY KEY";
    let western = encoding_rs::WINDOWS_1252.encode("n,status\n1,OK\n2,Annulé\n").0;
    expect(read(columns, "except.status = 'Annulé'", &western), &["1.00", "!--encoding"]);
    expect(read(columns, "except.status = 'Annulé'\nencoding = 'latin1'", &western), &["1.00"]);
    expect(read(columns, "except.status = 'OK'", &western), &["2.00"]);
    expect(read(columns, "except.status = 'Annulé'", "n,status\n1,OK\n2,Annule\u{301}\n"), &["1.00"]);
    for mapping in ["except.n = 1.00", "except.n = '1.00'", "only.n = 2.50"] {
        expect(read(columns, mapping, "n\n1.00\n1\n2.5\n"), &["2.50"]);
    }
    expect(read(columns, "except.code = '1.10'", "n,code\n1,1.1\n2,1.10\n"), &["1.00"]);
}

#[test]
fn a_value_in_a_column_with_no_name_is_refused_or_named_under_a_mapping_too() {
    let file = "day,memo,n,\n2026-03-04,Gift,5,\n2026-03-04,Gift,5,250\n";
    expect(read(BOOK, MAPPING, file), &[GIFT, "!field 4 has no name"]);
    for skipped in ["", "#4"] {
        expect(read(BOOK, &format!("{MAPPING}skip-column = '{skipped}'"), file), &[GIFT, GIFT]);
    }
    let (rows, notes) = read_with_notes(BOOK, MAPPING, ",day,memo,n\n0,2026-03-04,Gift,5\n");
    expect(rows, &[GIFT]);
    assert_eq!(notes, ["These columns of the file are not stored: #1 (no name)."]);
}

#[test]
fn joined_exports_may_each_begin_with_a_byte_order_mark_and_a_quote() {
    let export = "\u{feff}\"day\",\"memo\",\"n\"\r\n\"2026-03-04\",\"Gift\",\"5\"\r\n";
    expect(read(BOOK, MAPPING, export.repeat(2)), &[GIFT, GIFT]);
}

const CUT: &str = "id INT PRIMARY KEY, amount NUMERIC(9, 2), day DATE";

#[test]
fn a_file_that_is_cut_within_its_last_amount_or_date_is_refused() {
    for (start, last) in [("id,amount\n1,20.00\n2,", "-1250.50"), ("id,day\n1,03/03/2026\n2,", "04/03/2026")] {
        for length in 0..=last.len() {
            let rows = read(CUT, "dates = 'dmy'", format!("{start}{}", &last[..length]));
            assert_eq!(rows[1].starts_with('!'), length < last.len(), "{rows:?}");
        }
    }
    for whole in ["id,amount\n1,20.00\n2,5\n", "id,amount\n1,20.00\n2,\"5\"", "id,amount\n1,20\n2,5"] {
        expect(read(CUT, "", whole), &["1|20.00|", "2|5.00|"]);
    }
    // A spreadsheet drops the zeros at the end of a number.
    expect(read(CUT, "", "id,amount\n1,20.5\n2,5"), &["1|20.50|", "2|5.00|"]);
    for (last, row) in [("20", "3|20.00|"), ("20.5", "3|20.50|"), ("20.0", "!cut off")] {
        expect(read(CUT, "", format!("id,amount\n1,10.25\n2,3.75\n3,{last}")), &["1|10.25|", "2|3.75|", row]);
    }
}

#[test]
fn a_repeated_reference_is_taken_for_one_entry_only_where_exports_were_joined() {
    let rows = |option: &str, rest: &str| {
        let mapping = format!("columns = {{ id = {{ make-id = '', from = 'ref' }}, n = 'n' }}\n{option}");
        read(BOOK, &mapping, format!("ref,n,item\na,5,Mug\n{rest}\n"))
    };
    assert_eq!(rows("", "ref,n,item\na,5,Mug").len(), 1);
    assert!(rows("", "a,5,Mug")[1].contains("--repeats keep"));
    assert!(rows("", "ref,n,item\na,5,Cap")[1].contains("--repeats keep"));
    assert_eq!(rows("repeats = 'skip'", "a,5,Cap").len(), 1);
    // Tables hold these ids.
    assert_eq!(rows("repeats = 'keep'", "a,5,Mug"), ["1709999754503742548||||5", "6952442793675105554||||5"]);
}

#[test]
fn a_reference_that_a_spreadsheet_has_changed_is_not_taken_for_a_new_one() {
    let mapping = "columns = { id = { make-id = '', from = 'ref' }, n = 'n' }";
    assert!(read(BOOK, mapping, "ref,n\n007,5\nref,n\n7,5\n")[1].contains("--repeats"));
    assert_eq!(stored(read(BOOK, mapping, "ref,n\n007,5\n7,5\n1E11,5\n")), Ok(3));
    assert_eq!(stored(read(BOOK, mapping, "ref,n\n01,5\nref,n\n001,5\n")), Ok(2));
    expect(read(BOOK, mapping, "ref,n\n1.23457E+11,5\n"), &["!rounded"]);
    expect(read("id TEXT PRIMARY KEY, memo TEXT", "", "id,memo\n1E+11,\na,1E+11\n"), &["!rounded", "a|1E+11"]);
}

/// The number of rows, or else the first complaint.
pub(super) fn stored(rows: Vec<String>) -> Result<usize, String> {
    rows.iter().find(|row| row.starts_with('!')).cloned().map_or(Ok(rows.len()), Err)
}

const STATEMENT: &str = "2026-03-01,Ann,10\n2026-03-02,Bob,15\n2026-03-03,Own transfer,7\n2026-03-04,Di,40\n";

#[test]
fn a_total_is_noticed_although_it_counts_lines_that_are_left_out() {
    for filter in ["except.memo = 'Own transfer'", "only.memo = ['Ann', 'Bob', 'Di', 'Total paid in', '']"] {
        for total in ["2026-03-31,Total paid in,72", ",,72", ",,65"] {
            let rows = read(BOOK, &format!("{MAPPING}{filter}"), format!("day,memo,n\n{STATEMENT}{total}\n"));
            assert!(rows.len() == 4 && rows[3].contains("row of totals"), "{rows:?}");
        }
    }
}

#[test]
fn a_balance_is_noticed_at_either_end_of_each_export() {
    let mapping = format!("{MAPPING}totals = 'skip'\nexcept.day = 'End of statement'");
    let balance = "2026-03-31,Balance,572\n";
    for body in [
        format!("{STATEMENT}{balance}End of statement\n"),
        format!("{STATEMENT}{balance}2026-03-31,Available balance,572\n"),
        format!("{balance}{STATEMENT}"),
        format!("{STATEMENT}{balance}day,memo,n\n{STATEMENT}"),
        format!("{STATEMENT}day,memo,n\n{balance}{STATEMENT}"),
        format!("{STATEMENT}2026-03-04,Account balance,572\n{STATEMENT}"),
    ] {
        let outcome = stored(read(BOOK, &mapping, format!("day,memo,n\n{body}")));
        assert!(outcome.is_err_and(|why| why.contains("may be data")), "{body}");
    }
    // It is a payment if it stands among the others, or if the total counts it.
    for (rest, rows) in [(STATEMENT, 9), (",Total,644\n", 5)] {
        assert_eq!(stored(read(BOOK, &mapping, format!("day,memo,n\n{STATEMENT}{balance}{rest}"))), Ok(rows));
    }
}

#[test]
fn a_key_or_a_reference_shows_a_line_to_be_data_unless_it_holds_a_sum() {
    let columns = "id BIGINT PRIMARY KEY DEFAULT 0, code TEXT UNIQUE, day DATE, memo TEXT, n NUMERIC(9, 0)";
    let payments =
        "ref,day,memo,n\n501,2026-03-01,Ann,10\n502,2026-03-02,Previous balance,55\n503,2026-03-03,Weekly total,31\n";
    for key in [
        "id = 'ref'",
        "code = 'ref'",
        "id = { make-id = '', from = 'ref' }",
        "id = { make-id = '', from = ['day', 'ref'] }",
    ] {
        let mapping = format!("totals = 'skip'\ncolumns = {{ {key}, day = 'day', memo = 'memo', n = 'n' }}");
        let outcome = |footer: &str| stored(read(columns, &mapping, format!("{payments}{footer}\n")));
        for footer in [",,Total,96", "3,,Total,96", ",2026-03-31,Closing balance,7"] {
            assert_eq!(outcome(footer), Ok(3), "{key}: {footer}");
        }
        assert!(outcome("3,2026-03-31,Total,96").is_err() && outcome("504,2026-03-31,Monthly total,96").is_err());
        assert_eq!(outcome("504,2026-03-31,Total Fitness,96"), Ok(4));
    }
}

#[test]
fn a_last_line_that_holds_an_odd_sum_is_doubted_in_any_language() {
    let outcome =
        |lines: &str| stored(read(BOOK, MAPPING, format!("day,memo,n\n{}\n", lines.replace('#', "2026-03-04,"))));
    assert!(outcome("#A,1015\n#B,550\n#C,720\n#Samtals,2285").is_err());
    assert!(outcome("#A,10\n#B,10\n#Итого,20").is_err());
    assert_eq!(outcome("#A,10\n#B,15\n#C,25\n#D,50"), Ok(4));
    assert_eq!(outcome("#A,1225\n#B,1225\n#C,1225\n#D,3675"), Ok(4));
}

#[test]
fn a_total_or_a_balance_is_not_stored_for_having_its_reference_filled() {
    let outcome = |from: &str, lines: String| {
        let rules = format!("id = {{ make-id = '', from = {from} }}, day = 'day', memo = 'memo', n = 'n'");
        let file = format!("ref,day,memo,n\n{}\n", lines.replace('#', ",2026-03-04,"));
        stored(read(BOOK, &format!("totals = 'skip'\ncolumns = {{ {rules} }}"), file))
    };
    for last in
        ["T3#Total,25", "Summary#Grand total,25", "2 items#Total,25", "BAL#Carried forward,9", "T3#Account balance,9"]
    {
        assert!(outcome("'ref'", format!("T1#Ann,10\nT2#Bob,15\n{last}")).is_err(), "{last}");
    }
    for lines in ["88#Previous balance,9\n88#Ann,10", "88#Ann,10\n88#Weekly total,9"] {
        assert!(outcome("['ref', 'day', 'n']", lines.into()).is_err(), "{lines}");
    }
    assert_eq!(outcome("['ref', 'day', 'n']", "88#Ann,10\n88#Closing balance,9".into()), Ok(1));
}
