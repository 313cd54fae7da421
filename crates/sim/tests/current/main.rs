//! A client gets a current answer or none: the real client and the real database, with clocks that a test sets.

mod caches;
mod catching_up;
mod clocks;
mod forks;
mod readings;
mod waits;

use std::time::Duration;
use troth_client::{Error, Fault, Limits};
use troth_model::{Freshness, Query, Reply, Request, Timestamp};
use troth_testkit::{TestChain, TestClient, forgery::specimen};
use troth_verify::Rejection;

const SECOND: Duration = Duration::from_secs(1);
const DAY: Duration = Duration::from_secs(24 * 3600);
const WEEK: Duration = Duration::from_secs(7 * 24 * 3600);

/// A network with this many blocks. Each call makes the same one.
fn chain(blocks: u64) -> TestChain {
    let mut test_chain = TestChain::new("CREATE TABLE notes (id BIGINT PRIMARY KEY)");
    test_chain.idle(blocks - 1);
    test_chain
}

fn notes(test_chain: &TestChain) -> Query {
    specimen::query(test_chain, "SELECT * FROM notes")
}

/// A client that has had one answer from its one server.
fn awake(test_chain: &TestChain) -> TestClient {
    let mut light_client = TestClient::new(test_chain, 1, Limits::default());
    light_client.ask_of(notes(test_chain), test_chain).unwrap();
    light_client
}

/// Whether each call of the client's latest request carried a nonce.
fn nonces(light_client: &TestClient) -> Vec<bool> {
    light_client.requests.iter().map(|request| request.freshness != Freshness::Known).collect()
}

fn fault<T: std::fmt::Debug>(result: Result<T, Error>) -> Fault {
    result.expect_err("it was accepted").failures()[0].fault.clone()
}
