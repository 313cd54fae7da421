//! How validators hold a transaction to its [`Meaning`], with no more than every version of the rules can check.
//!
//! A name passes on only by a proposal, and an enacted proposal is a row that keeps its whole encoding. So a reader reports as read
//! the enacted proposals whose bytes take one of its names away. The match may be true by chance, which costs an abort, but it is
//! never missed. Any other proposal aborts nothing.

use troth_model::{
    Catalogue, ColumnId, Comparison, Condition, Dependency, Guard, Range, Statement, TableId, Version,
    system::{erasures, proposals},
    wire,
};

use super::{Meaning, Resolved, Unerased, name_of};

/// The first byte of a [`troth_model::Alteration::DropView`], which the view's name follows.
const DROP_VIEW_TAG: u8 = 7;

impl Meaning {
    /// What a transaction must report beside its ranges, which go by ids that nobody writes once their names have passed on.
    pub fn range_of_names(&self, catalogue: &Catalogue) -> Option<Range> {
        let (table, _) = catalogue.find(proposals::NAME).filter(|_| !self.names.is_empty())?;
        let is_enacted = Condition::Not(Condition::IsNull(proposals::ENACTED_AT).into());
        // A view that has gone from `catalogue` may have been materialized.
        let is_plain_view = |Resolved { name, object, .. }: &Resolved| {
            name_of(*object, catalogue) == Some(name) && catalogue.materialized_view_named(name).is_none()
        };
        // Each pattern counts against the quota, and `*` and ORMs name every column.
        let whole = Vec::from_iter(self.names.iter().filter_map(|it| self.table_named_whole(it.object, catalogue)));
        let is_covered = |it: &&Resolved| matches!(it.object, Dependency::Column(id, _) if whole.contains(&id));
        let patterns = self.names.iter().filter(|it| !is_covered(it)).map(|it| it.pattern(is_plain_view(it)));
        let patterns = patterns.chain(whole.iter().map(|&id| pattern_of_any_column(id)));
        let takes_name = Condition::Or(patterns.map(|it| Condition::Like(proposals::ENCODED, it)).collect());
        Some(Range { table, condition: Condition::And(vec![is_enacted, takes_name]), last: None })
    }

    /// The id of `object` if it is a table whose columns are all named, and a pattern can spell that id.
    fn table_named_whole(&self, object: Dependency, catalogue: &Catalogue) -> Option<TableId> {
        let Dependency::Table(id) = object else { return None };
        let is_named = |(column, _)| self.names.iter().any(|it| it.object == Dependency::Column(id, column));
        (id.0.to_le_bytes().is_ascii() && catalogue.table(id)?.visible_columns().all(is_named)).then_some(id)
    }

    /// The guard that fails if a value has been erased where the transaction relies on there being no erasure.
    pub fn guard_of_erasures(&self, catalogue: &Catalogue) -> Option<Statement> {
        let (ledger, _) = catalogue.find(erasures::NAME).filter(|_| !self.unerased.is_empty())?;
        let forbidden = self.unerased.iter().map(|&unerased| {
            let (table, rest) = match unerased {
                Unerased::Column(table, column) => {
                    (table, Condition::equal(erasures::COLUMN_ID, i64::from(column.0).into()))
                }
                Unerased::TableAfter(table, height) => {
                    (table, Condition::Compare(ColumnId::SINCE, Comparison::Greater, Version::end_of(height).0.into()))
                }
            };
            Condition::And(vec![Condition::equal(erasures::TABLE_ID, i64::from(table.0).into()), rest])
        });
        Some(Statement::Guard(Guard::of_count(ledger, Condition::Or(forbidden.collect()), 0)))
    }
}

impl Resolved {
    /// A pattern for LIKE that every proposal matches by which this name comes to mean another object.
    ///
    /// A table or a column must first lose its name, by a [`troth_model::Renaming`], and a plain view by a `DropView`. Any other view
    /// can lose its name without that being spelt out, but not the object that takes it.
    fn pattern(&self, is_plain_view: bool) -> String {
        let mut bytes = match self.object {
            Dependency::Table(id) => wire::encode(&(id, None::<ColumnId>)),
            Dependency::Column(id, column) => wire::encode(&(id, Some(column))),
            Dependency::View(_) => Vec::from_iter(is_plain_view.then_some(DROP_VIEW_TAG)),
        };
        bytes.extend(wire::encode(&(self.name.len() as u32)));
        // A pattern is UTF-8, so it can spell only the bytes after the last one that is not ASCII.
        let spelt = bytes.rsplit(|byte| !byte.is_ascii()).next().unwrap_or_default();
        pattern_around(spelt, &self.name, "%")
    }
}

/// It matches the [`troth_model::Renaming`] of any column of the table. The two wildcards stand for the column's id and the length of
/// its name, which are ASCII.
fn pattern_of_any_column(table: TableId) -> String {
    pattern_around(&wire::encode(&(table, true)), "", "__\0\0\0%")
}

/// It matches anything, then `ascii` and `name` as they are, and then the pattern `rest`.
fn pattern_around(ascii: &[u8], name: &str, rest: &str) -> String {
    let mut pattern = String::from("%");
    for letter in ascii.iter().map(|&byte| char::from(byte)).chain(name.chars()) {
        pattern.extend(matches!(letter, '%' | '_' | '\\').then_some('\\').into_iter().chain([letter]));
    }
    pattern + rest
}

#[test]
fn a_pattern_finds_the_renaming_of_its_object_among_any_bytes() {
    use troth_model::{Renaming, Value, row};
    let ids = [0, 9, b'%'.into(), b'\\'.into(), b'_'.into(), 127, 128, 0xc3, 256, 1023].map(TableId);
    let names = ["a", "50%_\\", "größe", &"x".repeat(b'%'.into())];
    for (table, column) in ids.into_iter().flat_map(|id| [None, Some(2), Some(b'_')].map(|it| (id, it.map(ColumnId)))) {
        for name in names {
            let object = column.map_or(Dependency::Table(table), |column| Dependency::Column(table, column));
            let pattern = Resolved { name: name.into(), object, is_written: true }.pattern(false);
            let matches = |pattern: &str, from: &str| {
                let renaming = wire::encode(&Renaming { table, column, from: from.into(), to: "other".into() });
                let encoded = Value::Bytes([&[0xf0, 0xb8, 1], &renaming[..], &[0x80]].concat());
                Condition::Like(ColumnId(0), pattern.into()).selects(&row::cells(&[encoded]))
            };
            assert!(matches(&pattern, name) && !matches(&pattern, &format!("{name}s")), "{table:?} {column:?} {name}");
            if table.0.to_le_bytes().is_ascii() {
                assert_eq!(
                    matches(&pattern_of_any_column(table), name),
                    column.is_some(),
                    "{table:?} {column:?} {name}"
                );
            }
        }
    }
}
