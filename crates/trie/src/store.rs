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
}

pub trait Snapshot: Send + Sync {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError>;
}

/// A fault of this machine, never of a peer or a client.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    #[error("the store failed: {0}; check the disk and its free space, then start again")]
    Failed(String),
    #[error("the store is damaged: {0}")]
    Damaged(String),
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
