//! The index that EXPLAIN suggests for a costly scan.

use troth_model::{Bucket, ColumnId, Comparison, Condition, Era, Scan, Table};
use troth_sql::{period_name, quoted_name};

/// A `CREATE INDEX` whose key has the columns that are pinned or joined on, then the groups, and then the order or a range.
/// `None` if no key could narrow the scan, or if the table has that index already.
pub fn index_for(scan: &Scan, join_keys: &[ColumnId], table: &Table) -> Option<String> {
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
