//! Transactions that are planned by an old catalogue, or are open while the schema changes.

use crate::*;
use troth_client::{Action, Invalid, Session};
use troth_model::{Datum, Ending};
use troth_testkit::Ran;
use troth_verify::{AnswerError, Unforeseen};

const GIFTS: &str = "CREATE TYPE flow AS ENUM ('gift', 'payment');
    CREATE TABLE gifts (id BIGINT PRIMARY KEY, donor TEXT, kind flow, CONSTRAINT once UNIQUE (donor));";

impl Network {
    /// Runs a statement of an open transaction for a client that knows only the `known` catalogue.
    pub fn run_by(&self, known: &Catalogue, session: &mut Session, sql: &str) -> Result<Vec<Vec<Datum>>, Invalid> {
        let Action::Read(mut reading) = session.read(sql, &[], known)? else { return Ok(Vec::new()) };
        let rows = self.chain.complete(&mut reading)?;
        session.finish(*reading);
        Ok(rows)
    }

    pub fn begin_by(&self, known: &Catalogue, sql: &str) -> Session {
        let mut session = Session::default();
        for sql in ["BEGIN", sql] {
            self.run_by(known, &mut session, sql).unwrap();
        }
        session
    }

    pub fn commit(&mut self, mut session: Session) -> String {
        let Ok(Ran::Commit(body)) = self.chain.run(&mut session, "COMMIT") else { panic!("it cannot commit") };
        let transaction = self.chain.sign(&key(1), body);
        let receipt = self.include(transaction);
        assert!(!matches!(receipt.ending.clone().for_writer(), Ending::Rejected(_)), "{receipt:?}");
        code(&receipt)
    }
}

fn with_a_gift() -> Network {
    let mut network = Network::new();
    network.pass(GIFTS);
    assert_eq!(network.run(1, "INSERT INTO gifts VALUES (1, 'ana', 'gift')"), COMMITTED);
    network
}

#[test]
fn an_upsert_aborts_if_its_key_is_dropped_before_it_commits() {
    for (target, ending) in [("", "guard_failed"), ("(donor)", "guard_failed"), ("(id)", COMMITTED)] {
        let mut network = with_a_gift();
        let upsert = format!("INSERT INTO gifts VALUES (2, 'ana') ON CONFLICT {target} DO NOTHING");
        // With `(id)` it breaks the key that is yet to be dropped, so a check would fail it.
        let [guarded, reading] = ["", " RETURNING id"].map(|end| {
            let mut session = if ending == COMMITTED { Session::without_checks() } else { Session::default() };
            for sql in ["BEGIN", &format!("{upsert}{end}")] {
                network.run_by(network.chain.catalogue(), &mut session, sql).unwrap();
            }
            session
        });
        network.pass("ALTER TABLE gifts DROP CONSTRAINT once");
        assert_eq!(network.commit(guarded), ending, "{upsert}");
        if ending != COMMITTED {
            assert_eq!(network.commit(reading), "conflict", "{upsert}");
        }
    }
}

#[test]
fn a_write_is_checked_by_the_catalogue_that_its_reply_proves() {
    let mut network = with_a_gift();
    let (with_key, duplicate) = (network.chain.catalogue().clone(), "INSERT INTO gifts VALUES (2, 'ana')");
    network.pass("ALTER TABLE gifts DROP CONSTRAINT once");
    network.begin_by(&with_key, duplicate);
    let without_key = network.chain.catalogue().clone();
    network.pass("ALTER TABLE gifts ADD CHECK (id < 2)");
    let mut session = network.begin_by(&without_key, "SAVEPOINT a");
    assert!(
        network.run_by(&without_key, &mut session, duplicate).is_err_and(|error| error.to_string().contains("CHECK"))
    );
}

#[test]
fn an_upsert_that_is_planned_again_keeps_its_ids_and_its_transactions_writes() {
    let mut network = Network::new();
    network.pass("CREATE TABLE tags (id BIGSERIAL PRIMARY KEY, tag TEXT, CONSTRAINT one UNIQUE (tag))");
    network.pass(GIFTS);
    network.run(1, "INSERT INTO tags (tag) VALUES ('a')");
    let old = network.chain.catalogue().clone();
    network.pass("ALTER TABLE tags DROP CONSTRAINT one; ALTER TABLE gifts DROP CONSTRAINT once");
    let mut session = network.begin_by(&old, "INSERT INTO gifts VALUES (1, 'ana')");
    for insert in ["tags (tag) VALUES ('a')", "gifts VALUES (1, 'ben'), (2, 'ana')"] {
        let sql = format!("INSERT INTO {insert} ON CONFLICT DO NOTHING RETURNING id");
        assert_eq!(network.run_by(&old, &mut session, &sql).unwrap(), [[Datum::Integer(2)]], "{sql}");
    }
    assert_eq!(network.commit(session), COMMITTED);
}

