//! The block log. A block is on disk here before this server's final vote, so it is also the state's write-ahead log.

pub(crate) mod archives;
pub(crate) mod certificates;
pub(crate) mod deliveries;
pub(crate) mod fetch_timeout;
pub(crate) mod hedged_fetch;
pub mod proposal_buffer;
mod reindex;
mod reply_budget;
mod scan;
pub(crate) mod section;

use commonware_codec::Encode;
use commonware_consensus::{
    Reporter,
    marshal::{self, resolver, standard::Standard},
    simplex::types::Activity,
    types::{self, Epoch},
};
use commonware_cryptography::{
    Digested,
    certificate::{ConstantProvider, Verifier},
};
use commonware_p2p::{Blocker, Provider, Receiver, Sender};
use commonware_parallel::Sequential;
use commonware_runtime::{Handle, Spawner, Supervisor};
use commonware_storage::{
    archive::{self, Archive, Identifier, prunable},
    translator::EightCap,
};
use commonware_utils::{NZDuration, NZU64, NZUsize};
use std::{num::NonZeroUsize, sync::Arc};
use troth_model::Height;

use super::{
    ConsensusContext, FETCH_RETRY, JOURNAL, LARGE_BUFFER_BYTES, MAILBOX_SIZE, ProposalBuffer, SMALL_BUFFER_BYTES,
    Scheme, VIEWS_KEPT, double_sign::vote_tracker::Finalization,
};
use crate::{
    Context, Engine, Error, Machine, PeerKey,
    block::{Block, Chain},
    history::FinalBlock,
    ordering::Orderer,
    runtime::{Partitions, Wal},
    settings::millis,
};
use archives::LogLayout;
use deliveries::{Deliveries, UNACKNOWLEDGED_BLOCKS_MAX};
use fetch_timeout::time_fetches;
use hedged_fetch::{HedgeWatch, hedge};
use scan::{BLOCKS, CERTIFICATES};

/// The log delivers no further block while this many wait for the checkpointer, which acknowledges them after each save.
pub const UNSAVED_BLOCKS_MAX: NonZeroUsize = NZUsize!(64);
/// How many views share a file of the caches of blocks. This is a stored format.
const VIEWS_PER_SECTION: u64 = 64;

pub(super) type Mailbox = marshal::core::Mailbox<Scheme, Standard<Block>>;

#[derive(Clone)]
pub struct Log {
    mailbox: Mailbox,
    /// It turns the engine's heights into the chain's. Those are the only ones that leave this module.
    chain: Chain,
    hedge_watch: HedgeWatch,
    wal: Wal,
    /// The first and last height of each unbroken run of blocks that it held when it was opened.
    runs_at_start: Arc<[(u64, u64)]>,
}

