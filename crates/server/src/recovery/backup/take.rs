//! Copying a recent state from running servers into a backup.

use std::{
    fs,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};
use tokio::{
    task::block_in_place,
    time::{sleep, timeout},
};
use troth_client::{Call, LightClient, Limits, Servers};
use troth_database::{MemoryBudget, Snapshot};
use troth_model::{Catalogue, EpochProof, Header, HeaderId, Height, Network, ServerAddress, wire::Reader};
use troth_trie::DiskStore;

use super::{BackupError, Contents, Report, STATE, STATE_DRAFT, folder, proof::Proof, read::Backup};
use crate::{
    Error,
    folder::cannot,
    recovery::state_sync::{
        anchor::{self, Offer},
        blocking,
        download::{Progress, download},
        exists, plan, queries, remove, sync,
    },
};
use troth_node::Anchor;

/// The tries then fit in the memory of the smallest server, so a mirror can start from a copy of the state.
const BUDGET: MemoryBudget = MemoryBudget { cache_bytes: 16 << 20, server_bytes: 1_500_000_000, lent_bytes: 0 };
/// How long the servers may supply nothing.
const PATIENCE: Duration = Duration::from_secs(60);
/// How long the chain may take to make a block, before it counts as halted.
const NEW_BLOCK_WAIT: Duration = Duration::from_secs(30);
/// The same, if a stale backup will do.
const NEW_BLOCK_WAIT_BEFORE_STALE: Duration = Duration::from_secs(10);
const REPLY_WAIT: Duration = Duration::from_secs(10);
const OFFERS_MAX: u32 = 5;
const LOOK_EVERY: Duration = Duration::from_millis(200);
/// A full run of blocks, the largest block and their proof.
const BLOCKS_REPLY_BYTES_MAX: usize = 16 << 20;

/// Where a backup is taken from.
pub struct Sources {
    pub servers: Vec<ServerAddress>,
    /// Whether the highest state on offer will do while no new block comes.
    pub allows_stale: bool,
}

/// What the backup must come to, even if erasures make it go on beyond the state that was first on offer.
#[derive(Clone, Copy)]
struct Target {
    least: Height,
    may_be_stale: bool,
}

struct Taking<'a> {
    dir: &'a Path,
    network: &'a Network,
    servers: Servers,
    allows_stale: bool,
    report: Report<'a>,
    progress: Progress,
}

/// Makes a backup of `network` in `dir`, or finishes and updates the one that is there, and then checks it. It also
/// returns how many bytes of the state it has fetched.
///
/// The backup has every write that was confirmed before the call, unless it [may be stale](Contents::may_be_stale).
pub async fn take(
    dir: &Path,
    network: &Network,
    Sources { servers, allows_stale }: Sources,
    copied: Report<'_>,
    checked: Report<'_>,
) -> Result<(Contents, u64), Error> {
    let uses_listed_servers = servers == network.servers;
    let servers = Servers::new(&Network { servers, ..network.clone() })?;
    let servers = if allows_stale { servers.accepting_stale() } else { servers };
    let taking = Taking { dir, network, servers, allows_stale, report: copied, progress: Progress::default() };
    let _claim = folder::claim(dir)?;
    let old = taking.earlier_backup()?;
    let (offer, may_be_stale) = taking.newest_offer().await?;
    if let Some((header, _)) = &old {
        taking.check_history(header, offer.height()).await?;
    }
    folder::keep_network(dir, network, old.is_some())?;
    let target = Target { least: offer.height(), may_be_stale };
    if let Some((header, false)) = &old {
        taking.finish_first(header.clone(), target).await?;
    }
    if taking.earlier_backup()?.is_none_or(|(header, _)| header.height < offer.height()) {
        taking.advance(offer, target, old.is_none()).await?;
    }
    let is_update = matches!(old, Some((_, true)));
    let contents = block_in_place(|| taking.scrub_and_check(is_update, checked))?;
    // Those addresses have just worked. Validators that restore this backup must not be handed the proof of a later epoch.
    if uses_listed_servers && taking.servers.signature_cache().listed().epoch() <= contents.header.epoch {
        folder::update_network(dir, network)?;
    }
    folder::remove_other_proofs(dir, contents.header.height)?;
    Ok((Contents { may_be_stale, ..contents }, taking.progress.bytes.into_inner()))
}

