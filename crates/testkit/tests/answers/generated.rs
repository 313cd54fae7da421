//! Ids, UUIDs and times that validators fill in.

use troth_model::{ColumnId, Datum, Ending, Expression, Reason, Rules, Statement, Value};
use troth_sql::{Command, Schema, parse};
use troth_testkit::TestChain;
use troth_verify::{Answer, AnswerBudget, AnswerError, Unforeseen};

use crate::{commit, expect, shown};

const SCHEMA: &str = "
    CREATE TABLE t (id SERIAL PRIMARY KEY, n BIGINT CHECK (n >= 0), other SMALLINT GENERATED ALWAYS AS IDENTITY);
    CREATE TABLE u (id UUID PRIMARY KEY DEFAULT gen_random_uuid(), n BIGINT, at TIMESTAMPTZ DEFAULT now() CHECK (at <= now()),
        day DATE NOT NULL DEFAULT current_date CHECK (day <= (now() AT TIME ZONE 'UTC')::date))";

/// Runs the transactions in one block.
fn endings(test_chain: &mut TestChain, transactions: Vec<Vec<Statement>>) -> Vec<Ending> {
    let signed = Vec::from_iter(transactions.into_iter().map(|one| test_chain.sign(&TestChain::key(0), one)));
    assert_eq!(test_chain.commit(&signed), []);
    signed.iter().map(|one| test_chain.receipt(one.id()).unwrap().ending).collect()
}

#[test]
fn ids_count_up_and_none_is_used_twice_or_spent_on_a_failure() {
    let mut test_chain = TestChain::new(SCHEMA);
    let block =
        ["(1), (2)", "(3), (-1)", "(4)"].map(|rows| test_chain.statements(&format!("INSERT INTO t (n) VALUES {rows}")));
    let ended = endings(&mut test_chain, block.into());
    assert!(matches!(ended[..], [Ending::Committed, Ending::Rejected(_), Ending::Committed]), "{ended:?}");
    commit(&mut test_chain, 0, "DELETE FROM t WHERE n = 4");
    commit(&mut test_chain, 1, "INSERT INTO t VALUES (DEFAULT, 5)");
    expect(&mut test_chain, "SELECT * FROM t ORDER BY id", "1 1 1; 2 2 2; 4 5 4");
}

#[test]
fn no_member_can_choose_an_id() {
    let mut test_chain = TestChain::new(SCHEMA);
    commit(&mut test_chain, 0, "INSERT INTO t (n) VALUES (1)");
    for sql in ["INSERT INTO t (id) VALUES (9)", "UPDATE t SET id = 9", "UPDATE t SET other = DEFAULT"] {
        assert!(parse(sql, &[], test_chain.catalogue()).unwrap_err().problem.contains("validators generate"));
    }
    let table = test_chain.catalogue().find("t").unwrap().0;
    let by_hand = [
        Statement::Insert { table, rows: vec![vec![9.into(), Value::Null, Value::PLACEHOLDER]] },
        Statement::Update {
            table,
            set: vec![(ColumnId(2), Expression::Value(9.into()))],
            condition: troth_model::Condition::TRUE,
        },
        Statement::Insert { table, rows: vec![vec![Value::PLACEHOLDER; 3]] },
    ];
    let ended = endings(&mut test_chain, by_hand.map(|one| vec![one]).into());
    let is_unsettable = |ending: &Ending| matches!(ending.reason(), Some(Reason::UnsettableColumn { .. }));
    assert!(
        ended[..2].iter().all(is_unsettable) && matches!(ended[2].reason(), Some(Reason::WrongType { .. })),
        "{ended:?}"
    );
}

#[test]
fn a_uuid_is_the_same_on_every_validator_and_depends_on_earlier_transactions() {
    let drawn = |before: &str| {
        let mut test_chain = TestChain::new(SCHEMA);
        let block = [before, "INSERT INTO u (n) VALUES (1), (2)"].map(|sql| test_chain.statements(sql));
        assert_eq!(endings(&mut test_chain, block.into()), [Ending::Committed, Ending::Committed]);
        test_chain.select("SELECT id FROM u WHERE n > 0 ORDER BY n").rows
    };
    let first = drawn("INSERT INTO t (n) VALUES (1)");
    assert_eq!(first, drawn("INSERT INTO t (n) VALUES (1)"));
    assert!(first[0] != first[1] && first[0][0].to_string().as_bytes()[14] == b'4');
    // A rival who foresees the UUID changes it by trying to take it.
    assert_ne!(first[0], drawn(&format!("INSERT INTO u (id) VALUES ('{}')", first[0][0]))[0]);
}

