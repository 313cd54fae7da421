//! Copying a recent state from running servers into a backup.

use std::{
    fs::{self, File, TryLockError},
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};
use tokio::time::{sleep, timeout};
use troth_client::{Call, LightClient, Limits, Servers};
use troth_database::{Database, MemoryBudget, Snapshot};
use troth_model::{EpochProof, Header, HeaderId, Height, Network, wire::Reader};
use troth_trie::DiskStore;

use super::{
    BackupError, Contents, Report, STATE,
    proof::{self, Proof},
};
use crate::{
    Error,
    folder::{self, NETWORK, cannot},
    state_sync::{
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
const NEW_BLOCK_WAIT: Duration = Duration::from_secs(10);
const LOOK_EVERY: Duration = Duration::from_millis(200);
/// A full run of blocks, the largest block and their proof.
const BLOCKS_REPLY_BYTES_MAX: usize = 16 << 20;

struct Taking<'a> {
    dir: &'a Path,
    network: &'a Network,
    servers: Servers,
    report: Report<'a>,
    progress: Progress,
}

/// Makes a backup in `dir` from the servers that `network` lists, or finishes and updates the one that is there. It also
/// returns how many bytes of the state it has fetched.
///
/// The backup has every write that was confirmed before the call, unless the chain stands still.
pub async fn take(dir: &Path, network: &Network, report: Report<'_>) -> Result<(Contents, u64), Error> {
    let taking = Taking { dir, network, servers: Servers::new(network)?, report, progress: Progress::default() };
    let _claim = claim(dir)?;
    let file = dir.join(STATE).join(DiskStore::FILE_NAME);
    let mut old = None;
    if fs::metadata(&file).is_ok_and(|file| file.len() > 0) {
        let (header, is_finished) = Snapshot::peek(taking.store()?).map_err(BackupError::of_store)?;
        if header.network != network.id {
            return Err(BackupError::OtherNetwork.into());
        }
        old = Some((header, is_finished));
    }
    let offer = taking.newest_offer().await?;
    if !exists(&dir.join(NETWORK))? {
        folder::write_network(dir, network)?;
        sync(&dir.join(NETWORK))?;
    }
    if let Some((header, is_finished)) = &old {
        taking.check_history(header, offer.height()).await?;
        if !is_finished {
            let (store, header) = (taking.store()?, header.clone());
            let resumed = blocking(move || Snapshot::resume(store, BUDGET, &header).map_err(BackupError::of_store));
            taking.complete(resumed.await?, true).await?;
        }
    }
    let contents = match old {
        Some((header, _)) if header.height >= offer.height() => {
            let (_, state) = Database::open(taking.store()?, BUDGET).map_err(BackupError::of_store)?;
            Contents { header, rows: state.versions()? }
        }
        old => taking.advance(offer, old.is_none()).await?,
    };
    remove_other_proofs(dir, contents.header.height)?;
    Ok((contents, taking.progress.bytes.into_inner()))
}

/// Creates the folder if need be, and locks it. A folder with anything else in it is left alone.
fn claim(dir: &Path) -> Result<File, Error> {
    fs::create_dir_all(dir).map_err(cannot("create", dir))?;
    sync(&dir.join(".."))?;
    let names = names_in(dir)?;
    let is_own = |name: &String| [NETWORK, STATE].contains(&name.as_str()) || name.starts_with(proof::PREFIX);
    let has_stray_state = names.contains(&STATE.into()) && !names.iter().any(|name| name.starts_with(proof::PREFIX));
    if has_stray_state || !names.iter().all(|name| is_own(name) || name == "lost+found") {
        return Err(BackupError::OtherFolder(dir.into()).into());
    }
    let folder = File::open(dir).map_err(cannot("open", dir))?;
    match folder.try_lock() {
        Ok(()) => Ok(folder),
        Err(TryLockError::WouldBlock) => Err(BackupError::InUse(dir.into()).into()),
        Err(TryLockError::Error(cause)) => Err(cannot("lock", dir)(cause)),
    }
}

impl Taking<'_> {
    fn store(&self) -> Result<Arc<DiskStore>, Error> {
        Ok(Arc::new(DiskStore::open(&self.dir.join(STATE))?))
    }

    async fn newest_offer(&self) -> Result<Offer, Error> {
        // This fails with each server's reason if none answers.
        self.header(Height(0)).await?;
        let light_client = LightClient::new(&self.servers, Limits::default());
        match timeout(NEW_BLOCK_WAIT, plan::new_block(&light_client)).await {
            Ok(newest) => patiently("a final block", anchor::find(&self.servers, newest?.height)).await,
            Err(_) => {
                patiently("a final block", async { Ok(anchor::find_highest(&self.servers, Height(0), true).await) })
                    .await
            }
        }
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

    async fn advance(&self, offer: Offer, is_first: bool) -> Result<Contents, Error> {
        let height = offer.height();
        patiently("the state's block", self.proof(&offer)).await?.write(self.dir, height)?;
        let catalogue =
            patiently("the schema", queries::catalogue_at(&self.servers, height, &AtomicU64::new(0))).await?;
        let (store, Anchor { header, finalization }) = (self.store()?, offer.anchor);
        let open = if is_first { Snapshot::begin } else { Snapshot::update };
        let opened =
            blocking(move || open(store, BUDGET, catalogue, (header, finalization)).map_err(BackupError::of_store));
        self.complete(opened.await?, is_first).await
    }

    /// Asks each server in turn for the block, until one gives the right one.
    async fn proof(&self, Offer { anchor, certificate }: &Offer) -> Result<Proof, Error> {
        let certified: HeaderId = Reader(certificate).get("certificate").expect("it has been verified");
        let mut later_headers = Vec::new();
        for height in anchor.header.height.0 + 1..=certified.height.0 {
            later_headers.push(self.header(Height(height)).await?);
        }
        let trust = self.servers.certifier().trust();
        let epochs = EpochProof::encode_all(trust.proofs());
        let mut proof = Proof { epochs, later_headers, certificate: certificate.clone(), block: Vec::new() };
        let target = format!("/v1/blocks?from={}&epoch={}", anchor.header.height, trust.epoch());
        let mut in_turn = (0..self.servers.urls().len()).cycle();
        while proof.verify(anchor, self.network).is_err() {
            let call = Call::new(in_turn.next().expect("there is a server"), target.clone(), Vec::new());
            let reply = self.servers.send(Call { bytes_max: BLOCKS_REPLY_BYTES_MAX, ..call });
            let (reply, ()) = tokio::join!(timeout(NEW_BLOCK_WAIT, reply), sleep(LOOK_EVERY));
            if let Ok(Ok(reply)) = reply {
                let mut run = Reader(&reply.body);
                proof.block = run.bytes().and_then(|_proof| run.bytes()).unwrap_or_default().into();
            }
        }
        Ok(proof)
    }

    /// Only the size of a `whole` copy is known in advance.
    async fn complete(&self, snapshot: Snapshot, is_whole: bool) -> Result<Contents, Error> {
        let (header, catalogue) = (snapshot.header().clone(), snapshot.catalogue().clone());
        let mut all = None;
        if is_whole {
            let (light_client, answered) = (LightClient::new(&self.servers, queries::of_any_age()), AtomicU64::new(0));
            let size = timeout(NEW_BLOCK_WAIT, queries::size_at(&light_client, &catalogue, header.height, &answered));
            all = size.await.ok().transpose()?.map(|(_, entries)| entries);
        }
        let snapshot = tokio::select! {
            snapshot = download(&self.servers, snapshot, BUDGET.server_bytes, &self.progress) => snapshot?,
            () = self.report_until_stalled(all) => return Err(BackupError::Stalled("the rest of the state").into()),
        };
        let rows = blocking(move || Ok(snapshot.finish(&[]).map_err(BackupError::of_store)?.versions()?)).await?;
        Ok(Contents { header, rows })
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

fn remove_other_proofs(dir: &Path, height: Height) -> Result<(), Error> {
    let proofs = names_in(dir)?.into_iter().filter(|name| name.starts_with(proof::PREFIX)).map(|name| dir.join(name));
    proofs.filter(|path| *path != Proof::path(dir, height)).try_for_each(|path| remove(&path))
}

fn names_in(dir: &Path) -> Result<Vec<String>, Error> {
    let name = |entry: std::io::Result<fs::DirEntry>| Ok(entry?.file_name().to_string_lossy().into_owned());
    fs::read_dir(dir).and_then(|entries| entries.map(name).collect()).map_err(cannot("read", dir))
}
