//! The second half of a load. Each trie's runs are merged on one thread, while others build the trie from left to right.

use super::{
    StateBuilderError,
    sizes::Sizes,
    sorter::{Entry, Merge},
    spill::Spill,
};
use crate::{execute::rules, schema::Schema};
use std::{
    iter,
    sync::{Mutex, mpsc},
    thread,
};
use troth_model::row;
use troth_trie::{Bulk, KeyBytes, Root, Shape, Storage, StoreError, Usage};

/// Half of them are histories, which are mostly small.
const TRIES_AT_ONCE: usize = 12;

pub struct Build<'a> {
    pub schema: &'a Schema,
    pub storage: &'a Storage,
    pub sizes: Sizes,
    /// How many rows the tries of the ready indexes will hold.
    pub entries: u64,
    pub report: &'a (dyn Fn(u64, u64) + Send + Sync),
    pub progress: Mutex<Progress>,
}

#[derive(Default)]
pub struct Progress {
    entries: u64,
    /// What the interiors and tails of all the tries take.
    memory_bytes: u64,
    unsynced_bytes: usize,
}

impl Build<'_> {
    pub fn all(&self, spills: Vec<Spill>) -> Result<Vec<Root>, StateBuilderError> {
        let mut tries = spills.into_iter().enumerate();
        let mut roots = Vec::new();
        while roots.len() < self.schema.shapes.len() {
            let built = thread::scope(|scope| {
                let group = tries.by_ref().take(TRIES_AT_ONCE);
                let builds = Vec::from_iter(group.map(|(trie, spill)| scope.spawn(move || self.one(trie, spill))));
                Vec::from_iter(builds.into_iter().map(|build| build.join().expect("a build does not panic")))
            });
            roots.extend(built.into_iter().collect::<Result<Vec<_>, _>>()?);
        }
        Ok(roots)
    }

    pub fn one(&self, trie: usize, mut spill: Spill) -> Result<Root, StateBuilderError> {
        let shape = &self.schema.shapes[trie];
        let view = self.schema.view_in(trie);
        let mut merge = Merge::new(shape, view, spill.take_runs())?;
        let chunks = iter::from_fn(move || {
            Some(merge.next_chunk(self.sizes.chunk_bytes)).filter(|chunk| !chunk.as_ref().is_ok_and(Vec::is_empty))
        });
        let mut bulk = Bulk::new(shape, self.storage);
        let mut last_key = KeyBytes::new();
        thread::scope(|scope| {
            let (sender, receiver) = mpsc::sync_channel(0);
            scope.spawn(move || chunks.map(|chunk| sender.send(chunk)).take_while(Result::is_ok).count());
            for chunk in receiver {
                let chunk = chunk?;
                // Only a primary key can repeat: every other key ends in it.
                check_distinct(shape, &last_key, &chunk)?;
                last_key = chunk.last().map(|(key, _)| key.clone()).unwrap_or_default();
                let entries = if view.is_some() { 0 } else { chunk.len() as u64 };
                let before = bulk.usage();
                bulk.append(chunk)?;
                if self.is_short_of_memory(bulk.usage().memory_bytes().saturating_sub(before.memory_bytes())) {
                    bulk.page_out()?;
                }
                self.note(&bulk, entries, before)?;
            }
            Ok(bulk.finish())
        })
    }

    /// The tries that are built later need a little room too, since the right edge of an interior cannot be paged out.
    fn is_short_of_memory(&self, more_bytes: u64) -> bool {
        let memory_bytes = self.progress.lock().expect("no holder panics").memory_bytes + more_bytes;
        memory_bytes > self.sizes.budget.index_bytes() / 4 * 3
    }

    /// Other tries wait while this syncs, so that they cannot outrun a slow disk.
    fn note(&self, bulk: &Bulk, entries: u64, before: Usage) -> Result<(), StoreError> {
        let mut progress = self.progress.lock().expect("no holder panics");
        progress.entries += entries;
        progress.memory_bytes = progress.memory_bytes + bulk.usage().memory_bytes() - before.memory_bytes();
        (self.report)(progress.entries.min(self.entries), self.entries);
        let available_bytes = self.sizes.budget.server_bytes;
        if progress.memory_bytes > available_bytes {
            // The server could not open this state. The error says what all of it needs, and not only the part that is built.
            let parts = (self.entries as f64 / progress.entries.max(1) as f64).max(1.0);
            let needed_bytes = (progress.memory_bytes as f64 * parts).ceil() as u64;
            return Err(StoreError::TooLittleMemory { needed_bytes, available_bytes });
        }
        progress.unsynced_bytes += self.sizes.chunk_bytes;
        if progress.unsynced_bytes >= self.sizes.unsynced_bytes {
            progress.unsynced_bytes = 0;
            bulk.sync()?;
        }
        Ok(())
    }
}

fn check_distinct(shape: &Shape, last_key: &KeyBytes, chunk: &[Entry]) -> Result<(), StateBuilderError> {
    let keys_before = [last_key].into_iter().chain(chunk.iter().map(|(key, _)| key));
    if let Some((_, (_, Some(bytes)))) = keys_before.zip(chunk).find(|(before, (key, _))| *before == key) {
        let row = row::decode(&shape.table, bytes).map_err(StoreError::from)?;
        return Err(rules::repeated_primary_key(&shape.table, &row).into());
    }
    Ok(())
}
