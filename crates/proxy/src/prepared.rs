//! A statement that has been read and described, and who is to answer it.

use super::{
    control::{Control, Words},
    copy,
    lists::{self, List},
    local::{self, Sight},
    memory::{Kept, Turn},
    problem::{Checked, Problem},
    types::{self, Field, Oid},
    unnest,
};
use std::{cell::LazyCell, collections::HashMap, rc::Rc, sync::Arc};
use troth_client::PagedQuery;
use troth_model::{Catalogue, Datum, Timestamp, Type};
use troth_sql::{Command, Constants, Description, ErrorKind, Kind, Planned, Sql, Zone};

/// For all of one client's named statements. Each counts as a kibibyte at least.
const TEXT_BYTES_MAX: usize = 16 << 20;
/// A statement that the proxy answers itself keeps its syntax tree, which is far larger than its text.
const TREE_BYTES_PER_BYTE: usize = 32;
/// The type of each counts as a copy of all its labels.
const DECLARED_LABELS_MAX: usize = 1024;

pub struct Prepared {
    pub text: String,
    pub parameters: Vec<Oid>,
    /// `None` unless it gives rows.
    pub fields: Option<Vec<Field>>,
    pub body: Body,
    /// Of the session when it was prepared, which is when PostgreSQL reads its constants.
    pub zone: Zone,
    /// See [`Description::prints_interval`].
    pub prints_interval: bool,
}

pub enum Body {
    Empty,
    /// `troth_sql` reads its text again with each set of values.
    Ledger {
        /// As they were described. An OID would not do, since clients are told that a label is text.
        kinds: Vec<Kind>,
        lists: Vec<List>,
        is_query: bool,
    },
    Constants(Constants),
    Local(local::Query),
    Control(Control),
    Prepare {
        name: String,
        statement: Rc<Prepared>,
    },
    Declare {
        name: String,
        is_held: bool,
        query: Rc<Prepared>,
    },
    Execute {
        name: String,
        arguments: String,
    },
    Copy {
        options: copy::Options,
        columns: Vec<Field>,
        /// The query that gives the rows, or the INSERT that takes one of them as its parameters.
        statement: Rc<Prepared>,
        shows_schema: bool,
    },
}

/// By name. The unnamed one has the empty name.
#[derive(Default)]
pub struct Statements {
    by_name: HashMap<String, (Rc<Prepared>, Kept)>,
    bytes: usize,
}

impl Prepared {
    pub fn new(text: &str, body: Body) -> Self {
        Self { text: text.into(), parameters: Vec::new(), fields: None, body, zone: Zone::Utc, prints_interval: false }
    }

    /// The ledger is tried first, so nothing can stand in for one of its tables.
    pub fn of_sql(text: &str, words: Words, declared: &[Oid], sight: &Sight) -> Checked<Self> {
        if let Some(insert) = unnest::as_values(text, &words) {
            let prepared = Self::of_ledger(&insert, &Words::new(&insert), declared, sight.catalogue);
            return prepared.map(|(prepared, _)| prepared).map_err(|problem| problem.within("this INSERT"));
        }
        let on_ledger = match Self::of_ledger(text, &words, declared, sight.catalogue) {
            Ok((prepared, true)) => return Ok(prepared),
            other => other.map(|(prepared, _)| prepared),
        };
        if let Some(constants) = Self::of_constants(text, declared, sight.catalogue) {
            return constants;
        }
        // A query of no table costs a server's reply only if the proxy cannot read it as one on the catalogues.
        let query = match local::Query::read(words.into_tokens(), declared, sight) {
            Some(Ok(query)) => query,
            Some(Err(mut problem)) => {
                problem.may_be_outdated = on_ledger.as_ref().is_err_and(|on_ledger| on_ledger.may_be_outdated);
                return on_ledger.or(Err(problem));
            }
            None => return on_ledger,
        };
        let (parameters, fields) = (query.parameters.clone(), Some(query.fields.clone()));
        Ok(Self { parameters, fields, ..Self::new(text, Body::Local(query)) })
    }

    /// `None` unless it is a SELECT without FROM that uses only Troth's own SQL. The interpreter of catalogue queries
    /// knows more functions, but is lax about types.
    fn of_constants(text: &str, declared: &[Oid], catalogue: &Catalogue) -> Option<Checked<Self>> {
        use ErrorKind::*;
        let is_plain = declared.iter().all(|&oid| types::array::element(oid).is_none() && oid != types::OID);
        match Constants::describe(text, &declared_kinds(declared, catalogue).ok().filter(|_| is_plain)?, catalogue) {
            Ok(constants) if constants.headings.len() > types::FIELDS_MAX => Some(Err(types::too_many_fields())),
            Ok(constants) => {
                let kinds = constants.parameters.iter().enumerate();
                let parameters = kinds.map(|(n, kind)| types::declared(declared, n).unwrap_or(types::of_kind(kind)));
                let parameters = parameters.collect();
                let fields = Some(constants.headings.iter().map(Field::from).collect());
                let prints_interval = constants.prints_interval;
                Some(Ok(Self { parameters, fields, prints_interval, ..Self::new(text, Body::Constants(constants)) }))
            }
            Err(error)
                if matches!(
                    error.kind,
                    Syntax | Unsupported | TooComplex | UnknownFunction | UnknownColumn | Grouping
                ) =>
            {
                None
            }
            Err(error) => Some(Err(Problem::in_sql(text, error))),
        }
    }

