//! One range of one table, fetched piece by piece into a file.

mod edges;
mod scale;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use std::{
    ops::RangeInclusive,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicU8, AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};
use tokio::{sync::mpsc, task::block_in_place};
use troth_client::{Accepted, LightClient, Limits, Servers};
use troth_model::{
    Catalogue, ColumnId, Comparison, Condition, Cursor, Height, Measure, Moment, Order, Query, Rows, Scan, TableId,
    Tally, Totals, Value, Versions, row,
};
use troth_verify::{ScanResults, Verified};

use super::{PeerSelector, frames::FrameFile, past_catalogue::PastCatalogue};
use crate::{Error, folder::cannot};
use edges::Extent;
use scale::Scale;

/// A piece that an honest peer cuts nearly always holds far more rows than this.
const PIECE_BYTES_MIN: usize = 64 << 10;
/// See [`more_patient`]. A reply that takes longer has a header that is too old in any case.
const PATIENCE_MAX: Duration = Duration::from_secs(10);
/// Several pieces share the link, and one that takes 10 s has too old a header. So pieces are halved when one is slower than
/// this, and doubled again when one takes less than half of it. Slow peers supply few pieces, and cannot keep them small.
const PIECE_TIME_MAX: Duration = Duration::from_secs(4);
/// A piece then takes up to 64 KiB.
const HALVINGS_MAX: u8 = 5;
const HALVINGS_AFTER_TIMEOUT: u8 = 3;
/// On a full link a reply often stalls for a moment, and a second copy would only add to that.
const SLOW_LINK_PATIENCE: Duration = Duration::from_secs(1);

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Part {
    pub table: TableId,
    condition: Condition,
    order: Order,
}

/// A part's file is its pieces, one in each frame.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Piece {
    pub rows: Vec<Vec<u8>>,
    end: Option<Cursor>,
}

/// Where the pieces of all parts go, whether they come from a file or from a peer.
#[derive(Clone)]
pub struct Sink {
    pub pieces: mpsc::Sender<(TableId, Piece)>,
    pub rows: Arc<AtomicU64>,
}

/// The peers of one state sync, which all its parts share.
#[derive(Clone)]
pub struct Sources {
    peers: Servers,
    shares: Arc<Mutex<PeerSelector>>,
    began: Instant,
    /// How often the size of the next piece is halved.
    halvings: Arc<AtomicU8>,
}

impl Sources {
    pub fn new(peers: &Servers) -> Self {
        let shares = Arc::new(PeerSelector::new(peers.urls().len()).into());
        Self { peers: peers.clone(), shares, began: Instant::now(), halvings: Arc::default() }
    }

    /// Also returns how often the size of the piece was halved.
    async fn ask(&self, light_client: &LightClient, height: Height, scan: Scan) -> Result<(ScanResults, u8), Error> {
        let turn = self.shares.lock().begin(self.began.elapsed());
        light_client.prefer(turn.peer);
        let query = &Query { as_of: Moment::Height(height), scans: vec![scan] };
        let (accepted, halvings) = until_proven(|| self.ask_once(light_client, query)).await?;
        self.shares.lock().end(turn, accepted.warrant.server, self.began.elapsed());
        Ok((accepted.value.into_inner(), halvings))
    }

    async fn ask_once(
        &self,
        light_client: &LightClient,
        query: &Query,
    ) -> Result<(Accepted<Verified<ScanResults>>, u8), troth_client::Error> {
        let (halvings, began) = (self.halvings.load(Ordering::Relaxed), Instant::now());
        let result = light_client.ask_halved(query, halvings).await;
        let halve = |times: u8| _ = self.halvings.fetch_max(HALVINGS_MAX.min(halvings + times), Ordering::Relaxed);
        match &result {
            Err(troth_client::Error::Timeout(_)) => halve(HALVINGS_AFTER_TIMEOUT),
            Ok(_) if began.elapsed() > PIECE_TIME_MAX => halve(1),
            // The last piece of a part may be quick only because it is short.
            Ok(accepted) if began.elapsed() < PIECE_TIME_MAX / 2 && accepted.value.pieces[0].end.is_some() => {
                let fewer = halvings.saturating_sub(1);
                let _ = self.halvings.compare_exchange(halvings, fewer, Ordering::Relaxed, Ordering::Relaxed);
            }
            _ => {}
        }
        Ok((result?, halvings))
    }
}

