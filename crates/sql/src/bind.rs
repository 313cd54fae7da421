//! Looks up names and checks types.

mod aggregate;
mod arithmetic;
mod batches;
mod call;
mod cast;
mod chars;
mod claim;
mod computed_write;
pub mod constants;
mod division;
mod erasure;
mod function;
mod generated;
mod governance;
mod group;
mod heading;
mod json;
mod labels;
mod literal;
mod moment;
mod nested;
mod noting;
mod parameter;
mod row;
mod scope;
mod select;
mod text;
mod unix_time;
mod value;
mod view;
mod write;
mod write_plan;
mod zone;

use std::cell::RefCell;
use std::ops::Range;
use std::sync::Arc;

use troth_model::{Alphabet, Catalogue, Column, ColumnId, Datum, Rules, Table, TableId, Type};

use self::zone::Calendar;
use crate::error::{Checked, ErrorKind, one_of};
use crate::syntax::{Name, Statement};
use crate::{Aggregate, Command, Description, Dialect, Kind, Meaning, Zone};

pub use erasure::{find_erased, require_erasure};
pub use group::place_of;
pub use labels::meets_unknown_labels;
pub use text::with_backslashes;
pub use view::{declared_view, no_column_of_view};
pub use write::{converted, misfit};

/// Also says whether the statement reads the labels of an enumeration as text.
pub fn command(
    dialect: Dialect,
    statement: &Statement,
    parameters: &[Datum],
    kinds: &[Kind],
    zone: Zone,
    catalogue: &Catalogue,
) -> Checked<(Command, bool)> {
    let alphabet = dialect.alphabet();
    bind(Binder { kinds, zone, dialect, alphabet, ..Binder::new(parameters) }, statement, catalogue)
}

/// The same in the letters of Unicode, whatever the dialect.
pub fn command_in_unicode(
    dialect: Dialect,
    statement: &Statement,
    parameters: &[Datum],
    catalogue: &Catalogue,
) -> Checked<Command> {
    bind(Binder { dialect, ..Binder::new(parameters) }, statement, catalogue).map(|(command, _)| command)
}

pub fn describe(statement: &Statement, declared: &[Option<Kind>], catalogue: &Catalogue) -> Checked<Description> {
    let ((command, prints_interval), parameters) = parameter::describe(declared, |unbound| {
        bind(Binder { unbound: Some(unbound), ..Binder::new(&[]) }, statement, catalogue)
            .map(|(command, _)| (command, unbound.1.get()))
    })?;
    Ok(Description { parameters, command, prints_interval })
}

fn bind<'a>(binder: Binder<'a>, statement: &'a Statement, catalogue: &'a Catalogue) -> Checked<(Command, bool)> {
    let (noted, meaning) = (RefCell::default(), RefCell::default());
    let binder = Binder {
        all_tables: catalogue.tables(),
        rules: catalogue.rules(),
        labels_as_text: Some(&noted),
        meaning: Some(&meaning),
        is_write: !statement.is_query(),
        ..binder
    };
    let command = match statement {
        Statement::Select(select) | Statement::Explain(select) => {
            let mut plan = binder.select(select, catalogue)?;
            plan.labels_as_text = noted.borrow().clone();
            plan.meaning = meaning.take();
            if let Statement::Select(_) = statement { Command::Select(plan) } else { Command::Explain(plan) }
        }
        _ => other_than_query(binder, statement, catalogue)?,
    };
    Ok((command, !noted.take().is_empty()))
}

