//! What a state sync is to fetch, and the steps that carry it out.

use borsh::{BorshDeserialize, BorshSerialize};
use std::{
    fs,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};
use troth_client::{LightClient, Servers};
use troth_database::{MemoryBudget, Snapshot, StoreError};
use troth_model::{Catalogue, Condition, Genesis, Header, Height, Moment, Order, TableId};
use troth_trie::DiskStore;

use super::{
    OwnHistory,
    anchor::{self, Offer},
    blocking,
    download::{Progress, download},
    frames::FrameFile,
    queries, remove, sync,
};
use crate::{Error, folder::cannot};
use troth_node::{Anchor, Error as NodeError, Limits, history::FinalBlock};

const REPORT_EVERY: Duration = Duration::from_secs(2);
/// How long a validator waits for a new block before it takes the chain to be standing still.
pub const NEW_BLOCK_WAIT: Duration = Duration::from_secs(20);
/// The same for one that has just waited in vain for the blocks of an ended epoch, in which it has nobody left to vote with.
const NEW_BLOCK_WAIT_AFTER_MISSED_EPOCH: Duration = Duration::from_secs(3);
/// How long one that has data of its own waits for peers that have nothing to give.
const HELP_WAIT: Duration = Duration::from_secs(40);
/// A validator that gets fewer index entries than this in so long asks whether its peers have the planned height at all.
const STALL_ENTRIES: u64 = 5000;
const STALL_WAIT: Duration = Duration::from_secs(5);
const FILE_NAME: &str = "plan";
const DRAFT_NAME: &str = "plan.draft";
/// The seed of the file's checksum tells its format.
const FORMAT: u64 = 1;
const FIRST_RELEASE_FORMAT: u64 = 0;

/// It is kept for as long as peers serve it, so that an interruption loses nothing.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Plan {
    pub header: Header,
    /// See [`Anchor`]. It is empty for a mirror, which has no block log.
    finalization: Vec<u8>,
    catalogue: Vec<u8>,
    /// See [`queries::size_at`].
    pub rows: u64,
    pub entries: u64,
    /// No plan that replaces this one may be for a lower height.
    pub least: Height,
    /// See [`Offer`]. It is saved with the state, and is empty for a mirror.
    certificate: Vec<u8>,
}

impl Plan {
    /// With a `founding` to check it by, the plan is for a height at which a validator can begin, and not below `least`.
    /// It fails if the peers' history lacks a block of `own`.
    pub async fn make(
        peers: &Servers,
        founding: Option<&Genesis>,
        least: Height,
        own: &OwnHistory,
    ) -> Result<Self, Error> {
        let light_client = LightClient::new(peers, troth_client::Limits::default());
        let mut newest = new_block(&light_client).await?;
        while founding.is_none() && newest.height < least {
            newest = new_block(&light_client).await?;
        }
        let offer = match founding {
            Some(_) => anchor::find(peers, newest.height.max(least)).await?,
            None => Offer { anchor: Anchor { header: newest, finalization: Vec::new() }, certificate: Vec::new() },
        };
        Self::at(peers, &light_client, offer, least, own, &AtomicU64::new(0)).await
    }

    /// For a validator whose peers prove no new block, because the chain may be waiting for it. The state may be from before
    /// blocks and votes that this server has lost. That is safe, since it votes by its [`troth_node::VoteRecord`], not by its state.
    pub async fn make_without_new_block(
        peers: &Servers,
        founding: Option<&Genesis>,
        least: Height,
        own: &OwnHistory,
        liars_max: Option<usize>,
        wait: Duration,
        answered: &AtomicU64,
    ) -> Result<Self, Error> {
        let Some(founding) = founding else { return std::future::pending().await };
        tokio::time::sleep(wait).await;
        let highest = anchor::find_highest(peers, least, liars_max).await;
        Self::at_or_below(peers, founding, highest, least, own, answered).await
    }

