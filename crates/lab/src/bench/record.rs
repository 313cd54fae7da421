//! What the phones saw during a run, by stage and by second.

use super::{
    Schedule,
    pacer::OVERFLOW,
    plain::{History, Sample},
    spread::RoughSpread,
    tally::Tally,
};
use crate::workload::{Class, Ids};
use serde::{Deserialize, Serialize};
use std::time::Duration;
use troth_client::{Outcome, Selected, Warrant};
use troth_model::Ending;

/// When a request was due, sent and finished, as times since the run began.
#[derive(Clone, Copy)]
pub struct Timing {
    pub due: Duration,
    pub sent: Duration,
    pub finished: Duration,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Record {
    /// The warm-up, and then each stage.
    pub parts: Vec<Tally>,
    pub seconds: Vec<Second>,
    pub samples: Vec<Sample>,
    pub history: History,
    pub first_failure: Option<String>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Second {
    part: usize,
    /// The waits, in milliseconds, of the requests that were due in it. The class `whole` is left out.
    pub queries: RoughSpread,
    pub writes: RoughSpread,
    pub header_age: RoughSpread,
    /// How many requests ended in it, whenever they were due. An answer that comes after the load has stopped adds
    /// nothing, or an overloaded cluster would seem to have kept up.
    pub answered: u64,
    pub written: u64,
    pub failed: u64,
}

impl Record {
    pub fn new(schedule: &Schedule) -> Self {
        let seconds = schedule.parts().enumerate().flat_map(|(part, seconds)| seconds.map(move |_| part));
        Self {
            parts: schedule.parts().map(|_| Tally::default()).collect(),
            seconds: seconds.map(|part| Second { part, ..Second::default() }).collect(),
            ..Self::default()
        }
    }

    pub fn question(&mut self, timing: Timing, class: Class, ids: Ids, woke: bool, answer: &Result<Selected, String>) {
        let wait = self.note(timing, answer.as_ref().map(|answer| &answer.warrant));
        self.at(timing.finished).into_iter().for_each(|(second, _)| second.answered += u64::from(answer.is_ok()));
        let Some((second, tally)) = self.at(timing.due) else { return };
        tally.classes.entry(class).or_default().add(class, ids, woke, answer.as_ref().ok().zip(wait));
        if class != Class::Whole {
            second.queries.add_wait(wait);
        }
        if let Ok(Selected { warrant, .. }) = answer {
            tally.rerouted += u64::from(!warrant.failures.is_empty());
            tally.header_age.add_wait(Some(warrant.age));
            second.header_age.add_wait(Some(warrant.age));
        }
    }

    /// `outcome` is an error if the write was never sent.
    pub fn write(&mut self, timing: Timing, n: u64, outcome: Result<Outcome, String>) {
        let confirmed = outcome.and_then(|outcome| match outcome {
            Outcome::Included { receipt, warrant } => match receipt.ending {
                Ending::Committed => {
                    self.history.committed.push((receipt.version, n));
                    Ok(warrant)
                }
                Ending::Aborted(reason) | Ending::Rejected(reason) => Err(format!("a write was refused: {reason}")),
            },
            Outcome::Expired(_) => Err("a write expired".into()),
            Outcome::Unknown(error) => {
                self.history.unknown.push(n);
                Err(format!("a write got no receipt: {error}"))
            }
        });
        let wait = self.note(timing, confirmed.as_ref());
        self.at(timing.finished).into_iter().for_each(|(second, _)| second.written += u64::from(confirmed.is_ok()));
        let Some((second, tally)) = self.at(timing.due) else { return };
        tally.writes.add_wait(wait);
        second.writes.add_wait(wait);
    }

    /// What queries and writes have in common. Returns the wait, which runs from when the request was due.
    fn note(&mut self, Timing { due, sent, finished }: Timing, ending: Result<&Warrant, &String>) -> Option<Duration> {
        if let Some((second, tally)) = self.at(finished) {
            second.failed += u64::from(ending.is_err());
            tally
                .headers
                .extend(ending.map(|warrant| warrant.header.header()).map(|header| (header.height, header.time)));
        }
        let (_, tally) = self.at(due)?;
        tally.lateness.add_wait(Some(sent.saturating_sub(due)));
        let Err(why) = ending else { return Some(finished - due) };
        match why.as_str() {
            OVERFLOW => tally.overflowed += 1,
            _ => tally.failing.add_wait(Some(finished - due)),
        }
        self.first_failure.get_or_insert_with(|| why.clone());
        None
    }

    /// `None` once the load has stopped.
    fn at(&mut self, time: Duration) -> Option<(&mut Second, &mut Tally)> {
        let second = self.seconds.get_mut(time.as_secs() as usize)?;
        let tally = &mut self.parts[second.part];
        Some((second, tally))
    }

    /// The last part goes on until every request has ended.
    pub fn part_at(&mut self, time: Duration) -> &mut Tally {
        let part = self.seconds.get(time.as_secs() as usize).map_or(self.parts.len() - 1, |second| second.part);
        &mut self.parts[part]
    }

    /// Adds another machine's record of the same run.
    pub fn merge(&mut self, other: Self) {
        self.parts.iter_mut().zip(&other.parts).for_each(|(ours, theirs)| *ours += theirs);
        for (ours, theirs) in self.seconds.iter_mut().zip(&other.seconds) {
            ours.queries += &theirs.queries;
            ours.writes += &theirs.writes;
            ours.header_age += &theirs.header_age;
            ours.answered += theirs.answered;
            ours.written += theirs.written;
            ours.failed += theirs.failed;
        }
        self.samples.extend(other.samples);
        self.history.committed.extend(other.history.committed);
        self.history.unknown.extend(other.history.unknown);
        self.first_failure = self.first_failure.take().or(other.first_failure);
    }
}
