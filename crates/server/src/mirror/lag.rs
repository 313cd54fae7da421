//! Finds out how far a mirror is behind.
//!
//! The certificate that comes with a run of blocks does not show that. The run may have taken long to arrive, or a liar may
//! have kept it back. If all its upstreams are behind, only the validators' signed time shows that.

use futures::future::join_all;
use std::time::Duration;
use tokio::time::{sleep, timeout};
use troth_client::{Call, Question};
use troth_model::{Catalogue, Header, Height, Nonce, Query, Reply, Request};

use super::Upstreams;
use troth_node::Service;

const ASK_EVERY: Duration = Duration::from_secs(5);
/// The proof of one header, a signature for each of several hundred validators, and a newer catalogue.
const REPLY_BYTES_MAX: usize = (64 << 10) + Catalogue::BYTES_MAX;

/// Clients refuse an older header, unless they are told otherwise.
const AGE_MAX: Duration = Duration::from_secs(10);
const RETRY: Duration = Duration::from_secs(1);
/// A mirror that gets no time reading so often in a row can answer no query about the present.
const FAILURES_MAX: u32 = 3;

/// Notes whether the mirror's newest header is too old for clients, by the validators' clocks.
pub async fn watch_age(service: Service) {
    let mut failures = 0;
    loop {
        service.states.reached(Height(0)).await;
        sleep(if failures == 0 { ASK_EVERY } else { RETRY }).await;
        let reading = timeout(AGE_MAX, service.readings.read_time(Nonce(rand::random()))).await;
        // One of the stamps is honest, so liars cannot make the earliest too late.
        let now = reading.ok().and_then(|reading| reading.ok()?.stamps.iter().map(|stamp| stamp.time).min());
        let age = now.zip(service.states.newest().ok()).map(|(now, newest)| now.since(newest.header.time));
        failures = if age.is_some_and(|age| age <= AGE_MAX) { 0 } else { FAILURES_MAX.min(failures + 1) };
        service.status.note_outdated(failures == FAILURES_MAX);
    }
}

/// Asks a few upstreams at a time for their newest certificates, in turn. They are one more than may lie.
pub async fn watch(upstreams: Upstreams, service: Service) {
    let mut in_turn = (0..upstreams.count()).cycle();
    loop {
        let catalogue = service.states.reached(Height(0)).await.state.catalogue().clone();
        sleep(ASK_EVERY).await;
        let Ok(own) = service.states.newest().map(|newest| newest.header.clone()) else { continue };
        let trust = upstreams.servers.signature_cache().trust();
        let (epoch, faults) = (trust.epoch(), trust.committee().faults());
        let request = Request {
            epoch,
            history: trust.history().later_name(),
            ..Request::new(Height(0), catalogue.hash(), Header::query(own.height))
        }
        .encode();
        let ask = async |upstream| {
            let call = Call {
                bytes_max: REPLY_BYTES_MAX,
                ..Call::new(upstream, format!("{}?again", Query::PATH), request.clone())
            };
            let body = upstreams.servers.send(call).await.ok()?.body;
            let reply = Reply::decode(&body).ok()?;
            let signature_cache = upstreams.servers.signature_cache();
            let certified = signature_cache.certify_reply(&reply).ok()?;
            let catalogue = troth_verify::catalogue_unless_known(&certified, reply.catalogue, &catalogue).ok()?;
            // A history that was given up has genuine certificates too, which may be of any height and date.
            let past = troth_verify::past_header(own.height, &certified, &catalogue, reply.proofs);
            if past.ok()?.into_inner()? == own {
                service.states.note_certified(certified.header().time);
            }
            Some(())
        };
        join_all(in_turn.by_ref().take(upstreams.count().min(faults + 1)).map(ask)).await;
    }
}
