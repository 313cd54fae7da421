//! Functions and aggregates.

use troth_model::{Operator, Period, Version};

use super::Binder;
use super::value::{Typed, times};
use crate::error::{Checked, ErrorKind, Span, one_of};
use crate::syntax::{Call, Expr};
use crate::{Aggregate, Formula, Function, Kind, Operand};

const PERIODS: [(&str, Period); 6] = [
    ("hour", Period::Hour),
    ("day", Period::Day),
    ("week", Period::Week),
    ("month", Period::Month),
    ("quarter", Period::Quarter),
    ("year", Period::Year),
];

const AGGREGATES: [(&str, Function); 5] = [
    ("count", Function::Count),
    ("sum", Function::Sum),
    ("min", Function::Min),
    ("max", Function::Max),
    ("avg", Function::Mean),
];

const OTHERS: &str =
    "date_trunc('month', time), month(time) and its like, height(version), coalesce(a, b), abs(n), round(n)";

pub fn period(name: &str) -> Option<Period> {
    PERIODS.iter().find(|(known, _)| known.eq_ignore_ascii_case(name)).map(|&(_, period)| period)
}

pub fn period_name(period: Period) -> &'static str {
    PERIODS.iter().find(|(_, known)| *known == period).map_or("", |(name, _)| name)
}

impl Binder<'_> {
    pub(super) fn call(&mut self, call: &Call, hint: &Kind, span: Span) -> Checked<Typed> {
        let name = call.function.text.as_str();
        if call.over_all {
            return Err(span
                .mistake("OVER () cannot be used here", "select the aggregate as a column by itself")
                .of(ErrorKind::Unsupported));
        }
        if AGGREGATES.iter().any(|(known, _)| *known == name) {
            return self.aggregate_slot(call, span);
        }
        let arguments =
            call.arguments.as_deref().filter(|_| !call.distinct && call.filter.is_none()).unwrap_or_default();
        match (name, arguments, period(name)) {
            (_, [time], Some(period)) => self.start_of(period, time),
            ("date_trunc", [unit, time], _) => {
                let named = Kind::TEXT.show(self.constant(unit, &Kind::TEXT)?).to_string();
                let unknown = || {
                    unit.span
                        .mistake("this is not a period", one_of(PERIODS.map(|(name, _)| name)))
                        .of(ErrorKind::InvalidArgument)
                };
                self.start_of(period(&named).or(self.unbound.and(Some(Period::Day))).ok_or_else(unknown)?, time)
            }
            ("height", [version], _) => {
                let versions_per_block = Formula::Constant(Operand::Int(1 << Version::POSITION_BITS));
                let sides = [self.of_kind(version, &Kind::INTEGER)?, versions_per_block];
                Ok((Formula::Arithmetic(Operator::Divide, Box::new(sides)), Kind::INTEGER))
            }
            ("coalesce", [_, ..], _) => {
                let (choices, kind) = self.choices(&arguments.iter().collect::<Vec<_>>(), hint)?;
                Ok((Formula::Coalesce(choices), kind))
            }
            ("abs", [number], _) => {
                self.number(number).map(|(number, kind)| (Formula::Absolute(Box::new(number)), kind))
            }
            ("round", [number], _) => Ok((Formula::Rounded(Box::new(self.number(number)?.0)), Kind::INTEGER)),
            ("round", [number, places], _) => self.round_to(number, places),
            _ => {
                let mend = format!("use count, sum, min, max, avg, {OTHERS}");
                Err(span
                    .mistake(format!("there is no function `{name}` that takes this"), mend)
                    .of(ErrorKind::UnknownFunction))
            }
        }
    }

    fn start_of(&mut self, period: Period, time: &Expr) -> Checked<Typed> {
        Ok((Formula::StartOf(period, Box::new(self.of_kind(time, &Kind::TIME)?)), Kind::TIME))
    }

    fn round_to(&mut self, number: &Expr, places: &Expr) -> Checked<Typed> {
        let places = match self.constant(places, &Kind::INTEGER)? {
            Operand::Int(places @ 0..=16) => places,
            Operand::Null if self.unbound.is_some() => 0,
            _ => {
                return Err(places
                    .span
                    .mistake("this is not a number of decimal places", "write 0 to 16")
                    .of(ErrorKind::InvalidArgument));
            }
        };
        let scale = 10u64.pow(places as u32);
        let scaled = Formula::Rounded(Box::new(times(self.number(number)?.0, Operand::Int(scale.into()))));
        Ok((times(scaled, Operand::Fraction(1, scale)), Kind::Mean))
    }

    fn aggregate_slot(&mut self, call: &Call, span: Span) -> Checked<Typed> {
        // Taking the list forbids an aggregate within the argument.
        let Some(mut aggregates) = self.aggregates.take() else {
            let mend = "use it in a select list, HAVING, ORDER BY or FOR EACH (...) CHECK, and not inside another";
            return Err(span.mistake("an aggregate cannot be used here", mend).of(ErrorKind::Grouping));
        };
        let (aggregate, kind) = self.aggregate(call, span)?;
        let slot = self.width() + super::group::place_of(aggregate, &mut aggregates);
        self.aggregates = Some(aggregates);
        Ok((Formula::Slot(slot), kind))
    }

    pub(super) fn aggregate(&mut self, call: &Call, span: Span) -> Checked<(Aggregate, Kind)> {
        let function = AGGREGATES.iter().find(|(name, _)| *name == call.function.text).map(|&(_, function)| function);
        let (function, (argument, kind)) = match (function, call.arguments.as_deref()) {
            (Some(Function::Count), None) => (Function::Count, (Formula::Constant(Operand::Int(1)), Kind::INTEGER)),
            (Some(function @ (Function::Sum | Function::Mean)), Some([number])) => (function, self.number(number)?),
            (Some(function), Some([value])) => (function, self.value(value, &Kind::TEXT)?),
            _ => {
                return Err(span.mistake(
                    "this is not an aggregate",
                    "write count(*), or count, sum, min, max or avg of one value",
                ));
            }
        };
        let kind = match function {
            Function::Min | Function::Max => kind,
            Function::Mean => Kind::Mean,
            Function::Sum if kind == Kind::Mean => kind,
            Function::Sum | Function::Count => Kind::INTEGER,
        };
        let distinct = call.distinct && !matches!(function, Function::Min | Function::Max);
        let filter = self.optional(call.filter.as_deref())?;
        Ok((Aggregate { function, argument, distinct, filter, measures: 0..0 }, kind))
    }
}
