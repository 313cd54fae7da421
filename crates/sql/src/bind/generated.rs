//! `now()`, `current_date` and `gen_random_uuid()`. Validators work them out as they execute a write.
//! In a query, the time is the date of the block whose state it reads.

use troth_model::{Column, ColumnId, Period, Type, Value};

use super::Binder;
use super::value::{Typed, column_value};
use crate::error::{Checked, ErrorKind, Span};
use crate::pushdown::Lowering;
use crate::syntax::{Call, Expr, Form};
use crate::{Formula, Kind};

/// The functions that give the block's time.
const NOW: [&str; 4] = ["now", "current_timestamp", "transaction_timestamp", "statement_timestamp"];

pub fn is_generated(function: &str) -> bool {
    NOW.contains(&function) || ["current_date", "localtimestamp", "gen_random_uuid"].contains(&function)
}

impl Binder<'_> {
    /// The slots of the one table in sight, and the block's time if that is known.
    pub(super) fn lowering(&self) -> Lowering {
        Lowering(0..if self.knows_time { ColumnId::NOW.index() + 1 } else { self.width() })
    }

    /// A call of a function that [`is_generated`], anywhere but as a whole value of an INSERT or a DEFAULT.
    pub(super) fn generated(&mut self, function: &str, span: Span) -> Checked<Typed> {
        let (mut now, kind) = column_value(ColumnId::NOW.index(), &Type::NOW);
        match &mut self.nesting {
            Some(nesting) if nesting.inserted_uuids.contains(&span) => {
                return Ok((Formula::NULL, Kind::Of(Type::Uuid)));
            }
            Some(nesting) => now = nesting.now(),
            None => self.require_generated_values(span)?,
        }
        let knows_time = self.knows_time || self.nesting.is_some();
        match function {
            "localtimestamp" if knows_time => {
                self.refuse_outside_utc(true, span).map(|()| (now, Kind::Of(Type::TimeWithoutZone)))
            }
            "current_date" if knows_time => {
                self.refuse_outside_utc(true, span).map(|()| (Formula::StartOf(Period::Day, now.into()), Kind::Date))
            }
            _ if knows_time && NOW.contains(&function) => Ok((now, kind)),
            _ => {
                let problem =
                    format!("there is no function `{function}` here, because validators work it out as they write");
                let hint = "use it as a whole DEFAULT or inserted value, or give a parameter; SET and CHECK can also compute with the time";
                Err(span.mistake(problem, hint).of(ErrorKind::UnknownFunction))
            }
        }
    }

    /// What to insert for `expr`, if it is just what validators generate for such a `column`.
    pub(super) fn placeholder(&self, expr: &Expr, column: &Column) -> Checked<Option<Value>> {
        let Form::Call(call @ Call { function, .. }) = &expr.form else { return Ok(None) };
        let is_meant = match (function.text.as_str(), &column.kind) {
            ("gen_random_uuid", Type::Uuid) | ("current_date", Type::Date) => true,
            (function, kind) => NOW.contains(&function) && kind.is_time(),
        };
        if !is_meant || !matches!(call.plain_arguments(), Some([])) {
            return Ok(None);
        }
        self.require_generated_values(expr.span).map(|()| Some(Value::PLACEHOLDER))
    }

    /// The block's time goes into a DATE or a TIMESTAMP through the session's zone.
    pub(super) fn check_zone_of(&self, value: &Value, column: &Column, span: Span) -> Checked<()> {
        let is_now = column.kind.is_time() && column.is_placeholder(value.cell());
        self.refuse_outside_utc(is_now && Kind::of(&column.kind) != Kind::TIME, span)
    }

    pub fn require_generated_values(&self, span: Span) -> Checked<()> {
        if self.rules.has_generated_values {
            return Ok(());
        }
        let problem = format!("validators generate no values under version {} of the rules", self.rules.version);
        Err(span.mistake(problem, "have the writer give the value").of(ErrorKind::UnknownFunction))
    }
}
