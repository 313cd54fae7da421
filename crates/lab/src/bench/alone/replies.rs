//! What replies cost on a database that is otherwise idle. Every reply is verified.

use super::{Alone, AloneError, timed, usage::thread_cpu_time};
use crate::{
    bench::{Percentiles, ReplySizeReport, histogram::Distribution, reply_sizes::ReplySizes},
    openhand::OpenhandError,
};
use serde::Serialize;
use std::time::Duration;
use troth_sql::Command;
use troth_testkit::{
    TestChain,
    workload::{Class, result_bytes},
};
use troth_verify::{AnswerBudget, AnswerError};

/// The status line and headers that a server puts before a reply, rounded up.
const HTTP_HEAD_BYTES: u64 = 120;

/// What one class of question costs.
#[derive(Serialize)]
pub struct Costs {
    pub class: Class,
    #[serde(flatten)]
    pub sizes: ReplySizeReport,
    /// The first time, when rows may have to come from the disk.
    pub proving_us: Percentiles,
    pub proving_again_us: Percentiles,
    pub verifying_us: Percentiles,
}

/// What one query costs.
#[derive(Serialize)]
pub struct SqlCost {
    pub sql: String,
    pub rows: u64,
    /// Of all its replies.
    pub bytes: u64,
    /// Why the client gave up, if it did. The figures then cover only the replies up to that point.
    pub refused: Option<String>,
}

#[derive(Default)]
pub struct Asked {
    pub bytes: u64,
    pub result_bytes: u64,
    pub proving_cpu: Duration,
    rows: u64,
    proving: Duration,
    verifying: Duration,
}

impl Alone {
    pub fn costs(&self, class: Class, questions: u64) -> Costs {
        let mut sizes = ReplySizes::default();
        let mut times = [(); 3].map(|()| Distribution::default());
        // Each class draws its own funds and months, so that one does not warm the cache for the next.
        for n in (class as u64 * questions..).take(questions as usize) {
            // A run's writes soon open a new month, and half of all questions would then have small answers.
            let sql = self.ledger.question(n, 0, &[class]).sql();
            let [first, again] = [(); 2].map(|()| ask(&self.test_chain, &sql));
            sizes.add(class, self.ledger.scale().ids, first.bytes, first.result_bytes, 0);
            for (spread, time) in times.iter_mut().zip([first.proving, again.proving, again.verifying]) {
                spread.add(time.as_secs_f64() * 1e6);
            }
        }
        let [proving_us, proving_again_us, verifying_us] = times.map(|spread| spread.percentiles());
        Costs { class, sizes: sizes.report(), proving_us, proving_again_us, verifying_us }
    }

    pub fn cost_of(&self, sql: &str) -> Result<SqlCost, AloneError> {
        let Command::Select(_) =
            troth_sql::parse(sql, &[], self.test_chain.catalogue()).map_err(OpenhandError::from)?
        else {
            return Err(OpenhandError::NotA("query").into());
        };
        let mut asked = Asked::default();
        let refused = asked.add(&self.test_chain, sql).err().map(|error| error.to_string());
        Ok(SqlCost { sql: sql.into(), rows: asked.rows, bytes: asked.bytes, refused })
    }
}

/// Asks a query of one of the workload's classes.
pub fn ask(test_chain: &TestChain, sql: &str) -> Asked {
    let mut asked = Asked::default();
    asked.add(test_chain, sql).expect("no class is beyond a client's budget");
    asked
}

impl Asked {
    fn add(&mut self, test_chain: &TestChain, sql: &str) -> Result<(), AnswerError> {
        let mut answer = test_chain.answer(sql, AnswerBudget::default());
        while let Some(query) = answer.next_query().cloned() {
            let cpu_before = thread_cpu_time();
            let (reply, proving) = timed(|| test_chain.reply(&query).expect("it is answerable"));
            self.proving_cpu += thread_cpu_time() - cpu_before;
            self.proving += proving;
            self.bytes += HTTP_HEAD_BYTES + reply.len() as u64;
            let (rows, verifying) = timed(|| {
                answer
                    .accept(test_chain.check(&query, &reply).expect("the reply is honest"))
                    .map(|()| answer.take_rows())
            });
            let rows = rows?;
            self.result_bytes += result_bytes(&rows);
            self.rows += rows.len() as u64;
            self.verifying += verifying;
        }
        Ok(())
    }
}
