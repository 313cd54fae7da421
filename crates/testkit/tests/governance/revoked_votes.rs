//! A member takes back an approval or a consent.

use super::{COMMITTED, Network, RAISE, catalogue, key};
use troth_model::{Consent, Hash, Rules};

#[test]
fn a_revoked_approval_does_not_count_and_only_its_member_can_give_it_again() {
    let mut network = Network::new();
    let id = network.propose(RAISE);
    let (approve, revoke) = (format!("APPROVE '{id}';"), format!("REVOKE APPROVAL '{id}';"));
    assert_eq!(network.relay(id, 0..27), COMMITTED);
    // Member 27 has signed, but nobody has relayed that yet.
    assert_eq!([26, 27].map(|member| network.run(member, &revoke)), [COMMITTED; 2]);
    assert_eq!(network.run(28, &(approve.clone() + &revoke).repeat(2)), COMMITTED);
    for member in 26..29 {
        assert_eq!(network.relay(id, member..member + 1), "invalid_approval");
    }
    assert_eq!(network.enact(id), "too_few_approvals");

    assert_eq!(network.run(1, &network.grant(1, &key(99))), COMMITTED);
    assert_eq!(network.run(99, &revoke), "not_own_key");
    assert_eq!([network.run(26, &approve), network.enact(id)], [COMMITTED; 2]);
    assert_eq!(network.run(26, &revoke), "already_enacted");
    assert_eq!(network.rows("SELECT count(*) FROM troth_approvals"), ["27"]);
}

#[test]
fn a_revoked_consent_does_not_count_and_blocks_no_other() {
    let mut network = Network::new();
    let (id, old, new) = (network.chain.network.id, key(39).public(), key(99).public());
    let replace = |count| {
        let consents =
            Vec::from_iter((0..count).map(|member| format!("'{}'", Consent::new(&key(member), id, old, new))));
        format!("REPLACE KEY '{old}' WITH '{new}' SIGNED BY {}", consents.join(", "))
    };
    let revoke = |new| format!("REVOKE CONSENT TO REPLACE KEY '{old}' WITH '{new}'");
    for (member, new) in [(5, new), (39, new), (6, key(98).public())] {
        assert_eq!(network.run(member, &revoke(new)), COMMITTED);
    }
    assert_eq!([27, 28].map(|count| network.run(0, &replace(count))), ["too_few_consents", COMMITTED]);
    assert_eq!(network.run(6, &revoke(new)), "not_own_key");
}

#[test]
fn a_member_without_quota_can_still_revoke() {
    let mut network = Network::new();
    network.pass("ALTER MEMBER 1 QUOTA 1 MB PLUS 1 MB PER DAY");
    let (id, large) = (network.approved(RAISE), format!("DELETE FROM notes WHERE memo = '{}'", "x".repeat(60_000)));
    assert!((0..20).any(|_| network.run(1, &large) == "over_quota"));
    assert_eq!(network.run(1, &format!("REVOKE APPROVAL '{id}'")), COMMITTED);
}

/// A validator of an earlier release could not decode it.
#[test]
fn no_block_of_earlier_rules_may_hold_such_a_revocation() {
    let sql = format!("REVOKE APPROVAL '{}'", Hash::default());
    let by_hand = Network::new().sign(1, &format!("DELETE FROM notes; {sql}"));
    assert_eq!(
        [Rules::V1, Rules::V2, Rules::V3].map(|rules| by_hand.check_allowed_by(rules).is_ok()),
        [false, false, true]
    );
    let refusal = troth_sql::parse(&sql, &[], &catalogue(Rules::V2)).unwrap_err();
    assert!(refusal.may_be_outdated && refusal.to_string().contains("version 3 of the rules"), "{refusal}");
}

#[test]
fn a_vote_that_is_revoked_and_given_again_in_one_transaction_is_one_version() {
    let mut network = Network::new();
    let id = network.propose(RAISE);
    let (approve, revoke) = (format!("APPROVE '{id}';"), format!("REVOKE APPROVAL '{id}';"));
    let versions = "SELECT count(*) FROM troth_approvals FOR SYSTEM_TIME ALL";
    for statements in [(revoke.clone() + &approve).repeat(2), revoke] {
        assert_eq!(network.run(5, &statements), COMMITTED);
        assert_eq!(network.rows(versions), ["1"]);
    }
    assert_eq!(network.relay(id, 5..6), "invalid_approval");
}
