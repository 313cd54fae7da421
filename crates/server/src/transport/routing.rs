//! What passes between a connection and the endpoints. Both a request and its response are whole and in memory, but for [`Response::rest`].

use axum::{
    Router,
    body::{Body, Bytes},
    http::{
        HeaderName, HeaderValue, Method, StatusCode, Uri,
        header::{ACCESS_CONTROL_EXPOSE_HEADERS, CONTENT_TYPE},
    },
    response::IntoResponse,
};
use futures::future::BoxFuture;
use std::sync::Arc;
use tower_service::Service;
use troth_client::MOVED_HEADER;
use troth_model::Height;

use super::{
    admission::{connection_table::Slot, scheduler::Caller},
    early_reading::EarlyReading,
    problem::Refused,
};

pub const BINARY: &str = "application/octet-stream";

pub type Handler = Arc<dyn Fn(Request) -> BoxFuture<'static, Response> + Send + Sync>;

pub struct Request {
    pub method: Method,
    pub target: Uri,
    pub body: Bytes,
    pub admission: Admission,
}

/// What an endpoint is told about its request's connection.
#[derive(Clone)]
pub struct Admission {
    /// The validator that sent the request, if one did.
    pub validator: Option<usize>,
    /// Whether a certified state of any age will do, from a server that has not caught up since its start.
    pub accepts_stale: bool,
    /// Whether the response may have a [`Response::rest`].
    pub accepts_split: bool,
    pub caller: Arc<Caller>,
    pub slot: Arc<Slot>,
    /// Only a connection's first request can have one.
    pub early_reading: Option<Arc<EarlyReading>>,
}

pub struct Response {
    pub status: StatusCode,
    pub headers: Vec<(HeaderName, HeaderValue)>,
    pub body: Bytes,
    /// A short end of the body that is not known yet. The start is sent meanwhile.
    pub rest: Option<BoxFuture<'static, Vec<u8>>>,
}

impl Request {
    pub async fn route(self, mut router: Router) -> Response {
        let mut request = axum::extract::Request::new(Body::from(self.body));
        *request.method_mut() = self.method;
        *request.uri_mut() = self.target;
        request.extensions_mut().insert(self.admission);
        let Ok(response) = router.call(request).await;
        Response::collect(response).await
    }
}

impl Response {
    pub fn empty(status: StatusCode) -> Self {
        Self { status, headers: Vec::new(), body: Bytes::new(), rest: None }
    }

    /// The response of an endpoint that was called without the router.
    pub async fn binary(reply: Result<Vec<u8>, Refused>) -> Self {
        match reply {
            Ok(reply) => {
                let headers = vec![(CONTENT_TYPE, const { HeaderValue::from_static(BINARY) })];
                Self { status: StatusCode::OK, headers, body: reply.into(), rest: None }
            }
            Err(refused) => Self::collect(refused.into_response()).await,
        }
    }

    /// A client stays with one server, so without this it might hear of no move until that server, the last it knows, has moved too.
    pub fn telling_of_move(mut self, height: Height) -> Self {
        self.headers.extend([
            (HeaderName::from_static(MOVED_HEADER), height.0.into()),
            (ACCESS_CONTROL_EXPOSE_HEADERS, HeaderValue::from_static(MOVED_HEADER)),
        ]);
        self
    }

    pub async fn collect(response: axum::response::Response) -> Self {
        let status = response.status();
        let headers = response.headers().iter().map(|(name, value)| (name.clone(), value.clone())).collect();
        let body = axum::body::to_bytes(response.into_body(), usize::MAX).await.expect("a reply is in memory already");
        Self { status, headers, body, rest: None }
    }
}
