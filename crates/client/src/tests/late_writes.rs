//! How long servers that take a write and drop it can keep it from an honest one.

use super::stage::*;
use crate::{Client, Limits};
use std::time::Duration;
use troth_model::SecretKey;

/// When each of the twelve servers first hears of a write that none of them answers, and when the write expires.
fn first_calls(timeout_s: u64) -> (Vec<Duration>, Duration) {
    let limits = Limits { timeout: Duration::from_secs(timeout_s), ..Limits::default() };
    let mut client = Client::new(Stage::new().signature_cache().into(), SERVERS, limits, secret(0));
    let signed = client.sign(&SecretKey::from_seed([7; 32]), Vec::new(), START, [0; 16]).unwrap();
    let (mut asked, mut times) = ([false; SERVERS], Vec::new());
    run(&mut client, signed, |call, now| {
        times.extend((!std::mem::replace(&mut asked[call.server], true)).then_some(now.steady));
        silent()
    });
    (times, limits.life())
}

#[test]
fn three_servers_that_drop_a_write_cost_it_a_few_seconds_however_long_its_timeout() {
    for timeout_s in [20, 60, 600] {
        let (times, _) = first_calls(timeout_s);
        assert!(times[3] <= Duration::from_secs(7), "{timeout_s} s: {times:?}");
    }
}

/// No more than three are faulty at a time, but the faults move ahead of the write. Turns double until half of its life.
#[test]
fn five_that_drop_it_one_after_another_cost_over_15_s_of_a_long_timeout_but_it_does_not_expire() {
    let (times, life) = first_calls(60);
    println!("{times:?} {:?}", first_calls(20));
    assert!((15..28).contains(&times[5].as_secs()) && times[SERVERS - 1] < life, "{times:?}");
}

/// So the wait breaks no promise: however the faults move, the last server has the write in time for a block.
#[test]
fn every_server_hears_of_a_write_well_before_it_expires() {
    for timeout_s in [20, 30, 60, 600] {
        let (times, life) = first_calls(timeout_s);
        assert!(times[SERVERS - 1] + Duration::from_millis(1500) < life, "{timeout_s} s: {times:?}");
    }
}
