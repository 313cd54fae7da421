//! A line whose key does not lead to its stored row is not stored again in silence.

use crate::{
    import_mappings::{answer, expect_success, mapped},
    import_spellings::{import, map_id, site, site_of},
    import_whole::count,
};

#[test]
fn a_line_that_changed_between_two_exports_needs_an_answer() {
    let site = site_of("id BIGINT PRIMARY KEY, day TIMESTAMPTZ");
    let cases = [
        ("02/03/2026 10:15:42,,,Lee,25", "02/03/2026 10:15,,,Lee,25"),
        ("03/03/2026 10:15:42,,,Kim,25", "03/03/2026,,,Kim,25"),
        ("03/03/2026,,,Zoë O'Neil,25", "03/03/2026,,,ZOE ONEIL,25"),
        ("02/03/2026,,,MAR1,25", "02/03/2026,,,01-Mar,25"),
        ("02/03/2026,,,Hotel,-100", "02/03/2026,,,Hotel,-112"),
        ("02/03/2026,,,Cheque,40", "04/03/2026,,,Cheque,40"),
    ];
    for (label, (first, second)) in cases.into_iter().enumerate() {
        map_id(&site, &format!("id.make-id = '{label}'"));
        let file = |line| format!("01/03/2026,,,Smith,5\n{line}\n03/03/2026,,,Jones,7");
        expect_success(&import(&site, &file(first), &["--account", "new"]), &["3 rows imported"]);
        let (option, rows) = [("--replace", 3), ("--add", 4)][label % 2];
        let before = count(&site) - 3;
        let changed = |answer: &[&str]| import(&site, &file(second), &[&["--account", "new"], answer].concat());
        expect_success(&answer(option, changed), &["Kept 2, added 1, missing 1"]);
        assert_eq!(count(&site) - before, rows);
    }
}

#[test]
fn equal_amounts_of_other_people_are_not_taken_for_changed_lines() {
    let site = site("id BIGINT PRIMARY KEY");
    map_id(&site, "id.make-id = 'bank'");
    // Two exports split a day, and a third file has other gifts of the same period.
    for lines in [
        "01/03/2026,,,Ana,25\n02/03/2026,,,Bo,25\n03/03/2026,,,Cy,25",
        "03/03/2026,,,Di,25\n04/03/2026,,,Cy,25\n05/03/2026,,,Ana,25",
        "01/03/2026,,,Ed,25\n02/03/2026,,,Ed,25\n04/03/2026,,,Ed,25",
    ] {
        let output = import(&site, lines, &[]);
        let output = if output.code == 0 { output } else { answer("--add", |answer| import(&site, lines, answer)) };
        expect_success(&output, &["3 rows imported"]);
    }
}

#[test]
fn a_line_with_an_empty_key_is_stored_once() {
    let site = site("n BIGSERIAL PRIMARY KEY, id TEXT UNIQUE");
    map_id(&site, "id = 'Batch'");
    let cash = "02/03/2026,,,Cash,40";
    let first = format!("01/03/2026,T1,,Card,25\n{cash}");
    expect_success(&import(&site, &first, &[]), &["2 rows imported"]);
    import(&site, &first.replace('\n', "\r\n"), &[]).expect_complaint(&["the very same rows"]);
    for _finished_or_not in 0..2 {
        expect_success(&import(&site, &format!("{first}\n{cash}\n03/03/2026,T2,,Card,7"), &[]), &["2 rows imported"]);
    }
    site.sql("UPDATE entries SET memo = 'Collection' WHERE id IS NULL").expect("committed");
    import(&site, &first.replace(",,,Cash", ",C1,,Cash"), &[]).expect_complaint(&["line 3", "--equal-rows"]);
    expect_success(&answer("--add-all", |answer| import(&site, cash, answer)), &["1 row imported"]);
    assert_eq!(count(&site), 5);
}

