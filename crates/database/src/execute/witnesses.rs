//! The row of `troth_witnesses`.

use super::{Failure, epochs, keys, members, servers, tables::Tables};
use crate::State;
use std::sync::Arc;
use troth_model::{Change, Condition, Malformed, Reason, TableId, Version, WitnessList, row};
use troth_trie::StoreError;

struct Stored {
    list: WitnessList,
    since: Version,
    bytes: Arc<[u8]>,
}

impl State {
    /// The list is empty if the members have agreed on none.
    pub fn witnesses(&self) -> Result<WitnessList, StoreError> {
        let Some(id) = self.0.schema.witnesses else { return Ok(WitnessList::default()) };
        let mut tables = Tables::new(self);
        tables.begin(Version::default(), u64::MAX);
        // With no limit on work, only the store can fail.
        match find(&mut tables, id) {
            Err(Failure::Store(error)) => Err(error),
            found => Ok(found.unwrap_or_default().map(|stored| stored.list).unwrap_or_default()),
        }
    }
}

/// Checks the list among `changes`, which were `proposed` at that version, against the committee that they lead to.
pub(super) fn check(tables: &mut Tables, changes: &[Change], proposed: Version) -> Result<(), Failure> {
    let Some(list) = changes.iter().find_map(Change::witnesses) else { return Ok(()) };
    let ungoverned = || Failure::Rejected(Reason::NoGovernance);
    let (id, ids) = tables.schema().witnesses.zip(tables.schema().epochs).ok_or_else(ungoverned)?;
    // Otherwise any member could undo a decision by enacting an older one that it had held back.
    if find(tables, id)?.is_some_and(|old| old.since > proposed) {
        return Err(Failure::Rejected(Reason::WitnessesHaveChanged));
    }
    for &key in &list.keys {
        tables.work.charge(keys::KEY_WORK)?;
        keys::check_sound(key)?;
    }
    let (current, _) = epochs::current(tables, ids)?.ok_or_else(ungoverned)?;
    let (added, dropped) =
        changes.iter().find_map(Change::epoch).map_or((0, 0), |one| (one.added.len(), one.dropped.len()));
    list.check_bound((current.committee.0.len() + added).saturating_sub(dropped)).map_err(Failure::Rejected)
}

/// Makes a change that has passed [`check`].
pub(super) fn apply(tables: &mut Tables, changes: &[Change]) -> Result<(), Failure> {
    let Some((id, list)) = tables.schema().witnesses.zip(changes.iter().find_map(Change::witnesses)) else {
        return Ok(());
    };
    if let Some(old) = find(tables, id)? {
        tables.remove(id, &old.bytes)?;
    }
    list.with_row(tables.version(), |row| tables.add(id, row))
}

/// Whether the list among `changes` must wait if they do. Its bound was checked against the committee that they lead to, and may
/// need every disk of today's.
pub(super) fn await_notice(tables: &Tables, changes: &[Change]) -> bool {
    tables.parent.rules().witnesses_await_notice && servers::changes_committee(changes)
}

/// Makes a change that has waited since it was `enacted`, unless the members have agreed on another list meanwhile.
pub(super) fn apply_unless_replaced(tables: &mut Tables, changes: &[Change], enacted: Version) -> Result<(), Failure> {
    let Some(id) = tables.schema().witnesses else { return Ok(()) };
    if find(tables, id)?.is_some_and(|newer| newer.since > enacted) { Ok(()) } else { apply(tables, changes) }
}

fn find(tables: &mut Tables, id: TableId) -> Result<Option<Stored>, Failure> {
    let Some(bytes) = tables.select(id, &Condition::TRUE, usize::MAX)?.pop() else { return Ok(None) };
    let cells = row::decode(tables.table(id)?, &bytes)?;
    let list = WitnessList::from_row(&cells).ok_or(Malformed("list of witnesses"))?;
    Ok(Some(Stored { list, since: members::since(&cells)?, bytes: bytes.clone() }))
}