    /// Also says whether the statement needs a server: for a table, or for the time.
    fn of_ledger(text: &str, words: &Words, declared: &[Oid], catalogue: &Catalogue) -> Checked<(Self, bool)> {
        let (text, lists) = lists::find(text, words);
        let is_list = |n| lists.iter().any(|list| list.parameter == n);
        if (0..declared.len()).any(|n| types::array::element(declared[n]).is_some() && !is_list(n)) {
            return Err(Problem::unsupported("arrays, except in = ANY($1)"));
        }
        let described = troth_sql::describe(&text, &declared_kinds(declared, catalogue)?, catalogue);
        let Description { parameters: kinds, command, prints_interval } =
            described.map_err(|error| Problem::in_sql(&text, error))?;
        if lists.iter().any(|list| list.parameter >= kinds.len()) {
            return Err(Problem::unsupported("ANY here"));
        }
        let parameters = kinds.iter().enumerate().map(|(n, kind)| match types::declared(declared, n) {
            Some(oid) => oid,
            None if is_list(n) => types::array::of(types::of_kind(kind)),
            None => types::of_kind(kind),
        });
        let needs_server = !matches!(&command, Command::Select(plan) if plan.sources.is_empty() && plan.compound.as_ref().is_some_and(|query| !query.uses_now));
        let is_query = matches!(command, Command::Select(_) | Command::Explain(_));
        let (parameters, fields) = (parameters.collect(), fields(command, catalogue));
        Ok((
            Self { parameters, fields, prints_interval, ..Self::new(&text, Body::Ledger { kinds, lists, is_query }) },
            needs_server,
        ))
    }

    /// Whether a change of the schema could alter its result, though it names nothing new.
    pub fn shows_schema(&self) -> Checked<bool> {
        Ok(match &self.body {
            Body::Ledger { .. } if self.fields.is_some() => {
                let _turn = Turn::to_read(self.text.len())?;
                troth_sql::selects_all_columns(&self.text)
            }
            Body::Local(_) => {
                let text = self.text.to_ascii_lowercase();
                ["pg_", "information_schema", "regclass", "regtype", "format_type"]
                    .iter()
                    .any(|word| text.contains(word))
            }
            Body::Prepare { statement, .. } | Body::Declare { query: statement, .. } => statement.shows_schema()?,
            Body::Copy { shows_schema, .. } => *shows_schema,
            _ => false,
        })
    }

    pub fn is_write_with_rows(&self) -> bool {
        matches!(self.body, Body::Ledger { is_query: false, .. }) && self.fields.is_some()
    }

    /// The zone to read it in, if the session's is `present` now.
    pub fn zone_in(&self, present: Zone) -> Zone {
        if self.zone == Zone::Other { Zone::Other } else { present }
    }

    /// What a statement on the ledger asks for, given these values. Also returns [`Planned::needs_newest_catalogue`].
    pub fn command(
        &self,
        values: &[Datum],
        zone: Zone,
        now: Option<Timestamp>,
        catalogue: &Catalogue,
    ) -> Checked<(Command, bool)> {
        let _turn = Turn::to_read(self.text.len() + size_of_values(values))?;
        let (mut text, mut values, mut oids) = (self.text.clone(), values.to_vec(), self.parameters.clone());
        let mut kinds = Vec::new();
        if let Body::Ledger { lists, kinds: described, .. } = &self.body {
            lists::spread(lists, &mut text, &mut values, &mut oids)?;
            kinds.clone_from(described);
        }
        for &oid in &oids[kinds.len()..] {
            kinds.push(kind(oid)?);
        }
        let sql = Arc::new(Sql { text, parameters: values, kinds, zone, now });
        let Planned { command, needs_newest_catalogue } = sql.plan(catalogue);
        let command = command.map_err(|error| Problem::in_sql(&sql.text, error))?;
        let headings = match &command {
            Command::Select(plan) => &plan.headings,
            Command::PlannedWrite(plan) => &plan.headings,
            _ => return Ok((command, needs_newest_catalogue)),
        };
        // The values of parameters can alter the headings too, so only a new description shows that the schema has.
        let is_described_otherwise = || {
            let declared = Vec::from_iter(sql.kinds.iter().cloned().map(Some));
            troth_sql::describe(&sql.text, &declared, catalogue)
                .is_ok_and(|now| fields(now.command, catalogue) != self.fields)
        };
        let (now, then) =
            (Vec::from_iter(headings.iter().map(Field::from)), self.fields.as_deref().unwrap_or_default());
        if now.len() != then.len() || now != then && is_described_otherwise() {
            return Err(Problem::columns_changed());
        }
        Ok((command, needs_newest_catalogue))
    }

