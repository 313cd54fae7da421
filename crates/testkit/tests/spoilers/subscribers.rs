//! How long faulty servers can keep a change from a subscriber.

use crate::scripted::{Response, Stage};
use std::time::Duration;
use troth_client::{Fault, Limits};
use troth_testkit::TestChain;

const BLOCK_INTERVAL: Duration = Duration::from_millis(250);
const WRITTEN_AT: Duration = Duration::from_secs(12);

/// The first `faulty` servers that it asks after the write answer from the state before that for `stale_for`, and then fall silent.
fn delay(faulty: usize, stale_for: Duration) -> Duration {
    let mut chain = TestChain::new("CREATE TABLE t (id BIGINT PRIMARY KEY)");
    chain.write(0, "INSERT INTO t VALUES (0)");
    let mut write = Some(chain.sign(&TestChain::key(0), chain.statements("INSERT INTO t VALUES (1)")));
    let (first, mut stale, mut liars) = (chain.clone(), chain.clone(), Vec::new());
    let began = first.header().time;
    let stage = Stage::new(&first, 0, |server, request, now| {
        while chain.header().time.after(BLOCK_INTERVAL) <= began.after(now) {
            let time = chain.header().time.after(BLOCK_INTERVAL);
            let signed = write.take_if(|_| time >= began.after(WRITTEN_AT));
            chain.commit_at(time, signed.as_slice());
            if write.is_some() {
                stale = chain.clone();
            }
        }
        if now >= WRITTEN_AT && liars.len() < faulty && !liars.contains(&server) {
            liars.push(server);
        }
        if liars.contains(&server) && now >= WRITTEN_AT + stale_for {
            return Response { takes: Duration::from_secs(3600), body: Err(Fault::Silent), wire_bytes: None };
        }
        let state = if liars.contains(&server) { &stale } else { &chain };
        Response::after(Duration::from_millis(50), state.serve(request, began.after(now)).unwrap())
    });
    let phone = stage.phone(&first, 12, Limits::default());
    let mut subscription = stage.run(phone.watch("SELECT id FROM t", &[], None)).unwrap();
    while !subscription.has_change() {
        stage.run(phone.poll(&mut subscription)).unwrap();
    }
    stage.elapsed() - WRITTEN_AT
}

fn longest_delay(faulty: usize) -> Duration {
    (0..6).map(|blocks| delay(faulty, blocks * BLOCK_INTERVAL)).max().unwrap()
}

#[test]
fn among_honest_servers_a_subscriber_hears_of_a_write_within_a_second() {
    assert!(longest_delay(0) <= Duration::from_secs(1));
}

#[test]
#[should_panic(expected = "G42:")]
fn beside_three_faulty_servers_a_subscriber_hears_within_2_s() {
    let delay = longest_delay(3);
    assert!(delay <= Duration::from_secs(2), "G42: it has taken {delay:?}");
}
