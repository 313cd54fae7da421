//! Asks other servers for the proofs of later epochs, and for the addresses that the chain has recorded.

use futures::{StreamExt, stream::FuturesUnordered};
use std::{sync::atomic::Ordering, time::Duration};
use tokio::time::{sleep, timeout};
use troth_client::{Call, LightClient, Limits, Servers};
use troth_model::{EpochProof, Hash, Height, Network, Reply, ServerAddress, ServerRecord, row};

use super::{NO_URL, Roster};
use crate::Error;

/// How long silent servers are awaited when all are asked for proofs, and how long the query for addresses may take.
const PROOFS_WAIT: Duration = Duration::from_secs(2);
const ADDRESSES_WAIT: Duration = Duration::from_secs(5);
const VALIDATORS_REFRESH_TIME_MAX: Duration = Duration::from_secs(5);
const ASK_EVERY: Duration = Duration::from_secs(2);
const LOOK_ELSEWHERE_EVERY: Duration = Duration::from_secs(10);
/// Both waits double whenever over f validators are too slow for the first, since this server's own link is then the likely cause.
const DOUBLINGS_MAX: u32 = 3;

/// What came of asking every known address for proofs.
#[derive(Default)]
struct Round {
    /// How many validators have said that they know of no later epoch.
    denials: usize,
    /// Whether a server has said that the chain holds a URL.
    tells_of_move: bool,
    /// Whether the next round will wait longer.
    was_too_short: bool,
}

impl Roster {
    /// Asks every known address for later epochs, without waiting for the slowest f. It also reads the validators' addresses if there are any.
    pub async fn refresh(&self) {
        let epoch = self.trust().epoch();
        let round = self.ask_until_left(self.trust().committee().faults()).await;
        let has_changed =
            round.tells_of_move || self.lacks_url() || self.trust().committee() != self.trust().committee_of(epoch);
        // Servers that have restarted answer no query until the chain moves.
        if has_changed && self.read_addresses_of_any_age().await.is_err() {
            self.gossip().await;
        }
    }

    /// The same for a validator, which the chain may be waiting for. It learns the rest while it [keeps in touch](Self::keep_in_touch).
    pub async fn refresh_briefly(&self) {
        drop(timeout(VALIDATORS_REFRESH_TIME_MAX, self.refresh()).await);
    }

    /// Returns once `upstreams` are outdated. Whenever no headers come, it looks for the validators elsewhere.
    pub async fn finds_other_upstreams(&self, upstreams: &Servers) {
        while timeout(LOOK_ELSEWHERE_EVERY, self.outdates(upstreams)).await.is_err() {
            if self.known.borrow().is_still() {
                self.refresh().await;
            }
        }
    }

    /// Asks every known address until one proves a later epoch.
    pub async fn next_epoch(&self) {
        let epoch = self.trust().epoch();
        while self.trust().epoch() == epoch {
            sleep(ASK_EVERY).await;
            self.ask_for_proofs().await;
        }
    }

    /// Asks every known address for later epochs. The slowest may be the only honest one that has the proof.
    pub async fn ask_for_proofs(&self) {
        let (epoch, mut changes) = (self.trust().epoch(), self.known.subscribe());
        let heard_by_gossip = async { drop(changes.wait_for(|known| known.trust.epoch() > epoch).await) };
        tokio::select! {
            biased;
            _ = self.ask_until_left(0) => {}
            () = heard_by_gossip => {}
        }
    }

    /// It stops waiting once all but `left` addresses have answered, or a later epoch is proven.
    async fn ask_until_left(&self, left: usize) -> Round {
        let (trust, Ok(servers)) = (self.trust(), self.everyone()) else { return Round::default() };
        let ask = async |server| {
            let call = Call::new(server, format!("/v1/epochs?after={}", trust.epoch()), Vec::new());
            let (moved_at, call) = (call.moved_at.clone(), Call { bytes_max: Reply::EPOCHS_BYTES_MAX, ..call });
            (server, timeout(self.patience(PROOFS_WAIT), servers.send(call)).await, moved_at.load(Ordering::Relaxed))
        };
        let mut replies = FuturesUnordered::from_iter((0..servers.urls().len()).map(ask));
        let (enough, mut answered, mut late, mut round) =
            (servers.urls().len().saturating_sub(left), 0, 0, Round::default());
        while let Some((server, reply, moved_at)) = replies.next().await {
            let is_validator = server < trust.committee().0.len();
            late += usize::from(is_validator && reply.is_err());
            if let Ok(Ok(reply)) = reply {
                self.follow(&EpochProof::decode_all(&reply.body).unwrap_or_default());
                answered += 1;
                round.denials += usize::from(is_validator && reply.body.is_empty());
                round.tells_of_move |= moved_at > 0;
            }
            if answered >= enough || self.trust().epoch() > trust.epoch() {
                return round;
            }
        }
        self.known.send_if_modified(|known| {
            round.was_too_short = late > trust.committee().faults() && known.doublings < DOUBLINGS_MAX;
            known.doublings += u32::from(round.was_too_short);
            false
        });
        round
    }

