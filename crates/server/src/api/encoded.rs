//! A request as it is held while it waits for a height, a time reading or a thread.

use axum::body::Bytes;
use troth_model::{Freshness, Hash, MessageError, Request};

use super::worker_pools::cheap_pages;
use troth_node::Refusal;

/// A longer request takes megabytes once decoded, which the many threads that wait for the disk must not each hold.
const CHEAP_BYTES_MAX: usize = 32 << 10;

/// It keeps only the bytes, which the connection is charged for. A hostile request is up to 70 times larger once decoded,
/// so it is decoded only while a thread works on it.
#[derive(Clone)]
pub struct EncodedRequest {
    bytes: Bytes,
    pub freshness: Freshness,
    pub history: Option<Hash>,
    pub cheap_pages: usize,
}

impl EncodedRequest {
    /// Refuses at once what could never be answered.
    pub fn check(bytes: Bytes) -> Result<Self, Refusal> {
        let Request { freshness, history, query, .. } = Request::decode(&bytes)?;
        query.check_bounds().map_err(Refusal::Unanswerable)?;
        let cheap_pages = if bytes.len() > CHEAP_BYTES_MAX { 0 } else { cheap_pages(&query) };
        Ok(Self { bytes, freshness, history, cheap_pages })
    }

    pub fn decode(&self) -> Result<Request, MessageError> {
        Request::decode(&self.bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use troth_model::{ColumnId, Condition, Height, Moment, Query, Scan, TableId, Value};

    #[test]
    fn a_request_with_a_very_long_list_is_never_a_cheap_one() {
        let pages = |values| {
            let scan = Scan::new(TableId(3), Condition::among(ColumnId(2), (0..values).map(Value::Int).collect()));
            let request = Request::new(Height(0), Hash::default(), Query { as_of: Moment::Now, scans: vec![scan] });
            EncodedRequest::check(request.encode().into()).unwrap().cheap_pages
        };
        assert!(pages(1000) > 0);
        assert_eq!(pages(25_000), 0);
    }
}
