//! CREATE VIEW and COMMENT ON.

use troth_model::{Binding, Comment, TableId, View};

use super::{Schema, refuse_system_name, taken};
use crate::bind::{self, find_column, find_table};
use crate::error::{Checked, ErrorKind, Span};
use crate::syntax::{Definition, Name, Rule};

impl Schema {
    /// Applies what a `definition` in the schema file `text` does to views and comments.
    pub(super) fn annotate(&mut self, definition: &Definition, text: &str) -> Checked<()> {
        match definition {
            Definition::View { name, query } => self.create_view(name, text, *query),
            Definition::MaterializedView { name, if_not_exists: true, .. }
                if self.annotations.view(&name.text).is_some() =>
            {
                Ok(())
            }
            Definition::MaterializedView { name, query, .. } => {
                let (table, view) = self.declare_view(name, text, *query, &self.clone().finish())?;
                self.create_view(name, text, *query)?;
                self.tables[usize::from(table.0)].add_materialized_view(&view.name, &view.totals, view.condition);
                Ok(())
            }
            Definition::Comment { relation, column, text } => self.comment(relation, column.as_ref(), text.as_deref()),
            Definition::Alter(alter) if alter.constraints.iter().any(|one| matches!(one.rule, Rule::NewColumn(_))) => {
                refuse_system_name(&alter.name)?;
                self.hide_new_columns_from_views(find_table(&self.tables, &alter.name)?.0);
                Ok(())
            }
            _ => Ok(()),
        }
    }

    fn create_view(&mut self, name: &Name, text: &str, query: Span) -> Checked<()> {
        self.require_annotations(name)?;
        refuse_system_name(name)?;
        if find_table(&self.tables, name).is_ok() || self.annotations.view(&name.text).is_some() {
            return Err(taken("table or view", name));
        }
        let (start, query) = (query.start, &text[query.start..query.end]);
        let catalogue = self.clone().finish();
        let (columns, _) = bind::declared_view(self.binder(self.rules), query, &catalogue)
            .map_err(|mistake| mistake.shifted(start))?;
        let tables = (0..).map(TableId).zip(&self.tables).map(|(id, table)| (id, table, table.columns.len()));
        let bind = || Binding::new(self.rules.dialect_of_views, query, tables, &self.annotations.views);
        let binding = self.rules.has_permanent_ids.then(bind);
        self.annotations.views.push(View::new(&name.text, columns, query, binding.as_ref()));
        Ok(())
    }

    /// Call it before `table` gains a column. As in PostgreSQL, the views that exist keep their meaning. A binding sees to that by itself.
    fn hide_new_columns_from_views(&mut self, id: TableId) {
        let table = &self.tables[usize::from(id.0)];
        // A view that merely seems to name the table gets a note that it does not need.
        let name = table.name.to_lowercase().replace('"', "\"\"");
        for view in self
            .annotations
            .views
            .iter_mut()
            .filter(|view| view.binding().is_none() && view.query.to_lowercase().contains(&name))
        {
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
