//! A witness keeps the newest certified header on its disk, and shows it to the validators, which it can so [veto](troth_node::veto).
//!
//! It makes only outgoing calls, and one kind of call both shows its header and fetches a later one. While new headers come, a
//! witness calls a few validators a second, in turn, and a mirror calls none, since it has its own. Once they stop, either calls
//! all validators twice a second. Calls overlap, so one that hangs at a machine without power delays no later one.
//! A witness that has a key also answers each halted validator's nonce with a testimony.

mod header_file;
mod testifier;

use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use std::{convert::Infallible, fmt, fs, path::Path, pin::pin, sync::Arc, time::Duration};
use tokio::{
    sync::Notify,
    time::{Instant, MissedTickBehavior, interval, sleep, timeout},
};
use troth_client::{Call, Servers};
use troth_model::{Network, SecretKey, wire};
use troth_node::{Service, history::FinalBlock, veto::Evidence};

use crate::{
    Error,
    api::WitnessReply,
    folder::{WITNESSED, cannot},
    lifecycle::supervisor::until_stopped,
    membership::roster::Roster,
    vote_record::Claim,
};
use header_file::HeaderFile;
use testifier::Testifier;

const TICK: Duration = Duration::from_millis(500);
/// A witness that has had no new header for this long takes the chain to be halted.
const STANDSTILL: Duration = Duration::from_millis(1500);
/// While the chain runs, it calls validators at one in so many ticks.
const TICKS_WHILE_RUNNING: u32 = 2;
/// In so many of those rounds it calls f + 1 validators. So liars cannot keep it from an honest one by doling out old headers.
const ROUNDS_TO_REACH_HONEST: usize = 3;
const CALL_TIME_MAX: Duration = Duration::from_secs(5);
/// How often a witness looks for validators that have moved or joined, unless it is shown a header of a later epoch.
const REFRESH_EVERY: Duration = Duration::from_secs(30);
const REFRESH_PAUSE_MIN: Duration = Duration::from_secs(1);
const LOG_EVERY: Duration = Duration::from_secs(15);

pub struct Witness {
    roster: Roster,
    file: HeaderFile,
    testifier: Option<Testifier>,
    /// What it calls itself if it is a mirror, which has the blocks of its header too.
    mirror: Option<String>,
    newest: Option<Evidence>,
    /// When it last got a new header. It has none from before its start.
    news_at: Option<Instant>,
    /// When it may next log a trouble.
    log_at: Instant,
    /// Notified when it is offered a header of an epoch that it does not know.
    later_epoch: Arc<Notify>,
}

/// Today's validators, and then all other servers that were ever listed, since a rollback can bring back one that has left.
struct Callees {
    network: Network,
    servers: Servers,
    /// The epoch that each has last named.
    epochs: Vec<Option<u64>>,
    /// Whose turn it is while the chain runs.
    next: usize,
}

type Exchange = BoxFuture<'static, Option<(String, WitnessReply)>>;

/// Runs a witness in `dir` until `stop` is ready. It must not be called from an async task.
pub fn run_witness(
    dir: &Path,
    network: &Network,
    key: Option<SecretKey>,
    stop: impl Future<Output = ()>,
) -> Result<(), Error> {
    fs::create_dir_all(dir).map_err(cannot("create", dir))?;
    let _claim = Claim::take(dir)?;
    let roster = Roster::open(dir, network)?;
    let testifier = key.map(|key| Testifier::open(dir, network.id, key)).transpose()?;
    let witness = Witness { testifier, ..Witness::open(dir, roster.clone())? };
    let later_epoch = witness.later_epoch.clone();
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build();
    tracing::info!("started");
    let work = async {
        tokio::select! {
            failure = witness.run(None) => failure,
            failure = follow_committee(&roster, &later_epoch) => failure,
        }
    };
    until_stopped(&runtime.map_err(Error::System)?, work, pin!(stop)).map_or(Ok(()), |Err(failure)| Err(failure))
}

