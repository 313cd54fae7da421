//! What a file shows about its own values is heeded, wherever they are used.

use super::{expect, expect_values, ods, ods_rows, read, read_with_notes};
use rust_xlsxwriter::{ExcelDateTime, Format, Workbook, Worksheet, XlsxError};

const AMOUNT: &str = "n NUMERIC(9, 2) PRIMARY KEY";

pub(super) fn book(header: &[&str], fill: impl FnOnce(&mut Worksheet) -> Result<&mut Worksheet, XlsxError>) -> Vec<u8> {
    let mut workbook = Workbook::new();
    fill(workbook.add_worksheet().write_row(0, 0, header.iter().copied()).unwrap()).unwrap();
    workbook.save_to_buffer().unwrap()
}

/// A column `n`, whose cells are dates and numbers where the texts are those of SQL.
fn column(cells: &[&str]) -> Vec<u8> {
    book(&["n"], |sheet| {
        (1..).zip(cells).try_fold(sheet, |sheet, (row, &text)| match text.parse::<f64>() {
            Ok(number) => sheet.write(row, 0, number),
            Err(_) if text.starts_with("2026-") => {
                let format = Format::new().set_num_format("dd/mm/yyyy");
                sheet.write_with_format(row, 0, &ExcelDateTime::parse_from_str(text)?, &format)
            }
            Err(_) => sheet.write(row, 0, text),
        })
    })
}

fn last(mut rows: Vec<String>) -> Vec<String> {
    rows.split_off(rows.len() - 1)
}

#[test]
fn a_filter_reads_an_amount_as_its_column_does() {
    let german = "n;x\n1,00;\n1.000;\n";
    expect(read(AMOUNT, "decimal = 'comma'\nexcept.n = 1", german), &["1000.00"]);
    expect(read(AMOUNT, "decimal = 'comma'\nexcept.n = '1.00'", german), &["1000.00"]);
    expect(read(AMOUNT, "decimal = 'comma'\nexcept.n = '1.000'", german), &["1.00"]);
    expect(read(AMOUNT, "only.n = 1000", german), &["!--decimal"]);
    expect(read("n NUMERIC(9, 3) PRIMARY KEY", "except.n = 1", "n;x\n1.000;\n"), &["!--decimal"]);
    let british = "n\n\"2,000.00\"\n(25)\n25 DR\n25\n";
    expect(read(AMOUNT, "only.n = [2000, -25]", british), &["2000.00", "-25.00", "-25.00"]);
    expect(read(AMOUNT, "except.n = 1", "n\n£1.00\n£2.00\n"), &["2.00"]);
    expect(read(AMOUNT, "except.n = '£2,000.00'", column(&["2000", "7"])), &["7.00"]);
    expect(read(AMOUNT, "except.n = '2,000'", column(&["2000", "7"])), &["!without quotes", "7.00"]);
    expect(read(AMOUNT, "except.fee = [0, 7]", "n,fee\n1,0.00\n2,007\n"), &["2.00"]);
}

#[test]
fn a_filter_reads_a_date_as_its_column_does() {
    let (columns, days) = ("n DATE PRIMARY KEY", column(&["2026-03-04", "2026-03-05"]));
    expect(read(columns, "dates = 'dmy'\nexcept.n = '04/03/2026'", &days), &["2026-03-05"]);
    expect(read(columns, "except.n = '04/03/2026'", &days), &["!--dates", "2026-03-05"]);
    expect(read(columns, "dates = 'dmy'\nonly.n = 2026-03-04", "n\n4.3.26\n3.4.26\n"), &["2026-03-04"]);
}

#[test]
fn utf_8_under_another_encoding_is_refused() {
    let read = |file: &[u8]| last(read("n TEXT PRIMARY KEY", "encoding = 'windows-1252'\nskip-column = 'x'", file));
    for text in ["José", "£5", "Иван", "città\nZoë", "李"] {
        expect(read(format!("n\n{}{text}\n", "plain\n".repeat(20_000)).as_bytes()), &["!--encoding utf-8"]);
    }
    expect(read(b"n,x\nJos\xe9,\nn,x\nJos\xc3\xa9,\nn,x\nZo\xeb,\n"), &["!line 4"]);
    for text in ["José", "JOSÉ’S", "Gruß“", "Ã© is é"] {
        expect(read(&encoding_rs::WINDOWS_1252.encode(&format!("n\n{text}\n")).0), &[text]);
    }
}

