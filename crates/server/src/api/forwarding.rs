//! A validator that lags passes a request on to a peer that does not, so that a client which reaches no other is answered.
//!
//! Only a client's repeated call is passed on, to one peer, and as a first call, which no peer passes on further. The peer
//! does the work that this server would have done. The reply is verified first, since a client would take this server for
//! the liar. Another peer is tried only if the first has wasted so much time that the client could not afford f of those.
//! Such calls are slow and follow one another, so forwarding cannot multiply a load.
//!
//! The exception is a page that is cut short. A true page with a bad cursor can turn the rest of an answer into a full scan,
//! and the client, which sees only this server, can get no second opinion. So this server gets them: see [`Cut`].

use arc_swap::ArcSwap;
use axum::body::Bytes;
use parking_lot::Mutex;
use std::{
    sync::{Arc, atomic::AtomicUsize},
    time::Duration,
};
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::{Instant, timeout},
};
use troth_client::{Call, Fault, Servers, SignatureCache};
use troth_model::{
    Catalogue, EpochConfig, Freshness, Hash, MessageError, Order, Reply, Request, Submission, Timestamp, system,
};
use troth_verify::{Rejection, ScanResults};

use super::{EncodedRequest, worker_pools::WorkerPools};
use crate::{
    host::sockets,
    transport::admission::{fair_queue::Source, scheduler::Caller},
};
use troth_node::{Refusal, Service, states::LAG_MAX};

/// All the time that one peer has. Three slow ones in a row must leave time for honest ones within [`Call::TIME_MAX`].
const PEER_WAIT: Duration = Duration::from_secs(4);
/// After a failure that took less, the client has time to call again.
const SLOW_FAILURE: Duration = Duration::from_secs(1);
/// After a query, a peer rests for this many times as long as it took, if others can be asked.
const REST_FACTOR: u32 = 8;
const TURN_WAIT: Duration = Duration::from_secs(1);
/// A peer that has failed is asked only as a last resort for so long.
const AVOIDED_FOR: Duration = Duration::from_secs(60);
/// Queries and writes each have so many calls at once, since a write's is held until it has a receipt.
const CALLS_MAX: usize = 16;
/// One call at a time may bring more.
const SMALL_REPLY_BYTES: usize = 128 << 10;
/// A whole page that got this far needs no second opinion, if it goes on in the same order as the last.
const PAGE_PROGRESS_BYTES_MIN: usize = 256 << 10;
/// Addresses share so many lines by chance.
const LINES: usize = 1024;

pub struct Forwarder {
    /// The validators, by their numbers in the newest epoch.
    peers: Arc<ArcSwap<Servers>>,
    queries: Calls,
    writes: Calls,
    large: Semaphore,
    /// By peer.
    history: Mutex<Vec<History>>,
}

#[derive(Clone, Copy, Default)]
struct History {
    asked: Option<Instant>,
    failed: Option<Instant>,
    queries_under_way: usize,
    rests_until: Option<Instant>,
}

/// A query to one peer. It is counted until it ends or is dropped, which happens if its client hangs up.
struct UnderWay<'a> {
    history: &'a Mutex<Vec<History>>,
    peer: usize,
    called: Instant,
    took: Option<Duration>,
}

/// A peer's reply, which nothing has checked.
struct Fetched<'a> {
    body: Result<Bytes, Fault>,
    /// Without the wait for `large_turn`, which is not the peer's fault.
    took: Duration,
    large_turn: Option<SemaphorePermit<'a>>,
}

/// Addresses take turns at these, so one that floods leaves each other address as many as it gets itself.
struct Calls {
    free: Semaphore,
    /// Only the first of each line waits for a free call.
    lines: Vec<Semaphore>,
}

/// How a peer has cut a page short. The page is passed on once f other peers have cut it no better, since then an honest
/// one has. Only the first page of an honest answer usually needs that.
struct Cut {
    /// Of each scan's cursor, if it has one.
    orders: Vec<Option<Order>>,
    progress_bytes: usize,
}

