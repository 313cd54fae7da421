//! Finds a server that is up before a write is sent.
//!
//! A receipt waits for a block, so a write cannot tell a silent server from an honest one for seconds. A health check can tell
//! within a round trip, and opens the connection that the write needs anyway. Its result decides only who is asked first.
//! Where publishers name the servers that are down, no check is made, since in an overload each would be late and bring f more.

use super::first_to_finish;
use crate::{
    Call, Fault, LightClientOn, Platform,
    budget::{Budget, Purpose},
    request::buffers::Buffers,
};
use futures_util::future::{Either, select};
use std::{pin::pin, sync::atomic::AtomicUsize, time::Duration};

const PATH: &str = "/livez";
const REPLY_BYTES_MAX: usize = 1 << 10;
/// A server that has answered within this time is taken to be up, so a steady writer makes no checks.
const UP_FOR: Duration = Duration::from_secs(5);
/// The search takes at most this long, and at most so small a part of the write's time. Every server must still get its turn.
const SEARCH_MAX: Duration = Duration::from_secs(1);
const SHARE_OF_TIME: u32 = 16;

impl<D: Platform> LightClientOn<D> {
    /// Checks the server that would be asked first. If that is late, it checks f more at once, and the first to reply wins.
    pub(super) async fn find_live_server(&self, budget: &Budget) {
        let limits = self.limits();
        let began = self.now().steady;
        let search = SEARCH_MAX.min(limits.timeout.min(limits.life()) / SHARE_OF_TIME);
        let (patience, checks_max) = {
            let selector = &self.client().selector;
            let patience = selector.patience(selector.favourite(), limits.patience, began);
            // A program that has named its server must be told if that fails.
            let has_no_choice = selector.servers() == 1 || selector.is_favourite_preferred();
            let is_needless = has_no_choice || selector.has_favourite_answered_within(UP_FOR, began);
            // On a slow link the search would end before any reply came.
            let is_crowded = selector.is_overloaded(began) || selector.is_patient;
            if is_needless || !limits.hedging || is_crowded || search < 2 * patience {
                return;
            }
            (patience, selector.faults.max(1) + 1)
        };
        let (heard, buffers) = (&AtomicUsize::new(0), &Buffers::default());
        let mut asked = Vec::new();
        let mut checks = Vec::new();
        let live = loop {
            let now = self.now().steady;
            let is_late = now >= began + patience;
            while asked.len() < checks_max && (is_late || checks.is_empty()) {
                let place = |server| (!asked.contains(&server)).then_some((0, 0));
                let Some(server) = self.client().selector.pick(now, &place) else { break };
                asked.push(server);
                let call = Call { bytes_max: REPLY_BYTES_MAX, ..Call::new(server, PATH.into(), Vec::new()) };
                checks.push(Box::pin(async move {
                    (server, self.call_place(call, heard, buffers, budget, Purpose::Survey).await)
                }));
            }
            if checks.is_empty() || now >= began + search {
                break None;
            }
            let wake = pin!(self.platform.sleep_until(began + if is_late { search } else { patience }));
            // A proxy in front of a server may know no such path, but it answers 502 and above if the server is down.
            if let Either::Left(((server, Ok(_) | Err(Fault::Refused { status: ..500, .. })), _)) =
                select(first_to_finish(&mut checks), wake).await
            {
                break Some(server);
            }
        };
        let (now, selector) = (self.now().steady, &mut self.client().selector);
        // Neither the write nor an early copy of it should go to the server that has had the most time to reply.
        if let Some(&first) = asked.first().filter(|&&first| Some(first) != live) {
            selector.failed(first, &Fault::Silent, now);
        }
        live.into_iter().for_each(|server| selector.suggest(server));
    }
}
