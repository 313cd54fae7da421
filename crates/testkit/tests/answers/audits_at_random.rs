//! Random audits of a ledger whose rows move in and out of its partial indexes. The answers must be those of a network of
//! rules 1, which has no partial index, splits no OR, and groups by no bands.

use super::commit;
use rand::{prelude::*, rngs::StdRng};
use std::sync::Arc;
use troth_database::{Budget, StateBuilder};
use troth_model::Rules;
use troth_testkit::{
    TestChain, openhand,
    workload::{Ledger, Scale},
};
use troth_trie::MemoryStore;

const SCHEMA_OF_RULES_1: &str = include_str!("../../../cli/src/cluster/default_schema_of_rules_1.sql");
const QUESTIONS: usize = 150;

/// Each is a block of charity 0, from height 2 on.
const WRITES: [&str; 6] = [
    "UPDATE entries SET kind = 'payment', party = 7 WHERE fund = 40 AND kind = 'donation' AND amount > 3000",
    "UPDATE entries SET kind = 'donation' WHERE fund = 0 AND kind = 'payment' AND country < 5",
    "DELETE FROM entries WHERE fund = 80 AND amount < 5000",
    "UPDATE entries SET kind = 'donation', country = 3 WHERE charity = 0 AND party = 7 AND amount > 9000",
    "UPDATE entries SET kind = 'payment' WHERE fund = 0 AND country = 3; DELETE FROM entries WHERE fund = 0 AND country = 3 AND amount < 900",
    "UPDATE entries SET amount = amount + 1, category = 5 WHERE fund = 40 AND kind = 'payment'",
];

const TESTS: [&str; 14] = [
    "party = 7",
    "party IN (3, 11)",
    "fund = 40",
    "fund = 80",
    "country = 3",
    "kind = 'payment' AND country = 3",
    "kind = 'payment' AND category = 5 AND amount >= 20000",
    "kind IN ('payment') AND charity = 13",
    "NOT (kind <> 'payment' OR country <> 9)",
    "amount > 500000",
    "amount BETWEEN 4999 AND 5000",
    "amount IN (-2500, 1000, 1001)",
    "party = NULL",
    "id < 30",
];

fn network(rules: &'static Rules, schema_sql: &str) -> TestChain {
    let ledger = Ledger::new(2, Scale::thin(2, 10_000, 1_800_000_000));
    let mut schema = troth_sql::Schema::with_rules(rules);
    schema.read(schema_sql).unwrap();
    let fill = |genesis: &mut StateBuilder| {
        let [funds, entries] = ["funds", "entries"].map(|name| genesis.catalogue().find(name).unwrap().0);
        ledger.funds().try_for_each(|fund| genesis.insert(funds, fund.values()))?;
        (0..ledger.scale().rows).try_for_each(|n| genesis.insert(entries, ledger.entry(n).values()))
    };
    let store = Arc::new(MemoryStore::default());
    let mut test_chain = TestChain::found(schema.finish(), store, &std::env::temp_dir(), 64 << 20, fill).unwrap();
    WRITES.iter().for_each(|sql| commit(&mut test_chain, 0, sql));
    test_chain
}

fn question(dice: &mut StdRng) -> String {
    let mut pick = |choices: &[&'static str]| *choices.choose(dice).unwrap();
    let [a, b, c] = [(); 3].map(|()| pick(&TESTS));
    let when = pick(&["", "", "AS OF HEIGHT 1", "AS OF HEIGHT 3", "AS OF HEIGHT 6", "FOR SYSTEM_TIME ALL"]);
    let kind = pick(&["", "kind = 'payment' AND", "kind = 'payment' AND", "kind <> 'payment' AND"]);
    let either = format!("FROM entries {when} WHERE {kind} ({a} OR {b})");
    let fund = format!("FROM entries {when} WHERE {kind} fund IN (0, 40)");
    match dice.random_range(0..8) {
        0 => format!("SELECT count(*), sum(amount), min(at) {either} OR {c}"),
        1 => format!("SELECT id, _since, _until {either} ORDER BY id, _since"),
        2 => format!("SELECT *, count(*) OVER () {either} ORDER BY amount DESC, id, _since LIMIT 25"),
        3 => format!("SELECT id {either} AND ({b} OR {c}) ORDER BY at DESC, id, _since LIMIT 40 OFFSET 3"),
        4 => format!("SELECT category, count(*), max(amount) FILTER (WHERE {c}) {either} GROUP BY 1 ORDER BY 1"),
        5 => format!("SELECT count(*) FILTER (WHERE {a}), avg(CASE WHEN {b} THEN amount END) FROM entries {when}"),
        6 => format!("SELECT sum(CASE WHEN {a} THEN amount WHEN NOT ({b}) THEN 2 ELSE -1 END) {fund}"),
        _ => format!(
            "SELECT CASE WHEN {a} THEN 1 WHEN {b} THEN 2 END, count(*), min(amount) {fund} GROUP BY 1 ORDER BY 1"
        ),
    }
}

#[test]
fn partial_indexes_splits_and_bands_change_no_answer() {
    let (plain, mut indexed) = (network(Rules::V1, SCHEMA_OF_RULES_1), network(Rules::NEWEST, openhand::SCHEMA));
    let mut dice = StdRng::seed_from_u64(1);
    let (mut split, mut partial) = (0, 0);
    for sql in std::iter::repeat_with(|| question(&mut dice)).take(QUESTIONS) {
        let expected = plain.select(&sql).rows;
        for bytes in [12_000, Budget::DEFAULT.bytes] {
            indexed.budget.bytes = bytes;
            assert_eq!(indexed.select(&sql).rows, expected, "{sql}");
        }
        let indexes = indexed.select(&format!("EXPLAIN {sql}")).rows[0][1].to_string();
        split += usize::from(indexes.contains(','));
        partial += usize::from(indexes.contains("payments_"));
    }
    assert!(split >= QUESTIONS / 10 && partial >= QUESTIONS / 10, "{split} were split, and {partial} were partial");
}
