//! Queries, writes, and the words that begin and end a transaction.

use winnow::Parser;
use winnow::combinator::{alt, opt, preceded, repeat, terminated};

use super::boundary::ends_in_keyword;
use super::expression::{sum, value};
use super::governance::governance;
use super::{
    Input, Parsed, bracketed, column_name, column_names, eat, keyword, label, list, name, need, next, since, symbol,
    table_name,
};
use crate::Dialect;
use crate::syntax::{
    Assigned, Delete, Expr, Form, Insert, Item, Join, Name, Order, Select, Source, Statement, SystemTime, Update,
};

pub fn statement(input: &mut Input) -> Parsed<Statement> {
    alt((select.map(Statement::Select), other_than_select)).parse_next(input)
}

/// It stays a function so that crates/wasm/deferred.txt can name it.
#[inline(never)]
fn other_than_select(input: &mut Input) -> Parsed<Statement> {
    let noise = || opt(alt(("transaction", "work")));
    alt((
        preceded("explain", need(select, "SELECT")).map(Statement::Explain),
        insert.map(Statement::Insert),
        update.map(Statement::Update),
        delete.map(Statement::Delete),
        alt((
            preceded("assert", value).map(Statement::Assert),
            grant,
            revoke,
            replace,
            governance.map(Statement::Govern),
        )),
        preceded((alt(("begin", "start")), noise()), transaction_modes),
        (alt(("commit", "end")), noise()).map(|_| Statement::Commit),
        (alt(("rollback", "abort")), noise()).map(|_| Statement::Rollback),
    ))
    .parse_next(input)
}

/// Every transaction is serializable, which satisfies any isolation level. So only the access mode matters.
fn transaction_modes(input: &mut Input) -> Parsed<Statement> {
    let mut is_read_only = false;
    loop {
        let level =
            alt(("serializable", preceded("repeatable", "read"), preceded("read", alt(("committed", "uncommitted")))));
        let isolation = ("isolation", symbol("LEVEL"), need(level, "an isolation level, such as SERIALIZABLE"));
        let access = preceded("read", need(alt(("only".value(true), "write".value(false))), "ONLY or WRITE"));
        let ignored = alt((isolation.void(), (opt("not"), "deferrable").void())).value(is_read_only);
        match opt(preceded(opt(","), alt((access, ignored)))).parse_next(input)? {
            Some(mode) => is_read_only = mode,
            None => return Ok(Statement::Begin { is_read_only }),
        }
    }
}

pub fn select(input: &mut Input) -> Parsed<Select> {
    let start = next(input).span;
    let distinct = |input: &mut Input| -> Parsed<bool> { Ok(!eat(input, "all") && eat(input, "distinct")) };
    let distinct = preceded("select", distinct).parse_next(input)?;
    let items = list(item).parse_next(input)?;
    let from = preceded(symbol("FROM"), source).parse_next(input)?;
    let joins = repeat(0.., join).parse_next(input)?;
    let filter = filter(input)?;
    let group_by = opt(preceded(("group", symbol("BY")), list(value))).parse_next(input)?.unwrap_or_default();
    let having = opt(preceded("having", value)).parse_next(input)?;
    let order_by = opt(preceded(("order", symbol("BY")), list(order))).parse_next(input)?.unwrap_or_default();
    // LIMIT and OFFSET may come in either order.
    let mut offset = opt(preceded("offset", sum));
    let early_offset = offset.parse_next(input)?;
    let limit = opt(preceded("limit", alt(("all".map(|_| None), sum.map(Some))))).parse_next(input)?.flatten();
    let offset = if early_offset.is_some() { early_offset } else { offset.parse_next(input)? };
    Ok(Select {
        distinct,
        items,
        from,
        joins,
        filter,
        group_by,
        having,
        order_by,
        limit,
        offset,
        span: since(start, input),
    })
}

pub fn item(input: &mut Input) -> Parsed<Item> {
    let start = next(input).span;
    if let Some(table) = opt(terminated(opt(terminated(name, ".")), "*")).parse_next(input)? {
        return Ok(Item::Star { table, span: since(start, input) });
    }
    let value = value(input)?;
    // After an operator, PostgreSQL takes these words for more of the expression, as in AT TIME ZONE.
    let may_continue = !matches!(value.form, Form::Column { .. } | Form::Call(_) | Form::Cast(..));
    if keyword::needs_as(next(input))
        || (may_continue && ["at", "escape", "operator"].iter().any(|word| next(input) == word))
    {
        return Err(next(input).span.mistake("this word cannot be an alias by itself", "write AS before it").into());
    }
    let alias = opt(alt((preceded("as", need(label, "a name")), name))).parse_next(input)?;
    Ok(Item::Value { value, alias })
}

