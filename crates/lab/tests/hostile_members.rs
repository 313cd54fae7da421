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
