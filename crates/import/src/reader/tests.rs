mod balances;
mod cashbooks;
mod cells;
mod lines;
mod resaved;
mod signs;
mod values;

use super::*;
use rust_xlsxwriter::{ExcelDateTime, Format, Formula, Workbook};
use troth_model::Datum;

const GIFTS: &str = "id INT PRIMARY KEY, kind kind, amount NUMERIC(12, 2), paid_on DATE NOT NULL, memo TEXT";
const CLEAN: &str = "id,kind,amount,paid_on,memo\n1,gift,25.50,2026-03-04,März\n2,fee,3,2026-03-05,\" a\nb \"\n";
const CLEAN_ROWS: [&str; 2] = ["1|gift|25.50|2026-03-04|März", "2|fee|3.00|2026-03-05| a\nb "];

/// Each row with `|` between its values. A bad line, or an error that ends the reading, is its message after `!`.
fn read(columns: &str, mapping: &str, file: impl AsRef<[u8]>) -> Vec<String> {
    read_with_notes(columns, mapping, file).0
}

fn read_with_notes(columns: &str, mapping: &str, file: impl AsRef<[u8]>) -> (Vec<String>, Vec<String>) {
    let mut schema = troth_sql::Schema::new();
    schema.read(&format!("CREATE TYPE kind AS ENUM ('gift', 'fee'); CREATE TABLE t ({columns});")).unwrap();
    let catalogue = schema.finish();
    let table = catalogue.find("t").unwrap().1;
    let show = |row: &[Value]| {
        let data = table.declared().iter().zip(row).map(|(column, value)| Datum::new(&column.kind, value.cell()));
        Vec::from_iter(data.map(|datum| datum.to_string())).join("|")
    };
    let (mut all, mut notes) = (Vec::new(), Vec::new());
    let ended = Mapping::parse(mapping, table).and_then(|mapping| {
        let mut rows = Rows::open(file.as_ref(), table, &mapping, &std::env::temp_dir())?;
        while rows.advance()? {
            all.push(rows.row().map_or_else(|why| format!("!{why:#}"), show));
        }
        notes = rows.notes();
        rows.check_columns().map(drop)
    });
    all.extend(ended.err().map(|why| format!("!{why:#}")));
    (all, notes)
}

/// An expected text that starts with `!` need only be part of a message.
#[track_caller]
fn expect(found: Vec<String>, expected: &[&str]) {
    let agrees = |(found, expected): (&String, &&str)| match expected.strip_prefix('!') {
        Some(words) => found.starts_with('!') && found.contains(words),
        None => found == expected,
    };
    assert!(found.len() == expected.len() && found.iter().zip(expected).all(agrees), "{found:#?} for {expected:#?}");
}

/// Each case is a field and what it becomes, with ` => ` between them and `;` after.
#[track_caller]
fn expect_values(kind: &str, mapping: &str, cases: &str) {
    for (field, expected) in cases.split(';').map(|case| case.trim().split_once(" => ").unwrap()) {
        expect(read(&format!("v {kind} PRIMARY KEY"), mapping, format!("v\n\"{field}\"\n")), &[expected]);
    }
}

#[test]
fn the_ways_to_save_a_file_give_the_rows_of_the_clean_one() {
    let (header, body) = CLEAN.split_once('\n').unwrap();
    let trailing = body.replace("z\n", "z,\n").replace("\"\n", "\",\n");
    let layouts = [
        CLEAN.into(),
        format!("\u{feff}{CLEAN}"),
        format!("sep=,\n{CLEAN}"),
        format!("The \"spring\" appeal\nPeriod,March\n,,,,\n\n{CLEAN},,,,\n  \n"),
        format!("ID,Kind,AMOUNT,Paid on,Memo\n{}", body.replace("gift", "GIFT")),
        CLEAN.replace(',', " , ").replace("März", "\u{a0}März\u{a0}").replace("\"\n", "\" \n"),
        format!("{header},\n{trailing}"),
        format!("{header}\n{trailing}"),
        format!("{header},\n{body}"),
        CLEAN.replace("\n2,", &format!("\n\u{feff}{header}\n2,")),
    ];
    for layout in layouts {
        for separator in [",", ";", "\t", "|"] {
            let text = layout.replace(',', separator);
            expect(read(GIFTS, "", &text), &CLEAN_ROWS);
            let marked = format!("\u{feff}{}", text.trim_start_matches('\u{feff}'));
            for order in [u16::to_le_bytes, u16::to_be_bytes] {
                expect(read(GIFTS, "", Vec::from_iter(marked.encode_utf16().flat_map(order))), &CLEAN_ROWS);
            }
        }
    }
}

