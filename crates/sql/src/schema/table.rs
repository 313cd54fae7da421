//! CREATE TABLE.

use troth_model::{Column, ColumnId, KeyPart, RuleKind, Table, TableId, Term, Type};

use super::{Schema, fresh_name, refuse_system_name, taken};
use crate::bind::{Binder, find_column, find_columns, find_table};
use crate::error::{Checked, Span};
use crate::syntax::{Constraint, CreateTable, Name, Rule};

const TABLES_MAX: usize = 1024;
const RULES_MAX: usize = 256;

impl Schema {
    pub(super) fn create_table(&mut self, written: &CreateTable) -> Checked<()> {
        let name = &written.name;
        refuse_system_name(name)?;
        if find_table(&self.tables, name).is_ok() {
            return if written.if_not_exists { Ok(()) } else { Err(taken("table", name)) };
        }
        if self.tables.len() == TABLES_MAX {
            return Err(name.span.mistake(format!("a network has at most {TABLES_MAX} tables"), "declare fewer"));
        }
        let mut table = self.columns(written)?;
        set_primary_key(&mut table, written)?;
        for constraint in &written.constraints {
            self.constrain(&mut table, constraint)?;
        }
        self.tables.push(table);
        Ok(())
    }

    /// NOT NULL is settled first, because the indexes' summaries depend on it.
    fn columns(&self, written: &CreateTable) -> Checked<Table> {
        let mut table = Table::new(&written.name.text);
        for column in &written.columns {
            if table.column(&column.name.text).is_some() {
                return Err(taken("column", &column.name));
            }
            if table.declared().len() == Table::COLUMNS_MAX {
                let problem = format!("a table has at most {} columns", Table::COLUMNS_MAX);
                return Err(column.name.span.mistake(problem, "split it in two"));
            }
            table.add_column(Column::optional(&column.name.text, self.find_type(&column.of_type)?));
        }
        for constraint in &written.constraints {
            if let Rule::Nullable(name, false) = &constraint.rule {
                let column = find_column(&table, name)?;
                table.columns[column.index()].nullable = false;
            }
        }
        Ok(table)
    }

    fn constrain(&self, table: &mut Table, Constraint { name, rule, span }: &Constraint) -> Checked<()> {
        let (kind, columns, suffix) = match rule {
            Rule::PrimaryKey { .. } | Rule::Nullable(_, false) => return Ok(()),
            Rule::Nullable(column, true) if table.columns[find_column(table, column)?.index()].nullable => {
                return Ok(());
            }
            Rule::Nullable(..) => return Err(span.mistake("this column may not be NULL", "drop NULL")),
            Rule::Default(column, default) => {
                let column = find_column(table, column)?.index();
                table.columns[column].default = Binder::new(&[]).stored(default, &table.columns[column])?;
                return Ok(());
            }
            Rule::Check(condition) => {
                let mut binder = Binder::new(&[]);
                binder.see(&table.name, table);
                let read = binder.condition(condition)?;
                let reads = |column: &usize| !read.reads_only(&|slot| slot != *column);
                let columns: Vec<_> =
                    (0..table.columns.len()).filter(reads).map(|column| ColumnId(column as u8)).collect();
                let only_column = if columns.len() == 1 { columns } else { Vec::new() };
                (RuleKind::Check(binder.filter(Some(condition))?), only_column, "check")
            }
            Rule::Unique(names) => {
                let columns = find_columns(table, names)?;
                let parts: Vec<_> = columns.iter().map(|&column| KeyPart::One(Term::Column(column))).collect();
                self.add_index(table, None, &parts, &[], *span)?;
                (RuleKind::Unique(columns.clone()), columns, "key")
            }
            Rule::ForeignKey { columns, table: parent, references } => {
                let columns = find_columns(table, columns)?;
                (self.foreign_key(table, &columns, parent, references.as_deref(), *span)?, columns, "fkey")
            }
            Rule::OwnedBy(name) => {
                let column = find_column(table, name)?;
                if table.columns[column.index()].kind != Type::Integer {
                    return Err(name.span.mistake("an owner is a member's number", "name a BIGINT column"));
                }
                (RuleKind::OwnedBy(column), vec![column], "owner")
            }
        };
        if table.rules.len() == RULES_MAX {
            return Err(span.mistake(format!("a table has at most {RULES_MAX} constraints"), "declare fewer"));
        }
        let is_taken = |name: &str| table.rules.iter().any(|rule| rule.name == name);
        let name = match name {
            Some(name) if is_taken(&name.text) => return Err(taken("constraint", name)),
            Some(name) => name.text.clone(),
            None => fresh_name(table, &columns, suffix, is_taken),
        };
        table.rules.push(troth_model::Rule { name, kind });
        Ok(())
    }

    fn foreign_key(
        &self,
        table: &Table,
        columns: &[ColumnId],
        parent: &Name,
        references: Option<&[Name]>,
        span: Span,
    ) -> Checked<RuleKind> {
        let itself = (TableId(self.tables.len() as u16), table);
        let (id, parent) = if parent.text == table.name { itself } else { find_table(&self.tables, parent)? };
        let referenced = references.map_or(Ok(parent.primary_key.clone()), |names| find_columns(parent, names))?;
        // The rule lists its columns in the order of the parent's primary key.
        let partner = |key: &ColumnId| {
            let column = *columns.get(referenced.iter().position(|referenced| referenced == key)?)?;
            let (own, theirs) = (&table.columns[column.index()].kind, &parent.columns[key.index()].kind);
            (own == theirs || matches!((own, theirs), (Type::Text { .. }, Type::Text { .. }))).then_some(column)
        };
        match parent.primary_key.iter().map(partner).collect::<Option<Vec<_>>>() {
            Some(ordered) if [columns.len(), referenced.len()] == [ordered.len(); 2] => {
                Ok(RuleKind::References { columns: ordered, parent: id, parent_columns: parent.primary_key.clone() })
            }
            _ => {
                let problem = format!("these columns do not match the primary key of {}", parent.name);
                Err(span.mistake(problem, "refer to the whole primary key, from columns of the same types"))
            }
        }
    }
}

fn set_primary_key(table: &mut Table, written: &CreateTable) -> Checked<()> {
    for Constraint { rule, span, .. } in &written.constraints {
        let Rule::PrimaryKey { columns, include } = rule else { continue };
        if !table.primary_key.is_empty() {
            return Err(
                span.mistake("a table has one primary key", "write PRIMARY KEY (a, b) for a key of two columns")
            );
        }
        table.set_primary_key(&find_columns(table, columns)?, &find_columns(table, include)?);
    }
    if table.primary_key.is_empty() {
        let problem = format!("{} has no primary key, and proofs tell rows apart by it", table.name);
        return Err(written.name.span.mistake(problem, "mark a column PRIMARY KEY"));
    }
    Ok(())
}
