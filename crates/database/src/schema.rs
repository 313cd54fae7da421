//! The catalogue as a server needs it: with every index's key understood.

use troth_model::{Catalogue, Era, TableId, TrieId};
use troth_trie::{Shape, StoreError};

pub struct Schema {
    pub catalogue: Catalogue,
    /// In the catalogue's order of tries.
    pub shapes: Vec<Shape>,
}

impl Schema {
    pub fn new(catalogue: Catalogue) -> Result<Self, StoreError> {
        let shape = |id: TrieId| {
            let table = catalogue.tables()[usize::from(id.table.0)].clone();
            let index = &table.indexes[usize::from(id.index)];
            let key = index.key(&table).ok_or_else(|| StoreError::Unknown(format!("index {}", index.name)))?;
            Ok::<_, StoreError>(Shape { id, table, key })
        };
        Ok(Self { shapes: catalogue.tries().map(shape).collect::<Result<_, _>>()?, catalogue })
    }

    /// Where a trie stands among `shapes`. The table and the index must exist.
    pub fn position(&self, table: TableId, index: u8, era: Era) -> usize {
        self.catalogue.position(TrieId { table, index, era })
    }

    /// Where the table's live rows stand in the order of their primary key.
    pub fn primary(&self, table: TableId) -> usize {
        self.position(table, 0, Era::Live)
    }

    /// Where each of the table's indexes stands, the primary first.
    pub fn indexes(&self, table: TableId, era: Era) -> impl Iterator<Item = usize> + use<> {
        let count = self.catalogue.table(table).map_or(0, |table| table.indexes.len());
        (self.position(table, 0, era)..).step_by(2).take(count)
    }
}
