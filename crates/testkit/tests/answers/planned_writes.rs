//! What the comparison with PostgreSQL cannot show of `ON CONFLICT` and `RETURNING`: races, and generated values.

use crate::{STINGY, commit, expect, shown};
use troth_client::{Invalid, PagedQuery, Session};
use troth_model::{Ending, Receipt};
use troth_sql::Command;
use troth_testkit::{Ran, TestChain};

const SCHEMA: &str = "
    CREATE TABLE jars (id INT PRIMARY KEY, owner TEXT, shelf INT, coins INT, seen TIMESTAMPTZ, UNIQUE (owner, shelf));
    CREATE TABLE notes (id BIGSERIAL PRIMARY KEY, words TEXT UNIQUE, n INT, at TIMESTAMPTZ DEFAULT now());
    CREATE TABLE tickets (id UUID PRIMARY KEY DEFAULT gen_random_uuid(), n INT);";

fn begin(chain: &TestChain) -> Session {
    let mut session = Session::default();
    chain.run(&mut session, "BEGIN").unwrap();
    session
}

fn rows(chain: &TestChain, session: &mut Session, sql: &str) -> String {
    let Ran::Rows { rows, .. } = chain.run(session, sql).unwrap() else { panic!("{sql} gave no rows") };
    shown(&rows)
}

/// Runs a statement that ends a transaction.
fn end(chain: &mut TestChain, mut session: Session, sql: &str) -> Receipt {
    let Ran::Commit(body) = chain.run(&mut session, sql).unwrap() else { panic!("{sql} did not commit") };
    let signed = chain.sign(&TestChain::key(0), body);
    assert_eq!(chain.commit(std::slice::from_ref(&signed)), []);
    chain.receipt(signed.id()).unwrap()
}

/// Commits a write by itself, lets `meanwhile` commit too, and only then reads what the first returns.
fn returned(chain: &mut TestChain, sql: &str, meanwhile: &str) -> String {
    let Receipt { version, ending, .. } = end(chain, Session::default(), sql);
    assert_eq!(ending, Ending::Committed);
    commit(chain, 1, meanwhile);
    let Ok(Command::PlannedWrite(plan)) = troth_sql::parse(sql, &[], chain.catalogue()) else { panic!("{sql}") };
    shown(&chain.complete(&mut PagedQuery::returned_by(plan, version)).unwrap())
}

#[test]
fn an_upsert_aborts_only_if_another_write_touches_its_keys() {
    let others = [
        ("INSERT INTO jars (id) VALUES (2)", true),
        ("UPDATE jars SET coins = 7 WHERE id = 1", true),
        ("DELETE FROM jars WHERE id = 1", true),
        ("INSERT INTO jars (id) VALUES (3)", false),
    ];
    for action in ["NOTHING", "UPDATE SET coins = jars.coins + excluded.coins"] {
        for (other, aborts) in others {
            let mut chain = TestChain::new(SCHEMA);
            commit(&mut chain, 0, "INSERT INTO jars (id, coins) VALUES (1, 10)");
            let mut session = begin(&chain);
            let upsert = format!("INSERT INTO jars (id, coins) VALUES (1, 5), (2, 5) ON CONFLICT (id) DO {action}");
            assert_eq!(rows(&chain, &mut session, &upsert), "");
            commit(&mut chain, 1, other);
            match end(&mut chain, session, "COMMIT").ending {
                Ending::Aborted(_) if aborts => {}
                Ending::Committed if !aborts => {}
                ending => panic!("{action} beside {other}: {ending:?}"),
            }
        }
    }
}

