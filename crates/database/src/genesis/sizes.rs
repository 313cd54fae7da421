//! How a load divides its memory. It leaves a third to the interiors that it builds, and a third to its caller and the system.

use troth_trie::MemoryBudget;

#[derive(Clone, Copy)]
pub struct Sizes {
    /// Rows are sorted in batches of this size. Two batches and the sorting of one take up to three times as much.
    pub batch_bytes: usize,
    /// The merge holds one block of each batch, for each trie that is being built.
    pub block_bytes: usize,
    /// Sorted rows go into a trie in chunks of this size. Each trie that is being built takes about four times as much.
    pub chunk_bytes: usize,
    /// The store is synced after this many bytes of chunks, because dirty pages count against a container's memory.
    pub unsynced_bytes: usize,
    pub budget: MemoryBudget,
}

impl Sizes {
    pub fn within(memory_bytes: u64) -> Self {
        // More than these largest sizes gains no speed.
        let share = |parts: u64, most: u64| (memory_bytes / parts).clamp(1 << 10, most) as usize;
        Self {
            batch_bytes: share(12, 96 << 20),
            block_bytes: share(8 << 10, 128 << 10),
            chunk_bytes: share(192, 8 << 20),
            unsynced_bytes: share(8, 512 << 20),
            budget: MemoryBudget { cache_bytes: share(16, 64 << 20) as u64, server_bytes: memory_bytes, lent_bytes: 0 },
        }
    }
}
