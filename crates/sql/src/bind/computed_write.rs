//! A write that reads other rows, or computes what validators cannot. It becomes a query, whose rows say what to write.

use troth_model::{Catalogue, ColumnId, Condition, Expression, Moment, Statement, Table, Value};

use super::value::mismatch;
use super::write::{check_width, chosen_identity, default_of, inserted_columns, writable};
use super::write_plan::{computed_for, needs_query};
use super::{Binder, find_columns};
use crate::callee::Callee;
use crate::error::{Checked, Span};
use crate::syntax::{Assigned, Insert, Item, Name, Select, Target};
use crate::write_plan::{Layout, Source};
use crate::{Command, Formula, Kind, Plan, WritePlan};

impl<'a> Binder<'a> {
    pub(super) fn computed_insert(&self, insert: &'a Insert, catalogue: &'a Catalogue) -> Checked<Command> {
        let (id, table) = writable(catalogue, &insert.table)?;
        let (rows, source) = match &insert.query {
            Some(select) => self.selected_rows(insert, select, table, catalogue)?,
            None => self.computed_rows(insert, table, catalogue)?,
        };
        self.finish_insert(insert, Statement::Insert { table: id, rows }, Some(source), catalogue)
    }

    /// `INSERT ... VALUES`. The query has one row, with all the values that are not constant.
    fn computed_rows(
        &self,
        insert: &Insert,
        table: &Table,
        catalogue: &'a Catalogue,
    ) -> Checked<(Vec<Vec<Value>>, Source)> {
        let mut computed = Vec::new();
        let rows = self.blank().inserted_rows(insert, table, &mut |row, column, expr, mistake| {
            computed.push((row, column, expr));
            if needs_query(&mistake) { Ok(Value::Null) } else { Err(mistake) }
        })?;
        let rest = Select { span: insert.table.span, ..Select::default() };
        let query = self.blank().query_for_write(&insert.with, &rest, catalogue, &mut |this| {
            let values = computed.iter().map(|&(_, id, expr)| {
                let column = &table.columns[id.index()];
                Ok(computed_for(this.convertible(expr, &Kind::of(&column.kind))?, column))
            });
            values.collect()
        })?;
        let cells = computed.into_iter().map(|(row, column, _)| (row, column)).collect();
        Ok((rows, Source { query, layout: Layout::Cells(cells) }))
    }

    /// `INSERT ... SELECT`. The one row that this returns has the defaults.
    fn selected_rows(
        &self,
        insert: &Insert,
        select: &Select,
        table: &Table,
        catalogue: &'a Catalogue,
    ) -> Checked<(Vec<Vec<Value>>, Source)> {
        let places = inserted_columns(insert, table)?;
        let columns = Vec::from_iter(places.iter().map(|&place| &table.declared()[place]));
        let (query, kinds) = self.blank().query_for_insert(&insert.with, select, &columns, catalogue)?;
        check_width(insert, table, kinds.len(), kinds.len(), select.span)?;
        let mut values = Vec::new();
        let mut row = vec![None; table.declared().len()];
        for (slot, ((place, column), kind)) in places.into_iter().zip(columns).zip(kinds).enumerate() {
            let wanted = Kind::of(&column.kind);
            let Some(kind) = kind else {
                self.require_generated_values(select.span)?;
                row[place] = Some(Value::PLACEHOLDER);
                continue;
            };
            if column.is_identity() {
                return Err(chosen_identity(column, select.span));
            } else if kind.with(&wanted).is_none() || kind == Kind::Float {
                return Err(mismatch(select.span, &kind, &wanted));
            }
            let typed = (Formula::Slot(slot), kind);
            self.check_conversion(&typed, &wanted, select.span)?;
            values.push((ColumnId((ColumnId::HIDDEN + place) as u8), computed_for(typed, column)));
            row[place] = Some(Value::Null);
        }
        let row = row.into_iter().zip(table.declared()).map(|(value, column)| {
            let value = value.map_or_else(|| default_of(column, select.span), Ok)?;
            self.check_zone_of(&value, column, select.span).map(|()| value)
        });
        Ok((vec![row.collect::<Checked<_>>()?], Source { query, layout: Layout::Rows(values) }))
    }

