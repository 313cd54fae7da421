//! When a client cross-checks, and how long an honest address then has.

use super::{
    device::*,
    restarts::{encoded, end},
    stage::*,
};
use crate::{CacheUse, Call, Error, Fault, LightClientOn, Limits, TrustedState};
use std::{cell::Cell, time::Duration};
use troth_model::{Attestation, Nonce, Publisher, SecretKey};

const MS: Duration = Duration::from_millis(1);
const DAY_MS: i64 = 86_400_000;
const HONEST: usize = 11;

/// What retired keys say: that no epoch has ended, and any state.
fn retired(stage: &Stage, call: &Call) -> Response {
    soon(if call.body.is_empty() { Vec::new() } else { stage.date(&call.body, stage.reply(Script::at(2)), START) })
}

/// Only one address is honest. It tells of the change, except as `meddle` has it.
fn among_retired(timeout: Duration, meddle: impl Fn(Response) -> Response + 'static) -> LightClientOn<Device> {
    let phone = phone(Limits { timeout, ..Limits::default() }, move |stage, call| {
        let proof = end(stage, 3, 9, false);
        match call.server {
            HONEST if call.target.ends_with("brief") => meddle(soon(proof.header.hash().0.into())),
            HONEST if call.target.starts_with("/v1/epochs") => meddle(soon(encoded(&proof))),
            HONEST => silent(),
            _ => retired(stage, call),
        }
    });
    phone.prefer(0);
    phone
}

fn cross_checks(phone: &LightClientOn<Device>) -> usize {
    phone.platform.targets.borrow().iter().filter(|target| target.starts_with("/v1/epochs")).count()
}

#[test]
fn an_honest_address_saves_a_new_client_although_it_closes_or_refuses_some_calls() {
    for fault in [Fault::Dropped, Fault::NotConnected("connection refused".into()), Fault::refusal(429, "busy")] {
        // Of its calls in turn. The last fails the fetching of the proof.
        for failing_calls in [&[0][..], &[0, 1, 2], &[1]] {
            let (calls, fault) = (Cell::new(0), fault.clone());
            let phone = among_retired(20_000 * MS, move |honest| {
                if failing_calls.contains(&calls.replace(calls.get() + 1)) { failing(fault.clone()) } else { honest }
            });
            assert!(finish(&phone, phone.ask(&query())).is_err(), "ED5: deceived after {failing_calls:?}");
            assert_eq!(phone.memory().epoch(), 1);
        }
    }
}

#[test]
fn a_short_timeout_does_not_shorten_the_time_of_an_honest_address() {
    for timeout in [500, 1000, 2000, 3000].map(|ms| ms * MS) {
        let phone = among_retired(timeout, |honest| (1900 * MS, honest.1));
        let ended = finish(&phone, phone.ask(&query()));
        assert!(matches!(ended, Err(Error::Late(_) | Error::Timeout(_))), "ED5: {ended:?} within {timeout:?}");
        assert!(phone.platform.steady.get() <= timeout);
    }
}

#[test]
fn a_dead_address_costs_a_new_client_four_calls_and_under_two_seconds() {
    let phone = among_retired(20_000 * MS, |_| failing(Fault::NotConnected("connection refused".into())));
    finish(&phone, phone.ask(&query())).unwrap();
    assert!(cross_checks(&phone) == SERVERS + 3 && phone.platform.steady.get() <= 2000 * MS);
}

#[test]
fn a_device_has_slept_by_its_own_clock_however_far_the_network_runs_ahead() {
    for ahead_ms in [0, 30 * DAY_MS, 365 * DAY_MS] {
        let visit = |after_ms: i64, home: Option<&[u8]>| {
            let phone = phone(Limits::default(), retired);
            phone.platform.began_ms.set(after_ms - ahead_ms);
            let signature_cache = phone.client().signature_cache.clone();
            home.inspect(|home| phone.recall_memory(TrustedState::decode(home, &signature_cache).unwrap()));
            finish(&phone, phone.ask(&query())).unwrap();
            (cross_checks(&phone) > 0, phone.memory().encode(&signature_cache))
        };
        let home = visit(0, None).1;
        let has_checked = [DAY_MS / 2, 30 * DAY_MS, -2 * DAY_MS].map(|after_ms| visit(after_ms, Some(&home)).0);
        assert_eq!(has_checked, [false, true, true], "ED9: the network is {ahead_ms} ms ahead");
    }
}

#[test]
fn a_client_with_one_server_cross_checks_once_it_asks_a_cache() {
    for (cache_use, checks) in [(CacheUse::Never, 0), (CacheUse::Always, 1)] {
        let mut stage = Stage::new();
        stage.network.caches = vec![troth_model::Cache { url: "http://cache.test".into(), public_columns: Vec::new() }];
        let limits = Limits { cache_use, ..Limits::default() };
        let phone =
            phone_on(stage, limits, |stage, call| if call.server == 0 { retired(stage, call) } else { silent() });
        phone.client().selector = crate::selector::ServerSelector::new(1, 3, 0);
        finish(&phone, phone.request_through_caches(short_query())).unwrap();
        assert_eq!(cross_checks(&phone), checks, "ED6");
    }
}

/// The server that is asked first may withhold it.
#[test]
fn an_attestation_ends_the_wait_for_a_silent_address_however_short_the_timeout() {
    for (timeout_ms, first) in [(500, 0), (2000, 0), (500, 1), (2000, 1)] {
        let (mut stage, key) = (Stage::new(), SecretKey::from_seed([200; 32]));
        stage.network.publishers = vec![Publisher { key: key.public(), url: String::new(), file_url: None }];
        let phone = phone_on(stage, Limits { timeout: timeout_ms * MS, ..Limits::default() }, move |stage, call| {
            if let Some(slot) = call.attestation.as_ref().filter(|_| call.server == 0) {
                let nonce = hex::FromHex::from_hex(&call.target.split_once("attest=").unwrap().1[..64]).unwrap();
                let signature = key.sign(&Attestation::message(stage.network.id, Nonce::batch([Nonce(nonce)]).hash()));
                let attestation = Attestation { publisher: key.public(), signature, position: 0, path: Vec::new() };
                slot.set(hex::encode(attestation.encode())).unwrap();
            }
            if call.server == HONEST { silent() } else { retired(stage, call) }
        });
        phone.prefer(first);
        finish(&phone, phone.ask(&query())).unwrap();
        assert!(phone.platform.steady.get() <= 100 * MS, "{:?}", phone.platform.steady);
    }
}

#[test]
fn a_home_of_version_3_goes_by_the_date_of_its_header() {
    let earlier = phone(Limits::default(), retired);
    finish(&earlier, earlier.ask(&query())).unwrap();
    let signature_cache = earlier.client().signature_cache.clone();
    let home = earlier.memory().encode(&signature_cache);
    let home = TrustedState::decode(&[&[3], &home[1..home.len() - 16]].concat(), &signature_cache).unwrap();
    for (after_ms, has_slept) in [(1000, false), (2 * DAY_MS, true), (-365 * DAY_MS, true)] {
        let phone = phone(Limits::default(), retired);
        phone.platform.began_ms.set(after_ms);
        phone.recall_memory(home.clone());
        finish(&phone, phone.ask(&query())).unwrap();
        assert_eq!(cross_checks(&phone) > 0, has_slept);
    }
}
