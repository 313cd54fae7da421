//! The rows of `pg_catalog` and `information_schema`. Their columns are in `tables.txt`.

use super::{
    Local, check,
    objects::{Constraint, Index, PG_CATALOG, PUBLIC, View, numbers, quoted, schema_of, schema_of_enumeration},
    value::{Table, Value},
};
use crate::{
    problem::{Checked, Problem},
    types::{self, Field},
};
use std::{rc::Rc, sync::LazyLock};
use troth_model::{Column, ColumnId, ReferentialAction, ReferentialActions, RuleKind, Type};
use troth_sql::{host::Relation, spell};

/// The code for a table that is not one of PostgreSQL's own, and so may be the ledger's.
pub const NOT_OURS: &str = "42P01";
pub const OWNER: &str = "troth";
/// Every index passes for one. Django would not drop an index of another kind, and Alembic would name that kind in a migration.
const BTREE: i64 = 403;

/// Each is a name, and then columns.
static LAYOUTS: LazyLock<Vec<Vec<&str>>> = LazyLock::new(|| layouts(include_str!("tables.txt")));
static IN_POSTGRES: LazyLock<Vec<Vec<&str>>> = LazyLock::new(|| layouts(include_str!("names.txt")));

pub fn layouts(text: &str) -> Vec<Vec<&str>> {
    let mut layouts: Vec<Vec<&str>> = Vec::new();
    for line in text.lines().filter(|line| !line.is_empty() && !line.starts_with('#')) {
        match layouts.last_mut() {
            Some(layout) if line.starts_with(' ') => layout.extend(line.split_whitespace()),
            _ => layouts.push(line.split_whitespace().collect()),
        }
    }
    layouts
}

/// A catalogue's columns as PostgreSQL has them.
fn in_postgres(name: &str) -> &'static [&'static str] {
    IN_POSTGRES.iter().find(|layout| layout[0] == name).map_or(&[], |layout| &layout[1..])
}

macro_rules! row {
    ($($value:expr),*) => { vec![$(Value::from($value)),*] };
}

fn action_code(action: ReferentialAction) -> &'static str {
    match action {
        ReferentialAction::NoAction => "a",
        ReferentialAction::Restrict => "r",
        ReferentialAction::Cascade => "c",
        ReferentialAction::SetNull => "n",
        ReferentialAction::SetDefault => "d",
    }
}

pub fn names() -> impl Iterator<Item = &'static str> {
    LAYOUTS.iter().map(|layout| layout[0])
}