#[test]
fn each_write_meets_the_earlier_ones_of_its_transaction() {
    let mut chain = TestChain::new(SCHEMA);
    let many = Vec::from_iter((10..60).map(|n| format!("({n}, 'bo', {n}, 0)"))).join(", ");
    commit(&mut chain, 0, &format!("INSERT INTO jars VALUES {many}"));
    chain.budget = STINGY;
    let mut session = begin(&chain);
    let mut run = |sql: &str| rows(&chain, &mut session, sql);
    let some = "(1, 'al', 1), (2, 'al', 1), (1, 'al', 2), (3, 'al', NULL), (4, 'al', NULL), (5, 'bo', 10), (6, '', 1), (7, '', 1)";
    assert_eq!(run(&format!("INSERT INTO jars VALUES {some} ON CONFLICT DO NOTHING RETURNING id")), "1; 3; 4; 6");
    let add = "ON CONFLICT (shelf, owner) DO UPDATE SET coins = coalesce(j.coins, 0) + 5 RETURNING j.coins";
    assert_eq!(run(&format!("INSERT INTO jars AS j VALUES (9, 'al', 1) {add}")), "5");
    assert_eq!(run(&format!("INSERT INTO jars AS j VALUES (9, 'al', 1) {add}")), "10");
    assert_eq!(run(&format!("INSERT INTO jars AS j VALUES {many} {add}")), ["5"; 50].join("; "));
    assert_eq!(run("DELETE FROM jars WHERE id = 1 RETURNING coins"), "10");
    assert_eq!(run(&format!("INSERT INTO jars AS j VALUES (9, 'al', 1) {add}")), "-");
    assert_eq!(end(&mut chain, session, "COMMIT").ending, Ending::Committed);
    expect(&mut chain, "SELECT count(*), sum(coins) FROM jars", "54 250");
}

#[test]
fn foreseen_ids_are_the_stored_ones_or_nothing_commits() {
    let mut chain = TestChain::new(SCHEMA);
    commit(&mut chain, 0, "INSERT INTO notes (words) VALUES ('kept'), ('gone')");
    commit(&mut chain, 0, "DELETE FROM notes WHERE id = 2");
    let upsert =
        "INSERT INTO notes (words) VALUES ('b'), ('kept'), ('a') ON CONFLICT (words) DO UPDATE SET n = 0 RETURNING id";
    let mut session = begin(&chain);
    assert_eq!(rows(&chain, &mut session, upsert), "3; 1; 4");
    chain.run(&mut session, "INSERT INTO notes DEFAULT VALUES").unwrap();
    assert_eq!(rows(&chain, &mut session, "INSERT INTO notes (words) VALUES ('c') RETURNING id"), "6");
    assert_eq!(end(&mut chain, session, "COMMIT").ending, Ending::Committed);
    expect(&mut chain, "SELECT id, words FROM notes ORDER BY id", "1 kept; 3 b; 4 a; 5 -; 6 c");

    // The second takes an id and leaves no row.
    for other in [
        &["INSERT INTO notes (n) VALUES (1)"][..],
        &["INSERT INTO notes (n) VALUES (2)", "DELETE FROM notes WHERE n = 2"],
    ] {
        let mut session = begin(&chain);
        rows(&chain, &mut session, "INSERT INTO notes (words) VALUES ('late') RETURNING id");
        let Ok(Ran::Commit(body)) = chain.run(&mut session, "COMMIT") else { panic!("it did not commit") };
        let statements = Vec::from_iter(other.iter().flat_map(|sql| chain.statements(sql)));
        let both = [chain.sign(&TestChain::key(1), statements), chain.sign(&TestChain::key(0), body)];
        chain.commit(&both);
        let ending = chain.receipt(both[1].id()).unwrap().ending;
        assert!(matches!((&ending, other), (Ending::Aborted(_), _) | (Ending::Rejected(_), [_, _])), "{ending:?}");
    }
}

