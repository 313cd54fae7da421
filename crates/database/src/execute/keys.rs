//! The keys of a member's staff write for it, but only its own key can add or revoke them. That key is replaced only if
//! over two thirds of the members consent.

use super::{
    Failure, Signer, members,
    roles::{self, Role},
    rules, scope, servers,
    tables::Tables,
    votes,
};
use crate::choose::Sought;
use std::{collections::BTreeSet, sync::Arc};
use troth_model::{
    Cell, Condition, Consent, Era, KeyScope, PublicKey, Reason, Signature, Value, row, supermajority, system::keys,
};

const NAME_BYTES_MAX: usize = 256;
/// Checking that a key is sound takes a multiplication on the curve, and checking its proof of possession another.
pub const KEY_WORK: u64 = 1024;
pub const SIGNATURE_WORK: u64 = KEY_WORK / 2;

pub fn authorise(
    tables: &mut Tables,
    signer: Signer,
    key: &PublicKey,
    name: &str,
    proof: &Signature,
) -> Result<(), Failure> {
    is_in_charge(signer)?;
    tables.work.charge(KEY_WORK)?;
    let since = Cell::Int(tables.version().0);
    let row = [since, Cell::Null, Cell::Bytes(&key.0), Cell::Int(signer.member), Cell::Bytes(name.as_bytes())];
    if name.len() > NAME_BYTES_MAX {
        return Err(Failure::Rejected(Reason::KeyNameTooLong { limit: NAME_BYTES_MAX as u32 }));
    } else if name.contains('\0') {
        let name = Cell::Bytes(name.as_bytes());
        return Err(Failure::Rejected(rules::misfit(tables.table(keys::TABLE)?, keys::STAFF, name)));
    }
    check_sound(*key)?;
    if !key.is_possessed(tables.network, signer.member, proof) {
        return Err(Failure::Rejected(Reason::KeyNotProven { key: *key, member: signer.member }));
    }
    roles::check_free(tables, *key, Role::Member { asker: Some(signer.member) })?;
    if has_most_keys(tables, signer.member)? {
        return Err(Failure::Rejected(Reason::TooManyKeys { member: signer.member, limit: keys::STAFF_KEYS_MAX }));
    }
    servers::end_candidacy(tables, *key)?;
    tables.add(keys::TABLE, &row)?;
    scope::set_default(tables, signer.member, key)
}

/// The key stays in the history, and so in the receipts of all that it wrote.
pub fn revoke(tables: &mut Tables, signer: Signer, key: &PublicKey) -> Result<(), Failure> {
    let bytes = find_staff(tables, signer, key)?;
    remove(tables, &bytes)
}

pub fn set_scope(tables: &mut Tables, signer: Signer, key: &PublicKey, new: &KeyScope) -> Result<(), Failure> {
    find_staff(tables, signer, key)?;
    scope::set(tables, signer.member, key, new)
}

/// The row of `key`, if the signer is the member to whose staff it belongs.
fn find_staff(tables: &mut Tables, signer: Signer, key: &PublicKey) -> Result<Arc<[u8]>, Failure> {
    is_in_charge(signer)?;
    match find(tables, key)? {
        Some((holder, bytes)) if holder == Signer { is_staff: true, ..signer } => Ok(bytes),
        _ => Err(Failure::Rejected(Reason::NotStaffKey { key: *key, member: signer.member })),
    }
}

