//! Holds the members' quotas together within the capacity that the network has stated for its servers.
//!
//! A quota is renewed for ever, so no capacity can bound what members store in all. It bounds what they can add within
//! [`CAPACITY_DAYS`], which leaves operators that long to add room. Every figure here is part of the rules.

use super::{Failure, members, tables::Tables};
use crate::State;
use std::{collections::BTreeMap, sync::Arc};
pub use troth_model::{CAPACITY_DAYS, capacity_needed, most_memory_for};
use troth_model::{
    Capacity, Catalogue, Cell, Change, Condition, Malformed, Quota, Reason, TableId, Version, row,
    system::{self, capacity},
};
use troth_trie::StoreError;

/// Finding the widest index reads every layout in the catalogue.
const CATALOGUE_BYTES_PER_WORK: usize = 64;
const WORK_PER_MEMBER: u64 = 16;

pub fn row_of(since: Version, capacity: Capacity) -> [Cell<'static>; 4] {
    let figure = |bytes: u64| Cell::Int(bytes.try_into().unwrap_or(i64::MAX));
    [Cell::Int(since.0), Cell::Null, figure(capacity.disk_bytes), figure(capacity.memory_bytes)]
}

/// The row of `troth_capacity`.
struct Stated {
    capacity: Capacity,
    since: Version,
    bytes: Arc<[u8]>,
}

fn stated(tables: &mut Tables, id: TableId) -> Result<Option<Stated>, Failure> {
    let Some(bytes) = tables.select(id, &Condition::TRUE, usize::MAX)?.pop() else { return Ok(None) };
    let cells = row::decode(tables.table(id)?, &bytes)?;
    let figure = |column| row::cell(&cells, column).int().map(i64::cast_unsigned).ok_or(Malformed("capacity"));
    let capacity =
        Capacity { disk_bytes: figure(capacity::DISK_BYTES)?, memory_bytes: figure(capacity::MEMORY_BYTES)? };
    Ok(Some(Stated { capacity, since: members::since(&cells)?, bytes: bytes.clone() }))
}

impl State {
    /// Returns `None` if the network has stated none.
    pub fn capacity(&self) -> Result<Option<Capacity>, StoreError> {
        let Some(id) = self.0.schema.capacity else { return Ok(None) };
        let mut tables = Tables::new(self);
        tables.begin(Version::default(), u64::MAX);
        // With no limit on work, only the store can fail.
        match stated(&mut tables, id) {
            Err(Failure::Store(error)) => Err(error),
            found => Ok(found.unwrap_or_default().map(|stated| stated.capacity)),
        }
    }
}

/// Checks that the quotas fit in the capacity after `changes`, which were `proposed` at that version. `changed_catalogue` is the
/// catalogue that they make, if they change it.
///
/// A wider index can have left the quotas over the capacity. A proposal that only lowers their sum passes even then.
pub fn check(
    tables: &mut Tables,
    changes: &[Change],
    proposed: Version,
    changed_catalogue: Option<&Catalogue>,
) -> Result<(), Failure> {
    let new = changes.iter().find_map(Change::capacity);
    let is_concerned = new.is_some() || changes.iter().any(|change| change.quota().is_some());
    let Some(id) = tables.schema().capacity.filter(|_| is_concerned) else { return Ok(()) };
    let old = stated(tables, id)?;
    // Otherwise any member could undo a decision by enacting an older one that it had held back.
    if new.is_some() && old.as_ref().is_some_and(|old| old.since > proposed) {
        return Err(Failure::Rejected(Reason::CapacityHasChanged));
    }
    let Some(stated) = new.or(old.map(|old| old.capacity)) else { return Ok(()) };

    let before = present_quotas(tables)?;
    let mut after = before.clone();
    for (member, change) in changes.iter().filter_map(|change| Some((change.member()?, change))) {
        match change.quota() {
            Some(quota) => after.insert(member, quota),
            None => after.remove(&member),
        };
    }
    let catalogue = changed_catalogue.or(tables.next_catalogue.as_ref()).unwrap_or(&tables.schema().catalogue);
    tables.work.charge((catalogue.bytes().len() / CATALOGUE_BYTES_PER_WORK) as u64)?;
    let [needed_before, needed] = [before, after].map(|quotas| capacity_needed(catalogue, quotas.into_values()));
    if stated.covers(needed) || new.is_none() && needed_before.covers(needed) {
        Ok(())
    } else {
        Err(Failure::Rejected(Reason::OverCapacity { needed, stated }))
    }
}

/// Makes a change that has passed [`check`].
pub fn apply(tables: &mut Tables, changes: &[Change]) -> Result<(), Failure> {
    let Some((id, new)) = tables.schema().capacity.zip(changes.iter().find_map(Change::capacity)) else {
        return Ok(());
    };
    if let Some(old) = stated(tables, id)? {
        tables.remove(id, &old.bytes)?;
    }
    tables.add(id, &row_of(tables.version(), new))
}

/// Returns each member's quota. Those that this block has enacted are not in `troth_quotas` yet.
fn present_quotas(tables: &mut Tables) -> Result<BTreeMap<i64, Quota>, Failure> {
    let ids = tables.schema().governance.ok_or(Failure::Rejected(Reason::NoGovernance))?;
    let mut quotas = BTreeMap::new();
    for bytes in tables.select(ids.members, &Condition::TRUE, usize::MAX)? {
        tables.work.charge(WORK_PER_MEMBER)?;
        let cells = row::decode(tables.table(ids.members)?, &bytes)?;
        let member = row::cell(&cells, system::members::MEMBER).int().ok_or(Malformed("member"))?;
        let quota = tables.enacted_quotas.get(&member).copied().or(tables.parent.quota(member)?);
        quotas.extend(quota.map(|quota| (member, quota)));
    }
    Ok(quotas)
}
