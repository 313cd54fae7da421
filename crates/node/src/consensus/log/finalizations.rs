//! Keeps the engine from piling finalizations up in front of a block log whose disk is too slow for them.
//!
//! Each costs the log a sync or two, and its queue has no limit, so on a slow disk it would fall ever further behind. A block
//! is also final by any descendant's finalization. So while the log is busy only the newest is kept for it, and it then
//! stores all the blocks up to that one together. To the log that is no different from having missed some messages.

use commonware_actor::Feedback;
use commonware_consensus::{Reporter, Viewable, simplex::types::Activity};
use commonware_cryptography::blake3::Digest;
use parking_lot::Mutex;
use std::sync::Arc;
use tokio::sync::mpsc;

use crate::consensus::{Log, Scheme, double_sign::vote_tracker::Finalization};

const QUEUED_MAX: usize = 4;

#[derive(Clone)]
pub struct Finalizations<R> {
    log: R,
    queue: Arc<Mutex<Queue>>,
    reported: mpsc::UnboundedSender<()>,
}

#[derive(Default)]
struct Queue {
    /// How many the log has been given, and is not known to have handled.
    len: usize,
    held_back: Option<Finalization>,
}

impl<R: Reporter<Activity = Activity<Scheme, Digest>>> Finalizations<R> {
    /// `reporter` passes the engine's reports on to `log`. The future must run.
    pub fn new(reporter: R, log: Log) -> (Self, impl Future<Output = ()> + use<R>) {
        let (reported, mut reports) = mpsc::unbounded_channel();
        let finalizations = Self { log: reporter, queue: Arc::default(), reported };
        let mut own = finalizations.clone();
        let watch = async move {
            while reports.recv().await.is_some() {
                // The log answers in order, so by then it has handled the report.
                log.acknowledged().await;
                let queue = &mut *own.queue.lock();
                queue.len -= 1;
                if let Some(newest) = queue.held_back.take_if(|_| queue.len == 0) {
                    queue.len += 1;
                    own.log.report(Activity::Finalization(newest));
                    let _ = own.reported.send(()); // This task holds the other end.
                }
            }
        };
        (finalizations, watch)
    }
}

impl<R: Reporter<Activity = Activity<Scheme, Digest>>> Reporter for Finalizations<R> {
    type Activity = Activity<Scheme, Digest>;

    fn report(&mut self, activity: Self::Activity) -> Feedback {
        let Activity::Finalization(finalization) = activity else { return self.log.report(activity) };
        let queue = &mut *self.queue.lock();
        if queue.len >= QUEUED_MAX || queue.held_back.is_some() {
            queue.held_back = queue.held_back.take().into_iter().chain([finalization]).max_by_key(Viewable::view);
            return Feedback::Ok;
        }
        queue.len += 1;
        let feedback = self.log.report(Activity::Finalization(finalization));
        let _ = self.reported.send(()); // The server may be stopping.
        feedback
    }
}
