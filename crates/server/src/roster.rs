//! Who the validators are today and where they are, as far as one server or mirror knows.
//!
//! `network.json` never changes. What the chain has added to it is kept in `servers.json`, outside `data`, since a server that
//! has lost its data needs it most. The proofs in that file are checked again at each start, and addresses are never trusted.

use futures::{StreamExt, stream::FuturesUnordered};
use serde::{Deserialize, Serialize};
use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};
use troth_client::{Call, LightClient, Limits, Servers, SetupError};
use troth_database::State;
use troth_model::{EpochProof, Height, Network, PublicKey, Reply, ServerAddress, ServerRecord, row};
use troth_node::{Epochs, Service};
use troth_verify::TrustAnchor;

use crate::{Error, address::Address, folder::ROSTER};

/// Keeps the place of a validator whose URL is unknown. Nothing can listen there.
const NO_URL: &str = "http://127.0.0.1:0";
/// How long silent servers are awaited when all are asked for proofs, and how long the query for addresses may take.
const PROOFS_WAIT: Duration = Duration::from_secs(2);
const ADDRESSES_WAIT: Duration = Duration::from_secs(5);
const ASK_EVERY: Duration = Duration::from_secs(2);
/// How often a running server looks for new addresses in its own state.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// Its clones share what they learn.
#[derive(Clone)]
pub struct Roster {
    /// Without one, nothing is kept.
    path: Option<PathBuf>,
    known: watch::Sender<Known>,
}

struct Known {
    file: Network,
    /// The epoch of the validators with which `file.servers` starts.
    file_epoch: u64,
    trust: Arc<TrustAnchor>,
    announced: Vec<Announced>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Announced {
    key: PublicKey,
    at: i64,
    url: Option<String>,
    peer: Option<String>,
}

#[derive(Serialize, Deserialize)]
struct Stored {
    #[serde(with = "hex")]
    epochs: Vec<u8>,
    announced: Vec<Announced>,
}

impl Roster {
    /// A file that is damaged, or is another network's, is ignored. All that it held can be learnt again.
    pub fn open(dir: &Path, file: &Network) -> Result<Self, Error> {
        let (roster, path) = (Self::in_memory(file)?, dir.join(ROSTER));
        if let Some(stored) = fs::read(&path).ok().and_then(|bytes| serde_json::from_slice::<Stored>(&bytes).ok()) {
            roster.follow(&EpochProof::decode_all(&stored.epochs).unwrap_or_default());
            roster.note(stored.announced);
        }
        Ok(Self { path: Some(path), ..roster })
    }

    pub fn in_memory(file: &Network) -> Result<Self, Error> {
        let trust = Arc::new(TrustAnchor::new(file).map_err(SetupError::from)?);
        let known = Known { file: file.clone(), file_epoch: trust.epoch(), trust, announced: Vec::new() };
        Ok(Self { path: None, known: watch::Sender::new(known) })
    }

    /// Takes the addresses and the proofs of a `network.json` that an operator has put in the place of the last.
    pub fn replace_file(&self, file: &Network) {
        let Ok(trust) = TrustAnchor::new(file) else { return };
        self.follow(trust.proofs());
        self.known.send_modify(|known| (known.file, known.file_epoch) = (file.clone(), trust.epoch()));
    }

    pub fn trust(&self) -> Arc<TrustAnchor> {
        self.known.borrow().trust.clone()
    }

    /// Whether `key` is in the newest committee.
    pub fn has_validator(&self, key: PublicKey) -> bool {
        self.trust().committee().0.contains(&key)
    }

    /// The last epoch in which `key` is a validator.
    pub fn last_epoch_of(&self, key: PublicKey) -> Option<u64> {
        let trust = self.trust();
        (0..=trust.epoch()).rfind(|&epoch| trust.committee_of(epoch).0.contains(&key))
    }

    /// `network.json` as it would be written today. It lists the validators in order, and then the first file's mirrors.
    pub fn network(&self) -> Network {
        let Known { file, file_epoch, trust, announced } = &*self.known.borrow();
        if trust.epoch() == *file_epoch && announced.iter().all(|one| one.url.is_none()) {
            return file.clone();
        }
        let listed = &trust.committee_of(*file_epoch).0;
        let address = |key: &PublicKey| {
            let moved = announced.iter().find(|one| one.key == *key).and_then(|one| one.url.clone());
            let in_file = || Some(file.servers.get(listed.binary_search(key).ok()?)?.url.clone());
            ServerAddress { url: moved.filter(|url| is_url(url)).or_else(in_file).unwrap_or_else(|| NO_URL.into()) }
        };
        let mirrors = file.servers.iter().skip(listed.len()).cloned();
        let servers = trust.committee().0.iter().map(address).chain(mirrors).collect();
        Network { servers, epochs: EpochProof::encode_all(trust.proofs()), ..file.clone() }
    }

