//! Openhand's audit questions have PostgreSQL's answers, whichever index or view proves them.

use super::oracle::{Engine, Server};
use troth_testkit::{
    TestChain, openhand,
    workload::{Ledger, Scale},
};

const QUESTIONS: &str = include_str!("../../../../../examples/openhand/fresh-audits.sql");
const TABLES: &str = "
    CREATE TABLE funds (id BIGINT PRIMARY KEY, charity BIGINT, name TEXT, budget BIGINT);
    CREATE TABLE entries (id BIGINT PRIMARY KEY, charity BIGINT, fund BIGINT, kind TEXT, amount BIGINT, at TIMESTAMPTZ,
                          party BIGINT, category BIGINT, country BIGINT, memo TEXT)";
/// The questions were written for 80M rows. With these constants they find something in a small ledger.
const SCALED_DOWN: [(&str, &str); 10] = [
    ("party = 48213", "party = 48"),
    ("party = 1907", "party = 19"),
    ("party = 250112", "party = 25"),
    ("party = 100004321 AND charity = 23", "party BETWEEN 100004000 AND 100004321 AND charity = 0"),
    ("party = 100000077", "party BETWEEN 100000077 AND 100000099"),
    ("fund = 18", "fund = 0"),
    ("fund = 90", "fund = 0"),
    ("(1048576, 9437184,", "(1048, 9437,"),
    ("50000000 AND 50099999", "5000 AND 5999"),
    ("amount >= 1000000", "amount >= 50000"),
];

#[test]
fn audit_questions_agree_with_postgresql() {
    let ledger = Ledger::new(1, Scale { rows_per_month: 4_000, ..Scale::full(40_000) });
    let entries = Vec::from_iter((0..ledger.scale().rows).map(|n| ledger.entry(n)));
    let mut troth = TestChain::with_rows(&[openhand::SCHEMA, openhand::VIEWS].concat(), |genesis| {
        let [funds_id, entries_id] = ["funds", "entries"].map(|name| genesis.catalogue().find(name).unwrap().0);
        ledger.funds().try_for_each(|fund| genesis.insert(funds_id, fund.values()))?;
        entries.iter().try_for_each(|entry| genesis.insert(entries_id, entry.values()))
    })
    .unwrap();

    let server = Server::start();
    let mut postgres = server.new_database();
    TABLES.split(';').for_each(|table| drop(postgres.ask(table)));
    let funds = ledger.funds().map(|fund| format!("({}, {}, '{}', {})", fund.id, fund.charity, fund.name, fund.budget));
    let entries = entries.iter().map(|entry| {
        format!("({})", Vec::from_iter(entry.shown().iter().map(|datum| format!("'{datum}'"))).join(", "))
    });
    postgres.ask(&format!("INSERT INTO funds VALUES {}", Vec::from_iter(funds).join(", ")));
    postgres.ask(&format!("INSERT INTO entries VALUES {}", Vec::from_iter(entries).join(", ")));

    let mut questions = troth_sql::Splitter::new();
    questions.push(&SCALED_DOWN.iter().fold(QUESTIONS.to_owned(), |sql, (large, small)| sql.replace(large, small)));
    questions.finish();
    let mut with_values = 0;
    for sql in std::iter::from_fn(|| questions.next_statement()) {
        let sql = sql.trim_end_matches(';');
        let mut ours =
            Engine::run(&mut troth, &sql.into()).unwrap_or_else(|failure| panic!("{failure:?} for {sql}")).rows;
        let mut theirs = postgres.ask(sql).rows;
        with_values += usize::from(ours.first().is_some_and(|row| row.iter().all(Option::is_some)));
        assert_eq!(ours.len(), theirs.len(), "{sql}");
        // Either may choose among the rows that tie with the last.
        if let Some((unlimited, limit)) = sql.rsplit_once(" LIMIT ") {
            theirs = postgres.ask(&format!("{unlimited} FETCH FIRST {limit} ROWS WITH TIES")).rows;
            theirs.retain(|row| ours.contains(row));
        }
        [&mut ours, &mut theirs].into_iter().for_each(|rows| rows.sort());
        assert_eq!(ours, theirs, "{sql}");
    }
    assert!(with_values >= 50, "only {with_values} found anything");
}
