//! Which approvals count, and how many it takes.

use crate::*;
use std::time::Duration;
use troth_model::{Consent, Governance, Proposal, Statement, Timestamp, system, wire};

#[test]
fn twenty_six_approvals_fail_and_twenty_seven_pass_once() {
    let mut network = Network::new();
    let id = network.propose(RAISE);
    assert_eq!(network.rows("SELECT count(*) FROM troth_approvals"), ["0"], "proposing is not approving");
    for member in (1..14).chain(1..3) {
        assert_eq!(network.run(member, &format!("APPROVE '{id}'")), COMMITTED);
    }
    assert_eq!(network.relay(id, 10..27), COMMITTED);
    let too_few = network.chain.write(0, &format!("ENACT '{id}'"));
    assert_eq!(too_few.reason(), Some(&Reason::TooFewApprovals { found: 26, needed: 27 }));
    assert_eq!(network.chain.state().quota(3), Ok(Some(Quota::UNREACHABLE)));

    assert_eq!(network.run(39, &format!("APPROVE '\\x{id}'")), COMMITTED);
    assert_eq!(network.enact(id), COMMITTED);
    assert_eq!(network.chain.state().quota(3), Ok(Some(Quota { bytes: 7_000_000_000, bytes_per_day: 5_000_000 })));
    assert_eq!(network.enact(id), "already_enacted");
    assert_eq!(network.run(38, &format!("APPROVE '{id}'")), "already_enacted");
    let approvers = network.rows(&format!("SELECT member FROM troth_approvals WHERE proposal = '\\x{id}' ORDER BY 1"));
    assert_eq!(approvers, Vec::from_iter((1..27).chain([39]).map(|member| member.to_string())));
}

#[test]
fn a_replaced_key_and_a_dropped_member_count_for_nothing() {
    let mut network = Network::new();
    let id = network.propose(RAISE);
    assert_eq!(network.relay(id, 12..40), COMMITTED);
    network.pass("DROP MEMBER 39");
    let [old, new] = [38, 138].map(|seed| key(seed).public());
    let consents = (0..27).map(|member| Consent::new(&key(member), network.chain.network.id, old, new)).collect();
    let replacement = network.chain.sign(&key(0), vec![Statement::Replace { old, new, consents }]);
    assert_eq!(code(&network.include(replacement)), COMMITTED);

    let too_few = network.chain.write(0, &format!("ENACT '{id}'"));
    assert_eq!(too_few.reason(), Some(&Reason::TooFewApprovals { found: 26, needed: 27 }));
    assert_eq!(network.relay(id, 38..39), "not_own_key");
    assert_eq!(network.relay(id, 39..40), "not_own_key");
    assert_eq!(network.run(138, &format!("APPROVE '{id}'")), COMMITTED);
    assert_eq!(network.enact(id), COMMITTED);
    let sql = format!("SELECT member, key FROM troth_approvals WHERE proposal = '\\x{id}' AND member >= 38");
    assert_eq!(network.rows(&sql), [format!("38 \\x{new}")]);
}

#[test]
fn an_approval_of_another_proposal_or_for_another_network_is_refused() {
    let mut network = Network::new();
    let id = network.propose(RAISE);
    let encoded = hex::decode(&network.rows("SELECT encoded FROM troth_proposals")[0][2..]).unwrap();
    let proposal: Proposal = wire::decode(&encoded, usize::MAX, "proposal").unwrap();
    assert_eq!(proposal.id(network.chain.network.id), id);
    for other in [network.propose(RAISE), proposal.id(Hash([1; 32]))] {
        let [good, bad] = [Approval::new(&key(1), id), Approval::new(&key(2), other)];
        assert_eq!(network.run(0, &format!("APPROVE '{id}' SIGNED BY '{good}', '{bad}'")), "invalid_approval");
    }
    assert_eq!(network.rows("SELECT count(*) FROM troth_approvals"), ["0"]);
}

#[test]
fn staff_can_propose_relay_and_enact_but_not_approve() {
    let mut network = Network::new();
    assert_eq!(network.run(35, &network.grant(35, &key(100))), COMMITTED);
    let proposing = network.sign(100, &format!("PROPOSE 'By staff' AS $x$ {RAISE} $x$"));
    let id = network.include(proposing).proposal.unwrap();
    assert_eq!(network.run(100, &format!("APPROVE '{id}'")), "not_own_key");
    assert_eq!(network.relay(id, 100..101), "not_own_key");
    assert_eq!(network.relay(id, 0..26), COMMITTED);
    assert_eq!(network.run(100, &format!("APPROVE '{id}' SIGNED BY '{}'", Approval::new(&key(26), id))), COMMITTED);
    assert_eq!(network.run(100, &format!("ENACT '{id}'")), COMMITTED);
    assert_eq!(network.rows("SELECT member, title FROM troth_proposals WHERE enacted_at IS NOT NULL"), ["35 By staff"]);
}

