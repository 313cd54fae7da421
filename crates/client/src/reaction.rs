//! The table that leads from a failed call to what the request does next.
//!
//! Up to f servers may fail in any way, so that many failures say nothing about the others, and the request goes straight
//! on. Once more than f have failed in a way that all servers can share, an honest one has, and haste would only add load.

use crate::Fault;

/// What a failed call suggests.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Cause {
    /// The server did as it was asked, and the call must merely be repeated.
    Nobody,
    /// This server is lagging, lying or wrongly set up. An overload causes none of that.
    Server,
    /// The server refused at once, because it is dead or has no room. That costs it little, but a crowd's attempts add up.
    Load,
    /// The server has no recent header. Finding that out cost it a handshake.
    Chain,
    /// Nothing came back. The fault may lie in the server or in either link.
    Silence,
}

/// When the next call is made.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Reaction {
    CallNow,
    /// At once if the budget has a hedge left, and otherwise when the schedule says.
    Hedge,
    KeepSchedule,
}

/// What else is known when a call fails.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Situation {
    /// Whether more than f servers have lately failed for the same cause.
    pub is_widespread: bool,
    pub was_hedge: bool,
    /// Whether the request is too rare, too urgent or too short of time for waiting to be of any use.
    pub is_hurried: bool,
    /// Whether the call had the link to itself.
    pub was_alone: bool,
}

impl Cause {
    pub fn of(fault: &Fault) -> Self {
        match fault {
            _ if fault.is_blameless() => Self::Nobody,
            Fault::Refused { status: 429, .. } | Fault::Dropped | Fault::NotConnected(_) => Self::Load,
            Fault::Refused { status: 503, .. } | Fault::TooOld { .. } => Self::Chain,
            Fault::Silent => Self::Silence,
            _ => Self::Server,
        }
    }

    pub(crate) fn reaction(self, situation: Situation) -> Reaction {
        let Situation { is_widespread, was_hedge, is_hurried, was_alone } = situation;
        match self {
            Self::Load | Self::Chain if is_widespread && !is_hurried => Reaction::KeepSchedule,
            Self::Load if was_hedge => Reaction::Hedge,
            Self::Silence if !was_alone && !is_hurried => Reaction::Hedge,
            Self::Nobody | Self::Server | Self::Load | Self::Chain | Self::Silence => Reaction::CallNow,
        }
    }
}
