//! The types of expressions. As in PostgreSQL, quoted text and NULL take the type of what they meet.

use troth_model::{Comparison, Datum, Operator, Period, Type, like};

use super::Binder;
use crate::error::{Checked, ErrorKind, Mistake, Span, excerpt};
use crate::syntax::{Expr, Form, TypeName};
use crate::{Formula, Kind, Operand, TEXT_BYTES_MAX, schema};

pub type Typed = (Formula, Kind);

impl Binder<'_> {
    pub fn condition(&mut self, expr: &Expr) -> Checked<Formula> {
        self.of_kind(expr, &Kind::BOOLEAN)
    }

    /// An expression that can stand where a `wanted` does.
    pub fn of_kind(&mut self, expr: &Expr, wanted: &Kind) -> Checked<Formula> {
        let (formula, kind) = self.value(expr, wanted)?;
        match kind.with(wanted) {
            Some(_) if kind != Kind::Mean || *wanted == Kind::Mean => Ok(formula),
            _ => Err(mismatch(expr.span, &kind, wanted)),
        }
    }

    pub fn constant(&mut self, expr: &Expr, wanted: &Kind) -> Checked<Operand> {
        match self.of_kind(expr, wanted)? {
            Formula::Constant(constant) => Ok(constant),
            _ => Err(expr
                .span
                .mistake("this may differ from row to row", "write a constant or a parameter")
                .of(ErrorKind::Unsupported)),
        }
    }

    /// `hint` is the type to give it if it has none of its own.
    pub fn value(&mut self, expr: &Expr, hint: &Kind) -> Checked<Typed> {
        (self.depth, self.work) = (self.depth + 1, self.work + 1);
        expr.span.check_depth(self.depth)?;
        if self.work > TEXT_BYTES_MAX {
            return Err(expr
                .span
                .mistake("the statement is too intricate", "nest BETWEEN and IN less")
                .of(ErrorKind::TooComplex));
        }
        let (formula, kind) = self.form(expr, hint)?;
        // A text is copied each time that it is bound, and wasm traps once it is out of addresses.
        if let Formula::Constant(Operand::Bytes(bytes)) = &formula {
            self.work += bytes.len() / 16;
        }
        self.depth -= 1;
        Ok((folded(formula, expr.span)?, kind))
    }

    fn form(&mut self, Expr { form, span }: &Expr, hint: &Kind) -> Checked<Typed> {
        let condition = match form {
            Form::Null => return literal(&Datum::Null, hint, *span),
            Form::Boolean(truth) => return literal(&Datum::Boolean(*truth), hint, *span),
            Form::Integer(n) => return literal(&Datum::Integer(*n), hint, *span),
            Form::Bytes(bytes) => return literal(&Datum::Bytes(bytes.clone()), hint, *span),
            Form::Text(text) => return quoted(text, hint, *span),
            Form::Parameter(number) => {
                return match self.unbound {
                    Some(unbound) => literal(&Datum::Null, &unbound.meets(*number, hint, *span)?, *span),
                    None => literal(self.parameter(*number, *span)?, hint, *span),
                };
            }
            Form::Column { table, name } => {
                let (slot, column) = self.column(table.as_ref(), name)?;
                self.tables.iter_mut().for_each(|named| named.is_dated |= named.slots.start == slot);
                return Ok((Formula::Slot(slot), Kind::Of(column.kind.clone())));
            }
            Form::Arithmetic(operator, sides) => return self.arithmetic(*operator, sides),
            Form::Case { branches, otherwise } => return self.case(branches, otherwise.as_deref(), hint),
            Form::Call(call) => return self.call(call, hint, *span),
            Form::Subquery(select) => return self.subquery(select, hint),
            Form::Exists(select) => self.exists(select)?,
            Form::Cast(value, to) => {
                let kind = self.cast_to(to, hint)?;
                let cast = self.of_kind(value, &kind)?;
                let day = |time| Formula::StartOf(Period::Day, Box::new(time));
                return Ok((if to.name.text == "date" { day(cast) } else { cast }, kind));
            }
            Form::Compare(comparison, sides) => self.compare(&sides[0], *comparison, &sides[1])?,
            Form::Between(parts) => Formula::And(vec![
                self.compare(&parts[0], Comparison::GreaterOrEqual, &parts[1])?,
                self.compare(&parts[0], Comparison::LessOrEqual, &parts[2])?,
            ]),
            Form::In(value, list) => self.among(value, list)?,
            Form::Like { value, pattern, escape } => self.like(value, pattern, escape.as_deref())?,
            Form::IsNull(value) => Formula::IsNull(Box::new(self.value(value, &Kind::TEXT)?.0)),
            Form::Not(inner) => Formula::Not(Box::new(self.condition(inner)?)),
            Form::And(parts) => Formula::And(parts.iter().map(|part| self.condition(part)).collect::<Checked<_>>()?),
            Form::Or(parts) => Formula::Or(parts.iter().map(|part| self.condition(part)).collect::<Checked<_>>()?),
        };
        Ok((condition, Kind::BOOLEAN))
    }

    /// An enumeration is known by the column that it is meant for, or by one in sight.
    fn cast_to(&self, to: &TypeName, hint: &Kind) -> Checked<Kind> {
        let meant = if let Kind::Of(kind) = hint { Some(kind) } else { None };
        let in_sight = self.tables.iter().flat_map(|named| &named.table.columns).map(|column| &column.kind);
        let is_named = |kind: &&Type| matches!(kind, Type::Enum { name, .. } if *name == to.name.text);
        Ok(Kind::Of(match meant.into_iter().chain(in_sight).find(is_named) {
            Some(enumeration) => enumeration.clone(),
            None if to.name.text == "date" => Type::Time,
            None => schema::built_in_type(to)?,
        }))
    }

    fn parameter(&self, number: usize, span: Span) -> Checked<&Datum> {
        let problem = || format!("${number} has no value: {} were given", self.parameters.len());
        self.parameters
            .get(number.wrapping_sub(1))
            .ok_or_else(|| span.mistake(problem(), "give one for each, from $1").of(ErrorKind::UnknownParameter))
    }

    fn has_own_type(&self, expr: &Expr) -> bool {
        match expr.form {
            Form::Null | Form::Text(_) => false,
            Form::Parameter(number) if let Some(unbound) = self.unbound => unbound.declared(number).is_some(),
            Form::Parameter(number) => !matches!(self.parameter(number, expr.span), Ok(Datum::Null | Datum::Text(_))),
            _ => true,
        }
    }

    /// Expressions that must share a type. Those that have one of their own decide it.
    pub fn alike(&mut self, exprs: &[&Expr], hint: &Kind) -> Checked<(Vec<Formula>, Kind)> {
        let mut formulas = vec![Formula::TRUE; exprs.len()];
        let mut shared: Option<Kind> = None;
        for typed_first in [true, false] {
            for (expr, formula) in exprs.iter().zip(&mut formulas) {
                if self.has_own_type(expr) == typed_first {
                    let kind;
                    (*formula, kind) = self.value(expr, shared.as_ref().unwrap_or(hint))?;
                    shared = Some(match &shared {
                        Some(shared) => shared.with(&kind).ok_or_else(|| mismatch(expr.span, &kind, shared))?,
                        None => kind,
                    });
                }
            }
        }
        Ok((formulas, shared.unwrap_or_else(|| hint.clone())))
    }

    /// The same, for values of which one will be the result.
    pub fn choices(&mut self, exprs: &[&Expr], hint: &Kind) -> Checked<(Vec<Formula>, Kind)> {
        let (choices, kind) = self.alike(exprs, hint)?;
        // Among means an integer must become a fraction too, or dividing it later would drop the remainder.
        let widen = |choice| if kind == Kind::Mean { times(choice, Operand::Fraction(1, 1)) } else { choice };
        Ok((choices.into_iter().map(widen).collect(), kind))
    }

    pub fn number(&mut self, expr: &Expr) -> Checked<Typed> {
        let (formula, kind) = self.value(expr, &Kind::INTEGER)?;
        if kind.is_number() { Ok((formula, kind)) } else { Err(mismatch(expr.span, &kind, &Kind::INTEGER)) }
    }

    /// A time moves by a number of seconds, and two times differ by one.
    fn arithmetic(&mut self, operator: Operator, [left, right]: &[Expr; 2]) -> Checked<Typed> {
        let ((left, left_kind), (right, right_kind)) = (self.number(left)?, self.number(right)?);
        let kind = match (operator, left_kind, right_kind) {
            (_, Kind::Mean, _) | (_, _, Kind::Mean) => Kind::Mean,
            (Operator::Add | Operator::Subtract, Kind::Of(Type::Time), Kind::Of(Type::Integer))
            | (Operator::Add, Kind::Of(Type::Integer), Kind::Of(Type::Time)) => Kind::TIME,
            _ => Kind::INTEGER,
        };
        Ok((Formula::Arithmetic(operator, Box::new([left, right])), kind))
    }

    fn case(&mut self, branches: &[(Expr, Expr)], otherwise: Option<&Expr>, hint: &Kind) -> Checked<Typed> {
        let values: Vec<&Expr> = branches.iter().map(|(_, value)| value).chain(otherwise).collect();
        let (values, kind) = self.choices(&values, hint)?;
        let mut parts = Vec::new();
        for (n, value) in values.into_iter().enumerate() {
            parts.extend(branches.get(n).map(|(when, _)| self.condition(when)).transpose()?);
            parts.push(value);
        }
        Ok((Formula::Case(parts), kind))
    }

    fn compare(&mut self, left: &Expr, comparison: Comparison, right: &Expr) -> Checked<Formula> {
        let (sides, _) = self.alike(&[left, right], &Kind::TEXT)?;
        let sides: Box<[Formula; 2]> = sides.try_into().expect("one formula for each expression");
        refuse_period_number(&sides[0], &sides[1], right.span)?;
        refuse_period_number(&sides[1], &sides[0], left.span)?;
        folded(Formula::Compare(comparison, sides), left.span)
    }

    fn among(&mut self, value: &Expr, list: &[Expr]) -> Checked<Formula> {
        let (mut formulas, _) = self.alike(&[value].into_iter().chain(list).collect::<Vec<_>>(), &Kind::TEXT)?;
        let tested = formulas.remove(0);
        let mut constants = Vec::new();
        for (formula, item) in formulas.into_iter().zip(list) {
            refuse_period_number(&tested, &formula, item.span)?;
            let Formula::Constant(constant) = formula else {
                let equalities = list.iter().map(|item| self.compare(value, Comparison::Equal, item));
                return Ok(Formula::Or(equalities.collect::<Checked<_>>()?));
            };
            constants.push(constant);
        }
        constants.sort();
        Ok(Formula::In(Box::new(tested), constants))
    }

    fn like(&mut self, value: &Expr, pattern: &Expr, escape: Option<&Expr>) -> Checked<Formula> {
        let (text, kind) = self.value(value, &Kind::TEXT)?;
        let mut text_of =
            |expr| Ok(Some(Kind::TEXT.show(self.constant(expr, &Kind::TEXT)?)).filter(|text| *text != Datum::Null));
        let (written, escape) = (text_of(pattern)?, escape.map_or(Ok(Some(Datum::Text("\\".into()))), text_of)?);
        let Some((written, escape)) = written.zip(escape) else { return Ok(Formula::Constant(Operand::Null)) };
        let pattern = with_backslashes(&written.to_string(), &escape.to_string()).ok_or_else(|| {
            pattern
                .span
                .mistake("this pattern's escape is wrong", "an escape is one character, and another must follow it")
                .of(ErrorKind::InvalidEscape)
        })?;
        match kind {
            Kind::Of(Type::Text { .. }) => Ok(Formula::Like(Box::new(text), pattern)),
            Kind::Of(Type::Enum { labels, .. }) => {
                let matching = (0..).zip(labels).filter(|(_, label)| like::matches(&pattern, label.as_bytes()));
                // No label is numbered -1: it only keeps the list from being empty.
                Ok(Formula::In(
                    Box::new(text),
                    [-1].into_iter().chain(matching.map(|(n, _)| n)).map(Operand::Int).collect(),
                ))
            }
            _ => Err(mismatch(value.span, &kind, &Kind::TEXT)),
        }
    }
}

