//! From a statement's text to what it takes and gives. Nothing is run here.

use super::Session;
use crate::{
    control::{Control, Words},
    copy::Source,
    idioms, local,
    memory::Turn,
    prepared::{Body, Prepared},
    problem::{Checked, Problem},
    settings,
    types::{self, Field, Oid},
};
use std::{cell::LazyCell, rc::Rc};
use troth_client::Error;
use troth_model::{Datum, Type};
use troth_sql::{Arguments, Constants, ErrorKind, Kind, SqlError};

impl Session<'_> {
    /// Fails if the statement cannot be read, whatever runs before it. PostgreSQL parses a whole message before it runs
    /// any of it, so a syntax error at its end keeps its first writes from committing.
    pub fn check_readable(&mut self, text: &str) -> Checked<()> {
        self.begin_statement();
        match self.check_readable_by_known_catalogue(text) {
            Err(problem) if problem.may_be_outdated && self.ledger.refresh_catalogue()?? => {
                self.check_readable_by_known_catalogue(text)
            }
            checked => checked,
        }
    }

    fn check_readable_by_known_catalogue(&self, text: &str) -> Checked<()> {
        let _turn = Turn::to_read(text.len())?;
        let mut text = &*idioms::without_drizzle_schema(text);
        let (body, types) = match words(text)?.control()? {
            None => (0, Vec::new()),
            Some(Control::Declare { body, .. }) => (body, Vec::new()),
            Some(Control::Prepare { body, types, .. }) => (body, types),
            Some(Control::Copy(ref copy)) if let Source::Query(place) = &copy.source => {
                text = &text[..place.end];
                (place.start, Vec::new())
            }
            Some(Control::Execute { arguments, .. }) => return read_arguments(&arguments).map(drop),
            Some(Control::Begin(assignments) | Control::Set { assignments, .. }) => {
                let mut values = assignments.iter().filter_map(|(name, value)| Some((name, value.as_ref()?)));
                return values.try_for_each(|(name, value)| settings::checked(name, value).map(drop));
            }
            Some(_) => return Ok(()),
        };
        let declared = self.types_named(&types)?;
        match self.look(|sight| Prepared::of_sql(&text[body..], Words::new(&text[body..]), &declared, sight)) {
            Err(problem) if problem.is_unreadable() || !self.is_own_grammar(&text[body..]) => {
                Err(problem.after(&text[..body]))
            }
            _ => Ok(()),
        }
    }

    /// The interpreter's parser is laxer than PostgreSQL's, so any error from the interpreter may hide a syntax error.
    fn is_own_grammar(&self, text: &str) -> bool {
        let catalogue = self.ledger.catalogue();
        let is_read = |error: Option<SqlError>| {
            error.is_none_or(|error| !matches!(error.kind, ErrorKind::Syntax | ErrorKind::Unsupported))
        };
        is_read(troth_sql::describe(text, &[], &catalogue).err())
            || is_read(Constants::describe(text, &[], &catalogue).err())
    }

    /// A client is told a query's columns before the query runs. So the catalogue must be current beforehand, if it matters.
    pub fn prepare(&mut self, text: &str, declared: &[Oid]) -> Checked<Prepared> {
        self.begin_statement();
        let prepared = self.prepare_by_known_catalogue(text, declared);
        let needs_newest =
            prepared.as_ref().map_or_else(|problem| Ok(problem.may_be_outdated), Prepared::shows_schema)?;
        let may_have_changed = match &prepared {
            Ok(_) => needs_newest && self.refresh_unless_stalled()?,
            Err(_) => needs_newest && self.ledger.refresh_catalogue()??,
        };
        self.has_fresh_catalogue = needs_newest;
        if may_have_changed { self.prepare_by_known_catalogue(text, declared) } else { prepared }
    }

    /// A stalled chain still answers about the past, and drivers ask the catalogues as they connect.
    pub(super) fn refresh_unless_stalled(&self) -> Checked<bool> {
        match self.ledger.refresh_catalogue()? {
            Err(Error::Stalled(_)) => Ok(false),
            refreshed => Ok(refreshed?),
        }
    }

    fn prepare_by_known_catalogue(&mut self, text: &str, declared: &[Oid]) -> Checked<Prepared> {
        let _turn = Turn::to_read(text.len())?;
        let text = &*idioms::without_drizzle_schema(text);
        let words = words(text)?;
        let Some(control) = words.control()? else { return self.prepare_sql(text, words, declared) };
        let inner = |session: &Self, body: usize, declared: &[Oid]| {
            let statement = session.prepare_sql(&text[body..], Words::new(&text[body..]), declared);
            statement.map(Rc::new).map_err(|problem| problem.after(&text[..body]))
        };
        let (mut parameters, mut fields) = (Vec::new(), None);
        let body = match control {
            Control::Prepare { name, types, body } => {
                let declared = self.types_named(&types)?;
                Body::Prepare { name, statement: inner(self, body, &declared)? }
            }
            Control::Declare { name, is_held, body } => {
                let query = inner(self, body, declared)?;
                if query.fields.is_none() || matches!(query.body, Body::Ledger { is_query: false, .. }) {
                    return Err(Problem::new("42P11", "a cursor needs a query"));
                }
                parameters.clone_from(&query.parameters);
                Body::Declare { name, is_held, query }
            }
            Control::Execute { name, arguments } => {
                read_arguments(&arguments)?;
                fields.clone_from(&self.statements.get(&name)?.fields);
                Body::Execute { name, arguments }
            }
            Control::Copy(copy) => self.prepare_copy(text, *copy)?,
            control => {
                fields = match &control {
                    Control::Show(name) => Some(vec![Field { name: name.replace('\0', ""), oid: types::TEXT }]),
                    Control::Fetch { cursor, .. } => self.portal(cursor)?.statement.fields.clone(),
                    _ => None,
                };
                Body::Control(control)
            }
        };
        Ok(Prepared { parameters, fields, ..Prepared::new(text, body) })
    }

    /// The values that EXECUTE gives to `statement`. They may be written to the ledger, so they are Troth's own SQL.
    pub(super) fn arguments(&self, statement: &Prepared, text: &str) -> Checked<Vec<Datum>> {
        let _turn = Turn::to_read(text.len())?;
        let kinds = Vec::from_iter(statement.parameters.iter().map(|&oid| types::kind_of(oid).unwrap_or(Kind::TEXT)));
        let values = read_arguments(text)?
            .values(&kinds, self.settings.zone(), &self.ledger.catalogue())
            .map_err(Problem::in_arguments)?;
        statement.parameters.iter().zip(values).map(|(&oid, value)| types::datum(oid, types::text(value))).collect()
    }

    /// A parameter of an unknown type must not take the type that it meets: `n / $1` differs for a float.
    fn types_named(&self, names: &[String]) -> Checked<Vec<Oid>> {
        let enumerations = LazyCell::new(|| local::enumerations(&self.ledger.catalogue()));
        let oid = |name: &String| {
            let is_meant = |kind: &Type| matches!(kind, Type::Enum { name: known, .. } if known == name);
            // Only a quoted name has capitals, and no type of PostgreSQL's has any.
            let built_in = types::named(name).filter(|_| !name.contains(|letter: char| letter.is_ascii_uppercase()));
            let oid = built_in.or_else(|| Some(enumerations.iter().find(|(_, kind)| is_meant(kind))?.0));
            oid.or((name == "unknown").then_some(types::UNSPECIFIED)).ok_or_else(|| {
                let mut unknown = Problem::unsupported(format!("the type {name}"));
                unknown.may_be_outdated = true;
                unknown
            })
        };
        names.iter().map(oid).collect()
    }

    pub(super) fn prepare_sql(&self, text: &str, words: Words, declared: &[Oid]) -> Checked<Prepared> {
        if text.is_empty() {
            return Ok(Prepared::new(text, Body::Empty));
        }
        self.check_not_failed()?;
        let prepared = self.look(|sight| Prepared::of_sql(text, words, declared, sight))?;
        if let Body::Ledger { .. } = prepared.body {
            self.check_search_path(&prepared.text)?;
        }
        Ok(Prepared { zone: self.settings.zone(), ..prepared })
    }

    /// All of the ledger is in the schema `public`. If the search path lacks that, a table's name alone means another table.
    pub(super) fn check_search_path(&self, text: &str) -> Checked<()> {
        if self.settings.schemas().contains(&"public") {
            return Ok(());
        }
        let (_turn, catalogue) = (Turn::to_read(text.len())?, self.ledger.catalogue());
        let is_public = |name: &String| {
            catalogue.find(name).is_some_and(|(_, table)| !table.is_system())
                || catalogue.annotations().view(name).is_some()
        };
        troth_sql::unqualified_tables(text).into_iter().find(is_public).map_or(Ok(()), |name| {
            Err(Problem::new("42P01", format!("relation \"{name}\" does not exist"))
                .hint(format!("write public.{name}, or add public to search_path")))
        })
    }
}

fn words(text: &str) -> Checked<Words<'_>> {
    // The splitter has dropped the rest of such a statement.
    if text.len() > troth_sql::TEXT_BYTES_MAX {
        return Err(Problem::new("54000", "a statement takes at most 1 MiB").hint("send it as several"));
    }
    Ok(Words::new(text))
}

fn read_arguments(text: &str) -> Checked<Arguments<'_>> {
    Arguments::read(text).map_err(Problem::in_arguments)
}
