//! Chooses how a write is worked out, and binds `ON CONFLICT` and `RETURNING`, which turn a write into a [`WritePlan`].

use troth_model::{Catalogue, Column, ColumnId, Expression, Rule, RuleKind, Statement, Table, Value};

use super::value::Typed;
use super::{Binder, find_columns, find_stored_table};
use crate::error::{Checked, ErrorKind, Mistake, Span, one_of};
use crate::syntax::{self, Assigned, ConflictTarget, Delete, Insert, Item, Name, Update};
use crate::write_plan::{Assignment, DoUpdate, OnConflict, Source};
use crate::{Command, Formula, Kind, Plan, WritePlan, pushdown};

impl<'a> Binder<'a> {
    /// An INSERT, an UPDATE or a DELETE. It stays a function so that crates/wasm/deferred.txt can name it.
    #[inline(never)]
    pub(super) fn write(self, written: &'a syntax::Statement, catalogue: &'a Catalogue) -> Checked<Command> {
        let has_query = match written {
            syntax::Statement::Insert(insert) => !insert.with.is_empty() || insert.query.is_some(),
            syntax::Statement::Update(Update { target, .. }) | syntax::Statement::Delete(Delete { target, .. }) => {
                !target.rows.with.is_empty() || !target.rows.joins.is_empty()
            }
            _ => unreachable!("no other statement writes rows"),
        };
        let declared = self.unbound.cloned();
        match (!has_query).then(|| self.write_for_validators(written, catalogue)) {
            Some(Ok(command)) => return Ok(command),
            Some(Err(mistake)) if !needs_query(&mistake) => return Err(mistake),
            // The network may have newer rules by now, under which `now()` is the date of the write's own block.
            Some(Err(mistake)) if mistake.kind() == ErrorKind::UnknownFunction && !self.rules.has_generated_values => {
                return Err(mistake);
            }
            _ => self.unbound.into_iter().zip(declared).for_each(|(unbound, declared)| unbound.reset_to(&declared)),
        }
        match written {
            syntax::Statement::Insert(insert) => self.computed_insert(insert, catalogue),
            syntax::Statement::Update(it) => self.computed_replacement(&it.target, &it.set, &it.returning, catalogue),
            syntax::Statement::Delete(it) => self.computed_replacement(&it.target, &[], &it.returning, catalogue),
            _ => unreachable!("no other statement writes rows"),
        }
    }

    /// A write whose values and condition validators can evaluate.
    fn write_for_validators(&self, written: &'a syntax::Statement, catalogue: &'a Catalogue) -> Checked<Command> {
        let (statement, target, returning) = match written {
            syntax::Statement::Insert(insert) => {
                return self.finish_insert(insert, self.blank().insert(insert, catalogue)?, None, catalogue);
            }
            syntax::Statement::Update(update) => {
                // A parameter takes the first type that it meets, and PostgreSQL reads WHERE and RETURNING before SET.
                if self.unbound.is_some() && !update.returning.is_empty() {
                    let mut first = self.blank();
                    first.target(&update.target, catalogue)?;
                    first.returning(&update.returning)?;
                }
                (self.blank().update(update, catalogue)?, &update.target, &update.returning)
            }
            syntax::Statement::Delete(it) => (self.blank().delete(it, catalogue)?, &it.target, &it.returning),
            _ => unreachable!("no other statement writes rows"),
        };
        if returning.is_empty() {
            return Ok(Command::Write(vec![statement].into()));
        }
        let (table_id, table) = find_stored_table(catalogue, &target.table)?;
        if catalogue.cascades_of(&statement).contains(&table_id) {
            return Err(target
                .table
                .span
                .unsupported("the history cannot tell these rows from a cascade's", "ask a query"));
        }
        self.with_returning(WritePlan::new(table_id, table, self.rules, statement), &target.called, table, returning)
    }

