//! Schema files to a catalogue. A constraint that servers could not enforce is refused, never ignored.

mod alteration;
mod annotation;
mod change;
mod constraint;
mod dropping;
mod erasure;
pub mod key;
mod materialized;
mod proposal;
mod table;
mod types;
mod views;

use std::collections::BTreeSet;

use troth_model::{
    Annotations, Catalogue, ColumnId, Condition, Index, KeyPart, Rule, RuleKind, Rules, Table, Term, Type, system,
};

use crate::bind::{Binder, find_table};
use crate::error::{Checked, ErrorKind, Mistake, Span, excerpt};
use crate::syntax::{CreateIndex, Definition, Name, TypeName};
use crate::{Dialect, SqlError, Zone, bind, grammar};

pub use proposal::change_of_schema;
pub(crate) use proposal::schema_change;
pub(crate) use types::built_in_type;
pub use views::has_same_view;

/// A catalogue in the making. Later files may use the types and tables of earlier ones.
#[derive(Clone, Debug)]
pub struct Schema {
    rules: &'static Rules,
    tables: Vec<Table>,
    enumerations: Vec<Type>,
    annotations: Annotations,
    /// The names that the file being read gives to indexes. The index of a UNIQUE takes another.
    index_names: BTreeSet<String>,
    is_proposal: bool,
    /// That of the session which proposes a change.
    zone: Zone,
}

impl Default for Schema {
    fn default() -> Schema {
        Schema::with_rules(Rules::NEWEST)
    }
}

impl Schema {
    /// The schema of a new network.
    pub fn new() -> Schema {
        Schema::default()
    }

    /// The schema of a network that is founded under `rules`. Under released rules, a file always gives the same catalogue.
    pub fn with_rules(rules: &'static Rules) -> Schema {
        Schema {
            rules,
            tables: system::tables(),
            enumerations: Vec::new(),
            annotations: Annotations::default(),
            index_names: BTreeSet::new(),
            is_proposal: false,
            zone: Zone::Utc,
        }
    }

    /// Adds all of one file's definitions, or none.
    pub fn read(&mut self, text: &str) -> Result<(), SqlError> {
        let text = grammar::without_dump_spellings(text);
        *self = self.clone().with(&text).map_err(|mistake| mistake.within(&text))?;
        Ok(())
    }

    pub fn finish(self) -> Catalogue {
        Catalogue::with_rules(self.rules, self.tables).with_annotations(self.annotations)
    }

    fn with(mut self, text: &str) -> Checked<Schema> {
        let dialect = if self.rules.reserves_transaction_words { Dialect::V2 } else { Dialect::V1 };
        let mut definitions = grammar::definitions(dialect, text)?;
        grammar::gather_primary_keys(&mut definitions);
        let names = definitions.iter().filter_map(|definition| match definition {
            Definition::Index(index) if !index.if_not_exists => index.name.as_ref(),
            _ => None,
        });
        self.index_names = names.map(|name| name.text.clone()).collect();
        for definition in &definitions {
            self.annotate(definition, text)?;
            self.define(definition)?;
        }
        Ok(self)
    }

    /// Applies what `definition` does to types and tables. Views and comments are left to [`Self::annotate`].
    fn define(&mut self, definition: &Definition) -> Checked<()> {
        let name = match definition {
            Definition::Enumeration { name, labels } => self.create_enumeration(name, labels).map(|()| name),
            Definition::Table(table) => self.create_table(table).map(|()| &table.name),
            Definition::Alter(alter) => self.alter_table(alter).map(|()| &alter.name),
            Definition::Index(index) => self.create_index(index).map(|()| &index.table),
            Definition::View { name, .. }
            | Definition::MaterializedView { name, .. }
            | Definition::Comment { relation: name, .. } => Ok(name),
        }?;
        self.check_erasures(name.span)?;
        if Catalogue::encoded_len(self.rules, &self.tables, &self.annotations) > Catalogue::BYTES_MAX {
            return Err(name.span.mistake("the schema has grown too large to send to a phone", "declare less"));
        }
        Ok(())
    }

