//! The past, proven under the newest header.

use troth_model::Height;
use troth_testkit::{TestChain, openhand};

use crate::{begin, commit, expect, shown};

/// Blocks are a quarter of a second apart, so height 4 is dated 1800000001.
fn corrected_ledger() -> TestChain {
    let mut test_chain = TestChain::new(openhand::SCHEMA);
    commit(&mut test_chain, 1, "INSERT INTO funds VALUES (1, 1, 'water', 10), (2, 1, 'wells', 20)");
    commit(
        &mut test_chain,
        2,
        "INSERT INTO funds VALUES (3, 2, 'books', 30); INSERT INTO entries VALUES (1, 2, 3, 'payment', 5, 0)",
    );
    commit(&mut test_chain, 1, "UPDATE funds SET budget = budget + 1 WHERE id = 1; DELETE FROM funds WHERE id = 2");
    commit(&mut test_chain, 2, "UPDATE funds SET name = 'school' WHERE id = 3");
    commit(&mut test_chain, 1, "UPDATE funds SET budget = 0 WHERE id = 1");
    assert_eq!(test_chain.header().height, Height(6));
    test_chain
}

#[test]
fn a_query_may_be_as_of_any_height_or_time() {
    let mut test_chain = corrected_ledger();
    for (moment, funds) in [
        ("AS OF HEIGHT 0", ""),
        ("AS OF HEIGHT 3", "water 10; wells 20; books 30"),
        ("AS OF HEIGHT 6", "water 0; school 30"),
        ("AS OF '2027-01-15T08:00:00Z'", "water 10; wells 20; books 30"),
        ("AS OF '2027-01-15T08:00:00.000Z'", ""),
        ("AS OF '2027-01-15T08:00:00.7499Z'", "water 10; wells 20"),
        ("AS OF '2027-01-15 09:00:00.75+01'", "water 10; wells 20; books 30"),
        ("AS OF '2027-01-15T08:00:01.001Z'", "water 11; books 30"),
    ] {
        expect(&mut test_chain, &format!("SELECT name, budget FROM funds FOR SYSTEM_TIME {moment} ORDER BY id"), funds);
    }
    expect(&mut test_chain, "SELECT sum(budget) FROM funds AS OF HEIGHT 3", "60");
    expect(&mut test_chain, "SELECT name, amount FROM entries AS OF HEIGHT 4 JOIN funds f ON f.id = fund", "books 5");
}

#[test]
fn every_version_of_a_row_says_who_wrote_it_and_when() {
    expect(
        &mut corrected_ledger(),
        "SELECT f.budget, height(f._since), height(f._until), r.member, r.at
         FROM funds FOR SYSTEM_TIME ALL f LEFT JOIN troth_receipts r ON r._since = f._since
         WHERE f.id = 1 ORDER BY f._since",
        "10 2 4 1 2027-01-15T08:00:00Z; 11 4 6 1 2027-01-15T08:00:01Z; 0 6 - 1 2027-01-15T08:00:01Z",
    );
}

#[test]
fn a_block_s_changes_are_the_versions_that_began_or_ended_in_it() {
    expect(
        &mut corrected_ledger(),
        "SELECT id, budget, height(_since) = 4 AS added FROM funds FOR SYSTEM_TIME ALL
         WHERE height(_since) = 4 OR height(_until) = 4 ORDER BY id, _since",
        "1 10 false; 1 11 true; 2 20 false",
    );
}

#[test]
fn a_pinned_answer_shows_its_height_unless_it_names_another() {
    let test_chain = corrected_ledger();
    for (moment, height, budget) in [("", 4, "11"), ("AS OF HEIGHT 2", 2, "10")] {
        let mut answer =
            begin(&test_chain, &format!("SELECT budget FROM funds {moment} WHERE id = 1")).pinned_at(Height(4));
        answer.accept(test_chain.ask(answer.next_query().unwrap())).unwrap();
        assert_eq!((answer.as_of(), shown(&answer.take_rows()).as_str()), (Some(Height(height)), budget));
    }
}

#[test]
fn as_of_the_typed_time_of_a_warrant_means_just_its_block_even_on_a_whole_second() {
    use troth_model::{Datum, Moment, Timestamp, time};
    let test_chain = TestChain::new("CREATE TABLE t (id INT PRIMARY KEY)");
    for date in [1_800_000_000_000, 1_800_000_000_001, 1_800_000_000_999].map(Timestamp) {
        let given = Datum::time(time::from_micros(date.exact_micros() as i64)).unwrap();
        let command = troth_sql::parse("SELECT id FROM t AS OF $1", &[given], test_chain.catalogue());
        let Ok(troth_sql::Command::Select(plan)) = command else { panic!("{command:?}") };
        assert_eq!(plan.as_of, Moment::Time(date));
    }
}
