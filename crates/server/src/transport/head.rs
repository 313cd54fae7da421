//! The heads of HTTP/1.1 requests and responses. `httparse` does the parsing, and RFC 9112 gives the rules of framing.

use axum::http::{
    HeaderValue, Method, StatusCode, Uri,
    header::{CACHE_CONTROL, CONTENT_LENGTH, TRANSFER_ENCODING},
};
use std::mem::MaybeUninit;
use troth_model::Reply;

use super::{bodies::UNCHARGED_BYTES_MAX, routing::Response};

const HEADERS_MAX: usize = 100;

/// All that the server uses of a request's head.
#[derive(Debug, PartialEq)]
pub struct Head {
    pub method: Method,
    pub target: Uri,
    pub authorization: Option<HeaderValue>,
    pub framing: Framing,
    pub persistence: Persistence,
    pub expects_continue: bool,
    pub accepts_stale: bool,
    pub accepts_split: bool,
    /// How long the head was.
    pub bytes: usize,
}

/// How the end of a request's body is found.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Framing {
    Length(u64),
    Chunked,
}

/// What becomes of the connection after the response.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Persistence {
    Keep,
    /// A client of HTTP/1.0 must be told that its connection is kept.
    KeepAndConfirm,
    Close,
}

impl Head {
    /// Parses the head at the start of `received`, or returns `None` if it has not all arrived.
    pub fn parse(received: &[u8]) -> Result<Option<Self>, StatusCode> {
        let received = &received[..received.len().min(UNCHARGED_BYTES_MAX)];
        let mut headers = [const { MaybeUninit::uninit() }; HEADERS_MAX];
        let mut request = httparse::Request::new(&mut []);
        match request.parse_with_uninit_headers(received, &mut headers) {
            Ok(httparse::Status::Complete(bytes)) => {
                Self::read(&request, bytes).map(Some).ok_or(StatusCode::BAD_REQUEST)
            }
            Ok(httparse::Status::Partial) if received.len() < UNCHARGED_BYTES_MAX => Ok(None),
            Ok(httparse::Status::Partial) | Err(httparse::Error::TooManyHeaders) => {
                Err(StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE)
            }
            Err(_) => Err(StatusCode::BAD_REQUEST),
        }
    }

    fn read(request: &httparse::Request, bytes: usize) -> Option<Self> {
        let values = |name: &'static str| {
            request
                .headers
                .iter()
                .filter(move |header| header.name.eq_ignore_ascii_case(name))
                .map(|header| header.value)
        };
        let has_token = |name, token: &str| {
            let mut tokens = values(name).flat_map(|value| value.split(|&byte| byte == b','));
            tokens.any(|one| one.trim_ascii().eq_ignore_ascii_case(token.as_bytes()))
        };
        let is_http_1_0 = request.version? == 0;

        // A reverse proxy might find another end than we do in a body whose framing is ambiguous. The rest of that body
        // would then pass for another client's request.
        let codings = values("transfer-encoding")
            .map(|value| (value.eq_ignore_ascii_case(b"chunked") && !is_http_1_0).then_some(Framing::Chunked));
        let mut framings = values("content-length").map(|value| decimal(value).map(Framing::Length)).chain(codings);
        let framing = framings.next().unwrap_or(Some(Framing::Length(0)))?;
        if framings.any(|other| other != Some(framing) || framing == Framing::Chunked) {
            return None;
        }

        let persistence = match is_http_1_0 {
            _ if has_token("connection", "close") => Persistence::Close,
            true if has_token("connection", "keep-alive") => Persistence::KeepAndConfirm,
            true => Persistence::Close,
            false => Persistence::Keep,
        };
        Some(Self {
            method: request.method?.parse().ok()?,
            target: request.path?.parse().ok()?,
            authorization: values("authorization").next().and_then(|value| HeaderValue::from_bytes(value).ok()),
            framing,
            persistence,
            expects_continue: !is_http_1_0 && has_token("expect", "100-continue"),
            accepts_stale: has_token("cache-control", "max-stale"),
            accepts_split: !is_http_1_0 && has_token("accept", Reply::SPLIT_MEDIA_TYPE),
            bytes,
        })
    }
}

