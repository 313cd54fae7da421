//! A transaction's writes are held to the schema as they are made. `agreement/postgres` compares that with PostgreSQL.

use troth_client::{Action, Invalid, Session, TransactionBody};
use troth_model::{Ending, Reason, Rules};
use troth_sql::{Schema, Writer};
use troth_testkit::{Ran, TestChain};
use troth_verify::AnswerError;

const SCHEMA: &str = "
    CREATE TABLE funds (id INT PRIMARY KEY, charity BIGINT NOT NULL, n INT CHECK (n >= 0), OWNED BY (charity));
    CREATE TABLE gifts (id INT PRIMARY KEY, fund INT REFERENCES funds, code TEXT UNIQUE);
    CREATE INDEX ON gifts (fund);
    CREATE TABLE pairs (a INT, b INT, PRIMARY KEY (a, b));
    CREATE TABLE names (id SERIAL PRIMARY KEY, name TEXT, at TIMESTAMPTZ DEFAULT now(), CHECK (name <> '' AND at <= now()));
    CREATE UNIQUE INDEX ON names (lower(name));
    CREATE TABLE tags (id SERIAL PRIMARY KEY, name INT REFERENCES names);
    CREATE TABLE books (id INT PRIMARY KEY, entry INT NOT NULL, amount INT NOT NULL, FOR EACH (entry) CHECK (sum(amount) = 0));";

fn chain() -> TestChain {
    let mut chain = TestChain::new(SCHEMA);
    for sql in ["INSERT INTO funds VALUES (1, 1, 5), (2, 1, 5)", "INSERT INTO gifts VALUES (0, 1, 'first')"] {
        assert_eq!(chain.write(1, sql), Ending::Committed);
    }
    chain
}

fn begin(chain: &TestChain, statements: &[&str]) -> Session {
    let mut session = Session::of_writer(Writer::new(TestChain::key(1).public()));
    for sql in ["BEGIN"].iter().chain(statements) {
        chain.run(&mut session, sql).unwrap_or_else(|error| panic!("{sql}: {error}"));
    }
    session
}

#[track_caller]
fn violation(chain: &TestChain, session: &mut Session, sql: &str) -> String {
    match chain.run(session, sql) {
        Err(Invalid::Answer(AnswerError::Violation(reason))) => reason.code().into(),
        other => panic!("{other:?}"),
    }
}

fn body(chain: &TestChain, mut session: Session) -> TransactionBody {
    let Ok(Ran::Commit(body)) = chain.run(&mut session, "COMMIT") else { panic!("it cannot commit") };
    body
}

fn commit(chain: &mut TestChain, session: Session) -> Ending {
    let signed = chain.sign(&TestChain::key(1), body(chain, session));
    chain.commit(std::slice::from_ref(&signed));
    chain.receipt(signed.id()).unwrap().ending
}

#[test]
fn a_checked_write_reports_no_read_and_so_does_not_abort() {
    let mut chain = chain();
    let writes = ["SAVEPOINT a", "UPDATE funds SET n = n + 1 WHERE id = 1", "INSERT INTO gifts VALUES (1, 2, 'a')"];
    assert_eq!(body(&chain, begin(&chain, &writes)).reads, None);
    let session = begin(&chain, &writes);
    assert_eq!(chain.write(1, "UPDATE funds SET n = 100"), Ending::Committed);
    assert_eq!(commit(&mut chain, session), Ending::Committed);
}

#[test]
fn a_write_is_checked_by_the_case_and_the_alphabet_of_its_unique_index() {
    for (rules, function, twins) in [
        (Rules::V3, "lower", [true, false, false, false]),
        (Rules::V4, "lower", [true, true, false, true]),
        (Rules::V4, "upper", [true, true, true, false]),
    ] {
        let mut schema = Schema::with_rules(rules);
        let table = "CREATE TABLE t (id INT PRIMARY KEY, name TEXT)";
        schema.read(&format!("{table}; CREATE UNIQUE INDEX ON t ({function}(name))")).unwrap();
        let mut chain = TestChain::with_catalogue(schema.finish());
        assert_eq!(chain.write(1, "INSERT INTO t VALUES (0, 'kéσ')"), Ending::Committed);
        for (name, is_twin) in ["Kéσ", "kÉσ", "kéς", "\u{212a}éσ"].into_iter().zip(twins) {
            let insert = format!("INSERT INTO t VALUES (1, '{name}')");
            if is_twin {
                assert_eq!(violation(&chain, &mut begin(&chain, &[]), &insert), "unique_violation");
                assert!(matches!(chain.write(1, &insert), Ending::Rejected(Reason::UniqueViolation { .. })));
            } else {
                let session = begin(&chain, &[&insert, "DELETE FROM t WHERE id = 1"]);
                assert_eq!(commit(&mut chain, session), Ending::Committed, "{function} {name}");
            }
        }
    }
}

