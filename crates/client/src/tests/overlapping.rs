//! Requests that overlap on one phone.

use super::stage::*;
use crate::{
    Client, Errand, Event, Step,
    errand::{Route, Turn},
};
use std::time::Duration;
use troth_model::{
    Cursor, Height, Order, Query, Reply, SecretKey, Sort,
    proof::PieceHead,
    system::{keys, receipts},
    wire,
};

const TICK: Duration = Duration::from_millis(10);

struct Running {
    errand: Errand<Query>,
    began: Duration,
    /// How long its replies take to come.
    delay: Duration,
    reply: Option<(Duration, Event)>,
}

/// When an errand began and ended, and the height of its answer.
type Ended = (Duration, Duration, Height);

/// For five seconds, starts an errand every 50 ms on a network that makes a block every 250. Returns them as they end.
fn overlap(stage: &Stage, client: &mut Client, delay: impl Fn(Duration) -> Duration) -> Vec<Ended> {
    let (mut running, mut ended) = (Vec::new(), Vec::new());
    for clock in (0..2_500).map(|tick| TICK * tick) {
        if clock.as_secs() < 5 && clock.as_millis() % 50 == 0 {
            let errand = Errand::new(query(), client, now(clock));
            running.push(Running { errand, began: clock, delay: delay(clock), reply: None });
        }
        running.retain_mut(|Running { errand, began, delay, reply }| {
            let event = reply.take_if(|(at, _)| *at <= clock).map_or(Event::Wake, |(_, event)| event);
            match errand.step(client, now(clock), event) {
                Step::Done(result) => ended.push((*began, clock, result.unwrap().warrant.as_of)),
                Step::Wait { call: None, .. } => return true,
                Step::Wait { call: Some(call), .. } => {
                    let bytes = stage.reply(Script::at(1 + clock.as_millis().min(6_000) as u64 / 250));
                    *reply = Some((clock + *delay, returned(0, Ok(stage.date(&call.body, bytes, now(clock).wall)))));
                    return true;
                }
            }
            false
        });
    }
    assert!(running.is_empty());
    ended
}

#[test]
fn slow_requests_are_not_starved_and_no_answer_is_older_than_one_before_it() {
    let (stage, slow) = (Stage::new(), Duration::from_millis(600));
    let is_slow = |began: Duration| [100, 400].contains(&began.as_millis());
    let ended = overlap(&stage, &mut stage.client(1, 0), |began| if is_slow(began) { slow } else { 5 * TICK });

    assert!(ended.len() == 100 && ended.is_sorted_by_key(|(.., height)| *height));
    for (began, at, _) in ended {
        let most = if began.as_secs() >= 3 { 5 * TICK } else { 4 * slow };
        assert!(at - began <= most, "the errand of {began:?} ended at {at:?}");
    }
}

/// C12. Each errand has a client of its own, as if in another process, and takes each step at the home.
#[test]
fn a_slow_request_is_not_starved_by_other_processes_with_the_same_home() {
    let (stage, slow) = (Stage::new(), Duration::from_millis(600));
    let (certifier, mut running, mut ended) = (stage.certifier(), Vec::new(), Vec::new());
    let mut home = crate::Memory::blank(&certifier).encode(&certifier);
    for clock in (0..2_000).map(|tick| TICK * tick) {
        if clock.as_secs() < 5 && clock.as_millis() % 100 == 0 {
            let client = stage.client(1, 0);
            let delay = if clock.as_millis() == 100 { slow } else { 5 * TICK };
            let errand = Errand::new(query(), &client, now(clock));
            running.push((client, Running { errand, began: clock, delay, reply: None }));
        }
        running.retain_mut(|(client, Running { errand, began, delay, reply })| {
            let event = reply.take_if(|(at, _)| *at <= clock).map_or(Event::Wake, |(_, event)| event);
            client.recall(crate::Memory::decode(&home, &certifier).unwrap());
            let step = errand.step(client, now(clock), event);
            home = client.memory().encode(&certifier);
            match step {
                Step::Done(result) => ended.push((*began, clock, result.unwrap().warrant.as_of)),
                Step::Wait { call: None, .. } => return true,
                Step::Wait { call: Some(call), .. } => {
                    let bytes = stage.reply(Script::at(1 + clock.as_millis().min(6_000) as u64 / 250));
                    *reply = Some((clock + *delay, returned(0, Ok(stage.date(&call.body, bytes, now(clock).wall)))));
                    return true;
                }
            }
            false
        });
    }
    assert!(ended.len() == 50 && ended.is_sorted_by_key(|(.., height)| *height));
    assert!(ended.iter().all(|(began, at, _)| *at - *began <= 4 * slow), "{ended:?}");
}

