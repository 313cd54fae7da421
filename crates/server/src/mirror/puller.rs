//! Pulls final blocks from whichever upstream is first with them.
//!
//! One request always waits at the upstream that brought the last block. Another is asked as well when a block is
//! late, and now and then in any case. Whoever brings news is followed. So an upstream that
//! lies, is silent, or feeds true blocks slowly loses its place, with no need to tell which it is.
//! [`Race`] keeps the rivals from filling a slow link.

use bytes::Bytes;
use futures::{
    StreamExt,
    future::{AbortHandle, Abortable},
    stream::FuturesUnordered,
};
use std::{sync::Arc, time::Duration};
use tokio::{
    sync::mpsc,
    time::{Instant, timeout_at},
};
use troth_client::{Call, Delivery, Fault};
use troth_model::{Catalogue, Header, Height, Timestamp};

use super::{Upstreams, race::Race};
use crate::Error;
use troth_node::{Error as NodeError, feed::Run};

/// A little over the time between blocks.
const PATIENCE: Duration = Duration::from_millis(350);
/// How often a rival is asked though all seems well. Each time, one block travels twice.
const RIVAL_EVERY: Duration = Duration::from_secs(2);
/// Each time that so much has been received, the next upstream gets a sure call. So liars cannot hold the link with junk.
const SURE_CALL_EVERY_BYTES: usize = 16 << 20;
/// How long a reply may take while it keeps arriving. A full run then needs 140 kbit/s.
const RUN_TIME_MAX: Duration = Duration::from_secs(120);
/// How long an upstream is left alone after a reply with no blocks, and after a lie or a reply of another version.
const PAUSE: Duration = Duration::from_millis(250);
const DISGRACE: Duration = Duration::from_secs(5);

/// What one call asked for.
struct Asked {
    upstream: usize,
    from: Height,
    catalogue: Arc<Catalogue>,
}

pub struct Puller {
    upstreams: Upstreams,
    /// The newest that has been proven. `None` if the runs may lean on no catalogue but the first.
    catalogue: Option<Arc<Catalogue>>,
    /// The last block that was handed on.
    height: Height,
    time: Timestamp,
    /// When each upstream may be asked again. `None` while it is being asked.
    free_at: Vec<Option<Instant>>,
    last_rival: usize,
    /// Sure calls go round by themselves, or liars could time the other calls so as to get them all.
    last_sure: usize,
    race: Race,
    /// For each upstream that lacked the next block: the later height that it proved, and since when that is overdue.
    /// Blocks earn back only half of the time that they span, so a liar cannot dole them out for ever.
    overdue: Vec<Option<(Height, Instant)>>,
    stuck_max: Duration,
}

impl Puller {
    pub fn new(upstreams: Upstreams, header: &Header, stuck_max: Duration) -> Self {
        let (free_at, last_rival) = (vec![Some(Instant::now()); upstreams.count()], upstreams.quickest.get());
        let overdue = vec![None; upstreams.count()];
        Self {
            catalogue: Some(upstreams.servers.catalogue().clone()),
            upstreams,
            height: header.height,
            time: header.time,
            free_at,
            last_rival,
            last_sure: last_rival,
            race: Race::default(),
            overdue,
            stuck_max,
        }
    }

    /// For runs that are checked again after they have waited on the disk.
    #[must_use]
    pub fn for_spool(self) -> Self {
        Self { catalogue: None, ..self }
    }

    /// Runs until nobody takes the runs, or the next block is not to be had. `keep` says what is handed on of each: it is
    /// also given the height that was asked for, and the reply as it came.
    pub async fn run<T>(mut self, runs: mpsc::Sender<T>, keep: fn(Run, Height, Bytes) -> T) -> Result<(), Error> {
        let mut calls = FuturesUnordered::from_iter([self.ask(self.upstreams.quickest.get(), true)]);
        let (mut late_at, mut rival_at) = (Instant::now() + PATIENCE, Instant::now());
        while !runs.is_closed() {
            let due = late_at.min(rival_at);
            let ended = timeout_at(due, calls.next()).await;
            let is_arriving = self.race.review(Instant::now());
            match ended {
                Ok(Some((asked @ Asked { upstream, from, .. }, reply))) => match self.hear(asked, reply) {
                    Some((run, reply)) => {
                        // Otherwise two upstreams could both be followed, each a few blocks ahead of the other's last run.
                        let is_mostly_new = 2 * run.blocks.len() as u64 > self.height.next().0 - from.0;
                        let began = Instant::now();
                        drop(runs.send(keep(run, from, reply)).await);
                        self.forgive(began.elapsed());
                        calls.push(self.ask(upstream, is_mostly_new));
                        late_at = Instant::now() + PATIENCE;
                        continue;
                    }
                    None if !calls.is_empty() => continue,
                    None => {}
                },
                Ok(None) => tokio::time::sleep(PAUSE).await,
                Err(_) => {}
            }
            let is_stuck = self.overdue.iter().flatten().any(|(_, since)| since.elapsed() > self.stuck_max);
            if is_stuck || !is_arriving && self.is_next_block_deleted() {
                return Err(Error::Node(NodeError::FarBehind(self.height)));
            }
            late_at = Instant::now() + PATIENCE;
            if is_arriving && !calls.is_empty() && Instant::now() < rival_at {
                continue;
            }
            let rival = self.next_sure().map(|rival| (rival, true)).or_else(|| Some((self.next_rival()?, false)));
            calls.extend(rival.map(|(rival, is_sure)| self.ask(rival, is_sure)));
            rival_at = Instant::now() + RIVAL_EVERY;
        }
        Ok(())
    }

