//! Exports that were joined, or opened in a spreadsheet and saved again.

use super::{signs::book, *};

const BOOK: &str = "id BIGINT PRIMARY KEY, memo TEXT, n NUMERIC(9, 0)";

fn joined(option: &str, parts: &[&str]) -> (Vec<String>, String) {
    let mapping = format!("{option}\ncolumns = {{ id = {{ make-id = '' }}, memo = 'memo', n = 'n' }}");
    let file = String::from_iter(parts.iter().map(|part| format!("memo,n,Balance\n{}\n", part.replace(' ', "\n"))));
    let (rows, notes) = read_with_notes(BOOK, &mapping, file);
    (rows, notes.concat())
}

#[test]
fn the_overlap_of_joined_exports_is_not_doubled() {
    for parts in [
        ["Ann,5, Bo,7, Cy,2,", "Bo,7, Cy,2, Cy,2,"],
        ["Bo,7, Cy,2, Di,4,", "Ann,5, Bo,7, Cy,2,"],
        ["Ann,5,1 Bo,7,2 Cy,2,3", "Bo,7,1 Cy,2,2 Di,4,3"],
        ["Bo,7,12 Cy,2,14 Di,4,18", "Ann,5,5 Bo,7,12"],
        ["Ann,5,5 Bo,7,12 Cy,2,14", "Cy,2,14 Di,4,18"],
    ] {
        let (rows, _) = joined("", &parts);
        assert!(rows.last().unwrap().contains("--repeats skip"), "{parts:?}: {rows:?}");
        let (once, notes) = joined("repeats = 'skip'", &parts);
        assert!(once.len() == 4 && notes.contains("Left out"), "{once:?} {notes}");
        // Tables hold these ids.
        assert_eq!(joined("repeats = 'keep'", &parts).0, joined("", &[&parts.join(" ")]).0);
    }
}

#[test]
fn equal_gifts_on_two_pages_stay_two() {
    for parts in [
        ["Ann,3, Gift,5,", "Gift,5, Bo,7,"],
        ["Gift,5,5 Gift,7,12", "Gift,5,17 Gift,7,24"],
        ["Tap,5, Tap,10, Tap,3,", "Tap,20, Tap,10, Tap,5,"],
    ] {
        assert_eq!(joined("", &parts).0, joined("", &[&parts.join(" ")]).0);
    }
    assert_eq!(joined("repeats = 'skip'", &["Gift,5,29", "Gift,5,34"]).0.len(), 2);
}

#[test]
fn a_filter_heeds_a_number_that_a_spreadsheet_has_respelt() {
    let read = |rule: &str, cells: &[&str]| {
        let lines = cells.iter().enumerate().map(|(id, cell)| format!("{id},\"{cell}\"\n"));
        read("id INT PRIMARY KEY", rule, format!("id,x\n{}", String::from_iter(lines)))
    };
    for (choice, cell) in [
        ("0.00", "0"),
        ("0", "0.00"),
        ("2000", "2,000.00"),
        ("2,000.00", "2000"),
        ("00123456", "123456"),
        ("123456", "00123456"),
        ("+447700900123", "447700900123"),
    ] {
        expect(read(&format!("only.x = '{choice}'"), &[cell, "3"]), &["0"]);
        expect(read(&format!("except.x = '{choice}'"), &[cell, "3"]), &["1"]);
    }
    for (choice, cell) in [("007", "7"), ("25.50", "25.5")] {
        expect(read(&format!("except.x = '{choice}'"), &[cell, "3"]), &["0", "1", "!dropped its zeros"]);
        expect(read(&format!("except.x = ['{choice}', '{cell}']"), &[cell, "3"]), &["1"]);
        expect(read(&format!("except.x = '{choice}'"), &[cell, "03"]), &["0", "1"]);
    }
}

#[test]
fn an_export_that_quotes_every_field_may_have_several_empty_references() {
    let read = |option: &str, header: &str| {
        let mut schema = troth_sql::Schema::new();
        schema.read("CREATE TABLE t (id INT PRIMARY KEY, ref TEXT UNIQUE, memo TEXT);").unwrap();
        let (catalogue, file) = (schema.finish(), format!("{header}\n\"1\",\"\",\"\"\n"));
        let table = catalogue.find("t").unwrap().1;
        let mapping = Mapping::parse(option, table).unwrap();
        let mut rows = Rows::open(file.as_bytes(), table, &mapping, &std::env::temp_dir()).unwrap();
        assert!(rows.advance().unwrap());
        rows.row().unwrap()[1..].to_vec()
    };
    assert_eq!(read("", r#""id","ref","memo""#), [Value::Null, "".into()]);
    assert_eq!(read("", "id,ref,memo"), ["".into(), "".into()]);
    assert_eq!(read("verbatim = true", r#""id","ref","memo""#), ["".into(), "".into()]);
}

#[test]
fn a_typed_date_does_not_hide_a_half_converted_column() {
    let sheet = |cells: &[&str]| {
        let sheet = book(&["n"], |sheet| {
            let format = Format::new().set_num_format("dd/mm/yyyy");
            let dates = Vec::from_iter(cells.iter().map(|cell| ExcelDateTime::parse_from_str(cell).unwrap()));
            let texts = sheet.write_column(1, 0, ["11/13/2026", "11/20/2026", "11/27/2026"])?;
            texts.write_column_with_format(4, 0, &dates, &format)
        });
        read("n DATE PRIMARY KEY", "dates = 'mdy'", sheet).pop().unwrap()
    };
    assert!(sheet(&["2026-02-11", "2026-09-11", "2026-11-28"]).contains("swapped the day and the month"));
    assert_eq!(sheet(&["2026-11-02", "2026-11-09", "2026-11-28"]), "2026-11-28");
}

#[test]
fn a_card_statement_may_name_the_currencies_of_its_purchases() {
    let read = |header: &str, one: &str, other: &str| {
        let file = format!("Value,{header}\n5,{one}\n7,{other}\n");
        read("id INT PRIMARY KEY DEFAULT 1, n NUMERIC(9, 2)", "columns.n = 'Value'", file).pop().unwrap()
    };
    assert_eq!(read("Foreign amount,Currency", "6.10,USD", "8.20,EUR"), "1|7.00");
    assert_eq!(read("Account currency,Merchant currency", "GBP,USD", "GBP,GBP"), "1|7.00");
    assert_eq!(read("Payment currency,Fee currency", "GBP,USD", "GBP,GBP"), "1|7.00");
    assert!(read("Currency,Foreign amount", "USD,6.10", "EUR,8.20").contains("may mix"));
    assert!(read("Target amount,Currency", "6.10,USD", "8.20,EUR").contains("may mix"));
    assert!(read("Merchant currency", "USD", "GBP").contains("may mix"));
}
