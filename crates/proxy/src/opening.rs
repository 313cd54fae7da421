//! How a connection begins: encryption is declined, and then it starts a session or cancels another's statement.

use super::{
    problem::{Checked, Problem},
    wire::Wire,
};
use pgwire::messages::{
    DecodeContext, Message, ProtocolVersion,
    cancel::CancelRequest,
    response::SslResponse,
    startup::{GssEncRequest, NegotiateProtocolVersion, SecretKey, SslRequest, Startup},
};
use std::{
    collections::{BTreeMap, HashMap},
    sync::{Mutex, MutexGuard},
    time::Duration,
};
use tokio::sync::watch;

pub const CLIENTS_MAX: usize = 200;
const PATIENCE: Duration = Duration::from_secs(10);

/// The open sessions, by the number and the secret with which their statements can be cancelled.
#[derive(Default)]
pub struct Clients(Mutex<HashMap<(i32, i32), watch::Sender<bool>>>);

/// One session's place among them.
pub struct Seat<'a> {
    pub key: (i32, i32),
    pub is_cancelled: watch::Sender<bool>,
    clients: &'a Clients,
}

/// Returns what the client says of itself, unless it came only to cancel.
pub fn open(wire: &mut Wire, clients: &Clients) -> Checked<Option<BTreeMap<String, String>>> {
    wire.socket().set_nodelay(true)?;
    wire.socket().set_read_timeout(Some(PATIENCE))?;
    let mut frame = wire.opening()?;
    for _ in 0..2 {
        if SslRequest::is_ssl_request_packet(&frame) || GssEncRequest::is_gss_enc_request_packet(&frame) {
            wire.send(SslResponse::Refuse);
            wire.flush()?;
            frame = wire.opening()?;
        }
    }
    let context = DecodeContext::new(ProtocolVersion::PROTOCOL3_0);
    if CancelRequest::is_cancel_request_packet(&frame) {
        if let Ok(Some(CancelRequest { pid, secret_key: SecretKey::I32(secret), .. })) =
            Message::decode(&mut frame, &context)
        {
            clients.lock().get(&(pid, secret)).map(|is_cancelled| is_cancelled.send_replace(true));
        }
        return Ok(None);
    }
    let Ok(Some(Startup { protocol_number_minor, parameters, .. })) = Message::decode(&mut frame, &context) else {
        return Err(Problem::protocol("this port speaks version 3 of PostgreSQL's protocol"));
    };
    let extensions: Vec<_> = parameters.keys().filter(|name| name.starts_with("_pq_.")).cloned().collect();
    if protocol_number_minor > 0 || !extensions.is_empty() {
        wire.send(NegotiateProtocolVersion::new(ProtocolVersion::PROTOCOL3_0.into(), extensions));
    }
    wire.socket().set_read_timeout(None)?;
    Ok(Some(parameters))
}

impl Clients {
    pub fn admit(&self) -> Checked<Seat<'_>> {
        let mut clients = self.lock();
        if clients.len() >= CLIENTS_MAX {
            return Err(Problem::new("53300", format!("the proxy already has {CLIENTS_MAX} clients")));
        }
        let (key, is_cancelled) = ((rand::random_range(1..i32::MAX), rand::random()), watch::Sender::new(false));
        clients.insert(key, is_cancelled.clone());
        Ok(Seat { key, is_cancelled, clients: self })
    }

    fn lock(&self) -> MutexGuard<'_, HashMap<(i32, i32), watch::Sender<bool>>> {
        self.0.lock().expect("nothing panics with this lock")
    }
}

impl Drop for Seat<'_> {
    fn drop(&mut self) {
        self.clients.lock().remove(&self.key);
    }
}
