//! Keeping each materialized view equal to its query over the live rows.
//!
//! The first change of a group in a block replaces its row in the trie, and pays for that as for any row. Later ones only add to
//! its figures here, and the row is replaced once more as the block is sealed. So a group that takes most of a block's writes
//! costs each of them a look-up in a hash table. No transaction reads a view, and so none aborts because of one.

use super::{Failure, tables::Tables};
use crate::schema::Schema;
use foldhash::HashMap;
use std::sync::Arc;
use troth_model::{Cell, Era, Figures, MaterializedView, TableId, row};
use troth_trie::TrieMut;

/// Finding a row's group and adding to it costs one unit, and another for so many bytes of its key and its figures.
const BYTES_PER_WORK: usize = 128;

/// The groups that the block has changed so far.
#[derive(Default)]
pub struct ChangedGroups {
    groups: Vec<ChangedGroup>,
    /// By its [`ChangedGroup::id`], each one's place in `groups`.
    places: HashMap<Arc<[u8]>, usize>,
    /// The id of the group that is being counted in. Most rows find theirs without an allocation.
    id: Vec<u8>,
    /// How many groups earlier transactions have changed.
    settled: usize,
    /// For each change that the current transaction has made to one of those, its place and the figures that it had.
    undo: Vec<(usize, Figures)>,
}

struct ChangedGroup {
    trie: usize,
    /// Its key in its trie, and then the number of that trie.
    id: Arc<[u8]>,
    /// The group's row before or after its first change, whichever exists. It supplies the keys.
    row: Arc<[u8]>,
    /// The figures of the row that the trie has now.
    written: Figures,
    figures: Figures,
}

/// Adds a live `row` of `table` to the views that hold it, or with a `sign` of −1 takes it out of them.
pub fn count(tables: &mut Tables, table: TableId, row: &[Cell], sign: i128) -> Result<(), Failure> {
    let schema = tables.schema();
    for (trie, view) in schema.views(table) {
        let shape = &schema.shapes[*trie];
        if shape.index().is_ready() || tables.build.as_ref().is_some_and(|build| build.covers(shape, row)) {
            count_in(tables, *trie, view, row, sign)?;
        }
    }
    Ok(())
}

/// The same for one `view`, whose live trie has this number.
pub fn count_in(
    tables: &mut Tables,
    trie: usize,
    view: &MaterializedView,
    row: &[Cell],
    sign: i128,
) -> Result<(), Failure> {
    let Some(group) = view.group_of(row) else { return Ok(()) };
    let (shape, id) = (&tables.schema().shapes[trie], &mut tables.groups.id);
    id.clear();
    shape.key.write(&group, Era::Live, id);
    tables.work.charge(1 + ((id.len() + size_of::<i128>() * view.totals.size()) / BYTES_PER_WORK) as u64)?;
    id.extend(trie.to_le_bytes());
    if let Some(&place) = tables.groups.places.get(&tables.groups.id[..]) {
        let ChangedGroups { groups, settled, undo, .. } = &mut tables.groups;
        undo.extend((place < *settled).then(|| (place, Figures::from_slice(&groups[place].figures))));
        view.count(&mut groups[place].figures, row, sign);
        return Ok(());
    }

    let old = tables.get_in(trie, &group)?;
    let mut figures = view.no_figures();
    if let Some(bytes) = &old {
        figures = view.figures_of(&row::decode(&view.groups, bytes)?);
        tables.change_in(trie, &group, bytes, true)?;
    }
    view.count(&mut figures, row, sign);
    let new = view.row(&group, &figures).map(|new| Arc::from(row::encode(&new)));
    if let Some(bytes) = &new {
        let stored_bytes = tables.stored_bytes;
        tables.change_in(trie, &group, bytes, false)?;
        // The old row is not kept, so only a new group counts against the quota.
        if old.is_some() {
            tables.stored_bytes = stored_bytes;
        }
    }
    let row = new.or(old).expect("a group that has no row can only gain one");
    let ChangedGroups { groups, places, id, .. } = &mut tables.groups;
    let id = Arc::<[u8]>::from(&id[..]);
    places.insert(id.clone(), groups.len());
    groups.push(ChangedGroup { trie, id, row, written: Figures::from_slice(&figures), figures });
    Ok(())
}

impl ChangedGroups {
    /// Begins a transaction.
    pub fn begin(&mut self) {
        self.settled = self.groups.len();
        self.undo.clear();
    }

    /// Whether any group has lost its last row.
    pub fn has_empty(&self) -> bool {
        self.groups.iter().any(|group| group.figures[0] == 0)
    }

    /// Frees what a rollback would need, in a transaction that can have none.
    pub fn forget_undo(&mut self) {
        self.undo.clear();
    }

    /// Forgets the current transaction's changes. The caller undoes those that reached the tries.
    pub fn roll_back(&mut self) {
        while let Some((place, figures)) = self.undo.pop() {
            self.groups[place].figures = figures;
        }
        for group in self.groups.drain(self.settled..) {
            self.places.remove(&group.id);
        }
    }

    /// Gives each group that has changed more than once its last figures. Its first change has paid for its path.
    pub fn write_to(self, schema: &Schema, drafts: &mut [TrieMut]) {
        for ChangedGroup { trie, id, row, written, figures } in self.groups {
            if written == figures {
                continue;
            }
            let key = &id[..id.len() - size_of::<usize>()];
            let view = schema.view_in(trie).expect("a block has one schema");
            let group = row::decode(&view.groups, &row).expect("it was decoded or encoded in this block");
            if written[0] != 0 {
                drafts[trie].set(key, None);
            }
            if let Some(new) = view.row(&group, &figures) {
                drafts[trie].set(key, Some(row::encode(&new).into()));
            }
        }
    }
}
