//! What the comparison with PostgreSQL cannot show of `ON CONFLICT` and `RETURNING`: races, and generated values.

use crate::{STINGY, commit, expect, shown};
use troth_client::{Invalid, PagedQuery, Session};
use troth_model::{Ending, Receipt};
use troth_sql::Command;
use troth_testkit::{Ran, TestChain};
use troth_verify::AnswerError;

const SCHEMA: &str = "
    CREATE TABLE jars (id INT PRIMARY KEY, owner TEXT, shelf INT, coins INT, seen TIMESTAMPTZ, UNIQUE (owner, shelf));
    CREATE TABLE notes (id BIGSERIAL PRIMARY KEY, words TEXT UNIQUE, n INT, at TIMESTAMPTZ DEFAULT now());
    CREATE TABLE tickets (id UUID PRIMARY KEY DEFAULT gen_random_uuid(), n INT);";

/// Under these rules a client generates no value, and validators run no upsert.
fn under_rules_3(text: &str) -> TestChain {
    let mut schema = troth_sql::Schema::with_rules(troth_model::Rules::V3);
    schema.read(text).unwrap();
    TestChain::with_catalogue(schema.finish())
}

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
            let mut chain = under_rules_3(SCHEMA);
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
    let mut chain = under_rules_3(SCHEMA);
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

#[test]
fn an_upsert_that_assigns_to_keys_may_list_a_child_before_its_new_parent() {
    for rows in [
        "(3, 'c', 'd'), (2, 'b', 'd'), (4, 'd', NULL)",
        "(3, 'c', 'd'), (2, 'z', 'd'), (4, 'd', NULL)",
        "(3, 'c', 'b'), (2, 'z', NULL), (4, 'b', NULL)",
        "(3, 'c', 'z'), (1, 'z', NULL), (2, 'b', NULL)",
    ] {
        assert_eq!(upsert_into_tree(rows), Ending::Committed, "{rows}");
    }
}

#[test]
#[should_panic(expected = "W2:")]
fn an_upsert_may_rename_a_parent_together_with_its_child() {
    assert_eq!(upsert_into_tree("(1, 'z', NULL), (2, 'b', 'z')"), Ending::Committed, "W2: each update needs the other");
}

fn upsert_into_tree(rows: &str) -> Ending {
    let mut chain =
        TestChain::new("CREATE TABLE tree (id INT PRIMARY KEY, code TEXT UNIQUE, parent TEXT REFERENCES tree (code))");
    commit(&mut chain, 0, "INSERT INTO tree VALUES (1, 'a', NULL), (2, 'b', 'a')");
    let set = "code = excluded.code, parent = excluded.parent";
    end(&mut chain, Session::default(), &format!("INSERT INTO tree VALUES {rows} ON CONFLICT (id) DO UPDATE SET {set}"))
        .ending
}

#[test]
fn a_write_whose_returning_fails_on_a_generated_value_is_not_sent() {
    let mut chain = under_rules_3(SCHEMA);
    commit(&mut chain, 0, "INSERT INTO notes (n) VALUES (0)");
    for sql in [
        "INSERT INTO notes (n) VALUES (0) RETURNING id / n",
        "INSERT INTO notes (n) VALUES (1), (1) RETURNING 1 / (id - 3)",
        "INSERT INTO notes (n) VALUES (0) ON CONFLICT DO NOTHING RETURNING at + INTERVAL '9000 years'",
        "INSERT INTO tickets (n) VALUES (0) RETURNING id::text::int",
        "UPDATE notes SET words = 'a' RETURNING height(_since) / n",
        "UPDATE notes SET at = now() RETURNING extract(year FROM at) / n",
        // These pass on the foreseen values, and could fail on the true ones.
        "INSERT INTO tickets (n) VALUES (0) RETURNING left(id::text, 8)::int",
        "UPDATE notes SET at = now() RETURNING 1 / (extract(second FROM at) - 59.5)",
        "UPDATE notes SET at = now() RETURNING CASE WHEN extract(second FROM at) = 59.5 THEN 1 / n END",
        "UPDATE notes SET words = 'a' RETURNING height(_since)::smallint",
    ] {
        assert!(troth_sql::parse(sql, &[], chain.catalogue()).is_ok(), "{sql}");
        assert!(chain.run(&mut Session::default(), sql).is_err(), "{sql}");
    }
}

