//! The rule for a trie's shape, written as plainly as it can be, with no code in common with the real tries.

use crate::model::Rows;
use troth_model::{ColumnId, Era, Summary, row, seal};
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

/// The seal of the top of each comb, in pre-order.
pub fn combs(shape: &Shape, rows: &Rows) -> Vec<Vec<u8>> {
    let entries = Vec::from_iter(rows.iter().map(|(key, row)| (key.as_slice(), row.as_slice())));
    let mut tops = Vec::new();
    find_combs(&entries, &mut tops);
    let seals = nodes(shape, rows);
    // A subtree is known by its first row and its number of rows.
    let mut is_top = tops.into_iter().peekable();
    let mut rows_before = 0;
    let mut found = Vec::new();
    for (seal, row) in seals {
        let count = Summary::count_in(seal::summary(&seal)).unwrap() as usize;
        if is_top.next_if(|top| (top[0].0, top.len()) == (entries[rows_before].0, count)).is_some() {
            found.push(seal);
        }
        rows_before += usize::from(row.is_some());
    }
    found
}

/// Appends the rows below the top of each comb.
fn find_combs<'s, 'a>(mut entries: &'s [Entry<'a>], tops: &mut Vec<&'s [Entry<'a>]>) {
    // The run of links that starts here, each with the weight of its side.
    let mut links = Vec::new();
    while weight_of(entries) >= SEGMENT_WEIGHT {
        let (left, right) = halves(entries);
        let (side, below) = if weight_of(left) < weight_of(right) { (left, right) } else { (right, left) };
        if weight_of(side) >= SEGMENT_WEIGHT || weight_of(below) < SEGMENT_WEIGHT {
            break;
        }
        links.push((entries, weight_of(side)));
        entries = below;
    }
    let own_start = tops.len();
    while !links.is_empty() {
        let mut weight = 0;
        let fits = |&&(_, side_weight): &&(_, u32)| {
            weight += side_weight;
            weight < 256
        };
        let count = links.iter().rev().take_while(fits).count();
        if count >= 5 {
            tops.insert(own_start, links[links.len() - count].0);
        }
        links.truncate(links.len() - if count >= 5 { count } else { 1 });
    }
    if weight_of(entries) >= SEGMENT_WEIGHT {
        let (left, right) = halves(entries);
        find_combs(left, tops);
        find_combs(right, tops);
    }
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