    /// The validators of the newest epoch and of the one before, in order, and where each is reached by its peers.
    /// `founders` has the addresses of the first committee, or is empty.
    pub fn peers(&self, founders: &[Address]) -> Vec<(PublicKey, Option<Address>)> {
        let Known { trust, announced, .. } = &*self.known.borrow();
        let address = |key: PublicKey| {
            let moved = announced.iter().find(|one| one.key == key).and_then(|one| one.peer.as_ref()?.parse().ok());
            (key, moved.or_else(|| founders.get(trust.committee_of(0).0.binary_search(&key).ok()?).cloned()))
        };
        recent_validators(trust).into_iter().map(address).collect()
    }

    /// Calls `act` now, and again after each change. It never returns.
    pub async fn on_change(self, mut act: impl FnMut(&Self)) {
        let mut changes = self.known.subscribe();
        loop {
            act(&self);
            changes.changed().await.expect("this roster is a sender");
        }
    }

    /// Returns once more validators are missing from `upstreams` than may be faulty.
    pub async fn outdates(&self, upstreams: &Servers) {
        let mut changes = self.known.subscribe();
        loop {
            let (network, trust) = (self.network(), self.trust());
            let validators = network.servers.iter().take(trust.committee().0.len());
            let is_missing = |server: &&ServerAddress| {
                server.url != NO_URL && upstreams.urls().all(|url| url != server.url.trim_end_matches('/'))
            };
            if validators.filter(is_missing).count() > trust.committee().faults() {
                return;
            }
            changes.changed().await.expect("this roster is a sender");
        }
    }

    /// Proofs that do not hold are ignored.
    pub fn follow(&self, proofs: &[EpochProof]) {
        self.update(|known| {
            let is_new = proofs.last().is_some_and(|proof| proof.header.epoch >= known.trust.epoch());
            is_new && known.trust.follow(proofs).map(|followed| known.trust = followed.into()).is_ok()
        });
    }

    /// Takes in what this server's own chain has reached. A state that cannot be read is for execution to report.
    pub fn learn(&self, epochs: &Epochs, state: &State) {
        // The addresses come first, so that a newcomer is never seen without one.
        let coming = epochs.proofs_after(self.trust().epoch());
        self.note_records(state.servers().unwrap_or_default(), &coming);
        self.catch_up_with(epochs);
    }

    pub fn catch_up_with(&self, epochs: &Epochs) {
        self.follow(&Vec::from_iter(epochs.proofs_after(self.trust().epoch()).into_iter().map(Arc::unwrap_or_clone)));
    }

    /// Learns from the server's newest state for as long as it runs.
    pub async fn keep_up_with(self, service: Service) {
        let states = &service.states;
        loop {
            let epoch = states.epochs.newest_number();
            let executed = states.executed().map(|executed| executed.1.clone());
            if let Some(state) = executed.or_else(|| Some(states.newest().ok()?.state.clone())) {
                let (roster, epochs) = (self.clone(), states.epochs.clone());
                drop(tokio::task::spawn_blocking(move || roster.learn(&epochs, &state)).await);
            }
            drop(timeout(LOOK_EVERY, states.epochs.ended(epoch)).await);
        }
    }