    /// An UPDATE, or a DELETE if `set` is empty. See [`Layout::Replaced`] for what its query gives.
    pub(super) fn computed_replacement(
        &self,
        target: &Target,
        set: &[(Name, Assigned)],
        returning: &[Item],
        catalogue: &'a Catalogue,
    ) -> Checked<Command> {
        let (id, table) = writable(catalogue, &target.table)?;
        let assigned = find_columns(table, set.iter().map(|(name, _)| name))?;
        let mut fixed: Vec<(ColumnId, Expression)> = Vec::new();
        let mut computed = Vec::new();
        let mut returned = Plan::EMPTY;
        let mut joined = Vec::new();
        let cascades_home =
            catalogue.cascades_from(id, Some(assigned.clone()).filter(|_| !set.is_empty())).contains(&id);
        let query = self.blank().query_for_write(&target.rows.with, &target.rows, catalogue, &mut |this| {
            returned = this.returning(returning)?;
            let is_changed = |slot: usize| {
                (!set.is_empty() && slot < ColumnId::HIDDEN) || assigned.iter().any(|column| column.index() == slot)
            };
            for output in &mut returned.outputs {
                this.take_joined(output, table.columns.len(), &is_changed, &mut joined, target.table.span)?;
            }
            // The history would show the rows of a cascade too, so the rows to return must come from the query.
            if !returning.is_empty() && cascades_home {
                joined.push(Formula::NULL);
            }
            let mut outputs = Vec::from_iter((0..table.columns.len()).map(Formula::Slot));
            // A query that reads versions cannot show its transaction's writes.
            if !set.is_empty() || returned.outputs.iter().all(|output| output.reads_only(&|slot| slot != 0)) {
                outputs[ColumnId::SINCE.index()] = Formula::NULL;
            }
            outputs.extend_from_slice(&joined);
            for (&id, (_, assigned)) in assigned.iter().zip(set) {
                let column = &table.columns[id.index()];
                let wanted = Kind::of(&column.kind);
                // What reads no row is left to validators, so that `now()` means what it does in any other UPDATE.
                let for_validators = Binder { knows_time: true, ..this.blank() }.assigned(assigned, column);
                let typed = match (for_validators, assigned) {
                    (Ok(value), _) => {
                        fixed.push((id, value));
                        continue;
                    }
                    (Err(mistake), _) if column.is_identity() => return Err(mistake),
                    (Err(mistake), Assigned::Default(_)) => return Err(mistake),
                    (_, Assigned::Value(expr)) => this.convertible(expr, &wanted)?,
                    (_, Assigned::Selected { query, place, width }) => {
                        this.column_of_subquery(query, *place, *width, &wanted)?
                    }
                };
                computed.push(id);
                outputs.push(computed_for(typed, column));
            }
            Ok(outputs)
        })?;
        let span = target.table.span;
        if query.as_of != Moment::Now {
            return Err(span.unsupported("a write cannot choose its rows AS OF another moment", "query that one first"));
        }
        // Each row would get a statement of its own, whose cascade could change the rows of the later ones.
        if cascades_home && !computed.is_empty() {
            let problem = "an UPDATE that cascades into its own table can set only what validators compute";
            return Err(span.unsupported(problem, "query the values first, and give them as constants"));
        }
        let condition = Condition::Or(Vec::new());
        let statement = match set {
            [] => Statement::Delete { table: id, condition },
            _ => Statement::Update { table: id, set: fixed, condition },
        };
        let source = Some(Source { query, layout: Layout::Replaced { joined: joined.len(), computed } });
        let Plan { headings, outputs, .. } = returned;
        let plan = WritePlan { source, headings, outputs, ..WritePlan::new(id, table, self.rules, statement) };
        if !plan.can_return_after_commit() {
            let problem = "RETURNING cannot show another table's values, or a subquery's, beside now() or _since";
            return Err(span.unsupported(problem, "give the time as a parameter"));
        }
        Ok(self.planned(plan))
    }

    /// Moves whatever `output` needs beyond the written row, which has `width` columns, to `joined`. The output then reads
    /// that from the slots after the row's.
    fn take_joined(
        &mut self,
        output: &mut Formula,
        width: usize,
        is_changed: &dyn Fn(usize) -> bool,
        joined: &mut Vec<Formula>,
        span: Span,
    ) -> Checked<()> {
        let is_pending = |part: &Formula| part.callee().is_some_and(Callee::is_pending);
        if output.reads_only(&|slot| slot < width) && !output.has(&is_pending) {
            return Ok(());
        } else if output.reads_only(&|slot| !is_changed(slot)) {
            joined.push(std::mem::replace(output, Formula::Slot(width + joined.len())));
            return Ok(());
        } else if output.has(&is_pending) || self.reads_float(output) {
            let problem = "RETURNING cannot compute with both a new value and a subquery, now() or a DOUBLE PRECISION";
            return Err(span.unsupported(problem, "return them side by side"));
        }
        fn move_slots(formula: &mut Formula, width: usize, joined: &mut Vec<Formula>) {
            match formula {
                Formula::Slot(slot) if *slot >= width => {
                    joined.push(std::mem::replace(formula, Formula::Slot(width + joined.len())));
                }
                _ => formula.parts_mut().iter_mut().for_each(|part| move_slots(part, width, joined)),
            }
        }
        move_slots(output, width, joined);
        Ok(())
    }
}
