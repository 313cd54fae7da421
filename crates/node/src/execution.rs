//! Executes final blocks, one after another, and hands each header to be signed.
//!
//! Consensus never waits for this. Nothing is executed before it is final, so there is only ever one newest state.
//! A server that is far behind executes [batches](Replica::execute_batch) of blocks, and signs only the last header of each.

mod batches;
mod checkpointer;
mod headroom;
mod priority;
mod replica;

pub use batches::Batches;
pub use checkpointer::{Savable, Saving, checkpointer};
pub use headroom::{anonymous_bytes, give_back_all, give_back_at_once, make_headroom, open_database};
pub use priority::{Lag, Priority};
pub use replica::{Outcome, Replica, WrongGuess};

use commonware_utils::{Acknowledgement, acknowledgement::Exact};
use std::{
    collections::VecDeque,
    time::{Duration, SystemTime},
};
use tokio::sync::mpsc;
use troth_database::{Checkpoint, Executed, Inadmissible, Standings, State};
use troth_model::{EpochConfig, Header, Height, Timestamp, TransactionId};

use crate::{
    Error, Position, Runtime, Service,
    block::{Block, encoded_len},
    clock_check::ClockCheck,
    consensus::{Log, VoteTracker},
    mempool::Mempool,
    ordering::{Delivery, Orderer, QUEUED_BYTES_MAX},
    runtime::{Dilation, elapsed},
};

/// Up to here a server is only lagging, and a peer that trims its log has the blocks anyway.
const BLOCKS_BEHIND_MAX: u64 = 256;
const BLOCKS_BETWEEN_TRIMS: u64 = 64;
/// After a longer silence between two new final blocks, this server was cut off or the chain stood still.
const TIP_GAP_MAX: Duration = Duration::from_secs(2);
/// How often a server that is far behind looks whether it is stuck, if no new final block comes.
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A server that has just started from a snapshot is still connecting to its peers, and another snapshot would not help it.
const WAIT_AFTER_SNAPSHOT_MIN: Duration = Duration::from_secs(20);

/// A block's result, from which nothing may be answered yet.
pub struct Uncertified {
    pub header: Header,
    pub state: State,
    pub checkpoint: Checkpoint,
    pub included: Vec<TransactionId>,
    /// See [`crate::Anchor`].
    pub finalization: Option<Vec<u8>>,
    /// Set if the header is the last of its epoch.
    pub next_epoch: Option<EpochConfig>,
}

pub struct Executor {
    pub server: u16,
    pub epoch: u64,
    pub replica: Replica,
    pub orderer: Orderer,
    pub mempool: Mempool,
    pub log: Log,
    pub vote_tracker: VoteTracker,
    pub service: Service,
    pub saving: Saving,
    pub certifier: mpsc::Sender<Uncertified>,
    pub clock_check: ClockCheck,
    pub blocks_kept: Option<u64>,
    /// How long to wait for the next block while far behind.
    pub patience: Duration,
    /// Time enough to ask every faulty peer for a block in vain, and then an honest one. It grows with `stretch`.
    pub fetch_time: Duration,
    pub dilation: Dilation,
    /// Of the newest block known to be final, which may be far ahead of the last one executed.
    pub final_height: Height,
    /// See [`Log::acknowledged`]. It is as of the start.
    pub acknowledged: Height,
    /// How long it has waited for blocks, less what they have earned back, and when that was last counted by the monotonic clock.
    pub stuck: Option<(Duration, SystemTime)>,
    /// Whether it started from a snapshot, and has not caught up since.
    pub is_after_snapshot: bool,
    pub priority: Priority,
    pub batches: Batches,
}