#[test]
fn a_later_query_shows_the_height_at_which_a_write_was_checked() {
    let mut chain = chain();
    let mut session = begin(&chain, &["INSERT INTO gifts VALUES (1, 2, 'a')"]);
    assert_eq!(chain.write(1, "INSERT INTO gifts VALUES (1, 1, 'b')"), Ending::Committed);
    let shown = chain.run(&mut session, "SELECT code FROM gifts WHERE id = 1");
    assert!(matches!(shown, Ok(Ran::Rows { rows, .. }) if rows.len() == 1));
}

#[test]
fn a_failure_after_a_savepoint_counts_as_a_read_of_what_it_told() {
    for (failing, change, commits) in [
        ("INSERT INTO gifts VALUES (0)", "INSERT INTO gifts VALUES (8)", true),
        ("INSERT INTO gifts VALUES (0) RETURNING id", "INSERT INTO gifts VALUES (8)", true),
        ("INSERT INTO gifts VALUES (0)", "DELETE FROM gifts", false),
        ("INSERT INTO gifts VALUES (7, 3)", "INSERT INTO funds VALUES (3, 1)", false),
        ("UPDATE funds SET n = n - 6 WHERE id = 2", "UPDATE funds SET n = 6 WHERE id = 2", false),
        ("SELECT 1 / (n - 5) FROM funds", "UPDATE funds SET n = 6", false),
    ] {
        let mut chain = chain();
        let mut session = begin(&chain, &["SAVEPOINT a"]);
        assert!(chain.run(&mut session, failing).is_err());
        for sql in ["ROLLBACK TO a", "INSERT INTO pairs VALUES (1, 1)"] {
            chain.run(&mut session, sql).unwrap();
        }
        assert_eq!(chain.write(1, change), Ending::Committed);
        assert_eq!(commit(&mut chain, session) == Ending::Committed, commits, "{failing}, then {change}");
    }
}

#[test]
fn only_a_savepoint_from_before_a_failure_undoes_it() {
    let chain = chain();
    for after in [&[][..], &["RELEASE a"], &["SAVEPOINT b", "ROLLBACK TO b"], &["ROLLBACK TO a", "ROLLBACK TO b"]] {
        let mut session = begin(&chain, &["SAVEPOINT a"]);
        assert_eq!(violation(&chain, &mut session, "INSERT INTO funds VALUES (3, 2)"), "not_owner");
        after.iter().for_each(|sql| drop(chain.run(&mut session, sql)));
        assert!(matches!(chain.run(&mut session, "COMMIT"), Err(Invalid::Spoiled)), "{after:?}");
    }
}

#[test]
fn what_validators_have_yet_to_generate_fails_no_sound_write() {
    let mut chain = chain();
    let sound = [
        "INSERT INTO names (name) VALUES ('Ana'), ('Bo')",
        "INSERT INTO tags (name) VALUES (2)",
        "UPDATE names SET name = 'Cy' WHERE id = 1",
        "INSERT INTO names (name) VALUES ('ana')",
    ];
    let session = begin(&chain, &sound);
    assert_eq!(commit(&mut chain, session), Ending::Committed);
    for (sql, code) in [
        ("INSERT INTO names (name) VALUES ('BO')", "unique_violation"),
        ("INSERT INTO names (name) VALUES ('di')", "unique_violation"),
        ("INSERT INTO names (name) VALUES ('')", "check_violation"),
        ("INSERT INTO names (name, at) VALUES ('Ed', '2999-01-01')", "check_violation"),
    ] {
        let mut session = begin(&chain, &["INSERT INTO names (name) VALUES ('Di')"]);
        assert_eq!(violation(&chain, &mut session, sql), code, "{sql}");
    }
    // The block that includes it may well be a minute later.
    let soon = chain.header().time.int() / 1000 + 60;
    begin(&chain, &[&format!("INSERT INTO names (name, at) VALUES ('Ed', {soon})")]);
}

