//! Refuses a query that seems to compare a table's past with its present.
//!
//! An `AS OF` holds for the whole query. So `SELECT * FROM t EXCEPT SELECT * FROM t AS OF ...` would always be empty, and
//! its reader would take that for a proof that nothing has changed.

use crate::error::Checked;
use crate::syntax::{Name, SystemTime};

/// The tables and views that a statement names.
#[derive(Default)]
pub struct Mentions {
    dated: Vec<String>,
    undated: Vec<Name>,
    is_outermost_dated: bool,
}

impl Mentions {
    pub fn note(&mut self, name: &Name, time: Option<&SystemTime>, is_outermost: bool) {
        match time {
            None => self.undated.push(name.clone()),
            Some(SystemTime::All) => {}
            Some(_) if is_outermost => self.is_outermost_dated = true,
            Some(_) => self.dated.push(name.text.clone()),
        }
    }

    pub fn check(&self) -> Checked<()> {
        match self.undated.iter().find(|name| !self.is_outermost_dated && self.dated.contains(&name.text)) {
            None => Ok(()),
            Some(name) => Err(name.span.unsupported(
                "a query shows one moment, and this table has AS OF elsewhere in it",
                "write the same AS OF here, or compare versions with FOR SYSTEM_TIME ALL",
            )),
        }
    }
}
