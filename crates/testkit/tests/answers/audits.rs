//! Openhand's schema answers audit questions beyond the six classes without sending the rows that they cover.

use troth_testkit::{
    TestChain, openhand,
    workload::{Ledger, Scale},
};

const COUNTRIES: &str = include_str!("../../../../examples/openhand/countries.sql");

/// Charity 2 has about 5,000 of these rows, and each donor about 200.
fn ledger(schema: &str) -> TestChain {
    let ledger = Ledger::new(1, Scale::thin(2, 30_000, 1_800_000_000));
    let test_chain = TestChain::with_rows(schema, |genesis| {
        let [funds, entries] = ["funds", "entries"].map(|name| genesis.catalogue().find(name).unwrap().0);
        ledger.funds().try_for_each(|fund| genesis.insert(funds, fund.values()))?;
        (0..ledger.scale().rows).try_for_each(|n| genesis.insert(entries, ledger.entry(n).values()))
    });
    test_chain.unwrap()
}

#[test]
fn totals_of_a_charity_a_donor_or_a_country_come_from_summaries() {
    let usual = ledger(openhand::SCHEMA);
    let by_country = ledger(&[openhand::SCHEMA, COUNTRIES].concat());
    for (test_chain, sql) in [
        (&usual, "SELECT count(*), sum(amount) FROM entries WHERE charity = 2"),
        (&usual, "SELECT * FROM entries WHERE charity = 8 AND fund = 7 AND country = 17"),
        (&usual, "SELECT count(*), sum(amount) FROM entries WHERE party = 123"),
        (&usual, "SELECT * FROM entries WHERE category = 12"),
        (&by_country, "SELECT count(*), sum(amount) FROM entries WHERE kind = 'payment' AND country = 42"),
    ] {
        let bytes = test_chain.select(sql).bytes;
        assert!(bytes < 4_000, "{bytes} bytes for {sql}");
    }
}

#[test]
fn the_example_questions_are_all_answered() {
    let test_chain = ledger(openhand::SCHEMA);
    let mut questions = troth_sql::Splitter::new();
    questions.push(include_str!("../../../../examples/openhand/audits.sql"));
    questions.finish();
    let answered = std::iter::from_fn(|| questions.next_statement()).map(|sql| test_chain.select(&sql));
    assert!(answered.filter(|answer| !answer.rows.is_empty()).count() > 10);
}
