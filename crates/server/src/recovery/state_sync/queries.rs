//! The verified queries by which a state sync is planned, and a repair is made.

use futures::{StreamExt, stream};
use std::{
    sync::atomic::{AtomicU64, Ordering},
    time::Duration,
};
use troth_client::{Accepted, LightClient, Limits, Servers};
use troth_model::{Catalogue, Condition, Cursor, Height, Moment, Order, Query, Scan, TableId, Totals, Versions, row};
use troth_verify::{ScanResults, Verified};

use super::past_catalogue::PastCatalogue;
use crate::Error;

/// See [`more_patient`]. A reply that takes longer has a header that is too old in any case.
const PATIENCE_MAX: Duration = Duration::from_secs(10);
/// Each table's survey takes a round trip, and the system alone has over a dozen tables.
const SURVEYS_AT_ONCE: usize = 3;

/// The catalogue that the proven header at `height` commits to. It counts its queries in `answered`.
pub async fn catalogue_at(peers: &Servers, height: Height, answered: &AtomicU64) -> Result<Catalogue, Error> {
    let mut past = PastCatalogue::after(peers.catalogue(), peers.signature_cache().trust().proofs(), height);
    let mut limits = of_any_age();
    for mut scan in past.scans() {
        let order = Order::total([], &past.first().tables()[usize::from(scan.table.0)], scan.versions);
        loop {
            let found = ask(&LightClient::new(peers, limits), Moment::Height(height), scan.clone()).await?;
            let piece = found.into_inner().pieces.remove(0);
            limits = more_patient(limits);
            // An honest peer cuts along the primary key, and beyond the last cursor. Any other cursor would make every later
            // piece costlier, so another peer is drawn.
            let is_next = |end: &Cursor| end.order == order && scan.after.iter().all(|last| end.passes(last));
            if !piece.end.iter().all(is_next) {
                continue;
            }
            answered.fetch_add(1, Ordering::Relaxed);
            piece.rows.iter().try_for_each(|values| past.add(scan.table, &row::cells(values)))?;
            let Some(end) = piece.end else { break };
            scan.resume(end);
        }
    }
    past.finish()
}

/// How many versions of rows the state at `height` has, and about how many entries its indexes have. A liar can only make
/// those too low. It counts its queries in `answered`.
pub async fn size_at(
    light_client: &LightClient,
    catalogue: &Catalogue,
    height: Height,
    answered: &AtomicU64,
) -> Result<(u64, u64), Error> {
    let (mut rows, mut entries) = (0, 0);
    let tables = (0..).map(TableId).take(catalogue.tables().len()).collect::<Vec<_>>();
    let mut surveys = stream::iter(tables)
        .map(|id| async move { (id, ask(light_client, Moment::Height(height), survey(id)).await) })
        .buffer_unordered(SURVEYS_AT_ONCE);
    while let Some((id, found)) = surveys.next().await {
        let (table, found) = (&catalogue.tables()[usize::from(id.0)], found?);
        answered.fetch_add(1, Ordering::Relaxed);
        let versions = found.pieces[0].groups.values().map(|all| all.rows).sum::<u64>();
        rows += versions;
        entries += versions * table.ready_indexes().filter(|(_, index)| index.condition.is_none()).count() as u64;
    }
    Ok((rows, entries))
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

/// How many versions a table has.
pub fn survey(table: TableId) -> Scan {
    let totals = Some(Totals { group_by: Vec::new(), measures: Vec::new(), ..Totals::default() });
    Scan { versions: Versions::All, totals, ..Scan::new(table, Condition::TRUE) }
}

pub async fn ask(light_client: &LightClient, as_of: Moment, scan: Scan) -> Result<Verified<ScanResults>, Error> {
    Ok(ask_until_proven(light_client, &Query { as_of, scans: vec![scan] }).await?.value)
}

pub async fn ask_until_proven(
    light_client: &LightClient,
    query: &Query,
) -> Result<Accepted<Verified<ScanResults>>, Error> {
    loop {
        match light_client.ask(query).await {
            Ok(accepted) => return Ok(accepted),
            Err(troth_client::Error::Fork(fork)) => return Err(Error::Failed(fork.to_string())),
            Err(_) if light_client.is_left_behind() => return Err(Error::NewRole),
            Err(error) => tracing::warn!("the snapshot waits for peers: {error}"),
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}
