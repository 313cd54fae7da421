//! The rows of `troth_servers`: what servers announce, and the changes to the committee that a proposal can make.

use super::{
    Failure, epochs, keys, members,
    roles::{self, Role},
    sites,
    tables::Tables,
};
use crate::{State, choose::Sought, schema::EpochTables};
use std::sync::Arc;
use troth_model::{
    Announcement, Cell, Change, Committee, Condition, EpochChange, EpochConfig, Era, Governance, Malformed, PublicKey,
    Reason, ServerRecord, SignedTransaction, Statement, Transaction, Value, Version, row, system::servers,
};
use troth_trie::StoreError;

/// A candidate announces itself twice an hour, and this lasts for the life of a proposal. Its proposer pays for all of them.
const CANDIDATE_ANNOUNCEMENTS: i64 = 1500;
/// An announcement's bytes in the log, and the row's two versions.
const STORED_BYTES_PER_ANNOUNCEMENT: u64 = 2 << 10;

impl State {
    pub fn server(&self, key: &PublicKey) -> Result<Option<ServerRecord>, StoreError> {
        let Some(ids) = self.0.schema.epochs else { return Ok(None) };
        let found = self.find(ids.servers, &[Cell::Null, Cell::Null, Cell::Bytes(&key.0)])?;
        Ok(found.map(|bytes| self.decode_server(ids, &bytes)).transpose()?)
    }

    /// Whether `key` is a validator's or a candidate's, or was until it was dropped.
    pub(super) fn has_been_server(&self, key: &PublicKey) -> Result<bool, StoreError> {
        let Some(ids) = self.0.schema.epochs else { return Ok(false) };
        let mut tables = Tables::new(self);
        tables.begin(Version::default(), u64::MAX);
        match has_history(&mut tables, ids, *key) {
            Err(Failure::Store(error)) => Err(error),
            found => Ok(found.unwrap_or_default() || self.server(key)?.is_some()),
        }
    }

    fn decode_server(&self, ids: EpochTables, bytes: &[u8]) -> Result<ServerRecord, Malformed> {
        let cells = row::decode(&self.catalogue().tables()[usize::from(ids.servers.0)], bytes)?;
        ServerRecord::from_row(&cells).ok_or(Malformed("server"))
    }
}

pub(super) fn add_founders(tables: &mut Tables, ids: EpochTables, committee: &Committee) -> Result<(), Failure> {
    let rules = tables.schema().catalogue.rules().version;
    for &key in &committee.0 {
        let announcement = Announcement { url: None, peer_address: None, rules, incarnation: None };
        let record = ServerRecord { key, is_validator: true, announcement, announced_at: None, announcements_left: 0 };
        store(tables, ids, None, &record)?;
    }
    Ok(())
}

/// The `last_at` of the announcement in `transaction`, if a server's key may sign that transaction. It is asked before the
/// signature is checked, so it must be cheap.
pub(super) fn announced_after(transaction: &SignedTransaction) -> Option<Option<i64>> {
    if transaction.bytes().len() > Announcement::TRANSACTION_BYTES_MAX {
        return None;
    }
    let Transaction { reads, statements, .. } = transaction.transaction();
    match (reads, &statements[..]) {
        (None, [Statement::Govern(Governance::Announce { announcement, last_at })]) if announcement.is_sound() => {
            Some(*last_at)
        }
        _ => None,
    }
}

pub(super) fn announce(tables: &mut Tables, key: PublicKey, announcement: &Announcement) -> Result<(), Failure> {
    let ids = tables.schema().epochs.ok_or(Failure::Rejected(Reason::NoGovernance))?;
    let (old, bytes) = find(tables, ids, key)?.ok_or(Failure::Rejected(Reason::NotServerKey))?;
    // A folder that has been replaced must not erase the incarnation that shows it.
    let incarnation = announcement.incarnation.max(old.announcement.incarnation);
    let record = ServerRecord {
        announcement: Announcement { incarnation, ..announcement.clone() },
        announced_at: Some(tables.seconds()),
        announcements_left: old.announcements_left_at(tables.seconds()) - 1,
        ..old
    };
    store(tables, ids, Some(bytes), &record)
}

/// Checks a change that is being proposed, and lets the servers that it adds announce themselves.
pub(super) fn propose(tables: &mut Tables, change: &EpochChange) -> Result<(), Failure> {
    let (ids, _) = config_after(tables, change, tables.version())?;
    let shared = i64::from(tables.parent.rules().announcements_per_proposal_max) / change.added.len().max(1) as i64;
    let prepaid = shared.min(CANDIDATE_ANNOUNCEMENTS);
    for &key in &change.added {
        let (record, old) = find(tables, ids, key)?.unzip();
        let announcement = Announcement { url: None, peer_address: None, rules: 0, incarnation: None };
        let unannounced =
            ServerRecord { key, is_validator: false, announcement, announced_at: None, announcements_left: 0 };
        let record = record.unwrap_or(unannounced);
        store(
            tables,
            ids,
            old,
            &ServerRecord { announcements_left: prepaid.max(record.announcements_left), ..record },
        )?;
        tables.stored_bytes += prepaid as u64 * STORED_BYTES_PER_ANNOUNCEMENT;
    }
    Ok(())
}

/// The member that last named the candidate of this row, which has not announced itself.
pub(super) fn proposer(tables: &mut Tables, ids: EpochTables, row: &[u8]) -> Result<Option<i64>, Failure> {
    let since = members::since(&row::decode(tables.table(ids.servers)?, row)?)?;
    Ok(tables.receipt_at(since)?.map(|receipt| receipt.member))
}