pub fn times(number: Formula, factor: Operand) -> Formula {
    Formula::Arithmetic(Operator::Multiply, Box::new([number, Formula::Constant(factor)]))
}

fn literal(datum: &Datum, hint: &Kind, span: Span) -> Checked<Typed> {
    let (constant, kind) = match datum {
        Datum::Text(text) => return quoted(text, hint, span),
        Datum::Null => (Operand::Null, hint.clone()),
        Datum::Integer(n) => (Operand::Int(*n), Kind::INTEGER),
        Datum::Boolean(truth) => (Some(*truth).into(), Kind::BOOLEAN),
        Datum::Time(seconds) => (Operand::Int((*seconds).into()), Kind::TIME),
        Datum::Bytes(bytes) => (Operand::Bytes(bytes.clone()), Kind::Of(Type::Bytes)),
        Datum::Mean { sum, count } => (Operand::Fraction(*sum, (*count).max(1)), Kind::Mean),
    };
    Ok((Formula::Constant(constant), kind))
}

fn quoted(text: &str, hint: &Kind, span: Span) -> Checked<Typed> {
    let kind = if let Kind::Of(kind) = hint { kind } else { &Type::Integer };
    let value = kind.parse(text).map_err(|_| {
        span.mistake(format!("'{}' is not of type {kind}", excerpt(text)), format!("write {}", kind.spelling()))
            .of(ErrorKind::InvalidText)
    })?;
    Ok((Formula::Constant(value.into()), Kind::Of(kind.clone())))
}

