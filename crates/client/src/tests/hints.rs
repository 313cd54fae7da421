//! What a publisher's hint changes in whom a new client calls, and when.

use super::stage::*;
use crate::{Call, Client, Fault};
use std::{collections::BTreeSet, sync::atomic::Ordering::Relaxed, time::Duration};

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

/// They answer the publisher, so the hint names none of them.
#[test]
fn a_new_client_whose_first_three_servers_fail_in_any_way_has_its_answer_within_a_second() {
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
            assert!(ran.result.is_ok() && ran.took <= 1000 * MS, "case {case}: {:?}", ran.took);
        }
    }
}

#[test]
fn a_hint_brings_forward_only_the_fourth_call_and_only_while_it_says_that_a_quorum_is_prompt() {
    let stage = Stage::new();
    let usual = calls_among_silent(stage.client(SERVERS, 0));
    assert_eq!(usual[..4], [0, 300, 300, 1800]);
    for (unresponsive, life) in [(None, LIFE), (Some(&[0, 1, 2, 3][..]), LIFE), (Some(&[]), Duration::ZERO)] {
        assert_eq!(calls_among_silent(hinted(&stage, 0, unresponsive, life)), usual);
    }
    let calm = calls_among_silent(hinted(&stage, 0, Some(&[]), LIFE));
    assert_eq!(calm[..4], [0, 300, 300, 600]);
    assert!(calm[4] >= 5000 && calm[5] >= 10_000 && calm.len() <= usual.len() + 1, "{calm:?} against {usual:?}");
}
