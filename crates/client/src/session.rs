//! `BEGIN`, `COMMIT` and `ROLLBACK`. A transaction is gathered here, and no server hears of it before it is whole.

use crate::Reading;
use troth_model::{Catalogue, Datum, Statement};
use troth_sql::{Command, SqlError};

/// A sequence of statements from one user.
#[derive(Debug, Default)]
pub struct Session {
    state: State,
}

#[derive(Debug, Default)]
enum State {
    #[default]
    Idle,
    Open(Vec<Statement>),
    /// One of the transaction's statements was invalid, so none of them may take effect.
    Spoiled,
}

/// What a statement leaves to be done.
#[derive(Debug)]
pub enum Action {
    Nothing,
    Read(Box<Reading>),
    /// Sign and submit these as one transaction.
    Commit(Vec<Statement>),
}

/// Why a statement was not run. Nothing of it has been sent.
#[derive(Debug, thiserror::Error)]
pub enum Invalid {
    #[error(transparent)]
    Sql(#[from] SqlError),
    #[error("a transaction is already open; ROLLBACK and begin again")]
    Nested,
    #[error("there is no transaction to commit; start one with BEGIN")]
    NotBegun,
    #[error("an earlier statement of this transaction was invalid, so nothing was committed; begin again")]
    Spoiled,
    #[error("a transaction cannot read yet, only write; ROLLBACK, and run the SELECT by itself")]
    ReadInTransaction,
}

impl Session {
    pub fn is_in_transaction(&self) -> bool {
        !matches!(self.state, State::Idle)
    }

    /// Takes the next statement.
    pub fn read(&mut self, text: &str, parameters: &[Datum], catalogue: &Catalogue) -> Result<Action, Invalid> {
        let command = troth_sql::parse(text, parameters, catalogue).map_err(Invalid::from);
        command.and_then(|command| self.act(command, catalogue)).inspect_err(|_| self.spoil())
    }

    /// Keeps the open transaction, if there is one, from committing: a statement of it was lost before it got here.
    pub fn spoil(&mut self) {
        if self.is_in_transaction() {
            self.state = State::Spoiled;
        }
    }

    fn act(&mut self, command: Command, catalogue: &Catalogue) -> Result<Action, Invalid> {
        let read = |reading| Ok(Action::Read(Box::new(reading)));
        match (command, &mut self.state) {
            (Command::Select(plan), State::Idle) => return read(Reading::new(plan)),
            (Command::Explain(plan), State::Idle) => return read(Reading::explaining(plan, catalogue)),
            (Command::Select(_) | Command::Explain(_), _) => return Err(Invalid::ReadInTransaction),
            (Command::Write(statements), State::Idle) => return Ok(Action::Commit(statements)),
            (Command::Write(more), State::Open(statements)) => statements.extend(more),
            (Command::Write(_), State::Spoiled) => {}
            (Command::Begin, State::Idle) => self.state = State::Open(Vec::new()),
            (Command::Begin, _) => return Err(Invalid::Nested),
            (Command::Rollback, _) => self.state = State::Idle,
            (Command::Commit, _) => return self.commit(),
        }
        Ok(Action::Nothing)
    }

    fn commit(&mut self) -> Result<Action, Invalid> {
        match std::mem::take(&mut self.state) {
            State::Idle => Err(Invalid::NotBegun),
            State::Spoiled => Err(Invalid::Spoiled),
            State::Open(statements) if statements.is_empty() => Ok(Action::Nothing),
            State::Open(statements) => Ok(Action::Commit(statements)),
        }
    }
}
