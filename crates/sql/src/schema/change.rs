//! The statements of a proposal that add to the schema, or take indexes and constraints from it, as typed edits.

use troth_model::{
    Column, IndexState, Proposal, Reason, RuleKind, SchemaEdit, Table, TableId, Type, keyless_reference, system,
};

use super::proposal::Draft;
use super::{Schema, fresh_name, is_named, refuse_system_name, table, taken};
use crate::bind::{find_column, find_table};
use crate::error::{Checked, ErrorKind, Span};
use crate::syntax::{
    AddColumn, AddLabel, Constraint, Definition, DropConstraint, DropIndex, Form, Name, Rule, SchemaStatements,
};

/// Adds the stage that the `written` statements make to `draft`.
pub(super) fn add_stage(draft: &mut Draft, written: &SchemaStatements) -> Checked<()> {
    let (catalogue, mut schema, span) = (draft.catalogue.clone(), draft.schema(), draft.span);
    let old = catalogue.tables();

    let mut edits = Vec::new();
    for label in &written.added_labels {
        if edits.len() > Proposal::CHANGES_MAX {
            let reason = Reason::WrongChangeCount { limit: Proposal::CHANGES_MAX as u32 };
            return Err(span.mistake(reason.to_string(), "nothing was proposed").of(ErrorKind::InvalidArgument));
        }
        edits.extend(schema.add_label(label)?);
    }

    // What is dropped goes first, so that its name can be used again.
    let mut drops = Vec::new();
    for constraint in &written.dropped_constraints {
        drops.extend(schema.drop_constraint(constraint)?);
    }
    for index in &written.dropped_indexes {
        drops.extend(schema.drop_index(index)?);
    }
    for view in &written.dropped_views {
        drops.extend(schema.drop_materialized_view(view)?);
    }
    let kept = schema.tables.clone();

    let is_of_old_table = |definition: &&Definition| match definition {
        Definition::Index(index) => catalogue.find(&index.table.text).is_some(),
        Definition::Alter(alter) => catalogue.find(&alter.name.text).is_some(),
        _ => false,
    };
    let (of_old_tables, others): (Vec<_>, Vec<_>) = written.definitions.iter().partition(is_of_old_table);
    others.into_iter().try_for_each(|definition| schema.define(definition))?;
    let created = (0..).map(TableId).zip(&schema.tables).skip(old.len());
    edits.extend(created.map(|(id, table)| SchemaEdit::CreateTable { id, table: table.clone() }));
    for column in &written.added_columns {
        edits.extend(schema.add_column(column, catalogue.find(&column.table.text).is_some())?);
    }
    for definition in of_old_tables {
        schema.define(definition)?;
    }
    for (table, column) in &written.required_columns {
        find_table(old, table)?;
        schema.require_column(table, column)?;
    }

    edits.extend(schema.allow_erasures(written)?);
    edits.extend(drops);
    edits.extend(schema.added_to(&kept));
    check_references(schema.tables.clone(), old, span)?;
    draft.add(edits)?;
    // Views come last, so that they can use all that the stage adds.
    for definition in &written.definitions {
        if let Definition::MaterializedView { name, if_not_exists, query } = definition
            && !(*if_not_exists && draft.catalogue.annotations().view(&name.text).is_some())
        {
            let (table, view) = schema.declare_view(name, draft.text, *query, &draft.catalogue)?;
            draft.extend_stage(SchemaEdit::CreateMaterializedView { table, view })?;
        }
    }
    draft.enumerations = schema.enumerations;
    Ok(())
}

impl Schema {
    /// The edits that give the `kept` tables the indexes and the constraints that they have gained here.
    pub(super) fn added_to(&self, kept: &[Table]) -> Vec<SchemaEdit> {
        let mut edits = Vec::new();
        for ((id, kept), table) in (0..).map(TableId).zip(kept).zip(&self.tables) {
            let (indexes, rules) = (&table.indexes[kept.indexes.len()..], &table.rules[kept.rules.len()..]);
            edits.extend(indexes.iter().map(|index| SchemaEdit::CreateIndex { table: id, index: index.clone() }));
            edits.extend(rules.iter().map(|rule| SchemaEdit::AddRule { table: id, rule: rule.clone() }));
        }
        edits
    }

    fn add_label(&mut self, written: &AddLabel) -> Checked<Option<SchemaEdit>> {
        let AddLabel { enumeration: name, if_not_exists, label, before, after } = written;
        if Type::enumeration_in(&system::tables(), &name.text).is_some() {
            return Err(name.span.mistake("this type is the network's own", "it cannot change"));
        }
        let Some(old) = Type::enumeration_in(&self.tables, &name.text).cloned() else {
            let problem = format!("no column has an enumeration `{}`", name.text);
            return Err(name.span.mistake(problem, "a new type gets all its labels from CREATE TYPE"));
        };
        if old.labels().contains(&label.text) {
            return if *if_not_exists { Ok(None) } else { Err(taken("label", label)) };
        }
        self.check_label(label)?;
        if let Some(neighbour) = before.as_ref().or(after.as_ref().filter(|one| old.labels().last() != Some(&one.text)))
        {
            let problem = "a new label can only come last, since rows hold labels by their places";
            return Err(neighbour.span.mistake(problem, "leave out BEFORE or AFTER").of(ErrorKind::Unsupported));
        }
        let labels = old.labels().iter().chain([&label.text]).cloned().collect();
        let new = Type::Enum { name: name.text.clone(), labels };
        let of_columns = self.tables.iter_mut().flat_map(|table| &mut table.columns).map(|column| &mut column.kind);
        of_columns.chain(&mut self.enumerations).filter(|kind| **kind == old).for_each(|kind| *kind = new.clone());
        Ok(Some(SchemaEdit::AddLabel { enumeration: name.text.clone(), label: label.text.clone() }))
    }

