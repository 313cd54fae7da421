//! The kinds of liar, and their names on a command line.

use super::LiarError;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use std::{fmt, str::FromStr};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lie {
    /// Hides a row of an answer, or a receipt, behind its true seal, so that every hash still matches.
    OmitRow,
    /// Changes one bit of a row of an answer, or of how a receipt ends.
    AlterRow,
    /// Answers a query once, and ever after repeats that reply: a true proof under an old header.
    ReplayStale,
    /// Gives the true proof for a neighbouring query: fund 8 when asked about fund 7.
    AnswerAnother,
    /// Drops a transaction, and makes up a receipt that says it committed.
    FakeOutcome,
    /// Drops a transaction, and truthfully proves that no block includes it yet.
    SwallowWrites,
    /// Says that it is busy.
    Refuse,
    /// Takes any request, on any path, and never replies, as a machine that has lost power seems to.
    Silent,
    /// Sends the true reply, ten bytes a second.
    Trickle,
    /// Sends zeros for ever, as fast as they are read.
    Endless,
    /// Sends the true reply 200 ms late: enough to miss every target, and too little to look dead.
    Slow,
}

/// Written `3=silent`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Role {
    pub server: usize,
    pub lie: Lie,
}

impl Lie {
    pub const ALL: [Self; 11] = [
        Self::OmitRow,
        Self::AlterRow,
        Self::ReplayStale,
        Self::AnswerAnother,
        Self::FakeOutcome,
        Self::SwallowWrites,
        Self::Refuse,
        Self::Silent,
        Self::Trickle,
        Self::Endless,
        Self::Slow,
    ];

    pub fn name(self) -> &'static str {
        match self {
            Self::OmitRow => "omitting",
            Self::AlterRow => "altering",
            Self::ReplayStale => "stale",
            Self::AnswerAnother => "another",
            Self::FakeOutcome => "faking",
            Self::SwallowWrites => "swallowing",
            Self::Refuse => "refusing",
            Self::Silent => "silent",
            Self::Trickle => "trickling",
            Self::Endless => "endless",
            Self::Slow => "slow",
        }
    }
}

impl Role {
    /// Whether a network of `servers` servers has all that `roles` name.
    pub fn check(roles: &[Self], servers: usize) -> Result<(), LiarError> {
        match roles.iter().find(|role| role.server >= servers) {
            Some(role) => Err(LiarError::NoSuchServer { server: role.server, last: servers.saturating_sub(1) }),
            None => Ok(()),
        }
    }
}

impl FromStr for Role {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let role = text.split_once('=').and_then(|(server, name)| {
            Some(Self { server: server.parse().ok()?, lie: Lie::ALL.into_iter().find(|lie| lie.name() == name)? })
        });
        let names = Lie::ALL.map(Lie::name).join(", ");
        role.ok_or_else(|| format!("write a server's number and a kind of liar, as in 3=silent. The kinds are {names}"))
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}={}", self.server, self.lie.name())
    }
}

impl<'de> Deserialize<'de> for Role {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(de::Error::custom)
    }
}

impl Serialize for Role {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}
