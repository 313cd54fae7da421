//! The keys that a transaction's rows would have if validators generated their values at the height that it sees.
//!
//! A foreign key may refer to one of these. Any other value without a holder has no parent at that height.

use troth_model::{ColumnId, Table, Timestamp, Transaction, Value};

use super::effects::Step;
use super::keys::Key;
use crate::write_plan::Holders;

/// What must be known before the keys can be foreseen.
pub enum Lack {
    Time,
    GreatestId(ColumnId),
}

/// The values of `key` in the rows that `steps` have left, if a part of them is yet to be generated.
/// `greatest` gives the greatest id that a column has held. Nobody can name a generated UUID, so those give none.
pub fn foreseen(
    table: &Table,
    key: &Key,
    steps: &[&Step],
    greatest: &dyn Fn(ColumnId) -> Option<i64>,
    now: Option<Timestamp>,
) -> Result<Holders, Lack> {
    // Each row by its primary key, with its place in `rows`. Those keep the number of the insert that they come from.
    let mut live = Holders::new();
    let mut rows = Vec::new();
    let mut inserts = 0;
    for step in steps {
        let origins = Vec::from_iter(step.removed.iter().map(|name| live.remove(&(0, name.clone())).flatten()));
        for (n, (name, row)) in step.added.iter().enumerate() {
            inserts += i64::from(origins.is_empty());
            let number =
                origins.get(n).copied().flatten().map_or(inserts, |place| rows.get(place).map_or(0, |&(it, _)| it));
            live.insert((0, name.clone()), Some(rows.len()));
            rows.push((number, row));
        }
    }
    let mut values = Holders::new();
    for (number, row) in live.values().flatten().map(|&place| rows[place]) {
        for delay in [Default::default(), Transaction::LIFE_MAX] {
            let mut row = row.clone();
            for &id in &key.columns {
                let column = &table.columns[id.index()];
                if !column.is_placeholder(row[id.index()].cell()) {
                    continue;
                }
                row[id.index()] = if column.kind.is_time() {
                    let time = now.ok_or(Lack::Time)?.after(delay);
                    column.kind.fit_now(time).unwrap_or(Value::Null)
                } else if column.is_identity() {
                    Value::Int(greatest(id).ok_or(Lack::GreatestId(id))?.saturating_add(number))
                } else {
                    Value::Null
                };
            }
            values.extend(key.value(table, &row).map(|value| ((0, value), None)));
        }
    }
    Ok(values)
}
