//! Several blocks as one batch come to the state that they come to one by one, unless a limit on work has decided something.

use rand::{RngExt, SeedableRng, rngs::StdRng};
use troth_client::TransactionBody;
use troth_database::{Allowance, BatchBlock, Executed, Quota, State};
use troth_model::{Condition, Ending, Header, Range, Reads, SignedTransaction, Statement};
use troth_testkit::TestChain;

const SCHEMA: &str = "
    CREATE TABLE funds (id BIGINT PRIMARY KEY);
    CREATE TABLE entries (id BIGINT PRIMARY KEY, fund BIGINT NOT NULL REFERENCES funds (id), amount BIGINT NOT NULL);
    CREATE INDEX by_fund ON entries (fund);
    ALTER TABLE entries ADD CONSTRAINT solvent FOR EACH (fund) CHECK (sum(amount) >= 0);
    CREATE MATERIALIZED VIEW totals AS SELECT fund, count(*), sum(amount) FROM entries GROUP BY fund;
    CREATE TABLE tickets (id SERIAL PRIMARY KEY, n BIGINT, token UUID DEFAULT gen_random_uuid(), at TIMESTAMPTZ DEFAULT now());";

/// Blocks that were executed one by one, with the state and the header before each and after the last.
struct History {
    chain: TestChain,
    blocks: Vec<Vec<SignedTransaction>>,
    states: Vec<(State, Header)>,
}

impl History {
    /// Member 2 soon runs out of quota.
    fn new() -> Self {
        let quota_of = |member| Quota { bytes: if member == 2 { 20_000 } else { 1 << 30 }, bytes_per_day: 1 << 20 };
        let chain = TestChain::with_quotas(SCHEMA, quota_of);
        Self { states: vec![(chain.state().clone(), chain.header().clone())], blocks: Vec::new(), chain }
    }

    fn commit(&mut self, block: Vec<SignedTransaction>) {
        self.chain.commit(&block);
        self.blocks.push(block);
        self.states.push((self.chain.state().clone(), self.chain.header().clone()));
    }

    fn sign(&mut self, member: u8, sql: &str) -> SignedTransaction {
        self.chain.sign(&TestChain::key(member), self.chain.statements(sql))
    }

    fn random_write(&mut self, random: &mut StdRng) -> SignedTransaction {
        let (id, fund) = (random.random_range(0..300), random.random_range(0..40));
        let amount = random.random_range(-60..100);
        let sql = match random.random_range(0..10) {
            0 => format!("INSERT INTO funds VALUES ({fund})"),
            1 => format!("UPDATE entries SET amount = {amount} WHERE id = {id}"),
            2 => format!("DELETE FROM entries WHERE fund = {fund}"),
            3 => format!("INSERT INTO tickets (n) VALUES ({id})"),
            4 => format!("DELETE FROM tickets WHERE n < {id}"),
            _ => format!("INSERT INTO entries VALUES ({id}, {fund}, {amount})"),
        };
        let table = self.chain.catalogue().find("funds").unwrap().0;
        let height = self.states[self.states.len().saturating_sub(3)].1.height;
        let ranges = vec![Range { table, condition: Condition::TRUE, last: None }];
        let reads = random.random_bool(0.1).then_some(Reads { height, ranges });
        let body = TransactionBody { reads, ..self.chain.statements(&sql).into() };
        self.chain.sign(&TestChain::key(random.random_range(0..3)), body)
    }

    fn batch(&self, first: usize, node_bytes_max: u64) -> Vec<Executed> {
        let allowance = &Allowance::WHOLE;
        let block = |n: usize| BatchBlock {
            parent_header: &self.states[n].1,
            time: self.states[n + 1].1.time,
            candidates: &self.blocks[n],
            allowance,
        };
        let blocks = Vec::from_iter((first..self.blocks.len()).map(block));
        self.chain.database.execute_batch(&self.states[first].0, &blocks, node_bytes_max).unwrap()
    }
}

#[test]
fn every_batch_of_a_random_history_comes_to_the_true_root() {
    for seed in 0..3 {
        let (mut history, random) = (History::new(), &mut StdRng::seed_from_u64(seed));
        let mut endings = [0; 4];
        for _ in 0..14 {
            let mut block = Vec::from_iter((0..random.random_range(0..120)).map(|_| history.random_write(random)));
            let repeated = history.blocks.last().and_then(|last| last.first()).cloned();
            block.extend(repeated);
            history.commit(block.clone());
            for transaction in block.iter().step_by(4) {
                endings[match history.chain.receipt(transaction.id()).map(|receipt| receipt.ending) {
                    Some(Ending::Committed) => 0,
                    Some(Ending::Aborted(_)) => 1,
                    Some(Ending::Rejected(_)) => 2,
                    None => 3,
                }] += 1;
            }
        }
        assert!(endings[..3].iter().all(|&count| count > 0), "seed {seed}: {endings:?}");
        for first in 0..14 {
            for node_bytes_max in [50_000, 300_000, u64::MAX] {
                let batch = history.batch(first, node_bytes_max);
                let (state, header) = (&batch[0].state, &history.states[first + batch.len()].1);
                assert_eq!((state.height(), state.root()), (header.height, header.state), "seed {seed} from {first}");
                let nodes: u64 = batch.iter().map(Executed::total_node_bytes).sum();
                assert!(batch.len() == 1 || nodes / 2 < node_bytes_max, "{nodes} of {node_bytes_max}");
                assert!(node_bytes_max < u64::MAX || first + batch.len() == 14);
            }
        }
    }
}

#[test]
fn a_batch_ends_before_a_block_that_does_more_than_write_rows() {
    let mut history = History::new();
    for fund in 0..4 {
        let mut block = vec![history.sign(0, &format!("INSERT INTO funds VALUES ({fund})"))];
        let revocation = vec![Statement::Revoke { key: TestChain::key(9).public() }];
        block.extend((fund == 2).then(|| history.chain.sign(&TestChain::key(0), revocation)));
        history.commit(block);
    }
    assert_eq!([0, 2, 3].map(|first| history.batch(first, u64::MAX).len()), [2, 0, 1]);
}
