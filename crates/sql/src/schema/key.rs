//! An index's key: from syntax to parts, and back to text for people to read.

use troth_model::{Case, KeyPart, Table, Term, Type};

use crate::bind::Binder;
use crate::error::Checked;
use crate::period::{self, period_name};
use crate::pushdown::Lowering;
use crate::syntax::{Expr, Form};
use crate::{Formula, Kind, grammar};

pub const PARTS_MAX: usize = KeyPart::PER_KEY_MAX;

/// The case and the argument of `lower()` or `upper()`, if that is what the part is.
pub fn folded(written: &Expr) -> Option<(Case, &Expr)> {
    match called(written)? {
        ("lower", [text]) => Some((Case::Lower, text)),
        ("upper", [text]) => Some((Case::Upper, text)),
        _ => None,
    }
}

/// An index on `lower(name)` is in the order of `name`, since summaries bound only the values of columns.
pub fn parts(written: &[Expr], table: &Table) -> Checked<Vec<KeyPart>> {
    if let Some(extra) = written.get(PARTS_MAX) {
        return Err(extra.span.mistake(format!("a key has at most {PARTS_MAX} parts"), "move the rest to INCLUDE"));
    }
    let part = |written: &Expr| match called(written) {
        Some(("interleave", [first, second])) => Ok(KeyPart::Interleave(axis(first, table)?, axis(second, table)?)),
        _ if let Some((_, text)) = folded(written) => match term(text, table)? {
            Term::Column(column) if table.columns[column.index()].kind.is_text() => {
                Ok(KeyPart::One(Term::Column(column)))
            }
            _ => Err(text.span.mistake("this is not a column of text", "name one")),
        },
        _ => term(written, table).map(KeyPart::One),
    };
    written.iter().map(part).collect()
}

pub fn text(parts: &[KeyPart], table: &Table) -> String {
    let spelt = |term: Term| {
        let column = grammar::quoted_name(&table.columns[term.column().index()].name);
        match term {
            Term::Column(_) => column,
            Term::Period(period, _) => format!("{}({column})", period_name(period)),
            Term::Magnitude(_) => format!("magnitude({column})"),
        }
    };
    let parts = parts.iter().map(|part| match *part {
        KeyPart::One(term) => spelt(term),
        KeyPart::Interleave(first, second) => format!("interleave({}, {})", spelt(first), spelt(second)),
    });
    parts.collect::<Vec<_>>().join(", ")
}

fn axis(written: &Expr, table: &Table) -> Checked<Term> {
    let term = term(written, table)?;
    if table.columns[term.column().index()].kind.holds_bytes() {
        return Err(written.span.mistake("only numbers and times can be interleaved", "give it a part of its own"));
    }
    Ok(term)
}

fn term(written: &Expr, table: &Table) -> Checked<Term> {
    let mut binder = Binder::new(&[]);
    let columns = Lowering(binder.see(&table.name, table));
    let of_type = |formula: &Formula, is_wanted: fn(&Type) -> bool| {
        columns.cell(formula).filter(|column| is_wanted(&table.columns[column.index()].kind))
    };
    let term = match called(written) {
        Some(("magnitude", [number])) => {
            of_type(&binder.value(number, &Kind::TEXT)?.0, Type::is_number).map(Term::Magnitude)
        }
        Some((name, _)) if name != "date_trunc" && period::named(name).is_none() => None,
        _ => match binder.value(written, &Kind::TEXT)?.0 {
            Formula::StartOf(period, time) => of_type(&time, Type::is_time).map(|column| Term::Period(period, column)),
            other => columns.cell(&other).map(Term::Column),
        },
    };
    let hint =
        "use a column, lower(text), month(time) or another period, magnitude(number), or interleave of two of those";
    term.ok_or_else(|| written.span.mistake("an index cannot be ordered by this", hint))
}

fn called(written: &Expr) -> Option<(&str, &[Expr])> {
    match &written.form {
        Form::Call(call) => Some((&call.function.text, call.plain_arguments()?)),
        _ => None,
    }
}
