//! Pricing an insert without the network's state, by making it in empty tables with the servers' own charges.
//!
//! Stored rows make paths longer, so an insert that is just within the limit here can still exceed it on the servers.

use super::{Failure, generate, rules, statement, tables::Tables, work};
use crate::{State, schema::Schema};
use std::sync::Arc;
use troth_model::{Catalogue, Cell, Height, Reason, TableId, Value, Version};
use troth_trie::{MemoryBudget, MemoryStore, Root, Storage, StoreError};

pub struct Rehearsal {
    empty: State,
    table: TableId,
}

impl Rehearsal {
    pub fn new(catalogue: Catalogue, table: TableId) -> Result<Self, StoreError> {
        let schema = Arc::new(Schema::new(catalogue)?);
        let storage = Storage::new(Arc::new(MemoryStore::default()), MemoryBudget::of_cache(1 << 20));
        let roots = vec![Root::default(); schema.shapes.len()];
        Ok(Self { empty: State::new(Height(0), schema, storage, roots, 0), table })
    }

    /// Whether inserting these rows takes more work than one transaction may do. It says nothing else about them.
    pub fn is_too_much_work(&self, rows: &[Vec<Value>]) -> Result<bool, StoreError> {
        match self.insert(rows) {
            Err(Failure::Store(error)) => Err(error),
            ending => Ok(matches!(ending, Err(Failure::Rejected(Reason::TooMuchWork { .. })))),
        }
    }

    fn insert(&self, rows: &[Vec<Value>]) -> Result<(), Failure> {
        let tables = &mut Tables::new(&self.empty);
        let version = Version::new(Height(1), 0);
        tables.begin(version, work::TRANSACTION_MAX);
        let table = tables.table(self.table)?;
        let rows = generate::filled(tables, self.table, rows, &mut |_, _, _| Ok(false))?;
        let rows =
            rows.iter().map(|values| statement::inserted(self.empty.rules(), table, Cell::Int(version.0), values));
        let rows = rows.collect::<Result<Vec<_>, _>>().map_err(Failure::Rejected)?;
        for row in &rows {
            tables.pay_for_rules(self.table, row)?;
            rules::is_sound(table, row, None).map_err(Failure::Rejected)?;
            statement::add_if_key_is_free(tables, self.table, row)?;
        }
        for row in &rows {
            for rule in &table.rules {
                match rules::fits_under(rule, tables, self.table, row) {
                    // The parent may well be among the rows that the network has.
                    Err(Failure::Rejected(Reason::MissingParent { .. })) => {}
                    other => other?,
                }
            }
        }
        tables.end()
    }
}
