//! What a publisher's hint changes in whom a client calls, and when.

use super::stage::*;
use crate::{CacheUse, Call, Client, Event, Fault, HintSource, RequestTask, Step};
use std::{collections::BTreeSet, sync::atomic::Ordering::Relaxed, time::Duration};
use troth_model::{Cache, Checked, SecretKey};

const MS: Duration = Duration::from_millis(1);
const LIFE: Duration = Duration::from_secs(60);

fn hinted(stage: &Stage, seed: u64, unresponsive: Option<&[u16]>, life: Duration) -> Client {
    let mut client = stage.client(SERVERS, seed);
    client.selector.hint(unresponsive, life, Duration::ZERO);
    client
}

/// When it calls, in ms, if no server ever replies.
fn calls_among_silent(mut client: Client) -> Vec<u128> {
    let mut called = Vec::new();
    run(&mut client, short_query(), |_, now| (called.push(now.steady.as_millis()), silent()).1);
    called
}

#[test]
fn the_servers_that_a_hint_names_are_asked_last_but_are_asked() {
    let stage = Stage::new();
    for seed in 0..40 {
        let mut client = hinted(&stage, seed, Some(&[1, 6, 11]), LIFE);
        client.selector.suggest(6);
        let ran = run(&mut client, short_query(), |call, _| match call.server {
            11 => stage.honest(1),
            _ => failing(Fault::refusal(400, "no")),
        });
        assert!(ran.result.is_ok());
        assert_eq!(BTreeSet::from_iter(&ran.asked[..9]), BTreeSet::from_iter(&[0, 2, 3, 4, 5, 7, 8, 9, 10]));
    }
}

#[test]
#[should_panic(expected = "SC1:")]
fn a_new_client_whose_first_three_servers_fail_in_any_way_has_its_answer_within_a_second() {
    assert_new_client_gets_past_three(1000 * MS);
}

#[test]
fn a_new_client_whose_first_three_servers_fail_in_any_way_has_its_answer_in_about_five_seconds() {
    assert_new_client_gets_past_three(5100 * MS);
}

/// They answer the publisher, so the hint names none of them.
fn assert_new_client_gets_past_three(wait_max: Duration) {
    let stage = Stage::new();
    let ignored = (Call::CONNECT_TIME_MAX, Err(Fault::Silent));
    let lie = |after| forged((after * MS, stage.honest(1).1));
    let ways = [
        silent(),
        ignored.clone(),
        lie(150),
        lie(290),
        lie(700),
        failing(Fault::Dropped),
        (290 * MS, Err(Fault::Dropped)),
    ];
    for case in 0..ways.len().pow(3) {
        for question in [query(), short_query()] {
            let mut bad = (0..3).map(|place| ways[case / ways.len().pow(place) % ways.len()].clone());
            let ran = run(&mut hinted(&stage, 0, Some(&[]), LIFE), question, |call, _| {
                let response = bad.next().unwrap_or((250 * MS, stage.honest(1).1));
                call.is_slow_to_connect.store(response == ignored, Relaxed);
                response
            });
            ran.result.unwrap();
            assert!(ran.took <= wait_max, "SC1: case {case}: {:?}", ran.took);
        }
    }
}

#[test]
fn no_hint_brings_a_call_forward_or_adds_one() {
    let stage = Stage::new();
    let usual = calls_among_silent(stage.client(SERVERS, 0));
    assert_eq!(usual[..4], [0, 300, 300, 1800]);
    for (unresponsive, life) in [(None, LIFE), (Some(&[0, 1, 2, 3][..]), LIFE), (Some(&[]), MS), (Some(&[]), LIFE)] {
        let calls = calls_among_silent(hinted(&stage, 0, unresponsive, life));
        assert_eq!(calls[..6], [0, 900, 2400, 4800, 9800, 10_727]);
        assert!(calls.len() <= usual.len(), "{calls:?} against {usual:?}");
    }
}

fn connected(stage: &Stage, unresponsive: Option<&[u16]>) -> Client {
    let mut client = stage.awake_client();
    client.selector.hint(unresponsive, LIFE, Duration::ZERO);
    client
}

