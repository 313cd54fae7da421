//! Changes of the schema that would silently give a constraint, a view, a query or a listing another meaning.

use crate::*;
use troth_client::Invalid;
use troth_sql::{ErrorKind, Schema, Zone, change_of_schema};
use troth_verify::AnswerError;

const GIFTS: &str = "CREATE TABLE gifts (id INT PRIMARY KEY, pence INT, other INT, donor TEXT);
    CREATE TABLE funds (id INT PRIMARY KEY, least INT, other INT)";

fn with_gifts() -> Network {
    let mut network = Network::new();
    network.pass(GIFTS);
    let rows = "INSERT INTO gifts VALUES (1, 1250, 0, 'Ana'), (2, 425, 0, 'Ben'); INSERT INTO funds VALUES (1, 500, 1)";
    assert_eq!(network.run(1, rows), COMMITTED);
    network
}

fn refusal(network: &Network, change: &str) -> String {
    change_of_schema(change, network.chain.catalogue(), Zone::Utc).expect_err(change).to_string()
}

#[test]
fn validators_keep_no_mark_of_erasure_as_a_null() {
    let mut network = with_gifts();
    network.pass("CREATE VIEW unerased AS SELECT * FROM gifts WHERE erased_at(donor) IS NULL");
    for kept in [
        "ALTER TABLE gifts ADD CHECK (pence = 0 OR erased_at(donor) IS NULL)",
        "ALTER TABLE gifts ADD CHECK (erased_by(donor) IS NULL)",
        "ALTER TABLE gifts ADD FOR EACH (other) CHECK (count(*) FILTER (WHERE erased_at(donor) IS NULL) < 9)",
        "CREATE INDEX ON gifts (pence) WHERE erased_at(donor) IS NULL",
        "CREATE MATERIALIZED VIEW m AS SELECT other, count(*) FROM gifts WHERE erased_at(donor) IS NULL GROUP BY other",
        "CREATE MATERIALIZED VIEW m AS SELECT other, count(*) FROM unerased GROUP BY other",
    ] {
        assert!(refusal(&network, kept).contains("would stay NULL"), "{kept}: {}", refusal(&network, kept));
    }
    // A schema file of released rules must give the catalogue that it always has.
    let file = "CREATE TABLE t (id INT PRIMARY KEY, name TEXT, CHECK (id = 0 OR erased_at(name) IS NULL))";
    assert!(Schema::with_rules(Rules::V4).read(file).is_ok());
    assert!(Schema::with_rules(Rules::V5).read(file).is_err());

    network.pass("ALTER TABLE gifts ALTER donor SET ERASABLE");
    network.pass("ERASE donor FROM gifts WHERE id = 1");
    assert_eq!(network.rows("SELECT id FROM unerased"), ["2"]);
}

#[test]
fn a_wider_type_is_refused_if_a_view_would_compute_otherwise() {
    let widen = "ALTER TABLE gifts ALTER pence TYPE BIGINT";
    for views in [
        "CREATE VIEW total AS SELECT sum(pence) / 100 AS pounds FROM gifts",
        "CREATE VIEW total AS SELECT other FROM gifts GROUP BY other HAVING sum(pence) / 100 = 16",
        "CREATE VIEW plain AS SELECT pence FROM gifts; CREATE VIEW total AS SELECT sum(pence) / 100 AS n FROM plain",
        "CREATE VIEW total AS SELECT (SELECT sum(pence) FROM gifts) / 100 AS pounds FROM funds",
    ] {
        let mut network = with_gifts();
        network.pass(views);
        assert!(refusal(&network, widen).contains("the view total computes"), "{views}");
        network.pass("ALTER TABLE funds ALTER least TYPE BIGINT; ALTER TABLE gifts ALTER id TYPE BIGINT");
        network.pass(&format!("DROP VIEW total; {widen}"));
    }
    let mut network = with_gifts();
    network.pass("CREATE VIEW large AS SELECT id, pence FROM gifts WHERE pence > 500");
    network.pass(widen);
    assert_eq!(network.rows("SELECT * FROM large"), ["1 1250"]);
}

#[test]
fn a_transactions_query_fails_once_the_schema_has_given_it_another_meaning() {
    let outer = |name: &str| format!("SELECT id FROM funds WHERE EXISTS (SELECT 1 FROM gifts WHERE {name} > 0)");
    for (query, change) in [
        ("SELECT sum(pence) / 100 FROM gifts".into(), "ALTER TABLE gifts ALTER pence TYPE BIGINT"),
        ("SELECT sum(pence) / 100 FROM plain".into(), "ALTER TABLE gifts ALTER pence TYPE BIGINT"),
        (outer("least"), "ALTER TABLE gifts ADD least INT"),
        (outer("other"), "ALTER TABLE gifts DROP other"),
        (
            "SELECT pence AS n, count(*) FROM gifts NATURAL JOIN (SELECT 1 AS x) s GROUP BY 1".into(),
            "ALTER TABLE gifts ADD x INT",
        ),
    ] {
        let mut network = with_gifts();
        network.pass("CREATE VIEW plain AS SELECT pence FROM gifts");
        let old = network.chain.catalogue().clone();
        let sessions = [network.begin_by(&old, &query), network.begin_by(&old, "SELECT count(*) FROM notes")];
        network.pass(change);
        // One client has heard of the change already, and the other learns of it from its reply.
        for (mut session, known) in sessions.into_iter().zip([network.chain.catalogue(), &old]) {
            let answer = network.run_by(known, &mut session, &query);
            let is_outdated =
                matches!(&answer, Err(Invalid::Answer(AnswerError::Sql(error))) if error.kind == ErrorKind::Outdated);
            assert!(is_outdated, "{query} after {change}: {answer:?}");
        }
    }
}

#[test]
fn a_scope_lists_its_table_by_the_name_that_it_has_now() {
    for (rules, listed) in [(Rules::V4, "DELETE ON gifts"), (Rules::V5, "DELETE ON presents")] {
        let mut network = Network::under(rules);
        network.pass(GIFTS);
        let [ana, ben] = [120, 121].map(key);
        let grant = |network: &Network, key, table| {
            format!("{} FOR DELETE ON {table}", network.grant(1, key).trim_end_matches(';'))
        };
        assert_eq!(network.run(1, &grant(&network, &ana, "gifts")), COMMITTED);
        let id = network.approved("ALTER TABLE gifts RENAME TO presents; CREATE TABLE gifts (id INT PRIMARY KEY)");
        let block = [
            network.chain.sign(&ana, network.chain.statements("DELETE FROM gifts")),
            network.sign(1, &grant(&network, &ben, "gifts")),
            network.sign(0, &format!("ENACT '{id}'")),
        ];
        assert_eq!(network.chain.commit(&block), []);
        assert_eq!(network.rows("SELECT privileges FROM troth_key_scopes"), [listed; 2]);
    }
}