    fn create_enumeration(&mut self, name: &Name, written: &[Name]) -> Checked<()> {
        let as_type = TypeName { name: name.clone(), is_bare: true, modifiers: Vec::new() };
        if self.find_type(&as_type).is_ok() {
            return Err(taken("type", name));
        }
        let mut seen = BTreeSet::new();
        if let Some(repeated) = written.iter().find(|label| !seen.insert(&label.text)) {
            return Err(taken("label", repeated));
        }
        written.iter().try_for_each(|label| self.check_label(label))?;
        let labels = Vec::from_iter(written.iter().map(|label| label.text.clone())).into();
        self.enumerations.push(Type::Enum { name: name.text.clone(), labels });
        Ok(())
    }

    /// PostgreSQL refuses a longer label. A schema file may still have one, since it must give the catalogue that it always has.
    fn check_label(&self, label: &Name) -> Checked<()> {
        if self.is_proposal && label.text.len() > Catalogue::NAME_BYTES_MAX {
            let problem = format!("a label has at most {} bytes", Catalogue::NAME_BYTES_MAX);
            return Err(label.span.mistake(problem, "use a shorter one").of(ErrorKind::InvalidArgument));
        }
        Ok(())
    }

    fn find_type(&self, written: &TypeName) -> Checked<Type> {
        let is_named = |kind: &&Type| matches!(kind, Type::Enum { name, .. } if *name == written.name.text);
        self.enumerations.iter().find(is_named).cloned().map_or_else(|| types::column_type(written, self.rules), Ok)
    }

    fn create_index(&mut self, index: &CreateIndex) -> Checked<()> {
        if let Some(name) = index.name.as_ref().filter(|name| self.has_index(&name.text)) {
            return if index.if_not_exists { Ok(()) } else { Err(taken("index", name)) };
        }
        let (id, table) = find_table(&self.tables, &index.table)?;
        refuse_system_name(&index.table)?;
        let mut table = table.clone();
        let parts = key::parts(&index.key, &table)?;
        let cases = Vec::from_iter(index.key.iter().map(|part| key::folded(part).map(|(case, _)| case)));
        if cases.iter().any(Option::is_some) && !self.rules.has_text_rules {
            let problem = format!("an index cannot use lower() under version {} of the rules", self.rules.version);
            return Err(index.table.span.mistake(problem, "index the column itself").of(ErrorKind::Unsupported));
        }
        let include = bind::find_columns(&table, &index.include)?;
        let condition = self.index_condition(index, &table)?;
        let name = self.add_index(&mut table, index.name.as_ref(), &parts, &include, condition, index.table.span)?;
        if index.unique {
            let columns = parts.iter().zip(&index.key).map(|(part, written)| match part {
                KeyPart::One(Term::Column(column)) => Ok(*column),
                _ => Err(written.span.mistake("only plain columns can be unique", "drop UNIQUE")),
            });
            let columns: Vec<_> = columns.collect::<Checked<_>>()?;
            // A column that is also there as it is must agree exactly.
            let is_only_folded =
                |column: ColumnId| columns.iter().zip(&cases).all(|(other, case)| *other != column || case.is_some());
            let folded = columns.iter().zip(&cases).filter_map(|(&column, case)| Some((column, (*case)?)));
            let folded = Vec::from_iter(folded.filter(|(column, _)| is_only_folded(*column)));
            let kind = if folded.is_empty() {
                RuleKind::Unique(columns)
            } else if self.rules.has_unicode_case {
                RuleKind::UniqueIgnoringUnicodeCase { columns, folded }
            } else {
                RuleKind::UniqueIgnoringCase { columns, folded: folded.into_iter().map(|(column, _)| column).collect() }
            };
            self.check_enforceable(&kind, &table, index.table.span)?;
            table.rules.push(Rule { name, kind });
        }
        self.tables[usize::from(id.0)] = table;
        Ok(())
    }

