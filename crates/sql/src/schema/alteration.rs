//! The statements of a proposal that rename or change a table or a column, or declare a view or a comment.

use troth_model::{
    Alteration, Column, ColumnId, Comment, Condition, Expression, IndexState, Renaming, RuleKind, SchemaEdit, Table,
    TableId, Value, Width,
};

use super::change::check_references;
use super::proposal::Draft;
use super::views::plan_of_view;
use super::{refuse_system_name, table, taken};
use crate::bind::{self, find_column, find_stored_table};
use crate::error::{Checked, ErrorKind, Span};
use crate::syntax::{self, AddColumn, Expr, Form, Name, Rule, TypeName};

impl Draft<'_> {
    pub fn alter(&mut self, written: &syntax::Alteration) -> Checked<()> {
        use syntax::Alteration as Written;
        if !self.catalogue.rules().has_alterations {
            let problem = "this network cannot drop, rename or change a table or a column, or gain a view or a comment";
            // It may have voted for newer rules, and this kind makes a client fetch the newest catalogue.
            return Err(self.span.mistake(problem, "that needs version 4 of the rules").of(ErrorKind::Unsupported));
        }
        match written {
            Written::Rename { table, column, to } => self.rename(table, column.as_ref(), to),
            Written::DropTables { names, if_exists, cascade } => self.drop_tables(names, *if_exists, *cascade),
            Written::DropViews { names, if_exists, cascade } => self.drop_views(names, *if_exists, *cascade),
            Written::DropColumn { table, column, if_exists, cascade } => {
                self.drop_column(table, column, *if_exists, *cascade)
            }
            Written::SetType { table, column, of_type } => self.widen(table, column, of_type),
            Written::SetDefault { table, column, default } => self.set_default(table, column, default.as_ref()),
            Written::DropNotNull { table, column } => self.drop_not_null(table, column),
            Written::AddColumn(added) => self.add_filled_column(added),
            Written::CreateView { name, query, or_replace } => self.create_view(name, *query, *or_replace),
            Written::Comment { relation, column, text } => {
                self.schema().comment(relation, column.as_ref(), text.as_deref())?;
                let (relation, column) = (relation.text.clone(), column.as_ref().map(|column| column.text.clone()));
                self.make(Alteration::Comment(Comment { relation, column, text: text.clone().unwrap_or_default() }))
            }
        }
    }

    pub fn make(&mut self, alteration: Alteration) -> Checked<()> {
        self.add(vec![SchemaEdit::Alter(alteration)])
    }

    /// A declared table that has not been dropped.
    pub fn table(&self, name: &Name) -> Checked<(TableId, Table)> {
        refuse_system_name(name)?;
        let (id, table) = find_stored_table(&self.catalogue, name)?;
        bind::refuse_dropped(table, name).map(|()| (id, table.clone()))
    }

    fn column(&self, table: &Name, column: &Name) -> Checked<(TableId, Table, ColumnId)> {
        let (id, table) = self.table(table)?;
        find_column(&table, column).map(|column| (id, table, column))
    }

    pub fn is_relation(&self, name: &str) -> bool {
        self.catalogue.find(name).is_some() || self.catalogue.annotations().view(name).is_some()
    }

    fn rename(&mut self, name: &Name, column: Option<&Name>, to: &Name) -> Checked<()> {
        let (id, table) = self.table(name)?;
        match column {
            Some(_) if table.column(&to.text).is_some() => return Err(taken("column", to)),
            None if self.is_relation(&to.text) => return Err(taken("table or view", to)),
            None => refuse_system_name(to)?,
            Some(_) => {}
        }
        let (from, column) =
            (column.unwrap_or(name).text.clone(), column.map(|it| find_column(&table, it)).transpose()?);
        self.make(Alteration::Rename(Renaming { table: id, column, from, to: to.text.clone() }))
    }

    fn widen(&mut self, table: &Name, name: &Name, written: &TypeName) -> Checked<()> {
        let (id, table, column) = self.column(table, name)?;
        let (old, kind) = (&table.columns[column.index()].kind, self.schema().find_type(written)?);
        if kind == *old {
            return Ok(());
        } else if !kind.widens(old) {
            let problem = format!("`{}` cannot change from {old} to {kind}, since no row is rewritten", name.text);
            let hint =
                "widen an integer, a VARCHAR or a NUMERIC's precision; or add a column, fill it, and drop this one";
            return Err(written.name.span.unsupported(&problem, hint));
        }
        let overflows = |rule: &&troth_model::Rule| match &rule.kind {
            RuleKind::Check(check) | RuleKind::TextCheck { condition: check, .. } => {
                has_narrow_arithmetic(check, column)
            }
            RuleKind::Balance(balance) => balance.figures.iter().any(|it| has_narrow_arithmetic(&it.condition, column)),
            _ => false,
        };
        if let Some(rule) = table.all_rules().find(overflows) {
            let problem = format!("the constraint {} computes with `{}` in its old type", rule.name, name.text);
            return Err(name.span.unsupported(&problem, "drop it before this statement, and add it again after"));
        }
        let before = self.catalogue.clone();
        let is_integer = kind.is_integer();
        self.make(Alteration::Widen { table: id, column, kind })?;
        // A view's binding holds no types, and a sum of BIGINTs is divided otherwise than one of INTs.
        let plan = |view: &str, catalogue| Some(plan_of_view(view, catalogue, &before)?.without_types(&before));
        let mut views = before.annotations().listed_views().filter(|_| is_integer);
        views.find(|view| plan(&view.name, &before) != plan(&view.name, &self.catalogue)).map_or(Ok(()), |view| {
            let problem = format!("the view {} computes with `{}` in its old type", view.name, name.text);
            Err(name.span.unsupported(&problem, "drop it before this statement, and add it again after"))
        })
    }

    fn set_default(&mut self, table: &Name, name: &Name, written: Option<&Expr>) -> Checked<()> {
        let (id, table, column) = self.column(table, name)?;
        let old = &table.columns[column.index()];
        if old.is_identity() {
            return Err(name.span.unsupported("an identity column cannot have another default", "add a column"));
        }
        let default = self.default_of(old, written)?;
        self.make(Alteration::SetDefault { table: id, column, default })
    }

    fn default_of(&self, column: &Column, written: Option<&Expr>) -> Checked<Value> {
        let written = written.filter(|written| !matches!(written.form, Form::Null));
        written.map_or(Ok(Value::Null), |it| self.schema().binder(self.catalogue.rules()).stored(it, column))
    }

    /// The summaries of an index have no place for NULLs of a column that had none, so such an index is built again.
    fn drop_not_null(&mut self, table: &Name, name: &Name) -> Checked<()> {
        let (id, mut table, column) = self.column(table, name)?;
        let checks = table.all_rules().filter(|rule| rule.kind == RuleKind::not_null(column));
        let checks =
            checks.filter(|rule| rule.name.trim_end_matches(|c: char| c.is_ascii_digit()).ends_with("_not_null"));
        self.add(checks.map(|rule| SchemaEdit::DropRules { table: id, name: rule.name.clone() }).collect())?;
        if table.columns[column.index()].nullable {
            return Ok(());
        }
        let (mut dropped, mut rebuilt) = (Vec::new(), Vec::new());
        while let Some(index) = table.relying_on_not_null(column).map(String::from) {
            let place = table.indexes.iter().position(|own| own.name == index && !own.is_dropped()).unwrap_or_default();
            let is_needed = |rule: &troth_model::Rule| {
                let needs = rule.kind.index_columns(&table);
                needs.is_some_and(|(leading, summarised)| table.indexes[place].serves(&table, &leading, &summarised))
            };
            if place == 0 || table.indexes[place].is_view() || table.all_rules().any(is_needed) {
                let problem = format!("{index} relies on `{}` never being NULL", name.text);
                let hint = match place {
                    0 => "add a column, fill it, and drop this one",
                    _ => "drop it and any constraint that it serves before this statement, and add them again after",
                };
                return Err(name.span.unsupported(&problem, hint));
            }
            dropped.push(SchemaEdit::DropIndex { table: id, index: place as u8 });
            rebuilt.push(table.indexes[place].clone());
            table.indexes[place].state = IndexState::Dropped;
        }
        self.add(dropped)?;
        self.make(Alteration::DropNotNull { table: id, column })?;
        let table = &self.catalogue.tables()[usize::from(id.0)];
        let rebuilt = rebuilt.iter().filter_map(|index| table.index_like(index));
        self.add(rebuilt.map(|index| SchemaEdit::CreateIndex { table: id, index }).collect())
    }

    /// Without a default, the column is NULL in the rows that exist, and NOT NULL is a constraint that a job checks.
    fn add_filled_column(&mut self, written: &AddColumn) -> Checked<()> {
        let ((id, table), name) = (self.table(&written.table)?, &written.column.name);
        if table.column(&name.text).is_some() {
            return if written.if_not_exists { Ok(()) } else { Err(taken("column", name)) };
        }
        table::check_room_for_column(&table, name)?;
        let mut column = Column::optional(&name.text, self.schema().find_type(&written.column.of_type)?);
        let (mut is_required, mut others) = (false, Vec::new());
        for constraint in &written.constraints {
            match &constraint.rule {
                Rule::Default(_, value) => column.default = self.default_of(&column, Some(value))?,
                Rule::Nullable(_, is_nullable) => is_required |= !is_nullable,
                Rule::Check(_) | Rule::Unique(_) | Rule::ForeignKey { .. } => others.push(constraint),
                _ => {
                    return Err(constraint
                        .span
                        .unsupported("an added column cannot have this", "declare it in CREATE TABLE"));
                }
            }
        }
        if column.has_generated_default() || !table.has_room_for_fill(&column.default) {
            let problem = format!(
                "the default of an added column must be a constant, and a table's such defaults have at most {} bytes",
                Table::FILL_BYTES_MAX
            );
            return Err(name.span.unsupported(&problem, "add it with a short constant, and then SET DEFAULT"));
        } else if column.default == Value::Null {
            self.add(vec![SchemaEdit::AddColumn { table: id, column }])?;
        } else {
            self.make(Alteration::AddColumn { table: id, column: Column { nullable: !is_required, ..column } })?;
        }
        let mut schema = self.schema();
        let (kept, mut table) = (schema.tables.clone(), schema.tables[usize::from(id.0)].clone());
        others.into_iter().try_for_each(|constraint| schema.constrain(id, &mut table, constraint))?;
        schema.tables[usize::from(id.0)] = table;
        if is_required {
            schema.require_column(&written.table, name)?;
        }
        check_references(schema.tables.clone(), self.catalogue.tables(), self.span)?;
        self.add(schema.added_to(&kept))
    }

    fn create_view(&mut self, name: &Name, span: Span, or_replace: bool) -> Checked<()> {
        refuse_system_name(name)?;
        if or_replace && self.catalogue.annotations().view(&name.text).is_some() {
            self.drop_views(std::slice::from_ref(name), false, false)?;
        } else if self.is_relation(&name.text) {
            return Err(taken("table or view", name));
        }
        let (query, binder) = (&self.text[span.start..span.end], self.schema().binder(self.catalogue.rules()));
        let (columns, _) = bind::declared_view(binder, query, &self.catalogue).map_err(|it| it.shifted(span.start))?;
        self.make(Alteration::CreateView { name: name.text.clone(), columns, query: query.into() })
    }
}

/// Whether `condition` computes with the column in fewer than 64 bits.
fn has_narrow_arithmetic(condition: &Condition, column: ColumnId) -> bool {
    fn is_narrow(expression: &Expression, column: ColumnId) -> bool {
        match expression {
            Expression::Bounded(Width::Bits16 | Width::Bits32, ..) => expression.mentions(column),
            Expression::Bounded(.., left, right) | Expression::Arithmetic(_, left, right) => {
                is_narrow(left, column) || is_narrow(right, column)
            }
            Expression::StartOf(_, inner) => is_narrow(inner, column),
            Expression::Column(_) | Expression::Value(_) | Expression::Call(..) => false,
        }
    }
    match condition {
        Condition::And(parts) | Condition::Or(parts) => parts.iter().any(|part| has_narrow_arithmetic(part, column)),
        Condition::Not(inner) => has_narrow_arithmetic(inner, column),
        Condition::Formula(left, _, right) => is_narrow(left, column) || is_narrow(right, column),
        _ => false,
    }
}
