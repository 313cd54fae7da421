//! Asks every address at once for its newest certified header, to learn who has the highest.
//!
//! The result decides only whom to ask, and for which height. The client accepts no header by it, and learns only the proofs of
//! epochs that the replies bring.

use super::{super::first_to_finish, epoch_start};
use crate::{
    Call, Delivery, Fault, LightClientOn, Platform, Question,
    budget::{Budget, Purpose},
    request::buffers::Buffers,
};
use futures_util::future::{Either, select};
use std::{
    pin::{Pin, pin},
    sync::{Arc, atomic::AtomicUsize},
    time::Duration,
};
use troth_model::{Catalogue, Header, Height, Query, Reply, Request, Rules};
use troth_verify::{CertifiedHeader, Fork};

/// How long silent addresses are awaited once f + 1 servers have answered, of which one is honest, and while fewer have.
/// On a slow link it is twice the time that the last of those answers took.
const WAIT_AFTER_ENOUGH: Duration = Duration::from_millis(300);
const WAIT_FOR_ENOUGH: Duration = Duration::from_secs(2);

/// The place that was called, and its reply.
type Returned = (usize, Result<Delivery, Fault>);

pub(super) struct Survey<'a, D, F> {
    light_client: &'a LightClientOn<D>,
    calls: Vec<Pin<Box<F>>>,
    /// The client's epoch when the calls were made.
    epoch: u64,
    began: Duration,
    until: Duration,
    /// How long the latest answer took.
    took: Duration,
    /// Each server that has shown a certificate, with its header.
    found: Vec<(usize, Header)>,
    /// The header that began `epoch`, and the catalogue that the calls named.
    start: Option<CertifiedHeader>,
    catalogue: Arc<Catalogue>,
    /// Each server whose header of that epoch does not descend from `start`.
    foreign: Vec<(usize, Header)>,
}

impl<'a, D: Platform> Survey<'a, D, ()> {
    pub fn begin(
        light_client: &'a LightClientOn<D>,
        budget: &'a Budget,
    ) -> Survey<'a, D, impl Future<Output = Returned> + use<'a, D>> {
        let (began, timeout) = (light_client.now().steady, light_client.limits().timeout);
        let (body, epoch, servers, start, catalogue) = {
            let client = light_client.client();
            let trust = client.signature_cache.trust();
            let (start, query) = epoch_start(&trust);
            let request = Request::new(client.memory.floor(), client.memory.catalogue.hash(), query);
            let request = Request { epoch: trust.epoch(), history: trust.history().later_name(), ..request };
            (request.encode(), trust.epoch(), client.selector.servers(), start, client.memory.catalogue.clone())
        };
        let buffers = Arc::new(Buffers::default());
        let call = |server| {
            let call = Call::new(server, [Query::PATH, "?", Call::LAST_KNOWN].concat(), body.clone());
            let buffers = buffers.clone();
            Box::pin(async move {
                (server, light_client.call_place(call, &AtomicUsize::new(0), &buffers, budget, Purpose::Survey).await)
            })
        };
        let (calls, until) = ((0..servers).map(call).collect(), began + timeout / 4);
        Survey {
            light_client,
            calls,
            epoch,
            began,
            until,
            took: Duration::ZERO,
            found: Vec::new(),
            start,
            catalogue,
            foreign: Vec::new(),
        }
    }
}

