//! Holds a record to the five promises.

mod freshness;
mod headers;
mod plain;
mod progress;
mod replay;
#[cfg(test)]
mod tests;

pub use progress::{Stall, Waits};

use super::{ChaosError, record::Event};
use serde::Serialize;
use std::{collections::BTreeMap, fmt};

/// One bug tends to break a promise thousands of times.
const EXAMPLES_MAX: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    Saved,
    OneHeader,
    RightAnswers,
    NoConflicts,
    Finishing,
}

#[derive(Debug, Default, Serialize)]
pub struct Verdict {
    /// How often each promise was broken. Those that were kept are not here.
    pub broken: BTreeMap<Promise, usize>,
    /// The first few times that each was.
    pub examples: Vec<(Promise, String)>,
    /// What the record held. A verdict on little is worth little.
    pub counts: BTreeMap<&'static str, usize>,
    pub stalls: Vec<Stall>,
}

/// `events` must hold every record that ever wrote to this network.
pub fn check(events: &[Event]) -> Result<Verdict, ChaosError> {
    let mut verdict = Verdict::default();
    headers::check(events, &mut verdict)?;
    freshness::check(events, &mut verdict);
    replay::check(events, &mut verdict)?;
    progress::check(events, &mut verdict);
    Ok(verdict)
}

impl Verdict {
    fn breach(&mut self, promise: Promise, how: String) {
        let times = self.broken.entry(promise).or_default();
        *times += 1;
        if *times <= EXAMPLES_MAX {
            self.examples.push((promise, how));
        }
    }

    fn count(&mut self, what: &'static str, n: usize) {
        *self.counts.entry(what).or_default() += n;
    }
}

impl Promise {
    pub const ALL: [Self; 5] = [Self::Saved, Self::OneHeader, Self::RightAnswers, Self::NoConflicts, Self::Finishing];
}

impl fmt::Display for Promise {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match self {
            Self::Saved => "a confirmed write was signed by a quorum, and survives",
            Self::OneHeader => "there is one header at each height",
            Self::RightAnswers => "an answer is whole, true, and no older than its client had seen",
            Self::NoConflicts => "a transaction aborts exactly when a write conflicts with its reads",
            Self::Finishing => "requests finish while at most f servers are faulty",
        })
    }
}
