//! Pulls final blocks from whichever upstream is first with them.
//!
//! One request always waits at the upstream that brought the last block. Another is asked as well when a block is
//! late, and now and then in any case. No call is cut short, and whoever brings news is followed. So an upstream that
//! lies, is silent, or feeds true blocks slowly loses its place, with no need to tell which it is.

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use std::time::Duration;
use tokio::{
    sync::mpsc,
    time::{Instant, timeout_at},
};
use troth_client::{Call, Delivery, Fault};
use troth_model::{Header, Height, Timestamp};

use super::Upstreams;
use crate::{Error, consensus::Chain, feed::Run};

/// A little over the time between blocks.
const PATIENCE: Duration = Duration::from_millis(350);
/// How often a rival is asked though all seems well. Each time, one block travels twice.
const RIVAL_EVERY: Duration = Duration::from_secs(2);
/// How long an upstream is left alone after a reply with no blocks, and after a lie.
const PAUSE: Duration = Duration::from_millis(250);
const DISGRACE: Duration = Duration::from_secs(5);

pub struct Puller {
    upstreams: Upstreams,
    chain: Chain,
    /// The last block that was handed on.
    height: Height,
    time: Timestamp,
    /// When each upstream may be asked again. `None` while it is being asked.
    free_at: Vec<Option<Instant>>,
    last_rival: usize,
    /// For each upstream that lacked the next block: the later height that it proved, and since when that is overdue.
    /// Blocks earn back only half of the time that they span, so a liar cannot dole them out for ever.
    overdue: Vec<Option<(Height, Instant)>>,
    stuck_max: Duration,
}

impl Puller {
    pub fn new(upstreams: Upstreams, chain: Chain, header: &Header, stuck_max: Duration) -> Self {
        let (free_at, last_rival) = (vec![Some(Instant::now()); upstreams.count()], upstreams.quickest.get());
        let overdue = vec![None; upstreams.count()];
        Self { upstreams, chain, height: header.height, time: header.time, free_at, last_rival, overdue, stuck_max }
    }

    /// Runs until nobody takes the runs, or the next block is not to be had. `keep` says what is handed on of each: it is
    /// also given the height that was asked for, and the reply as it came.
    pub async fn run<T>(mut self, runs: mpsc::Sender<T>, keep: fn(Run, Height, Bytes) -> T) -> Result<(), Error> {
        let mut calls = FuturesUnordered::from_iter([self.ask(self.upstreams.quickest.get())]);
        let (mut late_at, mut rival_at) = (Instant::now() + PATIENCE, Instant::now());
        while !runs.is_closed() {
            let due = late_at.min(rival_at);
            match timeout_at(due, calls.next()).await {
                Ok(Some((upstream, from, reply))) => match self.hear(upstream, from, reply) {
                    Some((run, reply)) => {
                        let began = Instant::now();
                        drop(runs.send(keep(run, from, reply)).await);
                        self.forgive(began.elapsed());
                        calls.push(self.ask(upstream));
                        late_at = Instant::now() + PATIENCE;
                        continue;
                    }
                    None if !calls.is_empty() => continue,
                    None => {}
                },
                Ok(None) => tokio::time::sleep(PAUSE).await,
                Err(_) => {}
            }
            if self.overdue.iter().flatten().any(|(_, since)| since.elapsed() > self.stuck_max) {
                return Err(Error::FarBehind(self.height));
            }
            calls.extend(self.next_rival().map(|rival| self.ask(rival)));
            (late_at, rival_at) = (Instant::now() + PATIENCE, Instant::now() + RIVAL_EVERY);
        }
        Ok(())
    }

    fn forgive(&mut self, time: Duration) {
        self.overdue.iter_mut().flatten().for_each(|(_, since)| *since = Instant::now().min(*since + time));
    }

    fn next_rival(&mut self) -> Option<usize> {
        let (count, now) = (self.free_at.len(), Instant::now());
        let mut in_turn = (1..=count).map(|step| (self.last_rival + step) % count);
        self.last_rival = in_turn.find(|&upstream| self.free_at[upstream].is_some_and(|free_at| free_at <= now))?;
        Some(self.last_rival)
    }

    fn ask(&mut self, server: usize) -> impl Future<Output = (usize, Height, Result<Delivery, Fault>)> + use<> {
        self.free_at[server] = None;
        let (servers, from) = (self.upstreams.servers.clone(), self.height.next());
        let call = Call::new(server, format!("/v1/blocks?from={}", from.0), Vec::new());
        async move { (server, from, servers.send(call).await) }
    }

    /// The blocks of a reply that are new, if it is true and has any.
    fn hear(&mut self, upstream: usize, from: Height, reply: Result<Delivery, Fault>) -> Option<(Run, Bytes)> {
        let (certifier, url) = (self.upstreams.servers.certifier(), self.upstreams.url(upstream));
        let run = reply.and_then(|reply| Ok((Run::check(from, &reply.body, &self.chain, certifier)?, reply.body)));
        let pause = match &run {
            Ok((run, _)) if !run.blocks.is_empty() => Duration::ZERO,
            Err(fault) if fault.is_lie() => {
                tracing::warn!(url, "an upstream's blocks were refused: {fault}");
                DISGRACE
            }
            _ => PAUSE,
        };
        self.free_at[upstream] = Some(Instant::now() + pause);

        let (mut run, reply) = run.inspect_err(|fault| tracing::debug!(url, "no blocks: {fault}")).ok()?;
        run.blocks.retain(|block| block.head().height > self.height);
        let Some(last) = run.blocks.last() else {
            // Only a certificate starts this clock, so no liar can send a mirror for a snapshot while the chain is halted.
            if run.newest.header().height > self.height {
                self.overdue[upstream].get_or_insert((run.newest.header().height, Instant::now()));
            }
            return None;
        };
        self.forgive(last.head().time.since(self.time) / 2);
        (self.height, self.time) = (last.head().height, last.head().time);
        self.overdue.iter_mut().for_each(|overdue| _ = overdue.take_if(|(height, _)| *height <= self.height));
        self.upstreams.quickest.set(upstream);
        Some((run, reply))
    }
}
