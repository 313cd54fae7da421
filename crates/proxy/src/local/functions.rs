//! Those of PostgreSQL's functions that tools use.

use super::{
    Scope,
    check::{self, OBJECT},
    name,
    objects::quoted,
    qualified,
    runtime::{Runtime, problem_of},
    signatures,
    value::Value,
};
use crate::{
    problem::{Checked, Problem},
    settings::VERSION,
    types::{self, BOOL, INT2, INT4, INT8, NUMERIC, OID, Oid, TEXT, array},
};
use sqlparser::ast::{
    self, DuplicateTreatment, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArgumentClause, FunctionArguments,
    Ident,
};
use troth_model::{Cell, Datum, Type};
use troth_sql::{Builtin, Class, Operand};

pub const AGGREGATES: [&str; 8] = ["count", "sum", "min", "max", "bool_and", "bool_or", "array_agg", "string_agg"];

/// The rest of PostgreSQL's, by how their names begin. They are refused even if there are no rows.
const OTHER_AGGREGATES: &str = "avg bit_and bit_or bit_xor corr covar_ every json_agg json_object_agg jsonb_agg \
    jsonb_object_agg mode percentile_ range_agg range_intersect_agg regr_ stddev var_ variance xmlagg";

const SETS: [&str; 6] = [
    "unnest",
    "generate_subscripts",
    "_pg_expandarray",
    "generate_series",
    "pg_partition_ancestors",
    "regexp_split_to_table",
];

/// To PostgreSQL's grammar these do not begin an ordinary call, unless their schema is written.
const KEYWORDS: [&str; 10] =
    ["bit", "char", "extract", "interval", "normalize", "numeric", "position", "time", "timestamp", "varchar"];

/// These give NULL, except for the comment on a table or a column. Sizes are not known without asking a server.
const UNKNOWN: [&str; 10] = [
    "obj_description",
    "col_description",
    "shobj_description",
    "pg_table_size",
    "pg_relation_size",
    "pg_indexes_size",
    "pg_total_relation_size",
    "pg_database_size",
    "pg_get_serial_sequence",
    "pg_advisory_unlock_all",
];

impl Runtime {
    /// `None` unless the function gives rows.
    pub fn set(&self, name: &str, values: &[Value]) -> Checked<Option<Vec<Value>>> {
        let items = |array: &Value| array.clone().items().map(|items| items.into_iter().flatten());
        Ok(Some(match (name, values) {
            ("unnest", [array]) => items(array)?.collect(),
            ("generate_subscripts", [_, dimension]) if *dimension != Value::Int(1) => Vec::new(),
            ("generate_subscripts", [array, _]) => {
                items(array)?.zip(array.first_subscript()..).map(|(_, n)| n.into()).collect()
            }
            ("_pg_expandarray", [array]) => {
                items(array)?.zip(1i64..).map(|(item, n)| vec![item, n.into()].into()).collect()
            }
            ("generate_series", [first, last]) => {
                let series = first.int()?.zip(last.int()?).into_iter().flat_map(|(first, last)| first..=last);
                series.map(|n| self.charge(4).and(Ok(n.into()))).collect::<Checked<_>>()?
            }
            ("pg_partition_ancestors", _) => Vec::new(),
            _ => return Ok(None),
        }))
    }

