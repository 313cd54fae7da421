//! A publisher's view of which servers answer promptly, which its file passes on to clients as a hint.
//!
//! A hint only orders a client's calls, so it needs no trust. It names at most f servers, since the others are meant to carry
//! the peak. If more fail, the cause is an overload or the publisher's own link, and the file then gives no hint at all.

use futures::future::join_all;
use std::time::Duration;
use troth_client::{LightClient, Limits, Servers};
use troth_model::{Height, Network};

use crate::Error;

/// The time from one round of queries to the next.
pub const INTERVAL: Duration = Duration::from_secs(1);
/// It allows for a new connection to another site, and a time reading that crosses to a third.
const PROMPT: Duration = Duration::from_millis(750);

/// One client for each address in a `network.json`, which asks only there.
pub struct Health {
    network: Network,
    servers: Vec<Servers>,
    faults: usize,
}

impl Health {
    pub fn new(network: &Network) -> Result<Self, Error> {
        let alone = |address| Servers::new(&Network { servers: vec![address], ..network.clone() });
        let servers = network.servers.iter().cloned().map(alone).collect::<Result<Vec<_>, _>>()?;
        let faults = servers.first().map_or(0, |first| first.signature_cache().trust().committee().faults());
        Ok(Self { network: Network { checked: None, ..network.clone() }, servers, faults })
    }

    /// Whether it was made from this file, apart from the file's date.
    pub fn is_of(&self, network: &Network) -> bool {
        self.network == Network { checked: None, ..network.clone() }
    }

    /// Asks each server for a proof, and returns [`troth_model::Checked::unresponsive`].
    pub async fn unresponsive(&self) -> Option<Vec<u16>> {
        let answers = async |servers| {
            let limits = Limits { timeout: PROMPT, learns_addresses: false, ..Limits::default() };
            LightClient::new(servers, limits).header(Height(0)).await.is_ok()
        };
        let answered = join_all(self.servers.iter().map(answers)).await;
        let failed = Vec::from_iter((0..).zip(answered).filter(|(_, answered)| !answered).map(|(server, _)| server));
        (failed.len() <= self.faults).then_some(failed)
    }
}
