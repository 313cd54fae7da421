//! Lets the log deliver [`UNSAVED_BLOCKS_MAX`] blocks ahead of the checkpointer, though the library is allowed only a few.
//!
//! The library keeps twice as many undelivered blocks in memory as it may deliver unacknowledged, whatever their size. So
//! that number is small, and blocks are acknowledged to it before they are executed. That is safe, since the log delivers
//! only what is on its disk, and a start reads back every block between the saved state and the last acknowledged one.

use commonware_actor::Feedback;
use commonware_consensus::{Reporter, marshal::Update};
use commonware_utils::{
    Acknowledgement, NZUsize,
    acknowledgement::{Exact, ExactWaiter},
};
use std::{collections::VecDeque, num::NonZeroUsize};
use tokio::sync::mpsc;

use crate::{LogFailure, block::Block, consensus::UNSAVED_BLOCKS_MAX};

/// So many are acknowledged together, which costs the log one sync.
pub const UNACKNOWLEDGED_BLOCKS_MAX: NonZeroUsize = NZUsize!(4);

/// Whether the log delivers another batch while so many blocks are `unsaved`.
pub fn has_room_for_batch(unsaved: usize) -> bool {
    unsaved + UNACKNOWLEDGED_BLOCKS_MAX.get() <= UNSAVED_BLOCKS_MAX.get()
}

/// Hands each block on with an acknowledgement of its own, and keeps the library's.
#[derive(Clone)]
pub struct Deliveries<R> {
    follower: R,
    delivered: mpsc::UnboundedSender<(Exact, ExactWaiter)>,
}

impl<R> Deliveries<R> {
    /// The future must run. It ends if the follower drops an acknowledgement, and that ends the log.
    pub fn new(follower: R) -> (Self, impl Future<Output = Option<()>> + use<R>) {
        let (delivered, mut received) = mpsc::unbounded_channel::<(Exact, ExactWaiter)>();
        let acknowledge = async move {
            let (mut batch, mut unsaved) = (Vec::new(), VecDeque::new());
            loop {
                while batch.len() < UNACKNOWLEDGED_BLOCKS_MAX.get() {
                    let (acknowledgement, saved) = received.recv().await?;
                    batch.push(acknowledgement);
                    unsaved.push_back(saved);
                }
                while !has_room_for_batch(unsaved.len()) {
                    unsaved.pop_front()?.await.ok()?;
                }
                batch.drain(..).for_each(Exact::acknowledge);
            }
        };
        (Self { follower, delivered }, acknowledge)
    }
}

impl<R: Reporter<Activity = Update<Block>>> Reporter for Deliveries<R> {
    type Activity = Update<Block>;

    fn report(&mut self, update: Update<Block>) -> Feedback {
        let Update::Block(block, acknowledgement) = update else {
            return LogFailure::exempt(|| self.follower.report(update));
        };
        let (own, saved) = Exact::handle();
        let _ = self.delivered.send((acknowledgement, saved)); // The server may be stopping.
        LogFailure::exempt(|| self.follower.report(Update::Block(block, own)))
    }
}
