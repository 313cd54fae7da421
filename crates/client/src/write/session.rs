//! `BEGIN`, `COMMIT` and `ROLLBACK`.
//!
//! Statements keep coming after an error. So a `BEGIN` that is refused still opens a transaction, one that cannot commit.
//! Otherwise the writes after it would commit one by one.

use crate::{Invalid, PagedQuery, TransactionBody, TransactionBuilder, Warrant};
use std::sync::Arc;
use troth_model::{Catalogue, Datum, Height};
use troth_sql::{Batches, Boundary, Command, Sql, WritePlan, Writer};

/// A sequence of statements from one user.
#[derive(Debug, Default)]
pub struct Session {
    open: Option<TransactionBuilder>,
    /// How many refused `BEGIN`s inside the open transaction still await their `COMMIT`.
    nested: usize,
    writer: Option<Writer>,
    skips_checks: bool,
}

/// What a statement leaves to be done.
#[derive(Debug)]
pub enum Action {
    Nothing,
    /// Complete it, and hand it to [`Session::finish`].
    Read(Box<PagedQuery>),
    /// Sign and submit this. If it has no statements, that only proves that its reads were still true.
    Commit(TransactionBody),
    /// A write outside any transaction. Commit what [`crate::LightClientOn::resolve`] makes of it, and then read its rows
    /// with [`PagedQuery::returned_by`].
    Write(Arc<WritePlan>),
    Batches(Box<Batches>),
}

impl Session {
    /// See [`TransactionBuilder::set_writer`].
    pub fn of_writer(writer: Writer) -> Self {
        Self { writer: Some(writer), ..Self::default() }
    }

    /// See [`TransactionBuilder::skip_checks`].
    pub fn without_checks() -> Self {
        Self { skips_checks: true, ..Self::default() }
    }

    pub fn is_in_transaction(&self) -> bool {
        self.open.is_some()
    }

    /// The height that the open transaction reads, once it has.
    pub fn height(&self) -> Option<Height> {
        self.open.as_ref()?.height()
    }

    /// Takes the next statement.
    pub fn read(&mut self, text: &str, parameters: &[Datum], catalogue: &Catalogue) -> Result<Action, Invalid> {
        let command = Sql::new(text, parameters).plan(catalogue).command.inspect_err(|_| self.refuse(text))?;
        self.read_parsed(text, command, catalogue)
    }

    /// The same, with what [`crate::LightClientOn::parse`] has made of the statement. If that failed, call [`Self::refuse`].
    pub fn read_parsed(&mut self, text: &str, command: Command, catalogue: &Catalogue) -> Result<Action, Invalid> {
        let read = |reading: PagedQuery| Action::Read(Box::new(reading));
        Ok(match (command, &mut self.open) {
            // If this ended the outer transaction, the rest of its writes would commit one by one.
            (Command::Commit, _) if self.nested > 0 => {
                self.nested -= 1;
                return Err(Invalid::NestedCommit);
            }
            (Command::Commit, open) => Action::Commit(open.take().ok_or(Invalid::NotBegun)?.close()?),
            (Command::Rollback, _) => {
                (self.open, self.nested) = (None, 0);
                Action::Nothing
            }
            (Command::Begin { is_read_only }, open @ None) => {
                let draft = open.insert(TransactionBuilder::new(is_read_only));
                self.writer.clone().into_iter().for_each(|writer| draft.set_writer(writer));
                if self.skips_checks {
                    draft.skip_checks();
                }
                Action::Nothing
            }
            (Command::Begin { .. }, Some(_)) => {
                self.refuse(text);
                return Err(Invalid::Nested);
            }
            (command, Some(draft)) => draft.run(command, catalogue)?.map_or(Action::Nothing, read),
            (Command::Savepoint(..), None) => {
                self.refuse(text);
                return Err(Invalid::SavepointOutside);
            }
            (Command::Select(plan), None) => read(PagedQuery::new(plan)),
            (Command::Explain(plan), None) => read(PagedQuery::explaining(plan, catalogue)),
            (Command::Write(statements), None) => Action::Commit(statements.into()),
            (Command::PlannedWrite(plan), None) => Action::Write(plan),
            (Command::Batches(batches), None) => Action::Batches(batches),
        })
    }

    /// Takes back a complete reading. One that never comes back keeps its transaction from committing.
    pub fn finish(&mut self, reading: PagedQuery) -> Warrant {
        match &mut self.open {
            Some(draft) => draft.finish(reading),
            None => reading.finish(),
        }
    }

    /// Takes a statement that will not be run, and keeps its transaction from committing. If the statement was meant to
    /// begin one, that transaction opens all the same.
    pub fn refuse(&mut self, text: &str) {
        match (troth_sql::boundary(text), &mut self.open) {
            (Some(Boundary::Begin), Some(_)) => self.nested += 1,
            (Some(Boundary::Begin | Boundary::Savepoint), open @ None) => *open = Some(TransactionBuilder::default()),
            _ => {}
        }
        self.open.iter_mut().for_each(TransactionBuilder::spoil);
    }
}
