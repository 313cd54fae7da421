//! What a subscriber has missed must not keep it from resuming.

use crate::scripted::{Response, Stage};
use std::time::Duration;
use troth_client::Limits;
use troth_database::Budget;
use troth_model::{Datum, Height};
use troth_testkit::TestChain;

#[test]
fn a_subscriber_gets_past_a_backlog_of_unwanted_rows() {
    let mut chain = TestChain::new("CREATE TABLE t (id BIGINT PRIMARY KEY, memo TEXT)");
    for id in 0..200 {
        chain.write(0, &format!("INSERT INTO t VALUES ({id}, '{}')", "x".repeat(2000)));
    }
    chain.write(0, "INSERT INTO t VALUES (200, 'wanted')");
    chain.budget = Budget { bytes: 16 << 10, ..Budget::DEFAULT };
    let stage = Stage::new(&chain, 0, |_, request, _| {
        Response::after(Duration::from_millis(10), chain.serve(request, chain.header().time).unwrap())
    });
    let phone = stage.phone(&chain, 4, Limits { max_proof_bytes: 64 << 10, ..Limits::default() });
    let mut subscription =
        stage.run(phone.watch("SELECT id FROM t WHERE memo = 'wanted'", &[], Some(Height(0)))).unwrap();
    while !subscription.has_change() {
        stage.run(phone.poll(&mut subscription)).unwrap();
    }
    assert_eq!(subscription.take().unwrap().added, [[Datum::Integer(200)]]);
}

#[test]
fn no_expression_fails_on_a_version_that_no_state_held() {
    let mut chain = TestChain::new("CREATE TABLE t (id BIGINT PRIMARY KEY, n BIGINT)");
    chain.write(0, "INSERT INTO t VALUES (1, 0); UPDATE t SET n = 5");
    let stage = Stage::new(&chain, 0, |_, request, _| {
        Response::after(Duration::from_millis(10), chain.serve(request, chain.header().time).unwrap())
    });
    let phone = stage.phone(&chain, 4, Limits::default());
    let mut subscription = stage.run(phone.watch("SELECT 10 / n FROM t", &[], Some(Height(0)))).unwrap();
    stage.run(phone.poll(&mut subscription)).unwrap();
    assert_eq!(subscription.take().unwrap().added, [[Datum::Integer(2)]]);
}
