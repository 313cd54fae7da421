//! Makes transactions, executes blocks of them, and notes the results.

use crate::{
    recording::{Block, Epochs, FirstState, RecordedBlock, Recording},
    replica::Replica,
};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    ops::Range,
};
use troth_database::{Allowance, MemoryBudget};
use troth_model::{
    Catalogue, Condition, Rules, SecretKey, Signature, Statement, TableId, Timestamp, Transaction, Value,
};
use troth_sql::Command;

pub const MEMBERS: i64 = 7;
pub const AMPLE_QUOTAS: [(u64, u64); MEMBERS as usize] = [(1 << 40, 1_000_000); MEMBERS as usize];
/// The numbers of the founding validators' keys.
pub const FOUNDERS: Range<i64> = 5000..5004;
pub const WIDE_COLUMNS: i64 = 70;
/// Each prefix is executed by itself, so a large block cannot have one for every transaction.
const PREFIXES_MAX: usize = 64;

/// Keys below [`MEMBERS`] are the members' own at the start.
pub fn key(number: i64) -> SecretKey {
    let mut seed = [1; 32];
    seed[..8].copy_from_slice(&number.to_le_bytes());
    SecretKey::from_seed(seed)
}

pub fn joined(parts: impl IntoIterator<Item = String>, separator: &str) -> String {
    Vec::from_iter(parts).join(separator)
}

/// Finds by bisection a number that `holds` is true of, and false of the next.
#[track_caller]
pub fn last_where(mut range: Range<i64>, holds: impl Fn(i64) -> bool) -> i64 {
    assert!(holds(range.start) && !holds(range.end), "the boundary is outside {range:?}");
    while range.end - range.start > 1 {
        let middle = range.start.midpoint(range.end);
        range = if holds(middle) { middle..range.end } else { range.start..middle };
    }
    range.start
}

pub struct Recorder {
    pub replica: Replica,
    /// The time of the next block.
    pub time: Timestamp,
    pub recording: Recording,
    /// The height at which a store is to be kept too.
    pub stored_height: Option<usize>,
    random: RefCell<StdRng>,
    salt: Cell<u128>,
}

impl Recorder {
    pub fn new(quotas: &[(u64, u64)], rows: Vec<(&str, Vec<Value>)>) -> Self {
        Self::with_catalogue(catalogue(), quotas, rows)
    }

    /// A network with a schema of its own.
    pub fn with_schema(rules: &'static Rules, sql: &str, rows: Vec<(&str, Vec<Value>)>) -> Self {
        let mut schema = troth_sql::Schema::with_rules(rules);
        schema.read(sql).unwrap();
        Self::with_catalogue(schema.finish(), &AMPLE_QUOTAS, rows)
    }

    fn with_catalogue(catalogue: Catalogue, quotas: &[(u64, u64)], rows: Vec<(&str, Vec<Value>)>) -> Self {
        let catalogue = if quotas.is_empty() { catalogue } else { catalogue.with_quotas_and_governance() };
        let mut founders = Vec::from_iter(FOUNDERS.map(|number| key(number).public()));
        founders.sort();
        let epochs = Epochs { founders, closing_height: None, naming_heights: Vec::new() };
        let first_state = FirstState {
            time: Timestamp(1_800_000_000_000),
            catalogue: catalogue.bytes().to_vec(),
            members: (0..MEMBERS).map(|member| key(member).public()).collect(),
            quotas: quotas.to_vec(),
            rows: rows.into_iter().map(|(table, row)| (catalogue.find(table).unwrap().0, row)).collect(),
        };
        let replica =
            Replica::create(&first_state, epochs.clone(), Default::default(), MemoryBudget::of_cache(1 << 30));
        Self {
            time: Timestamp(first_state.time.0 + 250),
            recording: Recording { first_state, network: replica.header.network, blocks: Vec::new(), epochs },
            replica,
            stored_height: None,
            random: StdRng::seed_from_u64(1).into(),
            salt: Cell::new(0),
        }
    }

