//! A member's own key is stolen, and the other members replace it.

use std::ops::Range;
use troth_database::Inadmissible;
use troth_model::{Consent, Ending, Hash, PublicKey, SecretKey, Statement, system::keys::STAFF_KEYS_MAX};
use troth_testkit::TestChain;

const SCHEMA: &str = "CREATE TABLE notes (id BIGINT PRIMARY KEY, text TEXT)";
/// Over two thirds of 40.
const ENOUGH: Range<u8> = 1..28;

/// "committed", the code of a reason, or "left out".
fn send(test_chain: &mut TestChain, key: &SecretKey, statements: Vec<Statement>) -> String {
    let transaction = test_chain.sign(key, statements);
    test_chain.commit(std::slice::from_ref(&transaction));
    match test_chain.receipt(transaction.id()).map(|receipt| receipt.ending) {
        None => "left out".into(),
        Some(Ending::Committed) => "committed".into(),
        Some(Ending::Aborted(reason) | Ending::Rejected(reason)) => reason.code().into(),
    }
}

fn writes(test_chain: &mut TestChain, key: &SecretKey) -> bool {
    let insert = test_chain.statements(&format!("INSERT INTO notes VALUES ({}, 'a note')", test_chain.header().height));
    send(test_chain, key, insert) == "committed"
}

fn other_key(n: u32) -> SecretKey {
    SecretKey::from_seed(std::array::from_fn(|byte| if byte < 4 { n.to_le_bytes()[byte] } else { 77 }))
}

fn consents(network: Hash, old: PublicKey, new: PublicKey, members: Range<u8>) -> Vec<Consent> {
    members.map(|member| Consent::new(&TestChain::key(member), network, old, new)).collect()
}

fn replace(test_chain: &TestChain, old: PublicKey, new: PublicKey, members: Range<u8>) -> Statement {
    Statement::Replace { old, new, consents: consents(test_chain.network.id, old, new, members) }
}

fn grant(test_chain: &TestChain, key: &SecretKey, member: i64) -> Statement {
    let proof = key.prove_possession(test_chain.network.id, member);
    Statement::Authorise { key: key.public(), name: "n".repeat(256), proof }
}

#[test]
fn the_other_members_together_can_revoke_a_stolen_key() {
    let (mut test_chain, new) = (TestChain::new(SCHEMA), other_key(0));
    let replacement = replace(&test_chain, TestChain::key(0).public(), new.public(), ENOUGH);
    assert_eq!(send(&mut test_chain, &TestChain::key(1), vec![replacement]), "committed");
    assert!(!writes(&mut test_chain, &TestChain::key(0)), "the stolen key still writes");

    let staff = grant(&test_chain, &other_key(1), 0);
    assert_eq!(send(&mut test_chain, &new, vec![staff]), "committed");
    assert!(
        writes(&mut test_chain, &new)
            && writes(&mut test_chain, &other_key(1))
            && writes(&mut test_chain, &TestChain::key(1))
    );
}

#[test]
fn only_each_members_own_present_key_counts_and_only_for_this_replacement() {
    let mut test_chain = TestChain::new(SCHEMA);
    let (network, old, new) = (test_chain.network.id, TestChain::key(0).public(), other_key(0).public());
    let (staff, successor) = (other_key(1), other_key(2));
    for statement in
        [grant(&test_chain, &staff, 30), replace(&test_chain, TestChain::key(31).public(), successor.public(), ENOUGH)]
    {
        assert_eq!(send(&mut test_chain, &TestChain::key(30), vec![statement]), "committed");
    }
    let by = |key: &SecretKey| Consent::new(key, network, old, new);
    let mut with_last = |last| {
        let consents = [consents(network, old, new, 1..27), vec![last]].concat();
        send(&mut test_chain, &TestChain::key(1), vec![Statement::Replace { old, new, consents }])
    };
    for (what, last) in [
        ("a repeat", by(&TestChain::key(1))),
        ("staff", by(&staff)),
        ("a stranger", by(&other_key(3))),
        ("the new key", by(&other_key(0))),
        ("a replaced key", by(&TestChain::key(31))),
        ("a forgery", Consent { key: TestChain::key(30).public(), ..by(&TestChain::key(1)) }),
        ("another network", Consent::new(&TestChain::key(30), Hash::default(), old, new)),
        ("another old key", Consent::new(&TestChain::key(30), network, TestChain::key(2).public(), new)),
        ("another new key", Consent::new(&TestChain::key(30), network, old, other_key(3).public())),
    ] {
        assert_eq!(with_last(last), "too_few_consents", "{what}");
    }
    assert_eq!(with_last(by(&successor)), "committed");
}

