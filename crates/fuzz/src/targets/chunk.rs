//! Any bytes as a request for a chunk of a state, and as a chunk of the index that the first byte picks.
//! An honest chunk is accepted, and an accepted one has all its rows.

use std::sync::LazyLock;
use troth_database::{Chunk, ChunkError, IndexRange};
use troth_model::{Hash, Height};
use troth_node::chunk::ChunkRequest;

use crate::specimen::TEST_CHAIN;

const HEIGHT: Height = Height(5);

/// Each range, with its honest chunk.
static RANGES: LazyLock<Vec<(IndexRange, Vec<u8>)>> = LazyLock::new(|| {
    let chunk = |range: &IndexRange| TEST_CHAIN.state().chunk(range, HEIGHT, 1 << 20).unwrap().unwrap();
    IndexRange::all_to_copy(TEST_CHAIN.catalogue()).iter().map(|range| (range.clone(), chunk(range))).collect()
});

pub fn seeds() -> Vec<Vec<u8>> {
    let seeds = (0..).zip(&*RANGES).flat_map(|(n, (range, chunk))| {
        let range = IndexRange { after: Some(Height(2)), from: vec![1], to: Some(vec![200, 1]), ..range.clone() };
        let request = ChunkRequest { epoch: 0, height: HEIGHT, catalogue: Hash::default(), budget_bytes: 1, range };
        [request.encode(), [vec![n], lz4::block::decompress(chunk, None).unwrap()].concat()]
    });
    seeds.collect()
}

pub fn run(bytes: &[u8]) {
    // A server proves the header of that height first.
    if let Ok(ChunkRequest { range, height, budget_bytes, .. }) = ChunkRequest::decode(bytes)
        && height <= TEST_CHAIN.header().height
        && let Some(chunk) = TEST_CHAIN.state().chunk(&range, height, budget_bytes as usize).unwrap()
    {
        assert!(matches!(verify(&range, height, &chunk), Ok(_) | Err(ChunkError::Dropped)));
    }
    let Some((&choice, plain)) = bytes.split_first() else { return };
    let (range, honest) = &RANGES[usize::from(choice) % RANGES.len()];
    if let Ok(chunk) = verify(range, HEIGHT, &lz4::block::compress(plain, None, true).unwrap()) {
        assert!(chunk.entries() == verify(range, HEIGHT, honest).unwrap().entries() && chunk.rest(true).is_empty());
    }
}

fn verify(range: &IndexRange, height: Height, bytes: &[u8]) -> Result<Chunk, ChunkError> {
    Chunk::verify(range, height, TEST_CHAIN.header().state, TEST_CHAIN.catalogue(), bytes)
}
