//! Which members have yet to approve which proposals, for a server's metrics. It changes nothing.

use super::{Failure, epochs, governance::proposal_of, keys, members, sites, tables::Tables, votes, witnesses};
use crate::{State, schema::GovernanceTables};
use std::collections::BTreeMap;
use troth_model::{
    Cell, Change, Comparison, Condition, Era, Timestamp, Value, Version, row,
    system::{approvals, proposals},
};
use troth_trie::StoreError;

/// A member can make thousands of proposals of 60 KiB. Any beyond these count as waiting for all, so none can be hidden.
const EXAMINED_MAX: usize = 64;

impl State {
    /// For each member, how many proposals lack its approval and could still be enacted at `time`.
    pub fn waiting_proposals(&self, time: Timestamp) -> Result<BTreeMap<i64, u64>, StoreError> {
        let Some(ids) = self.0.schema.governance else { return Ok(BTreeMap::new()) };
        let mut tables = Tables::new(self);
        tables.begin(Version::default(), u64::MAX);
        // With no limit on work, only the store can fail.
        match count(&mut tables, ids, self.members()?, time) {
            Err(Failure::Store(error)) => Err(error),
            counts => Ok(counts.unwrap_or_default()),
        }
    }
}

fn count(
    tables: &mut Tables,
    ids: GovernanceTables,
    members: Vec<i64>,
    time: Timestamp,
) -> Result<BTreeMap<i64, u64>, Failure> {
    let table = tables.table(ids.proposals)?;
    let [id, expires_at] = ["id", "expires_at"].map(|name| table.column(name).expect("the table is the network's own"));
    let is_open = Condition::And(vec![
        Condition::IsNull(proposals::ENACTED_AT),
        Condition::Compare(expires_at, Comparison::Greater, (time.int() / 1000).into()),
    ]);
    let mut waiting = tables.count(ids.proposals, Era::Live, is_open.clone())?;
    let mut approved = BTreeMap::<i64, u64>::new();
    for bytes in tables.select(ids.proposals, &is_open, EXAMINED_MAX)? {
        let row = row::decode(table, &bytes)?;
        if is_outdated(tables, ids, &row)? {
            waiting -= 1;
            continue;
        }
        let id = row::cell(&row, id).bytes().unwrap_or_default();
        let of_proposal = Condition::equal(approvals::PROPOSAL, Value::Bytes(id.into()));
        for approval in tables.select(ids.approvals, &of_proposal, usize::MAX)? {
            let key = votes::voter(tables, ids, &approval)?;
            if let Some(member) = keys::owner(tables, &key)? {
                *approved.entry(member).or_default() += 1;
            }
        }
    }
    Ok(members.into_iter().map(|member| (member, waiting - approved.get(&member).unwrap_or(&0))).collect())
}

fn is_outdated(tables: &mut Tables, ids: GovernanceTables, row: &[Cell]) -> Result<bool, Failure> {
    let (changes, proposed) = (proposal_of(row)?.changes, members::since(row)?);
    let epoch = tables.schema().epochs.map(|ids| epochs::current(tables, ids)).transpose()?.flatten();
    let is_stale = |change: &Change| match change {
        Change::Schema(change) => change.base != tables.schema().catalogue.schema_hash(),
        Change::Epoch(_) | Change::Notice { .. } => epoch.as_ref().is_some_and(|(_, start)| proposed.height() < *start),
        _ => false,
    };
    if changes.iter().any(is_stale) {
        return Ok(true);
    }
    let checked = members::check(tables, ids, &changes, proposed, None)
        .and_then(|()| sites::check(tables, &changes, proposed))
        .and_then(|()| witnesses::check(tables, &changes, proposed));
    match checked {
        Err(Failure::Rejected(_)) => Ok(true),
        other => other.map(|()| false),
    }
}
