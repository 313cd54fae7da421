//! The types of expressions, by PostgreSQL's rules.

use troth_model::{Comparison, Datum, Type, sorting};

use super::literal::{literal, quoted};
use super::unix_time::is_unix_time;
use super::{Binder, chars};
use crate::error::{Checked, ErrorKind, Mistake, Span};
use crate::syntax::{Expr, Form};
use crate::{Formula, Kind, Operand, TEXT_BYTES_MAX};

pub type Typed = (Formula, Kind);

/// The work that even the shortest statement may take: twice the text that a transaction holds, or 3 MB of formulas.
const SHORT_WORK: usize = 1 << 16;

impl Binder<'_> {
    pub fn condition(&mut self, expr: &Expr) -> Checked<Formula> {
        self.of_kind(expr, &Kind::BOOLEAN)
    }

    /// An expression that can stand where a `wanted` does.
    pub fn of_kind(&mut self, expr: &Expr, wanted: &Kind) -> Checked<Formula> {
        Ok(self.convertible(expr, wanted)?.0)
    }

    /// Like [`Self::of_kind`], but with the expression's own type.
    pub(super) fn convertible(&mut self, expr: &Expr, wanted: &Kind) -> Checked<Typed> {
        let typed = self.value(expr, wanted)?;
        self.check_conversion(&typed, wanted, expr.span)?;
        self.refuse_unquoted_date(expr, &typed, wanted)?;
        if (typed.1.with(wanted).is_some() && (typed.1 == Kind::Float) == (*wanted == Kind::Float))
            || is_unix_time(&typed, wanted)
        {
            Ok(typed)
        } else {
            Err(mismatch(expr.span, &typed.1, wanted))
        }
    }

    /// An expression in a place that cannot give it a type.
    pub fn typed(&mut self, expr: &Expr) -> Checked<Typed> {
        if !self.has_own_type(expr) {
            let hint = "give it one with a cast, such as ::bigint";
            return Err(expr.span.mistake("the type of this is not known", hint).of(ErrorKind::TypeMismatch));
        }
        self.value(expr, &Kind::TEXT)
    }

    /// An expression whose type does not matter. A parameter must have one all the same.
    pub fn of_any_kind(&mut self, expr: &Expr) -> Checked<Formula> {
        Ok(if self.is_untyped_parameter(expr) { self.typed(expr) } else { self.value(expr, &Kind::TEXT) }?.0)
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
        self.depth += 1;
        expr.span.check_depth(self.depth)?;
        self.charge(1, expr.span)?;
        let (formula, kind) = self.form(expr, hint)?;
        match &expr.form {
            Form::Text(text) => self.check_offset(text, &kind, expr.span)?,
            Form::Parameter(number) if let Some(Datum::Text(text)) = self.parameters.get(number - 1) => {
                self.check_offset(text, &kind, expr.span)?
            }
            _ => {}
        }
        let formula = folded(formula, expr.span)?;
        // A text is copied each time that it is bound, and wasm traps once it is out of addresses.
        if let Formula::Constant(Operand::Bytes(bytes)) = &formula {
            self.work += bytes.len() / 16;
        }
        self.depth -= 1;
        Ok((formula, kind))
    }

    /// One more use of a formula that is bound already.
    pub(super) fn copy(&mut self, formula: &Formula, span: Span) -> Checked<Formula> {
        self.charge(formula.size(), span)?;
        Ok(formula.clone())
    }

    pub(super) fn charge(&mut self, work: usize, span: Span) -> Checked<()> {
        self.work += work;
        self.reach = self.reach.max(span.end);
        if self.work > (SHORT_WORK + 2 * (self.reach + self.parameter_bytes)).min(TEXT_BYTES_MAX) {
            return Err(span
                .mistake("the statement is too intricate", "nest BETWEEN and IN less")
                .of(ErrorKind::TooComplex));
        }
        Ok(())
    }

    fn form(&mut self, Expr { form, span }: &Expr, hint: &Kind) -> Checked<Typed> {
        let condition = match form {
            Form::Null => return literal(&Datum::Null, hint, *span),
            Form::Boolean(truth) => return literal(&Datum::Boolean(*truth), hint, *span),
            Form::Integer(n) => return literal(&Datum::Integer(*n), hint, *span),
            Form::Decimal(number) => return literal(&Datum::Decimal(*number), hint, *span),
            // An extension. Anywhere else PostgreSQL would answer, and take it for a string of bits.
            Form::Bytes(bytes) if *hint == Kind::Of(Type::Bytes) => {
                return literal(&Datum::Bytes(bytes.clone()), hint, *span);
            }
            Form::Bytes(_) => {
                let problem = "this is a string of bits, which Troth does not have";
                return Err(span.mistake(problem, r"write bytes as '\x01ff'::bytea").of(ErrorKind::TypeMismatch));
            }
            Form::Text(text) => return quoted(text, hint, *span),
            Form::Parameter(number) => return self.parameter(*number, hint, *span),
            Form::Column { table, name, in_schema } if self.nesting.is_some() => {
                return self.column_in_scope(table.as_ref(), name, *in_schema);
            }
            Form::Column { table, name, in_schema } => {
                if let Some(alias) = table.as_ref().filter(|_| *in_schema)
                    && self.tables_called(Some(alias))?[0].is_aliased
                {
                    return Err(span.mistake("an alias is in no schema", "drop `public.`").of(ErrorKind::UnknownTable));
                }
                let (slot, column) = self.column(table.as_ref(), name)?;
                self.tables.iter_mut().for_each(|named| named.is_dated |= named.slots.start == slot);
                return Ok(column_value(slot, &column.kind));
            }
            Form::Arithmetic(operator, sides) => return self.arithmetic(*operator, &sides[0], &sides[1], *span),
            Form::Signed(sign, number) => return self.signed(*sign, number, *span),
            Form::Case { subject, branches, otherwise } => {
                return self.case(subject.as_deref(), branches, otherwise.as_deref());
            }
            Form::Call(call) => return self.call(call, *span),
            Form::Subquery(select) if self.nesting.is_some() => return self.scalar_subquery(select),
            Form::Exists(select) if self.nesting.is_some() => self.has_rows(select)?,
            Form::Any(tested, comparison, select) => self.any(tested, *comparison, select)?,
            Form::Row(_) => {
                return Err(span.unsupported("a row can only be compared with another", "list its values one by one"));
            }
            Form::IsDistinct(sides) => self.is_distinct(&sides[0], &sides[1])?,
            Form::Is(tested, truth) => self.has_truth(tested, *truth)?,
            Form::In(value, list) if let Form::Row(_) = value.form => self.row_among(value, list)?,
            Form::Subquery(select) => return self.subquery(select, hint),
            Form::Exists(select) => self.exists(select)?,
            Form::Cast(value, to) => return self.cast(value, to, hint),
            Form::Compare(comparison, sides) => self.compare(&sides[0], *comparison, &sides[1])?,
            Form::Between(parts) => Formula::And(vec![
                self.compare(&parts[0], Comparison::GreaterOrEqual, &parts[1])?,
                self.compare(&parts[0], Comparison::LessOrEqual, &parts[2])?,
            ]),
            Form::In(value, list) => self.among(value, list)?,
            Form::Like { value, pattern, escape, ignores_case } => {
                self.like(value, pattern, escape.as_deref(), *ignores_case)?
            }
            Form::Matches(sides, ignores_case) => self.matches(sides, *ignores_case)?,
            Form::IsNull(value) => Formula::IsNull(Box::new(self.of_any_kind(value)?)),
            Form::Not(inner) => Formula::Not(Box::new(self.condition(inner)?)),
            Form::And(parts) => Formula::And(parts.iter().map(|part| self.condition(part)).collect::<Checked<_>>()?),
            Form::Or(parts) => Formula::Or(parts.iter().map(|part| self.condition(part)).collect::<Checked<_>>()?),
        };
        Ok((condition, Kind::BOOLEAN))
    }

    pub(super) fn has_own_type(&self, expr: &Expr) -> bool {
        match expr.form {
            Form::Null | Form::Text(_) | Form::Bytes(_) => false,
            Form::Parameter(number) => self.parameter_has_own_type(number),
            _ => true,
        }
    }

    /// Expressions that must share a type. Those that have one of their own decide it, and without any it is text.
    pub fn alike(&mut self, exprs: &[&Expr]) -> Checked<(Vec<Typed>, Kind)> {
        let mut order = Vec::from_iter(exprs.iter().enumerate());
        let untyped = Vec::from_iter(order.extract_if(.., |(_, expr)| !self.has_own_type(expr)));
        let mut all = vec![(Formula::TRUE, Kind::TEXT); exprs.len()];
        let mut shared: Option<Kind> = None;
        let first_untyped = order.len();
        for (turn, (n, expr)) in order.into_iter().chain(untyped).enumerate() {
            let hint = shared.as_ref().unwrap_or(&Kind::TEXT);
            let typed = if turn < first_untyped { self.value(expr, hint) } else { self.deferred(expr, hint) }?;
            let so_far = shared.unwrap_or_else(|| typed.1.clone());
            let has_unix_time = (so_far.is_time() && typed.1.is_number()) || (so_far.is_number() && typed.1.is_time());
            let common = so_far.with(&typed.1).or(has_unix_time.then_some(Kind::TIME));
            shared = Some(common.ok_or_else(|| mismatch(expr.span, &typed.1, &so_far))?);
            all[n] = typed;
        }
        let shared = shared.unwrap_or(Kind::TEXT);
        all.iter().zip(exprs).try_for_each(|(typed, expr)| self.check_conversion(typed, &shared, expr.span))?;
        if let Some((_, time)) = all.iter().find(|(_, kind)| kind.is_time()) {
            all.iter().zip(exprs).try_for_each(|(typed, expr)| self.refuse_unquoted_date(expr, typed, time))?;
        }
        if shared.is_char() {
            all.iter().zip(exprs).try_for_each(|(typed, expr)| chars::check_meets_char(typed, expr.span))?;
        }
        let is_odd = |typed: &Typed| typed.1.with(&shared).is_none() && !is_unix_time(typed, &shared);
        match all.iter().position(is_odd) {
            Some(n) => Err(mismatch(exprs[n].span, &all[n].1, &shared)),
            None if shared == Kind::Float => Ok((super::cast::all_floats(all), shared)),
            None => Ok((all, shared)),
        }
    }

    /// The values of a CASE or a `coalesce`. There is at least one.
    pub(super) fn choices(&mut self, exprs: &[&Expr]) -> Checked<(Vec<Typed>, Kind)> {
        let (values, shared) = self.alike(exprs)?;
        chars::kind_of_choice(&values, shared, exprs[0].span).map(|kind| (values, kind))
    }

    fn case(&mut self, subject: Option<&Expr>, branches: &[(Expr, Expr)], otherwise: Option<&Expr>) -> Checked<Typed> {
        let conditions = branches
            .iter()
            .map(|(when, _)| match subject {
                Some(subject) => self.typed(subject).and_then(|_| self.compare(subject, Comparison::Equal, when)),
                None => self.condition(when),
            })
            .collect::<Checked<Vec<_>>>()?;
        let values: Vec<&Expr> = branches.iter().map(|(_, value)| value).chain(otherwise).collect();
        let (values, kind) = self.choices(&values)?;
        let mut conditions = conditions.into_iter();
        let mut parts = Vec::new();
        for (value, _) in values {
            parts.extend(conditions.next());
            parts.push(value);
        }
        Ok((Formula::Case(parts), kind))
    }

    pub(super) fn compare(&mut self, left: &Expr, comparison: Comparison, right: &Expr) -> Checked<Formula> {
        if let Form::Row(values) = &left.form {
            return self.compare_rows(values, comparison, right);
        }
        let (sides, kind) = self.alike(&[left, right])?;
        let sides = Vec::from_iter(sides.into_iter().map(|(side, _)| side));
        // `expect` would add the debug format of every plan to what a browser downloads.
        let Ok(sides) = Box::<[Formula; 2]>::try_from(sides) else { unreachable!("one formula for each expression") };
        if let (Formula::Call(..), Formula::Constant(number)) = (&sides[0], &sides[1])
            && let Some(bound) = super::function::as_bound_on_time(&sides[0], comparison, number)
        {
            return Ok(bound);
        }
        refuse_period_number(&sides[0], &sides[1], right.span)?;
        refuse_period_number(&sides[1], &sides[0], left.span)?;
        let bounds = match comparison {
            Comparison::Equal => {
                Some((Formula::And as fn(_) -> _, [Comparison::GreaterOrEqual, Comparison::LessOrEqual]))
            }
            Comparison::NotEqual => Some((Formula::Or as fn(_) -> _, [Comparison::Less, Comparison::Greater])),
            _ => None,
        };
        // A scan cannot hold a constant with more decimal places than its column, but it can hold the two bounds.
        let formula = match bounds.filter(|_| is_finer_than_column(&sides, &kind)) {
            Some((join, bounds)) => join(bounds.map(|bound| Formula::Compare(bound, sides.clone())).into()),
            None => Formula::Compare(comparison, sides),
        };
        folded(formula, left.span)
    }

    fn among(&mut self, value: &Expr, list: &[Expr]) -> Checked<Formula> {
        let exprs = Vec::from_iter([value].into_iter().chain(list));
        let is_null = |expr: &Expr| match expr.form {
            Form::Parameter(number) => self.parameters.get(number.wrapping_sub(1)) == Some(&Datum::Null),
            _ => matches!(expr.form, Form::Null),
        };
        let untyped = exprs.iter().filter(|expr| !self.has_own_type(expr) && !is_null(expr)).count();
        let is_typed = self.has_own_type(value);
        let (mut items, shared) = self.alike(&exprs)?;
        // If the list has columns, PostgreSQL types its untyped items by only some of the others.
        let has_columns = items[1..].iter().any(|(item, _)| !matches!(item, Formula::Constant(_)));
        let is_mixed = items.iter().any(|(_, kind)| *kind != shared && (!kind.is_text() || shared.is_char()));
        let is_unclear = (untyped > 0 && is_mixed) || (untyped > 1 && !is_typed && !shared.is_text());
        // It also reads an untyped item as a number if the tested value is one.
        if has_columns && is_unclear || untyped > 0 && is_unix_time(&items[0], &shared) {
            let problem = "the types in this list are not clear";
            return Err(value.span.mistake(problem, "cast its values to one type").of(ErrorKind::Unsupported));
        }
        let tested = items.remove(0).0;
        let mut constants = Vec::new();
        for ((formula, _), item) in items.into_iter().zip(list) {
            refuse_period_number(&tested, &formula, item.span)?;
            let Formula::Constant(constant) = formula else {
                let equalities = list.iter().map(|item| self.compare(value, Comparison::Equal, item));
                return Ok(Formula::Or(equalities.collect::<Checked<_>>()?));
            };
            constants.push(constant);
        }
        sorting::sort(&mut constants);
        Ok(Formula::In(Box::new(tested), constants))
    }
}

