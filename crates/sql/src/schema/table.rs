//! CREATE TABLE.

use troth_model::{Catalogue, Column, ColumnId, Table, TableId, Value};

use super::{Schema, refuse_system_name, taken, types};
use crate::bind::{Binder, find_column, find_columns, find_table};
use crate::error::Checked;
use crate::syntax::{Constraint, CreateTable, Name, Rule};

const TABLES_MAX: usize = Catalogue::TABLES_MAX;

impl Schema {
    pub(super) fn create_table(&mut self, written: &CreateTable) -> Checked<()> {
        let name = &written.name;
        refuse_system_name(name)?;
        if find_table(&self.tables, name).is_ok() {
            return if written.if_not_exists { Ok(()) } else { Err(taken("table", name)) };
        }
        if self.annotations.view(&name.text).is_some() {
            return Err(taken("view", name));
        }
        if self.tables.len() == TABLES_MAX {
            return Err(name.span.mistake(format!("a network has at most {TABLES_MAX} tables"), "declare fewer"));
        }
        let mut table = self.columns(written)?;
        set_primary_key(&mut table, written)?;
        for constraint in &written.constraints {
            self.constrain(TableId(self.tables.len() as u16), &mut table, constraint)?;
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
            check_room_for_column(&table, &column.name)?;
            match (self.find_type(&column.of_type), types::serial_type(&column.of_type)) {
                (Err(_), Some(kind)) => {
                    table.add_column(Column::optional(&column.name.text, kind));
                    self.make_identity(&mut table, &column.name)?;
                }
                (kind, _) => drop(table.add_column(Column::optional(&column.name.text, kind?))),
            }
        }
        for constraint in &written.constraints {
            if let Rule::Nullable(name, false) = &constraint.rule {
                let column = find_column(&table, name)?;
                table.columns[column.index()].nullable = false;
            } else if let Rule::Identity(name) = &constraint.rule {
                self.make_identity(&mut table, name)?;
            }
        }
        Ok(table)
    }

    /// Adds the columns that an ALTER TABLE in a schema file declares, and settles their NOT NULL.
    pub(super) fn add_new_columns(&self, table: &mut Table, constraints: &[Constraint]) -> Checked<()> {
        for constraint in constraints {
            match &constraint.rule {
                Rule::NewColumn(column) if table.column(&column.name.text).is_some() => {
                    return Err(taken("column", &column.name));
                }
                Rule::NewColumn(column) => {
                    check_room_for_column(table, &column.name)?;
                    let name = &column.name.text;
                    let requires =
                        |one: &Constraint| matches!(&one.rule, Rule::Nullable(of, false) if of.text == *name);
                    let nullable = !constraints.iter().any(requires);
                    table.add_column(Column { nullable, ..Column::optional(name, self.find_type(&column.of_type)?) });
                }
                Rule::Identity(name) => {
                    return Err(name.span.mistake("an identity column cannot be added", "declare it in CREATE TABLE"));
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn make_identity(&self, table: &mut Table, name: &Name) -> Checked<()> {
        Binder::under(self.rules, self.rules.alphabet()).require_generated_values(name.span)?;
        let place = find_column(table, name)?.index();
        let column = &mut table.columns[place];
        if !column.kind.is_integer() {
            return Err(name.span.mistake("only a column of integers can be an identity", "use BIGINT"));
        }
        (column.nullable, column.default) = (false, Value::PLACEHOLDER);
        Ok(())
    }
}

pub fn check_room_for_column(table: &Table, column: &Name) -> Checked<()> {
    if table.declared().len() == Table::COLUMNS_MAX {
        return Err(column
            .span
            .mistake(format!("a table has at most {} columns", Table::COLUMNS_MAX), "split it in two"));
    }
    Ok(())
}

fn set_primary_key(table: &mut Table, written: &CreateTable) -> Checked<()> {
    for Constraint { rule, span, .. } in &written.constraints {
        let Rule::PrimaryKey { columns, include } = rule else { continue };
        if !table.primary_key.is_empty() {
            return Err(
                span.mistake("a table has one primary key", "write PRIMARY KEY (a, b) for a key of two columns")
            );
        }
        // The next id is then found in the summary of the whole table.
        let identities = (0..).map(ColumnId).zip(&table.columns).filter(|(_, column)| column.is_identity());
        let include = Vec::from_iter(find_columns(table, include)?.into_iter().chain(identities.map(|(id, _)| id)));
        table.set_primary_key(&find_columns(table, columns)?, &include);
        if table.primary_key_bytes_max() < size_of::<i64>() * table.primary_key.len() {
            let problem = "this primary key has or includes so many columns that a page might not fit in a reply";
            return Err(span.mistake(problem, "include fewer, or include them in another index"));
        }
    }
    if table.primary_key.is_empty() {
        let problem = format!("{} has no primary key, and proofs tell rows apart by it", table.name);
        return Err(written.name.span.mistake(problem, "mark a column PRIMARY KEY"));
    }
    Ok(())
}
