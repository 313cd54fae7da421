//! Random statements mean in Troth what they mean in PostgreSQL. Both get the same text, so nothing bridges a difference.
//!
//! `TROTH_STATEMENTS` sets how many to run, and `TROTH_SEED` the first seed.

mod audits;
mod computed_writes;
mod foreign_keys;
mod letters;
mod oracle;
mod transactions;

use crate::setting;
use oracle::{Answer, Counts, Engine, Failure, Outcome, Server, Statement, oid};
use std::{
    iter,
    sync::{Arc, Mutex},
    thread,
};
use troth_client::{Invalid, PagedQuery, Session, TransactionBody, TransactionBuilder};
use troth_model::{Datum, Ending, Type, Version};
use troth_sql::{Command, Constants, ErrorKind, Heading, Kind, Plan, Schema, SqlError, WritePlan, Writer};
use troth_testkit::{Ran, TestChain};
use troth_verify::{AnswerBudget, AnswerError};

const STATEMENTS_IN_CI: u64 = 30_000;
const STATEMENTS_IN_A_CASE: u64 = 250;
const WRITES_PERCENT: usize = 20;
const CASES_AT_ONCE: usize = 4;

#[test]
fn answers_and_errors_agree_with_postgresql() {
    compare(STATEMENTS_IN_CI, WRITES_PERCENT, false);
}

#[test]
fn on_conflict_and_returning_agree_with_postgresql() {
    compare(5000, 100, true);
}

#[test]
fn a_constraint_fails_the_statement_that_breaks_it_as_in_postgresql() {
    let mut chain = TestChain::new(&transactions::schema());
    assert_eq!(chain.write(2, transactions::ROW_OF_ANOTHER), Ending::Committed);
    let mut client = Client(chain, Session::of_writer(Writer::new(TestChain::key(1).public())));
    let (server, count) = (Server::start(), setting("TROTH_STATEMENTS", 20_000) as usize / 25);
    transactions::compare(setting("TROTH_SEED", 0), count, &mut client, &mut server.new_database());
}

#[test]
fn writes_that_are_computed_from_queries_agree_with_postgresql() {
    let (server, seed) = (Server::start(), setting("TROTH_SEED", 0));
    let chain = || TestChain::new(computed_writes::TABLES);
    computed_writes::compare(seed, false, &mut chain(), &mut server.new_database());
    computed_writes::compare(seed, true, &mut Client(chain(), Session::default()), &mut server.new_database());
}

#[test]
fn deferred_and_cascading_foreign_keys_agree_with_postgresql() {
    let (server, mut client) = (Server::start(), Client(TestChain::new(foreign_keys::TABLES), Session::default()));
    foreign_keys::compare(setting("TROTH_SEED", 0), &mut client, &mut server.new_database());
}

/// The session that the command has. The SDKs share its transactions.
struct Client(TestChain, Session);

impl Engine for Client {
    fn run(&mut self, Statement { text, .. }: &Statement) -> Outcome {
        let Self(chain, session) = self;
        match TestChain::run(chain, session, text) {
            Ok(Ran::Nothing) => Ok(Answer::default()),
            Ok(Ran::Rows { rows, .. }) => {
                let rows = rows.iter().map(|row| row.iter().map(|datum| printed(datum, oid::TEXT)).collect());
                Ok(Answer { rows: rows.collect(), ..Answer::default() })
            }
            Ok(Ran::Commit(body)) => {
                let signed = chain.sign(&TestChain::key(1), body);
                chain.commit(std::slice::from_ref(&signed));
                let ending = chain.receipt(signed.id()).expect("it was included").ending;
                ending.reason().map_or(Ok(Answer::default()), |reason| Err(Failure::of(reason)))
            }
            Err(error) => {
                let code = match &error {
                    Invalid::Answer(AnswerError::Violation(reason)) => match reason.code() {
                        "not_null" => "23502",
                        "missing_parent" | "still_referenced" => "23503",
                        "unique_violation" => "23505",
                        "check_violation" => "23514",
                        "not_owner" | "write_revoked" => "42501",
                        "text_too_long" => "22001",
                        other => other,
                    },
                    Invalid::Answer(AnswerError::Invalid(ErrorKind::NotNull, _)) => "23502",
                    Invalid::Answer(AnswerError::Invalid(ErrorKind::TextTooLong, _)) => "22001",
                    _ => "",
                };
                Err(Failure { code: code.into(), message: error.to_string() })
            }
        }
    }
}

fn compare(statements: u64, writes_percent: usize, plans_writes: bool) {
    let first = setting("TROTH_SEED", 0);
    let cases = setting("TROTH_STATEMENTS", statements).div_ceil(STATEMENTS_IN_A_CASE);
    let seeds = Mutex::new(first..first + cases);
    let counts = Mutex::new(Counts::default());
    let server = Server::start();
    let work = || {
        let mut postgres = server.new_database();
        for seed in iter::from_fn(|| seeds.lock().unwrap().next()) {
            let mut case = oracle::Case::new(seed, &mut postgres, &counts);
            let schema = case.create_tables(|text| Schema::new().read(text).map_err(Failure::of));
            case.plan_writes(plans_writes);
            case.run(&mut TestChain::new(&schema), STATEMENTS_IN_A_CASE, writes_percent);
        }
    };
    thread::scope(|scope| (0..CASES_AT_ONCE).for_each(|_| drop(scope.spawn(work))));
    counts.into_inner().unwrap().assert_agreement();
}