#[test]
fn a_transaction_writes_its_own_row_again_after_the_table_has_gained_a_column() {
    for write in [
        "UPDATE gifts SET donor = 'cy' WHERE id = 2",
        "UPDATE gifts SET donor = upper(donor) RETURNING *",
        "DELETE FROM gifts WHERE id = 2 RETURNING *",
        "INSERT INTO gifts VALUES (2, 'cy') ON CONFLICT (id) DO UPDATE SET donor = 'di' RETURNING *",
    ] {
        let mut network = with_a_gift();
        let mut session = network.begin_by(network.chain.catalogue(), "INSERT INTO gifts VALUES (2, 'ben')");
        network.pass("ALTER TABLE gifts ADD extra INT");
        for sql in [write, "SELECT * FROM gifts ORDER BY extra"] {
            network.run_by(network.chain.catalogue(), &mut session, sql).unwrap();
        }
        assert_eq!(network.commit(session), COMMITTED, "{write}");
    }
}

#[test]
fn do_nothing_goes_by_a_unique_whose_job_is_pending_and_aborts_if_that_job_fails() {
    let mut network = Network::new();
    network.run(1, "INSERT INTO notes VALUES (1, 1), (2, 1)");
    network.pass("ALTER TABLE notes ADD UNIQUE (owner)");
    let upsert = "INSERT INTO notes VALUES (3, 1) ON CONFLICT DO NOTHING";
    let [early, late] = [(); 2].map(|()| network.begin_by(network.chain.catalogue(), upsert));
    assert_eq!(network.commit(early), COMMITTED);
    assert_eq!(network.rows("SELECT count(*) FROM notes"), ["2"]);
    network.finish_jobs();
    assert_eq!(network.commit(late), "guard_failed");
}

#[test]
fn an_enactment_aborts_a_reader_of_labels_that_was_planned_under_rules_1() {
    let mut network = Network::new();
    let first = catalogue(Rules::V1);
    assert!(first.find("troth_proposals").is_none());
    let session = network.begin_by(&first, "SELECT id FROM troth_receipts WHERE ending LIKE 'x%'");
    network.pass(GIFTS);
    assert_eq!(network.commit(session), "conflict");
}

#[test]
fn a_query_does_not_show_an_own_write_that_a_new_label_has_outdated() {
    for condition in ["kind LIKE 'gift%'", "id > 0 AND kind NOT LIKE 'p%'", "id = 9 OR kind ILIKE 'GIFT%'"] {
        let mut network = with_a_gift();
        let old = network.chain.catalogue().clone();
        let mut session = network.begin_by(&old, &format!("DELETE FROM gifts WHERE {condition}"));
        assert_eq!(network.run_by(&old, &mut session, "SELECT count(*) FROM gifts").unwrap(), [[Datum::Integer(0)]]);
        network.pass("ALTER TYPE flow ADD VALUE 'gift_in_kind'");
        network.run(1, "INSERT INTO gifts VALUES (2, 'ben', 'gift_in_kind')");
        let shown = network.run_by(&old, &mut session, "SELECT count(*) FROM gifts");
        assert!(matches!(shown, Err(Invalid::Answer(AnswerError::Unforeseen(Unforeseen::Labels)))), "{shown:?}");
    }
}

#[test]
fn what_rules_1_lack_is_not_refused_without_asking_the_network() {
    let sql = "INSERT INTO events VALUES (now())";
    let catalogue = |rules| {
        let mut schema = troth_sql::Schema::with_rules(rules);
        schema.read("CREATE TABLE events (at TIMESTAMPTZ PRIMARY KEY)").unwrap();
        schema.finish()
    };
    troth_sql::parse(sql, &[], &catalogue(Rules::NEWEST)).unwrap();
    assert!(troth_sql::parse(sql, &[], &catalogue(Rules::V1)).unwrap_err().may_be_outdated);
}

/// The proxy takes a count of 0 after an abort to mean that there is nothing left to write.
#[test]
fn a_computed_write_still_counts_its_rows_once_newer_rules_let_validators_compute_it() {
    for returning in ["", "RETURNING *", "RETURNING id + 1"] {
        let mut network = Network::new();
        network.run(1, "INSERT INTO notes VALUES (1, 1), (2, 1)");
        let (old, sql) = (catalogue(Rules::V3), format!("UPDATE notes SET memo = coalesce(memo, 'x') {returning}"));
        let planned = troth_sql::Sql::new(&sql, &[]).plan(&old).command;
        let Ok(troth_sql::Command::PlannedWrite(plan)) = planned else { panic!("the client computes it") };
        let mut builder = troth_client::TransactionBuilder::default();
        let mut reading = builder.run(plan.for_effect(), &old).unwrap().unwrap();
        network.chain.complete(&mut reading).unwrap();
        assert_eq!(reading.rows_written(), Some(2), "{sql}");
        builder.finish(reading);
        let transaction = network.chain.sign(&key(1), builder.close().unwrap());
        assert_eq!(code(&network.include(transaction)), COMMITTED);
        assert_eq!(network.rows("SELECT memo FROM notes"), ["x", "x"]);
    }
}
