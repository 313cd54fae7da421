//! The INSERT that [`crate::idioms::catching_insert`] finds.

use super::{Portal, Progress, Session};
use crate::{
    prepared::{Body, Prepared},
    problem::{Checked, Problem},
    spool::Rows,
    types::{self, Field},
};
use std::rc::Rc;

/// No client can give this name.
const SAVEPOINT: &str = "\0";

impl Session<'_> {
    /// Gives one row: what `insert` returns and NULL, or else NULLs and the detail of its unique violation.
    pub fn insert_or_catch(&mut self, insert: &str) -> Checked<Portal> {
        let mut portal = Portal::new(Rc::new(self.prepare(insert, &[])?), Vec::new());
        let mut fields = portal.statement.fields.clone().unwrap_or_default();
        if fields.is_empty() || !portal.statement.parameters.is_empty() {
            return Err(Problem::unsupported("this function"));
        }
        self.transaction.save(SAVEPOINT, self.mark())?;
        let caught = match self.start(&mut portal, false) {
            Err(problem) if problem.code == "23505" && problem.detail().is_some() => {
                self.transaction.roll_back_to(SAVEPOINT).map(|_| problem.detail().map(String::from))
            }
            started => started.map(|()| None),
        };
        self.transaction.release(SAVEPOINT)?;
        let caught = caught?;
        let mut row = match &mut portal.progress {
            Progress::Rows(_, rows) if rows.left > 1 => {
                return Err(Problem::new("P0003", "query returned more than one row"));
            }
            Progress::Rows(_, rows) => rows.next().transpose()?.unwrap_or_default(),
            _ => Vec::new(),
        };
        row.resize(fields.len(), None);
        row.push(caught);
        fields.push(Field { name: "sequelize_caught_exception".into(), oid: types::TEXT });
        let call = Prepared { fields: Some(fields), ..Prepared::new("", Body::Empty) };
        Ok(Portal { progress: Progress::Rows("SELECT", Rows::of([row])?), ..Portal::new(Rc::new(call), Vec::new()) })
    }
}
