//! L1 in `journal/bugs/`: clients must not turn a delay into more load, which would prolong the delay. Each call to a
//! further server is a handshake.

use super::stage::*;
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

/// Under a load of two thirds of the capacity, a queue drains only if a query makes fewer than 1.5 calls. A server
/// refuses what has queued for 150 ms, and a reply that is later than that is hedged twice at most.
#[test]
fn full_queues_do_not_make_new_clients_call_more_servers() {
    assert_eq!(calls_per_query(|_| Duration::from_millis(150)), 1.0);
    let calls = calls_per_query(|_| Duration::from_millis(150 + 150));
    assert!(calls < 1.5, "late replies multiply the load by {calls}");
    assert_eq!(calls_per_query(|_| Duration::from_secs(1)), 3.0);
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
#[should_panic(expected = "an unanswered query costs more than an answered one")]
fn a_query_that_no_server_answers_takes_no_more_packets_than_one_that_is_answered() {
    let ignored = |_: &crate::Call, _| (crate::Call::CONNECT_TIME_MAX, Err(crate::Fault::Silent));
    let calls = run(&mut Stage::new().client(SERVERS, 0), short_query(), ignored).asked.len();
    assert!(calls <= 7, "an unanswered query costs more than an answered one: {calls} calls");
}

/// J6 was one write that took 23 s. This looks for such a wait in the client's own schedule.
#[test]
fn three_faulty_servers_in_a_row_hold_a_write_for_under_half_of_its_timeout() {
    use crate::{Call, Fault};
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
