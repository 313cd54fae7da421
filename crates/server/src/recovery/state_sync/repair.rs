//! Fetching a few damaged segments again, which spares a whole state sync.
//!
//! The saved state is opened, every image in it is checked, and the rows of each damaged segment are fetched by an
//! ordinary verified query as of the saved height. The server then starts as it would after a crash.
//!
//! Peers that have restarted may have no certificate for that height, and get none without this server. They are then asked
//! for the rows without one, since the segment's seal vouches for them. The two ways run side by side, because the only peer
//! that has a certificate may be a liar.
//!
//! A repair falls back to a state sync if it finds no damaged image, if the rows do not match the seal, if more than
//! one segment is damaged for every 2,048 rows, or if the queries find more rows than the state holds. While the chain
//! stands still the last two limits end no repair, since no honest peer may be able to offer an equally new state. A
//! comb's summary covers its hole too, so the query for a comb near the top of a trie fetches most of the table.

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use std::{
    collections::BTreeSet,
    fs::{File, TryLockError},
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::time::{Instant, sleep, timeout};
use troth_client::{Call, LightClient, Limits, Servers};
use troth_database::{Damage, MemoryBudget, Repair, StoreError};
use troth_model::{Catalogue, Cursor, Genesis, Hash, Height, Moment, Query, Reply, Request, Scan, Value, row, system};
use troth_trie::DiskStore;
use troth_verify::Handover;

use super::{blocking, plan, queries};
use crate::{Error, folder::STATE};
use troth_node::Error as NodeError;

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
    /// This one calls for no state sync, which would wait in the same way.
    #[error("no peer has a state to give")]
    NoHelp,
    #[error(transparent)]
    Other(#[from] Error),
}

/// It succeeds only if it has replaced at least one segment, so a server cannot go round in circles.
pub async fn repair(
    dir: &Path,
    peers: &Servers,
    founding: Option<&Genesis>,
    budget: MemoryBudget,
) -> Result<(), RepairError> {
    let began = Instant::now();
    let folder = dir.join(STATE);
    wait_until_released(&folder).await;
    let (repair, damaged, versions) = blocking(move || {
        let repair = Repair::open(Arc::new(DiskStore::open(&folder)?), budget)?;
        let damaged = repair.scrub()?;
        let versions = repair.versions()?;
        Ok((repair, damaged, versions))
    })
    .await?;
    if damaged.is_empty() {
        return Err(RepairError::NothingFound);
    }
    let (of_views, damaged): (Vec<_>, Vec<_>) = damaged.into_iter().partition(|damage| damage.is_of_view);
    let (segments, rows_max) = (damaged.len(), versions.max(ROWS_ALWAYS_ALLOWED));
    let are_too_many = segments as u64 * ROWS_PER_DAMAGED_SEGMENT > rows_max;
    let fetcher = Fetcher {
        peers,
        saved: repair.height(),
        catalogue: repair.catalogue().clone(),
        repair: repair.into(),
        damaged,
        left: BTreeSet::from_iter(0..segments).into(),
        rows_max,
        rows: 0.into(),
        wire_bytes: 0.into(),
    };
    let with_certificates = async {
        let ended = if are_too_many {
            Err(RepairError::TooManySegments(segments))
        } else {
            tracing::info!(segments, "fetching damaged segments from peers");
            fetcher.with_certificates().await
        };
        // While the chain stands still, no honest peer may have a state to offer that is as new as this one.
        if let Err(why @ (RepairError::TooManySegments(_) | RepairError::TooManyRows | RepairError::Unanswered)) =
            &ended
        {
            tracing::info!("the repair will be given up once peers prove a new block, because {why}");
            plan::new_block(&LightClient::new(peers, Limits::default())).await?;
        }
        ended
    };
    let wait = if are_too_many { plan::NEW_BLOCK_WAIT } else { CERTIFICATE_WAIT };
    tokio::select! {
        biased;
        () = async {}, if segments == 0 => {}
        ended = with_certificates => ended?,
        ended = fetcher.without_certificates(wait) => ended?,
        () = fetcher.no_help(founding) => return Err(RepairError::NoHelp),
    }
    let bytes = fetcher.wire_bytes.into_inner();
    let segments = segments + of_views.len();
    let mut repair = fetcher.repair.into_inner();
    let derive = move || Ok(of_views.is_empty() || repair.derive(&of_views)? && repair.save().map(|()| true)?);
    if !blocking(derive).await? {
        return Err(RepairError::WrongRows);
    }
    tracing::info!(segments, bytes, took = ?began.elapsed(), "repaired the state");
    Ok(())
}

impl RepairError {
    /// A failure of this machine, which a state sync would only meet again.
    pub fn into_fatal(self) -> Result<Self, Error> {
        match self {
            Self::Other(Error::Node(NodeError::Store(StoreError::Damaged(_)))) => Ok(self),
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
    saved: Height,
    catalogue: Catalogue,
    repair: Mutex<Repair>,
    damaged: Vec<Damage>,
    /// The places in `damaged` of the segments that have yet to be restored.
    left: Mutex<BTreeSet<usize>>,
    rows_max: u64,
    rows: AtomicU64,
    wire_bytes: AtomicU64,
}

impl Fetcher<'_> {
    /// The segment's own seal vouches for the rows, so a header of any age will do. A repair therefore also works while
    /// the chain stands still for want of this server.
    fn light_client(&self, limits: Limits) -> LightClient {
        LightClient::new(self.peers, Limits { undated: true, ..limits })
    }

    /// Peers that are down are a reason to wait, since a state sync would need them too. Returns one peer's newest height.
    async fn wait_for(&self, moment: Moment) -> Result<Height, Error> {
        let found =
            queries::ask(&self.light_client(Limits::default()), moment, queries::survey(system::keys::TABLE)).await?;
        Ok(found.header().header().height)
    }

    async fn with_certificates(&self) -> Result<(), RepairError> {
        // The saved height may have no certificate, and get none without this server. Most segments were the same a few blocks
        // earlier, and each one's seal tells. Only the others wait for the saved height.
        let (certified, saved) = (self.wait_for(Moment::Now).await?, self.saved);
        if certified < saved {
            match self.restore_as_of(certified).await? {
                0 => return Ok(()),
                left => tracing::warn!(
                    "{left} segments have changed since height {certified}, and wait for peers to reach {saved}"
                ),
            }
        }
        self.wait_for(Moment::Height(saved)).await?;
        // A half-built index needs the second pass if the first had to restore the row that says how far it has come.
        self.restore_as_of(saved).await?;
        if self.restore_as_of(saved).await? == 0 { Ok(()) } else { Err(RepairError::WrongRows) }
    }

    /// Begins after `wait`, and gives each peer a turn in each round, until no damage is left.
    async fn without_certificates(&self, wait: Duration) -> Result<(), Error> {
        sleep(wait).await;
        let mut patience = CERTIFICATE_WAIT;
        loop {
            for server in 0..self.peers.urls().len() {
                timeout(patience, self.take_turn(server)).await.unwrap_or(Ok(()))?;
            }
            if self.last_left().is_none() {
                return Ok(());
            }
            patience = patience.saturating_mul(2).min(PAGE_WAIT);
            sleep(CERTIFICATE_WAIT).await;
        }
    }

    /// Like [`plan::no_help`], but it waits on while segments come.
    async fn no_help(&self, founding: Option<&Genesis>) {
        loop {
            let left = self.left.lock().len();
            plan::no_help(self.peers, founding, self.saved).await;
            if self.left.lock().len() == left {
                return;
            }
        }
    }

    /// It ends when the peer first fails. It works from the last segment, and the certified queries from the first.
    async fn take_turn(&self, server: usize) -> Result<(), Error> {
        while let Some(place) = self.last_left()
            && let Some(rows) = self.unproven_rows(server, &self.damaged[place]).await
            && self.restore(place, &rows)
        {
            self.save()?;
        }
        Ok(())
    }

    fn last_left(&self) -> Option<usize> {
        self.left.lock().last().copied()
    }

    /// Returns whether the segment is whole now.
    fn restore(&self, place: usize, rows: &[Vec<u8>]) -> bool {
        let mut left = self.left.lock();
        if left.contains(&place) && self.repair.lock().restore(&self.damaged[place], rows) {
            left.remove(&place);
        }
        !left.contains(&place)
    }

    fn save(&self) -> Result<(), Error> {
        Ok(crate::host::blocking::in_place(|| self.repair.lock().save())?)
    }

    /// Those of `rows` that the damaged segment held, encoded.
    fn lost_among(&self, rows: &[Vec<Value>], damage: &Damage) -> Vec<Vec<u8>> {
        let (repair, rows) = (self.repair.lock(), rows.iter().map(|values| row::cells(values)));
        let table = &self.catalogue.tables()[usize::from(damage.scan.table.0)];
        rows.filter(|row| repair.is_lost(damage, row)).map(|row| row::encode_in(table, &row)).collect()
    }

    /// What one peer says that the lost rows are.
    async fn unproven_rows(&self, server: usize, damage: &Damage) -> Option<Vec<Vec<u8>>> {
        let (height, catalogue) = (self.saved, &self.catalogue);
        let (mut scan, mut lost, mut lost_bytes) = (damage.scan.clone(), Vec::new(), 0);
        while lost_bytes <= LOST_BYTES_MAX {
            let query = Query { as_of: Moment::Height(height), scans: vec![scan.clone()] };
            let request = Request::new(Height(0), catalogue.hash(), query).encode();
            let body = self.peers.send(Call::new(server, "/v1/repair".into(), request)).await.ok()?.body;
            self.wire_bytes.fetch_add(body.len() as u64, Relaxed);
            let reply = Reply::decode(&body).ok()?;
            let catalogue = match reply.catalogue.get(size_of::<Hash>()..) {
                // The peer's schema is newer. Nothing proves it, but it must read the table's old columns as this server does.
                Some(bytes) => &Catalogue::decode(bytes).ok().filter(|newer| {
                    newer.table(scan.table).zip(catalogue.table(scan.table)).is_some_and(|(new, old)| new.extends(old))
                })?,
                None => catalogue,
            };
            let page = troth_verify::unproven_piece(&scan, height, &reply.header, catalogue, reply.proofs).ok()?;
            lost.extend(self.lost_among(&page.rows, damage).into_iter().inspect(|row| lost_bytes += row.len()));
            match page.end {
                Some(end) if may_follow(&end, &scan, catalogue) => scan.resume(end),
                Some(_) => return None,
                None => return Some(lost),
            }
        }
        None
    }

    /// Returns how many segments had other rows at `height`, and so are still damaged.
    async fn restore_as_of(&self, height: Height) -> Result<usize, RepairError> {
        // A liar that names an old height must not use up the rows that are allowed for the right one.
        self.rows.store(0, Relaxed);
        let places = Vec::from_iter(self.left.lock().iter().copied());
        // Saving between batches bounds the memory of the new images, and keeps what is done if the server is stopped.
        for batch in places.chunks(64 * SEGMENTS_AT_ONCE) {
            let batch = Vec::from_iter(batch.iter().copied().filter(|place| self.left.lock().contains(place)));
            let fetches = Vec::from_iter(batch.iter().map(|&place| self.lost_rows(&self.damaged[place], height)));
            let fetched: Vec<_> = stream::iter(fetches).buffered(SEGMENTS_AT_ONCE).try_collect().await?;
            batch.into_iter().zip(fetched).for_each(|(place, rows)| _ = self.restore(place, &rows));
            self.save()?;
        }
        Ok(self.left.lock().len())
    }

    async fn lost_rows(&self, damage: &Damage, height: Height) -> Result<Vec<Vec<u8>>, RepairError> {
        let mut query = Query { as_of: Moment::Height(height), scans: vec![damage.scan.clone()] };
        let (mut lost, mut limits) = (Vec::new(), Limits::default());
        loop {
            // Each page draws its own peer.
            let light_client = self.light_client(limits);
            limits = queries::more_patient(limits);
            let accepted = timeout(PAGE_WAIT, queries::ask_until_proven(&light_client, &query)).await;
            let accepted = accepted.map_err(|_| RepairError::Unanswered)??;
            self.wire_bytes.fetch_add(accepted.warrant.wire_bytes, Relaxed);
            let page = accepted.value.into_inner().pieces.remove(0);
            let cost = PAGE_ROWS_MIN.max(page.rows.len() as u64);
            if self.rows.fetch_add(cost, Relaxed) + cost > self.rows_max {
                return Err(RepairError::TooManyRows);
            }
            if page.end.as_ref().is_some_and(|end| !may_follow(end, &query.scans[0], &light_client.catalogue())) {
                continue;
            }
            lost.extend(self.lost_among(&page.rows, damage));
            match page.end {
                Some(end) => query.scans[0].resume(end),
                None => return Ok(lost),
            }
        }
    }
}

/// An honest peer cuts along an index, and beyond the last cursor in that order. Any other cursors would pile up in the
/// scan until honest peers refused it.
pub fn may_follow(end: &Cursor, scan: &Scan, catalogue: &Catalogue) -> bool {
    Handover::of_cursor(end, scan, catalogue) != Handover::Unusable
        && scan.after.iter().all(|last| last.order != end.order || end.passes(last))
}