impl Taking<'_> {
    fn store(&self) -> Result<Arc<DiskStore>, Error> {
        Ok(Arc::new(DiskStore::open(&self.dir.join(STATE))?))
    }

    /// An update has hashed the rows that it wrote, and earlier runs the rest. But nothing else would notice that any have been
    /// damaged since, so it reads them all.
    fn scrub_and_check(&self, is_update: bool, report: Report) -> Result<Contents, Error> {
        let mut backup = Backup::open(self.dir, self.network)?;
        if backup.needs_scrub {
            drop(backup);
            troth_database::scrub(self.store()?, BUDGET).map_err(BackupError::of_store)?;
            backup = Backup::open(self.dir, self.network)?;
        }
        if is_update { backup.check_checksums(report) } else { backup.check_rows(report) }?;
        folder::check_network(self.dir, self.network)?;
        backup.contents()
    }

    /// Its header, and whether it is finished.
    fn earlier_backup(&self) -> Result<Option<(Header, bool)>, Error> {
        let file = self.dir.join(STATE).join(DiskStore::FILE_NAME);
        if !exists(&file)? || fs::metadata(&file).map_err(cannot("read", &file))?.len() == 0 {
            return Ok(None);
        }
        let (header, is_finished) = Snapshot::peek(self.store()?).map_err(BackupError::of_store)?;
        if header.network != self.network.id {
            return Err(BackupError::OtherNetwork.into());
        }
        Ok(Some((header, is_finished)))
    }

    /// Also returns whether it may be stale. Only a new block rules that out. However many validators agree on their newest
    /// state, one that is out of reach may have completed a later certificate, and confirmed a write by it.
    async fn newest_offer(&self) -> Result<(Offer, bool), Error> {
        // This fails with each server's reason if none answers.
        self.header(Height(0)).await?;
        let light_client = LightClient::new(&self.servers, Limits::default());
        let wait = if self.allows_stale { NEW_BLOCK_WAIT_BEFORE_STALE } else { NEW_BLOCK_WAIT };
        match timeout(wait, plan::new_block(&light_client)).await {
            Ok(newest) => Ok((patiently("a final block", self.certified_offer(newest?.height)).await?, false)),
            Err(_) if self.allows_stale => {
                let highest = async { Ok(anchor::find_highest(&self.servers, Height(0), Some(0)).await) };
                Ok((patiently("a final block", highest).await?, true))
            }
            Err(_) => Err(BackupError::NoNewBlock(wait).into()),
        }
    }

    /// It prefers one whose own header has the certificate, since only that can be offered to peers after a restore.
    async fn certified_offer(&self, least: Height) -> Result<Offer, Error> {
        let mut offer = anchor::find(&self.servers, least).await?;
        for _ in 1..OFFERS_MAX {
            if Reader(&offer.certificate).get::<HeaderId>("certificate").is_ok_and(|id| id.height == offer.height()) {
                break;
            }
            let Ok(next) = timeout(REPLY_WAIT / OFFERS_MAX, anchor::find(&self.servers, least)).await else { break };
            offer = next?;
        }
        Ok(offer)
    }

    /// The servers have reached the height `offered`.
    async fn check_history(&self, own: &Header, offered: Height) -> Result<(), Error> {
        match self.header(own.height).await {
            Ok(theirs) if theirs == *own => Ok(()),
            Err(failure) if offered >= own.height => Err(failure),
            _ => Err(BackupError::OtherHistory(own.height).into()),
        }
    }

    async fn header(&self, height: Height) -> Result<Header, Error> {
        let proven = LightClient::new(&self.servers, queries::of_any_age()).reached_header(height).await;
        let proven = proven.map_err(|failure| Error::Unanswered(failure.to_string()))?;
        Ok(proven.value.into_inner().expect("the height has been reached"))
    }

    /// Writes the proof of `offer`, and returns what a copy of its state begins with.
    async fn prepare(&self, offer: Offer, may_be_stale: bool) -> Result<(Catalogue, (Header, Vec<u8>)), Error> {
        let height = offer.height();
        patiently("the state's block", self.proof(&offer, may_be_stale)).await?.write(self.dir, height)?;
        let catalogue =
            patiently("the schema", queries::catalogue_at(&self.servers, height, &AtomicU64::new(0))).await?;
        let Anchor { header, finalization } = offer.anchor;
        Ok((catalogue, (header, finalization)))
    }

    async fn advance(&self, offer: Offer, target: Target, is_first: bool) -> Result<(), Error> {
        let (catalogue, anchor) = self.prepare(offer, target.may_be_stale).await?;
        let header = anchor.0.clone();
        if is_first {
            // A store that was interrupted before its first save could not be told from a damaged one.
            let (draft, state) = (self.dir.join(STATE_DRAFT), self.dir.join(STATE));
            remove(&draft)?;
            let store = Arc::new(DiskStore::open(&draft)?);
            blocking(move || Ok(Snapshot::begin(store, BUDGET, catalogue, anchor).map(drop)?)).await?;
            remove(&state.join(DiskStore::FILE_NAME))?;
            fs::rename(&draft, &state).map_err(cannot("create", &state))?;
            sync(self.dir)?;
            return self.finish_first(header, target).await;
        }
        let store = self.store()?;
        let opened =
            blocking(move || Snapshot::update(store, BUDGET, catalogue, anchor).map_err(BackupError::of_store));
        self.complete(opened.await?, target, false).await
    }

    async fn finish_first(&self, header: Header, target: Target) -> Result<(), Error> {
        let store = self.store()?;
        let resumed = blocking(move || Snapshot::resume(store, BUDGET, &header).map_err(BackupError::of_store));
        self.complete(resumed.await?, target, true).await
    }

    /// Asks each server in turn for the block, until one gives the right one.
    async fn proof(&self, Offer { anchor, certificate }: &Offer, may_be_stale: bool) -> Result<Proof, Error> {
        let certified: HeaderId = Reader(certificate).get("certificate").expect("it has been verified");
        let mut later_headers = Vec::new();
        for height in anchor.header.height.0 + 1..=certified.height.0 {
            later_headers.push(self.header(Height(height)).await?);
        }
        let trust = self.servers.signature_cache().trust();
        let epochs = EpochProof::encode_all(trust.proofs());
        let mut proof =
            Proof { epochs, later_headers, certificate: certificate.clone(), block: Vec::new(), may_be_stale };
        let target = format!("/v1/blocks?from={}&epoch={}", anchor.header.height, trust.epoch());
        let mut in_turn = (0..self.servers.urls().len()).cycle();
        while proof.verify(anchor, self.network).is_err() {
            let call = Call::new(in_turn.next().expect("there is a server"), target.clone(), Vec::new());
            let reply = self.servers.send(Call { bytes_max: BLOCKS_REPLY_BYTES_MAX, ..call });
            let (reply, ()) = tokio::join!(timeout(REPLY_WAIT, reply), sleep(LOOK_EVERY));
            if let Ok(Ok(reply)) = reply {
                let mut run = Reader(&reply.body);
                proof.block = run.bytes().and_then(|_proof| run.bytes()).unwrap_or_default().into();
            }
        }
        Ok(proof)
    }

    /// Only the size of a `whole` copy is known in advance.
    async fn complete(&self, mut snapshot: Snapshot, target: Target, is_whole: bool) -> Result<(), Error> {
        let (header, catalogue) = (snapshot.header().clone(), snapshot.catalogue().clone());
        let mut all = None;
        if is_whole {
            let (light_client, answered) = (LightClient::new(&self.servers, queries::of_any_age()), AtomicU64::new(0));
            let size = timeout(REPLY_WAIT, queries::size_at(&light_client, &catalogue, header.height, &answered));
            all = size.await.ok().transpose()?.map(|(_, entries)| entries);
        }
        loop {
            snapshot = tokio::select! {
                snapshot = download(&self.servers, snapshot, BUDGET.server_bytes, &self.progress) => snapshot?,
                () = self.report_until_stalled(all) => return Err(BackupError::Stalled("the rest of the state").into()),
            };
            if !snapshot.is_overtaken() {
                return blocking(move || snapshot.finish(&[]).map(drop).map_err(BackupError::of_store)).await;
            }
            let least = target.least.max(snapshot.header().height.next());
            let offer = patiently("a final block", self.certified_offer(least)).await?;
            let (catalogue, anchor) = self.prepare(offer, target.may_be_stale).await?;
            snapshot = blocking(move || snapshot.advance(catalogue, anchor).map_err(BackupError::of_store)).await?;
        }
    }

    async fn report_until_stalled(&self, all: Option<u64>) {
        let (mut bytes, mut since) = (0, Instant::now());
        while since.elapsed() < PATIENCE {
            let done = self.progress.entries.load(Relaxed);
            (self.report)(done, all.map(|all| all.max(done)));
            sleep(LOOK_EVERY).await;
            if self.progress.bytes.load(Relaxed) > bytes {
                (bytes, since) = (self.progress.bytes.load(Relaxed), Instant::now());
            }
        }
    }
}

async fn patiently<T>(what: &'static str, work: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
    timeout(PATIENCE, work).await.map_err(|_| BackupError::Stalled(what))?
}