#[test]
fn a_write_does_not_abort_because_its_returning_was_tried() {
    for sql in [
        "INSERT INTO notes (n) VALUES (1) RETURNING id / n",
        "INSERT INTO notes (n) VALUES (1) RETURNING id + 1, id::int, 'INV-' || lpad(id::text, 6, '0'), height(_since)",
        "INSERT INTO tickets (n) VALUES (1) RETURNING id::text, upper(left(replace(id::text, '-', ''), 8))",
        "UPDATE notes SET at = now() RETURNING at::date",
        "UPDATE notes SET at = now() RETURNING at + INTERVAL '1 month', to_char(at, 'YYYY-MM'), date_trunc('hour', at)",
        "UPDATE notes SET at = now() RETURNING extract(epoch FROM at)::bigint * 1000, extract(hour FROM at)::int",
    ] {
        let ending = end_after(&mut TestChain::new(SCHEMA), "INSERT INTO notes (n) VALUES (1)", sql);
        assert_eq!(ending, Ending::Committed, "{sql}");
    }
}

#[test]
fn a_write_whose_returning_fails_on_a_later_id_does_not_commit_with_that_id() {
    for output in ["1 / (id - 2)", "(id + 32766)::smallint", "chr((2 - id)::int)"] {
        let sql = format!("INSERT INTO notes (n) VALUES (1) RETURNING {output}");
        for (rival, commits) in [("INSERT INTO notes (n) VALUES (1)", false), ("DELETE FROM notes", true)] {
            assert_eq!(end_after(&mut TestChain::new(SCHEMA), rival, &sql) == Ending::Committed, commits, "{sql}");
        }
    }
}

/// Lets `rival` commit between the read and the commit of a write by itself.
fn end_after(chain: &mut TestChain, rival: &str, sql: &str) -> Ending {
    let Ok(Ran::Commit(body)) = chain.run(&mut Session::default(), sql) else { panic!("{sql}") };
    commit(chain, 1, rival);
    let signed = [chain.sign(&TestChain::key(0), body)];
    chain.commit(&signed);
    chain.receipt(signed[0].id()).unwrap().ending
}

#[test]
fn returning_a_given_value_does_not_make_a_transaction_without_a_query_abort() {
    let mut chain = TestChain::new(SCHEMA);
    commit(&mut chain, 0, "INSERT INTO jars (id, coins) VALUES (7, 0)");
    let mut session = begin(&chain);
    assert_eq!(rows(&chain, &mut session, "INSERT INTO jars (id) VALUES (1) RETURNING id, id + 1"), "1 2");
    commit(&mut chain, 1, "UPDATE jars SET coins = coins + 1 WHERE id = 7");
    chain.run(&mut session, "UPDATE jars SET coins = coins + 5 WHERE id = 7").unwrap();
    assert_eq!(end(&mut chain, session, "COMMIT").ending, Ending::Committed);
    expect(&mut chain, "SELECT sum(coins) FROM jars", "6");
}

