//! The scope of a key, in GRANT KEY and ALTER KEY.

use troth_model::WriteKind;
use winnow::Parser;
use winnow::combinator::{alt, opt, preceded};

use super::expression::sum;
use super::{Input, Parsed, eat, list, need, next, since, symbol, table_name};
use crate::syntax::{Scope, Statement};

pub fn alter_key(input: &mut Input) -> Parsed<Statement> {
    let key = preceded(("alter", "key"), sum).parse_next(input)?;
    let scope = need(scope.verify_map(|scope| scope), "FOR, VALID UNTIL or QUOTA").parse_next(input)?;
    Ok(Statement::AlterKey { key, scope })
}

/// The clauses may come in any order. Returns `None` if there is none.
pub fn scope(input: &mut Input) -> Parsed<Option<Box<Scope>>> {
    let start = next(input).span;
    let (mut privileges, mut valid_until, mut quota_percent) = (Vec::new(), None, None);
    loop {
        if eat(input, "for") {
            let writes = list(need(writes, "INSERT, UPDATE, DELETE, ERASE or ALL")).parse_next(input)?.concat();
            privileges.push((writes, opt(preceded(("on", opt("table")), list(table_name))).parse_next(input)?));
        } else if valid_until.is_none() && eat(input, "valid") {
            valid_until = Some(preceded(symbol("UNTIL"), sum).parse_next(input)?);
        } else if quota_percent.is_none() && eat(input, "quota") {
            quota_percent = Some((sum, symbol("PERCENT")).parse_next(input)?.0);
        } else {
            let is_given = !privileges.is_empty() || valid_until.is_some() || quota_percent.is_some();
            return Ok(
                is_given.then(|| Scope { privileges, valid_until, quota_percent, span: since(start, input) }.into())
            );
        }
    }
}

fn writes(input: &mut Input) -> Parsed<Vec<WriteKind>> {
    use WriteKind::{Delete, Erase, Insert, Update};
    let one = alt(("insert".value(Insert), "update".value(Update), "delete".value(Delete), "erase".value(Erase)));
    alt((one.map(|write| vec![write]), "all".map(|_| vec![Insert, Update, Delete]))).parse_next(input)
}
