//! Fetching the chunks that a snapshot lacks, from several peers at once.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{
    sync::mpsc,
    task::JoinSet,
    time::{Instant, sleep, timeout},
};
use troth_client::{Call, Fault, Servers};
use troth_database::{Chunk, ChunkError, IndexRange, Snapshot};
use troth_model::{Catalogue, Header};

use super::{
    blocking,
    peer_selector::{PeerSelector, Turn},
};
use crate::Error;
use troth_node::chunk::{ChunkRequest, NoChunk};

/// How many chunks are fetched at once, if memory allows.
const LANES_MAX: usize = 12;
/// A lone peer then spends little more than a core on this, however quickly its chunks are taken.
const LANES_PER_PEER_MAX: usize = 3;
/// A usual chunk takes a tenth of this, but a liar's can be far longer.
const MEMORY_PER_LANE_BYTES: u64 = 128 << 20;
/// This bounds what a crash costs, and how far the tries can outgrow their share of memory.
pub const SAVE_EVERY: Duration = Duration::from_secs(2);
/// The pause once as many requests have failed in a row as there are peers.
const RETRY: Duration = Duration::from_millis(200);
/// A range cannot be split while a peer sits on it. So it is asked for again after this many times as long as the last chunk took.
const HEDGE_FACTOR: u32 = 4;
const HEDGE_DELAY_MIN: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_millis(250);
const COMPLAIN_EVERY: Duration = Duration::from_secs(5);

/// How far a download has come.
#[derive(Default)]
pub struct Progress {
    /// The rows of all indexes, with those from before an interruption.
    pub entries: AtomicU64,
    /// Those of them that a crash would not lose.
    pub saved_entries: AtomicU64,
    /// Of the replies that held a true chunk.
    pub bytes: AtomicU64,
}

/// What all the requests of one download share.
struct Source {
    peers: Servers,
    header: Header,
    catalogue: Catalogue,
}

/// A range, and what has come of asking for its next chunk.
struct Task {
    range: IndexRange,
    /// When it was last asked for, unless that request has failed.
    asked_at: Option<Instant>,
    failed_peers: BTreeSet<usize>,
    /// Those of them that have proven another header at the snapshot's height.
    forked_peers: BTreeSet<usize>,
    is_said_too_long: bool,
}

