//! A line whose key does not lead to its stored row is not stored again in silence.

use crate::{
    import_mappings::expect_success,
    import_spellings::{import, map_id, site, site_of},
    import_whole::count,
};

#[test]
fn a_line_that_changed_between_two_exports_needs_an_answer() {
    let site = site_of("id BIGINT PRIMARY KEY, day TIMESTAMPTZ");
    let cases = [
        ("", "02/03/2026 10:15:42,,,Lee,25", "02/03/2026 10:15,,,Lee,25"),
        (", from = ['Date', 'Details']", "03/03/2026 10:15:42,,,Kim,25", "03/03/2026,,,Kim,25"),
        ("", "03/03/2026,,,Zoë O'Neil,25", "03/03/2026,,,ZOE ONEIL,25"),
        ("", "02/03/2026,,,MAR1,25", "02/03/2026,,,01-Mar,25"),
        ("", "02/03/2026,,,Hotel,-100", "02/03/2026,,,Hotel,-112"),
        ("", "02/03/2026,,,Cheque,40", "04/03/2026,,,Cheque,40"),
    ];
    for (label, (reference, first, second)) in cases.into_iter().enumerate() {
        map_id(&site, &format!("id = {{ make-id = '{label}'{reference} }}"));
        let file = |line| format!("01/03/2026,,,Smith,5\n{line}\n03/03/2026,,,Jones,7");
        expect_success(&import(&site, &file(first), &[]), &["3 rows imported"]);
        import(&site, &file(second), &[]).expect_complaint(&["line 3 looks like", "--lookalikes"]);
        let (answer, result) = [("same", "0 rows imported"), ("new", "1 row imported")][label % 2];
        expect_success(&import(&site, &file(second), &["--lookalikes", answer]), &[result]);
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
        expect_success(&import(&site, lines, &[]), &["3 rows imported"]);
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
    import(&site, &first.replace(",,,Cash", ",C1,,Cash"), &[]).expect_complaint(&["line 3", "--lookalikes"]);
    import(&site, cash, &[]).expect_complaint(&["line 2", "--lookalikes"]);
    expect_success(&import(&site, cash, &["--lookalikes", "new"]), &["1 row imported"]);
    assert_eq!(count(&site), 5);
    expect_success(
        &import(&site, &format!("{cash}\n03/03/2026,T2,,Card,7"), &["--lookalikes", "new"]),
        &["1 row imported"],
    );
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
    for (rule, answer, result) in [
        ("id.make-id = 'Bank'", "same", "1 row imported"),
        ("id = { make-id = 'bank', from = 'Batch' }", "new", "6 rows"),
    ] {
        map_id(&site, rule);
        import(&site, &days(6), &[]).expect_complaint(&["starting with line 2", "--lookalikes"]);
        expect_success(&import(&site, &days(6), &["--lookalikes", answer]), &[result]);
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
        import(&site, second, &[]).expect_complaint(&["line 2", "--leading-zeros"]);
        expect_success(&import(&site, second, &["--leading-zeros", "new"]), &[]);
    }
    assert_eq!(count(&site), 6);
}

#[test]
#[should_panic(expected = "the gift is stored twice")]
fn a_line_with_an_empty_key_is_noticed_in_capitals() {
    let site = site("n BIGSERIAL PRIMARY KEY, id TEXT UNIQUE");
    map_id(&site, "id = 'Batch'");
    let lines = "01/03/2026,T1,,Card,25\n02/03/2026,,,Cash,40";
    expect_success(&import(&site, lines, &[]), &["2 rows imported"]);
    import(&site, &lines.replace("Cash", "CASH"), &[]);
    assert_eq!(count(&site), 2, "the gift is stored twice");
}