    fn patience(&self, least: Duration) -> Duration {
        least * (1 << self.known.borrow().doublings)
    }

    /// The chain may be standing still, so a header of any age will do.
    pub(super) async fn read_addresses_of_any_age(&self) -> Result<(), Error> {
        self.read_addresses(Limits { undated: true, ..Limits::default() }).await
    }

    /// Reads the validators' rows of `troth_servers` by a verified query.
    async fn read_addresses(&self, limits: Limits) -> Result<(), Error> {
        let servers = self.everyone()?;
        let limits = Limits { timeout: self.patience(ADDRESSES_WAIT), learns_addresses: false, ..limits };
        let light_client = LightClient::new(&servers, limits);
        light_client.header(Height(0)).await?;
        let (trust, mut records) = (servers.signature_cache().trust(), Vec::new());
        if let Some(query) = ServerRecord::query(&light_client.catalogue(), trust.committee()) {
            let piece = light_client.ask(&query).await?.value.into_inner().pieces.remove(0);
            if piece.end.is_some() {
                return Err(Error::Unanswered("a server sent only some of the validators' addresses".into()));
            }
            records.extend(piece.rows.iter().filter_map(|values| ServerRecord::from_row(&row::cells(values))));
        }
        self.note_records(records);
        self.follow(trust.proofs());
        Ok(())
    }

    fn lacks_url(&self) -> bool {
        self.network().servers.iter().any(|server| server.url == NO_URL)
    }

    /// Follows every epoch that any known address can prove. It fails unless something shows that the last of them is today's.
    async fn find_present(&self) -> Result<(), Error> {
        loop {
            let trust = self.trust();
            let Round { denials, was_too_short, .. } = self.ask_until_left(0).await;
            if was_too_short || self.trust().epoch() > trust.epoch() {
                continue;
            }
            let (asked, dated) = (self.network().servers, self.read_addresses(Limits::default()).await);
            if let Err(Error::Restarted(_)) = dated {
                return dated;
            } else if dated.is_err() {
                drop(self.read_addresses_of_any_age().await);
                self.gossip().await;
            }
            let known = |servers: &[ServerAddress]| servers.iter().filter(|server| server.url != NO_URL).count();
            let has_more_to_ask = dated.is_err() && known(&self.network().servers) > known(&asked);
            if self.trust().epoch() == trust.epoch() && !has_more_to_ask {
                // A halted chain has no recent header. But among any 2f + 1, an honest one would have signed the epoch's end.
                let is_last = denials > 2 * trust.committee().faults() && !self.lacks_url();
                return dated.or_else(|why| if is_last { Ok(()) } else { Err(Error::MaybeOutdated(why.to_string())) });
            }
        }
    }
}

/// Asks the servers of `file` for what has changed since it was written, and returns the `network.json` of today.
/// If it `may_be_outdated`, it returns the newest that any server in reach can prove.
///
/// It fails if the network has restarted since, unless that began the `accepted` history.
pub async fn updated_network(file: &Network, may_be_outdated: bool, accepted: Option<Hash>) -> Result<Network, Error> {
    let roster = Roster::in_memory(file)?;
    if let Some(name) = accepted {
        roster.accept_restart(name).await?;
    }
    let known = roster.trust().epoch();
    match (roster.find_present().await, roster.trust().restart_since(known)) {
        (_, Some(restart)) | (Err(Error::Restarted(restart)), _) => Err(Error::Restarted(restart)),
        (Err(error), _) if !may_be_outdated => Err(error),
        _ => Ok(roster.network()),
    }
}

/// The same, for a caller that must go on even if no server answers. It asks for addresses only if validators have changed or moved.
pub async fn network_of_newest_committee(file: &Network) -> Result<Network, Error> {
    let roster = Roster::in_memory(file)?;
    roster.refresh().await;
    Ok(roster.network())
}