impl Local<'_> {
    pub(super) fn table(&self, schema: Option<&str>, name: &str) -> Checked<Rc<Table>> {
        let is_ours = match schema {
            Some("information_schema") => !name.starts_with("pg_"),
            Some("pg_catalog") => name.starts_with("pg_"),
            None => name.starts_with("pg_") && self.catalogue.find(name).is_none(),
            Some(_) => false,
        };
        if !is_ours {
            return Err(Problem::new(NOT_OURS, format!("`{name:.63}` cannot be read by a query of this kind")));
        } else if let Some(table) = self.tables.borrow().get(name) {
            return Ok(table.clone());
        }
        let layout = LAYOUTS.iter().find(|layout| layout[0] == name).ok_or_else(|| Problem::unsupported(name))?;
        let (mut fields, mut constants) = (Vec::new(), Vec::new());
        let all = in_postgres(name).iter().map(|column| {
            let (name, kind) = column.split_once(':').unwrap_or((column, "text"));
            Field { name: name.into(), oid: check::named(kind) }
        });
        for column in &layout[1..] {
            let (column, constant) =
                column.split_once('=').map_or((*column, None), |(column, text)| (column, Some(text)));
            let (name, kind) = column.split_once(':').map_or((column, None), |(name, kind)| (name, Some(kind)));
            let in_postgres = || all.clone().find(|field| field.name == name).map(|field| field.oid);
            let oid = kind.map(check::named).or_else(in_postgres).unwrap_or(types::TEXT);
            fields.push(Field { name: name.into(), oid });
            constants.push(Value::from(constant.map(|text| text.replace('+', " "))).cast(oid)?);
        }
        let mut rows = self.rows(name);
        rows.iter_mut().for_each(|row| row.extend_from_slice(&constants[row.len()..]));
        if fields.is_empty() {
            fields.extend(all.clone().filter(|field| !["xmin", "tableoid"].contains(&&*field.name)));
        }
        let lacking = all.filter(|column| fields.iter().all(|field| field.name != column.name));
        let relation =
            self.shared(Relation::Values(rows.iter().map(|row| row.iter().map(Value::constant).collect()).collect()))?;
        let table = Rc::new(Table { lacking: lacking.collect(), fields, relation });
        self.tables.borrow_mut().insert(name.into(), table.clone());
        Ok(table)
    }

    fn rows(&self, name: &str) -> Vec<Vec<Value>> {
        let (objects, database) = (self.runtime.objects(), self.settings.database.as_str());
        let (tables, indexes, constraints) =
            (objects.tables.iter(), objects.indexes.iter(), objects.constraints.iter());
        let columns = objects.relations().flat_map(|(oid, table)| {
            table.visible_columns().map(move |(id, column)| (oid, table, column, i64::from(id.0) - 1))
        });
        let views = objects.views.iter();
        let yes = |truth| if truth { "YES" } else { "NO" };
        let standard = |Constraint { name, table: (_, table), .. }: &Constraint| {
            row![database, schema_of(table).1, *name, database, schema_of(table).1, &*table.name]
        };
        match name {
            "pg_namespace" => objects.schemas().map(|(oid, name)| row![oid, name]).collect(),
            "schemata" => objects.schemas().map(|(_, name)| row![database, name, OWNER]).collect(),
            "pg_database" => vec![row![database]],
            "pg_tablespace" => vec![row![]],
            "pg_roles" | "pg_user" => vec![row![OWNER]],
            "pg_am" => vec![row![BTREE, "btree"]],
            "pg_settings" => self.settings.all().map(|(name, value)| row![name, value]).collect(),
            "pg_class" => {
                let tables = tables.map(|&(oid, table)| {
                    let checks = constraints.clone().filter(|each| each.table.0 == oid && each.kind == "c").count();
                    // psql looks for foreign keys only where there are triggers.
                    row![oid, &*table.name, "r", table.declared().len(), checks, true, true, 0i64, schema_of(table).0]
                });
                tables
                    .chain(views.map(|View { oid, shape, .. }| {
                        row![*oid, &*shape.name, "v", shape.declared().len(), 0i64, false, false, 0i64, PUBLIC]
                    }))
                    .chain(indexes.map(|Index { oid, name, parts, table, .. }| {
                        row![*oid, *name, "i", parts.len(), 0i64, false, false, BTREE, schema_of(table.1).0]
                    }))
                    .collect()
            }
            "pg_tables" => tables.map(|(_, table)| row![&*table.name, OWNER, schema_of(table).1]).collect(),
            "pg_statio_all_tables" => tables.map(|&(oid, table)| row![oid, schema_of(table).1, &*table.name]).collect(),
            "pg_description" => {
                let class = objects.find("regclass", &"pg_class".into()).and_then(|class| class.int().ok()?);
                let whole = objects.relations().map(|(oid, table)| (oid, table, None, 0));
                let subjects = whole.chain(columns.map(|(oid, table, column, n)| (oid, table, Some(&*column.name), n)));
                let comments = self.catalogue.annotations();
                subjects
                    .filter_map(|(oid, table, column, n)| {
                        Some(row![oid, class, n, comments.comment(&table.name, column)?])
                    })
                    .collect()
            }
            "tables" => {
                let is_writable =
                    |table: &troth_model::Table| table.rules.iter().all(|rule| rule.kind != RuleKind::System);
                let views = views.map(|view| row![database, "public", &*view.shape.name, "NO", "VIEW"]);
                tables
                    .map(|(_, table)| row![database, schema_of(table).1, &*table.name, yes(is_writable(table))])
                    .chain(views)
                    .collect()
            }
            "pg_views" => views.map(|view| row![&*view.shape.name, OWNER, view.query]).collect(),
            "views" => views.map(|view| row![database, "public", &*view.shape.name, view.query]).collect(),
            "pg_attribute" => {
                let attribute = |owner: i64, name: &str, n: i64, column: Option<&Column>, is_required: bool| {
                    let (oid, modifier) =
                        column.map_or((types::INT8.into(), -1), |column| objects.type_of(owner, n, column));
                    let size = i64::from(types::find(oid as u32).map_or(4, |known| known.size));
                    row![
                        owner,
                        name,
                        n,
                        oid,
                        modifier,
                        size,
                        is_required,
                        column.is_some_and(|column| column.default != troth_model::Value::Null)
                    ]
                };
                let indexed = indexes.flat_map(|Index { oid, table: (_, table), parts, .. }| {
                    parts.iter().zip(1..).map(move |((text, number), n)| {
                        match table.declared().get((*number as usize).wrapping_sub(1)) {
                            Some(column) => attribute(*oid, &column.name, n, Some(column), !column.nullable),
                            None => attribute(*oid, text, n, None, false),
                        }
                    })
                });
                columns
                    .map(|(oid, table, column, n)| attribute(oid, &column.name, n, Some(column), is_required(table, n)))
                    .chain(indexed)
                    .collect()
            }
            "pg_attrdef" => {
                columns.filter_map(|(oid, table, column, n)| Some(row![oid, n, default(table, column)?])).collect()
            }
            "columns" => {
                let described = columns.map(|(oid, table, column, n)| {
                    let (schema, name, spelling) =
                        match (&column.kind, types::find(objects.type_of(oid, n, column).0 as u32)) {
                            (_, Some(known)) => ("pg_catalog", known.name.into(), known.spelling),
                            (kind, None) => {
                                (schema_of_enumeration(&kind.to_string()).1, kind.to_string(), "USER-DEFINED")
                            }
                        };
                    let length = match column.kind {
                        Type::Text { chars_max: Some(length) } | Type::Char { length } => Some(i64::from(length)),
                        _ => None,
                    };
                    let precision = match column.kind {
                        Type::Numeric { precision, .. } => Some(precision.into()),
                        _ => column.kind.integer_range().map(|range| i64::from(range.end().ilog2()) + 2),
                    };
                    let scale = i64::from(column.kind.scale());
                    let place = row![
                        database,
                        schema_of(table).1,
                        &*table.name,
                        &*column.name,
                        n,
                        default(table, column),
                        yes(!is_required(table, n))
                    ];
                    [
                        place,
                        row![
                            spelling,
                            length,
                            precision,
                            precision.and(Some(scale)),
                            column.kind.is_time().then_some(scale),
                            schema,
                            name
                        ],
                    ]
                    .concat()
                });
                described.collect()
            }
            "pg_index" => {
                let described = indexes.map(|Index { oid, table, parts, is_primary, is_unique, .. }| {
                    let [key, zeros] =
                        [parts.iter().map(|part| part.1).collect(), vec![0; parts.len()]].map(Value::Vector);
                    row![*oid, table.0, parts.len(), parts.len(), *is_unique, *is_primary, key, zeros.clone(), zeros]
                });
                described.collect()
            }
            "pg_indexes" => indexes
                .map(|index| {
                    row![
                        &*index.table.1.name,
                        index.name,
                        objects.index_definition(Some(index.oid), None),
                        schema_of(index.table.1).1
                    ]
                })
                .collect(),
            "pg_constraint" => {
                let described =
                    constraints.map(|each @ &Constraint { oid, name, table, kind, index, parent, actions, .. }| {
                        let (parent, referred) =
                            parent.map_or((0, None), |(parent, columns)| (parent.0, Some(numbers(columns))));
                        let ReferentialActions { on_delete, on_update, is_deferred } = actions;
                        let columns = numbers(&each.constrained_columns());
                        let own = row![oid, name, kind, table.0, index, columns, parent, referred];
                        [
                            own,
                            row![
                                is_deferred,
                                is_deferred,
                                action_code(on_update),
                                action_code(on_delete),
                                schema_of(table.1).0
                            ],
                        ]
                        .concat()
                    });
                described.collect()
            }
            "table_constraints" => {
                let kind = |each: &Constraint| each.definition.split(" (").next().map(String::from);
                let deferred = |each: &Constraint| if each.actions.is_deferred { "YES" } else { "NO" };
                constraints
                    .map(|each| [standard(each), row![kind(each), deferred(each), deferred(each)]].concat())
                    .collect()
            }
            "key_column_usage" => {
                let used = constraints
                    .flat_map(|each| each.columns.iter().zip(1i64..).map(move |(column, n)| (each, column, n)));
                used.map(|(each, column, n)| {
                    [standard(each), row![&*each.table.1.columns[column.index()].name, n]].concat()
                })
                .collect()
            }
            "constraint_column_usage" => {
                let used = constraints.flat_map(|each| {
                    let own = each.constrained_columns();
                    let ((_, table), columns) = each.parent.unwrap_or((each.table, &own));
                    let used = table.visible_columns().filter(|(id, _)| columns.contains(id)).map(|(_, column)| {
                        let own = row![database, schema_of(each.table.1).1, each.name];
                        [row![database, schema_of(table).1, &*table.name, &*column.name], own].concat()
                    });
                    Vec::from_iter(used)
                });
                used.collect()
            }
            "pg_type" => {
                let vectors = types::VECTORS.iter().map(|(known, item)| (known, "A", *item));
                let own = types::BUILT_IN.iter().map(|known| (known, "U", 0)).chain(vectors);
                let own = own.flat_map(|(known, category, item)| {
                    let (oid, array) = (i64::from(known.oid), i64::from(known.array));
                    [
                        [
                            row![
                                oid,
                                known.name,
                                PG_CATALOG,
                                i64::from(known.size),
                                "b",
                                category,
                                i64::from(item),
                                array,
                                format!("{}in", known.name)
                            ],
                            binary_functions(oid, known.name),
                        ]
                        .concat(),
                        [
                            row![array, format!("_{}", known.name), PG_CATALOG, -1i64, "b", "A", oid, 0i64, "array_in"],
                            binary_functions(0, "array"),
                        ]
                        .concat(),
                    ]
                });
                own.chain(objects.enumerations.iter().map(|&(oid, name, _)| {
                    [
                        row![oid, name, schema_of_enumeration(name).0, 4i64, "e", "E", 0i64, 0i64, "enum_in"],
                        binary_functions(1, "enum"),
                    ]
                    .concat()
                }))
                .collect()
            }
            "pg_enum" => {
                let labels = objects.enumerations.iter().flat_map(|&(oid, _, labels)| {
                    labels.iter().zip(1i64..).map(move |(label, n)| row![oid, n, &**label])
                });
                labels.collect()
            }
            _ => Vec::new(),
        }
    }
}

