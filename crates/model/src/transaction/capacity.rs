//! What the members' quotas can take of a server. Every figure here is part of the rules.

use crate::{Capacity, Catalogue, Era, KEY_BYTES_MAX, Layout, Quota, Slot, seal::HASH_BYTES};

/// So many days of each member's renewals count against the capacity.
pub const CAPACITY_DAYS: u64 = 7;
/// A transaction that finds any room in its quota runs whole, and can store this much.
const TRANSACTION_STORES_MAX: u64 = 40_000_000;
/// The interiors may use a third of a server's memory.
const MEMORY_PER_INTERIOR_BYTE: u64 = 3;
/// A row counts against its quota in whole units of this size.
pub const QUOTA_BYTES_PER_WEIGHT: usize = 128;

/// Returns the most that members with these `quotas` can take of a server within [`CAPACITY_DAYS`], whatever they write.
pub fn capacity_needed(catalogue: &Catalogue, quotas: impl IntoIterator<Item = Quota>) -> Capacity {
    let within_days = |quota: Quota| quota.bytes_per_day.saturating_mul(CAPACITY_DAYS).saturating_add(quota.bytes);
    let beyond_quota = TRANSACTION_STORES_MAX + 2 * within_days(Quota::RESERVE);
    let of_members = quotas.into_iter().map(|quota| within_days(quota).saturating_add(beyond_quota));
    let bytes = of_members.fold(0, u64::saturating_add);
    Capacity {
        disk_bytes: bytes.saturating_mul(Quota::DISK_BYTES_PER_BYTE),
        memory_bytes: most_memory_for(catalogue, bytes).saturating_mul(MEMORY_PER_INTERIOR_BYTE),
    }
}

/// The most memory that the interiors take for rows, whatever their keys, if they count for `bytes`.
pub fn most_memory_for(catalogue: &Catalogue, bytes: u64) -> u64 {
    // See `crates/trie/src/comb.rs`. A segment or a comb takes its nodes, its filter, and twice its seal and its key.
    const WEIGHT_PER_SEGMENT_MIN: u64 = 51;
    const NODES_AND_FILTER_BYTES: usize = 560;
    const SYSTEM_LABEL_BYTES: usize = 160;
    let label_bytes = |Layout { slots }: &Layout| {
        let of_slot = |slot: &Slot| match slot.bytes_kept {
            Some(kept) => 2 * (usize::from(kept).min(KEY_BYTES_MAX) + 2),
            None => 20 + if slot.summed { 12 } else { 0 },
        };
        let has_text = slots.iter().any(|slot| slot.bytes_kept.is_some());
        HASH_BYTES + slots.iter().map(of_slot).sum::<usize>() + if has_text { KEY_BYTES_MAX } else { 8 * slots.len() }
    };
    let declared = catalogue.tables().iter().filter(|table| !table.is_system());
    let views = declared
        .clone()
        .flat_map(|table| table.materialized_views().flat_map(|(_, view)| view.materialized_view(table)));
    let groups = Vec::from_iter(views.map(|view| view.groups));
    let indexes = declared.chain(&groups).flat_map(|table| &table.indexes).filter(|index| !index.is_dropped());
    let layouts = indexes.flat_map(|index| [Era::Live, Era::History].map(|era| index.layout(era)));
    let label_bytes = layouts.map(label_bytes).fold(SYSTEM_LABEL_BYTES, usize::max);
    let segments = bytes / (WEIGHT_PER_SEGMENT_MIN * QUOTA_BYTES_PER_WEIGHT as u64);
    segments.saturating_mul((NODES_AND_FILTER_BYTES + 2 * label_bytes) as u64)
}
