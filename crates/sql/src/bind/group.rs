//! Turns a formula over rows into one over groups, or says why it has no single value in a group.

use troth_model::ColumnId;

use super::Binder;
use crate::error::{Checked, ErrorKind, Span};
use crate::{Aggregation, Formula};

impl Binder<'_> {
    pub(super) fn regroup(&self, formula: &mut Formula, span: Span, groups: &mut Aggregation) -> Checked<()> {
        let first_key = groups.aggregates.len();
        if let Formula::Constant(_) = formula {
            return Ok(());
        }
        if let Some(key) = groups.keys.iter().position(|key| key == formula) {
            *formula = Formula::Slot(first_key + key);
            return Ok(());
        }
        let Formula::Slot(slot) = formula else {
            return formula.parts_mut().iter_mut().try_for_each(|part| self.regroup(part, span, groups));
        };
        if *slot >= self.width() {
            *slot -= self.width();
            return Ok(());
        }
        let ungrouped = |column: &str| {
            let hint = "add it to GROUP BY, or put it inside an aggregate such as min()";
            Err(span.mistake(format!("`{column}` has no single value in a group"), hint).of(ErrorKind::Grouping))
        };
        let Some(named) = self.tables.iter().find(|named| named.slots.contains(slot)) else {
            return ungrouped(self.nesting.as_ref().map_or("", |nesting| nesting.name_of(*slot)));
        };
        // Whatever tells a table's rows apart decides all their columns, so those may join the keys at no cost.
        let version = named.shows_all_versions.then_some(&ColumnId::SINCE);
        let is_key = |column: &ColumnId| {
            groups.keys.iter().any(|key| *key.unscaled().0 == Formula::Slot(named.slots.start + column.index()))
        };
        if !named.table.primary_key.iter().chain(version).all(is_key) {
            return ungrouped(&named.table.columns[*slot - named.slots.start].name);
        }
        *slot = first_key + place_of(Formula::Slot(*slot), &mut groups.keys);
        Ok(())
    }
}

/// Where `item` is in `list`, once it has been added if it was missing.
pub fn place_of<T: PartialEq>(item: T, list: &mut Vec<T>) -> usize {
    list.iter().position(|known| *known == item).unwrap_or_else(|| {
        list.push(item);
        list.len() - 1
    })
}
