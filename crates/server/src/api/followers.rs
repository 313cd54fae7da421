//! What mirrors ask of whomever they follow: blocks, and stamps on their batches of nonces. Anyone may ask.

use axum::{
    Extension,
    body::Body,
    extract::{RawQuery, State},
    http::{HeaderName, HeaderValue, header::CACHE_CONTROL},
    response::IntoResponse,
};
use std::{
    sync::{Arc, LazyLock},
    time::Duration,
};
use tokio::{
    sync::oneshot,
    time::{Instant, sleep, timeout},
};
use troth_client::WIRE_VERSION_HEADER;
use troth_model::{EpochProof, Hash, Height, Malformed, TimeReading, WIRE_VERSION, wire};
use utoipa::ToSchema;

use super::{
    Admission, Api, Refused, has_flag,
    openapi::{BINARY, Binary},
};
use crate::transport::{admission::policy::CHEAP_PAGES, routing::Response};
use troth_node::{Refusal, feed::Excerpt};

/// These replies answer requests that name no version, and their bodies do not start with one.
const VERSIONED: [(&str, u16); 1] = [(WIRE_VERSION_HEADER, WIRE_VERSION as u16)];
/// How long a request waits for its first block, for its turn at the log, or for a thread.
const WAIT_MAX: Duration = Duration::from_secs(2);
/// The log also serves consensus. So all followers take turns at it, and it rests this many times as long as each took.
const LOG_REST: u32 = 4;
const CLOSE_BEHIND: u64 = 2;
const LOG_TURN: Duration = Duration::from_millis(20);

/// The 32 bytes of a `Hash`.
#[derive(ToSchema)]
#[schema(value_type = String, format = Binary, min_length = 32, max_length = 32)]
struct Root(());

/// Give a mirror a run of final blocks
///
/// Replies once there is a block at that height, or 2 s have passed.
#[utoipa::path(
    get,
    path = "/v1/blocks",
    params(
        ("from" = u64, Query, description = "The height of the first block", format = "uint64"),
        ("catalogue" = Option<String>, Query, description = "The hash of a catalogue that the run need not carry, in hex", pattern = "^[0-9a-f]{64}$", nullable = false),
        ("epoch" = Option<u64>, Query, description = "The newest epoch whose committee the caller knows. It is 0 unless given", format = "uint64", nullable = false)
    ),
    responses(
        (status = OK, description = "A `Run`: section 10 of docs/protocol.md", body = Binary, content_type = BINARY),
        Refused
    )
)]
pub async fn blocks(
    State(api): State<Arc<Api>>,
    admission: Extension<Admission>,
    RawQuery(query): RawQuery,
) -> Result<impl IntoResponse, Refused> {
    let (from, catalogue, epoch) =
        query.as_deref().and_then(parse_query).ok_or(Malformed("request: write /v1/blocks?from=HEIGHT"))?;
    let (states, feed) = (api.service.states.clone(), &api.service.feed);
    let mut through = states.certified()?.header.height;
    if through < from {
        states.newest()?;
        through = timeout(WAIT_MAX, states.reached(from)).await.map_or(through, |newest| newest.header.height);
    }
    let through = states.epochs.end_of(from).map_or(through, |end| end.min(through));

    let mut excerpt = feed.recent(from, through);
    if feed.has_log() && excerpt.is_empty() && from <= through {
        excerpt = api.read_log(from, through).await?;
    }
    // Anyone can ask for megabytes of old blocks. One who follows closely asks for a block or two.
    let pages = if from.0.saturating_add(CLOSE_BEHIND) > through.0 { CHEAP_PAGES } else { 0 };
    let reply = api.worker_pools.run(&admission.caller, pages, move || excerpt.prove(from, catalogue, epoch, &states));
    // No limit counts the blocks that were read from the log, so they must not pile up in a queue.
    let reply = timeout(WAIT_MAX, reply).await.map_err(|_| Refusal::Busy)??;
    Ok((VERSIONED, [(CACHE_CONTROL, "no-store")], reply))
}

/// The first height that is wanted, the hash of the follower's catalogue if it names one, and the follower's epoch.
fn parse_query(query: &str) -> Option<(Height, Option<Hash>, u64)> {
    let (mut from, mut catalogue, mut epoch) = (None, None, 0);
    for part in query.split('&') {
        match part.split_once('=')? {
            ("from", height) => from = Some(Height(height.parse().ok()?)),
            ("catalogue", hash) => catalogue = Some(Hash(hex::FromHex::from_hex(hash).ok()?)),
            ("epoch", number) => epoch = number.parse().ok()?,
            _ => return None,
        }
    }
    Some((from?, catalogue, epoch))
}

