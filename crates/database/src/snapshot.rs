//! Copying the state of one height from servers that have gone on since, for a state sync or a backup.
//!
//! No server keeps old roots, but each index keeps every version of its rows. So an index is copied in [`Chunk`]s, each from
//! any server's newest state, and each is taken back to the wanted height as it arrives. Servers hold nothing back for a copy,
//! which can therefore pause for any time.
//!
//! Chunks are merged into the tries and saved just as blocks are. An unfinished copy is a store without a header, whose note lists
//! the ranges that it lacks.
//!
//! An erasure cannot be taken back. So a copy that has met a row which was erased after its height is *overtaken*, and must
//! [advance](Snapshot::advance) to a later height, for which it fetches only what is new. That is repeated until a pass meets no
//! such row. The passes get shorter, and owners can erase during only one minute in ten, so that soon happens. The copy then applies
//! [the erasures](erasures) since its first height to the rows that it had fetched before them.
//!
//! To take a chunk back, the receiver drops the versions that were written after the wanted height, and makes live
//! again those that were replaced after it. When a backup is updated, subtrees whose summaries show no version after
//! its height stay sealed.
//!
//! A range of an index is built from the table's primary key instead if the index was being built at the wanted height,
//! if it has been dropped since, or if hostile rows make its paths too long for a chunk.

mod changes;
mod chunk;
mod derive;
mod erasures;
mod range;

pub use chunk::{Chunk, ChunkError};
pub use range::IndexRange;

use crate::{
    State,
    saved::{self, Anchor, Saved, Writer},
    schema::Schema,
};
use range::can_be_copied;
use rayon::prelude::*;
use std::sync::{Arc, Mutex};
use troth_model::{Catalogue, Era, Header, Height, IndexState, Timestamp, wire};
use troth_trie::{MemoryBudget, Root, Shape, Storage, Store, StoreError};

/// A state that is being copied. After an error, drop it.
pub struct Snapshot {
    writer: Arc<Mutex<Writer>>,
    header: Header,
    /// It has the height and the catalogue of `header`, but only the rows so far.
    state: State,
    missing: Vec<IndexRange>,
    entries: u64,
    /// Whether the store holds an earlier whole state, which must stay until this one is whole.
    is_update: bool,
    /// Every row has the erasures up to this height.
    first_height: Height,
    /// The date of the newest erasure that any row has shown.
    erased_at: Timestamp,
}

impl Snapshot {
    fn new(writer: Writer, header: Header, state: State, missing: Vec<IndexRange>) -> Self {
        let (writer, first_height, erased_at) = (Arc::new(writer.into()), header.height, Timestamp(0));
        Self { writer, header, state, missing, entries: 0, is_update: false, first_height, erased_at }
    }

    /// Begins to copy the state of `anchor`, whose `catalogue` this is, into an empty store.
    pub fn begin(
        store: Arc<dyn Store>,
        budget: MemoryBudget,
        catalogue: Catalogue,
        anchor: Anchor,
    ) -> Result<Self, StoreError> {
        let header = anchor.0.clone();
        let (state, missing) = starting_point(Storage::new(store, budget), None, catalogue, &header)?;
        let writer = Writer::create(&state, Some(anchor))?;
        let mut snapshot = Self::new(writer, header, state, missing);
        snapshot.save_progress().map(|()| snapshot)
    }

    /// Goes on with the copy of `header`'s state in `store`, which may be finished. It reads the whole store, and fails with
    /// [`StoreError::Damaged`] unless that is such a copy, and sound.
    pub fn resume(store: Arc<dyn Store>, budget: MemoryBudget, header: &Header) -> Result<Self, StoreError> {
        let Saved { writer, state, header: finished, certificate: note } = saved::open(store, budget)?;
        if writer.anchor.as_ref().is_none_or(|(anchor, _)| anchor != header) || state.height() != header.height {
            return Err(StoreError::Damaged("it is a copy of another state".into()));
        }
        state.check_checksums(&|_, _| {})?;
        let mut snapshot = Self::new(writer, header.clone(), state, Vec::new());
        if finished.is_none() {
            const WHAT: &str = "progress of a snapshot";
            let mut reader = wire::Reader(&note);
            (snapshot.missing, snapshot.entries) = reader.get(WHAT)?;
            if !reader.0.is_empty() {
                (snapshot.first_height, snapshot.erased_at) = reader.get(WHAT)?;
            }
            reader.finish()?;
        }
        Ok(snapshot)
    }