#[test]
fn what_only_validators_know_is_returned_after_the_commit() {
    let mut chain = TestChain::new(SCHEMA);
    for sql in [
        "INSERT INTO notes (n) VALUES (1) RETURNING at",
        "INSERT INTO tickets (n) VALUES (1) RETURNING *",
        "INSERT INTO jars VALUES (1) RETURNING _since",
        "INSERT INTO jars VALUES (1) ON CONFLICT (id) DO UPDATE SET seen = now() RETURNING seen",
        "UPDATE jars SET seen = now() RETURNING seen IS NULL",
    ] {
        let mut session = begin(&chain);
        assert!(matches!(chain.run(&mut session, sql), Err(Invalid::Unforeseeable(_))), "{sql}");
        assert!(matches!(chain.run(&mut session, "COMMIT"), Err(Invalid::Spoiled)), "{sql}");
    }
    let mut returned = |sql, meanwhile| returned(&mut chain, sql, meanwhile);
    let tickets = "INSERT INTO tickets (n) VALUES (3), (1), (4), (1), (5) RETURNING n, length(id::text)";
    assert_eq!(returned(tickets, "DELETE FROM tickets"), "3 36; 1 36; 4 36; 1 36; 5 36");
    let notes = "INSERT INTO notes (words) VALUES ('z'), (NULL), (NULL) RETURNING id, at IS NULL";
    assert_eq!(returned(notes, "UPDATE notes SET n = 1"), "1 false; 2 false; 3 false");
    let upsert = "INSERT INTO notes (words, n) VALUES ('y', 2), ('z', 2) ON CONFLICT (words) \
                  DO UPDATE SET n = notes.n + excluded.n, at = excluded.at RETURNING id, n";
    assert_eq!(returned(upsert, "UPDATE notes SET n = 8"), "4 2; 1 3");
    assert_eq!(returned("UPDATE notes SET n = n + 1 WHERE id = 1 RETURNING n", "UPDATE notes SET n = 0"), "9");
    assert_eq!(returned("DELETE FROM notes WHERE id = 4 RETURNING words", "DELETE FROM notes"), "y");
}

#[test]
fn an_upsert_that_changes_its_conflict_key_returns_rows_in_the_proposed_order() {
    let by_id = "(id) VALUES (3), (9), (1), (2) ON CONFLICT (id) DO UPDATE SET";
    let by_shelf =
        "VALUES (7, 'al', 3), (8, 'bo', 1), (9, 'al', 1) ON CONFLICT (owner, shelf) DO UPDATE SET shelf = NULL";
    for (upsert, ids) in [
        (format!("{by_id} id = jars.id + 100"), "103; 9; 101; 102"),
        (format!("{by_id} id = jars.shelf * 10 WHERE jars.id > 1"), "30; 9; 20"),
        ("(id) VALUES (2), (2), (1) ON CONFLICT (id) DO UPDATE SET id = -jars.id".into(), "-2; 2; -1"),
        (by_shelf.into(), "3; 8; 1"),
        (format!("{by_shelf}, seen = now()"), "3; 8; 1"),
    ] {
        let mut chain = TestChain::new(SCHEMA);
        commit(&mut chain, 0, "INSERT INTO jars VALUES (1, 'al', 1), (2, 'al', 2), (3, 'al', 3)");
        let sql = format!("INSERT INTO jars {upsert} RETURNING id");
        assert_eq!(returned(&mut chain, &sql, "UPDATE jars SET coins = 1"), ids, "{sql}");
    }
}

#[test]
fn a_write_does_not_abort_for_rows_beside_those_that_it_depends_on() {
    for (mine, other) in [
        (
            "INSERT INTO jars (id, owner, shelf) VALUES (1, 'a', 1), (2, 'b', 2) ON CONFLICT (owner, shelf) DO NOTHING",
            "INSERT INTO jars (id, owner, shelf) VALUES (3, 'a', 2)",
        ),
        ("INSERT INTO notes (n) VALUES (2) RETURNING id", "UPDATE notes SET n = 3"),
    ] {
        let mut chain = TestChain::new(SCHEMA);
        commit(&mut chain, 0, "INSERT INTO notes (n) VALUES (1)");
        let mut session = begin(&chain);
        rows(&chain, &mut session, mine);
        commit(&mut chain, 1, other);
        assert_eq!(end(&mut chain, session, "COMMIT").ending, Ending::Committed, "{mine}");
    }
}

#[test]
fn an_upsert_may_list_a_child_before_its_new_parent() {
    let mut chain = TestChain::new("CREATE TABLE tree (id INT PRIMARY KEY, parent INT REFERENCES tree)");
    commit(&mut chain, 0, "INSERT INTO tree VALUES (1, NULL)");
    let upsert =
        "INSERT INTO tree VALUES (2, 3), (1, 3), (3, NULL) ON CONFLICT (id) DO UPDATE SET parent = excluded.parent";
    assert_eq!(end(&mut chain, Session::default(), upsert).ending, Ending::Committed);
    expect(&mut chain, "SELECT * FROM tree ORDER BY id", "1 3; 2 3; 3 -");
}
