//! Tables and rows in PostgreSQL's words.
//!
//! Members choose the names and the text, and the script runs with its loader's rights. So every name and value is quoted
//! here, and the text of a view, which PostgreSQL might read otherwise than Troth does, is only ever a comment.

use super::{
    names::{TakenNames, shortened, with_free_names},
    portable::{has_long_label, is_portable_rule, portable_key},
};
use std::{
    collections::BTreeMap,
    io::{self, Write},
};
use troth_describe::schema as describe;
use troth_model::{Catalogue, Column, ColumnId, Datum, IndexState, RuleKind, Table, Type};
use troth_sql::spell;

/// The settings by which a script must be read. A role's time limits would cut a long copy short.
pub const SETTINGS: &str = "SET client_encoding = 'UTF8';\nSET standard_conforming_strings = on;\nSET timezone = 'UTC';\n\
                            SET search_path = pg_catalog, public;\nSET statement_timeout = 0;\nSET lock_timeout = 0;\n\
                            SET idle_in_transaction_session_timeout = 0;\n\
                            DO $$BEGIN SET transaction_timeout = 0; EXCEPTION WHEN undefined_object THEN END$$;\n";

/// What follows the type of a column of text.
pub const COLLATE: &str = " COLLATE public.troth_text";

/// Troth orders text by its code points, and takes the case of letters from Unicode. `COLLATE "C"` would know only ASCII letters,
/// and no other such collation has the same name everywhere. So this makes one from the first that the server has.
pub const CREATE_COLLATION: &str = "DO $$DECLARE definition text; BEGIN
    FOREACH definition IN ARRAY ARRAY['FROM pg_c_utf8', '(lc_collate = ''C'', lc_ctype = ''C.utf8'')',
        '(lc_collate = ''C'', lc_ctype = ''en_US.UTF-8'')', 'FROM \"C\"'] LOOP
        EXIT WHEN EXISTS (SELECT FROM pg_collation WHERE collname = 'troth_text' AND collnamespace = 'public'::regnamespace);
        BEGIN EXECUTE 'CREATE COLLATION public.troth_text ' || definition;
        EXCEPTION WHEN undefined_object OR invalid_parameter_value OR feature_not_supported THEN END;
    END LOOP;
END$$;\n";

/// A table, with those of its columns that are dumped.
pub struct Export<'a> {
    /// The table under Troth's names.
    pub source: &'a Table,
    /// The same under PostgreSQL's.
    table: Table,
    columns: Vec<ColumnId>,
    /// The name of each identity column's sequence.
    sequences: BTreeMap<ColumnId, String>,
    has_history: bool,
}

impl<'a> Export<'a> {
    pub fn new(source: &'a Table, tables: &[Table], taken: &mut TakenNames, has_history: bool) -> Self {
        let shown = source.visible_columns().map(|(id, _)| id);
        let versions = [ColumnId::SINCE, ColumnId::UNTIL].into_iter().filter(|_| has_history);
        let mut table = with_free_names(source, tables);
        // PostgreSQL makes the index of a UNIQUE by itself.
        for rule in &source.rules {
            let Some(columns) = rule.kind.unique_columns() else { continue };
            let serving = (1..table.indexes.len()).filter(|&place| {
                let index = &table.indexes[place];
                index.is_ready() && index.condition.is_none() && portable_key(index, source).as_deref() == Some(columns)
            });
            if let Some(place) = serving.min_by_key(|&place| table.indexes[place].name != rule.name) {
                table.indexes[place].state = IndexState::Dropped;
            }
        }
        for rule in &mut table.rules {
            rule.name = if rule.kind.is_unique() { taken.take(&rule.name) } else { shortened(&rule.name) };
        }
        for index in table.indexes.iter_mut().filter(|index| index.is_ready() && !index.is_view()) {
            index.name = taken.take(&index.name);
        }
        let identities = source.visible_columns().filter(|(_, column)| column.is_identity());
        let sequences = identities.map(|(id, it)| (id, taken.take(&format!("{}_{}_seq", source.name, it.name))));
        Self { source, table, sequences: sequences.collect(), columns: shown.chain(versions).collect(), has_history }
    }

    /// The columns as a query of Troth names them.
    pub fn select_list(&self) -> String {
        names(self.source, &self.columns)
    }

    pub fn column_list(&self) -> String {
        names(&self.table, &self.columns)
    }

    pub fn key_list(&self) -> String {
        names(&self.table, &self.table.primary_key)
    }

    /// The rows must follow, and then a line with `\.`.
    pub fn create_and_copy(&self) -> String {
        let declaration = |(column, id): (&Column, &ColumnId)| {
            let null = if column.nullable { "" } else { " NOT NULL" };
            let default = match spell::default(column).filter(|_| !self.has_history) {
                Some(_) if column.is_identity() => {
                    format!(" GENERATED ALWAYS AS IDENTITY (SEQUENCE NAME public.{})", identifier(&self.sequences[id]))
                }
                Some(value) => format!(" DEFAULT {value}"),
                None => String::new(),
            };
            format!("    {} {}{null}{default}", identifier(&column.name), type_name(&column.kind))
        };
        let (name, columns) =
            (self.name(), Vec::from_iter(self.columns().zip(&self.columns).map(declaration)).join(",\n"));
        format!("\nCREATE TABLE {name} (\n{columns}\n);\nCOPY {name} ({}) FROM stdin;\n", self.column_list())
    }