/// It stays a function so that crates/wasm/deferred.txt can name it.
#[inline(never)]
fn other_than_query<'a>(
    mut binder: Binder<'a>,
    statement: &'a Statement,
    catalogue: &'a Catalogue,
) -> Checked<Command> {
    let noted = binder.meaning;
    let mut command = match statement {
        Statement::Select(_) | Statement::Explain(_) => unreachable!("a query is bound by the caller"),
        Statement::Insert(_) | Statement::Update(_) | Statement::Delete(_) => binder.write(statement, catalogue)?,
        Statement::Batch(batch) => binder.batches(batch, catalogue)?,
        Statement::Erase(erase) => {
            Command::Write(vec![troth_model::Statement::Erase(binder.erase(erase, catalogue, false)?)].into())
        }
        Statement::Assert(condition) => Command::Write(binder.assert(condition, catalogue)?.into()),
        Statement::Grant { .. } | Statement::AlterKey { .. } | Statement::Revoke { .. } | Statement::Replace { .. }
            if binder.unbound.is_some() =>
        {
            binder.sketch_key(statement)?
        }
        Statement::Grant { key, name, proof, scope } => {
            let scope = scope.as_ref().map(|scope| binder.set_scope(key, scope, catalogue)).transpose()?;
            Command::Write(Vec::from_iter([binder.grant(key, name, proof)?].into_iter().chain(scope)).into())
        }
        Statement::AlterKey { key, scope } => Command::Write(vec![binder.set_scope(key, scope, catalogue)?].into()),
        Statement::Revoke { key } => Command::Write(vec![binder.revoke(key)?].into()),
        Statement::Replace { old, new, consents } => Command::Write(vec![binder.replace(old, new, consents)?].into()),
        Statement::Govern(written) => binder.governance(written, catalogue)?,
        Statement::Begin { is_read_only } => Command::Begin { is_read_only: *is_read_only },
        Statement::Commit => Command::Commit,
        Statement::Rollback => Command::Rollback,
        Statement::Savepoint(action, name) => Command::Savepoint(*action, name.text.clone()),
    };
    let mut meaning = noted.map(RefCell::take).unwrap_or_default();
    meaning.planned_at = Some(catalogue.altered_at());
    match &mut command {
        Command::Write(writes) => writes.meaning = meaning.without_names(),
        Command::Batches(batches) => batches.meaning = meaning,
        Command::PlannedWrite(plan) => {
            let plan = Arc::make_mut(plan);
            plan.source.iter_mut().for_each(|source| source.query.meaning = meaning.clone());
            plan.meaning = meaning;
        }
        _ => {}
    }
    Ok(command)
}

fn bytes_of(parameter: &Datum) -> usize {
    match parameter {
        Datum::Text(text) => text.len(),
        Datum::Bytes(bytes) => bytes.len(),
        _ => 0,
    }
}

/// What the names in an expression can mean.
pub struct Binder<'a> {
    parameters: &'a [Datum],
    /// The parameters' types, if they were settled before their values came.
    kinds: &'a [Kind],
    zone: Zone,
    calendar: Calendar,
    dialect: Dialect,
    alphabet: Alphabet,
    rules: &'static Rules,
    /// Whether servers will evaluate it with the block's time at hand.
    knows_time: bool,
    is_write: bool,
    /// Whether the text is a view's, or that of a schema file under released rules. Nobody can rewrite those.
    is_frozen: bool,
    /// Whether validators will keep what it binds, so that a column's marks may not be taken for NULL while it has none.
    needs_marks: bool,
    /// Collects [`crate::Plan::labels_as_text`].
    labels_as_text: Option<&'a RefCell<Vec<Type>>>,
    /// Absent for the expressions of a schema.
    meaning: Option<&'a RefCell<Meaning>>,
    /// Present if the statement is only being described.
    unbound: Option<&'a parameter::Unbound>,
    tables: Vec<Named<'a>>,
    /// How many slots those and any subqueries of FROM take.
    width: usize,
    /// Present in a compound query, where it says what names mean.
    nesting: Option<Box<nested::Nesting<'a>>>,
    /// All that the catalogue has, whose enumerations a cast may name.
    all_tables: &'a [Table],
    /// An ON cannot see the tables before the last comma of FROM.
    hidden_tables: usize,
    /// Those met so far, or `None` where none is allowed. Each has a slot after the tables' own.
    aggregates: Option<Vec<Aggregate>>,
    /// `None` where none is allowed.
    subqueries: Option<claim::Subqueries<'a>>,
    depth: usize,
    /// BETWEEN and IN bind their left side more than once, so short text could otherwise take endless work.
    work: usize,
    /// How far into the text binding has come, and the bytes of the parameters. The work may grow only with those.
    reach: usize,
    parameter_bytes: usize,
}

