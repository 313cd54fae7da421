//! A workbook's cell gives the value that a spreadsheet shows, or makes its line bad.

use super::{expect, ods, ods_rows, read};
use rust_xlsxwriter::{Format, Formula, Workbook};
use std::io::{Cursor, Read, Write};

const COLUMNS: &str = "id INT PRIMARY KEY, amount NUMERIC(12, 2), memo TEXT";

#[test]
fn the_zero_that_stands_for_an_uncomputed_formula_is_not_stored() {
    let mut workbook = Workbook::new();
    let sheet = workbook.add_worksheet();
    sheet.write_row(0, 0, ["id", "amount", "memo"]).unwrap().write_column(1, 0, [1, 2, 3, 4]).unwrap();
    sheet.write(1, 1, Formula::new("=120-1.5")).unwrap().write(2, 2, Formula::new("=\"Gift \"&A3")).unwrap();
    sheet.write_with_format(3, 2, Formula::new("=NOW()"), &Format::new().set_num_format("hh:mm")).unwrap();
    sheet.write(4, 1, 0).unwrap();
    let bytes = workbook.save_to_buffer().unwrap();
    expect(read(COLUMNS, "", &bytes), &["!never computed", "!never computed", "!never computed", "4|0.00|"]);

    // A spreadsheet that has computed the formulas does not ask for that again, and then a 0 is a result.
    expect(read(COLUMNS, "", without_request_to_compute(bytes)), &["1|0.00|", "2||0", "3||00:00:00", "4|0.00|"]);
}

