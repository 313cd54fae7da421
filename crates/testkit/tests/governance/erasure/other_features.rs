//! Erasure where it meets materialized views, upserts, cascades and quotas.

use super::{ALL, TABLE};
use crate::*;
use troth_client::Session;
use troth_model::{Erasability, Governance, SchemaChange, SchemaEdit, Statement};
use troth_testkit::Ran;

impl Network {
    /// For a write that the client must plan, and may have to read for.
    fn plan_and_commit(&mut self, sql: &str) {
        let Ran::Commit(body) = self.chain.run(&mut Session::default(), sql).unwrap() else { panic!("it is a write") };
        let transaction = self.chain.sign(&key(1), body);
        assert_eq!(code(&self.include(transaction)), COMMITTED, "{sql}");
    }
}

#[test]
fn no_column_is_both_erasable_and_read_by_a_materialized_view() {
    let view = |rest: &str| format!("CREATE MATERIALIZED VIEW totals AS SELECT {rest}");
    for (rest, column) in [
        ("{}, count(*) FROM payees WHERE {} IS NOT NULL GROUP BY 1", "a key"),
        ("charity, sum(paid) FROM payees WHERE {} <> 'x' GROUP BY 1", "a condition"),
    ] {
        let mut network = Network::of_payees();
        let of_name = view(&rest.replace("{}", "name"));
        assert!(network.mistake(&format!("PROPOSE 'x' AS $$ {of_name} $$")).contains("view totals"), "{column}");
        let mut schema = troth_sql::Schema::new();
        assert!(schema.read(&format!("{}; {of_name}", super::PAYEES)).is_err(), "{column}");

        // The view is still being built.
        network.pass(&view(&rest.replace("{}", "note")));
        let erase = "ERASE note FROM payees WHERE id = 1";
        assert!(network.mistake(&format!("PROPOSE 'x' AS $$ {erase} $$")).contains("view totals"), "{column}");
        let allow = SchemaEdit::AllowErasure {
            table: TABLE,
            column: network.column("note"),
            erasability: Erasability::ByProposal,
        };
        let change = SchemaChange { base: network.chain.catalogue().schema_hash(), edits: vec![allow] };
        let propose =
            Governance::Propose { title: "A title".into(), changes: vec![troth_model::Change::Schema(change)] };
        assert_eq!(network.by_hand(1, vec![Statement::Govern(propose)]), "erasure_against_rule");
        network.pass(&format!("DROP MATERIALIZED VIEW totals; {erase}"));
    }
}

#[test]
fn upserts_and_cascades_keep_an_erased_value_erased() {
    let mut network = Network::of_payees();
    network.pass(
        "CREATE TABLE visits (id BIGINT PRIMARY KEY, payee BIGINT REFERENCES payees ON UPDATE CASCADE ON DELETE SET NULL,
            place TEXT CHECK (place <> ''));
        ALTER TABLE visits ALTER place SET ERASABLE",
    );
    network.succeed(1, "INSERT INTO payees VALUES (1, 1, 'Ana', 'a', 5); INSERT INTO visits VALUES (1, 1, 'Lima')");
    network.succeed(1, "ERASE name FROM payees WHERE id = 1; ERASE place FROM visits WHERE id = 1");
    let upsert = "INSERT INTO payees VALUES (1, 1, 'Bo', 'b', 6) ON CONFLICT (id) DO";
    for action in ["NOTHING", "UPDATE SET paid = payees.paid + excluded.paid", "UPDATE SET note = upper(payees.note)"] {
        network.plan_and_commit(&format!("{upsert} {action}"));
    }
    network.plan_and_commit("UPDATE payees SET note = md.note FROM (SELECT max(note) || 'x' AS note FROM payees) md");
    assert_eq!(network.rows(ALL), ["1  1"; 4]);
    network.plan_and_commit(&format!("{upsert} UPDATE SET name = excluded.name"));
    assert_eq!(network.rows("SELECT name, erased_by(name), _name_salt IS NULL FROM payees"), ["Bo  false"]);

    network.succeed(1, "UPDATE payees SET id = 2");
    network.succeed(1, "DELETE FROM payees");
    let visits = "SELECT payee, place, erased_by(place), _place_salt FROM visits FOR SYSTEM_TIME ALL ORDER BY _since";
    assert_eq!(network.rows(visits), ["1  1 ", "2  1 ", "  1 "]);
}

#[test]
fn a_member_whose_quota_is_full_can_still_erase() {
    let mut network = Network::of_payees();
    network.succeed(1, "INSERT INTO payees VALUES (1, 1, 'Ana')");
    network.pass("ALTER MEMBER 1 QUOTA 1 MB PLUS 1 MB PER DAY");
    let is_refused =
        |n| network.run(1, &format!("UPDATE payees SET paid = {n}, note = '{}'", "a".repeat(200))) != COMMITTED;
    assert!((0..1000).any(is_refused));
    assert_eq!(network.run(1, "ERASE name FROM payees WHERE id = 1; DELETE FROM payees"), "over_quota");
    network.succeed(1, "ERASE name FROM payees WHERE id = 1");
    assert_eq!(network.rows("SELECT DISTINCT name FROM payees FOR SYSTEM_TIME ALL"), [""]);
}
