//! An erasure empties text in every version of a row, and changes nothing else.

mod answers;
mod copies;
mod other_features;
mod scrubbing;

use crate::*;
use std::time::Duration;
use troth_model::{
    Change, ColumnId, Condition, Erasability, Erasure, Expression, Governance, SchemaChange, SchemaEdit, Statement,
    TableId, Value,
};
use troth_trie::MemoryBudget;

const PAYEES: &str = "CREATE TABLE payees (
        id BIGINT PRIMARY KEY, charity BIGINT NOT NULL, name TEXT NOT NULL CHECK (name <> ''), note TEXT, paid BIGINT,
        code TEXT UNIQUE, OWNED BY (charity));
    ALTER TABLE payees ALTER name SET ERASABLE;
    CREATE INDEX payees_by_name ON payees (name) INCLUDE (paid);
    CREATE INDEX payees_by_charity ON payees (charity) INCLUDE (name);
    CREATE INDEX payees_with_notes ON payees (paid) WHERE note <> '';
    CREATE INDEX payees_by_note ON payees (note, charity)";
const TABLE: TableId = TableId(3);
const ALL: &str = "SELECT id, name, erased_by(name) FROM payees FOR SYSTEM_TIME ALL ORDER BY id, _since";

impl Network {
    fn of_payees() -> Self {
        Self::of_payees_in(Arc::default(), MemoryBudget::of_cache(64 << 20))
    }

    fn of_payees_in(store: Arc<MemoryStore>, budget: MemoryBudget) -> Self {
        let mut schema = troth_sql::Schema::new();
        schema.read(PAYEES).unwrap();
        let catalogue = schema.finish().with_quotas_and_governance();
        TestChain::load(catalogue, store.clone(), &std::env::temp_dir(), |it| it.add_quotas(|_| Quota::UNREACHABLE))
            .unwrap();
        Self { chain: TestChain::open(store, budget).unwrap() }
    }

    fn succeed(&mut self, member: u8, sql: &str) {
        assert_eq!(self.run(member, sql), COMMITTED, "{sql}");
    }

    fn by_hand(&mut self, member: u8, statements: Vec<Statement>) -> String {
        let transaction = self.chain.sign(&key(member), statements);
        code(&self.include(transaction))
    }

    fn column(&self, name: &str) -> ColumnId {
        self.chain.catalogue().table(TABLE).unwrap().column(name).unwrap()
    }

    fn mistake(&self, sql: &str) -> String {
        troth_sql::parse(sql, &[], self.chain.catalogue()).unwrap_err().to_string()
    }
}

#[test]
fn an_owner_erases_every_version_and_nothing_else() {
    let mut network = Network::of_payees();
    network.succeed(1, "INSERT INTO payees VALUES (1, 1, 'Ana', 'a', 5), (2, 1, 'Bo', 'b', 6)");
    let first = network.chain.header().height;
    network.succeed(1, "UPDATE payees SET paid = 7, name = 'Anna' WHERE id = 1");
    let others = "SELECT _since, _until, id, charity, note, paid FROM payees FOR SYSTEM_TIME ALL ORDER BY 1, 3";
    let before = network.rows(others);

    // Only the newer version meets the condition.
    network.succeed(1, "ERASE name FROM payees WHERE paid = 7");
    assert_eq!(network.rows(ALL), ["1  1", "1  1", "2 Bo "]);
    assert_eq!(network.rows(others), before);
    assert_eq!(
        network.rows(&format!("SELECT id FROM payees FOR SYSTEM_TIME AS OF HEIGHT {first} WHERE name = ''")),
        ["1"]
    );
    assert_eq!(network.rows("SELECT min(name), max(name) FROM payees WHERE charity = 1"), [" Bo"]);
    assert_eq!(network.rows("SELECT id FROM payees WHERE _name_salt IS NULL"), ["1"]);
    assert_eq!(network.rows("SELECT * FROM payees WHERE id = 1"), ["1 1  a 7 "]);
    assert_eq!(network.rows("SELECT table_name, column_name, member FROM troth_erasures"), ["payees name 1"; 2]);
    let dated = "SELECT p.id FROM payees p WHERE erased_at(p.name) IN (SELECT at FROM troth_erasures) AND erased_at(note) IS NULL";
    assert_eq!(network.rows(dated), ["1"]);

    // The marks go with the empty text, which the CHECK allows, until a new one replaces it.
    network.succeed(1, "UPDATE payees SET paid = 8; UPDATE payees SET paid = 9 WHERE id = 2");
    assert_eq!(network.run(1, "UPDATE payees SET name = name WHERE id = 1"), "check_violation");
    network.succeed(1, "UPDATE payees SET name = 'Cy' WHERE id = 1");
    assert_eq!(network.rows(ALL)[2..4], ["1  1", "1 Cy "]);
    network.succeed(1, "ERASE name FROM payees WHERE id = 1");
    assert_eq!(network.rows("SELECT count(*) FROM troth_erasures"), ["3"]);
}

