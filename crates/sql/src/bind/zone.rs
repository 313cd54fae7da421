//! Troth computes in UTC. For a session in another time zone, whatever PostgreSQL would work out in that zone is refused.

use troth_model::{RuleKind, Table};

use super::Binder;
use super::value::Typed;
use crate::error::{Checked, ErrorKind, Span};
use crate::syntax::Expr;
use crate::{Dialect, Formula, Kind, Operand, Zone};

impl Binder<'_> {
    /// `text` has been read as a value of the type `kind`.
    pub(super) fn check_offset(&self, text: &str, kind: &Kind, span: Span) -> Checked<()> {
        let after_date = text.trim_ascii().bytes().skip("2026-03-01".len());
        let has_offset = || after_date.into_iter().any(|byte| b"+-zZuU".contains(&byte));
        refuse_in(self.literal_zone, *kind == Kind::TIME && !has_offset(), span)
    }

    /// A conversion between a TIMESTAMPTZ and a DATE or a TIMESTAMP goes through the session's zone.
    pub(super) fn check_conversion(&self, (formula, from): &Typed, to: &Kind, span: Span) -> Checked<()> {
        let changes = from.is_time() && to.is_time() && (*from == Kind::TIME) != (*to == Kind::TIME);
        self.refuse_outside_utc(changes && !matches!(formula, Formula::Constant(Operand::Null)), span)
    }

    pub(super) fn refuse_outside_utc(&self, depends_on_zone: bool, span: Span) -> Checked<()> {
        refuse_in(self.zone, depends_on_zone, span)
    }

    /// Call it for an INSERT or an UPDATE of `table`.
    pub(super) fn check_zone_of_constraints(&self, table: &Table, span: Span) -> Checked<()> {
        match table.all_rules().find(|rule| self.zone == Zone::Other && rule.kind == RuleKind::ReadsSessionZone) {
            None => Ok(()),
            Some(rule) => Err(span.unsupported(
                &format!("the constraint `{}` depends on the session's time zone", rule.name),
                "SET TIME ZONE 'UTC', or have the CHECK name its zone, as in (now() AT TIME ZONE 'UTC')::date",
            )),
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