#[test]
fn an_encoding_is_marked_or_stated_and_never_guessed() {
    let western = encoding_rs::WINDOWS_1252.encode(CLEAN).0;
    expect(read(GIFTS, "", &western), &["!--encoding windows-1252", CLEAN_ROWS[1]]);
    expect(read(GIFTS, "encoding = 'latin1'", &western), &CLEAN_ROWS);
    expect(read(GIFTS, "encoding = 'latin1'", format!("\u{feff}{CLEAN}")), &CLEAN_ROWS);
    let unmarked = Vec::from_iter(CLEAN.encode_utf16().flat_map(u16::to_le_bytes));
    expect(read(GIFTS, "", &unmarked), &["!--encoding utf-16le"]);
    expect(read(GIFTS, "encoding = 'utf-16le'", &unmarked), &CLEAN_ROWS);
    expect(read(GIFTS, "encoding = 'utf-16le'", &unmarked[..111]), &["!mean nothing"]);
}

#[test]
fn nothing_that_may_belong_in_the_table_is_dropped_unasked() {
    let columns = "id INT PRIMARY KEY, a TEXT, b TEXT";
    expect(read(columns, "", "1,x,y\nid,a,b\n2,x,y\n"), &["!--header-line 2"]);
    expect(read(columns, "header-line = 2", "1,x,y\nid,a,b\n2,x,y\n"), &["2|x|y"]);
    expect(read(columns, "", "id,a,b\n1,Hello, world,\n2,x,\n"), &["!4 fields", "2|x|"]);
    expect(read(columns, "", "id,a,\n1,x,y\n"), &["!field 3 has no name"]);
    expect(read(columns, "skip-column = ''", ",id,a\n0,1,x\n"), &["1|x|"]);
    expect(read(columns, "", "id,a,Notes\n1,x,y\n"), &["!--skip-column \"Notes\""]);
    expect(read("id INT PRIMARY KEY, n INT", "", "id,Notes\n1,seen\n"), &["1|"]);
    expect(read("id INT PRIMARY KEY, n INT", "", "id,Number\n1,£5\n"), &["!no column \"Number\""]);
    expect(read(columns, "skip-column = ['notes']", "id,a,Notes\n1,x,y\n"), &["1|x|"]);
    expect(read(columns, "columns.id = 'No'", "No,a\n1,x\n"), &["!does not mention"]);
    expect(read(columns, "verbatim = true", "id,a,b\n1, x ,\n,,\n"), &["1| x |", "!empty"]);
}

#[test]
fn the_first_row_of_a_file_with_no_header_is_not_taken_for_one() {
    let columns = "id INT PRIMARY KEY, memo TEXT";
    let mapping = "columns = { id = '#2', memo = '#1' }";
    expect(read(columns, mapping, "Gift,1,x\nFee,2,y\n"), &["!--header-line, with 0"]);
    expect(read(columns, &format!("header-line = 0\n{mapping}"), "Gift,1,x\nFee,2,y\n"), &["1|Gift", "2|Fee"]);
}

#[test]
fn a_row_of_totals_is_named_and_can_be_skipped() {
    for totals in ["Total,,28.50,,", ",,28.50,,", ",,28.50,2026-03-31,Closing balance:", "Summe,\"28,50 EUR\""] {
        let file = format!("{CLEAN}{totals}\n");
        expect(read(GIFTS, "", &file), &[CLEAN_ROWS[0], CLEAN_ROWS[1], "!--totals skip"]);
        expect(read(GIFTS, "totals = 'skip'", &file), &CLEAN_ROWS);
    }
    let file = "id,amount,paid_on,memo\n1,5,2026-03-04,Total\n2,5,2026-03-04,\n,7,,\n";
    expect(read(GIFTS, "totals = 'skip'", file), &["1||5.00|2026-03-04|Total", "2||5.00|2026-03-04|", "!empty"]);
    let columns = "name TEXT PRIMARY KEY, n INT";
    expect(read(columns, "", "name,n\nAna,5\nTotal,5\n"), &["Ana|5", "!--totals keep"]);
    expect(read(columns, "totals = 'keep'", "name,n\nAna,5\nTotal,5\n"), &["Ana|5", "Total|5"]);
}

