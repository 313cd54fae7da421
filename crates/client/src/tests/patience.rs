//! How a patient client's request slows down, and that it still reaches every server.

use super::{device::*, stage::*};
use crate::{Call, Client, Fault, Limits, Now};
use std::{collections::BTreeSet, time::Duration};
use troth_model::{Checked, SecretKey, Timestamp};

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
        let old = soon(stage.reply(Script { time: Timestamp(0), ..Script::at(1) }));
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
    let overloaded = Checked { at: START, until: START.after(2 * HALT), unresponsive: None, slow_ms: None };
    for (hint, most) in [(Some(overloaded), 2), (None, 3)] {
        let phone = phone(Limits { timeout: 2000 * MS, ..Limits::default() }, |_, _| silent());
        phone.platform.hint.replace(Some(hint));
        (0..10).for_each(|_| assert!(finish(&phone, phone.ask(&short_query())).is_err()));
        let fetched = phone.platform.hints_fetched.get();
        assert!((1..=most).contains(&fetched), "{fetched} hints in 20 s");
    }
}
