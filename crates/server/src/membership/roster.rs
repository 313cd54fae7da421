//! Who the validators are today and where they are, as far as one server or mirror knows.
//!
//! `network.json` never changes. What the chain has added to it is kept in `servers.json`, outside `data`, since a server that
//! has lost its data needs it most. The proofs in that file are checked again at each start, and addresses are never trusted.
//!
//! A validator's address is the first that is known of these: what it has lately advertised by [gossip], what it has announced on
//! the chain, what this server's files list for it, and the port for peers that its own settings list.

mod given_up;
mod gossip;
mod hints;
mod lookup;
mod moved_back;
mod restarts;
mod roots;
mod survey;
#[cfg(test)]
mod tests;

pub use given_up::{continues, shared_epochs};
pub use gossip::{Gossip, HEARING_TIME};
pub use lookup::{network_of_newest_committee, surveyed_network, updated_network};

use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeMap,
    fs,
    io::ErrorKind,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};
use tokio::{
    sync::watch,
    time::{Instant, timeout},
};
use troth_client::{Environment, Servers, SetupError};
use troth_database::State;
use troth_model::{
    EpochProof, Header, Height, Network, PublicKey, SecretKey, ServerAddress, ServerRecord, Timestamp,
    url::without_credentials,
};
use troth_node::{Epochs, Service, announcer::Advertised};
use troth_verify::TrustAnchor;

use crate::{
    Error,
    folder::{ROSTER, cannot},
    host::blocking,
    settings::address::Address,
};
use given_up::is_given_up;
use hints::{Addresses, Hints};

/// Keeps the place of a validator whose URL is unknown. Nothing can listen there.
const NO_URL: &str = "http://127.0.0.1:0";
/// How often a running server looks for new addresses in its own state.
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A server that has had no new header for this long no longer counts on the chain to tell it of its peers.
const STANDSTILL: Duration = Duration::from_secs(3);
/// Once the chain has run for this long, validators have had time to announce what they advertise.
const ANNOUNCING_TIME: Duration = Duration::from_secs(60);
/// How often a new URL of one validator may interrupt this process, so that a faulty one cannot do so for ever.
const INTERRUPTIONS_MAX: u32 = 3;

/// Its clones share what they learn.
#[derive(Clone)]
pub struct Roster {
    /// Without one, nothing is kept.
    path: Option<PathBuf>,
    known: watch::Sender<Known>,
    /// See [`Self::moved_at`]. Every query reads it, so it is outside the lock.
    moved_at: Arc<AtomicU64>,
    environment: Environment,
    /// Whether its calls pass by the proxies that the environment names.
    is_direct: bool,
}

struct Known {
    file: Network,
    /// The epoch of the validators with which `file.servers` starts.
    file_epoch: u64,
    trust: Arc<TrustAnchor>,
    /// See [`Roster::note_own_header`].
    own_header: Option<Header>,
    announced: Vec<Announced>,
    /// The URLs in the last state that it has learnt from.
    urls_in_state: Vec<String>,
    hints: Hints,
    /// What this server says of itself. A mirror says nothing.
    own: Option<(SecretKey, Addresses)>,
    /// See [`Roster::has_moved_back`].
    is_back: bool,
    /// When the first and the last header came, of the latest run of headers without a standstill.
    run: Option<(Instant, Instant)>,
    interruptions: BTreeMap<PublicKey, u32>,
    /// How often the wait for other servers has been doubled, because too many were too slow for it.
    doublings: u32,
    /// The numbers of the validators to which this one has no link.
    unlinked: Vec<u16>,
    challenge_key: [u8; 32],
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

impl Known {
    fn url(&self, key: PublicKey) -> Option<&String> {
        let advertised = self.hints.of(key).filter(|hint| hint.are_advertised).and_then(|hint| hint.url.as_ref());
        let announced = self.announced(key).and_then(|one| one.url.as_ref());
        let learnt = advertised.into_iter().chain(announced).find(|url| is_url(url));
        // The listed URL may add credentials, or TLS, which the operators have turned on and that validator has yet to announce.
        let is_secured = |listed: &&String| {
            let public = without_credentials(listed);
            learnt.is_some_and(|url| {
                *url == public
                    || public.strip_prefix("https:").is_some_and(|rest| url.strip_prefix("http:") == Some(rest))
            })
        };
        let listed = self.listed_url(key);
        listed.filter(is_secured).or(learnt).or(listed)
    }

