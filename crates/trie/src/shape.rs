//! What makes one trie differ from another.

use crate::StoreError;
use troth_model::{Key, Layout, Table, TrieId, row};

#[derive(Clone, Debug)]
pub struct Shape {
    pub id: TrieId,
    pub table: Table,
    pub key: Key,
}

impl Shape {
    #[inline]
    pub fn layout(&self) -> &Layout {
        self.table.indexes[usize::from(self.id.index)].layout(self.id.era)
    }

    /// Keys are not stored: a row's key follows from the row.
    pub(crate) fn key_of(&self, row: &[u8]) -> Result<Vec<u8>, StoreError> {
        Ok(self.key.of(&row::decode(&self.table, row)?, self.id.era))
    }
}
