//! The ledger's writes as transactions, and blocks of them.

use super::{Alone, AloneError, count, timed};
use crate::{
    bench::{Percentiles, histogram::Distribution},
    openhand::{MEMBERS, history},
};
use serde::Serialize;
use std::{collections::BTreeMap, ops::Range, sync::LazyLock, time::Duration};
use troth_cli::Interrupt;
use troth_database::Inadmissible;
use troth_model::{Ending, PublicKey, Signature, SignedTransaction, Statement, Timestamp, Transaction};
use troth_testkit::{
    TestChain,
    workload::{Ledger, Write},
};

/// Milliseconds for a block of [`Self::ROWS`] rows, with no queries beside it.
#[derive(Serialize)]
pub struct LargeBlocks {
    pub executed_ms: Percentiles,
    /// The block's share of a save.
    pub saved_ms: Percentiles,
    pub executed_and_saved_ms: Percentiles,
}

/// Some of the ledger's writes, as transactions.
#[derive(Default)]
pub struct Bundle {
    pub transactions: Vec<SignedTransaction>,
    pub writes: u64,
    /// How many of those are inserts.
    entries: u64,
}

impl LargeBlocks {
    /// A second's writes at peak.
    pub const ROWS: u64 = 5_000;
    /// A server at peak saves about this often.
    const BLOCKS_PER_SAVE: u32 = 4;
}

impl Alone {
    /// Executes and saves the ledger's next writes, until the segments that writes reach have their tails in memory.
    pub fn warm_tails(&mut self, interrupt: &Interrupt) -> Result<(), AloneError> {
        let writes_per_save = LargeBlocks::ROWS * u64::from(LargeBlocks::BLOCKS_PER_SAVE);
        let saves = history::warming_writes(self.ledger.scale()).div_ceil(writes_per_save);
        self.large_blocks(saves as u32, interrupt).map(drop)
    }

    pub fn large_blocks(&mut self, saves: u32, interrupt: &Interrupt) -> Result<LargeBlocks, AloneError> {
        let [mut executing, mut saving, mut both] = [(); 3].map(|()| Distribution::default());
        self.save()?;
        for _ in 0..saves {
            if interrupt.happened() {
                return Err(AloneError::Interrupted);
            }
            let mut blocks = Vec::new();
            for _ in 0..LargeBlocks::BLOCKS_PER_SAVE {
                let numbers = self.writes..self.writes + LargeBlocks::ROWS;
                let time = self.test_chain.header().time;
                blocks.push(self.commit(&Bundle::new(&self.test_chain, &self.ledger, numbers, 1, time))?);
            }
            let share = self.save()? / LargeBlocks::BLOCKS_PER_SAVE;
            saving.add_wait(Some(share));
            for block in blocks {
                executing.add_wait(Some(block));
                both.add_wait(Some(block + share));
            }
        }
        let [executed_ms, saved_ms, executed_and_saved_ms] = [executing, saving, both].map(|ms| ms.percentiles());
        Ok(LargeBlocks { executed_ms, saved_ms, executed_and_saved_ms })
    }

    /// Executes the ledger's next writes, and returns how long that took. It checks the receipt of one.
    pub(super) fn commit(&mut self, block: &Bundle) -> Result<Duration, AloneError> {
        let mut took = Duration::ZERO;
        let mut rest = &block.transactions[..];
        // Writes that need more work than one block may do take several, as they would in a network.
        while !rest.is_empty() {
            let (left_out, block_took) = timed(|| self.test_chain.commit(rest));
            took += block_took;
            if let Some((_, why)) = left_out.iter().find(|(_, why)| *why != Inadmissible::BlockFull) {
                return Err(AloneError::NotWritten(why.to_string()));
            }
            rest = &rest[rest.len() - left_out.len()..];
        }
        let ending = self.test_chain.receipt(block.transactions[0].id()).map(|receipt| receipt.ending);
        if ending != Some(Ending::Committed) {
            return Err(AloneError::NotWritten(format!("one ended as {ending:?}")));
        }
        self.entries += block.entries;
        self.writes += block.writes;
        Ok(took)
    }

    /// Returns how long the save took. A rejected write is cheap, so it also checks that every insert made its row.
    fn save(&self) -> Result<Duration, AloneError> {
        let (saved, took) = timed(|| self.test_chain.database.save());
        saved?;
        match count(&self.test_chain, "entries") {
            found if found == self.entries => Ok(took),
            found => Err(AloneError::NotWritten(format!("it holds {found} entries, and not {}", self.entries))),
        }
    }
}

impl Bundle {
    /// Makes the ledger's writes with these numbers, as if sent at `time`. Each charity's inserts go in transactions of up to
    /// `batch_rows`. Execution checks no signature, so none is made.
    pub fn new(
        test_chain: &TestChain,
        ledger: &Ledger,
        numbers: Range<u64>,
        batch_rows: usize,
        time: Timestamp,
    ) -> Self {
        static KEYS: LazyLock<Vec<PublicKey>> =
            LazyLock::new(|| (0..MEMBERS as u8).map(|member| TestChain::key(member).public()).collect());
        let table = test_chain.catalogue().find("entries").expect("the load filled it").0;
        let sign = |n: u64, charity: usize, statements| {
            let expiry = time.after(Duration::from_secs(60));
            Transaction { signer: KEYS[charity], salt: u128::from(n).to_be_bytes(), expiry, reads: None, statements }
                .signed_with(test_chain.network.id, |_| Signature([0; 64]))
        };
        let insert = |(charity, (first, rows))| sign(first, charity, vec![Statement::Insert { table, rows }]);
        let mut bundle = Self { writes: numbers.end - numbers.start, ..Self::default() };
        // By charity, the number of a batch's first write, and its rows.
        let mut batches = BTreeMap::<usize, (u64, Vec<_>)>::new();
        for n in numbers {
            let write = ledger.write(n);
            let charity = write.entry().charity as usize;
            let Write::Insert(entry) = write else {
                bundle.transactions.push(sign(n, charity, test_chain.statements(&write.sql())));
                continue;
            };
            bundle.entries += 1;
            let (_, rows) = batches.entry(charity).or_insert((n, Vec::new()));
            rows.push(entry.values());
            if rows.len() == batch_rows {
                bundle.transactions.extend(batches.remove_entry(&charity).map(insert));
            }
        }
        bundle.transactions.extend(batches.into_iter().map(insert));
        bundle
    }

    pub fn join(mut self, later: Self) -> Self {
        self.transactions.extend(later.transactions);
        Self {
            transactions: self.transactions,
            writes: self.writes + later.writes,
            entries: self.entries + later.entries,
        }
    }
}
