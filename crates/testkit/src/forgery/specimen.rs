//! A database small enough to try every lie on, and awkward enough to be worth it: NULLs, ties, extreme numbers,
//! the edges of months and bands, text too long for a summary, old versions and an empty table.

use crate::TestChain;
use troth_model::{Catalogue, Ending, IndexState, Query, Rules};
use troth_verify::{Answer, AnswerBudget};

const SCHEMA: &str = "
    CREATE TABLE funds (id BIGINT PRIMARY KEY, name TEXT, logo BYTEA);
    CREATE INDEX ON funds (name) INCLUDE (logo);
    CREATE TABLE entries (id BIGINT PRIMARY KEY, fund BIGINT, amount BIGINT, at TIMESTAMPTZ(0) NOT NULL, memo TEXT);
    CREATE INDEX ON entries (fund, month(at), interleave(magnitude(amount), at));
    CREATE INDEX ON entries (memo) INCLUDE (amount);
    CREATE TABLE nothing (id BIGINT PRIMARY KEY);";

/// One for each block, from height 2 on. `LONG` stands for as much text as a summary keeps.
const WRITES: [&str; 5] = [
    "INSERT INTO funds VALUES (7, 'wells', x'01'), (8, 'LONG a', x'ffffffffffffffffffffffffffffffffffffffff'),
        (9, 'LONG b', x'0102030405060708090a'), (10, NULL, NULL), (11, '', x'')",
    "INSERT INTO entries VALUES (1, 7, 1000, '2026-03-01', 'rice'), (2, 7, 1001, '2026-03-01', 'rice and oil'),
        (3, 7, 5000, '2026-03-15', NULL), (4, 7, 5000, '2026-03-31T23:59:59Z', 'tents'),
        (5, 7, 2000, '2026-04-01', 'ric'), (6, 7, 9000, '2026-02-28T23:59:59Z', 'naïve'), (7, 7, NULL, '2026-03-10', '')",
    "INSERT INTO entries VALUES (8, 8, 9223372036854775807, '2026-03-02', 'LONG a'), (9, 8, 9223372036854775807,
        '2026-03-03', 'LONG b'), (10, 8, -9223372036854775808, '2025-12-31', 'LONG'), (11, NULL, 0, '1969-12-31', NULL),
        (12, 9, -40, '2026-03-04', 'rice'), (-1, 12, 3, '2026-03-05', 'fuel'), (13, 7, 4000, '2026-03-20', 'seed')",
    "UPDATE entries SET amount = amount + 1 WHERE id IN (3, 12); DELETE FROM entries WHERE id = 13",
    "UPDATE entries SET fund = 9, memo = 'moved' WHERE id IN (-1, 12); UPDATE funds SET name = 'water' WHERE id = 7",
];

/// A donor's usual audit. It finds the entries 2, 3 and 4.
pub const AUDIT: &str =
    "SELECT * FROM entries WHERE fund = 7 AND amount > 1000 AND at >= '2026-03-01' AND at < '2026-04-01'";

