//! A validator's settings, key and network, as its folder holds them.

pub mod address;
pub mod defaults;
#[cfg(test)]
mod reference;

use serde::{Deserialize, Serialize};
use std::{fs, net::SocketAddr, path::Path};
use troth_model::{Announcement, Catalogue, Network, SecretKey};
use troth_node::{Limits, Timing};

use crate::{
    Error,
    folder::{KEY, LOG, NETWORK, SETTINGS, bad_file, cannot, create, parse, write_key, write_network},
    settings::address::Address,
    transport::tls,
};

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    /// Where clients and mirrors connect, and where other validators fetch a state.
    pub http_listen: SocketAddr,
    /// Where the other validators connect.
    pub peer_listen: SocketAddr,
    /// Where `/metrics`, `/livez` and `/readyz` are served, without TLS or a password.
    pub metrics_listen: Option<SocketAddr>,
    /// Where each founding validator is reached, in order, unless it has announced another address. A server that has joined
    /// later may leave this empty, since the others dial it.
    pub peers: Vec<Address>,
    // With this, the network bears a rollback of any number of disks. Without it, the disks that go back and the liars
    // together must be fewer than a quorum. It is off because a network of such servers needs its operators whenever more
    // than f have stopped at once. Turn it on if a quorum's machines can be restored from snapshots together. See
    // journal/2027-01-09-the-restart-rule.md.
    /// For a machine whose whole disk may be rolled back unannounced. The server then takes every start for a restore,
    /// unless an operator has just vouched for it.
    #[serde(default)]
    pub every_start_is_a_restore: bool,
    // TLS hides clients' queries from the path, and lets a page that came over HTTPS reach the server. Answers are
    // verified either way. It is off because it needs a certificate, and adds 440 to 510 µs of CPU to a visit. Turn it
    // on wherever clients come over a network that others can read. See journal/2027-01-05-tls-in-the-server.md.
    /// With this, `http_listen` speaks only TLS.
    pub tls: Option<tls::Files>,
    /// A server that has joined or moved announces these addresses on the chain.
    pub advertise: Option<Advertise>,
    /// Intervals and timeouts.
    #[serde(default)]
    pub timing: Timing,
    /// Limits on memory and on work.
    #[serde(default)]
    pub limits: Limits,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Advertise {
    /// Where clients reach this server.
    pub url: String,
    /// Where validators reach it.
    pub peer: Address,
}

/// All that a folder holds but its data.
pub struct Folder {
    pub settings: Settings,
    pub key: SecretKey,
    pub network: Network,
}

/// Where clients reach the validator in `dir`, if it has joined or moved since the founding.
pub fn advertised_url(dir: &Path) -> Result<Option<String>, Error> {
    Ok(Settings::read(dir)?.advertise.map(|advertise| advertise.url))
}

impl Settings {
    /// A server with TLS speaks nothing else, so it advertises `https://` even if its URL was written before TLS was turned on.
    fn read(dir: &Path) -> Result<Self, Error> {
        let mut settings: Self = parse(&dir.join(SETTINGS), |text| toml::from_str(text))?;
        if let (Some(_), Some(Advertise { url, .. })) = (&settings.tls, &mut settings.advertise)
            && let Some(rest) = url.strip_prefix("http://")
        {
            *url = format!("https://{rest}");
        }
        Ok(settings)
    }
}

impl Folder {
    pub fn read(dir: &Path) -> Result<Self, Error> {
        let (settings, network) = Self::read_without_key(dir)?;
        Ok(Self { settings, key: parse(&dir.join(KEY), SecretKey::from_hex)?, network })
    }

    pub fn read_without_key(dir: &Path) -> Result<(Settings, Network), Error> {
        let settings = Settings::read(dir)?;
        let network: Network = parse(&dir.join(NETWORK), |text| serde_json::from_str(text))?;

        settings.timing.check().and(settings.limits.check()).map_err(bad_file(&dir.join(SETTINGS)))?;
        if network.id != network.founding.id() {
            return Err(bad_file(&dir.join(NETWORK))("its id is not that of its founding; copy the file afresh"));
        }
        Catalogue::rules_of(&network.catalogue).map_err(bad_file(&dir.join(NETWORK)))?;
        let (peers, servers) = (settings.peers.len(), network.founding.committee.0.len());
        if let Some(Advertise { url, peer }) = &settings.advertise
            && !(Announcement {
                url: Some(url.clone()),
                peer_address: Some(peer.to_string()),
                rules: 0,
                incarnation: None,
            })
            .is_sound()
        {
            return Err(bad_file(&dir.join(SETTINGS))("`advertise.url` must be http://HOST:PORT or https://HOST:PORT"));
        }
        if settings.advertise.as_ref().is_some_and(|advertise| troth_model::url::credentials(&advertise.url).is_some())
        {
            return Err(bad_file(&dir.join(SETTINGS))(
                "`advertise.url` is made public, so it must hold no credentials",
            ));
        }
        if peers != servers && (peers > 0 || settings.advertise.is_none()) {
            let problem = format!("`peers` has {peers} addresses; give one for each of the {servers} servers");
            return Err(bad_file(&dir.join(SETTINGS))(problem));
        }
        Ok((settings, network))
    }

    pub fn write(&self, dir: &Path) -> Result<(), Error> {
        let log = dir.join(LOG);
        fs::create_dir_all(&log).map_err(cannot("create", &log))?;
        let settings = toml::to_string_pretty(&self.settings).expect("settings are plain data");
        create(&dir.join(SETTINGS), &defaults::as_comments(&settings), 0o644)?;
        write_key(&dir.join(KEY), &self.key)?;
        write_network(dir, &self.network)
    }
}