    /// For `offer`, or for a lower one if no honest peer may have that. It counts its queries in `answered`.
    pub async fn at_or_below(
        peers: &Servers,
        founding: &Genesis,
        mut offer: Offer,
        least: Height,
        own: &OwnHistory,
        answered: &AtomicU64,
    ) -> Result<Self, Error> {
        let (light_client, no_rows) = (LightClient::new(peers, queries::of_any_age()), AtomicU64::new(0));
        loop {
            let height = offer.height();
            offer = tokio::select! {
                biased;
                plan = Self::at(peers, &light_client, offer, least, own, answered) => return plan,
                lower = lower_anchor(peers, Some(founding), least, height, &no_rows) => lower,
            };
        }
    }

    async fn at(
        peers: &Servers,
        light_client: &LightClient,
        offer: Offer,
        least: Height,
        own: &OwnHistory,
        answered: &AtomicU64,
    ) -> Result<Self, Error> {
        let Offer { anchor: Anchor { header, finalization }, certificate } = offer;
        let catalogue = queries::catalogue_at(peers, header.height, answered).await?;
        let (rows, entries) = queries::size_at(light_client, &catalogue, header.height, answered).await?;
        check_history(light_client, own, header.height).await?;
        Ok(Self { header, finalization, catalogue: catalogue.bytes().into(), rows, entries, least, certificate })
    }

    /// For the network's first state, whose size is unknown.
    pub fn first(founding: &Genesis, catalogue: &Catalogue) -> Self {
        let (Anchor { header, finalization }, catalogue) = (Anchor::first(founding), catalogue.bytes().into());
        Self { header, finalization, catalogue, rows: 0, entries: 0, least: Height(0), certificate: Vec::new() }
    }

    /// Empties the folder `work`, and makes the plan durable in it.
    pub fn save(&self, work: &Path) -> Result<(), Error> {
        remove(work)?;
        fs::create_dir_all(work).map_err(cannot("create", work))?;
        self.write(&work.join(FILE_NAME))?;
        // The data folder may be new as well.
        sync(&work.join(".."))?;
        sync(&work.join("../.."))
    }

    fn write(&self, path: &Path) -> Result<(), Error> {
        let write = |mut file: FrameFile| file.append(self).and_then(|()| file.sync());
        FrameFile::open(path, FORMAT).and_then(write).map_err(cannot("write", path))
    }

    pub fn load(work: &Path) -> Option<Self> {
        let path = Some(work.join(FILE_NAME)).filter(|path| path.exists())?;
        let plan = FrameFile::open(&path, FORMAT).ok()?.read().ok()?;
        plan.or_else(|| Self::of_first_release(&path))
    }

    /// Release 0.1.0 fetched ranges of tables into files beside the plan. Those are not read, but the planned height stands.
    fn of_first_release(path: &Path) -> Option<Self> {
        type Parts = Vec<(TableId, Condition, Order)>;
        let (header, finalization, catalogue, _, rows, least, certificate): (_, _, _, Parts, _, _, _) =
            FrameFile::open(path, FIRST_RELEASE_FORMAT).ok()?.read().ok()??;
        Some(Self { header, finalization, catalogue, rows, entries: rows, least, certificate })
    }

    /// Fetches what the state in `work` lacks, and makes it durable there.
    pub async fn download(
        &self,
        peers: &Servers,
        work: &Path,
        limits: &Limits,
        progress: &Progress,
    ) -> Result<Snapshot, Error> {
        let (plan, folder, budget) = (self.clone(), work.join("state"), limits.memory_budget());
        let snapshot = blocking(move || plan.open(&folder, budget)).await?;
        self.fetch_missing(snapshot, peers, work, limits, progress).await
    }

