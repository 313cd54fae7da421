//! The record of a server's last vote, which is its evidence that its journal is the one that it last voted from.
//!
//! The record is kept apart from the journal, in a way that a copy does not preserve. Each vote is journalled, then
//! recorded, and only then sent. So a crash can leave the journal ahead of the record, but never behind it.
//!
//! The record of a vote to finalize also covers the next view's vote to notarize, which therefore needs no sync here. A
//! server that starts cannot tell whether it has cast that vote and lost it, so it notarizes nothing in its record's view.
//!
//! A [promise](super::recovery_votes) is recorded beside the last vote, and is not journalled.

use commonware_actor::{Feedback, Unreliable};
use commonware_codec::DecodeExt;
use commonware_p2p::{CheckedSender, LimitedSender, Recipients, Sender};
use commonware_runtime::IoBufs;
use parking_lot::Mutex;
use std::{sync::Arc, time::SystemTime};

use super::vote_tracker::{Signed, Vote};
use crate::{PeerKey, Step, VoteRecord};

/// What the record must have reached before `vote` leaves.
pub fn record_for(vote: &Vote) -> Step {
    let step = vote.step();
    if let Vote::Finalize(_) = vote { Step { view: step.view + 1, is_second: false, ..step } } else { step }
}

/// The engine's channel for votes, which lets none out before it is recorded.
///
/// It blocks the engine's voter meanwhile. That task also sends the certificates, so none that holds the vote can leave
/// either. If the record fails, the server is stopping, and the voter gets no further than its next write to the journal.
#[derive(Clone)]
pub struct RecordingSender<S> {
    network: S,
    recorded: Arc<Mutex<Step>>,
    record: Arc<dyn Fn(Option<Step>) -> bool + Send + Sync>,
}

pub struct Checked<'a, S>(&'a mut RecordingSender<S>, Recipients<PeerKey>);

impl<S> RecordingSender<S> {
    /// `record` is called before each vote, with the step to record if there is a new one. It says whether that is durable.
    pub fn new(network: S, found: VoteRecord, record: impl Fn(Option<Step>) -> bool + Send + Sync + 'static) -> Self {
        let recorded = if let VoteRecord::Last(vote) = found { vote } else { Step::default() };
        Self { network, recorded: Arc::new(recorded.into()), record: Arc::new(record) }
    }

    fn record(&self, vote: Step) -> bool {
        let mut recorded = self.recorded.lock();
        if (self.record)((vote > *recorded).then_some(vote)) {
            *recorded = vote.max(*recorded);
        }
        vote <= *recorded
    }
}

impl<S: Sender<PublicKey = PeerKey>> LimitedSender for RecordingSender<S> {
    type PublicKey = PeerKey;
    type Checked<'a> = Checked<'a, S>;

    /// It never refuses, since a vote that the network has no room for can still leave in a certificate.
    fn check(&mut self, recipients: Recipients<PeerKey>) -> Result<Checked<'_, S>, SystemTime> {
        Ok(Checked(self, recipients))
    }
}

impl<S: Sender<PublicKey = PeerKey>> CheckedSender for Checked<'_, S> {
    type PublicKey = PeerKey;

    /// The engine does not use this.
    fn recipients(&self) -> Vec<PeerKey> {
        Vec::new()
    }

    fn send(self, message: impl Into<IoBufs> + Send, priority: bool) -> Unreliable<Feedback> {
        let (Self(sender, recipients), bytes) = (self, message.into().coalesce());
        let vote = Vote::decode(bytes.clone()).expect("the engine has just encoded it");
        if !sender.record(record_for(&vote)) {
            return Unreliable::Rejected;
        }
        sender.network.check(recipients).map_or(Unreliable::Rejected, |checked| checked.send(bytes, priority))
    }
}
