//! Queries that need no server: those on PostgreSQL's own catalogues, and those on no table, such as `SELECT 1`.
//!
//! Tools ask for the list of tables in SQL with types that the ledger lacks, such as arrays and `regclass`. So this is a front
//! end for that SQL, over tables made from the proven catalogue. It is never given a client, and knows no table of the
//! ledger's by name, so nothing that it says can pass for a ledger's row.
//!
//! A query is first *sketched*, which finds its columns and has `check` type every expression. A second pass *lowers* it to a
//! relation of [`troth_sql::host`], whose evaluator joins, groups and sorts it. That calls back into the `runtime` for those types.

mod check;
mod encoding;
mod expression;
mod functions;
mod join;
mod lowering;
mod objects;
mod operators;
mod runtime;
mod select;
mod signatures;
mod tables;
mod value;

use super::{
    memory::Turn,
    problem::{Checked, Problem},
    settings::Settings,
    spool::Rows,
    types::{self, Field, Oid},
};
use runtime::Runtime;
use sqlparser::{
    ast,
    dialect::PostgreSqlDialect,
    keywords::Keyword,
    parser::Parser,
    tokenizer::{Token, TokenWithSpan},
};
use std::{
    cell::{Cell, RefCell},
    collections::HashMap,
    rc::Rc,
    sync::Arc,
};
use troth_model::{Catalogue, Datum, Timestamp, Type};
use troth_sql::{
    Zone,
    host::{self, CommonTable},
};
use value::{Table, Value};

/// They bound the depth of a query, and its time and memory.
const TOKENS_MAX: usize = 8192;
const STEPS_MAX: usize = 10_000_000;
/// The nodes of a query's formulas take about 200 bytes each. BETWEEN and CASE repeat their operands, so nesting those
/// multiplies the nodes.
const NODES_MAX: usize = 16 * TOKENS_MAX;
/// Only one query at a time goes beyond this.
const SHORT_STEPS: usize = 50_000;
/// The memory that the evaluator may take for each step that is allowed.
const STEP_BYTES: usize = 24;
/// For one value, which is 2 MiB of text. To cut a text into parts takes many times its memory before any is counted.
const VALUE_STEPS_MAX: usize = 1 << 16;
/// PostgreSQL would cut a longer name short.
const NAME_BYTES_MAX: usize = 63;

/// All that one such query can see.
pub struct Sight<'a> {
    pub catalogue: &'a Catalogue,
    pub settings: &'a Settings,
    /// What `now()` gives. It is present if a query that [asks for it](Query::uses_now) is being run.
    pub now: Option<Timestamp>,
}

/// One run of a query, and what has been made for it so far.
struct Local<'a> {
    catalogue: &'a Catalogue,
    settings: &'a Settings,
    runtime: Arc<Runtime>,
    common: RefCell<Vec<CommonTable>>,
    /// The first slot that no column has yet.
    next_slot: Cell<usize>,
    nodes: Cell<usize>,
    tables: RefCell<HashMap<String, Rc<Table>>>,
    notes: check::Notes,
    shapes: select::Shapes,
}

pub struct Query {
    pub parameters: Vec<Oid>,
    pub fields: Vec<Field>,
    pub uses_now: bool,
    /// For each parameter, whether the client or a cast gave its type. If not, it takes that of what it meets.
    are_typed: Vec<bool>,
    tree: Box<ast::Query>,
}

/// Where an expression stands.
#[derive(Clone, Copy)]
struct Scope<'a> {
    local: &'a Local<'a>,
    parameters: &'a [(Oid, Value)],
    /// Whether only names and types are wanted, and no relations.
    is_sketch: bool,
    /// What WITH has named.
    named: &'a [(String, Rc<Table>)],
    sources: &'a [join::Source<'a>],
    uses: &'a check::Uses<'a>,
    /// Present while a select list is lowered.
    calls: Option<&'a lowering::Calls>,
    outer: Option<&'a Scope<'a>>,
}

impl<'a> Local<'a> {
    /// Most queries are short. One that is not is started again once it has the turn.
    fn with<T>(sight: &Sight<'a>, work: impl Fn(&Self) -> Checked<T>) -> Checked<T> {
        let &Sight { catalogue, settings, now } = sight;
        let within = |steps| {
            let (nodes, tables, common, notes, shapes) = Default::default();
            let (runtime, next_slot) = (Runtime::new(catalogue, settings, now, steps).into(), host::SLOTS.start.into());
            work(&Self { catalogue, settings, runtime, common, next_slot, nodes, tables, notes, shapes })
        };
        within(SHORT_STEPS).or_else(|problem| {
            let _turn = (problem.code == runtime::too_much_work().code).then(Turn::take).ok_or(problem)??;
            within(STEPS_MAX)
        })
    }

