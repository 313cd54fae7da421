//! What a schema lets one member do to the writes and answers of the others. It cannot be changed after the founding.

use troth_model::{Catalogue, ColumnId, Comparison, Condition, Era, Expression, Index, RuleKind, Table, Type, row};

/// So many characters can fill a row.
const LONG_TEXT: usize = row::BYTES_MAX / 4;

/// Each names a weakness and its cure.
pub fn warnings(catalogue: &Catalogue) -> Vec<String> {
    let mut warnings = Vec::new();
    for table in catalogue.tables().iter().filter(|table| table.rules.iter().all(|rule| rule.kind != RuleKind::System))
    {
        match owner_of(table) {
            Some(owner) => {
                warnings.extend(shared_keys(catalogue, table, owner).chain(shared_sums(catalogue, table, owner)));
                warnings.extend(large_values(table).chain(blind_indexes(table, owner)));
            }
            None => warnings.push(format!(
                "Any member can change the others' rows in {}, or take their keys. Add a column for the member, and OWNED BY.",
                table.name
            )),
        }
        warnings.extend(foreign_references(catalogue, table));
    }
    warnings
}

fn owner_of(table: &Table) -> Option<ColumnId> {
    table.rules.iter().find_map(|rule| if let RuleKind::OwnedBy(owner) = rule.kind { Some(owner) } else { None })
}

fn keys(table: &Table) -> impl Iterator<Item = &[ColumnId]> {
    let uniques = table.rules.iter().filter_map(|rule| rule.kind.unique_columns());
    [&table.primary_key[..]].into_iter().chain(uniques)
}

/// Each foreign key into a table that has owners: the parent, its owner, and each column with the parent's that it matches.
fn references<'a>(
    catalogue: &'a Catalogue,
    table: &'a Table,
) -> impl Iterator<Item = (&'a Table, ColumnId, Vec<(ColumnId, ColumnId)>)> {
    table.rules.iter().filter_map(|rule| {
        let RuleKind::References { columns, parent, parent_columns } = &rule.kind else { return None };
        let parent = catalogue.table(*parent)?;
        Some((parent, owner_of(parent)?, columns.iter().copied().zip(parent_columns.iter().copied()).collect()))
    })
}

fn foreign_references<'a>(catalogue: &'a Catalogue, table: &'a Table) -> impl Iterator<Item = String> {
    references(catalogue, table).filter_map(|(parent, theirs, pairs)| {
        let is_own = owner_of(table).is_some_and(|ours| pairs.contains(&(ours, theirs)));
        (!is_own).then(|| {
            format!(
                "Any member can have another's DELETE from {} rejected, by a row of {} that refers to it. \
                Add the owners of both tables to that foreign key.",
                parent.name, table.name
            )
        })
    })
}

fn shared_sums<'a>(catalogue: &'a Catalogue, table: &'a Table, owner: ColumnId) -> impl Iterator<Item = String> {
    table.rules.iter().filter_map(move |rule| {
        let RuleKind::Balance(balance) = &rule.kind else { return None };
        (!tells_owner(catalogue, table, &balance.group_by, owner)).then(|| {
            format!(
                "Any member can have another's writes to {} rejected, by using up what the rule {} allows. Add {} to its FOR EACH.",
                table.name, rule.name, name(table, owner)
            )
        })
    })
}