#[test]
fn an_id_that_is_taken_without_a_trace_is_a_conflict_and_a_second_try_commits() {
    let mut chain = TestChain::new(SCHEMA);
    let attempt = |chain: &mut TestChain| {
        let mut session = begin(chain);
        rows(chain, &mut session, "INSERT INTO notes (n) VALUES (1) RETURNING id");
        let Ok(Ran::Commit(body)) = chain.run(&mut session, "COMMIT") else { panic!("it did not commit") };
        chain.sign(&TestChain::key(0), body)
    };
    let rival = ["INSERT INTO notes (n) VALUES (2)", "DELETE FROM notes"].map(|sql| chain.statements(sql)).concat();
    let both = [chain.sign(&TestChain::key(1), rival), attempt(&mut chain)];
    chain.commit(&both);
    let ending = chain.receipt(both[1].id()).unwrap().ending.for_writer();
    assert!(matches!(ending, Ending::Aborted(_)), "{ending:?}");

    let again = [attempt(&mut chain)];
    chain.commit(&again);
    assert_eq!(chain.receipt(again[0].id()).unwrap().ending, Ending::Committed);
}

#[test]
fn an_upsert_of_many_keys_that_share_their_first_columns_reads_only_those() {
    let mut chain = TestChain::new(SCHEMA);
    let values = Vec::from_iter((0..600).map(|n| format!("({n}, 'owner {}', {n})", n % 20))).join(", ");
    let mut session = begin(&chain);
    rows(&chain, &mut session, &format!("INSERT INTO jars VALUES {values} ON CONFLICT (owner, shelf) DO NOTHING"));
    commit(&mut chain, 1, "INSERT INTO jars VALUES (1000, 'owner 1', 2)");
    assert_eq!(end(&mut chain, session, "COMMIT").ending, Ending::Committed);
}

const HOT: &str =
    "CREATE TABLE hot (id INT PRIMARY KEY, name TEXT UNIQUE, n INT, sum NUMERIC(10, 2), note TEXT, at TIMESTAMPTZ)";
const ADD: &str = "INSERT INTO hot VALUES (1, 'a', 5) ON CONFLICT (id) DO UPDATE SET n = hot.n + excluded.n";
const RIVAL: &str = "UPDATE hot SET n = n + 100, sum = sum + 0.07";

fn hot_chain() -> TestChain {
    with_hot_rows(TestChain::new(HOT))
}

fn with_hot_rows(mut chain: TestChain) -> TestChain {
    commit(&mut chain, 0, "INSERT INTO hot VALUES (1, 'a', 10, 1.25), (2, 'b', 20, -1.25)");
    chain
}

fn hot_rows(chain: &TestChain) -> String {
    shown(&chain.select("SELECT id, name, n, sum, note FROM hot ORDER BY id").rows)
}

/// Lets `rival` commit between the `statements` and their commit, and returns whether that succeeded. The rows must then be
/// as if they had run after it. The answer is that of rules 3, and the newest rules may not abort where those commit.
fn commits_after(rival: &str, statements: &[&str]) -> bool {
    let [old, new] = [under_rules_3, TestChain::new].map(|found| commits_on(found, rival, statements));
    assert!(new || !old, "{statements:?} after {rival}");
    old
}

fn commits_on(found: fn(&str) -> TestChain, rival: &str, statements: &[&str]) -> bool {
    let open = |chain: &TestChain, first: &[&str]| {
        let mut session = begin(chain);
        first.iter().chain(statements).for_each(|sql| drop(chain.run(&mut session, sql).unwrap()));
        session
    };
    let (mut raced, mut serial) = (with_hot_rows(found(HOT)), with_hot_rows(found(HOT)));
    let session = open(&raced, &[]);
    commit(&mut raced, 1, rival);
    commit(&mut serial, 1, rival);
    let ending = end(&mut raced, session, "COMMIT").ending.for_writer();
    if ending == Ending::Committed {
        // After a query, the client computes the new rows itself.
        let session = open(&serial, &["SELECT count(*) FROM hot"]);
        assert_eq!(end(&mut serial, session, "COMMIT").ending, Ending::Committed);
    }
    // An upsert that validators run is rejected just as it would be if it had begun after its rival.
    if let Ending::Rejected(reason) = &ending {
        let mut session = begin(&serial);
        let error = statements.iter().find_map(|sql| serial.run(&mut session, sql).err());
        let is_same =
            matches!(error, Some(Invalid::Answer(AnswerError::Violation(own))) if own.code() == reason.code());
        assert!(is_same && raced.catalogue().rules().has_conditional_writes, "{statements:?} after {rival}: {reason}");
    }
    assert_eq!(hot_rows(&raced), hot_rows(&serial), "{statements:?} after {rival}");
    ending == Ending::Committed
}