#[test]
fn rows_with_empty_fields_are_not_taken_for_a_title() {
    let columns = "id INT PRIMARY KEY, n INT, memo TEXT";
    for file in ["id,n\n1,5\nid,n,memo\n2,6,x\n", "1,5,\n2,6,\nid,n,memo\n", "Ana,1,\nBo,2,\nmemo,id,n\nZoe,3,7\n"] {
        expect(read(columns, "", file), &["!--header-line 3"]);
    }
    expect(read(columns, "", "Account,12345678\n2026\nid,n,memo\n1,5,x\n"), &["1|5|x"]);
}

#[test]
fn a_payment_to_a_firm_named_total_is_not_skipped_and_an_undated_sum_is_not_stored() {
    let columns = "id BIGINT PRIMARY KEY DEFAULT 0, day DATE, memo TEXT, n INT";
    let file = |last: &str| format!("day,memo,n\n2026-03-04,Gift,5\n2026-03-04,Gift,6\n{last}\n");
    let gifts = ["0|2026-03-04|Gift|5", "0|2026-03-04|Gift|6"];
    for payment in ["2026-03-05,TOTAL ENERGIES 4471,-60", "2026-03-05,Total,-6"] {
        expect(read(columns, "totals = 'skip'", file(payment)), &[gifts[0], gifts[1], "!may be data"]);
    }
    for totals in ["2026-03-31,Total,11", ",Total for March,11", ",合計,11", ",,11"] {
        expect(read(columns, "", file(totals)), &[gifts[0], gifts[1], "!--totals skip"]);
        expect(read(columns, "totals = 'skip'", file(totals)), &gifts);
    }
    expect(read(columns, "", file(",Gift,12")), &[gifts[0], gifts[1], "0||Gift|12"]);
}

#[test]
fn a_number_is_read_only_if_it_has_one_meaning() {
    let money = "NUMERIC(12, 2)";
    let cases = "1,250.00 => 1250.00; -1.250,5 => -1250.50; 25,00 € => 25.00; (£25) => -25.00; $-1 => -1.00; \
                 25.00- => -25.00; 25 DR => -25.00; 25.00CR => 25.00; −3 => -3.00; CHF 1'250.10 => 1250.10; 25 IDR => 25.00; \
                 1\u{202f}250,00 => 1250.00; 1,25,000 => 125000.00; 1.250.000 => 1250000.00; 0.250 => 0.25; 1e3 => 1000.00; \
                 1.250 => !--decimal; 1,250 => !--decimal; 0.125 => !round it; 1,2,3 => !not a; 12,50.00 => !not a; \
                 04.03.2026 => !not a; --5 => !not a; (5 => !not a; -5 DR => !not a; 5% => !not a; 1.5k => !not a; \
                 MAR-25 => !not a; 25 MIO => !not a";
    expect_values(money, "", cases);
    expect_values(money, "decimal = 'comma'", "1.250 => 1250.00; 1,250 => 1.25; 12.50 => !--decimal states");
    expect_values(money, "decimal = '.'", "1.250 => 1.25; 1,250 => 1250.00; 12,50 => !--decimal states");
    expect_values("NUMERIC(9, 3)", "", "1.250 => 1.250; 1,250 => !--decimal; 2,5 => !--decimal");
}

#[test]
fn money_goes_in_a_column_of_whole_numbers_only_with_its_unit() {
    let cases = "7.0 => 7; 1 250 => 1250; 7E+00 => 7; 25.00 => !multiply; 12.5 => !multiply; £25 => !multiply; \
                 1.000 => !--decimal; 1.23457E+11 => !rounded; 9223372036854775808 => !64 bits";
    expect_values("BIGINT", "", cases);
    let cases = "50 => 5000; 12.5 => 1250; £0.29 => 29; 0.125 => !round it; 92233720368547759 => !64 bits";
    expect_values("BIGINT", "columns.v = { from = 'v', multiply = 100 }", cases);
    expect(read("v NUMERIC(9, 2) PRIMARY KEY", "", "v\n£1\n£2\n$3\n"), &["1.00", "2.00", "!another currency"]);
}

