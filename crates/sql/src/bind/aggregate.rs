//! Aggregates.

use troth_model::{Operator, Type};

use super::cast::widened;
use super::group::place_of;
use super::select::sort_key;
use super::value::{Typed, mismatch};
use super::{Binder, function, json};
use crate::error::{Checked, ErrorKind, Span};
use crate::syntax::{Call, Expr};
use crate::{Aggregate, Formula, Function, Kind, Operand, Sorted};

/// Those that summaries can prove.
const AGGREGATES: [(&str, Function); 5] = [
    ("count", Function::Count),
    ("sum", Function::Sum),
    ("min", Function::Min),
    ("max", Function::Max),
    ("avg", Function::Mean),
];

/// Each is worked out from a count, a sum and a sum of squares.
pub const SPREADS: [&str; 6] = ["variance", "var_samp", "var_pop", "stddev", "stddev_samp", "stddev_pop"];
const OTHERS: [&str; 8] =
    ["bool_and", "bool_or", "every", "string_agg", "json_agg", "percentile_disc", "percentile_cont", "mode"];

pub fn is_aggregate(name: &str) -> bool {
    AGGREGATES.iter().any(|(known, _)| *known == name) || SPREADS.contains(&name) || OTHERS.contains(&name)
}

impl Binder<'_> {
    pub(super) fn aggregate_slot(&mut self, call: &Call, span: Span) -> Checked<Typed> {
        // Taking the list forbids an aggregate within the argument.
        let Some(mut aggregates) = self.aggregates.take() else {
            let hint = "use it in a select list, HAVING, ORDER BY or FOR EACH (...) CHECK, and not inside another";
            return Err(span.mistake("an aggregate cannot be used here", hint).of(ErrorKind::Grouping));
        };
        let first = self.width();
        let typed =
            self.total(call, span, &mut |aggregate| Formula::Slot(first + place_of(aggregate, &mut aggregates)));
        self.aggregates = Some(aggregates);
        typed
    }

    /// The value of an aggregate's call. `value_of` gives that of each [`Aggregate`] that it is made of.
    pub(super) fn total(
        &mut self,
        call: &Call,
        span: Span,
        value_of: &mut dyn FnMut(Aggregate) -> Formula,
    ) -> Checked<Typed> {
        if SPREADS.contains(&&*call.function.text) {
            return self.spread(call, span, value_of);
        }
        let (aggregate, kind) = self.aggregate(call, span)?;
        let value = (value_of(aggregate), kind);
        if call.function.text == "json_agg" { self.bracketed(value.0, span) } else { Ok(value) }
    }

    pub(super) fn aggregate(&mut self, call: &Call, span: Span) -> Checked<(Aggregate, Kind)> {
        if call.distinct && call.over.is_some() {
            return Err(span.unsupported("OVER cannot follow DISTINCT", "ask for it in a subquery"));
        }
        let known = AGGREGATES.iter().find(|(name, _)| *name == call.function.text && call.order.is_empty());
        let Some(&(_, function)) = known else { return self.other_aggregate(call, span) };
        let (argument, kind) = match (function, call.arguments.as_deref()) {
            (Function::Count, None) => (Formula::Constant(Operand::Int(1)), Kind::INTEGER),
            (Function::Sum | Function::Mean, Some([number])) => self.summand(number)?,
            (Function::Count, Some([value])) => (self.of_any_kind(value)?, Kind::INTEGER),
            (_, Some([value])) => self.value(value, &Kind::TEXT)?,
            _ => {
                return Err(span.mistake(
                    "this is not an aggregate",
                    "write count(*), or count, sum, min, max or avg of one value",
                ));
            }
        };
        let kind = match (function, kind) {
            (Function::Min | Function::Max, kind) | (_, kind @ Kind::Interval) => kind,
            (Function::Mean, _) | (Function::Sum, Kind::Numeric) => Kind::Numeric,
            (Function::Sum, Kind::Of(Type::Integer) | Kind::WholeNumeric) => Kind::WholeNumeric,
            _ => Kind::INTEGER,
        };
        let distinct = call.distinct && !matches!(function, Function::Min | Function::Max);
        Ok((Aggregate { distinct, ..Aggregate::new(function, argument, self.optional(call.filter.as_deref())?) }, kind))
    }

    /// A sum of floating-point numbers depends on the order of the rows, so there is none.
    fn summand(&mut self, expr: &Expr) -> Checked<Typed> {
        match self.typed(expr)? {
            (_, Kind::Float) => {
                Err(expr.span.unsupported("floating-point numbers have no exact sum", "cast this to NUMERIC"))
            }
            (formula, kind) if kind.is_number() || kind == Kind::Interval => Ok((formula, kind)),
            (_, kind) => Err(mismatch(expr.span, &kind, &Kind::INTEGER)),
        }
    }

    #[inline(never)]
    fn spread(&mut self, call: &Call, span: Span, value_of: &mut dyn FnMut(Aggregate) -> Formula) -> Checked<Typed> {
        let (Some([number]), false, []) = (call.arguments.as_deref(), call.distinct, &call.order[..]) else {
            return Err(function::unknown(&call.function.text, span));
        };
        let (number, filter) = (self.number(number)?.0, self.optional(call.filter.as_deref())?);
        self.charge(4 * number.size() + 3 * filter.size(), span)?;
        let square = Formula::Numeric(Operator::Multiply, [number.clone(), number.clone()].into());
        let totals = [(Function::Count, number.clone()), (Function::Sum, number), (Function::Sum, square)];
        let totals = totals
            .map(|(function, argument)| (value_of(Aggregate::new(function, argument, filter.clone())), Kind::Numeric));
        self.builtin(&format!("#{}", call.function.text), totals.into(), span)
    }

    #[inline(never)]
    fn other_aggregate(&mut self, call: &Call, span: Span) -> Checked<(Aggregate, Kind)> {
        let name = call.function.text.as_str();
        let (mut order, mut kinds) = (Vec::new(), Vec::new());
        for written in &call.order {
            let (by, kind) = self.typed(&written.by)?;
            order.push(sort_key(by, written));
            kinds.push(kind);
        }
        let sorted = order.first().zip(kinds.pop()).map(|(key, kind)| (key.by.clone(), kind));
        let sorted = sorted.filter(|_| call.is_within_group && order.len() == 1 && !call.distinct);
        let (function, (argument, kind), parameter) = match (name, call.arguments.as_deref(), sorted) {
            ("bool_and" | "every" | "bool_or", Some([test]), _) if order.is_empty() => (
                if name == "bool_or" { Function::Max } else { Function::Min },
                (self.condition(test)?, Kind::BOOLEAN),
                Formula::NULL,
            ),
            _ if self.nesting.is_none() || call.over.is_some() => {
                return Err(
                    span.unsupported(&format!("`{name}` cannot be used here"), "use it in a query, without OVER")
                );
            }
            ("string_agg", Some([text, separator]), _) if !call.is_within_group => {
                let text = (self.of_kind(text, &Kind::TEXT)?, Kind::TEXT);
                (Function::Sorted(Sorted::Concatenation), text, self.of_kind(separator, &Kind::TEXT)?)
            }
            ("json_agg", Some([item]), _) if !call.is_within_group && !call.distinct => {
                (Function::Sorted(Sorted::Concatenation), (self.json_text(item)?, Kind::TEXT), json::separator())
            }
            ("mode", Some([]), Some(value)) => (Function::Sorted(Sorted::Mode), value, Formula::NULL),
            ("percentile_disc", Some([fraction]), Some(value)) => {
                (Function::Sorted(Sorted::DiscretePercentile), value, self.fraction(fraction)?)
            }
            ("percentile_cont", Some([fraction]), Some(value))
                if let Some(kind) = value.1.with(&Kind::Float).or(value.1.with(&Kind::Interval)) =>
            {
                (
                    Function::Sorted(Sorted::ContinuousPercentile),
                    (widened(value, &kind), kind),
                    self.fraction(fraction)?,
                )
            }
            _ => return Err(function::unknown(name, span)),
        };
        if call.distinct && order.iter().any(|key| key.by != argument) {
            let problem = "with DISTINCT, an aggregate can be ordered only by its value";
            return Err(span.mistake(problem, "order by that").of(ErrorKind::InvalidColumnReference));
        }
        let (filter, distinct) = (self.optional(call.filter.as_deref())?, call.distinct && name == "string_agg");
        Ok((Aggregate { distinct, parameter, order, ..Aggregate::new(function, argument, filter) }, kind))
    }

    fn fraction(&mut self, expr: &Expr) -> Checked<Formula> {
        match self.value(expr, &Kind::Float)? {
            (Formula::Constant(fraction), kind)
                if kind.with(&Kind::Float).is_some()
                    && (fraction.is_null() || fraction.float().is_ok_and(|n| (0.0..=1.0).contains(&n))) =>
            {
                Ok(Formula::Constant(fraction))
            }
            _ => Err(expr
                .span
                .mistake("this is not a fraction", "write a constant from 0 to 1")
                .of(ErrorKind::InvalidArgument)),
        }
    }
}
