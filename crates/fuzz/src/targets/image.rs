//! Any bytes as a packed image of the trie that the first byte picks, and as an image that is to be packed.
//! Packing gives back exactly what it was given.

use std::sync::LazyLock;
use troth_model::{
    Cell, Column, ColumnId, Domain, Era, Key, Rules, Table, TableId, TrieId, Type, digest, row, seal, system::headers,
    wire,
};
use troth_trie::{Shape, pack_image, unpack_image};

const ID: ColumnId = ColumnId(2);
const AMOUNT: ColumnId = ColumnId(3);
const PAGE_ROWS: i64 = 16;

/// A table of text, and one with the number of the headers' table.
static SHAPES: LazyLock<[Shape; 2]> = LazyLock::new(|| {
    [TableId(9), headers::TABLE].map(|number| {
        let mut table = Table::new("t");
        table.add_column(Column::required("id", Type::Integer));
        table.add_column(Column::optional("amount", Type::Integer));
        table.add_column(Column::optional("note", Type::Bytes));
        table.set_primary_key(&[ID], &[AMOUNT]);
        let key = Key::new(&table, Vec::new());
        Shape { id: TrieId { table: number, index: 0, era: Era::Live }, table, key, rules: Rules::NEWEST }
    })
});

pub fn seeds() -> Vec<Vec<u8>> {
    let mut seeds = Vec::new();
    for (choice, shape) in (0..).zip(&*SHAPES) {
        for pages in [1, 4] {
            let image = image(shape, pages);
            let packed = pack_image(shape, &image).unwrap();
            assert_eq!(packed[0], 160, "the seed is stored by columns");
            seeds.extend([image, packed].map(|bytes| [vec![choice], bytes].concat()));
        }
    }
    seeds
}

/// A base of consecutive ids. The hashes in its seals are not true, since packing only keeps them.
fn image(shape: &Shape, pages: i64) -> Vec<u8> {
    let (mut run, mut header) = (Vec::new(), [7; 194]);
    for id in 0..pages * PAGE_ROWS {
        let parent = digest(Domain::Header, &header).0;
        header[66..98].copy_from_slice(&parent);
        header[40] = id as u8;
        let text = format!("a note that repeats itself, number {}", id * id % 50);
        let note = if shape.id.table == headers::TABLE { &header[..] } else { text.as_bytes() };
        let amount = if id % 5 == 1 { Cell::Null } else { Cell::Int((id * id % 7 - 3) * 0x0123_4567_89ab) };
        let cells = [Cell::Int((id * id) << 16), Cell::Null, Cell::Int(id), amount, Cell::Bytes(note)];
        let row = row::encode(&cells);
        if id % PAGE_ROWS == 0 {
            let mut page_seal = Vec::new();
            seal::leaf(shape.layout(), &row, &cells, &mut page_seal);
            wire::put_varint(&mut run, PAGE_ROWS as u64);
            wire::put_bytes(&mut run, &page_seal);
        }
        wire::put_varint(&mut run, if id == 0 { 0 } else { 71 - u64::from(id.trailing_zeros()) });
        wire::put_bytes(&mut run, &row);
    }
    let mut image = Vec::new();
    wire::put_bytes(&mut image, &run);
    image
}

pub fn run(bytes: &[u8]) {
    let Some((&choice, bytes)) = bytes.split_first() else { return };
    let shape = &SHAPES[usize::from(choice) % SHAPES.len()];
    let unpacked = unpack_image(shape, bytes).ok();
    for image in unpacked.as_deref().into_iter().chain([bytes]) {
        assert_eq!(unpack_image(shape, &pack_image(shape, image).unwrap()).unwrap(), image);
    }
}