#[test]
fn a_date_is_read_only_if_its_order_is_known() {
    let cases = "2026/3/4 => 2026-03-04; 4 Mar 2026 => 2026-03-04; Wed, March 4th, 2026 => 2026-03-04; \
                 04MAR2026 => 2026-03-04; 1 August 2026 => 2026-08-01; 03/04/2026 => !--dates dmy; 25/04/2026 => !--dates dmy; \
                 4-Mar-26 => !--dates; 46085 => !--dates serial; 20260304 => !--dates; 4 Mai 2026 => !English; \
                 March 10-12 => !--dates mdy; Mar 4 1230 => !time of day; 4 Mar 2026 9:00-11:00 => !span of time";
    expect_values("DATE", "", cases);
    let cases = "03/04/2026 => 2026-04-03; 3.4.26 => 2026-04-03; 4-Mar-99 => 1999-03-04; 04032026 => 2026-03-04; \
                 2026-03-04 => 2026-03-04; 31/02/2026 => !--dates right; 20120304 => !order; 4032026 => !may be a date";
    expect_values("DATE", "dates = 'dmy'", cases);
    expect(read("v DATE PRIMARY KEY", "dates = 'dmy'", "v\n03/25/2026\n"), &["!--dates right", "!--dates mdy"]);
    expect_values("DATE", "dates = 'mdy'", "03/04/2026 => 2026-03-04; 4-Mar-26 => 2026-03-04");
    expect_values("DATE", "dates = 'ymd'", "20260304 => 2026-03-04; 26/03/04 => 2026-03-04; 04/03/2026 => !exist");
    expect_values("TIMESTAMPTZ", "dates = 'serial'", "46085,3854166667 => 2026-03-04T09:15:00Z");
}

#[test]
fn no_multiple_passes_for_a_currency_and_no_dash_for_cents_passes_for_a_sign() {
    let cases = "5 K€ => !is not a; 1,5 M€ => !is not a; MM$ 5 => !is not a; 50¢ => !is not a; US$5 => 5.00; R$ 5,50 => 5.50; \
        CHF 12.- => !no cents; 12,- => !is not a; KES.500 => !currency's code; $.50 => 0.50; 1.23457E+11 => !rounded; \
        12.00- => -12.00; 12- => -12.00";
    expect_values("NUMERIC(9, 2)", "", cases);
}

#[test]
fn a_time_without_an_offset_is_in_the_stated_zone() {
    let cases = "2026-07-01 12:30 AM => 2026-06-30T23:30:00Z; 1 Jan 2026, 1:02:03.5 pm => 2026-01-01T13:02:03.5Z; \
                 2026-07-01T12:00:00Z => 2026-07-01T12:00:00Z; 2026/07/01 12:00 -0500 => 2026-07-01T17:00:00Z; \
                 2026-03-29 01:30 => 2026-03-29T01:30:00Z; 1782907200 => 2026-07-01T12:00:00Z; 2026-07-01 12:00 BST => !not a";
    expect_values("TIMESTAMPTZ", "time-zone = 'Europe/London'", cases);
    expect_values("DATE", "time-zone = 'Asia/Tokyo'", "2026-07-01 00:30 => 2026-07-01");
}

#[test]
fn a_mapping_joins_translates_and_filters() {
    let mapping = "only.Status = 'paid'\nexcept.No = 'End of report'\nrequire.Currency = 'GBP'
        [columns]
        id = 'No'
        kind = { from = 'Type', translate = { CREDIT = 'gift', DEBIT = 'fee' }, default = 'gift' }
        amount = { from = 'In', minus = 'Out' }
        paid_on = { value = 2026-03-04 }
        memo = ['#5', '#6']";
    let file = "No,Type,In,Out,Text,Text,Status,Currency\n1,credit,5,,a,b,Paid,gbp\n2,DEBIT,,2,,b,Paid,GBP\n\
                3,,1,,,,Failed,USD\n4,,1,,,,Paid,USD\n5,SWAP,1,,,,Paid,GBP\n6,,,-2,,,Paid,GBP\n7,,,,,,Paid,GBP\nEnd of report\n";
    let gift = "1|gift|5.00|2026-03-04|a b";
    let fee = "2|fee|-2.00|2026-03-04|b";
    expect(
        read(GIFTS, mapping, file),
        &[gift, fee, "!requires GBP", "!translate", "!both signs", "7|gift||2026-03-04|"],
    );
}

