//! Finding segments by their *ranks*. A node's rank is the number of rows before it in its trie.

use crate::{Node, Opened, StoreError, Walk, bits, rule, walk::PostOrder};
use troth_model::{Malformed, Summary, seal};

/// The rank of a segment such that all earlier ones are before `position`, and all later ones after it. It may be the trie's end.
pub fn rank_of(walk: &Walk, top: Node, position: &[u8]) -> Result<u64, StoreError> {
    let mut path = vec![(top, 0)];
    while let Some(&(node, rank)) = path.last()
        && let Some(bit) = node.interior_bit()
    {
        let [left, right] = children(walk, node)?;
        path.push(if bits::is_set(position, bit) { (right, rank + rows_in(left)?) } else { (left, rank) });
    }
    let (segment, rank) = path.pop().expect("it starts at the top");
    // The descent has skipped the bits that a subtree's keys share. If `position` differs in one, it is beside that subtree.
    let fork = bits::fork(&walk.shape().key_of(&inspect(walk, segment)?.1)?, position);
    match path.into_iter().find(|(node, _)| node.interior_bit() > Some(fork)) {
        Some((node, rank)) if bits::is_set(position, fork) => Ok(rank + rows_in(node)?),
        Some((_, rank)) => Ok(rank),
        None => Ok(rank),
    }
}

/// The segment that has the row with so many `rows_before` it, and that segment's rank.
pub fn segment_at<'n>(walk: &'n Walk, mut node: Node<'n>, rows_before: u64) -> Result<(Node<'n>, u64), StoreError> {
    let mut rank = 0;
    while node.interior_bit().is_some() {
        let [left, right] = children(walk, node)?;
        let middle = rank + rows_in(left)?;
        (node, rank) = if rows_before < middle { (left, rank) } else { (right, middle) };
    }
    Ok((node, rank))
}

/// A segment's weight, and one of its rows.
pub fn inspect(walk: &Walk, segment: Node) -> Result<(u32, Vec<u8>), StoreError> {
    let (mut weight, mut first) = (0, None);
    walk.visit_segment(segment, &|_| true, &mut |node| {
        if let PostOrder::Row(row) = node {
            weight += rule::weight(row);
            first.get_or_insert_with(|| row.to_vec());
        }
    })?;
    Ok((weight, first.ok_or(Malformed("segment: it has no row"))?))
}

pub fn children<'n>(walk: &'n Walk, branch: Node<'n>) -> Result<[Node<'n>; 2], StoreError> {
    match walk.open(branch)? {
        Opened::Branch { left, right } => Ok([left, right]),
        Opened::Row(_) => unreachable!("every row is in a segment"),
    }
}

pub fn rows_in(node: Node) -> Result<u64, StoreError> {
    Ok(Summary::count_in(seal::summary(node.seal()))?)
}
