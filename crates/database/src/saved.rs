//! What a store holds beside the tries: the catalogue, the header that it began from, and the saved state's header, with a certificate.

use crate::{State, schema::Schema};
use std::{sync::Arc, time::Duration};
use troth_model::{Catalogue, Hash, Header, Height, wire};
use troth_trie::{Journal, MemoryBudget, Recovery, Store, StoreError};

/// A scrub pauses until all earlier states have been dropped, and for so many saves more, in which their blocks become free.
const SCRUB_PAUSE_SAVES: u32 = 64;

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
    /// How many of the network's erasures the file has been scrubbed of.
    pub scrubbed: u64,
    /// What that will be once the present scrub has ended.
    scrubbing: Option<u64>,
}

/// Scrubs a store that nothing else uses of all its erased values, and returns once that is durable.
pub fn scrub(store: Arc<dyn Store>, budget: MemoryBudget) -> Result<(), StoreError> {
    let Saved { mut writer, state, header, certificate } = open(store, budget)?;
    while writer.scrubbed < state.erasures()? {
        writer.begin_scrub(&state, 0)?;
        writer.save(&state, header.as_ref(), &certificate)?;
    }
    Ok(())
}

/// Saves the first state of an empty store.
pub fn create(state: &State, anchor: Option<Anchor>, certificate: &[u8]) -> Result<(), StoreError> {
    let header = anchor.as_ref().map(|(header, _)| header.clone());
    Writer::create(state, anchor)?.save(state, header.as_ref(), certificate)
}

/// A store's anchor, and the header of its saved state. It reads none of the tries.
pub fn peek(store: Arc<dyn Store>) -> Result<(Option<Anchor>, Option<Header>), StoreError> {
    let recovery = Recovery::begin(store, MemoryBudget::of_cache(0))?;
    let (_, anchor, _) = read_metadata(&recovery)?;
    let (_, _, header): (Height, Hash, _) = wire::Reader(recovery.note()).get("saved root")?;
    Ok((anchor, header))
}

impl Writer {
    /// For an empty store, which holds no state until the first save.
    pub fn create(state: &State, anchor: Option<Anchor>) -> Result<Self, StoreError> {
        let journal = Journal::create(state.0.storage.clone(), metadata(state, anchor.as_ref(), 0))?;
        Ok(Self {
            journal,
            catalogue: state.catalogue().hash(),
            anchor,
            schema: state.0.schema.clone(),
            note: Vec::new(),
            scrubbed: 0,
            scrubbing: None,
        })
    }

    /// It takes effect with the next save, which is of a state with this one's catalogue.
    pub fn replace_anchor(&mut self, state: &State, anchor: Anchor) {
        self.journal.replace_metadata(metadata(state, Some(&anchor), self.scrubbed));
        self.anchor = Some(anchor);
    }

    pub fn save(&mut self, state: &State, header: Option<&Header>, certificate: &[u8]) -> Result<(), StoreError> {
        let scrubbed = self.scrubbing.take_if(|_| !self.journal.is_scrubbing());
        if self.catalogue != state.catalogue().hash() || scrubbed.is_some() {
            (self.catalogue, self.scrubbed) = (state.catalogue().hash(), scrubbed.unwrap_or(self.scrubbed));
            self.journal.replace_metadata(metadata(state, self.anchor.as_ref(), self.scrubbed));
        }
        let mut note = wire::encode(&(state.height(), state.root(), header));
        note.extend(certificate);
        (self.schema, self.note) = (state.0.schema.clone(), note);
        self.journal.save(&self.schema.shapes, &state.0.roots, &self.note)
    }

    /// Begins a scrub if an erasure has waited for `delay`. `state` is the one that was last saved, and `header` is its own.
    pub fn scrub_if_due(&mut self, state: &State, header: &Header, delay: Duration) -> Result<(), StoreError> {
        let is_waiting = self.scrubbing.is_none() && self.scrubbed < state.erasures()?;
        if is_waiting && state.has_erasure_due(self.scrubbed, header.time, delay)? {
            self.begin_scrub(state, SCRUB_PAUSE_SAVES)?;
        }
        Ok(())
    }

    fn begin_scrub(&mut self, state: &State, pause_saves: u32) -> Result<(), StoreError> {
        if self.scrubbing.is_none() {
            self.journal.begin_scrub(Box::new(state.erased_cells(self.scrubbed)?), pause_saves);
            self.scrubbing = Some(state.erasures()?);
        }
        Ok(())
    }

    /// Evicts without a newer state, which might have no certificate yet. See [`Journal::shrink`].
    pub fn shrink(&mut self, resident_bytes: u64) -> Result<(), StoreError> {
        self.journal.shrink(&self.schema.shapes, &self.note, resident_bytes)
    }
}

/// `scrubbed` is left out while it is 0, which it is under all rules that older releases can run.
fn metadata(state: &State, anchor: Option<&Anchor>, scrubbed: u64) -> Vec<u8> {
    let mut bytes = wire::encode(&(state.catalogue().bytes(), anchor));
    if scrubbed > 0 {
        wire::put(&mut bytes, &scrubbed);
    }
    bytes
}

fn read_metadata(recovery: &Recovery) -> Result<(Vec<u8>, Option<Anchor>, u64), StoreError> {
    const WHAT: &str = "store's metadata";
    let bytes = recovery.metadata()?;
    let mut reader = wire::Reader(&bytes);
    let (catalogue, anchor) = reader.get(WHAT)?;
    let scrubbed = if reader.0.is_empty() { 0 } else { reader.get(WHAT)? };
    reader.finish()?;
    Ok((catalogue, anchor, scrubbed))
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
    let (catalogue, anchor, scrubbed) = read_metadata(&recovery)?;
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
    let writer = Writer {
        journal,
        catalogue: state.catalogue().hash(),
        anchor,
        schema: state.0.schema.clone(),
        note,
        scrubbed,
        scrubbing: None,
    };
    Ok(Saved { writer, state, header, certificate })
}