impl Log {
    /// Opens the log, and starts to deliver final blocks to `follower`, from about where it last saved.
    pub async fn start(
        runtime: &Context<impl Engine, impl Machine>,
        consensus_context: &ConsensusContext,
        follower: Orderer,
        peers: impl Provider<PublicKey = PeerKey>,
        blocker: impl Blocker<PublicKey = PeerKey>,
        proposed: ProposalBuffer,
        missing: (impl Sender<PublicKey = PeerKey>, impl Receiver<PublicKey = PeerKey>),
    ) -> Result<(Self, Handle<()>), Error> {
        let wal =
            Wal::open(runtime.child("wal"), small_files(consensus_context), runtime.log_failure().clone()).await?;
        Box::pin(reindex::reindex(&runtime.child("reindex"), &consensus_context.log_layout())).await?;
        // The archives are on the disk, but remove no file before the cursor that has passed it is durable.
        let logged = |name| runtime.child(name).behind(wal.clone());
        let unreadable = |cause: archive::Error| Error::DamagedLog(format!("the block log cannot be opened: {cause}"));
        let config =
            archive(&consensus_context.log_layout(), CERTIFICATES, Scheme::certificate_codec_config_unbounded());
        let certificates = prunable::Archive::init(logged("certificates"), config).await.map_err(unreadable)?;
        let config = archive(&consensus_context.log_layout(), BLOCKS, consensus_context.chain.clone());
        let blocks = prunable::Archive::init(logged("blocks"), config).await.map_err(unreadable)?;
        let chain = consensus_context.chain.clone();
        let runs_at_start: Arc<[_]> =
            blocks.ranges().map(|(first, last)| (chain.base.0 + first, chain.base.0 + last)).collect();
        // A file of blocks from another time can hold a whole block of another height. The log would loop for ever over a gap
        // that ends in one.
        for &(first, _) in runs_at_start.iter() {
            let block: Option<Arc<Block>> = blocks.get(Identifier::Index(first - chain.base.0)).await.ok().flatten();
            if let Some(found) = block.map(|block| block.head().height).filter(|&found| found != Height(first)) {
                return Err(Error::DamagedLog(format!("it holds block {found} in the place of block {first}")));
            }
        }
        let config = marshal::Config {
            provider: ConstantProvider::<_, Epoch>::new(consensus_context.scheme.clone()),
            epocher: consensus_context.epochs.clone(),
            start: consensus_context
                .anchor
                .clone()
                .map_or(marshal::Start::Genesis(consensus_context.first_block.clone()), marshal::Start::Floor),
            partition_prefix: consensus_context.partition("marshal"),
            mailbox_size: MAILBOX_SIZE,
            view_retention: VIEWS_KEPT,
            prunable_items_per_section: NZU64!(VIEWS_PER_SECTION),
            page_cache: consensus_context.pages.clone(),
            replay_buffer: LARGE_BUFFER_BYTES,
            key_write_buffer: SMALL_BUFFER_BYTES,
            value_write_buffer: LARGE_BUFFER_BYTES,
            block_codec_config: consensus_context.chain.clone(),
            max_repair: NZUsize!(32),
            max_pending_acks: UNACKNOWLEDGED_BLOCKS_MAX,
            strategy: Sequential,
        };
        let init = marshal::core::Actor::init(logged("marshal").reading_log(), certificates, blocks, config);
        let (marshal, mailbox, _) = runtime.log_failure().catch_damage(Box::pin(init)).await;

        let config = resolver::p2p::Config {
            public_key: consensus_context.key.clone(),
            peer_provider: peers,
            blocker,
            mailbox_size: MAILBOX_SIZE,
            fetch_timeout: NZDuration!(millis(consensus_context.timing.fetch_timeout_ms)),
            fetch_retry_delay: FETCH_RETRY,
            priority_requests: false,
            priority_responses: false,
        };
        let (to_peers, from_peers) = reply_budget::limit_replies(runtime.child("reply_budget"), missing);
        let clock = runtime.child("hedge").dilated(consensus_context.dilation.clone());
        let (watch, hedge, from_peers) = hedge(clock, consensus_context, proposed.clone(), from_peers);
        let hedging = hedge.run(mailbox.clone(), to_peers.clone());
        runtime.child("hedging").spawn(|_| hedging);
        let (dilation, timeout) =
            (consensus_context.dilation.follower(), millis(consensus_context.timing.fetch_timeout_ms));
        let clock = runtime.child("fetch_times");
        let missing = time_fetches(clock, dilation.clone(), timeout, consensus_context.faults, (to_peers, from_peers));
        let backfill = resolver::p2p::init(runtime.child("backfill").dilated(dilation), config, missing);

        let (follower, acknowledge) = Deliveries::new(follower);
        runtime.child("deliveries").spawn(|_| acknowledge);
        Ok((
            Self { mailbox, chain, hedge_watch: watch, wal, runs_at_start },
            marshal.start(follower, proposed, backfill),
        ))
    }

    /// The block from which a later epoch begins is not the chain's block of that height, so it is not given.
    pub async fn block(&self, height: Height) -> Option<Digested<Block>> {
        self.mailbox
            .get_block(self.chain.engine_height(height).filter(|height| !height.is_zero() || self.chain.epoch == 0)?)
            .await
    }

    /// How far the blocks after `height` went without a gap when the log was opened.
    pub fn end_of_run_at_start(&self, height: Height) -> Height {
        let run = self.runs_at_start.iter().find(|&&(first, last)| (first..=last).contains(&height.next().0));
        run.map_or(height, |&(_, last)| Height(last))
    }