#[test]
fn a_faulty_mapping_is_refused_with_its_fault() {
    for (mapping, words) in [
        ("date = 'dmy'", "!\"date\" is unknown"),
        ("dates = 'dd/mm'", "!dmy"),
        ("time-zone = 'Mars'", "!name of a zone"),
        ("columns.colour = 'x'", "!no column \"colour\""),
        ("columns.id = 7", "!value = 7"),
        ("columns.id = 'Number'", "!the file has only: id, kind"),
        ("columns.id = { form = 'id' }", "!form"),
        ("columns.id = { value = 'x' }", "!column id"),
        ("columns.id = { value = 1, from = 'id' }", "!does not go with"),
        ("columns.id = { from = 'id', multiply = 0 }", "!nonzero"),
        ("columns.memo = { from = 'id', multiply = 2 }", "!does not go with"),
    ] {
        expect(read(GIFTS, mapping, CLEAN), &[words]);
    }
    let made = "columns = { id = { make-id = '' }, n = { from = 'n', multiply = 1 } }";
    expect(read("id INT PRIMARY KEY, n INT", made, "n\n1\n"), &["!collide"]);
    expect(read("id BIGINT, n INT PRIMARY KEY", made, "n\n1\n"), &["!UNIQUE"]);
}

/// Tables hold made ids, so these must never change.
#[test]
fn made_ids_depend_on_the_values_and_on_earlier_equal_lines_alone() {
    let mapping = "columns = { id = { make-id = 'bank' }, owner = { value = 7 }, amount = 'a' }";
    let rows = |kind, file| {
        read(
            &format!("id {kind} PRIMARY KEY, owner INT NOT NULL, amount NUMERIC(9, 2), OWNED BY (owner)"),
            mapping,
            file,
        )
    };
    let ids = ["7759753559812624807|7|5.00", "2592869682109292607|7|5.00", "4724672865445501107|7|6.00"];
    assert_eq!(rows("BIGINT", "a\n5\n5\n6\n"), ids);
    assert_eq!(rows("BIGINT", "b;a\nx;£6,0\ny;£5\nz;£5.00\n"), [ids[2], ids[0], ids[1]]);
    assert_eq!(
        [rows("UUID", "a\n5\n"), rows("TEXT", "a\n5\n")],
        [["343e5fc2-2548-4dda-ae08-c1b50d3732f0|7|5.00"], ["343e5fc22548adda6e08c1b50d3732f0|7|5.00"]]
    );
}

fn workbook() -> Workbook {
    let mut workbook = Workbook::new();
    let american = Format::new().set_num_format("mm/dd/yy");
    let sheet = workbook.add_worksheet().set_name("Gifts").unwrap();
    sheet.write(0, 1, "Spring appeal").unwrap();
    sheet.write_row(2, 1, ["id", "kind", "amount", "paid on", "memo"]).unwrap();
    for (row, amount) in [(3, 0.1 + 0.2), (5, 1.25), (6, 1e17), (7, 0.0), (8, 0.0)] {
        sheet.write(row, 1, row).unwrap().write(row, 3, amount).unwrap();
        sheet.write_with_format(row, 4, ExcelDateTime::from_ymd(2026, 3, 4).unwrap(), &american).unwrap();
    }
    sheet.write(7, 3, Formula::new("=1/0").set_result("#DIV/0!")).unwrap();
    sheet.write(8, 3, Formula::new("=1+1").set_result("2")).unwrap().write(8, 5, " x ").unwrap();
    workbook.add_worksheet();
    workbook
}

#[test]
fn a_sheet_is_read_by_its_values() {
    let rows = ["3||0.30|2026-03-04|", "5||1.25|2026-03-04|", "!15 digits", "!#DIV/0!", "8||2.00|2026-03-04|x"];
    let mut workbook = workbook();
    expect(read(GIFTS, "decimal = 'comma'\ndates = 'dmy'", workbook.save_to_buffer().unwrap()), &rows);
    workbook.add_worksheet().set_name("Notes").unwrap().write(0, 0, "x").unwrap();
    let bytes = workbook.save_to_buffer().unwrap();
    expect(read(GIFTS, "", &bytes), &["!--sheet with one of: Gifts, Notes"]);
    expect(read(GIFTS, "sheet = 'gifts'", &bytes), &rows);
}

