//! The health checks, and a view of the running server for the port for monitoring.

use axum::{extract::State, http::StatusCode};
use parking_lot::Mutex;
use std::sync::{Arc, Weak};
use troth_client::Abstention;
use troth_node::Service;

use super::{Api, STALL_MAX, Status, openapi::Busy};

/// A server starts afresh after a state sync, while the port for monitoring stays open.
static SERVING: Mutex<Weak<Api>> = Mutex::new(Weak::new());
/// Held by [`inspect`], which may wait for the disk, and so must not hold [`SERVING`].
static INSPECTING: Mutex<()> = Mutex::new(());

pub type Verdict = (StatusCode, String);

/// Say that the process is running
///
/// It passes during a halt too, since a restart would not end that.
#[utoipa::path(get, path = "/livez", responses((status = OK, description = "`ok`", body = String), Busy))]
pub async fn livez() -> Verdict {
    verdict(Ok(()))
}

/// Say whether this server gives current answers
#[utoipa::path(
    get,
    path = "/readyz",
    responses(
        (status = OK, description = "`ok`", body = String),
        (status = SERVICE_UNAVAILABLE, description = "Why it is not ready", body = String),
        Busy
    )
)]
pub(super) async fn readyz(State(api): State<Arc<Api>>) -> Verdict {
    explain_readiness(&api.service)
}

/// The same for the port for monitoring, which is also open while the port for clients is not.
pub async fn process_readyz() -> Verdict {
    let not_serving = || verdict(Err("it is opening or fetching its state"));
    SERVING.lock().upgrade().map_or_else(not_serving, |api| explain_readiness(&api.service))
}

/// A veto, or a wait for absent validators, is the cause of whatever else is wrong.
fn explain_readiness(service: &Service) -> Verdict {
    let is_waiting = service.status.wait().is_some() || service.status.vetoed_at().is_some();
    let wait = advice(service).filter(|_| is_waiting);
    verdict(readiness(service).map_err(|reason| wait.as_deref().unwrap_or(reason)))
}

pub(super) fn advice(Service { status, .. }: &Service) -> Option<String> {
    let awaited = status.wait().map(|wait| wait.absent);
    let awaits_later_data = status.awaits_later_data();
    Abstention {
        awaits_later_data,
        replaced: status.is_replaced(),
        restore: status.restore(),
        restore_stuck: status.is_stuck(),
        suspect: status.is_suspect(),
        vetoed_at: status.vetoed_at(),
        awaited,
    }
    .advice("FOLDER")
}

fn verdict(check: Result<(), &str>) -> Verdict {
    match check {
        Ok(()) => (StatusCode::OK, "ok\n".into()),
        Err(reason) => (StatusCode::SERVICE_UNAVAILABLE, format!("not ready: {reason}\n")),
    }
}

pub(super) fn readiness(Service { states, status, .. }: &Service) -> Result<(), &'static str> {
    let (_, published) = *states.last_published().ok_or("it has not caught up since it started")?;
    let faults = [
        (status.clock_error_ms().is_some(), "its clock is wrong"),
        (states.is_behind() || states.newest().is_err(), "it is over a second behind the chain"),
        (published.elapsed() > STALL_MAX, "it has had no new header for over five seconds"),
        (status.is_outdated(), "its upstreams do not show that its newest header is recent"),
        (status.is_sitting_out(), "it does not vote yet"),
        (status.cannot_stamp(), "it does not sign the time yet"),
    ];
    faults.into_iter().find(|(is_so, _)| *is_so).map_or(Ok(()), |(_, reason)| Err(reason))
}

pub(super) fn note_serving(api: &Arc<Api>) {
    *SERVING.lock() = Arc::downgrade(api);
}

/// Waits for any call of [`inspect`] to end, which would otherwise keep the store open.
pub fn note_stopped() {
    *SERVING.lock() = Weak::new();
    drop(INSPECTING.lock());
}

/// Returns `None` unless the port for clients is open.
pub fn inspect<T>(look: impl FnOnce(&Status, &Service) -> T) -> Option<T> {
    let _inspecting = INSPECTING.lock();
    let api = SERVING.lock().upgrade();
    api.map(|api| look(&api.status(), &api.service))
}
