//! Any submission, through execution. A member could sign it, so its signature is not checked.

use crate::specimen::{TEST_CHAIN, WRITES, execute, signed};
use crate::typed_specimen::{self, TYPED};
use troth_model::{Hash, Height, Receipt, Request, SignedTransaction, Submission};
use troth_testkit::Ran;

fn submission(sql: &str) -> Vec<u8> {
    let transaction = signed(TEST_CHAIN.statements(sql));
    let request = Request::new(Height(0), Hash::default(), Receipt::query(transaction.id()));
    Submission { transaction: transaction.bytes().to_vec(), request }.encode()
}

pub fn seeds() -> Vec<Vec<u8>> {
    let typed =
        typed_specimen::statements().into_iter().filter_map(|sql| match TYPED.0.run(&mut Default::default(), &sql) {
            Ok(Ran::Commit(body)) => Some(typed_specimen::signed(body).bytes().to_vec()),
            _ => None,
        });
    WRITES
        .iter()
        .flat_map(|sql| [submission(sql), signed(TEST_CHAIN.statements(sql)).bytes().to_vec()])
        .chain(typed)
        .collect()
}

pub fn run(bytes: &[u8]) {
    // A bare transaction, as gossip carries it, can grow without a length before it having to agree.
    let bytes = Submission::decode(bytes).map_or_else(|_| bytes.to_vec(), |submission| submission.transaction);
    SignedTransaction::decode(TEST_CHAIN.network.id, &bytes)
        .into_iter()
        .for_each(|transaction| execute(&TEST_CHAIN, transaction));
    SignedTransaction::decode(TYPED.0.network.id, &bytes)
        .into_iter()
        .for_each(|transaction| execute(&TYPED.0, transaction));
}