    fn add_column(&mut self, written: &AddColumn, is_old_table: bool) -> Checked<Option<SchemaEdit>> {
        refuse_system_name(&written.table)?;
        let (id, table) = find_table(&self.tables, &written.table)?;
        let name = &written.column.name;
        if table.column(&name.text).is_some() {
            return if written.if_not_exists { Ok(None) } else { Err(taken("column", name)) };
        }
        table::check_room_for_column(table, name)?;
        let is_allowed = |constraint: &&Constraint| match &constraint.rule {
            Rule::Default(_, value) => matches!(value.form, Form::Null),
            Rule::Check(_) | Rule::Unique(_) | Rule::ForeignKey { .. } => is_old_table,
            rule => matches!(rule, Rule::Nullable(_, true)),
        };
        if let Some(constraint) = written.constraints.iter().find(|constraint| !is_allowed(constraint)) {
            return Err(constraint.span.unsupported("an added column cannot have this", "declare it in CREATE TABLE"));
        }
        let column = Column::optional(&name.text, self.find_type(&written.column.of_type)?);
        let mut table = table.clone();
        table.add_column(column.clone());
        written.constraints.iter().try_for_each(|constraint| self.constrain(id, &mut table, constraint))?;
        self.tables[usize::from(id.0)] = table;
        Ok(Some(SchemaEdit::AddColumn { table: id, column }))
    }

    /// `SET NOT NULL` becomes a CHECK, since the summaries that are stored depend on whether a column is nullable.
    pub(super) fn require_column(&mut self, table: &Name, name: &Name) -> Checked<()> {
        refuse_system_name(table)?;
        let (id, table) = find_table(&self.tables, table)?;
        let column = find_column(table, name)?;
        let kind = RuleKind::not_null(column);
        if table.columns[column.index()].nullable && table.rules.iter().all(|rule| rule.kind != kind) {
            let name =
                fresh_name(table, &[column], "not_null", |name| table.rules.iter().any(|rule| rule.name == name));
            self.tables[usize::from(id.0)].rules.push(troth_model::Rule { name, kind });
        }
        Ok(())
    }

    fn drop_constraint(
        &mut self,
        DropConstraint { table, name, if_exists }: &DropConstraint,
    ) -> Checked<Option<SchemaEdit>> {
        refuse_system_name(table)?;
        let (id, table) = find_table(&self.tables, table)?;
        if table.rules.iter().all(|rule| rule.name != name.text) {
            let problem = format!("{} has no constraint `{}` that can be dropped", table.name, name.text);
            return if *if_exists { Ok(None) } else { Err(name.span.mistake(problem, "\\d lists a table's rules")) };
        }
        self.tables[usize::from(id.0)].drop_rules(&name.text);
        Ok(Some(SchemaEdit::DropRules { table: id, name: name.text.clone() }))
    }

    /// A unique index takes its constraint with it.
    fn drop_index(&mut self, DropIndex { name, if_exists }: &DropIndex) -> Checked<Vec<SchemaEdit>> {
        for (id, table) in (0..).map(TableId).zip(&mut self.tables) {
            let Some(index) = table.indexes.iter().position(|index| is_named(index, &name.text)) else { continue };
            refuse_system_name(&Name { text: table.name.clone(), span: name.span })?;
            if table.indexes[index].is_view() {
                let problem = format!("`{}` is a materialized view", name.text);
                return Err(name.span.mistake(problem, "use DROP MATERIALIZED VIEW"));
            }
            table.indexes[index].state = IndexState::Dropped;
            let mut edits = Vec::new();
            if table.rules.iter().any(|rule| rule.name == name.text && rule.kind.is_unique()) {
                table.drop_rules(&name.text);
                edits.push(SchemaEdit::DropRules { table: id, name: name.text.clone() });
            }
            edits.push(SchemaEdit::DropIndex { table: id, index: index as u8 });
            return Ok(edits);
        }
        let missing = || name.span.mistake(format!("there is no index `{}`", name.text), "\\di lists the indexes");
        if *if_exists { Ok(Vec::new()) } else { Err(missing().of(ErrorKind::UnknownTable)) }
    }
}

/// A foreign key can rely only on a UNIQUE that stays, and that the rows of the `old` tables are known to keep.
pub(super) fn check_references(mut tables: Vec<Table>, old: &[Table], span: Span) -> Checked<()> {
    for (table, old) in tables.iter_mut().zip(old) {
        table.unchecked_rules = table.rules.extract_if(.., |rule| !old.rules.contains(rule)).collect();
    }
    let Some(rule) = (0..old.len() as u16).find_map(|id| keyless_reference(&tables, TableId(id))) else {
        return Ok(());
    };
    let problem = format!("the foreign key {} needs a UNIQUE that would be dropped, or is not checked yet", rule.name);
    Err(span.mistake(problem, "add and check a UNIQUE before its foreign keys, and drop it after them"))
}
