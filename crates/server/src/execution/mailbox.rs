//! What the executor is asked and told.

use commonware_actor::Feedback;
use commonware_consensus::{Reporter, marshal::Update};
use commonware_cryptography::Digested;
use tokio::sync::{mpsc, oneshot};
use troth_model::Timestamp;

use super::{Verdict, preview::Preview};
use crate::consensus::{Block, Slot};

#[derive(Clone)]
pub struct Mailbox(mpsc::UnboundedSender<Job>);

pub struct Jobs(mpsc::UnboundedReceiver<Job>);

pub(super) enum Job {
    Judge(Vec<Digested<Block>>, oneshot::Sender<Verdict>),
    Build(Box<Slot>, Timestamp, oneshot::Sender<Option<Digested<Block>>>),
    Foresee(Box<Preview>),
    Follow(Update<Block>),
}

/// The queue needs no bound of its own: the log limits its deliveries, and each round asks one question at a time.
pub fn mailbox() -> (Mailbox, Jobs) {
    let (sender, receiver) = mpsc::unbounded_channel();
    (Mailbox(sender), Jobs(receiver))
}

impl Mailbox {
    /// See [`super::Executor::judge`].
    pub async fn judge(&self, branch: Vec<Digested<Block>>) -> Option<Verdict> {
        let (reply, verdict) = oneshot::channel();
        self.0.send(Job::Judge(branch, reply)).ok()?;
        verdict.await.ok()
    }

    /// See [`super::Executor::plan`].
    pub async fn build(&self, slot: Slot, due: Timestamp) -> Option<Digested<Block>> {
        let (reply, block) = oneshot::channel();
        self.0.send(Job::Build(Box::new(slot), due, reply)).ok()?;
        block.await.ok()?
    }

    /// See [`super::Executor::foresee`].
    pub fn foresee(&self, preview: Preview) {
        let _ = self.0.send(Job::Foresee(Box::new(preview))); // The server may be stopping.
    }
}

impl Jobs {
    /// Passes over those whose rounds ended while they waited, or a server that is behind would fall further behind.
    pub(super) async fn next(&mut self, certified_view: impl Fn() -> u64) -> Option<Job> {
        loop {
            match self.0.recv().await? {
                Job::Judge(_, reply) if reply.is_closed() => {}
                Job::Build(.., reply) if reply.is_closed() => {}
                Job::Foresee(preview) if preview.view <= certified_view() => {}
                job => return Some(job),
            }
        }
    }
}

impl Reporter for Mailbox {
    type Activity = Update<Block>;

    fn report(&mut self, update: Update<Block>) -> Feedback {
        self.0.send(Job::Follow(update)).map_or(Feedback::Closed, |()| Feedback::Ok)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::relay::tests::preview;
    use futures::FutureExt;

    #[test]
    fn a_preview_is_dropped_if_its_round_ends_while_it_waits() {
        let (mailbox, mut jobs) = mailbox();
        (1..=5).for_each(|view| mailbox.foresee(preview(view, &[])));
        let next = jobs.next(|| 3).now_or_never().flatten();
        assert!(matches!(next, Some(Job::Foresee(preview)) if preview.view == 4));
        assert!(jobs.next(|| 5).now_or_never().is_none());
    }
}
