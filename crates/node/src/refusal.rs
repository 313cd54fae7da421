//! The reasons for which a server turns a request down.

use std::time::Duration;
use troth_database::Inadmissible;
use troth_model::{Height, Malformed, MessageError, PROGRAM_VERSION, WIRE_VERSION};

/// Why a server did not do as it was asked. It proves nothing: another server may do it.
#[derive(Debug, thiserror::Error)]
pub enum Refusal {
    #[error(transparent)]
    Malformed(#[from] Malformed),
    #[error(
        "the request is in version {} of the protocol, but this server runs Troth {PROGRAM_VERSION} and speaks version \
         {WIRE_VERSION}; {} may need an update",
        .0, if *.0 < WIRE_VERSION { "the client" } else { "this server" }
    )]
    OtherVersion(u8),
    #[error("the request is over {0} bytes; split it")]
    TooLarge(usize),
    #[error("the signature is not the signer's, or was made for another network")]
    BadSignature,
    #[error(transparent)]
    Inadmissible(Inadmissible),
    #[error("the query cannot be answered: {0}")]
    Unanswerable(&'static str),
    #[error("this server has no room for this now; try again soon, or ask another")]
    Busy,
    /// It carries an encoded [`troth_model::BacklogProof`] if enough validators say the same, and otherwise no bytes.
    #[error("the network is overloaded with this member's writes; try again in a while")]
    Overloaded { proof: Vec<u8> },
    #[error(
        "this server's disk is nearly full, so it holds back the writes of member {member}; its operator must add room"
    )]
    HeldBack { member: i64 },
    #[error("the validators have not taken the transaction; try again soon, or ask another")]
    NotTaken,
    #[error("this server has not caught up since it started; ask another")]
    CatchingUp,
    #[error("this server is at height {0}, and the request is about a later one; ask another")]
    Behind(Height),
    #[error("this server is {} ms behind a quorum; ask another", .0.as_millis())]
    Lagging(Duration),
    #[error("this server could not get enough others to tell it the time; ask another")]
    NoReading,
    #[error("this server is stopping; ask another")]
    Stopping,
}

impl From<MessageError> for Refusal {
    fn from(error: MessageError) -> Self {
        match error {
            MessageError::Malformed(malformed) => Self::Malformed(malformed),
            MessageError::OtherVersion(version) => Self::OtherVersion(version.0),
        }
    }
}
