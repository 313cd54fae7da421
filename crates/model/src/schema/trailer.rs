//! The end of a catalogue, which gives each index its state, its condition and the permanent numbers of its tries.
//!
//! The trailer lists the indexes of all tables in the order in which they were created. Entry n owns tries 2n and 2n + 1.
//! Entries are only ever appended, and a dropped index keeps its own, so a number never changes and is never reused.

use crate::{
    Column, ColumnId, Condition, Index, IndexState, Malformed, Role, Rule, Rules, Table, TableId, Value,
    wire::{self, Reader},
};
use borsh::{BorshDeserialize, BorshSerialize};

/// A table, and a place among its indexes.
pub type IndexId = (TableId, u8);

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Entry {
    table: TableId,
    index: u8,
    state: IndexState,
    attributes: Vec<Attribute>,
}

/// A further property of an index. An unknown one is refused, because ignoring it might let a server hide rows.
///
/// An entry has each kind at most once, in the order of their tags.
#[derive(BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
enum Attribute {
    Condition(Condition) = 0,
    /// Only a primary index has this, on behalf of its table.
    UncheckedRules(Vec<Rule>) = 1,
    /// [`Table::roles`]. Only a primary index has this too.
    Roles(Vec<(Option<ColumnId>, Role)>) = 80,
    /// The encoded totals of a materialized view, which is never a primary index.
    View(Vec<u8>) = 144,
    /// The encoded [`Column::fill`] of each of the table's columns, if any is not NULL. Only a primary index has this.
    Fills(Vec<u8>) = 184,
}

pub fn entries(tables: &[Table], creation_order: &[IndexId]) -> Vec<Entry> {
    let entry = |&(table, index): &IndexId| {
        let Table { columns, indexes, unchecked_rules, roles, .. } = &tables[usize::from(table.0)];
        let Index { state, condition, view, .. } = &indexes[usize::from(index)];
        let mut attributes = Vec::from_iter(condition.clone().map(Attribute::Condition));
        if index == 0 && !unchecked_rules.is_empty() {
            attributes.push(Attribute::UncheckedRules(unchecked_rules.clone()));
        }
        if index == 0 && !roles.is_empty() {
            attributes.push(Attribute::Roles(roles.clone()));
        }
        attributes.extend(view.clone().map(Attribute::View));
        if index == 0 && columns.iter().any(|column| column.fill != Value::Null) {
            attributes.push(Attribute::Fills(wire::encode(&Vec::from_iter(columns.iter().map(|column| &column.fill)))));
        }
        Entry { table, index, state: *state, attributes }
    };
    creation_order.iter().map(entry).collect()
}

/// Sets the state and the condition of every index of `tables`, and fills `creation_order`, which has one place for each of them.
pub fn read(
    reader: &mut Reader,
    rules: &Rules,
    tables: &mut [Table],
    creation_order: &mut [IndexId],
) -> Result<(), Malformed> {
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
        let mut condition = None;
        let mut view = None;
        for attribute in entry.attributes {
            let is_for_table = entry.index == 0 && table.roles.is_empty();
            match attribute {
                Attribute::Condition(read) if condition.is_none() && view.is_none() && Index::may_have(&read) => {
                    condition = Some(read)
                }
                Attribute::View(read) if view.is_none() && entry.index != 0 && rules.has_materialized_views => {
                    view = Some(read)
                }
                Attribute::UncheckedRules(read)
                    if is_for_table && table.unchecked_rules.is_empty() && !read.is_empty() =>
                {
                    table.unchecked_rules = read;
                }
                Attribute::Roles(read) if is_for_table && rules.has_permanent_ids && !read.is_empty() => {
                    table.roles = read
                }
                Attribute::Fills(read) if entry.index == 0 && rules.has_alterations => {
                    read_fills(&read, &mut table.columns).ok_or(UNSOUND)?
                }
                _ => return Err(UNSOUND),
            }
        }
        let primary_lacks_rows = entry.index == 0 && (entry.state != IndexState::Ready || condition.is_some());
        if entry.index != *next || primary_lacks_rows {
            return Err(UNSOUND);
        }
        let index = table.indexes.get_mut(usize::from(entry.index)).ok_or(UNSOUND)?;
        (index.state, index.condition, index.view) = (entry.state, condition, view);
        *next += 1;
        *place = (entry.table, entry.index);
    }
    Ok(())
}

fn read_fills(bytes: &[u8], columns: &mut [Column]) -> Option<()> {
    let mut reader = Reader(bytes);
    reader.get::<u32>("fills").ok().filter(|&count| count as usize == columns.len())?;
    for column in columns {
        column.fill = reader.get("fills").ok().filter(|fill: &Value| column.kind.admits(fill.cell()))?;
    }
    reader.finish().ok()
}
