//! Fetching the state from peers, for a server whose own is missing, damaged or too far behind.
//!
//! The server [plans](plan) a height, and [downloads](download) the segments of every index from whichever peers answer.
//! Each chunk is proven under a certified header, and [taken back](troth_database::Snapshot) to the planned height.
//!
//! Work in progress is kept in `data/snapshot/`, and a server that finds that folder carries on with it. Nothing on
//! the disk changes until peers have proven a state, so a server that waits in vain can be started again as it was.
//!
//! If no peer supplies a chunk, and a third of them prove another header at the planned height, the server drops its
//! plan and stops. Its next start makes a new plan.

pub mod anchor;
pub mod download;
mod executed_record;
pub mod fast_catch_up;
mod frames;
mod genesis_state;
mod history;
mod kept;
pub mod ownership;
mod past_catalogue;
mod peer_selector;
pub mod plan;
pub mod queries;
pub mod rebuild;
mod repair;
mod volumes;

pub use executed_record::ExecutedRecord;
pub use frames::FrameFile;
pub use kept::KeptData;
pub use queries::ask_until_proven;
pub use rebuild::{Rebuilt, rebuild_from_backup};
pub use repair::wait_until_released;

pub(crate) use crate::folder::{exists, sync};
use futures::future::Either;
use std::{
    convert::Infallible,
    fs, io,
    path::Path,
    pin::pin,
    sync::{Arc, atomic::AtomicU64},
    time::Duration,
};
use tokio::time::Instant;
use troth_client::{LightClient, Servers};
use troth_database::{Database, Snapshot, StoreError};
use troth_model::{Genesis, Hash, Header, Height};
use troth_trie::DiskStore;

use crate::{
    Error,
    folder::{DATA, SHORTCUT, SNAPSHOT, STATE, cannot},
};
use download::Progress;
use history::OwnHistory;
use plan::Plan;
use repair::RepairError;
use troth_node::{Error as NodeError, Limits, history::ExecutedBlocks};

const COMPLAIN_EVERY: Duration = Duration::from_secs(15);
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// What a server remembers of its earlier attempts to run, for as long as its process does.
pub struct Attempts {
    /// How often it has left its present snapshot unfinished, to try its own data. Each time doubles its wait for the rows,
    /// so that a slow peer's still all come in the end.
    interruptions: u32,
    pub executed: ExecutedBlocks,
    pub record: ExecutedRecord,
    /// Set by a state sync whose history lacks a block that this server once held as final.
    pub has_joined_other_history: bool,
}

impl Attempts {
    /// Call it once `dir` has been claimed.
    pub fn new(dir: &Path, network: Hash) -> Result<Self, Error> {
        kept::warn_of_kept_data(dir);
        Ok(Self {
            has_joined_other_history: false,
            interruptions: 0,
            executed: ExecutedBlocks::default(),
            record: ExecutedRecord::read(dir, network)?,
        })
    }
}

/// The state that a snapshot is to replace. One that is missing has the default.
#[derive(Default, PartialEq)]
struct OwnState {
    /// A state is never replaced by an older one, since it may hold the last copy of a confirmed write.
    least: Height,
    /// Nor is it replaced by one of another history. It is `None` for the first state.
    header: Option<Header>,
    /// It then shows neither its height nor its history.
    is_unreadable: bool,
}

/// Without its log, a server that had saved nothing yet would take itself for one that has never voted.
pub fn is_needed(dir: &Path) -> Result<bool, Error> {
    Ok(lacks_state(dir)? || !volumes::has_log(dir)?)
}

/// Whether the state is missing, or a snapshot is under way.
pub fn lacks_state(dir: &Path) -> Result<bool, Error> {
    Ok(exists(&dir.join(SNAPSHOT))? || !exists(&dir.join(STATE))?)
}

/// The network whose state is being fetched into `dir`, if any is.
fn planned_network(dir: &Path) -> Option<Hash> {
    Some(Plan::load(&dir.join(SNAPSHOT))?.header.network)
}

