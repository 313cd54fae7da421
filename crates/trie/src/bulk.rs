//! Building a whole trie from sorted rows, in bounded memory.
//!
//! Rows go through the same merge as any block's, a chunk at a time. A chunk touches only the trie's right edge, so a
//! page that one chunk wrote and the next left alone is finished. Within a level, pages finish in the order of their
//! addresses, and the store can take them without ever sorting or rewriting them.

use crate::{Change, Draft, Layer, Load, Pages, Root, Shape, Store, StoreError, page};
use std::{
    collections::{BTreeMap, btree_map::Entry},
    sync::Arc,
};

pub struct Bulk<'a> {
    shape: &'a Shape,
    store: &'a dyn Store,
    root: Root,
    /// What the last chunk wrote.
    unfinished: Arc<Layer>,
    /// One for each level.
    loads: BTreeMap<u8, Box<dyn Load + 'a>>,
}

impl<'a> Bulk<'a> {
    pub fn new(shape: &'a Shape, store: &'a dyn Store) -> Self {
        Self { shape, store, root: Root::default(), unfinished: Arc::default(), loads: BTreeMap::new() }
    }

    /// The keys of `rows` are sorted and distinct, and come after all before them.
    pub fn append(&mut self, rows: Vec<Change>) -> Result<(), StoreError> {
        let saved = self.store.snapshot();
        let pages = Pages::new(saved.clone(), 0).with(saved, vec![self.unfinished.clone()]);
        let (root, log) = Draft::new(self.shape, &pages, &self.root).seal_with(rows)?;
        self.root = root;
        self.move_on_to(Layer::from_iter([log]))
    }

    pub fn finish(mut self) -> Result<Root, StoreError> {
        self.move_on_to(Layer::default())?;
        self.loads.into_values().try_for_each(Load::finish)?;
        Ok(self.root)
    }

    fn move_on_to(&mut self, next: Layer) -> Result<(), StoreError> {
        let before = std::mem::replace(&mut self.unfinished, next.into());
        for (address, page) in Layer::net_writes([before.as_ref()]) {
            let Some(page) = page.filter(|_| !self.unfinished.writes.contains_key(address)) else { continue };
            let load = match self.loads.entry(page::level_in(address)) {
                Entry::Occupied(load) => load.into_mut(),
                Entry::Vacant(place) => place.insert(self.store.load()?),
            };
            load.put(address, page)?;
        }
        Ok(())
    }
}