/// Whether the client accepts a reply at height 7, or the first page of one, after it has accepted another at `newest`.
fn accepts_after(newest: u64, may_overlap: bool, is_cut_short: bool) -> bool {
    let (stage, start) = (Stage::new(), now(Duration::ZERO));
    let mut client = stage.client(1, 0);
    let route = Route { question: None, turn: Turn::USUAL, may_probe: false, sent_last_page: false, page_halvings: 0 };
    let mut slow = Errand::new(query(), &client, start).routed(vec![route], may_overlap);
    let Step::Wait { call: Some(call), .. } = slow.step(&mut client, start, Event::Wake) else { panic!() };
    run(&mut client, query(), |_, _| stage.honest(newest)).result.unwrap();

    let reply = stage.date(&call.body, stage.reply(Script::at(7)), START);
    let whole = Reply::decode(&reply).unwrap();
    let end = Cursor { order: Order(vec![Sort::ascending(keys::KEY)]), position: vec!["a".into()] };
    let head = wire::encode(&PieceHead { end: is_cut_short.then_some(end), ..PieceHead::default() });
    let proofs = [&head, &whole.proofs[wire::encode(&PieceHead::default()).len()..]].concat();
    let step = slow.step(&mut client, start, returned(0, Ok(Reply { proofs: &proofs, ..whole }.encode())));
    matches!(step, Step::Done(Ok(_)))
}

#[test]
fn a_second_opinion_that_holds_the_whole_answer_is_refused_once_it_is_overtaken() {
    assert_eq!([7, 8].map(|newest| accepts_after(newest, true, false)), [true, false]);
}

#[test]
fn a_first_page_that_no_other_overlaps_is_refused_once_it_is_overtaken() {
    assert_eq!([7, 8].map(|newest| accepts_after(newest, false, true)), [true, false]);
}

#[test]
fn a_reply_that_slept_on_the_way_says_nothing_of_the_time() {
    let stage = Stage::new();
    let slept = |sleep: fn(&mut Client, &mut crate::Now)| {
        let (mut client, mut clocks) = (stage.client(1, 0), now(Duration::ZERO));
        let mut errand = Errand::new(query(), &client, clocks);
        let Step::Wait { call: Some(call), .. } = errand.step(&mut client, clocks, Event::Wake) else { panic!() };
        sleep(&mut client, &mut clocks);
        let reply = stage.date(&call.body, stage.reply(Script::at(1)), START);
        matches!(errand.step(&mut client, clocks, returned(0, Ok(reply))), Step::Wait { call: Some(_), .. })
    };
    assert!(!slept(|_, _| ()));
    assert!(slept(|_, clocks| clocks.wall.0 += 60_000));
    assert!(slept(|client, _| client.resume()));
}

/// The histories part while a second opinion's first page is under way, and that page is overtaken.
#[test]
fn a_second_opinion_that_is_overtaken_is_held_to_the_newest_history() {
    let (stage, start) = (Stage::new(), now(Duration::ZERO));
    let mut client = stage.client(1, 0);
    let mut opinion = Errand::new(query(), &client, start).routed(
        vec![Route { question: None, turn: Turn::USUAL, may_probe: false, sent_last_page: false, page_halvings: 0 }],
        true,
    );
    let Step::Wait { call: Some(call), .. } = opinion.step(&mut client, start, Event::Wake) else { panic!() };
    run(&mut client, query(), |_, _| stage.honest(9)).result.unwrap();

    let theirs = stage.date(&call.body, stage.reply(Script { block_ms: 1, ..Script::at(5) }), START);
    let whole = Reply::decode(&theirs).unwrap();
    let end = Cursor { order: Order(vec![Sort::ascending(keys::KEY)]), position: vec!["a".into()] };
    let head = wire::encode(&PieceHead { end: Some(end), ..PieceHead::default() });
    let proofs = [&head, &whole.proofs[wire::encode(&PieceHead::default()).len()..]].concat();
    let step = opinion.step(&mut client, start, returned(0, Ok(Reply { proofs: &proofs, ..whole }.encode())));
    assert!(!matches!(step, Step::Done(Ok(_))), "a page of another history was accepted");
}

/// A server holds a write for 8 s, and then proves that it is still pending. One query has ended meanwhile.
#[test]
fn a_write_that_is_still_pending_holds_up_no_query() {
    let (stage, start, later) = (Stage::new(), now(Duration::ZERO), now(Duration::from_secs(8)));
    let mut client = stage.client(1, 0);
    let signed = client.sign(&SecretKey::from_seed([0; 32]), Vec::new(), START, [0; 16]).unwrap();
    let mut write = Errand::new(signed, &client, start);
    let Step::Wait { call: Some(call), .. } = write.step(&mut client, start, Event::Wake) else { panic!() };
    run(&mut client, query(), |_, _| stage.honest(2)).result.unwrap();

    let pending = stage.date(&call.body, stage.reply(Script { table: receipts::TABLE, ..Script::at(9) }), START);
    assert!(matches!(write.step(&mut client, later, returned(0, Ok(pending))), Step::Wait { .. }));
    let step = Errand::new(query(), &client, later).step(&mut client, later, Event::Wake);
    assert!(matches!(step, Step::Wait { call: Some(_), .. }), "the query waits for the write");
}
