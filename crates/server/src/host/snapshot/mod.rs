//! Fetching the state from peers, for a server whose own is missing, damaged or too far behind.
//!
//! A snapshot is a query: every version of every row, as of one height. So the server fetches it as any phone would,
//! from whichever peers answer, and every piece is proven under a certified header. Peers need hold nothing back for it,
//! since the past stays in the history while writes go on. Each row travels once, and the indexes are built here.
//!
//! Work in progress is kept in `data/snapshot/`, and a server that finds that folder carries on with it. Nothing on
//! the disk changes until peers have proven a state, so a server that waits in vain can be started again as it was.

mod part;
pub mod shortcut;

use borsh::{BorshDeserialize, BorshSerialize};
use std::{
    convert::Infallible,
    fs, io,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};
use tokio::{sync::Semaphore, task::JoinSet};
use troth_client::{Limits, Phone, Servers};
use troth_database::{Genesis, GenesisError};
use troth_model::{Catalogue, Header, Height, Moment, wire};
use troth_trie::DiskStore;

use super::folder::{DAMAGED_LOG, LOG, SHORTCUT, SNAPSHOT, STATE, cannot};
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
pub async fn fetch(dir: &Path, peers: &Servers, trouble: Option<&Error>) -> Result<(), Error> {
    let (began, work) = (Instant::now(), dir.join(SNAPSHOT));

    let plan = match Plan::load(&work) {
        Some(plan) => plan,
        None => {
            let plan =
                tokio::select! { plan = Plan::make(peers) => plan?, never = complain(trouble) => match never {} };
            if let Some(Error::DamagedLog(_)) = trouble {
                set_log_aside(dir)?;
            }
            plan.save(&work)?;
            plan
        }
    };
    plan.download(peers, &work, Arc::default()).await?;
    let height = plan.header.height;
    plan.rebuild(work).await?;
    install(dir, height, began).await
}

/// Puts the state that has been built in `data/snapshot/` in the place of the old one.
async fn install(dir: &Path, height: Height, began: Instant) -> Result<(), Error> {
    let (work, state, spent) = (dir.join(SNAPSHOT), dir.join(STATE), dir.join(SHORTCUT));
    blocking(move || {
        remove(&state)?;
        fs::rename(work.join("state"), &state).map_err(cannot("replace", &state))?;
        let data = state.parent().expect("the state is inside the data folder");
        sync(data)?;
        // Half of the folder would pass for a snapshot that is still to be fetched, so it first gets a name that nobody heeds.
        remove(&spent)?;
        fs::rename(&work, &spent).map_err(cannot("rename", &work))?;
        sync(data)?;
        remove(&spent)
    })
    .await?;
    tracing::info!(%height, took = ?began.elapsed(), "installed the snapshot");
    Ok(())
}

async fn blocking(work: impl FnOnce() -> Result<(), Error> + Send + 'static) -> Result<(), Error> {
    tokio::task::spawn_blocking(work).await.map_err(|panic| Error::Failed(panic.to_string()))?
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
        // A block dated after this moment is later than any that this server's log has delivered. The peers
        // say what time it is, since this machine's clock may be wrong.
        let phone = Phone::new(peers, Limits::default());
        let mut began = None;
        let certified = loop {
            let found = part::ask(&phone, Moment::Now, part::survey(troth_model::system::keys::TABLE, None)).await?;
            if began.is_none() {
                began = phone.time().await.ok();
            }
            if began.is_some_and(|began| found.header().header().time > began) {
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

    fn load(work: &Path) -> Option<Self> {
        borsh::from_slice(&fs::read(work.join("plan")).ok()?).ok()
    }

    /// Counts the rows in `fetched`. Dropping this ends the fetching of every part.
    async fn download(&self, peers: &Servers, work: &Path, fetched: Arc<AtomicU64>) -> Result<(), Error> {
        tracing::info!(height = %self.header.height, rows = self.rows, "fetching a snapshot from peers");
        let (mut tasks, turns) = (JoinSet::new(), Arc::new(Semaphore::new(PARTS_AT_ONCE)));
        for (n, part) in self.parts.iter().enumerate() {
            let fetch = part.clone().fetch(peers.clone(), self.header.height, file_of(work, n), fetched.clone());
            let turn = turns.clone().acquire_owned();
            tasks.spawn(async {
                let _turn = turn.await;
                fetch.await
            });
        }
        let all = async {
            while let Some(ended) = tasks.join_next().await {
                ended.map_err(|panic| Error::Failed(panic.to_string()))??;
            }
            Ok(())
        };
        let report = async {
            loop {
                tokio::time::sleep(REPORT_EVERY).await;
                tracing::info!("fetched {} of about {} rows", fetched.load(Ordering::Relaxed), self.rows);
            }
        };
        tokio::select! { done = all => done, never = report => never }
    }

    /// Builds the state afresh from the parts in `work`.
    async fn rebuild(self, work: PathBuf) -> Result<(), Error> {
        blocking(move || {
            let built = work.join("state");
            remove(&built)?;
            let outcome = self.build(&work, &built);
            // The rows were proven when they came, so they must have been damaged since. They can be fetched again.
            if matches!(outcome, Err(Error::Genesis(GenesisError::Rule(_)))) {
                remove(&work.join("plan"))?;
            }
            outcome
        })
        .await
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

fn sync(path: &Path) -> Result<(), Error> {
    fs::File::open(path).and_then(|file| file.sync_all()).map_err(cannot("sync", path))
}

fn remove(path: &Path) -> Result<(), Error> {
    match if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) } {
        Err(cause) if cause.kind() != io::ErrorKind::NotFound => Err(cannot("remove", path)(cause)),
        _ => Ok(()),
    }
}
