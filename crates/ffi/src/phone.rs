//! Making a phone. `reading` and `writing` have what it can be asked.

use crate::{
    background,
    error::{Result, invalid},
};
use std::{ops::RangeInclusive, sync::Arc, time::Duration};
use troth_client::{Limits, Servers};
use troth_model::{Network, ServerAddress};

const NETWORK_BYTES_MAX: usize = 4 << 20;
/// A wait is added to the clock, which must not overflow.
const WAITS: RangeInclusive<Duration> = Duration::from_millis(1)..=Duration::from_hours(365 * 24);

/// One light client. Its calls may overlap, and may come from any thread.
#[derive(uniffi::Object)]
pub struct Phone {
    pub(crate) core: troth_client::LightClient,
    servers: Vec<String>,
}

#[derive(uniffi::Record)]
pub struct Options {
    /// Ask these in place of the network's own servers. Addresses are not trusted.
    #[uniffi(default = None)]
    pub servers: Option<Vec<String>>,
    /// How long to try for an answer or a write. A long answer earns more by making progress. 20 s unless given.
    #[uniffi(default = None)]
    pub timeout: Option<Duration>,
    /// Refuse a header that is older than this. 10 s unless given.
    #[uniffi(default = None)]
    pub max_age: Option<Duration>,
    // With this, a query sees others' newest writes, where it could otherwise miss those of the last 10 s. It is off
    // because each query then waits over a second, and a reply grows by 228 bytes among 12 servers. Turn it on when a
    // read must reflect a write that another client has just confirmed. See
    // journal/bugs/2027-01-05-bug-K2-a-strict-read-missed-confirmed-writes.md.
    /// Whether a query must see every write that was confirmed, to anyone, before it began. It takes over a second.
    #[uniffi(default = false)]
    pub strict: bool,
    // With this, liars that alone are in reach cannot draw an answer out and hand it over old. That gain was not
    // measured. It is off because any bound also refuses an honest long answer on a slow link. Set it when an error is
    // better than old rows. See journal/bugs/2027-01-05-bug-C4-a-liar-held-a-small-answer.md.
    /// Fail a query whose rows are older than this when the last has come. A long answer is otherwise as old as it took.
    #[uniffi(default = None)]
    pub max_answer_age: Option<Duration>,
    /// Give up on a server that has sent this much proof without a row, and on the query after a few. Unless given, it is
    /// 8 MiB on Android and iOS, and 256 MiB elsewhere.
    #[uniffi(default = None)]
    pub max_proof_bytes: Option<u64>,
}

/// `network` is the text of network.json: all that the phone takes on trust. In the folder `home` it keeps the newest
/// header that it has seen, and the writes whose outcome it has not. No server is asked yet.
#[uniffi::export(default(options))]
pub async fn connect(network: String, home: String, options: Options) -> Result<Phone> {
    background::run(async move {
        if home.is_empty() {
            return Err(invalid("the home has no name; give a folder that only this app can write to"));
        }
        let limits = options.limits()?;
        let servers = Servers::new(&read_network(&network, options.servers)?).map_err(invalid)?;
        let core = troth_client::LightClient::new(&servers, limits).with_home(home.as_ref())?;
        Ok(Phone { core, servers: servers.urls().map(String::from).collect() })
    })
    .await
}

#[uniffi::export]
impl Phone {
    /// The network's id, which fixes its first servers' keys and its first data.
    pub fn network(&self) -> String {
        self.core.network().to_string()
    }

    /// The addresses that it asks. Warrants and failures name a server by its place here, and a cache by a later number.
    pub fn servers(&self) -> Vec<String> {
        self.servers.clone()
    }

    /// Asks this server first, for as long as it serves well, and forgets what was held against it.
    pub fn prefer(&self, server: u32) -> Result<()> {
        if server as usize >= self.servers.len() {
            return Err(invalid(format!("there is no server {server}; they are 0 to {}", self.servers.len() - 1)));
        }
        self.core.prefer(server as usize);
        Ok(())
    }

    /// Call this whenever the device wakes, so that the phone reads the network's time anew.
    pub fn resume(&self) {
        self.core.resume();
    }
}

impl Options {
    fn limits(&self) -> Result<Limits> {
        let usual = Limits::default();
        let (timeout, max_age) = (self.timeout.unwrap_or(usual.timeout), self.max_age.unwrap_or(usual.max_age));
        if ![timeout, max_age].iter().chain(&self.max_answer_age).all(|wait| WAITS.contains(wait)) {
            return Err(invalid("a timeout or an age must lie between a millisecond and a year"));
        }
        let is_phone = cfg!(any(target_os = "android", target_os = "ios"));
        let max_proof_bytes = match self.max_proof_bytes {
            Some(0) => return Err(invalid("the limit on bytes of proof must be above 0")),
            Some(bytes) => bytes,
            None if is_phone => Limits::PHONE_PROOF_BYTES,
            None => usual.max_proof_bytes,
        };
        Ok(Limits {
            timeout,
            max_age,
            max_proof_bytes,
            max_answer_age: self.max_answer_age,
            strict: self.strict,
            learns_addresses: self.servers.is_none(),
            ..usual
        })
    }
}

fn read_network(text: &str, urls: Option<Vec<String>>) -> Result<Network> {
    if text.len() > NETWORK_BYTES_MAX {
        return Err(invalid(format!("this is over {} MiB; give the text of network.json", NETWORK_BYTES_MAX >> 20)));
    }
    let mut network: Network = serde_json::from_str(text)
        .map_err(|error| invalid(format!("this is not the text of network.json: {error}")))?;
    if let Some(urls) = urls {
        network.servers = urls.into_iter().map(|url| ServerAddress { url }).collect();
    }
    Ok(network)
}

impl Phone {
    /// See [`troth_client::LightClientOn::for_one_write`].
    pub(crate) fn for_one_write(&self) -> Arc<Self> {
        Arc::new(Self { core: self.core.for_one_write(), servers: self.servers.clone() })
    }
}
