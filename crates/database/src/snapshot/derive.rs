//! Finding the rows of an index in that of the primary key, for a range that no peer can supply.
//!
//! That is so if the index was half built at the snapshot's height, if it has been dropped since, or if a hostile writer has
//! made its paths too long for a chunk. A materialized view is never copied, since it keeps no history.

use super::{IndexRange, changes::Changes};
use crate::{State, views};
use troth_model::{Cell, Era, row};
use troth_trie::StoreError;

const BATCH_BYTES: usize = 32 << 20;
/// About what a row takes in a batch and as a change, beyond its own bytes.
const BYTES_PER_ROW: usize = 192;

/// Hands `merge` the changes of `range` in batches. `state` has all the rows of its primary keys.
pub fn changes(
    state: &State,
    range: &IndexRange,
    mut merge: impl FnMut(Changes) -> Result<(), StoreError>,
) -> Result<(), StoreError> {
    let shape = &state.0.schema.shapes[range.trie()];
    let partial = state.partial_build()?.filter(|build| (build.table, build.index) == (shape.id.table, shape.id.index));
    if partial.is_none() && !shape.index().is_ready() {
        return Ok(());
    }
    let mut merge_batch =
        |rows: Vec<Vec<u8>>| merge(Changes::of(shape, range, state.height(), rows.iter().map(Vec::as_slice))?);
    let (mut batch, mut batch_bytes) = (Vec::new(), 0);
    // The history comes first, so that each replaced row is deleted before its successor is inserted.
    for era in [Era::History, Era::Live] {
        let primary = state.0.schema.trie_number(shape.id.table, 0, era);
        let shape = &state.0.schema.shapes[state.0.schema.trie_number(shape.id.table, shape.id.index, era)];
        let holds = |row: &[Cell]| shape.index().holds(row) && partial.iter().all(|build| build.covers(shape, row));
        let is_taken = |bytes: &[u8]| Ok(holds(&row::decode(&shape.table, bytes)?));
        state.visit_rows(
            primary,
            |_| true,
            is_taken,
            |bytes| {
                batch_bytes += BYTES_PER_ROW + bytes.len();
                batch.push(bytes);
                if batch_bytes < BATCH_BYTES {
                    return Ok(());
                }
                batch_bytes = 0;
                merge_batch(std::mem::take(&mut batch))
            },
        )?;
    }
    merge_batch(batch)
}

/// Returns `state` with the materialized view of `range` brought up to date. It takes from `missing` the other views of that table
/// that lack the same heights, and does them in the same pass.
pub fn views(state: &State, range: &IndexRange, missing: &mut Vec<IndexRange>) -> Result<State, StoreError> {
    let schema = &state.0.schema;
    let table = schema.shapes[range.trie()].id.table;
    let is_alike = |other: &mut IndexRange| {
        other.after == range.after && schema.views(table).iter().any(|(trie, _)| *trie == other.trie())
    };
    let tries = Vec::from_iter(missing.extract_if(.., is_alike).map(|other| other.trie()).chain([range.trie()]));
    let mut roots = state.0.roots.clone();
    views::derive(state, &tries, range.after, |trie, groups| {
        groups.add_to(state, trie, &roots[trie]).map(|root| roots[trie] = root)
    })?;
    Ok(State::new(state.height(), schema.clone(), state.0.storage.clone(), roots, 0))
}
