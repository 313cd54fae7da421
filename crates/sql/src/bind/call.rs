//! Functions and aggregates.

use troth_model::{Operator, Period, TextFunction, Type, Version};

use super::arithmetic::{integer, within};
use super::value::{Typed, is_unix_time, mismatch};
use super::{Binder, generated};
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

const OTHERS: &str = "date_trunc('month', time), month(time) and its like, height(version), coalesce(a, b), abs(n), round(n), length(text), lower(text) and its like";

pub fn period(name: &str) -> Option<Period> {
    PERIODS.iter().find(|(known, _)| known.eq_ignore_ascii_case(name)).map(|&(_, period)| period)
}

pub fn period_name(period: Period) -> &'static str {
    PERIODS.iter().find(|(_, known)| *known == period).map_or("", |(name, _)| name)
}

impl Binder<'_> {
    pub(super) fn call(&mut self, call: &Call, span: Span) -> Checked<Typed> {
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
        let is_plain = call.arguments.as_ref().is_some_and(Vec::is_empty) && call.filter.is_none();
        match (name, arguments, period(name)) {
            (_, [time], Some(period)) => {
                let typed = self.value(time, &Kind::TIME)?;
                self.start_of(period, typed, time.span)
            }
            ("date_trunc", [unit, time], _) => {
                let named = Kind::TEXT.show(self.constant(unit, &Kind::TEXT)?).to_string();
                let unknown = || {
                    unit.span
                        .mistake("this is not a period", one_of(PERIODS.map(|(name, _)| name)))
                        .of(ErrorKind::InvalidArgument)
                };
                let period = period(&named).or(self.unbound.and(Some(Period::Day))).ok_or_else(unknown)?;
                let typed = self.typed(time)?;
                self.start_of(period, typed, time.span)
            }
            (_, [], _) if generated::is_generated(name) && is_plain => self.generated(name, span),
            (_, [text], _)
                if let Some((_, function)) = TextFunction::NAMED.into_iter().find(|(known, _)| *known == name) =>
            {
                self.text_function(function, text)
            }
            ("height", [version], _) => {
                let sides = [self.integer(version, &Kind::INTEGER)?, integer(1 << Version::POSITION_BITS)];
                Ok((Formula::Arithmetic(Operator::Divide, Box::new(sides)), Kind::INTEGER))
            }
            ("coalesce", [_, ..], _) => {
                let (choices, kind) = self.choices(&arguments.iter().collect::<Vec<_>>())?;
                Ok((Formula::Coalesce(choices.into_iter().map(|(choice, _)| choice).collect()), kind))
            }
            ("abs", [number], _) => {
                self.number(number).map(|(number, kind)| (within(&kind, Formula::Absolute(Box::new(number))), kind))
            }
            ("round", [number], _) => match self.number(number)? {
                (_, kind) if kind.is_integer() => {
                    let problem = "round() of an integer is a floating-point number, which Troth does not have";
                    Err(span
                        .mistake(problem, "drop round(), or cast to NUMERIC before dividing")
                        .of(ErrorKind::Unsupported))
                }
                (number, _) => Ok((Formula::Rounded(0, Box::new(number)), Kind::WholeNumeric)),
            },
            ("round", [number, places], _) => self.round_to(number, places),
            _ => {
                let mend = format!("use count, sum, min, max, avg, {OTHERS}");
                Err(span
                    .mistake(format!("there is no function `{name}` that takes this"), mend)
                    .of(ErrorKind::UnknownFunction))
            }
        }
    }

    /// An integer that is no wider than `widest`.
    fn integer(&mut self, expr: &Expr, widest: &Kind) -> Checked<Formula> {
        let (formula, kind) = self.value(expr, widest)?;
        if kind.with(widest).as_ref() == Some(widest) { Ok(formula) } else { Err(mismatch(expr.span, &kind, widest)) }
    }

    fn round_to(&mut self, number: &Expr, places: &Expr) -> Checked<Typed> {
        let number = self.of_kind(number, &Kind::Numeric)?;
        let places = match self.integer(places, &Kind::INTEGER_32)? {
            Formula::Constant(Operand::Int(places @ -38..=38)) => places as i8,
            Formula::Constant(Operand::Null) if self.unbound.is_some() => 0,
            _ => {
                return Err(places
                    .span
                    .mistake("this is not a number of decimal places", "write a constant from -38 to 38")
                    .of(ErrorKind::InvalidArgument));
            }
        };
        Ok((Formula::Rounded(places, Box::new(number)), Kind::Numeric))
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
            (Some(Function::Count), Some([value])) => (Function::Count, (self.of_any_kind(value)?, Kind::INTEGER)),
            (Some(function), Some([value])) => (function, self.value(value, &Kind::TEXT)?),
            _ => {
                return Err(span.mistake(
                    "this is not an aggregate",
                    "write count(*), or count, sum, min, max or avg of one value",
                ));
            }
        };
        let kind = match (function, kind) {
            (Function::Min | Function::Max, kind) => kind,
            (Function::Mean, _) | (Function::Sum, Kind::Numeric) => Kind::Numeric,
            (Function::Sum, Kind::Of(Type::Integer) | Kind::WholeNumeric) => Kind::WholeNumeric,
            (Function::Sum | Function::Count, _) => Kind::INTEGER,
        };
        if call.distinct && call.over_all {
            return Err(span
                .mistake("OVER () cannot follow DISTINCT", "ask for it in a query of its own")
                .of(ErrorKind::Unsupported));
        }
        let distinct = call.distinct && !matches!(function, Function::Min | Function::Max);
        let filter = self.optional(call.filter.as_deref())?;
        Ok((Aggregate { function, argument, distinct, filter, measures: 0..0 }, kind))
    }

    fn start_of(&self, period: Period, time: Typed, span: Span) -> Checked<Typed> {
        let kind = match &time.1 {
            Kind::Of(kind) if kind.is_time() => time.1.clone(),
            kind if *kind == Kind::Date || is_unix_time(&time, &Kind::TIME) => Kind::TIME,
            other => return Err(mismatch(span, other, &Kind::TIME)),
        };
        self.refuse_outside_utc(kind == Kind::TIME, span)?;
        Ok((Formula::StartOf(period, Box::new(time.0)), kind))
    }
}