#[test]
fn a_row_is_found_by_its_made_id_after_the_rest_of_its_key_has_changed() {
    let site = site("id BIGINT, fund BIGINT, PRIMARY KEY (fund, id)");
    map_id(&site, "id.make-id = 'bank'\nfund.value = 1");
    expect_success(&import(&site, "01/03/2026,,,A  legacy,2000\n02/03/2026,,,Fee,-1", &[]), &[]);
    site.sql("UPDATE entries SET fund = 2 WHERE amount = 2000").expect("committed");
    let next = "01/03/2026,,,A legacy,2000\n02/03/2026,,,Fee,-1\n03/03/2026,,,Gift,9";
    for _finished_or_not in 0..2 {
        expect_success(&import(&site, next, &[]), &["1 row imported"]);
    }
    assert_eq!(count(&site), 3);

    // A deleted row has not moved to another fund that has its reference too.
    for (fund, line) in [(3, "04/03/2026,1,,Rent,-8"), (4, "05/03/2026,1,,Food,-6"), (4, "5/3/2026,1,,Food,-6")] {
        site.sql("DELETE FROM entries WHERE fund = 4").expect("committed");
        map_id(&site, &format!("id = {{ make-id = 'cheques', from = 'Batch' }}\nfund.value = {fund}"));
        expect_success(&import(&site, line, &[]), &["1 row imported"]);
    }
}

#[test]
fn a_statement_under_another_label_or_reference_needs_an_answer() {
    let site = site("id BIGINT PRIMARY KEY");
    let days = |last| String::from_iter((1..=last).map(|day| format!("0{day}/03/2026,T{day},,Gift,{day}5\n")));
    map_id(&site, "id.make-id = 'bank'");
    expect_success(&import(&site, &days(5), &[]), &[]);
    for (rule, option, answer, result) in [
        ("id.make-id = 'Bank'", "--account", "same", "1 row imported"),
        ("id = { make-id = 'bank', from = 'Batch' }", "--equal-rows", "new", "6 rows"),
    ] {
        map_id(&site, rule);
        import(&site, &days(6), &[]).expect_complaint(&["line 2 equals", option]);
        expect_success(&import(&site, &days(6), &[option, answer]), &[result]);
        expect_success(&import(&site, &days(6), &[]), &["by an earlier run"]);
    }
}

#[test]
fn a_statement_is_noticed_under_other_constants_and_under_another_label_and_wording() {
    for (rule, memo) in
        [("id.make-id = 'bank'\nfund.value = 2", "Ana"), ("id.make-id = 'other'\nfund.value = 1", "Gift")]
    {
        let site = site("id BIGINT PRIMARY KEY, fund BIGINT");
        map_id(&site, "id.make-id = 'bank'\nfund.value = 1");
        expect_success(&import(&site, "01/03/2026,,,Ana,5", &[]), &[]);
        map_id(&site, rule);
        let next = format!("01/03/2026,,,{memo},5\n02/03/2026,,,Bo,7");
        import(&site, &next, &[]).expect_complaint(&["--account same"]);
        let same = answer("--replace", |answer| import(&site, &next, &[&["--account", "same"], answer].concat()));
        expect_success(&same, &["1 row withdrawn"]);
        assert_eq!(count(&site), 2);
    }
}

#[test]
fn a_second_account_of_a_fund_is_asked_about_only_once() {
    let site = site("id BIGINT PRIMARY KEY");
    for day in 1..=3 {
        for label in ["cards", "bank"] {
            map_id(&site, &format!("id.make-id = '{label}'"));
            let answer = if (day, label) == (1, "bank") { &["--account", "new"][..] } else { &[] };
            expect_success(&import(&site, &format!("0{day}/03/2026,,,Gift,5"), answer), &["1 row imported"]);
        }
    }
}

#[test]
fn texts_that_differ_in_their_zeros_are_not_taken_for_one_in_unrelated_files() {
    let site = site("id BIGINT PRIMARY KEY");
    map_id(&site, "id.make-id = 'bank'");
    for (first, second) in [
        ("01/03/2026,,,1.10,5", "01/03/2026,,,1.1,5"),
        ("03/03/2026,,,007,5\n04/03/2026,,,Ana,6", "03/03/2026,,,7,5\n05/03/2026,,,Bo,6"),
    ] {
        expect_success(&import(&site, first, &[]), &[]);
        expect_success(&answer("--add-all", |answer| import(&site, second, answer)), &[]);
    }
    assert_eq!(count(&site), 6);
}

#[test]
fn a_line_with_an_empty_key_is_noticed_in_capitals() {
    let site = site("n BIGSERIAL PRIMARY KEY, id TEXT UNIQUE");
    map_id(&site, "id = 'Batch'");
    let lines = "01/03/2026,T1,,Card,25\n02/03/2026,,,Cash,40";
    expect_success(&import(&site, lines, &[]), &["2 rows imported"]);
    import(&site, &lines.replace("Cash", "CASH"), &[]).expect_complaint(&["line 3", "--replace"]);
    assert_eq!(count(&site), 2, "the gift is stored twice");
}