/// Returns once the server's state is repaired, or replaced by a recent one. A validator that still has its data also
/// returns if no peer has anything to give, and so tries that data again: the trouble may have passed, and its peers may
/// need it. So does one whose data comes into reach meanwhile. Any other waits for as long as no peer answers.
/// A snapshot that it has begun then stays, for the next call or for [`drop_unfinished`].
///
/// The old state stays until the new one is whole. `trouble` is what is wrong with the data, unless it is just missing.
/// A validator passes its network's `founding`, and a mirror passes none: see [`Plan::make`].
pub async fn fetch(
    dir: &Path,
    peers: &Servers,
    founding: Option<&Genesis>,
    limits: &Limits,
    trouble: Option<&Error>,
    liars_max: Option<usize>,
    attempts: &mut Attempts,
) -> Result<(), Error> {
    let (began, work) = (Instant::now(), dir.join(SNAPSHOT));
    if matches!(trouble, Some(Error::Node(NodeError::Store(StoreError::Damaged(_))))) && !work.exists() {
        match repair::repair(dir, peers, founding, limits.memory_budget()).await {
            Ok(()) => return Ok(()),
            Err(RepairError::NoHelp) => return try_own_data(),
            Err(failure) => tracing::warn!("the whole state must be fetched, because {}", failure.into_fatal()?),
        }
    }

    loop {
        let own = own_state(dir, limits, trouble).await?;
        let prepared = prepare(dir, peers, founding, limits, trouble, liars_max, (&own, attempts)).await;
        if let Some(full) = prepared.as_ref().err().filter(|failure| failure.is_lack_of_room()) {
            tracing::error!("the state sync waits for room on the disk, and then goes on by itself: {full}");
            tokio::time::sleep(COMPLAIN_EVERY).await;
            continue;
        }
        let Some(height) = prepared? else { return try_own_data() };
        let now = own_state(dir, limits, trouble).await?;
        if now == own || now == OwnState::default() || now.is_unreadable {
            let mut history = OwnHistory::new(dir, &OwnState { is_unreadable: now.is_unreadable, ..own }, attempts)?;
            let is_other = match history.check_built(&work, limits).await {
                Err(fork @ Error::Node(NodeError::Fork { .. })) => return discard_work(dir).and(Err(fork)),
                checked => checked?,
            };
            attempts.has_joined_other_history |= is_other;
            // The engine would deliver that log's blocks after the new state.
            if let Some(founding) = founding.filter(|_| !history.is_covered_by(height))
                && history.compare_log(dir, &work, founding, limits).await?
            {
                KeptData::begin(dir)?.keep_log()?;
                volumes::set_log_aside(dir)?;
                attempts.has_joined_other_history = true;
            }
            // A later block than the new state's may yet show that the chain goes on in another history.
            if !history.has_data() && (is_other || attempts.record.newest().is_none_or(|own| own.height <= height)) {
                attempts.record.forget()?;
            }
            return install(dir, height, &history, began).await;
        }
        tracing::warn!("this server's own state has come into reach, so the snapshot is planned again");
        repair::wait_until_released(&work.join("state")).await;
        discard_work(dir)?;
    }
}

