//! Fetching a few damaged segments again, which spares a whole state sync.
//!
//! The saved state is opened, every image in it is checked, and the rows of each damaged segment are fetched by an
//! ordinary verified query as of the saved height. The server then starts as it would after a crash.
//!
//! Peers that have restarted may have no certificate for that height, and get none without this server. They are then asked
//! for the rows without one, since the segment's seal vouches for them.

use futures::{StreamExt, stream};
use std::{
    fs::{File, TryLockError},
    path::Path,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};
use tokio::{
    task::block_in_place,
    time::{sleep, timeout},
};
use troth_client::{Call, Limits, Phone, Servers};
use troth_database::{Damage, MemoryBudget, Repair, StoreError};
use troth_model::{Catalogue, Cursor, Height, Moment, Query, Reply, Request, Scan, row, system};
use troth_trie::DiskStore;
use troth_verify::Handover;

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
/// How long a certificate is awaited before rows are asked for without one.
const CERTIFICATE_WAIT: Duration = Duration::from_secs(3);
/// Far more than the rows of any segment.
const LOST_BYTES_MAX: usize = 16 << 20;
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
    let (mut repair, mut damaged, versions) = blocking(move || {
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

    let segments = damaged.len();
    tracing::info!(segments, "fetching damaged segments from peers");
    let fetcher = Fetcher { peers, rows_max, rows: 0.into(), wire_bytes: 0.into() };
    // The saved height may have no certificate, and get none without this server. Most segments were the same a few blocks
    // earlier, and each one's seal tells. Only the others wait for the saved height.
    let certified = fetcher.wait_or_restore(Moment::Now, &mut repair, &mut damaged).await?;
    let saved = repair.height();
    if let Some(certified) = certified.filter(|&certified| certified < saved) {
        (repair, damaged) = fetcher.restore(repair, damaged, certified).await?;
        if !damaged.is_empty() {
            tracing::warn!(
                "{} segments have changed since height {certified}, and wait for peers to reach {saved}",
                damaged.len()
            );
        }
    }
    if !damaged.is_empty() {
        fetcher.wait_or_restore(Moment::Height(saved), &mut repair, &mut damaged).await?;
        if !fetcher.restore(repair, damaged, saved).await?.1.is_empty() {
            return Err(RepairError::WrongRows);
        }
    }
    let bytes = fetcher.wire_bytes.into_inner();
    tracing::info!(segments, bytes, took = ?began.elapsed(), "repaired the state");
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
pub async fn wait_until_released(folder: &Path) {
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
    fn phone(&self, limits: Limits) -> Phone {
        Phone::new(self.peers, Limits { undated: true, ..limits })
    }

    /// Peers that are down are a reason to wait, since a state sync would need them too. Returns one peer's newest height.
    async fn wait_for(&self, moment: Moment) -> Result<Height, Error> {
        let found = part::ask(&self.phone(Limits::default()), moment, part::survey(system::keys::TABLE, None)).await?;
        Ok(found.header().header().height)
    }

    /// The same, but it restores what it can from uncertified rows meanwhile. Returns `None` once no damage is left.
    async fn wait_or_restore(
        &self,
        moment: Moment,
        repair: &mut Repair,
        damaged: &mut Vec<Damage>,
    ) -> Result<Option<Height>, Error> {
        let (mut certified, mut patience) = (pin!(self.wait_for(moment)), CERTIFICATE_WAIT);
        while !damaged.is_empty() {
            if let Ok(height) = timeout(CERTIFICATE_WAIT, &mut certified).await {
                return height.map(Some);
            }
            for server in 0..self.peers.urls().len() {
                // A peer's turn ends when it first fails, so a liar costs one wait in each round.
                while let Some(damage) = damaged.last()
                    && let Ok(Some(rows)) = timeout(patience, self.unproven_rows(server, repair, damage)).await
                    && repair.restore(damage, &rows)
                {
                    damaged.pop();
                    block_in_place(|| repair.save())?;
                }
            }
            patience = patience.saturating_mul(2).min(PAGE_WAIT);
        }
        Ok(None)
    }

    /// What one peer says that the lost rows are.
    async fn unproven_rows(&self, server: usize, repair: &Repair, damage: &Damage) -> Option<Vec<Vec<u8>>> {
        let (height, catalogue) = (repair.height(), repair.catalogue());
        let (mut scan, mut lost, mut lost_bytes) = (damage.scan.clone(), Vec::new(), 0);
        while lost_bytes <= LOST_BYTES_MAX {
            let query = Query { as_of: Moment::Height(height), scans: vec![scan.clone()] };
            let request = Request::new(Height(0), catalogue.hash(), query).encode();
            let body = self.peers.send(Call::new(server, "/v1/repair".into(), request)).await.ok()?.body;
            self.wire_bytes.fetch_add(body.len() as u64, Relaxed);
            let reply = Reply::decode(&body).ok()?;
            let page = troth_verify::unproven_piece(&scan, height, &reply.header, catalogue, reply.proofs).ok()?;
            let rows = page.rows.iter().map(|values| row::cells(values));
            let rows = rows.filter(|row| repair.is_lost(damage, row)).map(|row| row::encode(&row));
            lost.extend(rows.inspect(|row| lost_bytes += row.len()));
            match page.end {
                Some(end) if may_follow(&end, &scan, catalogue) => scan.resume(end),
                Some(_) => return None,
                None => return Some(lost),
            }
        }
        None
    }

    /// Also returns the segments that had other rows at `height`, and so are still damaged.
    async fn restore(
        &self,
        mut repair: Repair,
        mut damaged: Vec<Damage>,
        height: Height,
    ) -> Result<(Repair, Vec<Damage>), RepairError> {
        // A liar that names an old height must not use up the rows that are allowed for the right one.
        self.rows.store(0, Relaxed);
        let mut left = Vec::new();
        // Saving between batches bounds the memory of the new images, and keeps what is done if the server is stopped.
        while !damaged.is_empty() {
            let batch = Vec::from_iter(damaged.drain(..damaged.len().min(64 * SEGMENTS_AT_ONCE)));
            let fetches = Vec::from_iter(batch.iter().map(|damage| self.lost_rows(&repair, damage, height)));
            let fetched: Vec<_> = stream::iter(fetches).buffered(SEGMENTS_AT_ONCE).collect().await;
            for (damage, rows) in batch.into_iter().zip(fetched) {
                if !repair.restore(&damage, &rows?) {
                    left.push(damage);
                }
            }
            repair = blocking(move || Ok(repair.save().map(|()| repair)?)).await?;
        }
        Ok((repair, left))
    }

    async fn lost_rows(&self, repair: &Repair, damage: &Damage, height: Height) -> Result<Vec<Vec<u8>>, RepairError> {
        let mut query = Query { as_of: Moment::Height(height), scans: vec![damage.scan.clone()] };
        let (mut lost, mut limits) = (Vec::new(), Limits::default());
        loop {
            // Each page draws its own peer.
            let phone = self.phone(limits);
            limits = part::more_patient(limits);
            let accepted = timeout(PAGE_WAIT, part::ask_until_proven(&phone, &query)).await;
            let accepted = accepted.map_err(|_| RepairError::Unanswered)??;
            self.wire_bytes.fetch_add(accepted.warrant.wire_bytes, Relaxed);
            let page = accepted.value.into_inner().pieces.remove(0);
            let cost = PAGE_ROWS_MIN.max(page.rows.len() as u64);
            if self.rows.fetch_add(cost, Relaxed) + cost > self.rows_max {
                return Err(RepairError::TooManyRows);
            }
            if page.end.as_ref().is_some_and(|end| !may_follow(end, &query.scans[0], &phone.catalogue())) {
                continue;
            }
            let rows = page.rows.iter().map(|values| row::cells(values));
            lost.extend(rows.filter(|row| repair.is_lost(damage, row)).map(|row| row::encode(&row)));
            match page.end {
                Some(end) => query.scans[0].resume(end),
                None => return Ok(lost),
            }
        }
    }
}

/// An honest peer cuts along an index, and beyond the last cursor in that order. Any other cursors would pile up in the
/// scan until honest peers refused it.
fn may_follow(end: &Cursor, scan: &Scan, catalogue: &Catalogue) -> bool {
    Handover::of_cursor(end, scan, catalogue) != Handover::Unusable
        && scan.after.iter().all(|last| last.order != end.order || end.passes(last))
}
