//! The catalogue with which a running network begins an epoch under newer rules.
//!
//! Validators compute it in that epoch's first block, and a state sync computes it again. So this is part of the rules.

use crate::{Annotations, Binding, Catalogue, CatalogueError, Rules, SchemaChange, SchemaEdit, TableId, View, system};

impl Catalogue {
    /// Returns this catalogue under `rules`, with the system tables and columns that those add, and with its views bound to ids.
    ///
    /// `enacted` must be all the changes that the schema has had, in any order. It fails if the result is too large.
    pub fn under_rules(&self, rules: &'static Rules, enacted: &[SchemaChange]) -> Result<Self, CatalogueError> {
        let mut tables = self.tables().to_vec();
        system::add_newer(&mut tables, rules);
        let mut annotations = self.annotations().clone();
        if rules.has_permanent_ids && !self.rules().has_permanent_ids {
            self.bind_views(&mut annotations, &self.founding_widths_by(enacted));
        }
        self.evolve_with(rules, tables, annotations)
    }

    /// Returns how many columns each of the genesis's tables had. Under rules 2 and 3 the catalogue does not record that.
    fn founding_widths_by(&self, enacted: &[SchemaChange]) -> Vec<usize> {
        let mut widths = Vec::from_iter(self.tables().iter().map(|table| table.columns.len()));
        for edit in enacted.iter().flat_map(|change| &change.edits) {
            match edit {
                SchemaEdit::CreateTable { id, .. } => widths.truncate(id.0.into()),
                SchemaEdit::AddColumn { table, .. } => {
                    widths.get_mut(usize::from(table.0)).into_iter().for_each(|width| *width -= 1);
                }
                _ => {}
            }
        }
        widths
    }

    /// No proposal of rules 2 or 3 can declare a view, so each is as old as the network.
    fn bind_views(&self, annotations: &mut Annotations, founding_widths: &[usize]) {
        let views = &self.annotations().views;
        for (place, view) in views.iter().enumerate() {
            let query = view.split_at_widths().map_or(view.query.as_str(), |(written, _)| written);
            let tables = (0..).map(TableId).zip(self.tables()).zip(founding_widths);
            let seen = tables.map(|((id, table), &width)| (id, table, view.noted_width(id).unwrap_or(width)));
            let binding = Binding::new(self.rules().dialect_of_views, query, seen, &views[..place]);
            annotations.views[place] = View::new(&view.name, view.columns.clone(), query, Some(&binding));
        }
    }
}
