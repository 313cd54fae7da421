//! The end of a catalogue, which gives each index its state and the permanent numbers of its tries.
//!
//! The trailer lists the indexes of all tables in the order in which they were created. Entry n owns tries 2n and 2n + 1.
//! Entries are only ever appended, and a dropped index keeps its own, so a number never changes and is never reused.

use crate::{IndexState, Malformed, Table, TableId, wire::Reader};
use borsh::{BorshDeserialize, BorshSerialize};

/// A table, and a place among its indexes.
pub type IndexId = (TableId, u8);

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Entry {
    table: TableId,
    index: u8,
    state: IndexState,
    /// How many further properties of the index follow. No version of the rules defines one yet. An unknown one is refused,
    /// because it might say that the index holds only some of the rows.
    attribute_count: u32,
}

pub fn entries(tables: &[Table], creation_order: &[IndexId]) -> Vec<Entry> {
    let entry = |&(table, index): &IndexId| {
        let state = tables[usize::from(table.0)].indexes[usize::from(index)].state;
        Entry { table, index, state, attribute_count: 0 }
    };
    creation_order.iter().map(entry).collect()
}

/// Sets the state of every index of `tables`, and fills `creation_order`, which has one place for each of them.
pub fn read(reader: &mut Reader, tables: &mut [Table], creation_order: &mut [IndexId]) -> Result<(), Malformed> {
    const UNSOUND: Malformed = Malformed("catalogue");
    if reader.get::<u32>(UNSOUND.0)? as usize != creation_order.len() {
        return Err(UNSOUND);
    }
    // Each entry must name the next index of its table. None is then listed twice, and so none is missing.
    let mut next_indexes = vec![0u8; tables.len()];
    for place in creation_order {
        let entry: Entry = reader.get(UNSOUND.0)?;
        let table = tables.get_mut(usize::from(entry.table.0)).ok_or(UNSOUND)?;
        let next = &mut next_indexes[usize::from(entry.table.0)];
        let is_unready_primary = entry.index == 0 && entry.state != IndexState::Ready;
        if entry.index != *next || is_unready_primary || entry.attribute_count != 0 {
            return Err(UNSOUND);
        }
        table.indexes.get_mut(usize::from(entry.index)).ok_or(UNSOUND)?.state = entry.state;
        *next += 1;
        *place = (entry.table, entry.index);
    }
    Ok(())
}
