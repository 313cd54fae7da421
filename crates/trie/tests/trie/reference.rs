//! The rule for a trie's shape, written as plainly as it can be, with no code in common with the real tries.

use crate::model::Rows;
use troth_model::{ColumnId, Era, row, seal};
use troth_trie::{
    Shape,
    rule::{FOLD_WEIGHT, SEGMENT_WEIGHT, weight},
};

type Entry<'a> = (&'a [u8], &'a [u8]);

/// Every node in pre-order: its seal, and its row if it is a leaf.
pub type Nodes = Vec<(Vec<u8>, Option<Vec<u8>>)>;

pub fn nodes(shape: &Shape, rows: &Rows) -> Nodes {
    let entries = Vec::from_iter(rows.iter().map(|(key, row)| (key.as_slice(), row.as_slice())));
    if entries.is_empty() { Nodes::new() } else { trie(shape, &entries) }
}

pub fn root_seal(shape: &Shape, rows: &Rows) -> Vec<u8> {
    nodes(shape, rows).into_iter().next().map_or(Vec::new(), |(seal, _)| seal)
}

fn trie(shape: &Shape, entries: &[Entry]) -> Nodes {
    if weight_of(entries) >= SEGMENT_WEIGHT {
        let (left, right) = halves(entries);
        return branch(shape, trie(shape, left), trie(shape, right));
    }
    let column = if shape.id.era == Era::Live { ColumnId::SINCE } else { ColumnId::UNTIL };
    let version = |(_, bytes): &Entry| row::cell(&row::decode(&shape.table, bytes).unwrap(), column).int().unwrap();
    let mut by_arrival = entries.to_vec();
    by_arrival.sort_by_cached_key(|entry| (version(entry), entry.0));

    let mut missing = i64::from(weight_of(entries) / FOLD_WEIGHT * FOLD_WEIGHT);
    let mut base = Vec::new();
    let mut tail = Vec::new();
    for entry in by_arrival {
        if missing > 0 || (version(&entry) == 0 && !base.is_empty()) {
            base.push(entry)
        } else {
            tail.push(entry)
        }
        missing -= i64::from(weight(entry.1));
    }
    base.sort();
    tail.sort();
    if base.is_empty() || tail.is_empty() {
        return patricia(shape, entries);
    }
    branch(shape, patricia(shape, &base), patricia(shape, &tail))
}

fn patricia(shape: &Shape, entries: &[Entry]) -> Nodes {
    if let [(_, bytes)] = entries {
        let mut seal = Vec::new();
        seal::leaf(shape.layout(), bytes, &row::decode(&shape.table, bytes).unwrap(), &mut seal);
        return vec![(seal, Some(bytes.to_vec()))];
    }
    let (left, right) = halves(entries);
    branch(shape, patricia(shape, left), patricia(shape, right))
}

fn branch(shape: &Shape, left: Nodes, right: Nodes) -> Nodes {
    let mut seal = Vec::new();
    seal::branch(shape.layout(), &[&left[0].0[..], &right[0].0].concat(), left[0].0.len(), &mut seal).unwrap();
    [(seal, None)].into_iter().chain(left).chain(right).collect()
}

/// Splits at the first bit in which the keys differ.
fn halves<'s, 'a>(entries: &'s [Entry<'a>]) -> (&'s [Entry<'a>], &'s [Entry<'a>]) {
    let is_set = |key: &[u8], bit: usize| key[bit / 8] & (0x80 >> (bit % 8)) != 0;
    let first = entries[0].0;
    let last = entries[entries.len() - 1].0;
    let bit = (0..).find(|&bit| is_set(first, bit) != is_set(last, bit)).unwrap();
    entries.split_at(entries.partition_point(|(key, _)| !is_set(key, bit)))
}

fn weight_of(entries: &[Entry]) -> u32 {
    entries.iter().map(|(_, row)| weight(row)).sum()
}
