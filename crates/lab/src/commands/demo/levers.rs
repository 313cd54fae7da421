//! What the app may ask of a demo, and of no real network: make a server lie, and authorise this phone's key.

use crate::{
    Sandbox,
    liar::{Liar, Lie},
    openhand,
    openhand::{OpenhandError, Rules},
};
use anyhow::Result;
use axum::{
    Json, Router,
    body::Bytes,
    extract::{DefaultBodyLimit, Request, State},
    http::{
        HeaderMap, StatusCode,
        header::{CONTENT_TYPE, HOST, ORIGIN},
        uri::Authority,
    },
    middleware::{self, Next},
    response::{IntoResponse, Response},
    routing::{get, post},
};
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::{Value, json};
use std::sync::Arc;
use troth_client::{LightClient, Limits, Outcome, Servers};
use troth_model::{Ending, Network, PublicKey, SecretKey, Signature};

use super::story::OWNER;

/// The hints invite the visitor to kill the three before it.
const LYING_SERVER: usize = 3;
/// Those that the next query for a fund's rows shows. The others wait for a second query, a write or a timeout.
const LIES: [Lie; 3] = [Lie::OmitRow, Lie::AlterRow, Lie::AnswerAnother];
const BODY_BYTES_MAX: usize = 1 << 10;

pub struct Levers {
    liar: Liar,
    /// The charity's own phone, which goes past the liar.
    phone: LightClient,
    key: SecretKey,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Switch {
    /// Null is the truth, but the field must be there.
    #[serde(deserialize_with = "Option::deserialize")]
    lie: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Grant {
    key: PublicKey,
    proof: Signature,
}

/// In the form of RFC 9457, as a server's are.
struct Problem(StatusCode, String);

impl Levers {
    /// Also returns the network as the app is to see it, with the liar in the place of its server.
    pub async fn fit(sandbox: &Sandbox) -> Result<(Self, Network)> {
        let mut network = sandbox.network().clone();
        let phone = LightClient::new(&Servers::new(&network)?, Limits::default());
        let url = &mut network.servers[LYING_SERVER].url;
        let liar =
            Liar::start(LIES[0], url, openhand::catalogue(Rules::Safeguarded).with_quotas_and_governance().into())
                .await?;
        liar.switch(None);
        *url = liar.url().into();
        Ok((Self { liar, phone, key: sandbox.keys().of(OWNER).clone() }, network))
    }

    pub fn routes(self) -> Router {
        Router::new()
            .route("/liar", get(liar).put(switch))
            .route("/grant", post(grant))
            .layer(DefaultBodyLimit::max(BODY_BYTES_MAX))
            .layer(middleware::from_fn(only_for_the_app))
            .with_state(Arc::new(self))
    }
}

async fn liar(State(levers): State<Arc<Levers>>) -> Json<Value> {
    Json(json!({ "server": LYING_SERVER, "lie": levers.liar.lie().map(Lie::name), "lies": LIES.map(Lie::name) }))
}

async fn switch(levers: State<Arc<Levers>>, body: Bytes) -> Result<Json<Value>, Problem> {
    let unknown = || Problem(StatusCode::BAD_REQUEST, format!("the lies are {}", LIES.map(Lie::name).join(", ")));
    let named = |name: String| LIES.into_iter().find(|lie| lie.name() == name).ok_or_else(unknown);
    levers.liar.switch(read::<Switch>(&body)?.lie.map(named).transpose()?);
    Ok(liar(levers).await)
}

/// Asking twice is harmless: the second grant is rejected, and the key is found to be the charity's already.
async fn grant(State(levers): State<Arc<Levers>>, body: Bytes) -> Result<Json<Value>, Problem> {
    let (Grant { key, proof }, phone) = (read(&body)?, &levers.phone);
    let grant = format!("GRANT KEY '{key}' TO 'A visitor' WITH PROOF '{proof}'");
    let ending = match openhand::write(phone, &levers.key, &grant).await? {
        Outcome::Included { receipt, .. } => receipt.ending,
        Outcome::Expired(_) => return Err(Problem(StatusCode::SERVICE_UNAVAILABLE, "the grant expired".into())),
        Outcome::Unknown(error) => return Err(OpenhandError::from(error).into()),
    };
    if let Ending::Rejected(reason) | Ending::Aborted(reason) = ending {
        let held = format!("SELECT member FROM troth_keys WHERE key = '\\x{key}' AND member = {OWNER}");
        if openhand::ask(phone, &held).await?.rows.is_empty() {
            return Err(Problem(StatusCode::CONFLICT, reason.to_string()));
        }
    }
    Ok(Json(json!({ "charity": OWNER })))
}

/// Whatever content type the request names.
fn read<T: DeserializeOwned>(body: &[u8]) -> Result<T, Problem> {
    serde_json::from_slice(body).map_err(|error| Problem(StatusCode::BAD_REQUEST, error.to_string()))
}

/// Any page that the visitor has open can send a request to loopback, and so could ask for a key.
async fn only_for_the_app(request: Request, next: Next) -> Response {
    match is_from_the_app(request.headers()) {
        true => next.run(request).await,
        false => {
            Problem(StatusCode::FORBIDDEN, "only the app that this demo serves may ask this".into()).into_response()
        }
    }
}

/// The host must be loopback by name too. Otherwise a site could point its own name here, and be the same origin.
fn is_from_the_app(headers: &HeaderMap) -> bool {
    let Some(Ok(host)) = headers.get(HOST).map(|host| Authority::try_from(host.as_bytes())) else { return false };
    ["127.0.0.1", "localhost"].contains(&host.host())
        && headers.get(ORIGIN).is_none_or(|origin| *origin == format!("http://{host}"))
}

impl From<OpenhandError> for Problem {
    fn from(error: OpenhandError) -> Self {
        Self(StatusCode::SERVICE_UNAVAILABLE, error.to_string())
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let Self(status, detail) = self;
        let body = json!({ "status": status.as_u16(), "title": status.canonical_reason(), "detail": detail });
        (status, [(CONTENT_TYPE, "application/problem+json")], body.to_string()).into_response()
    }
}
