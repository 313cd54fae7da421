//! Upserts, functions in `SET`, reserved ids and UUIDs, and foreign keys that are deferred or have actions.

use crate::recorder::{MEMBERS, Recorder, joined};
use troth_model::{ColumnId, Expression, GeneratedColumn, Hash, Rules, Statement, Transaction, Upsert, Value};

const SCHEMA: &str = "
    CREATE TABLE funds (id BIGINT PRIMARY KEY, budget BIGINT CHECK (budget < 900), name TEXT UNIQUE);
    CREATE TABLE grants (id BIGINT PRIMARY KEY, fund BIGINT REFERENCES funds ON DELETE CASCADE ON UPDATE CASCADE);
    CREATE TABLE notes (
        id BIGINT PRIMARY KEY, grant_id BIGINT REFERENCES grants ON DELETE SET NULL,
        fund BIGINT DEFAULT 0 REFERENCES funds ON DELETE SET DEFAULT ON UPDATE RESTRICT,
        reply BIGINT REFERENCES notes DEFERRABLE INITIALLY DEFERRED);
    CREATE INDEX ON grants (fund); CREATE INDEX ON notes (grant_id); CREATE INDEX ON notes (fund);
    CREATE TABLE gifts (id BIGSERIAL PRIMARY KEY, token UUID UNIQUE DEFAULT gen_random_uuid());
    CREATE TABLE tags (id SMALLSERIAL PRIMARY KEY);";
/// The two columns of a row's versions come first.
const ID: ColumnId = ColumnId(2);
const SECOND_COLUMN: ColumnId = ColumnId(3);

pub fn record() -> Recorder {
    let mut chain = Recorder::with_schema(Rules::NEWEST, SCHEMA, Vec::new());
    upserts_and_functions(&mut chain);
    actions(&mut chain);
    reserved_ids(&mut chain);
    own_uuids(&mut chain);
    chain
}

fn upserts_and_functions(chain: &mut Recorder) {
    let write = |chain: &Recorder, member| {
        let (id, amount) = (chain.draw(0..60), chain.draw(0..400));
        let function = chain.pick(&[
            format!("CASE WHEN budget > {amount} THEN budget - {amount} ELSE {amount} END"),
            format!("coalesce(budget, {amount}) + 1"),
            format!("least(budget, {amount})"),
            format!("greatest(budget, {amount}, id)"),
        ]);
        let Statement::Update { table, set, .. } =
            chain.parse(&format!("UPDATE funds SET budget = {function}")).remove(0)
        else {
            panic!("validators must run this SET")
        };
        let upsert = |set: Vec<(ColumnId, Expression)>| Upsert {
            table,
            row: vec![id.into(), chain.pick(&[amount.into(), Value::Null]), Value::Null],
            key: chain.condition("funds", &format!("id = {id}")),
            set,
            filter: chain.condition("funds", chain.pick(&["true", "budget < 200"])),
        };
        match chain.draw(0..4) {
            0 => chain.sql(member, &format!("UPDATE funds SET budget = {function} WHERE id % 7 = {id} % 7")),
            1 => chain.transaction(member, vec![Statement::Upsert(upsert(Vec::new()).into())]),
            _ => chain.transaction(member, vec![Statement::Upsert(upsert(set).into())]),
        }
    };
    for _ in 0..40 {
        chain.commit_block(chain.block((0..MEMBERS).map(|member| write(chain, member))));
    }
}

fn actions(chain: &mut Recorder) {
    let grants = joined((0..600).map(|id| format!("({id}, {})", 100 + id % 3)), ", ");
    let notes = joined((0..600).map(|id| format!("({id}, {id}, 103, {})", (id + 1) % 600)), ", ");
    for (ending, sql) in [
        ("committed", "DELETE FROM funds; INSERT INTO funds VALUES (0), (100), (101), (102), (103)"),
        ("committed", &format!("INSERT INTO grants VALUES {grants}; INSERT INTO notes VALUES {notes}")),
        ("committed", "UPDATE funds SET id = 200 WHERE id = 100"),
        ("still_referenced", "UPDATE funds SET id = 203 WHERE id = 103"),
        ("committed", "DELETE FROM funds WHERE id IN (101, 103)"),
        ("committed", "INSERT INTO notes (id, reply) VALUES (700, 701); INSERT INTO notes (id) VALUES (701)"),
        ("missing_parent", "INSERT INTO notes (id, reply) VALUES (702, 703)"),
        ("committed", "DELETE FROM notes WHERE id = 701; INSERT INTO notes (id) VALUES (701)"),
        ("still_referenced", "DELETE FROM notes WHERE id = 701"),
    ] {
        chain.expect(ending, chain.sql(1, sql));
    }
    chain.commit([chain.sql(1, "DELETE FROM funds WHERE id = 0")]);
}

fn reserved_ids(chain: &mut Recorder) {
    let reserve = |chain: &Recorder, table, count: i64| {
        chain.transaction(1, vec![Statement::ReserveIds { table: chain.table(table), column: ID, count: count as u16 }])
    };
    let insert = |chain: &Recorder, member, id: i64| {
        let rows = vec![vec![id.into(), Value::PLACEHOLDER]];
        chain.transaction(member, vec![Statement::Insert { table: chain.table("gifts"), rows }])
    };
    chain.expect("committed", reserve(chain, "gifts", 10));
    chain.expect("committed", chain.sql(2, "INSERT INTO gifts VALUES (DEFAULT)"));
    for (ending, member, id) in [("committed", 1, 10), ("unsettable_column", 2, 9), ("unsettable_column", 1, 12)] {
        chain.expect(ending, insert(chain, member, id));
    }
    chain.expect("unsettable_column", reserve(chain, "funds", 1));
    chain.straddle("undefined_value", 1..20_000, |chain, count| reserve(chain, "tags", count));
    chain.expect("committed", chain.sql(2, "INSERT INTO tags VALUES (DEFAULT)"));
    chain.time = chain.time.after(Transaction::LIFE_MAX);
    chain.expect("unsettable_column", insert(chain, 1, 9));
}

fn own_uuids(chain: &mut Recorder) {
    let column = GeneratedColumn { table: chain.table("gifts"), column: SECOND_COLUMN };
    let uuid = column.uuid_of(1, chain.recording.network, Hash([9; 32]));
    for (ending, member) in [("unsettable_column", 2), ("committed", 1)] {
        chain.expect(ending, chain.sql(member, &format!("INSERT INTO gifts (token) VALUES ('{uuid}')")));
    }
}
