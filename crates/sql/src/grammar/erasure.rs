//! ERASE, and the declaration that allows it.

use winnow::Parser;
use winnow::combinator::{opt, preceded};

use super::query::filter;
use super::{Input, Parsed, column_name, list, name, need, symbol, table_name};
use crate::syntax::{Erase, Name};

pub fn erase(input: &mut Input) -> Parsed<Erase> {
    let (columns, (), table) = preceded("erase", (list(column_name), symbol("FROM"), table_name)).parse_next(input)?;
    let filter = need(filter.verify_map(|filter| filter), "WHERE, since no erasure can be undone").parse_next(input)?;
    Ok(Erase { columns, table, filter })
}

/// `ALTER c SET ERASABLE`. Returns the column, and whether it is to have a salt.
pub fn set_erasable(input: &mut Input) -> Parsed<(Name, bool)> {
    let (_, _, column, ..) = ("alter", opt("column"), name, "set", "erasable").parse_next(input)?;
    Ok((column, opt(("without", symbol("SALT"))).parse_next(input)?.is_none()))
}