impl Cut {
    /// `None` if the reply is whole, or goes well on along cursors that the client has already.
    fn if_doubtful(request: &Request, ScanResults { pieces, .. }: &ScanResults) -> Option<Self> {
        let orders = Vec::from_iter(pieces.iter().map(|piece| Some(piece.end.as_ref()?.order.clone())));
        let progress_bytes = pieces.iter().map(|piece| piece.cost.progress_bytes).sum();
        let goes_on = orders.iter().zip(&request.query.scans).all(|(order, scan)| {
            order.as_ref().is_none_or(|order| scan.after.last().is_some_and(|last| last.order == *order))
        });
        let gets_far = progress_bytes >= PAGE_PROGRESS_BYTES_MIN >> request.page_halvings;
        let is_plain = orders.iter().all(Option::is_none) || goes_on && gets_far;
        (!is_plain).then_some(Self { orders, progress_bytes })
    }

    /// Honest peers may be at different heights, and cut at slightly different places.
    fn is_as_good_as(&self, other: &Self) -> bool {
        self.orders == other.orders && 2 * self.progress_bytes >= other.progress_bytes
    }
}

impl Calls {
    fn new(count: usize) -> Self {
        Self { free: Semaphore::new(count), lines: Vec::from_iter((0..LINES).map(|_| Semaphore::new(1))) }
    }

    async fn acquire(&self, source: Source) -> Option<SemaphorePermit<'_>> {
        let _first = self.lines[source.number() % LINES].acquire().await.ok()?;
        self.free.acquire().await.ok()
    }
}

impl Forwarder {
    /// The calls must carry no credential, or peers would serve them as a state sync, from a state of any age.
    pub fn new(peers: &Servers) -> Self {
        let (count, sockets) = (peers.urls().len(), sockets::for_forwarding());
        let calls = (sockets / 4).clamp(1, CALLS_MAX);
        Self {
            peers: ArcSwap::from_pointee(apart(peers)).into(),
            queries: Calls::new(calls),
            writes: Calls::new(calls),
            large: Semaphore::new(1),
            history: vec![History::default(); count.max(EpochConfig::SERVERS_MAX)].into(),
        }
    }

    /// Returns the function by which it is told of a new committee or of new addresses.
    pub fn updater(&self) -> impl Fn(&Servers) + use<> {
        let peers = self.peers.clone();
        move |new| peers.store(apart(new).into())
    }

    /// Returns a peer's reply to `request`, without a time reading, under a header that is hardly older than the newest.
    /// The peer is first offered the `transaction`, if there is one.
    pub async fn ask(
        &self,
        service: &Service,
        (worker_pools, caller): (&WorkerPools, &Caller),
        request: &EncodedRequest,
        transaction: Option<&[u8]>,
    ) -> Option<Vec<u8>> {
        let turns = if transaction.is_some() { &self.writes } else { &self.queries };
        let _turn = timeout(TURN_WAIT, turns.acquire(caller.source)).await.ok()??;
        let faults = self.peers.load().signature_cache().trust().committee().faults();
        let earliest = || Timestamp(service.status.certified_time().0.saturating_sub(LAG_MAX.as_millis() as u64));
        let ask = |peer| self.ask_peer(peer, earliest(), service, (worker_pools, caller), request, transaction);
        let (mut asked, mut cuts) = (Vec::new(), Vec::<(usize, Cut)>::new());
        loop {
            let mut peers = service.status.peers_at(earliest());
            peers.retain(|&peer| !asked.contains(&peer) && (cuts.is_empty() || !self.is_avoided(peer)));
            let Some(peer) = self.choose(&peers, transaction.is_none()) else { break };
            asked.push(peer);
            let called = Instant::now();
            match ask(peer).await {
                Some((reply, None)) => return Some(reply),
                Some((reply, Some(cut))) => {
                    if cuts.iter().filter(|(_, other)| cut.is_as_good_as(other)).count() >= faults {
                        return Some(reply);
                    }
                    cuts.push((peer, cut));
                }
                None if cuts.is_empty() && (called.elapsed() < SLOW_FAILURE || asked.len() > faults) => return None,
                None => {}
            }
        }
        // Honest peers may disagree on the best index, or too few may be in reach. There is no memory to keep the pages.
        let &(furthest, _) = cuts.iter().max_by_key(|(_, cut)| cut.progress_bytes)?;
        Some(ask(furthest).await?.0)
    }

