//! Keeps the ids and the UUIDs that a client has generated for its own member.
//!
//! A transaction is seen by others before it commits. If they could insert its values first, they could make it fail, or have its
//! rows refer to theirs.

use super::{Failure, generate, rules, tables::Tables};
use std::ops::RangeInclusive;
use troth_model::{
    Cell, Column, ColumnId, Condition, GeneratedColumn, Reason, TableId, Transaction, Type, Undefined, Uuid, Value,
    reason::Name,
    row::{self, Cells},
    system::{id_ranges, members},
};

/// A column of 16 or 32 bits can run out, so each of its ids takes so much quota to reserve.
const NARROW_ID_BYTES: u64 = 32;

/// Only the lower half of a column's ids can be reserved. Otherwise a member that can write no row of a table could still use up
/// its ids. Validators go on numbering rows in the upper half.
pub fn reserve_ids(tables: &mut Tables, member: i64, of: GeneratedColumn, count: u16) -> Result<(), Failure> {
    let table = tables.table(of.table)?;
    let column = table.columns.get(of.column.index()).filter(|column| column.is_identity() && count > 0);
    let Some((ranges, column)) = tables.schema().id_ranges.zip(column) else {
        return Err(Failure::Rejected(Reason::UnsettableColumn { table: Name::new(&table.name), number: of.column.0 }));
    };
    if column.kind != Type::Integer {
        tables.work.charge(u64::from(count) * tables.parent.rules().work_per_change_min)?;
        tables.stored_bytes += u64::from(count) * NARROW_ID_BYTES;
    }
    let is_in_lower_half = |last: &i64| last.checked_mul(2).is_some_and(|twice| column.kind.admits(Cell::Int(twice)));
    let Some(last) = generate::take_ids(tables, of, count)?.filter(is_in_lower_half) else {
        let (table, column) = (Name::new(&table.name), Name::new(&column.name));
        return Err(Failure::Rejected(Reason::UndefinedValue { table, column, why: Undefined::Overflow }));
    };
    // Ids expire, so that none can be used long after higher ones.
    let expiry = tables.time.after(Transaction::LIFE_MAX).int();
    let declared = [of.table.0.into(), of.column.0.into(), last - i64::from(count) + 1, last, member, expiry];
    let hidden = [Cell::Int(tables.version().0), Cell::Null];
    tables.add(ranges, &Cells::from_iter(hidden.into_iter().chain(declared.map(Cell::Int))))
}

/// The ids that one member may insert. It remembers the last range, since a statement's ids usually share one.
pub struct OwnIds {
    member: i64,
    last_found: Option<(GeneratedColumn, RangeInclusive<i64>)>,
}

impl OwnIds {
    pub fn of(member: i64) -> Self {
        Self { member, last_found: None }
    }

    pub fn contains(&mut self, tables: &mut Tables, of: GeneratedColumn, id: &Value) -> Result<bool, Failure> {
        let (Some(ranges), &Value::Int(id)) = (tables.schema().id_ranges, id) else { return Ok(false) };
        if self.last_found.as_ref().is_some_and(|(column, ids)| *column == of && ids.contains(&id)) {
            return Ok(true);
        }
        let Some(bytes) = tables.select(ranges, &of.range_with(id), 1)?.pop() else { return Ok(false) };
        let range = row::decode(tables.table(ranges)?, &bytes)?;
        let int = |column| row::cell(&range, column).int().unwrap_or_default();
        let is_own = int(id_ranges::MEMBER) == self.member && tables.time.int() <= int(id_ranges::EXPIRY_MS);
        self.last_found = is_own.then(|| (of, int(id_ranges::FIRST_ID)..=int(id_ranges::LAST_ID)));
        Ok(is_own)
    }
}

/// Refuses rows that would be the first to hold another member's UUID in a key. Call it before any `old` row is taken out.
pub fn check_uuids(tables: &mut Tables, member: i64, id: TableId, old: &[Cells], new: &[Cells]) -> Result<(), Failure> {
    let table = tables.table(id)?;
    if !tables.parent.rules().has_reserved_values || new.is_empty() {
        return Ok(());
    }
    let is_in_key = |column| {
        let mut uniques = table.rules.iter().filter_map(|rule| rule.kind.unique_columns());
        table.primary_key.contains(&column) || uniques.any(|key| key.contains(&column))
    };
    let is_guarded = |&(column, declared): &(ColumnId, &Column)| declared.kind == Type::Uuid && is_in_key(column);
    for (column, _) in (0..).map(ColumnId).zip(&table.columns).filter(is_guarded) {
        for (n, row) in new.iter().enumerate() {
            let cell = row::cell(row, column);
            let is_kept = old.get(n).is_some_and(|old| row::cell(old, column) == cell);
            let Some(uuid) = cell.bytes().and_then(|bytes| bytes.try_into().ok()).filter(|_| !is_kept) else {
                continue;
            };
            tables.work.charge(generate::UNITS_PER_VALUE)?;
            let owner = GeneratedColumn { table: id, column }.owner_of(Uuid(uuid), tables.network).map(i64::from);
            if let Some(owner) = owner.filter(|&owner| owner != member)
                && is_member(tables, owner)?
                && tables.select(id, &rules::holding(&[column], &[column], row), 1)?.is_empty()
            {
                return Err(Failure::Rejected(Reason::UnsettableColumn {
                    table: Name::new(&table.name),
                    number: column.0,
                }));
            }
        }
    }
    Ok(())
}

fn is_member(tables: &mut Tables, member: i64) -> Result<bool, Failure> {
    let Some((id, _)) = tables.schema().catalogue.find(members::NAME) else { return Ok(false) };
    Ok(!tables.select(id, &Condition::equal(members::MEMBER, member.into()), 1)?.is_empty())
}