    pub fn scalar(&self, name: &str, values: &[Value]) -> Checked<Value> {
        let (settings, objects) = (&self.settings, self.objects());
        let texts = |array: &Value| {
            array.clone().items().map(|items| items.into_iter().flatten().filter_map(|item| item.text()))
        };
        Ok(match (name, values) {
            ("version", []) => format!("PostgreSQL {VERSION}").into(),
            ("current_schema", []) => settings.schemas().first().copied().into(),
            ("current_schemas", [Value::Bool(with_implicit)]) => {
                let mut schemas = settings.schemas();
                if *with_implicit && !schemas.contains(&"pg_catalog") {
                    schemas.insert(0, "pg_catalog");
                }
                schemas.into()
            }
            // `pg_class` lists only the ledger's relations.
            ("pg_table_is_visible", [oid]) if *oid != Value::Null && !settings.schemas().contains(&"public") => {
                false.into()
            }
            ("current_database" | "current_catalog", []) => settings.database.clone().into(),
            ("current_user" | "current_role" | "session_user" | "user", []) => settings.user.clone().into(),
            ("current_setting", [Value::Text(name)] | [Value::Text(name), Value::Bool(false)]) => {
                settings.get(&name.to_lowercase())?.into()
            }
            ("current_setting", [Value::Text(name), Value::Bool(true)]) => {
                settings.get(&name.to_lowercase()).ok().into()
            }
            // asyncpg turns `jit` off so, and Django sets its time zone. A query cannot change a setting here.
            ("set_config", [Value::Text(name), Value::Text(value), _])
                if let name @ ("jit" | "timezone") = &*name.to_lowercase()
                    && settings.has_throughout(name, value) =>
            {
                settings.get(name)?.into()
            }
            ("set_config", _) => return Err(no_function(name)),
            ("now" | "current_timestamp", []) => {
                self.now.and_then(|now| types::text(Datum::new(&Type::NOW, Cell::Int(now.int())))).into()
            }
            ("pg_backend_pid", []) => i64::from(std::process::id()).into(),
            ("pg_is_in_recovery" | "pg_is_other_temp_schema" | "pg_relation_is_publishable", _) => false.into(),
            ("pg_my_temp_schema", []) => 0i64.into(),
            ("nullif", [value, other]) => {
                value.compare(other)?.is_none_or(|order| order.is_ne()).then(|| value.clone()).into()
            }
            ("concat", _) => values.iter().filter_map(Value::text).collect::<String>().into(),
            ("obj_description", [oid, rest @ ..]) if rest.iter().all(|catalogue| *catalogue == "pg_class".into()) => {
                objects.comment(oid.int()?, Some(0)).into()
            }
            ("pg_get_viewdef", [view, ..]) => {
                let oid = objects.find("regclass", view).map_or(Ok(None), |found| found.int())?;
                objects.views.iter().find(|view| Some(view.oid) == oid).map(|view| view.query).into()
            }
            ("col_description", [oid, number]) => objects.comment(oid.int()?, number.int()?).into(),
            _ if UNKNOWN.contains(&name) => Value::Null,
            ("format_type", [Value::Null, _]) => Value::Null,
            ("format_type", [oid, modifier]) if let Some(name) = objects.spell_type(oid.int()?, modifier.int()?) => {
                name.into()
            }
            ("format_type", _) => return Err(no_function(name)),
            // Not every function gives NULL for NULL, so one that is not known gives nothing.
            _ if values.contains(&Value::Null) && result_of(name).is_some() => Value::Null,
            _ if is_always_true(name) => true.into(),
            ("pg_get_userbyid", [Value::Int(10)]) => super::tables::OWNER.into(),
            ("pg_encoding_to_char", [Value::Int(6)]) => "UTF8".into(),
            ("pg_get_expr", [text, ..]) => text.clone(),
            ("to_regclass" | "to_regtype" | "to_regnamespace", [object]) => {
                objects.find(&name[3..], object).filter(|_| object.int().is_err()).into()
            }
            ("pg_get_constraintdef", [oid, ..]) => objects.constraint_definition(oid.int()?).into(),
            ("pg_get_indexdef", [oid, rest @ ..]) => {
                objects.index_definition(oid.int()?, rest.first().map_or(Ok(None), Value::int)?).into()
            }
            ("array_to_string", [array, Value::Text(between)]) => self.joined(texts(array)?.collect(), between)?,
            ("array_length" | "array_upper", [_, dimension]) if *dimension != Value::Int(1) => Value::Null,
            ("array_length" | "array_upper", [array, _]) => {
                let before = if name == "array_upper" { array.first_subscript() - 1 } else { 0 };
                array.clone().items()?.filter(|items| !items.is_empty()).map(|items| before + items.len() as i64).into()
            }
            ("quote_ident", [Value::Text(name)]) => quoted(name).into(),
            _ => self.builtin(name, values)?,
        })
    }

    /// One of the ledger's own functions of text and integers.
    pub fn builtin(&self, name: &str, values: &[Value]) -> Checked<Value> {
        let builtin = shared_builtin(name, values.len()).ok_or_else(|| no_function(name))?;
        let operand = |(value, class): (&Value, &Class)| {
            Ok(if *class == Class::Text { value.text().map(Operand::from) } else { value.int()?.map(Operand::from) }
                .unwrap_or(Operand::Null))
        };
        let operands = values.iter().zip(builtin.parameters).map(operand).collect::<Checked<Vec<_>>>()?;
        // At worst, each character of one text is sought in another.
        self.charge(values.iter().map(Value::size).fold(1, usize::saturating_mul))?;
        Ok(match builtin.result.kind().show(builtin.apply(&operands).map_err(problem_of)?) {
            Datum::Boolean(truth) => truth.into(),
            Datum::Text(text) => text.into(),
            other => Value::of_datum(&other),
        })
    }

