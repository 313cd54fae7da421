//! A store as a server that is short of memory leaves it: with spilled tails, parked patches and paged interiors.

use crate::{
    recording::Recording,
    replica::{PAGING_SERVER_BYTES, Replica},
};
use std::sync::Arc;
use troth_database::MemoryBudget;
use troth_trie::{MemoryStore, Store};

pub fn at_height(recording: &Recording, height: usize) -> Vec<u8> {
    let store = Arc::new(MemoryStore::default());
    let budget = MemoryBudget { cache_bytes: 1 << 20, server_bytes: PAGING_SERVER_BYTES, lent_bytes: 0 };
    let mut replica = Replica::create(&recording.first_state, recording.epochs.clone(), store.clone(), budget);
    // The first save evicts all that it can. The second leaves the last block's tails and patches in the journal.
    for (blocks, memory_bytes) in [(0..height - 1, 0), (height - 1..height, u64::MAX)] {
        for recorded in &recording.blocks[blocks] {
            let executed = replica.execute(&recorded.block, recorded.block.transactions.len());
            replica.finalize(&recorded.block, executed.state);
        }
        replica.database.limit_resident_bytes(memory_bytes);
        replica.database.limit_interior_bytes(memory_bytes);
        replica.database.save().unwrap();
    }
    let mut bytes = vec![0; store.size_bytes() as usize];
    store.read(0, &mut bytes).unwrap();
    bytes
}
