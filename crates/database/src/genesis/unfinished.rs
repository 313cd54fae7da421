//! The last part of a load that restores a state in the middle of a build. Only the rows say how far the build had come, so
//! its index is made from the primary tries once those stand.

use super::{
    StateBuilderError,
    build::Build,
    intake::SORTING_BYTES_PER_ROW,
    sorter,
    spill::{Destination, Spill},
};
use crate::State;
use std::path::Path;
use troth_model::{Era, row};
use troth_trie::StoreError;

const READ_BYTES: usize = 256 << 10;

pub fn with_unfinished_index(state: State, build: &Build, scratch: &Path) -> Result<State, StateBuilderError> {
    let Some(partial) = state.partial_build()? else { return Ok(state) };
    let (schema, mut roots) = (&state.0.schema, state.0.roots.clone());
    let to = Destination { folder: Some(scratch), block_bytes: build.sizes.block_bytes };
    for era in [Era::Live, Era::History] {
        let [primary, trie] = [0, partial.index].map(|index| schema.trie_number(partial.table, index, era));
        let shape = &schema.shapes[trie];
        let (mut spill, mut key, mut is_whole) = (Spill::default(), Vec::new(), false);
        while !is_whole {
            let (mut batch, mut batch_bytes) = (Vec::new(), 0);
            while !is_whole && batch_bytes < build.sizes.batch_bytes {
                let rows = state.read_freely(primary, |search| search.rows_after(&key, READ_BYTES))?;
                is_whole = rows.is_empty();
                for bytes in rows {
                    let row = row::decode(&schema.shapes[primary].table, &bytes).map_err(StoreError::from)?;
                    is_whole = !partial.covers(shape, &row);
                    if is_whole {
                        break;
                    }
                    key = schema.shapes[primary].key.of(&row, era);
                    batch_bytes += bytes.len() + SORTING_BYTES_PER_ROW;
                    batch.push(bytes.clone());
                }
            }
            let rows = Vec::from_iter(batch.iter().map(|bytes| &bytes[..]));
            sorter::add_run(schema, trie, &rows, &mut spill, to)?;
            spill.sync()?;
        }
        roots[trie] = build.one(trie, spill)?;
    }
    Ok(State::new(state.height(), schema.clone(), state.0.storage.clone(), roots, 0))
}
