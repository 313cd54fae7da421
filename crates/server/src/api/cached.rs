//! A query as a GET, whose reply an ordinary HTTP cache may keep. The client checks it as it would any other.

use axum::{
    Extension,
    extract::{RawQuery, State},
    http::header::CACHE_CONTROL,
    response::{IntoResponse, Response},
};
use std::{pin::pin, sync::Arc};
use troth_model::{Freshness, Hash, Header, Height, Malformed, Request};

use super::{
    Admission, Api, EncodedRequest, Refused,
    openapi::{BINARY, Binary},
};
use troth_node::Refusal;

/// The least that HTTP can say. Even an answer about the past goes stale, since it comes under the newest header.
const BRIEFLY: &str = "public, max-age=1";
const NEVER: &str = "no-store";

/// Answer a query, or let a cache do so
#[utoipa::path(
    get,
    path = "/v1/query",
    params((
        "request" = String,
        Query,
        description = "A `Request` in hex: section 5 of docs/protocol.md. The example asks any network for its first header",
        pattern = "^([0-9a-fA-F]{2})+$",
        example = json!(hex::encode(Request::new(Height(0), Hash::default(), Header::query(Height(0))).encode()))
    )),
    responses(
        (
            status = OK,
            description = "A `Reply`: section 7 of docs/protocol.md",
            body = Binary,
            content_type = BINARY,
            headers(("Cache-Control" = String, description = "`public, max-age=1`, or `no-store` if the request has a nonce"))
        ),
        Refused
    )
)]
pub async fn cacheable_query(
    State(api): State<Arc<Api>>,
    admission: Extension<Admission>,
    RawQuery(query): RawQuery,
) -> Response {
    match answer(&api, &admission, query).await {
        Ok((keeping, reply)) => ([(CACHE_CONTROL, keeping)], reply).into_response(),
        Err(refusal) => ([(CACHE_CONTROL, NEVER)], Refused(refusal)).into_response(),
    }
}

async fn answer(
    api: &Api,
    admission: &Admission,
    query: Option<String>,
) -> Result<(&'static str, impl IntoResponse), Refusal> {
    api.refuse_if_behind(None)?;
    let bytes = query.and_then(|query| hex::decode(query.strip_prefix("request=")?).ok());
    let bytes = bytes.ok_or(Malformed("request: POST it, or GET /v1/query?request=HEX"))?;
    let request = EncodedRequest::check(bytes.into())?;
    // Nobody will ask with the same nonce again.
    let keeping = if request.freshness == Freshness::Known { BRIEFLY } else { NEVER };
    Ok((keeping, api.dated(request.freshness, admission, pin!(api.answer(request, admission))).await?))
}
