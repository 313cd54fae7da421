//! Executing several final blocks as one batch, whose changes to the members' tables are merged once.
//!
//! Blocks that follow one another change the same branches and the same groups, so a batch hashes far fewer nodes. Its blocks
//! also run while the changes of its earlier ones are merged. Only the system's tables are brought up to date after each block.
//!
//! **The result is a guess.** The changes of a batch share their costs, so a transaction that was left out or rejected for its
//! work may now commit. The caller must compare the root with one that a quorum has signed, and execute the blocks one by one
//! if it differs. See `journal/2027-01-10-replaying-blocks-in-batches.md`.

use super::{Allowance, Executed, Resources, Taken, tables::Tables};
use crate::State;
use rayon::prelude::*;
use std::{cell::OnceCell, thread};
use troth_model::{Header, SignedTransaction, Statement, Timestamp};
use troth_trie::StoreError;

/// A longer transaction could take megabytes once it is decoded, and its block gains little from a batch.
const TRANSACTION_BYTES_MAX: usize = 64 << 10;
/// Each part of a batch is merged while the next one runs.
const PARTS: usize = 2;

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
/// The batch ends once it has made `new_bytes_max`, or before a block that may do more than write rows. So it may be empty.
pub fn execute(
    parent: &State,
    blocks: &[BatchBlock],
    new_bytes_max: usize,
    resources: Resources,
) -> Result<Vec<Executed>, StoreError> {
    let parents = Vec::from_iter(blocks.iter().map(|_| OnceCell::new()));
    let mut batch = Batch { tables: Tables::of_block(parent, resources), blocks, parents: &parents, taken: Vec::new() };
    for part in 1..=PARTS {
        let merges = if part == 1 { Vec::new() } else { batch.tables.early_merges() };
        let merge = || merges.into_par_iter().with_max_len(1).map(|(trie, merge)| Ok((trie, merge.run()?))).collect();
        // A thread of its own hands them to the global pool. In the statements' pool they would hold up the reading ahead.
        let (has_ended, merged): (_, Result<Vec<_>, StoreError>) = thread::scope(|scope| {
            let merging = scope.spawn(merge);
            (
                batch.run_until(new_bytes_max.div_ceil(PARTS).saturating_mul(part)),
                merging.join().expect("a merge does not panic"),
            )
        });
        merged?.into_iter().for_each(|(trie, merged)| batch.tables.adopt(trie, merged));
        if has_ended? {
            break;
        }
    }
    let Batch { tables, taken, .. } = batch;
    if taken.is_empty() {
        return Ok(Vec::new());
    }
    let last = taken.len() - 1;
    let (state, next_epoch) = super::seal(tables)?;
    let result = |(n, taken): (usize, Taken)| taken.with(state.clone(), next_epoch.clone().filter(|_| n == last));
    Ok(taken.into_iter().enumerate().map(result).collect())
}

struct Batch<'a> {
    tables: Tables<'a>,
    blocks: &'a [BatchBlock<'a>],
    /// For each block after the first, the batch's parent with the system's tables of the block's own.
    parents: &'a [OnceCell<State>],
    taken: Vec<Taken>,
}

impl Batch<'_> {
    /// Runs blocks until the batch has made so many bytes. Returns whether no further block can join it.
    fn run_until(&mut self, new_bytes: usize) -> Result<bool, StoreError> {
        let Self { tables, blocks, parents, taken } = self;
        while tables.new_bytes() < new_bytes {
            // A change that has had its notice comes due without any transaction.
            let has_changed_network = tables.next_epoch.is_some() || tables.next_catalogue.is_some();
            let next = blocks.get(taken.len()).filter(|next| !has_changed_network && only_writes_rows(next.candidates));
            let Some(&BatchBlock { parent_header, time, candidates, allowance }) = next else { return Ok(true) };
            if !taken.is_empty() {
                let parent = tables.with_system_tables()?;
                tables.parent = parents[taken.len()].get_or_init(|| parent);
            }
            taken.push(super::run_block(tables, parent_header, time, candidates, allowance, None, false)?);
        }
        Ok(false)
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
