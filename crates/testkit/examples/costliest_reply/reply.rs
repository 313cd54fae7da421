//! The reply of a case.

use crate::{
    case::{Case, Gene},
    world::TABLE,
};
use std::iter::repeat_n;
use troth_model::{
    Cell, Column, ColumnId, Cursor, Era, Layout, Order, Query, Reply, Sort, Table, Type, Value, proof::PieceHead, row,
    seal, wire,
};
use troth_testkit::forgery::{Insider, Node, Pruned};

pub const KINDS: [&str; 4] =
    ["an honest reply", "a true reply with hostile cuts", "a forged trie", "a forged trie and catalogue"];

/// `None` if it cannot be sent.
pub fn make(insider: &Insider, query: &Query, case: &Case) -> Option<Vec<u8>> {
    let test_chain = insider.test_chain;
    if case[Gene::Reply] == 0 {
        return test_chain.reply(query).ok();
    }
    let wide = wide_table();
    // An empty page is quick to prove. Once nothing in it is sealed, it is true whatever its cursors are.
    let before_all = Cursor { order: Order(vec![Sort::ascending(ColumnId::SINCE)]), position: vec![Value::Int(-1)] };
    let head = PieceHead { index: case[Gene::Index] as u8, end: Some(before_all), last: None };
    let mut reply = insider.opened(&insider.prove(query, |_| head.clone()));
    reply.pieces.iter_mut().for_each(|piece| piece.head.end = cursor(case));
    if case[Gene::Reply] == 3 {
        let tables = vec![wide.clone(); usize::from(TABLE.0) + 1];
        reply.catalogue = [&test_chain.state().tries().0[..], &wire::encode(&tables)].concat();
        reply.trie().table = &wide;
        reply.trie().layout = wide.indexes[0].layout(Era::Live);
    }
    if case[Gene::Reply] >= 2 {
        reply.trie().nodes = forged_nodes(reply.trie(), case);
    }
    Some(reply.encode()).filter(|reply| reply.len() <= Reply::BYTES_MAX)
}

/// `_until` is NULL in every live row, so each sort ties and the next is looked at.
fn cursor(case: &Case) -> Option<Cursor> {
    let mut position = vec![Value::Null; case[Gene::Sorts]];
    position.extend((case[Gene::Empty] > 0).then_some(Value::Int(0)));
    let order = Order(vec![Sort::ascending(ColumnId::UNTIL); position.len()]);
    (!position.is_empty()).then_some(Cursor { order, position })
}

fn wide_table() -> Table {
    let mut table = Table::new("t");
    let columns = Vec::from_iter((0..Table::COLUMNS_MAX).map(|_| table.add_column(Column::required("c", Type::Bytes))));
    table.set_primary_key(&columns[..1], &columns);
    table.add_index("second", &[], &columns);
    table
}

fn forged_nodes(trie: &Pruned, case: &Case) -> Vec<Node> {
    let leaf = |text_bytes: usize| {
        let text = vec![b'a'; text_bytes];
        // Only one column holds the text, so that a leaf can be long without being 128 times as long.
        let long = trie.table.columns.iter().take(5).rposition(|column| column.kind.holds_bytes());
        let cell = |(n, column): (usize, &Column)| match column.kind.holds_bytes() {
            true if Some(n) == long || (n == 2 && !column.nullable) => Cell::Bytes(&text),
            _ if column.nullable && case[Gene::Top] == 0 => Cell::Null,
            true => Cell::Bytes(&[]),
            false => Cell::Int(0),
        };
        let row = Vec::from_iter(trie.table.columns.iter().enumerate().map(cell));
        if case[Gene::Sealed] == 0 { Node::Row(row::encode(&row)) } else { forged_seal(trie.layout, &row, case) }
    };
    let other = leaf(case[Gene::LeafText]);
    let (Node::Row(bytes) | Node::Sealed(bytes)) = &other else { unreachable!("it is a leaf") };
    let others = case[Gene::Leaves].min((Reply::BYTES_MAX - (64 << 10)) / (bytes.len() + 1));
    let mut leaves = [leaf(case[Gene::FirstBound])].into_iter().chain(repeat_n(other, others));
    let mut nodes = Vec::new();
    match case[Gene::Shape] {
        0 => balance(1 + others, &mut leaves, &mut nodes),
        1 => nodes.extend(repeat_n(Node::Branch, others).chain(leaves)),
        _ => nodes
            .extend(leaves.enumerate().flat_map(|(n, leaf)| repeat_n(Node::Branch, (n < others).into()).chain([leaf]))),
    }
    nodes
}

/// Its bounds are not cut short, as those of a true seal are.
fn forged_seal(layout: &Layout, row: &[Cell], case: &Case) -> Node {
    let mut forged = vec![0; seal::HASH_BYTES];
    wire::put_varint(&mut forged, 1);
    for slot in &layout.slots {
        let cell = row::cell(row, slot.column);
        if slot.nullable {
            wire::put_varint(&mut forged, (cell == Cell::Null).into());
        }
        match cell {
            Cell::Null if slot.nullable => {}
            Cell::Null | Cell::Int(_) => wire::put_signed(&mut forged, 0),
            Cell::Bytes(least) => {
                wire::put_bytes(&mut forged, least);
                wire::put_varint(&mut forged, (case[Gene::Top] * row::BYTES_MAX) as u64);
            }
        }
    }
    Node::Sealed(forged)
}

fn balance(count: usize, leaves: &mut impl Iterator<Item = Node>, nodes: &mut Vec<Node>) {
    if count == 1 {
        nodes.extend(leaves.next());
    } else {
        nodes.push(Node::Branch);
        balance(count / 2, leaves, nodes);
        balance(count - count / 2, leaves, nodes);
    }
}
