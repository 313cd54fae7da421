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
use tokio::{
    sync::{Semaphore, mpsc},
    task::JoinSet,
};
use troth_client::{LightClient, Servers};
use troth_database::{StateBuilder, StateBuilderError};
use troth_model::{Catalogue, Founding, Header, Height, Moment, wire};
use troth_trie::DiskStore;
use xxhash_rust::xxh3::xxh3_64;

use super::{
    OwnHistory,
    anchor::{self, Offer},
    blocking,
    frames::FrameFile,
    part::{self, Part, Sink, Sources},
    remove, sync,
};
use crate::{Error, folder::cannot};
use troth_node::{Anchor, Error as NodeError, Limits, history::FinalBlock};

/// How many parts are fetched at once, if memory allows. [`Sources`] chooses the peer for each piece.
const PARTS_AT_ONCE: u64 = 8;
/// A part holds about a quarter of this while it verifies a piece.
const MEMORY_PER_PART_BYTES: u64 = 96 << 20;
const REPORT_EVERY: Duration = Duration::from_secs(2);
/// How long a validator waits for a new block before it takes the chain to be standing still.
pub const NEW_BLOCK_WAIT: Duration = Duration::from_secs(20);
/// How long one that has data of its own waits for peers that have nothing to give.
const HELP_WAIT: Duration = Duration::from_secs(40);
/// A validator that gets fewer rows than this in so long asks whether its peers have the planned height at all.
const STALL_ROWS: u64 = 5000;
const STALL_WAIT: Duration = Duration::from_secs(5);
const FILE_NAME: &str = "plan";

