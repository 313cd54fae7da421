//! Who stays away from an overloaded network, and on whose word.

use super::stage::*;
use crate::{CacheUse, Client, Error, Event, Fault, RequestTask, Step};
use std::{ops::Range, time::Duration};
use troth_model::{Hash, OverloadNote, Query, Timestamp, wire};

const SECOND: Duration = Duration::from_secs(1);

fn notes(stage: &Stage, servers: Range<usize>, percent: u8, time: Timestamp) -> Vec<OverloadNote> {
    servers
        .map(|server| OverloadNote::sign(stage.network.id, server as u16, &stage.keys[server], time, percent))
        .collect()
}

fn tell(client: &mut Client, notes: &[OverloadNote], at: Duration) {
    client.take_overload_notes(&Vec::from_iter(notes.iter().flat_map(wire::encode)), now(at));
}

fn visitors_query(client: &Client, at: Duration) -> RequestTask<Query> {
    RequestTask::new(short_query(), client, now(at)).through_caches(CacheUse::default(), client)
}

fn stays_away(client: &mut Client, at: Duration) -> bool {
    match visitors_query(client, at).step(client, now(at), Event::Wake) {
        Step::Done(Err(Error::Busy(_))) => true,
        Step::Wait { call: Some(_), .. } => false,
        other => panic!("{other:?}"),
    }
}

/// How many of 200 new visitors stay away on these notes.
fn absentees(stage: &Stage, notes: &[OverloadNote]) -> usize {
    let is_absent = |&seed: &u64| {
        let mut client = stage.client(SERVERS, seed);
        tell(&mut client, notes, Duration::ZERO);
        stays_away(&mut client, Duration::ZERO)
    };
    (0..200).filter(is_absent).count()
}

#[test]
fn as_many_visitors_stay_away_as_a_quorum_has_signed_for() {
    let stage = Stage::new();
    assert!((180..200).contains(&absentees(&stage, &notes(&stage, 3..12, u8::MAX, START))));
    let beside_liars = [notes(&stage, 0..3, 100, START), notes(&stage, 3..11, 30, START)].concat();
    assert!((40..80).contains(&absentees(&stage, &beside_liars)));
}

#[test]
fn liars_and_a_publisher_can_keep_nobody_away() {
    let stage = Stage::new();
    let sound = notes(&stage, 0..9, 100, START);
    let each = |change: &dyn Fn(OverloadNote) -> OverloadNote| sound.iter().cloned().map(change).collect();
    let life_ms = OverloadNote::LIFE.as_millis() as u64;
    let lies: [(_, Vec<_>); 9] = [
        ("too few", sound[..8].into()),
        ("repeated", [&sound[..8], &sound[7..8]].concat()),
        ("repeated in turn", [&sound[..3], &sound[..3], &sound[..3]].concat()),
        ("old", notes(&stage, 0..9, 100, Timestamp(START.0 - life_ms - 1))),
        ("early", notes(&stage, 0..9, 100, Timestamp(START.0 + life_ms + 1))),
        ("misnamed", each(&|note| OverloadNote { signature: sound[0].signature, ..note })),
        ("redated", each(&|note| OverloadNote { time: Timestamp(START.0 + 1), ..note })),
        (
            "raised",
            notes(&stage, 0..9, 1, START).into_iter().map(|note| OverloadNote { percent: 100, ..note }).collect(),
        ),
        (
            "of another network",
            each(&|it| OverloadNote::sign(Hash::default(), it.server, &stage.keys[usize::from(it.server)], START, 100)),
        ),
    ];
    for (name, lie) in lies {
        assert_eq!(absentees(&stage, &lie), 0, "{name}");
    }
}

#[test]
fn notes_of_liars_that_do_not_hold_take_nothing_from_the_others() {
    let stage = Stage::new();
    let lapsed = notes(&stage, 0..3, 100, Timestamp(0));
    assert!(absentees(&stage, &[lapsed, notes(&stage, 3..12, 100, START)].concat()) >= 180);
}

#[test]
fn an_absence_ends_with_the_next_hint_or_within_seconds() {
    let stage = Stage::new();
    let (mut client, all) = (stage.client(SERVERS, 0), notes(&stage, 0..9, 100, START));
    tell(&mut client, &all, Duration::ZERO);
    assert_eq!([2 * SECOND, 3 * SECOND].map(|at| stays_away(&mut client, at)), [true, false]);
    tell(&mut client, &all, 3 * SECOND);
    tell(&mut client, &[], 3 * SECOND);
    assert!(!stays_away(&mut client, 3 * SECOND));
}

#[test]
fn an_admitted_visitor_goes_on_and_so_does_all_that_is_no_visitors_query() {
    let stage = Stage::new();
    let all = notes(&stage, 0..9, 100, START);
    let (mut admitted, mut new) = (stage.awake_client(), stage.client(SERVERS, 0));
    tell(&mut admitted, &all, Duration::ZERO);
    assert!(!stays_away(&mut admitted, SECOND));
    tell(&mut new, &all, Duration::ZERO);
    assert!(run(&mut new, query(), |_, _| stage.honest(1)).result.is_ok());
}

#[test]
fn a_query_that_is_under_way_dials_no_more_but_waits_for_its_call() {
    let stage = Stage::new();
    let mut client = stage.client(SERVERS, 0);
    let mut task = visitors_query(&client, Duration::ZERO);
    let Step::Wait { call: Some(call), .. } = task.step(&mut client, now(Duration::ZERO), Event::Wake) else {
        panic!()
    };
    tell(&mut client, &notes(&stage, 0..9, 100, START), Duration::ZERO);
    assert!(matches!(task.step(&mut client, now(2 * SECOND), Event::Wake), Step::Wait { call: None, .. }));
    let refused = returned(call.server, Err(Fault::NotConnected("refused".into())));
    assert!(matches!(task.step(&mut client, now(2 * SECOND), refused), Step::Done(Err(Error::Busy(_)))));
}

#[test]
fn endless_notes_keep_a_client_away_for_20_seconds_at_a_time_and_never_from_a_server_that_it_has_named() {
    let stage = Stage::new();
    let mut client = stage.client(SERVERS, 0);
    let mut is_away_at = |second: u32| {
        tell(&mut client, &notes(&stage, 0..9, 100, now(second * SECOND).wall), second * SECOND);
        stays_away(&mut client, second * SECOND)
    };
    assert_eq!([0, 19, 20, 39].map(&mut is_away_at), [true, true, false, false]);

    let mut client = stage.client(SERVERS, 0);
    client.prefer(3);
    tell(&mut client, &notes(&stage, 0..9, 100, START), Duration::ZERO);
    assert!(!stays_away(&mut client, Duration::ZERO));
}

#[test]
fn seven_notes_suffice_only_if_all_are_of_full_links() {
    let stage = Stage::new();
    let of_links = |servers| notes(&stage, servers, 95 | OverloadNote::FULL_LINK, START);
    assert!(absentees(&stage, &of_links(0..7)) >= 180);
    assert_eq!(absentees(&stage, &[of_links(0..6), notes(&stage, 6..8, 95, START)].concat()), 0);
}
