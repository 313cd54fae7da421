//! Fetching the state from peers, for a server whose own is missing, damaged or too far behind.
//!
//! A snapshot is a query: every version of every row, as of one height. So the server fetches it as any phone would,
//! from whichever peers answer, and every piece is proven under a certified header. Peers need hold nothing back for it,
//! since the past stays in the history while writes go on. Each row travels once, and the indexes are built here.
//!
//! Work in progress is kept in `data/snapshot/`, and a server that finds that folder carries on with it. Nothing on
//! the disk changes until peers have proven a state, so a server that waits in vain can be started again as it was.

mod part;

use borsh::{BorshDeserialize, BorshSerialize};
use futures::{StreamExt, TryStreamExt, stream};
use std::{
    convert::Infallible,
    fs, io,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, Instant, SystemTime},
};
use troth_client::{Limits, Phone, Servers};
use troth_database::{Genesis, GenesisError};
use troth_model::{Catalogue, Header, Moment, Network, Timestamp, wire};
use troth_trie::DiskStore;

use super::folder::{DAMAGED_LOG, LOG, SNAPSHOT, STATE, cannot};
use crate::Error;
use part::Part;

/// How many parts are fetched at once. Each draws its own peer.
const PARTS_AT_ONCE: usize = 8;
const REPORT_EVERY: Duration = Duration::from_secs(2);
const COMPLAIN_EVERY: Duration = Duration::from_secs(15);

/// What is being fetched. It is decided once, so that an interruption loses nothing.
#[derive(BorshSerialize, BorshDeserialize)]
struct Plan {
    header: Header,
    certificate: Vec<u8>,
    catalogue: Vec<u8>,
    parts: Vec<Part>,
    rows: u64,
}

/// Without its log, a server that had saved nothing yet would take itself for one that has never voted.
pub fn is_needed(dir: &Path) -> bool {
    dir.join(SNAPSHOT).exists() || !dir.join(STATE).exists() || !dir.join(LOG).exists()
}

/// Returns once the server's state is a recent one. It waits for as long as no peer answers.
///
/// The old state stays until the new one is whole. `trouble` is what is wrong with the data, unless it is just missing.
pub async fn fetch(dir: &Path, network: &Network, trouble: Option<&Error>) -> Result<(), Error> {
    let (began, work) = (Instant::now(), dir.join(SNAPSHOT));
    let peers = Servers::new(network).map_err(|_| Error::NoPeers)?;

    let plan = match fs::read(work.join("plan")).ok().and_then(|bytes| borsh::from_slice(&bytes).ok()) {
        Some(plan) => plan,
        None => {
            let plan =
                tokio::select! { plan = Plan::make(&peers) => plan?, never = complain(trouble) => match never {} };
            if let Some(Error::DamagedLog(_)) = trouble {
                set_log_aside(dir)?;
            }
            plan.save(&work)?;
            plan
        }
    };
    tracing::info!(height = %plan.header.height, rows = plan.rows, "fetching a snapshot from peers");
    plan.download(&peers, &work).await?;

    let (height, dir) = (plan.header.height, dir.to_owned());
    tokio::task::spawn_blocking(move || plan.install(&dir))
        .await
        .map_err(|panic| Error::Failed(panic.to_string()))??;
    tracing::info!(%height, took = ?began.elapsed(), "installed the snapshot");
    Ok(())
}

async fn complain(trouble: Option<&Error>) -> Infallible {
    let trouble = trouble.map_or("its state or its log is missing".into(), Error::to_string);
    loop {
        tokio::time::sleep(COMPLAIN_EVERY).await;
        tracing::error!(
            "this server needs a state from its peers, because {trouble}. But they have proven no new block, which takes a \
             quorum without it. Start those that are down. If too many say this, waiting will not help: stop them, put \
             back copies of their `data` folders, and start them again"
        );
    }
}

/// From here on the server is one that has lost its log, and so sits out the rounds in which it may have voted.
fn set_log_aside(dir: &Path) -> Result<(), Error> {
    let (log, aside) = (dir.join(LOG), dir.join(DAMAGED_LOG));
    remove(&aside)?;
    fs::rename(&log, &aside).map_err(cannot("set aside", &log))?;
    tracing::warn!("the damaged log is now in {}, and may be deleted", aside.display());
    Ok(())
}

