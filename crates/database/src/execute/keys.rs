//! The keys of a member's staff. They write for the member, but only its own key can add or revoke them.

use super::{Failure, Signer, rules, tables::Tables};
use crate::choose::Sought;
use std::sync::Arc;
use troth_model::{Cell, Condition, Era, Figure, PublicKey, Reason, Signature, Tally, Value, row, system::keys};

const NAME_BYTES_MAX: usize = 256;
/// Checking that a key is sound takes a multiplication on the curve, and checking its proof of possession another.
const KEY_WORK: u64 = 1024;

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
        Err(Failure::Rejected(Reason::KeyNameTooLong { limit: NAME_BYTES_MAX as u32 }))
    } else if name.contains('\0') {
        Err(Failure::Rejected(rules::misfit(tables.table(keys::TABLE)?, keys::STAFF, Cell::Bytes(name.as_bytes()))))
    } else if key.is_weak() {
        Err(Failure::Rejected(Reason::WeakKey { key: *key }))
    } else if !key.is_possessed(tables.network, signer.member, proof) {
        Err(Failure::Rejected(Reason::KeyNotProven { key: *key, member: signer.member }))
    } else if tables.get(keys::TABLE, &row)?.is_some() {
        Err(Failure::Rejected(Reason::KeyTaken { key: *key }))
    } else if find_revoked(tables, key)?.is_some() {
        // If a key could come back, so could all that its thief had signed, and another member could claim its past.
        Err(Failure::Rejected(Reason::KeyRevoked { key: *key }))
    } else if has_most_keys(tables, signer.member)? {
        Err(Failure::Rejected(Reason::TooManyKeys { member: signer.member, limit: keys::STAFF_KEYS_MAX }))
    } else {
        tables.add(keys::TABLE, &row)
    }
}

/// The key stays in the history, and so in the receipts of all that it wrote.
pub fn revoke(tables: &mut Tables, signer: Signer, key: &PublicKey) -> Result<(), Failure> {
    is_in_charge(signer)?;
    let (table, own_staff) = (tables.table(keys::TABLE)?, Signer { is_staff: true, ..signer });
    match tables.get(keys::TABLE, &[Cell::Null, Cell::Null, Cell::Bytes(&key.0)])? {
        Some(bytes) if Signer::from_row(&row::decode(table, &bytes)?) == Some(own_staff) => {
            tables.remove(keys::TABLE, &bytes)
        }
        _ => Err(Failure::Rejected(Reason::NotStaffKey { key: *key, member: signer.member })),
    }
}

/// The row that a revoked key has left in the history.
pub fn find_revoked(tables: &mut Tables, key: &PublicKey) -> Result<Option<Arc<[u8]>>, Failure> {
    let named = Condition::equal(keys::KEY, Value::Bytes(key.0.to_vec()));
    Ok(tables.search(keys::TABLE, Era::History, Sought::Rows(&named))?.rows(&named, 1)?.pop())
}

/// The count comes from the summaries of the index by member. It includes the member's own key.
fn has_most_keys(tables: &mut Tables, member: i64) -> Result<bool, Failure> {
    let count = Figure { condition: Condition::equal(keys::MEMBER, member.into()), measure: None };
    let found = tables.search(keys::TABLE, Era::Live, Sought::Figure(&count))?.figure(&count)?;
    Ok(matches!(found, Tally::Count(keys) if keys > keys::STAFF_KEYS_MAX.into()))
}

fn is_in_charge(signer: Signer) -> Result<(), Failure> {
    if signer.is_staff {
        return Err(Failure::Rejected(Reason::NotMemberKey));
    }
    Ok(())
}