#[test]
fn a_proposal_expires() {
    let mut network = Network::new();
    let [first, second] = [network.approved(RAISE), network.approved("DROP MEMBER 39")];
    let last_day = TestChain::FOUNDED.after(Proposal::LIFE);
    network.chain.commit_at(Timestamp(last_day.0 - 1000), &[]);
    assert_eq!(network.enact(first), COMMITTED);
    network.chain.commit_at(last_day.after(Duration::from_secs(1)), &[]);
    assert_eq!(network.enact(second), "proposal_expired");
    assert_eq!(network.relay(second, 31..32), "proposal_expired");
}

#[test]
fn the_released_rules_refuse_proposals_and_their_catalogue_can_gain_the_tables() {
    let mut network = Network::under(Rules::V1);
    let released = network.chain.catalogue().clone();
    let sql = format!("ENACT '{}'", Hash::default());
    assert!(troth_sql::parse(&sql, &[], &released).unwrap_err().to_string().contains("version 2 of the rules"));
    let by_hand = network.chain.sign(&key(0), vec![Statement::Govern(Governance::Enact { proposal: Hash::default() })]);
    assert!(by_hand.check_allowed_by(Rules::V1).is_err() && by_hand.check_allowed_by(Rules::V2).is_ok());

    let upgraded = released.evolve(Rules::V2, [released.tables(), &system::governance_tables()].concat()).unwrap();
    assert_eq!(upgraded, catalogue(Rules::V2));
    assert_eq!(network.chain.state().with_catalogue(upgraded).unwrap().rules(), Rules::V2);
}

#[test]
fn a_mistake_in_a_proposal_is_reported_at_its_place() {
    let catalogue = catalogue(Rules::NEWEST);
    for (sql, place, words) in [
        ("PROPOSE 't' AS $$ DROP MEMBER 70000 $$", "70000", "from 0 to 65535"),
        ("PROPOSE 'é' AS $é$\nADD MEMBER 40 KEY 'ab' $é$", "'ab'", "64 hex digits"),
        ("PROPOSE 't' AS $$ ALTER MEMBER 1 QUOTA 5 PLUS 1 MB PER DAY $$", "PLUS", "MB or GB"),
        ("PROPOSE 't' AS $$ ALTER MEMBER 1 QUOTA 5 MB; $$", ";", "PLUS 10 MB PER DAY"),
        ("PROPOSE 't' AS $$ DROP MEMBER 1 DROP MEMBER 2 $$", "DROP", "`;`"),
        ("PROPOSE 't' AS $$ DROP MEMBER $1 $$", "$1", "a member's number"),
        ("PROPOSE 't' AS $$ DELETE FROM notes $$", "DELETE", "MEMBER"),
        ("PROPOSE 't' AS $$ ADD SERVER 'ab' $$", "'ab'", "64 hex digits"),
        ("PROPOSE 't' AS $$ SET RULES new $$", "new", "a version of the rules"),
        ("PROPOSE 't' AS $$ SET RULES 2; SET RULES 3 $$", "SET", "twice"),
        ("PROPOSE 't' AS $$ SET search_path = x $$", "SET", "SET RULES"),
        ("PROPOSE 't' AS $$ DROP MEMBER 1", "$", "never closed"),
        ("PROPOSE 't' AS 4711 DROP MEMBER 1 4711", "4711", "between `$$`"),
        ("APPROVE 'abc'", "'abc'", "64 hex digits"),
    ] {
        let error = troth_sql::parse(sql, &[], &catalogue).unwrap_err();
        assert!(&sql[error.span.clone()] == place && error.to_string().contains(words), "{sql}: {error}");
    }
    for (changes, words) in [
        ("", "1 to 32"),
        ("DROP MEMBER 1; DROP MEMBER 1", "twice"),
        ("ALTER MEMBER 1 QUOTA 0 MB PLUS 1 MB PER DAY", "above 0"),
    ] {
        let error = troth_sql::parse(&format!("PROPOSE 't' AS $${changes}$$"), &[], &catalogue).unwrap_err();
        assert!(error.to_string().contains(words), "{error}");
    }
    assert_eq!(troth_sql::describe("APPROVE $1 SIGNED BY $2, $3", &[], &catalogue).unwrap().parameters.len(), 3);
}