    pub fn check_count(&self, given: usize) -> Checked<()> {
        let wanted = self.parameters.len();
        if given == wanted {
            Ok(())
        } else {
            Err(Problem::protocol(format!("the statement takes {wanted} parameters, and was given {given}")))
        }
    }
}

impl Statements {
    pub fn get(&self, name: &str) -> Checked<Rc<Prepared>> {
        self.by_name.get(name).map(|(statement, _)| statement.clone()).ok_or_else(|| missing(name))
    }

    pub fn insert(&mut self, name: String, statement: impl Into<Rc<Prepared>>) -> Checked<()> {
        if name.is_empty() {
            let _ = self.remove("");
        } else if self.by_name.contains_key(&name) {
            return Err(Problem::new("42P05", format!("prepared statement \"{name:.63}\" already exists")));
        } else if self.bytes > TEXT_BYTES_MAX {
            return Err(Problem::new("54000", "there are too many prepared statements").hint("DEALLOCATE some"));
        }
        let statement = statement.into();
        let bytes = size(&name, &statement);
        self.by_name.insert(name, (statement, Kept::new(bytes)?));
        self.bytes += bytes;
        Ok(())
    }

    pub fn remove(&mut self, name: &str) -> Checked<()> {
        let (statement, _) = self.by_name.remove(name).ok_or_else(|| missing(name))?;
        self.bytes -= size(name, &statement);
        Ok(())
    }
}

fn declared_kinds(declared: &[Oid], catalogue: &Catalogue) -> Checked<Vec<Option<Kind>>> {
    if declared.iter().filter(|&&oid| oid >= types::FIRST_USER_OID).count() > DECLARED_LABELS_MAX {
        return Err(Problem::unsupported(format!("over {DECLARED_LABELS_MAX} parameters that are declared as labels")));
    }
    let enumerations = LazyCell::new(|| local::enumerations(catalogue));
    let kind = |oid| match oid {
        types::FIRST_USER_OID.. => {
            let known = enumerations.iter().find(|(known, _)| *known == oid);
            known.map(|(_, kind)| Kind::Of(kind.clone())).ok_or_else(|| Problem::unsupported(format!("the type {oid}")))
        }
        _ => kind(oid),
    };
    (0..declared.len()).map(|n| types::declared(declared, n).map(kind).transpose()).collect()
}

/// The type of a parameter, or of the items of a list. To read a float as a NUMERIC would change what it computes.
fn kind(oid: Oid) -> Checked<Kind> {
    types::kind_of(types::array::element(oid).unwrap_or(oid)).ok_or_else(|| {
        let name = types::find(oid).map_or_else(|| oid.to_string(), |known| known.spelling.into());
        Problem::unsupported(format!("parameters of type {name}")).hint("pass an integer, a decimal, a time or text")
    })
}

fn fields(command: Command, catalogue: &Catalogue) -> Option<Vec<Field>> {
    match command {
        Command::Select(plan) => Some(plan.headings.iter().map(Field::from).collect()),
        Command::PlannedWrite(plan) if !plan.headings.is_empty() => {
            Some(plan.headings.iter().map(Field::from).collect())
        }
        Command::Explain(plan) => {
            Some(PagedQuery::explaining(plan, catalogue).columns().iter().map(Field::from).collect())
        }
        _ => None,
    }
}

/// Roughly the memory that it holds.
pub fn size(name: &str, statement: &Prepared) -> usize {
    let described = size_of_val(&statement.parameters[..]) + 128 * statement.fields.as_ref().map_or(0, Vec::len);
    let body = match &statement.body {
        Body::Prepare { statement, .. } | Body::Declare { query: statement, .. } => size("", statement),
        Body::Copy { statement: inner, .. } => 2 * size("", inner) + TREE_BYTES_PER_BYTE * statement.text.len(),
        Body::Ledger { kinds, .. } => kinds.iter().map(size_of_kind).sum(),
        Body::Constants(_) | Body::Local(_) => TREE_BYTES_PER_BYTE * statement.text.len(),
        _ => 0,
    };
    1024 + name.len() + statement.text.len() + described + body
}

fn size_of_kind(kind: &Kind) -> usize {
    let labels = if let Kind::Of(Type::Enum { labels, .. }) = kind { &labels[..] } else { &[] };
    size_of_val(kind) + size_of_val(labels) + labels.iter().map(String::len).sum::<usize>()
}

pub fn size_of_values(values: &[Datum]) -> usize {
    let length = |value: &Datum| match value {
        Datum::Text(text) => text.len(),
        Datum::Bytes(bytes) => bytes.len(),
        _ => 0,
    };
    size_of_val(values) + values.iter().map(length).sum::<usize>()
}

fn missing(name: &str) -> Problem {
    Problem::new("26000", format!("prepared statement \"{name:.63}\" does not exist"))
}
