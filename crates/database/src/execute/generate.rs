//! Fills in the placeholders of inserted rows, in the same way on every validator.

use super::{
    Failure,
    search::{self, Search},
    tables::Tables,
};
use crate::choose::Sought;
use std::{borrow::Cow, collections::BTreeMap};
use troth_model::{
    Catalogue, Column, ColumnId, Condition, Decimal, Domain, Era, Figure, Hash, Header, Measure, Reason, Table,
    TableId, Tally, Type, Uuid, Value, digest, reason::Name, wire,
};

/// The work of drawing one value, and of copying its row.
const UNITS_PER_VALUE: u64 = 4;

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
    pub fn of_block(catalogue: &Catalogue, parent: &Header) -> Self {
        let has_uuids = catalogue.tables().iter().flat_map(Table::declared).any(|column| column.kind == Type::Uuid);
        Self { seed: has_uuids.then(|| digest(Domain::Uuid, &wire::encode(parent))), ..Self::default() }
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

/// `rows` with their placeholders filled in. It refuses a row that chooses its own identity.
pub fn filled<'r>(tables: &mut Tables, id: TableId, rows: &'r [Vec<Value>]) -> Result<Cow<'r, [Vec<Value>]>, Failure> {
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
            } else if column.is_identity() {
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
        let now = Decimal { digits: tables.time.int().into(), scale: Type::NOW.scale() };
        return Ok(column.kind.fit(now).unwrap_or(Value::PLACEHOLDER));
    }
    if column.kind == Type::Uuid {
        tables.generators.uuids_drawn += 1;
        let Generators { seed, transaction, uuids_drawn, .. } = tables.generators;
        let drawn = digest(Domain::Uuid, &wire::encode(&(seed.unwrap_or_default(), transaction, uuids_drawn)));
        return Ok(Value::Bytes(Uuid::from_random(drawn).0.into()));
    }
    let Generators { committed_ids, pending_ids, .. } = &tables.generators;
    let last = match pending_ids.get(&(table, id)).or(committed_ids.get(&(table, id))) {
        Some(last) => *last,
        None => greatest(tables, table, id, Era::Live)?.max(greatest(tables, table, id, Era::History)?),
    };
    let Some(next) = last.checked_add(1) else { return Ok(Value::PLACEHOLDER) };
    tables.generators.pending_ids.insert((table, id), next);
    Ok(next.into())
}

/// The greatest value that the column had before the block, and at least 0.
fn greatest(tables: &mut Tables, table: TableId, column: ColumnId, era: Era) -> Result<i64, Failure> {
    let (state, work) = (tables.parent, &mut tables.work);
    let figure = Figure { condition: Condition::TRUE, measure: Some(Measure::Max(column)) };
    let (trie, price) = search::plan(state, table, era, Sought::Figure(&figure), work)?;
    let found = Search { walk: state.walk(trie), top: state.0.roots[trie].node(), work, price }.figure(&figure)?;
    Ok(if let Tally::Max(Value::Int(greatest)) = found { greatest.max(0) } else { 0 })
}