#[test]
#[should_panic(expected = "SC1:")]
fn a_connected_client_whose_first_three_servers_ignore_it_has_its_answer_within_a_second() {
    assert_connected_client_gets_past_three(1000 * MS);
}

#[test]
fn a_connected_client_whose_first_three_servers_ignore_it_has_its_answer_in_about_five_seconds() {
    assert_connected_client_gets_past_three(5100 * MS);
}

/// Its connection leads into a lost site, and so do its next two calls, whose handshakes look like a full link.
fn assert_connected_client_gets_past_three(wait_max: Duration) {
    let stage = Stage::new();
    for question in [query(), short_query()] {
        let mut calls = 0;
        let ran = run(&mut connected(&stage, Some(&[])), question, |call, _| {
            calls += 1;
            call.is_slow_to_connect.store(matches!(calls, 2 | 3), Relaxed);
            if calls <= 3 { silent() } else { (250 * MS, stage.honest(1).1) }
        });
        ran.result.unwrap();
        assert!(ran.took <= wait_max, "SC1: {:?}", ran.took);
    }
}

/// Its hint was made before the overload, in which every reply takes 1.4 s.
#[test]
fn an_old_hint_costs_an_overload_three_hedges_for_each_connected_client() {
    let stage = Stage::new();
    let mut client = connected(&stage, Some(&[]));
    client.limits.max_age = LIFE;
    let calls =
        |n: u32| run_from(n * 2_000 * MS, &mut client, query(), |_, _| (1400 * MS, stage.honest(1).1)).asked.len();
    assert_eq!(Vec::from_iter((0..12).map(calls)), [2, 2, 1, 1, 1, 1, 2, 1, 1, 1, 1, 1]);
}

#[test]
fn a_hint_that_names_the_awaited_server_brings_one_more_call_at_once_whatever_the_budget() {
    let stage = Stage::new();
    for (named, calls) in [(0, 1), (1, 0)] {
        let mut client = stage.awake_client();
        (0..9).for_each(|_| client.selector.hedges.spend(Duration::ZERO));
        client.selector.hedges.is_slow_to_connect.store(true, Relaxed);
        let mut task = RequestTask::new(short_query(), &client, now(Duration::ZERO));
        let call_at = |task: &mut RequestTask<_>, client: &mut Client, at| match task.step(client, now(at), Event::Wake)
        {
            Step::Wait { call, .. } => call.map(|call| call.server),
            Step::Done(_) => panic!("nobody has replied"),
        };
        assert_eq!(call_at(&mut task, &mut client, Duration::ZERO), Some(0));
        client.selector.hint(Some(&[named]), LIFE, 50 * MS);
        task.reconsider_hedge(&client, now(50 * MS));
        assert_eq!((0..3).filter_map(|_| call_at(&mut task, &mut client, 50 * MS)).count(), calls);
    }
}

/// When a write that begins at `start` makes its first four calls, in ms, if no server ever replies.
fn calls_of_held_write(client: &mut Client, start: Duration) -> Vec<u128> {
    let signed = client.sign(&SecretKey::from_seed([7; 32]), Vec::new(), START, [0; 16]).unwrap();
    let mut called = Vec::new();
    run_from(start, client, signed, |_, now| (called.push((now.steady - start).as_millis()), silent()).1);
    called[..4].to_vec()
}

#[test]
fn no_hint_has_a_held_write_copied_early() {
    let stage = Stage::new();
    for unresponsive in [None, Some(&[9, 10, 11][..]), Some(&[10, 11]), Some(&[])] {
        assert_eq!(calls_of_held_write(&mut connected(&stage, unresponsive), Duration::ZERO), [0, 2000, 3200, 6400]);
    }
}

#[test]
#[should_panic(expected = "SC1:")]
fn a_held_write_reaches_a_fourth_server_within_three_seconds_in_a_calm_network() {
    let calls = calls_of_held_write(&mut connected(&Stage::new(), Some(&[])), Duration::ZERO);
    assert!(calls[1] <= 700 && calls[2] <= 700 && calls[3] <= 2700, "SC1: {calls:?}");
}

