//! A short condition that covers many keys, for the rows that a join or an upsert has looked up.
//!
//! A list for each column covers every combination of their values, and a transaction aborts for a write to any of those.
//! But servers test each part of a condition at every node that they visit, so many keys cannot all be spelt out.

use troth_model::{ColumnId, Condition, Value};

/// The keys travel in the transaction.
pub const BYTES_MAX: usize = 64 << 10;
pub const PARTS_MAX: usize = 32;

/// `keys` are sorted, and there is at least one. Those that differ only in their last column are one part, which is exact.
/// If there are more than `parts_max` of those, neighbours are merged.
#[inline(never)]
pub fn covering(columns: &[ColumnId], mut keys: &[&Vec<Value>], parts_max: usize) -> Condition {
    let is_alike = |a: &&Vec<Value>, b: &&Vec<Value>| a[..columns.len() - 1] == b[..columns.len() - 1];
    let (mut runs, mut parts) = (keys.chunk_by(is_alike).count(), Vec::new());
    while runs > 0 {
        let merged = (runs / (parts_max - parts.len())).max(1);
        let (own, rest) = keys.split_at(keys.chunk_by(is_alike).take(merged).map(<[_]>::len).sum());
        let among = |(n, &column): (usize, _)| Condition::among(column, own.iter().map(|key| key[n].clone()).collect());
        parts.push(Condition::And(columns.iter().enumerate().map(among).collect()));
        (keys, runs) = (rest, runs - merged);
    }
    if parts.len() == 1 { parts.remove(0) } else { Condition::Or(parts) }
}

/// True of just the rows that hold one of the `keys`, which are sorted. There is at least one.
pub fn exactly(columns: &[ColumnId], keys: &[&Vec<Value>]) -> Condition {
    if let [only] = keys {
        return Condition::And(
            columns.iter().zip(*only).map(|(&id, part)| Condition::equal(id, part.clone())).collect(),
        );
    }
    // The list for each column leads a server to the index, and the last part rules out other combinations of their values.
    let lists = covering(columns, keys, 1);
    if columns.len() == 1 { lists } else { Condition::And(vec![lists, covering(columns, keys, keys.len())]) }
}
