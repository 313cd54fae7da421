//! CREATE and ALTER as PostgreSQL writes them, and two constraints that it lacks: `OWNED BY` and `FOR EACH`.

use troth_model::{ReferentialAction, ReferentialActions};
use winnow::Parser;
use winnow::combinator::{alt, opt, preceded, repeat};

use super::dumps;
use super::erasure::set_erasable;
use super::expression::{sum, type_name, value};
use super::query::{order, query};
use super::token::Kind;
use super::{
    Input, Parsed, bracketed, column_name, column_names, eat, label, list, name, need, next, of_kind, since, symbol,
    table_name,
};
use crate::syntax::{AlterTable, ColumnDefinition, Constraint, CreateIndex, CreateTable, Definition, Expr, Name, Rule};

pub fn definition(input: &mut Input) -> Parsed<Definition> {
    let kinds = alt((table.map(Definition::Table), index.map(Definition::Index), enumeration, view, materialized_view));
    alt((
        preceded("create", need(kinds, "TABLE, INDEX, TYPE, VIEW or MATERIALIZED VIEW")),
        alt((new_columns, alter, revoke)).map(Definition::Alter),
        comment,
    ))
    .parse_next(input)
}

pub fn quoted_label(input: &mut Input) -> Parsed<Name> {
    let label = need(of_kind(Kind::Text), "a label in single quotes").parse_next(input)?;
    Ok(Name { text: label.unquoted(), span: label.span })
}

fn alter(input: &mut Input) -> Parsed<AlterTable> {
    let name = preceded(("alter", symbol("TABLE"), opt("only")), table_name).parse_next(input)?;
    Ok(AlterTable { name, constraints: list(action).parse_next(input)? })
}

/// One action of an ALTER TABLE that a schema file can have too.
pub fn action(input: &mut Input) -> Parsed<Constraint> {
    let constraint = |input: &mut Input| constraint(input, None);
    let added =
        preceded(symbol("ADD"), need(constraint, "a constraint; a column needs ADD COLUMN in a statement of its own"));
    let erasable = set_erasable.map(|(column, is_salted)| Constraint {
        name: None,
        span: column.span,
        rule: Rule::Erasable { column, is_salted },
    });
    alt((erasable, column_change, added)).parse_next(input)
}

/// `REVOKE UPDATE, DELETE ON t FROM PUBLIC`, or `UPDATE (a, b)` for some columns. Nothing can TRUNCATE a table anyway.
fn revoke(input: &mut Input) -> Parsed<AlterTable> {
    let start = next(input).span;
    let update = preceded("update", opt(column_names)).map(|columns| match columns {
        Some(columns) => columns.into_iter().map(Rule::NoUpdateOf).collect(),
        None => vec![Rule::NoUpdate],
    });
    let privilege = alt((update, "delete".map(|_| vec![Rule::NoDelete]), "truncate".map(|_| Vec::new())));
    let rules = preceded("revoke", list(need(privilege, "UPDATE or DELETE"))).parse_next(input)?;
    let name = preceded((symbol("ON"), opt("table")), table_name).parse_next(input)?;
    (symbol("FROM"), symbol("PUBLIC")).parse_next(input)?;
    let constraint = |rule| Constraint { name: None, rule, span: since(start, input) };
    Ok(AlterTable { name, constraints: rules.into_iter().flatten().map(constraint).collect() })
}

/// `ALTER TABLE t ADD COLUMN ...` in a schema file.
fn new_columns(input: &mut Input) -> Parsed<AlterTable> {
    let table = preceded(("alter", "table", opt("only")), table_name).parse_next(input)?;
    let column = |input: &mut Input| -> Parsed<Vec<Constraint>> {
        let (_, _, name, of_type) = ("add", "column", column_name, type_name).parse_next(input)?;
        let mut all: Vec<_> = repeat(0.., |input: &mut Input| constraint(input, Some(&name))).parse_next(input)?;
        all.push(Constraint { name: None, span: name.span, rule: Rule::NewColumn(ColumnDefinition { name, of_type }) });
        Ok(all)
    };
    let columns: Vec<_> = winnow::combinator::separated(1.., column, ",").parse_next(input)?;
    Ok(AlterTable { name: table, constraints: columns.into_iter().flatten().collect() })
}

