//! Lowers an expression that has been checked to a formula.

use super::{Scope, check, functions, name, value::Value};
use crate::{
    problem::{Checked, Problem},
    types::{self, BOOL, INT2, INT4, INT8, NUMERIC, OID, Oid, UNKNOWN},
};
use sqlparser::ast::{self, AccessExpr, BinaryOperator, DataType, Expr, Ident, InTarget, Subscript, UnaryOperator};
use std::slice;
use troth_model::Comparison;
use troth_sql::{
    Formula,
    host::{self, Test},
};

impl Scope<'_> {
    /// A formula that the evaluator can test, whereas [`Self::formula`] gives a boolean as a [`Value`].
    pub fn condition(&self, expr: &Expr) -> Checked<Formula> {
        self.local.charge_node()?;
        self.logic(expr)?.map_or_else(|| self.formula(expr).map(is_true), Ok)
    }

    pub fn formulas<'q>(&self, exprs: impl IntoIterator<Item = &'q Expr>) -> Checked<Vec<Formula>> {
        exprs.into_iter().map(|expr| self.formula(expr)).collect()
    }

    pub fn formula(&self, expr: &Expr) -> Checked<Formula> {
        self.local.charge_node()?;
        let conversions = match self.local.notes.fate(expr) {
            Ok(conversions) => conversions,
            Err(problem) => return Ok(self.local.runtime.refusal(problem)),
        };
        let formula = match self.logic(expr)? {
            Some(condition) => self.converted(condition, BOOL),
            None => self.unconverted(expr)?,
        };
        Ok(conversions.into_iter().fold(formula, |formula, oid| self.converted(formula, oid)))
    }

    pub fn converted(&self, formula: Formula, oid: Oid) -> Formula {
        self.local.runtime.call(format!("to {oid}"), vec![formula], move |_, values| values[0].clone().cast(oid))
    }

    /// The value of an expression that reads no row.
    pub fn constant(&self, expr: &Expr) -> Checked<Value> {
        let value = self.formula(expr)?.evaluate(&[] as &[troth_sql::Operand]);
        value
            .map(|value| Value::of_operand(&value))
            .map_err(|error| self.local.runtime.problem(troth_sql::EvaluationError::Value(error)))
    }

    /// The forms that the evaluator has conditions for. It can join by those, and apply their parts early.
    fn logic(&self, expr: &Expr) -> Checked<Option<Formula>> {
        let unless =
            |negated: &bool, condition: Formula| if *negated { Formula::Not(condition.into()) } else { condition };
        let is = |inner: &Expr, truth: bool| {
            Checked::Ok(Formula::Coalesce(vec![unless(&!truth, self.condition(inner)?), Formula::Or(Vec::new())]))
        };
        let holds =
            |left: &Expr, sign: &str, right: &Expr| self.operation(sign, self.formulas([left, right])?).map(is_true);
        Ok(Some(match expr {
            _ if self.local.notes.fate(expr).is_err() => return Ok(None),
            Expr::Nested(inner) if self.local.notes.fate(inner).is_ok_and(|conversions| conversions.is_empty()) => {
                return self.logic(inner);
            }
            Expr::IsNull(inner) => Formula::IsNull(self.formula(inner)?.into()),
            Expr::IsNotNull(inner) => unless(&true, Formula::IsNull(self.formula(inner)?.into())),
            Expr::IsTrue(inner) => is(inner, true)?,
            Expr::IsNotTrue(inner) => unless(&true, is(inner, true)?),
            Expr::IsFalse(inner) => is(inner, false)?,
            Expr::UnaryOp { op: UnaryOperator::Not, expr } => unless(&true, self.condition(expr)?),
            Expr::BinaryOp { left, op: BinaryOperator::And, right } => {
                Formula::And(vec![self.condition(left)?, self.condition(right)?])
            }
            Expr::BinaryOp { left, op: BinaryOperator::Or, right } => {
                Formula::Or(vec![self.condition(left)?, self.condition(right)?])
            }
            Expr::BinaryOp { left, op: BinaryOperator::Eq, right } if self.are_held_alike(left, right) => {
                Formula::Compare(Comparison::Equal, [self.formula(left)?, self.formula(right)?].into())
            }
            Expr::Between { expr, negated, low, high } => {
                unless(negated, Formula::And(vec![holds(expr, ">=", low)?, holds(expr, "<=", high)?]))
            }
            Expr::In { expr, target: InTarget::List(list), negated, .. } => {
                unless(negated, self.against(expr, "=", self.array(list)?, true)?)
            }
            Expr::In { expr, target: InTarget::Subquery(query), negated, .. } => {
                unless(negated, self.against(expr, "=", self.array_of_rows(query)?, true)?)
            }
            Expr::AnyOp { left, compare_op, right, .. } | Expr::AllOp { left, compare_op, right } => {
                let array =
                    if let Expr::Subquery(query) = &**right { self.array_of_rows(query) } else { self.formula(right) };
                self.against(left, &sign(compare_op), array?, matches!(expr, Expr::AnyOp { .. }))?
            }
            Expr::Like { negated, expr: text, pattern, escape_char, .. }
            | Expr::ILike { negated, expr: text, pattern, escape_char, .. } => {
                let (mut parts, ignores_case) =
                    (self.formulas([&**text, pattern])?, matches!(expr, Expr::ILike { .. }));
                parts.push(
                    escape_char.as_ref().map_or(Ok(Value::from("\\").constant()), |escape| self.formula(escape))?,
                );
                let like = self.local.runtime.call(format!("like {ignores_case}"), parts, move |runtime, values| {
                    runtime.like(values, ignores_case)
                });
                unless(negated, is_true(like))
            }
            Expr::Exists { subquery, negated } => {
                unless(negated, host::subquery(self.query(subquery)?.relation, Test::Exists))
            }
            _ => return Ok(None),
        }))
    }

    fn unconverted(&self, expr: &Expr) -> Checked<Formula> {
        let runtime = &self.local.runtime;
        Ok(match expr {
            Expr::Identifier(ident) => self.named(slice::from_ref(ident))?,
            Expr::CompoundIdentifier(parts) => self.named(parts)?,
            Expr::CompoundFieldAccess { root, access_chain } => self.part(root, access_chain)?,
            Expr::Value(literal) => self.charged(&self.literal(&literal.value)?.1)?,
            Expr::TypedString(typed) => {
                self.charged(&runtime.cast(self.literal(&typed.value.value)?.1, &typed.data_type.to_string())?)?
            }
            Expr::Nested(inner) | Expr::Collate { expr: inner, .. } => self.formula(inner)?,
            // It is about to be compared as text, for which PostgreSQL drops the padding.
            Expr::Cast { expr, data_type: DataType::Char(None), .. } => {
                runtime.call("first letter", vec![self.formula(expr)?], |_, values| {
                    let first = |text: String| String::from_iter(text.chars().next().filter(|&letter| letter != ' '));
                    Ok(values[0].text().map(first).into())
                })
            }
            Expr::Cast { expr, data_type, .. } => {
                let to = data_type.to_string();
                runtime.call(format!("as {}", to.to_lowercase()), vec![self.formula(expr)?], move |runtime, values| {
                    runtime.cast(values[0].clone(), &to)
                })
            }
            Expr::Array(array) => self.array(&array.elem)?,
            Expr::Function(call) => self.call(call)?,
            Expr::UnaryOp { op: UnaryOperator::Minus, expr } => {
                self.operation("-", vec![Value::Int(0).constant(), self.formula(expr)?])?
            }
            Expr::BinaryOp { left, op, right } => self.operation(&sign(op), self.formulas([&**left, right])?)?,
            Expr::Case { operand, conditions, else_result, .. } => {
                let mut parts = Vec::new();
                for ast::CaseWhen { condition, result } in conditions {
                    parts.push(match operand {
                        Some(operand) => is_true(self.operation("=", self.formulas([&**operand, condition])?)?),
                        None => self.condition(condition)?,
                    });
                    parts.push(self.formula(result)?);
                }
                parts.extend(self.formulas(else_result.as_deref())?);
                Formula::Case(parts)
            }
            Expr::Subquery(query) => host::subquery(self.query(query)?.relation, Test::Value),
            Expr::Trim {
                trim_where: None | Some(ast::TrimWhereField::Both),
                trim_what,
                expr,
                trim_characters: None,
            } => {
                let letters = trim_what.as_ref().map_or(Ok(Value::from(" ").constant()), |what| self.formula(what))?;
                self.scalar("btrim", vec![self.formula(expr)?, letters])
            }
            _ => runtime.refusal(Problem::unsupported(expr)),
        })
    }

    /// A parameter is copied for each use.
    fn charged(&self, value: &Value) -> Checked<Formula> {
        if matches!(value, Value::Text(text) if text.contains('\0')) {
            return Err(Problem::new("22021", "text cannot hold a zero byte"));
        }
        self.local.charge(value.size()).map(|()| value.constant())
    }

    fn operation(&self, sign: &str, sides: Vec<Formula>) -> Checked<Formula> {
        let own = sign.to_owned();
        self.local.charge(1)?;
        Ok(self.local.runtime.call(sign, sides, move |runtime, values| runtime.apply(&values[0], &own, &values[1])))
    }

    fn array(&self, items: &[Expr]) -> Checked<Formula> {
        Ok(self.local.runtime.call("array", self.formulas(items)?, |_, values| Ok(values.to_vec().into())))
    }

    fn against(&self, left: &Expr, sign: &str, array: Formula, is_any: bool) -> Checked<Formula> {
        let (name, sign) = (format!("{sign} any {is_any}"), sign.to_owned());
        let parts = vec![self.formula(left)?, array];
        Ok(is_true(
            self.local
                .runtime
                .call(name, parts, move |runtime, values| runtime.against(&values[0], &sign, &values[1], is_any)),
        ))
    }

    /// Whether they are columns whose values are equal just if their operands are.
    fn are_held_alike(&self, left: &Expr, right: &Expr) -> bool {
        let oids = [left, right].map(|side| match side {
            Expr::Identifier(ident) => self.column(slice::from_ref(ident)).map_or(UNKNOWN, |column| column.oid),
            Expr::CompoundIdentifier(parts) => self.column(parts).map_or(UNKNOWN, |column| column.oid),
            _ => UNKNOWN,
        });
        oids.iter().all(|oid| [INT2, INT4, INT8, OID].contains(oid)) || oids.into_iter().all(check::is_text)
    }

    /// A column, or a function that needs no brackets.
    fn named(&self, written: &[Ident]) -> Checked<Formula> {
        let lacking = || Problem::unsupported(format!("the column `{}`", written.last().map(name).unwrap_or_default()));
        Ok(match self.column(written) {
            Ok(column) => column.slot.map_or_else(|| self.local.runtime.refusal(lacking()), Formula::Slot),
            Err(problem) => self.scalar(&functions::without_brackets(written).ok_or(problem)?, Vec::new()),
        })
    }

    /// `t.array[n]`, or a field of what `_pg_expandarray` gives.
    fn part(&self, root: &Expr, mut chain: &[AccessExpr]) -> Checked<Formula> {
        let mut whole = match (root, chain) {
            (Expr::Identifier(table), [AccessExpr::Dot(Expr::Identifier(column)), rest @ ..]) => {
                chain = rest;
                self.named(&[table.clone(), column.clone()])?
            }
            _ => self.formula(root)?,
        };
        for access in chain {
            let subscript = match access {
                AccessExpr::Subscript(Subscript::Index { index }) => self.formula(index)?,
                AccessExpr::Dot(Expr::Identifier(field)) if name(field) == "x" => Value::Int(1).constant(),
                AccessExpr::Dot(Expr::Identifier(field)) if name(field) == "n" => Value::Int(2).constant(),
                _ => return Err(Problem::unsupported(access)),
            };
            whole = self.local.runtime.call("item", vec![whole, subscript], |_, values| {
                let place =
                    values[1].int()?.and_then(|n| usize::try_from(n.checked_sub(values[0].first_subscript())?).ok());
                Ok(values[0].clone().items()?.and_then(|items| items.into_iter().nth(place?)).into())
            });
        }
        Ok(whole)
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
}

fn is_true(value: Formula) -> Formula {
    Formula::Compare(Comparison::Equal, [value, Value::Bool(true).constant()].into())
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
