//! What it takes to make a client give up before its timeout.

use super::stage::*;
use crate::{Client, Error, Fault, Now};
use std::{ops::Range, time::Duration};
use troth_model::{BacklogNote, BacklogProof, SecretKey, SignedTransaction, Signer, Timestamp, system, wire};

const OURS: Signer = Signer { member: 1, is_staff: true };
const THEIRS: Signer = Signer { member: 2, is_staff: true };

fn key() -> SecretKey {
    SecretKey::from_seed([7; 32])
}

fn write(client: &Client) -> SignedTransaction {
    client.sign(&key(), Vec::new(), START, [0; 16]).unwrap()
}

fn proof(stage: &Stage, servers: Range<usize>, signer: Signer, time: Timestamp) -> BacklogProof {
    let note = |server| BacklogNote::sign(stage.network.id, server as u16, &stage.keys[server], time, vec![signer]);
    BacklogProof { notes: servers.map(note).collect(), key_reply: stage.key_reply(key().public(), OURS, time) }
}

fn refusal(proof: &BacklogProof) -> Response {
    failing(Fault::Refused { status: 429, detail: "busy".into(), backlog_proof: wire::encode(proof) })
}

/// It proves that the write has expired, which is an outcome like any other.
fn outcome(stage: &Stage, write: &SignedTransaction) -> Vec<u8> {
    let time = write.id().expiry.after(Duration::from_millis(1));
    stage.reply(Script { time, table: system::receipts::TABLE, ..Script::at(2) })
}

/// Whether a write that eleven servers refuse with `proof` still gets to the twelfth.
fn reaches_the_honest_server(mut client: Client, proof: &BacklogProof) -> bool {
    client.prefer(0);
    let write = write(&client);
    run(&mut client, write, |call, _| if call.server == 11 { silent() } else { refusal(proof) }).asked.contains(&11)
}

#[test]
fn one_refusal_with_a_proof_ends_a_write_and_is_not_held_against_the_server() {
    let stage = Stage::new();
    let mut client = stage.awake_client();
    for _ in 0..2 {
        let write = write(&client);
        let ran = run(&mut client, write, |_, _| refusal(&proof(&stage, 0..7, OURS, START)));
        assert!(matches!(ran.result, Err(Error::Busy(_))) && ran.asked == [0], "{:?}", ran.asked);
    }
}

#[test]
fn a_write_that_waits_in_a_backlog_goes_to_one_more_server_only() {
    let stage = Stage::new();
    let mut client = stage.awake_client();
    let write = client.sign(&key(), Vec::new(), Timestamp(START.0 - 9000), [0; 16]).unwrap();
    let ran = run(&mut client, write.clone(), |call, now: Now| match call.target.ends_with("?hedge") {
        true => (Duration::from_millis(200), refusal(&proof(&stage, 0..7, OURS, now.wall)).1),
        false => (Duration::from_secs(7), Ok(outcome(&stage, &write))),
    });
    assert_eq!((ran.result.unwrap().warrant.server, ran.asked.len()), (0, 2));
}

#[test]
fn a_liar_that_holds_a_write_cannot_hide_its_outcome_behind_a_backlog() {
    let stage = Stage::new();
    let mut client = stage.awake_client();
    let write = client.sign(&key(), Vec::new(), Timestamp(START.0 - 9000), [0; 16]).unwrap();
    let ran = run(&mut client, write.clone(), |call, now| match call.server {
        0 => silent(),
        _ if now.wall < write.id().expiry => refusal(&proof(&stage, 0..7, OURS, now.wall)),
        _ => soon(outcome(&stage, &write)),
    });
    assert!(ran.result.is_ok() && ran.asked.len() == 3, "{:?}", ran.asked);
}

#[test]
fn liars_cannot_keep_a_write_from_the_one_honest_server() {
    let stage = Stage::new();
    let sound = proof(&stage, 0..7, OURS, START);
    let with_notes = |notes| BacklogProof { notes, ..sound.clone() };
    let each_note = |change: &dyn Fn(BacklogNote) -> BacklogNote| sound.notes.iter().cloned().map(change).collect();
    let about_them = proof(&stage, 0..7, THEIRS, START);
    let our_key_as_theirs = |time| stage.key_reply(key().public(), THEIRS, time);
    let lies = [
        ("too few", proof(&stage, 0..6, OURS, START)),
        ("repeated", with_notes([&sound.notes[..6], &sound.notes[5..6]].concat())),
        ("old", proof(&stage, 0..7, OURS, Timestamp(START.0 - 3001))),
        ("about another member", about_them.clone()),
        ("about the member's own key", proof(&stage, 0..7, Signer { is_staff: false, ..OURS }, START)),
        ("misnamed", with_notes(each_note(&|note| BacklogNote { signature: sound.notes[0].signature, ..note }))),
        ("redated", with_notes(each_note(&|note| BacklogNote { time: Timestamp(START.0 + 1), ..note }))),
        ("extended", with_notes(each_note(&|note| BacklogNote { signers: vec![OURS, THEIRS], ..note }))),
        (
            "with another key's row",
            BacklogProof { key_reply: stage.key_reply(stage.keys[0].public(), THEIRS, START), ..about_them.clone() },
        ),
        (
            "with a false row",
            BacklogProof { key_reply: forged(soon(our_key_as_theirs(START))).1.unwrap(), ..about_them.clone() },
        ),
        ("with an old row", BacklogProof { key_reply: our_key_as_theirs(Timestamp(START.0 - 10_001)), ..about_them }),
    ];
    for (name, lie) in lies {
        assert!(reaches_the_honest_server(stage.awake_client(), &lie), "{name}");
    }
    assert!(reaches_the_honest_server(stage.client(SERVERS, 0), &sound), "it cannot tell how old they are");
    assert!(!reaches_the_honest_server(stage.awake_client(), &sound));
}

/// Three liars once crowded six servers, and sent a third of the clients away with the notes that those signed.
#[test]
fn no_refusal_ends_a_query_while_a_server_is_left() {
    let stage = Stage::new();
    for seed in 0..24 {
        let mut client = stage.client(SERVERS, seed);
        run(&mut client, query(), |_, _| stage.honest(1)).result.unwrap();
        let ran = run(&mut client, short_query(), |call, now| match call.server {
            11 => soon(stage.reply(Script { time: now.wall, ..Script::at(2) })),
            _ => refusal(&proof(&stage, 0..7, OURS, now.wall)),
        });
        assert!(ran.result.is_ok(), "seed {seed}: {:?}", ran.asked);
    }
}
