//! Any bytes as a block from a peer. One that is read has a single encoding.

use crate::specimen::{TEST_CHAIN, WRITES, signed};
use commonware_codec::{Decode, Encode};
use std::sync::LazyLock;
use troth_model::SignedTransaction;
use troth_node::block::{Block, Chain, Head};

static CHAIN: LazyLock<Chain> = LazyLock::new(|| Chain::new(&TEST_CHAIN.network.founding).unwrap());

fn honest(writes: usize) -> Vec<u8> {
    let transactions: Vec<_> = WRITES[..writes].iter().map(|sql| signed(TEST_CHAIN.statements(sql))).collect();
    let head = Head { body: SignedTransaction::body_hash(&transactions), ..Head::first(&TEST_CHAIN.network.founding) };
    Block::new(head, transactions, CHAIN.servers[0].clone()).inner().encode().to_vec()
}

pub fn seeds() -> Vec<Vec<u8>> {
    crate::inputs((0..=WRITES.len()).map(honest))
}

pub fn run(bytes: &[u8]) {
    if let Ok(block) = Block::decode_cfg(bytes.to_vec(), &CHAIN) {
        assert_eq!(block.encode(), bytes);
    }
}
