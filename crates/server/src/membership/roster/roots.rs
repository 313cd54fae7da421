//! Takes in the TLS roots that an operator adds to the folder's `network.json` while the server runs.

use std::{fs, time::Duration};
use tokio::time::sleep;
use troth_client::Servers;
use troth_model::Network;

use super::Roster;
use crate::folder::NETWORK;

const LOOK_EVERY: Duration = Duration::from_secs(1);

impl Roster {
    /// Gives each new root to this roster, and to `servers`, which were made from it. It never returns.
    pub async fn keep_adding_roots(self, servers: Servers) {
        let Some(path) = self.path.as_ref().map(|path| path.with_file_name(NETWORK)) else {
            return std::future::pending().await;
        };
        let mut last = Vec::new();
        loop {
            sleep(LOOK_EVERY).await;
            let Some(bytes) = fs::read(&path).ok().filter(|bytes| *bytes != last) else { continue };
            if serde_json::from_slice(&bytes).is_ok_and(|file| self.add_roots_of(file))
                && servers.set_tls_roots(&self.network().tls_roots).is_ok()
            {
                tracing::info!("this server now trusts the new TLS roots in {}", path.display());
            }
            last = bytes;
        }
    }

    fn add_roots_of(&self, Network { id, mut tls_roots, .. }: Network) -> bool {
        let own = self.network();
        tls_roots.retain(|root| id == own.id && !own.tls_roots.contains(root));
        let are_usable =
            !tls_roots.is_empty() && Servers::new(&Network { tls_roots: tls_roots.clone(), ..own }).is_ok();
        if are_usable {
            self.known.send_modify(|known| known.file.tls_roots.extend(tls_roots));
        }
        are_usable
    }
}
