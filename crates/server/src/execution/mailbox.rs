//! What the executor is asked and told.

use commonware_actor::Feedback;
use commonware_consensus::{Reporter, marshal::Update};
use commonware_cryptography::Digested;
use tokio::sync::{mpsc, oneshot};

use super::{Verdict, preview::Preview};
use crate::consensus::{Block, Slot};

#[derive(Clone)]
pub struct Mailbox(mpsc::UnboundedSender<Job>);

pub struct Jobs(pub(super) mpsc::UnboundedReceiver<Job>);

pub(super) enum Job {
    Judge(Vec<Digested<Block>>, oneshot::Sender<Verdict>),
    Build(Box<Slot>, oneshot::Sender<Option<Digested<Block>>>),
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

    /// See [`super::Executor::build`].
    pub async fn build(&self, slot: Slot) -> Option<Digested<Block>> {
        let (reply, block) = oneshot::channel();
        self.0.send(Job::Build(Box::new(slot), reply)).ok()?;
        block.await.ok()?
    }

    /// See [`super::Executor::foresee`].
    pub fn foresee(&self, preview: Preview) {
        let _ = self.0.send(Job::Foresee(Box::new(preview))); // The server may be stopping.
    }
}

impl Reporter for Mailbox {
    type Activity = Update<Block>;

    fn report(&mut self, update: Update<Block>) -> Feedback {
        self.0.send(Job::Follow(update)).map_or(Feedback::Closed, |()| Feedback::Ok)
    }
}
