//! What makes a block valid. Every honest server reaches the same verdict, whenever it looks.

use troth_database::{Database, Inadmissible};
use troth_model::Hash;
use troth_trie::StoreError;

use super::states::Executed;
use crate::consensus::Block;

#[derive(Debug, thiserror::Error)]
pub enum Flaw {
    #[error("it does not follow the block before")]
    Parent,
    #[error("it names another network or another committee")]
    Network,
    #[error("it is not dated after its parent")]
    Time,
    #[error("a transaction's signature is bad")]
    Signature,
    #[error("at position {0}, {1}")]
    Transaction(usize, Inadmissible),
    #[error("its transactions lead to the state {found}, not {claimed}")]
    State { claimed: Hash, found: Hash },
}

/// Executes `block` and checks all but its signatures.
pub fn execute(
    database: &Database,
    parent: &Executed,
    block: &Block,
) -> Result<Result<troth_database::Executed, Flaw>, StoreError> {
    let header = block.header();
    if header.parent != parent.header.hash() || header.height != parent.header.height.next() {
        return Ok(Err(Flaw::Parent));
    }
    if header.network != parent.header.network || header.next_committee != parent.header.next_committee {
        return Ok(Err(Flaw::Network));
    }
    if header.time <= parent.header.time {
        return Ok(Err(Flaw::Time));
    }
    let outcome = database.execute(&parent.state, &parent.header, header.time, block.transactions())?;
    if let Some(&(position, why)) = outcome.left_out.first() {
        return Ok(Err(Flaw::Transaction(position, why)));
    }
    if outcome.state.root() != header.state {
        return Ok(Err(Flaw::State { claimed: header.state, found: outcome.state.root() }));
    }
    Ok(Ok(outcome))
}
