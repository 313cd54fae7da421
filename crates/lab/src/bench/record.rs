//! What the phones saw during a run.

use super::{
    plain::{History, Sample},
    spread::Spread,
};
use crate::workload::{Class, Question, result_bytes};
use std::{collections::BTreeMap, ops::Range, time::Duration};
use troth_client::{Outcome, Selected};
use troth_model::Ending;

/// How many more bytes a reply may take if it brings a time reading.
const READING_BYTES_ALLOWED: u64 = 1_000;

/// When a request was due, sent and finished, as times since the run began.
#[derive(Clone, Copy)]
pub struct Timing {
    pub due: Duration,
    pub sent: Duration,
    pub finished: Duration,
}

#[derive(Default)]
pub struct Record {
    /// From the end of the warm-up to the end of the load.
    pub window: Range<Duration>,
    /// Of the requests that were due before the window.
    pub warm_up: Waits,
    /// This and what follows are of the requests that were due within it.
    pub waits: Waits,
    pub classes: BTreeMap<Class, ClassRecord>,
    /// The waits of the answers that brought a time reading, and of those that did not.
    pub waking_ms: Spread,
    pub awake_ms: Spread,
    pub rerouted: u64,
    pub header_age_ms: Spread,
    pub lateness_ms: Spread,
    /// How many requests succeeded within the window, whenever they were due. An answer that comes after the load has
    /// stopped adds nothing, or an overloaded cluster would seem to have kept up.
    pub answered: u64,
    pub written: u64,
    /// Of the whole run.
    pub samples: Vec<Sample>,
    pub history: History,
    pub first_failure: Option<String>,
}

/// In milliseconds.
#[derive(Default)]
pub struct Waits {
    pub queries: Spread,
    pub writes: Spread,
}

#[derive(Default)]
pub struct ClassRecord {
    pub wait_ms: Spread,
    pub bytes: Spread,
    /// Each reply's bytes, as a share of what the class allows at p50 and at p99 for a result of its size.
    /// A lineage has an allowance of its own, and is left out.
    pub share_of_p50_limit: Spread,
    pub share_of_p99_limit: Spread,
}

impl Record {
    pub fn question(&mut self, timing: Timing, question: &Question, answer: &Result<Selected, String>) {
        let wait = self.note(timing, answer.as_ref().err());
        self.answered += u64::from(answer.is_ok() && self.window.contains(&timing.finished));
        if timing.due < self.window.start {
            return self.warm_up.queries.add_wait(wait);
        }
        let class = question.class();
        let record = self.classes.entry(class).or_default();
        self.waits.queries.add_wait(wait);
        record.wait_ms.add_wait(wait);
        if let Ok(Selected { rows, warrant, .. }) = answer {
            let (bytes, result) = ((warrant.wire_bytes - warrant.lineage_bytes) as f64, result_bytes(rows));
            let (waits, more) = match warrant.with_reading {
                true => (&mut self.waking_ms, READING_BYTES_ALLOWED),
                false => (&mut self.awake_ms, 0),
            };
            waits.add_wait(wait);
            record.bytes.add(warrant.wire_bytes as f64);
            record.share_of_p50_limit.add(bytes / (class.bytes_allowed_at_p50(result) + more) as f64);
            record.share_of_p99_limit.add(bytes / (class.bytes_allowed_at_p99(result) + more) as f64);
            self.rerouted += u64::from(!warrant.failures.is_empty());
            self.header_age_ms.add_wait(Some(warrant.age));
        }
    }

    /// `outcome` is an error if the write was never sent.
    pub fn write(&mut self, timing: Timing, n: u64, outcome: Result<Outcome, String>) {
        let failure = match outcome {
            Ok(Outcome::Included { receipt, .. }) => match receipt.ending {
                Ending::Committed => {
                    self.history.committed.push((receipt.version, n));
                    None
                }
                Ending::Aborted(reason) | Ending::Rejected(reason) => Some(format!("a write was refused: {reason}")),
            },
            Ok(Outcome::Expired(_)) => Some("a write expired".into()),
            Ok(Outcome::Unknown(error)) => {
                self.history.unknown.push(n);
                Some(format!("a write got no receipt: {error}"))
            }
            Err(why) => Some(why),
        };
        let wait = self.note(timing, failure.as_ref());
        self.written += u64::from(failure.is_none() && self.window.contains(&timing.finished));
        let waits = if timing.due < self.window.start { &mut self.warm_up } else { &mut self.waits };
        waits.writes.add_wait(wait);
    }

    /// Returns the wait, which runs from when the request was due.
    fn note(&mut self, timing: Timing, failure: Option<&String>) -> Option<Duration> {
        if timing.due >= self.window.start {
            self.lateness_ms.add_wait(Some(timing.sent - timing.due));
        }
        if self.first_failure.is_none() {
            self.first_failure = failure.cloned();
        }
        failure.is_none().then(|| timing.finished - timing.due)
    }
}

impl Waits {
    pub fn failures(&self) -> u64 {
        self.queries.failures() + self.writes.failures()
    }
}
