//! The functions that only the client evaluates, and the choice among a function's signatures.

use std::cmp::Ordering;

use troth_model::{Comparison, Operator, Period};

use super::Binder;
use super::arithmetic::within;
use super::cast::widened;
use super::value::Typed;
use crate::builtin::{Builtin, Class, format, time};
use crate::callee::Callee;
use crate::error::{Checked, ErrorKind, Mistake, Span};
use crate::syntax::Expr;
use crate::{Formula, Kind, Operand};

impl Binder<'_> {
    #[inline(never)]
    pub(super) fn function(&mut self, name: &str, arguments: &[Expr], span: Span) -> Checked<Typed> {
        Ok(match (name, arguments) {
            ("coalesce" | "greatest" | "least", [_, ..]) => {
                let (choices, kind) = self.choices(&Vec::from_iter(arguments))?;
                let choices = choices.into_iter().map(|(choice, _)| choice).collect();
                let formula = match name {
                    "coalesce" => Formula::Coalesce(choices),
                    _ => Callee::Extreme(if name == "least" { Ordering::Less } else { Ordering::Greater }).of(choices),
                };
                (formula, kind)
            }
            ("erased_at" | "erased_by", [column]) => self.erasure_mark(name, column)?,
            ("nullif", [value, other]) => self.null_if(value, other)?,
            ("abs" | "round", [number]) => match self.typed(number)? {
                (number, kind) if name == "abs" && kind.is_number() => {
                    (within(&kind, Formula::Absolute(number.into())), kind)
                }
                (number, Kind::Numeric | Kind::WholeNumeric) => {
                    (Formula::Rounded(0, number.into()), Kind::WholeNumeric)
                }
                other => self.builtin(name, vec![other], span)?,
            },
            ("round", [number, places]) => self.round_to(number, places)?,
            ("mod", [number, by]) => self.arithmetic(Operator::Remainder, number, by, span)?,
            ("date", [time]) => {
                let typed = self.value(time, &Kind::Date)?;
                self.converted(typed, Kind::Date, &[], span)?
            }
            ("concat" | "concat_ws", [first, rest @ ..]) if name == "concat" || !rest.is_empty() => {
                let (between, values) = if name == "concat" {
                    (Formula::Constant("".into()), arguments)
                } else {
                    (self.of_kind(first, &Kind::TEXT)?, rest)
                };
                let mut parts = vec![between];
                for value in values {
                    let typed = if self.is_untyped_parameter(value) {
                        self.typed(value)
                    } else {
                        self.value(value, &Kind::TEXT)
                    }?;
                    parts.push(self.printed(typed, value.span)?);
                }
                (Callee::Concatenate.of(parts), Kind::TEXT)
            }
            ("json_build_array", _) => self.json_array(arguments, span)?,
            ("||", [left, right]) => self.concatenation(left, right, span)?,
            ("age", [time]) => {
                let arguments = vec![self.generated("current_date", span)?, self.typed(time)?];
                self.builtin(name, arguments, span)?
            }
            _ if name.starts_with(|first: char| first.is_ascii_alphabetic() || first == '^') => {
                let own = |argument| self.has_own_type(argument).then(|| self.typed(argument)).transpose();
                let typed = arguments.iter().map(own).collect::<Checked<Vec<_>>>()?;
                let builtin =
                    signature(name, &Vec::from_iter(typed.iter().map(|typed| Some(&typed.as_ref()?.1))), span)?;
                let all = typed.into_iter().zip(arguments).zip(builtin.parameters);
                let all = all
                    .map(|((typed, argument), class)| typed.map_or_else(|| self.deferred(argument, &class.kind()), Ok));
                let all = all.collect::<Checked<_>>()?;
                self.builtin(name, all, span)?
            }
            _ => return Err(unknown(name, span)),
        })
    }

    /// Calls the signature of `name` that suits the arguments.
    #[inline(never)]
    pub(super) fn builtin(&mut self, name: &str, arguments: Vec<Typed>, span: Span) -> Checked<Typed> {
        let builtin = signature(name, &Vec::from_iter(arguments.iter().map(|(_, kind)| Some(kind))), span)?;
        let builtin = builtin.within(self.alphabet);
        let mut parts = Vec::new();
        for (typed, class) in arguments.into_iter().zip(builtin.parameters) {
            self.check_conversion(&typed, &class.kind(), span)?;
            parts.push(widened(typed, &class.kind()));
        }
        let is_absolute = match (name, &parts[..]) {
            ("+" | "-", [_, Formula::Constant(Operand::Interval(by))]) => by.months == 0 && by.days == 0,
            ("-", _) => builtin.result == Class::Interval,
            ("timezone" | "date_bin", _) | ("date_trunc", [_, _, _]) => true,
            _ => false,
        };
        self.refuse_outside_utc(builtin.parameters.contains(&Class::TimestampTz) && !is_absolute, span)?;
        // If it is the same throughout a period, summaries can group rows by it.
        let constant_for = match (name, &mut parts[..]) {
            _ if builtin.parameters.iter().all(|class| !class.kind().is_time()) => None,
            ("extract" | "date_part", [Formula::Constant(field), time]) => {
                time::field(field).ok().and_then(|field| format::period_of(&field)).zip(Some(time))
            }
            ("to_char", [time, Formula::Constant(format)]) => {
                format.text().ok().and_then(format::period_of_format).zip(Some(time))
            }
            _ => None,
        };
        if let Some((period, time)) = constant_for.filter(|(_, time)| matches!(time.unscaled().0, Formula::Slot(_))) {
            *time = Formula::StartOf(period, time.take().into());
        }
        Ok((Callee::Builtin(builtin).of(parts), builtin.result.kind()))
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

    /// Its type is the one that `=` converts the first value to.
    fn null_if(&mut self, value: &Expr, other: &Expr) -> Checked<Typed> {
        let is_equal = self.compare(value, Comparison::Equal, other)?;
        let (mut sides, shared) = self.alike(&[value, other])?;
        if shared.is_char() && sides.iter().any(|(_, kind)| kind.is_text()) {
            return Err(value.span.unsupported("these values are not both CHARs", "cast the CHAR with ::text"));
        }
        let (value, own) = sides.swap_remove(0);
        let kind =
            if own.is_integer() && shared.is_number() && !shared.is_integer() { Kind::WholeNumeric } else { own };
        Ok((Formula::Case(vec![is_equal, Formula::NULL, value]), kind))
    }

    /// One side may be of any type, and is then cast to text.
    fn concatenation(&mut self, left: &Expr, right: &Expr, span: Span) -> Checked<Typed> {
        let sides = [self.value(left, &Kind::TEXT)?, self.value(right, &Kind::TEXT)?];
        let has = |class: Class| sides.iter().any(|(_, kind)| class.fit(kind).is_some());
        if !has(Class::Text) || has(Class::Bytes) {
            let problem = format!("`||` is not defined for {} and {}", sides[0].1, sides[1].1);
            return Err(span.mistake(problem, "cast both sides with ::text").of(ErrorKind::UnknownOperator));
        }
        let texts =
            sides.into_iter().map(|side| self.converted(side, Kind::TEXT, &[], span)).collect::<Checked<_>>()?;
        self.builtin("||", texts, span)
    }
}

