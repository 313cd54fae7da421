//! Takes the ids that a member has inserted out of its reserved ranges, so that no second row can have one of them.
//!
//! A column that is unique by itself needs none of this, and so pays nothing.

use super::{Failure, tables::Tables};
use troth_model::{Cell, ColumnId, GeneratedColumn, Reason, TableId, Value, reason::Name, row, system::id_ranges};

/// `rows` are those of an `INSERT` as it was signed. Each id in them must have been found in a range of the signer's member.
pub fn use_up(tables: &mut Tables, id: TableId, rows: &[Vec<Value>]) -> Result<(), Failure> {
    let Some(ranges) = tables.schema().id_ranges.filter(|_| tables.parent.rules().uses_up_reserved_ids) else {
        return Ok(());
    };
    let table = tables.table(id)?;
    for (place, declared) in table.declared().iter().enumerate() {
        let column = ColumnId((ColumnId::HIDDEN + place) as u8);
        if !declared.is_identity() || table.is_unique_by(&[column]) {
            continue;
        }
        let cells = rows.iter().filter_map(|values| values.get(place)).map(Value::cell);
        let mut ids = Vec::from_iter(cells.filter(|&cell| !declared.is_placeholder(cell)).filter_map(Cell::int));
        ids.sort_unstable();
        let mut left = &ids[..];
        while !left.is_empty() {
            let Some(taken) = take_run(tables, ranges, GeneratedColumn { table: id, column }, left)? else {
                let table = Name::new(&table.name);
                return Err(Failure::Rejected(Reason::UnsettableColumn { table, number: column.0 }));
            };
            left = &left[taken..];
        }
    }
    Ok(())
}

/// Takes the first of the sorted `ids` out of its range, with those that follow it there without a gap, and returns how many.
/// It is `None` if no range has that id any more.
fn take_run(tables: &mut Tables, ranges: TableId, of: GeneratedColumn, ids: &[i64]) -> Result<Option<usize>, Failure> {
    let Some(bytes) = tables.select(ranges, &of.range_with(ids[0]), 1)?.pop() else { return Ok(None) };
    let mut range = row::decode(tables.table(ranges)?, &bytes)?;
    let [first, last] = [id_ranges::FIRST_ID, id_ranges::LAST_ID].map(|it| row::cell(&range, it).int().unwrap_or(0));
    let taken = (ids[0]..=last).zip(ids).take_while(|(expected, id)| expected == *id).count();
    tables.remove(ranges, &bytes)?;
    range[ColumnId::SINCE.index()] = Cell::Int(tables.version().0);
    for (first, last) in [(first, ids[0] - 1), (ids[taken - 1] + 1, last)] {
        if first <= last {
            range[id_ranges::FIRST_ID.index()] = Cell::Int(first);
            range[id_ranges::LAST_ID.index()] = Cell::Int(last);
            tables.add(ranges, &range)?;
        }
    }
    Ok(Some(taken))
}