#[test]
fn a_rule_over_sums_is_checked_only_at_the_commit() {
    let mut chain = chain();
    let halves = ["INSERT INTO books VALUES (1, 1, 50)", "INSERT INTO books VALUES (2, 1, -50)"];
    let [half, whole] = [&halves[..1], &halves].map(|writes| begin(&chain, writes));
    assert!(matches!(commit(&mut chain, half), Ending::Rejected(Reason::GroupViolation { .. })));
    assert_eq!(commit(&mut chain, whole), Ending::Committed);
}

#[test]
fn a_parent_is_held_back_by_the_one_child_that_its_transaction_has_left() {
    let mut chain = chain();
    assert_eq!(chain.write(1, &insert("gifts", 500, |n| format!("{n}, 2"))), Ending::Committed);
    let mut session = begin(&chain, &["DELETE FROM gifts WHERE id > 0 AND id < 500", "SAVEPOINT a"]);
    assert_eq!(violation(&chain, &mut session, "DELETE FROM funds WHERE id = 2"), "still_referenced");
    for sql in ["ROLLBACK TO a", "UPDATE gifts SET fund = 1 WHERE id = 500", "DELETE FROM funds WHERE id = 2"] {
        chain.run(&mut session, sql).unwrap();
    }
    assert_eq!(commit(&mut chain, session), Ending::Committed);
}

fn insert(table: &str, count: usize, row: impl Fn(usize) -> String) -> String {
    format!("INSERT INTO {table} VALUES {}", Vec::from_iter((1..=count).map(|n| format!("({})", row(n)))).join(", "))
}

/// The round trips that each of these statements of one transaction takes.
fn round_trips(statements: &[&str]) -> Vec<u32> {
    let chain = chain();
    let mut session = begin(&chain, &[]);
    let count = |sql: &&str| match session.read(sql, &[], chain.catalogue()).unwrap() {
        Action::Read(mut reading) => {
            chain.complete(&mut reading).unwrap();
            session.finish(*reading).replies
        }
        _ => 0,
    };
    statements.iter().map(count).collect()
}

#[test]
fn a_check_takes_a_round_trip_for_each_table_that_it_needs_and_few_more_for_thousands_of_rows() {
    // The first asks for the parent too, and the fourth for the signer's member.
    let small = [
        "INSERT INTO gifts VALUES (1, 1, 'a')",
        "INSERT INTO gifts VALUES (2, 1, 'b')",
        "UPDATE gifts SET fund = NULL WHERE id = 1",
        "UPDATE funds SET n = 1 WHERE id = 1",
        "UPDATE funds SET n = 1 WHERE id = 2",
        "DELETE FROM funds WHERE id = 2",
        "INSERT INTO tags (name) VALUES (NULL)",
    ];
    assert_eq!(round_trips(&small), [2, 1, 1, 2, 1, 2, 0]);
    let large = [
        &*insert("gifts", 3000, |n| format!("{n}, {}, 'code {n}'", 1 + n % 2)),
        "UPDATE gifts SET fund = 1",
        &insert("pairs", 3000, |n| format!("{}, {n}", n % 30)),
        &insert("pairs", 3000, |n| format!("{n}, 0")),
        &insert("names (name)", 3000, |n| format!("'Charity {n}'")),
    ];
    assert_eq!(round_trips(&large), [3, 1, 1, 16, 250]);
}

#[test]
fn single_inserts_of_rising_keys_share_a_few_round_trips() {
    let mut chain = chain();
    assert_eq!(chain.write(1, "INSERT INTO gifts VALUES (700, 1, 'c0800')"), Ending::Committed);
    assert_eq!(chain.write(1, "INSERT INTO pairs VALUES (1, 700)"), Ending::Committed);
    let mut session = begin(&chain, &["SAVEPOINT a"]);
    let inserts = (1..1000).filter(|n| ![700, 800].contains(n)).flat_map(|n| {
        [format!("INSERT INTO gifts VALUES ({n}, 1, 'c{n:04}')"), format!("INSERT INTO pairs VALUES (1, {n})")]
    });
    let replies = replies_for(&chain, &mut session, inserts);
    assert!(replies <= 30, "{replies}");
    // These are at the end of a gap, and within one.
    for row in
        ["gifts VALUES (700, 1, 'x')", "gifts VALUES (800, 1, 'c0800')", "pairs VALUES (1, 700)", "pairs VALUES (1, 5)"]
    {
        chain.run(&mut session, "SAVEPOINT b").unwrap();
        assert_eq!(violation(&chain, &mut session, &format!("INSERT INTO {row}")), "unique_violation");
        chain.run(&mut session, "ROLLBACK TO b").unwrap();
    }
    assert_eq!(commit(&mut chain, session), Ending::Committed);
}