/// Works out at once whatever reads no column, so that `amount > 10 * 100` prunes as well as `amount > 1000`.
fn folded(formula: Formula, span: Span) -> Checked<Formula> {
    if formula.parts().is_empty() || !formula.reads_only(&|_| false) {
        return Ok(formula);
    }
    let value = formula.evaluate(&[] as &[Operand]);
    value.map(Formula::Constant).map_err(|undefined| {
        span.mistake(undefined.to_string(), "change the numbers").of(ErrorKind::Arithmetic(undefined))
    })
}

/// `year(at) = 2026` is well typed, since 2026 is a unix time, but its empty answer would mislead.
fn refuse_period_number(time: &Formula, number: &Formula, span: Span) -> Checked<()> {
    match (time, number) {
        (Formula::StartOf(..), Formula::Constant(Operand::Int(n @ 1..3600))) => {
            let problem = format!("a period is known by the time at which it starts, not by a number such as {n}");
            Err(span.mistake(problem, "write its first day, as '2026-03-01'").of(ErrorKind::InvalidArgument))
        }
        _ => Ok(()),
    }
}

/// Scans know only one escape character.
fn with_backslashes(written: &str, escape: &str) -> Option<String> {
    let mut escapes = escape.chars();
    let (escape, None) = (escapes.next(), escapes.next()) else { return None };
    let (mut pattern, mut letters) = (String::new(), written.chars());
    while let Some(letter) = letters.next() {
        match letter {
            _ if Some(letter) == escape => pattern.extend(['\\', letters.next()?]),
            '\\' => pattern.push_str("\\\\"),
            _ => pattern.push(letter),
        }
    }
    Some(pattern)
}

fn mismatch(span: Span, found: &Kind, wanted: &Kind) -> Mistake {
    let mend = match wanted {
        Kind::Of(Type::Boolean) => "write a condition, true or false",
        Kind::Of(Type::Text { .. } | Type::Enum { .. }) => "write text, in single quotes",
        _ => "use a value or a column of that type",
    };
    span.mistake(format!("this is of type {found}, where {wanted} is needed"), mend).of(ErrorKind::TypeMismatch)
}
