//! Founding a network from public keys alone, so that nobody has to trust the founder.
//!
//! The founder hands out only `network.json`. Each party makes the same founding again from what all have agreed on, and
//! compares. A query could not replace that: a founder can put a key into one index of `troth_keys` and leave it out of
//! another, or forge a summary, and every proof would still check out.

use std::{
    collections::BTreeSet,
    path::Path,
    time::{Duration, UNIX_EPOCH},
};
use troth_database::StateBuilder;
use troth_model::{
    Catalogue, Committee, Genesis, Hash, Network, PublicKey, Publisher, SecretKey, ServerAddress, Timestamp,
    WitnessList,
};

use super::{Addresses, Draft, add_sites, build_state, parse_addresses, settings};
use crate::{
    Error,
    folder::{self, cannot},
    settings::{Folder, address::Address},
    transport::tls,
};
use troth_node::{Error as NodeError, peer_keys};

/// No block is dated before the founding, so a founding in the future would hold the chain up until then.
const AHEAD_MAX: Duration = Duration::from_secs(60);

/// What the parties have agreed on, apart from the first rows.
pub struct Agreement {
    pub catalogue: Catalogue,
    pub servers: Vec<Validator>,
    /// Each member's key, from member 0 on.
    pub members: Vec<PublicKey>,
    /// Certificate authorities, in PEM, that clients accept beside the public ones.
    pub tls_roots: Vec<String>,
    pub publishers: Vec<Publisher>,
    pub witnesses: Vec<PublicKey>,
}

pub struct Validator {
    pub key: PublicKey,
    pub addresses: Addresses,
    /// Its operator supplies the certificate.
    pub has_tls: bool,
    pub site: Option<String>,
}

/// An agreement whose keys and addresses are sound. Its servers are in the committee's order.
pub struct Parties {
    agreement: Agreement,
    committee: Committee,
    peers: Vec<Address>,
    https: Vec<Address>,
}

impl Parties {
    /// No key needs a proof of possession here. Signatures are never aggregated, so a key that nobody holds harms only
    /// the party that gave it, and a party that gives another's key is caught by the repetition.
    pub fn new(mut agreement: Agreement) -> Result<Self, Error> {
        agreement.servers.sort_by_key(|server| server.key);
        agreement.witnesses.sort();
        let committee = Committee(agreement.servers.iter().map(|server| server.key).collect());
        let mut seen = BTreeSet::new();
        let publishers = agreement.publishers.iter().map(|publisher| &publisher.key);
        for &key in committee.0.iter().chain(&agreement.members).chain(publishers).chain(&agreement.witnesses) {
            if key.is_weak() {
                return Err(Error::WeakKey(key));
            } else if !seen.insert(key) {
                return Err(Error::RepeatedKey(key));
            }
        }
        peer_keys(&committee)?;
        let (peers, https) =
            parse_addresses(&Vec::from_iter(agreement.servers.iter().map(|one| one.addresses.clone())))?;
        Ok(Self { agreement, committee, peers, https })
    }

    pub fn agreement(&self) -> &Agreement {
        &self.agreement
    }

    pub fn witnesses(&self) -> WitnessList {
        WitnessList::widest(self.agreement.witnesses.clone(), self.committee.0.len())
    }

    /// Writes `network.json`, and nothing else, into `dir`, which must be absent or empty.
    pub fn found<E: From<Error>>(
        &self,
        dir: &Path,
        first_rows: impl FnOnce(&mut StateBuilder) -> Result<(), E>,
    ) -> Result<Network, E> {
        let draft = Draft::of(dir)?;
        let tries = self.build(draft.temporary.path(), draft.temporary.path(), first_rows)?;
        let network = self.network(now(), tries);
        folder::write_network(&draft.network(), &network)?;
        draft.publish()?;
        Ok(network)
    }

    /// Checks that `network` is founded on this agreement and these rows, and on nothing else.
    pub fn check<E: From<Error>>(
        &self,
        network: &Network,
        first_rows: impl FnOnce(&mut StateBuilder) -> Result<(), E>,
    ) -> Result<(), E> {
        let scratch = tempfile::tempdir().map_err(cannot("write in", &std::env::temp_dir()))?;
        self.rebuild(network, scratch.path(), scratch.path(), first_rows)
    }

