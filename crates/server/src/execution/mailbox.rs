//! What the executor is asked and told.

use commonware_actor::Feedback;
use commonware_consensus::{Reporter, marshal::Update};
use commonware_cryptography::Digested;
use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering},
};
use std::time::SystemTime;
use tokio::sync::{mpsc, oneshot};
use troth_model::Hash;

use super::{Verdict, preview::Preview};
use crate::consensus::{Block, Slot};

#[derive(Clone)]
pub struct Mailbox {
    jobs: mpsc::UnboundedSender<Job>,
    asked_view: Arc<AtomicU64>,
}

pub struct Jobs(mpsc::UnboundedReceiver<Job>);

pub(super) enum Job {
    Judge(Vec<Digested<Block>>, oneshot::Sender<Verdict>),
    Build(Box<Slot>, SystemTime, oneshot::Sender<Option<Digested<Block>>>),
    Prepare { view: u64, parent: Hash },
    Foresee(Box<Preview>),
    Follow(Update<Block>),
}

/// The queue needs no bound of its own: the log limits its deliveries, and each round asks one question at a time.
pub fn mailbox() -> (Mailbox, Jobs) {
    let (sender, receiver) = mpsc::unbounded_channel();
    (Mailbox { jobs: sender, asked_view: Arc::default() }, Jobs(receiver))
}

impl Mailbox {
    /// See [`super::Executor::judge`].
    pub async fn judge(&self, branch: Vec<Digested<Block>>) -> Option<Verdict> {
        let (reply, verdict) = oneshot::channel();
        self.ask(branch.last()?.inner().header().view, Job::Judge(branch, reply))?;
        verdict.await.ok()
    }

    /// See [`super::Executor::plan`].
    pub async fn build(&self, slot: Slot, due: SystemTime) -> Option<Digested<Block>> {
        let (reply, block) = oneshot::channel();
        self.ask(slot.round.view().get(), Job::Build(Box::new(slot), due, reply))?;
        block.await.ok()?
    }

    /// See [`super::Executor::prepare`].
    pub fn prepare(&self, view: u64, parent: Hash) {
        let _ = self.jobs.send(Job::Prepare { view, parent }); // The server may be stopping.
    }

    /// See [`super::Executor::foresee`].
    pub fn foresee(&self, preview: Preview) {
        let _ = self.jobs.send(Job::Foresee(Box::new(preview))); // The server may be stopping.
    }

    /// The newest round whose block was to be judged or built. A job that is sent now comes after its first try.
    pub fn asked_view(&self) -> u64 {
        self.asked_view.load(Ordering::Acquire)
    }

    fn ask(&self, view: u64, job: Job) -> Option<()> {
        self.jobs.send(job).ok()?;
        self.asked_view.fetch_max(view, Ordering::Release);
        Some(())
    }
}

impl Jobs {
    /// Passes over those whose rounds ended while they waited, or a server that is behind would fall further behind.
    pub(super) async fn next(&mut self, certified_view: impl Fn() -> u64) -> Option<Job> {
        loop {
            match self.0.recv().await? {
                Job::Judge(_, reply) if reply.is_closed() => {}
                Job::Build(.., reply) if reply.is_closed() => {}
                // It is no longer early, and the engine's own question allows for being late.
                Job::Prepare { view, .. } if view <= certified_view() + 1 => {}
                Job::Foresee(preview) if preview.view <= certified_view() => {}
                job => return Some(job),
            }
        }
    }
}

impl Reporter for Mailbox {
    type Activity = Update<Block>;

    fn report(&mut self, update: Update<Block>) -> Feedback {
        self.jobs.send(Job::Follow(update)).map_or(Feedback::Closed, |()| Feedback::Ok)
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

    #[test]
    fn a_block_is_prepared_only_while_its_parent_lacks_its_votes() {
        let (mailbox, mut jobs) = mailbox();
        (1..=5).for_each(|view| mailbox.prepare(view, Hash::default()));
        assert!(matches!(jobs.next(|| 3).now_or_never().flatten(), Some(Job::Prepare { view: 5, .. })));
    }
}