/// Give the proofs that an epoch and each later one have ended
///
/// A server gives them even before it has caught up. The reply is empty if that epoch is the newest that it knows.
#[utoipa::path(
    get,
    path = "/v1/epochs",
    params(
        ("after" = u64, Query, description = "The newest epoch whose committee the caller knows", format = "uint64"),
        ("brief" = Option<String>, Query, description = "Asks only for the hash of the last proof's header. It takes no value")
    ),
    responses(
        (status = OK, description = "`EpochProof`s, one after another: section 4 of docs/protocol.md", body = Binary, content_type = BINARY),
        Refused
    )
)]
pub async fn epochs(State(api): State<Arc<Api>>, RawQuery(query): RawQuery) -> Result<impl IntoResponse, Refused> {
    let after =
        query.as_deref().and_then(|query| query.split('&').find_map(|part| part.strip_prefix("after="))?.parse().ok());
    let after = after.ok_or(Malformed("request: write /v1/epochs?after=EPOCH"))?;
    let mut reply = api.service.states.epochs_after(after);
    if has_flag(query.as_deref(), "brief") {
        reply = EpochProof::decode_all(&reply)?.last().map(|proof| proof.header.hash().0.into()).unwrap_or_default();
    }
    Ok((VERSIONED, [(CACHE_CONTROL, "no-store")], reply))
}

/// Have voters stamp a mirror's batch of nonces with the time
///
/// A whole batch of a mirror's is one leaf in this server's, so it costs the voters what one phone's nonce does.
#[utoipa::path(
    post,
    path = "/v1/time",
    params(("strict" = Option<String>, Query, description = "Asks for the 2f + 1 stamps that a strict read needs. It takes no value")),
    request_body(description = "The root of the batch", content = Root, content_type = BINARY),
    responses(
        (status = OK, description = "A `TimeReading`: section 8 of docs/protocol.md", body = Binary, content_type = BINARY),
        Refused
    )
)]
pub async fn time(
    State(api): State<Arc<Api>>,
    RawQuery(flags): RawQuery,
    body: Body,
) -> Result<impl IntoResponse, Refused> {
    let bytes_max = size_of::<Hash>();
    let body = axum::body::to_bytes(body, bytes_max).await.map_err(|_| Refusal::TooLarge(bytes_max))?;
    Ok((VERSIONED, wire::encode(&begin_reading(&api, flags.as_deref(), &body)?.await?)))
}

/// The same without the router's types. In an appeal there is one such request for each query.
pub fn time_directly(api: &Api, flags: Option<&str>, body: &[u8]) -> impl Future<Output = Response> + use<> {
    static VERSION: LazyLock<HeaderValue> = LazyLock::new(|| HeaderValue::from_static(WIRE_VERSION.to_string().leak()));
    let reading = begin_reading(api, flags, body);
    async move {
        let reading = async { reading?.await }.await;
        let mut response = Response::binary(reading.map(|reading| wire::encode(&reading)).map_err(Refused)).await;
        if response.status.is_success() {
            response.headers.push((const { HeaderName::from_static(WIRE_VERSION_HEADER) }, VERSION.clone()));
        }
        response
    }
}

fn begin_reading(
    api: &Api,
    flags: Option<&str>,
    body: &[u8],
) -> Result<impl Future<Output = Result<TimeReading, Refusal>> + use<>, Refusal> {
    if body.len() > size_of::<Hash>() {
        return Err(Refusal::TooLarge(size_of::<Hash>()));
    }
    if !api.service.states.has_answered() {
        return Err(Refusal::CatchingUp);
    }
    let leaf = wire::decode(body, size_of::<Hash>(), "root of a batch")?;
    Ok(api.service.readings.stamp(leaf, has_flag(flags, "strict")))
}

/// Name a height at which a validator can begin after a state sync
///
/// A mirror has none to offer.
#[utoipa::path(
    get,
    path = "/v1/anchor",
    responses(
        (status = OK, description = "An `Anchor`: section 10 of docs/protocol.md", body = Binary, content_type = BINARY),
        Refused
    )
)]
pub async fn anchor(
    State(api): State<Arc<Api>>,
    admission: Extension<Admission>,
) -> Result<impl IntoResponse, Refused> {
    let anchor = if admission.validator.is_some() || admission.accepts_stale {
        api.service.states.anchor_for_validator()
    } else {
        api.service.states.anchor()
    };
    Ok((VERSIONED, [(CACHE_CONTROL, "no-store")], wire::encode(&*anchor?)))
}

impl Api {
    async fn read_log(&self, from: Height, through: Height) -> Result<Excerpt, Refusal> {
        let turn = timeout(WAIT_MAX, self.log_turn.clone().lock_owned()).await.map_err(|_| Refusal::Busy)?;
        let ((reply, read), feed) = (oneshot::channel(), self.service.feed.clone());
        // A task of its own, so that a follower cannot cut the log's rest short by hanging up.
        tokio::spawn(async move {
            let (began, mut excerpt) = (Instant::now(), Excerpt::default());
            for height in (from.0..=through.0).map(Height) {
                let Some(block) = feed.stored_block(height).await else { break };
                excerpt.push(block);
                if excerpt.is_full() || began.elapsed() > LOG_TURN {
                    break;
                }
            }
            let took = began.elapsed();
            drop(reply.send(excerpt));
            sleep(took * LOG_REST).await;
            drop(turn);
        });
        read.await.map_err(|_| Refusal::Stopping)
    }
}