/// It is kept for as long as peers serve it, so that an interruption loses nothing.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Plan {
    pub header: Header,
    /// See [`Anchor`]. It is empty for a mirror, which has no block log.
    finalization: Vec<u8>,
    catalogue: Vec<u8>,
    parts: Vec<Part>,
    pub rows: u64,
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
        founding: Option<&Founding>,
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
        founding: Option<&Founding>,
        least: Height,
        own: &OwnHistory,
        is_second_history: bool,
        answered: &AtomicU64,
    ) -> Result<Self, Error> {
        let Some(founding) = founding else { return std::future::pending().await };
        tokio::time::sleep(NEW_BLOCK_WAIT).await;
        let highest = anchor::find_highest(peers, least, is_second_history).await;
        Self::at_or_below(peers, founding, highest, least, own, answered).await
    }

    /// For `offer`, or for a lower one if no honest peer may have that. It counts its queries in `answered`.
    pub async fn at_or_below(
        peers: &Servers,
        founding: &Founding,
        mut offer: Offer,
        least: Height,
        own: &OwnHistory,
        answered: &AtomicU64,
    ) -> Result<Self, Error> {
        let (light_client, no_rows) = (LightClient::new(peers, part::of_any_age()), AtomicU64::new(0));
        loop {
            let height = offer.height();
            offer = tokio::select! {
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
        let catalogue = part::catalogue_at(peers, header.height, answered).await?;
        let (parts, rows) = Part::all(light_client, &catalogue, header.height, answered).await?;
        check_history(light_client, own, header.height).await?;
        Ok(Self { header, finalization, catalogue: catalogue.bytes().into(), parts, rows, least, certificate })
    }

    /// Empties the folder `work`, and makes the plan durable in it.
    pub fn save(&self, work: &Path) -> Result<(), Error> {
        remove(work)?;
        fs::create_dir_all(work).map_err(cannot("create", work))?;
        let path = work.join(FILE_NAME);
        let write = |mut file: FrameFile| file.append(self).and_then(|()| file.sync());
        FrameFile::open(&path, 0).and_then(write).map_err(cannot("write", &path))?;
        // The data folder may be new as well.
        sync(&work.join(".."))?;
        sync(&work.join("../.."))
    }

    pub fn load(work: &Path) -> Option<Self> {
        let path = Some(work.join(FILE_NAME)).filter(|path| path.exists())?;
        FrameFile::open(&path, 0).ok()?.read().ok()?
    }

    /// Fetches what the files in `work` lack, makes it durable there, and sorts all the rows as they come.
    /// It counts the rows in `fetched`. Dropping this ends the fetching of every part.
    pub async fn download(
        &self,
        peers: &Servers,
        work: &Path,
        limits: &Limits,
        fetched: Arc<AtomicU64>,
        asking: troth_client::Limits,
    ) -> Result<StateBuilder, Error> {
        tracing::info!(height = %self.header.height, rows = self.rows, parts = self.parts.len(), "fetching a snapshot from peers");
        let mut genesis = self.empty_state(work)?;
        genesis.limit_memory(limits.memory_bytes);
        let (pieces, mut received) = mpsc::channel(1);
        let sink = Sink { pieces, rows: fetched.clone() };
        let sorting = blocking(move || {
            while let Some((table, piece)) = received.blocking_recv() {
                piece.rows.iter().try_for_each(|row| genesis.restore(table, row))?;
            }
            Ok(genesis)
        });
        let at_once = (limits.memory_bytes / MEMORY_PER_PART_BYTES).clamp(2, PARTS_AT_ONCE);
        let both = async { tokio::try_join!(sorting, self.fetch_parts(peers, work, at_once as usize, sink, asking)) };
        let report = async {
            loop {
                tokio::time::sleep(REPORT_EVERY).await;
                tracing::info!("fetched {} of about {} rows", fetched.load(Ordering::Relaxed), self.rows);
            }
        };
        tokio::select! { done = both => done.map(|(genesis, ())| genesis), never = report => never }
    }

    fn empty_state(&self, work: &Path) -> Result<StateBuilder, Error> {
        let built = work.join("state");
        remove(&built)?;
        let catalogue =
            Catalogue::decode(&self.catalogue).map_err(|damage| StateBuilderError::Rule(damage.to_string()))?;
        Ok(StateBuilder::new(Arc::new(DiskStore::open(&built)?), catalogue, work)?)
    }

    async fn fetch_parts(
        &self,
        peers: &Servers,
        work: &Path,
        at_once: usize,
        sink: Sink,
        asking: troth_client::Limits,
    ) -> Result<(), Error> {
        let plan_checksum = xxh3_64(&wire::encode(self));
        let turns = Arc::new(Semaphore::new(at_once));
        let (sources, mut tasks) = (Sources::new(peers), JoinSet::new());
        for (n, part) in (0..).zip(&self.parts) {
            let path = work.join(format!("part-{n}"));
            let fetch =
                part.clone().fetch(sources.clone(), self.header.height, path, plan_checksum ^ n, sink.clone(), asking);
            let turn = turns.clone().acquire_owned();
            tasks.spawn(async {
                let _turn = turn.await;
                fetch.await
            });
        }
        while let Some(ended) = tasks.join_next().await {
            ended.map_err(|panic| Error::Failed(panic.to_string()))??;
        }
        Ok(())
    }

    /// Builds and saves the state in `work`, from what [`Self::download`] returned.
    pub async fn build(self, mut genesis: StateBuilder, work: PathBuf) -> Result<(), Error> {
        tracing::info!("fetched all rows");
        let tenths_told = AtomicU64::new(0);
        genesis.on_progress(move |done, all| {
            if tenths_told.fetch_max(10 * done / all, Ordering::Relaxed) < 10 * done / all {
                tracing::info!("built {}% of the indexes", 100 * done / all);
            }
        });
        blocking(move || {
            let outcome = genesis.finish_with_certificate(&self.header, &self.finalization, &self.certificate);
            // The rows were proven when they came, so they must have been damaged since. They can be fetched again.
            if matches!(outcome, Err(StateBuilderError::Rule(_))) {
                remove(&work.join(FILE_NAME))?;
            }
            Ok(outcome.map(drop)?)
        })
        .await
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
        let found = part::ask(light_client, Moment::Now, part::survey(troth_model::system::keys::TABLE, None)).await?;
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
pub async fn no_help(peers: &Servers, founding: Option<&Founding>, least: Height) {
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
pub async fn no_progress(peers: &Servers, founding: Option<&Founding>, least: Height, answered: &AtomicU64) {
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
    founding: Option<&Founding>,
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
        if fetched.load(Ordering::Relaxed) < before + STALL_ROWS
            && let Some(lower) = anchor::find_lower(peers, least, height).await
        {
            tracing::warn!("too few peers have the state at height {height}, so {} is taken", lower.height());
            return lower;
        }
    }
}
