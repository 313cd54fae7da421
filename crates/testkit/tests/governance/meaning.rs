//! Statements whose names pass on, or whose columns are erased, while they are under way.

use crate::*;
use troth_client::{Invalid, PagedQuery, Session, TransactionBody};
use troth_model::{Datum, Height};
use troth_sql::{Command, ErrorKind, Sql};
use troth_testkit::Ran;
use troth_verify::AnswerError;

const TABLES: &str = "
    CREATE TYPE flow AS ENUM ('gift');
    CREATE TABLE caps (id INT PRIMARY KEY, cap INT, pence INT NOT NULL, note TEXT, kind flow);
    CREATE TABLE spare (id INT PRIMARY KEY, cap INT, pence INT NOT NULL);
    CREATE TABLE paid (id INT PRIMARY KEY, amount INT UNIQUE)";

/// Each says what it reads by name: the view, or the table and its column.
const READERS: [(&str, bool); 8] = [
    ("SELECT cap FROM caps WHERE id = 1", false),
    ("SELECT count(cap) FROM caps", false),
    ("SELECT count(cap) FROM (SELECT * FROM caps) c", false),
    ("SELECT (SELECT sum(cap) FROM caps) - (SELECT count(*) FROM paid WHERE id = 9)", false),
    ("SELECT count(*) FROM caps JOIN (SELECT 500 AS cap) c USING (cap)", false),
    ("WITH c AS (SELECT cap FROM caps) SELECT * FROM c UNION SELECT 0 ORDER BY 1", false),
    ("SELECT cap FROM shown WHERE id = 1", true),
    ("SELECT count(*) FROM shown, paid WHERE cap = 500", true),
];

/// Each gives a name to another object, and says whether that is the view's.
const REPLACEMENTS: [(&str, bool); 7] = [
    ("DROP VIEW shown; DROP TABLE caps; ALTER TABLE spare RENAME TO caps", false),
    ("ALTER TABLE caps RENAME TO old; ALTER TABLE spare RENAME TO caps", false),
    ("ALTER TABLE caps RENAME cap TO old; ALTER TABLE caps RENAME pence TO cap", false),
    ("DROP VIEW shown; ALTER TABLE caps DROP cap; ALTER TABLE caps ADD cap INT NOT NULL DEFAULT 7", false),
    ("ALTER TABLE caps RENAME TO old; CREATE VIEW caps AS SELECT * FROM spare", false),
    ("CREATE OR REPLACE VIEW shown AS SELECT id, cap FROM spare", true),
    ("DROP VIEW shown; ALTER TABLE spare RENAME TO shown", true),
];

const HARMLESS: [&str; 11] = [
    "CREATE TABLE unrelated (cap INT PRIMARY KEY)",
    "ALTER TABLE caps ADD extra INT",
    "ALTER TABLE caps ADD extra INT NOT NULL DEFAULT 1",
    "ALTER TABLE caps ALTER cap SET DEFAULT 3; ALTER TABLE caps ALTER pence TYPE BIGINT",
    "ALTER TABLE spare RENAME cap TO most; ALTER TABLE spare RENAME TO other",
    "CREATE VIEW wider AS SELECT * FROM shown",
    "ALTER TYPE flow ADD VALUE 'payment'",
    "COMMENT ON COLUMN caps.cap IS 'caps'",
    "COMMENT ON VIEW shown IS 'For donors'",
    "CREATE TABLE adverts (id INT PRIMARY KEY, shown INT)",
    RAISE,
];

fn with_caps() -> Network {
    let mut network = Network::new();
    network.pass(TABLES);
    network.pass("CREATE VIEW shown AS SELECT id, cap FROM caps");
    let rows = "INSERT INTO caps VALUES (1, 500, 50000, 'Ann'), (2, NULL, 0, 'Bo'); INSERT INTO paid VALUES (0, 0)";
    assert_eq!(network.run(1, rows), COMMITTED);
    network
}

