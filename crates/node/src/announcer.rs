//! Keeps a server's row of `troth_servers` up to date: its addresses, the newest rules that it can run, and its takeover.
//!
//! It sends nothing while the row is right, and nothing until the server has caught up. So a candidate's announcement shows
//! the members that it is ready.

use commonware_runtime::Clock;
use std::time::Duration;
use troth_database::State;
use troth_model::{
    Announcement, Governance, Rules, SecretKey, ServerRecord, SignedTransaction, Statement, Transaction, TransactionId,
};

use crate::Service;

/// How often to call [`announce_if_due`].
pub const LOOK_EVERY: Duration = Duration::from_millis(500);
/// An announcement that no block has included by then is made again.
const TRANSACTION_LIFE: Duration = Duration::from_secs(20);

/// Where a server's operator says that it can be reached. With `None`, the network keeps the address that it has.
#[derive(Clone, Debug, Default)]
pub struct Advertised {
    pub url: Option<String>,
    pub peer_address: Option<String>,
}

/// `takeover` gives the takeover to commit, if there is one. It returns once a copy of the folder has replaced this one, or
/// the two would keep undoing each other's addresses.
pub async fn run(
    service: Service,
    key: SecretKey,
    advertised: Advertised,
    takeover: impl Fn() -> Option<u64>,
    is_replaced: impl Fn() -> bool,
    clock: impl Clock,
) {
    loop {
        clock.sleep(LOOK_EVERY).await;
        if is_replaced() {
            return;
        }
        announce_if_due(&service, &key, &advertised, takeover());
    }
}

/// A failure is not reported, since the next call tries again.
pub fn announce_if_due(service: &Service, key: &SecretKey, advertised: &Advertised, takeover: Option<u64>) {
    if let Some(transaction) = due(service, key, advertised, takeover, None) {
        offer(service, transaction);
    }
}

/// How a suspect candidate learns that it has not been admitted yet, and so has never voted.
///
/// A candidate whose disk went back replays the chain, and finds its earlier announcements there. So only one with a salt that
/// this run has drawn shows that a state is newer than this run's start.
pub struct Candidacy {
    salt: [u8; 16],
    sent: Vec<TransactionId>,
}

impl Candidacy {
    pub fn new(random_salt: [u8; 16]) -> Self {
        Self { salt: random_salt, sent: Vec::new() }
    }

    /// Like [`announce_if_due`], but it announces even if the server's row is right.
    pub fn announce(&mut self, service: &Service, key: &SecretKey, advertised: &Advertised, takeover: Option<u64>) {
        if let Some(transaction) = due(service, key, advertised, takeover, Some(self.salt)) {
            self.sent.push(transaction.id());
            self.sent.dedup();
            offer(service, transaction);
        }
    }

    /// Whether the server may take the default [`crate::Clearance`]. `state` must be that of a final block, and the server must
    /// be in the committee neither of that block's epoch nor of an earlier one.
    pub fn is_cleared_by(&self, state: &State) -> bool {
        self.sent.iter().any(|&id| state.has_receipt(id).is_ok_and(|has_receipt| has_receipt))
    }
}

fn offer(service: &Service, transaction: SignedTransaction) {
    if let Err(refusal) = service.intake.offer(transaction) {
        tracing::debug!("this server's announcement was refused: {refusal}");
    }
}

fn due(
    service: &Service,
    key: &SecretKey,
    advertised: &Advertised,
    takeover: Option<u64>,
    salt: Option<[u8; 16]>,
) -> Option<SignedTransaction> {
    let newest = service.states.newest().ok().filter(|_| !service.states.is_behind())?;
    let record = newest.state.server(&key.public()).map_err(|failure| service.states.fail(failure)).ok()??;
    let (announcement, now) = (wanted(&record, advertised, takeover), newest.header.time);
    let seconds = now.int() / 1000;
    let is_fading = !record.is_validator && record.silence(seconds) > Announcement::LIFE / 2;
    if announcement == record.announcement && !is_fading && salt.is_none() || !record.may_announce(seconds) {
        return None;
    }
    // The same transaction comes out for half of its life, so the mempool holds it only once.
    let period_ms = TRANSACTION_LIFE.as_millis() as u64 / 2;
    let expiry = troth_model::Timestamp(now.0 / period_ms * period_ms).after(TRANSACTION_LIFE);
    let statements = vec![Statement::Govern(Governance::Announce { announcement, last_at: record.announced_at })];
    let transaction =
        Transaction { signer: key.public(), salt: salt.unwrap_or_default(), expiry, reads: None, statements };
    Some(transaction.sign(newest.header.network, key))
}

fn wanted(record: &ServerRecord, advertised: &Advertised, takeover: Option<u64>) -> Announcement {
    let stored = &record.announcement;
    Announcement {
        url: advertised.url.clone().or_else(|| stored.url.clone()),
        peer_address: advertised.peer_address.clone().or_else(|| stored.peer_address.clone()),
        rules: Rules::NEWEST.version,
        takeover: takeover.max(stored.takeover),
    }
}
