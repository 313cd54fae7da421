//! Reads a backup as the first state of a new network, its *clone*.
//!
//! A clone has its own id and keys, so nothing that is signed for it counts in the original, and no client can confuse the two.
//! It begins at height 0. Every version of every row comes along, with `_since` and `_until` lowered below zero by one amount.
//! So their order stays, and each version still matches the receipt of the transaction that wrote it.

use std::path::Path;
use troth_database::StateBuilder;
use troth_model::{
    Catalogue, Cell, ColumnId, Condition, Header, Height, Job, JobStatus, Network, Notice, PublicKey, Scan, TableId,
    Value, Version, row,
    system::{self, jobs, keys, receipts},
};
use troth_trie::StoreError;
use troth_verify::TrustAnchor;

use super::{BackupError, read::Backup};
use crate::{
    Error,
    recovery::state_sync::rebuild::{read_pages, whole_tables},
};

/// The `_until` of the original's keys. It is later than every other version that comes along.
const KEYS_END: Version = Version(-1);

/// A backup whose header is certified. Each page of its rows is checked as it is read.
pub struct Original {
    backup: Backup,
    catalogue: Catalogue,
}

impl Original {
    pub fn open(dir: &Path, network: &Network) -> Result<Self, Error> {
        let first = TrustAnchor::new(network).map_err(troth_client::SetupError::from)?.catalogue().clone();
        let backup = Backup::open(dir, network)?;
        let catalogue = Catalogue::decode(backup.state.catalogue().bytes()).map_err(StoreError::from)?;
        let original = Self { catalogue: catalogue.succeeding(&first).refounded(), backup };
        // The job's cursor names versions, and without the job its index or constraint would pass for finished.
        if let Some((table, _)) = original.catalogue.find(jobs::NAME) {
            original.for_each_version(table, JobStatus::Pending.condition(), |values| -> Result<(), Error> {
                if values[ColumnId::UNTIL.index()] != Value::Null {
                    return Ok(());
                }
                let job = Job::from_row(&row::cells(values)).map_err(StoreError::from)?;
                Err(BackupError::UnfinishedJob(job.name).into())
            })?;
        }
        Ok(original)
    }

    pub fn header(&self) -> &Header {
        &self.backup.anchor.header
    }

    /// The clone's first catalogue.
    pub fn catalogue(&self) -> &Catalogue {
        &self.catalogue
    }

    /// See [`super::Contents::may_be_stale`].
    pub fn may_be_stale(&self) -> Result<bool, Error> {
        Ok(self.backup.contents()?.may_be_stale)
    }

    /// The period of notice that was in force, if the network has ever set one.
    pub fn notice_seconds(&self) -> Result<Option<u16>, Error> {
        let Some((table, mut notice)) = Notice::table_in(&self.catalogue) else { return Ok(None) };
        self.for_each_version(table, Condition::TRUE, |values| {
            if values[ColumnId::UNTIL.index()] == Value::Null {
                notice = Notice::from_row(&row::cells(values))
                    .ok_or_else(|| BackupError::damaged("its notice cannot be read"))?;
            }
            Ok::<_, Error>(())
        })?;
        Ok(Some(notice.seconds))
    }

    /// The greatest number below `limit` that a member has had.
    pub fn last_member_below(&self, limit: u16) -> Result<Option<u16>, Error> {
        let mut last = None;
        self.for_each_version(keys::TABLE, Condition::TRUE, |values| {
            let member = values[keys::MEMBER.index()].cell().int().and_then(|member| u16::try_from(member).ok());
            last = last.max(member.filter(|&member| member < limit));
            Ok::<_, Error>(())
        })?;
        Ok(last)
    }

    /// Fails if any of the keys `new` has been a member's or its staff's.
    pub fn check_unused(&self, new: &[PublicKey]) -> Result<(), Error> {
        self.for_each_version(keys::TABLE, Condition::TRUE, |values| {
            let used = new.iter().find(|key| values[keys::KEY.index()].cell() == Cell::Bytes(&key.0));
            used.map_or(Ok(()), |&key| Err(BackupError::UsedKey(key).into()))
        })
    }

    /// Gives `genesis` the declared tables, and the receipts and keys that say who wrote their rows. The keys come as revoked
    /// ones. The other tables of the system are about the original's validators, proposals and quotas, and start afresh.
    ///
    /// It calls `on_row` for each version, and stops if that fails.
    pub fn copy_into<E: From<Error>>(
        &self,
        genesis: &mut StateBuilder,
        mut on_row: impl FnMut() -> Result<(), E>,
    ) -> Result<(), E> {
        let shift = Version::new(Height(self.header().height.0 + 2), 0).0;
        let lowered = |version: &Value| version.cell().int().map(|version| Cell::Int(version.saturating_sub(shift)));
        for (id, table) in (0..).map(TableId).zip(self.catalogue.tables()) {
            if table.name.starts_with(system::PREFIX) && id != receipts::TABLE && id != keys::TABLE {
                continue;
            }
            let end = if id == keys::TABLE { Cell::Int(KEYS_END.0) } else { Cell::Null };
            self.for_each_version(id, Condition::TRUE, |values| {
                let mut cells = row::cells(values);
                cells[ColumnId::SINCE.index()] = lowered(&values[ColumnId::SINCE.index()]).unwrap_or(Cell::Null);
                cells[ColumnId::UNTIL.index()] = lowered(&values[ColumnId::UNTIL.index()]).unwrap_or(end);
                genesis.restore_cells(id, &cells).map_err(Error::from)?;
                on_row()
            })?;
        }
        Ok(())
    }

    fn for_each_version<E: From<Error>>(
        &self,
        table: TableId,
        condition: Condition,
        mut take: impl FnMut(&[Value]) -> Result<(), E>,
    ) -> Result<(), E> {
        let scan = Scan { condition, ..whole_tables(&self.catalogue).swap_remove(table.0.into()) };
        read_pages((self.header(), &self.backup.state), self.header().height, scan, |page| {
            page.rows.iter().try_for_each(|values| take(values))
        })
    }
}
