//! What the name of a column means in a compound query.

use std::mem;

use troth_model::{ColumnId, TableId};

use super::Nesting;
use crate::bind::Binder;
use crate::bind::group::place_of;
use crate::bind::value::Typed;
use crate::callee::Callee;
use crate::error::{Checked, ErrorKind, Mistake, Span, one_of};
use crate::syntax::Name;
use crate::{Formula, Heading, Plan};

/// The columns of one query's FROM.
#[derive(Default)]
pub struct Scope {
    /// In the order in which `*` lists them.
    pub columns: Vec<Column>,
    /// How many of the first are out of sight for now, as they are for the ON of a later join.
    pub hidden: usize,
    /// How many tables and subqueries they come from.
    pub sources: usize,
    outer: Option<Box<Scope>>,
    /// What has been taken from the outer query, in its terms.
    arguments: Vec<Formula>,
}

#[derive(Clone)]
pub struct Column {
    /// It is empty for a column that USING has merged, and for one of a subquery without an alias.
    pub table: String,
    /// Whether that is the name of a table or a view, which `public.` may come before.
    pub is_in_schema: bool,
    pub heading: Heading,
    pub formula: Formula,
    pub reach: Reach,
    /// Present if it comes straight from a table.
    pub stored: Option<(TableId, ColumnId)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reach {
    Full,
    /// A hidden column, which `*` leaves out.
    ByName,
    /// One that USING has merged with another.
    ByTable,
}

impl Scope {
    pub fn enter(&mut self) {
        self.outer = Some(Box::new(mem::take(self)));
    }

    /// Returns to the outer scope, with what this one has taken from it.
    pub fn leave(&mut self) -> Vec<Formula> {
        let outer = self.outer.take().expect("a scope is left only after it was entered");
        mem::replace(self, *outer).arguments
    }

    /// The columns that go by the name of `table`, or that need none.
    fn of_table(&self, table: Option<&Name>) -> impl Iterator<Item = &Column> {
        let is_meant =
            move |column: &&Column| table.map_or(column.reach != Reach::ByTable, |table| column.table == table.text);
        self.columns[self.hidden..].iter().filter(is_meant)
    }

    fn find(&mut self, table: Option<&Name>, name: &Name) -> Checked<Option<Column>> {
        let Name { text, span } = name;
        let found = Vec::from_iter(self.of_table(table).filter(|column| column.heading.name == *text).take(2));
        match found[..] {
            [column] => return Ok(Some(column.clone())),
            [one, other] => {
                let hint = format!("write {}.{text} or {}.{text}, or rename one", one.table, other.table);
                return Err(span
                    .mistake(format!("more than one table has a column `{text}`"), hint)
                    .of(ErrorKind::AmbiguousColumn));
            }
            _ if table.is_some() && self.of_table(table).next().is_some() => return Err(self.no_column(table, name)),
            _ => {}
        }
        let Some(outer) = &mut self.outer else { return Ok(None) };
        Ok(outer.find(table, name)?.map(|column| {
            let formula = Callee::Argument(place_of(column.formula, &mut self.arguments)).of(Vec::new());
            Column { formula, ..column }
        }))
    }

    fn no_column(&self, table: Option<&Name>, Name { text, span }: &Name) -> Mistake {
        let known =
            self.of_table(table).filter(|column| column.reach != Reach::ByName).map(|column| &*column.heading.name);
        let hint =
            if self.columns.is_empty() { "put text in single quotes, or add FROM".into() } else { one_of(known) };
        span.mistake(format!("there is no column `{text}`"), hint).of(ErrorKind::UnknownColumn)
    }

    fn no_table(&self, Name { text, span }: &Name) -> Mistake {
        let mut known = Vec::from_iter(
            self.columns[self.hidden..].iter().map(|column| &*column.table).filter(|name| !name.is_empty()),
        );
        known.dedup();
        span.mistake(format!("no table is called `{text}` here"), one_of(known)).of(ErrorKind::UnknownTable)
    }
}

impl Nesting<'_> {
    /// Whether the innermost query has such a column of its own.
    #[inline(never)]
    pub fn has_column(&self, name: &str) -> bool {
        self.scope.columns.iter().any(|column| column.heading.name == name)
    }

    #[inline(never)]
    pub fn name_of(&self, slot: usize) -> &str {
        self.scope
            .columns
            .iter()
            .find(|column| column.formula == Formula::Slot(slot))
            .map_or("", |column| &column.heading.name)
    }
}

impl Binder<'_> {
    #[inline(never)]
    pub(in crate::bind) fn column_in_scope(
        &mut self,
        table: Option<&Name>,
        name: &Name,
        in_schema: bool,
    ) -> Checked<Typed> {
        let scope = &mut self.nesting().scope;
        match (scope.find(table, name)?, table) {
            (Some(column), _) if in_schema && !column.is_in_schema => {
                Err(name.span.mistake("an alias is in no schema", "drop `public.`").of(ErrorKind::UnknownTable))
            }
            (Some(column), _) => {
                self.note_column(&name.text, column.stored, true);
                Ok((self.copy(&column.formula, name.span)?, column.heading.kind))
            }
            (None, Some(table)) => Err(scope.no_table(table)),
            (None, None) => Err(scope.no_column(None, name)),
        }
    }

    /// The column of a table that a name means, and what the query calls that table. It is `None` for a computed column.
    pub(in crate::bind) fn stored_column_in_scope(
        &mut self,
        table: Option<&Name>,
        name: &Name,
    ) -> Checked<Option<((TableId, ColumnId), String)>> {
        Ok(self.nesting().scope.find(table, name)?.and_then(|column| Some((column.stored?, column.table))))
    }

    /// Adds the outputs that `*` or `table.*` stands for.
    #[inline(never)]
    pub(in crate::bind) fn all_columns(&mut self, table: Option<&Name>, span: Span, plan: &mut Plan) -> Checked<Span> {
        let scope = &self.nesting().scope;
        let columns = Vec::from_iter(scope.of_table(table).filter(|column| column.reach != Reach::ByName).cloned());
        if columns.is_empty() {
            return Err(
                table.map_or_else(|| span.mistake("there is no table here", "add FROM"), |table| scope.no_table(table))
            );
        }
        for column in columns {
            self.note_column(&column.heading.name, column.stored, false);
            plan.outputs.push(self.copy(&column.formula, span)?);
            plan.headings.push(column.heading);
        }
        Ok(span)
    }
}
