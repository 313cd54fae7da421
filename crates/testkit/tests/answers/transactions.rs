//! What a transaction's queries show, and which later writes they make it lose to.

use troth_client::{Action, Invalid, Session, TransactionBody};
use troth_database::Budget;
use troth_model::{Cell, ColumnId, Cursor, Ending, Order, Scan, Sort, Value, proof::PieceHead};
use troth_testkit::{Ran, TestChain, forgery::Insider};
use troth_verify::{AnswerBudget, AnswerError, Unforeseen};

use crate::{STINGY, commit, shown};

/// Team 3 has no players, and player 5 has no team.
fn league() -> TestChain {
    let mut test_chain = TestChain::new(
        "CREATE TABLE teams (id BIGINT PRIMARY KEY, name TEXT);
         CREATE TABLE players (id BIGINT PRIMARY KEY, team BIGINT, score BIGINT);
         CREATE TABLE notes (id BIGINT PRIMARY KEY)",
    );
    commit(&mut test_chain, 1, "INSERT INTO teams VALUES (1, 'ants'), (2, 'bees'), (3, 'cats')");
    commit(&mut test_chain, 1, "INSERT INTO players VALUES (1, 1, 10), (2, 1, 20), (3, 2, 30), (4, 2, 40), (5, 9, 50)");
    test_chain
}

fn begun(test_chain: &TestChain) -> Session {
    let mut session = Session::default();
    test_chain.run(&mut session, "BEGIN").unwrap();
    session
}

fn run(test_chain: &TestChain, session: &mut Session, sql: &str) -> String {
    match test_chain.run(session, sql).unwrap_or_else(|error| panic!("{sql}: {error}")) {
        Ran::Rows { rows, .. } => shown(&rows),
        _ => String::new(),
    }
}

fn close(test_chain: &TestChain, mut session: Session) -> TransactionBody {
    let Ok(Ran::Commit(intent)) = test_chain.run(&mut session, "COMMIT") else { panic!("it cannot commit") };
    intent
}

fn ending(test_chain: &mut TestChain, intent: TransactionBody) -> Ending {
    let signed = test_chain.sign(&TestChain::key(2), intent);
    test_chain.commit(std::slice::from_ref(&signed));
    test_chain.receipt(signed.id()).unwrap().ending
}

/// A transaction that ran `query` loses to each write `within` it, and to none `beyond` it, however it was paged.
#[track_caller]
fn covers(query: &str, within: &[&str], beyond: &[&str]) {
    let writes = within.iter().map(|write| (write, true)).chain(beyond.iter().map(|write| (write, false)));
    for ((write, is_conflict), budget) in writes.flat_map(|write| [(write, STINGY), (write, Budget::DEFAULT)]) {
        let mut test_chain = league();
        test_chain.budget = budget;
        let mut session = begun(&test_chain);
        run(&test_chain, &mut session, query);
        run(&test_chain, &mut session, "INSERT INTO notes VALUES (1)");
        commit(&mut test_chain, 1, write);
        let intent = close(&test_chain, session);
        match ending(&mut test_chain, intent) {
            Ending::Aborted(_) if is_conflict => {}
            Ending::Committed if !is_conflict => {}
            other => panic!("{query}\nand then {write}: {other:?}"),
        }
    }
}

#[test]
fn a_page_is_read_up_to_its_last_row() {
    let (before, after) = ("INSERT INTO players VALUES (6, 1, 45)", "INSERT INTO players VALUES (6, 1, 40)");
    let (skipped, unseen) = ("DELETE FROM players WHERE id = 5", "UPDATE players SET score = 31 WHERE id = 3");
    covers("SELECT id FROM players ORDER BY score DESC LIMIT 2", &[before, skipped], &[after, unseen]);
    covers("SELECT id FROM players ORDER BY score DESC LIMIT 1 OFFSET 1", &[before, skipped], &[after, unseen]);
    covers(
        "SELECT id FROM players WHERE abs(score) / 1.0 < 50 ORDER BY score DESC LIMIT 1",
        &[before],
        &[after, unseen],
    );
    covers("SELECT id FROM players ORDER BY score DESC LIMIT 0", &[], &[before]);
    // This page is not full, so any new row would have been on it.
    covers("SELECT id FROM players WHERE team = 1 ORDER BY id LIMIT 3", &[after], &[unseen]);
}

