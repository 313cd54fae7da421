//! Fills in the placeholders of inserted rows, in the same way on every validator.

use super::{
    Failure,
    search::{self, Search},
    tables::Tables,
};
use crate::choose::Sought;
use std::{borrow::Cow, collections::BTreeMap};
use troth_model::{
    Catalogue, Column, ColumnId, Condition, Domain, Era, Figure, GeneratedColumn, Hash, Header, Measure, Reason, Table,
    TableId, Tally, Type, Uuid, Value, digest, reason::Name, system::id_ranges, wire,
};

/// The work of drawing one value, and of copying its row.
pub const UNITS_PER_VALUE: u64 = 4;

/// What a block has generated so far.
#[derive(Default)]
pub struct Generators {
    /// It depends on every transaction that has committed. So none of them can name a UUID that is drawn from it, even if a
    /// leader helps. It is `None` if no table has a UUID.
    seed: Option<Hash>,
    /// The hash of the current transaction.
    pub transaction: Hash,
    /// The last id that each identity column got from the block's committed transactions.
    committed_ids: BTreeMap<(TableId, ColumnId), i64>,
    /// The same for the current transaction. One that fails uses up no ids, or failing would be a cheap way to exhaust them.
    pending_ids: BTreeMap<(TableId, ColumnId), i64>,
    /// By the current transaction.
    uuids_drawn: u64,
}

impl Generators {
    /// The ids of a batch's earlier blocks stay, since its parent state lacks them.
    pub fn begin_block(&mut self, catalogue: &Catalogue, parent: &Header) {
        let has_uuids = catalogue.tables().iter().flat_map(Table::declared).any(|column| column.kind == Type::Uuid);
        self.seed = has_uuids.then(|| digest(Domain::Uuid, &wire::encode(parent)));
    }

    pub fn begin(&mut self) {
        self.pending_ids.clear();
        self.uuids_drawn = 0;
    }

    pub fn commit(&mut self) {
        self.seed = self.seed.map(|seed| digest(Domain::Uuid, &wire::encode(&(seed, self.transaction))));
        self.committed_ids.extend(std::mem::take(&mut self.pending_ids));
    }
}

/// `rows` with their placeholders filled in. It refuses a row that has an id of its own, unless it `may_choose` that.
pub fn filled<'r>(
    tables: &mut Tables,
    id: TableId,
    rows: &'r [Vec<Value>],
    may_choose: &mut dyn FnMut(&mut Tables, GeneratedColumn, &Value) -> Result<bool, Failure>,
) -> Result<Cow<'r, [Vec<Value>]>, Failure> {
    let (table, mut filled) = (tables.table(id)?, Cow::Borrowed(rows));
    if !tables.schema().catalogue.rules().has_generated_values {
        return Ok(filled);
    }
    for (n, values) in rows.iter().enumerate() {
        for (place, (column, value)) in table.declared().iter().zip(values).enumerate() {
            let column_id = ColumnId((ColumnId::HIDDEN + place) as u8);
            if column.is_placeholder(value.cell()) {
                tables.work.charge(UNITS_PER_VALUE)?;
                filled.to_mut()[n][place] = generate(tables, id, column_id, column)?;
            } else if column.is_identity()
                && !may_choose(tables, GeneratedColumn { table: id, column: column_id }, value)?
            {
                return Err(Failure::Rejected(Reason::UnsettableColumn {
                    table: Name::new(&table.name),
                    number: column_id.0,
                }));
            }
        }
    }
    Ok(filled)
}

/// A value that does not fit its column is left for the column to refuse.
fn generate(tables: &mut Tables, table: TableId, id: ColumnId, column: &Column) -> Result<Value, Failure> {
    if column.kind.is_time() {
        return Ok(column.kind.fit_now(tables.time).unwrap_or(Value::PLACEHOLDER));
    }
    if column.kind == Type::Uuid {
        tables.generators.uuids_drawn += 1;
        let Generators { seed, transaction, uuids_drawn, .. } = tables.generators;
        let drawn = digest(Domain::Uuid, &wire::encode(&(seed.unwrap_or_default(), transaction, uuids_drawn)));
        return Ok(Value::Bytes(Uuid::from_random(drawn).0.into()));
    }
    Ok(take_ids(tables, GeneratedColumn { table, column: id }, 1)?.map_or(Value::PLACEHOLDER, Value::Int))
}

/// Uses up the next `count` ids, and returns the last of them. It is `None` if that would not fit in 64 bits.
pub fn take_ids(tables: &mut Tables, of: GeneratedColumn, count: u16) -> Result<Option<i64>, Failure> {
    let GeneratedColumn { table, column } = of;
    let Generators { committed_ids, pending_ids, .. } = &tables.generators;
    let last = match pending_ids.get(&(table, column)).or(committed_ids.get(&(table, column))) {
        Some(last) => *last,
        None => {
            let live = greatest(tables, table, column, Era::Live, Condition::TRUE)?;
            let held = live.max(greatest(tables, table, column, Era::History, Condition::TRUE)?);
            match tables.schema().id_ranges {
                Some(ranges) => held.max(greatest(tables, ranges, id_ranges::LAST_ID, Era::Live, of.id_ranges())?),
                None => held,
            }
        }
    };
    let last = last.checked_add(count.into());
    tables.generators.pending_ids.extend(last.map(|last| ((table, column), last)));
    Ok(last)
}

/// The greatest value that the column had before the block in a row that meets `condition`, and at least 0.
fn greatest(
    tables: &mut Tables,
    table: TableId,
    column: ColumnId,
    era: Era,
    condition: Condition,
) -> Result<i64, Failure> {
    let (state, work) = (tables.parent, &mut tables.work);
    let figure = Figure { condition, measure: Some(Measure::Max(column)) };
    let (trie, price) = search::plan(state, table, era, Sought::Figure(&figure), work)?;
    let found = Search { walk: state.walk(trie), top: state.0.roots[trie].node(), work, price }.figure(&figure)?;
    Ok(if let Tally::Max(Value::Int(greatest)) = found { greatest.max(0) } else { 0 })
}