fn shared_keys<'a>(catalogue: &'a Catalogue, table: &'a Table, owner: ColumnId) -> impl Iterator<Item = String> {
    let is_generated = |key: &[ColumnId]| {
        let mut columns = key.iter().map(|column| &table.columns[column.index()]);
        columns.any(|column| column.has_generated_default() && !column.kind.is_time())
    };
    keys(table).filter(move |key| !is_generated(key) && !tells_owner(catalogue, table, key, owner)).map(move |key| {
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
fn tells_owner(catalogue: &Catalogue, table: &Table, key: &[ColumnId], owner: ColumnId) -> bool {
    let is_owner = |side: &Expression| *side == Expression::Column(owner);
    let is_of_key = |side: &Expression| {
        let mut columns = (0..table.columns.len() as u8).map(ColumnId);
        columns.all(|column| key.contains(&column) || !side.mentions(column))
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
    // Or `key` singles out one row of a parent, whose owner the row must share. A NULL would lift that rule.
    key.contains(&owner)
        || references(catalogue, table).any(|(parent, theirs, pairs)| {
            let is_given = |column: &ColumnId| pairs.iter().any(|pair| pair.1 == *column && key.contains(&pair.0));
            pairs.contains(&(owner, theirs))
                && pairs.iter().all(|&(column, _)| column == owner || !table.columns[column.index()].nullable)
                && keys(parent).any(|parents_key| parents_key.iter().all(is_given))
        })
}

fn large_values(table: &Table) -> impl Iterator<Item = String> {
    let is_large = |kind: &Type| match kind {
        Type::Text { chars_max } => chars_max.is_none_or(|max| max as usize >= LONG_TEXT),
        Type::Char { length } => *length as usize >= LONG_TEXT,
        _ => *kind == Type::Bytes,
    };
    table.visible_columns().filter(move |(_, column)| is_large(&column.kind)).map(|(_, column)| {
        format!(
            "Any member can swell the others' answers with 64 KiB in each {}.{}. Use a short VARCHAR(n).",
            table.name, column.name
        )
    })
}

/// An index may leave the owner out of its summaries if another that starts alike has it.
fn blind_indexes(table: &Table, owner: ColumnId) -> impl Iterator<Item = String> {
    let start = |index: &Index| index.key(table)?.columns().next();
    let shows_owner = move |index: &&Index| index.layout(Era::Live).slot(owner).is_some();
    let is_covered =
        move |index: &Index| table.indexes.iter().filter(shows_owner).any(|other| start(other) == start(index));
    table.indexes.iter().skip(1).filter(move |index| !index.is_view() && !is_covered(index)).map(move |index| {
        let (index, owner) = (&index.name, name(table, owner));
        format!("Any member can put rows in the way of the others' searches of {index}. Add INCLUDE ({owner}) to it.")
    })
}

fn name(table: &Table, column: ColumnId) -> String {
    troth_sql::quoted_name(&table.columns[column.index()].name)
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

    #[test]
    fn each_way_to_spoil_anothers_writes_or_answers_is_named() {
        let parent = "CREATE TABLE p (id INT PRIMARY KEY, member INT, OWNED BY (member), CHECK (id % 100 = member));";
        let own = "OWNED BY (member), FOREIGN KEY (p, member) REFERENCES p (id, member)";
        let sum = "; ALTER TABLE t ADD CONSTRAINT few FOR EACH (p) CHECK (count(*) <= 5)";
        for (columns, more, words) in [
            (format!("p INT NOT NULL, {own}"), sum, None),
            (format!("p INT, {own}"), sum, Some("FOR EACH")),
            ("p INT NOT NULL, OWNED BY (member)".into(), sum, Some("FOR EACH")),
            ("p INT REFERENCES p, OWNED BY (member)".into(), "", Some("DELETE from p")),
            ("memo VARCHAR(100000), OWNED BY (member)".into(), "", Some("t.memo")),
            ("n INT".into(), "", Some("OWNED BY")),
        ] {
            let mut schema = troth_sql::Schema::new();
            let table = format!("CREATE TABLE t (id INT, member INT, PRIMARY KEY (id, member), {columns}){more}");
            schema.read(&format!("{parent} {table}")).unwrap();
            let said = warnings(&schema.finish());
            assert!(
                said.len() == words.iter().len() && words.is_none_or(|words| said[0].contains(words)),
                "{table}: {said:?}"
            );
        }
    }

    #[test]
    fn the_demos_schema_leaves_nothing_open() {
        assert_eq!(warnings(&troth_testkit::openhand::catalogue(troth_testkit::openhand::Rules::Safeguarded)), [""; 0]);
    }
}