#[test]
#[should_panic(expected = "WC3:")]
fn single_inserts_of_random_keys_share_a_few_round_trips() {
    let mut chain = chain();
    let taken = Vec::from_iter((1..=200).map(|n| format!("({}, 0)", 2 * n))).join(", ");
    assert_eq!(chain.write(1, &format!("INSERT INTO pairs VALUES {taken}")), Ending::Committed);
    let inserts = (0..200).map(|n| format!("INSERT INTO pairs VALUES ({}, 0)", n * 37 % 200 * 2 + 1));
    let replies = replies_for(&chain, &mut begin(&chain, &[]), inserts);
    assert!(replies <= 30, "WC3: {replies} round trips");
}

fn replies_for(chain: &TestChain, session: &mut Session, writes: impl Iterator<Item = String>) -> u64 {
    let replies = writes.map(|sql| match session.read(&sql, &[], chain.catalogue()).unwrap() {
        Action::Read(mut reading) => chain.complete(&mut reading).map(|_| session.finish(*reading).replies).unwrap(),
        _ => 0,
    });
    replies.map(|replies| replies as u64).sum()
}

/// A transaction leaves its ids and UUIDs to validators under rules 3, and under any rules if it has no key to reserve with.
#[test]
fn a_foreign_key_may_refer_to_just_those_keys_that_would_be_generated() {
    for rules in [Rules::V3, Rules::V4] {
        let mut schema = Schema::with_rules(rules);
        let tables = "
            CREATE TABLE p (id SERIAL PRIMARY KEY, n INT); CREATE TABLE u (id UUID PRIMARY KEY DEFAULT gen_random_uuid(), n INT);
            CREATE TABLE d (day DATE PRIMARY KEY DEFAULT current_date, n INT);
            CREATE TABLE c (id INT PRIMARY KEY, p INT REFERENCES p, u UUID REFERENCES u, d DATE REFERENCES d)";
        schema.read(tables).unwrap();
        let mut chain = crate::governed(schema.finish());
        crate::commit(&mut chain, 1, "INSERT INTO p (n) VALUES (0), (9)");
        crate::commit(&mut chain, 1, "DELETE FROM p WHERE n = 9");
        let today = crate::shown(&chain.select("SELECT current_date").rows);
        let two = "INSERT INTO p (n) VALUES (1), (2)";
        let moved = [two, "UPDATE p SET n = 7 WHERE n = 1", "DELETE FROM p WHERE n = 2"];
        let unforeseen = [two, "UPDATE p SET n = 7 WHERE id = 1"];
        for (parents, column, value, has_parent) in [
            (&[two][..], "p", "1", true),
            (&[two], "p", "2", false),
            (&[two], "p", "4", true),
            (&[two], "p", "5", false),
            (&moved, "p", "3", true),
            (&moved, "p", "4", false),
            (&unforeseen, "p", "3", true),
            (&unforeseen, "p", "5", false),
            (&["INSERT INTO u (n) VALUES (1)"], "u", "00000000-0000-4000-8000-000000000000", false),
            (&["INSERT INTO d (n) VALUES (1)"], "d", &today, true),
            (&["INSERT INTO d (n) VALUES (1)"], "d", "1999-01-01", false),
        ] {
            let (mut session, child) =
                (begin(&chain, parents), format!("INSERT INTO c (id, {column}) VALUES (1, '{value}')"));
            if has_parent {
                [&*child, "SELECT * FROM c"].into_iter().for_each(|sql| drop(chain.run(&mut session, sql).unwrap()));
            } else {
                assert_eq!(violation(&chain, &mut session, &child), "missing_parent", "{parents:?}; {child}");
            }
        }
    }
}