    /// One that allows the expressions of `rules`. A proposal is bound only once, so its text is never frozen.
    fn binder<'a>(&self, rules: &'static Rules) -> Binder<'a> {
        let binder = Binder::under(rules, self.rules.alphabet()).declared_in(self.zone);
        if self.is_proposal || self.rules.binds_schema_in_dialect_4 { binder } else { binder.frozen() }
    }

    /// One for what validators keep and evaluate.
    fn binder_for_validators<'a>(&self, rules: &'static Rules) -> Binder<'a> {
        self.binder(rules).needing_marks(self.is_proposal || self.rules.refuses_absent_marks)
    }

    fn index_condition(&self, index: &CreateIndex, table: &Table) -> Checked<Option<Condition>> {
        let Some(written) = &index.condition else { return Ok(None) };
        let unsupported = |problem: &str, hint| Err(written.span.mistake(problem, hint).of(ErrorKind::Unsupported));
        if !self.rules.has_partial_indexes {
            return unsupported("under this network's rules, an index holds every row of its table", "drop the WHERE");
        } else if index.unique {
            return unsupported(
                "a partial index cannot be unique",
                "use FOR EACH (columns) CHECK (count(*) FILTER (WHERE ...) <= 1)",
            );
        }
        let mut binder = self.binder_for_validators(Rules::NEWEST);
        binder.see(&table.name, table);
        let condition = binder.filter(Some(written))?;
        if !Index::may_have(&condition) {
            return unsupported(
                "an index's condition must be short, and may not read `_since` or `_until`",
                "use a few comparisons of declared columns",
            );
        }
        Ok(Some(condition))
    }

    /// Returns the index's name.
    fn add_index(
        &self,
        table: &mut Table,
        name: Option<&Name>,
        parts: &[KeyPart],
        include: &[ColumnId],
        condition: Option<Condition>,
        span: Span,
    ) -> Checked<String> {
        if table.indexes.len() == Catalogue::INDEXES_MAX {
            return Err(span.mistake(
                format!("a table has at most {} indexes", Catalogue::INDEXES_MAX),
                "declare fewer; dropped ones count too",
            ));
        }
        if parts.len() > key::PARTS_MAX {
            return Err(
                span.mistake(format!("an index's key has at most {} parts", key::PARTS_MAX), "use fewer columns")
            );
        }
        let mut columns: Vec<_> = parts.iter().flat_map(|part| part.terms()).map(Term::column).collect();
        let is_taken = |name: &str| self.has_index(name) || table.indexes.iter().any(|index| is_named(index, name));
        let name = match name {
            Some(name) if is_taken(&name.text) => return Err(taken("index", name)),
            Some(name) => name.text.clone(),
            None => fresh_name(table, &columns, "idx", is_taken),
        };
        columns.extend(include);
        match condition {
            Some(condition) => table.add_partial_index(&name, parts, &columns, condition),
            None => table.add_index(&name, parts, &columns),
        }
        Ok(name)
    }

    fn has_index(&self, name: &str) -> bool {
        self.tables.iter().flat_map(|table| &table.indexes).any(|index| is_named(index, name))
    }
}

/// A dropped index has given up its name.
fn is_named(index: &Index, name: &str) -> bool {
    index.name == name && !index.is_dropped()
}

/// As PostgreSQL would name it: `entries_fund_idx`, then `entries_fund_idx1`.
fn fresh_name(table: &Table, columns: &[ColumnId], suffix: &str, is_taken: impl Fn(&str) -> bool) -> String {
    let columns: String = columns.iter().map(|column| format!("_{}", table.columns[column.index()].name)).collect();
    let stem = format!("{}{columns}_{suffix}", table.name);
    let mut names = std::iter::once(stem.clone()).chain((1..).map(|n| format!("{stem}{n}")));
    names.find(|name| !is_taken(name)).expect("the names never run out")
}

fn refuse_system_name(name: &Name) -> Checked<()> {
    if name.text.starts_with(system::PREFIX) {
        let problem = format!("tables whose names start with {} are the network's own", system::PREFIX);
        return Err(name.span.mistake(problem, "use another name"));
    }
    Ok(())
}

fn taken(what: &str, name: &Name) -> Mistake {
    name.span.mistake(format!("the {what} `{}` exists already", excerpt(&name.text)), "use another name")
}