fn alias(input: &mut Input) -> Parsed<Option<Name>> {
    let alias = opt(alt((preceded("as", need(name, "a name, in double quotes if it is a keyword")), name)))
        .parse_next(input)?;
    // A query that is cut off in the middle of a word, as in `FROM t WHEBEGIN;`, would otherwise be valid.
    if alias.is_some()
        && input.state.dialect != Dialect::V1
        && *next(input) == ";"
        && let Some(word) = input.input.previous_tokens().next().filter(|word| ends_in_keyword(word.text, "BEGIN"))
    {
        let hint = "end the statement before BEGIN with `;`, or put the alias in double quotes";
        return Err(word.span.mistake("this alias looks like a word that has run into a BEGIN", hint).into());
    }
    Ok(alias)
}

fn source(input: &mut Input) -> Parsed<Source> {
    let (table, time, alias) = (table_name, opt(system_time), alias).parse_next(input)?;
    // The standard puts the alias last, but many people put it first.
    let time = if time.is_some() { time } else { opt(system_time).parse_next(input)? };
    Ok(Source { table, alias, time })
}

fn system_time(input: &mut Input) -> Parsed<SystemTime> {
    let as_of = || {
        let moment = alt((preceded("height", sum).map(SystemTime::AsOfHeight), sum.map(SystemTime::AsOfTime)));
        preceded(("as", "of"), moment)
    };
    let choice = need(alt(("all".map(|_| SystemTime::All), as_of())), "AS OF HEIGHT n, AS OF 'time' or ALL");
    alt((preceded(("for", symbol("SYSTEM_TIME")), choice), as_of())).parse_next(input)
}

fn join(input: &mut Input) -> Parsed<Join> {
    if eat(input, ",") {
        return Ok(Join { left: false, source: source(input)?, on: None });
    }
    let left = ("left", opt("outer"), symbol("JOIN")).value(true);
    let left = alt((left, ("inner", symbol("JOIN")).value(false), "join".value(false))).parse_next(input)?;
    let (source, (), on) = (source, symbol("ON"), value).parse_next(input)?;
    Ok(Join { left, source, on: Some(on) })
}

fn filter(input: &mut Input) -> Parsed<Option<Expr>> {
    opt(preceded("where", value)).parse_next(input)
}

pub fn order(input: &mut Input) -> Parsed<Order> {
    let by = value(input)?;
    let descending = !eat(input, "asc") && eat(input, "desc");
    let place = need(alt(("first".value(true), "last".value(false))), "FIRST or LAST");
    Ok(Order { by, descending, nulls_first: opt(preceded("nulls", place)).parse_next(input)? })
}

fn insert(input: &mut Input) -> Parsed<Insert> {
    let table = preceded(("insert", symbol("INTO")), table_name).parse_next(input)?;
    let columns = opt(column_names).parse_next(input)?;
    let row = |input: &mut Input| {
        let start = next(input).span;
        let values = need(bracketed(list(assigned)), "a row's values, in brackets").parse_next(input)?;
        Ok((values, since(start, input)))
    };
    Ok(Insert { table, columns, rows: preceded(symbol("VALUES"), list(row)).parse_next(input)? })
}

fn update(input: &mut Input) -> Parsed<Update> {
    let table = preceded("update", table_name).parse_next(input)?;
    let set = preceded(symbol("SET"), list((column_name, preceded(symbol("="), assigned)))).parse_next(input)?;
    Ok(Update { table, set, filter: filter(input)? })
}

fn assigned(input: &mut Input) -> Parsed<Assigned> {
    let span = next(input).span;
    if eat(input, "default") { Ok(Assigned::Default(span)) } else { value(input).map(Assigned::Value) }
}

fn delete(input: &mut Input) -> Parsed<Delete> {
    let table = preceded(("delete", symbol("FROM")), table_name).parse_next(input)?;
    Ok(Delete { table, filter: filter(input)? })
}

fn grant(input: &mut Input) -> Parsed<Statement> {
    let (key, (), name) = preceded(("grant", symbol("KEY")), (sum, symbol("TO"), sum)).parse_next(input)?;
    need(("with", "proof"), "WITH PROOF and the key's proof of possession, which `troth key prove` makes")
        .parse_next(input)?;
    Ok(Statement::Grant { key, name, proof: sum(input)? })
}

fn revoke(input: &mut Input) -> Parsed<Statement> {
    preceded(("revoke", symbol("KEY")), sum).map(|key| Statement::Revoke { key }).parse_next(input)
}

fn replace(input: &mut Input) -> Parsed<Statement> {
    let (old, (), new) = preceded(("replace", symbol("KEY")), (sum, symbol("WITH"), sum)).parse_next(input)?;
    let consents = preceded((symbol("SIGNED"), symbol("BY")), list(sum)).parse_next(input)?;
    Ok(Statement::Replace { old, new, consents })
}