impl Executor {
    /// Blocks its thread while it executes.
    pub async fn run(mut self, runtime: impl Runtime, mut log: mpsc::UnboundedReceiver<Delivery>) -> Result<(), Error> {
        // If all servers have restarted, no other signature may open the window.
        self.hand_over(Vec::new()).await;
        self.note_end();
        self.replay_acknowledged(&runtime).await?;
        // The deliveries that a batch has looked at.
        let mut ahead = VecDeque::new();
        loop {
            let update = tokio::select! {
                biased;
                update = async { ahead.pop_front() }, if !ahead.is_empty() => update,
                update = log.recv() => update,
                () = async { runtime.sleep(LOOK_EVERY).await }, if self.may_be_stuck() || self.may_have_gap() => {
                    if self.clock_check.agreed_time(&runtime).is_some() {
                        self.check_not_stuck(&runtime).await?;
                    }
                    continue;
                }
            };
            let Some(update) = update else { return Ok(()) };
            match update {
                Delivery::Tip(_) if self.has_ended() => {}
                Delivery::Tip(height) => {
                    self.final_height = self.final_height.max(height);
                    self.check_not_stuck(&runtime).await?;
                }
                Delivery::Block { height, held, acknowledgement } => {
                    let (waited, last_time) = (self.waited(&runtime), self.replica.header().time);
                    let lost = || Error::Failed(format!("the block log no longer gives block {height}"));
                    let block = match held {
                        Some((block, _room)) => Some(block),
                        None if height <= self.replica.header().height => None,
                        None => Some(self.log.block(height).await.ok_or_else(lost)?),
                    };
                    if let Some(block) = block {
                        self.try_batch(block.inner(), (&mut log, &mut ahead), &runtime).await?;
                        self.apply(block.inner(), !log.is_empty() || !ahead.is_empty(), &runtime).await?;
                    }
                    self.saving.then_acknowledge(acknowledgement, &runtime).await;
                    self.is_after_snapshot &= self.is_far_behind() || !self.service.states.has_answered();
                    let earned = self.earned(self.replica.header().time.since(last_time));
                    self.stuck = self.is_far_behind().then(|| (waited.saturating_sub(earned), runtime.current()));
                    self.check_not_stuck(&runtime).await?;
                }
            }
            self.report_lag()?;
        }
    }

    /// Brings the saved state up to the first block that the log will deliver.
    async fn replay_acknowledged(&mut self, runtime: &impl Runtime) -> Result<(), Error> {
        while self.replica.header().height < self.acknowledged && !self.has_ended() {
            let height = self.replica.header().height;
            let block = self.log.block(height.next()).await.ok_or(Error::Mismatched(height))?;
            self.apply(block.inner(), true, runtime).await?;
            // Nobody waits for this acknowledgement, but the checkpointer counts it.
            self.saving.then_acknowledge(Exact::handle().0, runtime).await;
        }
        Ok(())
    }

    async fn apply(&mut self, block: &Block, is_next_waiting: bool, runtime: &impl Runtime) -> Result<(), Error> {
        let height = block.head().height;
        if let Some(kept) = self.blocks_kept.filter(|_| height.0.is_multiple_of(BLOCKS_BETWEEN_TRIMS)) {
            self.log.trim(self.saving.saved(), kept);
        }
        if height <= self.replica.header().height {
            return Ok(()); // A batch has taken it, or it was saved before the log had noted that.
        }
        if self.has_ended() {
            return self.give_back(block);
        }
        self.clock_check.note_final_block(block.head().time, runtime);

        let began = runtime.current();
        let lag = Lag::of(block.head().time, &self.service.status);
        let execute = || self.replica.execute(block);
        let outcome = if self.priority.should_hurry(lag) {
            Priority::hurry(execute)?
        } else {
            // The next block may not wait yet although it is long final, since a replay fetches it from a peer.
            self.priority.run(block, is_next_waiting || !lag.time.is_zero(), execute)?
        };
        self.finish(&[block], vec![outcome], began, runtime).await
    }

    /// Executes `first` and some of the blocks that wait behind it as one batch, if this server is far behind and can check the
    /// result. Their deliveries stay in the queue.
    async fn try_batch(
        &mut self,
        first: &Block,
        (log, ahead): (&mut mpsc::UnboundedReceiver<Delivery>, &mut VecDeque<Delivery>),
        runtime: &impl Runtime,
    ) -> Result<(), Error> {
        let (height, executed) = (first.head().height, self.replica.header().height);
        if height != executed.next() || !self.priority.should_hurry(Lag::of(first.head().time, &self.service.status)) {
            return Ok(());
        }
        let proven = self.service.proven_headers.after(executed, self.batches.blocks_from(height));
        ahead.extend(std::iter::from_fn(|| log.try_recv().ok()));
        let waiting = ahead.iter().filter_map(|delivery| match delivery {
            Delivery::Block { height, held, .. } => Some((*height, held.as_ref().map(|(block, _)| block.clone()))),
            Delivery::Tip(_) => None,
        });
        let bytes_of = |block: &Block| block.transactions().iter().map(encoded_len).sum::<usize>();
        let (mut later, mut bytes) = (Vec::new(), bytes_of(first));
        for (height, held) in Vec::from_iter(waiting.take(proven.len().saturating_sub(1))) {
            if bytes > QUEUED_BYTES_MAX / 2 {
                break;
            }
            let Some(block) = (if held.is_some() { held } else { self.log.block(height).await }) else { break };
            bytes += bytes_of(block.inner());
            later.push(block);
        }
        if later.is_empty() {
            return Ok(());
        }
        let blocks = Vec::from_iter([first].into_iter().chain(later.iter().map(|block| block.inner())));
        let began = runtime.current();
        match Priority::hurry(|| self.replica.execute_batch(&blocks, &proven, self.batches.node_bytes_max)) {
            Ok(outcomes) if outcomes.is_empty() => self.batches.note_empty(),
            Ok(outcomes) => {
                let taken = &blocks[..outcomes.len()];
                self.batches.note_right(taken.len());
                taken.iter().for_each(|block| self.clock_check.note_final_block(block.head().time, runtime));
                proven[..taken.len() - 1].iter().for_each(|header| self.service.status.note_executed(header));
                self.finish(taken, outcomes, began, runtime).await?;
            }
            Err(WrongGuess { blocks }) => {
                tracing::debug!(%height, blocks, "a batch came to another state, so its blocks are executed one by one");
                self.batches.note_wrong(height, blocks);
            }
        }
        Ok(())
    }

