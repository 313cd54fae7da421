//! Fetching a few damaged segments again, which spares a whole state sync.
//!
//! The saved state is opened, every image in it is checked, and the rows of each damaged segment are fetched by an
//! ordinary verified query as of the saved height. The server then starts as it would after a crash.

use futures::{StreamExt, stream};
use std::{
    fs::{File, TryLockError},
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};
use tokio::time::{sleep, timeout};
use troth_client::{Limits, Phone, Servers};
use troth_database::{Damage, MemoryBudget, Repair, StoreError};
use troth_model::{Moment, Query, row, system};
use troth_trie::DiskStore;

use super::{blocking, part};
use crate::{Error, host::folder::STATE};

/// A segment has a few hundred rows, and the query for it may find several times as many. A state sync is cheaper once
/// there is a damaged segment for every so many rows.
const ROWS_PER_DAMAGED_SEGMENT: u64 = 2048;
/// In a small state either way is quick, but only a repair keeps the block log.
const ROWS_ALWAYS_ALLOWED: u64 = 200_000;
/// What a reply counts as at least, so that a peer cannot prolong a repair with pages that are nearly empty.
const PAGE_ROWS_MIN: u64 = 256;
const SEGMENTS_AT_ONCE: usize = 4;
/// How long peers that answer other queries may take over one page.
const PAGE_WAIT: Duration = Duration::from_secs(60);
/// How long the threads of the server that has just stopped may keep its store open.
const RELEASE_WAIT: Duration = Duration::from_secs(30);

/// Why the whole state must be fetched after all.
#[derive(Debug, thiserror::Error)]
pub enum RepairError {
    #[error("every saved segment passes its checksum")]
    NothingFound,
    #[error("{0} segments are damaged, which is too many")]
    TooManySegments(usize),
    #[error("the queries for the damaged segments find too many other rows")]
    TooManyRows,
    #[error("no peer answers the query for a damaged segment")]
    Unanswered,
    #[error("the rows that peers prove are not those of the damaged segment")]
    WrongRows,
    #[error(transparent)]
    Other(#[from] Error),
}

/// It succeeds only if it has replaced at least one segment, so a server cannot go round in circles.
pub async fn repair(dir: &Path, peers: &Servers, budget: MemoryBudget) -> Result<(), RepairError> {
    let began = Instant::now();
    let folder = dir.join(STATE);
    wait_until_released(&folder).await;
    let (mut repair, damaged, versions) = blocking(move || {
        let repair = Repair::open(Arc::new(DiskStore::open(&folder)?), budget)?;
        let damaged = repair.scrub()?;
        let versions = repair.versions()?;
        Ok((repair, damaged, versions))
    })
    .await?;
    let rows_max = versions.max(ROWS_ALWAYS_ALLOWED);
    if damaged.is_empty() {
        return Err(RepairError::NothingFound);
    }
    if damaged.len() as u64 * ROWS_PER_DAMAGED_SEGMENT > rows_max {
        return Err(RepairError::TooManySegments(damaged.len()));
    }

    tracing::info!(segments = damaged.len(), "fetching damaged segments from peers");
    let fetcher = Fetcher { peers, rows_max, rows: 0.into(), wire_bytes: 0.into() };
    // Peers that are down are a reason to wait, since a state sync would need them too.
    part::ask(&fetcher.phone(), Moment::Height(repair.height()), part::survey(system::keys::TABLE, None)).await?;
    // Saving between batches bounds the memory of the new images, and keeps what is done if the server is stopped.
    for batch in damaged.chunks(64 * SEGMENTS_AT_ONCE) {
        let fetches = Vec::from_iter(batch.iter().map(|damage| fetcher.lost_rows(&repair, damage)));
        let fetched: Vec<_> = stream::iter(fetches).buffered(SEGMENTS_AT_ONCE).collect().await;
        for (damage, rows) in batch.iter().zip(fetched) {
            if !repair.restore(damage, &rows?) {
                return Err(RepairError::WrongRows);
            }
        }
        repair = blocking(move || Ok(repair.save().map(|()| repair)?)).await?;
    }
    let bytes = fetcher.wire_bytes.into_inner();
    tracing::info!(segments = damaged.len(), bytes, took = ?began.elapsed(), "repaired the state");
    Ok(())
}

impl RepairError {
    /// A failure of this machine, which a state sync would only meet again.
    pub fn into_fatal(self) -> Result<Self, Error> {
        match self {
            Self::Other(Error::Store(StoreError::Damaged(_))) => Ok(self),
            Self::Other(failure) => Err(failure),
            _ => Ok(self),
        }
    }
}

/// If the wait is in vain, opening the store fails and says so.
async fn wait_until_released(folder: &Path) {
    let is_locked = || File::open(folder).is_ok_and(|file| matches!(file.try_lock(), Err(TryLockError::WouldBlock)));
    let began = Instant::now();
    while is_locked() && began.elapsed() < RELEASE_WAIT {
        sleep(Duration::from_millis(20)).await;
    }
}

struct Fetcher<'a> {
    peers: &'a Servers,
    rows_max: u64,
    rows: AtomicU64,
    wire_bytes: AtomicU64,
}

impl Fetcher<'_> {
    /// The segment's own seal vouches for the rows, so a header of any age will do. A repair therefore also works while
    /// the chain stands still for want of this server.
    fn phone(&self) -> Phone {
        Phone::new(self.peers, Limits { max_age: Duration::MAX, ..Limits::default() })
    }

    async fn lost_rows(&self, repair: &Repair, damage: &Damage) -> Result<Vec<Vec<u8>>, RepairError> {
        let mut query = Query { as_of: Moment::Height(repair.height()), scans: vec![damage.scan.clone()] };
        let mut lost = Vec::new();
        loop {
            // Each page draws its own peer.
            let phone = self.phone();
            let accepted = timeout(PAGE_WAIT, part::ask_until_proven(&phone, &query)).await;
            let accepted = accepted.map_err(|_| RepairError::Unanswered)??;
            self.wire_bytes.fetch_add(accepted.warrant.wire_bytes, Relaxed);
            let page = accepted.value.into_inner().pieces.remove(0);
            let rows = page.rows.iter().map(|values| row::cells(values));
            lost.extend(rows.filter(|row| repair.is_lost(damage, row)).map(|row| row::encode(&row)));

            let cost = PAGE_ROWS_MIN.max(page.rows.len() as u64);
            if self.rows.fetch_add(cost, Relaxed) + cost > self.rows_max {
                return Err(RepairError::TooManyRows);
            }
            match page.end {
                Some(end) => query.scans[0].resume(end),
                None => return Ok(lost),
            }
        }
    }
}