#[test]
fn totals_and_groups_depend_on_every_row_that_matches() {
    let (last, other) = ("INSERT INTO players VALUES (6, 2, 1)", "INSERT INTO players VALUES (6, 9, 1)");
    for query in [
        "SELECT sum(score) FROM players WHERE team < 3",
        "SELECT id, count(*) OVER () FROM players WHERE team < 3 ORDER BY id LIMIT 1",
        "SELECT DISTINCT score FROM players WHERE team < 3 ORDER BY score LIMIT 1",
        "SELECT team FROM players WHERE team < 3 GROUP BY team HAVING count(*) > 2 LIMIT 1",
        "SELECT id FROM players WHERE team < 3 ORDER BY abs(score) LIMIT 1",
    ] {
        covers(query, &[last], &[other]);
    }
}

#[test]
fn a_joined_table_is_read_at_the_keys_that_reached_it() {
    let joins = |team| format!("INSERT INTO players VALUES (6, {team}, 0)");
    let left = "SELECT * FROM teams t LEFT JOIN players p ON p.team = t.id";
    covers(left, &[&joins(1), &joins(3), "INSERT INTO teams VALUES (9, 'dogs')"], &[&joins(9)]);
    covers(&format!("{left} WHERE p.id IS NULL"), &[&joins(3), "DELETE FROM players WHERE team = 2"], &[&joins(9)]);
    // Both of these rows are the first team's, though a second team is fetched.
    let rename = "UPDATE teams SET name = 'wasps' WHERE id = 2";
    covers(&format!("{left} ORDER BY t.id LIMIT 2"), &[&joins(1)], &[&joins(2), rename]);
    let best = "SELECT p.id FROM teams t JOIN players p ON p.team = t.id ORDER BY p.score DESC LIMIT 1";
    covers(best, &["INSERT INTO players VALUES (6, 3, 41)", "INSERT INTO teams VALUES (9, 'dogs')"], &[&joins(2)]);
    let pairs = "SELECT * FROM players a JOIN players b ON b.team = a.team AND b.score = a.score WHERE a.id IN (1, 3)";
    covers(pairs, &["INSERT INTO players VALUES (6, 2, 30)"], &["INSERT INTO players VALUES (6, 2, 10)"]);
}

#[test]
fn the_past_depends_on_nothing_but_a_row_s_history_goes_on() {
    let change = "UPDATE players SET score = 0 WHERE id = 1";
    covers("SELECT * FROM players AS OF HEIGHT 3", &[], &[change]);
    covers("SELECT * FROM players FOR SYSTEM_TIME ALL WHERE _until IS NOT NULL", &[change], &[]);
}

#[test]
fn every_read_shows_the_height_of_the_first() {
    let mut test_chain = league();
    let mut session = begun(&test_chain);
    assert_eq!(run(&test_chain, &mut session, "SELECT count(*) FROM players AS OF HEIGHT 2"), "0");
    commit(&mut test_chain, 1, "DELETE FROM players WHERE id = 5");
    assert_eq!(run(&test_chain, &mut session, "SELECT count(*) FROM teams"), "3");
    let first = test_chain.header().height;
    commit(&mut test_chain, 1, "DELETE FROM players");
    assert_eq!(run(&test_chain, &mut session, "SELECT count(*) FROM players"), "4");
    assert_eq!(close(&test_chain, session).reads.unwrap().height, first);
}

#[test]
fn a_transaction_reads_its_own_writes() {
    for budget in [STINGY, Budget::DEFAULT] {
        let mut test_chain = league();
        test_chain.budget = budget;
        let mut session = begun(&test_chain);
        let mut run = |sql| run(&test_chain, &mut session, sql);
        run("INSERT INTO teams VALUES (9, 'dogs')");
        run("INSERT INTO players VALUES (6, 3, 1)");
        run("UPDATE players SET score = score + 100, id = id * 10 WHERE score <= 10");
        run("DELETE FROM players WHERE id IN (4, 60)");
        let page = "SELECT id, score, sum(score) OVER () FROM players ORDER BY score DESC LIMIT 3";
        assert_eq!(run(page), "10 110 210; 5 50 210; 3 30 210");
        let table = "SELECT name, sum(score) FROM teams t LEFT JOIN players p ON p.team = t.id GROUP BY name";
        assert_eq!(run(table), "ants 130; bees 30; cats -; dogs 50");
        assert_eq!(run("SELECT count(*) FROM players AS OF HEIGHT 3"), "5");

        let intent = close(&test_chain, session);
        assert_eq!(ending(&mut test_chain, intent), Ending::Committed);
        assert_eq!(shown(&test_chain.select(table).rows), "ants 130; bees 30; cats -; dogs 50");
    }
}

