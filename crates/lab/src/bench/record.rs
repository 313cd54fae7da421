//! What the phones saw during a run, by stage and by second.

use super::{
    Schedule,
    histogram::RoughDistribution,
    pacer::OVERFLOW,
    plain::{History, Sample},
    tally::{Tally, Work},
};
use crate::openhand::OpenhandError;
use serde::{Deserialize, Serialize};
use std::time::Duration;
use troth_client::{Error, Outcome, Sighting, Unsent, Warrant};
use troth_model::{Datum, Ending};
use troth_testkit::workload::{Class, Ids};

/// When a request was due, sent and finished, as times since the run began.
#[derive(Clone, Copy)]
pub struct Timing {
    pub due: Duration,
    pub sent: Duration,
    pub finished: Duration,
}

/// The state of a donor's client when its query was due.
#[derive(Clone, Copy, Default)]
pub struct Asker {
    /// It had no time reading.
    pub woke: bool,
    /// It was a visitor with no open connection: a new one, or one whose server had closed it or died.
    pub must_connect: bool,
    /// How long ago this visitor's last query ended.
    pub thought_for: Option<Duration>,
}

/// A query's accepted reply or replies.
pub struct Answered {
    pub warrant: Warrant,
    /// A lean load reads no rows from the proofs that it does not check.
    pub rows: Option<Vec<Vec<Datum>>>,
}

/// Why a request got no answer or no receipt.
pub struct Failure {
    kind: &'static str,
    detail: String,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Record {
    /// The warm-up, and then each stage.
    pub parts: Vec<Tally>,
    pub seconds: Vec<Second>,
    pub samples: Vec<Sample>,
    pub history: History,
    /// How many writes were proven to have changed nothing. One that expired has no receipt, but if it got one all the same,
    /// that must not pass for somebody else's write.
    #[serde(default)]
    pub refused_writes: u64,
    /// How many receipts a remote network held when the load had ended, if it said.
    #[serde(default)]
    pub receipts_at_end: Option<u64>,
    pub first_failure: Option<String>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Second {
    part: usize,
    /// The waits, in milliseconds, of the requests that were due in it. The class `whole` is left out.
    pub open: RoughDistribution,
    pub connecting: RoughDistribution,
    pub writes: RoughDistribution,
    pub header_age: RoughDistribution,
    /// How many requests ended in it, whenever they were due. An answer that comes after the load has stopped adds
    /// nothing, or an overloaded cluster would seem to have kept up.
    pub answered: u64,
    pub written: u64,
    pub failed: u64,
    /// How many HTTP requests were begun in it, how many of those were hedges, and how many connections were made.
    pub query_calls: u64,
    pub write_calls: u64,
    pub hedges: u64,
    pub connections: u64,
    /// The longest that a request which was due in it waited to be begun.
    pub late_ms: u64,
    /// For each server, how many of the accepted answers it gave, and the greatest age of their headers in milliseconds.
    pub by_server: Vec<(u64, u64)>,
}

impl Failure {
    /// These two are the load machine's fault.
    pub const OVERFLOW: &str = "not sent: too many waiting";
    pub const NO_SOCKET: &str = "not sent: no socket";

    const OVERLOAD: &str = "network overloaded";

    pub fn is_overload(&self) -> bool {
        self.kind == Self::OVERLOAD
    }

    pub fn overflow() -> Self {
        Self { kind: Self::OVERFLOW, detail: OVERFLOW.into() }
    }

    pub fn no_socket() -> Self {
        Self { kind: Self::NO_SOCKET, detail: "the load machine had no socket to spare".into() }
    }
}

impl From<OpenhandError> for Failure {
    fn from(error: OpenhandError) -> Self {
        let kind = match &error {
            OpenhandError::Unanswered(error) | OpenhandError::Unsent(Unsent::Unanswered(error)) => kind_of(error),
            _ => "other",
        };
        Self { kind, detail: error.to_string() }
    }
}

fn kind_of(error: &Error) -> &'static str {
    match error {
        Error::Timeout(_) => "timed out",
        Error::Stalled(_) => "chain stalled",
        Error::Busy(_) => Failure::OVERLOAD,
        Error::Refused(_) => "refused by every server",
        _ => "other",
    }
}

impl Second {
    pub fn queries(&self) -> RoughDistribution {
        RoughDistribution::sum([&self.open, &self.connecting])
    }

    fn add_answers(&mut self, server: usize, answers: u64, age_ms: u64) {
        self.by_server.resize(self.by_server.len().max(server + 1), (0, 0));
        let (count, oldest_ms) = self.by_server[server];
        self.by_server[server] = (count + answers, oldest_ms.max(age_ms));
    }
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

