//! Any text as SQL: split, read, and then answered or executed.

use crate::specimen::{INSIDER, TEST_CHAIN, WRITES, execute, signed};
use troth_model::{Datum, SignedTransaction};
use troth_sql::{Command, Splitter};
use troth_testkit::forgery::specimen::QUESTIONS;
use troth_verify::{Answer, AnswerBudget, Rejection};

const MORE: [&str; 4] = [
    "SELECT * FROM entries AS OF '2022-01-15' WHERE fund = 7",
    "EXPLAIN SELECT CASE WHEN amount > $1 THEN abs(amount) ELSE coalesce(fund, 0) END AS x FROM entries ORDER BY x",
    "SELECT round(AVG(amount), 2), COUNT(DISTINCT memo) FROM entries, funds f WHERE fund = f.id HAVING SUM(id) > 0",
    "BEGIN; /* a */ SELECT at::date, date_trunc('week', at), \"id\" % 2 FROM entries WHERE memo NOT LIKE $2 ESCAPE '!'; -- b",
];

fn complete(mut answer: Answer) {
    while let Some(query) = answer.next_query() {
        let Ok(reply) = TEST_CHAIN.reply(query) else { return };
        let checked = INSIDER.check(query, &reply);
        if matches!(checked, Err(Rejection::BeforeFounding)) || answer.accept(checked.unwrap()).is_err() {
            return;
        }
    }
    answer.take_rows().iter().flatten().for_each(|datum| drop(datum.to_string()));
}

pub fn seeds() -> Vec<Vec<u8>> {
    crate::inputs(QUESTIONS.iter().chain(&WRITES).chain(&MORE))
}

pub fn run(bytes: &[u8]) {
    let mut splitter = Splitter::new();
    splitter.push(&String::from_utf8_lossy(bytes));
    splitter.finish();
    while let Some(text) = splitter.next_statement() {
        let (budget, parameters) = (AnswerBudget::default(), [Datum::Integer(7), Datum::Text("r%".into())]);
        match troth_sql::parse(&text, &parameters[..text.matches('$').count().min(2)], TEST_CHAIN.catalogue()) {
            Ok(Command::Select(plan)) => complete(Answer::new(plan, budget)),
            Ok(Command::Explain(plan)) => complete(Answer::explaining(plan, budget, TEST_CHAIN.catalogue())),
            // Servers must be able to read whatever a phone can sign.
            Ok(Command::Write(write)) => execute(
                &TEST_CHAIN,
                SignedTransaction::decode(TEST_CHAIN.network.id, signed(write.statements).bytes()).unwrap(),
            ),
            Ok(_) => {}
            Err(error) => drop(error.to_string()),
        }
    }
}