fn column_change(input: &mut Input) -> Parsed<Constraint> {
    let start = next(input).span;
    let column = preceded(("alter", opt("column")), column_name).parse_next(input)?;
    let rules = alt((
        preceded("type", type_name).map(|of_type| Rule::Type(column.clone(), of_type)),
        ("add", "generated", dumps::identity).map(|_| Rule::Identity(column.clone())),
        preceded("set", |input: &mut Input| default(input, &column)),
    ));
    let rule = need(rules, "TYPE, SET DEFAULT or ADD GENERATED").parse_next(input)?;
    Ok(Constraint { name: None, rule, span: since(start, input) })
}

fn default(input: &mut Input, column: &Name) -> Parsed<Rule> {
    let identity = dumps::next_value.map(|()| Rule::Identity(column.clone()));
    preceded("default", alt((identity, sum.map(|default| Rule::Default(column.clone(), default))))).parse_next(input)
}

fn enumeration(input: &mut Input) -> Parsed<Definition> {
    let name = preceded("type", table_name).parse_next(input)?;
    let labels = need(bracketed(list(quoted_label)), "the labels, in brackets");
    Ok(Definition::Enumeration { name, labels: preceded((symbol("AS"), symbol("ENUM")), labels).parse_next(input)? })
}

pub fn view(input: &mut Input) -> Parsed<Definition> {
    let (_, name, (), query) = ("view", table_name, symbol("AS"), need(query, "SELECT")).parse_next(input)?;
    Ok(Definition::View { name, query: query.span })
}

fn materialized_view(input: &mut Input) -> Parsed<Definition> {
    let (_, (), if_not_exists, name) = ("materialized", symbol("VIEW"), if_not_exists, table_name).parse_next(input)?;
    let query = preceded(symbol("AS"), need(query, "SELECT")).parse_next(input)?;
    // A dump says WITH NO DATA, and fills the view later. Here it is always filled.
    opt(("with", opt("no"), symbol("DATA"))).parse_next(input)?;
    Ok(Definition::MaterializedView { name, if_not_exists, query: query.span })
}

fn comment(input: &mut Input) -> Parsed<Definition> {
    let whole =
        preceded(alt(("table", preceded(opt("materialized"), "view"))), table_name).map(|relation| (relation, None));
    let column = ("column", table_name, symbol("."), need(label, "a column's name"));
    let subject =
        need(alt((whole, column.map(|(_, relation, (), column)| (relation, Some(column))))), "TABLE, VIEW or COLUMN");
    let text = need(
        alt(("null".map(|_| None), of_kind(Kind::Text).map(|text| Some(text.unquoted())))),
        "text in single quotes",
    );
    let (_, (), (relation, column), (), text) =
        ("comment", symbol("ON"), subject, symbol("IS"), text).parse_next(input)?;
    Ok(Definition::Comment { relation, column, text })
}

fn table(input: &mut Input) -> Parsed<CreateTable> {
    let (_, if_not_exists, name, ()) = ("table", if_not_exists, table_name, symbol("(")).parse_next(input)?;
    let mut table = CreateTable { name, if_not_exists, columns: Vec::new(), constraints: Vec::new() };
    loop {
        if let Some(constraint) = opt(|input: &mut Input| constraint(input, None)).parse_next(input)? {
            table.constraints.push(constraint);
        } else {
            let (name, of_type) = (column_name, type_name).parse_next(input)?;
            while let Some(constraint) = opt(|input: &mut Input| constraint(input, Some(&name))).parse_next(input)? {
                table.constraints.push(constraint);
            }
            table.columns.push(ColumnDefinition { name, of_type });
        }
        if !eat(input, ",") {
            need(")", "`,`, `)` or one of NOT NULL, DEFAULT, PRIMARY KEY and CHECK").parse_next(input)?;
            return Ok(table);
        }
    }
}

/// A constraint beside a column, or one that stands alone.
pub fn constraint(input: &mut Input, beside: Option<&Name>) -> Parsed<Constraint> {
    let start = next(input).span;
    let name = opt(preceded("constraint", need(name, "the constraint's name"))).parse_next(input)?;
    let rule = |input: &mut Input| match beside {
        Some(column) => column_rule(input, column),
        None => table_rule(input),
    };
    let rule = if name.is_some() { need(rule, "a constraint").parse_next(input) } else { rule(input) }?;
    Ok(Constraint { name, rule, span: since(start, input) })
}

