//! Materialized views that the genesis derives and that jobs build, beside writes that make, move and empty their groups.

use crate::recorder::{MEMBERS, Recorder, joined};
use troth_model::{Governance, IndexState, Rules, Table, Transaction, Value};

const SCHEMA: &str = "
    CREATE TYPE kind AS ENUM ('gift', 'payment');
    CREATE TABLE entries (
        id BIGINT PRIMARY KEY, fund BIGINT NOT NULL, kind kind NOT NULL, amount BIGINT, at TIMESTAMPTZ(0) NOT NULL, payee TEXT);
    CREATE MATERIALIZED VIEW by_month AS
        SELECT fund, kind, date_trunc('month', at), count(*), sum(amount) FROM entries GROUP BY 1, 2, 3;
    CREATE MATERIALIZED VIEW by_payee AS
        SELECT payee, count(*), avg(amount) FROM entries WHERE kind = 'payment' AND payee IS NOT NULL GROUP BY payee;";
const FIRST_ROWS: i64 = 30_000;
const FIRST_SECOND: i64 = 1_767_225_600;

pub fn record() -> Recorder {
    let entry = |id: i64| {
        let numbers = [id, id % 40, id % 2, 1 << (id % 16), FIRST_SECOND + id * 1024].map(Value::Int);
        ("entries", [&numbers[..], &[format!("Payee {}", id % 3000).as_str().into()]].concat())
    };
    let mut chain = Recorder::with_schema(Rules::NEWEST, SCHEMA, (0..FIRST_ROWS).map(entry).collect());
    random_writes(&mut chain);
    extremes(&mut chain);

    chain.pass(
        "CREATE MATERIALIZED VIEW by_day AS SELECT date_trunc('day', at), fund, amount > 1000, sum(amount), count(amount)
             FROM entries WHERE amount IS NOT NULL GROUP BY 1, 2, 3;
         CREATE MATERIALIZED VIEW payees_of_funds AS
             SELECT fund, count(DISTINCT payee) FROM entries WHERE payee IS NOT NULL GROUP BY fund",
    );
    chain.commit([step(&chain), write(&chain)]);
    assert!(is_building(&chain), "the store must have half a view");
    chain.keep_store();
    finish(&mut chain);
    random_writes(&mut chain);

    // One row's key is too long for a group, so this job fails.
    chain.pass("DROP MATERIALIZED VIEW by_payee; DROP MATERIALIZED VIEW payees_of_funds");
    chain.expect("committed", long_payee(&chain, -9, 600));
    chain.pass(
        "CREATE MATERIALIZED VIEW failing AS SELECT payee, count(*) FROM entries WHERE payee IS NOT NULL GROUP BY 1",
    );
    finish(&mut chain);
    random_writes(&mut chain);
    chain
}

fn step(chain: &Recorder) -> Transaction {
    chain.govern(Governance::AdvanceJob)
}

fn is_building(chain: &Recorder) -> bool {
    let has_job = |table: &Table| table.indexes.iter().any(|index| index.state == IndexState::Building);
    chain.replica.state.catalogue().tables().iter().any(has_job)
}

fn finish(chain: &mut Recorder) {
    while is_building(chain) {
        chain.commit([write(chain), step(chain), write(chain)]);
    }
}

fn write(chain: &Recorder) -> Transaction {
    let (id, fund, amount) = (chain.draw(0..FIRST_ROWS), chain.draw(0..50), chain.draw(-100..5000));
    let row = |_| {
        let (id, day, payee) = (chain.draw(FIRST_ROWS..1 << 40), chain.draw(1..29), chain.draw(0..4000));
        format!("({id}, {fund}, '{}', {amount}, '2027-02-{day:02}', 'Payee {payee}')", chain.pick(&["gift", "payment"]))
    };
    let sql = match chain.draw(0..7) {
        0..3 => format!("INSERT INTO entries VALUES {}", joined((0..chain.draw(1..30)).map(row), ", ")),
        3 => format!("UPDATE entries SET amount = {amount} WHERE id BETWEEN {id} AND {id} + 20"),
        4 => format!("UPDATE entries SET fund = {fund}, kind = 'payment' WHERE id BETWEEN {id} AND {id} + 3"),
        5 => format!("UPDATE entries SET payee = NULL, amount = NULL WHERE id = {id}"),
        _ => format!("DELETE FROM entries WHERE id BETWEEN {id} AND {id} + 60"),
    };
    chain.sql(chain.draw(0..MEMBERS), &sql)
}

fn random_writes(chain: &mut Recorder) {
    for _ in 0..30 {
        chain.commit_block(chain.block((0..5).map(|_| write(chain))));
    }
}

fn long_payee(chain: &Recorder, id: i64, bytes: i64) -> Transaction {
    let payee = "p".repeat(bytes as usize);
    chain.sql(1, &format!("INSERT INTO entries VALUES ({id}, 1, 'payment', 1, '2027-01-01', '{payee}')"))
}

/// A sum outgrows 64 bits, a group comes and goes in one transaction, and a key is as long as it may be.
fn extremes(chain: &mut Recorder) {
    let row = |id: i64| format!("({id}, 99, 'payment', {}, '2027-01-01', 'Rich')", i64::MAX);
    let insert = format!("INSERT INTO entries VALUES {}", joined((-4..0).map(row), ", "));
    chain.expect("committed", chain.sql(1, &format!("{insert}; DELETE FROM entries WHERE id < 0")));
    chain.expect("committed", chain.sql(1, &insert));
    chain.straddle("index_key_too_large", 1..2000, |chain, bytes| long_payee(chain, -8, bytes));
    chain.expect("committed", chain.sql(1, "DELETE FROM entries WHERE id = -8"));
}
