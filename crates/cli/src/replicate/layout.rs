//! The replica's tables, and how they follow the ledger's schema.
//!
//! Tables and columns are matched by their permanent ids, and are altered in place. So their rows stay visible to a reader with
//! an older snapshot, and the indexes, grants and views of the replica's users stay with them.

use super::{
    ddl::{Level, beside_readers},
    psql::Psql,
};
use crate::dump::{
    names::enumeration_name,
    portable::has_long_label,
    postgres::{Export, identifier, literal, type_name},
};
use anyhow::{Context, Result};
use std::{
    collections::{BTreeMap, BTreeSet},
    io::Write,
};
use troth_model::{Catalogue, Column, ColumnId, TableId, Type, Value};
use troth_sql::spell;

/// What the table `troth.columns` records.
#[derive(Clone, Default, PartialEq)]
pub struct Layout(pub BTreeMap<TableId, HeldTable>);

#[derive(Clone, Default, PartialEq)]
pub struct HeldTable {
    name: String,
    pub columns: BTreeMap<ColumnId, HeldColumn>,
}

#[derive(Clone, PartialEq)]
pub struct HeldColumn {
    /// In quotes.
    pub name: String,
    /// Its type as SQL, with any collation.
    pub kind: String,
}

/// The type of a new column. It is the widest that the ledger's can become, since PostgreSQL changes no column's type under a view.
pub fn widest_type(kind: &Type) -> String {
    type_name(&match *kind {
        Type::Integer16 | Type::Integer32 => Type::Integer,
        Type::Text { .. } => Type::Text { chars_max: None },
        Type::Numeric { scale, .. } => Type::Numeric { precision: 38, scale },
        _ => kind.clone(),
    })
}

impl HeldTable {
    pub fn sql_name(&self) -> String {
        format!("public.{}", identifier(&self.name))
    }
}

impl HeldColumn {
    fn new(column: &Column) -> Self {
        Self { name: identifier(&column.name), kind: widest_type(&column.kind) }
    }

    pub fn is_enumeration(&self) -> bool {
        self.kind.starts_with("public.")
    }

    /// Reads `"name" TYPE /* table.column */`.
    fn parse(declared: &str) -> Option<(TableId, ColumnId, Self)> {
        let (declared, ids) = declared.strip_suffix(" */")?.rsplit_once(" /* ")?;
        let (table, column) = ids.split_once('.')?;
        let mut spaces = declared.match_indices(' ').map(|(place, _)| place);
        let end = spaces.find(|&place| declared[..place].matches('"').count().is_multiple_of(2))?;
        let held = Self { name: declared[..end].into(), kind: declared[end + 1..].into() };
        Some((TableId(table.parse().ok()?), ColumnId(column.parse().ok()?), held))
    }
}

impl Layout {
    pub fn read(psql: &mut Psql) -> Result<Self> {
        let in_hex = |column| format!("encode(convert_to({column}, 'UTF8'), 'hex')");
        let mut layout = Self::default();
        for row in psql.run(&format!("SELECT {}, {} FROM troth.columns;", in_hex("relation"), in_hex("declared")))? {
            let text = |n: usize| anyhow::Ok(String::from_utf8(hex::decode(&row[n])?)?);
            let (table, column, held) = HeldColumn::parse(&text(1)?)
                .context("someone has changed the table troth.columns; replicate into another database")?;
            let table = layout.0.entry(table).or_default();
            table.name = text(0)?;
            table.columns.insert(column, held);
        }
        Ok(layout)
    }

    /// The statements that record it.
    pub fn recording(&self) -> String {
        let mut script = String::from("DELETE FROM troth.columns;\n");
        for (table_id, table) in &self.0 {
            for (place, (id, HeldColumn { name, kind })) in table.columns.iter().enumerate() {
                let declared = literal(&format!("{name} {kind} /* {}.{} */", table_id.0, id.0));
                script +=
                    &format!("INSERT INTO troth.columns VALUES ({}, {place}, {declared});\n", literal(&table.name));
            }
        }
        script
    }