/// A table, as one statement calls it.
struct Named<'a> {
    name: &'a str,
    table: &'a Table,
    slots: Range<usize>,
    /// Whether its `_since` has been named.
    is_dated: bool,
    is_aliased: bool,
    shows_all_versions: bool,
}

impl<'a> Binder<'a> {
    pub fn new(parameters: &'a [Datum]) -> Binder<'a> {
        Binder {
            parameters,
            kinds: &[],
            zone: Zone::Utc,
            calendar: Calendar::OfSession,
            dialect: Dialect::default(),
            alphabet: Alphabet::Unicode,
            rules: Rules::NEWEST,
            knows_time: false,
            is_write: false,
            is_frozen: false,
            needs_marks: false,
            labels_as_text: None,
            meaning: None,
            unbound: None,
            tables: Vec::new(),
            width: 0,
            nesting: None,
            all_tables: &[],
            hidden_tables: 0,
            aggregates: None,
            subqueries: None,
            depth: 0,
            work: 0,
            reach: 0,
            parameter_bytes: parameters.iter().map(bytes_of).sum(),
        }
    }

    /// One for the expressions of a schema. They keep the dialect in which views are declared.
    pub fn under(rules: &'static Rules, alphabet: Alphabet) -> Binder<'a> {
        Binder { rules, alphabet, dialect: Dialect::V5, ..Binder::new(&[]) }
    }

    /// For a schema that a session in `zone` declares.
    #[must_use]
    pub fn declared_in(self, zone: Zone) -> Binder<'a> {
        Binder { zone, calendar: Calendar::Utc, ..self }
    }

    /// For a constraint, which must mean the same for writers in every time zone.
    #[must_use]
    pub fn needing_named_zones(self) -> Binder<'a> {
        Binder { calendar: Calendar::MustBeNamed, ..self }
    }

    /// For a constraint, a partial index or a materialized view. Nothing binds those again once a column has gained its marks.
    #[must_use]
    pub fn needing_marks(self, needs_marks: bool) -> Binder<'a> {
        Binder { needs_marks, ..self }
    }

    /// For a schema file that must give the catalogue that earlier releases made of it.
    #[must_use]
    pub fn frozen(self) -> Binder<'a> {
        Binder { dialect: Dialect::V3, is_frozen: true, ..self }
    }

    /// One that has the same parameters, and sees no table.
    fn blank(&self) -> Binder<'a> {
        Binder {
            all_tables: self.all_tables,
            kinds: self.kinds,
            zone: self.zone,
            calendar: self.calendar,
            dialect: self.dialect,
            alphabet: self.alphabet,
            rules: self.rules,
            is_write: self.is_write,
            is_frozen: self.is_frozen,
            needs_marks: self.needs_marks,
            labels_as_text: self.labels_as_text,
            meaning: self.meaning,
            unbound: self.unbound,
            parameters: self.parameters,
            reach: self.reach,
            parameter_bytes: self.parameter_bytes,
            ..Binder::new(&[])
        }
    }

    /// Makes the table's columns visible, and returns their slots.
    pub fn see(&mut self, name: &'a str, table: &'a Table) -> Range<usize> {
        self.note_name(table, None, true);
        let slots = self.width()..self.width() + table.columns.len();
        self.tables.push(Named {
            name,
            table,
            slots: slots.clone(),
            is_dated: false,
            is_aliased: false,
            shows_all_versions: false,
        });
        self.width = slots.end;
        slots
    }

    fn width(&self) -> usize {
        self.width
    }

    /// The tables that a column written with this qualifier could be in.
    fn tables_called(&self, qualifier: Option<&Name>) -> Checked<&[Named<'a>]> {
        let visible = &self.tables[self.hidden_tables..];
        let Some(Name { text, span }) = qualifier else { return Ok(visible) };
        let found = visible.iter().find(|named| named.name == text).map(std::slice::from_ref);
        let known = visible.iter().map(|named| named.name);
        found.ok_or_else(|| {
            span.mistake(format!("no table is called `{text}` here"), one_of(known)).of(ErrorKind::UnknownTable)
        })
    }

    fn column(&self, qualifier: Option<&Name>, Name { text, span }: &Name) -> Checked<(usize, &'a Column)> {
        let tables = self.tables_called(qualifier)?;
        let mut found = tables.iter().filter_map(|named| Some((named, named.table.column(text)?.index())));
        match (found.next(), found.next()) {
            (Some((named, index)), None) => {
                self.note_name(named.table, Some(ColumnId(index as u8)), true);
                Ok((named.slots.start + index, &named.table.columns[index]))
            }
            (Some((one, _)), Some((other, _))) => {
                let hint = format!("write {}.{text} or {}.{text}", one.name, other.name);
                Err(span
                    .mistake(format!("more than one table has a column `{text}`"), hint)
                    .of(ErrorKind::AmbiguousColumn))
            }
            (None, _) if tables.is_empty() => Err(span
                .mistake(format!("`{text}` is not a constant"), "put text in single quotes")
                .of(ErrorKind::UnknownColumn)),
            (None, _) => {
                let known =
                    tables.iter().flat_map(|named| named.table.visible_columns()).map(|(_, it)| it.name.as_str());
                Err(span.mistake(format!("there is no column `{text}`"), one_of(known)).of(ErrorKind::UnknownColumn))
            }
        }
    }
}

