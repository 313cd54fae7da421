//! Which index a server scans, for queries and for the scans of a transaction.

use std::sync::LazyLock;
use troth_model::{Datum, Ending};
use troth_testkit::{
    TestChain,
    workload::{Class, Ledger, Scale},
};

const ROWS: u64 = 100_000;

/// Openhand's entries, with one index more.
const SCHEMA: &str = "
    CREATE TYPE entry_kind AS ENUM ('donation', 'payment');
    CREATE TABLE entries (id BIGINT PRIMARY KEY, charity BIGINT NOT NULL, fund BIGINT NOT NULL, kind entry_kind NOT NULL,
        amount BIGINT NOT NULL, at TIMESTAMPTZ(0) NOT NULL, party BIGINT NOT NULL, category BIGINT, country BIGINT, memo TEXT);
    CREATE INDEX audit ON entries (fund, kind, month(at), interleave(magnitude(amount), at)) INCLUDE (charity);
    CREATE INDEX by_party ON entries (party, at);
    CREATE INDEX by_place ON entries (kind, country, category, interleave(magnitude(amount), at)) INCLUDE (charity);";

static LEDGER: LazyLock<Ledger> = LazyLock::new(|| Ledger::new(1, Scale { funds: 200, ..Scale::full(ROWS) }));

fn entries() -> TestChain {
    TestChain::with_rows(SCHEMA, |genesis| {
        let table = genesis.catalogue().find("entries").unwrap().0;
        (0..ROWS).try_for_each(|id| genesis.insert(table, LEDGER.entry(id).values()))
    })
    .unwrap()
}

fn index_for(test_chain: &TestChain, sql: &str) -> String {
    let Datum::Text(index) = &test_chain.select(&format!("EXPLAIN {sql}")).rows[0][1] else {
        panic!("it names an index")
    };
    index.to_string()
}

const PLANS: [(&str, &str); 10] = [
    ("by_party", "SELECT * FROM entries WHERE fund = 0 AND party = 47"),
    // The payees' numbers lie far above the donors', so this range looks narrow beside the least and greatest values.
    ("audit", "SELECT * FROM entries WHERE party > 0 AND party < 20000 AND fund = 77"),
    ("by_party", "SELECT * FROM entries WHERE party > 0 AND party < 4 AND fund < 100"),
    ("audit", "SELECT fund, sum(amount) FROM entries WHERE charity = 7 AND at >= '2026-01-01' GROUP BY fund"),
    ("audit", "SELECT sum(amount) FROM entries WHERE charity = 7 AND kind = 'payment' AND at >= '2026-01-01'"),
    ("by_place", "SELECT * FROM entries WHERE country = 3 AND amount > 1000"),
    ("entries_pkey", "SELECT * FROM entries WHERE id > 5000 AND id < 5500 AND fund = 0"),
    ("audit", "SELECT * FROM entries WHERE id > 5000 AND fund = 90"),
    ("entries_pkey", "SELECT * FROM entries WHERE fund > 5 ORDER BY id LIMIT 50"),
    ("audit", "SELECT * FROM entries WHERE fund = 190 ORDER BY id LIMIT 50"),
];

#[test]
fn the_index_that_leaves_fewest_rows_is_chosen_and_extreme_rows_do_not_change_it() {
    let mut test_chain = entries();
    let assert_plans = |test_chain: &TestChain| {
        PLANS.iter().for_each(|(index, sql)| assert_eq!(index_for(test_chain, sql), *index, "{sql}"));
        for question in (0..100).map(|n| LEDGER.question(n, 0, &Class::ALL)) {
            let index = match question.class() {
                Class::Mine => "by_party",
                Class::Row => "entries_pkey",
                _ => "audit",
            };
            assert_eq!(index_for(test_chain, &question.sql()), index, "{question:?}");
        }
    };
    assert_plans(&test_chain);

    for (n, column) in ["id", "fund", "party", "country", "charity"].into_iter().enumerate() {
        for (id, extreme) in [(2 * n + 1, i64::MAX), (2 * n + 2, -i64::MAX)] {
            let write = format!(
                "INSERT INTO entries VALUES (-{id}, 39, 39, 'donation', 1, '2026-12-01', 0, 0, 0, '');
                 UPDATE entries SET {column} = {extreme} WHERE id = -{id}"
            );
            assert_eq!(test_chain.write(39, &write), Ending::Committed);
        }
        assert_plans(&test_chain);
        // By the wrong index, the guards would scan the busiest fund until they ran out of work.
        let guard =
            "ASSERT NOT EXISTS (SELECT * FROM entries WHERE fund = 0 AND kind = 'donation' AND party = 313131);";
        assert_eq!(test_chain.write(0, &guard.repeat(20)), Ending::Committed);
    }
}

/// Counting rows in two indexes for each of these foreign keys would use up the transaction's work.
#[test]
fn a_foreign_key_to_a_unique_key_needs_no_counting() {
    let schema = "
        CREATE TABLE parents (id BIGINT PRIMARY KEY, code BIGINT UNIQUE, owner BIGINT);
        CREATE INDEX ON parents (owner) INCLUDE (code);
        CREATE TABLE children (id BIGINT PRIMARY KEY, code BIGINT, owner BIGINT,
            FOREIGN KEY (code, owner) REFERENCES parents (code, owner));";
    let mut test_chain = TestChain::with_rows(schema, |genesis| {
        let table = genesis.catalogue().find("parents").unwrap().0;
        (0..5000).try_for_each(|id: i64| genesis.insert(table, [id.into(), id.into(), (id % 40).into()]))
    })
    .unwrap();
    let rows = Vec::from_iter((0..5000).map(|id| format!("({id}, {id}, {})", id % 40))).join(",");
    assert_eq!(test_chain.write(1, &format!("INSERT INTO children VALUES {rows}")), Ending::Committed);
}
