//! The types of parameters that have no values yet. Each is bound as NULL, and the type that it meets is noted.

use std::cell::RefCell;

use troth_model::Catalogue;

use super::{Binder, bind};
use crate::error::{Checked, ErrorKind, Span};
use crate::syntax::Statement;
use crate::{Command, Description, Kind};

/// As many as PostgreSQL's protocol can count.
const PARAMETERS_MAX: usize = u16::MAX as usize;

pub struct Unbound<'a> {
    declared: &'a [Option<Kind>],
    met: RefCell<Vec<Kind>>,
}

pub fn describe(statement: &Statement, declared: &[Option<Kind>], catalogue: &Catalogue) -> Checked<Description> {
    let met = declared.iter().map(|kind| kind.clone().unwrap_or(Kind::TEXT)).collect();
    let unbound = Unbound { declared, met: RefCell::new(met) };
    let command = bind(Binder { unbound: Some(&unbound), ..Binder::new(&[]) }, statement, catalogue)?;
    Ok(Description { parameters: unbound.met.into_inner(), command })
}

impl Unbound<'_> {
    /// Text counts as undeclared, since it takes the type of what it meets.
    pub fn declared(&self, number: usize) -> Option<&Kind> {
        self.declared.get(number.wrapping_sub(1))?.as_ref().filter(|kind| **kind != Kind::TEXT)
    }

    /// Returns the parameter's type in this place. Text is only what it is for want of better, as in `$1 IS NULL`.
    pub fn meets(&self, number: usize, hint: &Kind, span: Span) -> Checked<Kind> {
        if !(1..=PARAMETERS_MAX).contains(&number) {
            return Err(span
                .mistake("there is no such parameter", format!("count from $1 to ${PARAMETERS_MAX}"))
                .of(ErrorKind::UnknownParameter));
        }
        let (kind, mut met) = (self.declared(number).unwrap_or(hint), self.met.borrow_mut());
        if met.len() < number {
            met.resize(number, Kind::TEXT);
        }
        if met[number - 1] == Kind::TEXT {
            met[number - 1] = kind.clone();
        }
        Ok(kind.clone())
    }
}

impl Binder<'_> {
    /// GRANT and REVOKE take text, and cannot be made of NULLs.
    pub(super) fn sketch_key(mut self, statement: &Statement) -> Checked<Command> {
        if let Statement::Grant { key, .. } | Statement::Revoke { key } = statement {
            self.constant(key, &Kind::TEXT)?;
        }
        if let Statement::Grant { name, .. } = statement {
            self.constant(name, &Kind::TEXT)?;
        }
        Ok(Command::Write(Vec::new()))
    }
}