    pub fn draw(&self, range: Range<i64>) -> i64 {
        self.random.borrow_mut().random_range(range)
    }

    pub fn pick<T: Clone>(&self, choices: &[T]) -> T {
        choices[self.draw(0..choices.len() as i64) as usize].clone()
    }

    /// Text of a random length, which compresses well.
    pub fn text(&self, bytes: Range<i64>) -> String {
        "a".repeat(self.draw(bytes) as usize)
    }

    pub fn table(&self, name: &str) -> TableId {
        self.replica.state.catalogue().find(name).unwrap().0
    }

    pub fn statements(&self, sql: &str) -> Vec<Statement> {
        sql.split_terminator(';').flat_map(|text| self.parse(text)).collect()
    }

    pub fn parse(&self, text: &str) -> Vec<Statement> {
        match troth_sql::parse(text, &[], self.replica.state.catalogue()) {
            Ok(Command::Write(writes)) => writes.statements,
            other => panic!("{text:.300} is not a write: {other:?}"),
        }
    }

    pub fn condition(&self, table: &str, sql: &str) -> Condition {
        match troth_sql::parse(&format!("SELECT * FROM {table} WHERE {sql}"), &[], self.replica.state.catalogue()) {
            Ok(Command::Select(plan)) => plan.sources[0].scan.condition.clone(),
            other => panic!("{sql:.300} is not a condition: {other:?}"),
        }
    }

    pub fn sql(&self, signer: i64, sql: &str) -> Transaction {
        self.transaction(signer, self.statements(sql))
    }

    /// A transaction that says which catalogue it was planned by, as a client's does.
    pub fn planned(&self, signer: i64, sql: &str) -> Transaction {
        let planned_at = Statement::PlannedAt(self.replica.state.catalogue().altered_at());
        self.transaction(signer, [self.statements(sql), vec![planned_at]].concat())
    }

    pub fn transaction(&self, signer: i64, statements: Vec<Statement>) -> Transaction {
        self.salt.update(|salt| salt + 1);
        Transaction {
            signer: key(signer).public(),
            salt: self.salt.get().to_le_bytes(),
            expiry: Timestamp(self.time.0 + 60_000),
            reads: None,
            statements,
        }
    }

    /// A transaction that is rejected at once, so that it costs only its bytes and its receipt.
    pub fn ballast(&self, signer: i64, bytes: usize) -> Transaction {
        let rows = vec![vec![Value::Bytes(vec![0; bytes])]];
        self.transaction(signer, vec![Statement::Insert { table: TableId(u16::MAX), rows }])
    }

    /// The next block, with all the work that a block may do.
    pub fn block(&self, transactions: impl IntoIterator<Item = Transaction>) -> Block {
        let encode = |transaction: Transaction| {
            transaction.signed_with(self.recording.network, |_| Signature([0; 64])).bytes().to_vec()
        };
        Block {
            time: self.time,
            block_allowance: Allowance::WHOLE.block,
            member_allowance: Allowance::WHOLE.member,
            used_allowance: BTreeMap::new(),
            transactions: transactions.into_iter().map(encode).collect(),
        }
    }

    pub fn would_commit(&self, transaction: Transaction) -> bool {
        let block = self.block([transaction]);
        self.replica.ending(&block, 0, &self.replica.execute(&block, 1).state) == "committed"
    }

    /// Records a block of one transaction, which must end as the scenario intends.
    #[track_caller]
    pub fn expect(&mut self, ending: &str, transaction: Transaction) {
        assert_eq!(self.commit([transaction]).endings, [ending]);
    }

    /// Finds the greatest number whose transaction commits, and records that of the next number and then its own.
    #[track_caller]
    pub fn straddle(&mut self, ending: &str, range: Range<i64>, transaction: impl Fn(&Self, i64) -> Transaction) {
        let last = last_where(range, |number| self.would_commit(transaction(self, number)));
        self.expect(ending, transaction(self, last + 1));
        self.expect("committed", transaction(self, last));
    }

