//! What the phones saw in one part of a run. The tallies of several machines, or of several stages, add up.

use super::{reply_sizes::ReplySizes, spread::Spread};
use crate::workload::{Class, Ids, READING_BYTES_ALLOWED, result_bytes};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, ops::AddAssign, time::Duration};
use troth_client::{Fault, Selected, Sighting};
use troth_model::{Height, Timestamp};

/// Of the requests that were due in that part, unless it says otherwise. Waits are in milliseconds.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Tally {
    pub classes: BTreeMap<Class, ClassTally>,
    pub writes: Spread,
    /// How long the requests that failed took to do so.
    pub failing: Spread,
    pub header_age: Spread,
    pub lateness: Spread,
    pub rerouted: u64,
    /// Requests that were never sent, because too many were waiting.
    pub overflowed: u64,
    /// These three are of what happened in that part, whenever it was due.
    pub query_calls: Calls,
    pub write_calls: Calls,
    pub headers: BTreeMap<Height, Timestamp>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ClassTally {
    /// The waits with a time reading, and those without.
    pub waking: Spread,
    pub awake: Spread,
    pub share_of_wait_limit: Spread,
    /// A lineage has an allowance of its own, and is left out.
    pub sizes: ReplySizes,
}

/// HTTP requests. One query or write may take several.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Calls {
    pub by_server: BTreeMap<usize, u64>,
    pub spare: u64,
    /// How long each 429 took to come.
    pub busy: Spread,
    /// Those that never left this machine, for want of a file or a port.
    pub without_socket: u64,
    /// Those that waited on this machine for another call's socket.
    pub queued: u64,
}

impl ClassTally {
    /// `woke` is whether the phone was made to wake for this question.
    pub fn add(&mut self, class: Class, ids: Ids, woke: bool, answer: Option<(&Selected, Duration)>) {
        let with_reading = answer.map_or(woke, |(answer, _)| answer.warrant.with_reading);
        if with_reading { &mut self.waking } else { &mut self.awake }.add_wait(answer.map(|(_, wait)| wait));
        let Some((Selected { rows, warrant, .. }, wait)) = answer else {
            return self.share_of_wait_limit.add(f64::INFINITY);
        };
        let result = result_bytes(rows);
        let more = if with_reading { READING_BYTES_ALLOWED } else { 0 };
        self.share_of_wait_limit.add(wait.div_duration_f64(class.wait_allowed_at_p99(result, with_reading)));
        self.sizes.add(class, ids, warrant.wire_bytes - warrant.lineage_bytes, result, more);
    }
}

impl Calls {
    pub fn add(&mut self, sighting: Sighting) {
        match sighting {
            Sighting::Called { server, is_spare } => {
                *self.by_server.entry(server).or_default() += 1;
                self.spare += u64::from(is_spare);
            }
            Sighting::Queued => self.queued += 1,
            Sighting::Failed { fault: Fault::Refused { status: 429, .. }, after } => self.busy.add_wait(Some(after)),
            Sighting::Failed { fault: Fault::Unreachable(why), .. } => {
                let is_ours = ["open files", "assign requested address"].iter().any(|words| why.contains(words));
                self.without_socket += u64::from(is_ours);
            }
            Sighting::Failed { .. } => {}
        }
    }
}

impl AddAssign<&Self> for Tally {
    fn add_assign(&mut self, other: &Self) {
        other.classes.iter().for_each(|(&class, tally)| *self.classes.entry(class).or_default() += tally);
        self.writes += &other.writes;
        self.failing += &other.failing;
        self.header_age += &other.header_age;
        self.lateness += &other.lateness;
        self.rerouted += other.rerouted;
        self.overflowed += other.overflowed;
        self.query_calls += &other.query_calls;
        self.write_calls += &other.write_calls;
        self.headers.extend(&other.headers);
    }
}

impl AddAssign<&Self> for ClassTally {
    fn add_assign(&mut self, other: &Self) {
        self.waking += &other.waking;
        self.awake += &other.awake;
        self.share_of_wait_limit += &other.share_of_wait_limit;
        self.sizes += &other.sizes;
    }
}

impl AddAssign<&Self> for Calls {
    fn add_assign(&mut self, other: &Self) {
        other.by_server.iter().for_each(|(&server, calls)| *self.by_server.entry(server).or_default() += calls);
        self.spare += other.spare;
        self.busy += &other.busy;
        self.without_socket += other.without_socket;
        self.queued += other.queued;
    }
}
