//! A publisher's hint of which servers are down. It cannot change what a client accepts, so it needs no trust.
//!
//! A page gets it with the app. An installed client has only an old file, and cannot tell a dead machine from a full link, or
//! three silent servers from an overload. So it fetches the hint, but only once its first reply is late, which is seldom.

use crate::{LightClientOn, Platform, trust::accept::DETOUR};
use std::time::Duration;
use troth_model::Checked;

impl<D: Platform> LightClientOn<D> {
    /// Takes in what a publisher's `network.json` says of the servers, which must be listed as they are for this client.
    pub fn take_hint(&self, checked: &Checked) {
        let now = self.now();
        self.client().selector.hint(checked.unresponsive.as_deref(), checked.until.since(now.wall), now.steady);
    }

    /// Returns work to run beside a request that `began` then, unless a hint would be of no use to it. The work gives whether it
    /// has found one.
    pub(super) fn seek_hint(&self, began: Duration) -> Option<impl Future<Output = bool> + Unpin> {
        let client = self.platform.can_fetch_hint().then(|| self.client())?;
        let is_useful =
            client.limits.hedging && !client.selector.is_connected(began) && !client.selector.is_calm(began);
        let late_at = began.saturating_add(client.selector.patience(None, client.limits.patience, began) + DETOUR);
        is_useful.then(|| {
            Box::pin(async move {
                self.platform.sleep_until(late_at).await;
                let is_due = self.client().selector.take_turn_to_fetch_hint(late_at);
                is_due && self.platform.fetch_hint().await.inspect(|checked| self.take_hint(checked)).is_some()
            })
        })
    }
}
