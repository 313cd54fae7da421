//! `BATCH`. Each of its writes commits by itself, so an error says where to go on.

use super::{Progress, Session};
use crate::problem::{Checked, Problem};
use troth_client::{Invalid, Resumption};
use troth_sql::{Batches, Command};

impl Session<'_> {
    pub(super) fn write_in_batches(&mut self, mut batches: Batches, is_last: bool) -> Checked<Progress> {
        self.check_may_write(batches.verb)?;
        if !is_last || self.transaction.has_written() || self.transaction.has_read() {
            return Err(Problem::new("25001", Invalid::Batches.to_string()));
        }
        let count = match self.ledger.begin_batches(&mut batches)? {
            Resumption::Finished(_) => Ok(0),
            resumption => self.write_all_batches(&mut batches, resumption == Resumption::Halfway),
        };
        self.ledger.end_batches();
        Ok(Progress::Done(format!("{} {}", batches.verb, count?)))
    }

    fn write_all_batches(&mut self, batches: &mut Batches, is_resumed: bool) -> Checked<u64> {
        let mut count = 0;
        let mut aborts = 0;
        loop {
            match self.write_batch(batches) {
                Ok(written) => {
                    (count, aborts) = (count + written, 0);
                    if !batches.advance() {
                        return Ok(count);
                    }
                }
                // The transaction was too large, or too much work.
                Err(problem) if problem.code == "54000" && batches.halve() => drop(self.end()),
                Err(problem) if problem.code == "40001" && aborts < Batches::ABORTS_MAX => {
                    aborts += 1;
                    drop(self.end());
                }
                Err(mut problem) => {
                    // Programs run a statement again after any error of class 40, which would write the first rows twice.
                    if count > 0 && problem.code.starts_with("40") {
                        problem.code = "55000";
                    }
                    // The error then invites another try of the same statement, which must find the record.
                    if count == 0 && is_resumed {
                        self.ledger.batch_record = None;
                    }
                    let advice = batches.advice(problem.code == "08007");
                    return Err(problem.hint(format!("{count} rows have been written; {advice}")));
                }
            }
            self.ledger.begin_next_batch();
        }
    }

    fn write_batch(&mut self, batches: &mut Batches) -> Checked<u64> {
        let invalid = |error| Problem::from(Invalid::Sql(error));
        let found = self.ledger.select(batches.read_of_end(&self.ledger.catalogue()).map_err(invalid)?)?;
        let write = batches.write(&found.rows, found.warrant.header.history().name, &self.ledger.catalogue());
        self.ledger.batch_record.iter_mut().for_each(|record| record.begin_range(batches));
        match write.map_err(invalid)? {
            Command::Write(writes) => self.write_and_commit(writes),
            Command::PlannedWrite(plan) => self.write_alone(&plan).map(|(_, count)| count),
            _ => unreachable!("it is an UPDATE or a DELETE"),
        }
    }
}
