//! A proposal's statements about the schema: those of a schema file, and those that change or drop what exists.

use winnow::Parser;
use winnow::combinator::{alt, not, opt, preceded, repeat};

use super::definition::{action, constraint, definition, if_not_exists, quoted_label, view};
use super::erasure::set_erasable;
use super::expression::{sum, type_name};
use super::{Input, Parsed, Stop, column_name, eat, list, name, need, next, symbol, table_name};
use crate::syntax::{
    AddColumn, AddLabel, AlterTable, Alteration, ColumnDefinition, Constraint, Definition, DropConstraint, DropIndex,
    Form, Name, Rule, SchemaScript,
};

/// One statement, which is added to `script`.
pub fn proposed(input: &mut Input, script: &mut SchemaScript) -> Parsed<()> {
    if let Some(table) = opt(preceded(("alter", "table", opt("only")), table_name)).parse_next(input)? {
        if eat(input, "rename") {
            let column = if eat(input, "to") { None } else { Some(renamed_column(input)?) };
            script.alter(Alteration::Rename { table, column, to: need(name, "the new name").parse_next(input)? });
            return Ok(());
        }
        table_action(input, &table, script)?;
        while eat(input, ",") {
            table_action(input, &table, script)?;
        }
    } else if eat(input, "drop") {
        drop(input, script)?;
    } else if opt::<_, _, Stop, _>(("alter", "type")).parse_next(input)?.is_some() {
        script.last().added_labels.push(added_label(input)?);
    } else {
        let replacing = opt(preceded(("create", "or", symbol("REPLACE")), need(view, "VIEW"))).parse_next(input)?;
        let or_replace = replacing.is_some();
        match replacing.map_or_else(|| definition(input), Ok)? {
            Definition::View { name, query } => script.alter(Alteration::CreateView { name, query, or_replace }),
            Definition::Comment { relation, column, text } => {
                script.alter(Alteration::Comment { relation, column, text })
            }
            other => script.last().definitions.push(other),
        }
    }
    Ok(())
}

fn renamed_column(input: &mut Input) -> Parsed<Name> {
    let (_, column, ()) = (opt("column"), need(name, "TO, or a column's name"), symbol("TO")).parse_next(input)?;
    Ok(column)
}

/// What follows DROP.
fn drop(input: &mut Input, script: &mut SchemaScript) -> Parsed<()> {
    let kind = *next(input);
    let kinds = alt((
        "table".void(),
        "view".void(),
        ("index", opt("concurrently")).void(),
        ("materialized", symbol("VIEW")).void(),
    ));
    need(kinds, "TABLE, VIEW, INDEX or MATERIALIZED VIEW").parse_next(input)?;
    let if_exists = if_exists(input)?;
    let names = list(preceded(opt(super::schema), need(name, "a name"))).parse_next(input)?;
    let cascade = cascade(input);
    if kind == "table" {
        script.alter(Alteration::DropTables { names, if_exists, cascade });
    } else if kind == "view" {
        script.alter(Alteration::DropViews { names, if_exists, cascade });
    } else {
        let last = script.last();
        let dropped = if kind == "index" { &mut last.dropped_indexes } else { &mut last.dropped_views };
        dropped.extend(names.into_iter().map(|name| DropIndex { name, if_exists }));
    }
    Ok(())
}

fn if_exists(input: &mut Input) -> Parsed<bool> {
    Ok(opt(("if", symbol("EXISTS"))).parse_next(input)?.is_some())
}

fn cascade(input: &mut Input) -> bool {
    !eat(input, "restrict") && eat(input, "cascade")
}

/// What follows ALTER TYPE.
fn added_label(input: &mut Input) -> Parsed<AddLabel> {
    let add_value = need(("add", "value"), "ADD VALUE: no label can be dropped or renamed");
    let (enumeration, _, if_not_exists, label) =
        (table_name, add_value, if_not_exists, quoted_label).parse_next(input)?;
    let (before, after) =
        (opt(preceded("before", quoted_label)), opt(preceded("after", quoted_label))).parse_next(input)?;
    Ok(AddLabel { enumeration, if_not_exists, label, before, after })
}

