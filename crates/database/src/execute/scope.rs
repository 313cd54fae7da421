//! The rows of `troth_key_scopes`: what a staff key may do, and what it has used of its share of the quota.
//!
//! A block judges its transactions by the scopes of its parent state, so a change holds from the next block on.
//! A revoked key keeps its row, which still limits what a leader can order in its name at the member's cost.

use super::{Failure, tables::Tables};
use crate::State;
use std::sync::Arc;
use troth_model::{
    Catalogue, Cell, ColumnId, Condition, Height, KeyScope, Malformed, Privilege, PublicKey, Quota, Reason, Table,
    TableId, Timestamp, Version, row, system::key_scopes, wire,
};
use troth_trie::StoreError;

/// A rename looks at no more keys with privileges, since no transaction pays for that.
const RESPELT_MAX: usize = 20_000;

#[derive(Clone, Default)]
pub(super) struct ScopedKey {
    pub scope: KeyScope,
    pub usage: Usage,
    /// The length of its stored row.
    pub row_bytes: usize,
}

/// A token bucket, like a member's accounts. It is kept only for a key that has a share.
#[derive(Clone, Copy, Default)]
pub(super) struct Usage {
    pub bytes: u64,
    /// The date up to which it has been renewed.
    pub time: Timestamp,
    /// The last height at which the key paid while it had room, or its scope was set.
    pub height: Height,
}

impl ScopedKey {
    fn from_row(table: &Table, bytes: &[u8]) -> Result<Self, Malformed> {
        let cells = row::decode(table, bytes)?;
        let number = |column| row::cell(&cells, column).int().map(|n| n as u64).ok_or(Malformed("scope of a key"));
        let encoded = row::cell(&cells, key_scopes::ENCODED).bytes().unwrap_or_default();
        let usage = Usage {
            bytes: number(key_scopes::USED_BYTES)?,
            time: Timestamp(number(key_scopes::TIME_MS)?),
            height: Height(number(key_scopes::USED_HEIGHT)?),
        };
        Ok(Self { scope: wire::decode(encoded, encoded.len(), "scope of a key")?, usage, row_bytes: bytes.len() })
    }

    /// Forgives what the key's share of its member's `quota` has been renewed by, up to `time`.
    pub fn renew(&mut self, quota: Quota, time: Timestamp) {
        if let Some(share) = self.share(quota).filter(|_| time > self.usage.time) {
            self.usage = Usage { bytes: share.still_used(self.usage.bytes, self.usage.time, time), time, ..self.usage };
        }
    }

    /// Why nothing that the key signs may run at `time`, if that is so. It must have been renewed up to then.
    pub fn bar(&self, quota: Quota, time: Timestamp) -> Option<Reason> {
        if let Some(at) = self.expired_at(time) {
            return Some(Reason::KeyExpired { at });
        }
        let share = self.share(quota).filter(|share| self.usage.bytes >= share.bytes)?;
        Some(Reason::KeyOverQuota { room_at: share.room_at(self.usage.bytes, self.usage.time) })
    }

    /// The second at which the key expired, if it has by `time`.
    pub fn expired_at(&self, time: Timestamp) -> Option<i64> {
        self.scope.valid_until.filter(|&at| time.int() / 1000 >= at)
    }

    fn share(&self, quota: Quota) -> Option<Quota> {
        let percent = u128::from(self.scope.quota_percent?);
        let part = |bytes: u64| (u128::from(bytes) * percent).div_ceil(100) as u64;
        Some(Quota { bytes: part(quota.bytes), bytes_per_day: part(quota.bytes_per_day) })
    }
}

impl State {
    pub(super) fn scoped_key(&self, key: &PublicKey) -> Result<Option<ScopedKey>, StoreError> {
        let Some(id) = self.0.schema.key_scopes else { return Ok(None) };
        let Some(bytes) = self.find(id, &like(key))? else { return Ok(None) };
        Ok(Some(ScopedKey::from_row(&self.catalogue().tables()[usize::from(id.0)], &bytes)?))
    }
}

/// The caller has checked that `key` is one of the member's staff.
pub fn set(tables: &mut Tables, member: i64, key: &PublicKey, new: &KeyScope) -> Result<(), Failure> {
    if tables.schema().key_scopes.is_none() || !new.is_valid(&tables.schema().catalogue) {
        return Err(Failure::Rejected(Reason::InvalidScope));
    }
    let old = remove(tables, key)?.unwrap_or_default();
    let usage = Usage { height: tables.version().height(), ..old.usage };
    add(tables, member, key, &old.scope.altered(new), usage)
}

/// Gives a new staff key the share that the rules set, so that its thief cannot use up the member's quota.
pub fn set_default(tables: &mut Tables, member: i64, key: &PublicKey) -> Result<(), Failure> {
    let quota_percent = tables.parent.rules().staff_quota_percent;
    if quota_percent.is_none() || tables.schema().key_scopes.is_none() {
        return Ok(());
    }
    set(tables, member, key, &KeyScope { quota_percent, ..KeyScope::default() })
}