/// Blocks are seconds apart in an overload, and no other server could send the receipt sooner.
#[test]
fn in_an_overload_a_held_write_has_long_turns_and_still_reaches_every_server_before_it_expires() {
    let stage = Stage::new();
    let mut client = connected(&stage, None);
    client.selector.hint_slowness(Some(Checked::OVERLOADED_MS), LIFE, Duration::ZERO);
    let signed = client.sign(&SecretKey::from_seed([7; 32]), Vec::new(), START, [0; 16]).unwrap();
    let mut called = Vec::new();
    let ran = run(&mut client, signed, |_, now| (called.push(now.steady), silent()).1);
    assert!(called[1] >= 5000 * MS && called[2] >= 7500 * MS, "{called:?}");
    assert_eq!(BTreeSet::from_iter(&ran.asked[..SERVERS]).len(), SERVERS);
    assert!(called[SERVERS - 1] + 1000 * MS < client.limits.life(), "{called:?}");
}

#[test]
fn a_client_that_has_had_a_datagram_does_not_fetch_the_file_when_a_later_one_is_lost() {
    let selector = &mut Stage::new().client(SERVERS, 0).selector;
    assert!(selector.take_turn_to_fetch_hint(HintSource::File, Duration::ZERO));
    selector.note_hint_by_datagram(LIFE);
    assert!(selector.take_turn_to_fetch_hint(HintSource::Datagram, 2 * LIFE));
    assert!(!selector.take_turn_to_fetch_hint(HintSource::File, 2 * LIFE));
    assert!(selector.take_turn_to_fetch_hint(HintSource::File, 20 * LIFE), "it may have moved to another network");
}

/// A client of a network with one cache, whose publisher reports `slow_ms`.
fn beside_cache(slow_ms: Option<u16>) -> Client {
    let mut stage = Stage::new();
    stage.network.caches = vec![Cache { url: "http://cache.test".into(), public_columns: Vec::new() }];
    let mut client = stage.client(SERVERS, 0);
    client.selector.hint_slowness(slow_ms, LIFE, Duration::ZERO);
    client
}

/// When a query that gets no answer calls whom, in ms. The cache comes after the servers, and is silent unless it `fails`.
fn calls_through_cache(client: &mut Client, fails: bool) -> Vec<(u128, usize)> {
    let (mut time, mut event, mut calls) = (Duration::ZERO, Event::Wake, Vec::new());
    let mut task = RequestTask::new(short_query(), client, now(time)).through_caches(CacheUse::Always, client);
    while let Step::Wait { call, until } = task.step(client, now(time), event) {
        calls.extend(call.as_ref().map(|call| (time.as_millis(), call.server)));
        (event, time) = match call {
            Some(call) if fails && call.server == SERVERS => (Event::FromCache(Err(Fault::Dropped)), time),
            _ => (Event::Wake, until.max(time)),
        };
    }
    calls
}

/// AP1: slow servers made a cache's readings late, and its crowd then kept those servers slow.
#[test]
fn a_cache_gets_more_time_while_the_servers_are_slow_and_every_server_is_still_asked() {
    for (slow_ms, alone_ms) in [(None, 700), (Some(400), 1300), (Some(Checked::OVERLOADED_MS), 3100)] {
        let calls = calls_through_cache(&mut beside_cache(slow_ms), false);
        assert_eq!((calls[0], calls[1].0), ((0, SERVERS), alone_ms));
        assert_eq!(BTreeSet::from_iter(calls.iter().map(|call| call.1)).len(), SERVERS + 1, "{calls:?}");
    }
}

#[test]
fn only_in_an_overload_a_query_begins_at_a_cache_that_has_just_failed_and_tries_it_once() {
    for (slow_ms, tries) in [(None, 0), (Some(400), 0), (Some(Checked::OVERLOADED_MS), 1)] {
        let mut client = beside_cache(slow_ms);
        client.caches.failed(0, &Fault::Dropped, Duration::ZERO);
        let calls = calls_through_cache(&mut client, true);
        assert_eq!(calls.iter().position(|&(ms, server)| ms == 0 && server < SERVERS), Some(tries), "{calls:?}");
    }
}
