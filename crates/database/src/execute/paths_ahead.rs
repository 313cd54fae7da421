//! Fetching the paths that a batch's inserts will take into the processor's cache.
//!
//! A statement descends each index to price its change, and would wait for memory at most nodes on the way. Nobody pays for
//! this, so it is done only for one short row of each transaction, and for a few of its indexes.

use super::ahead;
use crate::State;
use troth_model::{Cell, Column, ColumnId, Era, Transaction};
use troth_trie::{KeyBytes, Reach, Root};

const ROW_BYTES_MAX: usize = 512;
const INDEXES_MAX: usize = 12;
/// Of finding the indexes that a row belongs in.
const WORK_MAX: u64 = 8;
const USUAL_PATHS: usize = 6 * ahead::BATCH_TRANSACTIONS;

/// Keys, each with the number of its trie.
pub struct PathsAhead(Vec<(usize, KeyBytes)>);

impl PathsAhead {
    pub fn of<'t>(parent: &State, transactions: impl Iterator<Item = &'t Transaction>) -> Self {
        let (schema, mut paths, mut key) = (&parent.0.schema, Vec::with_capacity(USUAL_PATHS), Vec::new());
        for (id, row) in transactions.filter_map(|one| ahead::inserted(parent, one).next()) {
            let (columns, cells) = (schema.enforced[usize::from(id.0)].declared(), &row[ColumnId::HIDDEN..]);
            let bytes = cells.iter().filter_map(|cell| cell.bytes()).map(<[u8]>::len).sum();
            let is_cheap =
                bytes <= ROW_BYTES_MAX && schema.constraints(id).of_index_conditions.per_row(bytes) <= WORK_MAX;
            // A key can be made only of values that have their columns' types.
            let has_type = |(column, &cell): (&Column, &Cell)| column.kind.admits(cell);
            if !is_cheap || cells.len() != columns.len() || !columns.iter().zip(cells).all(has_type) {
                continue;
            }
            for trie in schema.ready_tries(id, Era::Live).take(INDEXES_MAX) {
                let shape = &schema.shapes[trie];
                if shape.index().holds(&row) {
                    key.clear();
                    shape.key.write(&row, Era::Live, &mut key);
                    key.truncate(KeyBytes::new().inline_size());
                    paths.push((trie, KeyBytes::from_slice(&key)));
                }
            }
        }
        Self(paths)
    }

    /// Call it on the thread that will ask the filters whether the primary keys are free.
    pub fn prefetch_filters(&self, parent: &State) {
        Root::prefetch_each(Reach::Filter, self.paths(parent, true));
    }

    /// Call it on the thread that will run the statements.
    pub fn prefetch(&self, parent: &State) {
        Root::prefetch_each(Reach::Tail, self.paths(parent, true));
        Root::prefetch_each(Reach::Segment, self.paths(parent, false));
    }

    fn paths<'a>(&'a self, parent: &'a State, of_primary_keys: bool) -> impl Iterator<Item = (&'a Root, &'a [u8])> {
        let is_wanted = move |(trie, _): &&(usize, _)| (parent.0.schema.shapes[*trie].id.index == 0) == of_primary_keys;
        self.0.iter().filter(is_wanted).map(|(trie, key)| (&parent.0.roots[*trie], &key[..]))
    }
}
