//! Turns a query into one for the versions of its rows that have begun or ended since some height.

use troth_model::{
    Catalogue, ColumnId, Comparison, Condition, Dependency, Height, Moment, Operator, Order, Rows, Table, TableId,
    Type, Version, Versions,
};

use crate::meaning::name_of;
use crate::{Formula, Heading, Kind, Plan, SqlError};

/// A query whose result changes only where a row of its one table does.
#[derive(Clone, Debug)]
pub struct ChangePlan(Plan);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("only a query for the present rows of one table can be watched, and this {0}")]
pub struct Unwatchable(pub &'static str);

impl ChangePlan {
    /// An `ORDER BY` is dropped, since it decides no row.
    pub fn new(mut plan: Plan, catalogue: &Catalogue) -> Result<Self, Unwatchable> {
        check_watchable(&plan)?;
        let scan = &mut plan.sources[0].scan;
        let table = catalogue.table(scan.table).ok_or(Unwatchable("reads no stored table"))?;
        scan.versions = Versions::All;
        scan.rows = Some(Rows { order: Order::total([], table, Versions::All), limit: None });
        plan.order.clear();
        plan.provenance = None;
        plan.read_in_order = false;
        // No state ever held a version that its own block replaced, so no expression may fail on one.
        let height = |column: ColumnId| {
            let sides = [Formula::Slot(column.index()), Formula::Constant((1i64 << Version::POSITION_BITS).into())];
            Formula::Arithmetic(Operator::Divide, sides.into())
        };
        let is_passing = Formula::Compare(Comparison::Equal, [ColumnId::SINCE, ColumnId::UNTIL].map(height).into());
        plan.filter = Formula::Case(vec![is_passing, Formula::NULL, plan.filter]);
        for column in [ColumnId::SINCE, ColumnId::UNTIL] {
            plan.outputs.push(Formula::Slot(column.index()));
            plan.headings.push(Heading { name: table.columns[column.index()].name.clone(), kind: Kind::INTEGER });
        }
        Ok(Self(plan))
    }

    pub fn lacks_labels_of(&self, catalogue: &Catalogue) -> bool {
        self.0.lacks_labels_of(catalogue)
    }

    /// Whether it reads as NULL the marks of a column that has gained them in `catalogue`.
    pub fn lacks_marks_of(&self, catalogue: &Catalogue) -> bool {
        self.0.meaning.lacks_marks_of(catalogue)
    }

    /// Whether something that the query names or reads has another name or type in the `newest` catalogue than in the one that
    /// it was `planned` by. A dropped object has another name.
    pub fn is_outdated(&self, planned: &Catalogue, newest: &Catalogue) -> bool {
        let has_changed = |object| {
            let kind_in = |catalogue| kind_of(object, catalogue);
            name_of(object, planned) != name_of(object, newest)
                || kind_in(planned).zip(kind_in(newest)).is_some_and(|(old, new)| !new.extends(old))
        };
        self.0.meaning.check_under(newest).is_err() || self.0.objects_read(planned).any(has_changed)
    }

    /// See [`crate::Meaning::check_at`].
    pub fn check_names_at(&self, height: Height, catalogue: &Catalogue) -> Result<(), SqlError> {
        self.0.meaning.check_at(height, &self.0, catalogue)
    }

    /// The table that is watched, and those of its erasable columns that the query reads, according to the `newest` catalogue.
    pub fn erasable_columns(&self, newest: &Catalogue) -> (TableId, Vec<ColumnId>) {
        let (plan, scan) = (&self.0, &self.0.sources[0].scan);
        let reads = |column: ColumnId| {
            let mut formulas = plan.outputs.iter().chain([&plan.filter]);
            scan.condition.mentions(column) || formulas.any(|it| !it.reads_only(&|slot| slot != column.index()))
        };
        let erasable = newest.table(scan.table).into_iter().flat_map(Table::erasable_columns);
        (scan.table, erasable.filter(|it| it.cells().any(reads)).map(|it| it.column).collect())
    }

    /// Those of the query itself.
    pub fn headings(&self) -> &[Heading] {
        &self.0.headings[..self.0.headings.len() - ColumnId::HIDDEN]
    }

    /// The versions that began or ended later than `after`, as of `until`. Each row ends in its `_since` and `_until`.
    pub fn between(&self, after: Height, until: Moment) -> Plan {
        let is_later = |column| Condition::Compare(column, Comparison::Greater, Version::end_of(after).0.into());
        let has_changed = Condition::Or(vec![is_later(ColumnId::SINCE), is_later(ColumnId::UNTIL)]);
        let mut plan = Plan { as_of: until, ..self.0.clone() };
        match &mut plan.sources[0].scan.condition {
            Condition::And(parts) => parts.push(has_changed),
            other => *other = Condition::And(vec![other.clone(), has_changed]),
        }
        plan
    }
}

fn kind_of(object: Dependency, catalogue: &Catalogue) -> Option<&Type> {
    let Dependency::Column(table, column) = object else { return None };
    Some(&catalogue.table(table)?.columns.get(column.index())?.kind)
}

fn check_watchable(plan: &Plan) -> Result<(), Unwatchable> {
    // No field is left out, so that whoever adds one must decide whether it can be watched.
    let Plan {
        as_of,
        sources,
        filter,
        aggregation,
        windows,
        outputs,
        headings: _,
        distinct,
        order: _,
        read_in_order: _,
        offset,
        limit,
        compound,
        labels_as_text: _,
        meaning: _,
        provenance: _,
    } = plan;
    if compound.is_some() {
        return Err(Unwatchable("has a subquery, a join, a window, a set operation or now()"));
    }
    let [source] = &sources[..] else { return Err(Unwatchable("has a join")) };
    let reads_until = |formula: &Formula| !formula.reads_only(&|slot| slot != ColumnId::UNTIL.index());
    if aggregation.is_some() || !windows.is_empty() || *distinct {
        Err(Unwatchable("has totals, groups or DISTINCT"))
    } else if limit.is_some() || *offset > 0 {
        Err(Unwatchable("has a LIMIT or an OFFSET"))
    } else if *as_of != Moment::Now || source.scan.versions == Versions::All {
        Err(Unwatchable("has FOR SYSTEM_TIME"))
    } else if source.scan.condition.mentions(ColumnId::UNTIL) || outputs.iter().chain([filter]).any(reads_until) {
        Err(Unwatchable("reads _until"))
    } else {
        Ok(())
    }
}