    /// The primary key, the indexes on plain columns, and all rules but the foreign keys.
    pub fn keys_and_rules(&self) -> String {
        let (table, name) = (&self.table, self.name());
        let key = identifier(&table.indexes[0].name);
        let mut script = format!("\nALTER TABLE {name} ADD CONSTRAINT {key} PRIMARY KEY ({});\n", self.key_list());
        for rule in &table.rules {
            let (own, words) = (identifier(&rule.name), || describe::rule(rule, table, &[]));
            script += &match &rule.kind {
                RuleKind::References { .. } | RuleKind::Actions(_) => continue,
                kind if !is_portable_rule(kind, table) => {
                    comment(&format!("Only Troth enforces {}: {}", rule.name, words()))
                }
                RuleKind::Check(_) | RuleKind::TextCheck { .. } => {
                    // An erased value need not meet it.
                    let is_erasable = table.erasable_columns().any(|erasable| rule.kind.reads(erasable.column));
                    let validity = if is_erasable { " NOT VALID" } else { "" };
                    attempt(&format!("ALTER TABLE {name} ADD CONSTRAINT {own} {}{validity}", words()))
                }
                RuleKind::Unique(columns) => {
                    attempt(&format!("ALTER TABLE {name} ADD CONSTRAINT {own} UNIQUE ({})", names(table, columns)))
                }
                kind => attempt(&format!("CREATE UNIQUE INDEX {own} ON {name} ({})", spell::unique_key(table, kind))),
            };
        }
        for (_, index) in table.ready_indexes().skip(1) {
            let (own, condition) = (identifier(&index.name), describe::condition(table, index));
            script += &match portable_key(index, table) {
                Some(columns) => {
                    attempt(&format!("CREATE INDEX {own} ON {name} ({}){condition}", names(table, &columns)))
                }
                None => comment(&format!("Only Troth has {} ({}){condition}", index.name, describe::key(table, index))),
            };
        }
        script
    }

    pub fn foreign_keys(&self, catalogue: &Catalogue) -> String {
        let tables = Vec::from_iter(catalogue.tables().iter().map(|table| with_free_names(table, catalogue.tables())));
        let mut script = String::new();
        for rule in &self.table.rules {
            let RuleKind::References { parent, parent_columns, .. } = &rule.kind else { continue };
            let parent = &tables[usize::from(parent.0)];
            let is_same = |key: &[ColumnId]| {
                key.len() == parent_columns.len() && key.iter().all(|column| parent_columns.contains(column))
            };
            // Troth lets the columns include a key, where PostgreSQL wants them to be one.
            if !is_same(&parent.primary_key)
                && !parent.rules.iter().any(|rule| matches!(&rule.kind, RuleKind::Unique(key) if is_same(key)))
            {
                let (name, columns) = (identifier(&parent.name), names(parent, parent_columns));
                script += &attempt(&format!("ALTER TABLE public.{name} ADD UNIQUE ({columns})"));
            }
            let (own, words) = (identifier(&rule.name), describe::rule(rule, &self.table, &tables));
            let actions = self.table.actions_of(rule);
            script += &attempt(&format!("ALTER TABLE {} ADD CONSTRAINT {own} {words}{actions}", self.name()));
        }
        script
    }

    pub fn identities(&self) -> impl Iterator<Item = ColumnId> {
        self.columns.iter().copied().filter(|id| self.table.columns[id.index()].is_identity())
    }

    pub fn restart_identity(&self, column: ColumnId, next: i128) -> String {
        attempt(&format!("ALTER TABLE {} ALTER {} RESTART WITH {next}", self.name(), names(&self.table, &[column])))
    }

    pub fn column_ids(&self) -> &[ColumnId] {
        &self.columns
    }

    pub fn columns(&self) -> impl Iterator<Item = &Column> {
        self.columns.iter().map(|id| &self.table.columns[id.index()])
    }

    pub fn name(&self) -> String {
        format!("public.{}", identifier(&self.table.name))
    }
}

/// The start of a dump's transaction, and the collation and the enumerations that the tables use.
pub fn opening(exports: &[Export]) -> String {
    let mut script = format!("{SETTINGS}BEGIN;\n{CREATE_COLLATION}");
    let mut made = Vec::new();
    for column in exports.iter().flat_map(Export::columns) {
        if let Type::Enum { name, labels } = &column.kind
            && !has_long_label(&column.kind)
            && !made.contains(&name)
        {
            made.push(name);
            let labels = Vec::from_iter(labels.iter().map(|label| literal(label))).join(", ");
            script += &format!("CREATE TYPE {} AS ENUM ({labels});\n", type_name(&column.kind));
        }
    }
    script
}

