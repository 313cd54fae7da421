//! Pins the state root of a history that has every kind of ending.
//!
//! Validators whose builds reach different roots cannot share a chain. So this test fails if anything changes what a
//! receipt holds, and passes if only a message is reworded. After a deliberate change, update `docs/protocol.md` and
//! then [`ROOT`].

mod governed;
mod history;
mod withheld;

use history::History;
use std::collections::BTreeSet;
use troth_model::{Ending, Reason, Receipt, Timestamp, reason::Name, system::receipts, wire};

const ROOT: &str = "00544fd87db07276a44df6d9be1ff09edaf9df3a747d4b186f1ba5f5e34ff749";

#[test]
fn the_root_of_a_history_with_every_ending_is_as_pinned() {
    let History { test_chain, mut receipts } = History::new();
    receipts.extend(History::governed().receipts);
    let seen: BTreeSet<_> = receipts.iter().filter_map(|receipt| receipt.ending.reason()).map(Reason::code).collect();
    let missing: Vec<_> = given_codes().filter(|code| !seen.contains(code)).collect();
    assert_eq!(missing, [""; 0], "add a transaction that ends for each of these reasons to the history");
    assert!(receipts.iter().any(|receipt| receipt.ending == Ending::Committed));
    assert_eq!(test_chain.state().root().to_string(), ROOT);
}

#[test]
fn every_code_is_in_the_protocol() {
    let protocol = include_str!("../../../../docs/protocol.md");
    let receipts = [History::new().receipts, History::governed().receipts].concat();
    for reason in receipts.iter().filter_map(|receipt| receipt.ending.reason()) {
        let (tag, code) = (wire::encode(reason)[0], reason.code());
        assert!(protocol.contains(&format!("| {tag} | `{code}` |")), "docs/protocol.md lacks reason {tag}, {code}");
    }
}

#[test]
fn a_receipt_holds_no_sentence_and_is_small() {
    for receipt in History::new().receipts {
        let Some(reason) = receipt.ending.reason() else { continue };
        let bytes = wire::encode(reason);
        assert!(bytes.len() <= Reason::BYTES_MAX, "{reason}");
        // No name or value in the history has a space, so two words in a row would be the validator's own.
        let is_words = |five: &[u8]| five[2] == b' ' && five.iter().filter(|c| c.is_ascii_lowercase()).count() == 4;
        assert!(!bytes.windows(5).any(is_words), "{reason}");
    }
}

#[test]
fn sql_finds_receipts_by_code_table_and_constraint() {
    let History { test_chain, .. } = History::new();
    let sql = "SELECT ending, table_name, constraint_name, count(*) FROM troth_receipts \
               WHERE reason = 'unique_violation' GROUP BY 1, 2, 3 ORDER BY 3";
    let shown = |row: &Vec<_>| row.iter().map(ToString::to_string).collect::<Vec<_>>().join(" ");
    let rows: Vec<_> = test_chain.select(sql).rows.iter().map(shown).collect();
    assert_eq!(
        rows,
        ["rejected accounts accounts_name_key 1", "rejected accounts accounts_pkey 1", "rejected typed typed_pkey 1"]
    );
}

#[test]
fn a_message_shows_each_value_as_its_type() {
    let messages: Vec<_> =
        History::new().receipts.iter().filter_map(|receipt| receipt.ending.reason().map(Reason::to_string)).collect();
    for expected in [
        r"typed_pkey: another row has at = 2026-03-01T00:00:00Z and flag = true and mood = glad and hash = \x01ff",
        "solvent: for the rows with account = 1, -5 >= 0 is not true",
        "a guard failed: 'one' = 'two' is not true",
        "typed.mood must be a mood",
    ] {
        assert!(messages.iter().any(|message| message == expected), "{expected} is not among {messages:#?}");
    }
}

#[test]
fn a_client_still_learns_the_ending_if_the_reason_is_newer_than_it() {
    let History { test_chain, mut receipts } = History::new();
    let known = receipts.pop().unwrap();
    let newer =
        Receipt { ending: Ending::Rejected(Reason::Unrecognized { code: Name::new("not_invented_yet") }), ..known };
    let mut detail = Vec::new();
    let mut row = newer.to_row(Timestamp(0), &mut detail);
    row[receipts::DETAIL.index()] = troth_model::Cell::Bytes(&[200, 1, 2, 3]);
    assert_eq!(Receipt::from_row(test_chain.network.id, &row).as_ref(), Some(&newer));
}

/// The codes that a validator can give, which are all but that of `Reason::Unrecognized`.
fn given_codes() -> impl Iterator<Item = &'static str> {
    Reason::CODES.iter().copied().skip(1)
}
