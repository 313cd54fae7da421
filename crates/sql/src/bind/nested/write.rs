//! The compound query from which a write is computed.

use troth_model::{Catalogue, Column, Type};

use super::{Bound, check_places, window};
use crate::bind::Binder;
use crate::bind::value::{Typed, mismatch};
use crate::callee::Callee;
use crate::error::Checked;
use crate::relation::{Block, Input, Origin, Relation, Subquery, Test};
use crate::syntax::{CommonTable, Expr, Form, Item, Select};
use crate::{Formula, Heading, Kind, Plan};

impl<'a> Binder<'a> {
    /// A query with the FROM and the WHERE of `rows`, and the outputs that `select` binds.
    pub(in crate::bind) fn query_for_write(
        self,
        with: &[CommonTable],
        rows: &Select,
        catalogue: &'a Catalogue,
        select: &mut dyn FnMut(&mut Self) -> Checked<Vec<Formula>>,
    ) -> Checked<Plan> {
        self.compound_of(catalogue, &mut |this| {
            this.within_query(rows.span, &mut |this| {
                this.common_tables(with)?;
                let mut block = Block { from: this.from(rows)?, plan: Plan::EMPTY, distinct_on: 0 };
                block.plan.filter = keeping_errors(this.optional(rows.filter.as_ref())?);
                block.plan.outputs = select(this)?;
                if block.plan.outputs.is_empty() {
                    block.plan.outputs.push(Formula::NULL);
                }
                block.plan.outputs.iter().try_for_each(|output| window::forbid(output, rows.span))?;
                check_places(&mut block, rows.span)?;
                let headings = raw_headings(block.plan.outputs.len());
                Ok((Relation::Select(block.into()), headings))
            })
        })
    }

    /// The query whose values go into `columns`, and the type of each. One that is `gen_random_uuid()` has none.
    pub(in crate::bind) fn query_for_insert(
        self,
        with: &[CommonTable],
        select: &Select,
        columns: &[&Column],
        catalogue: &'a Catalogue,
    ) -> Checked<(Plan, Vec<Option<Kind>>)> {
        let mut kinds = Vec::new();
        let listed =
            select.items.iter().map_while(|item| if let Item::Value { value, .. } = item { Some(value) } else { None });
        let listed = Vec::from_iter(listed.zip(columns));
        let is_new_uuid = |&(value, column): &(&Expr, &&Column)| {
            column.kind == Type::Uuid
                && !select.distinct
                && matches!(&value.form, Form::Call(call) if call.function.text == "gen_random_uuid")
        };
        let plan = self.compound_of(catalogue, &mut |this| {
            this.nesting().inserted_uuids = listed.iter().filter(|it| is_new_uuid(it)).map(|it| it.0.span).collect();
            this.common_tables(with)?;
            // As in PostgreSQL, a parameter, a NULL or a quoted text in the list takes the type of its column.
            for (value, column) in &listed {
                if this.is_untyped_parameter(value) {
                    this.value(value, &Kind::of(&column.kind))?;
                }
            }
            let mut bound = this.query(select)?;
            let wanted = columns.iter().map(|column| Heading { name: String::new(), kind: Kind::of(&column.kind) });
            let wanted = Vec::from_iter(wanted.take(bound.headings.len()));
            if wanted.len() == bound.headings.len() {
                this.type_literals(select, &mut bound, &wanted)?;
            }
            let headings = raw_headings(bound.headings.len());
            let own = bound.headings.into_iter().enumerate();
            kinds = own.map(|(n, it)| Some(it.kind).filter(|_| !listed.get(n).is_some_and(is_new_uuid))).collect();
            Ok(Bound { headings, ..bound })
        })?;
        Ok((plan, kinds))
    }

    /// The value at `place` in the only row of a subquery, for a column of the type `wanted`.
    pub(in crate::bind) fn column_of_subquery(
        &mut self,
        select: &Select,
        place: usize,
        width: usize,
        wanted: &Kind,
    ) -> Checked<Typed> {
        let mut bound = self.query_of_width(select, width)?;
        let kind = bound.headings.swap_remove(place).kind;
        if kind.with(wanted).is_none() || kind == Kind::Float {
            return Err(mismatch(select.span, &kind, wanted));
        }
        let arguments = (0..bound.arguments.len()).map(|n| Callee::Argument(n).of(Vec::new())).collect();
        let all = Origin::Derived { relation: bound.relation.into(), arguments, slots: 0..width };
        let plan = Plan { outputs: vec![Formula::Slot(place)], ..Plan::EMPTY };
        let relation =
            Relation::Select(Block { from: Input::product([all.into()], Vec::new()), plan, distinct_on: 0 }.into());
        let typed = (Callee::Subquery(Subquery { relation, test: Test::Value }).of(bound.arguments), kind);
        self.check_conversion(&typed, wanted, select.span).map(|()| typed)
    }

    pub(in crate::bind) fn reads_float(&mut self, formula: &Formula) -> bool {
        let mut floats = self.nesting().scope.columns.iter().filter(|column| column.heading.kind == Kind::Float);
        floats.any(|column| formula.has(&|part| *part == column.formula))
    }
}

/// Overflow and division by zero fail a write, whereas a scan would take them for NULL. So the parts of its WHERE that compute
/// on columns stay with the client.
fn keeping_errors(filter: Formula) -> Formula {
    let may_fail = |part: &Formula| {
        matches!(part, Formula::Arithmetic(..) | Formula::Numeric(..) | Formula::Within(..))
            && !part.reads_only(&|_| false)
    };
    let keep = |part: Formula| if part.has(&may_fail) { Callee::OnClient.of(vec![part]) } else { part };
    Formula::And(filter.conjuncts().into_iter().map(keep).collect())
}

/// The headings under which a query shows each value as it was computed.
fn raw_headings(count: usize) -> Vec<Heading> {
    vec![Heading { name: "value".into(), kind: Kind::INTEGER }; count]
}
