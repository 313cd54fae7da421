//! Tables, columns and views are dropped, renamed and widened, beside writes that were planned before.

use crate::{
    recorder::{Recorder, key},
    roles,
};
use troth_model::{Governance, Range, Reads, Rules, Transaction};

const SCHEMA: &str = "
    CREATE TABLE funds (id INTEGER PRIMARY KEY, name VARCHAR(8) NOT NULL, pounds NUMERIC(6, 2) CHECK (pounds >= 0), size SMALLINT);
    CREATE INDEX ON funds (name, size);
    CREATE TABLE drafts (id BIGINT PRIMARY KEY, fund INTEGER REFERENCES funds, memo TEXT UNIQUE);
    CREATE VIEW rich AS SELECT id, name FROM funds WHERE pounds > 100;
    COMMENT ON COLUMN funds.pounds IS 'Left to spend';";
const STAFF: i64 = 10;

pub fn record() -> Recorder {
    let mut chain = Recorder::with_schema(Rules::NEWEST, SCHEMA, Vec::new());
    let grant = format!("{}; ALTER KEY '{}' FOR ALL ON drafts", roles::grant(&chain, 1, STAFF), key(STAFF).public());
    for sql in
        [&grant, "INSERT INTO funds VALUES (1, 'Wells', 500, 1), (2, 'Tents', 5, 2); INSERT INTO drafts VALUES (1, 1)"]
    {
        chain.expect("committed", chain.sql(1, sql));
    }
    for (change, ending_of_old_plan, write) in [
        ("ALTER TABLE funds ADD region TEXT", "committed", "UPDATE funds SET region = 'north'"),
        (
            "ALTER TABLE funds ADD pence BIGINT NOT NULL DEFAULT 7",
            "table_altered",
            "UPDATE funds SET pence = pence + 1",
        ),
        ("ALTER TABLE funds RENAME pounds TO budget", "table_altered", "UPDATE funds SET budget = budget + 1"),
        (
            "ALTER TABLE funds ALTER size TYPE BIGINT, ALTER name TYPE VARCHAR(20), ALTER budget TYPE NUMERIC(12, 2)",
            "table_altered",
            "UPDATE funds SET size = 70000, name = 'A longer name', budget = 1000000",
        ),
        (
            "ALTER TABLE funds ALTER region SET DEFAULT 'south'",
            "table_altered",
            "INSERT INTO funds VALUES (3, 'Seeds')",
        ),
        ("ALTER TABLE funds ALTER name DROP NOT NULL", "table_altered", "INSERT INTO funds (id) VALUES (4)"),
        ("CREATE OR REPLACE VIEW rich AS SELECT id, name FROM funds", "committed", "DELETE FROM funds WHERE id = 4"),
        (
            "ALTER TABLE funds DROP budget; ALTER TABLE funds RENAME pence TO budget",
            "table_altered",
            "UPDATE funds SET budget = -1",
        ),
        ("ALTER TABLE funds DROP name CASCADE", "table_altered", "INSERT INTO funds (id) VALUES (5)"),
        (
            "ALTER TABLE drafts RENAME TO final; CREATE TABLE drafts (id BIGINT PRIMARY KEY)",
            "committed",
            "INSERT INTO drafts VALUES (1); UPDATE final SET memo = 'Kept'",
        ),
    ] {
        let id = chain.approved(change);
        let old_plan = |chain: &Recorder| chain.planned(1, "UPDATE funds SET size = 3 WHERE id = 2");
        let (in_same_block, in_next_block) = (old_plan(&chain), old_plan(&chain));
        assert_eq!(chain.commit([chain.enactment(id), in_same_block]).endings, ["committed"; 2], "{change}");
        chain.expect(ending_of_old_plan, in_next_block);
        chain.commit([chain.govern(Governance::AdvanceJob), chain.planned(1, write)]);
        chain.expect("committed", chain.govern(Governance::AdvanceJob));
    }
    chain.expect("committed", chain.planned(STAFF, "UPDATE final SET memo = 'By staff'"));
    chain.expect("write_out_of_scope", chain.planned(STAFF, "DELETE FROM drafts"));

    // These rules do not hold a transaction's reads to the catalogue that it was planned by.
    let range = Range { table: chain.table("funds"), condition: chain.condition("funds", "id = 1"), last: None };
    let reads = Some(Reads { height: chain.replica.header.height, ranges: vec![range] });
    let late = chain.planned(1, "DELETE FROM funds WHERE id = 5");
    chain.pass("DROP TABLE funds CASCADE");
    chain.expect("table_altered", late);
    chain.commit([Transaction { reads, ..chain.planned(1, "INSERT INTO final VALUES (2, 99)") }]);
    chain
}
