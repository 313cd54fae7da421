//! Finds out that a block is heavy, before it takes the memory that makes it so.

use rayon::prelude::*;
use std::sync::{
    Arc, Once,
    atomic::{AtomicU64, Ordering::Relaxed},
};
use troth_model::{SignedTransaction, Statement, Transaction, Value};
use troth_trie::Storage;

/// The most that one byte of a transaction can take once it is decoded.
const DECODED_BYTES_PER_BYTE: usize = 72;
/// A transaction's signer, salt and signature, which do not grow.
const FIXED_BYTES: usize = 32 + 16 + 64;
/// The part of [`LightBlock::DECODED_BYTES`] that is kept for [`Meter::decode`].
const UNEXPECTED_BYTES_MAX: u64 = 100_000;

/// What a block may take without recalling the loan.
pub struct LightBlock;

impl LightBlock {
    /// Of the transactions that are held decoded at one time.
    pub const DECODED_BYTES: u64 = 12_000_000;
    /// The work of one transaction bounds the rows that it finds and makes.
    pub const TRANSACTION_WORK: u64 = 100_000;
    /// Of the interior nodes that all unsaved blocks have made. Any more must fit in the share for what is unsaved.
    pub const NODE_BYTES: u64 = 12_000_000;
}

/// Watches one block. The default is for a database without a loan, and does nothing.
#[derive(Clone, Default)]
pub struct Meter(Option<Arc<Watch>>);

struct Watch {
    storage: Arc<Storage>,
    earlier_node_bytes: u64,
    node_bytes: Arc<AtomicU64>,
    recall: Box<dyn Fn() + Send + Sync>,
    recalled: Once,
}

impl Meter {
    pub(super) fn new(
        storage: Arc<Storage>,
        earlier_node_bytes: u64,
        node_bytes: Arc<AtomicU64>,
        recall: Box<dyn Fn() + Send + Sync>,
    ) -> Self {
        Self(Some(Arc::new(Watch { storage, earlier_node_bytes, node_bytes, recall, recalled: Once::new() })))
    }

    /// A recall takes seconds, and must not hold up all of the pool's threads. So they give up, and begin again after it.
    pub fn decode_all<'a>(
        &self,
        signed: impl ParallelIterator<Item = &'a SignedTransaction> + Clone,
    ) -> Vec<Transaction> {
        if self.0.is_some() {
            let held = AtomicU64::new(0);
            let decode_if_light = |signed: &SignedTransaction| {
                let most = decoded_bytes_max(signed);
                (held.fetch_add(most, Relaxed) + most <= LightBlock::DECODED_BYTES - UNEXPECTED_BYTES_MAX).then(|| {
                    let transaction = signed.transaction();
                    let bytes = inserts_bytes(&transaction).map_or(most, |bytes| (bytes + signed.bytes().len()) as u64);
                    held.fetch_sub(most.saturating_sub(bytes), Relaxed);
                    transaction
                })
            };
            if let Some(decoded) = signed.clone().map(decode_if_light).collect() {
                return decoded;
            }
            self.recall();
        }
        signed.map(SignedTransaction::transaction).collect()
    }

    /// For a transaction that was not expected to run, and so is decoded beside those of its window.
    pub fn decode(&self, signed: &SignedTransaction) -> Transaction {
        if decoded_bytes_max(signed) > UNEXPECTED_BYTES_MAX {
            self.recall();
        }
        signed.transaction()
    }

    /// Call it before a transaction's work reaches `work` in all.
    #[inline]
    pub fn note_work(&self, work: u64) {
        if work > LightBlock::TRANSACTION_WORK {
            self.recall();
        }
    }

    /// Call it before a change is applied that makes `more` bytes of interior nodes.
    pub fn note_change(&self, more: u64) {
        let Some(watch) = &self.0 else { return };
        let all = watch.earlier_node_bytes + watch.node_bytes.fetch_add(more, Relaxed) + more;
        let is_lent = watch.storage.budget().lent_bytes > 0;
        let withheld = if is_lent { all.saturating_sub(LightBlock::NODE_BYTES) } else { 0 };
        if !watch.storage.withhold_unsaved(withheld) && withheld > 0 {
            self.recall();
        }
    }

    /// The memory of the interior nodes that the block's changes make.
    pub fn node_bytes(&self) -> u64 {
        self.0.as_ref().map_or(0, |watch| watch.node_bytes.load(Relaxed))
    }

    fn recall(&self) {
        if let Some(watch) = &self.0 {
            watch.recalled.call_once(|| {
                (watch.recall)();
                watch.storage.withhold_unsaved(0);
            });
        }
    }
}

fn decoded_bytes_max(signed: &SignedTransaction) -> u64 {
    (size_of::<Transaction>() + DECODED_BYTES_PER_BYTE * signed.bytes().len().saturating_sub(FIXED_BYTES)) as u64
}

/// The memory of a transaction that only inserts, apart from the contents of its values.
fn inserts_bytes(transaction: &Transaction) -> Option<usize> {
    fn bytes_of<T>(list: &Vec<T>) -> usize {
        list.capacity() * size_of::<T>()
    }
    let Transaction { reads: None, statements, .. } = transaction else { return None };
    let of_statement = |statement: &Statement| match statement {
        Statement::Insert { rows, .. } => Some(bytes_of(rows) + rows.iter().map(bytes_of::<Value>).sum::<usize>()),
        _ => None,
    };
    Some(size_of::<Transaction>() + bytes_of(statements) + statements.iter().map(of_statement).sum::<Option<usize>>()?)
}