    fn peer(&self, key: PublicKey, founders: &[Address]) -> Option<Address> {
        let (hint, parse) = (self.hints.of(key), |peer: &Option<String>| peer.as_ref()?.parse().ok());
        hint.filter(|hint| hint.are_advertised)
            .and_then(|hint| parse(&hint.peer))
            .or_else(|| parse(&self.announced(key)?.peer))
            .or_else(|| self.listed_peer(key, founders).cloned())
            .or_else(|| parse(&hint?.peer))
    }

    fn announced(&self, key: PublicKey) -> Option<&Announced> {
        self.announced.iter().find(|one| one.key == key)
    }

    fn listed_url(&self, key: PublicKey) -> Option<&String> {
        let place = self.trust.committee_of(self.file_epoch).0.binary_search(&key).ok()?;
        Some(&self.file.servers.get(place)?.url)
    }

    fn listed_peer<'a>(&self, key: PublicKey, founders: &'a [Address]) -> Option<&'a Address> {
        founders.get(self.trust.committee_of(0).0.binary_search(&key).ok()?)
    }

    fn is_still(&self) -> bool {
        self.run.is_none_or(|(_, last)| last.elapsed() >= STANDSTILL)
    }

    /// Notes when the newest header came, and says whether an address may have changed by that.
    fn note_header(&mut self, came: Instant) -> bool {
        let run = self.run.filter(|(_, last)| came.duration_since(*last) < STANDSTILL);
        let first = run.map_or(came, |(first, _)| first);
        self.run = Some((first, came));
        if !self.is_still() {
            self.doublings = 0;
        }
        !self.is_still() && came.duration_since(first) > ANNOUNCING_TIME && self.hints.forget_advertised()
    }
}

