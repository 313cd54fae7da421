//! How a server's folder passes between voting and following.
//!
//! A server votes if its key is in the newest committee that it knows, and its state has reached that epoch. Otherwise it follows
//! the chain as a mirror does.
//!
//! | Who | Follows until |
//! |---|---|
//! | A newcomer | it has saved the last state of the epoch that admits it. Meanwhile it announces that it is ready |
//! | A validator that missed a boundary | it has saved the last state before the newest epoch. Its own epoch has no peers left |
//! | A validator that has left | it is stopped. It deletes its key once the next epoch has a certificate |

use std::{io, path::Path, sync::Arc, time::Duration};
use tokio::{
    runtime::Runtime,
    time::{Instant, sleep},
};
use troth_client::{LightClient, Limits};
use troth_model::{Genesis, Height, PublicKey, SecretKey};
use troth_node::{
    Error as NodeError, Server, Service, Step, VoteRecord,
    announcer::{self, Advertised},
    history::FinalBlock,
};

use super::{platform::SharedVoteFolder, retired_key};
use crate::{
    Error,
    folder::LOG,
    host::blocking,
    membership::{preflight::Preflight, roster::Roster},
    recovery::{block_log::BlockLog, state_sync::ExecutedRecord},
};

/// A validator that has had no new header for this long asks whether its epoch has ended without it.
const STANDSTILL: Duration = Duration::from_secs(2);
/// A server that is crossing a boundary by itself is given this long to finish.
const CROSSING_TIME: Duration = Duration::from_millis(300);
const LOOK_EVERY: Duration = Duration::from_millis(250);
const EXPLAIN_EVERY: Duration = Duration::from_secs(15);
/// A block that is dated so long after a validator's start was made after it, although clocks differ.
const DATE_MARGIN: Duration = Duration::from_secs(2);
/// About ten seconds.
const BLOCKS_BETWEEN_TRIES: u64 = 40;

/// What a validator's folder has, and a mirror's lacks.
#[derive(Clone, Copy)]
pub struct Operator<'a> {
    pub key: &'a SecretKey,
    /// Only a candidate has one.
    pub preflight: Option<Preflight>,
    /// The vote record of a server that is in no committee that it knows.
    pub candidate: Option<&'a SharedVoteFolder>,
}

impl Operator<'_> {
    /// Whether it is a candidate whose genuine record shows that it has never voted, and so has lost nothing.
    pub fn is_newcomer(&self) -> bool {
        self.candidate.is_some_and(|voted| voted.lock().vote_record() == VoteRecord::Last(Step::default()))
    }

    /// Keeps the server's row in `troth_servers` up to date, for as long as `runtime` runs.
    pub fn announce(&self, runtime: &Runtime, service: &Service, advertised: Advertised) {
        let (service, key) = (service.clone(), self.key.clone());
        let (candidate, preflight) = (self.candidate.cloned(), self.preflight);
        runtime.spawn(async move {
            if let Some(preflight) = preflight {
                preflight.until_passed(&service).await;
            }
            let incarnation = match &candidate {
                Some(voted) => prepare_for_admission(voted, key.public(), &service).await,
                None => None,
            };
            loop {
                blocking::in_place(|| {
                    candidate.iter().for_each(|voted| check_suspicion(voted, key.public(), &service));
                    announcer::announce_if_due(&service, &key, &advertised, incarnation);
                });
                // The runtime may have stopped meanwhile, and a timer would then panic.
                tokio::task::yield_now().await;
                sleep(announcer::LOOK_EVERY).await;
            }
        });
    }
}

/// Ends a candidate's suspicion if its newest state allows that.
fn check_suspicion(voted: &SharedVoteFolder, key: PublicKey, service: &Service) {
    let mut voted = voted.lock();
    if let Ok(newest) = service.states.newest()
        && let Err(cause) = voted.clear_if_announced(key, &newest.state)
    {
        tracing::error!("this server stays suspect: {cause}");
    }
    service.status.note_suspect(voted.is_suspect());
}

/// Returns the incarnation that a candidate must announce, once it has caught up and could vote at once if it were admitted.
async fn prepare_for_admission(voted: &SharedVoteFolder, key: PublicKey, service: &Service) -> Option<u64> {
    let mut height = Height(0);
    loop {
        let newest = service.states.reached(height).await;
        if service.states.epochs.proofs_after(0).iter().any(|proof| proof.next.committee.0.contains(&key)) {
            return None;
        }
        let prepare = || {
            let row = newest.state.server(&key).map_err(io::Error::other)?;
            voted.lock().prepare_for_admission(row.and_then(|row| row.announcement.incarnation))
        };
        match blocking::in_place(prepare) {
            Ok(incarnation) => return incarnation,
            Err(cause) => {
                tracing::error!("this server cannot prepare its vote record, so it is not ready to join: {cause}")
            }
        }
        height = Height(newest.header.height.0 + BLOCKS_BETWEEN_TRIES);
    }
}

/// Fails if the network has started again from before the saved state of `server`, or before a block that its log holds.
pub fn check_history(
    dir: &Path,
    (roster, record): (&Roster, &ExecutedRecord),
    server: &Server,
    limits: &troth_node::Limits,
    runtime: &Runtime,
) -> Result<(), Error> {
    let ((database, state), epochs) = (server.saved(), server.service().states.epochs.clone());
    let proofs = Vec::from_iter(epochs.proofs_after(0).into_iter().map(Arc::unwrap_or_clone));
    let catalogue = Arc::new(state.catalogue().clone());
    let check = async |own: Option<FinalBlock>| roster.check_for_fork(own?, &catalogue, &proofs).await.err();
    let saved = database.header().as_ref().and_then(FinalBlock::of);
    let executed = record.newest().filter(|own| own.height > state.height());
    let (at_saved, at_executed) = runtime.block_on(futures::future::join(check(saved), check(executed)));
    // The record outlasts the data that it was made from.
    let is_logged = |own: FinalBlock| {
        let chain = epochs.newest(roster.trust().founding()).chain().ok()?;
        let log = BlockLog::find(&dir.join(LOG), limits).ok()?;
        log.newest_block(chain, own.height..=own.height).ok()?.filter(|logged| *logged == own)
    };
    let fork = at_executed.filter(|_| executed.and_then(is_logged).is_some()).or(at_saved);
    fork.map_or(Ok(()), |fork| Err(fork.into()))
}