    /// Validators keep the logs of only their last two epochs, so waiting for an older block is in vain once most upstreams
    /// have lacked it for as long as it takes to ask them all. Liars are too few to bring that about.
    fn is_next_block_deleted(&self) -> bool {
        let trust = self.upstreams.servers.signature_cache().trust();
        let last_deleted = trust.epoch().checked_sub(2).and_then(|epoch| trust.proof(epoch));
        let round = PATIENCE * self.overdue.len() as u32;
        last_deleted.is_some_and(|proof| self.height < proof.header.height)
            && self.upstreams.are_most(|upstream| self.overdue[upstream].is_some())
            && self.overdue.iter().flatten().any(|(_, since)| since.elapsed() > round)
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

    /// The upstream that is due a sure call, unless it has a call already or may not be asked.
    fn next_sure(&mut self) -> Option<usize> {
        if self.race.bytes_heard < SURE_CALL_EVERY_BYTES {
            return None;
        }
        (self.race.bytes_heard, self.last_sure) = (0, (self.last_sure + 1) % self.free_at.len());
        self.race.make_sure(self.last_sure);
        // One that has just been cut off is paused, and must not lose its turn by that.
        self.free_at[self.last_sure].is_some_and(|free_at| free_at <= Instant::now() + PAUSE).then_some(self.last_sure)
    }

    fn ask(&mut self, server: usize, is_sure: bool) -> impl Future<Output = (Asked, Result<Delivery, Fault>)> + use<> {
        self.free_at[server] = None;
        let (servers, from) = (self.upstreams.servers.clone(), self.height.next());
        let catalogue = self.catalogue.as_ref().unwrap_or(servers.catalogue()).clone();
        let epoch = servers.signature_cache().trust().epoch();
        let target = format!("/v1/blocks?from={}&catalogue={}&epoch={epoch}", from.0, catalogue.hash());
        let call = Call::new(server, target, Vec::new());
        let (abort, registration) = AbortHandle::new_pair();
        let heard = self.race.begin(&call, is_sure, abort, Instant::now());
        async move {
            let reply = Abortable::new(servers.send_within(RUN_TIME_MAX, call, &heard), registration).await;
            (Asked { upstream: server, from, catalogue }, reply.unwrap_or(Err(Fault::Silent)))
        }
    }

    /// The blocks of a reply that are new, if it is true and has any.
    fn hear(&mut self, asked: Asked, reply: Result<Delivery, Fault>) -> Option<(Run, Bytes)> {
        let Asked { upstream, from, catalogue } = asked;
        self.race.end(upstream);
        let (signature_cache, url) = (self.upstreams.servers.signature_cache(), self.upstreams.url(upstream));
        let run = reply.and_then(|reply| {
            let run = Run::check(from, &reply.body, &catalogue, signature_cache)?;
            // Retired keys could vouch for any blocks.
            let is_current = signature_cache.trust().is_current(run.newest.header());
            if is_current { Ok((run, reply.body)) } else { Err(Fault::Overtaken) }
        });
        let pause = match &run {
            Ok((run, _)) if !run.blocks.is_empty() => Duration::ZERO,
            Err(fault) if fault.is_lie() => {
                tracing::warn!(url, "an upstream's blocks were refused: {fault}");
                DISGRACE
            }
            Err(fault) if fault.is_other_version() => {
                tracing::warn!(url, "an upstream {fault}");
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
        self.catalogue.iter_mut().for_each(|known| *known = run.catalogue.clone());
        self.upstreams.quickest.set(upstream);
        Some((run, reply))
    }
}
