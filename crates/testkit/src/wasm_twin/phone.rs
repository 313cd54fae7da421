//! The whole wasm phone, from SQL to rows, with clocks that a test sets and servers that are plain functions.

use super::{assert_agrees, node::Core};
use crate::{TestChain, TestClient};
use serde_json::{Value as Json, json};
use std::{fmt::Display, time::Duration};
use troth_client::{Error, Limits, Now};
use troth_model::{Datum, Network, Request};

pub struct WasmClient(Core);

impl WasmClient {
    /// `None` unless `TROTH_TWIN` is set. Of the `limits` it takes those that JavaScript can set.
    pub fn new(network: &Network, servers: usize, limits: Limits, seed: [u8; 32]) -> Option<Self> {
        Core::new(network, servers, limits, seed).map(Self)
    }

    pub fn prefer(&self, server: usize) {
        self.0.send("prefer", json!([server]));
    }

    /// Sets its clocks, and what it has on disk.
    pub fn set(&self, now: Now, stored: &[u8]) {
        self.0.send("set", json!([now.wall, now.steady.as_secs_f64() * 1000.0, hex::encode(stored)]));
    }

    pub fn stored(&self) -> Vec<u8> {
        bytes(&self.0.send("stored", json!([])))
    }

    /// Returns its [`ending`]. `servers` is given a server's number and the request, and `None` is a status of 400.
    pub fn select(&self, sql: &str, mut servers: impl FnMut(usize, &Request) -> Option<Vec<u8>>) -> Json {
        let mut said = self.0.send("select", json!([sql]));
        while let Some(server) = said["call"].as_u64() {
            let reply = servers(server as usize, &Request::decode(&bytes(&said["body"])).expect("it is a query"));
            said = self.0.send("reply", json!([TestClient::ROUND_TRIP.as_millis() as u64, reply.map(hex::encode)]));
        }
        said
    }
}

/// Panics unless a wasm phone whose one `server` answers from `solo` comes to the same end as the native one.
pub fn assert_selects(
    test_chain: &TestChain,
    sql: &str,
    native: Result<&[Vec<Datum>], &dyn Display>,
    mut server: impl FnMut(&Request) -> Option<Vec<u8>>,
) {
    // One phone for each header, since a test may go back in time, or make two histories.
    let limits = Limits { max_age: Duration::MAX, ..Limits::default() };
    if let Some(phone) = WasmClient::new(&test_chain.network, 1, limits, test_chain.header().hash().0) {
        let native = native.map_or_else(|error| json!({ "error": error.to_string() }), |rows| ending(Ok(rows)));
        assert_agrees(&native, &phone.select(sql, |_, request| server(request)), sql);
    }
}

/// How a SELECT ended, as `js/troth/test/twin/phone.js` says it.
pub fn ending(ending: Result<&[Vec<Datum>], &Error>) -> Json {
    let datum = |datum: &Datum| match datum {
        Datum::Null => Json::Null,
        Datum::Boolean(truth) => json!(truth),
        Datum::Time(seconds) => json!(seconds),
        Datum::Bytes(bytes) => json!(format!("x{}", hex::encode(bytes))),
        _ => json!(datum.to_string()),
    };
    match ending {
        Ok(rows) => rows.iter().map(|row| row.iter().map(datum).collect::<Json>()).collect(),
        Err(Error::Fork(fork)) => json!({ "fork": hex::encode(fork.encode()) }),
        Err(error) => json!({ "error": error.to_string() }),
    }
}

fn bytes(text: &Json) -> Vec<u8> {
    text.as_str().and_then(|text| hex::decode(text).ok()).expect("it is hex")
}