    /// Binds the clauses that follow the rows of an INSERT.
    pub(super) fn finish_insert(
        &self,
        insert: &'a Insert,
        statement: Statement,
        source: Option<Source>,
        catalogue: &'a Catalogue,
    ) -> Checked<Command> {
        if insert.on_conflict.is_none() && insert.returning.is_empty() && source.is_none() {
            return Ok(Command::Write(vec![statement].into()));
        }
        let (table_id, table) = find_stored_table(catalogue, &insert.table)?;
        let called = insert.alias.as_ref().unwrap_or(&insert.table);
        let on_conflict = match (&insert.on_conflict, &statement) {
            (Some(conflict), Statement::Insert { rows, .. }) => Some(self.on_conflict(conflict, called, table, rows)?),
            _ => None,
        };
        let set = on_conflict.iter().flat_map(|conflict| &conflict.update).flat_map(|update| &update.set);
        if catalogue.cascades_from(table_id, Some(set.map(|(column, _)| *column).collect())).contains(&table_id) {
            return Err(called.span.unsupported("this DO UPDATE would cascade into its own table", "use an UPDATE"));
        }
        let plan = WritePlan { on_conflict, source, ..WritePlan::new(table_id, table, self.rules, statement) };
        self.with_returning(plan, called, table, &insert.returning)
    }

    fn with_returning(&self, plan: WritePlan, called: &'a Name, table: &'a Table, items: &[Item]) -> Checked<Command> {
        let mut binder = self.blank();
        binder.see(&called.text, table);
        let Plan { headings, outputs, .. } = binder.returning(items)?;
        let plan = WritePlan { headings, outputs, ..plan };
        if plan.source.is_none() && !pushdown::fits_in_request(&plan.read()) {
            let problem = "this write names too many rows to read them first";
            return Err(called.span.mistake(problem, "send it as several statements").of(ErrorKind::TooComplex));
        }
        Ok(self.planned(plan))
    }

    pub(super) fn planned(&self, plan: WritePlan) -> Command {
        let labels_as_text = self.labels_as_text.map(|noted| noted.borrow().clone()).unwrap_or_default();
        Command::PlannedWrite(WritePlan { labels_as_text, ..plan }.into())
    }

    pub(super) fn returning(&mut self, items: &[Item]) -> Checked<Plan> {
        let mut plan = Plan::EMPTY;
        for item in items {
            if let Item::Value { value, .. } = item
                && self.is_untyped_parameter(value)
            {
                self.deferred(value, &Kind::TEXT)?;
            }
            let span = self.item(item, &mut plan)?;
            if !plan.windows.is_empty() {
                return Err(span.mistake("RETURNING cannot have a window", "use a query").of(ErrorKind::Grouping));
            } else if plan.outputs.len() > super::select::LIST_MAX {
                return Err(span.mistake("this list is too long", "shorten it").of(ErrorKind::TooComplex));
            }
        }
        Ok(plan)
    }

    fn on_conflict(
        &self,
        written: &syntax::OnConflict,
        called: &'a Name,
        table: &'a Table,
        rows: &[Vec<Value>],
    ) -> Checked<OnConflict> {
        let (arbiters, span) = (arbiters(&written.target, table, written.span)?, written.span);
        let placeholders = |id: &ColumnId| {
            let (column, place) = (&table.columns[id.index()], id.index() - ColumnId::HIDDEN);
            rows.iter().filter(|values| column.is_placeholder(values[place].cell())).count()
        };
        let declared = (ColumnId::HIDDEN as u8..table.columns.len() as u8).map(ColumnId);
        let generated = Vec::from_iter(declared.filter(|id| placeholders(id) > 0));
        if arbiters.iter().flatten().any(|id| generated.contains(id) && table.columns[id.index()].kind.is_time()) {
            return Err(span.unsupported("this conflict depends on the time of the commit", "give the time as a value"));
        }
        let rests_on_constraints = matches!(written.target, ConflictTarget::Any) || arbiters[0] != table.primary_key;
        if written.set.is_empty() {
            return Ok(OnConflict { arbiters, rests_on_constraints, generated, update: None });
        } else if called.text == "excluded" {
            return Err(super::select::duplicate_alias(called));
        }

        let (mut for_client, mut for_validators) = (self.blank(), Binder { knows_time: true, ..self.blank() });
        for_validators.see(&called.text, table);
        for_client.see(&called.text, table);
        let excluded = for_client.see("excluded", table).start;
        let known = |formula: Formula| {
            let is_unknown = |slot| generated.iter().chain([&ColumnId::SINCE]).any(|id| excluded + id.index() == slot);
            let problem = "this reads a value of `excluded` that validators have yet to generate";
            let is_known = formula.reads_only(&|slot| !is_unknown(slot));
            if is_known {
                Ok(formula)
            } else {
                Err(span.unsupported(problem, "insert a value there, or set it to now()"))
            }
        };
        let mut set = Vec::new();
        let columns = find_columns(table, written.set.iter().map(|(name, _)| name))?;
        for (id, (_, assigned)) in columns.into_iter().zip(&written.set) {
            let column = &table.columns[id.index()];
            let takes_generated_time = |formula: &Formula| {
                *formula.unscaled().0 == Formula::Slot(excluded + id.index())
                    && column.kind.is_time()
                    && column.has_generated_default()
                    && placeholders(&id) == rows.len()
            };
            let assignment = match for_client.assigned_by_client(assigned, column) {
                None => Assignment::ByValidators(for_validators.assigned(assigned, column)?),
                Some(Ok(formula)) if takes_generated_time(&formula) => {
                    Assignment::ByValidators(for_validators.assigned(&Assigned::Default(span), column)?)
                }
                Some(Ok(Formula::Constant(constant))) if !constant.is_null() => {
                    Assignment::ByValidators(Expression::Value(self.fitting(&constant, column, span)?))
                }
                Some(Err(mistake)) if mistake.kind() == ErrorKind::UnknownFunction => {
                    Assignment::ByValidators(for_validators.assigned(assigned, column).map_err(|_| mistake)?)
                }
                Some(formula) => Assignment::ByClient(known(formula?)?),
            };
            set.push((id, assignment));
        }
        let filter = known(for_client.optional(written.filter.as_ref())?)?;
        Ok(OnConflict { arbiters, rests_on_constraints, generated, update: Some(DoUpdate { set, filter }) })
    }

