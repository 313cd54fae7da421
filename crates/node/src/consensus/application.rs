//! The engine's two questions: what shall we propose, and may we vote to finalise this?
//!
//! The waiting is done here, and the rest is the [`Orderer`]'s. Neither question waits for this server's executor. The
//! engine drops either at any moment, once its round is over.

use commonware_consensus::marshal::ancestry::Ancestry;
use commonware_cryptography::Digested;
use futures::StreamExt;
use std::{future, time::Duration};
use troth_model::{CLOCK_SKEW_MAX, Timestamp};

use super::{EMPTY_VIEWS, Scheme};
use crate::{
    Runtime, Timing,
    block::{Block, Slot},
    clock_check::ClockCheck,
    ordering::Orderer,
    runtime::WallClock,
    settings::millis,
};

const RETRY: Duration = Duration::from_millis(50);

#[derive(Clone)]
pub struct Application {
    pub orderer: Orderer,
    pub clock_check: ClockCheck,
    pub timing: Timing,
    /// Up to either of these views it may have proposed a block already, and forgotten.
    pub silent_through: u64,
    pub notarized_through: u64,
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
        if slot.round.view().get() <= self.silent_through.max(self.notarized_through).max(EMPTY_VIEWS) {
            return None;
        }
        let parent = ancestry.peek()?.clone();
        let interval = millis(self.timing.block_interval_ms);
        // Never more than one interval, or a leader who dates its block ahead could make the next one time out.
        let wait = parent.inner().head().time.after(interval).since(self.agreed_time(&runtime).await);
        runtime.sleep(wait.min(interval)).await;

        // The rest of the voters' patience is left for the block to reach them.
        let window_wait = millis(self.timing.leader_timeout_ms - self.timing.block_interval_ms) * 3 / 5;
        let excluded = tokio::select! {
            biased;
            excluded = self.orderer.wait_for_room(ancestry) => excluded,
            () = runtime.sleep(window_wait) => None,
        };
        let (orderer, now) = (self.orderer.clone(), self.agreed_time(&runtime).await);
        blocking(runtime, move |_| orderer.build(slot, parent.inner(), now, excluded.as_ref())).await
    }

    async fn verify(&mut self, (runtime, _): (R, Slot), ancestry: impl Ancestry<Block>) -> bool {
        match self.judge(runtime, ancestry).await {
            Some(is_valid) => is_valid,
            None => future::pending().await,
        }
    }
}

impl Application {
    /// "No" must be every honest server's answer for ever. So a block from the future, or one for which the window is
    /// still shut, is waited out instead. `None` means that the server is stopping.
    async fn judge(&self, runtime: impl Runtime, mut ancestry: impl Ancestry<Block>) -> Option<bool> {
        let block = ancestry.next().await?;
        // Taking a block, unlike peeking, can start the engine reading its parent.
        let parent = ancestry.peek()?.clone();
        while block.inner().head().time.since(self.agreed_time(&runtime).await) > CLOCK_SKEW_MAX {
            runtime.sleep(RETRY).await;
        }
        let orderer = self.orderer.clone();
        let checked = block.clone();
        let is_valid =
            blocking(runtime, move |runtime| orderer.is_valid(checked.inner(), parent.inner(), runtime)).await?;
        if is_valid {
            self.orderer.wait_for_window(block.inner()).await;
        }
        Some(is_valid)
    }

    /// Waits while fewer than a quorum are in reach, even through relays. This server counts as faulty meanwhile.
    async fn agreed_time(&self, clock: &impl WallClock) -> Timestamp {
        loop {
            match self.clock_check.agreed_time(clock) {
                Some(time) => return time,
                None => clock.sleep(RETRY).await,
            }
        }
    }
}

/// Hashing and checking a full block take too long for one of the engine's own threads.
async fn blocking<R: Runtime, T: Send + 'static>(
    runtime: R,
    work: impl FnOnce(&mut R) -> T + Send + 'static,
) -> Option<T> {
    runtime.child("ordering").shared(true).spawn(async |mut runtime| work(&mut runtime)).await.ok()
}
