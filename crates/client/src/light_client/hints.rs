//! A publisher's hint of which servers are down. It cannot change what a client accepts, so it needs no trust.
//!
//! A page gets it with the app. An installed client has only an old file, and cannot tell a dead machine from a full link, or
//! three silent servers from an overload. So it asks the publishers by datagram: beside the first call of a visit, and otherwise
//! once a reply is late. Where no datagram gets through, it fetches the publisher's file, which takes a connection.
//! Once a hint shows load, or none comes, it asks no more for a while, so a crowd in distress asks no more than a healthy one.

use crate::{Expected, HintSource, LightClientOn, Platform, budget::Budget, trust::accept::DETOUR};
use futures_util::future::{Either, select};
use std::{pin::pin, time::Duration};
use troth_model::Checked;

impl<D: Platform> LightClientOn<D> {
    /// Takes in what a publisher's `network.json` says of the servers, which must be listed as they are for this client.
    pub fn take_hint(&self, checked: &Checked) {
        let now = self.now();
        let (selector, time) = (&mut self.client().selector, checked.until.since(now.wall));
        selector.hint(checked.unresponsive.as_deref(), time, now.steady);
        selector.hint_slowness(checked.slow_ms, time, now.steady);
    }

    /// Returns work to run beside a request that `began` then, unless a hint would be of no use to it. The work gives whether it
    /// has found one.
    pub(super) fn seek_hint(
        &self,
        expected: Expected,
        began: Duration,
        budget: &Budget,
    ) -> Option<impl Future<Output = bool> + Unpin> {
        let client = self.platform.can_fetch_hint().then(|| self.client())?;
        let (selector, limits) = (&client.selector, client.limits);
        let patience = selector.patience(None, limits.patience, began) + DETOUR;
        // A program that has named its server must be told if that fails.
        let is_settled = selector.is_connected(began) || selector.is_favourite_preferred();
        let asked_at = began.saturating_add(match expected {
            Expected::Held => selector.patience(None, limits.write_patience / 3, began),
            _ if is_settled => selector.patience(selector.favourite(), limits.patience, began) + DETOUR,
            _ => Duration::ZERO,
        });
        (limits.hedging && selector.servers() > 1).then(|| {
            Box::pin(async move {
                let datagram = pin!(self.fetch_hint(HintSource::Datagram, asked_at, budget));
                let file = pin!(self.fetch_hint(HintSource::File, asked_at.saturating_add(patience), budget));
                match select(datagram, file).await {
                    Either::Left((is_found, other)) | Either::Right((is_found, other)) => is_found || other.await,
                }
            })
        })
    }

    async fn fetch_hint(&self, source: HintSource, at: Duration, budget: &Budget) -> bool {
        // Even a timer that is due would let the first call's handshake get ahead.
        if at > self.now().steady {
            self.platform.sleep_until(at).await;
        }
        if !self.client().selector.take_turn_to_fetch_hint(source, at) {
            return false;
        }
        let Some(checked) = self.platform.fetch_hint(source, budget).await else { return false };
        self.take_hint(&checked);
        if source == HintSource::Datagram {
            self.client().selector.note_hint_by_datagram(at);
        }
        true
    }
}
