//! Executing a block. Every server must reach the same state, so nothing here may depend on anything but its arguments.

mod admit;
pub(crate) mod rules;
mod statement;
pub(crate) mod tables;

pub use admit::Inadmissible;

use crate::State;
use rayon::prelude::*;
use std::collections::BTreeSet;
use tables::{Failure, Tables};
use troth_model::{
    Cell, Ending, Era, Header, Receipt, SignedTransaction, Statement, Timestamp, Version, row,
    system::{headers, receipts},
    wire,
};
use troth_trie::StoreError;

/// Work is counted in nodes visited; see [`tables`]. One transaction may write about 10,000 rows.
const TRANSACTION_WORK_MAX: u64 = 600_000;
/// A block takes no more transactions once it has done this much.
const BLOCK_WORK_MAX: u64 = 2_000_000;
/// What every transaction costs, for its signature and its receipt.
const RECEIPT_WORK: u64 = 64;

pub struct Executed {
    pub state: State,
    /// The candidates that the block may not include, by their place among the candidates.
    pub left_out: Vec<(usize, Inadmissible)>,
}

pub fn block(
    parent: &State,
    parent_header: &Header,
    time: Timestamp,
    candidates: &[SignedTransaction],
) -> Result<Executed, StoreError> {
    let height = parent.height().next();
    let admit = |candidate| read_ahead(parent, candidate).and_then(|()| parent.admits(candidate, time));
    let members = candidates.par_iter().with_min_len(16).map(admit).collect::<Result<Vec<_>, _>>()?;

    let mut tables = Tables::new(parent);
    let (mut included, mut left_out, mut work) = (BTreeSet::new(), Vec::new(), 0);
    for (n, (candidate, member)) in candidates.iter().zip(members).enumerate() {
        let position =
            u16::try_from(included.len()).ok().filter(|_| work < BLOCK_WORK_MAX).ok_or(Inadmissible::BlockFull);
        let (member, position) = match member.and_then(|member| Ok((member, position?))) {
            Ok(admitted) if included.insert(candidate.id()) => admitted,
            refused => {
                left_out.push((n, refused.err().unwrap_or(Inadmissible::AlreadyIncluded)));
                continue;
            }
        };

        let (transaction, version) = (candidate.transaction(), Version::new(height, position));
        tables.begin(version, TRANSACTION_WORK_MAX);
        let ran =
            transaction.statements.iter().try_for_each(|statement| statement::run(&mut tables, member, statement));
        let ending = match ran {
            Ok(()) => Ending::Committed,
            Err(Failure::Store(error)) => return Err(error),
            Err(Failure::Rejected(reason)) => {
                tables.roll_back();
                Ending::Rejected(reason)
            }
        };
        work += RECEIPT_WORK + tables.work();
        let receipt = Receipt { id: candidate.id(), version, member, key: transaction.signer, ending };
        tables.record(receipts::TABLE, &receipt.to_row(time));
    }

    // A header cannot be in the state that it commits to, so each block adds its parent's.
    let (since, bytes) = (Version::new(height, 0), wire::encode(parent_header));
    let (parent_height, parent_time) = (Cell::Int(parent_header.height.0 as i64), Cell::Int(parent_header.time.int()));
    tables.record(headers::TABLE, &[Cell::Int(since.0), Cell::Null, parent_height, parent_time, Cell::Bytes(&bytes)]);
    Ok(Executed { state: tables.seal()?, left_out })
}

/// Brings into the cache the pages that a transaction's inserts will look at, side by side with the other transactions,
/// so that execution itself need not wait for the disk once for each.
fn read_ahead(state: &State, candidate: &SignedTransaction) -> Result<(), StoreError> {
    for statement in &candidate.transaction().statements {
        let Statement::Insert { table, rows } = statement else { continue };
        if state.catalogue().table(*table).is_none() {
            continue;
        }
        let position = state.0.schema.primary(*table);
        for values in rows.iter().take(64) {
            let row: row::Cells = [Cell::Null; 2].into_iter().chain(row::cells(values)).collect();
            let walk = state.walk(position);
            walk.find(state.0.roots[position].node(), &walk.shape().key.of(&row, Era::Live))?;
        }
    }
    Ok(())
}
