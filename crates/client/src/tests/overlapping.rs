//! Requests that overlap on one phone.

use super::stage::*;
use crate::{
    Call, Client, Event, Now, RequestTask, Step,
    request::{Route, Turn},
};
use std::time::Duration;
use troth_model::{
    Cursor, Height, Order, Query, Reply, SecretKey, Sort, Statement, TableId, Timestamp,
    proof::PieceHead,
    system::{keys, receipts},
    wire,
};

const TICK: Duration = Duration::from_millis(10);

struct Running {
    task: RequestTask<Query>,
    began: Duration,
    /// How long its replies take to come.
    delay: Duration,
    reply: Option<(Duration, Event)>,
}

/// When a request began and ended, and the height of its answer.
type Ended = (Duration, Duration, Height);

/// For five seconds, starts a request every 50 ms on a network that makes a block every 250. Returns them as they end.
fn overlap(stage: &Stage, client: &mut Client, delay: impl Fn(Duration) -> Duration) -> Vec<Ended> {
    let (mut running, mut ended) = (Vec::new(), Vec::new());
    for clock in (0..2_500).map(|tick| TICK * tick) {
        if clock.as_secs() < 5 && clock.as_millis() % 50 == 0 {
            let task = RequestTask::new(query(), client, now(clock));
            running.push(Running { task, began: clock, delay: delay(clock), reply: None });
        }
        running.retain_mut(|Running { task, began, delay, reply }| {
            let event = reply.take_if(|(at, _)| *at <= clock).map_or(Event::Wake, |(_, event)| event);
            match task.step(client, now(clock), event) {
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

/// Each request has a client of its own, as if in another process, and takes each step at the home.
#[test]
fn a_slow_request_is_not_starved_by_other_processes_with_the_same_home() {
    let (stage, slow) = (Stage::new(), Duration::from_millis(600));
    let (signature_cache, mut running, mut ended) = (stage.signature_cache(), Vec::new(), Vec::new());
    let mut home = crate::TrustedState::blank(&signature_cache).encode(&signature_cache);
    for clock in (0..2_000).map(|tick| TICK * tick) {
        if clock.as_secs() < 5 && clock.as_millis() % 100 == 0 {
            let client = stage.client(1, 0);
            let delay = if clock.as_millis() == 100 { slow } else { 5 * TICK };
            let task = RequestTask::new(query(), &client, now(clock));
            running.push((client, Running { task, began: clock, delay, reply: None }));
        }
        running.retain_mut(|(client, Running { task, began, delay, reply })| {
            let event = reply.take_if(|(at, _)| *at <= clock).map_or(Event::Wake, |(_, event)| event);
            client.recall(crate::TrustedState::decode(&home, &signature_cache).unwrap());
            let step = task.step(client, now(clock), event);
            home = client.memory().encode(&signature_cache);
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

/// One process among several with the same home. Its wall clock is `skew_ms` ahead.
struct Process {
    client: Client,
    running: Running,
    skew_ms: i64,
}

impl Process {
    fn now(skew_ms: i64, clock: Duration) -> Now {
        let Now { wall, steady } = now(clock);
        Now { wall: Timestamp(wall.0.saturating_add_signed(skew_ms)), steady }
    }

    fn new(stage: &Stage, clock: Duration, delay: Duration, skew_ms: i64) -> Self {
        let client = stage.client(1, 0);
        let task = RequestTask::new(query(), &client, Self::now(skew_ms, clock));
        Self { client, running: Running { task, began: clock, delay, reply: None }, skew_ms }
    }

    /// Takes one step at the home, on a network that makes a block every 250 ms. Returns how it ended, if it has.
    fn step(&mut self, stage: &Stage, home: &mut Vec<u8>, clock: Duration) -> Option<Ended> {
        let Self { client, running: Running { task, began, delay, reply }, skew_ms } = self;
        let event = reply.take_if(|(at, _)| *at <= clock).map_or(Event::Wake, |(_, event)| event);
        let signature_cache = client.signature_cache.clone();
        client.recall(crate::TrustedState::decode(home, &signature_cache).unwrap());
        let step = task.step(client, Self::now(*skew_ms, clock), event);
        *home = client.memory().encode(&signature_cache);
        match step {
            Step::Done(result) => return Some((*began, clock, result.unwrap().warrant.as_of)),
            Step::Wait { call: None, .. } => {}
            Step::Wait { call: Some(call), .. } => {
                let height = 1 + clock.as_millis().min(6_000) as u64 / 250;
                let bytes = stage.reply(Script { time: START, ..Script::at(height) });
                *reply = Some((clock + *delay, returned(0, Ok(stage.date(&call.body, bytes, START)))));
            }
        }
        None
    }
}

/// The same among machines that share a home. The slow request loses one more call than if their clocks agreed.
#[test]
fn nor_is_it_starved_if_their_wall_clocks_differ() {
    let (stage, slow) = (Stage::new(), Duration::from_millis(600));
    for skew_ms in [-86_400_000, -2_000, -400, 400, 2_000, 86_400_000] {
        let (signature_cache, mut running, mut ended) = (stage.signature_cache(), Vec::new(), Vec::new());
        let mut home = crate::TrustedState::blank(&signature_cache).encode(&signature_cache);
        for clock in (0..1_000).map(|tick| TICK * tick) {
            match clock.as_millis() {
                100 => running.push(Process::new(&stage, clock, slow, 0)),
                millis @ ..5_000 if millis % 100 == 0 => running.push(Process::new(&stage, clock, 5 * TICK, skew_ms)),
                _ => {}
            }
            running.retain_mut(|process| process.step(&stage, &mut home, clock).map(|end| ended.push(end)).is_none());
        }
        assert!(ended.len() == 50 && ended.is_sorted_by_key(|(.., height)| *height));
        let longest = ended.iter().map(|(began, at, _)| *at - *began).max().unwrap();
        assert!(longest <= 4 * slow, "with a skew of {skew_ms} ms, a request took {longest:?}");
    }
}

/// A process is killed while it has the turn. Hours later, three others ask one after another.
#[test]
fn a_turn_that_was_left_behind_holds_back_at_most_one_request() {
    let (stage, hours) = (Stage::new(), 10_000_000);
    for (repeats, took_s, first_waits_s) in [(0, 1, 0), (1, 1, 2), (1, 14, 10)] {
        let signature_cache = stage.signature_cache();
        let mut memory = crate::TrustedState::blank(&signature_cache);
        memory.turns.claim(START, repeats, Duration::from_secs(took_s), now(Duration::ZERO));
        let mut home = memory.encode(&signature_cache);
        let waits = [0, 1, 2].map(|later| {
            let mut process = Process::new(&stage, 600 * TICK, 5 * TICK, hours + later);
            let (began, at, _) = (600..).find_map(|tick| process.step(&stage, &mut home, TICK * tick)).unwrap();
            (at - began).as_secs()
        });
        assert_eq!(waits, [first_waits_s, 0, 0]);
    }
}

/// Whether the client accepts a reply at height 7, or the first page of one, after it has accepted another at `newest`.
fn accepts_after(newest: u64, may_overlap: bool, is_cut_short: bool) -> bool {
    let (stage, start) = (Stage::new(), now(Duration::ZERO));
    let mut client = stage.client(1, 0);
    let route = Route { question: None, turn: Turn::USUAL, may_probe: false, sent_last_page: false, page_halvings: 0 };
    let mut slow = RequestTask::new(query(), &client, start).routed(vec![route], may_overlap);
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
        let mut task = RequestTask::new(query(), &client, clocks);
        let Step::Wait { call: Some(call), .. } = task.step(&mut client, clocks, Event::Wake) else { panic!() };
        sleep(&mut client, &mut clocks);
        let reply = stage.date(&call.body, stage.reply(Script::at(1)), START);
        matches!(task.step(&mut client, clocks, returned(0, Ok(reply))), Step::Wait { call: Some(_), .. })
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
    let mut opinion = RequestTask::new(query(), &client, start).routed(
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
    let mut write = RequestTask::new(signed, &client, start);
    let Step::Wait { call: Some(call), .. } = write.step(&mut client, start, Event::Wake) else { panic!() };
    run(&mut client, query(), |_, _| stage.honest(2)).result.unwrap();

    let pending = stage.date(&call.body, stage.reply(Script { table: receipts::TABLE, ..Script::at(9) }), START);
    assert!(matches!(write.step(&mut client, later, returned(0, Ok(pending))), Step::Wait { .. }));
    let step = RequestTask::new(query(), &client, later).step(&mut client, later, Event::Wake);
    assert!(matches!(step, Step::Wait { call: Some(_), .. }), "the query waits for the write");
}

/// A large write's first reply comes at `height`, after a query has been answered at height 5. Returns the write's next call,
/// and whether a current reply to that ends it.
fn write_after_a_late_reply(height: u64, has_ended: bool) -> (Call, bool) {
    let (stage, start, later) = (Stage::new(), now(Duration::ZERO), now(Duration::from_secs(3)));
    let mut client = stage.awake_client();
    let insert = Statement::Insert { table: TableId(3), rows: vec![vec!["x".repeat(60_000).as_str().into()]] };
    // A proof that it has expired stands in for a receipt.
    let signed_at = if has_ended { Timestamp(0) } else { START };
    let signed = client.sign(&SecretKey::from_seed([0; 32]), vec![insert], signed_at, [0; 16]).unwrap();
    let mut write = RequestTask::new(signed, &client, start);
    let Step::Wait { call: Some(first), .. } = write.step(&mut client, start, Event::Wake) else { panic!() };
    run(&mut client, query(), |_, _| stage.honest(5)).result.unwrap();

    let reply = |call: &Call, height| {
        let receipt = stage.reply(Script { table: receipts::TABLE, ..Script::at(height) });
        returned(call.server, Ok(stage.date(&call.body, receipt, later.wall)))
    };
    let Step::Wait { call: Some(second), .. } = write.step(&mut client, later, reply(&first, height)) else { panic!() };
    let is_done = matches!(write.step(&mut client, later, reply(&second, 10)), Step::Done(Ok(_)));
    (second, is_done)
}

/// An import's batches share a slow link, so their receipts come blocks apart. Copies of those batches would fill the link.
#[test]
fn a_write_whose_receipt_was_overtaken_or_unlinked_is_not_uploaded_again() {
    for height in [3, 9] {
        let (call, is_done) = write_after_a_late_reply(height, true);
        assert!(call.server == 0 && call.target.starts_with("/v1/query") && call.body.len() < 500 && is_done);
    }
}

#[test]
fn a_liar_cannot_keep_a_write_from_the_others_with_a_late_reply_that_lacks_the_receipt() {
    for height in [3, 9] {
        let (call, _) = write_after_a_late_reply(height, false);
        assert!(call.server != 0 && call.target.starts_with("/v1/submit") && call.body.len() > 60_000);
    }
}