#[test]
fn what_cannot_be_foreseen_is_refused_and_spoils_the_transaction() {
    let test_chain = league();
    let key = format!("GRANT KEY '{}' TO 'Ana' WITH PROOF '{}'", TestChain::key(99).public(), "00".repeat(64));
    for (writes, query) in [
        (vec!["DELETE FROM teams WHERE id = 1"], "SELECT id FROM teams ORDER BY _since"),
        (vec!["DELETE FROM teams WHERE id = 1"], "SELECT id FROM teams FOR SYSTEM_TIME ALL"),
        (vec!["INSERT INTO teams VALUES (9)", "DELETE FROM teams WHERE _since > 5"], "SELECT id FROM teams"),
        (vec![key.as_str()], "SELECT count(*) FROM troth_keys"),
    ] {
        let mut session = begun(&test_chain);
        writes.iter().for_each(|write| drop(run(&test_chain, &mut session, write)));
        let error = test_chain.run(&mut session, query).unwrap_err().to_string();
        assert!(error.contains("read before writing"), "{error}");
        assert_eq!(run(&test_chain, &mut session, "SELECT count(_since) FROM players"), "5");
        assert!(matches!(test_chain.run(&mut session, "COMMIT"), Err(Invalid::Spoiled)));
    }
}

#[test]
fn a_key_counts_from_the_first_row_that_asked_for_it() {
    // Rows beyond the limit are fetched, and ask for the second team too.
    let (join, rename) = ("JOIN teams t ON t.id = p.team", "UPDATE teams SET name = 'wasps' WHERE id = 2");
    covers(
        &format!("SELECT name FROM players p {join} WHERE abs(score) / 1.0 > 20 ORDER BY p.id LIMIT 1"),
        &[rename],
        &[],
    );
}

#[test]
fn a_table_that_too_many_keys_reached_is_read_at_every_key() {
    let mut test_chain = TestChain::new(
        "CREATE TABLE a (id BIGINT PRIMARY KEY, key TEXT); CREATE TABLE b (id BIGINT PRIMARY KEY, key TEXT)",
    );
    let rows: Vec<_> = (0..200).map(|id| format!("({id}, '{id:01000}')")).collect();
    commit(&mut test_chain, 1, &format!("INSERT INTO a VALUES {}", rows.join(", ")));
    let mut session = begun(&test_chain);
    run(&test_chain, &mut session, "SELECT a.id FROM a LEFT JOIN b ON a.key = b.key");
    commit(&mut test_chain, 1, &format!("INSERT INTO b VALUES {}", rows[199]));
    let intent = close(&test_chain, session);
    assert!(troth_model::wire::encode(&intent.reads).len() < 1000);
    assert!(matches!(ending(&mut test_chain, intent), Ending::Aborted(_)));
}

#[test]
fn only_a_query_of_a_table_that_was_written_shows_own_writes() {
    let test_chain = league();
    for (query, shows) in [("SELECT * FROM teams", true), ("SELECT * FROM players", false)] {
        let mut session = begun(&test_chain);
        run(&test_chain, &mut session, "DELETE FROM teams WHERE id = 1");
        let Ok(Action::Read(reading)) = session.read(query, &[], test_chain.catalogue()) else {
            panic!("it is a query")
        };
        assert_eq!(reading.shows_own_writes(), shows);
    }
}