#[test]
fn a_merged_cell_holds_for_all_its_rows_unless_it_is_an_amount() {
    let columns = "id INT PRIMARY KEY, fund TEXT NOT NULL DEFAULT 'General', n NUMERIC(9, 2)";
    let merged = |column, text| {
        book(&["id", "fund", "n"], |sheet| {
            sheet.write_column(1, 0, [1, 2, 4])?.merge_range(1, column, 2, column, text, &Format::new())
        })
    };
    expect(read(columns, "", merged(1, "Relief")), &["1|Relief|", "2|Relief|", "4|General|"]);
    expect(read(columns, "only.fund = 'Relief'", merged(1, "Relief")), &["1|Relief|", "2|Relief|"]);
    expect(read(columns, "except.fund = ''", merged(1, "Relief")), &["1|Relief|", "!count as empty"]);
    expect(read(columns, "", merged(2, "25")), &["1|General|25.00", "!merged", "4|General|"]);
    let spanned =
        ods_rows(1, &[(1, "Relief"), (1, "1")]).replacen(" office", r#" table:number-rows-spanned="2" office"#, 1);
    let rows = ods_rows(1, &[(1, "fund"), (1, "id")]) + &spanned + &ods_rows(1, &[(1, ""), (1, "2")]);
    expect(read(columns, "", ods(&[rows])), &["1|Relief|", "2|Relief|"]);
}

#[test]
fn a_zone_in_a_heading_or_in_any_column_of_zones_is_heeded() {
    let read = |options: &str, header: &str, cell: &str| {
        let mapping = format!("{options}\nheader-line = 1\ncolumns.at = '#1'");
        read("at TIMESTAMPTZ PRIMARY KEY", &mapping, format!("{header}\n2026-01-31 23:00,{cell}\n"))
    };
    for header in ["Created (PST),x", "Date (America/Los_Angeles),x", "Time (UTC-08:00),x", "at_pst,x", "At,Zeitzone"] {
        expect(last(read("separator = ','", header, "PST")), &["!--time-zone"]);
        expect(read("separator = ','\ntime-zone = 'America/Los_Angeles'", header, "PST"), &["2026-02-01T07:00:00Z"]);
    }
    for (header, cell) in [("Time (UTC+00:00),Tax", "PST"), ("Created (UTC),Zone", "North")] {
        expect(read("separator = ','", header, cell), &["2026-01-31T23:00:00Z"]);
    }
}

#[test]
fn amounts_beside_a_column_of_several_currencies_are_not_stored_as_one() {
    // A number in the primary key is no amount.
    let columns = "id INT PRIMARY KEY DEFAULT 1, n NUMERIC(9, 2), code TEXT";
    let read = |from: &str, more: &str, file: &str| read(columns, &format!("columns.n = '{from}'\n{more}"), file);
    let (mixed, both) = ("Currency,n\nGBP,5\njpy,16\n", &["1|5.00|", "1|16.00|"]);
    expect(last(read("n", "", mixed)), &["!JPY on line 3"]);
    expect(read("n", "only.Currency = 'GBP'", mixed), &["1|5.00|"]);
    expect(read("n", "skip-column = 'Currency'", mixed), both);
    expect(read("n", "columns.code = 'Currency'", mixed), &["1|5.00|GBP", "1|16.00|jpy"]);
    expect(read("n", "", "n,Local amount,Local currency\n5,5,GBP\n16,3000,JPY\n"), both);
    expect(read("Amount", "", "Amount,Currency,Original Amount Currency\n5,GBP,GBP\n16,GBP,JPY\n"), both);
    expect(last(read("n", "", "n,Payment currency,Payout currency\n5,GBP,GBP\n7,JPY,GBP\n")), &["!may mix"]);
    let converted = "Amount,Currency,Converted amount,Converted currency\n5,gbp,5,gbp\n3000,jpy,16,gbp\n";
    expect(read("Converted amount", "", converted), both);
    expect(last(read("Amount", "", converted)), &["!may mix currencies"]);
}

#[test]
fn a_debit_that_only_its_format_marks_is_not_stored_as_a_credit() {
    let shown = |number: i32, format: &str| {
        book(&["n"], |sheet| sheet.write_with_format(1, 0, number, &Format::new().set_num_format(format)))
    };
    expect(read(AMOUNT, "", shown(200, r#"0.00" Dr""#)), &["!shows DR"]);
    expect(read(AMOUNT, "cr = 'positive'", shown(200, r#"0.00" Dr""#)), &["-200.00"]);
    expect(read(AMOUNT, "", shown(500, r#"0.00" Cr""#)), &["500.00"]);
    expect(read(AMOUNT, "", shown(-200, r#"0.00" Cr";0.00" Dr""#)), &["-200.00"]);
    expect(read(AMOUNT, "", shown(200, r"\(0.00\)")), &["!shows it as negative"]);
    expect(read(AMOUNT, "", shown(200, r#"_-* #,##0.00_-;\-* #,##0.00_-;_-* "-"??_-"#)), &["200.00"]);
    let debit = Format::new().set_num_format(r#"0.00" Dr""#);
    let paid_out = book(&["In", "Out"], |sheet| sheet.write_with_format(1, 1, 200, &debit));
    expect(read(AMOUNT, "columns.n = { from = 'In', minus = 'Out' }", &paid_out), &["-200.00"]);
    expect(read(AMOUNT, "columns.n = { from = 'Out', absolute = true }", &paid_out), &["200.00"]);
    let row = ods_rows(1, &[(1, "200.00 Dr")]).replace(r#""string""#, r#""float" office:value="200""#);
    expect(read(AMOUNT, "cr = 'positive'", ods(&[ods_rows(1, &[(1, "n")]) + &row])), &["-200.00"]);
}

#[test]
fn an_accountants_format_does_not_make_a_sound_amount_bad() {
    let brackets = Format::new().set_num_format("[Red][<0](#,##0.00);#,##0.00");
    expect(read(AMOUNT, "", book(&["n"], |sheet| sheet.write_with_format(1, 0, 25, &brackets))), &["25.00"]);
    for zero in [" £-   ", "-   €", "CHF -"] {
        expect(read(AMOUNT, "", format!("n\n{zero}\n")), &["0.00"]);
    }
    let row = |value: i32, shown: &str| {
        ods_rows(1, &[(1, shown)]).replace(r#""string""#, &format!(r#""float" office:value="{value}""#))
    };
    let sheet = |first, second| ods(&[ods_rows(1, &[(1, "n")]) + &row(25, first) + &row(-7, second)]);
    expect(read(AMOUNT, "", sheet("25.00", "7.00 CR")), &["25.00", "-7.00"]);
    expect(read(AMOUNT, "", sheet("25.00 Dr", "7.00 Cr")), &["25.00", "-7.00"]);
    expect(read(AMOUNT, "", sheet("25.00 Dr", "-7.00 Cr")), &["!shows DR", "!shows CR"]);
}

#[test]
fn a_number_of_days_or_seconds_is_not_put_on_another_day() {
    let rows = ods_rows(1, &[(1, "n")]) + &ods_rows(1, &[(1, "44623")]);
    let of_1904 = format!(r#"<table:null-date table:date-value="1904-01-01"/>{rows}"#);
    expect(read("n DATE PRIMARY KEY", "dates = 'serial'", ods(&[of_1904])), &["!from 1900"]);
    expect(read("n DATE PRIMARY KEY", "dates = 'serial'", ods(&[rows])), &["2022-03-03"]);
    expect_values("DATE", "dates = 'serial'", "260304 => !may be a date");
    expect_values("DATE", "time-zone = 'America/Los_Angeles'", "1772582400 => !another day; 1772625600 => 2026-03-04");
    expect_values("TIMESTAMPTZ", "time-zone = 'America/Los_Angeles'", "1772582400 => 2026-03-04T00:00:00Z");
}

#[test]
fn a_column_that_a_spreadsheet_has_half_converted_is_refused() {
    let dates = |cells: &[&str]| last(read("n DATE PRIMARY KEY", "dates = 'dmy'", column(cells)));
    expect(dates(&["2026-04-03", "2026-09-03", "13/03/2026"]), &["!swapped the day and the month on line 2"]);
    expect(dates(&["2026-03-04", "2026-03-09", "13/03/2026"]), &["2026-03-13"]);
    expect(dates(&["2026-04-03", "2026-04-20", "13/03/2026"]), &["2026-03-13"]);
    let amounts = |cells: &[&str]| last(read(AMOUNT, "decimal = 'comma'", column(cells)));
    expect(amounts(&["25,50", "1.25", "2.000,50"]), &["!decimal point on line 3"]);
    expect(amounts(&["25,50", "2"]), &["!decimal point on line 3"]);
    expect(amounts(&["25.5", "1.25", "7,50"]), &["7.50"]);
}

#[test]
fn two_bare_quotes_do_not_swallow_a_line() {
    let read = |lines: &str| read("id INT PRIMARY KEY, memo TEXT, n INT", "", format!("id,memo,n\n{lines}\n"));
    expect(read("1,\",600\n2,\",7"), &["!ditto marks"]);
    expect(read("1,\"Big gift,600\r\n2,Fee,1\r\n3,Pipe 5\",7"), &["!ends on line 4"]);
    expect(read("1,\"Invoices, 1041\n1042, 1043\",7"), &["1|Invoices, 1041\n1042, 1043|7"]);
    expect(read("1,\"1 High St, Flat 2\nLondon, UK\",7"), &["1|1 High St, Flat 2\nLondon, UK|7"]);
}

#[test]
fn a_row_of_quoted_blanks_is_stored_or_named() {
    let columns = "code TEXT PRIMARY KEY, note TEXT";
    expect(read(columns, "", "code,note\n\"\",\n\" \",\"\"\n,\na,x\n"), &["|", " |", "a|x"]);
    let (rows, notes) = read_with_notes(columns, "", "\"code\",\"note\"\n\"\",\"\"\n");
    assert!(rows.is_empty() && notes.concat().contains("line 2"), "{rows:?} {notes:?}");
    expect(read("id INT PRIMARY KEY, note TEXT", "", "id,note\n\"\",\"\"\n"), &[]);
}

#[test]
fn lines_below_a_header_in_another_order_are_not_read_by_the_first() {
    let file = "Day,In,Out\nMon,5,\nDay,Out,In\nTue,7,\n";
    expect(read(AMOUNT, "columns.n = { from = 'In', minus = 'Out' }", file), &["5.00", "!in other places"]);
}

#[test]
fn a_column_of_currencies_that_is_not_about_the_stored_number_is_ignored() {
    let read = |from: &str, file: &str| {
        last(read("id INT PRIMARY KEY DEFAULT 1, n NUMERIC(9, 2)", &format!("columns.n = '{from}'"), file))
    };
    let file = |from: &str, others: &str| format!("{from},{others}\n5,5,GBP\n16,20,EUR\n");
    for (from, others) in [
        ("Billing amount", "Transaction amount,Transaction currency"),
        ("Amount", "Transaction amount,Transaction currency"),
        ("Converted amount", "Amount,Currency"),
        ("AmountGBP", "Amount,Currency"),
        ("Quantity", "Price,Currency"),
        ("Height", "x,Preferred currency"),
    ] {
        expect(read(from, &file(from, others)), &["1|16.00"]);
    }
    for (from, others) in [("Net amount", "Amount,Currency"), ("Billing amount", "x,Currency")] {
        expect(read(from, &file(from, others)), &["!may mix"]);
    }
    expect(read("n", "n,Currency\n£5,GBP\n£16,EUR\n"), &["1|16.00"]);
    expect(read("n", "n,Currency\n$5,USD\n$16,CAD\n"), &["!may mix"]);
}

#[test]
fn a_zone_is_asked_for_whatever_the_header_says() {
    let read = |header: &str, cell: &str| {
        let mapping = "separator = ','\nheader-line = 1\ncolumns.at = '#1'";
        read("at TIMESTAMPTZ PRIMARY KEY", mapping, format!("{header}\n2026-01-31 23:00,{cell}\n"))
    };
    for header in ["created_at_est,x", "CreatedPST,x", "Date (New York),x", "At,UTC offset", "DATE ET HEURE,x"] {
        expect(last(read(header, "-8")), &["!--time-zone"]);
    }
}

#[test]
fn a_typed_date_among_monthly_cells_is_read() {
    let cells = column(&["2026-01-01", "2026-02-01", "2026-03-01", "2026-04-01", "2026-05-01", "15/04/2026"]);
    expect(last(read("n DATE PRIMARY KEY", "dates = 'dmy'", cells)), &["2026-04-15"]);
}

#[test]
fn whole_amounts_do_not_hide_a_half_converted_one() {
    let cells = column(&["10", "20", "50", "100", "25,50", "7,25", "1.25"]);
    expect(last(read(AMOUNT, "decimal = 'comma'", cells)), &["!decimal point on line 8"]);
}

#[test]
fn a_merged_cell_hides_no_total_or_continuation_and_repeats_no_key() {
    let sheet = |last: &str, amounts: &[i32]| {
        book(&["fund", "memo", "n"], |sheet| {
            sheet.write_column(1, 1, ["Ana", "Bo", last])?.write_column(1, 2, amounts.iter().copied())?;
            sheet.merge_range(1, 0, 3, 0, "Roof", &Format::new())
        })
    };
    let columns = "id INT PRIMARY KEY DEFAULT 1, fund TEXT, memo TEXT, n INT";
    let gifts = &["1|Roof|Ana|10", "1|Roof|Bo|20"];
    expect(read(columns, "totals = 'skip'", sheet("Total", &[10, 20, 30])), gifts);
    expect(read(columns, "except.fund = ''", sheet("More", &[10])), &gifts[..1]);
    let unique = columns.replace("fund TEXT", "fund TEXT UNIQUE");
    expect(read(&unique, "", sheet("Cy", &[10, 20, 7])), &["1|Roof|Ana|10", "1||Bo|20", "1||Cy|7"]);
}

#[test]
fn ditto_marks_are_noticed_beside_a_stray_comma() {
    let columns = "id INT PRIMARY KEY, memo TEXT, n INT, note TEXT";
    let read = |lines: &str| read(columns, "", format!("id,memo,n,note\n{lines}\n"));
    for lines in [
        "1,\",600,cash, counted\n2,\",7,",
        "1,\",600,cash, counted, banked\n2,\",7,x",
        "1,\",600\n2,\",7,x",
        "1,Gift,600,\"\n2,Fee, late,7,\"",
    ] {
        expect(read(lines), &["!ditto marks"]);
    }
    expect(read("1,\", London\nUK, \",7,"), &["1|, London\nUK, |7|"]);
    expect(read("1,Gift,7,\"\n12,\""), &["1|Gift|7|\n12,"]);
}

/// SheetJS wrote these workbooks, and LibreOffice saved the first again.
#[test]
fn the_formats_of_xls_and_xlsb_cells_count_too() {
    let books: [&[u8]; 3] =
        [include_bytes!("formats.xls"), include_bytes!("formats-95.xls"), include_bytes!("formats.xlsb")];
    for book in books {
        let read = |options: &str| read(AMOUNT, &format!("{options}\ncolumns.n = 'n'"), book);
        expect(read("sheet = 'Plain'"), &["25.00", "-3.50"]);
        expect(read("sheet = 'Marks'"), &["500.00", "!shows DR", "!shows DR", "!shows it as negative"]);
        expect(read("sheet = 'Marks'\ncr = 'positive'"), &["500.00", "-200.00", "-0.07", "!shows it as negative"]);
        let mixed = read("sheet = 'Currencies'").concat();
        assert!(mixed.contains("is shown in") && mixed.contains("KES"), "{mixed}");
    }
}
