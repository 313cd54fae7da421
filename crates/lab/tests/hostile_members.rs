//! Open bugs, by their ids in `docs/bugs.md`. Each test asserts what should hold, and is expected to fail until that is so.

use troth_lab::Solo;
use troth_model::{Ending, Statement};

const SCHEMA: &str = "CREATE TABLE notes (id BIGINT PRIMARY KEY, text TEXT)";

/// Whether `member`'s own key gets this committed.
fn commits(solo: &mut Solo, member: u8, statements: Vec<Statement>) -> bool {
    let transaction = solo.sign(&Solo::key(member), statements);
    solo.commit(std::slice::from_ref(&transaction));
    solo.receipt(transaction.id()).is_some_and(|receipt| receipt.ending == Ending::Committed)
}

/// H2. The founders' servers have room for 32 MB of this member's rows. No founding can say so yet, and once one can, this
/// one must. Each update leaves 3 MB in the history for ever, and all of them take five seconds of the chain's time.
#[test]
#[should_panic(expected = "nothing limits what a member stores")]
fn a_member_cannot_store_more_than_the_servers_have_room_for() {
    const ROOM: usize = 32_000_000;
    let (mut solo, rows, text_bytes) = (Solo::new(SCHEMA), 50, 60_000);
    let values = Vec::from_iter((0..rows).map(|id| format!("({id}, '')"))).join(",");
    assert_eq!(solo.write(1, &format!("INSERT INTO notes VALUES {values}")), Ending::Committed);
    let mut stored = 0;
    for letter in ('a'..='z').take(20) {
        let update = solo.statements(&format!("UPDATE notes SET text = '{}'", letter.to_string().repeat(text_bytes)));
        stored += usize::from(commits(&mut solo, 1, update)) * rows * text_bytes;
    }
    assert!(stored > 0 && commits(&mut solo, 2, Vec::new()));
    assert!(stored <= ROOM, "nothing limits what a member stores: it has got {stored} bytes in");
}

/// H6. `REVOKE KEY` is the only statement that there is for this, so all the other members sign one.
#[test]
#[should_panic(expected = "the stolen key still writes")]
fn the_other_members_together_can_revoke_a_stolen_key() {
    let mut solo = Solo::new(SCHEMA);
    for member in 1..Solo::MEMBERS {
        commits(&mut solo, member, vec![Statement::Revoke { key: Solo::key(0).public() }]);
    }
    let insert = solo.statements("INSERT INTO notes VALUES (1, 'by the thief')");
    assert!(!commits(&mut solo, 0, insert), "the stolen key still writes");
}
