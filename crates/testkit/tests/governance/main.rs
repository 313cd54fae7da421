//! A network changes only by the agreement of over two thirds of its members.

mod alterations;
mod approvals;
mod capacity;
mod dropped_indexes;
mod erasure;
mod job_recovery;
mod jobs;
mod junk;
mod kept_meaning;
mod known_issues;
mod labels;
mod materialized_views;
mod meaning;
mod members;
mod notice;
mod permanent_ids;
mod replanning;
mod revoked_votes;
mod roles;
mod schema;
mod scopes;
mod servers;
mod sites;
mod witnesses;

use std::{ops::Range, sync::Arc};
use troth_model::{Approval, Catalogue, Hash, Quota, Reason, Receipt, Rules, SecretKey, SignedTransaction};
use troth_testkit::TestChain;
use troth_trie::MemoryStore;

const SCHEMA: &str = "CREATE TABLE notes (id BIGINT PRIMARY KEY, owner BIGINT NOT NULL, memo TEXT, OWNED BY (owner));
    CREATE INDEX notes_by_owner ON notes (owner)";
const COMMITTED: &str = "committed";
const RAISE: &str = "ALTER MEMBER 3 QUOTA 7 GB PLUS 5 MB PER DAY";

struct Network {
    chain: TestChain,
}

fn catalogue(rules: &'static Rules) -> Catalogue {
    let mut schema = troth_sql::Schema::with_rules(rules);
    schema.read(SCHEMA).unwrap();
    schema.finish().with_quotas_and_governance()
}

fn key(member: u8) -> SecretKey {
    TestChain::key(member)
}

fn add(member: u8) -> String {
    format!("ADD MEMBER {member} KEY '{}' QUOTA 1 MB PLUS 1 MB PER DAY;", key(member).public())
}

impl Network {
    fn new() -> Self {
        Self::under(Rules::NEWEST)
    }

    fn under(rules: &'static Rules) -> Self {
        let store = Arc::new(MemoryStore::default());
        let chain = TestChain::found(catalogue(rules), store, &std::env::temp_dir(), 64 << 20, |genesis| {
            genesis.add_quotas(|_| Quota::UNREACHABLE)
        });
        Self { chain: chain.unwrap() }
    }

    fn sign(&mut self, signer: u8, sql: &str) -> SignedTransaction {
        self.chain.sign(&key(signer), self.chain.statements(sql))
    }

    fn include(&mut self, transaction: SignedTransaction) -> Receipt {
        let id = transaction.id();
        assert_eq!(self.chain.commit(&[transaction]), []);
        self.chain.receipt(id).unwrap()
    }

    /// Runs `sql` in a block of its own, and returns the code of its reason, or [`COMMITTED`].
    fn run(&mut self, signer: u8, sql: &str) -> String {
        let transaction = self.sign(signer, sql);
        code(&self.include(transaction))
    }

    fn propose(&mut self, changes: &str) -> Hash {
        let transaction = self.sign(0, &format!("PROPOSE 'A title' AS $$ {changes} $$"));
        let receipt = self.include(transaction);
        receipt.proposal.unwrap_or_else(|| panic!("{receipt:?}"))
    }

    fn try_to_propose(&mut self, changes: &str) -> String {
        self.run(0, &format!("PROPOSE 'A title' AS $$ {changes} $$"))
    }

    /// Member 0 relays the approvals of `signers`.
    fn relay(&mut self, id: Hash, signers: Range<u8>) -> String {
        let approvals = Vec::from_iter(signers.map(|signer| format!("'{}'", Approval::new(&key(signer), id))));
        self.run(0, &format!("APPROVE '{id}' SIGNED BY {}", approvals.join(", ")))
    }

    fn enact(&mut self, id: Hash) -> String {
        self.run(0, &format!("ENACT '{id}'"))
    }

    /// A proposal that the first 30 members have approved.
    fn approved(&mut self, changes: &str) -> Hash {
        let id = self.propose(changes);
        assert_eq!(self.relay(id, 0..30), COMMITTED);
        id
    }

    fn pass(&mut self, changes: &str) {
        let id = self.approved(changes);
        assert_eq!(self.enact(id), COMMITTED);
    }

    fn grant(&self, member: u8, staff: &SecretKey) -> String {
        let proof = staff.prove_possession(self.chain.network.id, member.into());
        format!("GRANT KEY '{}' TO 'Ana' WITH PROOF '{proof}';", staff.public())
    }

    /// The verified rows, with spaces between their columns.
    fn rows(&self, sql: &str) -> Vec<String> {
        let shown = |row: &Vec<_>| Vec::from_iter(row.iter().map(ToString::to_string)).join(" ");
        self.chain.select(sql).rows.iter().map(shown).collect()
    }
}

fn code(receipt: &Receipt) -> String {
    receipt.ending.reason().map_or(COMMITTED, Reason::code).into()
}
