//! The changes that turn an admissible transaction into junk, which a leader cannot foresee.

use super::{COMMITTED, Network, key};
use troth_database::{Allowance, Executed, GRACE_BLOCKS, Standings};
use troth_model::{
    Announcement, Governance, Height, Rules, SecretKey, SignedTransaction, Statement, TableId, Timestamp, Transaction,
    Value,
};
use troth_testkit::TestChain;

const LOWER: &str = "ALTER MEMBER 1 QUOTA 1 MB PLUS 1 MB PER DAY";

impl Network {
    fn with_candidate() -> (Self, SecretKey) {
        let (mut network, candidate) = (Self::under(Rules::V2), TestChain::newcomer_key(0));
        network.propose(&format!("ADD SERVER '{}'", candidate.public()));
        (network, candidate)
    }

    /// Signs a transaction that a leader would take now.
    fn admissible(&mut self, key: &SecretKey, statement: Statement) -> SignedTransaction {
        let transaction = self.chain.sign(key, vec![statement]);
        self.chain.state().admits(&transaction, self.chain.header().time).unwrap().unwrap();
        transaction
    }

    fn try_block(&self, block: &[SignedTransaction], allowance: &Allowance) -> Executed {
        let (state, header) = (self.chain.state(), self.chain.header());
        let time = header.time.after(TestChain::BLOCK_INTERVAL);
        self.chain.database.propose(state, header, time, block, allowance).unwrap()
    }

    /// Member 1 has used over 1 MB of its 1 GB, and all of its account for rejections.
    fn without_rejections(rules: &'static Rules) -> Self {
        let (mut network, staff) = (Self::under(rules), key(99));
        assert_eq!(network.run(1, &network.grant(1, &staff)), COMMITTED);
        network.pass("ALTER MEMBER 1 QUOTA 1 GB PLUS 1 MB PER DAY");
        assert_eq!(network.run(1, &format!("ALTER KEY '{}' VALID UNTIL '2001-01-01'", staff.public())), COMMITTED);
        for signer in [vec![key(1); 3], vec![staff; 10]].concat() {
            let transaction = network.admissible(&signer, padding());
            network.include(transaction);
        }
        network.chain.idle(GRACE_BLOCKS);
        network
    }

    /// The block to which the junk in this next block is put down. There must be some junk.
    fn invalidated_at(&self, block: &[SignedTransaction], allowance: &Allowance) -> Option<Height> {
        let in_vain = self.try_block(block, allowance).in_vain;
        assert!(in_vain.junk_bytes > 0);
        in_vain.invalidated_at
    }

    fn assert_invalidated_just_now(&mut self, block: &[SignedTransaction], allowance: &Allowance) {
        assert_eq!(self.invalidated_at(block, allowance), Some(self.chain.header().height));
        self.chain.idle(GRACE_BLOCKS);
        assert_eq!(self.invalidated_at(block, allowance), None);
    }
}

fn padding() -> Statement {
    Statement::Insert { table: TableId(0), rows: vec![vec![Value::Bytes(vec![0; 400_000])]] }
}

#[test]
fn a_revoked_key_becomes_a_candidates_again() {
    let (mut network, candidate) = Network::with_candidate();
    assert_eq!(network.run(1, &network.grant(1, &candidate)), COMMITTED);
    let block = [network.admissible(&candidate, padding())];
    assert_eq!(network.run(1, &format!("REVOKE KEY '{}'", candidate.public())), COMMITTED);
    network.assert_invalidated_just_now(&block, &Allowance::WHOLE);
}

#[test]
fn an_announcement_becomes_a_members_and_takes_its_allowance() {
    let (mut network, candidate) = Network::with_candidate();
    let announcement = Announcement { url: None, peer_address: None, rules: 2, incarnation: None };
    let announce = Statement::Govern(Governance::Announce { announcement, last_at: None });
    let block = [network.admissible(&candidate, announce), network.admissible(&key(1), padding())];
    assert_eq!(network.run(1, &network.grant(1, &candidate)), COMMITTED);
    network.assert_invalidated_just_now(&block, &Allowance { member: 1, ..Allowance::WHOLE });
}

#[test]
fn a_quota_is_lowered_long_after_its_member_last_paid() {
    for rules in [Rules::V2, Rules::NEWEST] {
        let mut network = Network::without_rejections(rules);
        let block = [network.admissible(&key(1), padding())];
        let id = network.approved(LOWER);
        let enact = [network.sign(0, &format!("ENACT '{id}'"))];
        let outdates_verdicts = |block| network.try_block(block, &Allowance::WHOLE).outdates_verdicts;
        assert!(outdates_verdicts(&enact) && !outdates_verdicts(&block));
        network.chain.commit(&enact);
        network.assert_invalidated_just_now(&block, &Allowance::WHOLE);
    }
}

#[test]
fn a_member_is_dropped_just_after_that() {
    for rules in [Rules::V2, Rules::NEWEST] {
        let mut network = Network::without_rejections(rules);
        let block = [network.admissible(&key(1), padding())];
        network.pass(LOWER);
        network.pass("DROP MEMBER 1");
        network.assert_invalidated_just_now(&block, &Allowance::WHOLE);
    }
}

/// The first transaction uses up the share of the expired key, and nobody pays for the others.
#[test]
fn no_mempool_holds_what_the_expiry_of_its_key_would_turn_into_junk() {
    for rules in [Rules::V2, Rules::NEWEST] {
        let (mut network, staff) = (Network::without_rejections(rules), key(98));
        network.pass("ALTER MEMBER 1 QUOTA 10 MB PLUS 1 MB PER DAY");
        let end = network.chain.header().time.0 / 1000 + 100;
        let limit = format!("ALTER KEY '{}' VALID UNTIL {end} QUOTA 1 PERCENT", staff.public());
        assert_eq!(network.run(1, &(network.grant(1, &staff) + &limit)), COMMITTED);
        network.chain.idle(GRACE_BLOCKS);
        let now = Timestamp(1000 * end - 1);
        network.chain.commit_at(now, &[]);

        let block = [(); 3].map(|()| network.admissible(&staff, padding()));
        let in_vain = network.try_block(&block, &Allowance::WHOLE).in_vain;
        assert!(in_vain.junk_bytes > 800_000 && in_vain.invalidated_at.is_none());
        let is_held = |one: &_| network.chain.state().may_hold(&Standings::default(), one, now).unwrap().is_ok();
        assert!(!block.iter().any(is_held));
        assert!(is_held(&Transaction { expiry: now, ..block[0].transaction() }.sign(network.chain.network.id, &staff)));
    }
}

/// Such a grant costs a member nearly nothing, so a faulty leader could otherwise order junk in every turn.
#[test]
fn the_grant_of_an_ordinary_key_excuses_nothing() {
    let (mut network, staff) = (Network::under(Rules::V2), key(99));
    assert_eq!(network.run(1, &network.grant(1, &staff)), COMMITTED);
    let twice = vec![network.admissible(&staff, padding()); 2];
    assert_eq!(network.invalidated_at(&twice, &Allowance::WHOLE), None);
}
