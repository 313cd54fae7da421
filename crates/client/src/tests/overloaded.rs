//! What it takes to make a client give up before its timeout.

use super::stage::*;
use crate::{Client, Error, Fault};
use std::{ops::Range, time::Duration};
use troth_model::{BusyNote, Excess, SecretKey, Timestamp};

fn notes(stage: &Stage, servers: Range<usize>, excess: Excess, time: Timestamp) -> Vec<BusyNote> {
    servers.map(|server| BusyNote::sign(stage.network.id, server as u16, &stage.keys[server], excess, time)).collect()
}

fn busy(notes: Vec<BusyNote>) -> Response {
    failing(Fault::Refused { status: 429, detail: "busy".into(), notes })
}

/// It has a reading, and asks server 0 first.
fn awake(stage: &Stage, servers: usize) -> Client {
    let mut client = stage.client(servers, 0);
    client.prefer(0);
    run(&mut client, query(), |_, _| stage.honest(1)).result.unwrap();
    client
}

#[test]
fn a_quorums_notes_end_a_query_at_its_first_refusal() {
    let stage = Stage::new();
    let ran = run(&mut awake(&stage, SERVERS), query(), |_, _| busy(notes(&stage, 0..9, Excess::Queries, START)));
    assert!(matches!(ran.result, Err(Error::Busy(_))) && ran.asked == [0], "{:?}", ran.asked);
}

#[test]
fn one_mirror_is_still_asked() {
    let stage = Stage::new();
    let all_busy = busy(notes(&stage, 0..9, Excess::Queries, START));
    let ran = run(&mut awake(&stage, SERVERS + 2), query(), |_, _| all_busy.clone());
    assert!(matches!((ran.result, &ran.asked[..]), (Err(Error::Busy(_)), [0, 12 | 13])), "{:?}", ran.asked);
}

#[test]
fn a_call_that_is_under_way_keeps_its_turn() {
    let stage = Stage::new();
    let ran = run(&mut awake(&stage, SERVERS), short_query(), |call, _| match call.server {
        0 => (Duration::from_millis(900), stage.honest(2).1),
        _ => busy(notes(&stage, 0..9, Excess::Queries, START)),
    });
    assert_eq!((ran.result.unwrap().warrant.server, ran.asked.len()), (0, 2));
}

#[test]
fn a_new_phone_or_a_write_gives_up_only_once_several_voters_have_refused_it() {
    let stage = Stage::new();
    let ran = run(&mut stage.client(SERVERS, 0), query(), |_, _| busy(notes(&stage, 0..12, Excess::Queries, START)));
    assert!(matches!(ran.result, Err(Error::Busy(_))) && ran.asked.len() == 4, "{:?}", ran.asked);

    let mut client = awake(&stage, SERVERS);
    let signed = client.sign(&SecretKey::from_seed([7; 32]), Vec::new(), START, [0; 16]).unwrap();
    let ran = run(&mut client, signed, |_, _| busy(notes(&stage, 0..12, Excess::Writes, START)));
    assert!(matches!(ran.result, Err(Error::Busy(_))) && ran.asked.len() == 7, "{:?}", ran.asked);
    assert!(ran.took < Duration::from_millis(400));
}

#[test]
fn liars_cannot_send_a_phone_away_from_the_one_honest_server() {
    let stage = Stage::new();
    let quorum = |excess, time| notes(&stage, 0..9, excess, time);
    let fresh = quorum(Excess::Queries, START);
    let lies = [
        ("too few", fresh[..8].to_vec()),
        ("repeated", fresh[..3].repeat(3)),
        ("old", quorum(Excess::Queries, Timestamp(START.0 - 3001))),
        ("about writes", quorum(Excess::Writes, START)),
        ("misnamed", fresh.iter().map(|note| BusyNote { signature: fresh[0].signature, ..*note }).collect()),
        ("redated", fresh.iter().map(|note| BusyNote { time: Timestamp(START.0 + 1), ..*note }).collect()),
    ];
    let answers = |client: &mut Client, liars: usize, notes: &[BusyNote]| {
        let ran = run(client, query(), |call, _| match call.server {
            11 => stage.honest(2),
            server if server < liars => busy(notes.to_vec()),
            _ => failing(Fault::refusal(429, "busy")),
        });
        ran.result.is_ok()
    };
    for (name, notes) in lies {
        assert!(answers(&mut awake(&stage, SERVERS), 11, &notes), "{name}");
        assert!(answers(&mut stage.client(SERVERS, 0), 11, &notes), "{name}, to a new phone");
    }
    let mut new = stage.client(SERVERS, 0);
    new.prefer(0);
    assert!(answers(&mut new, 3, &fresh), "it cannot tell how old they are");
    assert!(!answers(&mut awake(&stage, SERVERS), 3, &fresh));
}

#[test]
fn a_spare_call_that_did_not_help_is_the_last_for_a_minute() {
    let stage = Stage::new();
    let calls_later = |others_take_ms, later_s| {
        let mut client = awake(&stage, SERVERS);
        let takes = |server| Duration::from_millis(if server == 0 { 400 } else { others_take_ms });
        assert_eq!(run(&mut client, short_query(), |call, _| (takes(call.server), stage.honest(2).1)).asked.len(), 2);
        let later = Duration::from_secs(later_s);
        let reply = stage.reply(Script { time: START.after(later), ..Script::at(3) });
        run_from(later, &mut client, short_query(), |_, _| (Duration::from_secs(1), Ok(reply.clone()))).asked.len() > 1
    };
    assert_eq!([calls_later(50, 1), calls_later(400, 45), calls_later(400, 60)], [true, false, true]);
}