#[derive(Debug, thiserror::Error)]
enum Failure {
    #[error(transparent)]
    NoReply(#[from] Fault),
    #[error(transparent)]
    NoChunk(#[from] NoChunk),
}

/// Returns once `snapshot` can be finished without peers, and waits for as long as none supplies the rest.
/// It fails if they have given up the snapshot's history. Dropping this loses only the chunks since the last save.
pub async fn download(
    peers: &Servers,
    snapshot: Snapshot,
    memory_bytes: u64,
    progress: &Progress,
) -> Result<Snapshot, Error> {
    let lanes_max = LANES_MAX.min(LANES_PER_PEER_MAX * peers.urls().len());
    let lanes = ((memory_bytes / MEMORY_PER_LANE_BYTES) as usize).clamp(2, lanes_max);
    let source =
        Source { peers: peers.clone(), header: snapshot.header().clone(), catalogue: snapshot.catalogue().clone() };
    progress.entries.store(snapshot.entries(), Relaxed);
    let (chunks, fetched) = mpsc::channel(lanes);
    let fetching = Arc::new(source).fetch_all(snapshot.missing(), lanes, chunks, progress);
    Ok(tokio::try_join!(fetching, apply_all(snapshot, fetched, progress))?.1)
}

/// Each save runs beside the chunks that follow it.
async fn apply_all(
    mut snapshot: Snapshot,
    mut fetched: mpsc::Receiver<Chunk>,
    progress: &Progress,
) -> Result<Snapshot, Error> {
    let (lanes, mut unsaved_since, mut saving) = (fetched.max_capacity(), None, JoinSet::<Result<u64, Error>>::new());
    progress.saved_entries.store(snapshot.entries(), Relaxed);
    loop {
        let mut chunks = Vec::new();
        let is_last = timeout(LOOK_EVERY, fetched.recv_many(&mut chunks, lanes)).await == Ok(0);
        if !chunks.is_empty() {
            unsaved_since.get_or_insert_with(Instant::now);
            snapshot = blocking(move || Ok(snapshot.apply(chunks).map(|()| snapshot)?)).await?;
        }
        let is_due = unsaved_since.take_if(|since| since.elapsed() >= SAVE_EVERY).is_some();
        if let Some(saved) = if is_due || is_last { saving.join_next().await } else { saving.try_join_next() } {
            progress.saved_entries.store(saved.map_err(|panic| Error::Failed(panic.to_string()))??, Relaxed);
        }
        if is_last {
            return blocking(move || Ok(snapshot.save_progress().map(|()| snapshot)?)).await;
        }
        if is_due {
            let (save, entries) = (snapshot.deferred_save(), snapshot.entries());
            saving.spawn(crate::host::blocking::spawn(move || Ok(save().map(|()| entries)?)));
        }
    }
}

impl Source {
    async fn fetch_all(
        self: Arc<Self>,
        missing: Vec<IndexRange>,
        lanes: usize,
        chunks: mpsc::Sender<Chunk>,
        progress: &Progress,
    ) -> Result<(), Error> {
        let (peers, began) = (self.peers.urls().len(), Instant::now());
        let mut selector = PeerSelector::new(peers);
        // The one that was asked for last is at the end.
        let mut tasks = Vec::from_iter(missing.into_iter().map(Task::new));
        let mut under_way = JoinSet::new();
        let (mut failures_in_a_row, mut quiet_since, mut hedge_delay) = (0, began, Duration::MAX);
        while !tasks.is_empty() {
            while under_way.len() < lanes
                && let Some(place) =
                    tasks.iter().position(|task| task.asked_at.is_none_or(|at| at.elapsed() > hedge_delay))
            {
                let (source, turn, asked_at) = (self.clone(), selector.begin(began.elapsed()), Instant::now());
                let task = Task { asked_at: Some(asked_at), ..tasks.remove(place) };
                let range = task.range.clone();
                tasks.push(task);
                under_way.spawn(async move {
                    let outcome = source.fetch(range.clone(), turn).await;
                    (range, turn, asked_at, asked_at.elapsed(), outcome)
                });
            }
            let Ok(Some(ended)) = timeout(LOOK_EVERY, under_way.join_next()).await else { continue };
            let (range, turn, asked_at, took, outcome) = ended.map_err(|panic| Error::Failed(panic.to_string()))?;
            let outcome = outcome?;
            selector.end(turn, took, outcome.is_err());
            // Another peer may have supplied the chunk meanwhile.
            let Some(place) = tasks.iter().position(|task| task.range == range) else { continue };
            match outcome {
                Ok((chunk, bytes)) => {
                    tasks.extend(chunk.rest(tasks.len() < lanes).into_iter().map(Task::new));
                    tasks.remove(place);
                    progress.entries.fetch_add(chunk.entries(), Relaxed);
                    progress.bytes.fetch_add(bytes, Relaxed);
                    (failures_in_a_row, quiet_since) = (0, Instant::now());
                    // A short chunk is quick even on a slow link, where second copies would only add to the wait.
                    if chunk.rest(false).is_empty() {
                        hedge_delay = hedge_delay.max(HEDGE_FACTOR * took);
                    } else {
                        hedge_delay = HEDGE_DELAY_MIN.max(HEDGE_FACTOR * took);
                    }
                    drop(chunks.send(chunk).await); // The receiver is gone only if it has failed, and it then says why.
                }
                Err(failure) => {
                    if quiet_since.elapsed() >= COMPLAIN_EVERY {
                        tracing::warn!("the snapshot waits for peers; server {} gave no chunk: {failure}", turn.peer);
                        quiet_since = Instant::now();
                    }
                    tasks[place].asked_at.take_if(|last| *last == asked_at);
                    tasks[place].note(turn.peer, &failure);
                    if tasks[place].is_of_other_history(peers) {
                        return Err(Error::SnapshotOfOtherHistory(self.header.height));
                    }
                    let is_dropped = matches!(failure, Failure::NoChunk(NoChunk::Chunk(ChunkError::Dropped)));
                    if (is_dropped || tasks[place].is_too_long(peers)) && range.can_be_derived(&self.catalogue) {
                        tracing::warn!("no peer can supply the rest of an index, so that will be built from its table");
                        tasks.remove(place);
                    }
                    failures_in_a_row += 1;
                    if failures_in_a_row % peers == 0 {
                        sleep(RETRY).await;
                    }
                }
            }
        }
        Ok(())
    }

    /// A chunk comes with the length of its reply.
    async fn fetch(self: Arc<Self>, range: IndexRange, turn: Turn) -> Result<Result<(Chunk, u64), Failure>, Error> {
        let request = ChunkRequest {
            epoch: self.peers.signature_cache().trust().epoch(),
            height: self.header.height,
            catalogue: self.catalogue.hash(),
            budget_bytes: turn.budget_bytes as u32,
            range,
        };
        let call = Call::new(turn.peer, ChunkRequest::PATH.into(), request.encode());
        let call = Call { bytes_max: ChunkRequest::REPLY_BYTES_MAX, ..call };
        let reply = match self.peers.send_within(turn.patience, call, &AtomicUsize::new(0)).await {
            Ok(reply) => reply,
            Err(fault) => return Ok(Err(fault.into())),
        };
        blocking(move || {
            let chunk = request.check(&reply.body, &self.header, &self.catalogue, self.peers.signature_cache());
            Ok(chunk.map(|chunk| (chunk, reply.wire_bytes)).map_err(Failure::from))
        })
        .await
    }
}

impl Task {
    fn new(range: IndexRange) -> Self {
        let (failed_peers, forked_peers) = Default::default();
        Self { range, asked_at: None, failed_peers, forked_peers, is_said_too_long: false }
    }

    fn note(&mut self, peer: usize, failure: &Failure) {
        self.failed_peers.insert(peer);
        self.forked_peers.extend(matches!(failure, Failure::NoChunk(NoChunk::OtherHistory)).then_some(peer));
        self.is_said_too_long |= matches!(failure, Failure::NoChunk(NoChunk::TooLong));
    }

    /// A liar alone must not make this true, since building an index is slow.
    fn is_too_long(&self, peers: usize) -> bool {
        self.is_said_too_long && self.failed_peers.len() == peers
    }

    /// Liars can replay a history that was given up, so it takes a third of the peers.
    fn is_of_other_history(&self, peers: usize) -> bool {
        3 * self.forked_peers.len() >= peers && self.failed_peers.len() == peers
    }
}