    fn joined(&self, parts: Vec<String>, between: &str) -> Checked<Value> {
        self.charge(parts.len() * Value::from(between).size()).map(|()| parts.join(between).into())
    }
}

impl Scope<'_> {
    pub fn check_call(&self, call: &Function) -> Checked<Oid> {
        let (name, arguments) = (qualified(&call.name).1, arguments(call));
        let list = match &call.args {
            FunctionArguments::Subquery(query) if name == "array" => return check::array_of(self.check_column(query)?),
            FunctionArguments::Subquery(_) => return Err(Problem::unsupported(call)),
            FunctionArguments::List(list) => Some(list),
            FunctionArguments::None => None,
        };
        let has_options = call.filter.is_some()
            || list.is_some_and(|list| list.duplicate_treatment.is_some() || !list.clauses.is_empty());
        let is_star = |argument: &FunctionArg| matches!(argument, FunctionArg::Unnamed(FunctionArgExpr::Wildcard));
        let counts_rows = name == "count"
            && list.is_some_and(|list| {
                list.duplicate_treatment.is_none() && matches!(&list.args[..], [only] if is_star(only))
            });
        let is_odd = call.over.is_some()
            || !call.within_group.is_empty()
            || call.null_treatment.is_some()
            || call.parameters != FunctionArguments::None
            || (!counts_rows && list.is_some_and(|list| list.args.len() != arguments.len()))
            || (has_options && !is_aggregate(&name));
        if is_odd {
            return Err(Problem::unsupported(call));
        } else if !is_aggregate(&name) {
            return self.check_function(&call.name, &arguments);
        }

        let (own, all) = (self.uses.columns.borrow().len(), self.local.notes.columns.get());
        let oids = arguments.iter().map(|argument| self.check_plain(argument)).collect::<Checked<Vec<_>>>()?;
        call.filter.iter().try_for_each(|filter| self.expect(filter, self.check_plain(filter)?, BOOL))?;
        let is_distinct = list.is_some_and(|list| list.duplicate_treatment == Some(DuplicateTreatment::Distinct));
        for clause in list.iter().flat_map(|list| &list.clauses) {
            let FunctionArgumentClause::OrderBy(order) = clause else { return Err(Problem::unsupported(clause)) };
            for key in order {
                super::select::check_direction(key)?;
                check::check_ordered(self.check_plain(&key.expr)?)?;
                if is_distinct && !arguments.contains(&&key.expr) {
                    return Err(Problem::new("42P10", "with DISTINCT, an aggregate is ordered by its arguments"));
                }
            }
        }
        oids.iter().filter(|_| is_distinct).try_for_each(|&oid| check::check_ordered(oid))?;
        // If it names only the columns of an outer query, PostgreSQL totals that query's rows.
        if self.uses.columns.borrow().len() == own && self.local.notes.columns.get() > all {
            return Err(check::misplaced("an aggregate of an outer query's columns"));
        }
        self.uses.columns.borrow_mut().truncate(own);
        self.uses.aggregates.update(|count| count + 1);
        let expect = |wanted| {
            arguments.iter().zip(&oids).try_for_each(|(expr, &oid)| self.expect(expr, oid, wanted)).and(Ok(wanted))
        };
        match (&*name, &oids[..]) {
            ("count", _) if counts_rows || oids.len() == 1 => Ok(INT8),
            ("sum", [INT2 | INT4]) => Ok(INT8),
            ("sum", [INT8]) => Ok(NUMERIC),
            ("min" | "max", &[oid]) if oid == types::UNKNOWN || check::is_text(oid) => Ok(TEXT),
            ("min" | "max", &[oid]) if ![BOOL, types::BYTEA, OBJECT].contains(&check::kin(oid)) => {
                check::check_ordered(oid).and(Ok(oid))
            }
            ("bool_and" | "bool_or", [_]) => expect(BOOL),
            ("array_agg", &[oid]) => check::array_of(oid),
            ("string_agg", [_, _]) => expect(TEXT),
            _ => Err(no_function(&name)),
        }
    }

    /// The type of a function that is no aggregate, or of each row that it gives.
    pub fn check_function(&self, written: &ast::ObjectName, arguments: &[&Expr]) -> Checked<Oid> {
        let ((schema, name), sets) = (qualified(written), self.uses.sets.get());
        let is_found = match schema {
            Some(schema) => schema == if name.starts_with("_pg_") { "information_schema" } else { "pg_catalog" },
            None => !name.starts_with("_pg_") && !KEYWORDS.contains(&&*name),
        };
        if !is_found || is_aggregate(&name) {
            return Err(no_function(&name));
        }
        let oid = if name == "coalesce" && !arguments.is_empty() {
            self.check_alike(arguments.iter().copied())?
        } else {
            self.check_signature(&name, arguments)?
        };
        let is_set = is_set(&name);
        if self.uses.sets.get() > sets && (is_set || name == "coalesce") {
            return Err(check::misplaced("a function that gives rows"));
        }
        self.uses.sets.update(|count| count + usize::from(is_set));
        Ok(oid)
    }

    pub fn check_signature(&self, name: &str, arguments: &[&Expr]) -> Checked<Oid> {
        let oids = arguments.iter().map(|argument| self.check(argument)).collect::<Checked<Vec<_>>>()?;
        self.local.charge(signatures::STEPS)?;
        let fitting = signatures::of_function(name, &oids);
        if fitting.is_empty() {
            self.local.notes.put_off(no_function(name));
            return signatures::is_cast(name, &oids).then(|| check::named(name)).ok_or_else(|| no_function(name));
        }
        let expect_from = |first: usize, wanted| {
            arguments.iter().zip(&oids).skip(first).try_for_each(|(expr, &oid)| self.expect(expr, oid, wanted))
        };
        match (name, &oids[..]) {
            ("nullif", &[left, right]) => {
                self.compare((arguments[0], left), (arguments[1], right))?;
                let oid = if left == types::UNKNOWN { right } else { left };
                // The result has the type to which `=` converts its left side.
                return match (check::kin(oid), check::kin(right)) {
                    (types::UNKNOWN | types::VARCHAR, _) => Ok(TEXT),
                    (check::CHAR, TEXT | types::VARCHAR | check::NAME) => Ok(TEXT),
                    (OBJECT, _) | (_, OID | OBJECT) => self.convert(arguments[0], left, OID).and(Ok(OID)),
                    (INT2 | INT4 | INT8, types::FLOAT4) => Err(no_function(name)),
                    _ => Ok(oid),
                };
            }
            ("unnest", &[array]) => return check::element(array),
            ("set_config", [types::UNKNOWN, types::UNKNOWN, BOOL]) => return Ok(TEXT),
            ("generate_series", [_, _]) if let oid @ (INT4 | INT8) = check::shared(&oids)? => {
                return expect_from(0, oid).and(Ok(oid));
            }
            ("_pg_expandarray", &[array]) if check::element(array)? == INT2 => return Ok(check::PAIR),
            ("regexp_split_to_table", _) => {
                self.local.notes.put_off(no_function(name));
                return Ok(TEXT);
            }
            ("generate_subscripts" | "array_length" | "array_upper", &[array, _]) => {
                check::element(array).and_then(|_| expect_from(1, INT4))?;
            }
            ("array_to_string", &[array, _]) => check::element(array).and_then(|_| expect_from(1, TEXT))?,
            ("quote_ident", [_]) => expect_from(0, TEXT)?,
            _ if let Some(builtin) = shared_builtin(name, oids.len()).filter(|builtin| takes(builtin, &oids)) => {
                let mut wanted = builtin.parameters.iter().map(|class| types::of_kind(&class.kind())).enumerate();
                wanted.try_for_each(|(n, wanted)| self.expect(arguments[n], oids[n], wanted))?;
                return Ok(types::of_kind(&builtin.result.kind()));
            }
            ("current_schemas", [_]) => expect_from(0, BOOL)?,
            ("concat", [_, ..]) => {}
            ("pg_size_pretty", [oid]) if ![INT8, NUMERIC].contains(oid) => return Err(no_function(name)),
            ("pg_get_expr", &[tree, ..]) => self.convert(arguments[0], tree, check::TREE)?,
            _ if OF_VALUES.split(' ').any(|known| known == name) => return Err(no_function(name)),
            _ => {}
        }
        if let Some(oid) = result_of(name) {
            return Ok(oid);
        }
        self.check_literals(arguments, &oids, &fitting)?;
        self.local.notes.put_off(no_function(name));
        signatures::result(&fitting, &oids).ok_or_else(|| no_function(name))
    }

    /// Quoted text must be of the type that is wanted, if only one signature fits.
    fn check_literals(&self, arguments: &[&Expr], oids: &[Oid], fitting: &[&signatures::Signature]) -> Checked<()> {
        let [only] = fitting else { return Ok(()) };
        (0..arguments.len()).try_for_each(|n| match types::named(only.parameter(n)) {
            Some(to @ (BOOL | INT2 | INT4 | INT8 | OID)) if oids[n] == types::UNKNOWN && matches!(arguments[n], Expr::Value(literal) if !matches!(literal.value, ast::Value::Placeholder(_))) => {
                self.convert(arguments[n], oids[n], to)
            }
            _ => Ok(()),
        })
    }
}