    async fn ask_peer(
        &self,
        peer: usize,
        earliest: Timestamp,
        service: &Service,
        (worker_pools, caller): (&WorkerPools, &Caller),
        request: &EncodedRequest,
        transaction: Option<&[u8]>,
    ) -> Option<(Vec<u8>, Option<Cut>)> {
        let own = service.states.latest().ok()?.1.catalogue().hash();
        let call = || Ok(call_for(peer, request.decode()?, own, transaction));
        // A write's call is held until there is a receipt, so its time says nothing of the peer.
        let query = transaction.is_none().then(|| UnderWay::new(&self.history, peer));
        let Fetched { body, took, large_turn } = self.fetch(call, query.is_some()).await;
        if let Some(mut query) = query {
            query.took = Some(took);
        }
        if body == Err(Fault::OverShare) {
            return None;
        }
        let mut reply = None;
        if let Ok(body) = body {
            let (peers, request, own) = (self.peers.load_full(), request.clone(), service.states.latest().ok()?.1);
            let check =
                move || Ok(checked(peers.signature_cache(), own.catalogue(), &request.decode()?, earliest, &body));
            let checked: Result<_, Refusal> = if large_turn.is_some() {
                worker_pools.run_costly(caller, check).await
            } else {
                worker_pools.run(caller, 0, check).await
            };
            reply = checked.ok()?;
        }
        if reply.is_none() {
            self.history.lock()[peer].failed = Some(Instant::now());
        }
        reply
    }

    fn is_avoided(&self, peer: usize) -> bool {
        self.history.lock().get(peer).is_none_or(History::is_avoided)
    }

    /// The peers take turns, so that none bears all the load, and no liar spoils every page of an answer. A slow one has
    /// fewer turns at queries, or liars could keep all others' large replies waiting.
    fn choose(&self, current: &[usize], is_query: bool) -> Option<usize> {
        let (mut history, now) = (self.history.lock(), Instant::now());
        let order = |&peer: &usize| {
            let History { asked, queries_under_way, rests_until, .. } = history[peer];
            // A query that is under way may yet take all its time.
            let rests_until = rests_until.max((queries_under_way > 0).then(|| now + REST_FACTOR * PEER_WAIT));
            (history[peer].is_avoided(), rests_until.filter(|&until| is_query && until > now), asked)
        };
        let count = history.len().min(self.peers.load().urls().len());
        let peer = current.iter().copied().filter(|&peer| peer < count).min_by_key(order)?;
        history[peer].asked = Some(now);
        Some(peer)
    }

    /// A large reply waits unread for its turn, and fails as [`Fault::OverShare`] if that does not come. If it were asked for
    /// again, a liar would have its time twice.
    async fn fetch(&self, call: impl Fn() -> Result<Call, MessageError>, may_be_large: bool) -> Fetched<'_> {
        let (called, unread) = (Instant::now(), &AtomicUsize::new(0));
        let peers = self.peers.load_full();
        // The committee may have shrunk since the peer was chosen.
        let call = || match call().map_err(Rejection::from)? {
            call if call.server < peers.urls().len() => Ok(call),
            _ => Err(Fault::Dropped),
        };
        let mut reply = None;
        let small = async {
            let begun = match peers.begin(call()?).await {
                Err(Fault::WasIdle) => peers.begin(call()?).await,
                begun => begun,
            };
            reply.insert(begun?).receive(SMALL_REPLY_BYTES, unread).await
        };
        let mut ending = timeout(PEER_WAIT, small).await.unwrap_or(Err(Fault::Silent));
        let (mut took, mut large_turn) = (called.elapsed(), None);
        if let (Err(Fault::Endless), Some(reply), true) = (&ending, &mut reply, may_be_large) {
            large_turn = timeout(PEER_WAIT, self.large.acquire()).await.ok().and_then(Result::ok);
            ending = Err(Fault::OverShare);
            if large_turn.is_some() {
                let (resumed, rest) = (Instant::now(), reply.receive(Reply::BYTES_MAX, unread));
                ending = timeout(PEER_WAIT.saturating_sub(took), rest).await.unwrap_or(Err(Fault::Silent));
                took += resumed.elapsed();
            }
        }
        Fetched { body: ending.map(|delivery| delivery.body), took, large_turn }
    }
}

