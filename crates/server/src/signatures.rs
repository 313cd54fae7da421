//! Checking many transactions' signatures at once.

use rand::{CryptoRng, SeedableRng, rngs::StdRng};
use rayon::prelude::*;
use troth_model::SignedTransaction;

/// Larger batches save little more, and one forgery in a batch means checking all of it singly.
const BATCH: usize = 128;

/// Whether each transaction's signature is good.
pub fn check_each(transactions: &[&SignedTransaction], random: &mut impl CryptoRng) -> Vec<bool> {
    let batches: Vec<_> = transactions.chunks(BATCH).map(|batch| (batch, StdRng::from_rng(random))).collect();
    let check = |(batch, random): (&[&SignedTransaction], StdRng)| {
        let all_good = batch.len() > 1 && SignedTransaction::all_signed(batch.iter().copied(), random);
        batch.iter().map(|transaction| all_good || transaction.is_signed()).collect::<Vec<_>>()
    };
    match batches.len() {
        // The usual gossip need not queue behind a block's execution in the thread pool.
        1 => batches.into_iter().flat_map(check).collect(),
        _ => batches.into_par_iter().flat_map_iter(check).collect(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::pending::tests::{forged, transaction};

    #[test]
    fn finds_exactly_the_forgeries_in_any_batch() {
        let is_good = |n: u64| ![5, 127, 256].contains(&n);
        let all: Vec<_> = (0..257).map(|n| if is_good(n) { transaction(n) } else { forged(&transaction(n)) }).collect();
        let verdicts = check_each(&all.iter().collect::<Vec<_>>(), &mut rand::rng());
        assert_eq!(verdicts, (0..257).map(is_good).collect::<Vec<_>>());
    }
}
