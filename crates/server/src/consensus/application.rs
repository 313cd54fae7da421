//! The engine's two questions: what shall we propose, and may we vote to finalise this?
//!
//! The waiting is done here, and the rest is the executor's. The engine drops either question at any moment, once its
//! round is over.

use commonware_consensus::marshal::ancestry::Ancestry;
use commonware_cryptography::Digested;
use commonware_runtime::Clock;
use futures::StreamExt;
use std::{future, time::Duration};
use troth_model::{CLOCK_SKEW_MAX, Header, Timestamp};

use super::{Block, Chain, Scheme, Slot};
use crate::{
    PeerKey, Runtime,
    clock_check::ClockCheck,
    execution::{Mailbox, Verdict},
    runtime::WallClock,
};

const RETRY: Duration = Duration::from_millis(50);

#[derive(Clone)]
pub struct Application {
    pub server: PeerKey,
    pub chain: Chain,
    pub executor: Mailbox,
    pub clock_check: ClockCheck,
    pub block_interval: Duration,
    /// Up to this view it may have proposed a block already, and forgotten.
    pub silent_through: u64,
}

impl<R: Runtime> commonware_consensus::Application<R> for Application {
    type SigningScheme = Scheme;
    type Context = Slot;
    type Block = Block;
    type Input = ();

    async fn propose(
        &mut self,
        (runtime, slot): (R, Slot),
        ancestry: impl Ancestry<Block>,
        (): (),
    ) -> Option<Digested<Block>> {
        if slot.round.view().get() <= self.silent_through {
            return None;
        }
        let parent_time = ancestry.peek()?.inner().header().time;
        // Never more than one interval, or a leader who dates its block ahead could make the next one time out.
        let wait = parent_time.after(self.block_interval).since(self.agreed_time(&runtime).await);
        let due = runtime.current() + wait.min(self.block_interval);
        if !self.is_valid(&runtime, ancestry).await? {
            return None;
        }
        runtime.sleep_until(due).await;
        self.executor.build(slot, due).await
    }

    async fn verify(&mut self, (runtime, _): (R, Slot), ancestry: impl Ancestry<Block>) -> bool {
        let verdict = async {
            // "No" must be every honest server's answer for ever, so a block from the future is waited out instead.
            let header = ancestry.peek()?.inner().header().clone();
            while header.time.since(self.agreed_time(&runtime).await) > CLOCK_SKEW_MAX {
                runtime.sleep(RETRY).await;
            }
            let is_valid = self.is_valid(&runtime, ancestry).await?;
            if is_valid && self.is_due_after(&header, &runtime) {
                self.executor.prepare(header.view + 1, header.hash());
            }
            Some(is_valid)
        };
        match verdict.await {
            Some(valid) => valid,
            None => future::pending().await,
        }
    }
}

impl Application {
    /// Waits while fewer than a quorum are in reach, when no block could become final anyway.
    async fn agreed_time(&self, clock: &impl WallClock) -> Timestamp {
        loop {
            match self.clock_check.agreed_time(clock) {
                Some(time) => return time,
                None => clock.sleep(RETRY).await,
            }
        }
    }

    /// Whether this server leads next, and would begin at once if `parent` had its votes. While blocks keep pace it is not.
    fn is_due_after(&self, parent: &Header, clock: &impl WallClock) -> bool {
        let leads = parent.view >= self.silent_through && *self.chain.leader(parent.view + 1) == self.server;
        leads && self.clock_check.agreed_time(clock).is_some_and(|time| time.since(parent.time) >= self.block_interval)
    }

    /// Has the newest block of `ancestry` executed, after any ancestors whose states the executor lacks, as it does
    /// after a restart. `None` means that the server is stopping.
    async fn is_valid(&self, clock: &impl Clock, ancestry: impl Ancestry<Block>) -> Option<bool> {
        // Taking a block, unlike peeking, starts the engine reading its parent, which is seldom needed.
        let mut branch = vec![ancestry.peek()?.clone()];
        let mut older = ancestry.skip(1);
        loop {
            match self.executor.judge(branch.clone()).await? {
                Verdict::Valid => return Some(true),
                Verdict::Invalid => return Some(false),
                Verdict::NeedsParent => branch.insert(0, older.next().await?),
                Verdict::NotYet => clock.sleep(RETRY).await,
            }
        }
    }
}