#[test]
fn each_value_has_a_salt_that_nothing_in_the_state_reveals() {
    let mut network = Network::of_payees();
    network
        .succeed(1, "INSERT INTO payees VALUES (1, 1, 'Ana'), (2, 1, 'Ana'); INSERT INTO payees VALUES (3, 1, 'Ana')");
    network.succeed(1, "UPDATE payees SET name = 'Ana' WHERE id = 1; UPDATE payees SET paid = 1 WHERE id = 2");
    assert_eq!(network.rows("SELECT count(*), count(DISTINCT _name_salt) FROM payees FOR SYSTEM_TIME ALL"), ["5 4"]);
}

#[test]
fn nobody_erases_what_is_anothers() {
    let mut network = Network::of_payees();
    network.succeed(1, "INSERT INTO payees VALUES (1, 1, 'Ana'), (2, 1, 'Bo')");
    network.succeed(1, "DELETE FROM payees WHERE id = 2");
    network.succeed(2, "INSERT INTO payees VALUES (2, 2, 'Cy')");
    assert_eq!(network.run(2, "ERASE name FROM payees WHERE id = 1"), "not_owner");
    assert_eq!(network.run(2, "ERASE name FROM payees WHERE id = 2"), "not_owner");
    network.succeed(2, "ERASE name FROM payees WHERE id = 2 AND charity = 2");
    assert_eq!(network.rows(ALL), ["1 Ana ", "2 Bo ", "2  2"]);

    let staff = SecretKey::from_seed([77; 32]);
    network.succeed(1, &network.grant(1, &staff));
    for (scope, ending) in [
        ("QUOTA 9 PERCENT", "write_out_of_scope"),
        ("FOR ALL", "write_out_of_scope"),
        ("FOR ERASE ON payees", COMMITTED),
    ] {
        network.succeed(1, &format!("ALTER KEY '{}' {scope}", staff.public()));
        let transaction = network.chain.sign(&staff, network.chain.statements("ERASE name FROM payees WHERE id = 1"));
        assert_eq!(code(&network.include(transaction)), ending, "{scope}");
    }

    network.pass("REVOKE UPDATE (name) ON payees FROM PUBLIC");
    assert_eq!(network.run(1, "ERASE name FROM payees WHERE charity = 1"), "write_revoked");
    network.pass("ERASE name FROM payees WHERE charity = 1");
    assert_eq!(network.rows(ALL), ["1  1", "2  ", "2  2"]);
}

