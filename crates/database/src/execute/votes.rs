//! The rows of `troth_approvals`.
//!
//! A vote that its member has revoked stays in the history. That keeps anyone who holds the signature from casting it again.

use super::{Failure, keys, tables::Tables};
use crate::{choose::Sought, schema::GovernanceTables};
use troth_model::{
    Cell, ColumnId, Condition, Era, Hash, Malformed, PublicKey, Reason, Signature, Value, row, system::approvals,
};

/// A member has one row for each proposal, so no member can make an `ENACT` costly. Approving again changes nothing.
pub fn store(
    tables: &mut Tables,
    ids: GovernanceTables,
    id: Hash,
    key: PublicKey,
    signature: Option<&Signature>,
) -> Result<(), Failure> {
    let member = member_of(tables, key)?;
    let row = [
        Cell::Int(tables.version().0),
        Cell::Null,
        Cell::Bytes(&id.0),
        Cell::Int(member),
        Cell::Bytes(&key.0),
        Cell::Int(tables.seconds()),
        signature.map_or(Cell::Null, |signature| Cell::Bytes(&signature.0)),
    ];
    if let Some(earlier) = tables.get(ids.approvals, &row)? {
        if voter(tables, ids, &earlier)? == key {
            return Ok(());
        }
        tables.remove(ids.approvals, &earlier)?;
    }
    if tables.parent.rules().approvals_undo_revocations {
        forget_own_revocation(tables, ids, vote_by(member, key, id))?;
    }
    tables.add(ids.approvals, &row)
}

/// Deletes the version of `vote` that this very transaction has put into the history. The new row would have the same key
/// there once it ends.
fn forget_own_revocation(tables: &mut Tables, ids: GovernanceTables, vote: Condition) -> Result<(), Failure> {
    let own = Condition::And(vec![vote, Condition::equal(ColumnId::SINCE, tables.version().0.into())]);
    let table = tables.table(ids.approvals)?;
    for bytes in tables.search(ids.approvals, Era::History, Sought::Rows(&own))?.rows(&own, 1)? {
        tables.change(ids.approvals, Era::History, &row::decode(table, &bytes)?, &bytes, true)?;
    }
    Ok(())
}

pub fn revoke(tables: &mut Tables, ids: GovernanceTables, id: Hash, key: PublicKey) -> Result<(), Failure> {
    store(tables, ids, id, key, None)?;
    // One transaction can revoke twice, but the history has room for only one of its versions.
    let remove = if is_revoked(tables, id, key)? { Tables::remove } else { Tables::remove_and_remember };
    let vote = vote_by(member_of(tables, key)?, key, id);
    tables.select(ids.approvals, &vote, 1)?.iter().try_for_each(|row| remove(tables, ids.approvals, row))
}

/// Whether `key` is a member's own, and has ever revoked its vote for `id`.
pub fn is_revoked(tables: &mut Tables, id: Hash, key: PublicKey) -> Result<bool, Failure> {
    let Some(ids) = tables.schema().governance.filter(|_| tables.parent.rules().has_revocable_votes) else {
        return Ok(false);
    };
    let Some(member) = keys::owner(tables, &key)? else { return Ok(false) };
    let vote = vote_by(member, key, id);
    Ok(!tables.search(ids.approvals, Era::History, Sought::Rows(&vote))?.rows(&vote, 1)?.is_empty())
}

/// It names the member, so that no other member's rows are read, however many those are.
fn vote_by(member: i64, key: PublicKey, id: Hash) -> Condition {
    Condition::And(vec![
        Condition::equal(approvals::PROPOSAL, Value::Bytes(id.0.into())),
        Condition::equal(approvals::MEMBER, member.into()),
        Condition::equal(approvals::KEY, Value::Bytes(key.0.into())),
    ])
}

fn member_of(tables: &mut Tables, key: PublicKey) -> Result<i64, Failure> {
    keys::owner(tables, &key)?.ok_or(Failure::Rejected(Reason::NotOwnKey { key }))
}

/// The key in a row of the approvals.
pub fn voter(tables: &Tables, ids: GovernanceTables, approval: &[u8]) -> Result<PublicKey, Failure> {
    let row = row::decode(tables.table(ids.approvals)?, approval)?;
    let key = row::cell(&row, approvals::KEY).bytes().and_then(|key| key.try_into().ok());
    Ok(PublicKey(key.ok_or(Malformed("approval"))?))
}
