//! A phone gets a current answer or none: the real client and the real database, with clocks that a test sets.

mod catching_up;
mod clocks;
mod forks;
mod readings;
mod waits;

use std::time::Duration;
use troth_client::{Error, Fault, Limits};
use troth_model::{Freshness, Query, Reply, Request, Timestamp};
use troth_testkit::{Handset, Solo, forgery::specimen};
use troth_verify::Rejection;

const SECOND: Duration = Duration::from_secs(1);
const DAY: Duration = Duration::from_secs(24 * 3600);
const WEEK: Duration = Duration::from_secs(7 * 24 * 3600);

/// A network with this many blocks. Each call makes the same one.
fn chain(blocks: u64) -> Solo {
    let mut solo = Solo::new("CREATE TABLE notes (id BIGINT PRIMARY KEY)");
    solo.idle(blocks - 1);
    solo
}

fn notes(solo: &Solo) -> Query {
    specimen::query(solo, "SELECT * FROM notes")
}

/// A phone that has had one answer from its one server.
fn awake(solo: &Solo) -> Handset {
    let mut phone = Handset::new(solo, 1, Limits::default());
    phone.ask_of(notes(solo), solo).unwrap();
    phone
}

/// Whether each call of the phone's latest errand carried a nonce.
fn nonces(phone: &Handset) -> Vec<bool> {
    phone.requests.iter().map(|request| request.freshness != Freshness::Known).collect()
}

fn fault<T: std::fmt::Debug>(result: Result<T, Error>) -> Fault {
    result.expect_err("it was accepted").failures()[0].fault.clone()
}
