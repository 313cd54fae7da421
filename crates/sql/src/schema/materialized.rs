//! CREATE and DROP MATERIALIZED VIEW. Validators keep the totals that the view's own query asks its table for.

use troth_model::{
    Bucket, Catalogue, Condition, DeclaredView, Grouping, Index, IndexState, MaterializedView, Moment, SchemaEdit,
    Table, TableId, Totals, UnsoundView, Versions,
};

use super::{Schema, is_named, refuse_system_name, taken};
use crate::error::{Checked, ErrorKind, Span};
use crate::pushdown::Lowering;
use crate::syntax::{DropIndex, Name};
use crate::{Aggregation, Formula, Plan, bind};

/// A problem and its hint.
type Refusal = (String, String);

impl Schema {
    /// Reads the view whose query lies at `span` in `text`, and returns it with its table. `catalogue` has all that it may use.
    pub(super) fn declare_view(
        &self,
        name: &Name,
        text: &str,
        span: Span,
        catalogue: &Catalogue,
    ) -> Checked<(TableId, DeclaredView)> {
        if !self.rules.has_materialized_views {
            let mistake =
                name.span.mistake("this network has no materialized views", "they need version 4 of the rules");
            // A running network may have voted for them, and that kind makes a client fetch the newest catalogue.
            return Err(mistake.of(if self.is_proposal { ErrorKind::UnknownTable } else { ErrorKind::Unsupported }));
        }
        refuse_system_name(name)?;
        let mut indexes = catalogue.tables().iter().flat_map(|table| &table.indexes);
        if catalogue.find(&name.text).is_some()
            || catalogue.annotations().view(&name.text).is_some()
            || indexes.any(|index| is_named(index, &name.text))
        {
            return Err(taken("table, view or index", name));
        }
        let query = &text[span.start..span.end];
        let (columns, plan) = bind::declared_view(self.binder_for_validators(self.rules), query, catalogue)
            .map_err(|mistake| mistake.shifted(span.start))?;
        let (table, totals, condition) = kept_for(&plan, catalogue)
            .map_err(|(problem, hint)| span.mistake(problem, hint).of(ErrorKind::Unsupported))?;
        Ok((table, DeclaredView { name: name.text.clone(), totals, condition, columns, query: query.into() }))
    }

    pub(super) fn drop_materialized_view(
        &mut self,
        DropIndex { name, if_exists }: &DropIndex,
    ) -> Checked<Option<SchemaEdit>> {
        for (id, table) in (0..).map(TableId).zip(&mut self.tables) {
            let Some((index, _)) = table.materialized_views().find(|(_, view)| view.name == name.text) else {
                continue;
            };
            table.indexes[usize::from(index)].state = IndexState::Dropped;
            self.annotations.drop_view(&name.text);
            return Ok(Some(SchemaEdit::DropMaterializedView { table: id, index }));
        }
        let problem = format!("there is no materialized view `{}`", name.text);
        if *if_exists {
            Ok(None)
        } else {
            Err(name.span.mistake(problem, "\\dt lists the views").of(ErrorKind::UnknownTable))
        }
    }
}

fn refusal(problem: &str, hint: &str) -> Refusal {
    (format!("a materialized view {problem}"), hint.into())
}

/// The table, the totals and the condition that validators must keep for a view that has this `plan`.
fn kept_for(plan: &Plan, catalogue: &Catalogue) -> Result<(TableId, Totals, Option<Condition>), Refusal> {
    let ([source], Some(aggregation), None) = (&plan.sources[..], &plan.aggregation, &plan.compound) else {
        return Err(refusal("holds the counts and sums of one table's groups", "use GROUP BY, or an ordinary view"));
    };
    let table = &catalogue.tables()[usize::from(source.scan.table.0)];
    if table.is_system() || plan.as_of != Moment::Now || source.scan.versions != Versions::Live {
        return Err(refusal("holds the live rows of a declared table", "use an ordinary view"));
    } else if table.indexes.len() == Catalogue::INDEXES_MAX {
        let problem = format!("a table has at most {} indexes and materialized views", Catalogue::INDEXES_MAX);
        return Err((problem, "declare fewer; dropped ones count too".into()));
    }
    let condition = &source.scan.condition;
    if plan.filter != Formula::TRUE || !Index::may_have(condition) {
        return Err(refusal(
            "needs a short condition that servers can test",
            "use a few comparisons of declared columns",
        ));
    }
    let Some(asked) = source.scan.only_totals() else {
        return Err(refusal("by the primary key would have a group for each row", "use an index"));
    };
    let totals = Totals {
        group_by: asked.group_by.clone(),
        measures: MaterializedView::measures_for(table, &asked.measures),
        ..Totals::default()
    };
    MaterializedView::check(table, &totals, condition).map_err(|why| explain(why, table))?;
    if !totals.group_by.iter().all(|by| is_as_written(by, aggregation, &Lowering(source.slots.clone()))) {
        return Err(explain(UnsoundView::Key, table));
    }
    Ok((source.scan.table, totals, (*condition != Condition::TRUE).then(|| condition.clone())))
}

/// The planner groups by each value of a column that some other expression reads. A view of those could be as large as its table,
/// which its author would not expect.
fn is_as_written(by: &Grouping, Aggregation { keys, aggregates, .. }: &Aggregation, lowering: &Lowering) -> bool {
    let distinct = aggregates.iter().filter(|aggregate| aggregate.distinct).map(|aggregate| &aggregate.argument);
    by.bucket != Bucket::Value || keys.iter().chain(distinct).any(|formula| lowering.cell(formula) == Some(by.column))
}

fn explain(why: UnsoundView, table: &Table) -> Refusal {
    match why {
        UnsoundView::Size => refusal(
            &format!(
                "has from 1 to {} keys, and at most {} counts and sums",
                MaterializedView::KEYS_MAX,
                MaterializedView::MEASURES_MAX
            ),
            "for a total without GROUP BY, use an index that INCLUDEs the column",
        ),
        UnsoundView::NullableKey(column) => {
            let name = crate::quoted_name(&table.columns[column.index()].name);
            refusal(&format!("cannot group by {name}, which may be NULL"), &format!("add WHERE {name} IS NOT NULL"))
        }
        UnsoundView::Key => refusal(
            "groups and adds up only declared columns",
            "group by a column, a period such as month(at) or a comparison such as amount < 0, and sum plain columns",
        ),
        UnsoundView::Measure => refusal(
            "keeps only count, sum and avg of columns",
            "compute with the sums, as in sum(amount) / 100, and use an index for min and max",
        ),
    }
}
