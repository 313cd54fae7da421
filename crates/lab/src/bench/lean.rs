//! What makes a lean load cheap: most of its proofs go unread, and its threads work in batches.
//!
//! Its clients are still the real ones, on the real transport, so they retry, hedge and connect as any other would. They
//! check each reply's certificate, lineage, time reading and age.

use super::Load;
use crate::openhand::{self, OpenhandError};
use parking_lot::{Mutex, RwLock};
use std::{
    collections::{BTreeMap, HashMap},
    io,
    sync::Arc,
    thread,
    time::Duration,
};
use tokio::runtime::{Builder, Runtime};
use troth_client::{Expected, Fault, LightClient, Question, Warrant};
use troth_model::{Catalogue, Height, Query};
use troth_verify::{Answer, AnswerBudget, CertifiedHeader, Rejection, ScanResults, Verified};

/// A thread that has run out of work sleeps this long before it looks for more. Waking for each packet costs more than
/// handling it. This adds about half as much to each round trip.
const NAP: Duration = Duration::from_millis(1);
/// This leaves a thread room for the retries of an overload.
const REQUESTS_PER_S_PER_THREAD: u64 = 800;
/// Each of a visitor's retries takes a new socket, and so does each call of its survey. A load that fell behind with those would
/// read its replies late, and so keep up an overload by itself.
const VISITORS_REQUESTS_PER_S_PER_THREAD: u64 = 100;
const HEIGHTS_KEPT: usize = 256;
const PLANS_KEPT: usize = 256;

/// Returns a runtime with only as many threads as this machine's share of `load` needs.
pub fn runtime(load: &Load) -> io::Result<Runtime> {
    let peak = load.schedule.stages.iter().map(|stage| stage.queries_per_s + stage.rows_per_s).max().unwrap_or(0);
    // An appeal's visitors share their connections to the cache.
    let has_many_sockets = load.setting.visits.is_some() && !load.setting.is_appeal;
    let per_thread = if has_many_sockets { VISITORS_REQUESTS_PER_S_PER_THREAD } else { REQUESTS_PER_S_PER_THREAD };
    let threads = (peak / load.setting.machines()).div_ceil(per_thread) as usize;
    let cores = thread::available_parallelism()?.get();
    Builder::new_multi_thread()
        .worker_threads(threads.clamp(1, cores))
        .on_thread_park(|| thread::sleep(NAP))
        .enable_all()
        .build()
}

/// Asks queries without reading their proofs.
///
/// A client accepts a reply only with something that the verifier has proven under its header. So the first reply under
/// each header is verified, and its results stand in for those of the later ones. They never leave this module.
#[derive(Default)]
pub struct Skimmer {
    stand_ins: Mutex<BTreeMap<Height, StandIn>>,
    /// The first queries that were asked, by their SQL. An appeal's questions are among them.
    planned: RwLock<HashMap<String, Arc<Query>>>,
}

struct StandIn {
    results: Verified<ScanResults>,
    proof_bytes: usize,
}

struct Skimmed<'a> {
    query: &'a Query,
    skimmer: &'a Skimmer,
}

impl Skimmer {
    /// Asks only for the first reply, since only its proofs would show that the answer needs another.
    pub async fn ask(&self, client: &LightClient, sql: &str) -> Result<Warrant, OpenhandError> {
        let query = &self.plan(client, sql)?;
        Ok(client.request_through_caches(Skimmed { query, skimmer: self }).await?.warrant)
    }

    fn plan(&self, client: &LightClient, sql: &str) -> Result<Arc<Query>, OpenhandError> {
        if let Some(query) = self.planned.read().get(sql) {
            return Ok(query.clone());
        }
        let answer = Answer::new(openhand::plan(client, sql)?, AnswerBudget::default());
        let query = Arc::new(answer.next_query().ok_or(OpenhandError::NotA("query of a table"))?.clone());
        if self.planned.read().len() < PLANS_KEPT {
            self.planned.write().insert(sql.into(), query.clone());
        }
        Ok(query)
    }

    /// There is none for a proof of under half the size, whose own results will be quicker to copy.
    fn stand_in(&self, header: &CertifiedHeader, proof_bytes: usize) -> Option<Verified<ScanResults>> {
        let stand_ins = self.stand_ins.lock();
        let kept = stand_ins.get(&header.header().height)?;
        let fits = kept.results.header().header() == header.header() && kept.proof_bytes <= 2 * proof_bytes;
        fits.then(|| kept.results.clone())
    }

    fn keep(&self, stand_in: StandIn) {
        let mut stand_ins = self.stand_ins.lock();
        stand_ins.insert(stand_in.results.header().header().height, stand_in);
        if stand_ins.len() > HEIGHTS_KEPT {
            stand_ins.pop_first();
        }
    }
}

impl Question for Skimmed<'_> {
    type Answer = ScanResults;

    const PATH: &'static str = Query::PATH;
    const IS_CACHEABLE: bool = true;

    fn query(&self) -> Query {
        self.query.query()
    }

    fn is_about_now(&self) -> bool {
        self.query.is_about_now()
    }

    fn expected(&self, catalogue: &Catalogue) -> Expected {
        self.query.expected(catalogue)
    }

    fn check(
        &self,
        header: &CertifiedHeader,
        catalogue: &Catalogue,
        proofs: &[u8],
    ) -> Result<Verified<ScanResults>, Rejection> {
        if let Some(results) = self.skimmer.stand_in(header, proofs.len()) {
            return Ok(results);
        }
        let results = Question::check(self.query, header, catalogue, proofs)?;
        self.skimmer.keep(StandIn { results: results.clone(), proof_bytes: proofs.len() });
        Ok(results)
    }

    fn settle(&self, results: &Verified<ScanResults>) -> Result<Height, Fault> {
        self.query.settle(results)
    }
}