impl<D: Platform, F: Future<Output = Returned>> Survey<'_, D, F> {
    /// Returns once one server has shown a certificate, or the survey is over.
    pub async fn await_first(&mut self) {
        while self.is_empty() && self.take_next().await {}
    }

    pub async fn finish(&mut self) {
        while self.take_next().await {}
        self.calls.clear();
    }

    /// Returns false once the survey is over.
    async fn take_next(&mut self) -> bool {
        if self.calls.is_empty() {
            return false;
        }
        let over = pin!(self.light_client.platform.sleep_until(self.until));
        let Either::Left(((server, result), _)) = select(first_to_finish(&mut self.calls), over).await else {
            return false;
        };
        let Some((header, is_foreign)) = result.ok().and_then(|delivery| self.certified_header(&delivery)) else {
            return true;
        };
        if is_foreign {
            self.foreign.push((server, header));
        } else {
            self.found.push((server, header));
            self.took = self.light_client.now().steady.saturating_sub(self.began);
            let has_enough = self.found.len() > self.light_client.client().selector.faults;
            // Liars can answer first, so only the first answer and the (f + 1)th set a time.
            let wait = if has_enough { WAIT_AFTER_ENOUGH } else { WAIT_FOR_ENOUGH };
            if has_enough || self.found.len() == 1 {
                self.until = self.until.min(self.began + wait.max(2 * self.took));
            }
        }
        true
    }

    /// Also returns whether it is [foreign](Self::foreign).
    fn certified_header(&self, delivery: &Delivery) -> Option<(Header, bool)> {
        let (reply, mut client) = (Reply::decode(&delivery.body).ok()?, self.light_client.client());
        // Later requests ask from the epoch that the first proof leads to, so no other reply would bring its rival.
        _ = client.follow(reply.epochs, self.epoch);
        // A header beyond the known end of its epoch counts too, as the sign of a second history.
        let (header, trust) = (reply.header.clone(), client.signature_cache.trust());
        let certified = match header.epoch < trust.epoch() && trust.check_place(&header).is_err() {
            true => trust.as_of(header.epoch).certify(header, reply.certificate),
            false => client.signature_cache.certify(header, reply.certificate),
        };
        let certified = certified.ok()?;
        let Some(start) = self.start.as_ref().filter(|_| reply.header.epoch == self.epoch) else {
            return Some((reply.header, false));
        };
        let sent = (!reply.catalogue.is_empty()).then(|| troth_verify::catalogue(&certified, reply.catalogue));
        let sent = sent.transpose().ok()?;
        let fork = Fork::by_lineage(start, &certified, sent.as_ref().unwrap_or(&self.catalogue), reply.proofs).ok()?;
        Some((reply.header, fork.is_some()))
    }

    pub fn is_empty(&self) -> bool {
        self.found.is_empty() && self.foreign.is_empty()
    }

    pub fn took(&self) -> Duration {
        self.took
    }

    /// Retired keys could sign a header of any height, so only those of the newest epoch count.
    pub fn highest(&self) -> Option<&Header> {
        let trust = self.light_client.client().signature_cache.trust();
        let headers = self.found.iter().map(|(_, header)| header);
        headers.filter(|header| trust.is_current(header)).max_by_key(|header| header.height)
    }

    /// A server whose header is of rules that name no history, unless it is from before the vote that ended those.
    /// Or one whose foreign header is the latest, since the client's own proof may be of the history that was given up.
    pub fn nameless_server(&self) -> Option<usize> {
        let (latest, now) = (self.highest().map(|header| header.time), self.light_client.now().wall);
        let trust = self.light_client.client().signature_cache.trust();
        let is_nameless = |header: &Header| {
            let rules = match header.epoch.checked_sub(1).and_then(|before| trust.proof(before)) {
                Some(proof) => Rules::of_version(proof.next.rules).ok(),
                None => Some(trust.catalogue().rules()),
            };
            let lags = header.epoch < trust.epoch() && trust.check_place(header).is_ok();
            // Anybody may have kept a header of a history that was given up before the vote. It can be higher than the vote,
            // but it is older. That shows nothing if the vote is dated ahead of the device's clock.
            let end = trust.proof(header.epoch).map(|proof| proof.header.time);
            let is_older = end.is_some_and(|end| header.time < end && end < now);
            rules.is_some_and(|rules| !rules.names_histories) && !lags && !is_older
        };
        let foreign = self.foreign.iter().find(|(_, header)| trust.is_current(header) && Some(header.time) > latest);
        self.found.iter().find(|(_, header)| is_nameless(header)).or(foreign).map(|&(server, _)| server)
    }

    pub fn servers_from(&self, height: Height) -> Vec<usize> {
        let trust = self.light_client.client().signature_cache.trust();
        let found = self.found.iter().filter(|(_, header)| header.height >= height && trust.is_current(header));
        found.map(|&(server, _)| server).collect()
    }

    pub fn forget_from(&mut self, height: Height) {
        self.found.retain(|(_, header)| header.height < height);
    }
}
