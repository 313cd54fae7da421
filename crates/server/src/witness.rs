//! A witness keeps the newest certified header on its disk, and shows it to the validators, which it can so [veto](troth_node::veto).
//!
//! It makes only outgoing calls, and one kind of call both shows its header and fetches a later one. While new headers come, a
//! witness calls a few validators a second, in turn, and a mirror calls none, since it has its own. Once they stop, either calls
//! all validators twice a second. Calls overlap, so one that hangs at a machine without power delays no later one.
//! A witness that has a key also answers each halted validator's nonce with a testimony.

mod header_file;
mod testifier;
mod witnessed;

use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use std::{convert::Infallible, fmt, fs, path::Path, pin::pin, sync::Arc, time::Duration};
use tokio::{
    sync::Notify,
    time::{Instant, MissedTickBehavior, interval, sleep, timeout},
};
use troth_client::{Call, Servers};
use troth_model::{EpochProof, Network, SecretKey, wire};
use troth_node::{Service, history::FinalBlock, veto::Evidence};
use troth_verify::TrustAnchor;

use crate::{
    Error, api::WitnessReply, folder::cannot, lifecycle::supervisor::until_stopped, membership::roster::Roster,
    vote_record::Claim,
};
use testifier::Testifier;
use witnessed::{Witnessed, holds_under};

const TICK: Duration = Duration::from_millis(500);
/// A witness that has had no new header for this long takes the chain to be halted.
const STANDSTILL: Duration = Duration::from_millis(1500);
/// While the chain runs, it calls validators at one in so many ticks.
const TICKS_WHILE_RUNNING: usize = 2;
/// In so many of those rounds it calls f + 1 validators. So liars cannot keep it from an honest one by doling out old headers.
const ROUNDS_TO_REACH_HONEST: usize = 3;
const CALL_TIME_MAX: Duration = Duration::from_secs(5);
/// How often a witness looks for validators that have moved or joined, unless it is shown a header of a later epoch.
const REFRESH_EVERY: Duration = Duration::from_secs(30);
const REFRESH_PAUSE_MIN: Duration = Duration::from_secs(1);
const LOG_EVERY: Duration = Duration::from_secs(15);

pub struct Witness {
    roster: Roster,
    witnessed: Witnessed,
    testifier: Option<Testifier>,
    /// What it calls itself if it is a mirror, which has the blocks of its header too.
    mirror: Option<String>,
    /// How many ticks it has had, by which it takes the network's restarts in turn.
    ticks: usize,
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
    let refresh = async || {
        roster.refresh().await;
        loop {
            sleep(REFRESH_PAUSE_MIN).await;
            drop(timeout(REFRESH_EVERY, later_epoch.notified()).await);
            roster.keep_up().await;
        }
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
        Ok(Self {
            witnessed: Witnessed::open(dir, &roster.trust())?,
            roster,
            testifier: None,
            mirror: None,
            ticks: 0,
            news_at: None,
            log_at: Instant::now(),
            later_epoch: Arc::default(),
        })
    }

    pub fn newest(&self) -> Option<&Evidence> {
        self.witnessed.newest()
    }

    /// Witnesses the headers of the mirror that has this `service`.
    pub async fn run_beside(mut self, service: Service) {
        self.mirror = Some(self.witnessed.place());
        let Err(failure) = self.run(Some(service)).await;
        tracing::error!("this mirror is no witness: {failure}");
    }

    async fn run(mut self, mirror: Option<Service>) -> Result<Infallible, Error> {
        let (mut ticks, began) = (interval(TICK), Instant::now());
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut callees, mut exchanges) = (Callees::new(&self.roster)?, FuturesUnordered::<Exchange>::new());
        loop {
            tokio::select! {
                biased;
                _ = ticks.tick() => self.ticks += 1,
                Some(ended) = exchanges.next() => {
                    if let Some((url, reply)) = ended {
                        let nonce = reply.nonce;
                        self.hear(&mut callees, &url, reply);
                        exchanges.extend(nonce.and_then(|nonce| self.testify(&callees, &url, nonce)));
                    }
                    continue;
                }
            }
            if let Some(Ok(newest)) = mirror.as_ref().map(|service| service.states.newest())
                && self.witnessed.is_before(&newest.evidence(), &self.roster.trust(), true)
            {
                self.take(newest.evidence(), self.roster.trust());
            }
            if callees.network != self.roster.network() {
                callees = Callees::new(&self.roster)?;
            }
            for server in self.whom_to_call(&mut callees) {
                let shown = self.what_to_show(callees.epochs[server]);
                exchanges.extend(shown.into_iter().map(|evidence| self.call(&callees, server, evidence)));
            }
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
        self.witnessed.save().await?;
        match &mut self.testifier {
            Some(testifier) => testifier.save().await,
            None => Ok(()),
        }
    }

