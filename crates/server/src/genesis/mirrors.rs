//! The mirrors that a new network lists after its validators.

use rayon::prelude::*;
use std::{fs, path::Path};
use troth_model::{Network, ServerAddress};

use super::copy_tree;
use crate::{
    Error,
    folder::{NETWORK, STATE, cannot, parse, write_network},
    settings::address::Address,
};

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
