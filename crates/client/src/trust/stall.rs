//! The proof that the chain has stalled, which spares a client from asking every server for a header that none has.
//!
//! It is a reading of the client's own nonce with 2f + 1 stamps, each of which says that its validator has known no new
//! header for [`Stall::LENGTH_MIN`], and for longer than the client allows. More than f of those validators are
//! honest, and no header is certified without one of them. So faulty servers can neither forge the proof nor replay it.
//! Honest validators sign such an age only while they find no quorum, so nobody can collect it as the chain resumes either.
//!
//! A write is only held up by the proof, so for that [`Stall::LENGTH_FOR_WRITES_MIN`] is enough.

use super::accept::Terms;
use crate::{Client, Fault, Stall};
use troth_model::{Query, Reply};

impl Client {
    /// Returns the stall that the reply to a write in `body` proves, if its header was accepted and has no receipt yet.
    pub(crate) fn check_young_stall(&self, body: &[u8], terms: &Terms) -> Option<Stall> {
        let reply = Reply::decode(body).ok()?;
        let reading = reply.reading.as_ref()?;
        self.signature_cache.time(terms.freshness.nonce()?, reading).ok()?;
        let age = reading.header_age();
        let is_proven = self.signature_cache.trust().is_strict(reading) && age >= Stall::LENGTH_FOR_WRITES_MIN;
        is_proven.then_some(Stall { height: reply.header.height, age, answer: None, results: None })
    }

    /// Returns the stall that the reply in `body` proves, if it was refused with `fault` for its age alone.
    pub(crate) fn check_stall(&self, query: &Query, body: &[u8], terms: &Terms, fault: &Fault) -> Option<Stall> {
        let &Fault::TooOld { height, age, max_age } = fault else { return None };
        let reply = Reply::decode(body).ok()?;
        let reading = reply.reading.as_ref()?;
        let time = self.signature_cache.time(terms.freshness.nonce()?, reading).ok()?;
        // Rows whose age is unknown are of no use to the caller.
        reading.coverage().age(reply.header.time, time)?;
        if !self.signature_cache.trust().is_strict(reading) || reading.header_age() < Stall::LENGTH_MIN.max(max_age) {
            return None;
        }
        let header = self.signature_cache.certify(reply.header, reply.certificate).ok()?;
        let catalogue = terms.catalogue_of(&header, reply.catalogue).ok()?;
        let results = troth_verify::verify(query, &header, &catalogue, reply.proofs).ok()?;
        Some(Stall { height, age, answer: None, results: Some((results, catalogue)) })
    }
}
