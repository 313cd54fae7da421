//! Writes at a mirror. It passes each on as any phone would, and proves the receipt from its own state.
//!
//! The service has checked the signature and the member's share, so no forgery or flood reaches a voter through here.

use std::{sync::Arc, time::Duration};
use tokio::sync::mpsc;
use troth_client::{Limits, Outcome, Phone};
use troth_model::SignedTransaction;

use super::{Upstreams, upstreams::Choice};
use crate::pending::{Pending, TICK};

/// If the phone still cares after this long, it sends the transaction again.
const TRYING_TIME: Duration = Duration::from_secs(10);

pub async fn relay(upstreams: Upstreams, pending: Pending, mut news: mpsc::Receiver<SignedTransaction>) {
    let limits = Limits { timeout: TRYING_TIME, ..Limits::default() };
    // A phone for each write, since replies to one phone overtake each other. They share a reading, and whom to ask first.
    let (clock, reliable) = (Arc::new(Phone::new(&upstreams.servers, limits)), Choice::new(upstreams.quickest.get()));
    let mut ticks = tokio::time::interval(TICK);
    loop {
        let transaction = tokio::select! {
            _ = ticks.tick() => {
                pending.tick();
                continue;
            }
            Some(transaction) = news.recv() => transaction,
        };
        let (phone, clock) = (Phone::new(&upstreams.servers, limits), clock.clone());
        let (reliable, pending) = (reliable.clone(), pending.clone());
        tokio::spawn(async move {
            phone.share_time(&clock);
            phone.prefer(reliable.get());
            if let Outcome::Included { warrant, .. } = phone.submit(&transaction).await {
                reliable.set(warrant.server);
                clock.share_time(&phone);
            }
            pending.remove([&transaction]);
        });
    }
}
