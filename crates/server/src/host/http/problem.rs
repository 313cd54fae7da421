//! Errors in the form of RFC 9457. Programs may rely on `code`; `detail` is for people.

use axum::{
    body::Bytes,
    http::{HeaderValue, StatusCode, header},
    response::{IntoResponse, Response},
};
use serde_json::json;
use std::sync::LazyLock;

use crate::Refusal;

const ENDPOINTS: &str = "use POST /v1/query, POST /v1/submit, GET /v1/status, GET /v1/blocks or POST /v1/time";

/// An overload sends this many thousands of times a second, so it is written once.
static OVERLOADED: LazyLock<Bytes> = LazyLock::new(|| {
    body(StatusCode::TOO_MANY_REQUESTS, "busy", &Refusal::Overloaded { notes_in_hex: Default::default() }.to_string())
});

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        let (status, code) = match self {
            Self::Malformed(_) => (StatusCode::BAD_REQUEST, "malformed"),
            Self::TooLarge(_) => (StatusCode::PAYLOAD_TOO_LARGE, "too_large"),
            Self::BadSignature => (StatusCode::BAD_REQUEST, "bad_signature"),
            Self::Inadmissible(_) => (StatusCode::BAD_REQUEST, "inadmissible"),
            Self::Unanswerable(_) => (StatusCode::BAD_REQUEST, "unanswerable"),
            Self::Busy | Self::NotTaken => (StatusCode::TOO_MANY_REQUESTS, "busy"),
            Self::Overloaded { notes_in_hex } => {
                let fields = &OVERLOADED[..OVERLOADED.len() - "}".len()];
                let body = [fields, br#","notes":""#, notes_in_hex.as_bytes(), br#""}"#].concat();
                return respond(StatusCode::TOO_MANY_REQUESTS, body.into());
            }
            Self::CatchingUp => (StatusCode::SERVICE_UNAVAILABLE, "catching_up"),
            Self::Behind(_) => (StatusCode::SERVICE_UNAVAILABLE, "behind"),
            Self::NoReading => (StatusCode::SERVICE_UNAVAILABLE, "no_reading"),
            Self::Stopping => (StatusCode::SERVICE_UNAVAILABLE, "stopping"),
        };
        problem(status, code, &self.to_string())
    }
}

pub async fn no_such_path() -> Response {
    problem(StatusCode::NOT_FOUND, "no_such_path", ENDPOINTS)
}

pub async fn wrong_method() -> Response {
    problem(StatusCode::METHOD_NOT_ALLOWED, "wrong_method", ENDPOINTS)
}

fn problem(status: StatusCode, code: &str, detail: &str) -> Response {
    respond(status, body(status, code, detail))
}

fn body(status: StatusCode, code: &str, detail: &str) -> Bytes {
    let body = json!({ "status": status.as_u16(), "title": status.canonical_reason(), "code": code, "detail": detail });
    body.to_string().into()
}

fn respond(status: StatusCode, body: Bytes) -> Response {
    let mut response = (status, body).into_response();
    response.headers_mut().insert(header::CONTENT_TYPE, HeaderValue::from_static("application/problem+json"));
    if matches!(status, StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE) {
        response.headers_mut().insert(header::RETRY_AFTER, HeaderValue::from_static("1"));
        response.headers_mut().insert(header::ACCESS_CONTROL_EXPOSE_HEADERS, HeaderValue::from_static("retry-after"));
    }
    response
}
