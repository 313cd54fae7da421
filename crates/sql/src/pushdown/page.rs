//! Which rows can be on a full page, if the client sorted them by something that no scan can be ordered by.

use troth_model::{Comparison, Condition, Operator};

use super::{Lowering, choices::without_choices};
use crate::{Dialect, Formula, Operand, Plan, SortKey};

impl Plan {
    /// A source, and a condition on its rows. A row that fails it sorts after every row whose sort keys are `last_keys`, and
    /// cannot make the query fail. So no write to such a row changes a page that ends there.
    pub fn rows_up_to(&self, last_keys: &[Operand]) -> Option<(usize, Condition)> {
        let last = last_keys.first()?;
        let SortKey { by, descending, nulls_first } = self.order.first()?;
        let mut others = Vec::from_iter(self.outputs.iter().chain(self.order.iter().map(|key| &key.by)));
        others.extend(self.sources.iter().map(|source| &source.join.on).chain([&self.filter]));
        let key = match (&self.aggregation, by) {
            (None, _) => by,
            // DISTINCT has become such groups. An aggregate could overflow in a group after the page.
            (Some(groups), Formula::Slot(slot)) if groups.aggregates.is_empty() => {
                others.extend(groups.keys.iter().chain([&groups.having]));
                groups.keys.get(*slot)?
            }
            _ => return None,
        };
        let (value, range) =
            if let Formula::Within(range, value) = key { (&**value, Some(range)) } else { (key, None) };
        let is_harmless = |other: &Formula| other == key || !can_fail(other);
        if !self.windows.is_empty()
            || can_fail(value)
            || !others.into_iter().all(is_harmless)
            || last.is_null() && !nulls_first
        {
            return None;
        }

        let is = |comparison, bound| compare(value, comparison, bound);
        let mut cases =
            vec![is(if *descending { Comparison::GreaterOrEqual } else { Comparison::LessOrEqual }, last.clone())];
        if *nulls_first {
            cases.push(Formula::IsNull(value.clone().into()));
        }
        if let Some(range) = range {
            cases.push(is(Comparison::Less, Operand::Int(*range.start())));
            cases.push(is(Comparison::Greater, Operand::Int(*range.end())));
        }
        let cases = without_choices(&Formula::Or(cases))?;
        // A late row on the right of a LEFT JOIN can take the place of NULLs that are on the page.
        let mut inner = self.sources.iter().enumerate().filter(|(_, source)| !source.join.left);
        inner.find_map(|(n, source)| {
            let lowering = Lowering(source.slots.clone());
            let mut conditions = vec![lowering.for_scan(&cases, Dialect::default())?];
            if let Some(ties) =
                self.ties_up_to(value, last_keys).and_then(|ties| lowering.for_scan(&ties, Dialect::default()))
            {
                conditions.push(ties);
            }
            Some((n, Condition::And(conditions)))
        })
    }

    /// It fails only for a row that ties with the page's last in the `first` sort key, and sorts after it in the second.
    fn ties_up_to(&self, first: &Formula, last_keys: &[Operand]) -> Option<Formula> {
        let ([_, SortKey { by, descending, nulls_first }, ..], [tied, last, ..]) = (&self.order[..], last_keys) else {
            return None;
        };
        if self.aggregation.is_some() || tied.is_null() || last.is_null() || can_fail(by) {
            return None;
        }
        let up_to = if *descending { Comparison::GreaterOrEqual } else { Comparison::LessOrEqual };
        let mut cases = vec![
            Formula::IsNull(first.clone().into()),
            compare(first, Comparison::NotEqual, tied.clone()),
            compare(by, up_to, last.clone()),
        ];
        if *nulls_first {
            cases.push(Formula::IsNull(by.clone().into()));
        }
        without_choices(&Formula::Or(cases))
    }
}

fn compare(value: &Formula, comparison: Comparison, bound: Operand) -> Formula {
    Formula::Compare(comparison, [value.clone(), Formula::Constant(bound)].into())
}

fn can_fail(formula: &Formula) -> bool {
    use Formula::*;
    matches!(
        formula,
        Call(..)
            | Within(..)
            | InCalendar(_)
            | Numeric(..)
            | Rounded(..)
            | Arithmetic(Operator::Divide | Operator::Remainder, _)
    ) || formula.parts().iter().any(can_fail)
}
