//! Any catalogue. Only the true one may be believed, and none may make the SQL reader panic.

use crate::specimen::{QUERIES, TEST_CHAIN, WRITES};
use troth_model::{Catalogue, Reply};
use troth_sql::Command;
use troth_testkit::forgery::specimen::QUESTIONS;
use troth_verify::{Answer, AnswerBudget};

static REPLIES: std::sync::LazyLock<Vec<Vec<u8>>> =
    std::sync::LazyLock::new(|| QUERIES.iter().map(|query| TEST_CHAIN.reply(query).unwrap()).collect());

pub fn seeds() -> Vec<Vec<u8>> {
    (0..QUESTIONS.len() as u8).map(|question| [&[question], TEST_CHAIN.catalogue().bytes()].concat()).collect()
}

pub fn run(bytes: &[u8]) {
    let Some((&choice, bytes)) = bytes.split_first() else { return };
    let (Ok(catalogue), question) = (Catalogue::decode(bytes), usize::from(choice) % QUESTIONS.len()) else { return };
    drop(troth_sql::parse(WRITES[question % WRITES.len()], &[], &catalogue));
    if let Ok(Command::Select(plan)) = troth_sql::parse(QUESTIONS[question], &[], &catalogue) {
        Answer::explaining(plan, AnswerBudget::default(), &catalogue);
    }
    let reply = Reply {
        catalogue: &catalogue.with_proof(TEST_CHAIN.state().tries()),
        ..Reply::decode(&REPLIES[question]).unwrap()
    }
    .encode();
    assert_eq!(TEST_CHAIN.check(&QUERIES[question], &reply).is_ok(), catalogue == *TEST_CHAIN.catalogue());
}