/// Tools know a generated id by the default that PostgreSQL gives to a SERIAL.
fn default(table: &troth_model::Table, column: &Column) -> Option<String> {
    let sequence = || quoted(&format!("{}_{}_seq", table.name, column.name)).replace('\'', "''");
    if column.is_identity() { Some(format!("nextval('{}'::regclass)", sequence())) } else { spell::default(column) }
}

/// PostgreSQL's functions for a type's binary format. ADBC tells types apart by their names.
fn binary_functions(oid: i64, name: &str) -> Vec<Value> {
    const FIRST_OID: i64 = 1 << 29;
    let is_parted =
        ["array", "date", "enum", "interval", "numeric", "timestamp", "timestamptz", "uuid"].contains(&name);
    let function =
        |n, verb| Value::Object(FIRST_OID + 2 * oid + n, [name, verb].join(if is_parted { "_" } else { "" }));
    vec![function(0, "recv"), function(1, "send")]
}

/// Whether the column with this `number` is NOT NULL. `SET NOT NULL` counts once its job has checked every row.
fn is_required(table: &troth_model::Table, number: i64) -> bool {
    let id = ColumnId(number as u8 + 1);
    !table.columns[id.index()].nullable || table.rules.iter().any(|rule| rule.kind == RuleKind::not_null(id))
}
