//! What the phones saw in one part of a run. The tallies of several machines, or of several stages, add up.

use super::{
    histogram::Distribution,
    record::{Answered, Asker},
    reply_sizes::ReplySizes,
};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, ops::AddAssign, time::Duration};
use troth_client::{Fault, Sighting};
use troth_model::{Height, Timestamp};
use troth_testkit::workload::{Class, Ids, READING_BYTES_ALLOWED, result_bytes};

/// What the targets allow a phone that must first connect with TLS, beyond the wait on an open connection.
const CONNECTING_ALLOWED: Duration = Duration::from_millis(150);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Work {
    Queries,
    Writes,
}

/// Of the requests that were due in that part, unless it says otherwise. Waits are in milliseconds.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Tally {
    pub classes: BTreeMap<Class, ClassTally>,
    pub writes: Distribution,
    /// How long the requests that failed took to do so.
    pub failing: Distribution,
    /// By the server that gave the answer.
    pub header_age: BTreeMap<usize, Distribution>,
    pub lateness: Distribution,
    pub rerouted: u64,
    /// The answers whose proofs a lean load did not check.
    #[serde(default)]
    pub unchecked_proofs: u64,
    #[serde(default)]
    pub unproven_ages: u64,
    /// Of the accepted replies.
    #[serde(default)]
    pub reply_bytes: u64,
    pub visits: u64,
    #[serde(default)]
    pub browsers: u64,
    pub thinking: Distribution,
    /// Visitors that had to leave early, because this machine was short of sockets.
    pub visits_cut_short: u64,
    /// These three are of what happened in that part, whenever it was due.
    pub query_calls: Calls,
    pub write_calls: Calls,
    pub headers: BTreeMap<Height, Timestamp>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ClassTally {
    /// The waits with a time reading, and those without.
    pub waking: Distribution,
    pub awake: Distribution,
    /// The same waits, by whether the client had an open connection.
    pub open: Distribution,
    pub connecting: Distribution,
    pub share_of_wait_limit: Distribution,
    /// A lineage has an allowance of its own, and is left out.
    pub sizes: ReplySizes,
}

/// HTTP requests. One query or write may take several.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Calls {
    pub by_server: BTreeMap<usize, u64>,
    pub spare: u64,
    /// How long each 429 took to come.
    pub busy: Distribution,
    pub connections: u64,
    #[serde(default)]
    pub bytes_sent: u64,
    #[serde(default)]
    pub bytes_received: u64,
    /// Those that failed, by kind. A lie is found only later, and is not among them.
    pub failed_calls: BTreeMap<String, u64>,
    /// The queries or writes that failed in the end, by kind, and by when they were due.
    pub failed_requests: BTreeMap<String, u64>,
}

impl Tally {
    pub fn calls(&mut self, work: Work) -> &mut Calls {
        if work == Work::Queries { &mut self.query_calls } else { &mut self.write_calls }
    }
}

impl ClassTally {
    pub fn add(&mut self, class: Class, ids: Ids, asker: Asker, answer: Option<(&Answered, Duration)>) {
        let wait = answer.map(|(_, wait)| wait);
        let with_reading = answer.map_or(asker.woke, |(answer, _)| answer.warrant.with_reading);
        if with_reading { &mut self.waking } else { &mut self.awake }.add_wait(wait);
        if asker.must_connect { &mut self.connecting } else { &mut self.open }.add_wait(wait);
        let Some((Answered { rows, warrant }, wait)) = answer else {
            return self.share_of_wait_limit.add(f64::INFINITY);
        };
        // Both limits depend on the size of the result, so only the answers that were read count towards them.
        let Some(rows) = rows else { return };
        let result = result_bytes(rows);
        let more = if with_reading { READING_BYTES_ALLOWED } else { 0 };
        let allowed = match asker.must_connect {
            true => class.wait_allowed_at_p99(result, false) + CONNECTING_ALLOWED,
            false => class.wait_allowed_at_p99(result, with_reading),
        };
        self.share_of_wait_limit.add(wait.div_duration_f64(allowed));
        self.sizes.add(class, ids, warrant.wire_bytes - warrant.lineage_bytes, result, more);
    }
}

impl Calls {
    /// These two kinds of call never left the load machine.
    pub const NO_FILE: &str = "no free socket";
    pub const NO_PORT: &str = "no free port";

    pub fn add(&mut self, sighting: Sighting) {
        match sighting {
            Sighting::Called { server, is_spare } => {
                *self.by_server.entry(server).or_default() += 1;
                self.spare += u64::from(is_spare);
            }
            Sighting::Connected => self.connections += 1,
            Sighting::Failed { fault, after } => {
                if let Fault::Refused { status: 429, .. } = fault {
                    self.busy.add_wait(Some(after));
                }
                *self.failed_calls.entry(Self::kind_of(fault)).or_default() += 1;
            }
            Sighting::SocketOpened | Sighting::SocketClosed | Sighting::Sent(_) | Sighting::Received(_) => {}
        }
    }

    /// No kind holds a server's own words, so there are only a few.
    fn kind_of(fault: &Fault) -> String {
        let kind = match fault {
            Fault::Refused { status, .. } => return format!("status {status}"),
            Fault::Unreachable(why) if why.contains("open files") => Self::NO_FILE,
            Fault::Unreachable(why) if why.contains("assign requested address") => Self::NO_PORT,
            Fault::NotConnected(_) => "connection refused",
            Fault::Unreachable(_) => "connection failed",
            Fault::Dropped => "connection closed",
            Fault::Silent => "no reply",
            _ => "other",
        };
        kind.into()
    }
}

fn add_counts<K: Clone + Ord>(sum: &mut BTreeMap<K, u64>, more: &BTreeMap<K, u64>) {
    more.iter().for_each(|(key, count)| *sum.entry(key.clone()).or_default() += count);
}

impl AddAssign<&Self> for Tally {
    fn add_assign(&mut self, other: &Self) {
        other.classes.iter().for_each(|(&class, tally)| *self.classes.entry(class).or_default() += tally);
        self.writes += &other.writes;
        self.failing += &other.failing;
        other.header_age.iter().for_each(|(&server, ages)| *self.header_age.entry(server).or_default() += ages);
        self.lateness += &other.lateness;
        self.rerouted += other.rerouted;
        self.unchecked_proofs += other.unchecked_proofs;
        self.unproven_ages += other.unproven_ages;
        self.reply_bytes += other.reply_bytes;
        self.visits += other.visits;
        self.browsers += other.browsers;
        self.thinking += &other.thinking;
        self.visits_cut_short += other.visits_cut_short;
        self.query_calls += &other.query_calls;
        self.write_calls += &other.write_calls;
        self.headers.extend(&other.headers);
    }
}

impl AddAssign<&Self> for ClassTally {
    fn add_assign(&mut self, other: &Self) {
        self.waking += &other.waking;
        self.awake += &other.awake;
        self.open += &other.open;
        self.connecting += &other.connecting;
        self.share_of_wait_limit += &other.share_of_wait_limit;
        self.sizes += &other.sizes;
    }
}

impl AddAssign<&Self> for Calls {
    fn add_assign(&mut self, other: &Self) {
        add_counts(&mut self.by_server, &other.by_server);
        self.spare += other.spare;
        self.busy += &other.busy;
        self.connections += other.connections;
        self.bytes_sent += other.bytes_sent;
        self.bytes_received += other.bytes_received;
        add_counts(&mut self.failed_calls, &other.failed_calls);
        add_counts(&mut self.failed_requests, &other.failed_requests);
    }
}