fn upsert_of_both(conflict: &str) -> String {
    format!("INSERT INTO hot VALUES (1, 'a', 5, 0.5, 'X'), (2, 'b', -3, NULL, 'Y') ON CONFLICT {conflict}")
}

#[test]
fn upserts_that_add_to_one_row_do_not_abort_each_other() {
    for conflict in [
        "(id) DO UPDATE SET n = hot.n + 5",
        "(id) DO UPDATE SET n = hot.n + excluded.n, sum = hot.sum - excluded.sum, at = now()",
        "(id) DO UPDATE SET n = hot.n / excluded.n, sum = hot.sum * excluded.sum * 1.175",
        "(id) DO UPDATE SET n = round(hot.sum * 10), sum = round(hot.sum + abs(excluded.n), 1)",
        "(id) DO UPDATE SET id = excluded.id, note = lower(excluded.note)",
        "(id) DO UPDATE SET n = hot.n + excluded.n WHERE excluded.n > 0",
        "(name) DO UPDATE SET n = hot.n + excluded.n, id = hot.id + hot.n",
        "(id) DO NOTHING",
        "DO NOTHING",
    ] {
        let upsert = upsert_of_both(conflict);
        assert!(commits_after(RIVAL, &[&upsert]), "{conflict}");
        assert!(commits_after(RIVAL, &[ADD, &upsert, "UPDATE hot SET n = n * 2"]), "{conflict}");
        for rival in ["DELETE FROM hot WHERE id = 2", "UPDATE hot SET id = 3, name = 'c' WHERE id = 1"] {
            assert!(!commits_after(rival, &[&upsert]), "{conflict} after {rival}");
        }
    }
}

#[test]
fn an_upsert_aborts_if_a_value_that_the_client_has_used_changes() {
    for conflict in [
        "(id) DO UPDATE SET n = hot.n + 5 WHERE hot.n < 50",
        "(id) DO UPDATE SET n = 5 WHERE hot.n > 50",
        "(id) DO UPDATE SET n = hot.n + 5 RETURNING n",
    ] {
        assert!(!commits_after(RIVAL, &[&upsert_of_both(conflict)]), "{conflict}");
    }
    let by_name = upsert_of_both("(name) DO UPDATE SET n = excluded.n");
    assert!(!commits_after("UPDATE hot SET id = 3 - id", &[&by_name]));
    assert!(!commits_after("UPDATE hot SET name = 'c' WHERE id = 1", &[&by_name]));
    let query = "SELECT n FROM hot WHERE id = 1";
    assert!(!commits_after(RIVAL, &[query, ADD]) && !commits_after(RIVAL, &[ADD, query]));
}

#[test]
fn a_query_after_an_upsert_shows_the_height_that_the_upsert_read() {
    let mut chain = hot_chain();
    let mut session = begin(&chain);
    rows(&chain, &mut session, ADD);
    commit(&mut chain, 1, "DELETE FROM hot");
    assert_eq!(rows(&chain, &mut session, "SELECT n FROM hot WHERE id = 1"), "15");
}

#[test]
fn a_lone_write_aborts_for_its_returning_only_if_that_could_fail_on_the_changed_row() {
    let safe = "n / 100.0, n > 0, upper(name), coalesce(note, ''), greatest(n, 0)";
    for write in [ADD, "UPDATE hot SET n = n + 5 WHERE id = 1", "DELETE FROM hot"] {
        for (returned, commits) in [(safe, true), ("1 / (n - 115)", false), ("1.0 / sum", false)] {
            let (mut chain, sql) = (hot_chain(), format!("{write} RETURNING {returned}"));
            assert_eq!(end_after(&mut chain, RIVAL, &sql) == Ending::Committed, commits, "{sql}");
        }
    }
}