impl Network {
    fn ask(&self, session: &mut Session, sql: &str) -> Result<Vec<Vec<Datum>>, Invalid> {
        self.run_by(self.chain.catalogue(), session, sql)
    }

    fn begin(&self, sql: &str) -> Session {
        self.begin_by(self.chain.catalogue(), sql)
    }

    fn end(&mut self, body: impl Into<TransactionBody>) -> Receipt {
        let transaction = self.chain.sign(&key(1), body);
        self.include(transaction)
    }

    fn plan(&self, sql: &str) -> Command {
        Sql::new(sql, &[]).plan(self.chain.catalogue()).command.unwrap()
    }
}

fn kind_of(error: Invalid) -> ErrorKind {
    let Invalid::Answer(AnswerError::Sql(error)) = error else { panic!("{error}") };
    error.kind
}

/// The change comes before the transaction's write, or after it.
#[test]
fn a_transaction_neither_reads_nor_commits_by_a_name_that_has_passed_on() {
    for (change, is_of_view) in REPLACEMENTS {
        let mut network = with_caps();
        let readers = Vec::from_iter(READERS.iter().filter(|it| it.1 == is_of_view).map(|it| it.0));
        let mut sessions = Vec::from_iter(readers.iter().map(|query| [(); 3].map(|()| network.begin(query))));
        for (n, [early, ..]) in sessions.iter_mut().enumerate() {
            network.ask(early, &format!("INSERT INTO paid VALUES ({})", 100 + n)).unwrap();
        }
        network.pass(change);
        for (n, (query, [early, mut late, mut reader])) in readers.iter().zip(sessions).enumerate() {
            assert_eq!(network.ask(&mut reader, query).map_err(kind_of), Err(ErrorKind::Outdated), "{change}: {query}");
            network.ask(&mut late, &format!("INSERT INTO paid VALUES ({})", 200 + n)).unwrap();
            assert_eq!([early, late].map(|it| network.commit(it)), ["conflict"; 2], "{change}: {query}");
        }
    }
}

#[test]
fn a_change_that_leaves_the_names_alone_aborts_nothing() {
    for change in HARMLESS {
        let mut network = with_caps();
        let mut sessions = READERS.map(|(query, _)| network.begin(query));
        let before = READERS.map(|(query, _)| network.chain.select(query).rows);
        network.pass(change);
        for (n, ((query, _), rows)) in READERS.iter().zip(before).enumerate() {
            assert_eq!(network.ask(&mut sessions[n], query).unwrap(), rows, "{change}: {query}");
            network.ask(&mut sessions[n], &format!("INSERT INTO notes VALUES ({n}, 1)")).unwrap();
        }
        assert_eq!(sessions.map(|it| network.commit(it)), [COMMITTED; READERS.len()], "{change}");
    }
}

#[test]
fn only_the_names_that_a_transaction_has_used_count() {
    let mut network = with_caps();
    let queries = ["SELECT cap FROM caps", "SELECT * FROM shown", "SELECT note FROM caps", "SELECT * FROM caps"];
    let sessions = queries.map(|query| network.begin(query));
    network.pass("ALTER TABLE caps RENAME note TO old; ALTER TABLE caps ADD note TEXT");
    assert_eq!(sessions.map(|it| network.commit(it)), [COMMITTED, COMMITTED, "conflict", "conflict"]);
}

