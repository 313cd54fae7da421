//! Writes final states to the store, several blocks at a time, and only then acknowledges their blocks to the log.
//! After a crash the log delivers again whatever was not acknowledged.

use commonware_runtime::Clock;
use commonware_utils::{Acknowledgement, acknowledgement::Exact};
use std::time::Duration;
use tokio::sync::mpsc;
use troth_database::Database;

use crate::{Error, Limits, consensus::UNSAVED_BLOCKS_MAX, host::make_headroom};

pub struct Saver {
    database: Database,
    finalized: mpsc::UnboundedReceiver<Exact>,
    interval: Duration,
    limits: Limits,
}

/// The executor's end of the saver.
pub struct Saving {
    database: Database,
    finalized: mpsc::UnboundedSender<Exact>,
    unsaved_bytes_max: usize,
}

/// Saves after `interval`, or sooner once there are [`Limits::unsaved_bytes`].
pub fn saver(database: Database, interval: Duration, limits: Limits) -> (Saving, Saver) {
    let (sender, receiver) = mpsc::unbounded_channel();
    let unsaved_bytes_max = limits.unsaved_bytes.saturating_mul(2);
    (
        Saving { database: database.clone(), finalized: sender, unsaved_bytes_max },
        Saver { database, finalized: receiver, interval, limits },
    )
}

impl Saving {
    /// Has a block acknowledged once its state, which is final, has been saved. Waits if the disk is too far behind.
    pub async fn then_acknowledge(&self, block: Exact, clock: &impl Clock) {
        let _ = self.finalized.send(block); // A saver that has failed is already stopping the server.
        while self.database.unsaved_bytes() > self.unsaved_bytes_max {
            clock.sleep(Duration::from_millis(10)).await;
        }
    }
}

impl Saver {
    /// Blocks its thread while it saves.
    pub async fn run(mut self, clock: impl Clock) -> Result<(), Error> {
        while let Some(first) = self.finalized.recv().await {
            let due = clock.current() + self.interval;
            let mut blocks = vec![first];
            // Half the log's allowance, so that execution goes on while these are saved.
            while blocks.len() < UNSAVED_BLOCKS_MAX.get() / 2
                && self.database.unsaved_bytes() < self.limits.unsaved_bytes
            {
                tokio::select! {
                    biased;
                    Some(block) = self.finalized.recv() => blocks.push(block),
                    () = clock.sleep_until(due) => break,
                }
            }
            blocks.extend(std::iter::from_fn(|| self.finalized.try_recv().ok()));
            make_headroom(&self.database, &self.limits);
            let height = self.database.save()?;
            tracing::debug!(%height, blocks = blocks.len(), "saved");
            blocks.into_iter().for_each(Exact::acknowledge);
        }
        Ok(())
    }
}
