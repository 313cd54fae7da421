//! The changes that turn an admissible transaction into junk, which a leader cannot foresee.

use super::{COMMITTED, Network, key};
use troth_database::{Allowance, GRACE_BLOCKS};
use troth_model::{Announcement, Governance, Height, Rules, SecretKey, SignedTransaction, Statement, TableId, Value};
use troth_testkit::TestChain;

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

    /// The block to which the junk in this next block is put down. There must be some junk.
    fn invalidated_at(&self, block: &[SignedTransaction], allowance: &Allowance) -> Option<Height> {
        let (state, header) = (self.chain.state(), self.chain.header());
        let time = header.time.after(TestChain::BLOCK_INTERVAL);
        let in_vain = self.chain.database.propose(state, header, time, block, allowance).unwrap().in_vain;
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
    let announcement = Announcement { url: None, peer_address: None, rules: 2, takeover: None };
    let announce = Statement::Govern(Governance::Announce { announcement, last_at: None });
    let block = [network.admissible(&candidate, announce), network.admissible(&key(1), padding())];
    assert_eq!(network.run(1, &network.grant(1, &candidate)), COMMITTED);
    network.assert_invalidated_just_now(&block, &Allowance { member: 1, ..Allowance::WHOLE });
}

#[test]
fn a_quota_is_lowered_long_after_its_member_last_paid() {
    let (mut network, staff) = (Network::under(Rules::V2), key(99));
    assert_eq!(network.run(1, &network.grant(1, &staff)), COMMITTED);
    network.pass("ALTER MEMBER 1 QUOTA 1 GB PLUS 1 MB PER DAY");
    assert_eq!(network.run(1, &format!("ALTER KEY '{}' VALID UNTIL '2001-01-01'", staff.public())), COMMITTED);
    for signer in [vec![key(1); 3], vec![staff; 10]].concat() {
        let transaction = network.admissible(&signer, padding());
        network.include(transaction);
    }
    network.chain.idle(GRACE_BLOCKS);
    let block = [network.admissible(&key(1), padding())];
    network.pass("ALTER MEMBER 1 QUOTA 1 MB PLUS 1 MB PER DAY");
    network.assert_invalidated_just_now(&block, &Allowance::WHOLE);
}

/// Such a grant costs a member nearly nothing, so a faulty leader could otherwise order junk in every turn.
#[test]
fn the_grant_of_an_ordinary_key_excuses_nothing() {
    let (mut network, staff) = (Network::under(Rules::V2), key(99));
    assert_eq!(network.run(1, &network.grant(1, &staff)), COMMITTED);
    let twice = vec![network.admissible(&staff, padding()); 2];
    assert_eq!(network.invalidated_at(&twice, &Allowance::WHOLE), None);
}
