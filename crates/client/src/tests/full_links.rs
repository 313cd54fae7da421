//! Clients whose attempts to connect are ignored or refused make few calls early, and still reach every server.

use super::stage::*;
use crate::{Call, Client, Fault, Limits, Now};
use std::{collections::BTreeSet, sync::atomic::Ordering::Relaxed, time::Duration};
use troth_model::SecretKey;

/// What the native client sees of a full link.
fn ignored(call: &Call) -> Response {
    call.is_slow_to_connect.store(true, Relaxed);
    (Call::CONNECT_TIME_MAX, Err(Fault::Silent))
}

fn answer(stage: &Stage, now: Now) -> Response {
    soon(stage.reply(Script { time: now.wall, ..Script::at(2) }))
}

#[test]
fn a_query_on_a_full_link_calls_three_servers_in_half_of_its_time_and_then_all() {
    let stage = Stage::new();
    for seed in 0..50 {
        let mut called = Vec::new();
        let ran = run(&mut stage.client(SERVERS, seed), short_query(), |call, now| {
            called.push(now.steady);
            ignored(call)
        });
        assert!(called.len() <= SERVERS + 2 && called[3] >= Duration::from_secs(10), "{called:?}");
        assert_eq!(BTreeSet::from_iter(ran.asked).len(), SERVERS);
    }
}

/// A browser can tell no more of an overload than that its calls fail.
#[test]
fn a_refused_query_reaches_all_servers_and_never_makes_more_than_two_late_calls_in_a_second() {
    let stage = Stage::new();
    for (servers, seed) in [4, SERVERS].into_iter().flat_map(|servers| (0..50).map(move |seed| (servers, seed))) {
        let mut late = Vec::new();
        let ran = run(&mut stage.client(servers, seed), short_query(), |_, now| {
            late.extend((now.steady.as_secs() >= 10).then_some(now.steady));
            failing(Fault::NotConnected("Failed to fetch".into()))
        });
        assert_eq!(BTreeSet::from_iter(&ran.asked[..servers]).len(), servers);
        assert!(late.windows(3).all(|calls| calls[2] - calls[0] > Duration::from_secs(1)), "{late:?}");
    }
}

#[test]
fn one_server_in_reach_is_found_whatever_the_timeout_and_the_number_of_servers() {
    let stage = Stage::new();
    for (servers, seconds) in [(4, 20), (10, 20), (SERVERS, 2), (SERVERS, 6), (SERVERS, 10), (SERVERS, 20), (30, 20)] {
        for honest in 0..servers {
            let limits = Limits { timeout: Duration::from_secs(seconds), ..Limits::default() };
            let mut client = Client::new(stage.signature_cache().into(), servers, limits, secret(0));
            let respond = |call: &Call, now| if call.server == honest { answer(&stage, now) } else { ignored(call) };
            let ran = run(&mut client, short_query(), respond);
            assert!(ran.result.is_ok(), "server {honest} of {servers} in {seconds} s: {:?}", ran.asked);
        }
    }
}

#[test]
fn one_server_in_reach_is_found_though_it_refuses_once_or_the_link_is_down_at_first() {
    let stage = Stage::new();
    let cases = [(Some(Fault::Dropped), 0), (Some(Fault::refusal(503, "behind")), 0), (None, 4)];
    for ((fault, down_for), honest) in cases.iter().flat_map(|case| (0..SERVERS).map(move |honest| (case, honest))) {
        let mut first_fault = fault.clone();
        let ran = run(&mut stage.client(SERVERS, 0), short_query(), |call, now| {
            if call.server != honest || now.steady.as_secs() < *down_for {
                return ignored(call);
            }
            first_fault.take().map_or_else(|| answer(&stage, now), failing)
        });
        assert!(ran.result.is_ok(), "server {honest} after {fault:?}: {:?}", ran.asked);
    }
}

#[test]
fn every_server_hears_of_a_write_well_before_it_expires() {
    let stage = Stage::new();
    for seed in 0..24 {
        let (start, mut client) = (Duration::from_millis(530 * seed), stage.client(SERVERS, seed));
        let signed = client.sign(&SecretKey::from_seed([7; 32]), Vec::new(), now(start).wall, [0; 16]).unwrap();
        let mut in_time = BTreeSet::new();
        run_from(start, &mut client, signed.clone(), |call, now| {
            in_time.extend((now.wall.after(Duration::from_secs(1)) <= signed.id().expiry).then_some(call.server));
            ignored(call)
        });
        assert_eq!(in_time.len(), SERVERS, "seed {seed}");
    }
}

#[test]
fn on_a_full_link_too_every_server_is_asked_once_before_any_is_asked_twice() {
    for seed in 0..20 {
        let asked = run(&mut Stage::new().client(SERVERS, seed), short_query(), |call, _| ignored(call)).asked;
        assert_eq!(BTreeSet::from_iter(&asked[..SERVERS]).len(), SERVERS, "it asked {asked:?}");
    }
}
