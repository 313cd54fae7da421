//! Taking the versions of rows, as a later state has them, back to the height of a snapshot.

use super::IndexRange;
use std::sync::Arc;
use troth_model::{
    Cell, ColumnId, Era, Height, Malformed, Table, Timestamp, Version,
    row::{self, Cells},
    wire::Reader,
};
use troth_trie::{Change, Root, Shape, Storage, StoreError, TrieMut};

/// A position is a key of the live trie, followed by `_since`.
const VERSION_BYTES: usize = size_of::<i64>();

/// What some versions of rows change in the two tries of an index.
#[derive(Default)]
pub struct Changes {
    live: Vec<Change>,
    history: Vec<Change>,
    /// The date of the newest erasure that the rows show.
    pub erased_at: Timestamp,
    /// Whether erasures may have moved rows of the index, so that a key to delete can be free and one to insert can be taken.
    pub may_have_moved: bool,
}

impl Changes {
    /// Leaves out the `rows` that are outside `range`, or that change nothing by `height`. `shape` is of either trie.
    pub fn of<'r>(
        shape: &Shape,
        range: &IndexRange,
        height: Height,
        rows: impl Iterator<Item = &'r [u8]>,
    ) -> Result<Self, Malformed> {
        let is_by_height = |version: i64| version <= Version::end_of(height).0;
        let is_new = |version: i64| range.after.is_none_or(|after| version > Version::end_of(after).0);
        let columns = &shape.table.columns[..shape.key.width().max(ColumnId::HIDDEN)];
        let (mut changes, mut cells, mut position) = (Self::default(), Cells::new(), Vec::new());
        for bytes in rows {
            row::read_columns(columns, &mut Reader(bytes), &mut cells)?;
            position.clear();
            shape.key.write(&cells, Era::History, &mut position);
            let since = row::cell(&cells, ColumnId::SINCE).int().ok_or(Malformed("row: it has no version"))?;
            if !range.holds(&position) || !is_by_height(since) {
                continue;
            }
            let key = &position[..position.len() - VERSION_BYTES];
            match row::cell(&cells, ColumnId::UNTIL).int() {
                Some(until) if !is_new(until) => {}
                Some(until) if is_by_height(until) => {
                    changes.history.push((position.clone(), Some(bytes.into())));
                    changes.live.extend((!is_new(since)).then(|| (key.into(), None)));
                }
                _ if !is_new(since) => {}
                Some(_) => changes.live.push((key.into(), Some(while_live(shape, bytes)?))),
                None => changes.live.push((key.into(), Some(bytes.into()))),
            }
        }
        // A row is deleted before its successor is inserted.
        for list in [&mut changes.live, &mut changes.history] {
            list.sort_by(|one, other| (&one.0, one.1.is_some()).cmp(&(&other.0, other.1.is_some())));
        }
        changes.may_have_moved = shape.table.erasure_reorders(shape.index());
        changes.note_erasures(&shape.table)?;
        Ok(changes)
    }

    fn note_erasures(&mut self, table: &Table) -> Result<(), Malformed> {
        let marks = Vec::from_iter(table.erasable_columns().map(|column| column.erased_at));
        let rows = self.live.iter().chain(&self.history).filter_map(|(_, row)| row.as_ref());
        for bytes in rows.filter(|_| !marks.is_empty()) {
            let row = row::decode(table, bytes)?;
            let dates = marks.iter().filter_map(|&column| row::cell(&row, column).int());
            self.erased_at = dates.map(|date| Timestamp(date as u64)).fold(self.erased_at, Timestamp::max);
        }
        Ok(())
    }

    /// Drops the marks that a later erasure has put into columns which the copy's `table` does not have yet.
    pub fn fit_to(&mut self, table: &Table) -> Result<(), Malformed> {
        for bytes in self.live.iter_mut().chain(&mut self.history).filter_map(|(_, row)| row.as_mut()) {
            let fitted = {
                let mut cells = Cells::new();
                let beyond = row::read_columns(&table.columns, &mut Reader(bytes), &mut cells)?;
                (beyond != 0).then(|| row::encode_in(table, &cells))
            };
            fitted.into_iter().for_each(|fitted| *bytes = fitted.into());
        }
        Ok(())
    }

    /// How many rows they add.
    pub fn entries(&self) -> u64 {
        self.live.iter().chain(&self.history).filter(|(_, row)| row.is_some()).count() as u64
    }

    /// `shapes` and `roots` are those of the live trie and of the history.
    pub fn merge(
        mut self,
        range: &IndexRange,
        shapes: &[Shape],
        storage: &Storage,
        roots: &mut [Root],
    ) -> Result<(), StoreError> {
        let [mut live, history] = [0, 1].map(|era| TrieMut::new(&shapes[era], storage, &roots[era]));
        if let Some(after) = range.after {
            // The versions of the first and the last key may be spread over several chunks, which come in any order.
            // Whichever comes first deletes the old row.
            let mut edges =
                Vec::from_iter(self.live.first().into_iter().chain(self.live.last()).map(|it| it.0.clone()));
            edges.dedup();
            self.live.retain(|(key, row)| row.is_some() || !edges.contains(key));
            for key in edges {
                let Some(old) = live.get(&key)? else { continue };
                let since = row::cell(&row::decode(&shapes[0].table, &old)?, ColumnId::SINCE).int();
                if since <= Some(Version::end_of(after).0) {
                    live.set(key, None);
                }
            }
        }
        let tries = [(live, self.live), (history, self.history)];
        for (((mut trie, changes), root), shape) in tries.into_iter().zip(roots).zip(shapes) {
            for (key, row) in changes {
                if self.may_have_moved && range.after.is_some() {
                    // The index is derived again if this has gone wrong, so all that matters is to keep the trie sound.
                    if trie.get(&key)?.is_some() {
                        trie.set(&key, None);
                    }
                    if row.is_none() {
                        continue;
                    }
                }
                trie.set(key, row);
            }
            let new = trie.finish()?.0;
            // Operators keep room for a copy by the size of the original, which is packed.
            new.pack_since(root, shape, storage)?;
            *root = new;
        }
        Ok(())
    }
}

/// A version of the history as it was before it was replaced.
fn while_live(shape: &Shape, bytes: &[u8]) -> Result<Arc<[u8]>, Malformed> {
    let mut cells = row::decode(&shape.table, bytes)?;
    cells[ColumnId::UNTIL.index()] = Cell::Null;
    Ok(row::encode_in(&shape.table, &cells).into())
}