    pub fn question(
        &mut self,
        timing: Timing,
        class: Class,
        ids: Ids,
        asker: Asker,
        answer: &Result<Answered, Failure>,
    ) {
        let wait = self.note(timing, Work::Queries, answer.as_ref().map(|answer| &answer.warrant));
        self.at(timing.finished).into_iter().for_each(|(second, _)| second.answered += u64::from(answer.is_ok()));
        let Some((second, tally)) = self.at(timing.due) else { return };
        tally.classes.entry(class).or_default().add(class, ids, asker, answer.as_ref().ok().zip(wait));
        if asker.thought_for.is_some() {
            tally.thinking.add_wait(asker.thought_for);
        }
        tally.visits += u64::from(asker.woke && asker.must_connect);
        if class != Class::Whole {
            if asker.must_connect { &mut second.connecting } else { &mut second.open }.add_wait(wait);
        }
        if let Ok(Answered { warrant, rows }) = answer {
            tally.unchecked_proofs += u64::from(rows.is_none());
            tally.unproven_ages += u64::from(!warrant.age_proven);
            tally.reply_bytes += warrant.wire_bytes;
            tally.rerouted += u64::from(!warrant.failures.is_empty());
            tally.header_age.entry(warrant.server).or_default().add_wait(Some(warrant.age));
            second.add_answers(warrant.server, 1, warrant.age.as_millis() as u64);
            second.header_age.add_wait(Some(warrant.age));
        }
    }

    /// `outcome` is an error if the write was never sent.
    pub fn write(&mut self, timing: Timing, n: u64, outcome: Result<Outcome, Failure>) {
        let confirmed = outcome.and_then(|outcome| match outcome {
            Outcome::Included { receipt, warrant } => match receipt.ending {
                Ending::Committed => {
                    self.history.committed.push((receipt.version, n));
                    Ok(warrant)
                }
                Ending::Aborted(reason) | Ending::Rejected(reason) => {
                    self.refused_writes += 1;
                    Err(Failure { kind: "aborted or rejected", detail: format!("a write was refused: {reason}") })
                }
            },
            Outcome::Expired(_) => {
                self.refused_writes += 1;
                Err(Failure { kind: "expired", detail: "a write expired".into() })
            }
            Outcome::Unknown(error) => {
                self.history.unknown.push(n);
                Err(Failure { kind: kind_of(&error), detail: format!("a write got no receipt: {error}") })
            }
        });
        let wait = self.note(timing, Work::Writes, confirmed.as_ref());
        self.at(timing.finished).into_iter().for_each(|(second, _)| second.written += u64::from(confirmed.is_ok()));
        let Some((second, tally)) = self.at(timing.due) else { return };
        tally.writes.add_wait(wait);
        second.writes.add_wait(wait);
    }

    /// At least so many of the network's transactions are not this run's. It goes by receipts, and not by rows, so that a
    /// write that was applied twice still makes answers wrong.
    pub fn foreign_writes(&self) -> u64 {
        let own = (self.history.committed.len() + self.history.unknown.len()) as u64 + self.refused_writes;
        self.receipts_at_end.unwrap_or(0).saturating_sub(own)
    }

    pub fn saw(&mut self, now: Duration, work: Work, sighting: Sighting) {
        self.part_at(now).calls(work).add(sighting);
        let Some((second, _)) = self.at(now) else { return };
        match sighting {
            Sighting::Called { is_spare, .. } => {
                *if work == Work::Queries { &mut second.query_calls } else { &mut second.write_calls } += 1;
                second.hedges += u64::from(is_spare);
            }
            Sighting::Connected => second.connections += 1,
            _ => {}
        }
    }

    /// What queries and writes have in common. Returns the wait, which runs from when the request was due.
    fn note(
        &mut self,
        Timing { due, sent, finished }: Timing,
        work: Work,
        ending: Result<&Warrant, &Failure>,
    ) -> Option<Duration> {
        if let Some((second, tally)) = self.at(finished) {
            second.failed += u64::from(ending.is_err());
            tally
                .headers
                .extend(ending.map(|warrant| warrant.header.header()).map(|header| (header.height, header.time)));
        }
        let (second, tally) = self.at(due)?;
        let late = sent.saturating_sub(due);
        tally.lateness.add_wait(Some(late));
        second.late_ms = second.late_ms.max(late.as_millis() as u64);
        let Err(Failure { kind, detail }) = ending else { return Some(finished - due) };
        *tally.calls(work).failed_requests.entry(kind.to_string()).or_default() += 1;
        if ![Failure::OVERFLOW, Failure::NO_SOCKET].contains(kind) {
            tally.failing.add_wait(Some(finished - due));
        }
        self.first_failure.get_or_insert_with(|| detail.clone());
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
            ours.open += &theirs.open;
            ours.connecting += &theirs.connecting;
            ours.writes += &theirs.writes;
            ours.header_age += &theirs.header_age;
            ours.answered += theirs.answered;
            ours.written += theirs.written;
            ours.failed += theirs.failed;
            ours.query_calls += theirs.query_calls;
            ours.write_calls += theirs.write_calls;
            ours.hedges += theirs.hedges;
            ours.connections += theirs.connections;
            ours.late_ms = ours.late_ms.max(theirs.late_ms);
            for (server, &(answers, age_ms)) in theirs.by_server.iter().enumerate() {
                ours.add_answers(server, answers, age_ms);
            }
        }
        self.samples.extend(other.samples);
        self.history.committed.extend(other.history.committed);
        self.history.unknown.extend(other.history.unknown);
        self.refused_writes += other.refused_writes;
        self.receipts_at_end = self.receipts_at_end.max(other.receipts_at_end);
        self.first_failure = self.first_failure.take().or(other.first_failure);
    }
}