    /// The same, but it goes on to later heights for as long as erasures overtake it. It also returns the plan that it ended with.
    pub async fn download_past_erasures(
        &self,
        peers: &Servers,
        (founding, own, liars_max): (Option<&Genesis>, &OwnHistory, Option<usize>),
        work: &Path,
        limits: &Limits,
        progress: &Progress,
    ) -> Result<(Self, Snapshot), Error> {
        let (mut plan, mut snapshot) = (self.clone(), self.download(peers, work, limits, progress).await?);
        while snapshot.is_overtaken() {
            tracing::info!("rows have been erased since height {}, so the snapshot goes on", plan.header.height);
            let (least, answered) = (plan.header.height.next(), AtomicU64::new(0));
            let later = tokio::select! {
                biased;
                plan = Self::make(peers, founding, least, own) => plan,
                plan = Self::make_without_new_block(peers, founding, least, own, liars_max, NEW_BLOCK_WAIT, &answered) => plan,
            };
            plan = Self { least: self.least, ..later? };
            let (later, folder) = (plan.clone(), work.to_owned());
            snapshot = blocking(move || later.advance(snapshot, &folder)).await?;
            snapshot = plan.fetch_missing(snapshot, peers, work, limits, progress).await?;
        }
        Ok((plan, snapshot))
    }

    /// Makes this the plan in `work`, and takes the `snapshot` there along. A crash in between costs the rows that were fetched.
    fn advance(self, snapshot: Snapshot, work: &Path) -> Result<Snapshot, Error> {
        let (draft, path) = (work.join(DRAFT_NAME), work.join(FILE_NAME));
        remove(&draft)?;
        self.write(&draft)?;
        let catalogue = Catalogue::decode(&self.catalogue).map_err(StoreError::from)?;
        let snapshot = snapshot.advance(catalogue, (self.header, self.finalization))?;
        fs::rename(&draft, &path).map_err(cannot("rename", &draft))?;
        sync(work).map(|()| snapshot)
    }

    async fn fetch_missing(
        &self,
        snapshot: Snapshot,
        peers: &Servers,
        work: &Path,
        limits: &Limits,
        progress: &Progress,
    ) -> Result<Snapshot, Error> {
        let (height, kept) = (self.header.height, snapshot.entries());
        tracing::info!(%height, rows = self.rows, kept, "fetching a snapshot from peers");
        let report = async {
            loop {
                tokio::time::sleep(REPORT_EVERY).await;
                let [fetched, saved] =
                    [&progress.entries, &progress.saved_entries].map(|it| it.load(Ordering::Relaxed));
                tracing::info!(saved, "fetched {fetched} of about {} index entries", self.entries.max(fetched));
            }
        };
        let download = download(peers, snapshot, limits.memory_bytes, progress);
        let outcome = tokio::select! { biased; done = download => done, never = report => never };
        if matches!(outcome, Err(Error::SnapshotOfOtherHistory(_))) {
            remove(&work.join(FILE_NAME))?;
        }
        outcome
    }

    fn open(self, folder: &Path, budget: MemoryBudget) -> Result<Snapshot, Error> {
        match Snapshot::resume(Arc::new(DiskStore::open(folder)?), budget, &self.header) {
            Err(StoreError::Damaged(_) | StoreError::TooLittleMemory { .. }) => remove(folder)?,
            resumed => return Ok(resumed?),
        }
        let catalogue = Catalogue::decode(&self.catalogue).map_err(StoreError::from)?;
        Ok(Snapshot::begin(Arc::new(DiskStore::open(folder)?), budget, catalogue, (self.header, self.finalization))?)
    }

    /// Checks and saves the state in `work`, from what [`Self::download`] returned.
    pub async fn finish(self, snapshot: Snapshot, work: PathBuf) -> Result<(), Error> {
        tracing::info!(entries = snapshot.entries(), "fetched all rows");
        blocking(move || {
            let outcome = snapshot.finish(&self.certificate);
            // The rows were proven when they came, so they must have been damaged since. They can be fetched again.
            if matches!(outcome, Err(StoreError::Damaged(_))) {
                remove(&work.join(FILE_NAME))?;
            }
            Ok(outcome.map(drop)?)
        })
        .await
    }
}

/// How long a validator with this `trouble` waits before it plans [without a new block](Plan::make_without_new_block).
pub fn new_block_wait(peers: &Servers, trouble: Option<&Error>) -> Duration {
    match trouble {
        Some(&Error::Node(NodeError::FarBehind(height))) if anchor::is_of_ended_epoch(peers, height) => {
            NEW_BLOCK_WAIT_AFTER_MISSED_EPOCH
        }
        _ => NEW_BLOCK_WAIT,
    }
}