/// Builds a state in `data/snapshot/`, and returns its height. It returns `None` if the server should try its own data instead.
async fn prepare(
    dir: &Path,
    peers: &Servers,
    founding: Option<&Genesis>,
    limits: &Limits,
    trouble: Option<&Error>,
    liars_max: Option<usize>,
    (own, attempts): (&OwnState, &mut Attempts),
) -> Result<Option<Height>, Error> {
    let work = dir.join(SNAPSHOT);
    let mut stored = Plan::load(&work);
    let least = stored.as_ref().map_or(own.least, |plan| plan.least.max(own.least));
    let saved = own.header.as_ref();
    let own = &OwnHistory::new(dir, own, attempts)?;
    // A plan without a least height was made while no state could be read, so this one may be of another history.
    let is_unchecked = |plan: &Plan| plan.least == Height(0) && saved.is_some_and(|saved| *saved != plan.header);
    // One that is too low would keep the server from trying its own state, which is newer.
    if stored.take_if(|plan| plan.header.height < least || is_unchecked(plan)).is_some() {
        discard_work(dir)?;
    }
    let mut plan = match stored {
        Some(plan) => {
            // The download that was interrupted may still be saving its last chunks.
            repair::wait_until_released(&work.join("state")).await;
            if saved == Some(&plan.header) {
                take_back_installed(dir)?;
            }
            // The plan may be from a time when the state was out of reach. A validator must be able to finish without peers.
            if founding.is_none() {
                plan::check_history(&LightClient::new(peers, troth_client::Limits::default()), own, plan.header.height)
                    .await?;
            }
            plan
        }
        None => {
            let found = {
                let answered = AtomicU64::new(0);
                let wait = plan::new_block_wait(peers, trouble);
                let mut planning = pin!(async {
                    tokio::select! {
                        biased;
                        plan = Plan::make(peers, founding, least, own) => plan,
                        plan = Plan::make_without_new_block(peers, founding, least, own, liars_max, wait, &answered) => plan,
                    }
                });
                let plan = tokio::select! {
                    biased;
                    plan = &mut planning => Some(plan?),
                    () = genesis_state::offered(peers, founding, least) => None,
                    () = waited_in_vain(dir, peers, founding, least, &answered) => return Ok(None),
                    never = complain(trouble, least) => match never {},
                };
                match plan {
                    Some(plan) => Either::Left(plan),
                    // Peers that get a certificate meanwhile serve the first state no more.
                    None => {
                        let first = Plan::first(founding.expect("it was offered"), peers.catalogue());
                        let scratch = dir.join(SHORTCUT);
                        tokio::select! {
                            biased;
                            plan = planning => Either::Left(plan?),
                            snapshot = genesis_state::download(peers, &first, &scratch, limits) => Either::Right(snapshot?),
                        }
                    }
                }
            };
            if let Some(Error::Node(NodeError::DamagedLog(_))) = trouble {
                let height = if let Either::Left(plan) = &found { plan.header.height } else { Height(0) };
                if !own.is_covered_by(height) {
                    KeptData::begin(dir)?.keep_log()?;
                }
                volumes::set_log_aside(dir)?;
            }
            let plan = match found {
                Either::Left(plan) => plan,
                Either::Right(snapshot) => return finish_first(dir, snapshot).await.map(Some),
            };
            plan.save(&work)?;
            attempts.interruptions = 0;
            plan
        }
    };
    let withheld = withheld(dir, peers, founding, plan.header.height, attempts.interruptions);
    let download = async {
        loop {
            let progress = Progress::default();
            let lower = tokio::select! {
                biased;
                done = plan.download_past_erasures(peers, (founding, own, liars_max), &work, limits, &progress) => break done,
                lower = plan::lower_anchor(peers, founding, least, plan.header.height, &progress.entries) => lower,
            };
            plan = Plan::at_or_below(
                peers,
                founding.expect("only a validator has anchors"),
                lower,
                least,
                own,
                &AtomicU64::new(0),
            )
            .await?;
            repair::wait_until_released(&work.join("state")).await;
            plan.save(&work)?;
        }
    };
    let (plan, snapshot) = tokio::select! {
        biased;
        done = download => done?,
        () = withheld => {
            attempts.interruptions += 1;
            return Ok(None);
        }
    };
    let height = plan.header.height;
    plan.finish(snapshot, work).await?;
    Ok(Some(height))
}

/// Returns once the server has data of its own, and its peers have given it nothing for a while since then.
async fn waited_in_vain(dir: &Path, peers: &Servers, founding: Option<&Genesis>, least: Height, answered: &AtomicU64) {
    let has_data = || matches!(is_needed(dir), Ok(false));
    loop {
        while !has_data() {
            tokio::time::sleep(LOOK_EVERY).await;
        }
        plan::no_progress(peers, founding, least, answered).await;
        if has_data() {
            return;
        }
    }
}

/// Returns once the server has data of its own, and has waited too long for a state at `height` that only liars may have.
/// The pace of the rows counts for nothing, since a liar would choose one that just passes.
async fn withheld(dir: &Path, peers: &Servers, founding: Option<&Genesis>, height: Height, doublings: u32) {
    loop {
        for _ in 0..2_u32.saturating_pow(doublings) {
            plan::no_help(peers, founding, height).await;
        }
        let has_state = exists(&dir.join(STATE).join(DiskStore::FILE_NAME));
        if matches!((has_state, volumes::has_log(dir)), (Ok(true), Ok(true))) {
            return;
        }
    }
}

/// For a server that has caught up from its own data after all.
fn drop_unfinished(dir: &Path) -> Result<(), Error> {
    if exists(&dir.join(SNAPSHOT))? { discard_work(dir) } else { Ok(()) }
}

/// An installation that was interrupted may have moved the new state already. With a copy of that it can begin again.
fn take_back_installed(dir: &Path) -> Result<(), Error> {
    let folder = dir.join(SNAPSHOT).join("state");
    let file = folder.join(DiskStore::FILE_NAME);
    if !exists(&folder)? || exists(&file)? {
        return Ok(());
    }
    let copy = file.with_extension("copy");
    fs::copy(dir.join(STATE).join(DiskStore::FILE_NAME), &copy).map_err(cannot("create", &copy))?;
    sync(&copy)?;
    fs::rename(&copy, &file).map_err(cannot("rename", &copy))
}

/// The `snapshot` is in `data/shortcut/`. Nothing of that outlasts an interruption.
async fn finish_first(dir: &Path, snapshot: Snapshot) -> Result<Height, Error> {
    let (built, work) = (dir.join(SHORTCUT), dir.join(SNAPSHOT));
    blocking(move || {
        snapshot.finish(&[])?;
        remove(&work)?;
        fs::rename(&built, &work).map_err(cannot("rename", &built))
    })
    .await?;
    sync(dir)?;
    Ok(Height(0))
}

