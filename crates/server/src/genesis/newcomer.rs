//! The folder of a server that is to join a running network. It starts with no state, and fetches one as a mirror would.

use std::{path::Path, slice};
use troth_model::{Network, SecretKey};

use super::{Addresses, Draft, parse_addresses, settings};
use crate::{
    Error,
    membership::roster::Roster,
    settings::{Advertise, Folder, Settings},
    transport::tls,
    vote_record,
};

/// Makes `dir` the folder of a candidate that has `key`. `network` must be up to date: see [`crate::updated_network`].
pub fn join_running(
    dir: &Path,
    network: &Network,
    key: SecretKey,
    addresses: &Addresses,
    has_tls: bool,
) -> Result<(), Error> {
    // The new folder says that its server has never voted, which would let an old key vote twice.
    if Roster::in_memory(network)?.last_epoch_of(key.public()).is_some() {
        return Err(Error::UsedKey(key.public()));
    }
    let (peers, https) = parse_addresses(slice::from_ref(addresses))?;
    let url = format!("{}://{}", if has_tls { "https" } else { "http" }, https[0]);
    let settings = Settings {
        peers: Vec::new(),
        advertise: Some(Advertise { url, peer: peers[0].clone() }),
        tls: has_tls.then(|| tls::Files { certificate: "tls/certificate.pem".into(), key: "tls/key.pem".into() }),
        ..settings(0, &peers, &https)
    };
    let draft = Draft::of(dir)?;
    Folder { settings, key, network: network.clone() }.write(&draft.network())?;
    draft.publish()?;
    vote_record::begin_as_candidate(dir)
}
