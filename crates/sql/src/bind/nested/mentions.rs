//! Refuses a query that seems to compare a table's past with its present.
//!
//! An `AS OF` holds for the whole query. So `SELECT * FROM t EXCEPT SELECT * FROM t AS OF ...` would always be empty, and
//! its reader would take that for a proof that nothing has changed.

use crate::error::{Checked, Span};

/// The stored tables that a statement or a view reads, also through subqueries, WITH and other views.
#[derive(Default)]
pub struct Mentions {
    /// The depth of the query around the view, or 0 for the statement.
    outer_depth: usize,
    dated: Vec<String>,
    /// Those that no AS OF has covered so far.
    undated: Vec<Mention>,
    has_as_of: bool,
    is_outermost_dated: bool,
    /// Whether one of its views has an AS OF, of which its author need not know.
    has_dated_view: bool,
}

#[derive(Clone)]
pub struct Mention {
    table: String,
    span: Span,
    shows_all_versions: bool,
}

impl Mentions {
    pub fn within(outer_depth: usize) -> Self {
        Self { outer_depth, ..Self::default() }
    }

    pub fn note(&mut self, table: &str, span: Span, shows_all_versions: bool) {
        self.undated.push(Mention { table: table.into(), span, shows_all_versions });
    }

    /// Marks the start of a part of the query.
    pub fn position(&self) -> usize {
        self.undated.len()
    }

    /// The part since `start` is a source with AS OF, in a query at `depth`.
    pub fn date_from(&mut self, start: usize, depth: usize) {
        self.dated.extend(self.undated.split_off(start).into_iter().map(|mention| mention.table));
        self.has_as_of = true;
        self.is_outermost_dated |= depth == self.outer_depth + 1;
    }

    /// Removes the undated tables since `start`, and returns each once.
    pub fn take_from(&mut self, start: usize) -> Vec<Mention> {
        let mut distinct = Vec::<Mention>::new();
        for mention in self.undated.split_off(start) {
            match distinct.iter_mut().find(|known| known.table == mention.table) {
                Some(known) => known.shows_all_versions &= mention.shows_all_versions,
                None => distinct.push(mention),
            }
        }
        distinct
    }

    pub fn repeat(&mut self, undated: &[Mention]) {
        self.undated.extend_from_slice(undated);
    }

    /// Adds the tables of a view that is named at `span`.
    pub fn add_view(&mut self, view: Mentions, span: Span) -> Checked<()> {
        view.check()?;
        self.dated.extend(view.dated);
        if view.has_as_of || view.has_dated_view {
            self.has_dated_view = true;
            self.dated.extend(view.undated.into_iter().map(|mention| mention.table));
        } else {
            self.undated.extend(view.undated.into_iter().map(|mention| Mention { span, ..mention }));
        }
        Ok(())
    }

    /// An AS OF in the outermost FROM also stands for the subqueries that are asked about its rows.
    pub fn check(&self) -> Checked<()> {
        if self.is_outermost_dated { Ok(()) } else { self.check_all() }
    }

    /// Call it after the outermost FROM. Its sources stand side by side, so one's AS OF does not speak for another.
    pub fn check_joins(&self) -> Checked<()> {
        if self.is_outermost_dated { self.check_all() } else { Ok(()) }
    }

    fn check_all(&self) -> Checked<()> {
        let hint = "write the same AS OF here, or compare versions with FOR SYSTEM_TIME ALL";
        for Mention { table, span, shows_all_versions } in &self.undated {
            if self.has_dated_view && !self.has_as_of {
                return Err(span.unsupported("a query shows one moment, and a view in it has AS OF", hint));
            } else if !shows_all_versions && self.dated.contains(table) {
                return Err(
                    span.unsupported("a query shows one moment, and this table has AS OF elsewhere in it", hint)
                );
            }
        }
        Ok(())
    }
}