/// Does for a witness's roster what a mirror's following does for its own.
async fn follow_committee(roster: &Roster, later_epoch: &Notify) -> Result<Infallible, Error> {
    let refresh = async || loop {
        roster.refresh().await;
        sleep(REFRESH_PAUSE_MIN).await;
        drop(timeout(REFRESH_EVERY, later_epoch.notified()).await);
    };
    loop {
        let everyone = roster.everyone()?;
        tokio::select! {
            () = refresh() => {}
            () = roster.finds_later_history(&everyone) => {}
            () = roster.clone().keep_adding_roots(everyone.clone()) => {}
        }
    }
}

impl Witness {
    pub fn open(dir: &Path, roster: Roster) -> Result<Self, Error> {
        let (file, newest) = HeaderFile::open(dir, WITNESSED, roster.trust().id())?;
        Ok(Self {
            roster,
            file,
            testifier: None,
            mirror: None,
            newest,
            news_at: None,
            log_at: Instant::now(),
            later_epoch: Arc::default(),
        })
    }

    pub fn newest(&self) -> Option<&Evidence> {
        self.newest.as_ref()
    }

    /// Witnesses the headers of the mirror that has this `service`.
    pub async fn run_beside(mut self, service: Service) {
        self.mirror = Some(self.file.place());
        let Err(failure) = self.run(Some(service)).await;
        tracing::error!("this mirror is no witness: {failure}");
    }

