//! What a client accepts, and what it remembers.

use super::stage::*;
use crate::{Error, Event, Fault, RequestTask, Step, TrustedState};
use std::time::Duration;
use troth_model::{Height, Network, Request, Timestamp};
use troth_verify::Rejection;

#[test]
fn nothing_older_than_the_newest_header_is_accepted() {
    let stage = Stage::new();
    let mut client = stage.client(1, 0);
    assert_eq!(run(&mut client, query(), |_, _| stage.honest(7)).result.unwrap().warrant.as_of, Height(7));

    let stale = run(&mut client, query(), |call, _| {
        assert_eq!(Request::decode(&call.body).unwrap().floor, Height(7));
        stage.honest(6)
    });
    assert!(stale.result.is_err());
    assert_eq!(stale.fault(), Fault::Stale { got: Height(6), seen: Height(7) });
    assert!(!stale.fault().is_lie());
    assert!(run(&mut client, query(), |_, _| stage.honest(7)).result.is_ok());
}

/// While the chain stands still, honest servers may never reach a header that a liar has shown.
#[test]
fn a_client_that_takes_headers_of_any_date_keeps_no_floor() {
    let stage = Stage::new();
    let mut client = stage.client(1, 0);
    client.limits.undated = true;
    for height in [7, 6] {
        assert_eq!(
            run(&mut client, query(), |_, _| stage.honest(height)).result.unwrap().warrant.as_of,
            Height(height)
        );
    }
}

#[test]
fn the_floor_is_that_of_the_moment_of_acceptance() {
    let stage = Stage::new();
    let (mut client, start) = (stage.client(1, 0), now(Duration::ZERO));
    let mut slow = RequestTask::new(query(), &client, start);
    let Step::Wait { call: Some(first), .. } = slow.step(&mut client, start, Event::Wake) else { panic!("it calls") };
    let overtaken = stage.date(&first.body, stage.reply(Script::at(7)), START);
    run(&mut client, query(), |_, _| stage.honest(8)).result.unwrap();

    let Step::Wait { call: Some(again), .. } = slow.step(&mut client, start, returned(0, Ok(overtaken))) else {
        panic!("an overtaken request is asked again at once");
    };
    assert_eq!(Request::decode(&again.body).unwrap().floor, Height(8));
    let newer = stage.date(&again.body, stage.reply(Script::at(8)), START);
    assert!(matches!(slow.step(&mut client, start, returned(0, Ok(newer))), Step::Done(Ok(_))));
}

#[test]
fn a_good_header_with_a_bad_proof_changes_nothing() {
    let stage = Stage::new();
    let mut client = stage.client(1, 0);
    let script = Script { catalogue: wider_catalogue(), ..Script::at(9) };

    let lie = run(&mut client, query(), |_, _| forged(soon(stage.reply(script.clone()))));
    assert_eq!(lie.fault(), Fault::Rejected(Rejection::WrongRoot));
    assert_eq!(client.memory().floor(), Height(0));
    assert!(client.memory().catalogue().find("extra").is_none());

    run(&mut client, query(), |_, _| soon(stage.reply(script.clone()))).result.unwrap();
    assert!(client.memory().catalogue().find("extra").is_some());
}

#[test]
fn a_header_is_not_known_until_a_quorum_has_signed_it() {
    let stage = Stage::new();
    let mut client = stage.client(1, 0);
    let eight = |_: &_, _| soon(stage.reply(Script { signers: 8, ..Script::at(3) }));
    for _ in 0..2 {
        let fault = run(&mut client, query(), eight).fault();
        assert_eq!(fault, Fault::Rejected(Rejection::TooFewSigners { got: 8, quorum: 9 }));
    }

    run(&mut client, query(), |_, _| stage.honest(3)).result.unwrap();
    let known = run(&mut client, query(), eight).result.unwrap();
    assert_eq!(known.warrant.header.signers().len(), 9, "the first certificate stands, and the second is not read");
}

#[test]
fn an_old_header_is_refused() {
    let stage = Stage::new();
    let mut client = stage.client(1, 0);
    let aged = |height, millis| soon(stage.reply(Script { time: Timestamp(START.0 - millis), ..Script::at(height) }));

    let old = run(&mut client, query(), |_, _| aged(1, 10_000));
    assert!(old.result.is_err() && matches!(old.fault(), Fault::TooOld { .. }));
    let fresh = run(&mut client, query(), |_, _| aged(2, 9_900));
    assert_eq!(fresh.result.unwrap().warrant.age, Duration::from_millis(9_950));
}