    /// Tells the other parts of the `blocks` that have just been executed, and hands the last one's header over.
    async fn finish(
        &mut self,
        blocks: &[&Block],
        outcomes: Vec<Outcome>,
        began: SystemTime,
        runtime: &impl Runtime,
    ) -> Result<(), Error> {
        let work = outcomes.iter().map(|outcome| outcome.executed.total_work()).sum();
        let delay = runtime.execution_delay(work);
        if !delay.is_zero() {
            runtime.sleep(delay).await;
        }
        let included = Vec::from_iter(outcomes.iter().flat_map(|outcome| &outcome.included).copied());
        let left_out: usize = outcomes.iter().map(|outcome| outcome.executed.left_out.len()).sum();
        let (height, took) = (self.replica.header().height, elapsed(runtime, began));
        tracing::debug!(%height, blocks = blocks.len(), transactions = included.len(), left_out, work, ?took, "executed");
        self.replica.finalize();
        self.note_end();

        for (block, Outcome { executed, .. }) in blocks.iter().zip(&outcomes) {
            self.orderer.observe(block, executed);
            self.return_left_out(block, executed)?;
        }
        self.service.states.note_executed(self.replica.header(), self.replica.state());
        for (block, Outcome { executed, .. }) in blocks.iter().zip(&outcomes) {
            self.mempool.note_executed(block.head().height, executed.outdates_verdicts);
            self.evict(executed, block.head().time)?;
            self.orderer.note_executed(block.head());
            self.service.feed.push(block);
        }
        self.hand_over(included).await;
        Ok(())
    }

    fn return_left_out(&self, block: &Block, executed: &Executed) -> Result<(), Error> {
        let height = block.head().height;
        // The mempool has heard only of the blocks that the log delivered.
        let left_out = if height > self.acknowledged { &executed.left_out[..] } else { &[] };
        let standings = Standings::default();
        for &(place, why) in left_out.iter().filter(|(_, why)| *why != Inadmissible::AlreadyIncluded) {
            let transaction = &block.transactions()[place];
            let signer = match why {
                Inadmissible::BlockFull => executed.state.may_hold(&standings, transaction, block.head().time)?.ok(),
                _ => None,
            };
            self.mempool.note_left_out(height, transaction, signer);
            if matches!(why, Inadmissible::OverQuota { .. } | Inadmissible::KeyBarred) {
                self.service.intake.turn_away(transaction.id());
            }
        }
        Ok(())
    }

    /// Whether it has executed the last block of its epoch. The engine does not know that, and runs on so that every server
    /// learns that the block is final.
    fn has_ended(&self) -> bool {
        self.replica.next_epoch().is_some_and(|next| next.number > self.epoch)
    }

    fn note_end(&mut self) {
        if self.has_ended() {
            self.final_height = self.replica.header().height;
            self.orderer.end_at(self.final_height);
        }
    }

    /// Returns the transactions of a void block to the mempool.
    fn give_back(&self, block: &Block) -> Result<(), Error> {
        let standings = Standings::default();
        for transaction in block.transactions() {
            let signer = self.replica.state().may_hold(&standings, transaction, block.head().time)?.ok();
            self.mempool.note_left_out(block.head().height, transaction, signer);
        }
        Ok(())
    }

