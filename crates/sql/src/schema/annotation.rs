//! CREATE VIEW and COMMENT ON.

use troth_model::{Comment, TableId, View};

use super::{Schema, refuse_system_name, taken};
use crate::bind::{self, find_column, find_table};
use crate::error::{Checked, ErrorKind, Span};
use crate::syntax::Name;

impl Schema {
    pub(super) fn create_view(&mut self, name: &Name, text: &str, query: Span) -> Checked<()> {
        self.require_annotations(name)?;
        refuse_system_name(name)?;
        if find_table(&self.tables, name).is_ok() || self.annotations.view(&name.text).is_some() {
            return Err(taken("table or view", name));
        }
        let (start, query) = (query.start, &text[query.start..query.end]);
        let catalogue = self.clone().finish();
        let columns = bind::columns_of_view(self.binder(self.rules), query, &catalogue)
            .map_err(|mistake| mistake.shifted(start))?;
        self.annotations.views.push(View::new(name.text.clone(), columns, query, self.rules.alphabet()));
        Ok(())
    }

    /// Call it before `table` gains a column. As in PostgreSQL, the views that exist keep their meaning.
    pub(super) fn hide_new_columns_from_views(&mut self, id: TableId) {
        let table = &self.tables[usize::from(id.0)];
        // A view that merely seems to name the table gets a note that it does not need.
        let name = table.name.to_lowercase().replace('"', "\"\"");
        for view in self.annotations.views.iter_mut().filter(|view| view.query.to_lowercase().contains(&name)) {
            view.note_width(id, table.columns.len());
        }
    }

    pub(super) fn comment(&mut self, relation: &Name, column: Option<&Name>, text: Option<&str>) -> Checked<()> {
        self.require_annotations(relation)?;
        match (self.annotations.view(&relation.text), column) {
            (Some(view), Some(column)) if !view.columns.contains(&column.text) => {
                return Err(bind::no_column_of_view(view, column));
            }
            (Some(_), _) => {}
            (None, _) => {
                let (_, table) = find_table(&self.tables, relation)?;
                column.map(|column| find_column(table, column)).transpose()?;
            }
        }
        let (relation, column) = (relation.text.clone(), column.map(|column| column.text.clone()));
        self.annotations.comments.retain(|old| old.relation != relation || old.column != column);
        // As in PostgreSQL, an empty comment is none.
        let text = text.filter(|text| !text.is_empty());
        self.annotations.comments.extend(text.map(|text| Comment { relation, column, text: text.into() }));
        Ok(())
    }

    fn require_annotations(&self, name: &Name) -> Checked<()> {
        if self.rules.has_annotations {
            return Ok(());
        }
        let problem = format!("there are no views or comments under version {} of the rules", self.rules.version);
        Err(name.span.mistake(problem, "leave this statement out").of(ErrorKind::Unsupported))
    }
}
