//! Views, comments and jobs stay with their tables and columns, across the vote for rules 4 and whatever those are called later.

use super::{COMMITTED, Network, code, key};
use std::sync::Arc;
use troth_model::{
    Catalogue, ColumnId, Governance, Job, JobKind, JobStatus, Quota, Role, Rules, Statement, Table, TableId,
};
use troth_sql::{Command, Schema};
use troth_testkit::TestChain;
use troth_trie::MemoryStore;

const SCHEMA: &str = r#"
    CREATE TABLE a (id BIGINT PRIMARY KEY, x BIGINT);
    CREATE TABLE b (id BIGINT PRIMARY KEY, y BIGINT);
    CREATE TABLE "Odd ""name""" (id BIGINT PRIMARY KEY);
    CREATE VIEW early AS SELECT * FROM A NATURAL JOIN public.b;
    ALTER TABLE a ADD COLUMN y BIGINT;
    CREATE VIEW late AS SELECT * FROM a NATURAL JOIN b;
    CREATE VIEW outer_name AS SELECT x FROM a WHERE EXISTS (SELECT 1 FROM b WHERE x = 1);
    CREATE VIEW stacked AS SELECT count(*) FROM early,"Odd ""name""";
    CREATE VIEW shadowed AS WITH b AS (SELECT 5 AS id) SELECT * FROM b;
    COMMENT ON TABLE a IS 'first'; COMMENT ON COLUMN a.x IS 'its x'; COMMENT ON COLUMN a.y IS 'its y'"#;
const VIEWS: [&str; 5] = ["early", "late", "outer_name", "stacked", "shadowed"];
const ANSWERS: [&str; 5] = ["1 1 2; 2 3 4", "1 2 1", "1", "2", "5"];

fn network(rules: &'static Rules, schema_text: &str) -> Network {
    let mut schema = Schema::with_rules(rules);
    schema.read(schema_text).unwrap();
    let (catalogue, store) = (schema.finish().with_quotas_and_governance(), Arc::new(MemoryStore::default()));
    let chain = TestChain::found(catalogue, store, &std::env::temp_dir(), 64 << 20, |genesis| {
        genesis.add_quotas(|_| Quota::UNREACHABLE)
    });
    Network { chain: chain.unwrap() }
}

/// A network whose table `b` has gained a column by a proposal, which would change most of the views if they saw it.
fn grown(rules: &'static Rules) -> Network {
    let mut network = network(rules, SCHEMA);
    let rows = r#"INSERT INTO a VALUES (1, 1, 2), (2, 3, 9); INSERT INTO b VALUES (1, 2), (2, 4);
        INSERT INTO "Odd ""name""" VALUES (1)"#;
    assert_eq!(network.run(0, rows), COMMITTED);
    network.pass("ALTER TABLE b ADD COLUMN x BIGINT; CREATE TABLE x (id BIGINT PRIMARY KEY)");
    network.pass("ALTER TABLE x ADD COLUMN z BIGINT; ALTER TABLE a ADD COLUMN z BIGINT");
    network.approved("ALTER TABLE a ADD COLUMN never BIGINT");
    network
}

/// Answers each view as planned by `catalogue` alone, as by a client that knows nothing of the genesis.
fn answers(catalogue: &Catalogue) -> [String; 5] {
    let catalogue = Catalogue::decode(catalogue.bytes()).unwrap();
    let declared = Catalogue::new(catalogue.tables()[..6].to_vec());
    let mut chain = TestChain::with_catalogue(declared.with_annotations(catalogue.annotations().clone()));
    for (id, rows) in [(3, "(1, 1, 2), (2, 3, 9)"), (4, "(1, 2), (2, 4)"), (5, "(1)")] {
        let name = troth_sql::quoted_name(&catalogue.tables()[id].name);
        assert_eq!(chain.write(0, &format!("INSERT INTO {name} VALUES {rows}")), troth_model::Ending::Committed);
    }
    of_views(&Network { chain })
}

fn of_views(network: &Network) -> [String; 5] {
    VIEWS.map(|view| network.rows(&format!("SELECT * FROM {view} ORDER BY 1")).join("; "))
}

fn changed(catalogue: &Catalogue, change: impl FnOnce(&mut [Table])) -> Option<Catalogue> {
    let mut tables = catalogue.tables().to_vec();
    change(&mut tables);
    catalogue.evolve(catalogue.rules(), tables).ok()
}

fn swap_names(tables: &mut [Table]) {
    (tables[3].name, tables[4].name) = ("b".into(), "a".into());
    (tables[3].columns[3].name, tables[3].columns[4].name) = ("y".into(), "x".into());
    tables[4].columns[2].name = "key".into();
}

#[test]
fn views_mean_after_the_vote_what_they_meant_before_it() {
    for rules in [Rules::V2, Rules::V3] {
        let mut network = grown(rules);
        assert_eq!(of_views(&network), ANSWERS);
        assert!(network.chain.catalogue().annotations().views[0].query.contains("sees only"));
        network.adopt_the_newest_rules();
        assert_eq!(of_views(&network), ANSWERS);
        let catalogue = network.chain.catalogue();
        assert_eq!(answers(catalogue), ANSWERS);

        let founded_so = grown(Rules::NEWEST);
        for (view, fresh) in catalogue.annotations().views.iter().zip(&founded_so.chain.catalogue().annotations().views)
        {
            assert_eq!(view.query, fresh.query);
            assert_eq!(view.binding().unwrap().sources, fresh.binding().unwrap().sources);
            assert_eq!(catalogue.dialect_of(view), rules.dialect_of_views);
        }
        assert_eq!(catalogue.tables().len(), founded_so.chain.catalogue().tables().len());
    }
}

