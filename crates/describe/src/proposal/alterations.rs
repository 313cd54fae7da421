//! The alterations of a proposal in plain words.

use super::words;
use troth_model::{Alteration, Column, ColumnId, Comment, Renaming, Table, TableId};
use troth_sql::{quoted_name, spell};

/// `tables` are those that the earlier stages of the proposal leave.
pub fn in_words(alteration: &Alteration, tables: &[Table]) -> String {
    let table = |id: &TableId| &tables[usize::from(id.0)];
    let name = |id: &TableId| quoted_name(&table(id).name);
    let subject = |id: &TableId, column: &ColumnId| {
        format!("the column {} of {}", quoted_name(&table(id).columns[column.index()].name), name(id))
    };
    match alteration {
        Alteration::Rename(Renaming { table, column, to, .. }) => format!(
            "Rename {} to {}. Programs that use the old name stop working.",
            column.map_or_else(|| format!("the table {}", name(table)), |column| subject(table, &column)),
            quoted_name(to)
        ),
        Alteration::Drop(Renaming { table, column: None, to, .. }) => format!(
            "Drop the table {} for good, with its indexes, materialized views and constraints. It takes no more writes. \
             Anyone can still read its rows and their history as {}.",
            name(table),
            quoted_name(to)
        ),
        Alteration::Drop(Renaming { table, column: Some(column), to, .. }) => format!(
            "Drop {} for good. It takes no more values. Anyone can still read those that it has as {}.",
            subject(table, column),
            quoted_name(to)
        ),
        Alteration::Widen { table, column, kind } => {
            format!("Widen {} to {kind}, for good. No value changes.", subject(table, column))
        }
        Alteration::SetDefault { table: id, column, default } => {
            let new = Column { default: default.clone(), ..table(id).columns[column.index()].clone() };
            match spell::default(&new) {
                Some(default) => format!("Give {} the default {default}. No row changes.", subject(id, column)),
                None => format!("Remove the default of {}. No row changes.", subject(id, column)),
            }
        }
        Alteration::DropNotNull { table, column } => format!("Let {} be NULL.", subject(table, column)),
        Alteration::AddColumn { table, column } => format!(
            "Add to {} the column {}. Every row so far reads as having that value, at past heights too.",
            name(table),
            words::column(column)
        ),
        Alteration::CreateView { name, query, .. } => format!(
            "Create the view {}. A query that names it means: {}",
            quoted_name(name),
            troth_sql::without_comments(query).unwrap_or_else(|_| query.clone())
        ),
        Alteration::DropView { name } => format!("Drop the view {}. Queries that name it fail.", quoted_name(name)),
        Alteration::Comment(Comment { relation, column, text }) => {
            let column = column.as_deref().map_or(String::new(), |column| format!(".{}", quoted_name(column)));
            match text.as_str() {
                "" => format!("Remove the comment on {}{column}.", quoted_name(relation)),
                _ => format!("Set the comment on {}{column} to {text:?}.", quoted_name(relation)),
            }
        }
    }
}

/// Gives `tables` the name or the column that `alteration` brings.
pub fn redo(alteration: &Alteration, tables: &mut [Table]) {
    match alteration {
        Alteration::Rename(renaming) | Alteration::Drop(renaming) => set_name(renaming, &renaming.to, tables),
        Alteration::AddColumn { table, column } => tables[usize::from(table.0)].columns.push(column.clone()),
        _ => {}
    }
}

pub fn set_name(Renaming { table, column, .. }: &Renaming, name: &str, tables: &mut [Table]) {
    let table = &mut tables[usize::from(table.0)];
    *column.map_or(&mut table.name, |column| &mut table.columns[column.index()].name) = name.into();
}
