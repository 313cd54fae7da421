//! Calls. This has the functions that scans can evaluate, and passes all others on.

use troth_model::{Operator, Period, TextFunction, Type, Version};

use super::arithmetic::integer;
use super::unix_time::is_unix_time;
use super::value::{Typed, mismatch};
use super::zone::Calendar;
use super::{Binder, aggregate, function, generated};
use crate::error::{Checked, Span};
use crate::syntax::{Call, Expr};
use crate::{Formula, Kind, Operand, period};

impl Binder<'_> {
    pub(super) fn call(&mut self, call: &Call, span: Span) -> Checked<Typed> {
        let name = call.function.text.as_str();
        if call.over.is_some() {
            return self.window(call, span);
        }
        if aggregate::is_aggregate(name) {
            return self.aggregate_slot(call, span);
        }
        let Some(arguments) = call.plain_arguments() else {
            return Err(function::unknown(name, span));
        };
        match (name, arguments, period::named(name)) {
            (_, [time], Some(period)) => {
                let typed = self.value(time, &Kind::TIME)?;
                let start = self.start_of(period, typed, time)?;
                // `day()` and its like are Troth's own and mean UTC, and `\d` spells constraints with them.
                self.refuse_outside_utc(start.1 == Kind::TIME && self.calendar != Calendar::MustBeNamed, time.span)?;
                Ok(start)
            }
            ("date_trunc", [unit, time], _)
                if let Formula::Constant(Operand::Bytes(unit)) = self.of_kind(unit, &Kind::TEXT)?
                    && let Some(period) = period::named(&String::from_utf8_lossy(&unit)) =>
            {
                let typed = self.typed(time)?;
                let start = self.start_of(period, typed, time)?;
                self.refuse_outside_utc(start.1 == Kind::TIME, time.span).map(|()| start)
            }
            ("date_trunc" | "timezone", _, _) if let Some(typed) = self.in_utc(name, arguments, span)? => Ok(typed),
            (_, [], _) if generated::is_generated(name) => self.generated(name, span),
            (_, [text], _)
                if let Some((_, function)) = TextFunction::NAMED.into_iter().find(|(known, _)| *known == name) =>
            {
                self.text_function(function, text)
            }
            ("height", [version], _) => {
                let sides = [self.integer(version, &Kind::INTEGER)?, integer(1 << Version::POSITION_BITS)];
                Ok((Formula::Arithmetic(Operator::Divide, Box::new(sides)), Kind::INTEGER))
            }
            _ => self.function(name, arguments, span),
        }
    }

    /// `time AT TIME ZONE 'UTC'` or `date_trunc(unit, time, 'UTC')`, if the call is one of those.
    #[inline(never)]
    fn in_utc(&mut self, name: &str, arguments: &[Expr], span: Span) -> Checked<Option<Typed>> {
        let text = |text: &str| (Formula::Constant(text.into()), Kind::TEXT);
        let local = Kind::Of(Type::TimeWithoutZone);
        Ok(Some(match (name, arguments) {
            ("timezone", [zone, time]) if self.names_utc(zone, time)? => match self.typed(time)? {
                (time, Kind::TIME) if !time.is_constant() => (time, local),
                (time, kind) if kind == local && !time.is_constant() => (time, Kind::TIME),
                other => self.builtin(name, vec![text("UTC"), other], span)?,
            },
            ("date_trunc", [unit, time, zone])
                if self.names_utc(zone, time)?
                    && let Formula::Constant(Operand::Bytes(unit)) = self.of_kind(unit, &Kind::TEXT)?
                    && let unit = String::from_utf8_lossy(&unit)
                    && let Some(period) = period::named(&unit) =>
            {
                match self.typed(time)? {
                    (time, Kind::TIME) if !time.is_constant() => (Formula::StartOf(period, time.into()), Kind::TIME),
                    other => self.builtin(name, vec![text(&unit), other, text("UTC")], span)?,
                }
            }
            _ => return Ok(None),
        }))
    }

    /// An integer that is no wider than `widest`.
    pub(super) fn integer(&mut self, expr: &Expr, widest: &Kind) -> Checked<Formula> {
        let (formula, kind) = self.value(expr, widest)?;
        if kind.with(widest).as_ref() == Some(widest) { Ok(formula) } else { Err(mismatch(expr.span, &kind, widest)) }
    }

    fn start_of(&self, period: Period, time: Typed, written @ &Expr { span, .. }: &Expr) -> Checked<Typed> {
        self.refuse_unquoted_date(written, &time, &Kind::TIME)?;
        let kind = match &time.1 {
            Kind::Of(kind) if kind.is_time() => time.1.clone(),
            kind if *kind == Kind::Date || is_unix_time(&time, &Kind::TIME) => Kind::TIME,
            other => return Err(mismatch(span, other, &Kind::TIME)),
        };
        Ok((Formula::StartOf(period, Box::new(time.0)), kind))
    }
}
