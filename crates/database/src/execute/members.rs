//! Who the members are, and the changes to them that a proposal can make.

use super::{
    Failure, keys,
    roles::{self, Role},
    tables::Tables,
};
use crate::{State, schema::GovernanceTables};
use std::{collections::BTreeSet, sync::Arc};
use troth_model::{Cell, Change, ColumnId, Condition, Era, Hash, Malformed, Reason, Version, row, system};
use troth_trie::StoreError;

impl State {
    /// The numbers of the present members, in order. The list is empty if the network has no quotas.
    pub fn members(&self) -> Result<Vec<i64>, StoreError> {
        let (id, column) = match (self.0.schema.governance, self.0.schema.quotas) {
            (Some(ids), _) => (ids.members, system::members::MEMBER),
            (None, Some(quotas)) => (quotas, system::quotas::MEMBER),
            (None, None) => return Ok(Vec::new()),
        };
        let mut tables = Tables::new(self);
        tables.begin(Version::default(), u64::MAX);
        // With no limit on work, only the store can fail.
        let rows = match tables.select(id, &Condition::TRUE, usize::MAX) {
            Err(Failure::Store(error)) => return Err(error),
            rows => rows.unwrap_or_default(),
        };
        let mut members = Vec::new();
        for bytes in rows {
            members
                .extend(row::cell(&row::decode(&self.catalogue().tables()[usize::from(id.0)], &bytes)?, column).int());
        }
        members.sort_unstable();
        Ok(members)
    }
}

pub fn count(tables: &mut Tables) -> Result<u64, Failure> {
    let Some(ids) = tables.schema().governance else { return count_founders(tables) };
    match tables.count(ids.members, Era::Live, Condition::TRUE)? {
        // A member has signed the transaction. If an unfilled table were believed, one approval would be enough.
        0 => Err(Malformed("table of members: it is empty").into()),
        members => Ok(members),
    }
}

/// Each founder had one key at the founding. Summaries rule out all later keys, however many there are.
fn count_founders(tables: &mut Tables) -> Result<u64, Failure> {
    let mut count = |era| tables.count(system::keys::TABLE, era, Condition::equal(ColumnId::SINCE, 0.into()));
    Ok(count(Era::Live)? + count(Era::History)?)
}

/// Fills the table of members of a network that was founded without one. Each member has one key of its own.
pub fn add_founders(tables: &mut Tables) -> Result<(), Failure> {
    let Some(ids) = tables.schema().governance else { return Ok(()) };
    let mut members = BTreeSet::new();
    for bytes in tables.select(system::keys::TABLE, &Condition::IsNull(system::keys::STAFF), usize::MAX)? {
        members
            .extend(row::cell(&row::decode(tables.table(system::keys::TABLE)?, &bytes)?, system::keys::MEMBER).int());
    }
    let since = Cell::Int(tables.version().0);
    members
        .into_iter()
        .try_for_each(|member| tables.add(ids.members, &[since, Cell::Null, Cell::Int(member), Cell::Null]))
}

/// Whether `changes`, which were `proposed` at that version, can all be made now. `asker` is set while it proposes them.
pub fn check(
    tables: &mut Tables,
    ids: GovernanceTables,
    changes: &[Change],
    proposed: Version,
    asker: Option<i64>,
) -> Result<(), Failure> {
    let mut members_after = count(tables)?;
    for change in changes {
        let Some(member) = change.member() else { continue };
        match (change, find(tables, ids, member)?) {
            (Change::AddMember { key, .. }, found) => {
                // A newcomer under a dropped member's number would own that member's rows.
                let numbered = Condition::equal(system::members::MEMBER, member.into());
                if found.is_some() || tables.count(ids.members, Era::History, numbered)? > 0 {
                    return Err(Failure::Rejected(Reason::MemberNumberTaken { member }));
                }
                tables.work.charge(keys::KEY_WORK)?;
                keys::check_sound(*key)?;
                roles::check_free(tables, *key, Role::Member { asker })?;
                let is_added_as_server =
                    changes.iter().filter_map(Change::epoch).any(|epoch| epoch.added.contains(key));
                if is_added_as_server && tables.parent.rules().keeps_roles_apart {
                    return Err(Failure::Rejected(Reason::KeyTaken { key: *key }));
                }
                members_after += 1;
            }
            (_, None) => return Err(Failure::Rejected(Reason::UnknownMember { member })),
            (Change::DropMember { .. }, Some(_)) => members_after -= 1,
            // Otherwise any member could undo a decision by enacting an older one that it had held back.
            (Change::SetQuota { .. }, Some(bytes))
                if since(&row::decode(tables.table(ids.members)?, &bytes)?)? > proposed =>
            {
                return Err(Failure::Rejected(Reason::ProposalSuperseded { member }));
            }
            _ => {}
        }
    }
    if members_after == 0 { Err(Failure::Rejected(Reason::NoMemberLeft)) } else { Ok(()) }
}

/// Makes a change that has passed [`check`].
pub fn apply(tables: &mut Tables, ids: GovernanceTables, proposal: Hash, change: &Change) -> Result<(), Failure> {
    let Some(member) = change.member() else { return Ok(()) };
    if let Some(old) = find(tables, ids, member)? {
        tables.remove(ids.members, &old)?;
    }
    let quota = match change {
        // Its row of the quotas stays, and pays for its transactions that leaders have yet to hear are void.
        Change::DropMember { .. } => return keys::revoke_all(tables, member),
        Change::AddMember { key, quota, .. } => keys::add_own(tables, member, *key).map(|()| quota)?,
        Change::SetQuota { quota, .. } => quota,
        _ => return Ok(()),
    };
    tables.new_quotas.push((member, *quota));
    tables.add(ids.members, &[Cell::Int(tables.version().0), Cell::Null, Cell::Int(member), Cell::Bytes(&proposal.0)])
}

fn find(tables: &mut Tables, ids: GovernanceTables, member: i64) -> Result<Option<Arc<[u8]>>, Failure> {
    tables.get(ids.members, &[Cell::Null, Cell::Null, Cell::Int(member)])
}

/// The version that wrote `row`.
pub fn since(row: &[Cell]) -> Result<Version, Malformed> {
    row::cell(row, ColumnId::SINCE).int().map(Version).ok_or(Malformed("row"))
}
