//! Writes, and the words that begin and end a transaction.

use winnow::Parser;
use winnow::combinator::{alt, opt, preceded};

use super::expression::{sum, value};
use super::from::checked_alias;
use super::governance::{governance, revoked_vote};
use super::query::{filter, item, query};
use super::scope::{alter_key, scope};
use super::{
    Input, Parsed, bracketed, column_name, column_names, eat, list, name, need, next, since, symbol, table_name,
};
use crate::SavepointAction;
use crate::syntax::{Assigned, ConflictTarget, Delete, Insert, Item, Name, OnConflict, Statement, Update};

pub fn statement(input: &mut Input) -> Parsed<Statement> {
    alt((query.map(Box::new).map(Statement::Select), other_than_select)).parse_next(input)
}

/// It stays a function so that crates/wasm/deferred.txt can name it.
#[inline(never)]
fn other_than_select(input: &mut Input) -> Parsed<Statement> {
    let noise = || opt(alt(("transaction", "work")));
    alt((
        preceded("explain", need(query, "SELECT")).map(Box::new).map(Statement::Explain),
        insert.map(Statement::Insert),
        update.map(Statement::Update),
        delete.map(Statement::Delete),
        alt((
            preceded("assert", value).map(Statement::Assert),
            grant,
            alter_key,
            revoke,
            replace,
            governance.map(Statement::Govern),
        )),
        preceded((alt(("begin", "start")), noise()), transaction_modes),
        (alt(("commit", "end")), noise()).map(|_| Statement::Commit),
        savepoint,
        (alt(("rollback", "abort")), noise()).map(|_| Statement::Rollback),
    ))
    .parse_next(input)
}

fn savepoint(input: &mut Input) -> Parsed<Statement> {
    let action = if eat(input, "savepoint") {
        SavepointAction::Set
    } else {
        let rollback = ("rollback", opt(alt(("transaction", "work"))), "to");
        let action: Parsed<_> =
            alt(("release".value(SavepointAction::Release), rollback.value(SavepointAction::RollBackTo)))
                .parse_next(input);
        action.inspect(|_| _ = eat(input, "savepoint"))?
    };
    let name = need(name, "the name of a savepoint").parse_next(input)?;
    Ok(Statement::Savepoint(action, checked_alias(input, Some(name))?.expect("it returns the name")))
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

fn insert(input: &mut Input) -> Parsed<Insert> {
    let table = preceded(("insert", symbol("INTO")), table_name).parse_next(input)?;
    let alias = opt(preceded("as", need(name, "a name"))).parse_next(input)?;
    let columns = opt(column_names).parse_next(input)?;
    let row = |input: &mut Input| {
        let start = next(input).span;
        let values = need(bracketed(list(assigned)), "a row's values, in brackets").parse_next(input)?;
        Ok((values, since(start, input)))
    };
    let rows = if columns.is_none() && eat(input, "default") {
        symbol("VALUES").parse_next(input).map(|()| vec![(Vec::new(), table.span)])?
    } else {
        preceded(symbol("VALUES"), list(row)).parse_next(input)?
    };
    let on_conflict = opt(on_conflict).parse_next(input)?;
    Ok(Insert { table, alias, columns, rows, on_conflict, returning: returning(input)? })
}

fn on_conflict(input: &mut Input) -> Parsed<OnConflict> {
    let start = next(input).span;
    let constraint = preceded(("on", symbol("CONSTRAINT")), need(name, "a constraint's name"));
    let target = alt((column_names.map(ConflictTarget::Columns), constraint.map(ConflictTarget::Constraint)));
    let target = preceded(("on", symbol("CONFLICT")), opt(target)).parse_next(input)?;
    let span = since(start, input);
    symbol("DO").parse_next(input)?;
    if eat(input, "nothing") {
        return Ok(OnConflict { target: target.unwrap_or(ConflictTarget::Any), set: Vec::new(), filter: None, span });
    }
    let set = preceded(need("update", "NOTHING or UPDATE"), assignments).parse_next(input)?;
    let target =
        target.ok_or_else(|| span.mistake("DO UPDATE needs to know the key", "write ON CONFLICT (columns)"))?;
    Ok(OnConflict { target, set, filter: filter(input)?, span })
}

fn returning(input: &mut Input) -> Parsed<Vec<Item>> {
    Ok(opt(preceded("returning", need(list(item), "what to return"))).parse_next(input)?.unwrap_or_default())
}

fn update(input: &mut Input) -> Parsed<Update> {
    let table = preceded("update", table_name).parse_next(input)?;
    Ok(Update { table, set: assignments(input)?, filter: filter(input)?, returning: returning(input)? })
}

fn assignments(input: &mut Input) -> Parsed<Vec<(Name, Assigned)>> {
    preceded(symbol("SET"), list((column_name, preceded(symbol("="), assigned)))).parse_next(input)
}

fn assigned(input: &mut Input) -> Parsed<Assigned> {
    let span = next(input).span;
    if eat(input, "default") { Ok(Assigned::Default(span)) } else { value(input).map(Assigned::Value) }
}

fn delete(input: &mut Input) -> Parsed<Delete> {
    let table = preceded(("delete", symbol("FROM")), table_name).parse_next(input)?;
    Ok(Delete { table, filter: filter(input)?, returning: returning(input)? })
}

fn grant(input: &mut Input) -> Parsed<Statement> {
    let (key, (), name) = preceded(("grant", symbol("KEY")), (sum, symbol("TO"), sum)).parse_next(input)?;
    need(("with", "proof"), "WITH PROOF and the key's proof of possession, which `troth key prove` makes")
        .parse_next(input)?;
    Ok(Statement::Grant { key, name, proof: sum(input)?, scope: scope(input)? })
}

fn revoke(input: &mut Input) -> Parsed<Statement> {
    let key = preceded("key", sum).map(|key| Statement::Revoke { key });
    preceded("revoke", need(alt((key, revoked_vote.map(Statement::Govern))), "KEY, APPROVAL or CONSENT"))
        .parse_next(input)
}

fn replace(input: &mut Input) -> Parsed<Statement> {
    let (old, (), new) = preceded(("replace", symbol("KEY")), (sum, symbol("WITH"), sum)).parse_next(input)?;
    let consents = preceded((symbol("SIGNED"), symbol("BY")), list(sum)).parse_next(input)?;
    Ok(Statement::Replace { old, new, consents })
}