/// Nothing that the thief of `old` can do may make this fail, or outlast it.
///
/// So the new key gives no proof of possession, with which the thief could grant it first. And nothing follows in the
/// transaction, since the thief could copy the statement into one of its own, and add a grant.
pub fn replace(tables: &mut Tables, old: PublicKey, new: PublicKey, consents: &[Consent]) -> Result<(), Failure> {
    tables.work.charge(KEY_WORK)?;
    let member = owner(tables, &old)?.ok_or(Failure::Rejected(Reason::NotOwnKey { key: old }))?;
    check_sound(new)?;
    roles::check_free(tables, new, Role::Member { asker: None })?;
    let (mut consenting, subject) = (BTreeSet::new(), Consent::subject(tables.network, old, new));
    for consent in consents {
        tables.work.charge(SIGNATURE_WORK)?;
        let counts = consent.is_for(tables.network, old, new) && !votes::is_revoked(tables, subject, consent.key)?;
        consenting.extend(owner(tables, &consent.key)?.filter(|_| counts));
    }
    // A key never replaces itself, even if there is no other member: its thief would be first.
    let (found, needed) = (consenting.len() as u64, supermajority(members::count(tables)?).max(2));
    if found < needed {
        return Err(Failure::Rejected(Reason::TooFewConsents { found, needed }));
    }

    // The thief chooses the staff's keys, and so what it costs to remove them. But it cannot have more than the most.
    tables.work.lift_limit();
    revoke_all(tables, member)?;
    add_own(tables, member, new)
}

/// The caller charges [`KEY_WORK`].
pub fn check_sound(key: PublicKey) -> Result<(), Failure> {
    if key.is_weak() { Err(Failure::Rejected(Reason::WeakKey { key })) } else { Ok(()) }
}

/// Revokes the member's own key, and those of its staff.
pub fn revoke_all(tables: &mut Tables, member: i64) -> Result<(), Failure> {
    for bytes in tables.select(keys::TABLE, &Condition::equal(keys::MEMBER, member.into()), usize::MAX)? {
        remove(tables, &bytes)?;
    }
    Ok(())
}

pub fn add_own(tables: &mut Tables, member: i64, key: PublicKey) -> Result<(), Failure> {
    servers::end_candidacy(tables, key)?;
    let since = Cell::Int(tables.version().0);
    tables.add(keys::TABLE, &[since, Cell::Null, Cell::Bytes(&key.0), Cell::Int(member), Cell::Null])
}

/// Whom a key speaks for, and its row.
type Found = (Signer, Arc<[u8]>);

pub fn find(tables: &mut Tables, key: &PublicKey) -> Result<Option<Found>, Failure> {
    let Some(bytes) = tables.get(keys::TABLE, &[Cell::Null, Cell::Null, Cell::Bytes(&key.0)])? else { return Ok(None) };
    let signer = Signer::from_row(&row::decode(tables.table(keys::TABLE)?, &bytes)?);
    Ok(signer.map(|signer| (signer, bytes)))
}

/// The member whose own key this is.
pub fn owner(tables: &mut Tables, key: &PublicKey) -> Result<Option<i64>, Failure> {
    Ok(find(tables, key)?.filter(|(signer, _)| !signer.is_staff).map(|(signer, _)| signer.member))
}

fn remove(tables: &mut Tables, bytes: &Arc<[u8]>) -> Result<(), Failure> {
    let row = row::decode(tables.table(keys::TABLE)?, bytes)?;
    let key = row::cell(&row, keys::KEY).bytes().and_then(|key| key.try_into().ok());
    tables.revoked.extend(key.map(PublicKey));
    match tables.parent.rules().keeps_roles_apart {
        true => tables.remove_and_remember(keys::TABLE, bytes),
        false => tables.remove(keys::TABLE, bytes),
    }
}

/// The row that a revoked key has left in the history.
pub fn find_revoked(tables: &mut Tables, key: &PublicKey) -> Result<Option<Arc<[u8]>>, Failure> {
    let named = Condition::equal(keys::KEY, Value::Bytes(key.0.to_vec()));
    Ok(tables.search(keys::TABLE, Era::History, Sought::Rows(&named))?.rows(&named, 1)?.pop())
}

/// The count comes from the summaries of the index by member. It includes the member's own key.
fn has_most_keys(tables: &mut Tables, member: i64) -> Result<bool, Failure> {
    Ok(tables.count(keys::TABLE, Era::Live, Condition::equal(keys::MEMBER, member.into()))?
        > keys::STAFF_KEYS_MAX.into())
}

fn is_in_charge(signer: Signer) -> Result<(), Failure> {
    if signer.is_staff {
        return Err(Failure::Rejected(Reason::NotMemberKey));
    }
    Ok(())
}