/// Unlike `str::parse`, it takes no sign.
fn decimal(digits: &[u8]) -> Option<u64> {
    str::from_utf8(digits).ok().filter(|digits| !digits.starts_with('+'))?.parse().ok()
}

/// Appends the head of `response`, followed by `body_start`. Every response is [readable by any page](super::cors).
pub fn encode(response: &Response, persistence: Persistence, body_start: &[u8], bytes: &mut Vec<u8>) {
    let Response { status, headers, body, .. } = response;
    let mut line = |parts: &[&[u8]]| {
        parts.iter().for_each(|part| bytes.extend_from_slice(part));
        bytes.extend_from_slice(b"\r\n");
    };
    line(&[b"HTTP/1.1 ", status.as_str().as_bytes(), b" ", status.canonical_reason().unwrap_or_default().as_bytes()]);
    line(&[b"access-control-allow-origin: *"]);
    for (name, value) in headers {
        line(&[name.as_ref(), b": ", value.as_bytes()]);
    }
    // A cache may choose a lifetime for a response that states none, and would then hide that this server has stopped.
    if headers.iter().all(|(name, _)| name != CACHE_CONTROL) {
        line(&[b"cache-control: no-store"]);
    }
    // The router states the length itself, since it leaves out the body of its response to `HEAD`.
    let is_framed = headers.iter().any(|(name, _)| name == CONTENT_LENGTH || name == TRANSFER_ENCODING);
    if *status != StatusCode::NO_CONTENT && !is_framed {
        line(&[b"content-length: ", body.len().to_string().as_bytes()]);
    }
    match persistence {
        Persistence::Keep => {}
        Persistence::KeepAndConfirm => line(&[b"connection: keep-alive"]),
        Persistence::Close => line(&[b"connection: close"]),
    }
    line(&[]);
    bytes.extend_from_slice(body_start);
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(version: &str, headers: &str) -> Result<Head, StatusCode> {
        Head::parse(format!("POST / HTTP/{version}\r\n{headers}\r\n\r\n").as_bytes()).map(Option::unwrap)
    }

    #[test]
    fn a_body_whose_end_is_ambiguous_is_refused() {
        for (version, headers) in [
            ("1.1", "content-length: 1\r\ncontent-length: 2"),
            ("1.1", "content-length: 1\r\ntransfer-encoding: chunked"),
            ("1.1", "transfer-encoding: chunked\r\ntransfer-encoding: chunked"),
            ("1.1", "transfer-encoding: gzip, chunked"),
            ("1.1", "transfer-encoding : chunked"),
            ("1.0", "transfer-encoding: chunked"),
            ("1.1", "content-length: +1"),
            ("1.1", "content-length: 1, 1"),
            ("1.1", "content-length:"),
            ("1.1", "content-length: 99999999999999999999"),
        ] {
            assert_eq!(parse(version, headers), Err(StatusCode::BAD_REQUEST), "{headers}");
        }
        assert_eq!(parse("1.1", "Content-Length: 7 \r\ncontent-length: 7").unwrap().framing, Framing::Length(7));
        assert_eq!(parse("1.1", "Transfer-Encoding: Chunked").unwrap().framing, Framing::Chunked);
    }

    #[test]
    fn a_connection_is_kept_as_its_version_and_its_headers_ask() {
        for (version, headers, persistence) in [
            ("1.1", "host: a", Persistence::Keep),
            ("1.1", "Connection: TE, Close", Persistence::Close),
            ("1.0", "host: a", Persistence::Close),
            ("1.0", "Connection: Keep-Alive", Persistence::KeepAndConfirm),
        ] {
            assert_eq!(parse(version, headers).unwrap().persistence, persistence);
        }
    }

    #[test]
    fn a_head_is_limited_in_its_bytes_and_its_headers() {
        for headers in [format!("a: {}", "b".repeat(UNCHARGED_BYTES_MAX)), ["a: b"; HEADERS_MAX + 1].join("\r\n")] {
            assert_eq!(parse("1.1", &headers), Err(StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE));
        }
    }
}
