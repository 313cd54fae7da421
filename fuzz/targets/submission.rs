//! Any submission, through execution. A member could sign it, so its signature is not checked.

#![no_main]

use troth_fuzz::{TEST_CHAIN, WRITES, execute, seed, signed};
use troth_model::{Hash, Height, Receipt, Request, SignedTransaction, Submission};

fn submission(sql: &str) -> Vec<u8> {
    let transaction = signed(TEST_CHAIN.statements(sql));
    let request = Request::new(Height(0), Hash::default(), Receipt::query(transaction.id()));
    Submission { transaction: transaction.bytes().to_vec(), request }.encode()
}

fn seeds() -> impl Iterator<Item = Vec<u8>> {
    WRITES.iter().flat_map(|sql| [submission(sql), signed(TEST_CHAIN.statements(sql)).bytes().to_vec()])
}

libfuzzer_sys::fuzz_target!(init: seed("submission", seeds()), |bytes: &[u8]| {
    // A bare transaction, as gossip carries it, can grow without a length before it having to agree.
    let bytes = Submission::decode(bytes).map_or_else(|_| bytes.to_vec(), |submission| submission.transaction);
    SignedTransaction::decode(TEST_CHAIN.network.id, &bytes).into_iter().for_each(execute);
});
