//! Admitting and dropping members, and changing their quotas.

use crate::*;
use troth_database::Inadmissible;
use troth_model::{Consent, Statement, system::keys::STAFF_KEYS_MAX};

#[test]
fn a_newcomer_writes_its_own_rows_within_its_quota_until_that_is_raised() {
    let mut network = Network::new();
    let early = network.sign(45, "INSERT INTO notes VALUES (1, 45)");
    assert_eq!(network.chain.commit(&[early]), [(0, Inadmissible::UnknownKey)]);
    network.pass(&add(45));
    assert_eq!(network.chain.state().members(), Ok(Vec::from_iter((0..40).chain([45]))));
    assert_eq!(network.run(45, "INSERT INTO notes VALUES (1, 3)"), "not_owner");
    let large = |id| format!("INSERT INTO notes VALUES ({id}, 45, '{}')", "x".repeat(60_000));
    let endings = Vec::from_iter((0..7).map(|id| network.run(45, &large(id))));
    assert_eq!(endings, [&[COMMITTED; 6][..], &["over_quota"]].concat());

    let used = network.chain.state().used_quota(45).unwrap();
    network.pass("ALTER MEMBER 45 QUOTA 2 MB PLUS 1 MB PER DAY");
    assert!(network.chain.state().used_quota(45).unwrap() > used - 100, "what was used is not forgiven");
    assert_eq!(network.run(45, &large(7)), COMMITTED);
}

#[test]
fn both_thresholds_follow_the_number_of_members() {
    let mut network = Network::new();
    let id = network.propose(RAISE);
    assert_eq!(network.relay(id, 0..27), COMMITTED);
    network.pass(&[add(40), add(41)].concat());
    let too_few = network.chain.write(0, &format!("ENACT '{id}'"));
    assert_eq!(too_few.reason(), Some(&Reason::TooFewApprovals { found: 27, needed: 29 }));
    assert_eq!(network.relay(id, 40..42), COMMITTED);
    assert_eq!(network.enact(id), COMMITTED);

    let [old, new] = [5, 105].map(|seed| key(seed).public());
    let replace = |network: &mut Network| {
        let consents = (0..26).map(|member| Consent::new(&key(member), network.chain.network.id, old, new)).collect();
        let transaction = network.chain.sign(&key(0), vec![Statement::Replace { old, new, consents }]);
        network.include(transaction).ending.reason().cloned()
    };
    assert_eq!(replace(&mut network), Some(Reason::TooFewConsents { found: 26, needed: 29 }));
    network.pass("DROP MEMBER 38; DROP MEMBER 39; DROP MEMBER 40; DROP MEMBER 41");
    assert_eq!(replace(&mut network), None);
}

#[test]
fn a_dropped_member_is_out_at_once_and_for_good_and_its_rows_stay() {
    let mut network = Network::new();
    let seed = |n: u32| std::array::from_fn(|byte| n.to_le_bytes().get(byte).copied().unwrap_or(7));
    let staff = (1..STAFF_KEYS_MAX).map(|n| SecretKey::from_seed(seed(n))).chain([key(100)]);
    let grants = Vec::from_iter(staff.map(|staff| network.grant(35, &staff)));
    grants.chunks(250).for_each(|some| assert_eq!(network.run(35, &some.concat()), COMMITTED));

    let id = network.approved("DROP MEMBER 35");
    assert_eq!(network.run(35, &format!("ENACT '{id}'; {}", network.grant(35, &key(101)))), "proposal_not_alone");
    let block = [
        network.sign(35, "INSERT INTO notes VALUES (1, 35)"),
        network.sign(35, &format!("ENACT '{id}'")),
        network.sign(35, "DELETE FROM notes"),
        network.sign(100, "DELETE FROM notes"),
    ];
    assert_eq!(network.chain.commit(&block), [2, 3].map(|place| (place, Inadmissible::UnknownKey)));
    assert_eq!(network.rows("SELECT id, owner FROM notes"), ["1 35"]);
    assert_eq!(network.rows("SELECT count(*) FROM troth_keys WHERE member = 35"), ["0"]);
    assert_eq!(network.rows("SELECT count(*) FROM troth_members"), ["39"]);
    assert_eq!(network.try_to_propose(&add(50).replace("MEMBER 50", "MEMBER 35")), "member_number_taken");
    assert_eq!(network.try_to_propose(&add(35).replace("MEMBER 35", "MEMBER 50")), "key_revoked");
}

#[test]
fn a_proposal_that_another_has_overtaken_changes_nothing() {
    let mut network = Network::new();
    let held_back = [
        ("proposal_superseded", "DROP MEMBER 38; ALTER MEMBER 3 QUOTA 1 MB PLUS 1 MB PER DAY".into()),
        ("member_number_taken", format!("DROP MEMBER 38; {}", add(41).replace("MEMBER 41", "MEMBER 40"))),
        ("key_taken", format!("DROP MEMBER 38; {}", add(40).replace("MEMBER 40", "MEMBER 41"))),
        ("unknown_member", "DROP MEMBER 38; DROP MEMBER 39".into()),
    ]
    .map(|(reason, changes): (_, String)| (reason, network.approved(&changes)));
    let winner = network.approved(&format!("{RAISE}; {} DROP MEMBER 39", add(40)));

    // All are in one block, so each must see what the first has done.
    let all = Vec::from_iter([(COMMITTED, winner)].into_iter().chain(held_back));
    let block = Vec::from_iter(all.iter().map(|(_, id)| network.sign(3, &format!("ENACT '{id}'"))));
    assert_eq!(network.chain.commit(&block), []);
    for ((reason, _), transaction) in all.iter().zip(&block) {
        assert_eq!(code(&network.chain.receipt(transaction.id()).unwrap()), *reason);
    }
    assert_eq!(network.rows("SELECT member FROM troth_members WHERE member >= 38 ORDER BY 1"), ["38", "40"]);
    assert_eq!(
        network.rows("SELECT quota_bytes, used_bytes > 0 FROM troth_quotas WHERE member = 3"),
        ["7000000000 true"]
    );
}
