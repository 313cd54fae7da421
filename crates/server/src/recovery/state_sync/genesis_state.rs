//! The first state, for a validator whose peers have never had a certificate, and may get none without it.
//!
//! It needs no certificate, since the founding names its root, and each chunk is proven under that. The server notes that it
//! fetched this state, so that it never takes itself for one that has not voted: see [`troth_node::Anchor::first`].

use futures::future::join_all;
use std::{path::Path, time::Duration};
use tokio::time::sleep;
use troth_client::Servers;
use troth_database::Snapshot;
use troth_model::{Genesis, Height};

use super::{
    anchor,
    download::Progress,
    plan::{NEW_BLOCK_WAIT, Plan},
    remove,
};
use crate::Error;
use troth_node::Limits;

const RETRY: Duration = Duration::from_millis(200);

/// Returns once f + 1 validators offer the first state, so that an honest one does. It never returns if that is below `least`.
pub async fn offered(peers: &Servers, founding: Option<&Genesis>, least: Height) {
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

/// Empties the folder `work`, and fetches the state into it.
pub async fn download(peers: &Servers, plan: &Plan, work: &Path, limits: &Limits) -> Result<Snapshot, Error> {
    tracing::info!("fetching the first state from peers");
    remove(work)?;
    plan.download(peers, work, limits, &Progress::default()).await
}
