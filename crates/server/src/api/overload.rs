//! Where publishers fetch a validator's word that it has no room for a part of the new visitors.

use axum::extract::State;
use std::sync::{Arc, atomic::Ordering::Relaxed};
use troth_model::wire;

use super::{
    Api,
    openapi::{BINARY, Binary, Busy},
};

/// Get this validator's signed word of an overload
///
/// The body is empty while it has room for its visitors, and always at a mirror.
#[utoipa::path(
    get,
    path = "/v1/overload",
    responses(
        (status = OK, description = "An `OverloadNote`, or nothing: section 10 of docs/protocol.md", body = Binary, content_type = BINARY),
        Busy
    )
)]
pub async fn overload(State(api): State<Arc<Api>>) -> Vec<u8> {
    let percent = api.excess_percent.load(Relaxed);
    let note = api.validators.as_ref().filter(|_| percent > 0).and_then(|validators| validators.overload_note(percent));
    note.map(|note| wire::encode(&note)).unwrap_or_default()
}
