//! Writes at a mirror. It passes each on as any client would, and proves the receipt from its own state.
//!
//! The service has checked the signature and the member's share, so no forgery or flood reaches a voter through here.
//! If the upstreams will not take a write, its client is refused too, and not left waiting for a receipt.

use parking_lot::Mutex;
use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};
use tokio::{
    sync::mpsc,
    time::{Instant, timeout},
};
use troth_client::{Fault, LightClient, Limits, Outcome, Servers, Sighting};
use troth_model::{SignedTransaction, TransactionId};

use super::{Upstreams, turns::Turns, upstreams::UpstreamSelector};
use crate::host::sockets;
use troth_node::{
    Service,
    mempool::{Mempool, TICK},
};

/// If the client still cares after this long, it sends the transaction again.
const TRYING_TIME: Duration = Duration::from_secs(10);
/// An upstream that has sent a receipt within this time is taken to be up.
const UP_FOR: Duration = Duration::from_secs(1);

pub async fn relay(
    upstreams: Upstreams,
    service: Service,
    mempool: Mempool,
    mut news: mpsc::Receiver<SignedTransaction>,
    sockets_max: usize,
) {
    // A write may be sent to every upstream at once.
    let mut turns = Turns::new(sockets::for_writes().min(sockets_max) / upstreams.count());
    let limits = Limits { timeout: TRYING_TIME, ..Limits::default() };
    // A client for each write, since replies to one client overtake each other. They share a reading, and whom to ask first.
    let (clock, reliable) =
        (Arc::new(LightClient::new(&upstreams.servers, limits)), UpstreamSelector::new(upstreams.quickest.get()));
    let receipted_at = Arc::new(Mutex::new(None::<Instant>));
    let mut ticks = tokio::time::interval(TICK);
    loop {
        let transaction = tokio::select! {
            biased;
            _ = ticks.tick() => {
                mempool.tick();
                continue;
            }
            Some(transaction) = news.recv() => transaction,
        };
        let (upstreams, turn) = (upstreams.clone(), turns.take(mempool.signer_of(transaction.id())));
        let (clock, reliable, service, mempool) = (clock.clone(), reliable.clone(), service.clone(), mempool.clone());
        let receipted_at = receipted_at.clone();
        tokio::spawn(async move {
            let Ok(_turn) = timeout(TRYING_TIME, turn).await else {
                mempool.remove([&transaction]);
                return service.intake.turn_away(transaction.id());
            };
            // Boxed, so that a write takes little memory while it waits for its turn.
            let light_client =
                Box::new(LightClient::new(&passing_on_refusals(&upstreams, service.clone(), transaction.id()), limits));
            light_client.share_time(&clock);
            // Only a suggested upstream gets a health check, which a steady flow of writes does not need.
            match receipted_at.lock().is_some_and(|at| at.elapsed() < UP_FOR) {
                true => light_client.prefer(reliable.get()),
                false => light_client.suggest(reliable.get()),
            }
            let outcome = Box::pin(light_client.submit(&transaction)).await;
            // First, so that a client which sends it again is not taken to be waiting for this attempt.
            mempool.remove([&transaction]);
            match outcome {
                Outcome::Included { warrant, .. } => {
                    reliable.set(warrant.server);
                    *receipted_at.lock() = Some(Instant::now());
                    clock.share_time(&light_client);
                }
                Outcome::Expired(_) => {}
                Outcome::Unknown(_) => service.intake.turn_away(transaction.id()),
            }
        });
    }
}

/// Only voters' backlog notes make a client give up, and a mirror may follow none. So once there have been as many refusals as
/// there are upstreams, each is passed on, though the mirror keeps trying.
fn passing_on_refusals(upstreams: &Upstreams, service: Service, id: TransactionId) -> Servers {
    let (refusals, enough) = (AtomicUsize::new(0), upstreams.count());
    upstreams.servers.watched(move |sighting| {
        if let Sighting::Failed { fault: Fault::Refused { status: 429, .. }, .. } = sighting
            && refusals.fetch_add(1, Ordering::Relaxed) + 1 >= enough
        {
            service.intake.turn_away(id);
        }
    })
}