    /// Each column of the `exports` that the replica has already, with its ids.
    pub fn held_columns<'a>(
        &'a self,
        exports: &'a [Export],
        catalogue: &'a Catalogue,
    ) -> impl Iterator<Item = (TableId, ColumnId, &'a HeldColumn, &'a Column)> {
        exports.iter().flat_map(move |export| {
            let table = id_of(export, catalogue);
            columns(export).filter_map(move |(id, it)| Some((table, id, self.0.get(&table)?.columns.get(&id)?, it)))
        })
    }

    /// The enumerations that stay in use, by their present names in the replica.
    fn held_enumerations<'a>(&'a self, exports: &'a [Export], catalogue: &'a Catalogue) -> BTreeMap<&'a str, &'a Type> {
        let columns = self.held_columns(exports, catalogue);
        let columns = columns.filter(|(_, _, held, column)| held.is_enumeration() && !has_long_label(&column.kind));
        columns.map(|(_, _, held, column)| (&*held.kind, &column.kind)).collect()
    }

    /// It can be run again. It must come before the transaction, since PostgreSQL cannot use a label in the one that adds it.
    pub fn adding_labels(&self, exports: &[Export], catalogue: &Catalogue) -> String {
        let mut script = String::new();
        for (held, kind) in self.held_enumerations(exports, catalogue) {
            let add = |label: &String| format!("ALTER TYPE {held} ADD VALUE IF NOT EXISTS {};\n", literal(label));
            script.extend(kind.labels().iter().map(add));
        }
        script
    }

    /// Changes the tables to those of the `exports`, within an open transaction. Each column must be wide enough already.
    /// Returns the new layout, and the names of the tables that are new.
    pub fn follow(&self, exports: &[Export], catalogue: &Catalogue, psql: &mut Psql) -> Result<(Self, Vec<String>)> {
        let mut new = Self::default();
        for export in exports {
            let columns = columns(export).map(|(id, column)| (id, HeldColumn::new(column))).collect();
            new.0.insert(id_of(export, catalogue), HeldTable { name: export.source.name.clone(), columns });
        }
        for (table, id, held, _) in self.held_columns(exports, catalogue).filter(|it| !it.2.is_enumeration()) {
            new.column_mut(table, id).kind.clone_from(&held.kind);
        }
        if new != *self {
            let statements =
                self.freeing_names(&new, exports, catalogue) + &self.taking_names(&new, exports, catalogue);
            psql.run(&beside_readers(&statements, Level::Error))?;
            psql.write_all(new.recording().as_bytes())?;
        }
        let added = new.0.iter().filter(|(id, _)| !self.0.contains_key(id));
        let added = added.map(|(_, table)| table.name.clone()).collect();
        Ok((new, added))
    }

    pub fn column_mut(&mut self, table: TableId, column: ColumnId) -> &mut HeldColumn {
        self.0.get_mut(&table).and_then(|table| table.columns.get_mut(&column)).expect("the replica has it")
    }

    /// Drops what is gone, and gives a temporary name to whatever is renamed, since names may have been swapped.
    fn freeing_names(&self, new: &Self, exports: &[Export], catalogue: &Catalogue) -> String {
        let mut script = String::new();
        for (id, old) in &self.0 {
            let name = old.sql_name();
            let Some(table) = new.0.get(id) else {
                script += &format!("DROP TABLE {name};\n");
                continue;
            };
            // Troth 0.3.0 left this name to PostgreSQL, whose choice a table may want.
            let key = primary_key_name(*id);
            script += &format!(
                "FOR old_name IN SELECT indexrelid::regclass FROM pg_index JOIN pg_class ON oid = indexrelid
                    WHERE indrelid = {}::regclass AND indisprimary AND relname <> '{key}'
                LOOP EXECUTE format('ALTER INDEX %s RENAME TO {key}', old_name); END LOOP;\n",
                literal(&name)
            );
            for (column_id, HeldColumn { name: column, .. }) in &old.columns {
                match table.columns.get(column_id) {
                    None => script += &format!("ALTER TABLE {name} DROP {column};\n"),
                    Some(kept) if kept.name == *column => {}
                    Some(_) => {
                        let moved = temporary_column_name(*column_id, old, table);
                        script += &format!("ALTER TABLE {name} RENAME {column} TO {moved};\n");
                    }
                }
            }
            if table.name != old.name {
                script += &format!("ALTER TABLE {name} RENAME TO troth_moved_table_{};\n", id.0);
            }
        }
        for (n, (held, kind)) in self.held_enumerations(exports, catalogue).into_iter().enumerate() {
            if held != type_name(kind) {
                script += &format!("ALTER TYPE {held} RENAME TO troth_moved_type_{n};\n");
            }
        }
        script
    }

    /// Gives the enumerations, the tables and the columns their new names, and makes those that are new.
    fn taking_names(&self, new: &Self, exports: &[Export], catalogue: &Catalogue) -> String {
        let mut script = String::new();
        let mut made = BTreeSet::new();
        for (n, (held, kind)) in self.held_enumerations(exports, catalogue).into_iter().enumerate() {
            let name = enumeration_name(kind).expect("a column's enumeration stays one");
            made.insert(name);
            if held != type_name(kind) {
                script += &setting_aside(name);
                script += &format!("ALTER TYPE public.troth_moved_type_{n} RENAME TO {};\n", identifier(name));
            }
        }
        for kind in exports.iter().flat_map(Export::columns).map(|column| &column.kind) {
            if let Some(name) = enumeration_name(kind).filter(|name| !has_long_label(kind) && made.insert(*name)) {
                let labels = Vec::from_iter(kind.labels().iter().map(|label| literal(label))).join(", ");
                script += &format!("{}CREATE TYPE {} AS ENUM ({labels});\n", setting_aside(name), type_name(kind));
            }
        }
        for export in exports {
            let (id, name) = (id_of(export, catalogue), export.name());
            let table = &new.0[&id];
            let Some(old) = self.0.get(&id) else {
                let columns = String::from_iter(table.columns.values().map(|it| format!("{} {}, ", it.name, it.kind)));
                let key = format!("CONSTRAINT {} PRIMARY KEY ({})", primary_key_name(id), export.key_list());
                script += &format!("{}CREATE TABLE {name} ({columns}{key});\n", setting_aside(&table.name));
                continue;
            };
            if table.name != old.name {
                script += &setting_aside(&table.name);
                script +=
                    &format!("ALTER TABLE public.troth_moved_table_{} RENAME TO {};\n", id.0, identifier(&table.name));
            }
            for (column_id, source) in columns(export) {
                let HeldColumn { name: column, kind } = &table.columns[&column_id];
                script += &match old.columns.get(&column_id) {
                    Some(held) if held.name == *column => continue,
                    Some(_) => {
                        format!(
                            "ALTER TABLE {name} RENAME {} TO {column};\n",
                            temporary_column_name(column_id, old, table)
                        )
                    }
                    None if source.fill == Value::Null => format!("ALTER TABLE {name} ADD {column} {kind};\n"),
                    // As in the ledger, the rows that exist read as this default, and none is rewritten.
                    None => format!(
                        "ALTER TABLE {name} ADD {column} {kind} DEFAULT {};\nALTER TABLE {name} ALTER {column} DROP DEFAULT;\n",
                        spell::constant(&source.kind, &source.fill)
                    ),
                };
            }
        }
        script
    }
}

