//! Executes final blocks as a voter would, answers from their states, and saves those.

use futures::{FutureExt, future::BoxFuture};
use std::sync::{Arc, OnceLock};
use tokio::{
    sync::mpsc,
    time::{Instant, timeout},
};
use troth_client::Servers;
use troth_database::Database;
use troth_model::{EpochConfig, Header, Height, History, PublicKey, Restart, Timestamp};
use troth_verify::CertifiedHeader;

use super::last_known;
use crate::{Error, host::blocking, recovery::state_sync::ExecutedRecord};
use troth_node::{
    Error as NodeError, Limits, Service, Timing,
    block::{Block, Boundary},
    consensus::UNSAVED_BLOCKS_MAX,
    execution::{Lag, Priority, Replica, make_headroom},
    feed::Run,
    history::FinalBlock,
    settings::millis,
};

pub struct Follower {
    /// Their certifier has the proof of every epoch that a run reaches.
    pub upstreams: Servers,
    /// The key of a server that is to vote as soon as it can.
    pub key: Option<PublicKey>,
    /// It executes no naming block of this epoch or a later one.
    pub stops_at_restart_from: u64,
    pub database: Database,
    pub service: Service,
    pub record: ExecutedRecord,
    /// Final blocks in the server's own log that it has not executed, the lowest first.
    pub unreached: Vec<FinalBlock>,
    /// Only a header that is dated later is served as current.
    pub started: Arc<OnceLock<Timestamp>>,
    pub timing: Timing,
    pub limits: Limits,
}