    fn charge(&self, steps: usize) -> Checked<()> {
        self.runtime.charge(steps)
    }

    /// Counts one node of a formula.
    fn charge_node(&self) -> Checked<()> {
        self.nodes.update(|nodes| nodes + 1);
        if self.nodes.get() > NODES_MAX { Err(runtime::too_much_work()) } else { self.charge(1) }
    }

    /// PostgreSQL converts to and from a TIMESTAMPTZ in the session's time zone.
    fn check_zone(&self, from: Oid, to: Oid) -> Checked<()> {
        let is_zoned = |oid| types::array::element(oid).unwrap_or(oid) == types::TIMESTAMPTZ;
        if is_zoned(from) != is_zoned(to) && self.settings.zone() == Zone::Other {
            return Err(Problem::unsupported("this conversion of a time outside UTC").hint("SET TIME ZONE 'UTC'"));
        }
        Ok(())
    }
}

impl Query {
    /// `None` if it is no query, or reads a table that is not one of PostgreSQL's own.
    pub fn read(tokens: Vec<TokenWithSpan>, declared: &[Oid], sight: &Sight) -> Option<Checked<Self>> {
        let parameters = parameters(&tokens, declared).filter(|_| tokens.len() <= TOKENS_MAX)?;
        let (has_from, is_misread) = (has_own_from(&tokens), is_misread(&tokens));
        let is_now = |name: &str| ["now", "current_timestamp"].iter().any(|now| name.eq_ignore_ascii_case(now));
        let uses_now = tokens.iter().any(|each| matches!(&each.token, Token::Word(word) if is_now(&word.value)));
        let mut parser = Parser::new(&PostgreSqlDialect {}).with_tokens_with_locations(tokens);
        let tree = parser.parse_query().ok().filter(|_| parser.peek_token() == Token::EOF)?;
        // The parser takes the FROM of `SELECT a < FROM ledger` for a column, and no table would be read.
        if has_from && tree.body.as_select().is_some_and(|select| select.from.is_empty()) {
            return None;
        }
        let are_typed = parameters.iter().map(Option::is_some).collect();
        let parameters = parameters.iter().map(|oid| oid.unwrap_or(types::TEXT)).collect();
        let query = Self { parameters, fields: Vec::new(), uses_now, are_typed, tree };
        match Local::with(sight, |local| query.table(None, local)) {
            Err(problem) if problem.code == tables::NOT_OURS => None,
            _ if is_misread => None,
            sketch => Some(sketch.map(|Table { mut fields, .. }| {
                let is_known = |oid| {
                    types::find(types::array::element(oid).unwrap_or(oid)).is_some()
                        || types::item_of_vector(oid).is_some()
                };
                for Field { oid, .. } in fields.iter_mut().filter(|field| !is_known(field.oid)) {
                    let is_array = check::item_of(*oid).is_some();
                    *oid = if is_array { types::array::of(types::TEXT) } else { types::TEXT };
                }
                Self { fields, ..query }
            })),
        }
    }

    pub fn run(&self, values: &[Datum], sight: &Sight) -> Checked<Rows> {
        Local::with(sight, |local| {
            let Table { fields, relation, .. } = self.table(Some(values), local)?;
            let memory_bytes = STEP_BYTES * local.runtime.steps_max;
            let rows = host::evaluate(relation, fields.len(), local.common.take(), local.catalogue, memory_bytes);
            let rows = rows.map_err(|error| local.runtime.problem(error))?;
            Ok(Rows::of(rows.iter().map(|row| row.iter().map(|datum| Value::of_datum(datum).text()).collect()))?)
        })
    }