impl Plan {
    async fn make(peers: &Servers) -> Result<Self, Error> {
        // A block dated after this moment is later than any that this server's log has delivered.
        let (phone, now) = (Phone::new(peers, Limits::default()), SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default());
        let certified = loop {
            let found = part::ask(&phone, Moment::Now, part::survey(troth_model::system::keys::TABLE, None)).await?;
            if found.header().header().time > Timestamp(0).after(now) {
                break found.header().clone();
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        };

        let (header, catalogue) = (certified.header().clone(), phone.catalogue());
        let (parts, rows) = Part::all(&phone, &catalogue, header.height).await?;
        Ok(Self {
            header,
            certificate: certified.certificate().into(),
            catalogue: catalogue.bytes().into(),
            parts,
            rows,
        })
    }

    fn save(&self, work: &Path) -> Result<(), Error> {
        remove(work)?;
        fs::create_dir_all(work).map_err(cannot("create", work))?;
        let path = work.join("plan");
        fs::write(&path, wire::encode(self)).map_err(cannot("write", &path))
    }

    async fn download(&self, peers: &Servers, work: &Path) -> Result<(), Error> {
        let fetched = Arc::new(AtomicU64::new(0));
        let start = |(n, part): (usize, &Part)| {
            let task =
                tokio::spawn(part.clone().fetch(peers.clone(), self.header.height, file_of(work, n), fetched.clone()));
            async { task.await.map_err(|panic| Error::Failed(panic.to_string()))? }
        };
        let all = stream::iter(self.parts.iter().enumerate().map(start)).buffer_unordered(PARTS_AT_ONCE).try_collect();
        let report = async {
            loop {
                tokio::time::sleep(REPORT_EVERY).await;
                tracing::info!("fetched {} of about {} rows", fetched.load(Ordering::Relaxed), self.rows);
            }
        };
        tokio::select! { done = all => done, never = report => never }
    }

    fn install(&self, dir: &Path) -> Result<(), Error> {
        let (work, state) = (dir.join(SNAPSHOT), dir.join(STATE));
        let built = work.join("state");
        remove(&built)?;
        if let Err(failure) = self.build(&work, &built) {
            // The rows were proven when they came, so they must have been damaged since. They can be fetched again.
            if matches!(failure, Error::Genesis(GenesisError::Rule(_))) {
                remove(&work.join("plan"))?;
            }
            return Err(failure);
        }
        remove(&state)?;
        fs::rename(&built, &state).map_err(cannot("replace", &state))?;
        remove(&work)?;
        let data = state.parent().expect("the state is inside the data folder");
        fs::File::open(data).and_then(|data| data.sync_all()).map_err(cannot("sync", data))
    }

    fn build(&self, work: &Path, built: &Path) -> Result<(), Error> {
        let catalogue = Catalogue::decode(&self.catalogue).map_err(|damage| GenesisError::Rule(damage.to_string()))?;
        let mut genesis = Genesis::new(Arc::new(DiskStore::open(built)?), catalogue, work)?;
        let tenths_told = AtomicU64::new(0);
        genesis.on_progress(move |done, all| {
            if tenths_told.fetch_max(10 * done / all, Ordering::Relaxed) < 10 * done / all {
                tracing::info!("built {}% of the indexes", 100 * done / all);
            }
        });
        for (n, part) in self.parts.iter().enumerate() {
            part::read(&file_of(work, n), |piece| {
                piece.rows.iter().try_for_each(|row| Ok(genesis.restore(part.table, row)?))
            })?;
        }
        genesis.finish_as(&self.header, &self.certificate)?;
        Ok(())
    }
}

fn file_of(work: &Path, part: usize) -> PathBuf {
    work.join(format!("part-{part}"))
}

fn remove(path: &Path) -> Result<(), Error> {
    match if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) } {
        Err(cause) if cause.kind() != io::ErrorKind::NotFound => Err(cannot("remove", path)(cause)),
        _ => Ok(()),
    }
}
