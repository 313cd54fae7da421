//! A snapshot for a server that could replay, but would take longer.
//!
//! Replaying is bound by the processor: a row costs over ten times as much to execute as to fetch and index. But a
//! snapshot needs the chain to move without this server, and a replay does not. So the replay goes on until peers have
//! proven a new block, and is taken up again if the rows then stop coming. See `journal/replay.md`.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::atomic::{AtomicU64, Ordering},
    time::Duration,
};
use tokio::time::{Instant, sleep, timeout};
use troth_client::{LightClient, Servers};
use troth_model::{Genesis, Height};

use super::{
    Attempts, OwnHistory, Plan, Progress, drop_unfinished, install, own_state,
    plan::{check_history, new_block},
    remove,
};
use crate::{
    Error,
    folder::{SHORTCUT, SNAPSHOT, cannot},
};
use troth_node::{Error as NodeError, Limits, Position, Service};

/// What each takes on two slow cores. A quicker machine is quicker at all three.
const REPLAYED_BLOCK_US: u64 = 3000;
const REPLAYED_ROW_US: u64 = 120;
const FETCHED_ROW_US: u64 = 9;

const LOOK_EVERY: Duration = Duration::from_millis(100);
const ASK_EVERY: Duration = Duration::from_secs(2);
/// How long peers may take to prove anything at all.
const PATIENCE: Duration = Duration::from_secs(10);

/// Watches a running server for a replay that is not worth finishing.
pub struct CatchUpMonitor {
    pub dir: PathBuf,
    pub peers: Servers,
    pub founding: Genesis,
    pub service: Service,
    /// The least that a snapshot must save.
    pub gain: Duration,
}

impl CatchUpMonitor {
    /// Returns how long the replay would take, once there is a plan to [`take`] instead.
    pub async fn watch(self, has_just_fetched: bool) -> Duration {
        // A crash may have left one. Any error comes again, and is told, when a plan is saved.
        let _ = remove(&self.dir.join(SHORTCUT));
        // A large snapshot leaves a server far behind again, and one that was given up may fail again.
        if has_just_fetched {
            self.service.states.reached(Height(0)).await;
            if let Err(failure) = drop_unfinished(&self.dir) {
                tracing::warn!("{failure}");
            }
        }
        loop {
            while self.service.status.far_behind().is_none() {
                sleep(LOOK_EVERY).await;
            }
            match timeout(PATIENCE, self.plan()).await {
                Ok(Ok(Some(replay))) => return replay,
                Ok(Err(failure)) => tracing::warn!("no snapshot can be planned: {failure}"),
                Ok(Ok(None)) | Err(_) => {}
            }
            sleep(ASK_EVERY).await;
        }
    }

    async fn plan(&self) -> Result<Option<Duration>, Error> {
        let least = self.service.status.far_behind().map_or(Height(0), |here| here.height);
        let plan = Plan::make(&self.peers, Some(&self.founding), least, &OwnHistory::default()).await?;
        let there = Position { height: plan.header.height, versions: plan.rows };
        let replay = self.service.status.far_behind().and_then(|here| needless_replay(here, there, self.gain));
        replay.map(|replay| plan.save(&self.dir.join(SHORTCUT)).map(|()| replay)).transpose()
    }
}

/// How long it would take to replay from `here` to `there`, if a snapshot would save more than `gain` of that.
fn needless_replay(here: Position, there: Position, gain: Duration) -> Option<Duration> {
    // A liar can prove a count that is cut short, which must not make a snapshot look cheap.
    let (blocks, rows) = (there.height.0.checked_sub(here.height.0)?, there.versions.checked_sub(here.versions)?);
    let replay = Duration::from_micros(blocks * REPLAYED_BLOCK_US + rows * REPLAYED_ROW_US);
    (replay > Duration::from_micros(there.versions * FETCHED_ROW_US) + gain).then_some(replay)
}

