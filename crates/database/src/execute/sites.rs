//! The rows of `troth_sites`.

use super::{Failure, members, tables::Tables};
use std::sync::Arc;
use troth_model::{Cell, Change, PublicKey, Reason, TableId, Version, row};

/// Checks the sites among `changes`, which were `proposed` at that version. The servers that they add must have their rows.
pub(super) fn check(tables: &mut Tables, changes: &[Change], proposed: Version) -> Result<(), Failure> {
    let Some((id, ids)) = tables.schema().sites.zip(tables.schema().epochs) else { return Ok(()) };
    for key in changes.iter().filter_map(Change::site).map(|site| site.server) {
        let is_dropped = changes.iter().filter_map(Change::epoch).any(|epoch| epoch.dropped.contains(&key));
        if is_dropped || find(tables, ids.servers, key)?.is_none() {
            return Err(Failure::Rejected(Reason::UnknownServer { key }));
        }
        // Otherwise any member could undo a decision by enacting an older one that it had held back.
        if let Some(old) = find(tables, id, key)?
            && members::since(&row::decode(tables.table(id)?, &old)?)? > proposed
        {
            return Err(Failure::Rejected(Reason::SiteHasChanged { key }));
        }
    }
    Ok(())
}

/// Makes changes that have passed [`check`].
pub(super) fn apply(tables: &mut Tables, changes: &[Change]) -> Result<(), Failure> {
    let Some(id) = tables.schema().sites else { return Ok(()) };
    for site in changes.iter().filter_map(Change::site) {
        remove(tables, site.server)?;
        tables.add(id, &site.to_row(tables.version()))?;
    }
    Ok(())
}

/// Removes the site of a server, if it has one.
pub(super) fn remove(tables: &mut Tables, key: PublicKey) -> Result<(), Failure> {
    let Some(id) = tables.schema().sites else { return Ok(()) };
    find(tables, id, key)?.map_or(Ok(()), |old| tables.remove(id, &old))
}

/// Both this table and `troth_servers` have the server's key as their primary key.
fn find(tables: &mut Tables, id: TableId, key: PublicKey) -> Result<Option<Arc<[u8]>>, Failure> {
    tables.get(id, &[Cell::Null, Cell::Null, Cell::Bytes(&key.0)])
}