    fn is_running(&self) -> bool {
        self.news_at.is_some_and(|at| at.elapsed() < STANDSTILL)
    }

    /// The places of the servers that it calls at this tick.
    fn whom_to_call(&self, callees: &mut Callees) -> Vec<usize> {
        let (is_running, tick) = (self.is_running(), self.ticks % TICKS_WHILE_RUNNING);
        if self.mirror.is_some() && (is_running || self.newest().is_none()) || is_running && tick > 0 {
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

    /// A validator cannot check the certificates of later epochs, so one of an earlier `epoch` is shown how that ended. Its epoch
    /// may also be of a history that was given up, so in a halt it is shown the earlier restarts too, one at each tick.
    fn what_to_show(&self, epoch: Option<u64>) -> Vec<Option<Evidence>> {
        let trust = self.witnessed.longest(self.roster.trust());
        let show = |proof: &EpochProof| {
            Some(Evidence { header: proof.header.clone(), certificate: proof.certificate.clone(), mirror: None })
        };
        let end = epoch.and_then(|epoch| trust.proof(epoch)).and_then(show);
        let is_earlier_restart = |proof: &&EpochProof| Some(proof.header.epoch) < epoch && proof.header.is_restart();
        let mut shown = vec![end.or_else(|| self.newest().cloned())];
        if !self.is_running() {
            let restarts = Vec::from_iter(trust.proofs().iter().filter(is_earlier_restart));
            shown.extend(restarts.get(self.ticks % restarts.len().max(1)).copied().map(show));
        }
        shown
    }

    fn call(&self, callees: &Callees, server: usize, evidence: Option<Evidence>) -> Exchange {
        let evidence = evidence.map(|one| Evidence { mirror: self.mirror.clone(), ..one });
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
        let testimony = self.testifier.as_ref()?.testify(nonce, self.newest()?)?;
        let (server, servers) = (callees.servers.urls().position(|known| known == url)?, callees.servers.clone());
        let call = Call {
            bytes_max: Evidence::BYTES_MAX,
            ..Call::new(server, "/v1/testimony".into(), wire::encode(&testimony))
        };
        Some(async move { timeout(CALL_TIME_MAX, servers.send(call)).await }.map(|_| None).boxed())
    }

    fn hear(&mut self, callees: &mut Callees, url: &str, reply: WitnessReply) {
        let trust = self.roster.trust();
        let server = callees.servers.urls().position(|known| known == url);
        if let Some(server) = server {
            callees.epochs[server] = reply.epoch;
        }
        if let Some(own) = self.newest().map(|own| own.header.height).filter(|_| reply.is_vetoed) {
            let held = if self.mirror.is_some() { "mirror has the writes" } else { "witness has seen the headers" };
            self.warn(format_args!(
                "the validator at {url} says that it lacks confirmed blocks, as after a rollback. This {held} up to block \
                 {own}. Keep its folder, and see docs/halts.md"
            ));
        }
        // A mirror shows only what it has the blocks of.
        let Some(offered) = reply.newest.filter(|_| self.mirror.is_none()) else { return };
        if offered.header.epoch > trust.epoch() {
            return self.later_epoch.notify_one();
        }
        if self.witnessed.is_before(&offered, &trust, reply.is_running) {
            if !holds_under(&trust, &offered) {
                return;
            }
            self.take(offered, trust.clone());
        }
        if reply.is_running
            && let (Some(testifier), Some(server), Some(newest)) =
                (&mut self.testifier, server, self.witnessed.newest())
        {
            testifier.watch(server, newest, &trust);
        }
    }

    /// Takes a later header than its own, which is certified under `trust`.
    fn take(&mut self, offered: Evidence, trust: Arc<TrustAnchor>) {
        if let Some(own) = self.newest().and_then(|own| FinalBlock::of(&own.header))
            && own.conflicts_with(&offered.header)
        {
            tracing::error!(
                "the validators have gone on from before block {}, which was confirmed. Unless their operators have declared a \
                 restart, a rollback has lost writes. This witness protects the new history from now on",
                own.height
            );
        }
        self.witnessed.replace(Evidence { mirror: None, ..offered }, trust);
        self.news_at = Some(Instant::now());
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
