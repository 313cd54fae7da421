//! Serving a state sync or a backup.

use axum::{Extension, body::Body, extract::State};
use std::{
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use super::{
    Admission, Api, Refused,
    openapi::{BINARY, Binary},
    read,
};
use crate::transport::admission::fair_queue::{Class, Source};
use troth_node::chunk::ChunkRequest;

/// A server that is behind rests this many times as long as a validator's chunk took. Its peers then supply most of the others.
/// It cannot refuse, since the chain may be waiting for that validator.
const REST: u32 = 9;
const REST_MAX: Duration = Duration::from_secs(1);

/// Give a chunk of a snapshot, for a state sync or a backup
///
/// A server that is behind serves only validators.
#[utoipa::path(
    post,
    path = "/v1/chunk",
    request_body(description = "A `ChunkRequest`: section 10 of docs/protocol.md", content = Binary, content_type = BINARY),
    responses(
        (status = OK, description = "A `Chunk`: section 10 of docs/protocol.md", body = Binary, content_type = BINARY),
        Refused
    )
)]
pub async fn chunk(
    State(api): State<Arc<Api>>,
    admission: Extension<Admission>,
    body: Body,
) -> Result<Vec<u8>, Refused> {
    let request = ChunkRequest::decode(&read(body, ChunkRequest::BYTES_MAX).await?)?;
    let states = api.service.states.clone();
    // Both pools give way to queries and to consensus.
    let Some(validator) = admission.validator else {
        api.refuse_if_behind(None)?;
        let accepts_stale = admission.accepts_stale;
        return Ok(api
            .worker_pools
            .run_costly(&admission.caller, move || states.chunk(&request, accepts_stale))
            .await?);
    };
    let work = move || {
        let began = Instant::now();
        let chunk = states.chunk(&request, true);
        if states.is_behind() {
            thread::sleep(REST_MAX.min(REST * began.elapsed()));
        }
        chunk
    };
    Ok(api.state_sync.run(Source::numbered(validator), Class::Query, work).await??)
}
