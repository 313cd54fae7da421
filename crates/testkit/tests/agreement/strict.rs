//! Conditions as a write or a CHECK evaluates them, for SQLite. An overflow is an error there, which this module
//! carries as a fourth truth value, so that the result does not depend on the order in which SQLite works.

use crate::dialects::Sql;
use rusqlite::{Connection, Result, functions::FunctionFlags};
use std::sync::{Arc, Mutex};

const FALSE: Option<i64> = Some(0);
const TRUE: Option<i64> = Some(1);
const ERROR: Option<i64> = Some(2);
/// An error in a row that other comparisons may rule out, so that Troth need never look at it.
const AVOIDABLE_ERROR: Option<i64> = Some(3);

/// Whether a WHERE came to an error for some row. The variants go from best to worst.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Overflow {
    #[default]
    None,
    /// Troth may pass over the row, or reject the transaction.
    Avoidable,
    /// Troth must reject the transaction.
    Certain,
}

/// `met_overflow` is raised to the worst that any WHERE meets.
pub fn teach(sqlite: &Connection, met_overflow: Arc<Mutex<Overflow>>) -> Result<()> {
    let pure = FunctionFlags::SQLITE_DETERMINISTIC;
    for (name, decisive, otherwise) in [("strict_and", FALSE, TRUE), ("strict_or", TRUE, FALSE)] {
        sqlite.create_scalar_function(name, -1, pure, move |call| {
            let parts = (0..call.len()).map(|n| call.get(n)).collect::<Result<Vec<Option<i64>>>>()?;
            let undecided = if parts.contains(&None) { None } else { otherwise };
            let first = parts.iter().copied().find(|part| [decisive, ERROR, AVOIDABLE_ERROR].contains(part));
            let is_avoidable = first == Some(ERROR) && parts.iter().any(|part| ![otherwise, ERROR].contains(part));
            Ok(if is_avoidable { AVOIDABLE_ERROR } else { first.unwrap_or(undecided) })
        })?;
    }
    sqlite.create_scalar_function("strict_not", 1, pure, |call| {
        let truth: Option<i64> = call.get(0)?;
        Ok(if [ERROR, AVOIDABLE_ERROR].contains(&truth) { truth } else { truth.map(|truth| 1 - truth) })
    })?;
    sqlite.create_scalar_function("meets", 1, pure, |call| Ok([TRUE, None].contains(&call.get(0)?)))?;
    sqlite.create_scalar_function("selects", 1, FunctionFlags::empty(), move |call| {
        let truth: Option<i64> = call.get(0)?;
        let mut worst = met_overflow.lock().unwrap();
        *worst = (*worst).max(match truth {
            ERROR => Overflow::Certain,
            AVOIDABLE_ERROR => Overflow::Avoidable,
            _ => Overflow::None,
        });
        Ok(truth == TRUE)
    })
}

impl Sql {
    /// `word` is AND or OR.
    pub fn strictly_joined(parts: Vec<Sql>, word: &str) -> Self {
        let sqlite = format!("strict_{word}({})", Self::join(parts.clone(), ", ").sqlite);
        Self { sqlite, ..Self::join(parts, &format!(" {word} ")) }
    }

    /// Passes SQLite's text through one of the functions above.
    pub fn through(self, function: &str) -> Self {
        Self { sqlite: format!("{function}({})", self.sqlite), ..self }
    }

    /// This test of `number`, or an error if the number does not fit in 64 bits.
    pub fn unless_overflow_of(self, number: &Sql) -> Self {
        let fits = format!("{} BETWEEN exact({}) AND exact({})", number.sqlite, i64::MIN, i64::MAX);
        Self { sqlite: format!("iif(NOT ({fits}), 2, {})", self.sqlite), ..self }
    }
}
