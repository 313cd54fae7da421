//! Notes in the statement's [`Meaning`] what each name has resolved to.

use std::ptr;

use troth_model::{Catalogue, ColumnId, Dependency, Table, TableId, View, ViewId};

use super::Binder;
use crate::Meaning;

impl Binder<'_> {
    /// Notes a table, or else one of its columns. It is not `is_written` if a `*` stands for it.
    pub(super) fn note_name(&self, table: &Table, column: Option<ColumnId>, is_written: bool) {
        // The names of the network's own tables and columns never change.
        if let Some(id) = self.id_of(table).filter(|_| !table.is_system()) {
            let (name, object) = match column {
                Some(column) if column.index() < ColumnId::HIDDEN => return,
                Some(column) => (&table.columns[column.index()].name, Dependency::Column(id, column)),
                None => (&table.name, Dependency::Table(id)),
            };
            self.note_in_own_text(&mut |meaning| meaning.note_name(name, object, is_written));
        }
    }

    pub(super) fn note_view(&self, view: &View, catalogue: &Catalogue) {
        if let Some(place) = catalogue.annotations().views.iter().position(|own| ptr::eq(own, view)) {
            let object = Dependency::View(ViewId(place as u32));
            self.note_in_own_text(&mut |meaning| meaning.note_name(&view.name, object, true));
        }
    }

    /// Notes a column of a compound query, which comes straight from a table if it is `stored`.
    pub(super) fn note_column(&self, name: &str, stored: Option<(TableId, ColumnId)>, is_written: bool) {
        match stored {
            Some((id, column)) => {
                self.all_tables
                    .get(usize::from(id.0))
                    .into_iter()
                    .for_each(|it| self.note_name(it, Some(column), is_written));
            }
            None if is_written => self.note_in_own_text(&mut |meaning| meaning.note_derived_column(name)),
            None => {}
        }
    }

    /// Notes that the column's marks are read as NULL, since it has none.
    pub(super) fn note_unmarked(&self, table: &Table, column: ColumnId) {
        if let Some((id, meaning)) = self.id_of(table).zip(self.meaning) {
            meaning.borrow_mut().note_unmarked(id, column);
        }
    }

    fn note_in_own_text(&self, note: &mut dyn FnMut(&mut Meaning)) {
        if let Some(meaning) = self.meaning.filter(|_| !self.is_frozen) {
            note(&mut meaning.borrow_mut());
        }
    }

    fn id_of(&self, table: &Table) -> Option<TableId> {
        self.all_tables.iter().position(|own| ptr::eq(own, table)).map(|place| TableId(place as u16))
    }
}