    /// Begins to bring the whole state in `store` up to `anchor`, which must be later in the same history. Only what has changed
    /// is copied. The store keeps the old state until [`Self::finish`], so an update cannot be resumed.
    pub fn update(
        store: Arc<dyn Store>,
        budget: MemoryBudget,
        catalogue: Catalogue,
        anchor: Anchor,
    ) -> Result<Self, StoreError> {
        let Saved { mut writer, state: old, .. } = saved::open(store, budget)?;
        let header = anchor.0.clone();
        let (state, missing) = starting_point(old.0.storage.clone(), Some(&old), catalogue, &header)?;
        writer.replace_anchor(&state, anchor);
        Ok(Self { is_update: true, first_height: old.height(), ..Self::new(writer, header, state, missing) })
    }

    /// Whether it holds a row that was erased after its height, so that it cannot be finished.
    pub fn is_overtaken(&self) -> bool {
        self.erased_at > self.header.time
    }

    /// Goes on to `anchor`, which must be later in the same history. Call it once all that can be fetched has been applied.
    pub fn advance(mut self, catalogue: Catalogue, anchor: Anchor) -> Result<Self, StoreError> {
        self.derive_missing(|range, catalogue| {
            range.trie_id(catalogue).is_some_and(|id| can_be_copied(catalogue, id))
        })?;
        self.header = anchor.0.clone();
        let old = self.state;
        let underived = std::mem::take(&mut self.missing);
        (self.state, self.missing) = starting_point(old.0.storage.clone(), Some(&old), catalogue, &self.header)?;
        // A materialized view is derived only at the end, so it still lacks all that it lacked before.
        for range in self.missing.iter_mut().filter(|range| range.after.is_some()) {
            range.after = underived.iter().find(|old| old.trie() == range.trie()).map_or(range.after, |old| old.after);
        }
        self.writer.lock().expect("no holder panics").replace_anchor(&self.state, anchor);
        self.save_progress().map(|()| self)
    }

    /// The header of the state that was last copied into `store`, and whether that copy is finished. It reads very little.
    pub fn peek(store: Arc<dyn Store>) -> Result<(Header, bool), StoreError> {
        let (anchor, saved) = saved::peek(store)?;
        let (header, _) = anchor.ok_or_else(|| StoreError::Damaged("it is no copy of a state".into()))?;
        Ok((header, saved.is_some()))
    }

    pub fn header(&self) -> &Header {
        &self.header
    }

    pub fn catalogue(&self) -> &Catalogue {
        self.state.catalogue()
    }

    /// The ranges to fetch. One that is left out is derived by [`Self::finish`], if [`IndexRange::can_be_derived`].
    pub fn missing(&self) -> Vec<IndexRange> {
        let can_be_copied =
            |range: &&IndexRange| can_be_copied(self.catalogue(), self.state.0.schema.shapes[range.trie()].id);
        self.missing.iter().filter(can_be_copied).cloned().collect()
    }

    /// How many rows have been added to all the tries.
    pub fn entries(&self) -> u64 {
        self.entries
    }

    /// Each chunk is of a part of what is missing. They may come in any order.
    pub fn apply(&mut self, chunks: Vec<Chunk>) -> Result<(), StoreError> {
        let mut changes = Vec::new();
        for chunk in chunks {
            let place = self.missing.iter().position(|range| range.contains(&chunk.range));
            let whole = self.missing.swap_remove(place.expect("no range is fetched twice"));
            self.missing.extend(whole.without(&chunk.range));
            changes.push((chunk.range, chunk.changes));
        }
        self.merge(changes)
    }

    fn merge(&mut self, all: Vec<(IndexRange, changes::Changes)>) -> Result<(), StoreError> {
        let old = &self.state.0;
        let mut by_index = Vec::from_iter(old.roots.chunks(2).map(|_| Vec::new()));
        for (range, mut changes) in all {
            self.entries += changes.entries();
            if changes.erased_at > self.header.time {
                changes.fit_to(&old.schema.shapes[range.trie()].table)?;
            }
            self.erased_at = self.erased_at.max(changes.erased_at);
            // An earlier pass may have met erasures of which the catalogue of these rows knows nothing.
            changes.may_have_moved |= self.erased_at > self.header.time;
            by_index[range.trie() / 2].push((range, changes));
        }
        let mut roots = old.roots.clone();
        let indexes = roots.par_chunks_mut(2).zip(old.schema.shapes.par_chunks(2)).zip(by_index).with_max_len(1);
        indexes.try_for_each(|((roots, shapes), own)| {
            own.into_iter().try_for_each(|(range, changes)| changes.merge(&range, shapes, &old.storage, roots))
        })?;
        self.state = State::new(old.height, old.schema.clone(), old.storage.clone(), roots, 0);
        Ok(())
    }

    /// Makes the chunks so far durable, and brings the memory of the tries within its budget. It does nothing in an update.
    pub fn save_progress(&mut self) -> Result<(), StoreError> {
        self.deferred_save()()
    }

