//! The first state, for a validator whose peers have never had a certificate, and may get none without it.
//!
//! It needs no certificate, since the founding names its root, and each page is proven under that. The server notes that it
//! fetched this state, so that it never takes itself for one that has not voted: see [`troth_node::Anchor::first`].

use futures::future::join_all;
use std::{
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::{
    task::block_in_place,
    time::{sleep, timeout},
};
use troth_client::{Call, Servers};
use troth_database::StateBuilder;
use troth_model::{
    Catalogue, Condition, Founding, Height, Moment, Order, Query, Reply, Request, Rows, Scan, TableId, Versions, row,
};
use troth_trie::DiskStore;
use troth_verify::Piece;

use super::{PeerSelector, Turn, anchor, plan::NEW_BLOCK_WAIT, remove, repair::may_follow};
use crate::Error;
use troth_node::Limits;

/// How long a peer has for one page, at first and at most. It doubles whenever that peer runs out of time.
const PAGE_WAITS: (Duration, Duration) = (Duration::from_secs(3), Duration::from_secs(60));
const RETRY: Duration = Duration::from_millis(200);

/// Returns once f + 1 validators offer the first state, so that an honest one does. It never returns if that is below `least`.
pub async fn offered(peers: &Servers, founding: Option<&Founding>, least: Height) {
    let Some(founding) = founding.filter(|_| least == Height(0)) else { return std::future::pending().await };
    sleep(NEW_BLOCK_WAIT).await;
    loop {
        let validators = 0..peers.urls().len().min(founding.committee.0.len());
        let offers = join_all(validators.map(|server| anchor::offers_first(peers, server, founding))).await;
        if offers.into_iter().filter(|&is_offered| is_offered).count() > founding.committee.faults() {
            return;
        }
        sleep(RETRY).await;
    }
}

/// Empties the folder `work`, and sorts all the rows for a state in it.
pub async fn download(
    peers: &Servers,
    founding: &Founding,
    work: &Path,
    limits: &Limits,
) -> Result<StateBuilder, Error> {
    tracing::info!("fetching the first state from peers");
    let catalogue = troth_client::LightClient::new(peers, troth_client::Limits::default()).catalogue();
    remove(work)?;
    let mut genesis = StateBuilder::new(Arc::new(DiskStore::open(&work.join("state"))?), (*catalogue).clone(), work)?;
    genesis.limit_memory(limits.memory_bytes);
    let validators = peers.urls().len().min(founding.committee.0.len());
    let (mut shares, mut patience, began) =
        (PeerSelector::new(validators), vec![PAGE_WAITS.0; validators], Instant::now());
    for mut scan in whole_tables(&catalogue) {
        loop {
            let turn @ Turn { peer, .. } = shares.begin(began.elapsed());
            let page = timeout(patience[peer], page(peers, peer, founding, &catalogue, &scan)).await;
            match page {
                Ok(Some(_)) => {}
                Ok(None) => sleep(RETRY).await,
                Err(_) => patience[peer] = (2 * patience[peer]).min(PAGE_WAITS.1),
            }
            shares.end(turn, peer, began.elapsed());
            let Ok(Some(page)) = page else { continue };
            block_in_place(|| restore(&mut genesis, scan.table, &page))?;
            match page.end {
                Some(end) => scan.resume(end),
                None => break,
            }
        }
    }
    Ok(genesis)
}

/// For each table, the scan of every version of every row.
pub fn whole_tables(catalogue: &Catalogue) -> Vec<Scan> {
    let whole = |(id, table)| {
        let rows = Some(Rows { order: Order::total([], table, Versions::All), limit: None });
        Scan { versions: Versions::All, rows, ..Scan::new(id, Condition::TRUE) }
    };
    (0..).map(TableId).zip(catalogue.tables()).map(whole).collect()
}

pub fn restore(genesis: &mut StateBuilder, table: TableId, page: &Piece) -> Result<(), Error> {
    Ok(page.rows.iter().try_for_each(|values| genesis.restore(table, &row::encode(&row::cells(values))))?)
}

async fn page(
    peers: &Servers,
    server: usize,
    founding: &Founding,
    catalogue: &Catalogue,
    scan: &Scan,
) -> Option<Piece> {
    let query = Query { as_of: Moment::Height(Height(0)), scans: vec![scan.clone()] };
    let request = Request::new(Height(0), catalogue.hash(), query).encode();
    let body = peers.send(Call::new(server, "/v1/repair".into(), request)).await.ok()?.body;
    // The header is this server's own, so the page is proven after all.
    let proofs = Reply::decode(&body).ok()?.proofs;
    let page = troth_verify::unproven_piece(scan, Height(0), &founding.header(), catalogue, proofs).ok()?;
    let is_next = |end| may_follow(end, scan, catalogue) && scan.rows.iter().all(|rows| rows.order == end.order);
    page.end.iter().all(is_next).then_some(page)
}
