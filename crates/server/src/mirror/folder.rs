//! A mirror's folder. It holds nothing that cannot be fetched again, unless the chain has forked.
//!
//! ```text
//! settings.toml   `metrics_listen`, `[tls]`, `[timing]` and `[limits]`, as for a server; it need not exist
//! servers.json    the epochs and the addresses that it has learnt of; it may be deleted
//! pid             its process id, while it runs
//! data/state/     the tries, which may be copied from any server or mirror that is stopped
//! data/kept-N/    a state that a state sync could not compare with what it fetched
//! executed        the newest block that it has executed, by which a state sync notices a fork
//! data/snapshot/  a state that is being fetched
//! ```

use serde::Deserialize;
use std::{fs, net::SocketAddr, path::Path};

use crate::{
    Error,
    folder::{KEY, SETTINGS, bad_file, cannot, parse},
    tls,
};
use troth_node::{Limits, Timing};

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    pub metrics_listen: Option<SocketAddr>,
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