#[test]
fn now_is_the_time_of_the_block() {
    let mut test_chain = TestChain::new(SCHEMA);
    let date = |test_chain: &TestChain| {
        let seconds = troth_model::time::from_micros(test_chain.header().time.int() * 1000);
        Datum::time(seconds).unwrap().to_string()
    };
    commit(&mut test_chain, 0, "INSERT INTO u (n) VALUES (1); INSERT INTO u (n, at) VALUES (2, NULL), (3, now())");
    let inserted = date(&test_chain);
    assert_eq!(shown(&test_chain.select("SELECT at FROM u ORDER BY n").rows), format!("{inserted}; -; {inserted}"));
    commit(
        &mut test_chain,
        0,
        "UPDATE u SET at = now(), day = current_date WHERE n = 1; UPDATE u SET at = DEFAULT WHERE n = 2",
    );
    let updated = date(&test_chain);
    expect(&mut test_chain, "SELECT DISTINCT at, day FROM u WHERE n < 3", &format!("{updated} {}", &updated[..10]));
    for sql in ["UPDATE u SET at = now() + 1", "INSERT INTO u (day) VALUES ('2999-01-01')"] {
        assert!(matches!(test_chain.write(0, sql), Ending::Rejected(Reason::CheckViolation { .. })), "{sql}");
    }
    for sql in ["SELECT gen_random_uuid() FROM u", "UPDATE u SET id = DEFAULT"] {
        assert!(parse(sql, &[], test_chain.catalogue()).is_err(), "{sql}");
    }
}

#[test]
fn a_transaction_cannot_read_what_is_yet_to_be_generated() {
    let test_chain = TestChain::new(SCHEMA);
    let Ok(Command::Select(plan)) = parse("SELECT * FROM u", &[], test_chain.catalogue()) else {
        panic!("it is a query")
    };
    for sql in ["INSERT INTO u (n) VALUES (1)", "UPDATE u SET at = now()"] {
        let answer = Answer::new(plan.clone(), AnswerBudget::default())
            .in_transaction(&test_chain.statements(sql), test_chain.catalogue());
        assert!(matches!(answer, Err(AnswerError::Unforeseen(Unforeseen::Generated))), "{sql}");
    }
}

#[test]
fn released_rules_generate_nothing() {
    for column in
        ["SERIAL", "INT GENERATED ALWAYS AS IDENTITY", "TIMESTAMPTZ DEFAULT now()", "TIMESTAMPTZ CHECK (a < now())"]
    {
        assert!(
            Schema::with_rules(Rules::V1).read(&format!("CREATE TABLE t (id INT PRIMARY KEY, a {column})")).is_err()
        );
    }
    let mut schema = Schema::with_rules(Rules::V1);
    schema.read("CREATE TABLE t (id INT PRIMARY KEY, at TIMESTAMPTZ)").unwrap();
    let mut test_chain = TestChain::with_catalogue(schema.finish());
    commit(&mut test_chain, 0, "INSERT INTO t VALUES (1, '2026-03-01')");
    let table = test_chain.catalogue().find("t").unwrap().0;
    let by_hand = [
        Statement::Insert { table, rows: vec![vec![2.into(), Value::PLACEHOLDER]] },
        Statement::Update {
            table,
            set: vec![(ColumnId(3), Expression::Column(ColumnId::NOW))],
            condition: troth_model::Condition::TRUE,
        },
    ];
    let ended = endings(&mut test_chain, by_hand.map(|one| vec![one]).into());
    assert!(matches!(ended[..], [Ending::Rejected(Reason::WrongType { .. }), Ending::Committed]), "{ended:?}");
    expect(&mut test_chain, "SELECT * FROM t", "1 -");
}
