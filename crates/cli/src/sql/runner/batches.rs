//! `BATCH`. The outcome that is printed is that of the last transaction, unless that has stopped it halfway.

use super::{NO_KEY, Report, Runner, show};
use troth_client::{Resumption, words};
use troth_model::{Ending, Reason};
use troth_sql::{Batches, Command};

impl Runner {
    pub(super) fn write_in_batches(&mut self, mut batches: Batches) -> Report {
        if self.key.is_none() {
            return Report::invalid(NO_KEY);
        }
        let (record, resumption) = match self.wait(self.light_client.resume_batches(&mut batches)) {
            Some(Ok(resumed)) => resumed,
            Some(Err(error)) => return error.into(),
            None => return Report::Cancelled,
        };
        words::resumption(resumption, &batches).iter().for_each(|note| show::note(note));
        if let Resumption::Finished(id) = resumption {
            let report = self.settle(id);
            self.batch_record.replace(record.filter(|_| report.settled().is_some()));
            return report;
        }
        self.batch_record.replace(record);
        let (mut committed, mut aborts) = (0, 0);
        let last = loop {
            let report = self.write_batch(&mut batches);
            let Report::Included { receipt, .. } = &report else { break report };
            aborts = if let Ending::Aborted(_) = receipt.ending { aborts + 1 } else { 0 };
            committed += u64::from(receipt.ending == Ending::Committed);
            let goes_on = match receipt.ending {
                Ending::Committed if !batches.advance() => return report,
                Ending::Committed => true,
                Ending::Aborted(_) => aborts < Batches::ABORTS_MAX,
                Ending::Rejected(Reason::TooMuchWork { .. }) => batches.halve(),
                Ending::Rejected(_) => false,
            };
            if !goes_on {
                break report;
            }
            self.light_client.forget(receipt.id);
        };
        // Its status then says that nothing has changed, which invites another try of the same statement.
        if committed == 0 && resumption == Resumption::Halfway {
            self.batch_record.take();
        }
        show::note(&format!("It has stopped; {}.", batches.advice(matches!(last, Report::Unknown { .. }))));
        last.settled().into_iter().filter(|_| committed > 0).for_each(|id| self.light_client.forget(id));
        last.after_committed(committed, batches.resumption())
    }

    fn write_batch(&mut self, batches: &mut Batches) -> Report {
        let found =
            match batches.read_of_end(&self.catalogue()).map(|plan| self.wait(self.light_client.select_uncached(plan)))
            {
                Ok(Some(Ok(found))) => found,
                Ok(Some(Err(error))) => return error.into(),
                Ok(None) => return Report::Cancelled,
                Err(error) => return Report::invalid(error),
            };
        let write = batches.write(&found.rows, found.warrant.header.history().name, &self.catalogue());
        self.batch_record.get_mut().iter_mut().for_each(|record| record.begin_range(batches));
        match write {
            Ok(Command::Write(statements)) => self.commit(statements.into()),
            Ok(Command::PlannedWrite(plan)) => self.write(plan),
            Ok(_) => unreachable!("it is an UPDATE or a DELETE"),
            Err(error) => Report::invalid(error),
        }
    }
}
