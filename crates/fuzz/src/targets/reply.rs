//! Any bytes as the proofs of a question, which the first byte picks. What is accepted must be the plain truth.

use crate::specimen::{INSIDER, QUERIES, TEST_CHAIN};
use troth_model::{ColumnId, Cursor, Order, Reply, Sort, proof::PieceHead};

static HEAD: std::sync::LazyLock<Vec<u8>> = std::sync::LazyLock::new(|| {
    Reply { proofs: &[], ..Reply::decode(&TEST_CHAIN.reply(&QUERIES[0]).unwrap()).unwrap() }.encode()
});

pub fn seeds() -> Vec<Vec<u8>> {
    QUERIES
        .iter()
        .enumerate()
        .flat_map(|(n, query)| {
            let end = Some(Cursor { order: Order(vec![Sort::ascending(ColumnId(2))]), position: vec![7.into()] });
            let (honest, cut) = (
                INSIDER.honest(query),
                INSIDER.prove(query, |_| PieceHead { end: end.clone(), ..PieceHead::default() }),
            );
            [INSIDER.opened(&honest), honest, cut].map(|reply| [&[n as u8], &reply.encode()[HEAD.len()..]].concat())
        })
        .collect()
}

pub fn run(bytes: &[u8]) {
    let Some((&question, proofs)) = bytes.split_first() else { return };
    drop(INSIDER.check(&QUERIES[usize::from(question) % QUERIES.len()], &[&HEAD, proofs].concat()));
}