    pub fn keep_store(&mut self) {
        self.stored_height = Some(self.recording.blocks.len());
    }

    /// Records the block by which a network of rules 1 comes to rules 2.
    pub fn close(&mut self) {
        self.replica.epochs.closing_height = Some(self.replica.header.height.next().0);
        self.recording.epochs = self.replica.epochs.clone();
        self.commit([]);
    }

    /// Records the block with which a restart from old data begins.
    pub fn name_history(&mut self) {
        self.replica.epochs.naming_heights.push(self.replica.header.height.next().0);
        self.recording.epochs = self.replica.epochs.clone();
        self.commit([]);
    }

    pub fn commit(&mut self, transactions: impl IntoIterator<Item = Transaction>) -> &RecordedBlock {
        self.commit_block(self.block(transactions))
    }

    pub fn commit_block(&mut self, block: Block) -> &RecordedBlock {
        let count = block.transactions.len();
        let lengths = (0..count).step_by(count.div_ceil(PREFIXES_MAX).max(1)).chain([count]);
        let prefixes = lengths.map(|length| self.replica.prefix(&block, length)).collect();
        let executed = self.replica.execute(&block, count);
        let outcome = self.replica.outcome(&block, &executed);
        let endings = (0..count).map(|position| self.replica.ending(&block, position, &executed.state)).collect();
        self.replica.finalize(&block, executed.state);
        self.time = Timestamp(block.time.0 + 250);
        self.recording.blocks.push(RecordedBlock { block, outcome, endings, prefixes });
        self.recording.blocks.last().unwrap()
    }

    /// How many transactions have had each ending.
    pub fn endings(&self) -> BTreeMap<&str, usize> {
        let mut counts = BTreeMap::new();
        for ending in self.recording.blocks.iter().flat_map(|block| &block.endings) {
            *counts.entry(ending.as_str()).or_default() += 1;
        }
        counts
    }
}

/// Some prices only count in a table with dozens of columns, summaries or constraints, so `wide` has all three.
fn catalogue() -> Catalogue {
    let columns = joined((0..WIDE_COLUMNS).map(|n| format!("c{n} BIGINT CHECK (c{n} + id <> -1)")), ", ");
    let included = joined((0..WIDE_COLUMNS - 10).map(|n| format!("c{n}")), ", ");
    let wide = format!(
        "CREATE TABLE wide (id BIGINT PRIMARY KEY, label TEXT, {columns});
         CREATE INDEX wide_by_label ON wide (label) INCLUDE ({included});
         ALTER TABLE wide ADD FOR EACH (label, c0) CHECK (count(*) FILTER (WHERE label <> '{}') < 1000)",
        "z".repeat(300)
    );
    let mut schema = troth_sql::Schema::new();
    schema.read(include_str!("../../../../golden/schema.sql")).unwrap();
    schema.read(&wide).unwrap();
    schema.read("CREATE TABLE deep (id BYTEA PRIMARY KEY, n BIGINT, body TEXT); CREATE INDEX ON deep (n)").unwrap();
    // These tables straddle the edges at which prices round up: 16 summarised columns, 16 constraints and 32 columns.
    for count in 10..17 {
        let included = joined((0..count).map(|n| format!("c{n}")), ", ");
        let columns = (0..count).map(|n| format!("c{n} BIGINT CHECK (c{n} > 0)"));
        let columns = joined(columns.chain((0..18).map(|n| format!("unchecked{n} BIGINT"))), ", ");
        let table = format!("CREATE TABLE medium{count} (id BIGINT, {columns}, PRIMARY KEY (id) INCLUDE ({included}))");
        schema.read(&table).unwrap();
    }
    schema.finish()
}
