//! `BEGIN`, `COMMIT` and `ROLLBACK`.

use crate::{Draft, Intent, Reading, Warrant};
use troth_model::{Catalogue, Datum, Height};
use troth_sql::{Command, SqlError};
use troth_verify::AnswerError;

/// A sequence of statements from one user.
#[derive(Debug, Default)]
pub struct Session {
    open: Option<Draft>,
}

/// What a statement leaves to be done.
#[derive(Debug)]
pub enum Action {
    Nothing,
    /// Complete it, and hand it to [`Session::finish`].
    Read(Box<Reading>),
    /// Sign and submit this. If it has no statements, that only proves that its reads were still true.
    Commit(Intent),
}

/// Why a statement was not run. Nothing of it has been sent.
#[derive(Debug, thiserror::Error)]
pub enum Invalid {
    #[error(transparent)]
    Sql(#[from] SqlError),
    #[error(transparent)]
    Answer(#[from] AnswerError),
    #[error("a transaction is already open; ROLLBACK and begin again")]
    Nested,
    #[error("there is no transaction to commit; start one with BEGIN")]
    NotBegun,
    #[error("an earlier statement of this transaction failed, so nothing was committed; begin again")]
    Spoiled,
    #[error("this transaction is not ended in SQL; call `commit`, or drop it")]
    NotAStatement,
}

impl Session {
    pub fn is_in_transaction(&self) -> bool {
        self.open.is_some()
    }

    /// The height that the open transaction reads, once it has.
    pub fn height(&self) -> Option<Height> {
        self.open.as_ref()?.height()
    }

    /// Takes the next statement.
    pub fn read(&mut self, text: &str, parameters: &[Datum], catalogue: &Catalogue) -> Result<Action, Invalid> {
        let command = troth_sql::parse(text, parameters, catalogue).inspect_err(|_| self.spoil())?;
        let read = |reading| Action::Read(Box::new(reading));
        Ok(match (command, &mut self.open) {
            (Command::Commit, open) => Action::Commit(open.take().ok_or(Invalid::NotBegun)?.close()?),
            (Command::Rollback, open) => {
                *open = None;
                Action::Nothing
            }
            (command, Some(draft)) => draft.run(command, catalogue)?.map_or(Action::Nothing, read),
            (Command::Begin, open) => {
                *open = Some(Draft::default());
                Action::Nothing
            }
            (Command::Select(plan), None) => read(Reading::new(plan)),
            (Command::Explain(plan), None) => read(Reading::explaining(plan, catalogue)),
            (Command::Write(statements), None) => Action::Commit(statements.into()),
        })
    }

    /// Takes back a complete reading. One that never comes back keeps its transaction from committing.
    pub fn finish(&mut self, reading: Reading) -> Warrant {
        match &mut self.open {
            Some(draft) => draft.finish(reading),
            None => reading.finish(),
        }
    }

    /// Keeps the open transaction, if there is one, from committing: a statement of it was lost before it got here.
    pub fn spoil(&mut self) {
        self.open.iter_mut().for_each(Draft::spoil);
    }
}