#[test]
fn a_line_with_an_empty_key_is_noticed_without_its_seconds() {
    let site = site_of("n BIGSERIAL PRIMARY KEY, id TEXT UNIQUE, day TIMESTAMPTZ");
    map_id(&site, "id = 'Batch'");
    let lines = |time| format!("01/03/2026 09:00,T1,,Card,25\n02/03/2026 {time},,,Cash,40");
    expect_success(&import(&site, &lines("10:11:12"), &[]), &["2 rows imported"]);
    import(&site, &lines("10:11"), &[]).expect_complaint(&["line 3", "--replace"]);
    expect_success(&answer("--add", |answer| import(&site, &lines("10:11:40"), answer)), &["1 row imported"]);
}

#[test]
fn a_finished_import_notices_a_deleted_row_with_an_empty_key() {
    let site = site("n BIGSERIAL PRIMARY KEY, id TEXT UNIQUE");
    map_id(&site, "id = 'Batch'");
    let lines = "01/03/2026,T1,,Card,25\n02/03/2026,,,Cash,40\n02/03/2026,,,Tin,3\n02/03/2026,,,Box,8";
    expect_success(&import(&site, lines, &[]), &["4 rows imported"]);
    // The next file has two lines that differed from their rows when it was imported.
    site.sql("UPDATE entries SET memo = 'Collection' WHERE memo = 'Tin'").expect("committed");
    let next = lines.replace("Box", "BOX") + "\n03/03/2026,,,Raffle,9";
    expect_success(&answer("--replace", |answer| import(&site, &next, answer)), &["2 rows imported"]);
    expect_success(&import(&site, &next, &[]), &["by an earlier run"]);
    site.sql("DELETE FROM entries WHERE memo = 'Cash'").expect("committed");
    for lines in [lines, &next] {
        import(&site, lines, &[]).expect_complaint(&["line 3 has since been deleted"]);
    }
}

#[test]
fn a_finished_import_needs_no_second_answer() {
    let site = site("id BIGINT PRIMARY KEY");
    map_id(&site, "id.make-id = 'bank'");
    expect_success(&import(&site, "01/03/2026,,,Ana,5\n02/03/2026,,,Lee,25", &[]), &[]);
    let next = "01/03/2026,,,Ana,5\n02/03/2026,,,LEE,25\n03/03/2026,,,Bo,7";
    expect_success(&answer("--add", |answer| import(&site, next, answer)), &["2 rows imported"]);
    expect_success(&import(&site, next, &[]), &["by an earlier run"]);
}

#[test]
fn a_few_usual_gifts_are_no_copy_of_a_busy_account() {
    let site = site("id BIGINT PRIMARY KEY");
    let gift = |day, amount| format!("0{day}/03/2026,T{day}x{amount},,Donation,{amount}\n");
    map_id(&site, "id = { make-id = 'cards', from = 'Batch' }");
    let all = String::from_iter((1..=6).flat_map(|day| [5, 10, 20, 50].map(|amount| gift(day, amount))));
    expect_success(&import(&site, &all, &[]), &["24 rows imported"]);
    map_id(&site, "id = { make-id = 'wallet', from = 'Batch' }");
    let few = String::from_iter((1..=6).map(|day| gift(day, 10).replace('T', "P")));
    import(&site, &few, &[]).expect_complaint(&["--equal-rows new"]);
    expect_success(&import(&site, &few, &["--equal-rows", "new"]), &["6 rows imported"]);
}

#[test]
fn a_moved_row_is_told_from_a_namesake_by_its_history() {
    let site = site("id BIGINT, fund BIGINT, PRIMARY KEY (fund, id)");
    let cheque = "01/03/2026,1,,Rent,-8";
    for (fund, line) in [(1, "01/03/2026,1,,Rent,-6"), (2, cheque)] {
        map_id(&site, &format!("id = {{ make-id = 'cheques', from = 'Batch' }}\nfund.value = {fund}"));
        expect_success(&import(&site, line, &[]), &["1 row imported"]);
    }
    site.sql("DELETE FROM entries WHERE fund = 2").expect("committed");
    let two = format!("{cheque}\n02/03/2026,2,,Food,-3");
    expect_success(&import(&site, &two, &[]), &["2 rows imported"]);
    site.sql("UPDATE entries SET fund = 3, memo = 'Hall', day = '2026-03-03' WHERE fund = 2").expect("committed");
    import(&site, &format!("{two}\n03/03/2026,3,,Fee,-1"), &[]);
    assert_eq!(count(&site), 4);
}

