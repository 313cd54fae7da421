//! A publisher's hint of which servers are down. It cannot change what a client accepts, so it needs no trust.
//!
//! A page gets it with the app. An installed client has only an old file, and cannot tell a dead machine from a full link, or
//! three silent servers from an overload. So it asks the publishers by datagram: beside the first call of a visit, and otherwise
//! once a reply is late. Where no datagram gets through, it fetches the publisher's file, which takes a connection.
//! Once a hint shows load, or none comes, it asks no more for a while. Only a query that no server has replied to asks once more,
//! since [a proof of the overload](crate::trust::overload) would spare the servers far more calls than that.

use crate::{Expected, HintSource, LightClientOn, Platform, budget::Budget, trust::accept::DETOUR};
use futures_util::future::{Either, select};
use std::{pin::pin, time::Duration};
use troth_model::Checked;

/// A query that no server replies to asks for another hint after this long.
const REFRESH_PAUSE: Duration = Duration::from_millis(2500);
/// It lets two publishers reply.
const RETURN_WAIT_MAX: Duration = Duration::from_millis(500);

impl<D: Platform> LightClientOn<D> {
    /// Takes in what a publisher's `network.json` says of the servers, which must be listed as they are for this client.
    pub fn take_hint(&self, checked: &Checked) {
        let now = self.now();
        let (mut client, time) = (self.client(), checked.until.since(now.wall));
        client.selector.hint(checked.unresponsive.as_deref(), time, now.steady);
        client.selector.hint_slowness(checked.slow_ms, time, now.steady);
        client.take_overload_notes(&checked.overload, now);
    }

    /// Returns work to run beside a request that `began` then, unless a hint would be of no use to it. The work gives whether it
    /// has found one. A request that has sought one already names a source to `refresh` it from.
    pub(super) fn seek_hint(
        &self,
        expected: Expected,
        began: Duration,
        refresh: Option<HintSource>,
        budget: &Budget,
    ) -> Option<impl Future<Output = bool> + Unpin> {
        let client = self.platform.can_fetch_hint().then(|| self.client())?;
        let (selector, limits) = (&client.selector, client.limits);
        let patience = selector.patience(None, limits.patience, began) + DETOUR;
        // A program that has named its server must be told if that fails.
        let is_settled = selector.is_connected(began) || selector.is_favourite_preferred();
        let asked_at = began.saturating_add(match expected {
            _ if refresh.is_some() => REFRESH_PAUSE,
            Expected::Held => selector.patience(None, limits.write_patience / 3, began),
            _ if is_settled => selector.patience(selector.favourite(), limits.patience, began) + DETOUR,
            _ => Duration::ZERO,
        });
        (limits.hedging && selector.servers() > 1).then(|| {
            Box::pin(async move {
                if let Some(source) = refresh {
                    return self.fetch_hint(source, asked_at, true, budget).await;
                }
                let datagram = pin!(self.fetch_hint(HintSource::Datagram, asked_at, false, budget));
                let file = pin!(self.fetch_hint(HintSource::File, asked_at.saturating_add(patience), false, budget));
                match select(datagram, file).await {
                    Either::Left((is_found, other)) | Either::Right((is_found, other)) => is_found || other.await,
                }
            })
        })
    }

    /// A visitor that has stayed away asks whether there is room now, before it dials.
    pub(super) async fn ask_after_absence(&self, budget: &Budget) {
        let (now, until) = (self.now().steady, self.client().place.stays_away_until);
        if !until.is_zero() && until <= now && self.platform.can_fetch_hint() {
            self.client().place.stays_away_until = Duration::ZERO;
            let late = self.platform.sleep_until(now + RETURN_WAIT_MAX.min(budget.deadline.saturating_sub(now) / 8));
            select(pin!(self.fetch_hint(HintSource::Datagram, now, true, budget)), pin!(late)).await;
        }
    }

    async fn fetch_hint(&self, source: HintSource, at: Duration, is_refresh: bool, budget: &Budget) -> bool {
        // Even a timer that is due would let the first call's handshake get ahead.
        if at > self.now().steady {
            self.platform.sleep_until(at).await;
        }
        let has_turn = match is_refresh {
            true => self.client().selector.take_turn_to_refresh_hint(source, at),
            false => self.client().selector.take_turn_to_fetch_hint(source, at),
        };
        if !has_turn {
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