#[test]
fn no_key_number_or_mark_can_be_erased_or_forged_by_hand() {
    let mut network = Network::of_payees();
    network.succeed(1, "INSERT INTO payees VALUES (1, 1, 'Ana', 'a', 5, 'x')");
    let root = network.rows("SELECT * FROM payees");
    let erasure = |table, columns: &[ColumnId], condition| Erasure { table, columns: columns.into(), condition };
    let propose = |changes| vec![Statement::Govern(Governance::Propose { title: "A title".into(), changes })];
    let width = network.chain.catalogue().table(TABLE).unwrap().columns.len() as u8;
    let (name, note) = (network.column("name"), network.column("note"));
    for column in (0..=width).chain([255]).map(ColumnId).filter(|&column| column != name) {
        let erasure = erasure(TABLE, &[column], Condition::TRUE);
        assert_ne!(network.by_hand(1, vec![Statement::Erase(erasure.clone())]), COMMITTED, "{column:?}");
        assert_ne!(network.by_hand(1, propose(vec![Change::Erase(erasure.clone())])), COMMITTED, "{column:?}");
        let edits = vec![SchemaEdit::AllowErasure { table: TABLE, column, erasability: Erasability::ByProposal }];
        let schema = Change::Schema(SchemaChange { base: network.chain.catalogue().schema_hash(), edits });
        assert_eq!(
            network.by_hand(1, propose(vec![schema, Change::Erase(erasure)])) == COMMITTED,
            column == note,
            "{column:?}"
        );
    }
    let by_name = Condition::equal(name, Value::Bytes(b"Ana".into()));
    for (erasure, ending) in [
        (erasure(TableId(2), &[ColumnId(4)], Condition::TRUE), "system_table"),
        (erasure(TableId(999), &[name], Condition::TRUE), "unknown_table"),
        (erasure(TABLE, &[name, name], Condition::TRUE), "invalid_erasure"),
        (erasure(TABLE, &[], Condition::TRUE), "invalid_erasure"),
        (erasure(TABLE, &[name], by_name), "invalid_erasure"),
    ] {
        assert_eq!(network.by_hand(1, vec![Statement::Erase(erasure.clone())]), ending);
        assert_eq!(network.by_hand(1, propose(vec![Change::Erase(erasure)])), ending);
    }
    let unshowable = erasure(TABLE, &[name], Condition::equal(ColumnId(99), Value::Int(1)));
    assert_eq!(network.by_hand(1, propose(vec![Change::Erase(unshowable)])), "invalid_erasure");
    network.propose("ERASE name FROM payees WHERE _since > 5 AND (id IN (1, 2) OR paid + 1 > 2 OR paid IS NULL)");
    assert_eq!(network.run(1, "UPDATE payees SET id = 2; ERASE name FROM payees WHERE id = 2"), "invalid_erasure");
    for mark in ["_name_erased_at", "_name_erased_by", "_name_salt"].map(|name| network.column(name)) {
        let set = vec![(mark, Expression::Value(Value::Null))];
        assert_eq!(
            network.by_hand(1, vec![Statement::Update { table: TABLE, set, condition: Condition::TRUE }]),
            "unsettable_column"
        );
        let mut insert = network.chain.statements("INSERT INTO payees VALUES (9, 1, 'Bo')");
        let Statement::Insert { rows, .. } = &mut insert[0] else { unreachable!() };
        rows[0][mark.index() - ColumnId::HIDDEN] = Value::Int(1);
        assert_eq!(network.by_hand(1, insert), "unsettable_column");
    }
    assert_eq!(network.rows("SELECT * FROM payees"), root);
}

#[test]
fn mistakes_are_explained() {
    let network = Network::of_payees();
    for (sql, words) in [
        ("ERASE name FROM payees", "WHERE"),
        ("ERASE note FROM payees WHERE id = 1", "not declared ERASABLE"),
        ("ERASE name FROM payees WHERE name = 'Ana'", "publish once more"),
        ("PROPOSE 'x' AS $$ ERASE paid FROM payees WHERE id = 1 $$", "can never be erased"),
        (
            "PROPOSE 'x' AS $$ ERASE code FROM payees WHERE id = 1 $$",
            "relied on by the constraint or view payees_code_key",
        ),
        ("PROPOSE 'x' AS $$ ALTER TABLE payees ADD UNIQUE (name) $$", "relied on by"),
        ("PROPOSE 'x' AS $$ ALTER TABLE payees ADD CHECK (name <> 'x' OR paid > 0) $$", "relied on by"),
        ("PROPOSE 'x' AS $$ ALTER TABLE payees ADD FOR EACH (name) CHECK (sum(paid) < 9) $$", "relied on by"),
        ("UPDATE payees SET _name_salt = NULL", "declares no column"),
        ("SELECT erased_at(n) FROM (SELECT name AS n FROM payees) p", "takes a column of a table"),
    ] {
        assert!(network.mistake(sql).contains(words), "{sql}: {}", network.mistake(sql));
    }
}