    /// Without `values`, it is only sketched.
    fn table(&self, values: Option<&[Datum]>, local: &Local) -> Checked<Table> {
        let parameters = self.parameters.iter().zip(&self.are_typed).enumerate().map(|(n, (&oid, &is_typed))| {
            let text = values.and_then(|values| types::text(values.get(n)?.clone()));
            let known = types::find(types::array::element(oid).unwrap_or(oid)).map(|known| known.spelling);
            if oid != types::BPCHAR && known.is_none_or(|name| expression::cast_type(name).is_err()) {
                return Err(Problem::unsupported(format!("parameters of the type with OID {oid}")));
            }
            local.check_zone(types::TEXT, oid)?;
            Ok((if is_typed { oid } else { types::UNKNOWN }, Value::from(text).cast(oid)?))
        });
        let parameters = &parameters.collect::<Checked<Vec<_>>>()?;
        let uses = &check::Uses::default();
        let (named, sources, calls, outer) = Default::default();
        let scope = Scope { local, parameters, is_sketch: true, named, sources, uses, calls, outer };
        let sketch = scope.query(&self.tree)?;
        match local.notes.put_off.take().filter(|_| local.tables.borrow().is_empty()) {
            Some(problem) => Err(problem),
            None if values.is_none() => Ok(sketch),
            None => Scope { is_sketch: false, ..scope }.query(&self.tree),
        }
    }
}

/// The ledger's enumerations, under the OIDs that `pg_type` gives them.
pub fn enumerations(catalogue: &Catalogue) -> Vec<(Oid, Type)> {
    let all = objects::Objects::new(catalogue).enumerations.into_iter();
    all.map(|(oid, name, labels)| (oid as Oid, Type::Enum { name: name.into(), labels: labels.into() })).collect()
}

/// Whether the parser would take any of these for something else than PostgreSQL does, such as an alias.
fn is_misread(tokens: &[TokenWithSpan]) -> bool {
    tokens.iter().enumerate().any(|(n, each)| match (&each.token, tokens.get(n + 1).map(|next| &next.token)) {
        (Token::Word(word), _) if word.value.is_empty() || word.value.len() > NAME_BYTES_MAX => true,
        (Token::Word(word), _) => word.quote_style.is_none() && word.value.eq_ignore_ascii_case("isnull"),
        (Token::Number(_, true) | Token::DoubleEq, _) => true,
        (Token::Number(..), Some(Token::Word(_))) => each.span.end == tokens[n + 1].span.start,
        (Token::SingleQuotedString(_) | Token::EscapedStringLiteral(_), Some(Token::SingleQuotedString(_))) => true,
        _ => false,
    })
}

/// Whether there is a FROM outside all brackets.
fn has_own_from(tokens: &[TokenWithSpan]) -> bool {
    let mut depth = 0;
    tokens.iter().any(|each| {
        depth += i32::from(each.token == Token::LParen) - i32::from(each.token == Token::RParen);
        depth == 0 && matches!(&each.token, Token::Word(word) if word.keyword == Keyword::FROM)
    })
}

/// Each is of its declared type, or else of that to which it is cast.
fn parameters(tokens: &[TokenWithSpan], declared: &[Oid]) -> Option<Vec<Option<Oid>>> {
    let mut met = vec![None; declared.len()];
    for (place, token) in tokens.iter().enumerate() {
        let Token::Placeholder(name) = &token.token else { continue };
        let n = usize::from(name.strip_prefix('$')?.parse::<u16>().ok()?.checked_sub(1)?);
        met.resize(met.len().max(n + 1), None);
        if tokens.get(place + 1).is_some_and(|next| next.token == Token::DoubleColon) {
            let after = tokens[place + 2..].iter().take(8).cloned().collect();
            let kind = Parser::new(&PostgreSqlDialect {}).with_tokens_with_locations(after).parse_data_type();
            met[n] = met[n].or(kind.ok().and_then(|kind| match kind {
                // Without quotes, CHAR is not the type that the catalogues call so.
                ast::DataType::Char(None) => Some(types::BPCHAR),
                kind => types::named(&kind.to_string()),
            }));
        }
    }
    Some(met.iter().enumerate().map(|(n, cast)| types::declared(declared, n).or(*cast)).collect())
}

/// As SQL folds it.
fn name(ident: &ast::Ident) -> String {
    if ident.quote_style.is_some() { ident.value.clone() } else { ident.value.to_ascii_lowercase() }
}

/// The schema, if one is written, and the name.
fn qualified(written: &ast::ObjectName) -> (Option<String>, String) {
    let mut parts = written.0.iter().rev().filter_map(|part| part.as_ident()).map(name);
    let last = parts.next().unwrap_or_default();
    (parts.next(), last)
}
