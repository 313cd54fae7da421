//! What a server offers clients, whatever the transport. Nothing here waits for a block's execution.

pub mod proof_cache;
pub(crate) mod receipt_waiters;

use arc_swap::ArcSwapOption;
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};
use tokio::sync::{Notify, mpsc, oneshot};
use troth_client::Restore;
use troth_database::{Budget, Inadmissible, ProveError, Signer, State};
use troth_model::{
    BacklogProof, Hash, Header, Height, Malformed, Moment, Nonce, PublicKey, Reply, Request, SignedTransaction,
    TimeReading, Timestamp, TransactionId, wire,
};
use troth_trie::StoreError;

use crate::{
    consensus::Anchor,
    execution::ExecutedBlocks,
    feed::Feed,
    mempool::{Added, Mempool, backlog_notes::BacklogNotes},
    signatures,
    timekeeper::{StampRequest, WISHES_MAX},
};
use proof_cache::ProofCache;
use receipt_waiters::ReceiptWaiters;

/// How many transactions may wait for gossip to take them.
const NEWS_MAX: usize = 16_384;
/// A server whose [`Service::lag`] is greater is behind.
pub const LAG_MAX: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct Service(Arc<Shared>);

struct Shared {
    network: Hash,
    newest: ArcSwapOption<Newest>,
    /// Until there is a `newest`, the newest certified state, however old. Only validators are served from it.
    stale: ArcSwapOption<Newest>,
    /// A validator's newest state, which may have no certificate. A mirror keeps none.
    executed: ArcSwapOption<(Header, State)>,
    executed_blocks: ExecutedBlocks,
    /// The date of the newest header that a quorum is known to have signed.
    certified_time: AtomicU64,
    /// By peer, the date of the header that it last claimed to have signed.
    peers_signed: Mutex<BTreeMap<usize, Timestamp>>,
    /// The last view in which a validator may not vote. It is the greatest until its engine starts, and 0 at a mirror.
    silent_through: AtomicU64,
    /// Whether this is a validator that has not voted since it started.
    is_yet_to_vote: AtomicBool,
    restore: ArcSwapOption<Restore>,
    is_stuck: AtomicBool,
    anchor: ArcSwapOption<Anchor>,
    /// The first state, which validators are offered until this server knows of a certificate.
    first: ArcSwapOption<(Anchor, State)>,
    far_behind: ArcSwapOption<Position>,
    clock_error_ms: ArcSwapOption<i64>,
    cannot_stamp: AtomicBool,
    was_link_full: AtomicBool,
    advanced: Notify,
    mempool: Mempool,
    backlog_notes: BacklogNotes,
    feed: Feed,
    /// Each header has one that is made from it.
    proofs: ProofCache,
    receipt_waiters: ReceiptWaiters,
    news: mpsc::Sender<SignedTransaction>,
    wishes: mpsc::Sender<StampRequest>,
    failures: mpsc::Sender<StoreError>,
}

/// The other ends of a service's queues.
pub struct Inbox {
    pub news: mpsc::Receiver<SignedTransaction>,
    pub wishes: mpsc::Receiver<StampRequest>,
    pub failures: mpsc::Receiver<StoreError>,
}

/// What answers come from: the newest state for whose header this server has a certificate.
pub struct Newest {
    pub header: Header,
    pub state: State,
    /// By the real clock, also in a simulation, so it serves only for the status.
    pub published: Instant,
    /// The header and certificate, encoded once for all replies.
    head: Vec<u8>,
    proofs: ProofCache,
}

/// The verdict that a transaction may be included, as far as that can be told without its signature.
#[derive(Clone, Copy)]
pub(crate) struct Screened {
    signer: Signer,
    /// The state that gave it was at this height or above.
    height: Height,
}

/// How far a replay has come.
#[derive(Clone, Copy, Debug)]
pub struct Position {
    pub height: Height,
    pub versions: u64,
}

