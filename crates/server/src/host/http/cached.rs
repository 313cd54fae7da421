//! A query as a GET, whose reply an ordinary HTTP cache may keep. The phone checks it as it would any other.

use axum::{
    body::Body,
    extract::{RawQuery, State},
    http::header::CACHE_CONTROL,
    response::{IntoResponse, Response},
};
use troth_model::{Freshness, Malformed, Request};

use super::Api;
use crate::Refusal;

/// The least that HTTP can say. Even an answer about the past goes stale, since it comes under the newest header.
const BRIEFLY: &str = "public, max-age=1";
const NEVER: &str = "no-store";

pub async fn query(api: State<Api>, RawQuery(query): RawQuery) -> Response {
    match answer(api, query).await {
        Ok((keeping, reply)) => ([(CACHE_CONTROL, keeping)], reply).into_response(),
        Err(refusal) => ([(CACHE_CONTROL, NEVER)], refusal).into_response(),
    }
}

async fn answer(api: State<Api>, query: Option<String>) -> Result<(&'static str, impl IntoResponse), Refusal> {
    let bytes = query.and_then(|query| hex::decode(query.strip_prefix("request=")?).ok());
    let bytes = bytes.ok_or(Malformed("request: POST it, or GET /v1/query?request=HEX"))?;
    // Nobody will ask with the same nonce again.
    let keeping = if Request::decode(&bytes)?.freshness == Freshness::Known { BRIEFLY } else { NEVER };
    Ok((keeping, super::query(api, Body::from(bytes)).await?))
}