#[test]
fn a_fork_stops_the_client_for_good() {
    let stage = Stage::new();
    for forked_height in [4, 5] {
        let mut client = stage.client(SERVERS, 0);
        for height in [4, 5] {
            run(&mut client, query(), |_, _| stage.honest(height)).result.unwrap();
        }
        let rival = stage.reply(Script { time: Timestamp(START.0 + 1), ..Script::at(forked_height) });
        let Err(Error::Fork(fork)) = run(&mut client, query(), |_, _| soon(rival.clone())).result else {
            panic!("a second header at height {forked_height} went unnoticed");
        };
        assert_ne!(fork.earlier().hash(), fork.later().hash());

        let mut restarted = stage.client(SERVERS, 0);
        restarted.recall(
            TrustedState::decode(&client.memory().encode(&stage.signature_cache()), &stage.signature_cache()).unwrap(),
        );
        for client in [&mut client, &mut restarted] {
            let after = run(client, query(), |_, _| stage.honest(6));
            assert!(matches!(after.result, Err(Error::Fork(_))) && after.asked.is_empty());
        }
    }
}

#[test]
fn memory_is_restored_whole_and_never_lowers_the_floor() {
    let stage = Stage::new();
    let mut client = stage.client(1, 0);
    run(&mut client, query(), |_, _| soon(stage.reply(Script { catalogue: wider_catalogue(), ..Script::at(5) })))
        .result
        .unwrap();
    let stored =
        TrustedState::decode(&client.memory().encode(&stage.signature_cache()), &stage.signature_cache()).unwrap();
    assert_eq!((stored.floor(), stored.catalogue().hash()), (Height(5), wider_catalogue().hash()));

    let mut ahead = stage.client(1, 0);
    run(&mut ahead, query(), |_, _| stage.honest(7)).result.unwrap();
    ahead.recall(stored);
    assert_eq!(ahead.memory().floor(), Height(7));
}

#[test]
fn no_damage_to_a_stored_catalogue_goes_unnoticed() {
    let stage = Stage::new();
    let (mut client, signature_cache) = (stage.client(1, 0), stage.signature_cache());
    run(&mut client, query(), |_, _| soon(stage.reply(Script { catalogue: wider_catalogue(), ..Script::at(5) })))
        .result
        .unwrap();
    let bytes = client.memory().encode(&signature_cache);
    for place in 0..bytes.len() {
        let mut damaged = bytes.clone();
        damaged[place] ^= 1;
        assert!(TrustedState::decode(&damaged, &signature_cache).is_err(), "byte {place}");
    }

    // Version 3 did not end with a time, and version 2 had no hash before that.
    let old = TrustedState::decode(&[&[3], &bytes[1..bytes.len() - 16]].concat(), &signature_cache).unwrap();
    assert_eq!(old, *client.memory());
    let old = TrustedState::decode(&[&[2], &bytes[1..bytes.len() - 48]].concat(), &signature_cache).unwrap();
    assert_eq!((old.floor(), old.catalogue().hash()), (Height(5), signature_cache.catalogue().hash()));
    client.recall(old);
    assert_eq!(client.memory().catalogue().hash(), wider_catalogue().hash());
}

#[test]
fn memory_that_is_damaged_or_of_another_network_is_refused() {
    let stage = Stage::new();
    let mut client = stage.client(1, 0);
    run(&mut client, query(), |_, _| stage.honest(5)).result.unwrap();
    let bytes = client.memory().encode(&stage.signature_cache());
    for place in 0..bytes.len() {
        let mut damaged = bytes.clone();
        damaged[place] ^= 1;
        assert!(TrustedState::decode(&damaged, &stage.signature_cache()).is_err(), "byte {place}");
    }

    let mut founding = stage.network.founding.clone();
    founding.time.0 += 1;
    let other = crate::SignatureCache::new(&Network { id: founding.id(), founding, ..stage.network.clone() }).unwrap();
    assert_eq!(
        TrustedState::decode(&bytes, &other).unwrap_err(),
        crate::StateError::Damaged(Rejection::OtherNetwork(stage.network.id))
    );
}
