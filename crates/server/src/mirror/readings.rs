//! Time readings at a mirror, which has no key to stamp with.
//!
//! It gathers its clients' nonces under one root, as a voter does, and hands that root to an upstream as a single leaf.
//! A client's path then leads through both batches, and it cannot tell that there were two.
//!
//! Each batch on its way holds a connection. Overloaded upstreams answer late and refuse new connections, so most batches then
//! fail. If their clients were told so, a cache's whole crowd would turn to those upstreams, and keep them overloaded. So while
//! other batches get through, the nonces of one that has failed join the next.

use futures::{StreamExt, stream::FuturesUnordered};
use std::{iter, sync::Arc, time::Duration};
use tokio::{
    sync::mpsc,
    time::{Instant, sleep, timeout, timeout_at},
};
use troth_client::Call;
use troth_model::{Coverage, Hash, TimeReading, wire};

use super::Upstreams;
use troth_node::{
    Service,
    clock_check::PROBE_LAG_MAX,
    timekeeper::{BATCH_MAX, StampRequest, WISHES_MAX},
};

/// The pause after each batch. However many nonces come, upstreams get at most two roots in this time, one of them strict.
const BEAT: Duration = Duration::from_millis(10);
/// The pause grows by a beat for each so many batches that still wait, which keeps their number under 400.
const WAITING_PER_BEAT: usize = 64;
/// An upstream needs a round trip to its own peers. After this long another is asked as well.
const PATIENCE: Duration = Duration::from_millis(250);
/// So that one root never becomes many calls. Those that fail come last for the next batch.
const ASKED_MAX: usize = 4;
/// After this long the clients are told that there is no reading. One takes the sum of the round trips through every mirror
/// on the way, and from the voter to its peers.
const TIME_MAX: Duration = Duration::from_secs(8);
/// After this long they get a reading that does not cover the mirror's header, if there is one. It still tells the time.
const NARROW_AFTER: Duration = Duration::from_millis(1500);
/// How long an upstream that failed, or was overtaken, is asked last.
const DISFAVOUR: Duration = Duration::from_secs(10);
/// Batches count as getting through for this long after one has.
const SUCCESS_LIFE: Duration = Duration::from_secs(1);

struct Relay {
    upstreams: Upstreams,
    service: Service,
    /// Until when each upstream is asked last.
    disfavoured: parking_lot::Mutex<Vec<Instant>>,
    succeeded_at: parking_lot::Mutex<Option<Instant>>,
    /// Takes wishes for the next batch.
    again: mpsc::Sender<StampRequest>,
}

pub async fn relay(upstreams: Upstreams, service: Service, mut wishes: mpsc::Receiver<StampRequest>) {
    let disfavoured = vec![Instant::now(); upstreams.count()].into();
    let (again, mut returned) = mpsc::channel(WISHES_MAX);
    let relay = Arc::new(Relay { upstreams, service, disfavoured, succeeded_at: None.into(), again });
    loop {
        let first = tokio::select! {
            biased;
            wish = returned.recv() => wish,
            wish = wishes.recv() => wish,
        };
        let Some(first) = first else { return };
        let waiting = iter::from_fn(|| returned.try_recv().or_else(|_| wishes.try_recv()).ok());
        let mut batch = Vec::from_iter(iter::once(first).chain(waiting).take(BATCH_MAX));
        // Apart, since an ordinary reading must not wait for 2f + 1 stamps.
        let strict = Vec::from_iter(batch.extract_if(.., |wish| wish.is_strict));
        for (wishes, is_strict) in [(batch, false), (strict, true)] {
            if !wishes.is_empty() {
                tokio::spawn(timeout(TIME_MAX, relay.clone().grant(wishes, is_strict)));
            }
        }
        sleep(BEAT * (1 + Arc::strong_count(&relay) / WAITING_PER_BEAT) as u32).await;
    }
}

impl Relay {
    async fn grant(self: Arc<Self>, wishes: Vec<StampRequest>, is_strict: bool) {
        let batch = TimeReading::batch(wishes.iter().map(|wish| wish.leaf));
        let Some(upper) = self.read(batch.hash(), is_strict, TimeReading::PATH_MAX - batch.path(0).count()).await
        else {
            // Strict readings can fail for as long as ordinary ones succeed.
            if !is_strict && self.succeeded_at.lock().is_some_and(|at| at.elapsed() < SUCCESS_LIFE) {
                let wanted = wishes.into_iter().filter(|wish| !wish.reading.is_closed());
                wanted.for_each(|wish| drop(self.again.try_send(wish))); // If there is no room, its client is told.
            }
            return;
        };
        *self.succeeded_at.lock() = Some(Instant::now());
        for (position, wish) in wishes.into_iter().enumerate() {
            drop(wish.reading.send(upper.below(&batch, position))); // The client may have left.
        }
    }

    /// The first true reading of `root` that has no more than `path_max` hashes, and covers this mirror's newest header.
    ///
    /// A client goes by the stamp that covers least, so an upstream's own stamp could have it refuse every header.
    async fn read(&self, root: Hash, is_strict: bool, path_max: usize) -> Option<TimeReading> {
        let (order, mut calls, began) = (self.order(), FuturesUnordered::new(), Instant::now());
        let (date, mut narrow) = (self.service.states.newest().ok().map(|newest| newest.header.time), None);
        let mut take = |(upstream, reading): (usize, TimeReading)| {
            let Coverage { from, until } = reading.coverage();
            if date.is_some_and(|date| date < from || date.since(until) > PROBE_LAG_MAX) {
                narrow = Some(reading);
                return None;
            }
            self.disfavoured.lock()[upstream] = Instant::now();
            Some(reading)
        };
        for upstream in order {
            calls.push(self.ask(upstream, root, is_strict, path_max));
            if let Some(reading) = timeout(PATIENCE, calls.next()).await.ok().flatten().flatten().and_then(&mut take) {
                return Some(reading);
            }
            // It has failed or is late. If it is still first with a reading, it is forgiven.
            self.disfavoured.lock()[upstream] = Instant::now() + DISFAVOUR;
        }
        let mut late = calls.filter_map(std::future::ready);
        while let Ok(Some(given)) = timeout_at(began + NARROW_AFTER, late.next()).await {
            if let Some(reading) = take(given) {
                return Some(reading);
            }
        }
        if narrow.is_some() { narrow } else { late.next().await.map(|(_, reading)| reading) }
    }

    async fn ask(&self, server: usize, root: Hash, is_strict: bool, path_max: usize) -> Option<(usize, TimeReading)> {
        let servers = &self.upstreams.servers;
        let target = if is_strict { "/v1/time?strict" } else { "/v1/time" };
        let reply = servers.send(Call::new(server, target.into(), root.0.into())).await.ok()?;
        let reading: TimeReading = wire::decode(&reply.body, 1 << 20, "time reading").ok()?;
        // A client would blame this mirror for passing on a false one.
        let trust = servers.signature_cache().trust();
        trust.check_leaf(root, &reading).ok()?;
        self.service.states.epochs.catch_up_with(&trust);
        (reading.path.len() <= path_max && (!is_strict || trust.is_strict(&reading))).then_some((server, reading))
    }

    /// From the quickest with blocks on, but those that have failed lately come last.
    fn order(&self) -> Vec<usize> {
        let (first, count, now) = (self.upstreams.quickest.get(), self.upstreams.count(), Instant::now());
        let (mut order, disfavoured) = (Vec::from_iter((first..count).chain(0..first)), self.disfavoured.lock());
        order.sort_by_key(|&upstream| disfavoured[upstream].max(now));
        order.truncate(ASKED_MAX);
        order
    }
}
