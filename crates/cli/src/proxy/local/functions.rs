//! Those of PostgreSQL's functions that tools use.

use super::{Scope, objects::quoted, qualified, select::sorted, value::Value};
use crate::proxy::{
    problem::{Checked, Problem},
    settings::VERSION,
    types::{self, BOOL, INT4, INT8, OID, Oid, TEXT, array},
};
use sqlparser::ast::{
    DuplicateTreatment, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArgumentClause, FunctionArguments,
};
use std::{collections::BTreeSet, time::SystemTime};
use troth_model::Datum;

const AGGREGATES: [&str; 8] = ["count", "sum", "min", "max", "bool_and", "bool_or", "array_agg", "string_agg"];

/// Nothing has a comment, and sizes are not known without asking a server.
const UNKNOWN: [&str; 11] = [
    "obj_description",
    "col_description",
    "shobj_description",
    "pg_table_size",
    "pg_relation_size",
    "pg_indexes_size",
    "pg_total_relation_size",
    "pg_database_size",
    "pg_size_pretty",
    "pg_get_serial_sequence",
    "pg_advisory_unlock_all",
];

impl Scope<'_> {
    pub fn call(&self, call: &Function) -> Checked<Value> {
        let name = qualified(&call.name).1;
        match &call.args {
            _ if call.over.is_some() => return Err(Problem::unsupported(call)),
            FunctionArguments::Subquery(query) if name == "array" => return Ok(self.first_column(query)?.into()),
            _ if AGGREGATES.contains(&&*name) => return self.aggregate(&name, call),
            _ => {}
        }
        let values = self.values(arguments(call))?;
        match (self.set(&name, &values)?, self.expansion) {
            (None, _) => self.scalar(&name, &values),
            (Some(items), Some((wanted, most))) => {
                most.set(most.get().max(Some(items.len())));
                Ok(items.into_iter().nth(wanted).into())
            }
            (Some(_), None) => Err(Problem::unsupported(format!("{name} here"))),
        }
    }

    /// `None` unless the function gives rows.
    pub fn set(&self, name: &str, values: &[Value]) -> Checked<Option<Vec<Value>>> {
        let items = |array: &Value| array.clone().items().map(|items| items.into_iter().flatten());
        Ok(Some(match (name, values) {
            ("unnest", [array]) => items(array)?.collect(),
            ("generate_subscripts", [array, _]) => {
                items(array)?.zip(array.first_subscript()..).map(|(_, n)| n.into()).collect()
            }
            ("_pg_expandarray", [array]) => {
                items(array)?.zip(1i64..).map(|(item, n)| vec![item, n.into()].into()).collect()
            }
            ("generate_series", [first, last]) => {
                let series = first.int()?.zip(last.int()?).into_iter().flat_map(|(first, last)| first..=last);
                series.map(|n| self.local.charge(4).and(Ok(n.into()))).collect::<Checked<_>>()?
            }
            ("pg_partition_ancestors", _) => Vec::new(),
            _ => return Ok(None),
        }))
    }

    pub fn scalar(&self, name: &str, values: &[Value]) -> Checked<Value> {
        let (settings, objects) = (self.local.settings, &self.local.objects);
        let texts = |array: &Value| {
            array.clone().items().map(|items| items.into_iter().flatten().filter_map(|item| item.text()))
        };
        Ok(match (name, values) {
            ("version", []) => format!("PostgreSQL {VERSION}").into(),
            ("current_schema", []) => "public".into(),
            ("current_schemas", [Value::Bool(true)]) => vec!["pg_catalog", "public"].into(),
            ("current_schemas", [_]) => vec!["public"].into(),
            ("current_database" | "current_catalog", []) => settings.database.clone().into(),
            ("current_user" | "current_role" | "session_user" | "user", []) => settings.user.clone().into(),
            ("current_setting", [Value::Text(name)]) => settings.get(&name.to_lowercase())?.into(),
            ("current_setting", [Value::Text(name), _]) => settings.get(&name.to_lowercase()).ok().into(),
            ("now" | "current_timestamp", []) => {
                let seconds = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
                types::text(Datum::Time(seconds as i64)).into()
            }
            ("pg_backend_pid", []) => i64::from(std::process::id()).into(),
            ("pg_is_in_recovery" | "pg_is_other_temp_schema" | "pg_relation_is_publishable", _) => false.into(),
            ("pg_my_temp_schema", []) => 0i64.into(),
            ("coalesce", _) => values.iter().find(|value| **value != Value::Null).cloned().into(),
            ("nullif", [value, other]) => {
                value.compare(other)?.is_none_or(|order| order.is_ne()).then(|| value.clone()).into()
            }
            ("concat", _) => values.iter().filter_map(Value::text).collect::<String>().into(),
            _ if UNKNOWN.contains(&name) => Value::Null,
            (_, [Value::Null, ..]) => Value::Null,
            // Every row is public.
            _ if name.ends_with("_is_visible") || name.ends_with("_privilege") || name == "pg_has_role" => true.into(),
            ("pg_get_userbyid", [_]) => super::tables::OWNER.into(),
            ("pg_encoding_to_char", [_]) => "UTF8".into(),
            ("pg_get_expr", [text, ..]) => text.clone(),
            ("format_type", [oid, modifier]) => objects.spell_type(oid.int()?, modifier.int()?).into(),
            ("to_regclass" | "to_regtype" | "to_regnamespace", [object]) => objects.find(&name[3..], object).into(),
            ("pg_get_constraintdef", [oid, ..]) => objects.constraint_definition(oid.int()?).into(),
            ("pg_get_indexdef", [oid, rest @ ..]) => {
                objects.index_definition(oid.int()?, rest.first().map_or(Ok(None), Value::int)?).into()
            }
            ("array_to_string", [array, Value::Text(between)]) => self.joined(texts(array)?.collect(), between)?,
            ("array_length" | "array_upper", [array, _]) => {
                let before = if name == "array_upper" { array.first_subscript() - 1 } else { 0 };
                array.clone().items()?.filter(|items| !items.is_empty()).map(|items| before + items.len() as i64).into()
            }
            ("quote_ident", [Value::Text(name)]) => quoted(name).into(),
            ("lower", [Value::Text(text)]) => text.to_ascii_lowercase().into(),
            ("upper", [Value::Text(text)]) => text.to_ascii_uppercase().into(),
            ("length", [Value::Text(text)]) => text.chars().count().into(),
            ("replace", [Value::Text(text), Value::Text(from), Value::Text(to)]) if !from.is_empty() => {
                self.joined(text.split(from).map(String::from).collect(), to)?
            }
            _ => return Err(Problem::new("42883", format!("the proxy has no function `{name:.63}` that takes this"))),
        })
    }

    fn joined(&self, parts: Vec<String>, between: &str) -> Checked<Value> {
        self.local.charge(parts.len() * Value::from(between).size()).map(|()| parts.join(between).into())
    }

    fn aggregate(&self, name: &str, call: &Function) -> Checked<Value> {
        let (Some(group), FunctionArguments::List(list)) = (self.group, &call.args) else {
            return Err(Problem::new("42803", "an aggregate cannot be used here"));
        };
        let order = list.clauses.iter().find_map(|clause| {
            if let FunctionArgumentClause::OrderBy(order) = clause { Some(&order[..]) } else { None }
        });
        let (order, mut keyed, mut seen) = (order.unwrap_or_default(), Vec::new(), BTreeSet::new());
        for row in group {
            let scope = Scope { row, group: None, ..*self };
            let values = scope.values(arguments(call))?;
            let is_wanted = call.filter.as_ref().map_or(Ok(true), |filter| scope.holds(filter))?
                && (name == "array_agg" || values.first() != Some(&Value::Null));
            if is_wanted
                && (list.duplicate_treatment != Some(DuplicateTreatment::Distinct) || seen.insert(values.clone()))
            {
                keyed.push((scope.values(order.iter().map(|key| &key.expr))?, values));
            }
        }
        let rows = sorted(keyed, order);
        let values = rows.iter().filter_map(|values| values.first().cloned());
        Ok(match name {
            "count" => rows.len().into(),
            _ if rows.is_empty() => Value::Null,
            "min" | "bool_and" => values.min().into(),
            "max" | "bool_or" => values.max().into(),
            "array_agg" => Value::Array(values.collect()),
            "string_agg" => self.joined(
                values.filter_map(|value| value.text()).collect(),
                &rows[0].get(1).and_then(Value::text).unwrap_or_default(),
            )?,
            _ => values.into_iter().try_fold(Value::Int(0), |sum, value| self.apply(&sum, "+", &value))?,
        })
    }

    pub fn type_of_call(&self, name: &str, arguments: &[&Expr]) -> Oid {
        let first = || self.type_of_any(arguments.first().copied());
        match name {
            "coalesce" | "nullif" | "min" | "max" => self.type_of_any(arguments.iter().copied()),
            "array_agg" => array::of(first()),
            "unnest" => array::element(first()).unwrap_or(TEXT),
            "current_schemas" => array::of(TEXT),
            "count" | "sum" | "row_number" | "generate_series" => INT8,
            "generate_subscripts" | "array_length" | "array_upper" | "length" | "pg_backend_pid" => INT4,
            "pg_my_temp_schema" => OID,
            "now" | "current_timestamp" => types::TIMESTAMPTZ,
            _ if name.ends_with("_size") => INT8,
            _ if ["bool_", "has_", "_is_"].iter().any(|part| name.contains(part)) => BOOL,
            _ => TEXT,
        }
    }
}

pub fn arguments(call: &Function) -> Vec<&Expr> {
    if let FunctionArguments::List(list) = &call.args { unnamed(&list.args) } else { Vec::new() }
}

pub fn unnamed(arguments: &[FunctionArg]) -> Vec<&Expr> {
    let exprs = arguments.iter().filter_map(|argument| {
        if let FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) = argument { Some(expr) } else { None }
    });
    exprs.collect()
}

pub fn has_aggregate(expr: &Expr) -> bool {
    match expr {
        Expr::Function(call) => {
            AGGREGATES.contains(&&*qualified(&call.name).1) || arguments(call).into_iter().any(has_aggregate)
        }
        Expr::Nested(expr) | Expr::Cast { expr, .. } | Expr::UnaryOp { expr, .. } => has_aggregate(expr),
        Expr::BinaryOp { left, right, .. } => has_aggregate(left) || has_aggregate(right),
        Expr::Case { conditions, .. } => {
            conditions.iter().any(|branch| has_aggregate(&branch.condition) || has_aggregate(&branch.result))
        }
        _ => false,
    }
}
