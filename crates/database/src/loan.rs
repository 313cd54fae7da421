//! Lends the tails the memory that is reserved for the worst blocks, and takes it back before a block needs it.
//!
//! A block that turns out to be heavy pauses until the loan is repaid, and then goes on from where it was. Only the place where
//! rows are kept changes, so no result, charge or root depends on this. See `journal/2027-01-08-the-peak-under-the-cap.md`.
//!
//! A block is *heavy* if it would pass one of these limits. Together they leave 270 MB of the reserve unused.
//!
//! | Limit | MB left unused |
//! |---|--:|
//! | The transactions that are held decoded take at most 12 MB. One of over 165 KB always counts as more | 25 |
//! | No transaction does more than 100,000 work units. A step of a job always counts as more | 47 |
//! | The new interior nodes of all unsaved blocks, less 12 MB, fit in the share for what is unsaved | 198 |
//!
//! To repay the loan, the server saves its last saved state again within the smaller share. It then evicts more tails
//! until the process really leaves the whole reserve free, or until few tails are left. The loan returns once a block
//! is saved that is dated two minutes after the last heavy one.

mod meter;

pub use meter::{LightBlock, Meter};

use crate::saved::Writer;
use std::{
    collections::BTreeMap,
    sync::{
        Arc, Mutex, MutexGuard, OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};
use troth_model::{Height, Timestamp};
use troth_trie::{Storage, StoreError};

/// The loan is renewed once a block is saved that is dated so long after the last heavy one.
const RENEWAL_DELAY: Duration = Duration::from_secs(120);
/// Each further round of a repayment evicts at least one part in so many of the tails, so that there are few rounds.
const ROUND_PARTS: u64 = 8;
/// One part in so many of the server's memory stays for the busiest tails.
const KEPT_PARTS: u64 = 64;

pub struct Loan {
    storage: Arc<Storage>,
    blocks: Mutex<Blocks>,
    /// See [`crate::Database::on_recall`].
    pub give_back: OnceLock<Box<dyn Fn() -> u64 + Send + Sync>>,
}

#[derive(Default)]
struct Blocks {
    /// The memory of the interior nodes that each unsaved block has made.
    node_bytes: BTreeMap<Height, Arc<AtomicU64>>,
    /// The date of the last heavy block, while the loan is recalled.
    heavy_at: Option<Timestamp>,
}

impl Loan {
    pub fn new(storage: Arc<Storage>) -> Self {
        Self { storage, blocks: Mutex::default(), give_back: OnceLock::new() }
    }

    pub fn bytes(&self) -> u64 {
        self.storage.budget().lent_bytes
    }

    /// The meter of the block at `height`, which calls `recall` if that is heavy.
    pub fn meter(&self, height: Height, recall: impl Fn() + Send + Sync + 'static) -> Meter {
        let (mut blocks, own) = (self.blocks(), Arc::<AtomicU64>::default());
        blocks.node_bytes.insert(height, own.clone());
        let earlier_bytes = blocks.node_bytes.values().map(|bytes| bytes.load(Relaxed)).sum();
        Meter::new(self.storage.clone(), earlier_bytes, own, Box::new(recall))
    }

    /// Notes a heavy block of this date. Returns whether the loan was still standing, and so must be repaid.
    pub fn recall(&self, time: Timestamp) -> bool {
        let mut blocks = self.blocks();
        self.storage.set_lent(false);
        blocks.heavy_at.replace(time).is_none()
    }

    /// Evicts down to the tails' own share, and then for as long as the process is still too large.
    pub fn repay(&self, writer: &mut Writer) -> Result<(), StoreError> {
        let budget = self.storage.budget();
        if writer.journal.usage().memory_bytes() > budget.index_bytes() {
            writer.shrink(u64::MAX)?;
        }
        let Some(give_back) = self.give_back.get() else { return Ok(()) };
        let (mut most, least) = (writer.journal.usage().resident_bytes, budget.server_bytes / KEPT_PARTS);
        while let owed_bytes @ 1.. = give_back()
            && most > least
        {
            most = most.saturating_sub(owed_bytes.max(most / ROUND_PARTS)).max(least);
            writer.shrink(most)?;
        }
        Ok(())
    }

    pub fn note_saved(&self, height: Height, time: Timestamp) {
        let mut blocks = self.blocks();
        blocks.node_bytes.retain(|&unsaved, _| unsaved > height);
        if blocks.heavy_at.take_if(|heavy_at| time.since(*heavy_at) >= RENEWAL_DELAY).is_some() {
            self.storage.set_lent(true);
        }
    }

    fn blocks(&self) -> MutexGuard<'_, Blocks> {
        self.blocks.lock().expect("no holder panics")
    }
}
