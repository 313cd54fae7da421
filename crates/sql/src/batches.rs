//! An UPDATE or a DELETE that is too large for one transaction, as one write for each range of the primary key.
//!
//! Each range begins where the last ended, so no row is written twice, even if it still meets the condition.

use std::sync::Arc;

use troth_model::{Catalogue, Datum, Hash, Statement};

use crate::error::Span;
use crate::{Command, Meaning, Plan, Sql, SqlError};

/// Ask [`Self::read_of_end`], commit [`Self::write`], and call [`Self::advance`], until that returns false.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Batches {
    /// `UPDATE` or `DELETE`.
    pub verb: &'static str,
    /// The spans are in its text. Only [`Sql::plan`] gives it.
    pub(crate) sql: Option<Arc<Sql>>,
    /// Every range is of the same table, in the same history.
    pub(crate) meaning: Meaning,
    pub(crate) head: Span,
    pub(crate) filter: Option<Span>,
    pub(crate) from: String,
    /// The columns of the primary key, with commas between them.
    pub(crate) key: String,
    pub(crate) size: u64,
    /// The key that follows `AFTER`.
    pub(crate) start: Option<Span>,
    /// The last key of the last range that has committed, as SQL.
    pub(crate) done: Option<String>,
    /// That of the present range, unless it is the last.
    pub(crate) end: Option<String>,
}

impl Batches {
    /// So many aborts in a row stop it.
    pub const ABORTS_MAX: u32 = 20;

    /// The query for the last key of the next range.
    pub fn read_of_end(&self, catalogue: &Catalogue) -> Result<Plan, SqlError> {
        let Self { key, from, size, .. } = self;
        let text =
            format!("SELECT {key} FROM {from} WHERE {} ORDER BY {key} LIMIT 1 OFFSET {}", self.remaining(), size - 1);
        let Command::Select(plan) = self.plan(text, catalogue)? else { unreachable!("it is a query") };
        Ok(plan)
    }

    /// The write of the next range, given the rows of [`Self::read_of_end`] and the name of the `history` that they are of.
    pub fn write(&mut self, found: &[Vec<Datum>], history: Hash, catalogue: &Catalogue) -> Result<Command, SqlError> {
        let history = Some(*self.meaning.history.get_or_insert(history));
        self.end = found.first().map(|key| format!("({})", Vec::from_iter(key.iter().map(literal)).join(", ")));
        let bound = self.end.as_ref().map_or(String::new(), |end| format!(" AND ({}) <= {end}", self.key));
        let mut write = self.plan(format!("{} WHERE {}{bound}", self.text(self.head), self.remaining()), catalogue)?;
        match &mut write {
            Command::Write(writes) => writes.meaning.history = history,
            Command::PlannedWrite(plan) => {
                let plan = Arc::make_mut(plan);
                (plan.meaning.history, plan.has_fixed_names) = (history, true);
            }
            _ => unreachable!("it is an UPDATE or a DELETE"),
        }
        Ok(write)
    }

    /// Call it once the write has committed. Returns whether another range follows.
    pub fn advance(&mut self) -> bool {
        self.end.take().map(|end| self.done = Some(end)).is_some()
    }

    /// Whether its rows come out the same if some are written twice, as with a `SET` of constants.
    pub fn is_idempotent(&self, catalogue: &Catalogue) -> bool {
        let whole = format!("{} WHERE {}", self.text(self.head), self.remaining());
        let Ok(Command::Write(writes)) = self.plan(whole, catalogue) else { return false };
        writes.iter().all(|write| match write {
            Statement::Update { set, .. } => set.iter().all(|(own, _)| set.iter().all(|(_, to)| !to.mentions(*own))),
            _ => true,
        })
    }

    /// What another run of the same write has in common with it, whatever its size and its `AFTER`.
    pub fn identity(&self, catalogue: &Catalogue) -> Result<Vec<String>, SqlError> {
        let table = self.read_of_end(catalogue)?.sources.first().map(|source| source.scan.table.0.to_string());
        let text = [Some(self.head), self.filter].map(|span| span.map_or("", |span| self.text(span)).to_owned());
        Ok(table.into_iter().chain(text).chain(self.sql().parameters.iter().map(literal)).collect())
    }

    /// The key that the present range follows, and its own last key unless it is the last range. Both are SQL.
    pub fn range(&self) -> (Option<&str>, Option<&str>) {
        (self.after(), self.end.as_deref())
    }

    /// Goes on from an earlier run, which has written the rows up to the key `done` in the history with this `name`.
    pub fn resume(&mut self, done: Option<String>, name: Hash) {
        (self.done, self.meaning.history) = (done, Some(name));
    }

    /// Call it if the write was too large. Returns whether a smaller one can be tried.
    pub fn halve(&mut self) -> bool {
        let is_possible = self.size > 1;
        self.size = self.size.div_ceil(2);
        is_possible
    }

    /// How to go on from where it has stopped. If the last write `may_have_committed`, that depends on its outcome.
    pub fn advice(&self, may_have_committed: bool) -> String {
        // Only the caller's own key can have such a letter, and then no range has committed.
        let advice = match self.resumption() {
            words if words.contains(is_unprintable) => "to go on, run the same statement again".into(),
            words => format!("to go on, put `{words}` before the same write"),
        };
        match &self.end {
            _ if !may_have_committed => advice,
            Some(end) => format!("{advice}, or `{}` if the last transaction has committed", self.prefix(Some(end))),
            None => format!("{advice}, unless the last transaction has committed"),
        }
    }

    /// What to put before the same write, so that it goes on after the last range that has committed.
    pub fn resumption(&self) -> String {
        self.prefix(self.after())
    }

    fn prefix(&self, after: Option<&str>) -> String {
        format!("BATCH {}{}", self.size, after.map_or(String::new(), |key| format!(" AFTER {key}")))
    }

    fn after(&self) -> Option<&str> {
        self.done.as_deref().or(self.start.map(|span| self.text(span)))
    }

    /// The condition on the rows that are left.
    fn remaining(&self) -> String {
        let filter = self.filter.map_or("true", |span| self.text(span));
        self.after().map_or(format!("({filter})"), |after| format!("({filter}) AND ({}) > {after}", self.key))
    }

    fn text(&self, span: Span) -> &str {
        &self.sql().text[span.start..span.end]
    }

    fn plan(&self, text: String, catalogue: &Catalogue) -> Result<Command, SqlError> {
        self.meaning.check_under(catalogue)?;
        let Sql { parameters, kinds, zone, now, .. } = self.sql();
        let sql = Sql { text, parameters: parameters.clone(), kinds: kinds.clone(), zone: *zone, now: *now };
        Arc::new(sql).plan(catalogue).command
    }

    fn sql(&self) -> &Sql {
        self.sql.as_ref().expect("batches are run only from `Sql::plan`")
    }
}

/// A part of a key, spelt so that it can be copied from a message. Messages alter what could steer a terminal.
fn literal(part: &Datum) -> String {
    let text = part.to_string().replace('\'', "''");
    if !text.contains(is_unprintable) {
        return format!("'{text}'");
    }
    let escaped = text.chars().map(|letter| match letter {
        _ if is_unprintable(letter) || letter == '\\' => format!("\\u{:04x}", u32::from(letter)),
        _ => letter.into(),
    });
    format!("E'{}'", String::from_iter(escaped))
}

/// The control characters, and the block with the marks of direction and the other invisible ones.
fn is_unprintable(letter: char) -> bool {
    letter.is_control() || matches!(letter, '\u{2000}'..='\u{200f}' | '\u{2028}'..='\u{202f}' | '\u{205f}'..='\u{206f}')
}
