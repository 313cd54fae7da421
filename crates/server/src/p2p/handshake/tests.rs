use commonware_cryptography::{Signer, ed25519::PrivateKey};
use troth_model::{Hash, Height, Timestamp};

use super::{Verdict::*, *};

fn block(height: u64, time: u64) -> FinalBlock {
    FinalBlock { height: Height(height), hash: Hash([time as u8; 32]), time: Timestamp(time) }
}

/// Seven, of which two may lie.
fn validators() -> Vec<PeerKey> {
    (0..7).map(|seed| PrivateKey::from_seed(seed).public_key()).collect()
}

/// From a peer whose newest block is dated 50, to the start 0.
fn reply(verdict: Verdict) -> Probe {
    Probe {
        start: 1,
        position: Position { executed: Some((0, block(5, 50))), logged: None },
        reply: Some((0, verdict)),
    }
}

#[test]
fn positions_show_a_fork_by_their_dates_but_void_blocks_do_not() {
    let executed = |epoch, height, time| Position { executed: Some((epoch, block(height, time))), logged: None };
    let with_void_block = Position { logged: Some((0, block(12, 99))), ..executed(0, 10, 10) };
    for (one, other, is_fork) in [
        (executed(0, 5, 5), executed(0, 5, 5), false),
        (executed(0, 5, 5), executed(1, 9, 9), false),
        (Position::default(), executed(0, 9, 9), false),
        (with_void_block, executed(1, 12, 12), false),
        (with_void_block, executed(1, 13, 13), false),
        (with_void_block, executed(0, 13, 13), true),
        (executed(0, 5, 5), executed(0, 5, 6), true),
        (executed(0, 5, 50), executed(0, 9, 9), true),
        (executed(0, 20, 50), executed(1, 9, 9), true),
    ] {
        assert_eq!(one.cannot_precede(&other) || other.cannot_precede(&one), is_fork, "{:?}", other.newest());
    }
}

#[test]
fn another_block_at_a_height_shows_a_fork_unless_it_may_be_void() {
    let block_at = |height: Height| (height <= Height(9)).then(|| (1, block(height.0, height.0).hash));
    for epoch in 0..3 {
        let departs = |block| {
            let told = Some((epoch, block));
            [(told, None), (None, told)].map(|(executed, logged)| Position { executed, logged }.departs_from(block_at))
        };
        assert_eq!([departs(block(5, 5)), departs(block(10, 11))], [[false; 2]; 2]);
        assert_eq!(departs(block(5, 6)), [true, epoch >= 1], "epoch {epoch}");
    }
}

#[test]
fn liars_neither_stop_a_validator_nor_keep_its_gate_shut() {
    let (keys, now, mut handshakes) = (validators(), Instant::now(), Handshakes::default());
    keys[1..3].iter().for_each(|liar| handshakes.hear(liar, &reply(Forked), Consistent, now));
    keys[3..6].iter().for_each(|peer| handshakes.hear(peer, &reply(Consistent), Consistent, now));
    assert_eq!(handshakes.admitted(&keys, 2, now).len(), 0);
    handshakes.hear(&keys[6], &reply(Consistent), Consistent, now);
    assert_eq!(handshakes.admitted(&keys, 2, now), keys[3..].iter().cloned().collect());
    assert_eq!(handshakes.later_history(block(9, 9), &keys, 2, now), None);

    handshakes.hear(&keys[3], &reply(Consistent), Forked, now);
    assert_eq!(handshakes.later_history(block(9, 9), &keys, 2, now), Some(block(5, 50)));
    assert_eq!(handshakes.later_history(block(4, 60), &keys, 2, now), None, "the later history has stopped");
    assert_eq!(handshakes.later_history(block(9, 9), &keys, 2, now + PATIENCE), None);
}

#[test]
fn one_relay_of_an_earlier_release_is_admitted_in_the_end_but_no_peer_of_another_history_is() {
    let (keys, began, mut handshakes) = (validators(), Instant::now(), Handshakes::default());
    let mut admitted = BTreeSet::new();
    for now in (0..1300).map(|tick| began + tick * ASK_EVERY) {
        keys[1..3].iter().for_each(|peer| handshakes.peer(peer).note_talk(now));
        handshakes.hear(&keys[2], &reply(Forked), Pending, now);
        admitted = handshakes.admitted(&keys, 2, now);
    }
    assert_eq!(admitted, [keys[1].clone()].into());
}

/// No signature shows its history, so nothing contradicts a peer that claims to have no blocks.
#[test]
#[should_panic(expected = "DC1:")]
fn a_peer_that_hides_its_history_is_not_admitted() {
    let (keys, now, mut handshakes) = (validators(), Instant::now(), Handshakes::default());
    keys[2..].iter().for_each(|peer| handshakes.hear(peer, &reply(Consistent), Consistent, now));
    handshakes.hear(&keys[1], &reply(Forked), Forked, now);
    handshakes.hear(&keys[1], &Probe { position: Position::default(), ..reply(Consistent) }, Consistent, now);
    assert!(
        !handshakes.admitted(&keys, 2, now).contains(&keys[1]),
        "DC1: it can send the first history's finalizations"
    );
}

#[test]
fn beside_another_history_one_peer_from_before_the_fork_does_not_open_the_gate() {
    let (keys, now, mut handshakes) = (validators(), Instant::now(), Handshakes::default());
    handshakes.hear(&keys[1], &reply(Forked), Forked, now);
    handshakes.hear(&keys[2], &reply(Consistent), Consistent, now);
    let admitted = [Duration::ZERO, 10 * PATIENCE].map(|wait| handshakes.admitted(&keys, 2, now + wait).len());
    assert!(admitted == [0, 0] && handshakes.unsettled(&keys).contains(&keys[2]));
    assert_eq!(handshakes.admitted(&keys, 2, now + PATIENCE_BESIDE_RIVAL).len(), 1);
}