/// The value of a column that lies at `slot`.
pub fn column_value(slot: usize, column: &Type) -> Typed {
    (Formula::scaled(Formula::Slot(slot), column.scale()), Kind::of(column))
}

/// Whether one side is a column of times or NUMERICs, and the other a constant with more decimal places than that holds.
fn is_finer_than_column(sides: &[Formula; 2], kind: &Kind) -> bool {
    let ([column, Formula::Constant(constant)] | [Formula::Constant(constant), column]) = sides else { return false };
    let (Formula::Slot(_), scale) = column.unscaled() else { return false };
    (kind.is_time() || scale > 0) && constant.decimal().is_some_and(|number| number.trimmed().scale > scale)
}

/// Works out at once whatever reads no column, so that `amount > 10 * 100` prunes as well as `amount > 1000`.
pub fn folded(formula: Formula, span: Span) -> Checked<Formula> {
    if formula.parts().is_empty() || !formula.is_constant() {
        return Ok(formula);
    }
    let value = formula.evaluate(&[] as &[Operand]);
    value.map(Formula::Constant).map_err(|error| error.at(span))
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

pub fn mismatch(span: Span, found: &Kind, wanted: &Kind) -> Mistake {
    let hint = match wanted {
        Kind::Of(Type::Boolean) => "write a condition, true or false",
        Kind::Of(Type::Text { .. } | Type::Enum { .. }) => "write text, in single quotes",
        _ => "use a value or a column of that type",
    };
    span.mistake(format!("this is of type {found}, where {wanted} is needed"), hint).of(ErrorKind::TypeMismatch)
}
