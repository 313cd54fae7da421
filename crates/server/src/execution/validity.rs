//! What makes a block valid. Every honest server reaches the same verdict, whenever it looks.

use troth_database::{Database, Inadmissible};
use troth_model::{Hash, Header};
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
    #[error("a transaction's signature is bad, or it does not decode")]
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
    if let Err(flaw) = follows(&parent.header, header) {
        return Ok(Err(flaw));
    }
    let outcome = database.execute(&parent.state, &parent.header, header.time, block.transactions())?;
    Ok(match outcome.left_out.first() {
        Some(&(position, why)) => Err(Flaw::Transaction(position, why)),
        None => leads_to(header, outcome),
    })
}

pub fn follows(parent: &Header, header: &Header) -> Result<(), Flaw> {
    if header.parent != parent.hash() || header.height != parent.height.next() {
        return Err(Flaw::Parent);
    }
    if header.network != parent.network || header.next_committee != parent.next_committee {
        return Err(Flaw::Network);
    }
    if header.time > parent.time { Ok(()) } else { Err(Flaw::Time) }
}

/// `outcome` is that of the header's body.
pub fn leads_to(header: &Header, outcome: troth_database::Executed) -> Result<troth_database::Executed, Flaw> {
    let (claimed, found) = (header.state, outcome.state.root());
    if found == claimed { Ok(outcome) } else { Err(Flaw::State { claimed, found }) }
}
