//! Judges a reply that an HTTP cache may have kept, together with the reply to a small call that was made beside it.
//!
//! Clients can share a reply only if its request holds nothing of their own. So the GET has no nonce. A stamp signs the nonce
//! and not the reply, and so a time reading that comes by another call dates the header just as well.
//!
//! Nor does the GET hold an old floor. The other call then asks for the newest headers too, and its reply proves that those
//! descend from the floor. A floor of the last few seconds does go into the GET, since a copy that was kept for all may be below
//! it. Few heights are that recent, so a crowd still shares those URLs, and the other call is for the reading alone.
//!
//! Both replies are then put together and judged by [`Client::accept`], so a cache is held to all that a server is.

use super::accept::{Judged, Terms};
use crate::{Client, Fault, Now, Question};
use std::time::Duration;
use troth_model::{Freshness, Hash, Header, Height, Query, Reply, Request, TimeReading, wire};
use troth_verify::Rejection;

/// Written out, it fits in the URLs that caches allow.
const SHARED_BYTES_MAX: usize = 2000;
/// A floor counts as recent for this long after a time reading. The device's clocks thus choose a URL, and date nothing.
const RECENT: Duration = Duration::from_secs(10);
/// They span three seconds of blocks, and nginx keeps a reply for up to two.
const NEWEST_HEADERS: u64 = 12;

/// The calls that put a question to a cache.
pub(crate) struct CacheRequest {
    /// The target of a GET that other clients make too.
    pub shared: String,
    /// The target and the body of a POST. An answer about the past may need none.
    pub beside: Option<(&'static str, Vec<u8>)>,
    pub terms: CacheTerms,
}

#[derive(Debug)]
pub(crate) struct CacheTerms {
    pub terms: Terms,
    /// Whether the GET leaves the floor out, so that the other call must prove the descent from it.
    omits_floor: bool,
}

impl Client {
    /// Returns `None` if the question is too long for a URL.
    pub(crate) fn cache_request(&mut self, question: &impl Question, is_retry: bool, now: Now) -> Option<CacheRequest> {
        let is_recent = is_retry || self.clock.held_for(now).is_some_and(|held| held <= RECENT);
        let (request, mut terms) = self.request(question, false, false, None, now);
        terms.may_lag = false;
        let nonce = request.freshness.nonce();
        let omits_floor = request.catching_up && nonce.is_some() && !is_recent;
        let mut shared = Request { freshness: Freshness::Known, ..request.clone() };
        let beside = if omits_floor {
            (shared.floor, shared.catching_up) = (Height(0), false);
            Some((Query::PATH, Request { query: Header::query_newest(NEWEST_HEADERS), ..request }.encode()))
        } else {
            nonce.map(|nonce| ("/v1/time", nonce.leaf().0.into()))
        };
        let shared = Some(shared.encode()).filter(|bytes| bytes.len() <= SHARED_BYTES_MAX)?;
        let shared = [Query::PATH, "?request=", &hex::encode(shared)].concat();
        Some(CacheRequest { shared, beside, terms: CacheTerms { terms, omits_floor } })
    }

    /// Judges the `shared` reply, and the body of the reply that came `beside` it.
    pub(crate) fn accept_cached<Q: Question>(
        &mut self,
        question: &Q,
        mut shared: Reply,
        beside: &[u8],
        CacheTerms { mut terms, omits_floor }: CacheTerms,
        now: Now,
    ) -> Result<Judged<Q::Answer>, Fault> {
        shared.reading = match terms.freshness {
            Freshness::Known => None,
            _ if omits_floor => self.link_to_floor(&shared.header, beside, &mut terms)?,
            _ => Some(wire::decode(beside, beside.len(), "time reading").map_err(Rejection::from)?),
        };
        self.accept(question, shared, &terms, now)
    }

    /// Notes in `terms` which headers the reply `beside` proves to descend from the floor, and returns its unchecked reading.
    fn link_to_floor(
        &mut self,
        header: &Header,
        beside: &[u8],
        terms: &mut Terms,
    ) -> Result<Option<TimeReading>, Fault> {
        let beside = Reply::decode(beside).map_err(Rejection::from)?;
        let (newest, catalogue) = self.check_header(&beside, terms)?;
        let newest = troth_verify::newest_headers(NEWEST_HEADERS, &newest, &catalogue, beside.proofs)?;
        let descendants = newest.iter().filter(|descendant| descendant.height >= terms.floor);
        terms.descendants = descendants.map(Header::hash).collect::<Vec<Hash>>();
        // An honest cache can cause either. The client then asks again, and names its floor.
        if header.height < terms.floor {
            Err(Fault::Overtaken)
        } else if header.needs_lineage_to(terms.floor) && !terms.descendants.contains(&header.parent) {
            Err(Fault::Unlinked(header.height))
        } else {
            Ok(beside.reading)
        }
    }
}