pub fn exists(tables: &mut Tables, key: &PublicKey) -> Result<bool, Failure> {
    Ok(find(tables, key)?.is_some())
}

/// Call it after the block's transactions. It keeps whatever they have done to the key's scope.
pub(super) fn record_usage(tables: &mut Tables, member: i64, key: &PublicKey, usage: Usage) -> Result<(), Failure> {
    let Some((id, bytes)) = find(tables, key)? else { return Ok(()) };
    // A version that this block has made is amended, since no version may end before it began.
    let since = row::cell(&row::decode(tables.table(id)?, &bytes)?, ColumnId::SINCE).int().unwrap_or_default();
    tables.begin(Version::new(tables.version().height(), 0).max(Version(since)), u64::MAX);
    let Some(old) = remove(tables, key)? else { return Ok(()) };
    add(tables, member, key, &old.scope, Usage { height: usage.height.max(old.usage.height), ..usage })
}

/// Call it after the block's transactions. If the block has renamed a table, the scopes list it by its new name.
pub(super) fn follow_renames(tables: &mut Tables) -> Result<(), Failure> {
    let (old, new) = (tables.schema().catalogue.tables(), tables.next_catalogue.iter().flat_map(Catalogue::tables));
    let has_renamed = old.iter().zip(new).any(|(old, new)| old.name != new.name);
    let Some(id) = tables.schema().key_scopes.filter(|_| has_renamed && tables.parent.rules().respells_scopes) else {
        return Ok(());
    };
    let table = tables.table(id)?;
    let Some(privileges) = table.column("privileges") else { return Ok(()) };
    for bytes in tables.select(id, &Condition::Not(Condition::IsNull(privileges).into()), RESPELT_MAX)? {
        let (cells, scoped) = (row::decode(table, &bytes)?, ScopedKey::from_row(table, &bytes)?);
        let spelt = spelt_privileges(tables, &scoped.scope);
        if row::cell(&cells, privileges).bytes() != spelt.as_deref().map(str::as_bytes)
            && let [_, _, Cell::Bytes(key), Cell::Int(member), ..] = cells[..]
            && let Ok(key) = key.try_into()
        {
            record_usage(tables, member, &PublicKey(key), scoped.usage)?;
        }
    }
    Ok(())
}

/// The table, and the key's row in it.
type Found = (TableId, Arc<[u8]>);

fn find(tables: &mut Tables, key: &PublicKey) -> Result<Option<Found>, Failure> {
    let Some(id) = tables.schema().key_scopes else { return Ok(None) };
    Ok(tables.get(id, &like(key))?.map(|bytes| (id, bytes)))
}

fn remove(tables: &mut Tables, key: &PublicKey) -> Result<Option<ScopedKey>, Failure> {
    let Some((id, bytes)) = find(tables, key)? else { return Ok(None) };
    tables.remove(id, &bytes)?;
    Ok(Some(ScopedKey::from_row(tables.table(id)?, &bytes)?))
}

fn add(tables: &mut Tables, member: i64, key: &PublicKey, scope: &KeyScope, usage: Usage) -> Result<(), Failure> {
    let Some(id) = tables.schema().key_scopes else { return Ok(()) };
    let privileges = spelt_privileges(tables, scope);
    let encoded = wire::encode(scope);
    let cells = [
        Cell::Int(tables.version().0),
        Cell::Null,
        Cell::Bytes(&key.0),
        Cell::Int(member),
        privileges.as_ref().map_or(Cell::Null, |text| Cell::Bytes(text.as_bytes())),
        scope.valid_until.map_or(Cell::Null, Cell::Int),
        scope.quota_percent.map_or(Cell::Null, |percent| Cell::Int(percent.into())),
        Cell::Int(usage.bytes as i64),
        Cell::Int(usage.time.int()),
        Cell::Int(usage.height.0 as i64),
        Cell::Bytes(&encoded),
    ];
    tables.add(id, &cells)
}

fn spelt_privileges(tables: &Tables, scope: &KeyScope) -> Option<String> {
    let next = tables.next_catalogue.as_ref().filter(|_| tables.parent.rules().respells_scopes);
    let catalogue = next.unwrap_or(&tables.schema().catalogue);
    let spell = |Privilege { write, table }: &Privilege| match table.and_then(|id| catalogue.table(id)) {
        Some(table) => format!("{write} ON {}", table.name),
        None => write.to_string(),
    };
    scope.privileges.as_ref().map(|all| Vec::from_iter(all.iter().map(spell)).join(", "))
}

fn like(key: &PublicKey) -> [Cell<'_>; 3] {
    [Cell::Null, Cell::Null, Cell::Bytes(&key.0)]
}