fn without_request_to_compute(bytes: Vec<u8>) -> Vec<u8> {
    let (mut archive, mut saved) =
        (zip::ZipArchive::new(Cursor::new(bytes)).unwrap(), zip::ZipWriter::new(Cursor::new(Vec::new())));
    for part in 0..archive.len() {
        let (mut part, mut xml) = (archive.by_index(part).unwrap(), String::new());
        part.read_to_string(&mut xml).unwrap();
        saved.start_file(part.name().unwrap(), zip::write::SimpleFileOptions::default()).unwrap();
        saved.write_all(xml.replace(r#" fullCalcOnLoad="1""#, "").as_bytes()).unwrap();
    }
    saved.finish().unwrap().into_inner()
}

#[test]
fn an_uncomputed_formula_with_no_mark_is_noticed_by_the_balance() {
    let mut workbook = Workbook::new();
    let sheet = workbook.add_worksheet().write_row(0, 0, ["id", "amount", "Balance"]).unwrap();
    sheet.write_row(1, 0, [1, 5, 5]).unwrap().write_row(2, 0, [2.0, 0.0, 123.5]).unwrap();
    sheet.write(2, 1, Formula::new("=120-1.5")).unwrap();
    let rows = read(COLUMNS, "balance = 'Balance'", without_request_to_compute(workbook.save_to_buffer().unwrap()));
    expect(rows, &["1|5.00|", "2|0.00|", "!line 3: the balance"]);
}

#[test]
fn the_noise_in_a_computed_amount_is_dropped_and_nothing_else_is() {
    let mut workbook = Workbook::new();
    let sheet = workbook.add_worksheet();
    sheet.write_row(0, 0, ["id", "amount"]).unwrap().write_column(1, 0, 1..=6).unwrap();
    sheet.write_column(1, 1, [70.0 - 68.82, 499_998.82 - 5e5, 0.1 + 0.2 - 0.3, 1.0 / 3.0, 1.185, 1e-9]).unwrap();
    let rows = ["1|1.18|", "2|-1.18|", "3|0.00|", "!round it", "!round it", "!round it"];
    expect(read(COLUMNS, "", workbook.save_to_buffer().unwrap()), &rows);
}

#[test]
fn a_text_box_is_no_part_of_the_ods_cell_that_anchors_it() {
    let shape = "<draw:g><draw:g/><draw:custom-shape><text:p>Ask Bea</text:p></draw:custom-shape></draw:g>";
    let row = ods_rows(1, &[(1, "Gift &amp; aid")]).replace("</text:p>", &format!("</text:p>{shape}"));
    expect(read("v TEXT PRIMARY KEY", "", ods(&[ods_rows(1, &[(1, "v")]) + &row])), &["Gift & aid"]);
}

#[test]
fn an_ods_cell_can_hold_a_time_of_day() {
    let clock = r#"<table:table-cell office:value-type="time" office:time-value="PT10H15M07S"/></table:table-row>"#;
    let rows = ods_rows(1, &[(1, "day"), (1, "time")])
        + &ods_rows(1, &[(1, "2026-03-04")]).replace("</table:table-row>", clock);
    expect(
        read("v TIMESTAMPTZ PRIMARY KEY", "time-zone = 'UTC'\ncolumns.v = ['day', 'time']", ods(&[rows])),
        &["2026-03-04T10:15:07Z"],
    );
}

/// The Python library xlwt wrote this workbook. Its sheet `formulas` has the amount `=120-1.5`. Its sheet `emoji` has six
/// memos of 1,000 emoji each, so that the boundaries of its records fall within some.
const XLS: &[u8] = include_bytes!("by-xlwt.xls");

#[test]
fn an_xls_formula_that_was_never_computed_is_not_an_empty_cell() {
    expect(read(COLUMNS, "sheet = 'formulas'", XLS), &["!never computed", "2|5.00|"]);
}

#[test]
fn an_xls_text_is_read_whole_or_refused() {
    let rows = read(COLUMNS, "sheet = 'emoji'", XLS);
    assert_eq!(rows.len(), 6);
    for row in rows {
        assert!(row.ends_with(&"🙏".repeat(1000)) || row.contains("only from xlsx"), "{row}");
    }
}

/// xlwt wrote this too, with the amounts `=120-1.5`, `=2+3` and `=SUM(B2:B3)`, and beside the second the memo
/// `=IF(B3>9;"big";"")`. The result 5 was then written into the record of the second.
#[test]
fn an_xls_formula_that_was_never_computed_is_noticed_among_computed_ones() {
    let rows = read(COLUMNS, "", include_bytes!("partly-computed.xls"));
    expect(rows, &["!never computed", "2|5.00|", "!never computed"]);
}

/// It has a header, and one cell in the last row and column of its sheet.
#[test]
fn a_small_xls_file_is_not_expanded_to_millions_of_cells() {
    expect(read(COLUMNS, "", include_bytes!("far-away.xls")), &["!over 2 million cells"]);
}

#[test]
fn a_currency_that_only_the_format_of_a_cell_shows_is_heeded() {
    let book = |formats: &[&str], memo: &str| {
        let mut workbook = Workbook::new();
        let sheet = workbook.add_worksheet().write_row(0, 0, ["amount", "memo"]).unwrap();
        for (row, format) in (1..).zip(formats) {
            sheet.write_with_format(row, 0, 25, &Format::new().set_num_format(*format)).unwrap();
            sheet.write(row, 1, memo).unwrap();
        }
        workbook.save_to_buffer().unwrap()
    };
    let last =
        |mapping, book: Vec<u8>| read("amount NUMERIC(9, 2) PRIMARY KEY, memo TEXT", mapping, book).pop().unwrap();
    let (pounds, plain) = (r##""£"#,##0.00;[Red]\-"£"#,##0.00"##, r"[$-809]#,##0.00\ _€");
    for foreign in [r"[$KES]\ #,##0.00", r#"0.00" KES""#] {
        assert!(last("", book(&[pounds, foreign], "")).contains("line 3 in KES"));
        assert!(last("", book(&[plain, plain, foreign], "")).contains("--currency 'KES'"));
        assert!(last("currency = '£'", book(&[foreign], "")).contains("shown in KES"));
        assert_eq!(last("", book(&[pounds, foreign], "KES")), "25.00|KES");
    }
    assert_eq!(last("", book(&[plain, pounds, "[$£-809]0", "[$GBP] 0"], "")), "25.00|");
    expect(read("amount BIGINT PRIMARY KEY, memo TEXT", "", book(&[pounds], "")), &["!multiply = 100"]);

    let row = |currency| {
        let cell = format!(r#"office:value-type="currency" office:currency="{currency}" office:value="25""#);
        format!("<table:table-row><table:table-cell {cell}/></table:table-row>")
    };
    assert!(last("", ods(&[ods_rows(1, &[(1, "amount")]) + &row("GBP") + &row("KES")])).contains("line 3 in KES"));
}
