//! Finds out that a validator which once moved is back at its listed address, as after its first settings were restored.
//!
//! Settings without `[advertise]` do not show that, since they may as well have been restored at the new address. So the server
//! calls both URLs, and sees at which it reaches itself.

use futures::future::join;
use std::time::Duration;
use tokio::time::{sleep, timeout};
use troth_model::{Network, ServerAddress, url::without_credentials};

use super::Roster;

const LOOK_EVERY: Duration = Duration::from_secs(5);
const CALL_TIME_MAX: Duration = Duration::from_secs(5);
/// The announced URL may fail for a moment, as when a proxy restarts.
const LOOKS_TO_BE_SURE: u32 = 3;

impl Roster {
    /// Returns once the listed URL reaches this server and the announced one does not. From its next attempt on, the server
    /// advertises its listed addresses.
    pub async fn has_moved_back(self) {
        let (mut in_a_row, mut has_warned) = (0, false);
        loop {
            sleep(LOOK_EVERY).await;
            let Some((listed, announced)) = self.rival_urls() else { continue };
            let reached = join(self.is_at(&listed), self.is_at(&announced)).await;
            in_a_row = if reached == (true, false) { in_a_row + 1 } else { 0 };
            match reached {
                _ if in_a_row == LOOKS_TO_BE_SURE => {
                    tracing::warn!("this server is back at {listed}, and announces that in place of {announced}");
                    return self.known.send_modify(|known| known.is_back = true);
                }
                (false, false) if !std::mem::replace(&mut has_warned, true) => tracing::warn!(
                    "this server has announced {announced}, but does not reach itself there. If it has moved, add \
                     `[advertise]` to its settings.toml"
                ),
                _ => {}
            }
        }
    }

    /// This server's listed and announced URL, if those differ and its settings name neither.
    fn rival_urls(&self) -> Option<(String, String)> {
        let known = self.known.borrow();
        let key = known.own.as_ref().filter(|(_, addresses)| !addresses.are_advertised)?.0.public();
        let (listed, announced) = (without_credentials(known.listed_url(key)?), known.announced(key)?.url.as_ref()?);
        (listed != *announced).then(|| (listed.into(), announced.clone()))
    }

    async fn is_at(&self, url: &str) -> bool {
        let network = Network { servers: vec![ServerAddress { url: url.into() }], ..self.network() };
        let Ok(server) = self.servers(&network) else { return false };
        timeout(CALL_TIME_MAX, self.reaches_itself(&server)).await == Ok(true)
    }
}
