//! Fetches the headers with which a validator that is far behind replays its blocks in batches.

use std::time::Duration;
use tokio::time::sleep;
use troth_client::{LightClient, Servers};
use troth_model::{
    Cell, Comparison, Condition, Header, Height, Moment, Order, Query, Rows, Scan, Sort, row, system::headers, wire,
};
use troth_node::ProvenHeaders;

use super::state_sync::queries::of_any_age;

/// About two minutes of the chain, in about 100 KB.
const HEADERS_PER_QUERY: u64 = 512;
/// A server that is nearly level always wants more headers than there are.
const ASK_EVERY: Duration = Duration::from_millis(500);

/// Asks nothing until the executor wants headers. If none come, it executes its blocks one by one.
pub async fn keep_fetching(peers: Servers, proven: ProvenHeaders) {
    loop {
        let first = proven.wanted().await;
        // A new client draws another peer, so one that cuts its answers short or is behind itself is not asked every time.
        match LightClient::new(&peers, of_any_age()).ask(&headers_from(first)).await {
            Ok(accepted) => {
                let rows = accepted.value.pieces.iter().flat_map(|piece| &piece.rows);
                proven.add(rows.map_while(|values| match row::cell(&row::cells(values), headers::HEADER) {
                    Cell::Bytes(bytes) => wire::decode::<Header>(bytes, bytes.len(), "header").ok(),
                    _ => None,
                }));
            }
            Err(error) => tracing::debug!("no headers could be fetched for a replay: {error}"),
        }
        sleep(ASK_EVERY).await;
    }
}

fn headers_from(first: Height) -> Query {
    let condition = Condition::Compare(headers::HEIGHT, Comparison::GreaterOrEqual, (first.0 as i64).into());
    let rows = Some(Rows { order: Order(vec![Sort::ascending(headers::HEIGHT)]), limit: Some(HEADERS_PER_QUERY) });
    Query { as_of: Moment::Now, scans: vec![Scan { rows, ..Scan::new(headers::TABLE, condition) }] }
}