#[test]
fn no_key_comes_back_or_serves_twice() {
    let mut test_chain = TestChain::new(SCHEMA);
    let [first, second, staff] = [TestChain::key(0), other_key(0), other_key(1)].map(|key| key.public());
    let granted = grant(&test_chain, &other_key(1), 1);
    assert_eq!(send(&mut test_chain, &TestChain::key(1), vec![granted]), "committed");
    for (old, new, code) in [
        (staff, second, "not_own_key"),
        (first, first, "key_taken"),
        (first, staff, "key_taken"),
        (first, PublicKey([0; 32]), "weak_key"),
        (first, second, "committed"),
        (first, second, "not_own_key"),
        (second, first, "key_revoked"),
        (second, other_key(2).public(), "committed"),
    ] {
        let replacement = replace(&test_chain, old, new, ENOUGH);
        assert_eq!(send(&mut test_chain, &TestChain::key(1), vec![replacement]), code);
    }
}

#[test]
fn nothing_that_the_thief_does_blocks_the_replacement_or_outlasts_it() {
    let (mut test_chain, stolen) = (TestChain::new(SCHEMA), TestChain::key(0));
    let staff = Vec::from_iter((1..=STAFF_KEYS_MAX).map(other_key));
    for some in staff.chunks(250) {
        let grants = some.iter().map(|key| grant(&test_chain, key, 0)).collect();
        assert_eq!(send(&mut test_chain, &stolen, grants), "committed");
    }
    // The signatures alone take nearly all the work that a transaction may do.
    let (old, new) = (stolen.public(), other_key(0).public());
    let consents = consents(test_chain.network.id, old, new, ENOUGH).into_iter().cycle().take(1050).collect();
    let replacement = Statement::Replace { old, new, consents };
    let with_a_grant = vec![replacement.clone(), grant(&test_chain, &other_key(5000), 0)];
    assert_eq!(send(&mut test_chain, &stolen, with_a_grant), "replacement_not_alone");

    let block = [(&TestChain::key(1), vec![replacement]), (&stolen, Vec::new()), (&staff[999], Vec::new())]
        .map(|(key, statements)| test_chain.sign(key, statements));
    assert_eq!(test_chain.commit(&block), [1, 2].map(|place| (place, Inadmissible::UnknownKey)));
    assert_eq!(test_chain.select("SELECT key FROM troth_keys WHERE member = 0").rows.len(), 1);
}

#[test]
fn what_the_thief_grants_earlier_in_the_same_block_is_revoked_too() {
    let (mut test_chain, stolen, new) = (TestChain::new(SCHEMA), TestChain::key(0), other_key(0));
    let replacement = replace(&test_chain, stolen.public(), new.public(), ENOUGH);
    let block = [
        (&stolen, grant(&test_chain, &other_key(1), 0)),
        (&stolen, replacement.clone()),
        (&TestChain::key(1), replacement),
    ]
    .map(|(key, statement)| test_chain.sign(key, vec![statement]));
    assert_eq!(test_chain.commit(&block), []);
    assert_eq!(test_chain.receipt(block[0].id()).unwrap().ending, Ending::Committed);
    assert_eq!(test_chain.select("SELECT key FROM troth_keys WHERE member = 0").rows.len(), 1);
    assert!(writes(&mut test_chain, &new) && !writes(&mut test_chain, &other_key(1)));
}
