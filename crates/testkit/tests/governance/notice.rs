//! A network that has set a notice makes no change of its validators, its rules or that notice any sooner.

use super::{
    COMMITTED, Network, code,
    servers::{at, replacement},
};
use std::time::Duration;
use troth_database::Inadmissible;
use troth_model::{Announcement, Change, Proposal, Rules};
use troth_testkit::TestChain;

const ROW: &str = "SELECT seconds, coalesce(next_seconds, -1), coalesce(failure, 'none') FROM troth_notices";

fn with_notice(seconds: u16) -> Network {
    let mut network = Network::new();
    network.pass(&format!("SET NOTICE {seconds} SECONDS"));
    network
}

impl Network {
    fn drop_of(&self, validator: usize) -> String {
        format!("DROP SERVER '{}'", self.validator(validator).public())
    }

    /// The chain runs meanwhile, with a block each second.
    fn epoch_after(&mut self, seconds: u64) -> u64 {
        (0..seconds).for_each(|_| self.wait(Duration::from_secs(1)));
        self.chain.trust.epoch()
    }

    fn epoch_after_halt(&mut self, seconds: u64) -> u64 {
        self.wait(Duration::from_secs(seconds));
        self.chain.trust.epoch()
    }
}

#[test]
fn a_validator_is_replaced_by_the_first_block_after_the_notice_and_not_before() {
    let mut network = with_notice(300);
    let (old, new) = (network.validator(3), TestChain::newcomer_key(0));
    let id = network.approved(&replacement(&old, &new));
    network.announce(&new, at("new.example")).unwrap();
    assert_eq!(network.enact(id), COMMITTED);
    assert_eq!(network.epoch_after(300), 0);
    assert_eq!(network.rows(ROW), ["300 300 none"]);

    // The leaver's row is written and removed in one block.
    let last_words = network.announcement(&old, at("old.example"));
    let due = network.chain.header().time.after(Duration::from_secs(1));
    assert_eq!(network.chain.commit_at(due, &[last_words]), []);
    let committee = &network.chain.trust.committee().0;
    assert!(committee.contains(&new.public()) && !committee.contains(&old.public()));
    assert_eq!(network.announce(&old, at("old.example")), Err(Inadmissible::UnknownKey));
    assert_eq!((network.epoch_after(1000), network.rows(ROW)), (1, vec!["300 -1 none".into()]));
    assert_eq!(network.rows("SELECT count(*) FROM troth_servers WHERE is_validator"), ["12"]);
}

#[test]
fn a_shorter_notice_waits_for_the_longer_one_and_so_does_a_change_that_comes_with_it() {
    let mut network = with_notice(300);
    network.pass(&format!("SET NOTICE 0 SECONDS; {}", network.drop_of(0)));
    assert_eq!((network.epoch_after(299), network.rows(ROW)), (0, vec!["300 0 none".into()]));
    assert_eq!(network.epoch_after(2), 1);
    network.pass(&network.drop_of(0));
    assert_eq!(network.chain.trust.epoch(), 2);
    network.pass("SET NOTICE 60 SECONDS");
    assert_eq!(network.rows(ROW), ["60 -1 none"]);
}

#[test]
fn only_one_change_waits_at_a_time_and_an_older_period_cannot_undo_a_newer() {
    let mut network = with_notice(300);
    let [drop, shorter] = [network.drop_of(1), "SET NOTICE 1 SECONDS".into()].map(|changes| network.approved(&changes));
    network.pass("SET NOTICE 600 SECONDS");
    assert_eq!([network.enact(drop), network.enact(shorter)], ["epoch_has_ended"; 2]);
    assert_eq!((network.epoch_after(301), network.enact(shorter)), (0, "epoch_has_ended".into()));
    assert_eq!(network.enact(drop), COMMITTED);
    assert_eq!([network.epoch_after(599), network.epoch_after(2)], [0, 1]);
}

#[test]
fn a_change_whose_newcomer_has_fallen_silent_meanwhile_is_given_up() {
    let mut network = with_notice(300);
    let new = TestChain::newcomer_key(0);
    let id = network.approved(&replacement(&network.validator(3), &new));
    network.announce(&new, at("new.example")).unwrap();
    assert_eq!(network.enact(id), COMMITTED);
    assert_eq!([network.epoch_after_halt(Announcement::LIFE.as_secs() + 2), network.epoch_after(20)], [0, 0]);
    assert_eq!(network.rows(ROW), ["300 -1 server_not_ready"]);
}

#[test]
fn a_change_of_validators_that_falls_due_in_a_halt_or_just_after_it_waits_until_the_chain_has_run_for_20_s() {
    for (halt, run) in [(1000, 19), (295, 19), (270, 30)] {
        let mut network = with_notice(300);
        network.pass(&network.drop_of(0));
        assert_eq!(
            [network.epoch_after_halt(halt), network.epoch_after(run), network.epoch_after(1)],
            [0, 0, 1],
            "{halt}"
        );
    }
    let mut network = Network::under(Rules::V4);
    network.pass("SET NOTICE 300 SECONDS");
    network.pass(&network.drop_of(0));
    assert_eq!(network.epoch_after_halt(1000), 1, "rules 4 are frozen");
}

#[test]
fn leaders_that_keep_stalling_the_chain_put_their_removal_off_for_only_so_many_blocks() {
    let mut network = with_notice(1);
    network.pass(&network.drop_of(0));
    assert_eq!((0..200).position(|_| network.epoch_after_halt(3) == 1), Some(120));
}

#[test]
fn a_block_sets_the_first_period_only_once_and_a_proposal_names_only_one() {
    let mut network = Network::new();
    assert!(Proposal::check("Twice", &[1, 2].map(|seconds| Change::Notice { seconds })).is_err());
    let with_table = network.approved("SET NOTICE 60 SECONDS; CREATE TABLE more (id BIGINT PRIMARY KEY)");
    let second = network.approved("SET NOTICE 5 SECONDS");
    let block = [with_table, second].map(|id| network.sign(0, &format!("ENACT '{id}'")));
    assert_eq!(network.chain.commit(&block), []);
    let codes = block.map(|transaction| code(&network.chain.receipt(transaction.id()).unwrap()));
    assert_eq!(codes, [COMMITTED, "epoch_has_ended"]);
    network.pass(&network.drop_of(0));
    assert_eq!(
        (network.rows(ROW), network.rows("SELECT count(*) FROM more")),
        (vec!["60 60 none".into()], vec!["0".into()])
    );
}

#[test]
fn rules_3_allow_no_notice_until_the_vote() {
    let mut network = Network::under(Rules::V3);
    let proposal = network.sign(0, "PROPOSE 'Notice' AS $$ SET NOTICE 300 SECONDS $$");
    assert!(proposal.check_allowed_by(Rules::V3).is_err());
    (0..12).for_each(|number| network.announce(&network.validator(number), at("host.example")).unwrap());
    network.pass("SET RULES 4");
    network.wait(Duration::from_secs(1));
    network.pass("SET NOTICE 300 SECONDS");
    network.pass(&network.drop_of(0));
    assert_eq!([network.epoch_after(1), network.epoch_after(300)], [1, 2]);
}