/// Removes the row of a candidate whose key becomes a member's. The key has passed [`roles::check_free`].
pub(super) fn end_candidacy(tables: &mut Tables, key: PublicKey) -> Result<(), Failure> {
    let Some(ids) = tables.schema().epochs.filter(|_| tables.parent.rules().keeps_roles_apart) else { return Ok(()) };
    find(tables, ids, key)?.map_or(Ok(()), |(_, row)| tables.remove(ids.servers, &row))
}

/// The epoch that enacting `change` would begin, which was `proposed` at that version. It fails unless its servers are ready.
pub(super) fn check_ready(
    tables: &mut Tables,
    change: &EpochChange,
    proposed: Version,
) -> Result<(EpochTables, EpochConfig), Failure> {
    let (ids, next) = config_after(tables, change, proposed)?;
    let mut found = 0;
    for &key in &next.committee.0 {
        let (record, _) = find(tables, ids, key)?.ok_or(Malformed("table of servers: it lacks a row"))?;
        let knows_rules = record.announcement.rules >= next.rules;
        if !(record.is_validator || knows_rules && record.is_ready(tables.seconds())) {
            return Err(Failure::Rejected(Reason::ServerNotReady { key }));
        }
        found += u32::from(knows_rules);
    }
    let needed = next.committee.quorum() as u32;
    if found < needed {
        return Err(Failure::Rejected(Reason::TooFewServersReady { rules: next.rules, found, needed }));
    }
    Ok((ids, next))
}

/// Updates the rows for a change that has passed [`check_ready`]. A dropped server's row goes into the history.
pub(super) fn apply(tables: &mut Tables, ids: EpochTables, change: &EpochChange) -> Result<(), Failure> {
    for &key in change.added.iter().chain(&change.dropped) {
        let (record, bytes) = find(tables, ids, key)?.ok_or(Malformed("table of servers: it lacks a row"))?;
        if record.is_validator {
            tables.revoked.push(key);
            tables.remove(ids.servers, &bytes)?;
            sites::remove(tables, key)?;
        } else {
            let record = ServerRecord { is_validator: true, announcements_left: Announcement::SAVED_MAX, ..record };
            store(tables, ids, Some(bytes), &record)?;
        }
    }
    Ok(())
}

pub(super) fn changes_committee(changes: &[Change]) -> bool {
    changes.iter().filter_map(Change::epoch).any(|change| !change.added.is_empty() || !change.dropped.is_empty())
}

fn config_after(
    tables: &mut Tables,
    change: &EpochChange,
    proposed: Version,
) -> Result<(EpochTables, EpochConfig), Failure> {
    let reject = |reason| Err(Failure::Rejected(reason));
    let Some(ids) = tables.schema().epochs else { return reject(Reason::NoGovernance) };
    let Some((current, first_height)) = epochs::current(tables, ids)? else { return reject(Reason::NoGovernance) };
    if tables.next_epoch.is_some() || proposed.height() < first_height {
        return reject(Reason::EpochHasEnded);
    }
    let validators = &current.committee.0;
    if let Some(&key) = change.dropped.iter().find(|key| !validators.contains(key)) {
        return reject(Reason::UnknownServer { key });
    }
    // At least f + 1 honest validators signed the last header, so one of those stays and has its state. A committee that
    // tolerates no fault can still lose one.
    let limit = current.committee.faults().max(1).min(validators.len() - 1);
    if change.dropped.len() > limit {
        return reject(Reason::TooManyDropped { limit: limit as u32 });
    }
    for &key in &change.added {
        tables.work.charge(keys::KEY_WORK)?;
        keys::check_sound(key)?;
        roles::check_free(tables, key, Role::Server { is_validator: validators.contains(&key) })?;
    }
    let mut keys =
        Vec::from_iter(validators.iter().filter(|key| !change.dropped.contains(key)).chain(&change.added).copied());
    keys.sort_unstable();
    let rules = change.rules.unwrap_or(current.rules);
    if keys.len() > EpochConfig::SERVERS_MAX {
        return reject(Reason::TooManyServers { limit: EpochConfig::SERVERS_MAX as u32 });
    } else if rules < current.rules {
        return reject(Reason::OlderRules { current: current.rules });
    }
    Ok((ids, EpochConfig { rules, number: current.number + 1, committee: Committee(keys) }))
}

/// A record, and its row.
type Found = (ServerRecord, Arc<[u8]>);

pub(super) fn find(tables: &mut Tables, ids: EpochTables, key: PublicKey) -> Result<Option<Found>, Failure> {
    let Some(bytes) = tables.get(ids.servers, &[Cell::Null, Cell::Null, Cell::Bytes(&key.0)])? else { return Ok(None) };
    let record =
        ServerRecord::from_row(&row::decode(tables.table(ids.servers)?, &bytes)?).ok_or(Malformed("server"))?;
    Ok(Some((record, bytes)))
}

pub(super) fn has_history(tables: &mut Tables, ids: EpochTables, key: PublicKey) -> Result<bool, Failure> {
    let named = Condition::equal(servers::KEY, Value::Bytes(key.0.to_vec()));
    Ok(!tables.search(ids.servers, Era::History, Sought::Rows(&named))?.rows(&named, 1)?.is_empty())
}

fn store(tables: &mut Tables, ids: EpochTables, old: Option<Arc<[u8]>>, record: &ServerRecord) -> Result<(), Failure> {
    old.iter().try_for_each(|old| tables.remove(ids.servers, old))?;
    tables.add(ids.servers, &record.to_row(Cell::Int(tables.version().0)))
}
