//! A query of the past goes by today's names. If a name has passed from one table or column to another, the newcomer's past
//! would pass for that of the old one, so it is not shown.

use troth_model::{Catalogue, ColumnId, Height, Role};

use crate::error::{ErrorKind, Span};
use crate::{Plan, Source, SqlError};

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

    /// Fails if a table or a column that it reads has taken its name from another since `height`.
    #[inline(never)]
    pub fn check_names_at(&self, height: Height, catalogue: &Catalogue) -> Result<(), SqlError> {
        for (source, table) in self.sources.iter().filter_map(|it| Some((it, catalogue.table(it.scan.table)?))) {
            for &(column, role) in &table.roles {
                if let Role::NamedSince(since) = role
                    && since > height
                    && column.is_none_or(|column| self.reads(source, column))
                {
                    let name = column.map_or(&table.name, |column| &table.columns[column.index()].name);
                    let kind = if column.is_some() { "column" } else { "table" };
                    let problem = format!("another {kind} was called `{name}` before height {}", since.0);
                    let hint = "ask for the past of that one by the name that it has now, which \\dt or \\d shows";
                    return Err(Span::default().mistake(problem, hint).of(ErrorKind::InvalidArgument).within(""));
                }
            }
        }
        Ok(())
    }
}