/// Fails if the peers that offer a snapshot at `height` have another history.
pub async fn check_history(light_client: &LightClient, own: &OwnHistory, height: Height) -> Result<(), Error> {
    for block in own.blocks_for(height) {
        check_block(light_client, block).await?;
    }
    Ok(())
}

/// Waits until the peers prove their header at the height of `own`, and fails if that is of another block.
async fn check_block(light_client: &LightClient, own: FinalBlock) -> Result<(), Error> {
    loop {
        // An old reply truly says that there is no such block yet, and a liar could replay one sooner than any peer answers.
        match light_client.reached_header(own.height).await.map(|accepted| accepted.value.into_inner()) {
            Ok(proven) => {
                return Ok(NodeError::unless_same_hash(own, proven.expect("the height has been reached").block)?);
            }
            Err(troth_client::Error::Fork(fork)) => return Err(Error::Failed(fork.to_string())),
            Err(_) if light_client.is_left_behind() => return Err(Error::NewRole),
            Err(error) => tracing::warn!(
                "this server has executed block {}, for which peers have proven no header: {error}",
                own.height
            ),
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

/// Waits for a block that is dated after this moment, and so is later than any that this server's log has delivered.
/// The peers say what time it is, since this machine's clock may be wrong.
pub async fn new_block(light_client: &LightClient) -> Result<Header, Error> {
    let mut began = None;
    loop {
        let found = queries::ask(light_client, Moment::Now, queries::survey(troth_model::system::keys::TABLE)).await?;
        if began.is_none() {
            began = light_client.time().await.ok();
        }
        if began.is_some_and(|began| found.header().header().time > began) {
            return Ok(found.header().header().clone());
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

/// Returns once a validator has waited in vain: the chain stands still, and no honest peer may have a state at `least` or
/// above to give. Its peers may then be waiting for this one, as it is for them. Nobody waits for a mirror.
pub async fn no_help(peers: &Servers, founding: Option<&Genesis>, least: Height) {
    if founding.is_none() {
        return std::future::pending().await;
    }
    while !stands_still(peers).await || anchor::is_on_offer(peers, least).await {}
}

/// Takes [`HELP_WAIT`] to tell.
async fn stands_still(peers: &Servers) -> bool {
    let light_client = LightClient::new(peers, troth_client::Limits::default());
    let (new, ()) =
        tokio::join!(tokio::time::timeout(HELP_WAIT, new_block(&light_client)), tokio::time::sleep(HELP_WAIT));
    !matches!(new, Ok(Ok(_)))
}

/// The same, but it waits on while the queries of a plan are `answered`. One peer on a slow link may be all that it needs.
/// Offers only double the wait, since the plan may be for a higher one that a liar has made.
pub async fn no_progress(peers: &Servers, founding: Option<&Genesis>, least: Height, answered: &AtomicU64) {
    if founding.is_none() {
        return std::future::pending().await;
    }
    let mut was_idle = false;
    loop {
        let before = answered.load(Ordering::Relaxed);
        let is_idle = stands_still(peers).await;
        let is_last = is_idle && (was_idle || !anchor::is_on_offer(peers, least).await);
        was_idle = is_idle && answered.load(Ordering::Relaxed) == before;
        if was_idle && is_last {
            return;
        }
    }
}

/// Returns if a validator's rows as of `height` have all but stopped coming, and its peers offer a lower height instead.
pub async fn lower_anchor(
    peers: &Servers,
    founding: Option<&Genesis>,
    least: Height,
    height: Height,
    fetched: &AtomicU64,
) -> Offer {
    if founding.is_none() {
        return std::future::pending().await;
    }
    loop {
        let before = fetched.load(Ordering::Relaxed);
        tokio::time::sleep(STALL_WAIT).await;
        if fetched.load(Ordering::Relaxed) < before + STALL_ENTRIES
            && let Some(lower) = anchor::find_lower(peers, least, height).await
        {
            tracing::warn!("too few peers have the state at height {height}, so {} is taken", lower.height());
            return lower;
        }
    }
}
