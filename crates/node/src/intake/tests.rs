//! What can happen between the screening of a transaction and the end of its signature check.

use troth_database::{Allowance, Database, MemoryBudget, StateBuilder};
use troth_model::{Genesis, Governance, SecretKey, Statement, Transaction};
use troth_trie::MemoryStore;

use super::*;
use crate::{
    Service,
    block::{Block, Chain, Head},
    feed::Feed,
    fixtures::{founding, transaction},
    ordering::validity::{self, Flaw},
    states::proof_cache::ProofCache,
};

/// A service, and as much of an executor as it notices.
struct Fixture {
    service: Service,
    database: Database,
    header: Header,
    state: State,
    member: SecretKey,
}

impl Fixture {
    fn new() -> Self {
        Self::under(Rules::NEWEST)
    }

    fn under(rules: &'static Rules) -> Self {
        let (member, catalogue) = (SecretKey::from_seed([7; 32]), troth_sql::Schema::with_rules(rules).finish());
        let (store, folder) = (Arc::new(MemoryStore::default()), tempfile::tempdir().unwrap());
        let mut genesis = StateBuilder::new(store.clone(), catalogue.clone(), folder.path()).unwrap();
        genesis.add_key(0, member.public()).unwrap();
        let founding = Genesis { catalogue: catalogue.hash(), tries: genesis.finish().unwrap().tries(), ..founding() };
        let (database, state) = Database::open(store, MemoryBudget::of_cache(1 << 24)).unwrap();
        let mempool = Mempool::new(1 << 20, usize::MAX);
        let (service, _) = Service::new(founding.id(), mempool, Feed::new(0), ProofCache::new(0));
        service.publish(founding.header(), &[], state.clone());
        Self { service, database, header: founding.header(), state, member }
    }

    fn sign(&self, key: &SecretKey, salt: u8, statements: Vec<Statement>) -> SignedTransaction {
        Transaction { signer: key.public(), salt: [salt; 16], statements, ..transaction(60_000).transaction() }
            .sign(self.service.intake.network(), key)
    }

    fn execute(&mut self, block: &[SignedTransaction]) {
        let (height, time) = (self.header.height.next(), Timestamp(self.header.time.0 + 1));
        self.service.intake.mempool.note_final(height, block);
        let executed = self.database.propose(&self.state, &self.header, time, block, &Allowance::WHOLE).unwrap();
        assert!(executed.left_out.is_empty());
        self.header = Header { height, time, state: executed.state.root(), ..self.header.clone() };
        self.state = executed.state;
        self.database.finalize(&self.state, &self.header);
        self.service.states.note_executed(&self.header, &self.state);
        self.service.intake.mempool.note_executed(height, executed.outdates_verdicts);
    }
}

#[test]
fn a_slow_signature_check_lets_in_nothing_of_a_key_that_was_revoked_meanwhile() {
    let (mut server, staff) = (Fixture::new(), SecretKey::from_seed([9; 32]));
    let proof = staff.prove_possession(server.service.intake.network(), 0);
    let grant = Statement::Authorise { key: staff.public(), name: String::new(), proof };
    server.execute(&[server.sign(&server.member, 0, vec![grant])]);
    let slow = [&staff, &server.member].map(|key| server.sign(key, 1, Vec::new()));
    let verdicts = slow.each_ref().map(|one| server.service.intake.screen(one).unwrap().unwrap());

    server.execute(&[server.sign(&server.member, 2, vec![Statement::Revoke { key: staff.public() }])]);
    let [revoked, good] = [0, 1].map(|n| server.service.intake.hold(verdicts[n], &slow[n]));
    assert!(matches!(revoked, Err(Refusal::Inadmissible(Inadmissible::UnknownKey))), "{revoked:?}");
    assert_eq!((good.unwrap(), server.service.intake.pending()), (Added::New, 1));
}

#[test]
fn a_members_verdict_lasts_for_some_blocks_and_a_servers_for_none() {
    let server = Signer::of_server(&SecretKey::from_seed([1; 32]).public());
    for (signer, blocks) in [(crate::mempool::tests::member(0), crate::mempool::SCREENING_BLOCKS_MAX), (server, 0)] {
        let mempool = Mempool::new(1 << 20, usize::MAX);
        for (height, added) in [(blocks, Some(Added::New)), (blocks + 1, None)] {
            mempool.note_executed(Height(height), false);
            assert_eq!(mempool.add_screened(signer, &transaction(height), Height(0)), added);
        }
    }
}

#[test]
fn a_slow_signature_check_lets_in_nothing_that_was_included_meanwhile() {
    for later_blocks in 0..10 {
        let mut server = Fixture::new();
        let slow = server.sign(&server.member, 100, Vec::new());
        let verdict = server.service.intake.screen(&slow).unwrap().unwrap();
        server.execute(std::slice::from_ref(&slow));
        (0..later_blocks).for_each(|salt| server.execute(&[server.sign(&server.member, salt, Vec::new())]));
        assert_eq!(
            server.service.intake.hold(verdict, &slow).unwrap(),
            Added::AlreadyHeld,
            "after {later_blocks} blocks"
        );
    }
}

#[test]
fn a_good_signature_excuses_no_other_signature_of_the_same_transaction() {
    let server = Fixture::new();
    let (intake, sent) = (&server.service.intake, server.sign(&server.member, 0, Vec::new()));
    let signed = WellSigned::all(vec![sent.clone()], &mut rand::rng());
    let refusal = intake.offer_knowing(crate::mempool::tests::forged(&sent), signed.first());
    assert!(matches!(refusal, Err(Refusal::BadSignature)), "{refusal:?}");
    intake.offer_knowing(sent, signed.first()).unwrap();
    assert_eq!((signed.len(), intake.pending()), (1, 1));
}

#[test]
fn under_the_released_rules_no_mempool_takes_a_proposal_and_no_valid_block_holds_one() {
    for rules in Rules::ALL {
        let server = Fixture::under(rules);
        let enact = Statement::Govern(Governance::Enact { proposal: Hash::default() });
        let sent = server.sign(&server.member, 0, vec![Statement::Revoke { key: server.member.public() }, enact]);
        let intake = &server.service.intake;
        let refusal = intake.offer(sent.clone()).err();
        assert_eq!(refusal.map(|why| why.to_string().contains("version 2")), (rules.version == 1).then_some(true));
        assert_eq!(intake.pending(), usize::from(rules.version > 1));

        // That its signature is known to be good must not excuse it.
        intake.mempool.vouch(vec![sent.clone()]);
        let leader = || Chain::new(&founding()).unwrap().servers[0].clone();
        let parent = Block::new(Head::first(&founding()), Vec::new(), leader());
        let head = Head {
            time: Timestamp(1),
            last_filled: parent.inner().last_filled_for_child(),
            ..Head::first(&founding())
        };
        let block = Block::new(head, vec![sent], leader());
        let verdict = validity::check(rules, block.inner(), parent.inner(), &intake.mempool, &mut rand::rng());
        assert_eq!(verdict.err(), (rules.version == 1).then_some(Flaw::NewerStatement));
    }
}
