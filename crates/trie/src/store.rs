//! Where pages are kept.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
};
use troth_model::Malformed;

/// A key, with its new value or `None` to delete it.
pub type Write<'a> = (&'a [u8], Option<&'a [u8]>);

pub trait Store: Send + Sync {
    /// Makes all of `writes` durable, or none. No key comes twice.
    fn commit(&self, writes: &[Write]) -> Result<(), StoreError>;

    /// Shows whole commits only, and never changes.
    fn snapshot(&self) -> Arc<dyn Snapshot>;

    /// Starts a commit that comes in key order, and that a store on disk need not hold in memory.
    /// Several may be under way, over separate ranges of keys.
    fn load(&self) -> Result<Box<dyn Load + '_>, StoreError> {
        Ok(Box::new(HeldLoad { store: self, entries: Vec::new() }))
    }
}

pub trait Load {
    /// `key` comes after all before it.
    fn put(&mut self, key: &[u8], value: &[u8]) -> Result<(), StoreError>;

    fn finish(self: Box<Self>) -> Result<(), StoreError>;
}

pub trait Snapshot: Send + Sync {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError>;
}

struct HeldLoad<'a, S: ?Sized> {
    store: &'a S,
    entries: Vec<(Vec<u8>, Vec<u8>)>,
}

impl<S: Store + ?Sized> Load for HeldLoad<'_, S> {
    fn put(&mut self, key: &[u8], value: &[u8]) -> Result<(), StoreError> {
        assert!(self.entries.last().is_none_or(|(before, _)| before.as_slice() < key), "a load's keys ascend");
        self.entries.push((key.into(), value.into()));
        Ok(())
    }

    fn finish(self: Box<Self>) -> Result<(), StoreError> {
        self.store.commit(&self.entries.iter().map(|(key, value)| (&key[..], Some(&value[..]))).collect::<Vec<_>>())
    }
}

/// A fault of this machine, never of a peer or a client.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    #[error("the store failed: {0}; check the disk and its free space, then start again")]
    Failed(String),
    #[error("the store is damaged: {0}")]
    Damaged(String),
    #[error("the store was made by another version of Troth, and this one cannot read {0}; run that version")]
    Unknown(String),
    /// No fault at all. Only work that was given a [`crate::Ration`] meets it.
    #[error("the reader has used up its ration")]
    OverRation,
}

impl From<Malformed> for StoreError {
    fn from(what: Malformed) -> Self {
        Self::Damaged(what.to_string())
    }
}

type Entries = BTreeMap<Arc<[u8]>, Arc<[u8]>>;

/// For tests and simulations: a commit copies the whole map.
#[derive(Default)]
pub struct MemoryStore(Mutex<Arc<Entries>>);

impl MemoryStore {
    pub fn entries(&self) -> Arc<Entries> {
        self.0.lock().expect("no holder panics").clone()
    }
}

impl Store for MemoryStore {
    fn commit(&self, writes: &[Write]) -> Result<(), StoreError> {
        let mut entries = self.0.lock().expect("no holder panics");
        let entries = Arc::make_mut(&mut entries);
        for &(key, value) in writes {
            match value {
                Some(value) => entries.insert(key.into(), value.into()),
                None => entries.remove(key),
            };
        }
        Ok(())
    }

    fn snapshot(&self) -> Arc<dyn Snapshot> {
        self.entries()
    }
}

impl Snapshot for Entries {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        Ok(self.get(key).map(|value| value.to_vec()))
    }
}
