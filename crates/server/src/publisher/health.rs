//! A publisher's view of which servers answer promptly, which its file passes on to clients as a hint.
//!
//! A hint only orders a client's calls, so it needs no trust. It names at most f servers, since the others are meant to carry
//! the peak. If more fail, the cause is an overload or the publisher's own link, and the file then names none.
//!
//! The hint also says how slow most servers are. No new visitor can find that out without hedging, which makes it worse.

use futures::future::{join, join_all};
use std::time::Duration;
use tokio::time::{Instant, timeout};
use troth_client::{Call, Fault, LightClient, Limits, Servers};
use troth_model::{Attestation, Checked, Height, Network};

use crate::Error;

/// The time from one round of queries to the next.
pub const INTERVAL: Duration = Duration::from_secs(1);
/// It allows for a new connection to another site, and a time reading that crosses to a third.
const PROMPT: Duration = Duration::from_millis(750);
/// Slowness is reported for this many rounds. Clients would otherwise hedge again as soon as their restraint had helped.
const ROUNDS: usize = 8;
/// A client's usual patience covers an answer that takes the publisher this long.
const USUAL_MS: u16 = 200;
/// The time is rounded, so that the file is not rewritten in every round.
const STEP_MS: u16 = 50;

/// One client for each address in a `network.json`, which asks only there.
pub struct Health {
    network: Network,
    servers: Vec<Servers>,
    faults: usize,
    /// How long each server took in the latest rounds, in ms.
    rounds: Vec<Vec<u16>>,
}

impl Health {
    pub fn new(network: &Network) -> Result<Self, Error> {
        let alone = |address| Servers::new(&Network { servers: vec![address], checked: None, ..network.clone() });
        let servers = network.servers.iter().cloned().map(alone).collect::<Result<Vec<_>, _>>()?;
        let faults = servers.first().map_or(0, |first| first.signature_cache().trust().committee().faults());
        Ok(Self { network: Network { checked: None, ..network.clone() }, servers, faults, rounds: Vec::new() })
    }

    /// Whether it was made from this file, apart from the file's date.
    pub fn is_of(&self, network: &Network) -> bool {
        self.network == Network { checked: None, ..network.clone() }
    }

    /// Asks each server for a proof, and returns `checked` with the new hint.
    pub async fn hint(&mut self, checked: &Checked) -> Checked {
        let ask = async |servers| {
            let limits = Limits { timeout: PROMPT, learns_addresses: false, ..Limits::default() };
            let (client, began) = (LightClient::new(servers, limits), Instant::now());
            match join(client.header(Height(0)), await_attestation(servers)).await.0 {
                Ok(_) => (true, u16::try_from(began.elapsed().as_millis()).unwrap_or(u16::MAX)),
                Err(error) => {
                    let is_crowded = error.failures().iter().any(|failure| is_sign_of_overload(&failure.fault));
                    (false, if is_crowded { Checked::OVERLOADED_MS } else { 0 })
                }
            }
        };
        let (answered, times): (Vec<_>, _) = join_all(self.servers.iter().map(ask)).await.into_iter().unzip();
        self.rounds.truncate(ROUNDS - 1);
        self.rounds.insert(0, times);
        let failed = Vec::from_iter((0..).zip(answered).filter(|(_, answered)| !answered).map(|(server, _)| server));
        let unresponsive = (failed.len() <= self.faults).then_some(failed);
        Checked { unresponsive, slow_ms: slow_ms(&self.rounds), ..*checked }
    }
}

/// A visitor's first reply waits for an attestation too. Only the time matters here, so any nonce will do.
async fn await_attestation(server: &Servers) {
    let epoch = server.signature_cache().trust().epoch();
    let target = format!("/v1/epochs?{}={}&after={epoch}&brief", Attestation::PARAMETER, hex::encode([0; 32]));
    drop(timeout(PROMPT, server.send(Call { bytes_max: 1 << 10, ..Call::new(0, target, Vec::new()) })).await);
}

/// A closed port, a lie or a stalled chain is none, and clients should get past those quickly.
fn is_sign_of_overload(fault: &Fault) -> bool {
    matches!(fault, Fault::Silent | Fault::Dropped | Fault::Refused { status: 429, .. })
}

/// Returns the time that over half of the servers have reached in one of these rounds, unless that is usual.
fn slow_ms(rounds: &[Vec<u16>]) -> Option<u16> {
    let worst = |server| rounds.iter().map(|round| round[server]).max().unwrap_or(0);
    let mut times = Vec::from_iter((0..rounds.first()?.len()).map(worst));
    times.sort_unstable();
    let median = *times.get(times.len().checked_sub(1)? / 2)?;
    (median > USUAL_MS).then(|| median.min(Checked::OVERLOADED_MS).next_multiple_of(STEP_MS))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_slowness_of_most_servers_is_reported() {
        let round = |slow: usize, ms| [vec![ms; slow], vec![170; 12 - slow]].concat();
        assert_eq!(slow_ms(&[round(6, Checked::OVERLOADED_MS)]), None);
        assert_eq!(slow_ms(&[round(0, 0), round(7, 570)]), Some(600));
        assert_eq!(slow_ms(&[round(7, u16::MAX)]), Some(Checked::OVERLOADED_MS));
        assert_eq!(slow_ms(&[vec![]]), None);
    }
}