#[test]
fn own_writes_are_read_back_in_pages_as_far_as_memory_and_a_request_allow() {
    let schema = "CREATE TABLE short (id BIGINT PRIMARY KEY, text TEXT); CREATE TABLE long (id TEXT PRIMARY KEY);
                  CREATE TABLE pairs (a BIGINT, b BIGINT, PRIMARY KEY (a, b))";
    let mut test_chain = TestChain::with_rows(schema, |genesis| {
        let [short, long, pairs] = ["short", "long", "pairs"].map(|name| genesis.catalogue().find(name).unwrap().0);
        (0..1600).try_for_each(|id| genesis.insert(long, [Value::from(&*format!("{id:0250}"))]))?;
        (0..1000).try_for_each(|id: i64| {
            genesis.insert(short, [id.into(), Value::from(&*format!("{id:0400}"))])?;
            genesis.insert(pairs, [id.into(), 0.into()])
        })
    })
    .unwrap();
    test_chain.budget = Budget { nodes: 400, ..Budget::DEFAULT };
    let rows_left = |table: &str, deleted: &str, memory_bytes| {
        let writes = test_chain.statements(&format!("DELETE FROM {table} WHERE {deleted}"));
        let budget = AnswerBudget { memory_bytes, ..AnswerBudget::default() };
        let mut answer = test_chain
            .answer(&format!("SELECT count(*) FROM {table}"), budget)
            .in_transaction(&writes, test_chain.catalogue())?;
        while let Some(query) = answer.next_query() {
            assert!(query.scans[0].size() < 100, "keys of one column go in one list");
            answer.accept(test_chain.ask(query))?;
        }
        Ok(shown(&answer.take_rows()))
    };
    let too_many = Err(AnswerError::Unforeseen(Unforeseen::TooMany));
    // Each of these rows takes about 510 bytes, twice.
    assert_eq!(rows_left("short", "id > 0", 1_100_000), Ok("1".into()));
    assert_eq!(rows_left("short", "id > 0", 950_000), too_many);
    // The keys of the rows to pass over must fit in a request, and their comparisons in a scan.
    assert_eq!(rows_left("long", &format!("id < '{:0250}'", 800), 1 << 30), Ok("800".into()));
    assert_eq!(rows_left("long", "id > ''", 1 << 30), too_many);
    assert_eq!(rows_left("pairs", "a >= 0", 1 << 30), too_many);
}

#[test]
fn a_query_that_saw_an_update_depends_on_which_rows_it_touches() {
    let mut test_chain = league();
    let mut session = begun(&test_chain);
    run(&test_chain, &mut session, "UPDATE players SET team = 3 WHERE score > 45 AND _since > 0");
    assert_eq!(run(&test_chain, &mut session, "SELECT id FROM players WHERE team = 3"), "5");
    // This takes the row out of the update's reach, and it was never in the query's own.
    commit(&mut test_chain, 1, "UPDATE players SET score = 0 WHERE id = 5");
    let intent = close(&test_chain, session);
    assert!(matches!(ending(&mut test_chain, intent), Ending::Aborted(_)));
}

#[test]
fn a_key_counts_from_the_first_row_even_if_a_later_one_asked_before_it() {
    let test_chain = league();
    let sql = "SELECT name FROM players a JOIN players b ON b.id = a.id JOIN teams t ON t.id = b.team
               WHERE abs(a.score) / 1.0 < 45 ORDER BY a.id DESC LIMIT 1";
    let mut answer =
        test_chain.answer(sql, AnswerBudget::default()).in_transaction(&[], test_chain.catalogue()).unwrap();
    // The server cuts `b` so that player 3 reaches the second team before player 4, who is the answer.
    let end = Cursor { order: Order(vec![Sort::ascending(ColumnId(2))]), position: vec![3.into()] };
    let insider = Insider::new(&test_chain);
    while let Some(query) = answer.next_query() {
        let is_b = |scan: &Scan| query.scans.len() == 3 && *scan == query.scans[1];
        let reply =
            insider.prove(query, |scan| PieceHead { end: is_b(scan).then(|| end.clone()), ..Default::default() });
        answer.accept(insider.check(query, &reply.encode()).unwrap()).unwrap();
    }
    assert_eq!(shown(&answer.take_rows()), "bees");
    let second_team = [Cell::Null, Cell::Null, Cell::Int(2)];
    assert!(answer.reads().unwrap().ranges[2].condition.selects(&second_team));
}
