//! Members whose keys make combs in every index. Work and roots must be the same on a validator that has executed every
//! block, one that restarts with no cache and parks its tails, and one that has state-synced.

use crate::{network::Network, rows, seeds, transactions::key};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use troth_database::{Allowance, MemoryBudget};
use troth_model::{
    Claim, ColumnId, Comparison, Condition, Ending, Expression, Figure, Guard, Height, Range, Reads, Signature,
    SignedTransaction, Statement, TableId, Timestamp, Transaction, Value,
};

const SCHEMA: &str = "CREATE TABLE t (id BIGINT PRIMARY KEY, name BYTEA NOT NULL, n BIGINT NOT NULL, padding BYTEA);
    CREATE INDEX ON t (name);
    CREATE INDEX ON t (n)";
const ID: ColumnId = ColumnId(2);
const NAME: ColumnId = ColumnId(3);
const N: ColumnId = ColumnId(4);
const PADDING: ColumnId = ColumnId(5);

const BLOCKS: u64 = 30;
/// What the interiors may grow by in one block. Tails that take more are parked.
const SPARE_INDEX_BYTES: u64 = 80_000;

#[test]
fn work_and_roots_do_not_depend_on_a_validators_history_when_keys_make_combs() {
    let mut has_parked = false;
    for seed in seeds().step_by(3) {
        println!("seed {seed}");
        let mut network = Network::new(SCHEMA);
        let table = network.leader.state.catalogue().find("t").unwrap().0;
        let tooth_rows_max = [1, 4, 20, 70][seed as usize % 4];
        let mut writer = Writer { random: StdRng::seed_from_u64(seed), table, tooth_rows_max };
        for height in 1..=BLOCKS {
            let candidates = Vec::from_iter((0..60).map(|_| writer.transaction(&network)));
            network.commit(&candidates, &Allowance::WHOLE);
            let usage = network.voter.database.usage();
            if height.is_multiple_of(7) {
                has_parked |= usage.resident_bytes < network.leader.database.usage().resident_bytes / 2;
            }
            if height.is_multiple_of(10) {
                network.sync_voter();
            } else {
                let least_to_start = (usage.fixed_bytes + usage.resident_bytes) * 7 / 8;
                let index_bytes = least_to_start.max(usage.fixed_bytes + SPARE_INDEX_BYTES);
                network.voter.restart(MemoryBudget { cache_bytes: 0, server_bytes: 3 * index_bytes, lent_bytes: 0 });
            }
        }
        let receipts = rows::receipts(&network);
        let committed = receipts.iter().filter(|receipt| receipt.ending == Ending::Committed).count();
        assert!((receipts.len() / 4..receipts.len()).contains(&committed), "{committed} of {}", receipts.len());
    }
    assert!(has_parked);
}

struct Writer {
    random: StdRng,
    table: TableId,
    tooth_rows_max: i64,
}

impl Writer {
    fn transaction(&mut self, network: &Network) -> SignedTransaction {
        let count = self.random.random_range(1..4);
        let statements = Vec::from_iter((0..count).map(|_| self.statement()));
        let reads = self.random.random_bool(0.1).then(|| Reads {
            height: Height(network.header.height.0.saturating_sub(2)),
            ranges: vec![Range { table: self.table, condition: self.condition(), last: None }],
        });
        let salt = self.random.random();
        Transaction { signer: key(0).public(), salt, expiry: Timestamp(1000), reads, statements }
            .signed_with(network.header.network, |_| Signature([0; 64]))
    }

    fn statement(&mut self) -> Statement {
        let table = self.table;
        match self.random.random_range(0..12) {
            0 => Statement::Delete { table, condition: self.condition() },
            1 | 2 => {
                let column = *[NAME, N, PADDING].choose(&mut self.random).unwrap();
                let id = self.id();
                let value = if column == PADDING { self.padding(id) } else { value_of(column, id) };
                Statement::Update { table, set: vec![(column, Expression::Value(value))], condition: self.condition() }
            }
            // A guard that fails makes its transaction roll back changes that its scan has applied.
            3 => {
                let left = Expression::Column(ColumnId(0));
                let claim = Claim { left, comparison: Comparison::Less, right: Expression::Value(2.into()) };
                let figures = vec![(table, Figure { condition: self.condition(), measure: None })];
                Statement::Guard(Guard { figures, claim })
            }
            _ => {
                let id = self.id();
                let row = vec![id.into(), value_of(NAME, id), id.into(), self.padding(id)];
                Statement::Insert { table, rows: vec![row] }
            }
        }
    }

    fn condition(&mut self) -> Condition {
        let column = *[ID, NAME, N].choose(&mut self.random).unwrap();
        let least = self.id();
        let compare = |comparison, id| Condition::Compare(column, comparison, value_of(column, id));
        match *[0, 0, 0, 3, 100, 1 << 14].choose(&mut self.random).unwrap() {
            0 => compare(Comparison::Equal, least),
            width => Condition::And(vec![
                compare(Comparison::GreaterOrEqual, least),
                compare(Comparison::LessOrEqual, least + width),
            ]),
        }
    }

    /// An id at the bottom of one of four combs, or in a tooth on either side of it.
    fn id(&mut self) -> i64 {
        let bottom = BOTTOM ^ [0, 1 << 20, 1 << 40, 1 << 55].choose(&mut self.random).unwrap();
        if self.random.random_bool(0.1) {
            return bottom | self.random.random_range(0..4);
        }
        bottom ^ 1 << self.random.random_range(8..61) | self.random.random_range(0..self.tooth_rows_max)
    }

    /// Two or three rows make a bottom heavy, so a delete there often lets a comb collapse.
    fn padding(&mut self, id: i64) -> Value {
        let is_at_bottom = (id ^ BOTTOM) & !(3 | 1 << 20 | 1 << 40 | 1 << 55) == 0;
        let lengths: &[usize] = if is_at_bottom { &[16_000, 33_000, 33_000] } else { &[0, 0, 0, 0, 0, 300, 300, 3000] };
        Value::Bytes(vec![7; *lengths.choose(&mut self.random).unwrap()])
    }
}

const BOTTOM: i64 = 0x1555_5555_5555_5500;

/// Every indexed column orders the rows as their ids do.
fn value_of(column: ColumnId, id: i64) -> Value {
    if column == NAME { Value::Bytes(id.to_be_bytes().to_vec()) } else { id.into() }
}