/// The transaction is signed before the view is replaced, or after that.
#[test]
fn a_reader_of_a_view_aborts_whichever_kind_of_view_takes_the_name() {
    let kinds = ["VIEW", "MATERIALIZED VIEW"];
    for (old, new) in kinds.into_iter().flat_map(|old| kinds.map(|new| (old, new))) {
        let mut network = with_caps();
        network.pass(&format!("CREATE {old} sums AS SELECT pence, count(*) FROM caps GROUP BY pence"));
        let mut sessions = [(); 2].map(|()| network.begin("SELECT * FROM sums"));
        sessions.iter_mut().for_each(|it| _ = network.ask(it, "INSERT INTO notes VALUES (1, 1)").unwrap());
        let [early, late] = sessions.map(|mut it| match network.chain.run(&mut it, "COMMIT") {
            Ok(Ran::Commit(body)) => body,
            _ => panic!("it has written"),
        });
        let early = network.chain.sign(&key(1), early);
        network
            .pass(&format!("DROP {old} sums; CREATE {new} sums AS SELECT pence, count(*) FROM spare GROUP BY pence"));
        let endings = [network.include(early), network.end(late)];
        assert_eq!(endings.each_ref().map(code), ["conflict"; 2], "{old}, {new}");
    }
}

#[test]
fn a_reader_of_every_column_pays_for_no_name_of_one() {
    let columns = |count| Vec::from_iter((0..count).map(|n| format!("a_long_name_of_a_column_{n} INT"))).join(", ");
    let mut network = with_caps();
    network.pass(&format!("CREATE TABLE wide (id INT PRIMARY KEY, {})", columns(100)));
    let mut sessions = [(); 3].map(|()| network.begin("SELECT * FROM wide"));
    for (n, session) in sessions.iter_mut().enumerate() {
        network.ask(session, &format!("INSERT INTO notes VALUES ({n}, 1)")).unwrap();
    }
    let [mut measured, beside_others, across_a_swap] = sessions;
    let Ok(Ran::Commit(body)) = network.chain.run(&mut measured, "COMMIT") else { panic!("it has written") };
    let bytes = network.chain.sign(&key(1), body).bytes().len();
    assert!(bytes < 400, "{bytes}");

    let others = (0..4).map(|n| format!("CREATE TABLE other_{n} (id INT PRIMARY KEY, {});", columns(100)));
    network.pass(&String::from_iter(others));
    assert_eq!(network.commit(beside_others), COMMITTED);
    network.pass("ALTER TABLE wide RENAME id TO old; ALTER TABLE wide RENAME a_long_name_of_a_column_99 TO id");
    assert_eq!(network.commit(across_a_swap), "conflict");
}

#[test]
fn a_lone_write_that_is_computed_from_a_replaced_table_aborts() {
    let mut network = with_caps();
    let sql = "INSERT INTO paid SELECT id, cap FROM caps";
    let Ok(Ran::Commit(body)) = network.chain.run(&mut Session::default(), sql) else { panic!("it is a write") };
    network.pass(REPLACEMENTS[1].0);
    assert_eq!(code(&network.end(body)), "conflict");
}

#[test]
fn no_query_shows_the_past_of_a_name_that_has_passed_on() {
    for (change, is_of_view) in REPLACEMENTS {
        let mut network = with_caps();
        let before = network.chain.header().height;
        network.pass(change);
        for (query, _) in READERS.iter().filter(|it| it.1 == is_of_view) {
            let read_at = |height: Height| {
                let reading = PagedQuery::of_query(network.plan(query), network.chain.catalogue()).unwrap();
                network.chain.complete(&mut reading.pinned_at(height))
            };
            assert!(read_at(before).is_err() && read_at(network.chain.header().height).is_ok(), "{change}: {query}");
        }
    }
    let mut network = with_caps();
    let past = format!("caps AS OF HEIGHT {}", network.chain.header().height);
    network.pass(REPLACEMENTS[2].0);
    let ask = |sql: String| network.ask(&mut Session::default(), &sql).map(|rows| rows.len()).map_err(kind_of);
    assert_eq!(ask(format!("SELECT count(cap) FROM {past}")), Err(ErrorKind::InvalidArgument));
    assert_eq!(ask(format!("SELECT id FROM (SELECT * FROM {past}) c")), Ok(2));
}

