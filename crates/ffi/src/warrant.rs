//! Why to believe an answer, and who failed on the way to it.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

#[derive(uniffi::Record)]
pub struct Warrant {
    /// The height whose state the answer shows.
    pub as_of: u64,
    /// The height of the header that proved it.
    pub height: u64,
    /// That header's hash, in hex.
    pub header: String,
    /// When that header was made, by the servers' clocks.
    pub time: SystemTime,
    /// The most that its age can have been when it was accepted.
    pub age: Duration,
    /// Whether servers signed the time for this very query, as they do for each one about the present. Otherwise `age`
    /// rests on this device's clock.
    pub age_proven: bool,
    /// The servers that signed it.
    pub signers: Vec<u32>,
    pub wire_bytes: u64,
    /// Who sent the answer, or its last page.
    pub server: u32,
    /// The servers that lied or failed on the way, each once.
    pub failures: Vec<Failure>,
    /// How many values have been erased in the columns by which the query filters, groups or sorts.
    #[uniffi(default = 0)]
    pub erasures: u64,
}

#[derive(Debug, uniffi::Record)]
pub struct Failure {
    pub server: u32,
    /// Whether no honest server could have done this.
    pub lied: bool,
    /// It reads on from "server 3".
    pub reason: String,
    /// Whether it seems to run a release that this library cannot understand. That is no lie.
    #[uniffi(default = false)]
    pub other_version: bool,
}

impl From<troth_client::Warrant> for Warrant {
    fn from(warrant: troth_client::Warrant) -> Self {
        let header = warrant.header.header();
        Self {
            as_of: warrant.as_of.0,
            height: header.height.0,
            header: warrant.header.hash().to_string(),
            time: UNIX_EPOCH + Duration::from_micros(header.time.exact_micros()),
            age: warrant.age,
            age_proven: warrant.age_proven,
            signers: warrant.header.signers().iter().map(|&server| server as u32).collect(),
            wire_bytes: warrant.wire_bytes,
            erasures: warrant.erasures,
            server: warrant.server as u32,
            failures: warrant.failures.iter().map(Failure::from).collect(),
        }
    }
}

impl From<&troth_client::Failure> for Failure {
    fn from(troth_client::Failure { server, fault }: &troth_client::Failure) -> Self {
        Self {
            server: *server as u32,
            lied: fault.is_lie(),
            reason: fault.to_string(),
            other_version: fault.is_other_version(),
        }
    }
}
