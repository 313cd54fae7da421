//! Executing several final blocks as one batch, whose changes to the members' tables are merged once.
//!
//! Blocks that follow one another change the same branches and the same groups, so a batch hashes far fewer nodes. Only the
//! system's tables are brought up to date after each block.
//!
//! **The result is a guess.** The changes of a batch share their costs, so a transaction that was left out or rejected for its
//! work may now commit. The caller must compare the root with one that a quorum has signed, and execute the blocks one by one
//! if it differs. See `journal/2027-01-10-replaying-blocks-in-batches.md`.

use super::{Allowance, Executed, Place, Resources, Taken, tables::Tables};
use crate::State;
use rayon::prelude::*;
use std::cell::OnceCell;
use troth_model::{Header, Rules, SignedTransaction, Statement, Timestamp};
use troth_trie::StoreError;

/// A longer transaction could take megabytes once it is decoded, and its block gains little from a batch.
const TRANSACTION_BYTES_MAX: usize = 64 << 10;
/// A batch takes no more of a server's reserve than one block. A transaction that finds this used up is left out, as in a block.
const NODE_BYTES_MAX: u64 = Rules::V4.block_node_bytes_max;
/// The groups of rules over sums stay until the batch ends, and are not among its nodes. So many take about 4 MB.
const SUMMED_GROUPS_MAX: usize = 20_000;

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
    // The tables borrow each block's parent until they are sealed.
    let parents = Vec::from_iter(blocks.iter().map(|_| OnceCell::new()));
    let (mut tables, mut taken) = (Tables::of_block(parent, resources), Vec::new());
    let (mut node_bytes, mut block_bytes) = (0, 0);
    for (&BatchBlock { parent_header, time, candidates, allowance }, own_parent) in blocks.iter().zip(&parents) {
        let bytes: u64 = candidates.iter().map(|candidate| candidate.bytes().len() as u64).sum();
        // A later block usually makes fewer nodes for its bytes.
        let is_full = node_bytes + node_bytes * bytes / u64::max(block_bytes, 1) > node_bytes_max
            || tables.balances.groups() > SUMMED_GROUPS_MAX;
        // A change that has had its notice comes due without any transaction.
        let has_changed_network = tables.next_epoch.is_some() || tables.next_catalogue.is_some();
        if is_full || has_changed_network || !only_writes_rows(candidates) {
            break;
        }
        if !taken.is_empty() {
            let parent = tables.begin_next_block()?;
            tables.parent = own_parent.get_or_init(|| parent);
        }
        let place = Place::InBatch { node_bytes_left: NODE_BYTES_MAX - node_bytes };
        let block = super::run_block(&mut tables, parent_header, time, candidates, allowance, None, place)?;
        node_bytes += block.node_bytes.values().sum::<u64>();
        block_bytes += bytes;
        taken.push(block);
    }
    let Some(last) = taken.len().checked_sub(1) else { return Ok(Vec::new()) };
    let (state, next_epoch) = super::seal(tables)?;
    // A block's estimate gives each change a path and a tail of its own, which for a batch is several times too much.
    let state = state.with_new_bytes((node_bytes + parent.0.storage.made_bytes() - made_before) as usize);
    let result = |(n, taken): (usize, Taken)| taken.with(state.clone(), next_epoch.clone().filter(|_| n == last));
    Ok(taken.into_iter().enumerate().map(result).collect())
}

/// Jobs and erasures read the members' tables from the block's parent, which a batch does not have.
pub fn only_writes_rows(candidates: &[SignedTransaction]) -> bool {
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
