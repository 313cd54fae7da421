//! Fetching the state from peers, for a server whose own is missing, damaged or too far behind.
//!
//! A snapshot is a query: every version of every row, as of one height. So the server fetches it as any phone would,
//! from whichever peers answer, and every piece is proven under a certified header. Peers need hold nothing back for it,
//! since the past stays in the history while writes go on. Each row travels once, and the indexes are built here.
//!
//! Work in progress is kept in `data/snapshot/`, and a server that finds that folder carries on with it. Nothing on
//! the disk changes until peers have proven a state, so a server that waits in vain can be started again as it was.

mod anchor;
mod first;
mod frames;
mod part;
mod plan;
mod rebuild;
mod repair;
pub mod shortcut;
mod time_shares;

pub use frames::FrameFile;
pub use part::ask_until_proven;
pub use rebuild::{Rebuilt, rebuild_from_backup};
pub use time_shares::{TimeShares, Turn};

use futures::future::Either;
use std::{
    convert::Infallible,
    fs, io,
    path::Path,
    pin::pin,
    sync::{Arc, atomic::AtomicU64},
    time::{Duration, Instant},
};
use troth_client::Servers;
use troth_database::{Database, Genesis, StoreError};
use troth_model::{Founding, Hash, Height};
use troth_trie::DiskStore;

use super::folder::{DAMAGED_LOG, LOG, SHORTCUT, SNAPSHOT, STATE, cannot};
use crate::{Anchor, Error, Limits};
use plan::Plan;
use repair::RepairError;

const COMPLAIN_EVERY: Duration = Duration::from_secs(15);

/// Without its log, a server that had saved nothing yet would take itself for one that has never voted.
pub fn is_needed(dir: &Path) -> bool {
    dir.join(SNAPSHOT).exists() || !dir.join(STATE).exists() || !dir.join(LOG).exists()
}

/// The network whose state is being fetched into `dir`, if any is.
pub fn planned_network(dir: &Path) -> Option<Hash> {
    Some(Plan::load(&dir.join(SNAPSHOT))?.header.network)
}

/// Returns once the server's state is repaired, or replaced by a recent one. A validator that still has its data also
/// returns if no peer has anything to give, and so tries that data again: the trouble may have passed, and its peers may
/// need it. Any other waits for as long as no peer answers.
///
/// The old state stays until the new one is whole. `trouble` is what is wrong with the data, unless it is just missing.
/// A validator passes its network's `founding`, and a mirror passes none: see [`Plan::make`].
pub async fn fetch(
    dir: &Path,
    peers: &Servers,
    founding: Option<&Founding>,
    limits: &Limits,
    trouble: Option<&Error>,
    is_second_history: bool,
) -> Result<(), Error> {
    let (began, work) = (Instant::now(), dir.join(SNAPSHOT));
    if matches!(trouble, Some(Error::Store(StoreError::Damaged(_)))) && !work.exists() {
        match repair::repair(dir, peers, founding, limits.memory_budget()).await {
            Ok(()) => return Ok(()),
            Err(RepairError::NoHelp) => return try_own_data(),
            Err(failure) => tracing::warn!("the whole state must be fetched, because {}", failure.into_fatal()?),
        }
    }

    let stored = Plan::load(&work);
    let least = if founding.is_some() { least_height(dir, limits, trouble).await? } else { Height(0) };
    let least = stored.as_ref().map_or(least, |plan| plan.least.max(least));
    let mut plan = match stored.filter(|plan| plan.header.height >= least) {
        Some(plan) => plan,
        None => {
            let found = {
                let answered = AtomicU64::new(0);
                let mut planning = pin!(async {
                    tokio::select! {
                        plan = Plan::make(peers, founding, least) => plan,
                        plan = Plan::make_without_new_block(peers, founding, least, is_second_history, &answered) => plan,
                    }
                });
                let plan = tokio::select! {
                    plan = &mut planning => Some(plan?),
                    () = first::offered(peers, founding, least) => None,
                    () = plan::no_progress(peers, founding, least, &answered), if !is_needed(dir) => return try_own_data(),
                    never = complain(trouble, least) => match never {},
                };
                match plan {
                    Some(plan) => Either::Left(plan),
                    // Peers that get a certificate meanwhile serve the first state no more.
                    None => {
                        let (founding, scratch) = (founding.expect("it was offered"), dir.join(SHORTCUT));
                        tokio::select! {
                            plan = planning => Either::Left(plan?),
                            rows = first::download(peers, founding, &scratch, limits) => Either::Right((founding, rows?)),
                        }
                    }
                }
            };
            if let Some(Error::DamagedLog(_)) = trouble {
                set_log_aside(dir)?;
            }
            let plan = match found {
                Either::Left(plan) => plan,
                Either::Right((founding, rows)) => return install_first(dir, founding, rows, began).await,
            };
            plan.save(&work)?;
            plan
        }
    };
    // The chain may be waiting for a validator, but never for a mirror.
    let asking = if founding.is_some() { part::of_any_age() } else { troth_client::Limits::default() };
    let rows = loop {
        let fetched = Arc::<AtomicU64>::default();
        let lower = tokio::select! {
            rows = plan.download(peers, &work, limits, fetched.clone(), asking) => break rows?,
            lower = plan::lower_anchor(peers, founding, least, plan.header.height, &fetched) => lower,
        };
        plan =
            Plan::at_or_below(peers, founding.expect("only a validator has anchors"), lower, least, &AtomicU64::new(0))
                .await?;
        repair::wait_until_released(&work.join("state")).await;
        plan.save(&work)?;
    };
    let height = plan.header.height;
    plan.build(rows, work).await?;
    install(dir, height, began).await
}