#[test]
fn views_and_comments_follow_their_objects_when_names_are_swapped() {
    let network = grown(Rules::NEWEST);
    assert_eq!(answers(network.chain.catalogue()), ANSWERS);
    let swapped = changed(network.chain.catalogue(), swap_names).unwrap();
    assert_eq!(answers(&swapped), ANSWERS);
    let comments = [None, Some("x"), Some("y")].map(|column| swapped.annotations().comment("b", column));
    assert_eq!(comments, [Some("first"), Some("its y"), Some("its x")]);

    let again = changed(&swapped, |tables| tables[3].columns[3].name = "third".into()).unwrap();
    assert_eq!(answers(&again), ANSWERS);
    let Ok(Command::Select(plan)) = troth_sql::parse("SELECT * FROM late", &[], &again) else { panic!() };
    assert_eq!(Vec::from_iter(plan.headings.iter().map(|heading| heading.name.as_str())), ["id", "y", "x"]);
}

#[test]
fn an_id_keeps_its_meaning_and_a_mark_stays() {
    let network = network(Rules::NEWEST, SCHEMA);
    let first = network.chain.catalogue();
    let mark = |table: usize, column: Option<u8>| {
        move |tables: &mut [Table]| tables[table].roles.push((column.map(ColumnId), Role::Dropped))
    };
    let marked = changed(&changed(first, mark(3, None)).unwrap(), mark(3, Some(3))).unwrap();
    assert_eq!(Catalogue::decode(marked.bytes()).unwrap().tables()[3].roles.len(), 2);
    assert!(marked.tries().eq(first.tries()) && marked.hash() != first.hash());

    assert_eq!(changed(&marked, |tables| tables[3].roles.truncate(1)), None);
    assert_eq!(changed(&marked, mark(3, Some(3))), None);
    // A system table, a hidden column, the primary key and a column that does not exist.
    for (table, column) in [(0, None), (3, Some(0)), (3, Some(2)), (3, Some(9))] {
        assert_eq!(changed(first, mark(table, column)), None, "{table} {column:?}");
    }
    assert_eq!(changed(first, |tables| tables[0].name = "receipts".into()), None);
    assert_eq!(changed(first, |tables| tables[3].name = "troth_quotas".into()), None);
    assert_eq!(changed(first, |tables| tables[3].columns[0].name = "since".into()), None);
    assert_eq!(changed(first, |tables| drop(tables[3].columns.pop())), None);

    let older = self::network(Rules::V3, SCHEMA);
    assert_eq!(changed(older.chain.catalogue(), swap_names), None);
    assert_eq!(changed(older.chain.catalogue(), mark(3, None)), None);
}

#[test]
fn a_job_that_is_pending_at_the_vote_gets_its_tables_id_and_ends() {
    let mut network = grown(Rules::V3);
    network.pass("CREATE INDEX first ON a (x); CREATE INDEX second ON b (y); CREATE INDEX third ON b (x)");
    let advance = |network: &mut Network| {
        let step = network.chain.sign(&key(0), vec![Statement::Govern(Governance::AdvanceJob)]);
        assert_eq!(code(&network.include(step)), COMMITTED);
    };
    advance(&mut network);
    network.adopt_the_newest_rules();
    network.pass("DROP INDEX third; CREATE INDEX fourth ON a (y)");
    let pending = network.chain.catalogue().clone();
    (0..2).for_each(|_| advance(&mut network));
    assert_eq!(
        network.rows("SELECT name, status, coalesce(table_id, -1) FROM troth_jobs ORDER BY number"),
        ["first done -1", "second done 4", "third cancelled 4", "fourth done 3"]
    );

    let job = Job { status: JobStatus::Done, ..Job::new(2, JobKind::Index, &pending, TableId(4), "second") };
    let concluded = job.conclude(&changed(&pending, swap_names).unwrap()).unwrap();
    assert!(concluded.tables()[4].indexes[1].is_ready());
}

#[test]
fn no_vote_can_lead_to_a_catalogue_that_is_too_large_for_its_rules() {
    let table = |name: &str, bytes: usize| {
        format!("CREATE TABLE {name} (id INT PRIMARY KEY, memo TEXT DEFAULT '{}');", "x".repeat(bytes))
    };
    let room = |network: &Network| Catalogue::BYTES_MAX - network.chain.catalogue().bytes().len();
    let mut network = network(Rules::V3, &(0..17).map(|n| table(&format!("t{n}"), 60_000)).collect::<String>());
    let before = room(&network);
    network.pass(&table("p", 1000));
    let filler = table("q", room(&network) - (before - room(&network) - 1000) - 10);
    network.announce_the_newest_rules();

    let vote = format!("SET RULES {};", Rules::NEWEST.version);
    let together = network.approved(&(vote.clone() + &filler));
    assert_eq!(network.enact(together), "schema_too_large");
    let block =
        [network.approved(&vote), network.approved(&filler)].map(|id| network.sign(0, &format!("ENACT '{id}'")));
    assert_eq!(network.chain.commit(&block), []);
    assert_eq!(block.map(|one| code(&network.chain.receipt(one.id()).unwrap())), [COMMITTED, "schema_too_large"]);
    network.chain.commit(&[]);
    assert_eq!(network.chain.state().rules(), Rules::NEWEST);
}
