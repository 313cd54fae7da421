//! What proves that the chain has stalled, and what a request does then.

use super::stage::*;
use crate::{Call, Client, Error, Limits, Now};
use std::{collections::BTreeSet, time::Duration};
use troth_model::{SecretKey, system::receipts};

const SECOND: Duration = Duration::from_secs(1);
const STALL: Duration = Duration::from_secs(12);

fn old(stage: &Stage, call: &Call, now: Now, header_ages: &[Duration]) -> Response {
    soon(stage.date_with_ages(&call.body, stage.reply(Script::at(1)), now.wall, header_ages))
}

#[test]
fn a_proof_of_a_stall_ends_a_query_at_once_and_the_client_keeps_its_server() {
    let stage = Stage::new();
    let mut client = stage.client(SERVERS, 0);
    let [first, second] =
        [(); 2].map(|()| run_from(STALL, &mut client, query(), |call, now| old(&stage, call, now, &[STALL; 7])));
    assert!(first.asked.len() == 1 && first.asked == second.asked);
    let Err(Error::Stalled(stall)) = first.result else { panic!("{:?}", first.result) };
    assert!(stall.height.0 == 1 && stall.age >= STALL && stall.results.is_some());
    assert_eq!(client.memory().floor().0, 0, "an old header is not accepted");
}

/// Whether a query still gets to the one server that does not `lie`.
fn is_answered(stage: &Stage, max_age: Duration, mut lie: impl FnMut(&Call, Now) -> Response) -> bool {
    let mut client =
        Client::new(stage.signature_cache().into(), SERVERS, Limits { max_age, ..Limits::default() }, secret(1));
    client.prefer(0);
    let ran = run_from(5 * STALL, &mut client, short_query(), |call, now| match call.server {
        11 => soon(stage.reply(Script { time: now.wall, ..Script::at(2) })),
        _ => lie(call, now),
    });
    ran.result.is_ok()
}

#[test]
fn faulty_servers_cannot_end_a_query_with_less_than_a_proof() {
    let stage = Stage::new();
    let lies: [(&str, u32, &[Duration]); 5] = [
        ("f + 1 stamps", 10, &[STALL; 4]),
        ("2f stamps", 10, &[STALL; 6]),
        ("one stamp knows a new header", 10, &[STALL, STALL, STALL, SECOND, STALL, STALL, STALL]),
        ("a gap that faulty leaders can cause", 2, &[4 * SECOND; 7]),
        ("a stall that is within the client's limit", 30, &[STALL; 7]),
    ];
    for (name, max_age_s, ages) in lies {
        assert!(is_answered(&stage, max_age_s * SECOND, |call, now| old(&stage, call, now, ages)), "{name}");
    }
    let mut saved = silent();
    run_from(STALL, &mut stage.client(SERVERS, 9), query(), |call, now| {
        saved = old(&stage, call, now, &[STALL; 7]);
        saved.clone()
    });
    assert!(is_answered(&stage, 10 * SECOND, |_, _| saved.clone()), "the proof of an earlier stall");
    let false_rows = forged(stage.honest(1)).1.unwrap();
    let with_false_rows =
        |call: &Call, now: Now| soon(stage.date_with_ages(&call.body, false_rows.clone(), now.wall, &[STALL; 7]));
    assert!(is_answered(&stage, 10 * SECOND, with_false_rows));
    assert!(!is_answered(&stage, 10 * SECOND, |call, now| old(&stage, call, now, &[STALL; 7])));
}

#[test]
fn a_write_stays_with_the_server_that_proves_a_stall_but_only_while_it_does() {
    let stage = Stage::new();
    for resumes_at in [Duration::MAX, STALL + 8 * SECOND] {
        let mut client = stage.awake_client();
        // It expires during the stall, so that its outcome needs no receipt.
        let write = client.sign(&SecretKey::from_seed([7; 32]), Vec::new(), START, [0; 16]).unwrap();
        let ran = run_from(STALL, &mut client, write, |call, now| {
            let reply = |time, height| stage.reply(Script { time, table: receipts::TABLE, ..Script::at(height) });
            match call.server {
                _ if now.steady < resumes_at => {
                    soon(stage.date_with_ages(&call.body, reply(START, 1), now.wall, &[now.steady; 7]))
                }
                0 => silent(),
                _ => soon(reply(now.wall, 2)),
            }
        });
        let resumes = resumes_at < Duration::MAX;
        assert!(ran.result.is_ok() == resumes && ran.asked.len() <= 7, "{:?}: {:?}", ran.asked, ran.result);
        assert_eq!(BTreeSet::from_iter(ran.asked).len(), 1 + usize::from(resumes));
    }
}

#[test]
fn a_younger_stall_holds_a_write_only_if_more_than_2f_stamps_show_it() {
    let stage = Stage::new();
    let young = 5 * SECOND;
    let readings: [(&[Duration], usize); 4] = [
        (&[young; 7], 1),
        (&[young; 6], SERVERS),
        (&[young, young, young, SECOND, young, young, young], SERVERS),
        (&[3 * SECOND; 7], SERVERS),
    ];
    for (ages, servers) in readings {
        let limits = Limits { timeout: 4 * SECOND, life: Some(60 * SECOND), ..Limits::default() };
        let mut client = Client::new(stage.signature_cache().into(), SERVERS, limits, secret(0));
        let write = client.sign(&SecretKey::from_seed([7; 32]), Vec::new(), START, [0; 16]).unwrap();
        let pending = stage.reply(Script { table: receipts::TABLE, ..Script::at(1) });
        let ran = run_from(young, &mut client, write, |call, now| {
            soon(stage.date_with_ages(&call.body, pending.clone(), now.wall, ages))
        });
        assert_eq!(BTreeSet::from_iter(ran.asked).len(), servers, "{ages:?}");
    }
}

#[test]
fn a_liar_cannot_hold_a_write_with_one_young_stall_after_another() {
    let (stage, young) = (Stage::new(), 5 * SECOND);
    let limits = Limits { life: Some(60 * SECOND), ..Limits::default() };
    let mut client = Client::new(stage.signature_cache().into(), SERVERS, limits, secret(0));
    let write = client.sign(&SecretKey::from_seed([7; 32]), Vec::new(), START, [0; 16]).unwrap();
    let ran = run_from(young + SECOND, &mut client, write, |call, now| {
        let height = (now.steady - young).as_millis() as u64 / 25;
        let time = START.after(Duration::from_millis(25 * height));
        let pending = stage.reply(Script { time, block_ms: 25, table: receipts::TABLE, ..Script::at(height) });
        soon(stage.date_with_ages(&call.body, pending, now.wall, &[young; 7]))
    });
    assert!(ran.asked[..3] == [ran.asked[0]; 3] && ran.asked[3] != ran.asked[0], "{:?}", ran.asked);
    assert_eq!(BTreeSet::from_iter(ran.asked).len(), SERVERS);
}

/// A known issue. The stamps were true when they were given, and only the first server is faulty.
#[test]
#[should_panic(expected = "G38:")]
fn a_proof_of_a_stall_that_is_over_ends_no_query() {
    let stage = Stage::new();
    let serve = |call: &Call, now: Now| match call.server {
        0 => old(&stage, call, now, &[STALL; 7]),
        _ => soon(stage.reply(Script { time: now.wall, ..Script::at(2) })),
    };
    assert!(is_answered(&stage, 10 * SECOND, serve), "G38: one server has ended the query");
}
