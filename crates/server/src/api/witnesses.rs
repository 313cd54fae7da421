//! Where witnesses show their newest header, and learn of a later one.

use axum::{Extension, body::Body, extract::State};
use borsh::{BorshDeserialize, BorshSerialize};
use std::{sync::Arc, time::Duration};
use troth_model::{Malformed, wire};
use troth_node::{release::Testimony, veto::Evidence};

use super::{
    Admission, Api, Refused,
    openapi::{BINARY, Binary},
    read,
};

/// The reply of `/v1/witness`. Only the header in it is proven.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct WitnessReply {
    /// The epoch whose certificates the server can check, if it is a validator.
    pub epoch: Option<u64>,
    pub is_vetoed: bool,
    pub newest: Option<Evidence>,
    /// Whether the server has just had a new header. One that has restarted in a halt has not.
    pub is_running: bool,
    /// What a listed witness is to sign, if the server is a validator whose chain has halted.
    pub nonce: Option<u64>,
}

/// A validator that has had a new header within this time is in a running chain, which no witness can stop.
const RUNNING: Duration = Duration::from_secs(2);

/// Show a certified header, and get this server's newest
///
/// A validator that has just started does not vote while it and its peers lack that header's block. Anyone may call this, and
/// a server answers even before it has caught up.
#[utoipa::path(
    post,
    path = "/v1/witness",
    request_body(description = "An optional `Evidence`: section 10 of docs/protocol.md", content = Binary, content_type = BINARY),
    responses(
        (status = OK, description = "A `WitnessReply`: section 10 of docs/protocol.md", body = Binary, content_type = BINARY),
        Refused
    )
)]
pub async fn witness(
    State(api): State<Arc<Api>>,
    admission: Extension<Admission>,
    body: Body,
) -> Result<Vec<u8>, Refused> {
    let (body, service) = (read(body, Evidence::BYTES_MAX).await?, &api.service);
    let is_running = service.states.newest().is_ok_and(|newest| newest.published.elapsed() < RUNNING);
    if let Some(evidence) =
        decode(&body)?.filter(|shown| !is_running && service.veto.is_news(shown, service.veto_context().reached()))
    {
        let service = service.clone();
        let check = move || {
            service.veto_context().show_evidence(evidence);
            Ok(())
        };
        api.worker_pools.run_costly(&admission.caller, check).await?;
    }
    Ok(wire::encode(&WitnessReply {
        epoch: service.veto.epoch(),
        is_vetoed: service.status.vetoed_at().is_some(),
        newest: service.states.certified().ok().map(|newest| newest.evidence()),
        is_running,
        nonce: service.veto.with_testimonies(|heard| heard.nonce()).filter(|_| !is_running),
    }))
}

/// Testify how far the chain had come
///
/// Rebooted validators go on without absent ones once over half of the witnesses that the members have listed show no later block.
/// A testimony of any other key is ignored.
#[utoipa::path(
    post,
    path = "/v1/testimony",
    request_body(description = "A `Testimony`: section 10 of docs/protocol.md", content = Binary, content_type = BINARY),
    responses((status = OK, description = "An empty body", body = Binary, content_type = BINARY), Refused)
)]
pub async fn testify(
    State(api): State<Arc<Api>>,
    admission: Extension<Admission>,
    body: Body,
) -> Result<Vec<u8>, Refused> {
    let body = read(body, Testimony::BYTES_MAX).await?;
    let testimony: Testimony = wire::decode(&body, Testimony::BYTES_MAX, "testimony of a witness")?;
    if api.service.veto.with_testimonies(|heard| heard.is_news(&testimony)) == Some(true) {
        let context = api.service.veto_context();
        let check = move || {
            context.hear_testimony(&testimony);
            Ok(())
        };
        api.worker_pools.run_costly(&admission.caller, check).await?;
    }
    Ok(Vec::new())
}

fn decode(body: &[u8]) -> Result<Option<Evidence>, Malformed> {
    wire::decode(body, Evidence::BYTES_MAX, "evidence of a witness")
}
