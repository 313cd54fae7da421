//! The intake of writes: it screens transactions, puts them into the mempool, and lets their senders wait for the outcome.

mod receipt_waiters;

use std::{collections::BTreeSet, sync::Arc};
use tokio::sync::mpsc;
use troth_database::{Inadmissible, Signer, Standings, State};
use troth_model::{
    BacklogProof, Hash, Header, Height, History, PublicKey, Request, Rules, SignedTransaction, Timestamp,
    TransactionId, wire,
};

use crate::{
    Refusal, States,
    mempool::{Added, Mempool, backlog_notes::BacklogNotes},
    signatures::{self, WellSigned},
    states::{LAG_MAX, Newest},
};
use receipt_waiters::ReceiptWaiters;

pub struct Intake {
    network: Hash,
    states: Arc<States>,
    standings: Standings,
    mempool: Mempool,
    backlog_notes: BacklogNotes,
    receipt_waiters: ReceiptWaiters,
    news: mpsc::Sender<SignedTransaction>,
}

/// The verdict that a transaction may be included, as far as that can be told without its signature.
#[derive(Clone, Copy)]
pub(crate) struct Screened {
    signer: Signer,
    /// The state that gave it was at this height or above.
    height: Height,
    rules: &'static Rules,
}

impl Intake {
    /// Each new transaction is sent to `news`, whose receiver passes it on to the validators.
    pub(crate) fn new(
        network: Hash,
        states: Arc<States>,
        mempool: Mempool,
        news: mpsc::Sender<SignedTransaction>,
    ) -> Self {
        Self {
            network,
            states,
            standings: Standings::default(),
            mempool,
            backlog_notes: BacklogNotes::default(),
            receipt_waiters: ReceiptWaiters::default(),
            news,
        }
    }

    /// Whether the server has caught up, so that it can screen transactions.
    pub(crate) fn is_open(&self) -> bool {
        self.states.has_answered()
    }

    pub fn network(&self) -> Hash {
        self.network
    }

    /// The history for which a transaction must be signed.
    pub fn history(&self) -> History {
        History { network: self.network, name: self.states.epochs.history().unwrap_or(self.network) }
    }

    /// How many transactions wait for a block.
    pub fn pending(&self) -> usize {
        self.mempool.len()
    }

    pub(crate) fn is_congested(&self) -> bool {
        self.mempool.is_congested()
    }

    /// Takes a transaction. Once this returns, it is pending here, or its fate can already be proven.
    ///
    /// Anyone can send a forgery in any member's name. So the signature is checked on the caller's thread, before the
    /// transaction joins a queue or counts against a share. A forgery then costs about what a query does.
    pub fn offer(&self, transaction: SignedTransaction) -> Result<(), Refusal> {
        self.offer_knowing(transaction, None)
    }

    /// The same, but it does not check the signature again if `signed` is this very transaction.
    pub fn offer_knowing(&self, transaction: SignedTransaction, signed: Option<&WellSigned>) -> Result<(), Refusal> {
        let is_signed = || signed.is_some_and(|signed| signed.is(&transaction)) || transaction.is_signed();
        let Some(screened @ Screened { signer, .. }) = self.screen(&transaction)? else {
            return if self.mempool.holds(&transaction) || is_signed() { Ok(()) } else { Err(Refusal::BadSignature) };
        };
        if self.mempool.is_backed_up(signer) {
            let proof = self.prove_backlog(signer, transaction.signer()).unwrap_or_default();
            return Err(Refusal::Overloaded { proof });
        }
        if !is_signed() {
            return Err(Refusal::BadSignature);
        }
        signatures::check_well_formed(&transaction)?;
        match self.hold(screened, &transaction)? {
            Added::New => {
                self.mempool.note_ungossiped(transaction.id());
                let _ = self.news.try_send(transaction); // Gossip may be lost.
            }
            Added::AlreadyHeld => {}
            Added::NoRoom => return Err(Refusal::Busy),
        }
        Ok(())
    }

    /// Adds a transaction to the mempool once its signature has been checked. That may have taken any time, as on a machine
    /// that was starved. An outdated verdict could let in what would count as this server's junk when it leads.
    pub(crate) fn hold(&self, screened: Screened, transaction: &SignedTransaction) -> Result<Added, Refusal> {
        signatures::check_allowed_by(screened.rules, transaction)?;
        // The network may have restarted since the transaction was decoded.
        if transaction.history() != self.history() {
            return Err(Refusal::Busy);
        }
        let add = |Screened { signer, height, .. }| self.mempool.add_screened(signer, transaction, height);
        match add(screened) {
            Some(added) => Ok(added),
            None => self.screen(transaction)?.map_or(Some(Added::AlreadyHeld), add).ok_or(Refusal::Busy),
        }
    }

    /// For a client that still waits for another server's reply to the same transaction. If the transaction is only
    /// late because it stands in its member's backlog, the proof of that keeps the client from asking yet more servers.
    pub fn refuse_if_in_backlog(&self, transaction: &SignedTransaction) -> Result<(), Refusal> {
        let signer = self.mempool.signer_of(transaction.id());
        let proof = signer.and_then(|signer| self.prove_backlog(signer, transaction.signer()));
        proof.map_or(Ok(()), |proof| Err(Refusal::Overloaded { proof }))
    }

