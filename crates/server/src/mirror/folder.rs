//! A mirror's folder. It holds nothing that cannot be fetched again, unless the chain has forked.
//!
//! ```text
//! settings.toml   `[tls]`, `[timing]` and `[limits]`, as for a server; it need not exist
//! pid             its process id, while it runs
//! data/state/     the tries, which may be copied from any server or mirror that is stopped
//! data/kept-N/    a state that a state sync could not compare with what it fetched
//! executed        the newest block that it has executed, by which a state sync notices a fork
//! data/snapshot/  a state that is being fetched
//! ```

use rayon::prelude::*;
use serde::Deserialize;
use std::{fs, path::Path};
use troth_model::{Network, ServerAddress};

use crate::{
    Error,
    address::Address,
    folder::{KEY, NETWORK, SETTINGS, STATE, bad_file, cannot, parse, write_network},
    genesis::copy_tree,
    tls,
};
use troth_node::{Limits, Timing};

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    // TLS hides clients' queries from the path, and lets a page that came over HTTPS reach the server. Answers are
    // verified either way. It is off because it needs a certificate, and adds 440 to 510 µs of CPU to a visit. Turn it
    // on wherever clients come over a network that others can read. See journal/2027-01-05-tls-in-the-server.md.
    pub tls: Option<tls::Files>,
    pub timing: Timing,
    pub limits: Limits,
}

impl Settings {
    /// Makes the folder if there is none.
    pub fn read(dir: &Path) -> Result<Self, Error> {
        // A mirror would take the state on without the log, and the voter would then have to fetch it all again.
        if dir.join(KEY).exists() {
            return Err(Error::VotersFolder(dir.into()));
        }
        fs::create_dir_all(dir).map_err(cannot("create", dir))?;
        let path = dir.join(SETTINGS);
        let settings: Self = if path.exists() { parse(&path, |text| toml::from_str(text))? } else { Self::default() };
        settings.timing.check().and(settings.limits.check()).map_err(bad_file(&path))?;
        Ok(settings)
    }
}

/// Lists mirrors at these `HOST:PORT`s in the `network.json` of the draft of a network in `dir`, after its
/// voters. Each gets a folder, `mirror-N`, with a copy of that file and of the first state. N is its place in the list.
pub fn add_mirrors(dir: &Path, addresses: &[String]) -> Result<Network, Error> {
    let path = dir.join(NETWORK);
    let mut network: Network = parse(&path, |text| serde_json::from_str(text))?;
    let (voters, mut is_local) = (network.servers.len(), false);
    for address in addresses {
        let parsed: Address = address.parse()?;
        is_local |= parsed.listen().ip().is_loopback();
        let mirror = ServerAddress { url: format!("http://{parsed}") };
        if network.servers.contains(&mirror) {
            return Err(Error::RepeatedAddress(address.clone()));
        }
        network.servers.push(mirror);
    }
    (voters..network.servers.len()).into_par_iter().try_for_each(|number| {
        let folder = dir.join(format!("mirror-{number}"));
        let copied = copy_tree(&dir.join("server-0").join(STATE), &folder.join(STATE), is_local);
        copied.map_err(cannot("copy the first state to", &folder))?;
        write_network(&folder, &network)
    })?;
    fs::remove_file(&path).map_err(cannot("replace", &path))?;
    write_network(dir, &network)?;
    Ok(network)
}
