//! What a view means, as opposed to what its text says. A view is bound to ids, so after a rename the two can differ.

use std::sync::Arc;

use troth_model::{Binding, Catalogue, Referent, TableId, View};

use crate::{Command, Meaning, Plan, quoted_name};

/// The plan of all that the view gives. A compound plan holds its whole catalogue, which is no part of what it means, so it is
/// given the `common` one.
pub(super) fn plan_of_view(name: &str, catalogue: &Catalogue, common: &Catalogue) -> Option<Plan> {
    let Ok(Command::Select(mut plan)) = crate::parse(&format!("SELECT * FROM {}", quoted_name(name)), &[], catalogue)
    else {
        return None;
    };
    plan.compound.iter_mut().filter_map(Arc::get_mut).for_each(|compound| compound.catalogue = common.clone());
    plan.meaning = Meaning::EMPTY;
    Some(plan)
}

/// Whether `catalogue` has a view that answers as this `view` of the `other` schema would, if tables, columns and views of the
/// same names were the same.
pub fn has_same_view(catalogue: &Catalogue, view: &View, other: &Catalogue) -> bool {
    let mut annotations = catalogue.annotations().clone();
    if annotations.view(&view.name).is_none_or(|own| own.columns != view.columns) {
        return false;
    }
    annotations.drop_view(&view.name);
    let binding = view.binding().map(|binding| {
        // A schema file may add columns after the view, which does not see those.
        let tables = (0..).map(TableId).zip(catalogue.tables()).map(|(id, table)| {
            let Some(&Referent::Table { id: other_id, width, .. }) = binding.referent(&table.name) else {
                return (id, table, table.columns.len());
            };
            let seen = other.table(other_id).into_iter().flat_map(|table| table.columns.iter().take(width.into()));
            (id, table, seen.filter_map(|it| table.column(&it.name)).map(|it| it.index() + 1).max().unwrap_or(0))
        });
        Binding::new(binding.dialect, &view.query, tables, &annotations.views)
    });
    annotations.views.push(View::new(&view.name, view.columns.clone(), &view.query, binding.as_ref()));
    let redeclared = catalogue.clone().with_annotations(annotations).succeeding(catalogue);
    let plan = plan_of_view(&view.name, catalogue, catalogue);
    plan.is_some() && plan == plan_of_view(&view.name, &redeclared, catalogue)
}