const KINDS: [(u32, Kind); 15] = [
    (oid::BOOL, Kind::Of(Type::Boolean)),
    (oid::BYTEA, Kind::Of(Type::Bytes)),
    (oid::INT2, Kind::Of(Type::Integer16)),
    (oid::INT4, Kind::Of(Type::Integer32)),
    (oid::INT8, Kind::Of(Type::Integer)),
    (oid::NUMERIC, Kind::Numeric),
    (oid::NUMERIC, Kind::WholeNumeric),
    (oid::FLOAT8, Kind::Float),
    (oid::INTERVAL, Kind::Interval),
    (oid::TEXT, Kind::TEXT),
    (oid::UUID, Kind::Of(Type::Uuid)),
    (oid::BPCHAR, Kind::Of(Type::Char { length: 1 })),
    (oid::DATE, Kind::Date),
    (oid::TIMESTAMP, Kind::Of(Type::TimeWithoutZone)),
    (oid::TIMESTAMPTZ, Kind::TIME),
];

impl Engine for TestChain {
    fn run(&mut self, Statement { text, parameters }: &Statement) -> Outcome {
        let kind_of = |wanted| KINDS.iter().find(|(oid, _)| *oid == wanted).map(|(_, kind)| kind.clone());
        let declared = Vec::from_iter(parameters.iter().map(|(oid, _)| kind_of(*oid)));
        let constants = Constants::describe(text, &declared, self.catalogue());
        let kinds = match &constants {
            Ok(constants) => constants.parameters.clone(),
            Err(_) => troth_sql::describe(text, &declared, self.catalogue()).map_err(refusal)?.parameters,
        };
        // A driver's values are read as they are bound, whether or not the statement uses them.
        let values = parameters.iter().zip(&kinds).map(|((_, value), kind)| match value {
            Some(text) if kind.is_char() => Ok(Datum::Text(text.clone())),
            Some(text) => {
                kind.read(text).map(|value| kind.show(value)).ok_or(Failure::of("a parameter is not of its type"))
            }
            None => Ok(Datum::Null),
        });
        let values = values.collect::<Result<Vec<_>, _>>()?;
        if let Ok(constants) = constants {
            return Ok(answer(
                &constants.headings,
                &[constants.row(&values, troth_sql::Zone::Utc, self.catalogue()).map_err(refusal)?],
            ));
        }
        let sql =
            troth_sql::Sql { text: text.into(), parameters: values, kinds, zone: troth_sql::Zone::Utc, now: None };
        match std::sync::Arc::new(sql).plan(self.catalogue()).command.map_err(refusal)? {
            Command::Select(plan) => select(self, plan),
            Command::Write(statements) => commit(self, statements.into(), text).map(|_| Answer::default()),
            Command::PlannedWrite(plan) => planned_write(self, plan, text),
            _ => Err(Failure::of("it is neither a query nor a write")),
        }
    }
}

/// The rows that are foreseen before the commit must be those that the table's history shows after it.
fn planned_write(chain: &mut TestChain, plan: Arc<WritePlan>, text: &str) -> Outcome {
    let mut builder = TransactionBuilder::default();
    let reading = builder.run(Command::PlannedWrite(plan.clone()), chain.catalogue()).map_err(Failure::of)?;
    let mut reading = reading.expect("such a write reads first");
    let foreseen = chain.complete(&mut reading).map_err(Failure::of)?;
    builder.finish(reading);
    let version = commit(chain, builder.close().unwrap(), text)?;
    let stored = chain.complete(&mut PagedQuery::returned_by(plan.clone(), version)).unwrap();
    let [mut foreseen, mut stored] = [foreseen, stored].map(|rows| answer(&plan.headings, &rows));
    foreseen.rows.sort();
    stored.rows.sort();
    assert_eq!(foreseen, stored, "{text}");
    Ok(stored)
}

fn commit(chain: &mut TestChain, body: TransactionBody, text: &str) -> Result<Version, Failure> {
    let signed = chain.sign(&TestChain::key(0), body);
    assert_eq!(chain.commit(std::slice::from_ref(&signed)), [], "{text}");
    let receipt = chain.receipt(signed.id()).expect("it was included");
    match receipt.ending {
        Ending::Committed => Ok(receipt.version),
        Ending::Aborted(reason) | Ending::Rejected(reason) => Err(Failure::of(reason)),
    }
}

fn refusal(error: SqlError) -> Failure {
    Failure::of(error.problem)
}

fn select(test_chain: &TestChain, plan: Plan) -> Outcome {
    let mut pages = troth_verify::Answer::new(plan, AnswerBudget::default());
    while let Some(query) = pages.next_query() {
        pages.accept(test_chain.ask(query)).map_err(Failure::of)?;
    }
    let rows = pages.take_rows();
    Ok(answer(pages.columns(), &rows))
}

fn answer(headings: &[Heading], rows: &[Vec<Datum>]) -> Answer {
    let oid_of = |wanted: &Kind| {
        KINDS
            .iter()
            .find(|(_, kind)| kind == wanted || kind.is_char() && wanted.is_char())
            .map_or(oid::TEXT, |(oid, _)| *oid)
    };
    let columns = Vec::from_iter(headings.iter().map(|heading| (heading.name.clone(), oid_of(&heading.kind))));
    let row = |row: &Vec<Datum>| row.iter().zip(&columns).map(|(datum, (_, oid))| printed(datum, *oid)).collect();
    Answer { rows: rows.iter().map(row).collect(), columns }
}

fn printed(datum: &Datum, oid: u32) -> Option<String> {
    let text = datum.to_string();
    match datum {
        Datum::Null => None,
        _ if oid == oid::FLOAT8 => text.parse().ok().map(troth_sql::float_text),
        Datum::Boolean(_) => Some(text[..1].into()),
        Datum::Time(_) | Datum::PreciseTime(_) => {
            Some(text.replace('T', " ").replace('Z', if oid == oid::TIMESTAMP { "" } else { "+00" }))
        }
        _ => Some(text),
    }
}
