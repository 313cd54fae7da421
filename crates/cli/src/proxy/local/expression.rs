//! The value of an expression, and its type.

use super::{Scope, functions, name, qualified, value::Value};
use crate::proxy::{
    problem::{Checked, Problem},
    types::{self, BOOL, INT2, INT4, INT8, NUMERIC, Oid, TEXT, array},
};
use regex::RegexBuilder;
use sqlparser::ast::{
    self, AccessExpr, BinaryOperator, DataType, Expr, FunctionArguments, Ident, InTarget, Query, Subscript,
    UnaryOperator,
};
use std::slice;
use troth_model::like;

/// What it costs to compile one.
const REGEX_STEPS: usize = 100;
const REGEX_BYTES_MAX: usize = 128 << 10;

impl Scope<'_> {
    pub fn holds(&self, condition: &Expr) -> Checked<bool> {
        Ok(self.value(condition)?.truth()? == Some(true))
    }

    pub fn values<'q>(&self, exprs: impl IntoIterator<Item = &'q Expr>) -> Checked<Vec<Value>> {
        exprs.into_iter().map(|expr| self.value(expr)).collect()
    }

    pub fn value(&self, expr: &Expr) -> Checked<Value> {
        let truth = |expr| self.value(expr)?.truth();
        let unless = |negated: &bool, truth: Option<bool>| Value::from(truth.map(|truth| truth != *negated));
        let value = match expr {
            Expr::Identifier(ident) => self.named_value(slice::from_ref(ident))?,
            Expr::CompoundIdentifier(parts) => self.named_value(parts)?,
            Expr::CompoundFieldAccess { root, access_chain } => self.part(root, access_chain)?,
            Expr::Value(literal) => self.literal(&literal.value)?.1,
            Expr::TypedString(typed) => self.cast(self.literal(&typed.value.value)?.1, &typed.data_type)?,
            Expr::Nested(inner) | Expr::Collate { expr: inner, .. } => self.value(inner)?,
            Expr::Cast { expr, data_type, .. } => self.cast(self.value(expr)?, data_type)?,
            Expr::Array(array) => self.values(&array.elem)?.into(),
            Expr::Function(call) => self.call(call)?,
            Expr::IsNull(inner) => (self.value(inner)? == Value::Null).into(),
            Expr::IsNotNull(inner) => (self.value(inner)? != Value::Null).into(),
            Expr::IsTrue(inner) => (truth(inner)? == Some(true)).into(),
            Expr::IsNotTrue(inner) => (truth(inner)? != Some(true)).into(),
            Expr::IsFalse(inner) => (truth(inner)? == Some(false)).into(),
            Expr::UnaryOp { op: UnaryOperator::Not, expr } => unless(&true, truth(expr)?),
            Expr::UnaryOp { op: UnaryOperator::Minus, expr } => self.apply(&Value::Int(0), "-", &self.value(expr)?)?,
            Expr::BinaryOp { left, op: op @ (BinaryOperator::And | BinaryOperator::Or), right } => {
                decided_by(*op == BinaryOperator::Or, [left, right].into_iter().map(|side| self.value(side)))?.into()
            }
            Expr::BinaryOp { left, right, .. } if self.is_decimal(left) || self.is_decimal(right) => {
                return Err(Problem::unsupported(
                    "operators on decimal numbers, in a query on no table of the ledger's",
                ));
            }
            Expr::BinaryOp { left, op, right } if is_arithmetic(op) => {
                // Finding the type takes as long as the expression is, and a small number fits in any.
                match self.apply(&self.value(left)?, &sign(op), &self.value(right)?)? {
                    Value::Int(n) if i16::try_from(n).is_err() => Value::Int(n).cast(self.type_of(expr))?,
                    small => small,
                }
            }
            Expr::BinaryOp { left, op, right } => self.apply(&self.value(left)?, &sign(op), &self.value(right)?)?,
            Expr::Between { expr, negated, low, high } => {
                let bounds = [(">=", low), ("<=", high)].into_iter();
                unless(
                    negated,
                    decided_by(
                        false,
                        bounds.map(|(sign, bound)| self.apply(&self.value(expr)?, sign, &self.value(bound)?)),
                    )?,
                )
            }
            Expr::In { expr, target: InTarget::List(list), negated, .. } => {
                unless(negated, self.against(expr, "=", self.values(list)?, true)?)
            }
            Expr::In { expr, target: InTarget::Subquery(query), negated, .. } => {
                unless(negated, self.against(expr, "=", self.first_column(query)?, true)?)
            }
            Expr::AnyOp { left, compare_op, right, .. } | Expr::AllOp { left, compare_op, right } => {
                let items = if let Expr::Subquery(query) = &**right {
                    Some(self.first_column(query)?)
                } else {
                    self.value(right)?.items()?
                };
                let is_any = matches!(expr, Expr::AnyOp { .. });
                items.map(|items| self.against(left, &sign(compare_op), items, is_any)).transpose()?.flatten().into()
            }
            Expr::Like { negated, expr: text, pattern, escape_char, .. }
            | Expr::ILike { negated, expr: text, pattern, escape_char, .. } => {
                let fold =
                    |text: String| if matches!(expr, Expr::ILike { .. }) { text.to_ascii_lowercase() } else { text };
                let escape =
                    escape_char.as_ref().map(|escape| self.value(escape)).transpose()?.and_then(|escape| escape.text());
                let pattern = self
                    .value(pattern)?
                    .text()
                    .map(|pattern| with_backslashes(&fold(pattern), escape.as_deref().unwrap_or("\\")));
                let both = pattern.zip(self.value(text)?.text());
                both.iter().try_for_each(|(pattern, text)| self.charge_search(pattern, text))?;
                unless(negated, both.map(|(pattern, text)| like::matches(&pattern, fold(text).as_bytes())))
            }
            Expr::Case { operand, conditions, else_result, .. } => {
                for branch in conditions {
                    let when = self.value(&branch.condition)?;
                    let when =
                        if let Some(operand) = operand { self.apply(&self.value(operand)?, "=", &when)? } else { when };
                    if when.truth()? == Some(true) {
                        return self.value(&branch.result);
                    }
                }
                else_result.as_ref().map(|otherwise| self.value(otherwise)).transpose()?.into()
            }
            Expr::Exists { subquery, negated } => (self.query(subquery)?.rows.is_empty() == *negated).into(),
            Expr::Subquery(query) => match self.first_column(query)? {
                values if values.len() > 1 => return Err(Problem::new("21000", "a subquery gave more than one row")),
                mut values => values.pop().into(),
            },
            Expr::Trim {
                trim_where: None | Some(ast::TrimWhereField::Both),
                trim_what,
                expr,
                trim_characters: None,
            } => {
                let letters = trim_what
                    .as_ref()
                    .map(|what| self.value(what))
                    .transpose()?
                    .and_then(|what| what.text())
                    .unwrap_or(" ".into());
                let text = self.value(expr)?.text();
                text.iter().try_for_each(|text| self.charge_search(&letters, text))?;
                text.as_deref().map(|text| text.trim_matches(|letter| letters.contains(letter))).into()
            }
            _ => return Err(Problem::unsupported(expr)),
        };
        self.local.charge(value.size()).and(Ok(value))
    }

    /// Such a number is only passed through, as text or as an integer, so an operator would get it wrong.
    fn is_decimal(&self, expr: &Expr) -> bool {
        !matches!(expr, Expr::Identifier(_) | Expr::CompoundIdentifier(_) | Expr::BinaryOp { .. })
            && types::is_decimal(self.type_of(expr))
    }

    /// At worst, all of the pattern is tried at each place in the text.
    fn charge_search(&self, pattern: &str, text: &str) -> Checked<()> {
        self.local.charge(pattern.len().saturating_mul(text.len()) / 64)
    }

    pub fn first_column(&self, query: &Query) -> Checked<Vec<Value>> {
        Ok(self.query(query)?.rows.into_iter().filter_map(|row| row.into_iter().next()).collect())
    }

    /// A column, or a function that needs no brackets.
    fn named_value(&self, written: &[Ident]) -> Checked<Value> {
        match (self.column(written), written) {
            (Ok((_, value)), _) => {
                value.cloned().ok_or_else(|| Problem::new("42P10", "a table is used before it is joined"))
            }
            (Err(_), [word]) if name(word).starts_with("current_") => self.scalar(&name(word), &[]),
            (Err(problem), _) => Err(problem),
        }
    }

    /// `t.array[n]`, or a field of what `_pg_expandarray` gives.
    fn part(&self, root: &Expr, mut chain: &[AccessExpr]) -> Checked<Value> {
        let mut value = match (root, chain) {
            (Expr::Identifier(table), [AccessExpr::Dot(Expr::Identifier(column)), rest @ ..]) => {
                chain = rest;
                self.named_value(&[table.clone(), column.clone()])?
            }
            _ => self.value(root)?,
        };
        for access in chain {
            let n = match access {
                AccessExpr::Subscript(Subscript::Index { index }) => self.value(index)?.int()?,
                AccessExpr::Dot(Expr::Identifier(field)) if name(field) == "x" => Some(1),
                AccessExpr::Dot(Expr::Identifier(field)) if name(field) == "n" => Some(2),
                _ => return Err(Problem::unsupported(access)),
            };
            let place = n.and_then(|n| usize::try_from(n.checked_sub(value.first_subscript())?).ok());
            value = value.items()?.and_then(|items| items.into_iter().nth(place?)).into();
        }
        Ok(value)
    }

    fn literal(&self, literal: &ast::Value) -> Checked<(Oid, Value)> {
        Ok(match literal {
            ast::Value::Null => (TEXT, Value::Null),
            ast::Value::Boolean(truth) => (BOOL, Value::Bool(*truth)),
            ast::Value::Number(digits, _) => match digits.parse::<i64>() {
                Ok(n) => (if i32::try_from(n).is_ok() { INT4 } else { INT8 }, Value::Int(n)),
                Err(_) => (NUMERIC, Value::Text(digits.clone()).cast(NUMERIC)?),
            },
            ast::Value::Placeholder(name)
                if let Some(parameter) =
                    name.get(1..).and_then(|n| self.parameters.get(n.parse::<usize>().ok()?.checked_sub(1)?)) =>
            {
                parameter.clone()
            }
            ast::Value::HexStringLiteral(_) | ast::Value::SingleQuotedByteStringLiteral(_) => {
                return Err(Problem::unsupported("strings of bits"));
            }
            other => (TEXT, other.clone().into_string().ok_or_else(|| Problem::unsupported(other))?.into()),
        })
    }

    fn cast(&self, value: Value, to: &DataType) -> Checked<Value> {
        let to = to.to_string().to_lowercase();
        match (to.trim_start_matches("pg_catalog."), types::named(&to)) {
            _ if value == Value::Null => Ok(value),
            // These would cut, pad or round the value.
            (name, _)
                if ["(", "float", "real", "double"].iter().any(|part| name.contains(part))
                    || ["char", "character"].contains(&name) =>
            {
                Err(Problem::unsupported(format!("a cast to {to} here")))
            }
            (_, Some(oid)) => value.cast(oid),
            ("regproc", _) => value.cast(TEXT),
            (class @ ("regclass" | "regtype" | "regnamespace"), _) => {
                let missing =
                    || Problem::new("42P01", format!("there is no {class} `{:.63}`", value.text().unwrap_or_default()));
                self.local.objects.find(class, &value).ok_or_else(missing)
            }
            _ => Err(Problem::unsupported(format!("the type {to}"))),
        }
    }

    fn against(&self, left: &Expr, sign: &str, items: Vec<Value>, is_any: bool) -> Checked<Option<bool>> {
        let left = self.value(left)?;
        decided_by(is_any, items.iter().map(|item| self.apply(&left, sign, item)))
    }

    pub fn apply(&self, left: &Value, sign: &str, right: &Value) -> Checked<Value> {
        let order = || left.compare(right);
        let arithmetic = |operate: fn(i64, i64) -> Option<i64>| {
            let result = left.int()?.zip(right.int()?).and_then(|(left, right)| operate(left, right));
            result.map(Value::Int).ok_or_else(|| Problem::new("22012", "division by zero, or a number out of range"))
        };
        Ok(match (sign, left, right) {
            ("||", Value::Array(_), _) | ("||", _, Value::Array(_)) => [left.clone().items()?, right.clone().items()?]
                .into_iter()
                .flatten()
                .flatten()
                .collect::<Vec<_>>()
                .into(),
            (_, Value::Null, _) | (_, _, Value::Null) => Value::Null,
            ("=", ..) => order()?.map(|order| order.is_eq()).into(),
            ("<>" | "!=", ..) => order()?.map(|order| order.is_ne()).into(),
            ("<", ..) => order()?.map(|order| order.is_lt()).into(),
            ("<=", ..) => order()?.map(|order| order.is_le()).into(),
            (">", ..) => order()?.map(|order| order.is_gt()).into(),
            (">=", ..) => order()?.map(|order| order.is_ge()).into(),
            ("+", ..) => arithmetic(i64::checked_add)?,
            ("-", ..) => arithmetic(i64::checked_sub)?,
            ("*", ..) => arithmetic(i64::checked_mul)?,
            ("/", ..) => arithmetic(i64::checked_div)?,
            ("%", ..) => arithmetic(i64::checked_rem)?,
            ("&", ..) => arithmetic(|left, right| Some(left & right))?,
            ("||", ..) => [left, right].into_iter().filter_map(Value::text).collect::<String>().into(),
            ("~" | "!~" | "~*" | "!~*", Value::Text(text), Value::Text(pattern)) => {
                self.local.charge(REGEX_STEPS)?;
                self.charge_search(pattern, text)?;
                let pattern = RegexBuilder::new(pattern)
                    .case_insensitive(sign.ends_with('*'))
                    .size_limit(REGEX_BYTES_MAX)
                    .build();
                let pattern =
                    pattern.map_err(|_| Problem::new("2201B", "this regular expression is not understood"))?;
                (pattern.is_match(text) != sign.starts_with('!')).into()
            }
            _ => return Err(Problem::unsupported(format!("the operator {sign}"))),
        })
    }

    /// Text, unless it is plainly something else.
    pub fn type_of(&self, expr: &Expr) -> Oid {
        let of_column =
            |written| self.column(written).ok().and_then(|(field, _)| field).map_or(TEXT, |field| field.oid);
        let of_query = |query| {
            Scope { is_sketch: true, ..*self }
                .query(query)
                .ok()
                .and_then(|table| Some(table.fields.first()?.oid))
                .unwrap_or(TEXT)
        };
        match expr {
            _ if self.local.charge(1).is_err() => TEXT,
            Expr::Identifier(ident) => of_column(slice::from_ref(ident)),
            Expr::CompoundIdentifier(parts) => of_column(parts),
            Expr::Value(literal) => self.literal(&literal.value).map_or(TEXT, |(oid, _)| oid),
            Expr::Cast { data_type, .. } | Expr::TypedString(ast::TypedString { data_type, .. }) => {
                types::named(&data_type.to_string()).unwrap_or(TEXT)
            }
            Expr::Nested(inner)
            | Expr::Collate { expr: inner, .. }
            | Expr::UnaryOp { op: UnaryOperator::Minus, expr: inner } => self.type_of(inner),
            Expr::Array(array) => array::of(self.type_of_any(&array.elem)),
            Expr::Case { conditions, else_result, .. } => {
                self.type_of_any(conditions.iter().map(|branch| &branch.result).chain(else_result.as_deref()))
            }
            Expr::Subquery(query) => of_query(query),
            Expr::Function(call) => match &call.args {
                FunctionArguments::Subquery(query) => array::of(of_query(query)),
                _ => self.type_of_call(&qualified(&call.name).1, &functions::arguments(call)),
            },
            Expr::BinaryOp { left, op, right } if is_arithmetic(op) => {
                let sides = [self.type_of(left), self.type_of(right)];
                [INT8, INT4, INT2].into_iter().find(|widest| sides.contains(widest)).unwrap_or(INT8)
            }
            Expr::BinaryOp { left, op, right } => match &*sign(op) {
                "||" => Some(self.type_of_any([&**left, &**right]))
                    .filter(|&oid| array::element(oid).is_some())
                    .unwrap_or(TEXT),
                _ => BOOL,
            },
            Expr::CompoundFieldAccess { .. } | Expr::Trim { .. } => TEXT,
            _ => BOOL,
        }
    }

    /// Of values that share a type, quoted text and NULL take that of the others.
    pub fn type_of_any<'q>(&self, exprs: impl IntoIterator<Item = &'q Expr>) -> Oid {
        exprs.into_iter().map(|expr| self.type_of(expr)).find(|&oid| oid != TEXT).unwrap_or(TEXT)
    }
}

fn is_arithmetic(operator: &BinaryOperator) -> bool {
    matches!(&*sign(operator), "+" | "-" | "*" | "/" | "%" | "&")
}

/// `OPERATOR(pg_catalog.~)` is `~`.
fn sign(operator: &BinaryOperator) -> String {
    match operator {
        BinaryOperator::PGCustomBinaryOperator(parts) => parts.last().cloned().unwrap_or_default(),
        other => other.to_string(),
    }
}

/// One false part decides an AND, and one true part an OR.
fn decided_by(decisive: bool, parts: impl Iterator<Item = Checked<Value>>) -> Checked<Option<bool>> {
    let mut truth = Some(!decisive);
    for part in parts {
        match part?.truth()? {
            Some(found) if found == decisive => return Ok(Some(found)),
            Some(_) => {}
            None => truth = None,
        }
    }
    Ok(truth)
}

fn with_backslashes(pattern: &str, escape: &str) -> String {
    let mut letters = pattern.chars();
    let parts = std::iter::from_fn(|| match letters.next()? {
        letter if escape.starts_with(letter) => Some(format!("\\{}", letters.next()?)),
        letter => Some(letter.to_string().replace('\\', r"\\")),
    });
    parts.collect()
}