/// The save that runs beside execution, if one does.
#[derive(Default)]
struct Saving(Option<BoxFuture<'static, Result<(), Error>>>);

impl Saving {
    async fn finish(&mut self) -> Result<(), Error> {
        let Some(save) = &mut self.0 else { return Ok(()) };
        let saved = save.await;
        self.0 = None;
        saved
    }

    fn is_under_way(&mut self) -> Result<bool, Error> {
        Ok(self.finish().now_or_never().transpose()?.is_none())
    }
}

impl Follower {
    /// Goes on until there are no more runs. It needs a thread to itself.
    ///
    /// It ends with [`Error::NewRole`] once it has saved the state from which its key's epoch begins.
    pub async fn run(&self, mut replica: Replica, runs: mpsc::Receiver<Run>) -> Result<(), Error> {
        self.note_executed(replica.header());
        let mut saving = Saving::default();
        let followed = self.follow(&mut replica, runs, &mut saving).await;
        saving.finish().await.and(followed)?;
        let Some(certificate) = self.opening_certificate(replica.header()) else { return Ok(()) };
        self.database.save_checkpoint(self.database.checkpoint(), &certificate)?;
        Err(Error::NewRole)
    }

    /// The certificate of `header`, if that begins the newest epoch, and this server is one of its validators.
    fn opening_certificate(&self, header: &Header) -> Option<Vec<u8>> {
        let (key, trust) = (self.key?, self.upstreams.signature_cache().trust());
        let proof = trust.proofs().last().filter(|proof| proof.header == *header)?;
        proof.next.committee.0.contains(&key).then(|| proof.certificate.clone())
    }

    async fn follow(
        &self,
        last: &mut Replica,
        mut runs: mpsc::Receiver<Run>,
        saving: &mut Saving,
    ) -> Result<(), Error> {
        let (mut saved_at, mut unsaved_blocks, mut ahead) = (Instant::now(), 0, None);
        let mut priority = Priority::default();
        // A run never goes past the end of an epoch.
        while self.opening_certificate(last.header()).is_none() {
            let run = match timeout(millis(self.timing.save_interval_ms), runs.recv()).await {
                Ok(run) => run,
                // The chain has halted, and its last blocks may be on no other disk.
                Err(_) => {
                    if std::mem::take(&mut unsaved_blocks) > 0 {
                        self.begin_save(saving).await?;
                    }
                    saving.finish().await?;
                    continue;
                }
            };
            let Some(Run { blocks, last_header, newest, .. }) = run else { break };
            self.service.states.epochs.catch_up_with(&self.upstreams.signature_cache().trust());
            for block in &blocks {
                if let Err(fork) =
                    self.check_for_restart(last, block).and_then(|()| Ok(self.check_for_fork(last, block)?))
                {
                    // What it has executed may be on no other disk.
                    if unsaved_blocks > 0 {
                        self.begin_save(saving).await?;
                    }
                    return Err(fork);
                }
                let mut execute = || last.execute(block).map(|outcome| outcome.included);
                let lag = Lag { time: newest.header().time.since(block.head().time), holds_up_quorum: false };
                let is_behind = priority.should_hurry(lag);
                let included = if is_behind { Priority::hurry(execute)? } else { execute()? };
                self.compare(last.header(), last_header.as_ref())?;
                self.note_executed(last.header());
                last.finalize();
                self.service.feed.push(block);
                self.service.states.note_certified(newest.header().time);
                self.service.intake.note_included(included);
                self.publish(last, &newest, &mut ahead);

                unsaved_blocks += 1;
                // At 1 a save is due, and at 2 execution waits for the disk.
                let backlog = (self.database.unsaved_bytes() / self.limits.unsaved_bytes)
                    .max(2 * unsaved_blocks / UNSAVED_BLOCKS_MAX.get());
                let is_due = backlog > 0 || saved_at.elapsed() >= millis(self.timing.save_interval_ms);
                if backlog > 1 || is_due && !saving.is_under_way()? {
                    self.begin_save(saving).await?;
                    (saved_at, unsaved_blocks) = (Instant::now(), 0);
                }
            }
        }
        // So that the next start has less to pull.
        if unsaved_blocks > 0 {
            self.begin_save(saving).await?;
        }
        Ok(())
    }

    /// It first waits for the last save to end.
    async fn begin_save(&self, saving: &mut Saving) -> Result<(), Error> {
        saving.finish().await?;
        let (database, limits) = (self.database.clone(), self.limits);
        let save = blocking::spawn(move || {
            make_headroom(&database, &limits);
            Ok(database.save().map(drop)?)
        });
        saving.0 = Some(save.boxed());
        Ok(())
    }

    fn check_for_restart(&self, last: &Replica, block: &Block) -> Result<(), Error> {
        let head = block.head();
        if head.boundary != Some(Boundary::Naming) || head.epoch < self.stops_at_restart_from {
            return Ok(());
        }
        let trust = self.upstreams.signature_cache().trust();
        let rules = last.state().catalogue().rules().version;
        let next = EpochConfig { rules, number: head.epoch + 1, committee: trust.committee_of(head.epoch).clone() };
        let restart = Restart { history: History::name_from(head.hash(), &next), from: Height(head.height.0 - 1) };
        Err(Error::MirrorLeftBehind(trust.restart_since(head.epoch).unwrap_or(restart)))
    }

    /// Fails if the final `block`, which is to follow `last`, is of another history than this server's state or log.
    fn check_for_fork(&self, last: &Replica, block: &Block) -> Result<(), NodeError> {
        let head = block.head();
        // An epoch's first block names the header before it, which execution compares.
        if last.next_epoch().is_none() {
            NodeError::unless_same_block(last.header(), head.parent)?;
        }
        let logged = self.unreached.iter().find(|own| own.height == head.height);
        logged.map_or(Ok(()), |&own| NodeError::unless_same_hash(own, head.hash()))
    }

    fn note_executed(&self, header: &Header) {
        self.record.note(header, self.unreached.last().map_or(Height(0), |block| block.height));
    }

    /// Answers from `last` on, if its certificate is at hand. A mirror that lags gets runs that end short of their
    /// `newest` headers, so it keeps one that is `ahead`, to answer under when it gets there.
    fn publish(&self, last: &Replica, newest: &CertifiedHeader, ahead: &mut Option<CertifiedHeader>) {
        let certified =
            [ahead.as_ref(), Some(newest)].into_iter().flatten().find(|one| *one.header() == *last.header());
        // A stale upstream has no header that is dated after the start.
        let is_current = self.started.get().is_some_and(|&started| last.header().time > started);
        match certified.map(CertifiedHeader::certificate) {
            Some(certificate) if is_current => {
                self.service.publish(last.header().clone(), certificate, last.state().clone());
            }
            Some(certificate) if self.key.is_none() => {
                last_known::offer(&self.service, last.header().clone(), certificate, last.state().clone());
            }
            _ => {
                self.service.states.withdraw_from_validators(last.header().height);
                self.service.states.note_replayed(last.header(), last.state());
            }
        }
        ahead.take_if(|ahead| ahead.header().height <= last.header().height);
        if newest.header().height > last.header().height && self.service.states.has_answered() {
            ahead.get_or_insert_with(|| newest.clone());
        }
    }

    /// Each header names its parent, so comparing the last of a run compares them all.
    fn compare(&self, own: &Header, proven: Option<&Header>) -> Result<(), Error> {
        let Some(proven) = proven.filter(|proven| proven.height == own.height && *proven != own) else { return Ok(()) };
        self.service.states.stop_answering();
        Err(Error::Node(NodeError::Diverged { height: own.height, own: own.hash(), certified: proven.hash() }))
    }
}
