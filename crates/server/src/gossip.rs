//! How transactions become pending on every server.
//!
//! The server that a phone chose sends its transaction to all the others, once, and nobody passes it further. Gossip
//! may be lost: that server still holds the transaction, and leads in its turn. Each server checks the signature as it
//! arrives, so that there is little left to check when a block must be voted on. See `journal/pending-transactions.md`.

use commonware_p2p::{Receiver, Recipients, Sender};
use futures::FutureExt;
use std::time::Duration;
use tokio::sync::mpsc;
use troth_database::Inadmissible;
use troth_model::{SignedTransaction, Timestamp};

use crate::{
    PeerKey, Refusal, Runtime, Service,
    consensus::{encoded_len, read_transactions, write_transactions},
    pending::{Added, Pending},
    runtime::now,
    service::Offer,
    signatures,
};

/// A batch is closed once it reaches this size.
const BATCH_BYTES: usize = 1 << 20;

/// Both of its loops block their threads while they check signatures.
#[derive(Clone)]
pub struct Gossip {
    pub service: Service,
    pub pending: Pending,
    /// The pause after each batch. A lone transaction goes at once, and under load batches form by themselves.
    pub interval: Duration,
}

#[derive(PartialEq, Eq)]
enum Taken {
    New,
    /// It is pending already, or its fate is settled.
    Known,
}

impl Gossip {
    pub async fn take_from_phones(
        self,
        mut runtime: impl Runtime,
        mut offers: mpsc::Receiver<Offer>,
        mut peers: impl Sender<PublicKey = PeerKey>,
    ) {
        while let Some(first) = offers.recv().await {
            let batch = batch(first, || offers.try_recv().ok(), |offer| encoded_len(&offer.transaction));
            let (transactions, replies): (Vec<_>, Vec<_>) = batch.map(|offer| (offer.transaction, offer.reply)).unzip();
            let outcomes = self.take(&transactions, &mut runtime);
            let mut news = Vec::new();
            for ((transaction, reply), outcome) in transactions.into_iter().zip(replies).zip(outcomes) {
                if matches!(outcome, Ok(Taken::New)) {
                    write_transactions(&[transaction], &mut news);
                }
                drop(reply.send(outcome.map(drop)));
            }
            if !news.is_empty() {
                peers.send(Recipients::All, news, false);
            }
            runtime.sleep(self.interval).await;
        }
    }

    pub async fn take_from_peers(self, mut runtime: impl Runtime, mut peers: impl Receiver<PublicKey = PeerKey>) {
        while let Ok(first) = peers.recv().await {
            let transactions: Vec<_> = batch(first, || peers.recv().now_or_never()?.ok(), |(_, bytes)| bytes.len())
                .filter_map(|(_, bytes)| read_transactions(self.service.network(), bytes.as_ref()))
                .flatten()
                .collect();
            self.take(&transactions, &mut runtime);
            runtime.sleep(self.interval).await;
        }
    }

    /// Signatures cost the most, so they are checked last, and together.
    fn take(&self, transactions: &[SignedTransaction], runtime: &mut impl Runtime) -> Vec<Result<Taken, Refusal>> {
        let now = now(runtime);
        let mut outcomes: Vec<_> = transactions.iter().map(|transaction| self.screen(transaction, now)).collect();
        let (new, new_outcomes): (Vec<_>, Vec<_>) =
            transactions.iter().zip(&mut outcomes).filter(|(_, outcome)| matches!(outcome, Ok(Taken::New))).unzip();
        let signed = signatures::check_each(&new, runtime);
        for ((transaction, outcome), signed) in new.into_iter().zip(new_outcomes).zip(signed) {
            *outcome = match signed.then(|| self.pending.add(transaction)) {
                Some(Added::New) => Ok(Taken::New),
                Some(Added::AlreadyHeld) => Ok(Taken::Known),
                Some(Added::NoRoom) => Err(Refusal::Busy),
                None => Err(Refusal::BadSignature),
            };
        }
        outcomes
    }

    fn screen(&self, transaction: &SignedTransaction, now: Timestamp) -> Result<Taken, Refusal> {
        if self.pending.holds(transaction) {
            return Ok(Taken::Known);
        }
        let newest = self.service.newest()?;
        match newest.state.admits(transaction, now).map_err(|failure| self.service.fail(failure))? {
            Ok(_member) => Ok(Taken::New),
            // The phone is owed a proof of either, not a refusal.
            Err(Inadmissible::Expired | Inadmissible::AlreadyIncluded) => Ok(Taken::Known),
            Err(why) => Err(Refusal::Inadmissible(why)),
        }
    }
}

/// `first`, and what else is waiting, until the batch is full.
fn batch<T>(first: T, mut waiting: impl FnMut() -> Option<T>, len: impl Fn(&T) -> usize) -> impl Iterator<Item = T> {
    let mut bytes = 0;
    std::iter::successors(Some(first), move |last| {
        bytes += len(last);
        (bytes < BATCH_BYTES).then(&mut waiting)?
    })
}