#[test]
fn a_committed_write_returns_its_own_rows_after_its_names_have_passed_on() {
    for (change, _) in &REPLACEMENTS[..5] {
        let mut network = with_caps();
        let Command::PlannedWrite(plan) = network.plan("UPDATE caps SET cap = 77 WHERE id = 1 RETURNING cap") else {
            panic!("it returns rows")
        };
        let version = network.end(vec![plan.statement.clone()]).version;
        network.pass(change);
        let returned = network.chain.complete(&mut PagedQuery::returned_by(plan, version));
        assert_eq!(returned.unwrap(), [[Datum::Integer(77)]], "{change}");
    }
}

#[test]
fn a_write_that_takes_a_column_for_never_erased_fails_once_it_has_been() {
    let writes = [
        "UPDATE caps SET note = 'Ann' WHERE id = 1 AND erased_at(note) IS NULL",
        "DELETE FROM caps WHERE erased_by(note) IS NULL AND id = 1",
        "ASSERT EXISTS (SELECT * FROM caps WHERE id = 1 AND erased_at(note) IS NULL)",
    ];
    let mut network = with_caps();
    let planned = writes.map(|sql| Sql::new(sql, &[]).plan(network.chain.catalogue()));
    network.pass("ERASE note FROM caps WHERE id = 1");
    for planned in planned {
        let Ok(Command::Write(writes)) = planned.command else { panic!("validators can run it") };
        assert_eq!((planned.needs_newest_catalogue, &*code(&network.end(writes))), (true, "guard_failed"));
    }
    assert_eq!(network.rows("SELECT id FROM caps WHERE note = ''"), ["1"]);
}

#[test]
fn a_value_that_was_read_in_the_past_is_not_written_back_after_its_erasure() {
    let mut network = with_caps();
    let past = format!("FROM caps AS OF HEIGHT {} WHERE id = 1", network.chain.header().height);
    let copying = network.begin(&format!("INSERT INTO notes SELECT 1, 1, note {past}"));
    let [mut reading, mut early] = [(); 2].map(|()| network.begin(&format!("SELECT note {past}")));
    network.ask(&mut reading, "INSERT INTO notes VALUES (2, 1, 'Ann')").unwrap();
    network.ask(&mut early, "INSERT INTO notes VALUES (3, 1, 'Ann')").unwrap();
    assert_eq!(network.commit(early), COMMITTED);
    network.pass("ERASE note FROM caps WHERE id = 1");
    assert_eq!([copying, reading].map(|it| network.commit(it)), ["guard_failed"; 2]);
}

#[test]
fn a_view_and_a_write_show_the_marks_that_a_column_has_gained() {
    let mut network = with_caps();
    network.pass("CREATE VIEW kept AS SELECT * FROM caps c WHERE EXISTS (SELECT 1 WHERE erased_at(c.note) IS NULL)");
    network.pass("ALTER TABLE caps ADD extra INT");
    network.pass("ERASE note FROM caps WHERE id = 1");
    assert_eq!(network.rows("SELECT * FROM kept"), ["2  0 Bo "]);
    let update = "UPDATE caps SET note = 'Cy' WHERE id = 1 RETURNING erased_at(note)";
    assert_eq!(network.ask(&mut network.begin("SELECT 1"), update).unwrap(), [[Datum::Null]]);
}

#[test]
fn a_key_is_not_granted_a_table_that_has_lost_its_name() {
    let mut network = with_caps();
    let grant = network.grant(1, &key(101)).replace(';', " FOR ALL ON caps");
    let planned = Sql::new(&grant, &[]).plan(network.chain.catalogue());
    let Ok(Command::Write(stale)) = planned.command else { panic!("it is a write") };
    network.pass(REPLACEMENTS[1].0);
    assert_eq!((planned.needs_newest_catalogue, &*code(&network.end(stale))), (true, "table_altered"));
    assert_eq!(network.run(1, &grant), COMMITTED);
}

