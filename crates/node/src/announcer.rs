//! Keeps a server's row of `troth_servers` up to date: its addresses, the newest rules that it can run, and its incarnation.
//!
//! It sends nothing while the row is right, and nothing until the server has caught up. So a candidate's announcement shows
//! the members that it is ready.
//!
//! A server has no quota, so its announcements are limited instead. Each takes at most 768 bytes, and must come 10 s
//! after the last. A validator earns one an hour, and can save up 100. A candidate has 1,500, for which its proposer's
//! quota pays, and the candidates of one proposal share at most 18,000. A mempool holds two of each server's. A leader
//! takes at most 768 bytes of each server's for one block, and any more that get no receipt count as its junk.

use commonware_runtime::Clock;
use std::time::Duration;
use troth_model::{
    Announcement, Governance, Rules, SecretKey, ServerRecord, SignedTransaction, Statement, Transaction,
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

/// `takeover` gives the incarnation to commit, if there is one. It returns once a copy of the folder has replaced this one, or
/// the two would keep undoing each other's addresses.
pub async fn run(
    service: Service,
    key: SecretKey,
    advertised: Advertised,
    incarnation: impl Fn() -> Option<u64>,
    is_replaced: impl Fn() -> bool,
    clock: impl Clock,
) {
    loop {
        clock.sleep(LOOK_EVERY).await;
        if is_replaced() {
            return;
        }
        announce_if_due(&service, &key, &advertised, incarnation());
    }
}

/// A failure is not reported, since the next call tries again.
pub fn announce_if_due(service: &Service, key: &SecretKey, advertised: &Advertised, incarnation: Option<u64>) {
    if let Some(transaction) = due(service, key, advertised, incarnation)
        && let Err(refusal) = service.intake.offer(transaction)
    {
        tracing::debug!("this server's announcement was refused: {refusal}");
    }
}

fn due(
    service: &Service,
    key: &SecretKey,
    advertised: &Advertised,
    incarnation: Option<u64>,
) -> Option<SignedTransaction> {
    let newest = service.states.newest().ok().filter(|_| !service.states.is_behind())?;
    let record = newest.state.server(&key.public()).map_err(|failure| service.states.fail(failure)).ok()??;
    let (announcement, now) = (wanted(&record, advertised, incarnation), newest.header.time);
    let seconds = now.int() / 1000;
    let is_fading = !record.is_validator && record.silence(seconds) > Announcement::LIFE / 2;
    if announcement == record.announcement && !is_fading || !record.may_announce(seconds) {
        return None;
    }
    // The same transaction comes out for half of its life, so the mempool holds it only once.
    let period_ms = TRANSACTION_LIFE.as_millis() as u64 / 2;
    let expiry = troth_model::Timestamp(now.0 / period_ms * period_ms).after(TRANSACTION_LIFE);
    let statements = vec![Statement::Govern(Governance::Announce { announcement, last_at: record.announced_at })];
    let transaction = Transaction { signer: key.public(), salt: [0; 16], expiry, reads: None, statements };
    Some(transaction.sign(service.intake.history(), key))
}

fn wanted(record: &ServerRecord, advertised: &Advertised, incarnation: Option<u64>) -> Announcement {
    let stored = &record.announcement;
    Announcement {
        url: advertised.url.clone().or_else(|| stored.url.clone()),
        peer_address: advertised.peer_address.clone().or_else(|| stored.peer_address.clone()),
        rules: Rules::NEWEST.version,
        incarnation: incarnation.max(stored.incarnation),
    }
}
