//! Lets no certificate leave before it is durable in the journal.
//!
//! A server that has passed one on can then still show it after a crash, to a peer that asks how far the chain has come.
//! This causes no sync, and does not block the voter: the next vote or grant usually brings the write.

use commonware_actor::{Feedback, Unreliable};
use commonware_p2p::{CheckedSender, LimitedSender, Recipients, Sender};
use commonware_runtime::IoBufs;
use std::time::SystemTime;
use tokio::sync::mpsc;

use crate::{PeerKey, runtime::Wal};

/// The engine's channel for certificates.
#[derive(Clone)]
pub struct JournalledSender {
    wal: Wal,
    queue: mpsc::UnboundedSender<Queued>,
}

pub struct Checked<'a>(&'a JournalledSender, Recipients<PeerKey>);

struct Queued {
    changes: u64,
    recipients: Recipients<PeerKey>,
    message: IoBufs,
    priority: bool,
}

impl JournalledSender {
    /// The future must run.
    pub fn new(mut network: impl Sender<PublicKey = PeerKey>, wal: Wal) -> (Self, impl Future<Output = ()>) {
        let (queue, mut queued) = mpsc::unbounded_channel();
        let sender = Self { wal: wal.clone(), queue };
        let send = async move {
            while let Some(Queued { changes, recipients, message, priority }) = queued.recv().await {
                wal.until_durable(changes).await;
                network.send(recipients, message, priority);
            }
        };
        (sender, send)
    }
}

impl LimitedSender for JournalledSender {
    type PublicKey = PeerKey;
    type Checked<'a> = Checked<'a>;

    /// The network's limits apply when the message leaves.
    fn check(&mut self, recipients: Recipients<PeerKey>) -> Result<Checked<'_>, SystemTime> {
        Ok(Checked(self, recipients))
    }
}

impl CheckedSender for Checked<'_> {
    type PublicKey = PeerKey;

    /// The engine does not use this.
    fn recipients(&self) -> Vec<PeerKey> {
        Vec::new()
    }

    fn send(self, message: impl Into<IoBufs> + Send, priority: bool) -> Unreliable<Feedback> {
        let Self(JournalledSender { wal, queue }, recipients) = self;
        let queued = Queued { changes: wal.changes(), recipients, message: message.into(), priority };
        queue.send(queued).map_or(Unreliable::Rejected, |()| Unreliable::new(Feedback::Ok))
    }
}
