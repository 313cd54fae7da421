//! Troth computes in UTC. For a session in another time zone, whatever PostgreSQL would work out in that zone is refused.
//!
//! Validators compute a CHECK alike for every writer, so a new one is refused if it would depend on the writer's zone.

use super::Binder;
use super::value::Typed;
use crate::error::{Checked, ErrorKind, Span};
use crate::syntax::Expr;
use crate::{Dialect, Formula, Kind, Operand, Zone};

/// The time zone in which days begin, for whatever does not name one.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Calendar {
    OfSession,
    Utc,
    MustBeNamed,
}

impl Binder<'_> {
    /// `text` has been read as a value of the type `kind`.
    pub(super) fn check_offset(&self, text: &str, kind: &Kind, span: Span) -> Checked<()> {
        let after_date = text.trim_ascii().bytes().skip("2026-03-01".len());
        let has_offset = || after_date.into_iter().any(|byte| b"+-zZuU".contains(&byte));
        refuse_in(self.zone, *kind == Kind::TIME && !has_offset(), span)
    }

    /// A conversion between a TIMESTAMPTZ and a DATE or a TIMESTAMP goes through the session's zone.
    pub(super) fn check_conversion(&self, (formula, from): &Typed, to: &Kind, span: Span) -> Checked<()> {
        let changes = from.is_time() && to.is_time() && (*from == Kind::TIME) != (*to == Kind::TIME);
        self.refuse_outside_utc(changes && !matches!(formula, Formula::Constant(Operand::Null)), span)
    }

    pub(super) fn refuse_outside_utc(&self, depends_on_zone: bool, span: Span) -> Checked<()> {
        match self.calendar {
            Calendar::OfSession => refuse_in(self.zone, depends_on_zone, span),
            Calendar::MustBeNamed if depends_on_zone => Err(span.unsupported(
                "a CHECK must mean the same for every writer, but this depends on the writer's time zone",
                "name the zone, as in (now() AT TIME ZONE 'UTC')::date or date_trunc('month', at, 'UTC'), and write a day as '24 hours'",
            )),
            Calendar::MustBeNamed | Calendar::Utc => Ok(()),
        }
    }

    /// Whether `zone` is the constant `'UTC'`, so that `time` needs no conversion and validators can compute with it.
    #[inline(never)]
    pub(super) fn names_utc(&mut self, zone: &Expr, time: &Expr) -> Checked<bool> {
        // Earlier planners left such a time to the client.
        let may_lower = (self.knows_time || self.dialect >= Dialect::V5) && self.has_own_type(time);
        Ok(may_lower
            && matches!(self.value(zone, &Kind::TEXT)?, (Formula::Constant(Operand::Bytes(name)), kind)
                if kind.is_text() && name.eq_ignore_ascii_case(b"UTC")))
    }
}

fn refuse_in(zone: Zone, depends_on_zone: bool, span: Span) -> Checked<()> {
    if depends_on_zone && zone == Zone::Other {
        let hint = "give each time with its offset, or SET TIME ZONE 'UTC'";
        return Err(span.mistake("this depends on the session's time zone", hint).of(ErrorKind::Unsupported));
    }
    Ok(())
}
