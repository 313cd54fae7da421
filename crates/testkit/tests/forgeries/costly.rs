//! Replies that are meant to exhaust a phone before it finds out that they are false.

use crate::*;
use std::iter::repeat_n;
use troth_model::{
    Catalogue, Column, Era, Layout, Malformed, Reply, Slot, Table, Type, Value,
    proof::{self, NODES_MAX, PieceHead, ProofWriter},
    row, seal, wire,
};
use troth_testkit::forgery::{Node, specimen::AUDIT};

const TOO_MUCH: Malformed = Malformed("proof: it has too many nodes");

#[test]
fn a_proof_may_have_only_so_many_nodes() {
    let with_nodes = |count: usize| {
        refusal_of(AUDIT, |forgery| {
            let at = place_of(forgery, 3);
            forgery.trie().nodes = chain(vec![forgery.trie().nodes[at].clone(); count.div_ceil(2)]);
        })
    };
    assert_eq!(with_nodes(NODES_MAX - 1), Rejection::WrongRoot);
    assert_eq!(with_nodes(NODES_MAX + 1), TOO_MUCH.into());
}

/// Each branch above the long bound would copy and hash it again: 250 GB in all.
#[test]
fn one_long_bound_cannot_be_merged_again_and_again() {
    let refused = refusal_of("SELECT * FROM troth_keys WHERE key = x'00'", |forgery| {
        let key = [Cell::Int(0), Cell::Null, Cell::Bytes(&[1]), Cell::Int(0)];
        let mut long = Vec::new();
        seal::leaf(forgery.trie().layout, &[], &key, &mut long);
        long.pop();
        wire::put_bytes(&mut long, &vec![2; 4 << 20]);
        let rows = repeat_n(Node::Row(row::encode(&key)), 60_000);
        forgery.trie().nodes = chain([Node::Sealed(long)].into_iter().chain(rows).collect());
    });
    assert_eq!(refused, Malformed("proof: a summary is too long").into());
}

/// A byte on the wire would be 24 in memory.
#[test]
fn a_head_cannot_be_as_long_as_a_reply() {
    let refused = refusal_of("SELECT * FROM entries LIMIT 1", |forgery| {
        forgery.pieces[0].head.last = Some(vec![Value::Null; Reply::BYTES_MAX - 4096]);
    });
    assert_eq!(refused, Malformed("head of a proof").into());
}

#[test]
fn a_head_has_room_for_a_whole_row() {
    let (query, mut reply) = asked("SELECT * FROM entries ORDER BY memo LIMIT 1");
    reply.pieces[0].head.last = Some(vec![Value::Bytes(vec![0; row::BYTES_MAX])]);
    INSIDER.check(&query, &reply.encode()).unwrap();
}

/// TOP takes 3 bytes in a seal and 65,536 in memory. With 128 byte columns of its own making, a liar once had each of
/// 15,000 branches compare 128 pairs of them to the last byte.
#[test]
fn a_false_catalogue_is_refused_before_any_proof_is_read_by_it() {
    let mut table = Table::new("t");
    table.columns = vec![Column::required("c", Type::Bytes); 128];
    table.add_index("i", &[], &Vec::from_iter((0..128).map(ColumnId)));
    let layout = table.indexes[0].layout(Era::Live).clone();
    let catalogue = [&TEST_CHAIN.state().tries().0[..], &wire::encode(&vec![table; 8])].concat();

    let mut proofs = wire::encode(&PieceHead::default());
    let seal = [&[0; 32][..], &[1], &[0, 0x80, 0x80, 0x04].repeat(layout.slots.len())].concat();
    let mut writer = ProofWriter::new(&layout, &mut proofs);
    for node in repeat_n(proof::Node::Branch, 15_299).chain(repeat_n(proof::Node::Sealed(&seal), 15_300)) {
        writer.write(node).unwrap();
    }
    drop(writer);

    let query = specimen::query(&TEST_CHAIN, AUDIT);
    let honest = TEST_CHAIN.reply(&query).unwrap();
    let reply = Reply { catalogue: &catalogue, proofs: &proofs, ..Reply::decode(&honest).unwrap() };
    assert_eq!(TEST_CHAIN.check(&query, &reply.encode()).unwrap_err(), Rejection::WrongCatalogue);
}

/// A seal that hides a wanted row would be refused as incomplete, if the query were evaluated on it.
#[test]
fn the_query_is_not_evaluated_on_a_proof_whose_root_is_wrong() {
    let refused = refusal_of(AUDIT, |forgery| {
        let at = place_of(forgery, 3);
        let mut forged = Vec::new();
        let Node::Row(bytes) = forgery.trie().nodes[at].clone() else { panic!("it is a row") };
        let row = row::decode(TEST_CHAIN.catalogue().find("entries").unwrap().1, &bytes).unwrap();
        seal::leaf(forgery.trie().layout, b"other bytes", &row, &mut forged);
        forgery.trie().nodes[at] = Node::Sealed(forged);
    });
    assert_eq!(refused, Rejection::WrongRoot);
}

/// These limits hold even for a catalogue that is proven. Without them a row of one byte could cost a megabyte.
#[test]
fn no_catalogue_can_make_small_rows_costly() {
    let with_entries = |edit: &dyn Fn(&Table) -> Vec<u8>| {
        let (entries, catalogue) = (TEST_CHAIN.catalogue().find("entries").unwrap().1, TEST_CHAIN.catalogue().bytes());
        let old = wire::encode(entries);
        let at = catalogue.windows(old.len()).position(|bytes| bytes == old).unwrap();
        Catalogue::decode(&[&catalogue[..at], &edit(entries), &catalogue[at + old.len()..]].concat()).map(drop)
    };
    let with_columns = |count| {
        with_entries(&|table| {
            let mut table = table.clone();
            table.columns.resize(count, table.columns[1].clone());
            wire::encode(&table)
        })
    };
    let with_slots = |slots: Vec<Slot>| {
        with_entries(&|Table { name, columns, primary_key, indexes, rules, .. }| {
            let index = (&indexes[0].name, "", Layout { slots: slots.clone() }, indexes[0].layout(Era::History));
            wire::encode(&(name, columns, primary_key, vec![index; indexes.len()], rules))
        })
    };
    let slot = |column| Slot { column: ColumnId(column), nullable: true, bytes_kept: None, summed: false };

    let unsound = Err(Malformed("catalogue").into());
    assert_eq!(with_columns(128), Ok(()));
    assert_eq!(with_columns(129), unsound);
    for edit in [|table: &mut Table| table.indexes.clear(), |table: &mut Table| table.primary_key.push(ColumnId(7))] {
        let edited = |table: &Table| {
            let mut table = table.clone();
            edit(&mut table);
            wire::encode(&table)
        };
        assert_eq!(with_entries(&edited), unsound);
    }
    assert_eq!(with_slots(vec![slot(2); 60_000]), unsound);
    assert_eq!(with_slots(vec![slot(2), slot(7)]), unsound);
    assert_eq!(with_slots(vec![slot(2), slot(6)]), Ok(()));
}
