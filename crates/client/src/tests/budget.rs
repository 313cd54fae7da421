//! Whatever its options and whatever the servers do, a request keeps to its deadline and to its budget of calls.

use super::{device::*, last_known::waiting, stage::*};
use crate::{
    CacheUse, Call, Error, Fault, LightClientOn, Limits, Newest, Outcome, Platform,
    budget::{Budget, Purpose},
};
use std::{cell::RefCell, sync::atomic::AtomicUsize, time::Duration};
use troth_model::{Cache, Checked, Height, Publisher, Request, SecretKey, Timestamp, system::receipts};

const MS: Duration = Duration::from_millis(1);
const WAYS: usize = 12;
const N: usize = SERVERS;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Work {
    Query,
    Write,
    QueryOrLastKnown,
}

fn honest(stage: &Stage, call: &Call, script: Script) -> Response {
    let table = if call.target.starts_with("/v1/submit") { receipts::TABLE } else { script.table };
    match call.body.is_empty() {
        true => soon(Vec::new()),
        false => soon(stage.date(&call.body, stage.reply(Script { table, ..script }), START)),
    }
}

/// The first seven ways need no request to be understood, so a cache can fail in them too.
fn faulty(stage: &Stage, call: &Call, way: usize, delay: Duration) -> Response {
    let response = match way {
        0 => return silent(),
        1 => return (Call::CONNECT_TIME_MAX, Err(Fault::Silent)),
        2 => failing(Fault::NotConnected("connection refused".into())),
        3 => failing(Fault::Dropped),
        4 => failing(Fault::refusal(429, "busy")),
        5 => failing(Fault::refusal(503, "behind")),
        6 => soon(b"<html>".into()),
        // It names an epoch that nobody can prove.
        7 if call.target.starts_with("/v1/epochs") => soon(vec![7; 32]),
        _ if call.body.is_empty() => soon(Vec::new()),
        7 | 8 => forged(honest(stage, call, Script::at(2))),
        // Its stamps say that the chain is late.
        9 => honest(stage, call, Script { time: Timestamp(START.0 - 60_000), ..Script::at(1) }),
        _ if Request::decode(&call.body).is_ok() => waiting(stage, call, Script::at(2)),
        _ => silent(),
    };
    (delay, response.1)
}

fn draw_hint(random: &mut fastrand::Rng) -> Checked {
    let unresponsive = random.choice([None, Some(vec![]), Some(vec![0]), Some(vec![0, 1, 2])]).unwrap();
    let slow_ms = random.choice([None, None, Some(400), Some(Checked::OVERLOADED_MS)]).unwrap();
    Checked { at: START, until: START.after(300_000 * MS), unresponsive, slow_ms, overload: Vec::new() }
}

/// Returns whether it has succeeded.
fn carry_out(phone: &LightClientOn<Device>, work: Work) -> bool {
    finish(phone, async {
        match work {
            Work::Query => phone.request_through_caches(short_query()).await.is_ok(),
            Work::Write => {
                // A proof that it has expired stands in for a receipt, and so does one that its key is not listed.
                let write = phone.client().sign(&SecretKey::from_seed([7; 32]), Vec::new(), Timestamp(0), [0; 16]);
                let outcome = phone.send(&write.unwrap()).await;
                matches!(outcome, Outcome::Expired(_) | Outcome::Unknown(Error::UnknownKey { .. }))
            }
            Work::QueryOrLastKnown => match phone.or_last_known(phone.request_through_caches(short_query())).await {
                Ok(Newest::LastKnown(state)) => {
                    state.parse("SELECT * FROM troth_keys", &[]).unwrap().next_page().await.is_ok()
                }
                other => other.is_ok(),
            },
        }
    })
}

