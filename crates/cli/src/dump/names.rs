//! The names that a ledger's objects have in PostgreSQL.
//!
//! There tables, indexes and sequences share one set of names, a table is also a type, and a name is cut off after 63 bytes.
//! A table always keeps its name, and whatever else wants that name gives way.

use std::collections::BTreeSet;
use troth_model::{Catalogue, Domain, Table, Type, digest};

/// Every table of PostgreSQL's has these columns already.
const SYSTEM_COLUMNS: [&str; 6] = ["cmax", "cmin", "ctid", "tableoid", "xmax", "xmin"];

/// The names that no further index or sequence can have.
pub struct TakenNames(BTreeSet<String>);

impl TakenNames {
    pub fn new(tables: &[Table]) -> Self {
        let mut names = BTreeSet::new();
        for table in tables.iter().map(|table| with_free_names(table, tables)) {
            names.extend(table.columns.iter().filter_map(|column| enumeration_name(&column.kind)).map(String::from));
            // A key is a constraint as well as an index.
            names.extend(table.rules.iter().filter(|rule| !rule.kind.is_unique()).map(|rule| shortened(&rule.name)));
            names.insert(table.name);
        }
        Self(names)
    }

    /// Takes the `wanted` name, or a free one like it.
    pub fn take(&mut self, wanted: &str) -> String {
        let name = free_name(wanted, |name| self.0.contains(name));
        self.0.insert(name.clone());
        name
    }
}

/// One of `tables`, with another name for each column and enumeration whose own is taken in PostgreSQL.
pub fn with_free_names(source: &Table, tables: &[Table]) -> Table {
    let is_table = |name: &str| tables.iter().any(|table| table.name == name);
    let mut table = source.clone();
    for column in &mut table.columns {
        if SYSTEM_COLUMNS.contains(&&*column.name) {
            column.name = free_name(&column.name, |name| source.column(name).is_some());
        }
        let Some(own) = enumeration_name(&column.kind) else { continue };
        // A schema file may have given the name of a system table's enumeration to its own.
        let is_shadowed = Type::enumeration_in(tables, own).is_some_and(|last| *last != column.kind);
        if is_table(own) || is_shadowed {
            let stem = if is_shadowed { format!("troth_system_{own}") } else { own.into() };
            let name = free_name(&stem, |name| is_table(name) || Type::enumeration_in(tables, name).is_some());
            column.kind = Type::Enum { name, labels: column.kind.labels().into() };
        }
    }
    table
}

pub fn enumeration_name(kind: &Type) -> Option<&str> {
    if let Type::Enum { name, .. } = kind { Some(name) } else { None }
}

fn free_name(name: &str, is_taken: impl Fn(&str) -> bool) -> String {
    let mut names = (0..).map(|n| shortened(&("troth_".repeat(n) + name)));
    names.find(|name| !is_taken(name)).expect("only so many names are taken")
}

/// A name that is too long ends in a hash, so that it stays apart from others with the same start.
pub fn shortened(name: &str) -> String {
    if name.len() <= Catalogue::NAME_BYTES_MAX {
        return name.into();
    }
    let hash = hex::encode(&digest(Domain::FormerName, name.as_bytes()).0[..4]);
    format!("{}_{hash}", &name[..name.floor_char_boundary(Catalogue::NAME_BYTES_MAX - hash.len() - 1)])
}
