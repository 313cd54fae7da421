//! A proposal's statements about the schema, as typed edits of a running network's catalogue.

use troth_model::{Catalogue, Column, SchemaChange, SchemaEdit, Table, TableId, Type};

use super::{Schema, refuse_system_name, table, taken};
use crate::bind::find_table;
use crate::error::{Checked, ErrorKind, Mistake, Span};
use crate::syntax::{AddColumn, Constraint, Definition, DropIndex, Form, Name, Rule, SchemaStatements};

/// `span` is that of the whole proposal.
pub fn schema_change(written: &SchemaStatements, catalogue: &Catalogue, span: Span) -> Checked<SchemaChange> {
    let old = catalogue.tables();
    let columns = old.iter().flat_map(Table::declared);
    let enumerations =
        columns.map(|column| column.kind.clone()).filter(|kind| matches!(kind, Type::Enum { .. })).collect();
    let mut schema = Schema {
        rules: catalogue.rules(),
        tables: old.to_vec(),
        enumerations,
        annotations: catalogue.annotations().clone(),
    };

    let exists = |name: &Name| catalogue.find(&name.text).is_some();
    for definition in &written.definitions {
        match definition {
            Definition::Index(index) if exists(&index.table) => {
                return Err(only_with_its_table("an index", &index.table));
            }
            Definition::Alter(alter) if exists(&alter.name) => {
                return Err(only_with_its_table("a constraint or a column's type", &alter.name));
            }
            // A proposal's grammar has no views, which alone need the text.
            _ => schema.define(definition, "")?,
        }
    }
    let created = (0..).map(TableId).zip(&schema.tables).skip(old.len());
    let mut edits = Vec::from_iter(created.map(|(id, table)| SchemaEdit::CreateTable { id, table: table.clone() }));
    for column in &written.added_columns {
        edits.extend(schema.add_column(column)?);
    }
    for index in &written.dropped_indexes {
        edits.extend(drop_index(old, index)?);
    }
    let change = SchemaChange { base: catalogue.hash(), edits };
    match change.apply(catalogue) {
        Ok(_) => Ok(change),
        Err(reason) => Err(span.mistake(reason.to_string(), "nothing was proposed").of(ErrorKind::InvalidArgument)),
    }
}

impl Schema {
    fn add_column(&mut self, written: &AddColumn) -> Checked<Option<SchemaEdit>> {
        refuse_system_name(&written.table)?;
        let (id, table) = find_table(&self.tables, &written.table)?;
        let name = &written.column.name;
        if table.column(&name.text).is_some() {
            return if written.if_not_exists { Ok(None) } else { Err(taken("column", name)) };
        }
        table::check_room_for_column(table, name)?;
        let says_nothing = |constraint: &&Constraint| match &constraint.rule {
            Rule::Default(_, value) => matches!(value.form, Form::Null),
            rule => matches!(rule, Rule::Nullable(_, true)),
        };
        if let Some(constraint) = written.constraints.iter().find(|constraint| !says_nothing(constraint)) {
            let problem = "an added column is NULL in every row, and can have neither a default nor a constraint";
            return Err(constraint.span.mistake(problem, "give it only a name and a type").of(ErrorKind::Unsupported));
        }
        let column = Column::optional(&name.text, self.find_type(&written.column.of_type)?);
        self.tables[usize::from(id.0)].add_column(column.clone());
        Ok(Some(SchemaEdit::AddColumn { table: id, column }))
    }
}

fn drop_index(tables: &[Table], DropIndex { name, if_exists }: &DropIndex) -> Checked<Option<SchemaEdit>> {
    for (id, table) in (0..).map(TableId).zip(tables) {
        if let Some((index, _)) = table.ready_indexes().find(|(_, index)| index.name == name.text) {
            refuse_system_name(&Name { text: table.name.clone(), span: name.span })?;
            return Ok(Some(SchemaEdit::DropIndex { table: id, index }));
        }
    }
    let missing = || name.span.mistake(format!("there is no index `{}`", name.text), "\\di lists the indexes");
    if *if_exists { Ok(None) } else { Err(missing().of(ErrorKind::UnknownTable)) }
}

fn only_with_its_table(what: &str, table: &Name) -> Mistake {
    let problem = format!("{what} cannot be given to a table that exists");
    table.span.mistake(problem, "declare it in the proposal that creates its table").of(ErrorKind::Unsupported)
}
