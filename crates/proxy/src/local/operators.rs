//! The operators and casts of the catalogues' types.

use super::{
    expression::cast_type,
    runtime::{Runtime, problem_of},
    value::Value,
};
use crate::problem::{Checked, Problem};
use troth_model::{Alphabet, Case, Folding, Operator, Scalar, like, regex};

/// What it costs to compile one.
const REGEX_STEPS: usize = 100;

impl Runtime {
    pub fn cast(&self, value: Value, to: &str) -> Checked<Value> {
        let to = to.to_lowercase();
        match (to.trim_start_matches("pg_catalog."), cast_type(&to)) {
            _ if value == Value::Null => Ok(value),
            (_, Ok(oid)) => value.cast(oid),
            ("regproc", _) if let Value::Text(name) = &value => Ok(name.trim_start_matches("pg_catalog.").into()),
            (class @ ("regclass" | "regtype" | "regnamespace"), _) => {
                let missing =
                    || Problem::new("42P01", format!("there is no {class} `{:.63}`", value.text().unwrap_or_default()));
                self.objects().find(class, &value).ok_or_else(missing)
            }
            (_, Err(problem)) => Err(problem),
        }
    }

    pub fn apply(&self, left: &Value, sign: &str, right: &Value) -> Checked<Value> {
        let order = || left.compare(right);
        let arithmetic = |operator: Operator| {
            let [left, right] = [left.int()?, right.int()?].map(|n| Scalar::Int(n.unwrap_or_default().into()));
            let result = operator.apply(left, right).and_then(Scalar::cell);
            result.map(|cell| Value::from(cell.int())).map_err(|undefined| problem_of(undefined.into()))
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
            ("+", ..) => arithmetic(Operator::Add)?,
            ("-", ..) => arithmetic(Operator::Subtract)?,
            ("*", ..) => arithmetic(Operator::Multiply)?,
            ("/", ..) => arithmetic(Operator::Divide)?,
            ("%", ..) => arithmetic(Operator::Remainder)?,
            ("&", ..) => left.int()?.zip(right.int()?).map(|(left, right)| left & right).into(),
            ("||", ..) => self.builtin("||", &[left.text().into(), right.text().into()])?,
            ("~" | "!~" | "~*" | "!~*", Value::Text(text), Value::Text(pattern)) => {
                let unknown = || Problem::new("2201B", "this regular expression is not understood");
                self.charge(
                    REGEX_STEPS + regex::size(pattern, Alphabet::Unicode).ok_or_else(unknown)? * text.len() / 64,
                )?;
                (regex::matches(pattern, sign.ends_with('*'), Alphabet::Unicode, text).ok_or_else(unknown)?
                    != sign.starts_with('!'))
                .into()
            }
            _ => return Err(Problem::unsupported(format!("the operator {sign}"))),
        })
    }

    /// Whether the operator holds for any of the items of `array`, or for all.
    pub fn against(&self, left: &Value, sign: &str, array: &Value, is_any: bool) -> Checked<Value> {
        let Some(items) = array.clone().items()? else { return Ok(Value::Null) };
        let truths = items.iter().map(|item| self.apply(left, sign, item)).collect::<Checked<Vec<_>>>()?;
        Ok([is_any.into(), Value::Null]
            .into_iter()
            .find(|decisive| truths.contains(decisive))
            .unwrap_or((!is_any).into()))
    }

    /// Takes the text, the pattern and the escape.
    pub fn like(&self, values: &[Value], ignores_case: bool) -> Checked<Value> {
        let [Some(text), Some(pattern), Some(escape)] = [0, 1, 2].map(|n| values[n].text()) else {
            return Ok(Value::Null);
        };
        let pattern = troth_sql::with_backslashes(&pattern, &escape);
        let pattern =
            pattern.ok_or_else(|| Problem::new("22025", "an escape is one character, and cannot end a pattern"))?;
        // At worst, all of the pattern is tried at each place in the text.
        self.charge(pattern.len().saturating_mul(text.len()) / 64)?;
        let fold = |text: String| if ignores_case { Folding(Case::Lower, Alphabet::Unicode).text(&text) } else { text };
        Ok(like::matches(&fold(pattern), fold(text).as_bytes()).into())
    }
}