    /// The log delivers no block up to this one again.
    pub async fn acknowledged(&self) -> Height {
        self.mailbox.get_processed().await.map_or(self.chain.base, |processed| self.chain.height_of(processed.height()))
    }

    /// A block that became final through a descendant has none of its own.
    pub async fn finalization(&self, height: Height) -> Option<Vec<u8>> {
        Some(self.mailbox.get_finalization(self.chain.engine_height(height)?).await?.encode().into())
    }

    pub(super) async fn newest_finalization(&self) -> Option<Finalization> {
        let (height, _) = self.mailbox.get_info(marshal::Identifier::Latest).await?;
        self.mailbox.get_finalization(height).await
    }

    /// The newest final block that it holds.
    pub async fn newest_block(&self) -> Option<FinalBlock> {
        let (height, _) = self.mailbox.get_info(marshal::Identifier::Latest).await?;
        let block = self.block(self.chain.height_of(height)).await?;
        let head = block.inner().head();
        Some(FinalBlock { height: head.height, hash: head.hash(), time: head.time })
    }

    /// Takes a certificate that has been verified, and fetches and delivers all blocks up to the one that it makes final.
    pub(super) fn follow(&self, finalization: Finalization) {
        self.mailbox().report(Activity::Finalization(finalization));
    }

    /// Lets all but the `kept` blocks before `saved` go, in whole files.
    pub fn trim(&self, saved: Height, kept: u64) {
        // The engine ignores the whole request if it reaches a block that is not yet acknowledged.
        let kept = kept.max(UNSAVED_BLOCKS_MAX.get() as u64);
        self.mailbox.prune(types::Height::new(saved.0.saturating_sub(self.chain.base.0 + kept)));
    }

    /// Has the caches' next files made, once their last ones are no longer needed. Call this regularly.
    pub(super) fn prepare_files(&self, final_view: u64) {
        if let Some(oldest_view) = final_view.checked_sub(VIEWS_KEPT.get()) {
            let oldest = oldest_view - oldest_view % VIEWS_PER_SECTION;
            self.wal.housekeeper().prepare(oldest + VIEWS_PER_SECTION, oldest);
        }
    }

    /// It must be told what the engine does.
    pub(super) fn hedge_watch(&self) -> HedgeWatch {
        self.hedge_watch.clone()
    }

    /// It also holds the engine's votes.
    pub(super) fn wal(&self) -> Wal {
        self.wal.clone()
    }

    pub(super) fn mailbox(&self) -> Mailbox {
        self.mailbox.clone()
    }
}

/// The library chooses most of these names. If it changed one, those files would only go back to the disk.
fn small_files(consensus_context: &ConsensusContext) -> Partitions {
    let caches = ["notarizations", "finalizations"]
        .into_iter()
        .flat_map(|cache| ["key", "value", "metadata"].map(|part| format!("marshal-cache-cache-0-{cache}-{part}")));
    let others = caches.chain(["marshal-application-metadata".into()]).map(|name| consensus_context.partition(&name));
    let rotating = ["verified-value", "verified-key", "notarized-value", "notarized-key"]
        .map(|name| consensus_context.partition(&format!("marshal-cache-cache-0-{name}")));
    Partitions {
        own: consensus_context.partition("votes-wal"),
        votes: consensus_context.partition(JOURNAL),
        others: others.collect(),
        rotating: rotating.into(),
    }
}

pub(super) fn archive<C>(layout: &LogLayout, name: &str, codec_config: C) -> prunable::Config<EightCap, C> {
    prunable::Config {
        translator: EightCap,
        metadata_partition: layout.partition(name, "metadata"),
        key_partition: layout.partition(name, "keys"),
        key_page_cache: layout.pages.clone(),
        value_partition: layout.partition(name, "values"),
        compression: None,
        codec_config,
        items_per_section: layout.blocks_per_file,
        key_write_buffer: SMALL_BUFFER_BYTES,
        value_write_buffer: LARGE_BUFFER_BYTES,
        replay_buffer: LARGE_BUFFER_BYTES,
    }
}
