//! Lets a web page of any origin read every reply. Every row is public, and no request carries a credential.
//!
//! The header is the same whoever asks, so a cache needs no `Vary`, and may give a page the reply that it kept for another.

use axum::{
    http::{HeaderValue, StatusCode, header::*},
    response::{IntoResponse, Response},
};

pub fn readable_by_any_page(mut response: Response) -> Response {
    response.headers_mut().insert(ACCESS_CONTROL_ALLOW_ORIGIN, const { HeaderValue::from_static("*") });
    response
}

/// The reply to `OPTIONS`. Troth's own client names no content type, and so never waits for this.
pub fn preflight() -> Response {
    let headers = [
        (ACCESS_CONTROL_ALLOW_METHODS, "GET, POST"),
        (ACCESS_CONTROL_ALLOW_HEADERS, "*"),
        (ACCESS_CONTROL_MAX_AGE, "86400"),
    ];
    (StatusCode::NO_CONTENT, headers).into_response()
}
