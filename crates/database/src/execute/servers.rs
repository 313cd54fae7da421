//! The rows of `troth_servers`: what servers announce, and the changes to the committee that a proposal can make.

use super::{Failure, tables::Tables};
use crate::{State, schema::EpochTables};
use troth_model::{Announcement, Cell, Committee, Condition, Malformed, ServerRecord, Version, row};
use troth_trie::StoreError;

impl State {
    /// The validators and the candidates, in the order of their keys. Rules 1 store none, and neither does a genesis state.
    pub fn servers(&self) -> Result<Vec<ServerRecord>, StoreError> {
        let Some(ids) = self.0.schema.epochs else { return Ok(Vec::new()) };
        let mut tables = Tables::new(self);
        tables.begin(Version::default(), u64::MAX);
        // With no limit on work, only the store can fail.
        let rows = match tables.select(ids.servers, &Condition::TRUE, usize::MAX) {
            Err(Failure::Store(error)) => return Err(error),
            rows => rows.unwrap_or_default(),
        };
        let mut servers = rows.iter().map(|bytes| self.decode_server(ids, bytes)).collect::<Result<Vec<_>, _>>()?;
        servers.sort_by_key(|server| server.key);
        Ok(servers)
    }

    pub fn server(&self, key: &troth_model::PublicKey) -> Result<Option<ServerRecord>, StoreError> {
        let Some(ids) = self.0.schema.epochs else { return Ok(None) };
        let found = self.find(ids.servers, &[Cell::Null, Cell::Null, Cell::Bytes(&key.0)])?;
        Ok(found.map(|bytes| self.decode_server(ids, &bytes)).transpose()?)
    }

    fn decode_server(&self, ids: EpochTables, bytes: &[u8]) -> Result<ServerRecord, Malformed> {
        let cells = row::decode(&self.catalogue().tables()[usize::from(ids.servers.0)], bytes)?;
        ServerRecord::from_row(&cells).ok_or(Malformed("server"))
    }
}

pub(super) fn add_founders(tables: &mut Tables, ids: EpochTables, committee: &Committee) -> Result<(), Failure> {
    let rules = tables.schema().catalogue.rules().version;
    for &key in &committee.0 {
        let announcement = Announcement { url: None, peer_address: None, rules };
        let record = ServerRecord { key, is_validator: true, announcement, announced_at: None, announcements_left: 0 };
        tables.add(ids.servers, &record.to_row(Cell::Int(tables.version().0)))?;
    }
    Ok(())
}