fn shared_builtin(name: &str, count: usize) -> Option<&'static Builtin> {
    let is_plain = |class: &Class| matches!(class, Class::Text | Class::Integer | Class::Boolean);
    let mut all =
        Builtin::all_named(name, count).filter(|one| one.parameters.iter().chain([&one.result]).all(is_plain));
    all.next().filter(|_| all.next().is_none())
}

fn takes(builtin: &Builtin, oids: &[Oid]) -> bool {
    let fits = |(class, &oid): (&Class, &Oid)| {
        if *class == Class::Text { check::is_text(oid) } else { oid == INT2 || oid == INT4 }
    };
    builtin.parameters.iter().zip(oids).filter(|(_, oid)| **oid != types::UNKNOWN).all(fits)
}

/// The functions whose arguments are checked. Those of the others only name things in the catalogues.
const OF_VALUES: &str = "coalesce nullif unnest generate_series generate_subscripts array_length array_upper \
    array_to_string lower upper length quote_ident replace current_schemas concat";

/// `None` if the function is not known, or its type depends on its arguments.
fn result_of(name: &str) -> Option<Oid> {
    Some(match name {
        "current_schema" | "current_database" | "current_catalog" | "current_user" | "current_role"
        | "session_user" | "user" => check::NAME,
        "pg_get_userbyid" | "pg_encoding_to_char" => check::NAME,
        "current_schemas" => array::of(check::NAME),
        "generate_subscripts" | "array_length" | "array_upper" | "length" | "pg_backend_pid" => INT4,
        "pg_my_temp_schema" => OID,
        "now" | "current_timestamp" => types::TIMESTAMPTZ,
        "to_regclass" | "to_regtype" | "to_regnamespace" => check::named(&name["to_".len()..]),
        "pg_partition_ancestors" => OBJECT,
        "version"
        | "current_setting"
        | "set_config"
        | "concat"
        | "format_type"
        | "array_to_string"
        | "quote_ident"
        | "lower"
        | "upper"
        | "replace"
        | "pg_size_pretty"
        | "pg_get_expr"
        | "pg_get_constraintdef"
        | "pg_get_viewdef"
        | "pg_get_indexdef" => TEXT,
        "pg_is_in_recovery" | "pg_is_other_temp_schema" | "pg_relation_is_publishable" => BOOL,
        _ if is_always_true(name) => BOOL,
        _ if UNKNOWN.contains(&name) => {
            if name.ends_with("_size") {
                INT8
            } else {
                TEXT
            }
        }
        _ => return None,
    })
}

/// Every row is public.
fn is_always_true(name: &str) -> bool {
    (name.starts_with("pg_") && name.ends_with("_is_visible"))
        || (name.starts_with("has_") && name.ends_with("_privilege"))
        || name == "pg_has_role"
}

/// The function that a name stands for, if no column has it.
pub fn without_brackets(written: &[Ident]) -> Option<String> {
    let [word @ Ident { quote_style: None, .. }] = written else { return None };
    Some(name(word))
        .filter(|name| ["current_schema", "current_role", "current_catalog", "current_user"].contains(&&**name))
}

pub fn is_set(name: &str) -> bool {
    SETS.contains(&name)
}

pub fn is_aggregate(name: &str) -> bool {
    AGGREGATES.contains(&name) || OTHER_AGGREGATES.split(' ').any(|start| name.starts_with(start))
}

fn no_function(name: &str) -> Problem {
    Problem::new("42883", format!("the proxy has no function `{name:.63}` that takes this"))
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
