//! Moves each primary key and identity to the statement that creates its table.

use std::collections::{BTreeMap, BTreeSet};

use crate::syntax::{AlterTable, Constraint, CreateTable, Definition, Rule};

/// `pg_dump` adds them by ALTER TABLE, but the primary index depends on both. So they move to its CREATE.
pub fn gather_primary_keys<'a>(definitions: impl IntoIterator<Item = &'a mut Definition>) {
    let mut definitions = Vec::from_iter(definitions);
    let mut keys = BTreeMap::<String, Vec<Constraint>>::new();
    let created: BTreeSet<_> =
        definitions.iter_mut().filter_map(|it| as_table(it)).map(|table| table.name.text.clone()).collect();
    for definition in definitions.iter_mut() {
        if let Definition::Alter(AlterTable { name, constraints }) = definition
            && created.contains(&name.text)
        {
            let adds_column = constraints.iter().any(|constraint| matches!(constraint.rule, Rule::NewColumn(_)));
            let is_key = |constraint: &mut Constraint| match constraint.rule {
                Rule::Identity(_) => !adds_column,
                _ => matches!(constraint.rule, Rule::PrimaryKey { .. }),
            };
            keys.entry(name.text.clone()).or_default().extend(constraints.extract_if(.., is_key));
        }
    }
    for table in definitions.iter_mut().filter_map(|it| as_table(it)) {
        table.constraints.extend(keys.remove(&table.name.text).unwrap_or_default());
    }
}

fn as_table(definition: &mut Definition) -> Option<&mut CreateTable> {
    if let Definition::Table(table) = definition { Some(table) } else { None }
}