/// Returns if a validator's record names a view that the running chain has yet to reach, as only a second history can.
///
/// Its last vote needed a certificate for the view before, so within one history no later block is of a lower view than that.
/// It would otherwise abstain from all the views of the first history. Its log holds that decision, and so must be set aside.
pub async fn enters_other_history(founding: Genesis, service: Service, voted: SharedVoteFolder) -> Error {
    let recorded = voted.lock().binding_step();
    let states = &service.states;
    states.passed(states.reached(Height(0)).await.header.time.after(DATE_MARGIN)).await;
    let header = states.reached(Height(0)).await.header.clone();
    let is_ahead = (states.epochs.get(&founding, header.epoch))
        .is_some_and(|epoch| (recorded.epoch, recorded.view) > (header.epoch, epoch.views_before() + header.view + 1));
    if !is_ahead || !service.status.is_sitting_out() {
        return std::future::pending().await;
    }
    match voted.lock().note_other_history() {
        Ok(()) => NodeError::DamagedLog("it abstains from the views of another history".into()).into(),
        Err(cause) => Error::Failed(format!("the vote record cannot be written: {cause}")),
    }
}

/// Returns once a later epoch than the validator's own is proven.
///
/// Liars can complete the last certificate of an epoch for only some servers. Without this, neither epoch might have a quorum.
pub async fn missed_boundary(roster: Roster, service: Service) {
    let (states, mut asked_at) = (&service.states, Instant::now() - STANDSTILL / 2);
    let is_behind = || roster.trust().epoch() > states.epochs.newest_number();
    loop {
        sleep(LOOK_EVERY).await;
        let is_still = !states.newest().is_ok_and(|newest| newest.published.elapsed() < STANDSTILL);
        if is_still && asked_at.elapsed() >= STANDSTILL {
            roster.ask_for_proofs().await;
            asked_at = Instant::now();
        }
        if is_behind() {
            sleep(CROSSING_TIME).await;
            // The proof may be of a history that was given up, and have come before the roster's first look at this one.
            if let Ok(newest) = states.newest() {
                roster.note_own_header(&newest.header);
            }
            if is_behind() {
                return tracing::warn!(
                    "epoch {} has begun without this server, so it catches up",
                    roster.trust().epoch()
                );
            }
        }
    }
}

/// Says what a validator waits for, whenever it gets no closer to the epoch in which it is to vote.
pub async fn explain_standstill(roster: Roster, record: ExecutedRecord) {
    loop {
        let before = record.newest();
        sleep(EXPLAIN_EVERY).await;
        if record.newest() == before {
            tracing::warn!(
                "this validator knows of epoch {}, and no server supplies the blocks that lead there. Start those that are down. \
                 If the network has started again from an earlier epoch, see \"If the validators have changed since\" in \
                 docs/backups.md",
                roster.trust().epoch()
            );
        }
    }
}

/// Returns once `epoch` or a later one has a certificate. Until then its validators may need a leaver's blocks and state.
pub async fn has_begun(roster: &Roster, epoch: u64) {
    loop {
        if let Ok(servers) = roster.everyone() {
            let light_client = LightClient::new(&servers, Limits { undated: true, ..Limits::default() });
            let reached = roster.trust().proof(epoch - 1).map_or(Height(0), |proof| proof.header.height.next());
            if light_client
                .reached_header(reached)
                .await
                .is_ok_and(|found| found.warrant.header.header().epoch >= epoch)
            {
                return;
            }
        }
        sleep(LOOK_EVERY).await;
    }
}

/// Deletes the key of a validator that has left, once this server has executed a block of a later epoch that was certified since
/// its start. Only that shows that the running network does without the key. Retired keys could have made such a block, so no address
/// may prove a rival either. It then returns [`NodeError::Retired`].
pub async fn retire(
    dir: &Path,
    operator: Option<&Operator<'_>>,
    roster: &Roster,
    service: &Service,
) -> Result<(), Error> {
    let Some(key) = operator.map(|operator| operator.key.public()) else { return std::future::pending().await };
    loop {
        // Its files may prove the committee of a history that was given up, so the state that it has computed must agree.
        let (epoch, config) = {
            let newest = service.states.reached(Height(0)).await;
            (newest.header.epoch, newest.state.epoch_config(newest.header.epoch)?)
        };
        let is_left_out = config.is_some_and(|config| !config.committee.0.contains(&key));
        if is_left_out && epoch == roster.trust().epoch() && roster.last_epoch_of(key).is_some_and(|last| last < epoch)
        {
            if let Err(failure) = roster.confirm().await {
                tracing::error!("this server seems to have left the committee, but keeps its key: {failure}");
                sleep(EXPLAIN_EVERY).await;
                continue;
            } else if epoch < roster.trust().epoch() {
                continue;
            }
            retired_key::delete(dir, key)?;
            tracing::info!("this server has left the committee, and serves as a mirror until it is stopped");
            return Err(NodeError::Retired(epoch).into());
        }
        sleep(LOOK_EVERY).await;
    }
}
