//! From a statement's text to what it takes and gives. Nothing is run here.

use super::Session;
use crate::proxy::{
    control::{Control, Words},
    local,
    prepared::{Body, Prepared},
    problem::{Checked, Problem},
    types::{self, Field, Oid},
};
use std::rc::Rc;
use troth_model::{Datum, Type, time};

impl Session<'_> {
    pub fn prepare(&mut self, text: &str, declared: &[Oid]) -> Checked<Prepared> {
        let words = Words::new(text);
        let Some(control) = words.control()? else { return self.prepare_sql(text, words, declared) };
        let inner = |session: &Self, body: usize, declared: &[Oid]| {
            let statement = session.prepare_sql(&text[body..], Words::new(&text[body..]), declared);
            statement.map(Rc::new).map_err(|problem| problem.after(&text[..body]))
        };
        let (mut parameters, mut fields) = (Vec::new(), None);
        let body = match control {
            Control::Prepare { name, types, body } => {
                let declared = types.iter().map(|name| self.type_named(name)).collect::<Checked<Vec<_>>>()?;
                Body::Prepare { name, statement: inner(self, body, &declared)? }
            }
            Control::Declare { name, is_held, body } => {
                let query = inner(self, body, declared)?;
                query.fields.as_ref().ok_or_else(|| Problem::new("42P11", "a cursor needs a query"))?;
                parameters.clone_from(&query.parameters);
                Body::Declare { name, is_held, query }
            }
            Control::Execute { name, arguments } => {
                let (statement, given) =
                    (self.statements.get(&name)?, self.look(|sight| local::constants(&arguments, sight))?);
                statement.check_count(given.len())?;
                let values = statement.parameters.iter().zip(given).map(|(&oid, given)| argument(oid, given));
                fields.clone_from(&statement.fields);
                Body::Execute { values: values.collect::<Checked<_>>()?, statement }
            }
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

    /// A parameter of an unknown type must not take the type that it meets: `n / $1` differs for a float.
    fn type_named(&self, name: &str) -> Checked<Oid> {
        let catalogue = self.ledger.catalogue();
        let mut kinds = catalogue.tables().iter().flat_map(|table| &table.columns).map(|column| &column.kind);
        let is_enumeration = kinds.any(|kind| matches!(kind, Type::Enum { name: known, .. } if known == name));
        let oid = types::named(name).or(is_enumeration.then_some(types::TEXT));
        oid.or((name == "unknown").then_some(types::UNSPECIFIED))
            .ok_or_else(|| Problem::unsupported(format!("the type {name}")))
    }

    fn prepare_sql(&self, text: &str, words: Words, declared: &[Oid]) -> Checked<Prepared> {
        if text.is_empty() {
            return Ok(Prepared::new(text, Body::Empty));
        }
        self.check_not_failed()?;
        self.look(|sight| Prepared::of_sql(text, words, declared, sight))
    }
}

/// An argument of EXECUTE, as a value of its parameter's type. Its text alone would make the integer 20260301 a date.
fn argument(wanted: Oid, (given, text): (Oid, Option<String>)) -> Checked<Datum> {
    use types::{DATE, INT2, INT4, INT8, NUMERIC, TEXT, TIMESTAMP, TIMESTAMPTZ};
    let are_both = |family: &[Oid]| family.contains(&wanted) && family.contains(&given);
    let mismatch = || Problem::new("42804", "an argument of EXECUTE is not of its parameter's type").hint("cast it");
    match (wanted, given) {
        (TIMESTAMP | TIMESTAMPTZ, INT4 | INT8) if let Some(seconds) = &text => {
            time::parse(seconds).map(Datum::Time).ok_or_else(mismatch)
        }
        _ if wanted == given || given == TEXT => types::datum(wanted, text),
        _ if are_both(&[INT2, INT4, INT8, NUMERIC]) || are_both(&[DATE, TIMESTAMP, TIMESTAMPTZ]) => {
            types::datum(wanted, text)
        }
        _ if types::array::element(wanted).and(types::array::element(given)).is_some() => types::datum(wanted, text),
        _ => Err(mismatch()),
    }
}
