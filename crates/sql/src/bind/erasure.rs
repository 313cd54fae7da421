//! ERASE, and the functions that read its marks.

use troth_model::{Catalogue, ColumnId, Erasure, Rules, Table, Type, sorting};

use super::value::Typed;
use super::write::of_members;
use super::{Binder, find_column};
use crate::error::{Checked, ErrorKind, Span};
use crate::syntax::{Erase, Expr, Form, Name};
use crate::{Formula, Kind};

impl<'a> Binder<'a> {
    pub(super) fn erase(mut self, written: &Erase, catalogue: &'a Catalogue, is_proposed: bool) -> Checked<Erasure> {
        require_erasure(catalogue.rules(), written.table.span)?;
        let (id, table) = of_members(catalogue, &written.table)?;
        let mut columns = written.columns.iter().map(|name| find_erased(table, name)).collect::<Checked<Vec<_>>>()?;
        let mut named = columns.iter().zip(&written.columns).filter(|_| !is_proposed);
        if let Some((_, name)) = named.find(|(column, _)| !table.is_erasable_by_owner(**column)) {
            let problem = format!("`{}` is not declared ERASABLE", name.text);
            // A proposal may have declared it since, and this kind makes a client fetch the newest catalogue.
            return Err(name.span.mistake(problem, "a proposal can erase any text").of(ErrorKind::UnknownColumn));
        }
        sorting::sort(&mut columns);
        columns.dedup();
        self.see(&table.name, table);
        let erasure = Erasure { table: id, columns, condition: self.filter(Some(&written.filter))? };
        if !erasure.names_no_text(table) {
            let problem = "this condition reads text, which the ERASE itself would publish once more";
            let mistake = written.filter.span.mistake(problem, "find the rows first, and name them by their keys");
            return Err(mistake.of(ErrorKind::InvalidArgument));
        }
        Ok(erasure)
    }

    /// `erased_at(column)` or `erased_by(column)`. Both are NULL for a column that has no marks, since it has never been erased.
    #[inline(never)]
    pub(super) fn erasure_mark(&mut self, function: &str, argument: &Expr) -> Checked<Typed> {
        let misused = || {
            let mistake = argument
                .span
                .mistake(format!("{function}() takes a column of a table"), "use it where the table is read");
            mistake.of(ErrorKind::InvalidArgument)
        };
        let Form::Column { table: qualifier, name, in_schema } = &argument.form else { return Err(misused()) };
        self.typed(argument)?;
        let (table, column, called) = self.stored_column(qualifier.as_ref(), name)?.ok_or_else(misused)?;
        let is_date = function == "erased_at";
        let Some(erasable) = table.erasable(column) else {
            if self.needs_marks {
                let problem = format!("{function}() would stay NULL here, even once `{}` can be erased", name.text);
                return Err(argument.span.unsupported(&problem, "call it only in queries, writes and ordinary views"));
            }
            self.note_unmarked(table, column);
            return Ok((Formula::NULL, Kind::of(&if is_date { Type::NOW } else { Type::Integer })));
        };
        let mark = if is_date { erasable.erased_at } else { erasable.erased_by };
        let name = Name { text: table.columns[mark.index()].name.clone(), span: name.span };
        let table = Some(Name { text: called, span: name.span });
        self.typed(&Expr { form: Form::Column { table, name, in_schema: *in_schema }, span: argument.span })
    }

    /// The table and the column that a name means, and what the query calls that table. It is `None` for a computed column.
    fn stored_column(
        &mut self,
        qualifier: Option<&Name>,
        name: &Name,
    ) -> Checked<Option<(&'a Table, ColumnId, String)>> {
        if self.nesting.is_some() {
            let found = self.stored_column_in_scope(qualifier, name)?;
            return Ok(found.map(|((id, column), called)| (&self.all_tables[usize::from(id.0)], column, called)));
        }
        let mut tables = self.tables_called(qualifier)?.iter();
        Ok(tables.find_map(|named| Some((named.table, named.table.column(&name.text)?, named.name.into()))))
    }
}

/// A column that an ERASE can name, which may have been dropped.
pub fn find_erased(table: &Table, name: &Name) -> Checked<ColumnId> {
    let dropped = table.dropped_columns().find(|id| table.columns[id.index()].name == name.text);
    dropped.map_or_else(|| find_column(table, name), Ok)
}

pub fn require_erasure(rules: &Rules, span: Span) -> Checked<()> {
    if rules.has_erasure {
        return Ok(());
    }
    // The network may have voted for them, and this kind makes a client fetch the newest catalogue.
    Err(span.mistake("this network cannot erase", "that needs version 4 of the rules").of(ErrorKind::UnknownTable))
}
