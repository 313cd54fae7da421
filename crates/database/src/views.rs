//! Adding up a materialized view from the rows of its table, for a load, a state sync, a backup or a repair.
//!
//! A view keeps no history, so no peer can supply it as of a past height. But it is a pure function of its table's live rows,
//! and the state root then vouches for the result.

use crate::{State, execute::partial_build::PartialBuild, schema::Schema};
use foldhash::HashMap;
use rayon::prelude::*;
use std::{collections::hash_map::Entry, mem, sync::Arc};
use troth_model::{
    Cell, ColumnId, Era, Figures, Height, Malformed, MaterializedView, Summary, Version, row, wire::Reader,
};
use troth_trie::{Root, StoreError, TrieMut};

const ROWS_PER_TASK: usize = 8192;
/// How many bytes of rows are read before they are added up.
const BATCH_BYTES: usize = 8 << 20;
/// About the most memory that the groups of all views take before they are handed over.
const GROUPS_BYTES_MAX: usize = 64 << 20;
/// About what a group takes beyond its key and its row.
const BYTES_PER_GROUP: usize = 192;

/// What some rows add to the groups of one view. By each group's key in the trie, it has the encoded start of its row.
#[derive(Default)]
pub struct Groups(HashMap<Vec<u8>, (Vec<u8>, Figures)>);

impl Groups {
    /// Adds up a table's `rows`, each `sign` times, for the view whose live trie has this number. If the view is unfinished, it
    /// counts only those that its `build` has passed.
    pub fn of(
        schema: &Schema,
        trie: usize,
        rows: &[impl AsRef<[u8]> + Sync],
        sign: i128,
        build: Option<&PartialBuild>,
    ) -> Result<Self, Malformed> {
        let shape = &schema.shapes[trie];
        let view = schema.view_in(trie).expect("the caller has found a view");
        let primary = &schema.shapes[schema.primary(shape.id.table)];
        let of_task = |rows: &[_]| {
            let mut groups = Self::default();
            let (mut row, mut key) = (row::Cells::new(), Vec::new());
            for bytes in rows {
                primary.read_row(AsRef::as_ref(bytes), &mut row)?;
                let Some(group) = view.group_of(&row).filter(|_| build.is_none_or(|build| build.covers(shape, &row)))
                else {
                    continue;
                };
                key.clear();
                shape.key.write(&group, Era::Live, &mut key);
                let (_, figures) = match groups.0.get_mut(&key) {
                    Some(known) => known,
                    None => groups.0.entry(key.clone()).or_insert((row::encode(&group), view.no_figures())),
                };
                view.count(figures, &row, sign);
            }
            Ok(groups)
        };
        rows.par_chunks(ROWS_PER_TASK).map(of_task).try_reduce(Self::default, |mut all, more| {
            all.add(more);
            Ok(all)
        })
    }

    pub fn add(&mut self, mut other: Self) {
        if other.0.len() > self.0.len() {
            mem::swap(self, &mut other);
        }
        for (key, group) in other.0 {
            match self.0.entry(key) {
                Entry::Occupied(mut known) => add_figures(&mut known.get_mut().1, &group.1),
                Entry::Vacant(new) => drop(new.insert(group)),
            }
        }
    }

    /// Removes and returns the groups whose key in the trie `is_wanted`.
    pub fn take_where(&mut self, is_wanted: impl Fn(&[u8]) -> bool) -> Self {
        Self(self.0.extract_if(|key, _| is_wanted(key)).collect())
    }

    /// The encoded rows of the groups, in no order.
    pub fn into_rows(self, view: &MaterializedView) -> Vec<Vec<u8>> {
        self.0.into_values().filter_map(|(start, figures)| encoded(view, &start, &figures)).collect()
    }

    /// Returns `root` with the groups added. It is a version of the trie with this number in `state`.
    pub fn add_to(self, state: &State, trie: usize, root: &Root) -> Result<Root, StoreError> {
        let view = state.0.schema.view_in(trie).expect("the caller has found a view");
        let mut draft = TrieMut::new(&state.0.schema.shapes[trie], &state.0.storage, root);
        // In this order, each segment is read once.
        let mut groups = Vec::from_iter(self.0);
        groups.sort_unstable_by(|one, other| one.0.cmp(&other.0));
        for (key, (start, mut figures)) in groups {
            if let Some(old) = draft.get(&key)? {
                add_figures(&mut figures, &view.figures_of(&row::decode(&view.groups, &old)?));
                draft.set(&key, None);
            }
            if let Some(new) = encoded(view, &start, &figures) {
                draft.set(&key, Some(new.into()));
            }
        }
        Ok(draft.finish()?.0)
    }