    /// Like [`Self::check`], and also makes `dir` the folder of the server that has `key`. Returns that server's number.
    pub fn join<E: From<Error>>(
        &self,
        dir: &Path,
        network: &Network,
        key: SecretKey,
        first_rows: impl FnOnce(&mut StateBuilder) -> Result<(), E>,
    ) -> Result<usize, E> {
        let number = self
            .committee
            .0
            .binary_search(&key.public())
            .map_err(|_| Error::Node(NodeError::Outsider(key.public())))?;
        let draft = Draft::of(dir)?;
        self.rebuild(network, &draft.network(), draft.temporary.path(), first_rows)?;
        let mut settings = settings(number, &self.peers, &self.https);
        settings.tls = self.agreement.servers[number]
            .has_tls
            .then(|| tls::Files { certificate: "tls/certificate.pem".into(), key: "tls/key.pem".into() });
        Folder { settings, key, network: network.clone() }.write(&draft.network())?;
        draft.publish()?;
        Ok(number)
    }

    fn rebuild<E: From<Error>>(
        &self,
        given: &Network,
        dir: &Path,
        scratch: &Path,
        first_rows: impl FnOnce(&mut StateBuilder) -> Result<(), E>,
    ) -> Result<(), E> {
        let require = |is_agreed: bool, part| is_agreed.then_some(()).ok_or(Error::NotAgreed(part));
        let agreed = self.network(given.founding.time, given.founding.tries);
        require(given.founding.committee == agreed.founding.committee, "the servers' keys")?;
        require(given.founding == agreed.founding && given.catalogue == agreed.catalogue, "the schema or the notice")?;
        require(given.servers == agreed.servers && given.tls_roots == agreed.tls_roots, "the addresses or TLS roots")?;
        require(given.publishers == agreed.publishers, "the publishers")?;
        require(
            *given == Network { caches: given.caches.clone(), checked: given.checked.clone(), ..agreed },
            "its id",
        )?;
        require(given.founding.time <= now().after(AHEAD_MAX), "its date, which is ahead of this machine's clock")?;
        let tries = self.build(dir, scratch, first_rows)?;
        let part = "the members' keys, their quotas, the capacity, the sites, the witnesses or the first rows (the default quotas of an earlier version were \
                    `--quota 50000 --quota-per-day 1000`)";
        Ok(require(given.founding.tries == tries, part)?)
    }

    /// Builds the first state in the server's folder `dir`, and returns the hash of its tries.
    fn build<E: From<Error>>(
        &self,
        dir: &Path,
        scratch: &Path,
        first_rows: impl FnOnce(&mut StateBuilder) -> Result<(), E>,
    ) -> Result<Hash, E> {
        let Agreement { catalogue, members, servers, .. } = &self.agreement;
        build_state(&dir.join(folder::STATE), scratch, catalogue.clone(), members, |genesis| {
            add_sites(genesis, servers.iter().map(|server| (&server.key, &server.site)))?;
            genesis.add_witnesses(&self.witnesses(), servers.len()).map_err(Error::from)?;
            first_rows(genesis)
        })
    }

    fn network(&self, time: Timestamp, tries: Hash) -> Network {
        let Agreement { catalogue, servers, tls_roots, publishers, .. } = &self.agreement;
        let founding = Genesis { time, committee: self.committee.clone(), catalogue: catalogue.hash(), tries };
        let url = |(server, address): (&Validator, &Address)| ServerAddress {
            url: format!("{}://{address}", if server.has_tls { "https" } else { "http" }),
        };
        Network {
            id: founding.id(),
            servers: servers.iter().zip(&self.https).map(url).collect(),
            tls_roots: tls_roots.clone(),
            epochs: Vec::new(),
            publishers: publishers.clone(),
            caches: Vec::new(),
            checked: None,
            founding,
            catalogue: catalogue.bytes().to_vec(),
        }
    }
}

fn now() -> Timestamp {
    Timestamp(0).after(UNIX_EPOCH.elapsed().unwrap_or_default())
}