impl Part {
    /// Parts that cover every table, and about how many rows they hold. Cuts in poor places cost only time.
    /// It counts its queries in `answered`.
    pub async fn all(
        light_client: &LightClient,
        catalogue: &Catalogue,
        height: Height,
        answered: &AtomicU64,
    ) -> Result<(Vec<Self>, u64), Error> {
        let ask = |scan| async move {
            ask(light_client, Moment::Height(height), scan)
                .await
                .inspect(|_| _ = answered.fetch_add(1, Ordering::Relaxed))
        };
        let (mut parts, mut rows) = (Vec::new(), 0);
        for (id, table) in (0..).map(TableId).zip(catalogue.tables()) {
            let column = table.primary_key[0];
            let found = ask(survey(id, Some(column))).await?;
            rows += found.pieces[0].groups.values().map(|all| all.rows).sum::<u64>();
            let scale =
                &extremes(&found).map_or(Scale::Integers, |(_, least, greatest)| Scale::between(least, greatest));
            let range = |from: Option<i64>, before: Option<i64>| {
                let bound = |comparison, edge| Condition::Compare(column, comparison, scale.value_at(edge));
                let from = from.map(|edge| bound(Comparison::GreaterOrEqual, edge));
                Condition::And(from.into_iter().chain(before.map(|edge| bound(Comparison::Less, edge))).collect())
            };
            let measure = |ids: RangeInclusive<i64>| {
                let condition = range(Some(*ids.start()), ids.end().checked_add(1));
                let scan = Scan { condition, ..survey(id, Some(column)) };
                async move { ask(scan).await.map(|found| extent(&found, scale)) }
            };
            let edges = match extent(&found, scale) {
                None => Vec::new(),
                Some(whole) => edges::find(whole, measure).await?,
            };
            let order = Order::total([], table, Versions::All);
            parts.extend((0..=edges.len()).map(|n| {
                let condition = range(n.checked_sub(1).map(|before| edges[before]), edges.get(n).copied());
                Self { table: id, condition, order: order.clone() }
            }));
        }
        Ok((parts, rows))
    }

    /// Hands `sink` the pieces that the file at `path` holds, and then fetches the rest.
    pub async fn fetch(
        self,
        sources: Sources,
        height: Height,
        path: PathBuf,
        seed: u64,
        sink: Sink,
        mut limits: Limits,
    ) -> Result<(), Error> {
        let rows = Some(Rows { order: self.order.clone(), limit: None });
        let mut scan = Scan { versions: Versions::All, rows, ..Scan::new(self.table, self.condition.clone()) };
        let mut file = on_disk(|| FrameFile::open(&path, seed)).await.map_err(cannot("open", &path))?;
        let mut light_client = LightClient::new(&sources.peers, limits);
        loop {
            let stored = on_disk(|| file.read()).await.map_err(cannot("read", &path))?;
            let mut piece = match stored {
                Some(piece) => piece,
                None => {
                    let piece = self.next_piece(&sources, &mut light_client, &mut limits, height, &scan).await?;
                    on_disk(|| file.append(&piece)).await.map_err(cannot("write", &path))?;
                    piece
                }
            };
            let end = piece.end.take();
            sink.rows.fetch_add(piece.rows.len() as u64, Ordering::Relaxed);
            // The receiver is gone only if it has failed, and it then says why.
            let is_wanted = sink.pieces.send((self.table, piece)).await.is_ok();
            match end.filter(|_| is_wanted) {
                Some(end) => scan.resume(end),
                None => return on_disk(|| file.sync()).await.map_err(cannot("sync", &path)),
            }
        }
    }

    async fn next_piece(
        &self,
        sources: &Sources,
        light_client: &mut LightClient,
        limits: &mut Limits,
        height: Height,
        scan: &Scan,
    ) -> Result<Piece, Error> {
        loop {
            if sources.halvings.load(Ordering::Relaxed) > 0 && limits.patience < SLOW_LINK_PATIENCE {
                limits.patience = SLOW_LINK_PATIENCE;
                *light_client = LightClient::new(&sources.peers, *limits);
            }
            let (mut found, halvings) = sources.ask(light_client, height, scan.clone()).await?;
            let found = found.pieces.remove(0);
            // An honest peer cuts along the primary key, and beyond the last cursor. Any other cursor would make every
            // later piece costlier, so another peer is drawn.
            let is_next = |end: &Cursor| end.order == self.order && scan.after.iter().all(|last| end.passes(last));
            if !found.end.iter().all(is_next) {
                *limits = more_patient(*limits);
                *light_client = LightClient::new(&sources.peers, *limits);
                continue;
            }
            let rows: Vec<_> = found.rows.into_iter().map(|values| row::encode(&row::cells(&values))).collect();
            // Otherwise one peer could hold up the part with pieces that are true but nearly empty.
            if rows.iter().map(Vec::len).sum::<usize>() < PIECE_BYTES_MIN >> halvings && found.end.is_some() {
                *limits = more_patient(*limits);
                *light_client = LightClient::new(&sources.peers, *limits);
            }
            return Ok(Piece { rows, end: found.end });
        }
    }
}

