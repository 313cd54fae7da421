//! The schema of a whole network. The state root commits to it, so no server can say what a trie means.

use crate::{Domain, Hash, Malformed, Table, digest, system, wire};
use borsh::{BorshDeserialize, BorshSerialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct TableId(pub u16);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Era {
    Live = 0,
    /// Versions that were replaced or deleted.
    History = 1,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TrieId {
    pub table: TableId,
    pub index: u8,
    pub era: Era,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Catalogue {
    tables: Vec<Table>,
    bytes: Vec<u8>,
    hash: Hash,
}

impl Catalogue {
    pub const BYTES_MAX: usize = 1 << 20;
    /// The most indexes on one table.
    pub const INDEXES_MAX: usize = 32;

    /// `tables` starts with [`system::tables`].
    pub fn new(tables: Vec<Table>) -> Self {
        assert!(tables.starts_with(&system::tables()), "system tables come first");
        let bytes = wire::encode(&tables);
        Self { hash: digest(Domain::Catalogue, &bytes), tables, bytes }
    }

    /// Adds [`system::quotas`], which needs a row for each member.
    pub fn with_quotas(mut self) -> Self {
        self.tables.push(system::quotas::table());
        Self::new(self.tables)
    }

    /// For bytes that are trusted. A catalogue from a server goes through `troth_verify::catalogue`.
    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        let tables: Vec<Table> = wire::decode(bytes, Self::BYTES_MAX, "catalogue")?;
        if !tables.iter().all(Table::is_within_bounds) {
            return Err(Malformed("catalogue"));
        }
        if !tables.iter().all(|table| table.has_only_enforceable_rules(&tables)) {
            return Err(Malformed("catalogue: it has a constraint that validators cannot enforce"));
        }
        Ok(Self { tables, bytes: bytes.to_vec(), hash: digest(Domain::Catalogue, bytes) })
    }

    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// The catalogue as a reply carries it: after the hash of all `tries`, with which it makes up the state root.
    pub fn with_proof(&self, tries: Hash) -> Vec<u8> {
        [&tries.0, self.bytes()].concat()
    }

    pub fn hash(&self) -> Hash {
        self.hash
    }

    pub fn tables(&self) -> &[Table] {
        &self.tables
    }

    pub fn table(&self, id: TableId) -> Option<&Table> {
        self.tables.get(usize::from(id.0))
    }

    pub fn find(&self, name: &str) -> Option<(TableId, &Table)> {
        (0..).map(TableId).zip(&self.tables).find(|(_, table)| table.name == name)
    }

    /// Every trie, in the order in which the state root commits to them.
    pub fn tries(&self) -> impl Iterator<Item = TrieId> {
        (0..).map(TableId).zip(&self.tables).flat_map(|(table, Table { indexes, .. })| {
            (0..indexes.len() as u8)
                .flat_map(move |index| [Era::Live, Era::History].map(|era| TrieId { table, index, era }))
        })
    }

    pub fn trie_count(&self) -> usize {
        count_tries(&self.tables)
    }

    /// Where `trie` stands among [`Self::tries`].
    pub fn position(&self, trie: TrieId) -> usize {
        count_tries(&self.tables[..trie.table.0.into()]) + 2 * usize::from(trie.index) + trie.era as usize
    }
}

fn count_tries(tables: &[Table]) -> usize {
    tables.iter().map(|table| 2 * table.indexes.len()).sum()
}