    /// The same as a job, during which further chunks may be applied. It must end before any later save begins.
    pub fn deferred_save(&self) -> impl FnOnce() -> Result<(), StoreError> + Send + use<> {
        let (writer, state) = (self.writer.clone(), self.state.clone());
        let note =
            (!self.is_update).then(|| wire::encode(&(&self.missing, self.entries, self.first_height, self.erased_at)));
        move || note.map_or(Ok(()), |note| writer.lock().expect("no holder panics").save(&state, None, &note))
    }

    /// Saves the whole state, with the `certificate` of its header or of a later one, which may be empty.
    /// It fails with [`StoreError::Damaged`] if the rows do not make the header's root, as those of an overtaken copy do not.
    pub fn finish(mut self, certificate: &[u8]) -> Result<State, StoreError> {
        let reordered;
        (self.state, reordered) = erasures::apply(self.state, self.first_height)?;
        self.derive_again(&Vec::from_iter(reordered))?;
        if self.state.root() != self.header.state && self.state.rules().has_erasure {
            // A later erasure may have moved a row from where the copy had yet to look to where it had looked already.
            self.derive_again(&ordered_by_text(&self.state.0.schema))?;
        }
        if self.state.root() != self.header.state {
            let height = self.header.height;
            return Err(StoreError::Damaged(format!("the rows that were copied are not the state at height {height}")));
        }
        self.writer.lock().expect("no holder panics").save(&self.state, Some(&self.header), certificate)?;
        Ok(self.state)
    }

    /// Empties the indexes that have these live `tries`, and derives all that is missing.
    fn derive_again(&mut self, tries: &[usize]) -> Result<(), StoreError> {
        let (old, mut roots) = (&self.state.0, self.state.0.roots.clone());
        for &trie in tries {
            roots[trie..trie + 2].fill(Root::default());
            self.missing.retain(|range| range.trie() != trie);
            self.missing.push(IndexRange::whole(trie, None));
        }
        self.state = State::new(old.height, old.schema.clone(), old.storage.clone(), roots, 0);
        self.derive_missing(|_, _| true)
    }

    fn derive_missing(&mut self, is_wanted: impl Fn(&IndexRange, &Catalogue) -> bool) -> Result<(), StoreError> {
        while let Some(place) = self.missing.iter().rposition(|range| is_wanted(range, self.catalogue())) {
            let (range, primary) = (self.missing.remove(place), self.state.clone());
            if primary.0.schema.is_of_view(range.trie()) {
                self.state = derive::views(&primary, &range, &mut self.missing)?;
            } else {
                derive::changes(&primary, &range, |changes| self.merge(vec![(range.clone(), changes)]))?;
            }
            self.save_progress()?;
        }
        Ok(())
    }
}

/// The live tries of the indexes in which any erasure could move a row, even one that only a later catalogue allows.
fn ordered_by_text(schema: &Schema) -> Vec<usize> {
    let may_move = |shape: &Shape| {
        let (table, index) = (&shape.table, shape.index());
        let is_by_text = |(column, _)| table.holds_free_text(column) && table.is_ordered_by(index, column);
        !table.is_system()
            && index.is_ready()
            && (table.erasure_reorders(index) || table.visible_columns().any(is_by_text))
    };
    (0..schema.shapes.len()).step_by(2).filter(|&trie| may_move(&schema.shapes[trie])).collect()
}

/// The tries of `old` that only need bringing up to date, with empty ones for the rest, and what they all lack.
fn starting_point(
    storage: Arc<Storage>,
    old: Option<&State>,
    catalogue: Catalogue,
    header: &Header,
) -> Result<(State, Vec<IndexRange>), StoreError> {
    let schema = Schema::new(catalogue)?;
    let (mut roots, mut missing) = (Vec::new(), Vec::new());
    for (trie, shape) in schema.shapes.iter().enumerate() {
        let was_ready_view =
            |old: &State| old.0.schema.view_in(trie).is_some() && old.0.schema.shapes[trie].index().is_ready();
        let was_whole = |old: &&State| {
            trie < old.0.roots.len() && (can_be_copied(old.catalogue(), shape.id) || was_ready_view(old))
        };
        let base = old.filter(was_whole).filter(|_| shape.index().is_ready());
        roots.push(base.map_or_else(Root::default, |old| old.0.roots[trie].clone()));
        if shape.id.era == Era::Live && shape.index().state != IndexState::Dropped {
            missing.push(IndexRange::whole(trie, base.map(State::height)));
        }
    }
    Ok((State::new(header.height, schema.into(), storage, roots, 0), missing))
}