#[test]
fn a_moved_row_is_found_once_the_mapping_names_its_new_fund() {
    for key in ["fund, id", "id"] {
        let site = site(&format!("id BIGINT, fund BIGINT, PRIMARY KEY ({key})"));
        let gift = "01/03/2026,,,Ana,5";
        map_id(&site, "id.make-id = 'bank'\nfund.value = 1");
        expect_success(&import(&site, gift, &[]), &[]);
        site.sql("UPDATE entries SET fund = 2 WHERE fund = 1").expect("committed");
        map_id(&site, "id.make-id = 'cash'\nfund.value = 2");
        expect_success(&import(&site, gift, &["--account", "new"]), &["1 row imported"]);
        map_id(&site, "id.make-id = 'bank'\nfund.value = 2");
        let next = format!("{gift}\n{gift}\n02/03/2026,,,Bo,7");
        expect_success(&import(&site, &next, &["--account", "new"]), &["2 rows imported"]);
        expect_success(&import(&site, &next, &[]), &["by an earlier run"]);
        assert_eq!(count(&site), 4);
    }
}

#[test]
fn a_line_that_equals_an_updated_row_is_new_if_the_file_has_that_rows_own_line() {
    let site = site("id BIGINT PRIMARY KEY");
    map_id(&site, "id.make-id = 'bank'");
    let first = "01/03/2026,,,Bo,7\n02/03/2026,,,Transfer,5";
    expect_success(&import(&site, first, &[]), &[]);
    site.sql("UPDATE entries SET memo = 'Ana' WHERE amount = 5").expect("committed");
    expect_success(&import(&site, &format!("{first}\n02/03/2026,,,Ana,5"), &[]), &["Kept 2, added 1"]);
    assert_eq!(count(&site), 3);
}

#[test]
fn a_row_that_was_stored_without_its_merged_cell_needs_an_answer() {
    let site = site("id BIGINT PRIMARY KEY");
    map_id(&site, "id.make-id = 'bank'");
    // This is how earlier releases read the first two lines of the sheet.
    expect_success(&import(&site, "01/03/2026,,,Ana,5\n,,,Bo,7", &[]), &["2 rows imported"]);
    let mut book = rust_xlsxwriter::Workbook::new();
    let sheet = book.add_worksheet().write_row(0, 0, ["Date", "Details", "Value"]).unwrap();
    sheet.merge_range(1, 0, 3, 0, "01/03/2026", &Default::default()).unwrap();
    sheet.write_column(1, 1, ["Ana", "Bo", "Cy"]).unwrap().write_column(1, 2, [5, 7, 9]).unwrap();
    site.write("b.xlsx", book.save_to_buffer().unwrap());
    let run = |options: &[&str]| site.run(&[&mapped("b.xlsx", "mapping"), options].concat());
    expect_success(&answer("--replace", run), &["1 row withdrawn", "2 rows imported"]);
    assert_eq!(count(&site), 3);
}

#[test]
fn a_row_whose_key_is_empty_text_is_taken_only_for_its_own_line() {
    let site = site("n BIGSERIAL PRIMARY KEY, id TEXT UNIQUE");
    map_id(&site, "id = 'Batch'");
    let first = "01/03/2026,T1,,Card,25\n02/03/2026,,,Cash,40";
    expect_success(&import(&site, first, &[]), &["2 rows imported"]);
    site.sql("UPDATE entries SET id = '' WHERE id IS NULL").expect("committed");
    let next = format!("{first}\n03/03/2026,,,Tin,3\n04/03/2026,T2,,Card,7");
    for _finished_or_not in 0..2 {
        expect_success(&import(&site, &next, &[]), &["2 rows imported"]);
    }
    expect_success(&import(&site, "02/03/2026,,,Other,99", &[]), &["1 row imported"]);
    assert_eq!(count(&site), 5);
}