/// `rows` are for a state in `data/shortcut/`. Nothing of that outlasts an interruption.
async fn install_first(dir: &Path, founding: &Founding, rows: Genesis, began: Instant) -> Result<(), Error> {
    let (Anchor { header, finalization }, built, work) =
        (Anchor::first(founding), dir.join(SHORTCUT), dir.join(SNAPSHOT));
    blocking(move || {
        rows.finish_as(&header, &finalization)?;
        remove(&work)?;
        fs::rename(&built, &work).map_err(cannot("rename", &built))
    })
    .await?;
    sync(dir)?;
    install(dir, Height(0), began).await
}

/// That is no more than a restart by hand would do.
fn try_own_data() -> Result<(), Error> {
    tracing::warn!("the chain stands still and too few peers offer a state, so this server tries its own data again");
    Ok(())
}

/// A state is never replaced by an older one, since it may hold the last copy of a confirmed write. One that is missing, or too
/// damaged to be opened, sets no bound.
async fn least_height(dir: &Path, limits: &Limits, trouble: Option<&Error>) -> Result<Height, Error> {
    let (folder, budget) = (dir.join(STATE), limits.memory_budget());
    if !folder.join(DiskStore::FILE_NAME).exists() {
        return Ok(Height(0));
    }
    repair::wait_until_released(&folder).await;
    let lacks_blocks = matches!(trouble, Some(Error::FarBehind(_) | Error::Mismatched(_)));
    blocking(move || match DiskStore::open(&folder).and_then(|store| Database::open(Arc::new(store), budget)) {
        // The same snapshot again would lack the same blocks.
        Ok((database, state))
            if lacks_blocks && database.anchor().is_some_and(|(at, _)| at.height == state.height()) =>
        {
            Ok(state.height().next())
        }
        Ok((_, state)) => Ok(state.height()),
        Err(StoreError::Damaged(_)) => Ok(Height(0)),
        Err(failure) => Err(failure.into()),
    })
    .await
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

async fn blocking<T: Send + 'static>(work: impl FnOnce() -> Result<T, Error> + Send + 'static) -> Result<T, Error> {
    tokio::task::spawn_blocking(work).await.map_err(|panic| Error::Failed(panic.to_string()))?
}

async fn complain(trouble: Option<&Error>, least: Height) -> Infallible {
    let trouble = trouble.map_or("its state or its log is missing".into(), Error::to_string);
    loop {
        tokio::time::sleep(COMPLAIN_EVERY).await;
        tracing::error!(
            "this server needs a state from its peers, because {trouble}. But they have proven no new block, which takes a \
             quorum without it. Failing that, over a third of the servers must offer a state, and one of those must be at \
             height {least} or above. Start those that are down. If too many say this for minutes, waiting will not \
             help. Delete nothing, and see docs/halts.md"
        );
    }
}

/// From here on the server is one that has lost its log, and so sits out the rounds in which it may have voted.
fn set_log_aside(dir: &Path) -> Result<(), Error> {
    let (log, aside) = (dir.join(LOG), dir.join(DAMAGED_LOG));
    remove(&aside)?;
    fs::rename(&log, &aside).map_err(cannot("set aside", &log))?;
    // While the chain stands still, it may hold the last copy of a final block.
    tracing::warn!("the damaged log is now in {}, and may be deleted once writes commit again", aside.display());
    Ok(())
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
