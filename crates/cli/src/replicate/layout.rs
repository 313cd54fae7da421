//! The replica's tables, and how they follow the ledger's schema.

use super::psql::Psql;
use crate::dump::postgres::{Export, dollar_quoted, identifier, literal, type_name};
use anyhow::Result;
use std::{collections::BTreeMap, io::Write};
use troth_model::{Catalogue, Type, Value};

/// For each table, the declaration of each column. It ends with their ids, since a name can pass to another table or column.
#[derive(Clone, Default, PartialEq)]
pub struct Layout(BTreeMap<String, Vec<String>>);

impl Layout {
    pub fn of(exports: &[Export], catalogue: &Catalogue) -> Self {
        let declare = |export: &Export| {
            let table = catalogue.find(&export.source.name).map_or(0, |(id, _)| id.0);
            let columns = export.columns().zip(export.column_ids()).map(|(column, id)| {
                format!("{} {} /* {table}.{} */", identifier(&column.name), type_name(&column.kind), id.0)
            });
            (export.source.name.clone(), columns.collect())
        };
        Self(exports.iter().map(declare).collect())
    }

    pub fn read(psql: &mut Psql) -> Result<Self> {
        let in_hex = |column| format!("encode(convert_to({column}, 'UTF8'), 'hex')");
        let query = format!("SELECT {}, {} FROM troth.columns ORDER BY place;", in_hex("relation"), in_hex("declared"));
        let mut layout = Self::default();
        for row in psql.run(&query)? {
            let text = |n: usize| anyhow::Ok(String::from_utf8(hex::decode(&row[n])?)?);
            layout.0.entry(text(0)?).or_default().push(text(1)?);
        }
        Ok(layout)
    }

    /// Changes the tables from the `old` layout to this one, and returns the names of those that must be filled anew.
    /// A table that has only gained columns stays, with the views and indexes that its users have made.
    pub fn replace(&self, old: &Self, exports: &[Export], psql: &mut Psql) -> Result<Vec<String>> {
        let stays = |name: &str| self.0.get(name).zip(old.0.get(name)).is_some_and(|(new, old)| new.starts_with(old));
        for name in old.0.keys().filter(|name| !stays(name)) {
            writeln!(psql, "DROP TABLE public.{};", identifier(name))?;
        }
        let mut unfilled = Vec::new();
        for export in exports {
            let (name, columns) = (&export.source.name, &self.0[&export.source.name]);
            if !stays(name) {
                let (columns, key) = (columns.join(", "), export.key_list());
                writeln!(psql, "CREATE TABLE {} ({columns}, PRIMARY KEY ({key}));", export.name())?;
                unfilled.push(name.clone());
                continue;
            }
            for (declared, column) in columns.iter().zip(export.columns()).skip(old.0[name].len()) {
                writeln!(psql, "ALTER TABLE {} ADD {declared};", export.name())?;
                unfilled.extend((column.fill != Value::Null).then(|| name.clone()));
            }
        }
        if self != old {
            writeln!(psql, "DELETE FROM troth.columns;")?;
            for (name, columns) in &self.0 {
                for (place, declared) in columns.iter().enumerate() {
                    writeln!(
                        psql,
                        "INSERT INTO troth.columns VALUES ({}, {place}, {});",
                        literal(name),
                        literal(declared)
                    )?;
                }
            }
        }
        Ok(unfilled)
    }
}

/// It can be run again. It must come before the transaction, since PostgreSQL cannot use a label in the one that adds it.
pub fn enumerations(exports: &[Export]) -> String {
    let columns = exports.iter().flat_map(Export::columns);
    let mut statements = BTreeMap::new();
    for column in columns {
        let Type::Enum { name, labels } = &column.kind else { continue };
        let kind = type_name(&column.kind);
        let add = |label: &String| format!("ALTER TYPE {kind} ADD VALUE IF NOT EXISTS {};\n", literal(label));
        let create = format!("BEGIN CREATE TYPE {kind} AS ENUM (); EXCEPTION WHEN duplicate_object THEN END");
        let create = format!("DO {};\n", dollar_quoted(&create));
        statements.insert(name, create + &String::from_iter(labels.iter().map(add)));
    }
    statements.into_values().collect()
}
