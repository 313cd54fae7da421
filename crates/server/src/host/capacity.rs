//! Warns at a start if this server has less than the network's capacity, or one member's quota or a state sync could fill it.
//! `docs/quotas.md` explains the figures.

use std::{os::unix::fs::MetadataExt, path::Path};
use troth_database::{Database, MemoryBudget, Quota, State, StoreError, capacity_needed, most_memory_for};
use troth_model::Capacity;
use troth_trie::DiskStore;

use super::low_disk::free_bytes_at;
use crate::folder::{DATA, STATE};
use troth_node::Limits;

const MB: u64 = 1_000_000;
const STATE_SYNC_BYTES_PER_STATE_BYTE: u64 = 2;
/// The unit of [`MetadataExt::blocks`].
const SECTOR_BYTES: u64 = 512;

/// It only warns: a server that refused to start would be as lost to the network as one that is full.
pub fn warn(dir: &Path, database: &Database, state: &State, limits: &Limits) -> Result<(), StoreError> {
    warn_of_no_room_for_state_sync(dir);
    let quotas = state
        .members()?
        .into_iter()
        .filter_map(|member| Some(state.quota(member).transpose()?.map(|quota| (member, quota))));
    let quotas = quotas.collect::<Result<Vec<_>, _>>()?;
    let Some(&(member, quota)) = quotas.iter().max_by_key(|(_, quota)| quota.bytes) else {
        tracing::warn!("this network was founded without storage quotas, so any member can fill this server");
        return Ok(());
    };
    let bytes = quota.bytes.saturating_add(Quota::OVERRUN_BYTES);
    let lack = |what: &str, needed: u64, present: u64| {
        if needed > present {
            let [quota, needed, present] = [quota.bytes, needed, present].map(|bytes| bytes / MB);
            tracing::warn!(
                "member {member} alone could fill this server: at worst its quota of {quota} MB needs {needed} MB of {what}, \
                 and there are {present} MB; add room, or lower the quota by a proposal, as docs/quotas.md says"
            );
        }
    };
    let free_disk = free_bytes_at(&dir.join(STATE)).unwrap_or(u64::MAX);
    lack("free disk", bytes.saturating_mul(Quota::DISK_BYTES_PER_BYTE), free_disk);
    let interiors_bytes = database.usage().fixed_bytes.saturating_add(most_memory_for(state.catalogue(), bytes));
    lack("memory", interiors_bytes.saturating_mul(MemoryBudget::SERVER_BYTES_PER_INDEX_BYTE), limits.memory_bytes);

    let used_memory = database.usage().fixed_bytes.saturating_mul(MemoryBudget::SERVER_BYTES_PER_INDEX_BYTE);
    let present = Capacity { disk_bytes: free_disk, memory_bytes: limits.memory_bytes.saturating_sub(used_memory) };
    let needed = capacity_needed(state.catalogue(), quotas.iter().map(|(_, quota)| *quota));
    // An index that is wider than those before it can make the quotas need more than was stated.
    if let Some(stated) = state.capacity()?.filter(|stated| !present.covers(*stated) || !present.covers(needed)) {
        tracing::warn!(
            "this server has only {present} for the members' writes: the network's capacity is {stated}, and their quotas \
             need {needed}; add room, or lower both by a proposal, as docs/quotas.md says"
        );
    }
    Ok(())
}

/// The megabytes that a state sync can need in `data`, and those that are free there, if those are too few.
///
/// A state sync keeps the old state until it has a whole new one, which may be larger.
pub fn state_sync_shortage(dir: &Path) -> Option<(u64, u64)> {
    let state = dir.join(STATE).join(DiskStore::FILE_NAME).metadata().ok()?;
    // Packing leaves holes in the file, which a copy does not have.
    let state_bytes = state.len().min(state.blocks().saturating_mul(SECTOR_BYTES));
    let needed = state_bytes.saturating_mul(STATE_SYNC_BYTES_PER_STATE_BYTE) / MB;
    let present = free_bytes_at(&dir.join(DATA))? / MB;
    (needed > present).then_some((needed, present))
}

fn warn_of_no_room_for_state_sync(dir: &Path) {
    if let Some((needed, present)) = state_sync_shortage(dir) {
        tracing::warn!(
            "this server may be unable to mend itself: a state sync can need {needed} MB of free disk in `data`, and there are \
             {present} MB; see docs/quotas.md"
        );
    }
}
