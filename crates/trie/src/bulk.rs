//! Building a whole trie from sorted rows, in bounded memory.
//!
//! Rows go through the same merge as any block's, a chunk at a time. A chunk touches only the trie's right edge. Its
//! segments are then written to the file, and only the crown stays in memory.

use crate::{
    Change, Root, Shape, Storage, StoreError, Usage, bits, crown::Label, merge::merge, storage::Access,
    waiting::NetChange,
};
use rayon::prelude::*;

pub struct Bulk<'a> {
    access: Access<'a>,
    root: Root,
    usage: Usage,
}

impl<'a> Bulk<'a> {
    pub fn new(shape: &'a Shape, storage: &'a Storage) -> Self {
        Self { access: Access { shape, storage }, root: Root::default(), usage: Usage::default() }
    }

    /// The keys of `rows` are sorted and distinct, and come after all before them.
    pub fn append(&mut self, rows: Vec<Change>) -> Result<(), StoreError> {
        let changes = Vec::from_iter(rows.into_iter().map(NetChange::first));
        let Some(first) = changes.first() else { return Ok(()) };
        // Apart from new segments, the chunk can change only the one that its first key leads to.
        let reached = self.root.descend(&first.key).map(|segment| segment.label().prefix.to_vec());
        let start = reached.unwrap_or_default().min(first.key.clone());
        // A subtree whose keys all sort before `start` was finished by an earlier chunk.
        let is_recent = |label: Label| {
            let fork = bits::fork(label.prefix, &start);
            fork >= label.prefix_bits || bits::is_set(label.prefix, fork)
        };
        self.root.segments_where(is_recent).for_each(|segment| self.usage.subtract(segment));
        self.root = Root(merge(self.access, self.root.0.as_ref(), &changes)?);

        let recent = Vec::from_iter(self.root.segments_where(is_recent));
        recent.par_iter().try_for_each(|segment| {
            // A segment that is only a tail would take a whole block of the file, so it stays in memory.
            let has_base = segment.with_contents(|contents| contents.image.is_some());
            if has_base { segment.park(self.access) } else { Ok(()) }
        })?;
        recent.into_iter().for_each(|segment| self.usage.add(segment));
        Ok(())
    }

    /// The memory that the trie takes so far.
    pub fn usage(&self) -> Usage {
        self.usage
    }

    /// Waits until the images so far have reached the disk.
    pub fn sync(&self) -> Result<(), StoreError> {
        self.access.storage.file.sync()
    }

    /// The trie is durable only after a [`crate::Journal`] has saved it.
    pub fn finish(self) -> Root {
        self.root
    }
}
