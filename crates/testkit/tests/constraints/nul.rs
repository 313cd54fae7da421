//! PostgreSQL's clients take a NUL byte for the end of a text, so one row that held it would spoil their answers.

use troth_model::{ColumnId, Condition, Datum, Ending, Expression, Statement, TableId, Type, Value};
use troth_sql::ErrorKind;
use troth_testkit::TestChain;

const SCHEMA: &str = "CREATE TABLE t (id BIGINT PRIMARY KEY, name TEXT, data BYTEA)";
const TABLE: TableId = TableId(3);
const NAME: ColumnId = ColumnId(3);

#[test]
fn the_client_refuses_it_in_a_literal_and_in_a_parameter() {
    let test_chain = TestChain::new(SCHEMA);
    let key = TestChain::key(99).public();
    let grant = format!("GRANT KEY '{key}' TO $1 WITH PROOF '{}'", "00".repeat(64));
    for sql in ["INSERT INTO t VALUES (1, $1)", "UPDATE t SET name = $1", &grant] {
        let as_parameter = troth_sql::parse(sql, &[Datum::Text("a\0b".into())], test_chain.catalogue());
        let as_literal = troth_sql::parse(&sql.replace("$1", "'a\0b'"), &[], test_chain.catalogue());
        for error in [as_parameter.unwrap_err(), as_literal.unwrap_err()] {
            assert_eq!((error.kind, error.problem.as_str()), (ErrorKind::NulInText, "text may not hold a NUL byte"));
        }
    }
}

#[test]
fn validators_refuse_it_in_a_transaction_that_was_made_by_hand() {
    let mut test_chain = TestChain::new(SCHEMA);
    assert_eq!(test_chain.write(1, r"INSERT INTO t VALUES (1, 'a', '\x610062')"), Ending::Committed);
    let set = |value| Statement::Update { table: TABLE, set: vec![(NAME, value)], condition: Condition::TRUE };
    for statement in [
        Statement::Insert { table: TABLE, rows: vec![vec![2.into(), "a\0b".into(), Value::Null]] },
        set(Expression::Value("\0".into())),
        set(Expression::Column(ColumnId(4))),
    ] {
        let transaction = test_chain.sign(&TestChain::key(1), vec![statement]);
        test_chain.commit(std::slice::from_ref(&transaction));
        let ending = test_chain.receipt(transaction.id()).unwrap().ending;
        assert_eq!(ending.reason().unwrap().to_string(), "t.name may not hold a NUL byte");
    }
}

#[test]
fn a_csv_field_and_the_genesis_state_cannot_hold_it() {
    assert!(Type::Text { chars_max: None }.parse("a\0b").unwrap_err().contains("NUL"));
    let loaded = TestChain::with_rows(SCHEMA, |genesis| genesis.insert(TABLE, [1.into(), "a\0b".into(), Value::Null]));
    assert_eq!(loaded.err().unwrap().to_string(), "t.name may not hold a NUL byte");
}
