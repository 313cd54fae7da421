//! Rows that are in no trie yet, stored by columns. An external sort keeps its runs so, in about the room that their tries will take.
//!
//! ```text
//! block = bytes(piece)*
//! piece = a packed image of the first form, with no seals and no tail
//!       | 161 varint(the length of the rows) the zstd frame of the rows, each after its length
//! ```

use super::{
    COLUMNS, Care, Columnar, GROUP_ROWS_MAX, MALFORMED, ROWS_MAX, ZSTD, at_most, buffer_for, write, zstandard,
};
use crate::{Shape, run::Item};
use troth_model::{
    Malformed,
    wire::{self, Reader},
};

/// Packs rows of the table of `shape`. It fails only for lack of memory.
pub fn pack(shape: &Shape, rows: &[&[u8]]) -> Option<Vec<u8>> {
    let mut block = Vec::new();
    let (mut plain, mut unpacked) = (Vec::new(), Vec::new());
    for rows in rows.chunks(ROWS_MAX) {
        plain.clear();
        unpacked.clear();
        rows.iter().for_each(|row| wire::put_bytes(&mut plain, row));
        let gives_them_back = |piece: &Vec<u8>| unpack_piece(piece, &mut unpacked).is_ok() && unpacked == plain;
        let piece = by_columns(shape, rows, plain.len()).ok().filter(gives_them_back).or_else(|| compressed(&plain))?;
        wire::put_bytes(&mut block, &piece);
    }
    Some(block)
}

/// The rows that [`pack`] made `block` of, each after its length.
pub fn unpack(block: &[u8]) -> Result<Vec<u8>, Malformed> {
    let mut reader = Reader(block);
    let mut rows = Vec::new();
    while !reader.0.is_empty() {
        unpack_piece(reader.bytes()?, &mut rows)?;
    }
    rows.shrink_to_fit();
    Ok(rows)
}

fn by_columns(shape: &Shape, rows: &[&[u8]], plain_bytes: usize) -> Result<Vec<u8>, Malformed> {
    let items = Vec::from_iter(rows.iter().map(|row| Item::new(row, 0)));
    let starts = (0..rows.len()).step_by(GROUP_ROWS_MAX).chain([rows.len()]);
    let groups = Vec::from_iter(starts.map(|start| (start..rows.len().min(start + GROUP_ROWS_MAX), &[][..])));
    write(shape, &items, &groups, plain_bytes, Care::PASSING)
}

fn compressed(plain: &[u8]) -> Option<Vec<u8>> {
    let mut piece = vec![ZSTD];
    wire::put_varint(&mut piece, plain.len() as u64);
    piece.extend(zstandard::compress(plain, Care::PASSING)?);
    Some(piece)
}

fn unpack_piece(piece: &[u8], rows: &mut Vec<u8>) -> Result<(), Malformed> {
    let mut reader = Reader(piece);
    match reader.byte()? {
        COLUMNS => {
            let mut bytes = buffer_for(piece.len());
            bytes.extend_from_slice(piece);
            let columns = Columnar::read_rows(bytes)?;
            columns.decode(&columns.pages)?.items().iter().for_each(|item| wire::put_bytes(rows, item.row));
        }
        ZSTD => {
            let length = at_most(&mut reader, u32::MAX as usize)?;
            let mut plain = Vec::new();
            zstandard::decompress(reader.0, length, &mut plain)?;
            rows.extend(plain);
        }
        _ => return Err(MALFORMED),
    }
    Ok(())
}