#[test]
fn a_proposal_erases_text_that_was_never_declared_erasable() {
    let mut network = Network::new();
    network.succeed(1, "INSERT INTO notes VALUES (1, 1, 'Ana'), (2, 1, 'Bo'), (3, 1, NULL)");
    assert_eq!(network.rows("SELECT count(erased_at(memo)) FROM notes"), ["0"]);
    let id = network.approved("ERASE memo FROM notes WHERE id IN (1, 3)");
    // The rest of the block runs before the erasure, which therefore covers the version that it makes.
    let block = [network.sign(0, &format!("ENACT '{id}'")), network.sign(1, "UPDATE notes SET owner = 1")];
    assert_eq!(network.chain.commit(&block), []);
    let all = "SELECT id, memo, erased_at(memo) IS NOT NULL FROM notes FOR SYSTEM_TIME ALL ORDER BY id";
    assert_eq!(network.rows(all), ["1  true", "1  true", "2 Bo false", "2 Bo false", "3  false", "3  false"]);
    assert_eq!(network.rows("SELECT count(memo) FROM notes"), ["2"]);
    assert_eq!(network.rows("SELECT count(proposal), count(member) FROM troth_erasures"), ["2 0"]);

    // The marks now lie between the columns, and a transaction that was signed before they came still runs.
    let signed = network.sign(1, "INSERT INTO notes VALUES (4, 1, 'Cy')");
    network.pass(
        "ALTER TABLE notes ADD COLUMN place TEXT, ALTER memo SET ERASABLE, ALTER place SET ERASABLE WITHOUT SALT",
    );
    assert_eq!(code(&network.include(signed)), COMMITTED);
    network.succeed(1, "INSERT INTO notes VALUES (5, 1, 'Di', 'Lima')");
    assert_eq!(network.rows("SELECT * FROM notes WHERE id > 3 ORDER BY id"), ["4 1 Cy ", "5 1 Di Lima"]);
    network.succeed(1, "ERASE place, memo FROM notes WHERE id > 3");
    assert_eq!(network.rows("SELECT n.* FROM notes n, notes m WHERE n.id > 4 AND m.id < n.id - 3"), ["5 1  "]);
}

#[test]
fn owners_erase_during_one_minute_in_ten() {
    let mut network = Network::of_payees();
    network.succeed(1, "INSERT INTO payees VALUES (1, 1, 'A'), (2, 1, 'B'), (3, 1, 'C'), (4, 1, 'D'), (5, 1, 'E')");
    let erase = |id| format!("ERASE name FROM payees WHERE id = {id}");
    network.succeed(1, &erase(1));
    network.wait(Duration::from_secs(55));
    network.succeed(1, &erase(2));
    network.wait(Duration::from_secs(5));
    assert_eq!(network.run(1, &erase(3)), "erasure_window_closed");
    network.pass(&erase(4));
    network.wait(Duration::from_secs(530));
    assert_eq!(network.run(1, &erase(3)), "erasure_window_closed");
    network.wait(Duration::from_secs(10));
    network.succeed(1, &erase(3));
    assert_eq!(network.rows("SELECT id FROM payees WHERE name <> ''"), ["5"]);
}

#[test]
fn released_rules_refuse_every_part_of_it() {
    let (network, mut old) = (Network::of_payees(), Network::under(Rules::V3));
    let scope = format!("ALTER KEY '{}' FOR ERASE", key(50).public());
    for sql in [
        "ERASE name FROM payees WHERE id = 1",
        "PROPOSE 'x' AS $$ ERASE name FROM payees WHERE id = 1 $$",
        "PROPOSE 'x' AS $$ ALTER TABLE payees ALTER note SET ERASABLE $$",
        &scope,
    ] {
        let transaction = old.chain.sign(&key(1), network.chain.statements(sql));
        assert!(transaction.check_allowed_by(Rules::V3).is_err() && transaction.check_allowed_by(Rules::V4).is_ok());
    }
    assert!(old.mistake("PROPOSE 'x' AS $$ ERASE memo FROM notes WHERE id = 1 $$").contains("version 4"));
    assert!(troth_sql::Schema::with_rules(Rules::V3).read(PAYEES).is_err());
}
