//! Text functions in constraints and indexes. The tests against PostgreSQL draw them at random.

use troth_model::{Ending, Reason, RuleKind, Rules, SchemaChange, SchemaEdit, TableId};
use troth_sql::{Schema, spell};
use troth_testkit::TestChain;

use crate::{commit, expect};

const SCHEMA: &str = "
    CREATE TABLE t (id BIGINT PRIMARY KEY, m BIGINT, name TEXT CHECK (length(trim(name)) > 0), code CHAR(3) CHECK (code ~ '^[A-Z]{3}$'));
    CREATE UNIQUE INDEX ON t (m, lower(name))";

#[test]
fn a_check_sees_the_values_of_text_functions() {
    let mut test_chain = TestChain::new(SCHEMA);
    commit(&mut test_chain, 0, "INSERT INTO t VALUES (1, 1, ' a', 'GBP'), (2, 1, NULL, NULL)");
    for sql in ["UPDATE t SET name = '  ' WHERE id = 1", "UPDATE t SET code = 'GB'", "UPDATE t SET code = 'gbp'"] {
        assert!(matches!(test_chain.write(0, sql), Ending::Rejected(Reason::CheckViolation { .. })), "{sql}");
    }
    let table = test_chain.catalogue().find("t").unwrap().1;
    let spelt = table.rules.iter().filter_map(|rule| match &rule.kind {
        RuleKind::TextCheck { derived, condition } => {
            Some(format!("{}: {}", rule.name, spell::text_check(table, derived, condition)))
        }
        _ => None,
    });
    let expected = ["t_name_check: length(btrim(name)) > 0", "t_code_check: (code::char(3) ~ '^[A-Z]{3}$') = true"];
    assert_eq!(Vec::from_iter(spelt), expected);

    let empty = Schema::new().finish();
    let edits = vec![SchemaEdit::CreateTable { id: TableId(empty.tables().len() as u16), table: table.clone() }];
    SchemaChange { base: empty.hash(), edits }.apply(&empty).expect("a proposal can declare the table");
    for schema in [
        "CREATE TABLE t (s TEXT PRIMARY KEY CHECK (length(s) > 0))",
        "CREATE TABLE t (s TEXT PRIMARY KEY); CREATE INDEX ON t (lower(s))",
    ] {
        assert!(Schema::with_rules(Rules::V1).read(schema).is_err());
    }
}

/// If a row were compared with all the others, these inserts would take more than a transaction's work.
#[test]
fn a_unique_index_on_lower_finds_any_spelling_among_many_rows() {
    let mut test_chain = TestChain::new(SCHEMA);
    let name = |n: usize| format!("{}{}@Example.org", ["Ana", "bob", "BEA", "aNN"][n % 4], n * 7919 % 10_007);
    for batch in 0..16 {
        let rows = Vec::from_iter((500 * batch..500 * batch + 500).map(|n| format!("({n}, 1, '{}')", name(n))));
        commit(&mut test_chain, 0, &format!("INSERT INTO t VALUES {}", rows.join(", ")));
    }
    let long = "Long".repeat(20);
    commit(
        &mut test_chain,
        0,
        &format!("INSERT INTO t VALUES (-1, 1, '{long}a'), (-2, 1, '{long}b'), (-3, 2, '{}')", name(5)),
    );
    for taken in (0..8000).step_by(397).map(name).chain([format!("{long}B")]) {
        for spelling in [taken.to_lowercase(), taken.to_uppercase()] {
            let ending = test_chain.write(0, &format!("INSERT INTO t VALUES (-9, 1, '{spelling}')"));
            assert!(matches!(ending, Ending::Rejected(Reason::UniqueViolation { .. })), "{spelling}");
        }
    }
    let sql = format!("SELECT id FROM t WHERE m = 1 AND lower(name) = '{}'", name(6).to_lowercase());
    expect(&mut test_chain, &sql, "6");
    let answer = crate::begin(&test_chain, &sql);
    let reply = test_chain.reply(answer.next_query().unwrap()).unwrap();
    assert!(reply.len() < 20_000, "{} bytes", reply.len());
}
