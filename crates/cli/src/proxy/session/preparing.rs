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
                let declared: Vec<_> =
                    types.iter().map(|name| types::named(name).unwrap_or(types::UNSPECIFIED)).collect();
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
                let values = statement.parameters.iter().zip(given).map(|(&oid, text)| types::datum(oid, text));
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

    fn prepare_sql(&self, text: &str, words: Words, declared: &[Oid]) -> Checked<Prepared> {
        if text.is_empty() {
            return Ok(Prepared::new(text, Body::Empty));
        }
        self.check_not_failed()?;
        self.look(|sight| Prepared::of_sql(text, words, declared, sight))
    }
}