#[test]
fn every_request_keeps_to_its_deadline_and_its_calls_and_one_honest_server_is_enough() {
    for seed in 0..1500 {
        let (mut random, mut stage) = (fastrand::Rng::with_seed(seed), Stage::new());
        let cache = Cache { url: "http://cache.test".into(), public_columns: Vec::new() };
        let publisher = Publisher { key: SecretKey::from_seed([200; 32]).public(), url: String::new(), file_url: None };
        stage.network.caches = vec![cache; random.usize(..3)];
        stage.network.publishers = vec![publisher; random.usize(..2)];
        let timeout = random.choice([300, 1000, 2000, 3000, 6000, 12_000, 20_000, 20_000, 60_000]).unwrap() * MS;
        let limits = Limits { timeout, cache_use: CacheUse::Always, hedging: random.u8(..8) > 0, ..Limits::default() };
        let work = random.choice([Work::Query, Work::Write, Work::QueryOrLastKnown]).unwrap();
        let (honest_server, has_slept) = (random.bool().then(|| random.usize(..N)), random.bool());
        // All fail alike, or each call in a way of its own.
        let (way, delay_max) = (random.bool().then(|| random.usize(..WAYS)), random.choice([2, 200, 9000]).unwrap());
        let dice = RefCell::new(random.fork());
        let phone = phone_on(stage, limits, move |stage, call| {
            let mut dice = dice.borrow_mut();
            let (way, delay) = (way.unwrap_or_else(|| dice.usize(..WAYS)), dice.u32(1..delay_max) * MS);
            match call.server {
                server if Some(server) == honest_server => honest(stage, call, Script::at(2)),
                N.. => faulty(stage, call, way % 7, delay),
                // A write trusts that no more than f of those that prove the chain late are faulty.
                3.. if way == 9 && work == Work::Write => silent(),
                _ => faulty(stage, call, way, delay),
            }
        });
        let device = &phone.platform;
        device.began_ms.set(0);
        device.hint.replace(random.bool().then(|| random.bool().then(|| draw_hint(&mut random))));
        random.bool().then(|| phone.take_hint(&draw_hint(&mut random)));
        (!has_slept).then(|| phone.vouch_for_committee(Duration::MAX));

        let has_succeeded = carry_out(&phone, work);
        let (took, targets) = (device.steady.get(), device.targets.borrow());
        let case = format!("seed {seed}: {work:?} in {timeout:?}, with {honest_server:?} honest and {way:?}");
        assert!(took <= timeout, "{case}: it took {took:?}");
        let count = |part: &str| targets.iter().filter(|target| target.contains(part)).count();
        let (cross_check, last_known, live) = (count("/v1/epochs"), count(Call::LAST_KNOWN), count("/livez"));
        let (others, seconds) = (targets.len() - cross_check - last_known - live, timeout.as_secs() as usize);
        // A server that says that it is behind is owed a second call. The calls to caches count too.
        let others_max = 3 * N + 8 + seconds;
        assert!(others <= others_max, "{case}: {others} calls");
        assert!(cross_check <= 8 * N * usize::from(has_slept), "{case}: {cross_check} calls to cross-check");
        assert!(last_known <= 10 * N + seconds && live <= 4, "{case}: {last_known} and {live} calls to survey");
        let hints_max = if work == Work::QueryOrLastKnown { 3 + seconds / 10 } else { 2 };
        assert!(device.hints_fetched.get() as usize <= hints_max, "{case}: {:?} hints", device.hints_fetched);
        // Only a cross-check needs a time of its own.
        let least = if has_slept { 20_000 * MS } else { 2000 * MS };
        let is_owed = honest_server.is_some() && timeout >= least && work != Work::QueryOrLastKnown;
        assert!(has_succeeded || !is_owed, "{case}: {targets:?}");
    }
}

#[test]
fn a_caller_that_never_pauses_gets_its_allowance_then_a_call_a_second_and_none_after_the_deadline() {
    let phone = phone(Limits::default(), |_, _| (Duration::ZERO, Ok(Vec::new())));
    let (budget, heard) = (&Budget::new(Duration::ZERO, 5500 * MS, N), &AtomicUsize::new(0));
    let call = || phone.platform.call(Call::new(0, "/".into(), Vec::new()), heard, budget, Purpose::Answer);
    finish(&phone, async { while call().await.is_ok() {} });
    assert_eq!(phone.platform.targets.borrow().len() as u32, Purpose::Answer.allowance(N as u32) + 5);
    assert_eq!((phone.platform.now().steady, phone.memory().floor()), (budget.deadline, Height(0)));
}