#[test]
fn a_damaged_workbook_never_gives_other_rows() {
    let sound = workbook().save_to_buffer().unwrap();
    let rows = read(GIFTS, "", &sound);
    for place in 0..sound.len() {
        let mut damaged = sound.clone();
        damaged[place] ^= 1 << (place % 8);
        let found = read(GIFTS, "", damaged);
        let is_refused = !found.is_empty() && found.iter().all(|line| line.starts_with('!'));
        assert!(found == rows || is_refused, "byte {place}: {found:#?}");
    }
}

/// Each sheet is given as the XML of its rows.
fn ods(sheets: &[String]) -> Vec<u8> {
    let sheet = |(n, rows)| format!(r#"<table:table table:name="s{n}">{rows}</table:table>"#);
    let mut archive = zip::ZipWriter::new(std::io::Cursor::new(Vec::new()));
    for (name, part) in [
        ("mimetype", "application/vnd.oasis.opendocument.spreadsheet"),
        ("META-INF/manifest.xml", "<manifest:manifest/>"),
        ("content.xml", &String::from_iter(sheets.iter().enumerate().map(sheet))),
    ] {
        archive.start_file(name, zip::write::SimpleFileOptions::default()).unwrap();
        std::io::Write::write_all(&mut archive, part.as_bytes()).unwrap();
    }
    archive.finish().unwrap().into_inner()
}

fn ods_rows(count: u32, cells: &[(u32, &str)]) -> String {
    let cells = String::from_iter(cells.iter().map(|(count, text)| {
        let start = format!(r#"<table:table-cell table:number-columns-repeated="{count}""#);
        match *text {
            "" => format!("{start}/>"),
            _ => format!(r#"{start} office:value-type="string"><text:p>{text}</text:p></table:table-cell>"#),
        }
    }));
    format!(r#"<table:table-row table:number-rows-repeated="{count}">{cells}</table:table-row>"#)
}

#[test]
fn an_ods_workbook_is_measured_before_it_is_expanded() {
    let read = |sheets: &[String]| read("v TEXT PRIMARY KEY", "", ods(sheets));
    let header = ods_rows(1, &[(1, "v"), (16_383, "")]);
    // LibreOffice fills a formatted sheet with empty cells, up to its edges.
    let padded = header.clone() + &ods_rows(2, &[(1, "a &amp; b")]) + &ods_rows(1_048_573, &[(16_384, "")]);
    expect(read(&[padded]), &["a & b", "a & b"]);

    let far_away = |rows, columns| ods_rows(rows, &[(1, "")]) + &ods_rows(1, &[(columns, ""), (1, "a")]);
    for (rows, complaint) in [
        (ods_rows(1_000_000, &[(90, "a")]), "!over 2 million cells"),
        (far_away(1_000_000, 89), "!over 2 million cells"),
        (far_away(1_048_575, 1), "!over 1048576 rows"),
        (far_away(1, 16_384), "!16384 columns"),
        (ods_rows(1_000_000, &[(1, &"a".repeat(300))]), "!over 256 MiB"),
        (ods_rows(10_000, &[(1, r#"<text:s text:c="30000"/>"#)]), "!over 256 MiB"),
        (ods_rows(1, &[(1, &format!("<table:table>{header}</table:table>"))]), "!holds a table"),
    ] {
        expect(read(&[header.clone() + &rows]), &[complaint]);
    }
    expect(read(&vec![ods_rows(1_000_000, &[(1, "a")]); 3]), &["!over 2 million cells"]);
}

#[test]
fn an_ods_formula_that_was_never_computed_is_not_an_empty_cell() {
    for (content, expected) in [("", "!never computed"), ("<text:p/>", "a|")] {
        let formula =
            format!(r#"<table:table-cell table:formula="of:=[.C2]">{content}</table:table-cell></table:table-row>"#);
        let rows =
            ods_rows(1, &[(1, "v"), (1, "n")]) + &ods_rows(1, &[(1, "a")]).replace("</table:table-row>", &formula);
        expect(read("v TEXT PRIMARY KEY, n INT", "", ods(&[rows])), &[expected]);
    }
}

#[test]
fn the_last_cell_of_an_xlsx_sheet_makes_one_bad_line() {
    let mut workbook = Workbook::new();
    let sheet = workbook.add_worksheet();
    for (row, column, text) in [(0, 0, "v"), (1, 0, "a"), (1_048_575, 16_383, "b")] {
        sheet.write(row, column, text).unwrap();
    }
    expect(read("v TEXT PRIMARY KEY", "", workbook.save_to_buffer().unwrap()), &["a", "!right of the last column"]);
}
