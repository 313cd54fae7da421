//! The [routes](troth_trie::Routes) that a block's inserts are expected to take, in the order in which they will take them.
//!
//! The threads that read ahead find them, so that pricing an insert seldom has to descend a trie. An expectation can be wrong,
//! as when a transaction fails or a key is generated. The trie then descends as usual, and the charge is the same.

use super::ahead::NewRow;
use crate::State;
use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};
use troth_model::{Cell, Column, ColumnId, Era};
use troth_trie::{Route, Routes};

/// A longer key gets no route.
const KEY_BYTES_MAX: usize = 128;
/// With the limit on a key's length, this keeps a batch's routes under 1 MB.
const KEYS_PER_BATCH_MAX: usize = 1280;
/// While the routes that wait to be used take more, no others are sought. It is enough for a window of Openhand's rows.
const HELD_BYTES_MAX: usize = 8_000_000;

/// The memory of all of one block's routes.
#[derive(Clone, Default)]
pub struct HeldBytes(Arc<AtomicUsize>);

/// The routes of one batch of rows.
pub struct RouteBatch {
    /// Each with the number of its trie.
    tries: Vec<(usize, Routes)>,
    inserts: Vec<Insert>,
    /// For each row, the position in `inserts` of its primary key.
    primary_keys: Vec<Option<u32>>,
    memory_bytes: usize,
    held_bytes: HeldBytes,
}

/// One row going into one trie.
#[derive(Clone, Copy)]
struct Insert {
    /// The place of the row's transaction among the block's candidates.
    place: u32,
    /// A position in the batch's `tries`, and the number of the key there.
    routes: u16,
    key: u16,
}

/// The routes of the transaction that is running, and of those that come next.
#[derive(Default)]
pub struct Expected {
    batches: VecDeque<RouteBatch>,
    /// A position among the first batch's inserts.
    next: usize,
    /// Whether the first batch has been fetched into the processor's cache.
    is_fetched: bool,
}

impl RouteBatch {
    pub fn find(parent: &State, rows: &[NewRow], held_bytes: &HeldBytes) -> Self {
        let (inserts, primary_keys) = (Vec::with_capacity(6 * rows.len()), Vec::with_capacity(rows.len()));
        let mut batch =
            Self { tries: Vec::new(), inserts, primary_keys, memory_bytes: 0, held_bytes: held_bytes.clone() };
        if held_bytes.0.load(Relaxed) <= HELD_BYTES_MAX {
            let mut key = Vec::with_capacity(KEY_BYTES_MAX);
            rows.iter().for_each(|row| batch.add(parent, row, &mut key));
        }
        for (trie, routes) in &mut batch.tries {
            let shape = &parent.0.schema.shapes[*trie];
            routes.find(&parent.0.roots[*trie]);
            if shape.id.index == 0 {
                routes.look_up(shape);
            }
            batch.memory_bytes += routes.memory_bytes();
        }
        held_bytes.0.fetch_add(batch.memory_bytes, Relaxed);
        batch
    }

    fn add(&mut self, parent: &State, row: &NewRow, key: &mut Vec<u8>) {
        let schema = &parent.0.schema;
        let (columns, cells) = (schema.enforced[usize::from(row.table.0)].declared(), &row.cells[ColumnId::HIDDEN..]);
        // A key can be made only of values that have their columns' types.
        let has_type = |(column, &cell): (&Column, &Cell)| column.kind.admits(cell);
        let is_routed = row.is_paid && cells.len() == columns.len() && columns.iter().zip(cells).all(has_type);
        let mut primary_key = None;
        for trie in schema.ready_tries(row.table, Era::Live).take_while(|_| is_routed) {
            let shape = &schema.shapes[trie];
            if self.inserts.len() == KEYS_PER_BATCH_MAX || !shape.index().holds(&row.cells) {
                continue;
            }
            key.clear();
            shape.key.write(&row.cells, Era::Live, key);
            if key.len() > KEY_BYTES_MAX {
                continue;
            }
            let routes = self.tries.iter().position(|(known, _)| *known == trie).unwrap_or_else(|| {
                self.tries.push((trie, Routes::default()));
                self.tries.len() - 1
            });
            if shape.id.index == 0 {
                primary_key = Some(self.inserts.len() as u32);
            }
            let key = self.tries[routes].1.add(key) as u16;
            self.inserts.push(Insert { place: row.place as u32, routes: routes as u16, key });
        }
        self.primary_keys.push(primary_key);
    }

    /// Whether the row at this position has routes. It is then paid for, and its values have their columns' types.
    pub fn is_routed(&self, row: usize) -> bool {
        self.primary_keys.get(row).is_some_and(Option::is_some)
    }

    /// Whether the primary key of the row at this position is known to be free in the parent state.
    pub fn is_free(&self, row: usize) -> bool {
        let route = |&position: &u32| {
            let Insert { routes, key, .. } = self.inserts[position as usize];
            self.tries[usize::from(routes)].1.get(key.into())
        };
        self.primary_keys.get(row).and_then(Option::as_ref).and_then(route).is_some_and(Route::is_absent)
    }
}

impl Drop for RouteBatch {
    fn drop(&mut self) {
        self.held_bytes.0.fetch_sub(self.memory_bytes, Relaxed);
    }
}

impl Expected {
    pub fn push(&mut self, batch: RouteBatch) {
        if !batch.inserts.is_empty() {
            self.batches.push_back(batch);
        }
    }

    /// Drops the routes that transactions before the one at `place` have left unused.
    pub fn skip_to(&mut self, place: usize) {
        while self.upcoming().is_some_and(|(_, insert)| (insert.place as usize) < place) {
            self.next += 1;
        }
    }

    /// The route of `key`, if that is the next to be inserted into any trie.
    pub fn peek(&mut self, trie: usize, key: &[u8]) -> Option<Route<'_>> {
        let Insert { routes, key, .. } = self.upcoming_if(trie, key)?;
        self.batches[0].tries[usize::from(routes)].1.get(key.into())
    }

    /// The same, for the insert itself.
    pub fn take(&mut self, trie: usize, key: &[u8]) -> Option<Route<'_>> {
        let Insert { routes, key, .. } = self.upcoming_if(trie, key)?;
        self.next += 1;
        self.batches[0].tries[usize::from(routes)].1.get(key.into())
    }

    fn upcoming_if(&mut self, trie: usize, key: &[u8]) -> Option<Insert> {
        let (batch, insert) = self.upcoming()?;
        let (its_trie, routes) = &batch.tries[usize::from(insert.routes)];
        (*its_trie == trie && routes.key(insert.key.into()) == key).then_some(insert)
    }

    fn upcoming(&mut self) -> Option<(&RouteBatch, Insert)> {
        if self.next == self.batches.front()?.inserts.len() {
            self.batches.pop_front();
            (self.next, self.is_fetched) = (0, false);
        }
        let batch = self.batches.front()?;
        if !std::mem::replace(&mut self.is_fetched, true) {
            batch.tries.iter().for_each(|(_, routes)| routes.prefetch());
        }
        Some((batch, batch.inserts[self.next]))
    }
}