pub fn find_table<'a>(tables: &'a [Table], Name { text, span }: &Name) -> Checked<(TableId, &'a Table)> {
    let found = (0..).map(TableId).zip(tables).find(|(_, table)| table.name == *text);
    let known = tables.iter().rev().map(|table| table.name.as_str());
    found.ok_or_else(|| span.mistake(format!("there is no table `{text}`"), one_of(known)).of(ErrorKind::UnknownTable))
}

/// Like [`find_table`], but it says so if the name is a view's.
pub fn find_stored_table<'a>(catalogue: &'a Catalogue, name: &Name) -> Checked<(TableId, &'a Table)> {
    if catalogue.annotations().view(&name.text).is_some() {
        let problem = format!("`{}` is a view, which can only be queried", name.text);
        return Err(name.span.mistake(problem, "use its tables").of(ErrorKind::Unsupported));
    }
    find_table(catalogue.tables(), name)
}

pub fn refuse_dropped(table: &Table, name: &Name) -> Checked<()> {
    let mistake = || name.span.mistake(format!("`{}` has been dropped", name.text), "it can only be read or erased");
    if table.is_dropped() { Err(mistake().of(ErrorKind::Forbidden)) } else { Ok(()) }
}

/// A declared column: the hidden ones are the network's to write.
pub fn find_column(table: &Table, Name { text, span }: &Name) -> Checked<ColumnId> {
    let known = table.visible_columns().map(|(_, column)| column.name.as_str());
    let found = table.column(text).filter(|it| it.index() >= ColumnId::HIDDEN && !table.is_hidden(it.index()));
    found.ok_or_else(|| {
        span.mistake(format!("{} declares no column `{text}`", table.name), one_of(known)).of(ErrorKind::UnknownColumn)
    })
}

/// Several declared columns, none twice.
pub fn find_columns<'n>(table: &Table, names: impl IntoIterator<Item = &'n Name>) -> Checked<Vec<ColumnId>> {
    let mut columns = Vec::new();
    for name in names {
        let column = find_column(table, name)?;
        if columns.contains(&column) {
            return Err(name
                .span
                .mistake(format!("`{}` is named twice", name.text), "name it once")
                .of(ErrorKind::DuplicateColumn));
        }
        columns.push(column);
    }
    Ok(columns)
}
