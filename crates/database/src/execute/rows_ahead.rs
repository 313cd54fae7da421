//! Looking up the rows that a block's transactions will replace, before their turn comes.
//!
//! Those are the rows that updates and deletes name, and the groups of views that any changed row counts in. The disk is asked for all
//! of a batch's rows before any is waited for. A look-up and the change that follows it then share one read.

use crate::State;
use foldhash::HashSet;
use std::{
    hash::BuildHasher,
    sync::{Arc, Mutex},
};
use troth_model::{Cell, Era, TableId, row};
use troth_trie::{KeyBytes, StoreError};

/// A block remembers so many groups, which is four times as many as the peak's have. Later ones are read but not handed over.
const GROUPS_MAX: usize = 8192;
/// Nor is a longer row, or one with a longer key. So all the groups that wait to be used take under 4 MB.
const ROW_BYTES_MAX: usize = 256;
const KEY_BYTES_MAX: usize = 128;

/// The hashes of the groups that the batches of one block have taken on. A collision only leaves a group for its transaction to find.
#[derive(Default)]
pub struct BegunGroups(Mutex<HashSet<u64>>);

/// What the parent state has under a key.
pub struct FoundRow {
    pub trie: usize,
    pub key: KeyBytes,
    pub row: Option<Arc<[u8]>>,
}

/// One batch's look-ups. Nobody may pay for them, so it has a budget of reads, and as large a one for rows that need none.
pub struct RowsAhead<'a> {
    parent: &'a State,
    begun: &'a BegunGroups,
    reads_left: usize,
    finds_left: usize,
    started: Vec<LookUp>,
    key: Vec<u8>,
}

struct LookUp {
    trie: usize,
    key: KeyBytes,
    needs_read: bool,
    purpose: Purpose,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Purpose {
    /// Only to have the row's image in the cache.
    Read,
    /// To look up the row's groups next.
    FindGroups,
    /// To give the row to the thread that runs the statements.
    HandOver,
}

impl<'a> RowsAhead<'a> {
    pub fn new(parent: &'a State, begun: &'a BegunGroups, budget: usize) -> Self {
        Self { parent, begun, reads_left: budget, finds_left: budget, started: Vec::new(), key: Vec::new() }
    }

    /// Starts to look up the live row of `table` that has the primary key of `like`.
    pub fn start_row(&mut self, table: TableId, like: &[Cell], purpose: Purpose) -> Result<(), StoreError> {
        let trie = self.parent.0.schema.primary(table);
        self.set_key(trie, like);
        self.start(trie, purpose)
    }

    /// Starts to look up the groups that `row` counts in, unless a batch has done so. Its values must have their columns' types.
    pub fn start_groups(&mut self, table: TableId, row: &[Cell]) -> Result<(), StoreError> {
        for (trie, view) in self.parent.0.schema.views(table) {
            if self.reads_left > 0
                && let Some(group) = &view.group_of(row)
            {
                self.set_key(*trie, group);
                self.begun.begin(*trie, &self.key).map_or(Ok(()), |purpose| self.start(*trie, purpose))?;
            }
        }
        Ok(())
    }

    /// Waits for the reads, and returns the groups that were found.
    pub fn finish(mut self) -> Result<Vec<FoundRow>, StoreError> {
        let (parent, mut found) = (self.parent, Vec::with_capacity(self.started.len()));
        while !self.started.is_empty() {
            for LookUp { trie, key, needs_read, purpose } in std::mem::take(&mut self.started) {
                if needs_read {
                    parent.read_ahead(trie, &key)?;
                }
                if purpose == Purpose::Read {
                    continue;
                }
                let is_short = |row: &Option<Arc<[u8]>>| row.as_ref().is_none_or(|row| row.len() <= ROW_BYTES_MAX);
                match parent.find_ahead(trie, &key)?.filter(is_short) {
                    Some(row) if purpose == Purpose::HandOver => found.push(FoundRow { trie, key, row }),
                    Some(Some(row)) => {
                        let shape = &parent.0.schema.shapes[trie];
                        self.start_groups(shape.id.table, &row::decode(&shape.table, &row)?)?;
                    }
                    _ => {}
                }
            }
        }
        Ok(found)
    }

    fn set_key(&mut self, trie: usize, like: &[Cell]) {
        self.key.clear();
        self.parent.0.schema.shapes[trie].key.write(like, Era::Live, &mut self.key);
    }

    fn start(&mut self, trie: usize, purpose: Purpose) -> Result<(), StoreError> {
        if self.reads_left == 0 {
            return Ok(());
        }
        let needs_read = self.parent.start_reading(trie, &self.key)?;
        if needs_read {
            self.reads_left -= 1;
        } else if purpose != Purpose::Read && self.finds_left > 0 {
            self.finds_left -= 1;
        } else {
            return Ok(());
        }
        self.started.push(LookUp { trie, key: self.key[..].into(), needs_read, purpose });
        Ok(())
    }
}

impl BegunGroups {
    /// Says what to do about a group. It is `None` if that has been done.
    fn begin(&self, trie: usize, key: &[u8]) -> Option<Purpose> {
        let mut begun = self.0.lock().expect("no holder panics");
        let hash = begun.hasher().hash_one((trie, key));
        if begun.len() < GROUPS_MAX && key.len() <= KEY_BYTES_MAX {
            begun.insert(hash).then_some(Purpose::HandOver)
        } else {
            (!begun.contains(&hash)).then_some(Purpose::Read)
        }
    }
}