/// The comments on the dumped tables, and the views.
pub fn annotations(catalogue: &Catalogue, exports: &[Export]) -> String {
    let mut script = String::from("\n");
    for note in &catalogue.annotations().comments {
        let Some(export) = exports.iter().find(|export| export.table.name == note.relation) else { continue };
        let object = match note.column.as_ref().map(|name| export.source.column(name)) {
            Some(Some(column)) if export.columns.contains(&column) => {
                format!("COLUMN {}.{}", export.name(), names(&export.table, &[column]))
            }
            Some(_) => continue,
            None => format!("TABLE {}", export.name()),
        };
        script += &attempt(&format!("COMMENT ON {object} IS {}", literal(&note.text)));
    }
    for view in catalogue.annotations().listed_views() {
        script += &comment(&format!("Troth has the view {}:\n{}", view.name, view.query));
    }
    script
}

/// One line in the text format of `COPY`.
pub fn write_row(out: &mut impl Write, row: &[Datum]) -> io::Result<()> {
    for (n, datum) in row.iter().enumerate() {
        out.write_all(if n == 0 { b"" } else { b"\t" })?;
        match datum {
            Datum::Null => out.write_all(br"\N")?,
            Datum::Bytes(_) => write!(out, "\\{datum}")?,
            Datum::Text(text) => {
                for byte in text.bytes() {
                    match byte {
                        b'\\' => out.write_all(br"\\")?,
                        ..b' ' => write!(out, "\\{byte:03o}")?,
                        _ => out.write_all(&[byte])?,
                    }
                }
            }
            _ => write!(out, "{datum}")?,
        }
    }
    out.write_all(b"\n")
}

pub fn identifier(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

pub fn comment(text: &str) -> String {
    text.split(['\n', '\r', '\0']).map(|line| format!("-- {line}\n")).collect()
}

/// A statement that the rows can do without. If PostgreSQL refuses its words or the rows, it only warns. A full disk or the like
/// still fails the load.
fn attempt(statement: &str) -> String {
    // A proposal that was made by hand can put a NUL in a pattern. psql would drop the rest of that line, with the closing
    // quotes, and so read the text of a later statement as commands.
    if statement.contains('\0') {
        return comment(&format!("Left out, since it holds a NUL byte: {statement}"));
    }
    const REFUSED: &str = "syntax_error_or_access_rule_violation OR feature_not_supported OR data_exception \
                           OR integrity_constraint_violation OR program_limit_exceeded";
    let body = format!(
        "DECLARE s text := {}; BEGIN EXECUTE s; EXCEPTION WHEN {REFUSED} THEN RAISE WARNING 'left out: %: %', s, SQLERRM; END",
        dollar_quoted(statement)
    );
    format!("DO {};\n", dollar_quoted(&body))
}

pub fn dollar_quoted(text: &str) -> String {
    let tag = (0..).map(|n| format!("$q{n}")).find(|tag| !text.contains(tag)).expect("a text lacks some tag");
    format!("{tag}${text}{tag}$")
}

pub fn literal(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

pub fn names(table: &Table, columns: &[ColumnId]) -> String {
    Vec::from_iter(columns.iter().map(|column| identifier(&table.columns[column.index()].name))).join(", ")
}

pub fn type_name(kind: &Type) -> String {
    match kind {
        _ if has_long_label(kind) => format!("TEXT{COLLATE}"),
        Type::Enum { name, .. } => format!("public.{}", identifier(name)),
        _ if kind.is_text() => format!("{kind}{COLLATE}"),
        _ => kind.to_string(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use troth_model::Condition;

    #[test]
    fn a_check_quotes_a_name_that_only_postgresql_reserves() {
        let mut schema = troth_sql::Schema::new();
        schema.read("CREATE TABLE t (id INT PRIMARY KEY, system_user TEXT CHECK (system_user <> ''))").unwrap();
        let table = schema.finish().find("t").unwrap().1.clone();
        let script = Export::new(&table, &[], &mut TakenNames::new(&[]), false).keys_and_rules();
        assert!(script.contains(r#"CHECK ("system_user" <> '')"#), "{script}");
    }

    #[test]
    fn a_nul_in_a_pattern_or_a_comment_never_reaches_psql() {
        let mut schema = troth_sql::Schema::new();
        schema.read("CREATE TABLE t (id INT PRIMARY KEY, s TEXT CHECK (s LIKE 'a%'))").unwrap();
        let mut table = schema.finish().find("t").unwrap().1.clone();
        table.rules[0].kind = RuleKind::Check(Condition::Like(table.column("s").unwrap(), "a\0b".into()));
        let script = Export::new(&table, &[], &mut TakenNames::new(&[]), false).keys_and_rules();
        assert!(script.ends_with("LIKE 'a\n-- b')\n") && !script.contains("DO "), "{script}");
        assert_eq!(comment("a\0b"), "-- a\n-- b\n");
    }
}
