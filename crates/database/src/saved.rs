//! What a store holds beside the tries: the catalogue, the header that it began from, and the saved state's header, with a certificate.

use crate::{State, schema::Schema};
use std::sync::Arc;
use troth_model::{Catalogue, Hash, Header, Height, wire};
use troth_trie::{Journal, MemoryBudget, Recovery, Store, StoreError};

/// A header, with consensus's proof that its block is final.
pub type Anchor = (Header, Vec<u8>);

pub struct Saved {
    pub writer: Writer,
    pub state: State,
    /// A state that was built for a new network has none, since the header depends on its root.
    pub header: Option<Header>,
    /// Of that header or a later one. It is empty if none was saved.
    pub certificate: Vec<u8>,
}

/// Saves the states of one store, each after the one that it was made from.
pub struct Writer {
    pub journal: Journal,
    /// The hash of the catalogue in the journal's metadata.
    catalogue: Hash,
    pub anchor: Option<Anchor>,
    /// These two are of the last save.
    schema: Arc<Schema>,
    note: Vec<u8>,
}

/// Saves the first state of an empty store.
pub fn create(state: &State, anchor: Option<Anchor>, certificate: &[u8]) -> Result<(), StoreError> {
    let header = anchor.as_ref().map(|(header, _)| header.clone());
    Writer::create(state, anchor)?.save(state, header.as_ref(), certificate)
}

/// A store's anchor, and the header of its saved state. It reads none of the tries.
pub fn peek(store: Arc<dyn Store>) -> Result<(Option<Anchor>, Option<Header>), StoreError> {
    let recovery = Recovery::begin(store, MemoryBudget::of_cache(0))?;
    let (_, anchor): (Vec<u8>, _) = wire::decode(&recovery.metadata()?, usize::MAX, "store's metadata")?;
    let (_, _, header): (Height, Hash, _) = wire::Reader(recovery.note()).get("saved root")?;
    Ok((anchor, header))
}

impl Writer {
    /// For an empty store, which holds no state until the first save.
    pub fn create(state: &State, anchor: Option<Anchor>) -> Result<Self, StoreError> {
        let journal = Journal::create(state.0.storage.clone(), metadata(state, anchor.as_ref()))?;
        Ok(Self {
            journal,
            catalogue: state.catalogue().hash(),
            anchor,
            schema: state.0.schema.clone(),
            note: Vec::new(),
        })
    }

    /// It takes effect with the next save, which is of a state with this one's catalogue.
    pub fn replace_anchor(&mut self, state: &State, anchor: Anchor) {
        self.journal.replace_metadata(metadata(state, Some(&anchor)));
        self.anchor = Some(anchor);
    }

    pub fn save(&mut self, state: &State, header: Option<&Header>, certificate: &[u8]) -> Result<(), StoreError> {
        if self.catalogue != state.catalogue().hash() {
            self.catalogue = state.catalogue().hash();
            self.journal.replace_metadata(metadata(state, self.anchor.as_ref()));
        }
        let mut note = wire::encode(&(state.height(), state.root(), header));
        note.extend(certificate);
        (self.schema, self.note) = (state.0.schema.clone(), note);
        self.journal.save(&self.schema.shapes, &state.0.roots, &self.note)
    }

    /// Evicts without a newer state, which might have no certificate yet. See [`Journal::shrink`].
    pub fn shrink(&mut self, resident_bytes: u64) -> Result<(), StoreError> {
        self.journal.shrink(&self.schema.shapes, &self.note, resident_bytes)
    }
}

fn metadata(state: &State, anchor: Option<&Anchor>) -> Vec<u8> {
    wire::encode(&(state.catalogue().bytes(), anchor))
}

/// A store that was saved with much more memory is first saved again within `budget`.
pub fn open(store: Arc<dyn Store>, budget: MemoryBudget) -> Result<Saved, StoreError> {
    let mut saved = read(store.clone(), budget)?;
    if !saved.writer.journal.usage().is_far_over(budget) {
        return Ok(saved);
    }
    saved.writer.save(&saved.state, saved.header.as_ref(), &saved.certificate)?;
    drop(saved);
    read(store, budget)
}

fn read(store: Arc<dyn Store>, budget: MemoryBudget) -> Result<Saved, StoreError> {
    let recovery = Recovery::begin(store, budget)?;
    let (catalogue, anchor): (Vec<u8>, _) = wire::decode(&recovery.metadata()?, usize::MAX, "store's metadata")?;
    let note = recovery.note().to_vec();
    let mut reader = wire::Reader(&note);
    let (height, root, header): (Height, Hash, _) = reader.get("saved root")?;
    let certificate = reader.0.to_vec();
    let schema = Schema::new(Catalogue::decode(&catalogue)?)?;
    let storage = recovery.storage();
    let (journal, roots) = recovery.finish(&schema.shapes)?;
    let state = State::new(height, schema.into(), storage, roots, 0);
    if state.root() != root {
        return Err(StoreError::Damaged("its segments do not add up to the root that was saved".into()));
    }
    let writer = Writer { journal, catalogue: state.catalogue().hash(), anchor, schema: state.0.schema.clone(), note };
    Ok(Saved { writer, state, header, certificate })
}