    /// Asks every known address for later epochs, without waiting for the slowest f. It also reads the validators' addresses if there are any.
    pub async fn refresh(&self) {
        let epoch = self.trust().epoch();
        self.ask_until_left(self.trust().committee().faults()).await;
        let lacks_url = self.network().servers.iter().any(|server| server.url == NO_URL);
        if lacks_url || self.trust().committee() != self.trust().committee_of(epoch) {
            drop(self.read_addresses().await);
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
        self.ask_until_left(0).await;
    }

    /// It stops waiting once all but `left` addresses have answered, or a later epoch is proven.
    async fn ask_until_left(&self, left: usize) {
        let (trust, Ok(servers)) = (self.trust(), self.everyone()) else { return };
        let ask = |server| {
            let call = Call::new(server, format!("/v1/epochs?after={}", trust.epoch()), Vec::new());
            timeout(PROOFS_WAIT, servers.send(Call { bytes_max: Reply::EPOCHS_BYTES_MAX, ..call }))
        };
        let (mut replies, mut answered) = (FuturesUnordered::from_iter((0..servers.urls().len()).map(ask)), 0);
        let enough = servers.urls().len().saturating_sub(left);
        while let Some(reply) = replies.next().await {
            if let Ok(Ok(reply)) = reply {
                self.follow(&EpochProof::decode_all(&reply.body).unwrap_or_default());
                answered += 1;
            }
            if answered >= enough || self.trust().epoch() > trust.epoch() {
                return;
            }
        }
    }

    /// Reads `troth_servers` by a verified query. The chain may be standing still, so a header of any age will do.
    pub async fn read_addresses(&self) -> Result<(), Error> {
        let limits = Limits { undated: true, timeout: ADDRESSES_WAIT, ..Limits::default() };
        let (servers, failed) = (self.everyone()?, |error: troth_client::Error| Error::Unanswered(error.to_string()));
        let light_client = LightClient::new(&servers, limits);
        light_client.header(Height(0)).await.map_err(failed)?;
        let mut records = Vec::new();
        if let Some(query) = ServerRecord::validators(&light_client.catalogue()) {
            let rows = light_client.ask(&query).await.map_err(failed)?.value.into_inner().pieces.remove(0).rows;
            records.extend(rows.iter().filter_map(|values| ServerRecord::from_row(&row::cells(values))));
        }
        self.follow(servers.certifier().trust().proofs());
        self.note_records(records, &[]);
        Ok(())
    }

    /// Today's addresses, and then the others that were ever listed. A validator that has left may still be a mirror.
    pub fn everyone(&self) -> Result<Servers, Error> {
        let mut network = self.network();
        let Known { file, announced, .. } = &*self.known.borrow();
        let moved =
            announced.iter().filter_map(|one| Some(ServerAddress { url: one.url.clone().filter(|url| is_url(url))? }));
        for server in file.servers.iter().cloned().chain(moved) {
            if !network.servers.contains(&server) {
                network.servers.push(server);
            }
        }
        Ok(Servers::new(&network)?)
    }

    /// Keeps the addresses of recent validators, and of those that the `coming` proofs name.
    fn note_records(&self, records: Vec<ServerRecord>, coming: &[Arc<EpochProof>]) {
        let mut keys = recent_validators(&self.trust());
        keys.extend(coming.iter().flat_map(|proof| &proof.next.committee.0));
        let announced = records.into_iter().filter_map(|ServerRecord { key, announcement, announced_at, .. }| {
            Some(Announced { key, at: announced_at?, url: announcement.url, peer: announcement.peer_address })
        });
        self.note(announced.filter(|one| keys.contains(&one.key)).collect());
    }

    fn note(&self, announced: Vec<Announced>) {
        self.update(|known| {
            let mut has_changed = false;
            for new in announced {
                let old = known.announced.iter().find(|old| old.key == new.key);
                let is_moved = old.map_or((&None, &None), |old| (&old.url, &old.peer)) != (&new.url, &new.peer);
                if is_moved && old.is_none_or(|old| old.at < new.at) {
                    known.announced.retain(|old| old.key != new.key);
                    known.announced.push(new);
                    has_changed = true;
                }
            }
            has_changed
        });
    }

    /// `change` says whether it changed anything. Failing to keep that costs only time, so it stops nothing.
    fn update(&self, change: impl FnOnce(&mut Known) -> bool) {
        self.known.send_if_modified(|known| {
            let has_changed = change(known);
            if let Some(path) = self.path.as_ref().filter(|_| has_changed) {
                let stored =
                    Stored { epochs: EpochProof::encode_all(known.trust.proofs()), announced: known.announced.clone() };
                let (text, draft) =
                    (serde_json::to_string_pretty(&stored).expect("it is plain data"), path.with_extension("draft"));
                if let Err(cause) = fs::write(&draft, text).and_then(|()| fs::rename(&draft, path)) {
                    tracing::warn!("cannot write {}: {cause}", path.display());
                }
            }
            has_changed
        });
    }
}

/// Asks the servers of `file` for what has changed since it was written, and returns the `network.json` of today.
pub async fn updated_network(file: &Network) -> Result<Network, Error> {
    let roster = Roster::in_memory(file)?;
    roster.ask_for_proofs().await;
    roster.read_addresses().await?;
    Ok(roster.network())
}

/// The same, for a caller that must go on even if no server answers. It asks for addresses only if the committee has changed.
pub async fn network_of_newest_committee(file: &Network) -> Result<Network, Error> {
    let roster = Roster::in_memory(file)?;
    roster.refresh().await;
    Ok(roster.network())
}

/// Those of the newest epoch and of the one before, in order.
fn recent_validators(trust: &TrustAnchor) -> Vec<PublicKey> {
    let mut keys = [trust.committee().0.as_slice(), &trust.committee_of(trust.epoch().saturating_sub(1)).0].concat();
    keys.sort();
    keys.dedup();
    keys
}

/// A faulty validator must not be able to announce a URL that would make the whole list unusable.
fn is_url(url: &str) -> bool {
    url.parse::<axum::http::Uri>()
        .is_ok_and(|uri| uri.host().is_some() && uri.query().is_none() && uri.scheme().is_some())
}
