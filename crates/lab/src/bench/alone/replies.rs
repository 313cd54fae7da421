//! What replies cost on a database that is otherwise idle. Every reply is verified.

use super::{Alone, AloneError, timed, usage::thread_cpu_time};
use crate::{
    Solo,
    bench::{Percentiles, ReplySizeReport, reply_sizes::ReplySizes, spread::Spread},
    openhand::OpenhandError,
    workload::{Class, result_bytes},
};
use serde::Serialize;
use std::time::Duration;
use troth_sql::Command;
use troth_verify::AnswerBudget;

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
        let mut times = [(); 3].map(|()| Spread::default());
        // Each class draws its own funds and months, so that one does not warm the cache for the next.
        for n in (class as u64 * questions..).take(questions as usize) {
            let sql = self.ledger.question(n, self.writes, &[class]).sql();
            let [first, again] = [(); 2].map(|()| ask(&self.solo, &sql));
            sizes.add(class, self.ledger.scale().ids, first.bytes, first.result_bytes, 0);
            for (spread, time) in times.iter_mut().zip([first.proving, again.proving, again.verifying]) {
                spread.add(time.as_secs_f64() * 1e6);
            }
        }
        let [proving_us, proving_again_us, verifying_us] = times.map(|spread| spread.percentiles());
        Costs { class, sizes: sizes.report(), proving_us, proving_again_us, verifying_us }
    }

    pub fn cost_of(&self, sql: &str) -> Result<SqlCost, AloneError> {
        let Command::Select(_) = troth_sql::parse(sql, &[], self.solo.catalogue()).map_err(OpenhandError::from)? else {
            return Err(OpenhandError::NotA("query").into());
        };
        let Asked { rows, bytes, .. } = ask(&self.solo, sql);
        Ok(SqlCost { sql: sql.into(), rows, bytes })
    }
}

pub fn ask(solo: &Solo, sql: &str) -> Asked {
    let mut answer = solo.answer(sql, AnswerBudget::default());
    let mut asked = Asked::default();
    while let Some(query) = answer.next_query().cloned() {
        let cpu_before = thread_cpu_time();
        let (reply, proving) = timed(|| solo.reply(&query).expect("it is answerable"));
        asked.proving_cpu += thread_cpu_time() - cpu_before;
        let (rows, verifying) = timed(|| {
            answer.accept(solo.check(&query, &reply).expect("the reply is honest")).expect("it is within budget");
            answer.take_rows()
        });
        asked.bytes += HTTP_HEAD_BYTES + reply.len() as u64;
        asked.result_bytes += result_bytes(&rows);
        asked.rows += rows.len() as u64;
        asked.proving += proving;
        asked.verifying += verifying;
    }
    asked
}
