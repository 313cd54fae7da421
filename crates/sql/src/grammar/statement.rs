//! Statements on keys, and the words that begin and end a transaction.

use winnow::Parser;
use winnow::combinator::{alt, opt, preceded};

use super::expression::{sum, value};
use super::from::checked_alias;
use super::governance::{governance, revoked_vote};
use super::query::query;
use super::scope::{alter_key, scope};
use super::write::{batch, write};
use super::{Input, Parsed, eat, list, name, need, symbol};
use crate::SavepointAction;
use crate::syntax::Statement;

pub fn statement(input: &mut Input) -> Parsed<Statement> {
    alt((query.map(Box::new).map(Statement::Select), other_than_select)).parse_next(input)
}

/// It stays a function so that crates/wasm/deferred.txt can name it.
#[inline(never)]
fn other_than_select(input: &mut Input) -> Parsed<Statement> {
    let noise = || opt(alt(("transaction", "work")));
    alt((
        preceded("explain", need(query, "SELECT")).map(Box::new).map(Statement::Explain),
        alt((write, batch)),
        alt((
            preceded("assert", value).map(Statement::Assert),
            super::erasure::erase.map(Statement::Erase),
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
