//! Troth computes in UTC. For a session in another time zone, whatever PostgreSQL would work out in that zone is refused.

use super::Binder;
use super::value::Typed;
use crate::error::{Checked, ErrorKind, Span};
use crate::{Formula, Kind, Operand, Zone};

impl Binder<'_> {
    /// `text` has been read as a value of the type `kind`.
    pub(super) fn check_offset(&self, text: &str, kind: &Kind, span: Span) -> Checked<()> {
        let after_date = text.trim_ascii().bytes().skip("2026-03-01".len());
        let has_offset = || after_date.into_iter().any(|byte| b"+-zZuU".contains(&byte));
        self.refuse_outside_utc(*kind == Kind::TIME && !has_offset(), span)
    }

    /// A conversion between a TIMESTAMPTZ and a DATE or a TIMESTAMP goes through the session's zone.
    pub(super) fn check_conversion(&self, (formula, from): &Typed, to: &Kind, span: Span) -> Checked<()> {
        let changes = from.is_time() && to.is_time() && (*from == Kind::TIME) != (*to == Kind::TIME);
        self.refuse_outside_utc(changes && !matches!(formula, Formula::Constant(Operand::Null)), span)
    }

    pub(super) fn refuse_outside_utc(&self, depends_on_zone: bool, span: Span) -> Checked<()> {
        if depends_on_zone && self.zone == Zone::Other {
            let hint = "give each time with its offset, or SET TIME ZONE 'UTC'";
            return Err(span.mistake("this depends on the session's time zone", hint).of(ErrorKind::Unsupported));
        }
        Ok(())
    }
}
