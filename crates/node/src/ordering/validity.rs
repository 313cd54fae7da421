//! What makes a block valid. Every honest server reaches the same verdict, whenever it looks.
//!
//! The engine has checked the block's round, leader, parent and height. A valid block may still hold transactions that
//! execution leaves out, since only the state can tell which those are.

use rand::CryptoRng;
use troth_database::work;
use troth_model::{Rules, SignedTransaction};

use crate::{block::Block, mempool::Mempool, signatures};

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Flaw {
    #[error("it is not dated after its parent")]
    Time,
    #[error("it names the wrong heights as those of the last blocks with transactions")]
    LastFilled,
    #[error("its transactions cost more than a block may, before any of them has run")]
    TooMuchWork,
    #[error("a transaction's signature is bad, or it does not decode")]
    Signature,
    #[error("a transaction has a statement that the network's rules do not allow")]
    NewerStatement,
    #[error("it is wrongly marked as the first or the last of an epoch, or lacks the first one's certificate")]
    Boundary,
}

pub fn check(
    rules: &Rules,
    block: &Block,
    parent: &Block,
    mempool: &Mempool,
    random: &mut impl CryptoRng,
) -> Result<(), Flaw> {
    if block.head().time <= parent.head().time {
        return Err(Flaw::Time);
    }
    if block.head().last_filled != parent.last_filled_for_child() {
        return Err(Flaw::LastFilled);
    }
    if count_affordable(rules, block.transactions()) < block.transactions().len() {
        return Err(Flaw::TooMuchWork);
    }
    if !are_signed(block.transactions(), mempool, random) {
        return Err(Flaw::Signature);
    }
    let is_allowed = |transaction| signatures::check_valid_under(rules, transaction).is_ok();
    if block.transactions().iter().all(is_allowed) { Ok(()) } else { Err(Flaw::NewerStatement) }
}

/// How many of the first `transactions` a valid block can hold, by what they cost before any of them has run.
pub fn count_affordable(rules: &Rules, transactions: &[SignedTransaction]) -> usize {
    let mut total = 0;
    let fits = |transaction: &&SignedTransaction| {
        total += work::least(rules, transaction);
        total <= rules.block_least_work_max
    };
    transactions.iter().take_while(fits).count()
}

/// Checks each signature at most once, whether it comes first by gossip or in a block.
fn are_signed(transactions: &[SignedTransaction], mempool: &Mempool, random: &mut impl CryptoRng) -> bool {
    let is_new = |one: &&SignedTransaction| !mempool.holds(one) && !mempool.is_vouched(one);
    let new: Vec<_> = transactions.iter().filter(is_new).cloned().collect();
    let are_signed = signatures::all_good(&new, random);
    if are_signed && !new.is_empty() {
        mempool.vouch(new);
    }
    are_signed
}
