//! Executing several final blocks as one batch, whose changes to the members' tables are merged once.
//!
//! Blocks that follow one another change the same branches and the same groups, so a batch hashes far fewer nodes. Its blocks
//! also run while the changes of its earlier ones are merged. Only the system's tables are brought up to date after each block.
//!
//! **The result is a guess.** The changes of a batch share their costs, so a transaction that was left out or rejected for its
//! work may now commit. The caller must compare the root with one that a quorum has signed, and execute the blocks one by one
//! if it differs. See `journal/2027-01-10-replaying-blocks-in-batches.md`.

use super::{Allowance, Executed, Place, Resources, Taken, tables::Tables};
use crate::State;
use rayon::prelude::*;
use std::{cell::OnceCell, thread};
use troth_model::{Header, Rules, SignedTransaction, Statement, Timestamp};
use troth_trie::StoreError;

/// A longer transaction could take megabytes once it is decoded, and its block gains little from a batch.
const TRANSACTION_BYTES_MAX: usize = 64 << 10;
/// Each part of a batch is merged while the next one runs.
const PARTS: u64 = 2;
/// A batch takes no more of a server's reserve than one block. A transaction that finds this used up is left out, as in a block.
const NODE_BYTES_MAX: u64 = Rules::V4.block_node_bytes_max;

/// A final block that neither begins nor ends an epoch.
pub struct BatchBlock<'a> {
    /// Its parent's true header. A batch cannot compute those, since it makes no state but the last.
    pub parent_header: &'a Header,
    pub time: Timestamp,
    pub candidates: &'a [SignedTransaction],
    pub allowance: &'a Allowance,
}

/// Executes as many of the first `blocks` as make a batch, and returns a result for each. All of those have the last one's state.
///
/// The batch ends before a block that may do more than write rows, and so may be empty. It also ends before one that is expected
/// to take its new nodes beyond `node_bytes_max`.
pub fn execute(
    parent: &State,
    blocks: &[BatchBlock],
    node_bytes_max: u64,
    resources: Resources,
) -> Result<Vec<Executed>, StoreError> {
    let (made_before, node_bytes_max) = (parent.0.storage.made_bytes(), node_bytes_max.min(NODE_BYTES_MAX));
    let parents = Vec::from_iter(blocks.iter().map(|_| OnceCell::new()));
    let tables = Tables::of_block(parent, resources);
    let mut batch = Batch { tables, blocks, parents: &parents, taken: Vec::new(), node_bytes: 0 };
    for part in 1..=PARTS {
        let merges = if part == 1 { Vec::new() } else { batch.tables.early_merges() };
        let merge = || merges.into_par_iter().with_max_len(1).map(|(trie, merge)| Ok((trie, merge.run()?))).collect();
        // A thread of its own hands them to the global pool. In the statements' pool they would hold up the reading ahead.
        let (has_ended, merged): (_, Result<Vec<_>, StoreError>) = thread::scope(|scope| {
            let merging = scope.spawn(merge);
            (batch.run_within(node_bytes_max * part / PARTS), merging.join().expect("a merge does not panic"))
        });
        merged?.into_iter().for_each(|(trie, merged)| batch.tables.adopt(trie, merged));
        if has_ended? {
            break;
        }
    }
    let Batch { tables, taken, node_bytes, .. } = batch;
    let Some(last) = taken.len().checked_sub(1) else { return Ok(Vec::new()) };
    let (state, next_epoch) = super::seal(tables)?;
    // A block's estimate gives each change a path and a tail of its own, which for a batch is several times too much.
    let state = state.with_new_bytes((node_bytes + parent.0.storage.made_bytes() - made_before) as usize);
    let result = |(n, taken): (usize, Taken)| taken.with(state.clone(), next_epoch.clone().filter(|_| n == last));
    Ok(taken.into_iter().enumerate().map(result).collect())
}

struct Batch<'a> {
    tables: Tables<'a>,
    blocks: &'a [BatchBlock<'a>],
    /// For each block after the first, the batch's parent with the system's tables of the block's own.
    parents: &'a [OnceCell<State>],
    taken: Vec<Taken>,
    /// Of the blocks that have run.
    node_bytes: u64,
}

impl Batch<'_> {
    /// Runs the blocks that are expected to keep the batch within `node_bytes_max`. Returns whether no other could join it anyway.
    fn run_within(&mut self, node_bytes_max: u64) -> Result<bool, StoreError> {
        while let Some(&BatchBlock { parent_header, time, candidates, allowance }) = self.blocks.get(self.taken.len()) {
            if self.expected_node_bytes() > node_bytes_max {
                return Ok(false);
            }
            let Self { tables, parents, taken, node_bytes, .. } = self;
            // A change that has had its notice comes due without any transaction.
            if tables.next_epoch.is_some() || tables.next_catalogue.is_some() || !only_writes_rows(candidates) {
                break;
            }
            if !taken.is_empty() {
                let parent = tables.begin_next_block()?;
                tables.parent = parents[taken.len()].get_or_init(|| parent);
            }
            let place = Place::InBatch { node_bytes_left: NODE_BYTES_MAX - *node_bytes };
            let block = super::run_block(tables, parent_header, time, candidates, allowance, None, place)?;
            *node_bytes += block.node_bytes.values().sum::<u64>();
            taken.push(block);
        }
        Ok(true)
    }

    /// With the next block, if its bytes make as many nodes as those so far have. They usually make fewer.
    fn expected_node_bytes(&self) -> u64 {
        let bytes_of = |blocks: &[BatchBlock]| {
            blocks.iter().flat_map(|block| block.candidates).map(|one| one.bytes().len() as u64).sum::<u64>()
        };
        let (earlier, later) = self.blocks.split_at(self.taken.len());
        self.node_bytes + self.node_bytes * bytes_of(&later[..1]) / bytes_of(earlier).max(1)
    }
}

/// Jobs and erasures read the members' tables from the block's parent, which a batch does not have.
fn only_writes_rows(candidates: &[SignedTransaction]) -> bool {
    let writes_rows = |statement: &Statement| {
        use Statement::{Delete, Guard, Insert, PlannedAt, ReserveIds, Update, Upsert};
        matches!(
            statement,
            Insert { .. } | Update { .. } | Delete { .. } | Upsert(_) | Guard(_) | ReserveIds { .. } | PlannedAt(_)
        )
    };
    candidates.par_iter().with_min_len(256).all(|candidate| {
        candidate.bytes().len() <= TRANSACTION_BYTES_MAX && candidate.transaction().statements.iter().all(writes_rows)
    })
}
