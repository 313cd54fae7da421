//! Errors in the form of RFC 9457. Programs may rely on `code`; `detail` is for people.

use axum::{
    body::Bytes,
    http::{HeaderValue, StatusCode, header},
    response::{IntoResponse, Response},
};
use serde::Serialize;
use strum::{EnumMessage, IntoStaticStr, VariantArray};
use troth_model::WIRE_VERSION;
use utoipa::ToSchema;

use super::metrics::count_refusal;
use troth_node::Refusal;

pub const MEDIA_TYPE: &str = "application/problem+json";
const WHERE_TO_LOOK: &str = "GET /v1/openapi.json lists the paths and their methods";

/// An error in the form of RFC 9457. It proves nothing, and another server may answer.
#[derive(Serialize, ToSchema)]
pub struct Problem<'a> {
    status: u16,
    /// The usual name of the status.
    title: &'a str,
    code: Code,
    /// For people. It may change.
    detail: &'a str,
    /// Only with the refusal of a write: a `BacklogProof` in hex. See "Backlog notes" in docs/protocol.md.
    #[serde(skip_serializing_if = "String::is_empty")]
    #[schema(required = false, pattern = "^[0-9a-f]*$")]
    backlog: String,
    /// Only with `other_version`: the version of the protocol that this server speaks.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    wire_version: Option<u8>,
}

/// What went wrong. Programs may rely on it.
#[derive(Clone, Copy, Serialize, ToSchema, EnumMessage, IntoStaticStr, VariantArray)]
#[strum(serialize_all = "snake_case")]
#[serde(rename_all = "snake_case")]
pub enum Code {
    /// The body or a parameter does not decode.
    Malformed,
    /// The message is in a version of the protocol that this server does not speak.
    OtherVersion,
    /// The transaction's signature is not its signer's, or was made for another network.
    BadSignature,
    /// No block may include the transaction: it has expired, or expires too late, or its key is not a member's.
    Inadmissible,
    /// The query decodes, but cannot be proven as it stands.
    Unanswerable,
    /// No endpoint has this path.
    NoSuchPath,
    /// The path takes other methods, which `Allow` names.
    WrongMethod,
    /// The body is over the endpoint's limit.
    TooLarge,
    /// The server has no room for the request now. A transaction that is refused so may still commit.
    Busy,
    /// The server has not caught up since it started.
    CatchingUp,
    /// The request's floor or moment is later than the server's newest header, or a quorum is over a second ahead of it.
    Behind,
    /// The server could not get enough voters to stamp the nonce with the time.
    NoReading,
    /// The server is stopping.
    Stopping,
}

impl Code {
    pub fn status(self) -> StatusCode {
        match self {
            Self::Malformed | Self::OtherVersion | Self::BadSignature | Self::Inadmissible | Self::Unanswerable => {
                StatusCode::BAD_REQUEST
            }
            Self::NoSuchPath => StatusCode::NOT_FOUND,
            Self::WrongMethod => StatusCode::METHOD_NOT_ALLOWED,
            Self::TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            Self::Busy => StatusCode::TOO_MANY_REQUESTS,
            Self::CatchingUp | Self::Behind | Self::NoReading | Self::Stopping => StatusCode::SERVICE_UNAVAILABLE,
        }
    }

    fn respond(self, detail: &str) -> Response {
        count_refusal(self);
        respond(self.status(), self.body(detail, &[]))
    }

    fn body(self, detail: &str, backlog: &[u8]) -> Bytes {
        let (status, title) = (self.status().as_u16(), self.status().canonical_reason().unwrap_or_default());
        let wire_version = matches!(self, Self::OtherVersion).then_some(WIRE_VERSION);
        serde_json::to_vec(&Problem { status, title, code: self, detail, backlog: hex::encode(backlog), wire_version })
            .expect("it is plain data")
            .into()
    }
}

/// A [`Refusal`] as the error of a route.
#[derive(Debug)]
pub struct Refused(pub Refusal);

impl<E: Into<Refusal>> From<E> for Refused {
    fn from(cause: E) -> Self {
        Self(cause.into())
    }
}

impl IntoResponse for Refused {
    fn into_response(self) -> Response {
        let code = match self.0 {
            Refusal::Malformed(_) => Code::Malformed,
            Refusal::OtherVersion(_) => Code::OtherVersion,
            Refusal::TooLarge(_) => Code::TooLarge,
            Refusal::BadSignature => Code::BadSignature,
            Refusal::Inadmissible(_) => Code::Inadmissible,
            Refusal::Unanswerable(_) => Code::Unanswerable,
            Refusal::Busy | Refusal::NotTaken | Refusal::Overloaded { .. } | Refusal::HeldBack { .. } => Code::Busy,
            Refusal::CatchingUp => Code::CatchingUp,
            Refusal::Behind(_) | Refusal::Lagging(_) => Code::Behind,
            Refusal::NoReading => Code::NoReading,
            Refusal::Stopping => Code::Stopping,
        };
        let backlog = if let Refusal::Overloaded { proof } = &self.0 { &proof[..] } else { &[] };
        count_refusal(code);
        respond(code.status(), code.body(&self.0.to_string(), backlog))
    }
}

pub async fn no_such_path() -> Response {
    Code::NoSuchPath.respond(WHERE_TO_LOOK)
}

pub async fn wrong_method() -> Response {
    Code::WrongMethod.respond(WHERE_TO_LOOK)
}

/// Whether the same request may do better soon, and so the reply says `Retry-After`.
pub fn will_pass(status: StatusCode) -> bool {
    matches!(status, StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE)
}

fn respond(status: StatusCode, body: Bytes) -> Response {
    let mut response = (status, body).into_response();
    let headers = response.headers_mut();
    headers.insert(header::CONTENT_TYPE, HeaderValue::from_static(MEDIA_TYPE));
    if will_pass(status) {
        headers.insert(header::RETRY_AFTER, HeaderValue::from_static("1"));
        headers.insert(header::ACCESS_CONTROL_EXPOSE_HEADERS, HeaderValue::from_static("retry-after"));
    }
    response
}