/// Carries out the plan, or else leaves the server as it was. It fails if the peers have another history.
pub async fn take(
    dir: &Path,
    peers: &Servers,
    limits: &Limits,
    replay: Duration,
    attempts: &Attempts,
) -> Result<(), Error> {
    let (began, work) = (Instant::now(), dir.join(SHORTCUT));
    match prepare(dir, &work, peers, limits, replay, attempts).await {
        Ok((height, history)) => {
            // From here on, a server that is interrupted finishes the snapshot. It needs no peer for that.
            fs::rename(&work, dir.join(SNAPSHOT)).map_err(cannot("rename", &work))?;
            install(dir, height, &history, began).await
        }
        Err(fork @ Error::Node(NodeError::Fork { .. })) => remove(&work).and(Err(fork)),
        Err(failure) => {
            tracing::warn!("{failure}; replaying after all");
            // A task of the abandoned download may still be creating a file there. That must not stop the server,
            // and the monitor removes whatever is left once the server runs again.
            if let Err(leftover) = remove(&work) {
                tracing::warn!("{leftover}");
            }
            Ok(())
        }
    }
}

/// Returns the new state's height, and the history that it was compared with.
async fn prepare(
    dir: &Path,
    work: &Path,
    peers: &Servers,
    limits: &Limits,
    replay: Duration,
    attempts: &Attempts,
) -> Result<(Height, OwnHistory), Error> {
    let plan = Plan::load(work).ok_or(Error::Failed("the plan of a snapshot is gone".into()))?;
    let (own, light_client) =
        (own_state(dir, limits, None).await?, LightClient::new(peers, troth_client::Limits::default()));
    let height = plan.header.height;
    let history = OwnHistory::new(dir, &own, attempts)?;
    timeout(PATIENCE, new_block(&light_client)).await.map_err(|_| Error::SlowSnapshot)??;
    timeout(PATIENCE, check_history(&light_client, &history, height)).await.map_err(|_| Error::SlowSnapshot)??;
    let (progress, trust) = (Progress::default(), peers.signature_cache().trust());
    let (plan, snapshot) = tokio::select! {
        biased;
        done = plan.download_past_erasures(peers, (Some(trust.founding()), &history, None), work, limits, &progress) => done?,
        // The chain may have stopped, and be waiting for this very server.
        () = halted(&light_client) => return Err(Error::SlowSnapshot),
        () = stalled(&progress.entries) => return Err(Error::SlowSnapshot),
        // Liars can keep it going with tiny chunks.
        () = sleep(replay + PATIENCE) => return Err(Error::SlowSnapshot),
    };
    let height = plan.header.height;
    plan.finish(snapshot, work.into()).await?;
    history.check_built(work, limits).await?;
    Ok((height, history))
}

async fn halted(light_client: &LightClient) {
    while let Ok(Ok(_)) = timeout(PATIENCE, new_block(light_client)).await {
        sleep(ASK_EVERY).await;
    }
}

async fn stalled(fetched: &AtomicU64) {
    let (mut rows, mut since) = (0, Instant::now());
    while since.elapsed() < PATIENCE {
        sleep(LOOK_EVERY).await;
        if fetched.load(Ordering::Relaxed) > rows {
            (rows, since) = (fetched.load(Ordering::Relaxed), Instant::now());
        }
    }
}

#[test]
fn a_snapshot_is_chosen_only_where_it_saves_time() {
    let is_chosen = |versions, blocks: u64, versions_there| {
        let here = Position { height: Height(556), versions };
        let there = Position { height: Height(556 + blocks), versions: versions_there };
        needless_replay(here, there, Duration::from_secs(6)).is_some()
    };
    assert!(is_chosen(1_200_000, 2200, 2_300_000));
    assert!(!is_chosen(1_200_000, 260, 1_300_000));
    assert!(!is_chosen(100_000_000, 2200, 101_100_000), "the state is too large");
    assert!(!is_chosen(100_000_000, 20_000, 10), "the count was cut short");
    assert!(is_chosen(1_000_000, 20_000, 1_020_000), "even empty blocks add up");
}

#[tokio::test]
async fn a_server_replays_after_all_although_its_abandoned_snapshot_cannot_be_removed() {
    let (dir, mut network) = (tempfile::tempdir().unwrap(), troth_testkit::TestChain::new("").network);
    network.servers = vec![troth_model::ServerAddress { url: "http://127.0.0.1:1".into() }];
    let attempts = Attempts::new(dir.path(), network.id).unwrap();
    // Nothing below a file can be read or removed.
    let file = tempfile::NamedTempFile::new().unwrap();
    assert!(remove(&file.path().join(SHORTCUT)).is_err());
    take(file.path(), &Servers::new(&network).unwrap(), &Limits::default(), PATIENCE, &attempts).await.unwrap();
}
