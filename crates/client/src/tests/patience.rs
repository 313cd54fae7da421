//! How a patient client's request slows down, and that it still reaches every server.

use super::{device::*, stage::*};
use crate::{Call, Client, Fault, Limits, Now};
use std::{collections::BTreeSet, time::Duration};
use troth_model::{Checked, SecretKey, Timestamp, system::receipts};

const MS: Duration = Duration::from_millis(1);
const LIFE: Duration = Duration::from_secs(60);

/// Clients whose hints name three servers, report a slowness, and report an overload.
fn hinted(stage: &Stage) -> [Client; 3] {
    [(&[9, 10, 11][..], None), (&[], Some(250)), (&[], Some(Checked::OVERLOADED_MS))].map(|(named, slow_ms)| {
        let mut client = stage.client(SERVERS, 0);
        client.selector.hint(Some(named), LIFE, Duration::ZERO);
        client.selector.hint_slowness(slow_ms, LIFE, Duration::ZERO);
        client
    })
}

/// When a query calls in the first half of its time, in ms. It must reach every server.
fn early_calls(mut client: Client, response: &Response) -> Vec<u128> {
    let mut called = Vec::new();
    let ran = run(&mut client, short_query(), |_, now| (called.push(now.steady.as_millis()), response.clone()).1);
    assert!(called.len() <= SERVERS + 2 && BTreeSet::from_iter(ran.asked).len() == SERVERS, "{called:?}");
    called.into_iter().filter(|&ms| ms < 10_000).collect()
}

#[test]
fn the_calls_of_a_query_come_ever_more_slowly() {
    let stage = Stage::new();
    let among_silent = hinted(&stage).map(|client| early_calls(client, &silent()));
    assert_eq!(among_silent, [&[0, 900, 2400, 4800, 9800][..], &[0, 900, 2400, 4800, 9800], &[0, 5000]]);
    let refused = failing(Fault::NotConnected("Failed to fetch".into()));
    let among_refusing = hinted(&stage).map(|client| early_calls(client, &refused));
    let usual = [0, 50, 1100, 2600, 6650];
    assert_eq!(among_refusing, [usual, usual, [0, 550, 1600, 3650, 7700]]);
}

#[test]
fn a_write_that_is_refused_does_not_run_through_the_servers() {
    for mut client in hinted(&Stage::new()) {
        let write = client.sign(&SecretKey::from_seed([7; 32]), Vec::new(), START, [0; 16]).unwrap();
        let mut called = Vec::new();
        let ran = run(&mut client, write, |_, now| (called.push(now.steady), failing(Fault::Dropped)).1);
        assert!(called[5] >= 7000 * MS && called[SERVERS - 1] + 1000 * MS < client.limits.life(), "{called:?}");
        assert_eq!(BTreeSet::from_iter(&ran.asked[..SERVERS]).len(), SERVERS);
    }
}

#[test]
fn a_query_stays_for_a_while_with_a_server_that_shows_the_chain_to_be_late_and_then_asks_all() {
    let stage = Stage::new();
    for seed in 0..50 {
        let old = soon(stage.reply(Script { time: Timestamp(START.0 - 15_000), ..Script::at(1) }));
        let mut early = BTreeSet::new();
        let respond = |call: &Call, now: Now| {
            early.extend((now.steady < 10_000 * MS).then_some(call.server));
            old.clone()
        };
        let mut asked = run(&mut stage.client(SERVERS, seed), short_query(), respond).asked;
        assert!(asked[0] == asked[1] && early.len() <= 2 && asked.len() <= SERVERS + 2, "{asked:?}");
        asked.dedup();
        assert_eq!(BTreeSet::from_iter(&asked[..SERVERS]).len(), SERVERS, "{asked:?}");
    }
}

#[test]
fn late_requests_fetch_no_more_hints_once_one_has_shown_load_or_none_has_come() {
    let overloaded =
        Checked { at: START, until: START.after(2 * HALT), unresponsive: None, slow_ms: None, overload: Vec::new() };
    for (hint, most) in [(Some(overloaded), 2), (None, 3)] {
        let phone = phone(Limits { timeout: 2000 * MS, ..Limits::default() }, |_, _| silent());
        phone.platform.hint.replace(Some(hint));
        (0..10).for_each(|_| assert!(finish(&phone, phone.ask(&short_query())).is_err()));
        let fetched = phone.platform.hints_fetched.get();
        assert!((1..=most).contains(&fetched), "{fetched} hints in 20 s");
    }
}

/// Each server's reply to a write, in a chain whose headers are `lag` old. It comes after 8 s, unless the call need not wait.
fn pending(stage: &Stage, call: &Call, now: Now, lag: Duration) -> Response {
    let is_held = !call.target.contains(Call::UNLESS_LATE) || lag < Call::LATE_AGE;
    let delay = if is_held { 8000 * MS } else { 50 * MS };
    let height = (now.steady + delay - lag).as_millis() as u64 / 25;
    let time = START.after(Duration::from_millis(25 * height));
    let reply = stage.reply(Script { time, block_ms: 25, table: receipts::TABLE, ..Script::at(height) });
    (delay, Ok(stage.date_with_age(&call.body, reply, now.wall, lag)))
}

/// The servers that a write calls before it expires, and how many calls it makes in all.
fn search(mut client: Client, respond: impl Fn(&Call, Now) -> Response) -> (BTreeSet<usize>, usize) {
    let (start, mut in_time) = (10_000 * MS, BTreeSet::new());
    let write = client.sign(&SecretKey::from_seed([7; 32]), Vec::new(), now(start).wall, [0; 16]).unwrap();
    let ran = run_from(start, &mut client, write.clone(), |call, now| {
        in_time.extend((now.wall < write.id().expiry).then_some(call.server));
        respond(call, now)
    });
    (in_time, ran.asked.len())
}

#[test]
fn a_write_goes_to_few_more_than_f_servers_while_the_chain_is_proven_late_and_otherwise_to_all() {
    let stage = Stage::new();
    for client in hinted(&stage) {
        let (servers, calls) = search(client, |call, now| pending(&stage, call, now, 5000 * MS));
        assert!((4..=5).contains(&servers.len()) && calls <= 8, "{calls} calls to {servers:?}");
    }
    for client in hinted(&stage) {
        assert_eq!(search(client, |call, now| pending(&stage, call, now, 1000 * MS)).0.len(), SERVERS);
    }
}

#[test]
fn f_liars_that_prove_the_chain_late_cannot_keep_a_write_from_any_other_server() {
    let stage = Stage::new();
    for (mut client, first) in (0..3).flat_map(|first| hinted(&stage).map(|client| (client, first))) {
        client.prefer(first);
        let respond = |call: &Call, now| if call.server < 3 { pending(&stage, call, now, 5000 * MS) } else { silent() };
        assert_eq!(search(client, respond).0.len(), SERVERS);
    }
}
