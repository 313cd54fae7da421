//! Jobs build indexes and check constraints beside writes, and succeed, fail or are cancelled.

use crate::{
    hostile_keys,
    recorder::{Recorder, joined},
};
use troth_model::{Condition, Governance, IndexState, Range, Reads, Rules, Table, Transaction, Value};

const UNUSED_COLUMNS: usize = 90;
const IDS: std::ops::Range<i64> = 1000..22_000;

pub fn record() -> Recorder {
    // With so many columns a row costs over a hundred units, and so a build takes several steps.
    let schema = format!(
        "CREATE TABLE notes (id BIGINT PRIMARY KEY, body TEXT, topic BIGINT, {});
         CREATE TABLE topics (id BIGINT PRIMARY KEY, name TEXT, parent BIGINT, weight BIGINT);
         CREATE TABLE combs (id BYTEA PRIMARY KEY)",
        joined((0..UNUSED_COLUMNS).map(|n| format!("c{n} BIGINT")), ", ")
    );
    // Rows of 31, 32 and 33 bytes fill a step's batch to one byte less than its size, exactly, and to one more.
    let note = |id: i64| {
        let body = "a".repeat(26 + (id - IDS.start) as usize / 2400 % 3);
        ("notes", [vec![id.into(), body.as_str().into()], vec![Value::Null; 1 + UNUSED_COLUMNS]].concat())
    };
    let tooth = |level| ("combs", vec![Value::Bytes(hostile_keys::path(0, level))]);
    let topic =
        |id: i64| ("topics", vec![id.into(), format!("Topic {id}").as_str().into(), (id / 9).into(), id.into()]);
    let mut chain = Recorder::with_schema(
        Rules::NEWEST,
        &schema,
        IDS.map(note).chain((0..99).map(topic)).chain((0..800).map(tooth)).collect(),
    );
    chain.expect("committed", step(&chain));
    constraints(&mut chain);

    chain.pass("CREATE INDEX ON notes (magnitude(id), lower(body)); CREATE INDEX ON notes (topic) WHERE topic > 50");
    chain.commit([step(&chain), write(&chain)]);
    chain.commit([write(&chain)]);
    assert!(is_building(&chain), "the store must have half an index");
    chain.keep_store();
    finish(&mut chain);

    chain.pass("CREATE INDEX unwanted ON notes (body); ALTER TABLE notes ADD CONSTRAINT positive CHECK (id > 0)");
    chain.commit([step(&chain), write(&chain)]);
    let id = chain.approved("DROP INDEX unwanted; ALTER TABLE notes DROP CONSTRAINT positive");
    chain.commit([write(&chain), chain.enactment(id), step(&chain), write(&chain)]);
    chain.pass(&format!("ALTER TABLE notes ADD CHECK (body NOT LIKE '%{}')", "x".repeat(250)));
    steps_at_their_limit(&mut chain);

    // One step of this build ends among the old versions.
    chain.expect("committed", chain.sql(1, "DELETE FROM notes WHERE id < 2000"));
    chain.expect("committed", chain.sql(1, "DELETE FROM notes WHERE id < 3000"));
    chain.pass("CREATE INDEX ON notes (topic)");
    finish(&mut chain);
    costly_row(&mut chain);

    // The writes between these many passes move the ends of their batches.
    chain.pass(&"ALTER TABLE notes ADD CHECK (id <> 0);".repeat(4));
    finish(&mut chain);
    chain
}

fn step(chain: &Recorder) -> Transaction {
    chain.govern(Governance::AdvanceJob)
}

fn write(chain: &Recorder) -> Transaction {
    let (id, topic) = (chain.draw(IDS), chain.draw(0..99));
    let update = format!("UPDATE notes SET topic = {topic} WHERE id BETWEEN {id} AND {id} + 3");
    chain.sql(
        1,
        &format!("{update}; DELETE FROM notes WHERE id = {id}; INSERT INTO notes VALUES (-{id}, 'New', {topic})"),
    )
}

fn is_building(chain: &Recorder) -> bool {
    chain.replica.state.catalogue().find("notes").unwrap().1.indexes[1].state == IndexState::Building
}

fn finish(chain: &mut Recorder) {
    let is_unfinished = |table: &Table| {
        !table.unchecked_rules.is_empty() || table.indexes.iter().any(|index| index.state == IndexState::Building)
    };
    while chain.replica.state.catalogue().tables().iter().any(is_unfinished) {
        chain.commit([write(chain), step(chain), write(chain)]);
    }
}

fn constraints(chain: &mut Recorder) {
    chain.pass(
        "CREATE UNIQUE INDEX ON topics (lower(name)); CREATE UNIQUE INDEX fails ON topics (parent);
         ALTER TABLE topics ADD FOREIGN KEY (parent) REFERENCES topics, ADD FOREIGN KEY (weight) REFERENCES notes,
             ADD FOR EACH (parent) CHECK (sum(weight) >= 0), ADD FOR EACH (parent) CHECK (sum(weight) < 500),
             ADD CHECK (weight < 98), ALTER name SET NOT NULL",
    );
    chain.expect("check_violation", chain.sql(1, "INSERT INTO topics VALUES (100, NULL, 1, NULL)"));
    chain.expect("committed", chain.sql(1, "INSERT INTO topics VALUES (100, 'Before', 1, NULL)"));
    finish(chain);
    chain.expect("committed", chain.sql(1, "INSERT INTO topics VALUES (101, 'After', 1, 999)"));
}

/// One step reaches its work exactly with a row, and the next falls one unit short, and so reads another row.
fn steps_at_their_limit(chain: &mut Recorder) {
    for sign in [1, -1] {
        let padded = |ranges: usize| {
            let range = |n| Range {
                table: chain.table(["topics", "troth_keys"][n % 2]),
                condition: Condition::TRUE,
                last: None,
            };
            let reads = Some(Reads { height: chain.replica.header.height, ranges: (0..ranges).map(range).collect() });
            Transaction { reads, ..step(chain) }
        };
        let work = |transaction: &Transaction| {
            let executed = chain.replica.execute(&chain.block([transaction.clone()]), 1);
            sign * (executed.work[&0] - executed.least_work[&0]) as i64
        };
        chain.expect("committed", (0..200).map(padded).min_by_key(work).unwrap());
    }
    finish(chain);
}

/// A job fails if checking one row takes more than the work of a step.
fn costly_row(chain: &mut Recorder) {
    chain.expect("committed", chain.sql(1, &format!("INSERT INTO topics VALUES (102, '{}')", "a".repeat(40_000))));
    chain.pass(&format!("ALTER TABLE topics ADD CHECK (name NOT LIKE '%{}')", "x".repeat(600)));
    finish(chain);
}