impl<'a> UnderWay<'a> {
    fn new(history: &'a Mutex<Vec<History>>, peer: usize) -> Self {
        history.lock()[peer].queries_under_way += 1;
        Self { history, peer, called: Instant::now(), took: None }
    }
}

impl Drop for UnderWay<'_> {
    fn drop(&mut self) {
        let took = self.took.unwrap_or(self.called.elapsed()).min(PEER_WAIT);
        let history = &mut self.history.lock()[self.peer];
        history.queries_under_way -= 1;
        history.rests_until = history.rests_until.max(Some(Instant::now() + REST_FACTOR * took));
    }
}

impl History {
    fn is_avoided(&self) -> bool {
        self.failed.is_some_and(|at| at.elapsed() < AVOIDED_FOR)
    }
}

fn apart(peers: &Servers) -> Servers {
    peers.apart(sockets::for_forwarding() / 2 / peers.urls().len())
}

/// This server adds the time reading itself. It can check the proofs only by its own catalogue, or by one in the reply.
fn call_for(peer: usize, request: Request, own_catalogue: Hash, transaction: Option<&[u8]>) -> Call {
    let catalogue = if request.catalogue == own_catalogue { own_catalogue } else { Hash::default() };
    let request = Request { freshness: Freshness::Known, catalogue, ..request };
    match transaction {
        None => Call::new(peer, "/v1/query".into(), request.encode()),
        Some(transaction) => {
            Call::new(peer, "/v1/submit".into(), Submission { transaction: transaction.into(), request }.encode())
        }
    }
}

/// Makes every check by which a client could find a lie, and returns only what has been checked.
fn checked(
    signature_cache: &SignatureCache,
    own_catalogue: &Catalogue,
    request: &Request,
    earliest: Timestamp,
    body: &[u8],
) -> Option<(Vec<u8>, Option<Cut>)> {
    let reply = Reply::decode(body).ok()?;
    let (certified, trust) = (signature_cache.certify_reply(&reply).ok()?, signature_cache.trust());
    if !trust.is_current(&reply.header) || reply.header.height < request.floor || reply.header.time < earliest {
        return None;
    }
    let catalogue = match reply.catalogue {
        [] if request.catalogue == own_catalogue.hash() => own_catalogue,
        bytes => &troth_verify::catalogue(&certified, bytes).ok()?,
    };
    let mut lineage: &[u8] = &[];
    if request.catching_up && reply.header.needs_lineage_to(request.floor) {
        troth_verify::past_header(request.floor, &certified, catalogue, reply.lineage).ok()?;
        lineage = reply.lineage;
    }
    let cut = match troth_verify::verify(&request.query, &certified, catalogue, reply.proofs) {
        // A client's lookup of a receipt, a header or a key must come whole.
        Ok(findings) => {
            let is_lookup = matches!(&request.query.scans[..], [scan] if scan.table <= system::keys::TABLE);
            if is_lookup && findings.pieces[0].end.is_some() && findings.pieces[0].rows.len() <= 1 {
                return None;
            }
            Cut::if_doubtful(request, &findings)
        }
        Err(Rejection::BeforeFounding) => None,
        Err(_) => return None,
    };
    // The certificate in the reply was not read if the header was known.
    let epochs = Reply::fit_epochs(trust.proofs().iter().skip_while(|proof| proof.header.epoch < request.epoch));
    let certificate = certified.certificate();
    Some((Reply { reading: None, epochs: &epochs, certificate, lineage, ..reply }.encode(), cut))
}

#[test]
fn one_address_that_floods_does_not_take_every_call() {
    use futures::FutureExt;
    let calls = Calls::new(1);
    let mut held = calls.acquire(Source::numbered(1)).now_or_never().flatten();
    let sources = [1; 100].into_iter().chain([2]);
    let mut waiting = Vec::from_iter(sources.map(|number| (number, calls.acquire(Source::numbered(number)).boxed())));
    assert!(held.is_some() && waiting.iter_mut().all(|(_, call)| call.now_or_never().is_none()));
    let served = [(); 3].map(|()| {
        held = None;
        let place = waiting.iter_mut().position(|(_, call)| {
            held = call.now_or_never().flatten();
            held.is_some()
        });
        waiting.remove(place.expect("a call is free")).0
    });
    assert_eq!(served, [1, 2, 1]);
}