/// The signature with the most arguments of just its types. An argument that has no type yet is `None`.
fn signature(name: &str, kinds: &[Option<&Kind>], span: Span) -> Checked<&'static Builtin> {
    let exact_count = |builtin: &Builtin| {
        let fits =
            builtin.parameters.iter().zip(kinds).map(|(class, kind)| kind.map_or(Some(false), |kind| class.fit(kind)));
        fits.map(|fit| fit.map(usize::from)).sum::<Option<usize>>()
    };
    let all = || Builtin::all_named(name, kinds.len());
    let most = all().filter_map(exact_count).max().ok_or_else(|| unknown(name, span))?;
    let best = Vec::from_iter(all().filter(|builtin| exact_count(builtin) == Some(most)));
    let is_open = |n: usize| {
        let chosen = best[0].parameters[n];
        kinds[n].is_none() && chosen != Class::Text && best.iter().any(|other| other.parameters[n] != chosen)
    };
    if (0..kinds.len()).any(is_open) {
        let problem = format!("the types of the arguments of `{name}` are not clear");
        return Err(span
            .mistake(problem, "give them types with casts, such as ::timestamptz")
            .of(ErrorKind::TypeMismatch));
    }
    Ok(best[0])
}

#[inline(never)]
pub fn unknown(name: &str, span: Span) -> Mistake {
    let hint = "check its name and the types of its arguments against the list of functions in docs/queries.md";
    span.mistake(format!("there is no function `{name}` that takes this"), hint).of(ErrorKind::UnknownFunction)
}

/// `extract(year FROM at) = 2026` as a comparison of times, which summaries prune by.
#[inline(never)]
pub fn as_bound_on_time(call: &Formula, comparison: Comparison, number: &Operand) -> Option<Formula> {
    let (Callee::Builtin(builtin), [Formula::Constant(field), year @ Formula::StartOf(Period::Year, _)]) =
        (call.callee()?, call.parts())
    else {
        return None;
    };
    let whole = if let Operand::Float(number) = number {
        (number.fract() == 0.0).then_some(*number as i64)
    } else {
        number.int().ok()
    };
    let start = time::make_date(whole?, 1, 1).ok()?;
    let is_year = (builtin.is_named("extract") || builtin.is_named("date_part")) && time::field(field).ok()? == "year";
    is_year.then(|| Formula::Compare(comparison, [year.clone(), Formula::Constant(start)].into()))
}