/// One action of an ALTER TABLE.
fn table_action(input: &mut Input, table: &Name, script: &mut SchemaScript) -> Parsed<()> {
    let table = table.clone();
    let added_column = ("add", not(("owned", "by")), opt("column"), if_not_exists, name);
    if opt::<_, _, Stop, _>(("drop", "constraint")).parse_next(input)?.is_some() {
        let (if_exists, name) = (if_exists, need(name, "the constraint's name")).parse_next(input)?;
        eat(input, "restrict");
        script.last().dropped_constraints.push(DropConstraint { table, name, if_exists });
    } else if eat(input, "drop") {
        let (_, if_exists, column) = (opt("column"), if_exists, column_name).parse_next(input)?;
        script.alter(Alteration::DropColumn { table, column, if_exists, cascade: cascade(input) });
    } else if let Some((_, (), _, if_not_exists, name)) = opt(added_column).parse_next(input)? {
        let of_type = type_name(input)?;
        let constraints = repeat(0.., |input: &mut Input| constraint(input, Some(&name))).parse_next(input)?;
        let added = AddColumn { table, if_not_exists, column: ColumnDefinition { name, of_type }, constraints };
        let is_about_old_rows = |constraint: &Constraint| match &constraint.rule {
            Rule::Default(_, value) => !matches!(value.form, Form::Null),
            rule => matches!(rule, Rule::Nullable(_, false)),
        };
        if added.constraints.iter().any(is_about_old_rows) {
            script.alter(Alteration::AddColumn(added));
        } else {
            script.last().added_columns.push(added);
        }
    } else if let Some((column, is_salted)) = opt(set_erasable).parse_next(input)? {
        script.last().erasable_columns.push((table, column, is_salted));
    } else if let Some(column) = opt(preceded(("alter", opt("column")), column_name)).parse_next(input)? {
        column_action(input, table, column, script)?;
    } else {
        script
            .last()
            .definitions
            .push(Definition::Alter(AlterTable { name: table, constraints: vec![action(input)?] }));
    }
    Ok(())
}

/// What follows ALTER COLUMN and its name.
fn column_action(input: &mut Input, table: Name, column: Name, script: &mut SchemaScript) -> Parsed<()> {
    let mut says = |first, second| opt::<_, _, Stop, _>((first, second)).parse_next(input).is_ok_and(|it| it.is_some());
    if says("set", "not") {
        symbol("NULL").parse_next(input)?;
        script.last().required_columns.push((table, column));
    } else if says("drop", "not") {
        symbol("NULL").parse_next(input)?;
        script.alter(Alteration::DropNotNull { table, column });
    } else if says("drop", "default") {
        script.alter(Alteration::SetDefault { table, column, default: None });
    } else if says("set", "default") {
        script.alter(Alteration::SetDefault { table, column, default: Some(need(sum, "a value").parse_next(input)?) });
    } else {
        let expected = "TYPE, SET DEFAULT, DROP DEFAULT, SET NOT NULL, DROP NOT NULL or SET ERASABLE";
        let of_type = preceded(need((opt(("set", "data")), "type"), expected), type_name).parse_next(input)?;
        // Migration tools spell out the cast that would be made anyway.
        let is_same = |(own, _, cast): &(Name, _, crate::syntax::TypeName)| {
            own.text == column.text && cast.name.text == of_type.name.text
        };
        let cast =
            need((name, "::", type_name).verify(is_same), "the column, cast to its new type: no row is rewritten");
        opt(preceded("using", cast)).parse_next(input)?;
        script.alter(Alteration::SetType { table, column, of_type });
    }
    Ok(())
}