#[test]
fn a_batch_does_not_go_on_in_another_table_or_history() {
    let network = with_caps();
    let Command::Batches(mut batches) = network.plan("BATCH 1 UPDATE caps SET cap = 0") else { panic!("it is one") };
    let [first, second] = [1, 2].map(|byte| Hash([byte; 32]));
    for history in [first, second] {
        let Ok(Command::Write(writes)) = batches.write(&[], history, network.chain.catalogue()) else { panic!() };
        assert_eq!(writes.meaning.history, Some(first));
    }
    for change in
        [REPLACEMENTS[1].0, REPLACEMENTS[2].0, "ALTER TABLE caps RENAME id TO old; ALTER TABLE caps RENAME pence TO id"]
    {
        let mut network = with_caps();
        network.pass(change);
        assert_eq!(batches.read_of_end(network.chain.catalogue()).unwrap_err().kind, ErrorKind::Outdated, "{change}");
        assert_eq!(batches.write(&[], first, network.chain.catalogue()).unwrap_err().kind, ErrorKind::Outdated);
    }
}

#[test]
fn a_batch_is_refused_only_if_a_cascade_can_move_its_rows() {
    let mut network = Network::new();
    network.pass(
        "CREATE TABLE tree (parent INT, code INT UNIQUE, alias INT UNIQUE, twin INT REFERENCES tree (alias) ON UPDATE CASCADE,
            PRIMARY KEY (parent), FOREIGN KEY (parent) REFERENCES tree (code) ON UPDATE CASCADE)",
    );
    let is_taken =
        |set| troth_sql::parse(&format!("BATCH UPDATE tree SET {set}"), &[], network.chain.catalogue()).is_ok();
    assert_eq!(["code = code + 9", "alias = alias + 9"].map(is_taken), [false, true]);
}

#[test]
fn what_was_seen_before_a_rollback_to_a_savepoint_stays_protected() {
    for seen in [
        "INSERT INTO caps VALUES (1, 0, 0) ON CONFLICT (id) DO UPDATE SET pence = 1 RETURNING cap",
        "INSERT INTO caps VALUES (1, 0, 0) ON CONFLICT DO NOTHING",
        "INSERT INTO paid SELECT 1, cap - 500 FROM caps WHERE id = 1",
        "INSERT INTO paid VALUES (1, (SELECT cap - 500 FROM caps WHERE id = 1))",
    ] {
        for (other, ending) in
            [("DELETE FROM caps WHERE id = 1", "conflict"), ("DELETE FROM caps WHERE id = 2", COMMITTED)]
        {
            let mut network = with_caps();
            let mut session = network.begin("SAVEPOINT a");
            assert_eq!(network.ask(&mut session, seen).is_ok(), seen.contains("CONFLICT"), "{seen}");
            for sql in ["ROLLBACK TO a", "INSERT INTO notes VALUES (1, 1)"] {
                network.ask(&mut session, sql).unwrap();
            }
            assert_eq!(network.run(2, other), COMMITTED);
            assert_eq!(network.commit(session), ending, "{seen}");
        }
    }
}

#[test]
fn what_a_failed_insert_has_shown_is_held_to_its_names() {
    let swap = "ALTER TABLE caps RENAME id TO old; ALTER TABLE caps RENAME pence TO id";
    for (change, ending) in [(REPLACEMENTS[1].0, "conflict"), (swap, "conflict"), (HARMLESS[2], COMMITTED)] {
        let mut network = with_caps();
        let mut session = network.begin("SAVEPOINT a");
        assert!(network.ask(&mut session, "INSERT INTO caps VALUES (1, 0, 0)").is_err());
        for sql in ["ROLLBACK TO a", "INSERT INTO notes VALUES (1, 1)"] {
            network.ask(&mut session, sql).unwrap();
        }
        network.pass(change);
        assert_eq!(network.commit(session), ending, "{change}");
    }
}
