//! A query of the past goes by today's names. If a name has passed from one table, view or column to another, the newcomer's past
//! would pass for that of the old one, so it is not shown.

use troth_model::{Catalogue, ColumnId, Height, Role, View};

use crate::error::{ErrorKind, Span};
use crate::{Plan, Source, SqlError};

/// See [`Plan::reused_name`].
pub(crate) fn of_view(view: &View) -> Option<(Height, String)> {
    let height = |role| if let Role::NamedSince(height) = role { Some(height) } else { None };
    Some((view.roles().into_iter().find_map(height)?, view.name.clone()))
}

fn refusal(kind: &str, name: &str, since: Height) -> SqlError {
    let problem = format!("another {kind} was called `{name}` before height {}", since.0);
    let hint = "ask for the past of tables and columns by the names that they have now, which \\dt and \\d show";
    Span::default().mistake(problem, hint).of(ErrorKind::InvalidArgument).within("")
}

impl Plan {
    /// Whether it uses the values in this column of `source`.
    pub(crate) fn reads(&self, source: &Source, column: ColumnId) -> bool {
        let slot = source.slots.start + column.index();
        source.scan.depends_on(column)
            || self.is_decided_by(source, column)
            || self.aggregation.is_none()
                && source.slots.contains(&slot)
                && self.outputs.iter().any(|output| !output.reads_only(&|own| own != slot))
    }

    /// If not, [`Self::check_names_at`] passes at any height, and a browser need not download it.
    pub fn may_have_reused_names(&self, catalogue: &Catalogue) -> bool {
        let mut roles = catalogue.tables().iter().flat_map(|table| &table.roles);
        self.reused_name.is_some() || roles.any(|(_, role)| matches!(role, Role::NamedSince(_)))
    }

    /// The part of [`Self::check_names_at`] that the steps of a compound plan cannot do.
    #[inline(never)]
    pub fn check_views_at(&self, height: Height) -> Result<(), SqlError> {
        let later = self.reused_name.as_ref().filter(|(since, _)| *since > height);
        later.map_or(Ok(()), |(since, name)| Err(refusal("table or view", name, *since)))
    }

    /// Fails if a table, a view or a column that it reads has taken its name from another since `height`.
    #[inline(never)]
    pub fn check_names_at(&self, height: Height, catalogue: &Catalogue) -> Result<(), SqlError> {
        self.check_views_at(height)?;
        for (source, table) in self.sources.iter().filter_map(|it| Some((it, catalogue.table(it.scan.table)?))) {
            for &(column, role) in &table.roles {
                if let Role::NamedSince(since) = role
                    && since > height
                    && column.is_none_or(|column| self.reads(source, column))
                {
                    let name = column.map_or(&table.name, |column| &table.columns[column.index()].name);
                    return Err(refusal(if column.is_some() { "column" } else { "table or view" }, name, since));
                }
            }
        }
        Ok(())
    }
}
