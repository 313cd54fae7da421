//! The value of an expression that has been checked.

use super::{Scope, VALUE_STEPS_MAX, functions, name, value::Value};
use crate::{
    problem::{Checked, Problem},
    types::{self, BOOL, INT4, INT8, NUMERIC, Oid, UNKNOWN},
};
use regex::{Regex, RegexBuilder};
use sqlparser::ast::{
    self, AccessExpr, BinaryOperator, DataType, Expr, Ident, InTarget, Query, Subscript, UnaryOperator,
};
use std::{slice, sync::LazyLock};
use troth_model::like;

/// What it costs to compile one.
const REGEX_STEPS: usize = 100;
const REGEX_BYTES_MAX: usize = 128 << 10;

/// The regular expressions that mean the same to the `regex` crate as to PostgreSQL. Their `\b`, `\d` and `(?` differ.
static PLAIN_REGEX: LazyLock<Regex> = LazyLock::new(|| {
    let letter = r"[^\\\[\]{}()|^$*+?]|\\[\\\[\]{}()|^$*+?.]";
    let class = r"\[\^?(?:[^\\\[\]^&~-](?:-[^\\\[\]^&~-])?)+\]";
    let repeat = r"[*+?]|\{[0-9]{1,2}(?:,[0-9]{0,2})?\}";
    Regex::new(&format!(r"^(?:[(|^$]|(?:{letter}|{class}|\))(?:{repeat})?)*$")).expect("it is valid")
});

impl Scope<'_> {
    pub fn holds(&self, condition: &Expr) -> Checked<bool> {
        Ok(self.value(condition)?.truth()? == Some(true))
    }

    pub fn values<'q>(&self, exprs: impl IntoIterator<Item = &'q Expr>) -> Checked<Vec<Value>> {
        exprs.into_iter().map(|expr| self.value(expr)).collect()
    }

    pub fn value(&self, expr: &Expr) -> Checked<Value> {
        let conversions = self.local.notes.fate(expr)?;
        let truth = |expr| self.value(expr)?.truth();
        let unless = |negated: &bool, truth: Option<bool>| Value::from(truth.map(|truth| truth != *negated));
        let value = match expr {
            Expr::Identifier(ident) => self.named_value(slice::from_ref(ident))?,
            Expr::CompoundIdentifier(parts) => self.named_value(parts)?,
            Expr::CompoundFieldAccess { root, access_chain } => self.part(root, access_chain)?,
            Expr::Value(literal) => self.literal(&literal.value)?.1,
            Expr::TypedString(typed) => self.cast(self.literal(&typed.value.value)?.1, &typed.data_type)?,
            Expr::Nested(inner) | Expr::Collate { expr: inner, .. } => self.value(inner)?,
            // It is about to be compared as text, for which PostgreSQL drops the padding.
            Expr::Cast { expr, data_type: DataType::Char(None), .. } => {
                let first = |text: String| String::from_iter(text.chars().next().filter(|&letter| letter != ' '));
                self.value(expr)?.text().map(first).into()
            }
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
                let escape = escape_char.as_ref().map_or(Ok("\\".into()), |escape| self.value(escape))?.text();
                let pattern = self.value(pattern)?.text().zip(escape);
                let pattern =
                    pattern.map(|(pattern, escape)| with_backslashes(&pattern, &escape).map(fold)).transpose()?;
                let both = pattern.zip(self.value(text)?.text());
                both.iter().try_for_each(|(pattern, text)| self.charge_search(pattern, text))?;
                unless(negated, both.map(|(pattern, text)| like::matches(&pattern, fold(text).as_bytes())))
            }
            Expr::Case { operand, conditions, else_result, .. } => {
                let mut chosen = else_result.as_deref();
                for branch in conditions {
                    let when = self.value(&branch.condition)?;
                    let when =
                        if let Some(operand) = operand { self.apply(&self.value(operand)?, "=", &when)? } else { when };
                    if when.truth()? == Some(true) {
                        chosen = Some(&branch.result);
                        break;
                    }
                }
                chosen.map(|result| self.value(result)).transpose()?.into()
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
                let letters = trim_what.as_ref().map_or(Ok(" ".into()), |what| self.value(what))?.text();
                let both = letters.zip(self.value(expr)?.text());
                both.iter().try_for_each(|(letters, text)| self.charge_search(letters, text))?;
                both.as_ref().map(|(letters, text)| text.trim_matches(|letter| letters.contains(letter))).into()
            }
            _ => return Err(Problem::unsupported(expr)),
        };
        let value = conversions.into_iter().try_fold(value, Value::cast)?;
        let size = value.size();
        self.local.charge(if size > VALUE_STEPS_MAX { usize::MAX } else { size }).and(Ok(value))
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
        match self.column(written) {
            Ok(column) if column.is_lacking => {
                Err(Problem::unsupported(format!("the column `{}`", written.last().map(name).unwrap_or_default())))
            }
            Ok(column) => {
                column.value.cloned().ok_or_else(|| Problem::new("42P10", "a table is used before it is joined"))
            }
            Err(problem) => self.scalar(&functions::without_brackets(written).ok_or(problem)?, &[]),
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

    pub fn literal(&self, literal: &ast::Value) -> Checked<(Oid, Value)> {
        Ok(match literal {
            ast::Value::Null => (UNKNOWN, Value::Null),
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
            ast::Value::SingleQuotedString(text)
            | ast::Value::EscapedStringLiteral(text)
            | ast::Value::DollarQuotedString(ast::DollarQuotedString { value: text, .. }) => {
                (UNKNOWN, text.as_str().into())
            }
            other => return Err(Problem::unsupported(other)),
        })
    }

    pub fn cast(&self, value: Value, to: &DataType) -> Checked<Value> {
        let to = to.to_string().to_lowercase();
        match (to.trim_start_matches("pg_catalog."), cast_type(&to)) {
            _ if value == Value::Null => Ok(value),
            (_, Ok(oid)) => value.cast(oid),
            ("regproc", _) if let Value::Text(name) = &value => Ok(name.trim_start_matches("pg_catalog.").into()),
            (class @ ("regclass" | "regtype" | "regnamespace"), _) => {
                let missing =
                    || Problem::new("42P01", format!("there is no {class} `{:.63}`", value.text().unwrap_or_default()));
                self.local.objects.find(class, &value).ok_or_else(missing)
            }
            (_, Err(problem)) => Err(problem),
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
            ("||", Value::Array(left, _), Value::Array(..)) if left.is_empty() => right.clone(),
            ("||", Value::Array(left, first), Value::Array(right, _)) => {
                Value::Array([&left[..], right].concat(), *first)
            }
            ("||", array @ Value::Array(..), Value::Null) | ("||", Value::Null, array @ Value::Array(..)) => {
                array.clone()
            }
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
                // Under the C collation, only ASCII letters have cases.
                let ignores_case = sign.ends_with('*');
                let is_plain =
                    PLAIN_REGEX.is_match(pattern) && (!ignores_case || (pattern.is_ascii() && text.is_ascii()));
                let mut builder = RegexBuilder::new(pattern);
                builder.case_insensitive(ignores_case).dot_matches_new_line(true).size_limit(REGEX_BYTES_MAX);
                let pattern = is_plain.then(|| builder.build().ok()).flatten();
                let pattern =
                    pattern.ok_or_else(|| Problem::new("2201B", "this regular expression is not understood"))?;
                (pattern.is_match(text) != sign.starts_with('!')).into()
            }
            _ => return Err(Problem::unsupported(format!("the operator {sign}"))),
        })
    }
}