/// That is no more than a restart by hand would do.
fn try_own_data() -> Result<(), Error> {
    tracing::warn!("the chain stands still and too few peers offer a state, so this server tries its own data again");
    Ok(())
}

async fn own_state(dir: &Path, limits: &Limits, trouble: Option<&Error>) -> Result<OwnState, Error> {
    let (folder, budget) = (dir.join(STATE), limits.memory_budget());
    let file = folder.join(DiskStore::FILE_NAME);
    // Opening a state that is missing leaves an empty file.
    if !exists(&file)? || fs::metadata(&file).map_err(cannot("look for", &file))?.len() == 0 {
        return Ok(OwnState::default());
    }
    repair::wait_until_released(&folder).await;
    let lacks_blocks =
        matches!(trouble, Some(Error::Node(NodeError::FarBehind(_)) | Error::Node(NodeError::Mismatched(_))));
    blocking(move || match DiskStore::open(&folder).and_then(|store| Database::open(Arc::new(store), budget)) {
        Ok((database, state)) => {
            // The same snapshot again would lack the same blocks.
            let is_useless = lacks_blocks && database.anchor().is_some_and(|(at, _)| at.height == state.height());
            let least = if is_useless { state.height().next() } else { state.height() };
            Ok(OwnState { least, header: database.header(), is_unreadable: false })
        }
        Err(StoreError::Damaged(_)) => Ok(OwnState { is_unreadable: true, ..OwnState::default() }),
        Err(failure) => Err(failure.into()),
    })
    .await
}

/// Puts the state that has been built in `data/snapshot/` in the place of the old one.
/// Unless it covers the `old` history, the old data is kept. Otherwise the state is deleted, and the log will be trimmed.
async fn install(dir: &Path, height: Height, old: &OwnHistory, began: Instant) -> Result<(), Error> {
    // The folder stays, and with it any lock that the threads of the last attempt still hold.
    repair::wait_until_released(&dir.join(STATE)).await;
    let dir = dir.to_owned();
    let keeps_old = !old.is_covered_by(height);
    let is_state_compared = old.is_state_compared();
    blocking(move || {
        let kept = if keeps_old { Some(KeptData::begin(&dir)?) } else { KeptData::unfinished(&dir)? };
        if let Some(kept) = &kept {
            kept.keep_log()?;
            if !is_state_compared || kept.has_room_for_compared_state() {
                kept.keep_state()?;
            }
        }
        volumes::replace_state(&dir.join(SNAPSHOT).join("state"), &dir.join(STATE))?;
        volumes::finish_setting_log_aside(&dir)?;
        kept.map_or(Ok(()), KeptData::finish)?;
        discard_work(&dir)
    })
    .await?;
    tracing::info!(%height, took = ?began.elapsed(), "installed the snapshot");
    Ok(())
}

/// Half of `data/snapshot/` would pass for a snapshot that is still to be fetched, so it first gets a name that nobody heeds.
fn discard_work(dir: &Path) -> Result<(), Error> {
    let (work, spent) = (dir.join(SNAPSHOT), dir.join(SHORTCUT));
    remove(&spent)?;
    fs::rename(&work, &spent).map_err(cannot("rename", &work))?;
    sync(&dir.join(DATA))?;
    remove(&spent)
}

pub async fn blocking<T: Send + 'static>(work: impl FnOnce() -> Result<T, Error> + Send + 'static) -> Result<T, Error> {
    crate::host::blocking::spawn(work).await
}

async fn complain(trouble: Option<&Error>, least: Height) -> Infallible {
    let trouble = trouble.map_or("its state or its log is missing".into(), Error::to_string);
    loop {
        tokio::time::sleep(COMPLAIN_EVERY).await;
        tracing::error!(
            "this server needs a state from its peers, because {trouble}. But they have proven no new block, which takes a \
             quorum without it. Failing that, over a third of the servers must offer a state, and one of those must be at \
             height {least} or above. Start those that are down. If too many say this for minutes, waiting will not \
             help. If the validators were restored from different backups, restore the newest on all. Delete nothing, and see docs/halts.md"
        );
    }
}

pub fn remove(path: &Path) -> Result<(), Error> {
    match if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) } {
        Err(cause) if cause.kind() != io::ErrorKind::NotFound => Err(cannot("remove", path)(cause)),
        _ => Ok(()),
    }
}
