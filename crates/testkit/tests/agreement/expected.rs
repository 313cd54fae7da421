//! Whether some rows are a right answer.
//!
//! SQL leaves the order of ties open, so a page that cuts through them has many right answers. SQLite therefore gives
//! all the rows in order, each with its sort keys. The row in each place of the page must then be one of those that tie
//! for that place, and none may be shown more often than it exists. Without ORDER BY, all the rows tie.

use crate::query::Select;
use rusqlite::types::Value;
use std::collections::BTreeMap;
use troth_model::Datum;

pub fn assert_is_the_page(shown: &[Vec<Datum>], select: &Select, all: &[Vec<Value>]) {
    let Select { sql, kinds, offset, limit, .. } = select;
    let spelt = |row: &[Value]| format!("{row:?}");
    let length = all.len().saturating_sub(*offset).min(limit.unwrap_or(usize::MAX));
    assert_eq!(shown.len(), length, "Troth and SQLite have different numbers of rows: {sql:#?}");

    let mut unshown = BTreeMap::<_, usize>::new();
    all.iter().for_each(|row| *unshown.entry(spelt(row)).or_default() += 1);
    for (place, (row, rival)) in shown.iter().zip(all.iter().skip(*offset)).enumerate() {
        assert_eq!(row.len(), kinds.len(), "{sql:#?}");
        let values = kinds.iter().zip(row).map(|(kind, datum)| kind.value(datum));
        let with_keys: Vec<_> = values.chain(rival[kinds.len()..].iter().cloned()).collect();
        match unshown.get_mut(&spelt(&with_keys)) {
            Some(left @ 1..) => *left -= 1,
            _ => panic!("row {place} is {row:?},\nwhere SQLite has {rival:?} or one that ties with it: {sql:#?}"),
        }
    }
}