    /// `None` for what is left to an UPDATE's own rules.
    fn assigned_by_client(&mut self, assigned: &Assigned, column: &Column) -> Option<Checked<Formula>> {
        match assigned {
            Assigned::Value(expr) if !column.is_identity() => {
                let typed = self.convertible(expr, &Kind::of(&column.kind));
                Some(typed.map(|typed| computed_for(typed, column)))
            }
            _ => None,
        }
    }
}

/// Whether a part of a write that has failed with `mistake` may be something that a query can compute.
pub(super) fn needs_query(mistake: &Mistake) -> bool {
    matches!(mistake.kind(), ErrorKind::Unsupported | ErrorKind::UnknownFunction)
}

/// The formula by which a client computes a value for `column`.
pub(super) fn computed_for(typed: Typed, column: &Column) -> Formula {
    let mut value = super::write::for_column(typed, column);
    check_periods(&mut value);
    value
}

/// A period would clamp a time that is beyond the calendar, and that must not be stored.
fn check_periods(formula: &mut Formula) {
    formula.parts_mut().iter_mut().for_each(check_periods);
    if let Formula::StartOf(_, time) = formula {
        **time = Formula::InCalendar(time.take().into());
    }
}

fn arbiters(target: &ConflictTarget, table: &Table, span: Span) -> Checked<Vec<Vec<ColumnId>>> {
    let mut keys = vec![(table.indexes[0].name.as_str(), &table.primary_key)];
    // Validators enforce a new UNIQUE before its job has checked the old rows. Those may still repeat a key, so it is no target.
    let is_enforced = |rule: &&Rule| matches!(target, ConflictTarget::Any) && table.can_enforce(&rule.kind);
    for rule in table.rules.iter().chain(table.unchecked_rules.iter().filter(is_enforced)) {
        match (&rule.kind, target) {
            (RuleKind::Unique(columns), _) => keys.push((&rule.name, columns)),
            (kind, ConflictTarget::Any) if kind.is_unique() => {
                let problem = format!("ON CONFLICT cannot use `{}`, which ignores letter case", rule.name);
                return Err(span.mistake(problem, "name the columns of another key").of(ErrorKind::Unsupported));
            }
            _ => {}
        }
    }
    let found = match target {
        ConflictTarget::Any => {
            let mut all = Vec::from_iter(keys.into_iter().map(|(_, columns)| columns.clone()));
            all.dedup();
            return Ok(all);
        }
        ConflictTarget::Constraint(name) => keys.iter().find(|(known, _)| *known == name.text),
        ConflictTarget::Columns(names) => {
            let named = find_columns(table, names)?;
            keys.iter().find(|(_, key)| key.len() == named.len() && named.iter().all(|column| key.contains(column)))
        }
    };
    found.map(|(_, columns)| vec![columns.to_vec()]).ok_or_else(|| {
        let problem = "no primary key or UNIQUE constraint matches this ON CONFLICT";
        span.mistake(problem, one_of(keys.iter().map(|(name, _)| *name))).of(ErrorKind::UnknownKey)
    })
}
