//! Finding the rows of an index in that of the primary key, for a range that no peer can supply.
//!
//! That is so if the index was half built at the snapshot's height, if it has been dropped since, or if a hostile writer has
//! made its paths too long for a chunk.

use super::{IndexRange, changes::Changes};
use crate::State;
use troth_model::{Cell, Era, row};
use troth_trie::{Node, Opened, StoreError, Walk};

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
        let Some(top) = state.0.roots[primary].node() else { continue };
        visit_rows(&state.walk(primary), top, &mut |bytes| {
            if holds(&row::decode(&shape.table, bytes)?) {
                batch.push(bytes.to_vec());
                batch_bytes += BYTES_PER_ROW + bytes.len();
            }
            if batch_bytes < BATCH_BYTES {
                return Ok(());
            }
            batch_bytes = 0;
            merge_batch(std::mem::take(&mut batch))
        })?;
    }
    merge_batch(batch)
}

/// It releases each segment before it opens the next.
fn visit_rows(
    walk: &Walk,
    top: Node,
    visit: &mut impl FnMut(&[u8]) -> Result<(), StoreError>,
) -> Result<(), StoreError> {
    walk.detour(|walk| match walk.open(top)? {
        Opened::Branch { left, right } if top.interior_bit().is_some() => {
            visit_rows(walk, left, visit).and_then(|()| visit_rows(walk, right, visit))
        }
        _ => walk.visit_all(top, |_, row| row.map_or(Ok(()), &mut *visit)),
    })
}
