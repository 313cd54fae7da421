//! What went wrong, and whose fault it is.

use crate::warrant::Failure;
use std::fmt::Display;
use troth_client::{Error, Invalid, Unsent};

pub type Result<T, E = TrothError> = std::result::Result<T, E>;

/// Why there is no answer. Each `reason` is a sentence that can be shown.
#[derive(Debug, thiserror::Error, uniffi::Error)]
#[uniffi::export(Display)]
pub enum TrothError {
    /// The caller's fault, such as bad SQL. Doing the same again would end the same way.
    #[error("{reason}")]
    Invalid { reason: String },
    /// No acceptable reply came in time. The phone may be offline.
    #[error("{reason}")]
    Timeout { reason: String, failures: Vec<Failure> },
    /// The network is overloaded. More servers have signed that than could be lying.
    #[error("{reason}")]
    Busy { reason: String, failures: Vec<Failure> },
    /// Each server lied, refused for good, or speaks another version.
    #[error("{reason}")]
    Refused { reason: String, failures: Vec<Failure> },
    /// The servers signed two histories. The evidence is in the home, and the phone accepts nothing more.
    #[error("{reason}")]
    Fork { reason: String },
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

pub fn invalid(reason: impl Display) -> TrothError {
    TrothError::Invalid { reason: reason.to_string() }
}

impl From<Error> for TrothError {
    fn from(error: Error) -> Self {
        let (reason, failures) = (error.to_string(), error.failures().iter().map(Failure::from).collect());
        match error {
            Error::Answer(_) => Self::Invalid { reason },
            Error::Timeout(_) => Self::Timeout { reason, failures },
            Error::Busy(_) => Self::Busy { reason, failures },
            Error::Refused(_) => Self::Refused { reason, failures },
            Error::Fork(_) => Self::Fork { reason },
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