fn id_of(export: &Export, catalogue: &Catalogue) -> TableId {
    catalogue.find(&export.source.name).expect("it was chosen from this catalogue").0
}

fn columns<'a>(export: &'a Export) -> impl Iterator<Item = (ColumnId, &'a Column)> {
    export.column_ids().iter().copied().zip(export.columns())
}

/// No member can give a table a name that starts so.
fn primary_key_name(table: TableId) -> String {
    format!("troth_table_{}_pkey", table.0)
}

fn temporary_column_name(id: ColumnId, old: &HeldTable, new: &HeldTable) -> String {
    let is_free = |name: &String| old.columns.values().chain(new.columns.values()).all(|column| column.name != *name);
    (0..).map(|n| identifier(&format!("troth_moved_{}_{n}", id.0))).find(is_free).expect("only so many names are taken")
}

/// Frees the name of an enumeration that no table of the replica uses any more. It is not dropped, since a user's might.
fn setting_aside(name: &str) -> String {
    format!(
        "FOR old_name IN SELECT oid FROM pg_type WHERE typnamespace = 'public'::regnamespace AND typtype = 'e' AND typname = {}
        LOOP EXECUTE format('ALTER TYPE %s RENAME TO troth_unused_%s', old_name::oid::regtype, old_name); END LOOP;\n",
        literal(name)
    )
}
