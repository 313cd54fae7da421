//! Transactions that are charged for much work, and are quick to execute.
//!
//! Really executing 5,000 rows a second on 12 servers would make a simulation slower than a cluster. So one transaction
//! stands for many rows: it has their bytes, and is charged their work. The charge comes from a `LIKE` constraint, which
//! is priced for its worst case and here meets its best. The server needs no switch for that.

use std::{sync::Arc, time::Duration};
use troth_database::{Database, MemoryBudget, StateBuilder, work};
use troth_model::{
    Catalogue, Column, ColumnId, Comparison, Condition, Genesis, Hash, Rule, RuleKind, SecretKey, SignedTransaction,
    Statement, Table, TableId, Timestamp, Transaction, Type, Value,
};
use troth_trie::MemoryStore;

use super::speed::ROW_WORK;

/// The members that may sign these transactions are numbered from 1 to this.
pub const MEMBERS: u8 = 44;
/// The bytes of one ordinary row, in a transaction of its own.
const ROW_BYTES: usize = 200;
const PATTERN_BYTES: usize = 4000;
const LIFE: Duration = Duration::from_secs(120);
const TABLE_NAME: &str = "ballast";
const ID: ColumnId = ColumnId(2);
const TEXT: ColumnId = ColumnId(3);

pub struct Ballast {
    network: Hash,
    table: TableId,
    founding: Genesis,
    first_state: Arc<MemoryStore>,
}

/// The size of a transaction.
#[derive(Clone, Copy)]
pub struct Weight {
    /// Of the text that is stored, each of whose bytes is charged as many units.
    charged_bytes: usize,
    /// Of a constant that is neither stored nor charged for more than its length.
    padding_bytes: usize,
}

impl Ballast {
    pub fn table() -> Table {
        let mut table = Table::new(TABLE_NAME);
        table.add_column(Column::required("id", Type::Integer));
        table.add_column(Column::required("text", Type::Text { chars_max: None }));
        table.set_primary_key(&[ID], &[]);
        let matches = Condition::Like(TEXT, format!("%{}", "b".repeat(PATTERN_BYTES)));
        table.rules.push(Rule { name: "ballast_check".into(), kind: RuleKind::Check(Condition::Not(matches.into())) });
        table
    }

    pub fn add_members(genesis: &mut StateBuilder, count: u8) {
        for member in 1..=count {
            genesis.add_key(member.into(), key(member).public()).expect("the key is sound");
        }
    }

    pub fn member_keys(count: u8) -> impl Iterator<Item = SecretKey> {
        (1..=count).map(key)
    }

    pub fn new(founding: &Genesis, catalogue: &Catalogue, first_state: &Arc<MemoryStore>) -> Self {
        let (table, _) = catalogue.find(TABLE_NAME).expect("the catalogue has the table");
        Self { network: founding.id(), table, founding: founding.clone(), first_state: first_state.clone() }
    }

    /// As many bytes and as much work as this many ordinary rows.
    pub fn weight_of_rows(&self, rows: usize) -> Weight {
        self.search(rows as u64 * ROW_WORK, rows.saturating_sub(1) * ROW_BYTES)
    }

    /// The most work that one transaction can do.
    pub fn costliest(&self) -> Weight {
        self.search(work::TRANSACTION_MAX, 0)
    }

    /// Finds the shortest text that costs `work` by executing some, so that a change of prices changes nothing here.
    fn search(&self, work: u64, padding_bytes: usize) -> Weight {
        let store = Arc::new(self.first_state.after_power_loss(0));
        let (database, state) = Database::open(store, MemoryBudget::of_cache(1 << 20)).expect("the state was saved");
        let header = self.founding.header();
        let is_too_cheap = |&charged_bytes: &usize| {
            let block = [self.sign(1, 0, Weight { charged_bytes, padding_bytes }, header.time)];
            database.execute(&state, &header, header.time, &block).expect("memory does not fail").total_work() < work
        };
        Weight { charged_bytes: Vec::from_iter(0..1 << 16).partition_point(is_too_cheap), padding_bytes }
    }

    /// `id` must be new, and not negative.
    pub fn sign(&self, member: u8, id: i64, weight: Weight, now: Timestamp) -> SignedTransaction {
        let text = |bytes| Value::Bytes(vec![b'a'; bytes]);
        let no_row = Condition::And(vec![
            Condition::Compare(ID, Comparison::Equal, (-1).into()),
            Condition::Compare(TEXT, Comparison::Equal, text(weight.padding_bytes)),
        ]);
        let statements = vec![
            Statement::Delete { table: self.table, condition: no_row },
            Statement::Insert { table: self.table, rows: vec![vec![id.into(), text(weight.charged_bytes)]] },
        ];
        let key = key(member);
        Transaction { signer: key.public(), salt: [0; 16], expiry: now.after(LIFE), reads: None, statements }
            .sign(self.network, &key)
    }
}

fn key(member: u8) -> SecretKey {
    SecretKey::from_seed([member; 32])
}