/// The type with this name, unless a cast to it would cut, pad or round a value.
pub fn cast_type(name: &str) -> Checked<Oid> {
    let is_exact = |&oid: &Oid| {
        let is_inexact = types::find(types::array::element(oid).unwrap_or(oid)).is_some_and(|known| {
            ["float4", "float8", "bpchar"].contains(&known.name) || (known.name == "char" && !name.contains('"'))
        });
        !is_inexact && !name.contains('(')
    };
    types::named(name).filter(is_exact).ok_or_else(|| Problem::unsupported(format!("the type {name} here")))
}

pub fn is_arithmetic(operator: &BinaryOperator) -> bool {
    matches!(&*sign(operator), "+" | "-" | "*" | "/" | "%" | "&")
}

/// `OPERATOR(pg_catalog.~)` is `~`.
pub fn sign(operator: &BinaryOperator) -> String {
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

fn with_backslashes(pattern: &str, escape: &str) -> Checked<String> {
    let mut letters = pattern.chars();
    let parts = std::iter::from_fn(|| match letters.next()? {
        letter if escape.starts_with(letter) => Some(letters.next().map(|escaped| format!("\\{escaped}"))),
        letter => Some(Some(letter.to_string().replace('\\', r"\\"))),
    });
    let pattern = parts.collect::<Option<_>>().filter(|_| escape.chars().count() <= 1);
    pattern.ok_or_else(|| Problem::new("22025", "an escape is one character, and cannot end a pattern"))
}
