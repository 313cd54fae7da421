//! Enumerations, which can gain labels at their end. Every column of an enumeration holds a copy of its type.

use crate::{Table, Type};

impl Type {
    /// Empty unless it is an enumeration.
    pub fn labels(&self) -> &[String] {
        if let Self::Enum { labels, .. } = self { labels } else { &[] }
    }

    /// The enumeration of this name, if a column of `tables` has it.
    pub fn enumeration_in<'a>(tables: &'a [Table], name: &str) -> Option<&'a Self> {
        let mut kinds = tables.iter().flat_map(|table| &table.columns).map(|column| &column.kind);
        // A schema file may have given the name of a system table's enumeration to its own, which comes later.
        kinds.rfind(|kind| matches!(kind, Self::Enum { name: own, .. } if own == name))
    }

    /// This enumeration as `tables` have it, if it has gained labels there.
    pub fn grown_in<'a>(&self, tables: &'a [Table]) -> Option<&'a Self> {
        let Self::Enum { name, labels } = self else { return None };
        Self::enumeration_in(tables, name).filter(|newer| newer.labels().len() > labels.len() && newer.extends(self))
    }

    /// Whether every value of the `old` type means the same in this one.
    #[inline(never)]
    pub fn extends(&self, old: &Self) -> bool {
        match (self, old) {
            (Self::Enum { name, labels }, Self::Enum { name: old_name, labels: old_labels }) => {
                name == old_name && labels.starts_with(old_labels)
            }
            _ => self == old,
        }
    }
}

impl Table {
    /// Takes on the labels that its enumerations have gained in `tables`.
    pub fn follow_labels(&mut self, tables: &[Self]) {
        for column in &mut self.columns {
            if let Some(grown) = column.kind.grown_in(tables) {
                column.kind = grown.clone();
            }
        }
    }
}
