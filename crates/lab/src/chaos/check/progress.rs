//! Whether requests finished, and how long clients went without around each fault.

use super::{Promise, Verdict};
use crate::chaos::record::{Event, Fault, Read, Span, Submitted};
use serde::Serialize;
use std::collections::BTreeMap;

/// After more than f servers were faulty, the promise holds again for requests that begin this much later.
const GRACE_US: u64 = 30_000_000;

#[derive(Debug, Serialize)]
pub struct Stall {
    pub fault: String,
    pub lasted_ms: u64,
    pub reads: Waits,
    pub writes: Waits,
}

/// Of the waits that began between one fault and the next. A wait runs from a request to the end of the first of its
/// client's requests of that kind that then succeeded, so it spans failures and retries.
#[derive(Debug, Serialize)]
pub struct Waits {
    /// The longest wait of the median client.
    pub typical_ms: u64,
    pub longest_ms: u64,
    pub failed: usize,
}

struct Request<'a> {
    client: u64,
    span: Span,
    is_write: bool,
    failure: Option<&'a str>,
}

pub fn check(events: &[Event], verdict: &mut Verdict) {
    let mut requests: Vec<_> = events.iter().filter_map(request).collect();
    requests.sort_by_key(|request| request.span.from_us);
    let mut faults = Vec::new();
    for event in events {
        match event {
            Event::Fault(fault) => faults.push(fault),
            Event::Stuck(how) => verdict.breach(Promise::Finishing, how.clone()),
            _ => {}
        }
    }
    faults.sort_by_key(|fault| fault.span.from_us);

    for Request { client, span: Span { from_us, to_us }, failure, .. } in &requests {
        let Some(failure) = failure else { continue };
        let excuses = |fault: &&Fault| {
            !fault.tolerable && fault.span.from_us <= *to_us && *from_us <= fault.span.to_us + GRACE_US
        };
        if faults.iter().any(excuses) {
            verdict.count("requests failed with more than f faulty", 1);
        } else {
            verdict.breach(Promise::Finishing, format!("from {from_us} to {to_us}, client {client}: {failure}"));
        }
    }

    for (n, Fault { what, span, .. }) in faults.iter().enumerate() {
        let until = faults.get(n + 1).map_or(u64::MAX, |next| next.span.from_us);
        let [reads, writes] = [false, true].map(|is_write| waits(&requests, is_write, span.from_us..until));
        let lasted_ms = span.to_us.saturating_sub(span.from_us) / 1000;
        verdict.stalls.push(Stall { fault: what.clone(), lasted_ms, reads, writes });
    }
}

fn request(event: &Event) -> Option<Request<'_>> {
    match *event {
        Event::Read(Read { client, span, ref result, .. }) => {
            Some(Request { client, span, is_write: false, failure: result.as_ref().err().map(String::as_str) })
        }
        Event::Submitted(Submitted { client, span, ref result, .. }) => {
            // An expiry is proven, but a network that let every write expire would be no use.
            let failure = match result {
                Ok((_, receipt)) => receipt.is_none().then_some("its write expired"),
                Err(why) => Some(why.as_str()),
            };
            Some(Request { client, span, is_write: true, failure })
        }
        _ => None,
    }
}

/// A request that was under way when a fault struck belongs to that fault, so each goes by its end.
fn waits(requests: &[Request], is_write: bool, period: std::ops::Range<u64>) -> Waits {
    let (mut waiting_since, mut longest, mut failed) = (BTreeMap::new(), BTreeMap::<u64, u64>::new(), 0);
    for Request { client, span, failure, .. } in requests.iter().filter(|request| request.is_write == is_write) {
        let is_within = period.contains(&span.to_us);
        if is_within || waiting_since.contains_key(client) {
            let since = *waiting_since.entry(client).or_insert(span.from_us);
            let most = longest.entry(*client).or_default();
            *most = span.to_us.saturating_sub(since).max(*most);
            failed += usize::from(is_within && failure.is_some());
            if failure.is_none() {
                waiting_since.remove(client);
            }
        }
    }
    let mut longest: Vec<u64> = longest.into_values().map(|us| us / 1000).collect();
    longest.sort_unstable();
    let at = |place: usize| longest.get(place).copied().unwrap_or(0);
    Waits { typical_ms: at(longest.len() / 2), longest_ms: at(longest.len().saturating_sub(1)), failed }
}
