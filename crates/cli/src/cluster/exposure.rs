//! What a schema lets one member do to the writes and answers of the others. It cannot be changed after the founding.

use troth_model::{Catalogue, ColumnId, Comparison, Condition, Era, Expression, Index, RuleKind, Table, Type};

/// Each names a weakness and its cure. Tables without an owner are left out, since any member may change all their rows.
pub fn warnings(catalogue: &Catalogue) -> Vec<String> {
    let mut warnings = Vec::new();
    for table in catalogue.tables() {
        let owner =
            |rule: &troth_model::Rule| if let RuleKind::OwnedBy(owner) = rule.kind { Some(owner) } else { None };
        if let Some(owner) = table.rules.iter().find_map(owner) {
            warnings.extend(shared_keys(table, owner).chain(large_values(table)).chain(blind_indexes(table, owner)));
        }
    }
    warnings
}

fn shared_keys(table: &Table, owner: ColumnId) -> impl Iterator<Item = String> {
    let uniques =
        table.rules.iter().filter_map(|rule| if let RuleKind::Unique(key) = &rule.kind { Some(key) } else { None });
    [&table.primary_key].into_iter().chain(uniques).filter(move |key| !tells_owner(table, key, owner)).map(move |key| {
        let (names, owner) = (Vec::from_iter(key.iter().map(|&column| name(table, column))), name(table, owner));
        let cure = match key.iter().find(|column| table.columns[column.index()].kind.is_integer()) {
            Some(&column) => {
                format!("Give each member its own, as with CHECK ({} % 100 = {owner})", name(table, column))
            }
            None => format!("Add {owner} to that key"),
        };
        format!(
            "Any member can have another's INSERT into {} rejected, by taking its ({}) first. {cure}.",
            table.name,
            names.join(", ")
        )
    })
}

/// Whether two rows that agree in `key` must have the same owner.
fn tells_owner(table: &Table, key: &[ColumnId], owner: ColumnId) -> bool {
    let is_owner = |side: &Expression| *side == Expression::Column(owner);
    let is_of_key = |side: &Expression| {
        let mut columns = (0..table.columns.len() as u8).map(ColumnId);
        columns.all(|column| key.contains(&column) || !mentions(side, column))
    };
    let mut conditions = Vec::from_iter(
        table.rules.iter().filter_map(|rule| if let RuleKind::Check(check) = &rule.kind { Some(check) } else { None }),
    );
    while let Some(condition) = conditions.pop() {
        match condition {
            Condition::And(parts) => conditions.extend(parts),
            Condition::Formula(a, Comparison::Equal, b)
                if is_owner(a) && is_of_key(b) || is_owner(b) && is_of_key(a) =>
            {
                return true;
            }
            _ => {}
        }
    }
    key.contains(&owner)
}

fn mentions(expression: &Expression, wanted: ColumnId) -> bool {
    match expression {
        Expression::Column(column) => *column == wanted,
        Expression::Value(_) => false,
        Expression::StartOf(_, time) => mentions(time, wanted),
        Expression::Arithmetic(_, a, b) | Expression::Bounded(_, _, a, b) => mentions(a, wanted) || mentions(b, wanted),
    }
}

fn large_values(table: &Table) -> impl Iterator<Item = String> {
    table.declared().iter().filter(|column| matches!(column.kind, Type::Text { chars_max: None } | Type::Bytes)).map(
        |column| {
            format!(
                "Any member can swell the others' answers with 64 KiB in each {}.{}. Use VARCHAR(n).",
                table.name, column.name
            )
        },
    )
}

/// An index may leave the owner out of its summaries if another that starts alike has it.
fn blind_indexes(table: &Table, owner: ColumnId) -> impl Iterator<Item = String> {
    let start = |index: &Index| index.key(table)?.columns().next();
    let shows_owner = move |index: &&Index| index.layout(Era::Live).slot(owner).is_some();
    let is_covered =
        move |index: &Index| table.indexes.iter().filter(shows_owner).any(|other| start(other) == start(index));
    table.indexes.iter().skip(1).filter(move |index| !is_covered(index)).map(move |index| {
        let (index, owner) = (&index.name, name(table, owner));
        format!("Any member can put rows in the way of the others' searches of {index}. Add INCLUDE ({owner}) to it.")
    })
}

fn name(table: &Table, column: ColumnId) -> &str {
    &table.columns[column.index()].name
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_is_safe_only_if_it_decides_the_owner() {
        for (rules, shared) in [
            ("PRIMARY KEY (id)", 1),
            ("PRIMARY KEY (id, member)", 0),
            ("PRIMARY KEY (id), CHECK (id >= 0 AND member = id / 1000)", 0),
            ("PRIMARY KEY (id), CHECK (id % 100 = member), UNIQUE (n)", 1),
            ("PRIMARY KEY (id), CHECK (id % 100 = member OR n = 1)", 1),
            ("PRIMARY KEY (id), CHECK (id % 100 + n = member)", 1),
            ("PRIMARY KEY (id), CHECK (id % 100 >= member)", 1),
        ] {
            let mut schema = troth_sql::Schema::new();
            schema.read(&format!("CREATE TABLE t (id INT, member INT, n INT, OWNED BY (member), {rules})")).unwrap();
            assert_eq!(
                warnings(&schema.finish()).iter().filter(|one| one.contains("INSERT")).count(),
                shared,
                "{rules}"
            );
        }
    }
}
