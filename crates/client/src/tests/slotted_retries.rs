//! Clients whose attempts to connect are ignored or refused call the same servers at the same time, and still reach every server.

use super::stage::*;
use crate::{Call, Client, Fault, Limits, Now};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::atomic::Ordering::Relaxed,
    time::Duration,
};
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
fn the_retries_of_a_crowd_go_to_one_server_at_a_time() {
    let (stage, mut called) = (Stage::new(), BTreeMap::<u64, BTreeSet<usize>>::new());
    for seed in 0..50 {
        let start = Duration::from_millis(270 * seed);
        let ran = run_from(start, &mut stage.client(SERVERS, seed), short_query(), |call, now| {
            called
                .entry(now.wall.0 / 1000)
                .or_default()
                .extend((now.steady > start + Call::CONNECT_TIME_MAX).then_some(call.server));
            ignored(call)
        });
        assert!(ran.asked.len() <= 21, "more than one call in a slot: {:?}", ran.asked);
        assert_eq!(BTreeSet::from_iter(ran.asked).len(), SERVERS);
    }
    assert!(called.values().all(|servers| servers.len() <= 1), "{called:?}");
}

/// A browser can tell no more of an overload than that its calls fail.
#[test]
fn the_late_retries_of_a_refused_crowd_leave_most_servers_alone_and_each_reaches_all() {
    let stage = Stage::new();
    for (servers, at_once) in [(4, 1), (SERVERS, 2)] {
        let mut called = BTreeMap::<u64, BTreeSet<usize>>::new();
        for seed in 0..50 {
            let start = Duration::from_millis(270 * seed);
            let ran = run_from(start, &mut stage.client(servers, seed), short_query(), |call, now| {
                // A query's very last calls do not wait for their slots.
                let is_late = (10..17).contains(&(now.steady - start).as_secs());
                called.entry(now.wall.0 / 1000).or_default().extend(is_late.then_some(call.server));
                failing(Fault::NotConnected("Failed to fetch".into()))
            });
            assert_eq!(BTreeSet::from_iter(&ran.asked[..servers]).len(), servers);
        }
        assert_eq!(called.values().map(BTreeSet::len).max(), Some(at_once), "{called:?}");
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

/// The slot of a server that was asked already is not left unused, since its next one may come after the timeout.
#[test]
#[should_panic(expected = "PR4:")]
fn on_the_rota_too_every_server_is_asked_once_before_any_is_asked_twice() {
    for seed in 0..20 {
        let asked = run(&mut Stage::new().client(SERVERS, seed), short_query(), |call, _| ignored(call)).asked;
        assert_eq!(BTreeSet::from_iter(&asked[..SERVERS]).len(), SERVERS, "PR4: it asked {asked:?}");
    }
}