    fn prove_backlog(&self, signer: Signer, key: PublicKey) -> Option<Vec<u8>> {
        let notes = self.backlog_notes.about(signer)?;
        let request = Request::new(Height(0), self.states.newest().ok()?.state.catalogue().hash(), Signer::query(key));
        let request = Request { epoch: self.states.epochs.newest_number(), ..request };
        Some(wire::encode(&BacklogProof { notes, key_reply: self.states.answer(&request).ok()? }))
    }

    /// Has this server propose no writes of these members, until the next call.
    pub fn hold_back(&self, members: BTreeSet<i64>) {
        self.mempool.hold_back(members);
    }

    /// Tells the sender of a pending `transaction` if this server holds it back. Other leaders may still include it.
    pub fn refuse_if_held_back(&self, transaction: &SignedTransaction) -> Result<(), Refusal> {
        self.mempool.held_back_member(transaction).map_or(Ok(()), |member| Err(Refusal::HeldBack { member }))
    }

    pub fn is_pending(&self, transaction: &SignedTransaction) -> bool {
        self.mempool.holds(transaction)
    }

    /// Every check that is cheaper than the signature's. `None` if it is pending already, or its fate is settled.
    pub(crate) fn screen(&self, transaction: &SignedTransaction) -> Result<Option<Screened>, Refusal> {
        if self.mempool.holds(transaction) {
            return Ok(None);
        }
        // The certified state may be far older. A stranger could then replay transactions, and get this server suspended.
        let (height, (time, state)) = (self.mempool.executed(), self.states.latest()?);
        let admitted = state.may_hold(&self.standings, transaction, time);
        match admitted.map_err(|failure| self.states.fail(failure))? {
            Ok(signer) if self.mempool.has_room(signer, transaction) => {
                Ok(Some(Screened { signer, height, rules: state.rules() }))
            }
            Ok(_) => Err(Refusal::Busy),
            // The client is owed a proof of either, not a refusal.
            Err(Inadmissible::Expired | Inadmissible::AlreadyIncluded) => Ok(None),
            Err(why) => Err(Refusal::Inadmissible(why)),
        }
    }

    /// Whose key this is, or lately was, in the newest certified state.
    pub(crate) fn owner(&self, key: &PublicKey) -> Option<Signer> {
        let newest = self.states.newest().ok()?;
        newest.state.owner(key, newest.header.time).map_err(|failure| self.states.fail(failure)).ok()?
    }

    /// Whether `key` is a member's, or ever was, by the newest executed state.
    pub(crate) fn has_granted(&self, key: &PublicKey) -> bool {
        self.states.executed().as_deref().is_some_and(|(_, state)| {
            state.has_granted(key).map_err(|failure| self.states.fail(failure)).unwrap_or(true)
        })
    }

    /// Whether a peer may have known for some time of a key that this server does not. A fast peer can be far ahead of a quorum.
    pub(crate) fn may_lack_grants(&self) -> bool {
        let lags = |(header, _): &(Header, State)| self.mempool.final_time().since(header.time) > LAG_MAX;
        self.states.is_behind() || self.states.executed().as_deref().is_some_and(lags)
    }

    /// Waits until the newest state proves how a transaction ended, or that it never will be included.
    /// Call it before offering the transaction, which a mirror may turn away at once.
    pub fn settled(&self, id: TransactionId) -> impl Future<Output = Result<(), Refusal>> {
        let receipt_waiters = self.receipt_waiters.wait_for(id);
        async move {
            let newest = self.states.reached(Height(0)).await;
            if self.is_settled(id, newest)? {
                self.receipt_waiters.forget(id);
            }
            receipt_waiters.await
        }
    }

    /// Whether `newest` proves how a transaction ended, or that it never will be included.
    fn is_settled(&self, id: TransactionId, newest: Arc<Newest>) -> Result<bool, Refusal> {
        Ok(newest.header.time > id.expiry
            || newest.state.has_receipt(id).map_err(|failure| self.states.fail(failure))?)
    }

    /// Tells those who wait for a transaction's receipt that they had better ask elsewhere.
    pub fn turn_away(&self, id: TransactionId) {
        self.receipt_waiters.turn_away(id);
    }

    /// The next state to be published has the receipts of `transactions`.
    pub fn note_included(&self, transactions: Vec<TransactionId>) {
        match self.states.newest() {
            Ok(_) => self.receipt_waiters.note_included(transactions.into_iter()),
            // Whoever begins to wait later looks at the next state by itself.
            Err(_) => self.receipt_waiters.note_included_if_awaited(transactions.into_iter()),
        }
    }

    pub(crate) fn backlog_notes(&self) -> &BacklogNotes {
        &self.backlog_notes
    }

    /// Wakes those whose transactions are settled by the state that was just published, whose header has this date.
    pub(crate) fn note_published(&self, time: Timestamp) {
        self.receipt_waiters.wake(time);
    }
}

#[cfg(test)]
mod tests;