impl Roster {
    /// A file that is damaged, or is another network's, is ignored. One that cannot be read may be sound, and is not replaced.
    pub fn open(dir: &Path, file: &Network) -> Result<Self, Error> {
        let (roster, path) = (Self::in_memory(file)?, dir.join(ROSTER));
        let bytes = match fs::read(&path) {
            Err(cause) if matches!(cause.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => Vec::new(),
            read => read.map_err(cannot("read", &path))?,
        };
        if let Ok(stored) = serde_json::from_slice::<Stored>(&bytes) {
            roster.follow(&EpochProof::decode_all(&stored.epochs).unwrap_or_default());
            roster.note(stored.announced);
        }
        Ok(Self { path: Some(path), ..roster })
    }

    pub fn in_memory(file: &Network) -> Result<Self, Error> {
        let trust = Arc::new(TrustAnchor::new(file).map_err(SetupError::from)?);
        let known = Known {
            file: file.clone(),
            file_epoch: trust.epoch(),
            trust,
            own_header: None,
            announced: Vec::new(),
            urls_in_state: Vec::new(),
            hints: Hints::default(),
            own: None,
            is_back: false,
            run: None,
            interruptions: BTreeMap::new(),
            doublings: 0,
            unlinked: Vec::new(),
            challenge_key: rand::random(),
        };
        Ok(Self {
            path: None,
            known: watch::Sender::new(known),
            moved_at: Arc::default(),
            environment: Environment::default(),
            is_direct: false,
        })
    }

    #[must_use]
    pub fn within(self, environment: Environment) -> Self {
        Self { environment, ..self }
    }

    /// A validator's calls use no proxy, just as its votes do not.
    #[must_use]
    pub fn direct(self) -> Self {
        Self { is_direct: true, ..self }
    }

    /// Every call that a server makes must go through the result, or the simulator would not see it.
    pub fn servers(&self, network: &Network) -> Result<Servers, SetupError> {
        let servers = if self.is_direct { Servers::direct(network) } else { Servers::new(network) };
        Ok(servers?.within(&self.environment))
    }

    fn now(&self) -> Timestamp {
        self.environment.wall_time()
    }

    #[cfg(test)]
    pub fn of_founding(founding: &troth_model::Genesis, catalogue: &troth_model::Catalogue) -> Self {
        let (servers, tls_roots, epochs, publishers, caches, checked) = Default::default();
        let (id, founding, catalogue) = (founding.id(), founding.clone(), catalogue.bytes().into());
        Self::in_memory(&Network { id, servers, tls_roots, founding, catalogue, epochs, publishers, caches, checked })
            .unwrap()
    }

    /// Takes the addresses and the proofs of a `network.json` that an operator has put in the place of the last.
    pub fn replace_file(&self, file: &Network) {
        let Ok(trust) = TrustAnchor::new(file) else { return };
        self.follow(trust.proofs());
        // Its epochs may have been given up, and its URLs are then in the order of another committee.
        if continues(&self.trust(), &trust) {
            self.known.send_modify(|known| (known.file, known.file_epoch) = (file.clone(), trust.epoch()));
        }
    }

    pub fn trust(&self) -> Arc<TrustAnchor> {
        self.known.borrow().trust.clone()
    }

    pub fn own_key(&self) -> Option<PublicKey> {
        self.known.borrow().own.as_ref().map(|(key, _)| key.public())
    }

    /// Where clients call this server, if it has a key.
    pub fn own_url(&self) -> Option<String> {
        let known = self.known.borrow();
        let (key, addresses) = known.own.as_ref()?;
        addresses.url.as_ref().or_else(|| known.url(key.public())).cloned()
    }

    /// What this server is to announce.
    pub fn advertised(&self) -> Advertised {
        let own = self.known.borrow().own.as_ref().map(|(_, own)| own.clone()).filter(|own| own.are_advertised);
        own.map(|own| Advertised { url: own.url, peer_address: own.peer }).unwrap_or_default()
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
        let known @ Known { file, file_epoch, trust, .. } = &*self.known.borrow();
        let listed = &trust.committee_of(*file_epoch).0;
        if trust.epoch() == *file_epoch && listed.iter().all(|&key| known.url(key) == known.listed_url(key)) {
            return file.clone();
        }
        let address = |&key: &PublicKey| ServerAddress { url: known.url(key).map_or(NO_URL, String::as_str).into() };
        let mirrors = file.servers.iter().skip(listed.len()).cloned();
        let servers = trust.committee().0.iter().map(address).chain(mirrors).collect();
        Network { servers, epochs: EpochProof::encode_all(trust.proofs()), checked: None, ..file.clone() }
    }

    /// The validators of the newest epoch and of the one before, in order, and where each is reached by its peers.
    /// `founders` has the addresses of the first committee, or is empty.
    pub fn peers(&self, founders: &[Address]) -> Vec<(PublicKey, Option<Address>)> {
        let known = self.known.borrow();
        let mut peers =
            Vec::from_iter(recent_validators(&known.trust).into_iter().map(|key| (key, known.peer(key, founders))));
        // A newcomer may have taken over a leaver's port. Calls for the leaver would be refused there, and delay its own.
        let is_validator = |key: &PublicKey| known.trust.committee().0.contains(key);
        let taken = Vec::from_iter(peers.iter().filter(|(key, _)| is_validator(key)).filter_map(|(_, at)| at.clone()));
        for (_, address) in peers.iter_mut().filter(|(key, _)| !is_validator(key)) {
            address.take_if(|address| taken.contains(address));
        }
        peers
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
    async fn outdates(&self, upstreams: &Servers) {
        let mut changes = self.known.subscribe();
        loop {
            let (network, trust) = (self.network(), self.trust());
            let validators = network.servers.iter().take(trust.committee().0.len());
            let is_missing = |server: &&ServerAddress| {
                server.url != NO_URL && upstreams.urls().all(|url| url != server.public_url())
            };
            if validators.filter(is_missing).count() > trust.committee().faults() {
                return;
            }
            changes.changed().await.expect("this roster is a sender");
        }
    }

    /// Returns once `peers` are of another committee than today's, or lack the URL at which another validator now is.
    pub async fn supersedes(&self, peers: &Servers) {
        let mut changes = self.known.subscribe();
        loop {
            let mut is_superseded = false;
            self.known.send_if_modified(|known| {
                let (trust, own) = (known.trust.clone(), known.own.as_ref().map(|(key, _)| key.public()));
                is_superseded = trust.committee() != peers.signature_cache().listed().committee();
                for (&key, url) in trust.committee().0.iter().zip(peers.urls()).filter(|(key, _)| Some(**key) != own) {
                    if known.url(key).is_some_and(|now| without_credentials(now.trim_end_matches('/')) != url) {
                        let count = known.interruptions.entry(key).or_default();
                        *count = count.saturating_add(1);
                        is_superseded |= *count <= INTERRUPTIONS_MAX;
                    }
                }
                false
            });
            if is_superseded {
                return;
            }
            changes.changed().await.expect("this roster is a sender");
        }
    }

    /// Proofs that do not hold are ignored.
    pub fn follow(&self, proofs: &[EpochProof]) {
        self.update(|known| {
            let is_new = proofs.last().is_some_and(|proof| proof.header.epoch >= known.trust.epoch());
            is_new
                && !known.own_header.as_ref().is_some_and(|own| is_given_up(proofs, own))
                && known.trust.follow(proofs).map(|followed| known.trust = followed.into()).is_ok()
        });
    }

    /// Forgets the later epochs that `network.json` does not prove. Peers tell of them again, if they are still the network's.
    pub fn forget_epochs_after(&self, epoch: u64) {
        self.update(|known| {
            let before = known.trust.epoch();
            known.trust = known.trust.as_of(epoch.max(known.file_epoch)).into();
            known.trust.epoch() < before
        });
    }

    /// Takes in what this server's own chain has reached. A state that cannot be read is for execution to report.
    pub fn learn(&self, epochs: &Epochs, state: &State) {
        // The addresses come first, so that a newcomer is never seen without one.
        let (trust, coming) = (self.trust(), epochs.proofs_after(self.trust().epoch()));
        let coming = coming.iter().flat_map(|proof| proof.next.committee.0.clone());
        let keys = recent_validators(&trust).into_iter().chain(coming);
        let records = Vec::from_iter(keys.filter_map(|key| state.server(&key).ok()?));
        let urls = Vec::from_iter(records.iter().filter_map(|record| record.announcement.url.clone()));
        self.known.send_if_modified(|known| {
            if known.urls_in_state != urls {
                known.urls_in_state = urls;
                self.moved_at.store(state.height().0, Ordering::Relaxed);
            }
            false
        });
        self.note_records(records);
        self.catch_up_with(epochs);
    }

    /// A height at or after the last change of a validator's URL on the chain, if any has announced one.
    pub fn moved_at(&self) -> Option<Height> {
        Some(Height(self.moved_at.load(Ordering::Relaxed))).filter(|height| height.0 > 0)
    }

    pub fn catch_up_with(&self, epochs: &Epochs) {
        self.follow(&Vec::from_iter(epochs.proofs_after(self.trust().epoch()).into_iter().map(Arc::unwrap_or_clone)));
    }

    /// Learns from the server's newest state for as long as it runs.
    pub async fn keep_up_with(self, service: Service) {
        let states = &service.states;
        loop {
            let epoch = states.epochs.newest_number();
            if let Ok(newest) = states.newest() {
                self.known.send_if_modified(|known| {
                    known.unlinked = service.status.missing_links();
                    known.note_header(newest.published)
                });
            }
            let executed = states.executed().map(|executed| executed.1.clone());
            if let (Some(_), Ok(certified)) = (&executed, states.certified()) {
                self.note_own_header(&certified.header);
            }
            if let Some(state) = executed.or_else(|| Some(states.newest().ok()?.state.clone())) {
                let (roster, epochs) = (self.clone(), states.epochs.clone());
                let learn = move || {
                    roster.learn(&epochs, &state);
                    Ok(())
                };
                drop(blocking::spawn(learn).await);
            }
            drop(timeout(LOOK_EVERY, states.epochs.ended(epoch)).await);
        }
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
        Ok(self.servers(&network)?)
    }

    fn note_records(&self, records: Vec<ServerRecord>) {
        let announced = records.into_iter().filter_map(|ServerRecord { key, announcement, announced_at, .. }| {
            Some(Announced { key, at: announced_at?, url: announcement.url, peer: announcement.peer_address })
        });
        self.note(announced.collect());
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
                let written = fs::write(&draft, text).and_then(|()| fs::File::open(&draft)?.sync_data());
                if let Err(cause) = written.and_then(|()| fs::rename(&draft, path)) {
                    tracing::warn!("cannot write {}: {cause}", path.display());
                }
            }
            has_changed
        });
    }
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
