//! The index or the materialized view that would serve a costly scan.

use troth_model::{
    Bucket, ColumnId, Comparison, Condition, Era, Grouping, Index, MaterializedView, Moment, Period, Requirement,
    Rules, Scan, Table, Totals, Type,
};
use troth_sql::{Plan, period_name, quoted_name, spell};

/// The statement that would make the scan of one of the plan's sources cheap, if there is any. `table` is that source's.
pub fn for_source(plan: &Plan, source: usize, table: &Table, rules: &Rules) -> Option<String> {
    let scan = &plan.sources[source].scan;
    let join_keys = Vec::from_iter(plan.sources[source].join.keys.iter().map(|&(column, _)| column));
    let may_have_view = rules.has_materialized_views && plan.as_of == Moment::Now && !table.is_system();
    // An index serves the past and the rows too, but only a view can leave groups out.
    match may_have_view.then(|| view_for(&plan.scan_with_view(source), table)).flatten() {
        Some((view, true)) => Some(view),
        other => index_for(scan, &join_keys, table).or(other.map(|(view, _)| view)),
    }
}

/// A `CREATE MATERIALIZED VIEW` that groups by the columns that are compared, and then as the scan does. A label that the scan
/// asks for becomes its condition. `None` if it could not stand for the scan, or if the table has as good a view already.
/// It also says whether a proof from that view could leave groups out.
fn view_for(scan: &Scan, table: &Table) -> Option<(String, bool)> {
    let asked = scan.only_totals().filter(|totals| !totals.group_by.is_empty())?;
    let is_grouped = |column: ColumnId| asked.group_by.iter().any(|by| by.column == column);
    let mut labels = Vec::new();
    let mut others = Vec::new();
    scan.condition.for_each_conjunct(&mut |conjunct| match conjunct {
        Condition::Compare(column, Comparison::Equal, _)
            if matches!(table.columns[column.index()].kind, Type::Enum { .. }) && !is_grouped(*column) =>
        {
            labels.push(conjunct.clone());
        }
        _ => others.push(conjunct.clone()),
    });
    let others = Condition::And(others);
    let condition = (!labels.is_empty()).then_some(Condition::And(labels));
    let measures = MaterializedView::measures_for(table, &asked.measures);
    let requirement = Requirement::new(scan, Condition::TRUE, None);
    let fitness = |view: &Index| {
        let view = view.materialized_view(table)?;
        [true, false].into_iter().find(|&is_narrowed| requirement.over(table, &view, is_narrowed).is_some())
    };
    // Days would spread a year's group over many rows, so the longest period that fits is best.
    let (fit, totals) = [Period::Day, Period::Month, Period::Quarter, Period::Year]
        .into_iter()
        .filter_map(|period| {
            let key = |column: ColumnId| match &table.columns[column.index()].kind {
                kind if !kind.is_time() => Grouping { column, bucket: Bucket::Value },
                kind if kind.scale() == 0 => Grouping { column, bucket: Bucket::Period(period) },
                kind => Grouping { column, bucket: Bucket::PrecisePeriod(period, kind.scale()) },
            };
            let compared = table.mentioned_by(&others).filter(|&column| !is_grouped(column)).map(key);
            let group_by = compared.chain(asked.group_by.iter().cloned()).collect();
            let totals = Totals { group_by, measures: measures.clone(), ..Totals::default() };
            Some((fitness(table.clone().add_materialized_view("", &totals, condition.clone()))?, totals))
        })
        .max_by_key(|(is_narrowed, _)| *is_narrowed)?;
    let is_new = table.materialized_views().all(|(_, view)| fitness(view) < Some(fit));
    let keys = Vec::from_iter(totals.group_by.iter().map(|by| table.columns[by.column.index()].name.as_str()));
    let name = quoted_name(&format!("{}_by_{}", table.name, keys.join("_")));
    let query = spell::totals(table, &totals, condition.as_ref());
    is_new.then(|| (format!("CREATE MATERIALIZED VIEW {name} AS {query}"), fit))
}

/// A `CREATE INDEX` whose key has the columns that are pinned or joined on, then the groups, and then the order or a range.
/// `None` if no key could narrow the scan, or if the table has that index already.
fn index_for(scan: &Scan, join_keys: &[ColumnId], table: &Table) -> Option<String> {
    let name = |column: ColumnId| quoted_name(&table.columns[column.index()].name);
    let (mut pinned, mut ranged) = (join_keys.to_vec(), Vec::new());
    scan.condition.for_each_conjunct(&mut |conjunct| match conjunct {
        Condition::Compare(column, Comparison::Equal, _) | Condition::In(column, _) | Condition::IsNull(column) => {
            pinned.push(*column);
        }
        Condition::Compare(column, ..) => ranged.push(*column),
        Condition::Like(column, pattern) if !pattern.starts_with(['%', '_']) => ranged.push(*column),
        _ => {}
    });
    let sorted = scan.rows.iter().filter(|rows| rows.limit.is_some()).filter_map(|rows| rows.order.0.first());
    let grouped = scan.totals.iter().flat_map(|totals| &totals.group_by).map(|by| match by.bucket {
        Bucket::Period(period) | Bucket::PrecisePeriod(period, _) => {
            format!("{}({})", period_name(period), name(by.column))
        }
        _ => name(by.column),
    });
    let last = sorted.map(|sort| sort.column).chain(ranged).take(1);
    let mut key = Vec::new();
    for part in pinned.into_iter().map(name).chain(grouped).chain(last.map(name)) {
        key.extend((!key.contains(&part)).then_some(part));
    }

    let measures = scan.totals.iter().flat_map(|totals| &totals.measures);
    let is_read =
        |column: &ColumnId| scan.condition.mentions(*column) || measures.clone().any(|one| one.column() == *column);
    let read = Vec::from_iter((ColumnId::HIDDEN..table.columns.len()).map(|n| ColumnId(n as u8)).filter(is_read));
    let included = Vec::from_iter(read.iter().map(|&column| name(column)).filter(|column| !key.contains(column)));
    let include = if included.is_empty() { String::new() } else { format!(" INCLUDE ({})", included.join(", ")) };
    let key = key.join(", ");
    let exists = table.ready_indexes().any(|(_, index)| {
        index.covers(&[&scan.condition])
            && read.iter().all(|&column| index.layout(Era::Live).slot(column).is_some())
            && troth_sql::index_key_text(index, table).starts_with(&key)
    });
    (!key.is_empty() && !exists).then(|| format!("CREATE INDEX ON {} ({key}){include}", quoted_name(&table.name)))
}
