//! A row's bytes, which are the same on disk, on the wire and under the hash.
//!
//! First comes a varint with one bit for each column that is not NULL, then those columns: integers as zigzag
//! varints, bytes after their length. A column added later is therefore NULL in every older row.
//!
//! A column that was added with a default has a *fill*, which is what those older rows read as. In its cells, NULL and the fill
//! trade places: the fill is left out, and a NULL is written as the fill would be. So a row still has exactly one encoding, and
//! one that is decoded and encoded again keeps its hash.

use crate::{
    Cell, Column, ColumnId, Malformed, Table, Value,
    wire::{self, Reader},
};
use smallvec::SmallVec;

pub const BYTES_MAX: usize = 64 << 10;

/// A decoded row, indexed by [`ColumnId`].
pub type Cells<'a> = SmallVec<[Cell<'a>; 16]>;

/// A column that the row does not have is NULL.
#[inline]
pub fn cell<'a>(row: &[Cell<'a>], column: ColumnId) -> Cell<'a> {
    row.get(column.index()).copied().unwrap_or(Cell::Null)
}

pub fn cells(values: &[Value]) -> Cells<'_> {
    values.iter().map(Value::cell).collect()
}

pub fn values(row: &[Cell]) -> Vec<Value> {
    row.iter().map(|cell| cell.to_value()).collect()
}

/// The bytes of a row of `table`. Cells beyond its columns, which a later catalogue has decoded, are left out.
pub fn encode_in(table: &Table, row: &[Cell]) -> Vec<u8> {
    let mut out = Vec::with_capacity(8 * row.len());
    write_in(table, row, &mut out);
    out
}

/// Appends what [`encode_in`] gives.
pub fn write_in(table: &Table, row: &[Cell], out: &mut Vec<u8>) {
    if table.columns.iter().all(|column| column.fill == Value::Null) {
        return write(&row[..row.len().min(table.columns.len())], out);
    }
    write(&Cells::from_iter(table.columns.iter().zip(row).map(|(column, &cell)| swap_fill(column, cell))), out);
}

fn swap_fill<'a>(column: &'a Column, cell: Cell<'a>) -> Cell<'a> {
    match column.fill.cell() {
        fill if cell == Cell::Null => fill,
        fill if cell == fill => Cell::Null,
        _ => cell,
    }
}

/// For cells that no column with a fill holds, such as those of a system table. A stored row of any other needs [`encode_in`].
pub fn encode(row: &[Cell]) -> Vec<u8> {
    let mut out = Vec::with_capacity(8 * row.len());
    write(row, &mut out);
    out
}

fn write(row: &[Cell], out: &mut Vec<u8>) {
    wire::put_wide(out, row.iter().rev().fold(0, |present, cell| present << 1 | u128::from(*cell != Cell::Null)));
    for cell in row {
        match cell {
            Cell::Null => {}
            Cell::Int(n) => wire::put_signed(out, *n),
            Cell::Bytes(bytes) => wire::put_bytes(out, bytes),
        }
    }
}

/// Reads one row into `row`, replacing what it held.
#[inline]
pub fn read<'a, 'b: 'a>(table: &'a Table, reader: &mut Reader<'b>, row: &mut Cells<'a>) -> Result<(), Malformed> {
    let beyond = read_columns(&table.columns, reader, row)?;
    if beyond == 0 { Ok(()) } else { Err(Malformed("row: it has more columns than its table")) }
}

/// Reads only a row's first `columns`. Returns a bit for each later one that is not NULL.
#[inline]
pub fn read_columns<'a, 'b: 'a>(
    columns: &'a [Column],
    reader: &mut Reader<'b>,
    row: &mut Cells<'a>,
) -> Result<u128, Malformed> {
    row.resize(columns.len(), Cell::Null);
    // A copy of the reader can stay in registers.
    let mut rest = *reader;
    let mut present = rest.wide()?;
    for (column, cell) in columns.iter().zip(row.iter_mut()) {
        *cell = match present & 1 {
            0 => Cell::Null,
            _ if column.kind.holds_bytes() => Cell::Bytes(rest.bytes()?),
            _ => Cell::Int(rest.signed()?),
        };
        if !matches!(column.fill, Value::Null) {
            *cell = swap_fill(column, *cell);
        }
        present >>= 1;
    }
    *reader = rest;
    Ok(present)
}

pub fn decode<'a>(table: &'a Table, bytes: &'a [u8]) -> Result<Cells<'a>, Malformed> {
    let (mut reader, mut row) = (Reader(bytes), Cells::new());
    read(table, &mut reader, &mut row)?;
    reader.finish().map(|()| row)
}