/// The catalogue that the proven header at `height` commits to. It counts its queries in `answered`.
pub async fn catalogue_at(peers: &Servers, height: Height, answered: &AtomicU64) -> Result<Catalogue, Error> {
    let mut past = PastCatalogue::after(peers.catalogue(), peers.certifier().trust().proofs(), height);
    let sources = Sources::new(peers);
    let mut limits = of_any_age();
    let mut light_client = LightClient::new(peers, limits);
    for mut scan in past.scans() {
        let table = &past.first().tables()[usize::from(scan.table.0)].clone();
        let part = Part {
            table: scan.table,
            condition: scan.condition.clone(),
            order: Order::total([], table, scan.versions),
        };
        loop {
            let piece = part.next_piece(&sources, &mut light_client, &mut limits, height, &scan).await?;
            answered.fetch_add(1, Ordering::Relaxed);
            for bytes in &piece.rows {
                past.add(scan.table, &row::decode(table, bytes).map_err(|error| Error::Failed(error.to_string()))?)?;
            }
            let Some(end) = piece.end else { break };
            scan.resume(end);
        }
    }
    past.finish()
}

/// The runtime may stop meanwhile, as after another part's failure. The task must then end here, since any timer would panic.
async fn on_disk<T>(work: impl FnOnce() -> T) -> T {
    let done = block_in_place(work);
    tokio::task::yield_now().await;
    done
}

/// The rows as of a named height are the same under a header of any age. Peers that have restarted give no stamps.
pub fn of_any_age() -> Limits {
    Limits { undated: true, ..Limits::default() }
}

/// A new client asks further peers as soon as the first is late, and takes the first reply. An empty piece is quick to
/// make, so a liar would win every such race. Each piece of little use therefore doubles the first peer's head start.
pub fn more_patient(limits: Limits) -> Limits {
    Limits { patience: PATIENCE_MAX.min(2 * limits.patience), ..limits }
}

/// How many versions a table has, and the range of `column` among them.
pub fn survey(table: TableId, column: Option<ColumnId>) -> Scan {
    let measures = column.into_iter().flat_map(|column| [Measure::Min(column), Measure::Max(column)]).collect();
    let totals = Some(Totals { group_by: Vec::new(), measures });
    Scan { versions: Versions::All, totals, ..Scan::new(table, Condition::TRUE) }
}

/// How many rows a [`survey`] of a column found, and its least and greatest values, unless it found no row.
fn extremes(found: &ScanResults) -> Option<(u64, &Value, &Value)> {
    let all = found.pieces[0].groups.values().next()?;
    let [Tally::Min(least), Tally::Max(greatest)] = &all.tallies[..] else { return None };
    Some((all.rows, least, greatest))
}

fn extent(found: &ScanResults, scale: &Scale) -> Option<Extent> {
    let (rows, least, greatest) = extremes(found)?;
    Some(Extent { rows, least: scale.position_of(least)?, greatest: scale.position_of(greatest)? })
}

pub async fn ask(light_client: &LightClient, as_of: Moment, scan: Scan) -> Result<Verified<ScanResults>, Error> {
    Ok(ask_until_proven(light_client, &Query { as_of, scans: vec![scan] }).await?.value)
}

pub async fn ask_until_proven(
    light_client: &LightClient,
    query: &Query,
) -> Result<Accepted<Verified<ScanResults>>, Error> {
    until_proven(|| light_client.ask(query)).await
}

async fn until_proven<T, F: Future<Output = Result<T, troth_client::Error>>>(ask: impl Fn() -> F) -> Result<T, Error> {
    loop {
        match ask().await {
            Ok(accepted) => return Ok(accepted),
            Err(troth_client::Error::Fork(fork)) => return Err(Error::Failed(fork.to_string())),
            Err(error) => tracing::warn!("the snapshot waits for peers: {error}"),
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

#[test]
fn a_part_that_waits_for_the_disk_while_the_server_stops_does_not_panic() {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let disk = Arc::new(std::sync::Barrier::new(2));
    let slow_disk = disk.clone();
    let part = runtime.spawn(async move {
        on_disk(|| [slow_disk.wait(), slow_disk.wait()]).await;
        tokio::time::sleep(Duration::from_secs(60)).await;
    });
    disk.wait();
    runtime.shutdown_timeout(Duration::from_millis(500));
    disk.wait();
    assert!(futures::executor::block_on(part).unwrap_err().is_cancelled());
}
