//! Repairing a saved state whose file has a few damaged segments, with rows that other servers prove.
//!
//! A damaged segment's seal is still known. Its summary bounds the lost rows, so an ordinary query can fetch them, and its
//! hash tells whether they are the right ones. The lost groups of a materialized view are added up from its table instead.

use crate::{
    State,
    execute::partial_build::PartialBuild,
    saved,
    views::{self, Groups},
};
use std::{collections::BTreeSet, sync::Arc};
use troth_model::{
    Cell, ColumnId, Comparison, Condition, Era, Header, Height, Order, Rows, Scan, Summary, TrieId, Version, Versions,
    row, wire::Reader,
};
use troth_trie::{DamagedSegment, MemoryBudget, Shape, Store, StoreError};

/// A saved state that is open for repair. The store does not change until [`Self::save`].
pub struct Repair {
    writer: saved::Writer,
    state: State,
    header: Option<Header>,
    certificate: Vec<u8>,
    build: Option<PartialBuild>,
}

/// One segment that cannot be read.
pub struct Damage {
    pub trie: TrieId,
    /// As of [`Repair::height`], this finds every lost row. It may find others too.
    pub scan: Scan,
    /// Whether the segment is a materialized view's. Its `scan` then means nothing, and [`Repair::derive`] restores it.
    pub is_of_view: bool,
    trie_number: usize,
    segment: DamagedSegment,
}

impl Repair {
    /// Fails with [`StoreError::Damaged`] if the journal is damaged, which only a whole state sync can repair.
    pub fn open(store: Arc<dyn Store>, budget: MemoryBudget) -> Result<Self, StoreError> {
        let saved::Saved { writer, state, header, certificate } = saved::open(store, budget)?;
        // This fails if the job's own row is damaged. Its index can then be repaired only after that row.
        let build = state.partial_build().ok().flatten();
        Ok(Self { writer, state, header, certificate, build })
    }

    pub fn height(&self) -> Height {
        self.state.height()
    }

    pub fn catalogue(&self) -> &troth_model::Catalogue {
        self.state.catalogue()
    }

    /// How many rows all the tables hold, counting every version.
    pub fn versions(&self) -> Result<u64, StoreError> {
        self.state.versions()
    }

    /// Reads the whole file, and returns every segment that fails its checksum.
    pub fn scrub(&self) -> Result<Vec<Damage>, StoreError> {
        let state = &self.state.0;
        let mut found = Vec::new();
        for (trie_number, (shape, root)) in state.schema.shapes.iter().zip(&state.roots).enumerate() {
            for segment in root.scrub(shape, &state.storage)? {
                let rows = Some(Rows { order: Order::total([], &shape.table, Versions::All), limit: None });
                let condition = bounds_of(shape, segment.summary())?;
                let scan = Scan { versions: Versions::All, rows, ..Scan::new(shape.id.table, condition) };
                let is_of_view = state.schema.is_of_view(trie_number);
                found.push(Damage { trie: shape.id, scan, is_of_view, trie_number, segment });
            }
        }
        Ok(found)
    }

    /// Whether a row that meets the damage's condition is one of the lost ones. Its `_until` is as of [`Self::height`].
    pub fn is_lost(&self, damage: &Damage, row: &[Cell]) -> bool {
        let shape = &self.state.0.schema.shapes[damage.trie_number];
        let until = row::cell(row, ColumnId::UNTIL).int().filter(|&until| until <= Version::end_of(self.height()).0);
        let era = if until.is_some() { Era::History } else { Era::Live };
        let is_built = shape.index().is_ready() || self.build.as_ref().is_some_and(|build| build.covers(shape, row));
        era == shape.id.era && is_built && shape.index().holds(row) && damage.segment.holds(&shape.key.of(row, era))
    }

    /// Builds the segment again from its encoded `rows`. It returns false unless they are exactly the lost ones.
    pub fn restore(&mut self, damage: &Damage, rows: &[Vec<u8>]) -> bool {
        let old = &self.state.0;
        let shape = &old.schema.shapes[damage.trie_number];
        let Some(root) = old.roots[damage.trie_number].repaired(shape, &old.storage, &damage.segment, rows) else {
            return false;
        };
        let mut roots = old.roots.clone();
        roots[damage.trie_number] = root;
        self.state = State::new(old.height, old.schema.clone(), old.storage.clone(), roots, 0);
        self.build = self.build.take().or_else(|| self.state.partial_build().ok().flatten());
        true
    }

    /// Restores the `damaged` segments of materialized views, with one pass over each of their tables. Call it once all other
    /// segments are whole. It returns false unless the groups are exactly the lost ones.
    pub fn derive(&mut self, damaged: &[Damage]) -> Result<bool, StoreError> {
        let state = self.state.clone();
        let mut lost = Vec::from_iter(damaged.iter().map(|_| Groups::default()));
        for table in BTreeSet::from_iter(damaged.iter().map(|damage| damage.trie.table)) {
            let of_table = damaged.iter().filter(|damage| damage.trie.table == table);
            let tries = Vec::from_iter(BTreeSet::from_iter(of_table.map(|damage| damage.trie_number)));
            views::derive(&state, &tries, None, |trie, mut groups| {
                for (damage, lost) in damaged.iter().zip(&mut lost).filter(|(damage, _)| damage.trie_number == trie) {
                    lost.add(groups.take_where(|key| damage.segment.holds(key)));
                }
                Ok(())
            })?;
        }
        Ok(damaged.iter().zip(lost).all(|(damage, lost)| {
            state.0.schema.view_in(damage.trie_number).is_some_and(|view| self.restore(damage, &lost.into_rows(view)))
        }))
    }

    /// Makes the repairs so far durable.
    pub fn save(&mut self) -> Result<(), StoreError> {
        self.writer.save(&self.state, self.header.as_ref(), &self.certificate)
    }
}

/// A condition that every row under `summary` meets.
fn bounds_of(shape: &Shape, bytes: &[u8]) -> Result<Condition, StoreError> {
    let mut summary = Summary::default();
    shape.layout().read(&mut Reader(bytes), &mut summary)?;
    // With the index's own condition, a peer can prove the rows from the same index.
    let mut parts = Vec::from_iter(shape.index().condition.clone());
    for slot in &shape.layout().slots {
        let Some(bounds) = summary.bounds(slot.column).filter(|bounds| bounds.least != Cell::Null) else {
            parts.push(Condition::IsNull(slot.column));
            continue;
        };
        let limits = [(Comparison::GreaterOrEqual, bounds.least), (Comparison::LessOrEqual, bounds.greatest)];
        // A bound that was cut short can be as long as a row, and is no value of the column.
        let exact = limits.into_iter().filter(|&(_, bound)| slot.is_exact(bound));
        let within = exact.map(|(comparison, bound)| Condition::Compare(slot.column, comparison, bound.to_value()));
        let within = Condition::And(within.collect());
        parts.push(if bounds.nulls == 0 {
            within
        } else {
            Condition::Or(vec![within, Condition::IsNull(slot.column)])
        });
    }
    Ok(Condition::And(parts))
}