    fn bytes(&self) -> usize {
        self.0.keys().map(|key| BYTES_PER_GROUP + 2 * key.len()).sum()
    }
}

/// The sum of two encoded rows of `view`, which are parts of one group.
pub fn added(view: &MaterializedView, one: &[u8], other: &[u8]) -> Result<Arc<[u8]>, Malformed> {
    let mut figures = view.figures_of(&row::decode(&view.groups, one)?);
    add_figures(&mut figures, &view.figures_of(&row::decode(&view.groups, other)?));
    encoded(view, one, &figures).map(Arc::from).ok_or(Malformed("group of a view"))
}

/// Hands `take` the groups of some views of one table, in parts that add up. Each view is named by the number of its live trie.
/// If the views are known as of the height `after`, the parts add up to what has changed since.
pub fn derive(
    state: &State,
    tries: &[usize],
    after: Option<Height>,
    mut take: impl FnMut(usize, Groups) -> Result<(), StoreError>,
) -> Result<(), StoreError> {
    let schema = &state.0.schema;
    let table = schema.shapes[tries[0]].id.table;
    let build = state.partial_build()?;
    let mut views = Vec::new();
    for &trie in tries {
        let shape = &schema.shapes[trie];
        let build = build.as_ref().filter(|build| (build.table, build.index) == (table, shape.id.index));
        views.extend((build.is_some() || shape.index().is_ready()).then(|| (trie, build, Groups::default())));
    }
    if views.is_empty() {
        return Ok(());
    }
    // The live rows come first, so that no group is ever short of the rows that are taken out of it.
    for (era, sign) in [(Era::Live, 1), (Era::History, -1)] {
        visit_changed_rows(state, schema.trie_number(table, 0, era), after, &mut |rows| {
            views.par_iter_mut().try_for_each(|(trie, build, groups)| {
                Groups::of(schema, *trie, rows, sign, *build).map(|more| groups.add(more))
            })?;
            if views.iter().map(|(.., groups)| groups.bytes()).sum::<usize>() > GROUPS_BYTES_MAX {
                views.iter_mut().try_for_each(|(trie, _, groups)| take(*trie, mem::take(groups)))?;
            }
            Ok(())
        })?;
    }
    views.into_iter().try_for_each(|(trie, _, groups)| take(trie, groups))
}

/// Visits in batches the rows of a live trie that were not live at the height `after`, or those of a history that were.
fn visit_changed_rows(
    state: &State,
    trie: usize,
    after: Option<Height>,
    visit: &mut impl FnMut(&[Vec<u8>]) -> Result<(), StoreError>,
) -> Result<(), StoreError> {
    let shape = &state.0.schema.shapes[trie];
    let is_live = shape.id.era == Era::Live;
    if after.is_none() && !is_live {
        return Ok(());
    }
    let is_later = |version: Cell| after.is_none_or(|after| version > Cell::Int(Version::end_of(after).0));
    let changed_at = if is_live { ColumnId::SINCE } else { ColumnId::UNTIL };
    let is_wanted = |bytes: &[u8]| {
        let mut summary = Summary::default();
        after.is_none()
            || shape.layout().read(&mut Reader(bytes), &mut summary).is_err()
            || summary.bounds(changed_at).is_none_or(|bounds| is_later(bounds.greatest))
    };
    let has_changed = |bytes: &[u8]| {
        let mut versions = row::Cells::new();
        row::read_columns(&shape.table.columns[..ColumnId::HIDDEN], &mut Reader(bytes), &mut versions)?;
        Ok(is_later(row::cell(&versions, changed_at)) && (is_live || !is_later(row::cell(&versions, ColumnId::SINCE))))
    };
    let mut batch = Vec::new();
    let mut batch_bytes = 0;
    state.visit_rows(trie, is_wanted, has_changed, |bytes| {
        batch_bytes += size_of::<Vec<u8>>() + bytes.len();
        batch.push(bytes);
        if batch_bytes < BATCH_BYTES {
            return Ok(());
        }
        batch_bytes = 0;
        visit(&mem::take(&mut batch))
    })?;
    visit(&batch)
}

fn add_figures(figures: &mut Figures, more: &Figures) {
    figures.iter_mut().zip(more).for_each(|(figure, more)| *figure += more);
}

/// The row of the group that has the keys of the encoded `group`, unless `figures` count no row.
fn encoded(view: &MaterializedView, group: &[u8], figures: &Figures) -> Option<Vec<u8>> {
    let group = row::decode(&view.groups, group).expect("it was encoded here");
    view.row(&group, figures).map(|row| row::encode(&row))
}