/// Every kind of question.
pub const QUESTIONS: [&str; 33] = [
    AUDIT,
    "SELECT * FROM entries WHERE id = 4",
    "SELECT * FROM entries WHERE id = 13",
    "SELECT * FROM nothing",
    "SELECT * FROM entries WHERE NOT (amount BETWEEN 0 AND 2000) OR fund IS NULL",
    "SELECT * FROM entries WHERE fund NOT IN (7, 9) OR amount IN (0, 1001, NULL)",
    "SELECT * FROM entries WHERE memo LIKE 'rice%' OR memo LIKE 'na_ve' OR memo > 'LONG a'",
    "SELECT * FROM entries WHERE amount > id * 500",
    "SELECT * FROM funds WHERE logo > x'ffffffffffffffffffffffffffffffffffffff' OR name = 'LONG b'",
    "SELECT * FROM entries WHERE fund = 7 ORDER BY amount DESC LIMIT 3",
    "SELECT * FROM entries ORDER BY memo, at DESC LIMIT 2 OFFSET 3",
    "SELECT * FROM entries WHERE fund = 8 ORDER BY at LIMIT 5",
    "SELECT id, amount FROM entries ORDER BY amount NULLS FIRST",
    "SELECT DISTINCT fund FROM entries ORDER BY fund DESC LIMIT 3",
    "SELECT id, COUNT(*) OVER (), SUM(amount) OVER () FROM entries WHERE fund = 7 ORDER BY amount LIMIT 2",
    "SELECT COUNT(*), COUNT(amount), SUM(amount), MIN(at), MAX(amount) FROM entries WHERE fund >= 8",
    "SELECT MIN(memo), MAX(memo), SUM(id) FROM entries WHERE memo >= 'r'",
    "SELECT MIN(name), MAX(logo) FROM funds WHERE id BETWEEN 8 AND 9",
    "SELECT fund, month(at), COUNT(*), AVG(amount) FROM entries GROUP BY 1, 2 ORDER BY 1, 2",
    "SELECT memo, COUNT(*) FROM entries GROUP BY memo ORDER BY 2 DESC, 1 LIMIT 3",
    "SELECT e.id, f.name FROM entries e JOIN funds f ON e.fund = f.id WHERE e.amount > 1000",
    "SELECT f.id, e.id FROM funds f LEFT JOIN entries e ON e.fund = f.id ORDER BY f.name LIMIT 6",
    "SELECT f.name, e.id FROM funds f JOIN entries e ON e.fund = f.id WHERE f.id < 9 ORDER BY e.amount LIMIT 3",
    "SELECT f.name, SUM(e.amount) FROM funds f JOIN entries e ON e.fund = f.id GROUP BY f.name ORDER BY 1",
    "SELECT f.name, SUM(e.amount) FROM entries e JOIN funds f ON e.fund = f.id GROUP BY f.name ORDER BY 1",
    "SELECT a.id, f.id, b.id FROM entries a LEFT JOIN funds f ON a.fund = f.id LEFT JOIN entries b ON b.id = f.id",
    "SELECT * FROM entries AS OF HEIGHT 4 WHERE fund = 7 AND amount > 1000",
    "SELECT COUNT(*), SUM(amount) FROM entries AS OF HEIGHT 5 WHERE fund IN (7, 9)",
    "SELECT * FROM entries AS OF HEIGHT 5 ORDER BY amount LIMIT 3",
    "SELECT * FROM entries AS OF '2027-01-15T08:00:01.001Z' WHERE fund = 7",
    "SELECT _since, _until, amount FROM entries FOR SYSTEM_TIME ALL WHERE id = 12",
    "SELECT COUNT(_until), MAX(_until), MIN(_since) FROM entries FOR SYSTEM_TIME ALL",
    "SELECT id, _until FROM entries FOR SYSTEM_TIME ALL ORDER BY _until DESC LIMIT 20",
];

/// At height 6. The same every time, to the last bit.
pub fn database() -> TestChain {
    database_with(catalogue(Rules::NEWEST))
}

pub fn catalogue(rules: &'static Rules) -> Catalogue {
    parse(rules, SCHEMA)
}

/// A question about `entries`, whose indexes in [`evolved_catalogue`] include these two.
pub const ALL_ENTRIES: &str = "SELECT * FROM entries";
pub const BUILDING_INDEX: u8 = 3;
pub const DROPPED_INDEX: u8 = 4;

/// The catalogue after a ready index, an unfinished one and a dropped one were appended to tables that are not the last.
/// It is under rules 2, whose test vectors are made from it.
pub fn evolved_catalogue() -> Catalogue {
    let added = "CREATE INDEX ON funds (logo); CREATE INDEX ON entries (amount); CREATE INDEX ON entries (at)";
    let mut tables = parse(Rules::V2, &[SCHEMA, added].concat()).tables().to_vec();
    let entries = tables.iter_mut().find(|table| table.name == "entries").expect("the schema declares it");
    entries.indexes[usize::from(BUILDING_INDEX)].state = IndexState::Building;
    entries.indexes[usize::from(DROPPED_INDEX)].state = IndexState::Dropped;
    catalogue(Rules::V1).evolve(Rules::V2, tables).expect("it only appends")
}

fn parse(rules: &'static Rules, text: &str) -> Catalogue {
    let mut schema = troth_sql::Schema::with_rules(rules);
    schema.read(text).expect("the schema is valid");
    schema.finish()
}

pub fn database_with(catalogue: Catalogue) -> TestChain {
    let mut test_chain = TestChain::with_catalogue(catalogue);
    WRITES.iter().for_each(|sql| assert_eq!(test_chain.write(0, &spelt_out(sql)), Ending::Committed));
    test_chain
}

pub fn answer(test_chain: &TestChain, sql: &str, budget: AnswerBudget) -> Answer {
    test_chain.answer(&spelt_out(sql), budget)
}

/// What a phone first asks for `sql`.
pub fn query(test_chain: &TestChain, sql: &str) -> Query {
    answer(test_chain, sql, AnswerBudget::default()).next_query().expect("it takes a reply").clone()
}

pub fn spelt_out(sql: &str) -> String {
    sql.replace("LONG", &"z".repeat(64))
}