fn column_rule(input: &mut Input, column: &Name) -> Parsed<Rule> {
    alt((
        ("not", symbol("NULL")).map(|_| Rule::Nullable(column.clone(), false)),
        "null".map(|_| Rule::Nullable(column.clone(), true)),
        |input: &mut Input| default(input, column),
        ("primary", symbol("KEY")).map(|_| Rule::PrimaryKey { columns: vec![column.clone()], include: Vec::new() }),
        ("generated", dumps::identity).map(|_| Rule::Identity(column.clone())),
        "unique".map(|_| Rule::Unique(vec![column.clone()])),
        references.map(|(table, references, actions)| Rule::ForeignKey {
            columns: vec![column.clone()],
            table,
            references,
            actions,
        }),
        check.map(Rule::Check),
    ))
    .parse_next(input)
}

fn table_rule(input: &mut Input) -> Parsed<Rule> {
    let columns = || need(column_names, "columns, in brackets");
    let foreign_key = preceded(("foreign", symbol("KEY")), (columns(), need(references, "REFERENCES")));
    alt((
        preceded(("primary", symbol("KEY")), (columns(), include))
            .map(|(columns, include)| Rule::PrimaryKey { columns, include }),
        preceded("unique", columns()).map(Rule::Unique),
        foreign_key.map(|(columns, (table, references, actions))| Rule::ForeignKey {
            columns,
            table,
            references,
            actions,
        }),
        preceded(("owned", "by"), need(bracketed(column_name), "a column, in brackets")).map(Rule::OwnedBy),
        preceded(("for", symbol("EACH")), (columns(), need(check, "CHECK")))
            .map(|(columns, check)| Rule::ForEach { columns, check }),
        check.map(Rule::Check),
    ))
    .parse_next(input)
}

fn check(input: &mut Input) -> Parsed<Expr> {
    preceded("check", need(bracketed(value), "a condition, in brackets")).parse_next(input)
}

fn references(input: &mut Input) -> Parsed<(Name, Option<Vec<Name>>, ReferentialActions)> {
    let (table, columns) = preceded("references", (table_name, opt(column_names))).parse_next(input)?;
    opt::<_, _, super::Stop, _>(("match", "simple")).parse_next(input)?;
    let mut actions = ReferentialActions::default();
    while let Some(is_delete) =
        opt::<_, _, super::Stop, _>(preceded("on", alt(("delete".value(true), "update".value(false)))))
            .parse_next(input)?
    {
        let action = alt((
            ("no", "action").value(ReferentialAction::NoAction),
            "restrict".value(ReferentialAction::Restrict),
            "cascade".value(ReferentialAction::Cascade),
            ("set", "null").value(ReferentialAction::SetNull),
            ("set", "default").value(ReferentialAction::SetDefault),
        ));
        *if is_delete { &mut actions.on_delete } else { &mut actions.on_update } =
            need(action, "NO ACTION, RESTRICT, CASCADE, SET NULL or SET DEFAULT").parse_next(input)?;
    }
    let is_undeferrable = opt::<_, _, super::Stop, _>(("not", "deferrable")).parse_next(input)?.is_some();
    let _ = is_undeferrable || eat(input, "deferrable");
    if eat(input, "initially") {
        actions.is_deferred = !is_undeferrable && eat(input, "deferred");
        if !actions.is_deferred {
            symbol("IMMEDIATE").parse_next(input)?;
        }
    }
    Ok((table, columns, actions))
}

fn index(input: &mut Input) -> Parsed<CreateIndex> {
    let unique = eat(input, "unique");
    let (_, _, if_not_exists, name) = ("index", opt("concurrently"), if_not_exists, opt(name)).parse_next(input)?;
    let table = preceded((symbol("ON"), opt("only")), table_name).parse_next(input)?;
    opt(("using", need("btree", "btree: every index is ordered"))).parse_next(input)?;
    // A trie is read from either end, so ASC, DESC and NULLS FIRST change nothing.
    // Text is always ordered by its bytes, which is what these classes of operators ask for.
    let class = opt(alt(("text_pattern_ops", "varchar_pattern_ops", "bpchar_pattern_ops")));
    let part = winnow::combinator::terminated(order.map(|order| order.by), class);
    let key = need(bracketed(list(part)), "the key, in brackets").parse_next(input)?;
    let include = include(input)?;
    let condition = opt(preceded("where", need(value, "a condition"))).parse_next(input)?;
    Ok(CreateIndex { name, if_not_exists, unique, table, key, include, condition })
}

fn include(input: &mut Input) -> Parsed<Vec<Name>> {
    Ok(opt(preceded("include", need(column_names, "columns, in brackets"))).parse_next(input)?.unwrap_or_default())
}

pub fn if_not_exists(input: &mut Input) -> Parsed<bool> {
    Ok(opt(("if", "not", symbol("EXISTS"))).parse_next(input)?.is_some())
}
