//! Turns a formula over rows into one over groups, or says why it has no single value in a group.

use troth_model::{ColumnId, Versions};

use super::Binder;
use crate::error::{Checked, ErrorKind, Span};
use crate::{Aggregation, Formula, Source};

impl Binder<'_> {
    pub(super) fn regroup(
        &self,
        formula: &mut Formula,
        span: Span,
        groups: &mut Aggregation,
        sources: &[Source],
    ) -> Checked<()> {
        let first_key = groups.aggregates.len();
        if let Formula::Constant(_) = formula {
            return Ok(());
        }
        if let Some(key) = groups.keys.iter().position(|key| key == formula) {
            *formula = Formula::Slot(first_key + key);
            return Ok(());
        }
        let Formula::Slot(slot) = formula else {
            return formula.parts_mut().iter_mut().try_for_each(|part| self.regroup(part, span, groups, sources));
        };
        let Some((named, source)) = self.tables.iter().zip(sources).find(|(named, _)| named.slots.contains(slot))
        else {
            *slot -= self.width();
            return Ok(());
        };
        // Whatever tells a table's rows apart decides all their columns, so those may join the keys at no cost.
        let version = (source.scan.versions == Versions::All).then_some(&ColumnId::SINCE);
        let is_key = |column: &ColumnId| {
            groups.keys.iter().any(|key| *key.unscaled().0 == Formula::Slot(named.slots.start + column.index()))
        };
        if !named.table.primary_key.iter().chain(version).all(is_key) {
            let column = &named.table.columns[*slot - named.slots.start].name;
            let problem = format!("`{column}` has no single value in a group");
            return Err(span
                .mistake(problem, "add it to GROUP BY, or put it inside an aggregate such as min()")
                .of(ErrorKind::Grouping));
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
