//! Which rules validators can enforce. A catalogue with any other rule is refused, so that nobody relies on one.
//!
//! Rules are checked on a row as it is written. The hidden columns are the network's to write, and it sets `_until`
//! later without checking anything. Nor does it check anything when it changes its own tables.

use crate::{ColumnId, Condition, Derived, Figure, Measure, RuleKind, Table, TableId, regex, system};

impl RuleKind {
    /// Whether the rule, declared on `table`, uses only declared columns of declared tables.
    pub fn is_enforceable<'a>(&self, table: &Table, parent_of: impl Fn(TableId) -> Option<&'a Table>) -> bool {
        match self {
            Self::System | Self::NoUpdate | Self::NoDelete | Self::Actions(_) => true,
            Self::OwnedBy(column) | Self::NoUpdateOf(column) => table.declares(*column),
            Self::Check(condition) => !reads_version(condition),
            Self::TextCheck { derived, condition } => {
                let is_sound = |(n, Derived { function, argument }): (usize, &Derived)| {
                    (table.declares(*argument) || (Derived::id(0)..Derived::id(n)).contains(argument))
                        && function.pattern().is_none_or(|(pattern, alphabet)| regex::size(pattern, alphabet).is_some())
                };
                derived.len() <= Derived::PER_CHECK_MAX
                    && derived.iter().enumerate().all(is_sound)
                    && !reads_version(condition)
            }
            Self::UniqueIgnoringCase { columns, folded } => {
                table.declares_all(columns) && folded.iter().all(|column| columns.contains(column))
            }
            Self::UniqueIgnoringUnicodeCase { columns, folded } => {
                table.declares_all(columns) && folded.iter().all(|(column, _)| columns.contains(column))
            }
            Self::Unique(columns) => table.declares_all(columns),
            Self::References { columns, parent, parent_columns } => {
                let is_target =
                    |parent: &Table| !parent.name.starts_with(system::PREFIX) && parent.declares_all(parent_columns);
                table.declares_all(columns)
                    && columns.len() == parent_columns.len()
                    && parent_of(*parent).is_some_and(is_target)
            }
            Self::Balance(balance) => {
                let is_kept = |Figure { condition, measure }: &Figure| match measure {
                    _ if reads_version(condition) => false,
                    Some(Measure::Count(column) | Measure::Sum(column)) => table.declares(*column),
                    Some(Measure::Min(_) | Measure::Max(_)) => false,
                    None => true,
                };
                table.declares_all(&balance.group_by) && balance.figures.iter().all(is_kept)
            }
        }
    }
}

impl Table {
    /// The primary key and the defaults count as rules too. `tables` are all those of the catalogue.
    pub(crate) fn has_only_enforceable_rules(&self, tables: &[Table]) -> bool {
        self.declares_all(&self.primary_key)
            && self.columns.iter().take(ColumnId::HIDDEN).eq(&Self::new("").columns)
            && self
                .columns
                .iter()
                .all(|column| column.kind.admits(column.default.cell()) || column.has_generated_default())
            && self.all_rules().all(|rule| rule.kind.is_enforceable(self, |id| tables.get(usize::from(id.0))))
    }

    fn declares(&self, column: ColumnId) -> bool {
        (ColumnId::HIDDEN..self.columns.len()).contains(&column.index())
    }

    fn declares_all(&self, columns: &[ColumnId]) -> bool {
        columns.iter().all(|&column| self.declares(column))
    }
}

fn reads_version(condition: &Condition) -> bool {
    condition.mentions(ColumnId::SINCE) || condition.mentions(ColumnId::UNTIL)
}
