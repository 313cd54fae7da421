//! Rules 2 leave a group unread if a change cannot break its rule. Rules 1 add every group up, so they are the oracle.

use std::sync::Arc;
use troth_database::{StateBuilder, StateBuilderError};
use troth_model::{Ending, Reason, Rules, Value};
use troth_sql::Schema;
use troth_testkit::{TestChain, workload::Dice};
use troth_trie::MemoryStore;

const FIGURES: &[&str] = &[
    "count(*)",
    "count(a)",
    "sum(a)",
    "sum(b)",
    "sum(a) FILTER (WHERE h = 0)",
    "sum(a) FILTER (WHERE h <> 0)",
    "sum(b) FILTER (WHERE a IS NULL OR a > 1)",
    "count(*) FILTER (WHERE b < 0)",
];
const CONSTANTS: &[&str] = &["0", "0", "2", "7", "(-3)", "9223372036854775806"];
const AMOUNTS: &[&str] =
    &["NULL", "0", "1", "1", "2", "3", "5", "-1", "-2", "9223372036854775807", "-9223372036854775807"];
const GROUPS: &[&str] = &["NULL", "0", "1"];

fn pick(dice: &mut Dice, choices: &[&'static str]) -> &'static str {
    choices[dice.below(choices.len() as u64) as usize]
}

fn term(dice: &mut Dice) -> &'static str {
    if dice.percent(60) { pick(dice, FIGURES) } else { pick(dice, CONSTANTS) }
}

fn rule(dice: &mut Dice) -> String {
    let mut left = pick(dice, FIGURES).to_owned();
    for _ in 0..dice.below(3) {
        left = match dice.below(7) {
            0 => format!("{left} * {}", pick(dice, FIGURES)),
            _ => format!("{left} {} {}", pick(dice, &["+", "-"]), term(dice)),
        };
    }
    let (mut left, mut right) = (left.as_str(), term(dice));
    if dice.percent(50) {
        (left, right) = (right, left);
    }
    let (group, comparison) =
        (pick(dice, &["g", "h", "g, h"]), pick(dice, &["<", "<=", "<=", "=", "<>", ">=", ">=", ">"]));
    format!("ALTER TABLE t ADD FOR EACH ({group}) CHECK ({left} {comparison} {right});")
}

fn row(dice: &mut Dice, id: u64) -> String {
    format!("{id}, {}", [GROUPS, GROUPS, AMOUNTS, AMOUNTS].map(|choices| pick(dice, choices)).join(", "))
}

fn statement(dice: &mut Dice) -> String {
    let id = dice.below(24);
    let rows = match dice.below(3) {
        0 => format!("id = {id}"),
        1 => format!("id BETWEEN {id} AND {id} + 5"),
        _ => format!("g = {}", dice.below(2)),
    };
    match dice.below(8) {
        0 => format!("DELETE FROM t WHERE {rows}"),
        1 => format!("UPDATE t SET {} = {} WHERE {rows}", pick(dice, &["g", "h"]), pick(dice, GROUPS)),
        2 => format!("UPDATE t SET {} = {} WHERE {rows}", pick(dice, &["a", "b"]), pick(dice, AMOUNTS)),
        3 => format!("UPDATE t SET {} WHERE {rows}", pick(dice, &["a = b, b = a", "g = h, h = g", "a = a + 1"])),
        _ => format!("INSERT INTO t VALUES ({})", row(dice, id)),
    }
}

/// `None` if a row of the genesis breaks a rule.
fn found(rules: &'static Rules, sql: &str, rows: &[String]) -> Option<TestChain> {
    let mut schema = Schema::with_rules(rules);
    schema.read(sql).unwrap_or_else(|error| panic!("{sql}: {error}"));
    let catalogue = schema.finish();
    let table = catalogue.find("t").unwrap().0;
    let values =
        |row: &String| Vec::from_iter(row.split(", ").map(|n| n.parse::<i64>().map_or(Value::Null, Value::from)));
    let load = |genesis: &mut StateBuilder| rows.iter().try_for_each(|row| genesis.insert(table, values(row)));
    let store = Arc::new(MemoryStore::default());
    TestChain::found::<StateBuilderError>(catalogue, store, &std::env::temp_dir(), 1 << 20, load).ok()
}

fn endings(test_chain: &mut TestChain, block: &[String]) -> Vec<Ending> {
    let sign = |sql: &String| test_chain.sign(&TestChain::key(1), test_chain.statements(sql));
    let block = Vec::from_iter(block.iter().map(sign));
    assert_eq!(test_chain.commit(&block), []);
    Vec::from_iter(block.iter().map(|one| test_chain.receipt(one.id()).unwrap().ending))
}

/// `TROTH_SCHEMAS` sets how many are tried.
#[test]
fn every_transaction_ends_as_it_would_if_all_its_groups_were_added_up() {
    let (mut refused_at_genesis, mut committed, mut violations) = (0, 0, 0);
    for seed in 0..std::env::var("TROTH_SCHEMAS").map_or(150, |count| count.parse().unwrap()) {
        let dice = &mut Dice::resume(seed);
        let rules = String::from_iter((0..dice.within(1..3)).map(|_| rule(dice)));
        let schema = format!("CREATE TABLE t (id BIGINT PRIMARY KEY, g BIGINT, h BIGINT, a BIGINT, b BIGINT); {rules}");
        let rows = Vec::from_iter((0..dice.below(3)).map(|id| row(dice, id)));
        let [mut full, mut skipping] = match [Rules::V1, Rules::V2].map(|rules| found(rules, &schema, &rows)) {
            [Some(full), Some(skipping)] => [full, skipping],
            [None, None] => {
                refused_at_genesis += 1;
                continue;
            }
            _ => panic!("only one version refuses {rows:?} under {rules}"),
        };
        for _ in 0..5 {
            let transaction = |_| Vec::from_iter((0..dice.within(1..4)).map(|_| statement(dice))).join("; ");
            let block = Vec::from_iter((0..12).map(transaction));
            let expected = endings(&mut full, &block);
            assert_eq!(endings(&mut skipping, &block), expected, "seed {seed}: {rules} {block:#?}");
            for ending in expected {
                committed += u32::from(ending == Ending::Committed);
                violations += u32::from(matches!(ending, Ending::Rejected(Reason::GroupViolation { .. })));
            }
        }
    }
    assert!(
        refused_at_genesis > 10 && committed > 1000 && violations > 500,
        "{refused_at_genesis}, {committed}, {violations}"
    );
}
