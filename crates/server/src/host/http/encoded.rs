//! A request as it is held while it waits for a height, a time reading or a thread.

use axum::body::Bytes;
use troth_model::{Freshness, Malformed, Request};

use super::lanes::cheap_pages;
use crate::Refusal;

/// It keeps only the bytes, which the connection is charged for. A hostile request is up to 70 times larger once decoded,
/// so it is decoded only while a thread works on it.
#[derive(Clone)]
pub struct EncodedRequest {
    bytes: Bytes,
    pub freshness: Freshness,
    pub cheap_pages: usize,
}

impl EncodedRequest {
    /// Refuses at once what could never be answered.
    pub fn check(bytes: Bytes) -> Result<Self, Refusal> {
        let Request { freshness, query, .. } = Request::decode(&bytes)?;
        query.check_bounds().map_err(Refusal::Unanswerable)?;
        Ok(Self { bytes, freshness, cheap_pages: cheap_pages(&query) })
    }

    pub fn decode(&self) -> Result<Request, Malformed> {
        Request::decode(&self.bytes)
    }
}