/// Why a server did not do as it was asked. It proves nothing: another server may do it.
#[derive(Debug, thiserror::Error)]
pub enum Refusal {
    #[error(transparent)]
    Malformed(#[from] Malformed),
    #[error("the request is over {0} bytes; split it")]
    TooLarge(usize),
    #[error("the signature is not the signer's, or was made for another network")]
    BadSignature,
    #[error(transparent)]
    Inadmissible(Inadmissible),
    #[error("the query cannot be answered: {0}")]
    Unanswerable(&'static str),
    #[error("this server has no room for this now; try again soon, or ask another")]
    Busy,
    /// It carries an encoded [`BacklogProof`] if enough validators say the same, and otherwise no bytes.
    #[error("the network is overloaded with this member's writes; try again in a while")]
    Overloaded { proof: Vec<u8> },
    #[error("the validators have not taken the transaction; try again soon, or ask another")]
    NotTaken,
    #[error("this server has not caught up since it started; ask another")]
    CatchingUp,
    #[error("this server is at height {0}, and the request is about a later one; ask another")]
    Behind(Height),
    #[error("this server is {} ms behind a quorum; ask another", .0.as_millis())]
    Lagging(Duration),
    #[error("this server could not get enough others to tell it the time; ask another")]
    NoReading,
    #[error("this server is stopping; ask another")]
    Stopping,
}

impl Service {
    pub fn new(network: Hash, mempool: Mempool, feed: Feed, proofs: ProofCache) -> (Self, Inbox) {
        let ((news, told), (failures, failed)) = (mpsc::channel(NEWS_MAX), mpsc::channel(1));
        let (wishes, wished) = mpsc::channel(WISHES_MAX);
        let shared = Shared {
            network,
            newest: None.into(),
            stale: None.into(),
            executed: None.into(),
            executed_blocks: ExecutedBlocks::default(),
            certified_time: 0.into(),
            peers_signed: Mutex::default(),
            silent_through: 0.into(),
            is_yet_to_vote: false.into(),
            restore: None.into(),
            is_stuck: false.into(),
            anchor: None.into(),
            first: None.into(),
            far_behind: None.into(),
            clock_error_ms: None.into(),
            cannot_stamp: false.into(),
            was_link_full: false.into(),
            advanced: Notify::new(),
            mempool,
            backlog_notes: BacklogNotes::default(),
            feed,
            proofs,
            receipt_waiters: ReceiptWaiters::default(),
            news,
            wishes,
            failures,
        };
        (Self(Arc::new(shared)), Inbox { news: told, wishes: wished, failures: failed })
    }

    pub fn network(&self) -> Hash {
        self.0.network
    }

    /// How many transactions wait for a block.
    pub fn pending(&self) -> usize {
        self.0.mempool.len()
    }

    pub fn newest(&self) -> Result<Arc<Newest>, Refusal> {
        self.0.newest.load_full().ok_or(Refusal::CatchingUp)
    }

    /// The view of the last final block that this server has executed, whether or not it answers yet.
    pub fn executed_view(&self) -> u64 {
        self.0.executed.load().as_deref().map_or(0, |(header, _)| header.view)
    }

    /// How much older this server's newest header is than the newest that it knows a quorum to have signed.
    pub fn lag(&self) -> Option<Duration> {
        Some(self.certified_time().since(self.0.newest.load().as_ref()?.header.time))
    }

    pub fn certified_time(&self) -> Timestamp {
        Timestamp(self.0.certified_time.load(Ordering::Relaxed))
    }

    /// The peers that claim to have executed a block of this date or later.
    pub fn peers_at(&self, time: Timestamp) -> Vec<usize> {
        self.0.peers_signed.lock().iter().filter(|(_, signed)| **signed >= time).map(|(&peer, _)| peer).collect()
    }

    /// Whether a quorum has left this server behind, so that clients had better ask another.
    pub fn is_behind(&self) -> bool {
        // One that cannot keep up may never reach a header that is dated after its start, and then has no newest.
        let unexecuted = || Some(self.certified_time().since(self.0.executed.load().as_ref()?.0.time));
        self.lag().or_else(unexecuted).is_some_and(|lag| lag > LAG_MAX)
    }

    /// Whether a peer may have known for some time of a key that this server does not. A fast peer can be far ahead of a quorum.
    pub(crate) fn may_lack_grants(&self) -> bool {
        let lags = |(header, _): &(Header, State)| self.0.mempool.final_time().since(header.time) > LAG_MAX;
        self.is_behind() || self.0.executed.load().as_deref().is_some_and(lags)
    }

    /// Whether this is a validator that does not vote yet. It may answer and sign headers, but still counts among the f.
    ///
    /// Being allowed to vote is not enough. Until its journal holds a vote, a restart could make it sit rounds out again.
    pub fn is_sitting_out(&self) -> bool {
        self.0.is_yet_to_vote.load(Ordering::Relaxed) || self.executed_view() < self.silent_through()
    }

    /// Why a validator may have lost votes. It is set until that has voted again.
    pub fn restore(&self) -> Option<Restore> {
        self.0.restore.load().as_deref().copied()
    }

    /// Whether this validator has for some time neither executed a block nor heard of a new certificate.
    pub fn is_stuck(&self) -> bool {
        self.0.is_stuck.load(Ordering::Relaxed)
    }

    /// A recent point at which a validator may begin after a state sync. A mirror has none.
    pub fn anchor(&self) -> Result<Arc<Anchor>, Refusal> {
        self.newest()?;
        self.certified_anchor()
    }

    /// The same, but it may be old, and is offered before this server has caught up. It may be [`Anchor::first`].
    pub fn anchor_for_validator(&self) -> Result<Arc<Anchor>, Refusal> {
        self.0.first.load().as_deref().map_or_else(|| self.certified_anchor(), |(first, _)| Ok(first.clone().into()))
    }

    pub(crate) fn certified_anchor(&self) -> Result<Arc<Anchor>, Refusal> {
        self.certified()?;
        self.0.anchor.load_full().ok_or(Refusal::CatchingUp)
    }

    fn certified(&self) -> Result<Arc<Newest>, Refusal> {
        self.0.stale.load_full().map_or_else(|| self.newest(), Ok)
    }

    /// Where this server stands, if it is far behind and is free to skip the blocks that it lacks.
    pub fn far_behind(&self) -> Option<Position> {
        self.0.far_behind.load().as_deref().copied()
    }

    /// How far ahead this server's wall clock is, if it is known to be wrong. A slow clock's error is negative.
    pub fn clock_error_ms(&self) -> Option<i64> {
        self.0.clock_error_ms.load().as_deref().copied()
    }

    /// Whether this is a validator that would stamp no time now, as just after its start. Every query needs stamps.
    pub fn cannot_stamp(&self) -> bool {
        self.0.cannot_stamp.load(Ordering::Relaxed)
    }

    /// The bytes of a [`Reply`] under the newest header, as yet without a reading.
    pub fn answer(&self, request: &Request) -> Result<Vec<u8>, Refusal> {
        self.answer_from(self.0.newest.load().as_deref().ok_or(Refusal::CatchingUp)?, request)
    }

    /// The same for a validator's state sync or repair. It is served before this server has caught up, since the chain may be
    /// waiting for that validator. The header is certified, but may be of any age.
    pub fn answer_validator(&self, request: &Request) -> Result<Vec<u8>, Refusal> {
        self.answer_from(&*self.certified()?, request)
    }

    /// The same under the newest header that this server has computed, and with an empty certificate. It proves nothing.
    /// While the first state is on offer, a query as of that is answered under the first header.
    pub fn answer_uncertified(&self, request: &Request) -> Result<Vec<u8>, Refusal> {
        let (header, state) = match self.0.first.load().as_deref() {
            Some((first, state)) if request.query.as_of == Moment::Height(Height(0)) => {
                (first.header.clone(), state.clone())
            }
            _ => self.0.executed.load().as_deref().cloned().ok_or(Refusal::CatchingUp)?,
        };
        let (head, proofs) = (Reply::head(&header, &[]), ProofCache::new(0));
        self.answer_from(&Newest { header, state, published: Instant::now(), head, proofs }, request)
    }

    fn answer_from(&self, newest: &Newest, request: &Request) -> Result<Vec<u8>, Refusal> {
        let Newest { header, state, head, proofs, .. } = newest;
        if header.height < request.floor {
            return Err(Refusal::Behind(header.height));
        }
        let mut reply = Vec::with_capacity(16 << 10);
        let prove =
            |reply: &mut _| state.prove_query(Budget::DEFAULT.for_request(request), &request.query, head, reply);
        // Proofs are shared by their query alone, so one client's small page must not become everybody's.
        match state.begin_reply(request, head, &mut reply).and_then(|()| match request.page_halvings {
            0 => proofs.write(&request.query, &mut reply, prove),
            _ => prove(&mut reply),
        }) {
            Ok(()) => Ok(reply),
            Err(ProveError::Unanswerable(why)) => Err(Refusal::Unanswerable(why)),
            Err(ProveError::NotYet(height)) => Err(Refusal::Behind(height)),
            Err(ProveError::Store(failure)) => Err(self.fail(failure)),
        }
    }

    /// Starts on a reading at once, so that the query can be proven before it is awaited.
    pub fn read_time(&self, nonce: Nonce) -> impl Future<Output = Result<TimeReading, Refusal>> + use<> {
        self.stamp(nonce.leaf(), false)
    }

    /// The same with 2f + 1 stamps, which a strict read needs.
    pub fn read_time_strictly(&self, nonce: Nonce) -> impl Future<Output = Result<TimeReading, Refusal>> + use<> {
        self.stamp(nonce.leaf(), true)
    }

    /// The same for any leaf of a batch, such as the root of a mirror's.
    pub fn stamp(&self, leaf: Hash, is_strict: bool) -> impl Future<Output = Result<TimeReading, Refusal>> + use<> {
        let (reading, read) = oneshot::channel();
        drop(self.0.wishes.try_send(StampRequest { leaf, is_strict, reading })); // If there is no room, `read` says so.
        async { read.await.map_err(|_| Refusal::NoReading) }
    }

    /// Takes a transaction. Once this returns, it is pending here, or its fate can already be proven.
    ///
    /// Anyone can send a forgery in any member's name. So each signature is checked by itself, on the caller's thread,
    /// before the transaction joins a queue or counts against a share. A forgery then costs about what a query does.
    pub fn offer(&self, transaction: SignedTransaction) -> Result<(), Refusal> {
        let Some(screened @ Screened { signer, .. }) = self.screen(&transaction)? else {
            let is_signed = self.0.mempool.holds(&transaction) || transaction.is_signed();
            return if is_signed { Ok(()) } else { Err(Refusal::BadSignature) };
        };
        if self.0.mempool.is_backed_up(signer) {
            let proof = self.prove_backlog(signer, transaction.signer()).unwrap_or_default();
            return Err(Refusal::Overloaded { proof });
        }
        if !transaction.is_signed() {
            return Err(Refusal::BadSignature);
        }
        signatures::check_well_formed(&transaction)?;
        match self.hold(screened, &transaction)? {
            Added::New => {
                self.0.mempool.note_ungossiped(transaction.id());
                let _ = self.0.news.try_send(transaction); // Gossip may be lost.
            }
            Added::AlreadyHeld => {}
            Added::NoRoom => return Err(Refusal::Busy),
        }
        Ok(())
    }

    /// Adds a transaction to the mempool once its signature has been checked. That may have taken any time, as on a machine
    /// that was starved. An outdated verdict could let in what would count as this server's junk when it leads.
    pub(crate) fn hold(&self, screened: Screened, transaction: &SignedTransaction) -> Result<Added, Refusal> {
        let add = |Screened { signer, height }| self.0.mempool.add_screened(signer, transaction, height);
        match add(screened) {
            Some(added) => Ok(added),
            None => self.screen(transaction)?.map_or(Some(Added::AlreadyHeld), add).ok_or(Refusal::Busy),
        }
    }

    /// For a client that still waits for another server's reply to the same transaction. If the transaction is only
    /// late because it stands in its member's backlog, the proof of that keeps the client from asking yet more servers.
    pub fn refuse_if_in_backlog(&self, transaction: &SignedTransaction) -> Result<(), Refusal> {
        let signer = self.0.mempool.signer_of(transaction.id());
        let proof = signer.and_then(|signer| self.prove_backlog(signer, transaction.signer()));
        proof.map_or(Ok(()), |proof| Err(Refusal::Overloaded { proof }))
    }

    fn prove_backlog(&self, signer: Signer, key: PublicKey) -> Option<Vec<u8>> {
        let notes = self.0.backlog_notes.about(signer)?;
        let request = Request::new(Height(0), self.newest().ok()?.state.catalogue().hash(), Signer::query(key));
        Some(wire::encode(&BacklogProof { notes, key_reply: self.answer(&request).ok()? }))
    }

    pub fn is_pending(&self, transaction: &SignedTransaction) -> bool {
        self.0.mempool.holds(transaction)
    }

    /// Every check that is cheaper than the signature's. `None` if it is pending already, or its fate is settled.
    pub(crate) fn screen(&self, transaction: &SignedTransaction) -> Result<Option<Screened>, Refusal> {
        if self.0.mempool.holds(transaction) {
            return Ok(None);
        }
        let (height, newest) = (self.0.mempool.executed(), self.newest()?);
        // The certified state may be far older. A stranger could then replay transactions, and get this server suspended.
        let executed = self.0.executed.load_full();
        let (header, state) =
            executed.as_deref().map_or((&newest.header, &newest.state), |(header, state)| (header, state));
        match state.admits(transaction, header.time).map_err(|failure| self.fail(failure))? {
            Ok(signer) if self.0.mempool.has_room(signer, transaction) => Ok(Some(Screened { signer, height })),
            Ok(_) => Err(Refusal::Busy),
            // The client is owed a proof of either, not a refusal.
            Err(Inadmissible::Expired | Inadmissible::AlreadyIncluded) => Ok(None),
            Err(why) => Err(Refusal::Inadmissible(why)),
        }
    }

    /// Whose key this is, or lately was, in the newest certified state.
    pub(crate) fn owner(&self, key: &PublicKey) -> Option<Signer> {
        let newest = self.newest().ok()?;
        newest.state.owner(key, newest.header.time).map_err(|failure| self.fail(failure)).ok()?
    }

    /// Whether `key` is a member's, or ever was, by the newest executed state.
    pub(crate) fn has_granted(&self, key: &PublicKey) -> bool {
        self.0
            .executed
            .load()
            .as_deref()
            .is_some_and(|(_, state)| state.has_granted(key).map_err(|failure| self.fail(failure)).unwrap_or(true))
    }

    /// Waits until the newest header is at `height` or above.
    pub async fn reached(&self, height: Height) -> Arc<Newest> {
        loop {
            let advanced = self.0.advanced.notified();
            match self.newest() {
                Ok(newest) if newest.header.height >= height => return newest,
                _ => advanced.await,
            }
        }
    }

    /// Waits until the newest header is dated after `time`.
    pub async fn passed(&self, time: Timestamp) {
        let mut newest = self.reached(Height(0)).await;
        while newest.header.time <= time {
            newest = self.reached(newest.header.height.next()).await;
        }
    }

    /// Waits until the newest state proves how a transaction ended, or that it never will be included.
    /// Call it before offering the transaction, which a mirror may turn away at once.
    pub fn settled(&self, id: TransactionId) -> impl Future<Output = Result<(), Refusal>> {
        let receipt_waiters = self.0.receipt_waiters.wait_for(id);
        async move {
            self.reached(Height(0)).await;
            if self.is_settled(id)? {
                self.0.receipt_waiters.forget(id);
            }
            receipt_waiters.await
        }
    }

    /// Whether the newest state proves how a transaction ended, or that it never will be included.
    pub(crate) fn is_settled(&self, id: TransactionId) -> Result<bool, Refusal> {
        let newest = self.newest()?;
        Ok(newest.header.time > id.expiry || newest.state.has_receipt(id).map_err(|failure| self.fail(failure))?)
    }

    /// Tells those who wait for a transaction's receipt that they had better ask elsewhere.
    pub fn turn_away(&self, id: TransactionId) {
        self.0.receipt_waiters.turn_away(id);
    }

    pub(crate) fn backlog_notes(&self) -> &BacklogNotes {
        &self.0.backlog_notes
    }

    pub fn feed(&self) -> &Feed {
        &self.0.feed
    }

    pub fn executed_blocks(&self) -> ExecutedBlocks {
        self.0.executed_blocks.clone()
    }

    pub(crate) fn note_executed(&self, header: &Header, state: &State) {
        self.0.executed_blocks.note(header);
        self.0.executed.store(Some(Arc::new((header.clone(), state.clone()))));
    }

    pub fn note_certified(&self, time: Timestamp) {
        if self.0.certified_time.fetch_max(time.0, Ordering::Relaxed) == 0 {
            self.0.first.store(None);
        }
    }

    pub(crate) fn note_signed(&self, peer: usize, time: Timestamp) {
        self.0.peers_signed.lock().insert(peer, time);
    }

    pub(crate) fn note_restore(&self, restore: Option<Restore>) {
        self.0.restore.store(restore.map(Arc::new));
    }

    pub fn note_stuck(&self, is_stuck: bool) {
        self.0.is_stuck.store(is_stuck, Ordering::Relaxed);
    }

    pub(crate) fn silent_through(&self) -> u64 {
        self.0.silent_through.load(Ordering::Relaxed)
    }

    pub(crate) fn note_silent_through(&self, view: u64) {
        self.0.silent_through.store(view, Ordering::Relaxed);
    }

    pub(crate) fn note_yet_to_vote(&self, is_yet_to_vote: bool) {
        self.0.is_yet_to_vote.store(is_yet_to_vote, Ordering::Relaxed);
    }

    pub(crate) fn offer_first(&self, first: Anchor, state: State) {
        self.0.first.store(Some(Arc::new((first, state))));
    }

    /// With `None`, the last one stays.
    pub(crate) fn offer_anchor(&self, anchor: Option<Anchor>) {
        anchor.into_iter().for_each(|anchor| self.0.anchor.store(Some(Arc::new(anchor))));
    }

    pub fn stop_answering(&self) {
        self.0.newest.store(None);
        self.0.stale.store(None);
        self.0.anchor.store(None);
    }

    pub(crate) fn note_far_behind(&self, position: Option<Position>) {
        self.0.far_behind.store(position.map(Arc::new));
    }

    pub(crate) fn note_full_link(&self) {
        self.0.was_link_full.store(true, Ordering::Relaxed);
    }

    /// Whether nearly all peers' stamps have been late at some moment since the last call.
    pub fn take_full_link(&self) -> bool {
        self.0.was_link_full.swap(false, Ordering::Relaxed)
    }

    pub(crate) fn note_clock_error(&self, ahead_ms: Option<i64>) {
        self.0.clock_error_ms.store(ahead_ms.map(Arc::new));
    }

    pub(crate) fn note_stamping(&self, can_stamp: bool) {
        self.0.cannot_stamp.store(!can_stamp, Ordering::Relaxed);
    }

    /// The next state to be published has the receipts of `transactions`.
    pub fn note_included(&self, transactions: Vec<TransactionId>) {
        // Nobody waits on a server that is still catching up.
        if self.newest().is_ok() {
            self.0.receipt_waiters.note_included(transactions.into_iter());
        }
    }

    pub fn publish(&self, header: Header, certificate: &[u8], state: State) {
        let (height, time, head) = (header.height, header.time, Reply::head(&header, certificate));
        let newest = Newest { header, state, published: Instant::now(), head, proofs: self.0.proofs.next() };
        if self.0.newest.swap(Some(Arc::new(newest))).is_none() {
            tracing::info!(%height, "caught up, and answering");
            self.0.stale.store(None);
        }
        self.0.advanced.notify_waiters();
        self.0.receipt_waiters.wake(time);
    }

    /// For a certified state that clients must not be given, because it may lack confirmed writes.
    pub(crate) fn publish_to_validators(&self, header: Header, certificate: &[u8], state: State) {
        let (head, proofs) = (Reply::head(&header, certificate), ProofCache::new(0));
        self.0.stale.store(Some(Arc::new(Newest { header, state, published: Instant::now(), head, proofs })));
    }

    /// Frees that state if it is below `height`.
    pub(crate) fn withdraw_from_validators(&self, height: Height) {
        if self.0.stale.load().as_ref().is_some_and(|stale| stale.header.height < height) {
            self.0.stale.store(None);
        }
    }

    /// Stops the server, whose store can no longer be relied on, unless the caller merely ran out of its read budget.
    pub(crate) fn fail(&self, failure: StoreError) -> Refusal {
        if failure == StoreError::OverReadBudget {
            return Refusal::Busy;
        }
        drop(self.0.failures.try_send(failure)); // The first failure is enough.
        Refusal::Stopping
    }
}

#[cfg(test)]
mod tests;
