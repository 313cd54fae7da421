//! Letters outside ASCII have a case, except in what was declared or saved before they had one.

use troth_model::{Catalogue, Ending, Reason, Rules};
use troth_sql::{Command, Dialect, Schema};
use troth_testkit::TestChain;
use troth_verify::{Answer, AnswerBudget};

use crate::{begin, commit, expect, governed, shown};

const FUNDS: &str = "CREATE TABLE funds (id INT PRIMARY KEY, name TEXT); CREATE INDEX ON funds (name);";
const ROWS: &str = "INSERT INTO funds VALUES (1, 'Wells'), (2, 'Колодцы'), (3, 'Écoles')";
const EVERY_FUNCTION: &str = r"SELECT lower(name) a, upper(name) b, initcap(name) c, name ILIKE 'é%' d, name ~* '^é' e,
    regexp_replace(name, '\w', '-', 'g') f, substring(name, '\w') g FROM funds WHERE id = 3";
const IN_ASCII: &str = "Écoles ÉCOLES ÉColes false false É----- c";
const IN_UNICODE: &str = "écoles ÉCOLES Écoles true true ------ É";

fn catalogue(rules: &'static Rules, more: &str) -> Catalogue {
    let mut schema = Schema::with_rules(rules);
    schema.read(&[FUNDS, more].concat()).unwrap();
    schema.finish()
}

fn funds(rules: &'static Rules, more: &str) -> TestChain {
    let mut chain = TestChain::with_catalogue(catalogue(rules, more));
    commit(&mut chain, 0, ROWS);
    chain
}

#[test]
fn queries_and_the_constants_of_writes_know_every_letter_under_all_rules() {
    for rules in Rules::ALL {
        let mut chain = funds(rules, "");
        expect(
            &mut chain,
            "SELECT id FROM funds WHERE name ILIKE 'колод%' OR lower(name) = 'écoles' ORDER BY id",
            "2; 3",
        );
        expect(&mut chain, EVERY_FUNCTION, IN_UNICODE);
        commit(&mut chain, 0, "UPDATE funds SET name = upper('éa') WHERE name = initcap('КОЛОДЦЫ')");
        expect(&mut chain, "SELECT name FROM funds WHERE id = 2", "ÉA");
    }
}

#[test]
fn a_saved_answer_keeps_its_meaning() {
    let chain = funds(Rules::V3, "");
    let planned = troth_sql::parse_in(Dialect::of_planner(4), EVERY_FUNCTION, &[], chain.catalogue());
    let Ok(Command::Select(plan)) = planned else { panic!("{planned:?}") };
    let mut answer = Answer::new(plan, AnswerBudget::default());
    while let Some(query) = answer.next_query() {
        answer.accept(chain.ask(query)).unwrap();
    }
    assert_eq!(shown(&answer.take_rows()), IN_ASCII);
}

#[test]
fn views_and_constraints_keep_the_alphabet_of_the_rules_that_they_were_declared_under() {
    let declared = format!(
        "CREATE VIEW v AS {EVERY_FUNCTION}; CREATE UNIQUE INDEX ON funds (lower(name));
        ALTER TABLE funds ADD CHECK (name NOT ILIKE 'Ø%')"
    );
    let old = catalogue(Rules::V3, &declared);
    for catalogue in [old.under_rules(Rules::V4, &[]).unwrap(), old] {
        let mut chain = TestChain::with_catalogue(catalogue);
        commit(&mut chain, 0, ROWS);
        expect(&mut chain, "SELECT *, lower(b) FROM v", &format!("{IN_ASCII} écoles"));
        commit(&mut chain, 0, "INSERT INTO funds VALUES (4, 'écoles'), (5, 'øl')");
        expect(&mut chain, "SELECT id FROM funds WHERE lower(name) = 'écoles' ORDER BY id", "3; 4");
    }
    let mut chain = funds(Rules::V4, &declared);
    expect(&mut chain, "SELECT * FROM v", IN_UNICODE);
    let twin = chain.write(0, "INSERT INTO funds VALUES (4, 'écoles')");
    assert!(matches!(twin, Ending::Rejected(Reason::UniqueViolation { .. })));
    let barred = chain.write(0, "INSERT INTO funds VALUES (5, 'øl')");
    assert!(matches!(barred, Ending::Rejected(Reason::CheckViolation { .. })));
}

#[test]
fn no_block_under_older_rules_may_hold_a_constraint_that_older_servers_cannot_decode() {
    for change in [
        "CREATE UNIQUE INDEX ON funds (lower(name))",
        "ALTER TABLE funds ADD CHECK (name ~ 'a')",
        "CREATE TABLE t (s TEXT PRIMARY KEY CHECK (s = upper(s)))",
    ] {
        for rules in [Rules::V3, Rules::V4] {
            let mut chain = governed(catalogue(rules, ""));
            let statements = chain.statements(&format!("PROPOSE 'A rule' AS $$ {change} $$"));
            let signed = chain.sign(&TestChain::key(0), statements);
            assert!(signed.check_allowed_by(rules).is_ok(), "{change}");
            assert_eq!(signed.check_allowed_by(Rules::V3).is_ok(), rules == Rules::V3, "{change}");
        }
    }
}

/// If a row were compared with all the others, these inserts would take more than a transaction's work.
#[test]
fn searches_in_any_script_read_few_of_many_rows() {
    let mut chain = funds(Rules::V4, "CREATE UNIQUE INDEX ON funds (lower(name))");
    let name = |n: usize| format!("{}{}", ["Коло", "кОЛЬ", "Ίσος", "kiŞi"][n % 4], n * 7919 % 10_007);
    for batch in 0..16 {
        let rows = Vec::from_iter((500 * batch..500 * batch + 500).map(|n| format!("({}, '{}')", n + 10, name(n))));
        commit(&mut chain, 0, &format!("INSERT INTO funds VALUES {}", rows.join(", ")));
    }
    for (condition, expected) in [
        ("name ILIKE 'колод%'".to_owned(), "2"),
        ("upper(name) = 'ÉCOLES'".into(), "3"),
        (format!("lower(name) = lower('{}')", name(7)), "17"),
        (format!("name ILIKE '{}'", name(5).to_uppercase()), "15"),
    ] {
        let sql = format!("SELECT id FROM funds WHERE {condition}");
        expect(&mut chain, &sql, expected);
        let bytes = chain.reply(begin(&chain, &sql).next_query().unwrap()).unwrap().len();
        assert!(bytes < 20_000, "{sql}: {bytes} bytes");
    }
}

/// Each such condition adds the spellings of its text to the scan, which must stay within what a server takes.
#[test]
fn many_or_long_texts_with_many_spellings_can_be_sought() {
    let mut chain = funds(Rules::V4, "");
    let long = "ki".repeat(128);
    commit(&mut chain, 0, &format!("INSERT INTO funds VALUES (4, '{}')", long.to_uppercase()));
    let equal = format!("lower(name) = '{long}'");
    for part in [equal.as_str(), "name ILIKE 'kikiki%'"] {
        for count in [1, 2, 5, 40] {
            expect(&mut chain, &format!("SELECT id FROM funds WHERE {}", vec![part; count].join(" AND ")), "4");
        }
    }
}
