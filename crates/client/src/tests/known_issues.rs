//! Clients must not turn a delay into more load, which would prolong the delay. Each call to a
//! further server is a handshake.

use super::stage::*;
use crate::{Call, Client, Fault, Limits};
use std::time::Duration;

/// What a new client's query costs on average, if all servers are honest and their replies take `delay`.
fn calls_per_query(delay: impl Fn(Duration) -> Duration) -> f64 {
    let stage = Stage::new();
    let calls = |seed| {
        let ran = run(&mut stage.client(SERVERS, seed), short_query(), |_, now| {
            (delay(now.steady), Ok(stage.reply(Script { time: now.wall, ..Script::at(2) })))
        });
        ran.result.unwrap();
        ran.asked.len()
    };
    (0..20).map(calls).sum::<usize>() as f64 / 20.0
}

/// Under a load of two thirds of the capacity, a queue drains only if a query makes fewer than 1.5 calls. A reply
/// that is later than 300 ms is hedged twice at most.
#[test]
fn full_queues_do_not_make_new_clients_call_more_servers() {
    assert_eq!(calls_per_query(|_| Duration::from_millis(150)), 1.0);
    let calls = calls_per_query(|_| Duration::from_millis(150 + 150));
    assert!(calls < 1.5, "late replies multiply the load by {calls}");
    assert_eq!(calls_per_query(|_| Duration::from_secs(1)), 3.0);
}

/// A new client cannot tell a late reply from a silent server, which it must leave within 600 ms.
#[test]
#[should_panic(expected = "G74:")]
fn replies_that_take_a_second_do_not_make_new_clients_call_more_servers() {
    let calls = calls_per_query(|_| Duration::from_secs(1));
    assert!(calls < 1.5, "G74: late replies multiply the load by {calls}");
}

#[test]
#[should_panic(expected = "G76:")]
fn hedges_are_earned_by_answers_and_not_by_time() {
    let stage = Stage::new();
    let limits = Limits { max_age: Duration::from_secs(600), ..Limits::default() };
    let mut client = Client::new(stage.signature_cache().into(), SERVERS, limits, secret(0));
    let late = |_: &Call, _| (Duration::from_millis(1400), stage.honest(1).1);
    let calls = (0..12).map(|n| run_from(n * Duration::from_secs(30), &mut client, query(), late).asked.len());
    assert_eq!(Vec::from_iter(calls), [1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 2, 1], "G76: hedges were not earned");
}

#[test]
fn a_query_may_have_the_longest_timeout() {
    let stage = Stage::new();
    let limits =
        Limits { timeout: Duration::MAX, patience: Duration::MAX, write_patience: Duration::MAX, ..Limits::default() };
    let mut client = Client::new(stage.signature_cache().into(), SERVERS, limits, secret(0));
    run(&mut client, query(), |_, _| stage.honest(1)).result.unwrap();
}

#[test]
fn a_query_among_silent_servers_makes_fourteen_calls() {
    let calls = run(&mut Stage::new().client(SERVERS, 0), short_query(), |_, _| silent()).asked.len();
    assert!(calls <= SERVERS + 2, "too many calls: {calls}");
}

/// Its two hedges are repeated too, since they may have fallen into a time when its own link was down.
#[test]
#[should_panic(expected = "G75:")]
fn a_query_whose_attempts_to_connect_are_all_ignored_makes_fourteen_calls() {
    for question in [query(), short_query()] {
        let ignored = |_: &Call, _| (Call::CONNECT_TIME_MAX, Err(Fault::Silent));
        let calls = run(&mut Stage::new().client(SERVERS, 0), question, ignored).asked.len();
        assert!(calls <= SERVERS + 2, "G75: it made {calls} calls");
    }
}

/// Twelve servers must be tried within a timeout of 20 s. An even pace would make four calls in the first 6 s.
#[test]
fn a_stall_of_six_seconds_does_not_send_a_query_to_every_server() {
    let calls = calls_per_query(|now| Duration::from_secs(6).saturating_sub(now) + Duration::from_millis(50));
    assert!(calls <= 4.0, "a short stall multiplies the load by {calls}");
}

/// An answered query takes about seven packets, and an ignored attempt to connect at least one. So a crowd that gets no
/// answers can keep links full that would carry it. No schedule that tries all twelve servers can pass this.
#[test]
#[should_panic(expected = "L1:")]
fn a_query_that_no_server_answers_takes_no_more_packets_than_one_that_is_answered() {
    let ignored = |_: &Call, _| (Call::CONNECT_TIME_MAX, Err(Fault::Silent));
    let calls = run(&mut Stage::new().client(SERVERS, 0), short_query(), ignored).asked.len();
    assert!(calls <= 7, "L1: an unanswered query costs more than an answered one: {calls} calls");
}

#[test]
fn three_faulty_servers_in_a_row_hold_a_write_for_under_half_of_its_timeout() {
    let stage = Stage::new();
    let faults = [
        silent(),
        (Call::CONNECT_TIME_MAX, Err(Fault::Silent)),
        (Duration::from_secs(8), Err(Fault::Dropped)),
        failing(Fault::Dropped),
        failing(Fault::refusal(429, "busy")),
        failing(Fault::refusal(503, "catching up")),
        soon(b"<html>".into()),
    ];
    let (key, mut slowest) = (troth_model::SecretKey::from_seed([7; 32]), Duration::ZERO);
    for case in 0..faults.len().pow(3) as u32 {
        let mut client = stage.awake_client();
        // It expires at once, so that its outcome needs no receipt.
        let signed_at = troth_model::Timestamp(START.0 - 60_000);
        let write = client.sign(&key, Vec::new(), signed_at, [0; 16]).unwrap();
        let mut faulty = Vec::new();
        let ran = run(&mut client, write, |call, now| {
            faulty.extend((faulty.len() < 3 && !faulty.contains(&call.server)).then_some(call.server));
            let outcome = Script { time: now.wall, table: troth_model::system::receipts::TABLE, ..Script::at(2) };
            match faulty.iter().position(|&server| server == call.server) {
                Some(place) => faults[case as usize / faults.len().pow(place as u32) % faults.len()].clone(),
                None => (Duration::from_secs(1), Ok(stage.reply(outcome))),
            }
        });
        ran.result.unwrap();
        slowest = slowest.max(ran.took);
    }
    println!("the slowest took {slowest:?}");
    assert!(slowest < Duration::from_secs(10), "{slowest:?}");
}

#[test]
#[should_panic(expected = "C9:")]
fn the_largest_write_crosses_a_slow_link_before_it_expires() {
    let client = Stage::new().client(SERVERS, 0);
    let rows = vec![vec!["x".repeat(1024).as_str().into()]; 500];
    let insert = troth_model::Statement::Insert { table: troth_model::TableId(3), rows };
    let signed = client.sign(&troth_model::SecretKey::from_seed([7; 32]), vec![insert], START, [0; 16]).unwrap();
    let upload = Duration::from_secs(1) * signed.bytes().len() as u32 / 32_000;
    assert!(START.after(upload) < signed.id().expiry, "C9: it expires on its way at 256 kbit/s");
}
