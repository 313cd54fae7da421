//! A client's [`Session`], answered by a [`TestChain`].

use super::TestChain;
use std::time::Duration;
use troth_client::{Accepted, Action, Invalid, PagedQuery, Session, TransactionBody, TransactionBuilder, Warrant};
use troth_model::{Datum, Height};

/// What one statement came to.
#[derive(Debug, PartialEq, Eq)]
pub enum Ran {
    Nothing,
    Rows {
        rows: Vec<Vec<Datum>>,
        as_of: Height,
    },
    /// Nothing is written until the caller signs and commits this.
    Commit(TransactionBody),
}

impl TestChain {
    pub fn run(&self, session: &mut Session, sql: &str) -> Result<Ran, Invalid> {
        let mut reading = match session.read(sql, &[], self.catalogue())? {
            Action::Nothing => return Ok(Ran::Nothing),
            Action::Commit(intent) => return Ok(Ran::Commit(intent)),
            Action::Read(reading) => *reading,
            Action::Batches(_) => return Err(Invalid::Batches),
            Action::Write(plan) => {
                let mut builder = TransactionBuilder::default();
                builder.skip_checks();
                if let Some(mut reading) = builder.run(plan.for_effect(), self.catalogue())? {
                    self.complete(&mut reading)?;
                    builder.finish(reading);
                }
                return builder.close().map(Ran::Commit);
            }
        };
        let rows = self.complete(&mut reading)?;
        let is_only_a_check = reading.is_write() && reading.rows_written().is_none();
        let as_of = session.finish(reading).as_of;
        Ok(if is_only_a_check { Ran::Nothing } else { Ran::Rows { rows, as_of } })
    }

    /// Answers all that `reading` asks, and returns its rows.
    pub fn complete(&self, reading: &mut PagedQuery) -> Result<Vec<Vec<Datum>>, Invalid> {
        let mut rows = Vec::new();
        while !reading.is_complete() {
            rows.append(&mut self.answer_once(reading)?);
        }
        Ok(rows)
    }

    /// Answers the next query of `reading`, and returns the rows that it adds.
    pub fn answer_once(&self, reading: &mut PagedQuery) -> Result<Vec<Vec<Datum>>, Invalid> {
        let value = self.ask(reading.next_query(0)?);
        let (as_of, header, age, failures) = (value.as_of, value.header().clone(), Duration::ZERO, Vec::new());
        let warrant = Warrant {
            as_of,
            header,
            age,
            wire_bytes: 0,
            replies: 1,
            age_proven: false,
            with_reading: false,
            lineage_bytes: 0,
            erasures: 0,
            server: 0,
            failures,
        };
        let reply = Accepted {
            value,
            warrant,
            catalogue: self.catalogue().clone().into(),
            proofs: Default::default(),
            wasted_bytes: 0,
            call: Default::default(),
        };
        Ok(reading.accept(reply)?.rows)
    }
}
