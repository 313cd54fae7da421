//! Asks other servers for the proofs of later epochs, and for the addresses that the chain has recorded.

use std::time::Duration;
use tokio::time::{sleep, timeout};
use troth_client::{LightClient, Limits, Servers};
use troth_model::{Hash, Height, Network, ServerAddress, ServerRecord, row};

use super::{
    NO_URL, Roster,
    survey::{Awaited, Round},
};
use crate::Error;

/// How long the query for addresses may take.
const ADDRESSES_WAIT: Duration = Duration::from_secs(5);
const BRIEF_TIME_MAX: Duration = Duration::from_secs(5);
const ASK_EVERY: Duration = Duration::from_secs(2);
const LOOK_ELSEWHERE_EVERY: Duration = Duration::from_secs(10);

impl Roster {
    /// Asks every known address for later epochs, and reads the validators' addresses if there are any. A rival changes nothing.
    pub async fn refresh(&self) {
        if let Err(failure) = self.try_refresh().await {
            tracing::error!("{failure}");
        }
    }

    /// The same, but it fails at a rival.
    pub async fn try_refresh(&self) -> Result<(), Error> {
        self.refresh_from(self.trust().epoch(), Awaited::AllIfBehind).await
    }

    /// The same for a program without a state, which has nothing to check a proof against but the answers of all. It fails at a rival.
    /// It asks only about epochs whose ends it does not know, so keys that it knows to be retired cannot stop it.
    pub async fn refresh_from_all(&self) -> Result<(), Error> {
        self.refresh_from(self.trust().epoch(), Awaited::All).await
    }

    /// The same for a validator that has lost its state. It learns the rest while it [keeps in touch](Self::keep_in_touch).
    pub async fn refresh_after_loss(&self) -> Result<(), Error> {
        let epoch = self.trust().epoch();
        let round = self.survey(epoch, Awaited::AllIfBehind).await?;
        drop(timeout(BRIEF_TIME_MAX, self.find_addresses(epoch, &round)).await);
        Ok(())
    }

    /// The same for a validator that has its state, which the chain may be waiting for.
    pub async fn refresh_briefly(&self) {
        drop(timeout(BRIEF_TIME_MAX, self.keep_up()).await);
    }

    /// Takes the first proof of a later epoch that any address shows, and reads the validators' addresses if there are any.
    pub async fn keep_up(&self) {
        let trust = self.trust();
        drop(self.refresh_from(trust.epoch(), Awaited::FirstProof { spared: trust.committee().faults() }).await);
    }

    /// Fails unless every address that answers agrees on how the epochs since `network.json` have ended.
    pub async fn confirm(&self) -> Result<(), Error> {
        self.survey(self.file_epoch(), Awaited::All).await?.uncontradicted().map(drop)
    }

    async fn refresh_from(&self, from: u64, awaited: Awaited) -> Result<(), Error> {
        let epoch = self.trust().epoch();
        let round = self.survey(from, awaited).await?;
        self.find_addresses(epoch, &round).await;
        Ok(())
    }

    /// Does so if the validators have moved, or have changed since `epoch`.
    async fn find_addresses(&self, epoch: u64, round: &Round) {
        let has_changed =
            round.tells_of_move || self.lacks_url() || self.trust().committee() != self.trust().committee_of(epoch);
        // Servers that have restarted answer no query until the chain moves.
        if has_changed && self.read_addresses_of_any_age().await.is_err() {
            self.gossip().await;
        }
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
            _ = self.survey(epoch, Awaited::FirstProof { spared: 0 }) => {}
            () = heard_by_gossip => {}
        }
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
        let from = self.trust().epoch();
        loop {
            let trust = self.trust();
            let Round { denials, was_too_short, .. } = self.survey(from, Awaited::All).await?.uncontradicted()?;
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
        (Err(rival @ Error::RivalEpochs(_)), _) => Err(rival),
        (_, Some(restart)) | (Err(Error::Restarted(restart)), _) => Err(Error::Restarted(restart)),
        (Err(error), _) if !may_be_outdated => Err(error),
        _ => Ok(roster.network()),
    }
}

/// The same, for a caller that must go on even if no server answers. It asks for addresses only if validators have changed or moved.
pub async fn network_of_newest_committee(file: &Network) -> Result<Network, Error> {
    let roster = Roster::in_memory(file)?;
    roster.keep_up().await;
    Ok(roster.network())
}

/// The same, but it awaits every address, and follows no restart that any of them disputes.
pub async fn surveyed_network(file: &Network) -> Result<Network, Error> {
    let roster = Roster::in_memory(file)?;
    roster.refresh_from_all().await?;
    Ok(roster.network())
}
