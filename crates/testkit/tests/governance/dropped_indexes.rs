//! Answers whose index is dropped between their pages.

use crate::{COMMITTED, Network};
use troth_database::Budget;
use troth_model::Datum;
use troth_verify::{AnswerBudget, AnswerError};

const TOTAL: &str = "SELECT count(*) FROM marks WHERE n BETWEEN 100 AND 400 OR n BETWEEN 600 AND 900";

fn answer(sql: &str, proof_bytes: u64, drops_index: bool) -> Result<Vec<Vec<Datum>>, AnswerError> {
    let mut network = Network::new();
    network.pass("CREATE TABLE marks (id INT PRIMARY KEY, n INT, memo TEXT); CREATE INDEX by_n ON marks (n)");
    let rows = Vec::from_iter((0..1000).map(|id| format!("({id}, {}, '{id:0200}')", id * 7 % 1000)));
    assert_eq!(network.run(0, &format!("INSERT INTO marks VALUES {}", rows.join(", "))), COMMITTED);
    let mut answer = network.chain.answer(sql, AnswerBudget { proof_bytes, ..AnswerBudget::default() });
    network.chain.budget = Budget { nodes: 24, ..Budget::DEFAULT };
    answer.accept(network.chain.ask(answer.next_query().unwrap()))?;
    assert!(answer.next_query().is_some(), "one page has held it all");
    network.chain.budget.nodes = 200;
    if drops_index {
        network.pass("DROP INDEX by_n");
    }
    while let Some(query) = answer.next_query() {
        answer.accept(network.chain.ask(query))?;
    }
    Ok(answer.take_rows())
}

#[test]
fn an_answer_goes_on_in_another_index() {
    for sql in [TOTAL, "SELECT id FROM marks ORDER BY n", "SELECT n, count(*) FROM marks GROUP BY n ORDER BY n"] {
        assert_eq!(answer(sql, u64::MAX, true).unwrap(), answer(sql, u64::MAX, false).unwrap(), "{sql}");
    }
}

#[test]
#[should_panic(expected = "G46:")]
fn an_answer_stays_within_its_budget_although_its_index_is_dropped() {
    assert!(answer(TOTAL, 64 << 10, false).is_ok());
    assert!(answer(TOTAL, 64 << 10, true).is_ok(), "G46: the rest takes the whole table as proof");
}
