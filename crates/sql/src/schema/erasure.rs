//! The columns that can be erased.

use troth_model::{ColumnId, Erasability, Rules, SchemaEdit, Table};

use super::{Schema, refuse_system_name};
use crate::bind::{find_erased, find_table, require_erasure};
use crate::error::{Checked, ErrorKind, Span};
use crate::syntax::{Name, SchemaStatements};

impl Schema {
    /// Gives marks to the columns that a proposal declares erasable or erases, and returns the edits that do so.
    pub(super) fn allow_erasures(&mut self, written: &SchemaStatements) -> Checked<Vec<SchemaEdit>> {
        let declared = written.erasable_columns.iter();
        let declared =
            declared.map(|(table, column, is_salted)| (table, column, Erasability::ByOwner { is_salted: *is_salted }));
        let erased =
            written.erasures.iter().flat_map(|erase| erase.columns.iter().map(|column| (&erase.table, column)));
        let mut edits = Vec::new();
        for (name, column, erasability) in
            declared.chain(erased.map(|(table, it)| (table, it, Erasability::ByProposal)))
        {
            refuse_system_name(name)?;
            let (id, old) = find_table(&self.tables, name)?;
            let mut table = old.clone();
            let allowed = allow(self.rules, &mut table, column, erasability)?;
            edits.extend((table != *old).then_some(SchemaEdit::AllowErasure {
                table: id,
                column: allowed,
                erasability,
            }));
            self.tables[usize::from(id.0)] = table;
            self.check_erasures(column.span)?;
        }
        Ok(edits)
    }

    /// Fails if a rule or a materialized view depends on a column that can be erased.
    pub(super) fn check_erasures(&self, span: Span) -> Checked<()> {
        let Some((table, column, rule)) = Table::erasure_against_rule(&self.tables) else { return Ok(()) };
        let (table, column) = (&table.name, &table.columns[column.index()].name);
        let problem =
            format!("{table}.{column} cannot both be erased and be relied on by the constraint or view {rule}");
        Err(span.mistake(problem, "keep personal text in a column of its own").of(ErrorKind::InvalidArgument))
    }
}

pub(super) fn allow(rules: &Rules, table: &mut Table, name: &Name, erasability: Erasability) -> Checked<ColumnId> {
    require_erasure(rules, name.span)?;
    let column = find_erased(table, name)?;
    if !table.holds_free_text(column) {
        let problem = format!("`{}` can never be erased", name.text);
        let hint = "only text and bytes outside the primary key can, so that no amount, date, key or owner changes";
        return Err(name.span.mistake(problem, hint).of(ErrorKind::InvalidArgument));
    } else if !table.allow_erasure(column, erasability) {
        let problem = format!("{} has no room for the columns that record an erasure", table.name);
        return Err(name.span.mistake(problem, "each erasable column takes three more").of(ErrorKind::TooComplex));
    }
    Ok(column)
}