    /// Empties the mempool of what a revoked or barred key, or a member without quota has signed, which would be logged in vain.
    /// It also takes out the announcements of a server whose key has become a member's, since they are in the wrong lane.
    fn evict(&self, Executed { state, revoked, work, .. }: &Executed, time: Timestamp) -> Result<(), Error> {
        let standings = Standings::default();
        for signer in self.mempool.signers() {
            let is_doubtful = signer.is_server() && !work.is_empty()
                || state.is_shut_out(signer.member, time)?
                || state.shuts_out_barred_keys(signer, time)?;
            if !is_doubtful && revoked.is_empty() {
                continue;
            }
            for transaction in self.mempool.held_for(signer) {
                if revoked.contains(&transaction.signer())
                    || is_doubtful
                        && match state.may_hold(&standings, &transaction, time)? {
                            Ok(present) => present != signer,
                            Err(why) => matches!(why, Inadmissible::OverQuota { .. } | Inadmissible::KeyBarred),
                        }
                {
                    self.mempool.evict(transaction.id());
                    // Its client then asks again at once, and is told why.
                    self.service.intake.turn_away(transaction.id());
                }
            }
        }
        Ok(())
    }

    async fn hand_over(&self, included: Vec<TransactionId>) {
        let header = self.replica.header().clone();
        let finalization = self.log.finalization(header.height).await;
        let (state, checkpoint) = (self.replica.state().clone(), self.saving.checkpoint());
        let next_epoch = self.replica.next_epoch().cloned();
        let uncertified = Uncertified { header, state, checkpoint, included, finalization, next_epoch };
        let _ = self.certifier.send(uncertified).await; // A certifier that has failed is already stopping the server.
    }

    /// Only time in which new final blocks keep coming, or a quorum is in reach, counts. Peers that are out of reach may well
    /// have the next block.
    async fn check_not_stuck(&mut self, runtime: &impl Runtime) -> Result<(), Error> {
        let (height, waited) = (self.replica.header().height, self.waited(runtime));
        let is_stuck = if self.may_be_stuck() {
            waited > if self.is_after_snapshot { self.patience.max(WAIT_AFTER_SNAPSHOT_MIN) } else { self.patience }
        } else if self.may_have_gap() && self.service.status.certified_time() > self.replica.header().time {
            // This server answers and votes, so neither faulty peers nor slow links may stop it, and nor may its own disk.
            waited > self.patience.max(self.dilation.lengthen(self.fetch_time))
                && self.log.block(height.next()).await.is_none()
        } else {
            return Ok(());
        };
        self.stuck = Some((waited, runtime.current()));
        if is_stuck { Err(Error::FarBehind(height)) } else { Ok(()) }
    }

    /// A peer must supply blocks at twice the chain's pace, or it could dole them out for ever. But after a snapshot, another
    /// would leave the server as far behind again, so a slow disk or link need only gain on the chain.
    fn earned(&self, span: Duration) -> Duration {
        if self.is_after_snapshot { span - span / 10 } else { span / 2 }
    }

    /// A wait for its own save is no wait for peers.
    fn waited(&self, runtime: &impl Runtime) -> Duration {
        let counted_max = if self.saving.holds_up_log() { Duration::ZERO } else { TIP_GAP_MAX };
        self.stuck.map_or(Duration::ZERO, |(waited, counted_at)| waited + elapsed(runtime, counted_at).min(counted_max))
    }

    /// With a snapshot and no vote in its journal, a server may take itself for one that has lost its log. It would sit
    /// out rounds that may need it, so it had better replay.
    fn report_lag(&self) -> Result<(), Error> {
        let may_skip = self.is_far_behind() && self.vote_tracker.has_recent_vote(self.server);
        let state = self.replica.state();
        let position = || state.versions().map(|versions| Position { height: state.height(), versions });
        self.service.status.note_far_behind(may_skip.then(position).transpose()?);
        Ok(())
    }

    /// Peers that have taken snapshots lack even recent blocks. If the chain waits for this server, it never gets far behind.
    /// Such a server starts its wait afresh with each block.
    fn may_be_stuck(&self) -> bool {
        self.is_far_behind() || self.final_height > self.replica.header().height && !self.service.states.has_answered()
    }

    /// The log holds the newest final block that it has reported, so it can lack only those below.
    fn may_have_gap(&self) -> bool {
        self.final_height > self.replica.header().height.next()
    }

    fn is_far_behind(&self) -> bool {
        self.final_height.0 > self.replica.header().height.0 + BLOCKS_BEHIND_MAX
    }
}