#[test]
fn an_upsert_that_chooses_between_values_commits_on_a_hot_row() {
    let upsert = upsert_of_both("(id) DO UPDATE SET n = greatest(hot.n, excluded.n)");
    for rival in [RIVAL, "DELETE FROM hot WHERE id = 2"] {
        assert!(commits_on(TestChain::new, rival, &[&upsert]), "{rival}");
    }
}

#[test]
fn a_computed_write_aborts_just_if_what_its_query_read_has_changed() {
    let writes = [
        "UPDATE jars SET owner = upper(words) FROM notes WHERE notes.n = jars.id AND jars.id = 1",
        "DELETE FROM jars WHERE id = 1 AND EXISTS (SELECT 1 FROM notes WHERE n = 1)",
        "INSERT INTO jars (id, owner) SELECT 5, words FROM notes WHERE n = 1",
        "INSERT INTO jars (id) SELECT n FROM notes WHERE n = 1 ON CONFLICT (id) DO UPDATE SET coins = 1",
    ];
    for write in writes {
        for (other, aborts) in
            [("UPDATE notes SET n = 3 WHERE n = 1", true), ("UPDATE notes SET n = 3 WHERE n = 2", false)]
        {
            let mut chain = TestChain::new(SCHEMA);
            commit(&mut chain, 0, "INSERT INTO jars (id) VALUES (1), (2)");
            commit(&mut chain, 0, "INSERT INTO notes (words, n) VALUES ('a', 1), ('b', 2)");
            let mut session = begin(&chain);
            rows(&chain, &mut session, write);
            commit(&mut chain, 1, other);
            let ending = end(&mut chain, session, "COMMIT").ending;
            assert_eq!(matches!(ending, Ending::Aborted(_)), aborts, "{write} beside {other}: {ending:?}");
        }
    }
}

#[test]
fn a_computed_write_returns_what_it_wrote_whatever_has_changed_since() {
    let mut chain = TestChain::new(SCHEMA);
    commit(&mut chain, 0, "INSERT INTO jars (id, coins) VALUES (1, 10), (2, 20)");
    let insert = "INSERT INTO notes (words, n) SELECT 'j' || id, id FROM jars ORDER BY id DESC RETURNING id, words";
    assert_eq!(returned(&mut chain, insert, "UPDATE jars SET shelf = 1"), "1 j2; 2 j1");
    let update = "UPDATE jars j SET coins = coins + n FROM notes WHERE n = j.id RETURNING coins, words";
    assert_eq!(returned(&mut chain, update, "DELETE FROM notes"), "11 j1; 22 j2");
    let uuids = "INSERT INTO tickets SELECT gen_random_uuid(), id FROM jars RETURNING length(id::text)";
    assert_eq!(returned(&mut chain, uuids, "DELETE FROM tickets"), "36; 36");
}

#[test]
fn an_insert_can_bring_back_rows_of_the_past() {
    let mut chain = TestChain::new(SCHEMA);
    commit(&mut chain, 0, "INSERT INTO jars (id, coins) VALUES (1, 10), (2, 20)");
    let past = chain.select("SELECT max(height(_since)) FROM jars").rows[0][0].clone();
    commit(&mut chain, 0, "DELETE FROM jars WHERE id = 2");
    let restore =
        format!("INSERT INTO jars SELECT * FROM jars AS OF HEIGHT {past} ON CONFLICT DO NOTHING RETURNING id");
    for first in ["SELECT count(*) FROM notes", &restore] {
        let mut session = begin(&chain);
        rows(&chain, &mut session, first);
        rows(&chain, &mut session, &restore);
        assert_eq!(rows(&chain, &mut session, "SELECT sum(coins) FROM jars"), "30");
    }
    assert_eq!(returned(&mut chain, &restore, "DELETE FROM notes"), "2");
}