    async fn run(mut self, mirror: Option<Service>) -> Result<Infallible, Error> {
        let (mut ticks, mut tick, began) = (interval(TICK), 0, Instant::now());
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut callees, mut exchanges) = (Callees::new(&self.roster)?, FuturesUnordered::<Exchange>::new());
        loop {
            tokio::select! {
                biased;
                _ = ticks.tick() => tick = (tick + 1) % TICKS_WHILE_RUNNING,
                Some(ended) = exchanges.next() => {
                    if let Some((url, reply)) = ended {
                        let nonce = reply.nonce;
                        self.hear(&mut callees, &url, reply);
                        exchanges.extend(nonce.and_then(|nonce| self.testify(&callees, &url, nonce)));
                    }
                    continue;
                }
            }
            if let Some(Ok(newest)) = mirror.as_ref().map(|service| service.states.newest()) {
                self.take(newest.evidence());
            }
            if callees.network != self.roster.network() {
                callees = Callees::new(&self.roster)?;
            }
            let called = self.whom_to_call(&mut callees, tick);
            exchanges.extend(called.into_iter().map(|server| self.call(&callees, server)));
            if let Err(failure) = self.save().await {
                self.warn(format_args!("this witness would forget its header at a restart: {failure}"));
            }
            if mirror.is_none() && self.news_at.unwrap_or(began).elapsed() > LOG_EVERY {
                self.warn(format_args!(
                    "this witness gets no new header. The chain has halted, or is out of its reach"
                ));
            }
        }
    }

    async fn save(&mut self) -> Result<(), Error> {
        let Some(newest) = &self.newest else { return Ok(()) };
        self.file.keep(newest).await?;
        match &mut self.testifier {
            Some(testifier) => testifier.save().await,
            None => Ok(()),
        }
    }

    /// The places of the servers that it calls at this tick.
    fn whom_to_call(&self, callees: &mut Callees, tick: u32) -> Vec<usize> {
        let is_running = self.news_at.is_some_and(|at| at.elapsed() < STANDSTILL);
        if self.mirror.is_some() && (is_running || self.newest.is_none()) || is_running && tick > 0 {
            return Vec::new();
        } else if !is_running {
            return Vec::from_iter(0..callees.epochs.len());
        }
        let committee = callees.servers.signature_cache().listed().committee();
        let (first, count) = (callees.next, (committee.faults() + 1).div_ceil(ROUNDS_TO_REACH_HONEST));
        let validators = committee.0.len().min(callees.epochs.len());
        callees.next = (first + count) % validators;
        (first..first + count).map(|place| place % validators).collect()
    }

    /// A validator can check only the certificates of its own epoch, so one of an earlier epoch is shown how that ended.
    fn call(&self, callees: &Callees, server: usize) -> Exchange {
        let trust = self.roster.trust();
        let end = callees.epochs[server].and_then(|epoch| trust.proof(epoch)).cloned();
        let end = end.map(|proof| Evidence { header: proof.header, certificate: proof.certificate, mirror: None });
        let evidence = end.or_else(|| self.newest.clone()).map(|one| Evidence { mirror: self.mirror.clone(), ..one });
        let call = Call::new(server, "/v1/witness".into(), wire::encode(&evidence));
        let (call, servers) = (Call { bytes_max: Evidence::BYTES_MAX, ..call }, callees.servers.clone());
        let exchange = async move {
            let body = timeout(CALL_TIME_MAX, servers.send(call)).await.ok()?.ok()?.body;
            let reply = wire::decode(&body, Evidence::BYTES_MAX, "reply to a witness").ok()?;
            Some((servers.urls().nth(server)?.into(), reply))
        };
        exchange.boxed()
    }

    fn testify(&self, callees: &Callees, url: &str, nonce: u64) -> Option<Exchange> {
        let testimony = self.testifier.as_ref()?.testify(nonce, self.newest.as_ref()?)?;
        let (server, servers) = (callees.servers.urls().position(|known| known == url)?, callees.servers.clone());
        let call = Call {
            bytes_max: Evidence::BYTES_MAX,
            ..Call::new(server, "/v1/testimony".into(), wire::encode(&testimony))
        };
        Some(async move { timeout(CALL_TIME_MAX, servers.send(call)).await }.map(|_| None).boxed())
    }

    fn hear(&mut self, callees: &mut Callees, url: &str, reply: WitnessReply) {
        let trust = self.roster.trust();
        if let Some(server) = callees.servers.urls().position(|known| known == url) {
            callees.epochs[server] = reply.epoch;
        }
        if let Some(own) = self.newest.as_ref().map(|own| own.header.height).filter(|_| reply.is_vetoed) {
            let held = if self.mirror.is_some() { "mirror has the writes" } else { "witness has seen the headers" };
            self.warn(format_args!(
                "the validator at {url} says that it lacks confirmed blocks, as after a rollback. This {held} up to block \
                 {own}. Keep its folder, and see docs/halts.md"
            ));
        }
        // A mirror shows only what it has the blocks of.
        let Some(offered) = reply.newest.filter(|offered| self.mirror.is_none() && self.is_later(offered)) else {
            return;
        };
        if offered.header.epoch > trust.epoch() {
            self.later_epoch.notify_one();
        } else if trust.certify(offered.header.clone(), &offered.certificate).is_ok() {
            if let Some(testifier) = self.testifier.as_mut().filter(|_| reply.is_running) {
                testifier.watch(&offered);
            }
            self.take(offered);
        }
    }

    /// A second history may be lower than the first, but has later dates.
    fn is_later(&self, offered: &Evidence) -> bool {
        self.newest.as_ref().is_none_or(|own| own.header.time < offered.header.time)
    }

    /// Takes a certified header, if it is later than its own.
    fn take(&mut self, offered: Evidence) {
        if !self.is_later(&offered) {
            return;
        }
        if let Some(own) = self.newest.as_ref().and_then(|own| FinalBlock::of(&own.header))
            && own.conflicts_with(&offered.header)
        {
            tracing::error!(
                "the validators have gone on from before block {}, which was confirmed. Unless their operators have declared a \
                 restart, a rollback has lost writes. This witness protects the new history from now on",
                own.height
            );
        }
        (self.newest, self.news_at) = (Some(Evidence { mirror: None, ..offered }), Some(Instant::now()));
    }

    fn warn(&mut self, trouble: fmt::Arguments) {
        if Instant::now() >= self.log_at {
            self.log_at = Instant::now() + LOG_EVERY;
            tracing::warn!("{trouble}");
        }
    }
}

impl Callees {
    fn new(roster: &Roster) -> Result<Self, Error> {
        let (network, servers) = (roster.network(), roster.everyone()?);
        let epochs = vec![None; servers.urls().len()];
        Ok(Self { network, epochs, servers, next: 0 })
    }
}
