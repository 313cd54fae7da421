//! What went wrong, and whose fault it is.

use crate::{
    value::{self, Cell, Column},
    warrant::Failure,
};
use std::{
    fmt::{self, Display},
    time::Duration,
};
use troth_client::{Error, Invalid, Unsent};

pub type Result<T, E = TrothError> = std::result::Result<T, E>;

/// Why there is no answer. Each `reason` is a sentence that can be shown.
#[derive(Debug, thiserror::Error, uniffi::Error)]
#[uniffi::export(Display)]
pub enum TrothError {
    /// The caller's fault, such as bad SQL. Doing the same again would end the same way.
    #[error("{reason}")]
    Invalid { reason: String },
    /// A write of a transaction breaks the schema, as proven rows show. `code` and `constraint` are as in an outcome.
    #[error("{reason}")]
    Rejected { reason: String, code: String, constraint: Option<String> },
    /// No acceptable reply came in time. The phone may be offline. If the chain is proven to have stalled, this comes
    /// at once, with `stalled`.
    #[error("{reason}")]
    Timeout { reason: String, failures: Vec<Failure>, stalled: Option<Stall> },
    /// The network is overloaded. More servers have signed that than could be lying.
    #[error("{reason}")]
    Busy { reason: String, failures: Vec<Failure> },
    /// Each server lied, refused for good, or speaks another version.
    #[error("{reason}")]
    Refused { reason: String, failures: Vec<Failure> },
    /// The servers signed two histories. The evidence is in the home, and the phone accepts nothing more.
    #[error("{reason}")]
    Fork { reason: String },
    /// The network has restarted from `height`, as the history with this name. The phone follows once it is given a
    /// `network.json` that proves the restart.
    #[error("{reason}")]
    Restarted { reason: String, height: u64, history: String },
    /// It is proven that no member has the key: it was revoked, or never granted.
    #[error("{reason}")]
    UnknownKey { reason: String },
    /// It is proven that the key's member has used up its storage quota. The reason says when there will be room.
    #[error("{reason}")]
    OverQuota { reason: String },
    /// This device's fault: the home cannot be read or written.
    #[error("{reason}")]
    Storage { reason: String },
}

/// The newest state that a server has of a chain that has stalled.
#[derive(uniffi::Record)]
pub struct Stall {
    pub height: u64,
    pub age: Duration,
    pub columns: Vec<Column>,
    /// The verified answer as of that height, unless it would have taken more than one reply.
    pub rows: Option<Vec<Vec<Cell>>>,
}

impl fmt::Debug for Stall {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_struct("Stall").field("height", &self.height).field("age", &self.age).finish_non_exhaustive()
    }
}

impl From<troth_client::Stall> for Stall {
    fn from(stall: troth_client::Stall) -> Self {
        let columns = stall.answer.iter().flat_map(|answer| &answer.columns).map(Column::from).collect();
        Self {
            height: stall.height.0,
            age: stall.age,
            columns,
            rows: stall.answer.map(|answer| value::rows(answer.rows)),
        }
    }
}

pub fn invalid(reason: impl Display) -> TrothError {
    TrothError::Invalid { reason: reason.to_string() }
}

impl From<Error> for TrothError {
    fn from(error: Error) -> Self {
        let (reason, failures) = (error.to_string(), error.failures().iter().map(Failure::from).collect());
        match error {
            Error::Answer(_) if let Some(why) = error.violation() => Self::Rejected {
                reason,
                code: why.code().into(),
                constraint: why.constraint().map(ToString::to_string),
            },
            Error::Answer(_) => Self::Invalid { reason },
            Error::Timeout(_) | Error::Late(_) => Self::Timeout { reason, failures, stalled: None },
            Error::Stalled(stall) => Self::Timeout { reason, failures, stalled: Some((*stall).into()) },
            Error::Busy(_) => Self::Busy { reason, failures },
            Error::Refused(_) => Self::Refused { reason, failures },
            Error::Fork(_) => Self::Fork { reason },
            Error::Restarted(restart) => {
                Self::Restarted { reason, height: restart.from.0, history: restart.history.to_string() }
            }
            Error::UnknownKey { .. } => Self::UnknownKey { reason },
            Error::OverQuota { .. } => Self::OverQuota { reason },
            Error::Home(_) => Self::Storage { reason },
        }
    }
}

impl From<Unsent> for TrothError {
    fn from(unsent: Unsent) -> Self {
        match unsent {
            Unsent::Unanswered(error) => error.into(),
            Unsent::Invalid(_) | Unsent::TooLarge(_) => invalid(unsent),
        }
    }
}

impl From<Invalid> for TrothError {
    fn from(error: Invalid) -> Self {
        invalid(error)
    }
}
