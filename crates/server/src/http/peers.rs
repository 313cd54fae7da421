//! Where validators gossip about each other's addresses and about epochs.

use axum::{Extension, body::Body, extract::State};
use std::sync::Arc;
use troth_model::wire;

use super::{
    Admission, Api, Refused,
    openapi::{BINARY, Binary},
    read,
};
use crate::roster::Gossip;
use troth_node::Refusal;

/// Exchange signed addresses and the proofs of epochs
///
/// A validator that gets no headers calls this at every address that it knows. A server answers even before it has caught up.
#[utoipa::path(
    post,
    path = "/v1/peers",
    request_body(description = "A `Gossip`: section 10 of docs/protocol.md", content = Binary, content_type = BINARY),
    responses(
        (status = OK, description = "A `Gossip`: section 10 of docs/protocol.md", body = Binary, content_type = BINARY),
        Refused
    )
)]
pub async fn peers(
    State(api): State<Arc<Api>>,
    admission: Extension<Admission>,
    body: Body,
) -> Result<Vec<u8>, Refused> {
    let (body, roster) = (read(body, Gossip::BYTES_MAX).await?, api.roster.clone());
    let answer = move || Ok::<_, Refusal>(wire::encode(&roster.answer(&Gossip::decode(&body)?)));
    Ok(api.worker_pools.run_costly(&admission.caller, answer).await?)
}
