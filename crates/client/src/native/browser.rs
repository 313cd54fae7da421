//! What a page's calls are like, so that a benchmark's clients can stand for browsers.
//!
//! A page has only `fetch`. So it cannot mark a retry, announce a nonce in its TLS hello, time or tune TCP's handshake, or
//! tell one failure of a connection from another. Its requests carry the browser's own headers, and it closes in good order.

use super::sockets::CallContext;
use crate::Fault;
use hyper::http::request::Builder;
use std::sync::Arc;

/// What Chromium on Android adds to a call from a page of another origin.
const HEADERS: [(&str, &str); 12] = [
    ("connection", "keep-alive"),
    ("sec-ch-ua-platform", r#""Android""#),
    (
        "user-agent",
        "Mozilla/5.0 (Linux; Android 10; K) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/140.0.0.0 Mobile Safari/537.36",
    ),
    ("sec-ch-ua", r#""Chromium";v="140", "Not=A?Brand";v="24", "Google Chrome";v="140""#),
    ("sec-ch-ua-mobile", "?1"),
    ("accept", "*/*"),
    ("origin", "https://openhand.example"),
    ("sec-fetch-site", "cross-site"),
    ("sec-fetch-mode", "cors"),
    ("sec-fetch-dest", "empty"),
    ("accept-encoding", "gzip, deflate, br, zstd"),
    ("accept-language", "en-GB,en;q=0.9"),
];

pub(super) fn with_headers(request: Builder) -> Builder {
    HEADERS.into_iter().fold(request, |request, (name, value)| request.header(name, value))
}

pub(super) fn context(native: CallContext) -> CallContext {
    CallContext { is_slow_to_connect: Arc::default(), nonce: None, has_low_priority: false, ..native }
}

/// Returns the fault that the TypeScript SDK would report in place of this one.
pub(super) fn fault(native: Fault) -> Fault {
    match native {
        Fault::Unreachable(why) => Fault::NotConnected(why),
        Fault::Dropped => Fault::NotConnected("the connection was closed".into()),
        other => other,
    }
}
