//! A light client that speaks PostgreSQL's protocol. `docs/proxy.md` says what a client may expect.
//!
//! Each client has a thread. Its `connection` turns messages into calls on a `session`, which sorts each statement:
//! - one on the ledger's tables is read by `troth_sql`, and proven through `ledger` as part of a `transaction`;
//! - `control` statements, such as BEGIN and SET, change only the session;
//! - a query on PostgreSQL's own catalogues, or on no table, is answered by `local`, which can see no row of the ledger.

mod connection;
mod control;
mod copy;
#[doc(hidden)]
pub mod fuzzing;
mod idioms;
mod ledger;
mod lists;
mod local;
mod memory;
mod opening;
mod peer;
mod prepared;
mod problem;
mod session;
mod settings;
mod spool;
mod sqlstate;
mod transaction;
mod types;
mod unnest;
mod wire;

use std::{io, net::TcpListener, sync::Arc, thread, time::Duration};
use tokio::runtime::Runtime;
use troth_client::LightClient;
use troth_model::SecretKey;
use troth_sql::Writer;

/// `local` walks a query by recursion, and this is ample for the longest that it takes.
const STACK_BYTES: usize = 32 << 20;

/// What all connections share. They are one phone, so none is shown an older state than another has seen.
struct Proxy {
    light_client: LightClient,
    key: Option<SecretKey>,
    writer: Option<Writer>,
    runtime: Runtime,
    clients: opening::Clients,
    unused_types: session::UnusedTypes,
    note: fn(&str),
}

/// Serves all who connect, for ever. The listener must be on loopback, since nothing checks an answer after it has left.
///
/// Writes are signed with `key`. What the operator should know, such as that a server lied, is passed to `note`.
pub fn serve(
    listener: TcpListener,
    light_client: LightClient,
    key: Option<SecretKey>,
    runtime: Runtime,
    note: fn(&str),
) -> ! {
    let writer = key.as_ref().map(|key| light_client.signing_writer(key));
    let (clients, unused_types) = Default::default();
    let proxy = Arc::new(Proxy { light_client, key, writer, runtime, clients, unused_types, note });
    loop {
        let served = listener.accept().and_then(|(socket, _)| {
            // Each thread holds one count, also while its client has said nothing.
            if Arc::strong_count(&proxy) > 2 * opening::CLIENTS_MAX {
                return Err(io::Error::other("too many are open"));
            }
            let proxy = proxy.clone();
            thread::Builder::new().stack_size(STACK_BYTES).spawn(move || connection::serve(socket, &proxy))
        });
        if let Err(error) = served {
            note(&format!("A connection was turned away: {error}"));
            thread::sleep(Duration::from_millis(20));
        }
    }
}
