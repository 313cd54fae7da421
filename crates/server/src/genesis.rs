//! Founding a network: its keys, its first state, and a folder for each server.

mod draft;
mod mirrors;
mod newcomer;
mod parties;

pub use newcomer::join_running;
pub use parties::{Agreement, Parties, Validator};

use rand::RngExt;
use rayon::prelude::*;
use std::{
    fs::{self, File},
    io,
    net::{Ipv4Addr, SocketAddr},
    path::Path,
    sync::Arc,
    time::UNIX_EPOCH,
};
use troth_database::StateBuilder;
use troth_model::{
    Catalogue, Committee, Genesis, Hash, Network, PublicKey, Publisher, SecretKey, ServerAddress, Site, Timestamp,
    WitnessList,
};
use troth_trie::DiskStore;

use crate::{
    Error,
    folder::{self, cannot},
    settings::{
        Folder, Settings,
        address::{Address, servers_here},
    },
    transport::tls::enable_tls,
    vote_record,
};
use draft::Draft;
use troth_node::{Limits, Timing, peer_keys};

/// A server's port for monitoring is this far above its port for peers.
const METRICS_PORT_OFFSET: u16 = 25;

pub struct Plan {
    pub catalogue: Catalogue,
    /// How many members there are. They are numbered from 0, and each gets a key.
    pub members: u16,
    /// What a member is called: with `school`, the keys are `keys/school-N.key`.
    pub member_name: String,
    pub servers: Vec<Addresses>,
}

/// What a founding makes beside the servers' folders and the members' keys.
#[derive(Default)]
pub struct Extras {
    /// Where clients reach each mirror, as `HOST:PORT`. Each gets a folder.
    pub mirrors: Vec<String>,
    /// A private certificate authority, and a certificate for each server and mirror.
    pub tls: bool,
    /// Where servers reach each publisher, as `HOST:PORT`. Each gets a folder, `publisher-N`, with its key and `network.json`.
    pub publishers: Vec<String>,
    /// The site of each server, in the order of their addresses.
    pub sites: Vec<Option<String>>,
    pub witnesses: WitnessList,
}

/// Where others reach one server. Each is `HOST:PORT`, and the host may be a name.
#[derive(Clone, Debug)]
pub struct Addresses {
    pub peer: String,
    pub http: String,
}

/// Writes `network.json`, `keys/` and each `server-N/` into `dir`, which must be absent or empty.
/// It makes every secret key. [`Parties`] founds a network without seeing any.
///
/// All of it is made in a folder beside `dir` and then renamed, so a failure leaves nothing behind.
pub fn found<E: From<Error>>(
    dir: &Path,
    plan: Plan,
    first_rows: impl FnOnce(&mut StateBuilder) -> Result<(), E>,
) -> Result<Network, E> {
    found_with(dir, plan, &Extras::default(), first_rows)
}

/// Like [`found`]. The extras are made before the rename too, so no crash leaves a network that lacks them.
pub fn found_with<E: From<Error>>(
    dir: &Path,
    plan: Plan,
    extras: &Extras,
    first_rows: impl FnOnce(&mut StateBuilder) -> Result<(), E>,
) -> Result<Network, E> {
    let (peers, https) = parse_addresses(&plan.servers)?;
    let mut keys: Vec<_> = plan.servers.iter().map(|_| new_key()).collect();
    keys.sort_by_key(SecretKey::public);
    let committee = Committee(keys.iter().map(SecretKey::public).collect());
    peer_keys(&committee).map_err(Error::Node)?;

    let draft = Draft::of(dir)?;
    let sites = committee.0.iter().zip(&extras.sites);
    let tries = first_state(&draft, &plan, |genesis| {
        add_sites(genesis, sites)?;
        genesis.add_witnesses(&extras.witnesses, committee.0.len()).map_err(Error::from)?;
        first_rows(genesis)
    })?;
    let time = Timestamp(0).after(UNIX_EPOCH.elapsed().unwrap_or_default());
    let founding = Genesis { time, committee, catalogue: plan.catalogue.hash(), tries };
    let publisher_keys = Vec::from_iter(extras.publishers.iter().map(|_| new_key()));
    let publisher = |(key, address): (&SecretKey, &String)| {
        Ok(Publisher { key: key.public(), url: format!("http://{}", address.parse::<Address>()?), file_url: None })
    };
    let network = Network {
        publishers: publisher_keys.iter().zip(&extras.publishers).map(publisher).collect::<Result<_, Error>>()?,
        caches: Vec::new(),
        checked: None,
        id: founding.id(),
        servers: https.iter().map(|address| ServerAddress { url: format!("http://{address}") }).collect(),
        tls_roots: Vec::new(),
        epochs: Vec::new(),
        founding,
        catalogue: plan.catalogue.bytes().to_vec(),
    };

    for (number, key) in keys.into_iter().enumerate() {
        let settings = settings(number, &peers, &https);
        Folder { settings, key, network: network.clone() }.write(&draft.server(number))?;
    }
    let state = |number| draft.server(number).join(folder::STATE);
    let is_local = peers.iter().any(|peer| peer.listen().ip().is_loopback());
    let copy = |number| copy_tree(&state(0), &state(number), is_local);
    let copied = (1..peers.len()).into_par_iter().try_for_each(copy);
    copied.map_err(cannot("copy the first state within", dir))?;
    folder::write_network(&draft.network(), &network)?;
    let network = mirrors::add_mirrors(&draft.network(), &extras.mirrors)?;
    let network = if extras.tls { enable_tls(&draft.network())? } else { network };
    for (number, key) in publisher_keys.iter().enumerate() {
        let folder = draft.network().join(format!("publisher-{number}"));
        fs::create_dir(&folder).map_err(cannot("create", &folder))?;
        folder::write_key(&folder.join("key"), key)?;
        folder::write_network(&folder, &network)?;
    }
    draft.publish()?;
    for number in 0..peers.len() {
        // A server whose word this machine cannot keep asks for its operator's.
        vote_record::allow_first_start(&dir.join(format!("server-{number}")))?;
    }
    Ok(network)
}

/// Builds a network's genesis state in the folder of one of its servers, which has no data. For generated rows that is
/// quicker than copying the state to each machine.
///
/// The server will take itself for one that has never voted. So this is only for a network that starts afresh.
pub fn rebuild_genesis<E: From<Error>>(
    dir: &Path,
    members: &[PublicKey],
    first_rows: impl FnOnce(&mut StateBuilder) -> Result<(), E>,
) -> Result<(), E> {
    let network = Folder::read(dir)?.network;
    let data = dir.join(folder::DATA);
    // A link that leads nowhere is a volume that is not mounted.
    if !data.symlink_metadata().is_err_and(|cause| cause.kind() == io::ErrorKind::NotFound) {
        return Err(Error::HasData(data).into());
    }
    if vote_record::names_a_vote(dir)? {
        let problem =
            "this server has voted, and would vote twice. Delete that record only if the whole network starts afresh";
        return Err(folder::bad_file(&dir.join(folder::VOTED))(problem).into());
    }
    let catalogue = Catalogue::decode(&network.catalogue).map_err(folder::bad_file(&dir.join(folder::NETWORK)))?;
    let draft = tempfile::tempdir_in(dir).map_err(cannot("write in", dir))?;
    if build_state(&draft.path().join(folder::STATE), draft.path(), catalogue, members, first_rows)?
        != network.founding.tries
    {
        return Err(Error::OtherGenesis.into());
    }
    let publish = || {
        fs::create_dir(draft.path().join(folder::LOG))?;
        sync_tree(draft.path())?;
        if dir.join(folder::VOTED).exists() {
            fs::remove_dir_all(dir.join(folder::VOTED))?;
        }
        fs::rename(draft.path().join(folder::DATA), &data)?;
        File::open(dir)?.sync_all()
    };
    publish().map_err(cannot("create", &data))?;
    vote_record::allow_first_start(dir)?;
    Ok(())
}

fn settings(number: usize, peers: &[Address], https: &[Address]) -> Settings {
    Settings {
        http_listen: https[number].listen(),
        peer_listen: peers[number].listen(),
        metrics_listen: metrics_address(number, peers),
        peers: peers.to_vec(),
        every_start_is_a_restore: false,
        tls: None,
        advertise: None,
        timing: Timing::default(),
        limits: Limits::default(),
    }
}

/// It is on loopback. A large cluster on one machine gets none, since its block of 100 ports has no room for them.
fn metrics_address(number: usize, peers: &[Address]) -> Option<SocketAddr> {
    let port = peers[number].port().checked_add(METRICS_PORT_OFFSET)?;
    (servers_here(peers) < METRICS_PORT_OFFSET.into()).then_some((Ipv4Addr::LOCALHOST, port).into())
}

/// The servers' addresses for peers, and those for HTTP.
fn parse_addresses(servers: &[Addresses]) -> Result<(Vec<Address>, Vec<Address>), Error> {
    let texts = servers.iter().map(|server| &server.peer).chain(servers.iter().map(|server| &server.http));
    let mut all: Vec<Address> = Vec::new();
    for text in texts {
        let address = text.parse()?;
        if all.contains(&address) {
            return Err(Error::RepeatedAddress(text.clone()));
        }
        all.push(address);
    }
    let https = all.split_off(servers.len());
    Ok((all, https))
}

/// Writes the members' keys, and builds the first state as server 0's. Returns the hash of its tries.
fn first_state<E: From<Error>>(
    draft: &Draft,
    plan: &Plan,
    first_rows: impl FnOnce(&mut StateBuilder) -> Result<(), E>,
) -> Result<Hash, E> {
    let keys = draft.network().join("keys");
    fs::create_dir_all(&keys).map_err(cannot("create", &keys))?;
    let write_key = |member| {
        let key = new_key();
        folder::write_key(&keys.join(format!("{}-{member}.key", plan.member_name)), &key).map(|()| key.public())
    };
    let members = (0..plan.members).map(write_key).collect::<Result<Vec<_>, _>>()?;
    let state = draft.server(0).join(folder::STATE);
    build_state(&state, draft.temporary.path(), plan.catalogue.clone(), &members, first_rows)
}

/// Returns the hash of the state's tries.
fn build_state<E: From<Error>>(
    state: &Path,
    scratch: &Path,
    catalogue: Catalogue,
    members: &[PublicKey],
    first_rows: impl FnOnce(&mut StateBuilder) -> Result<(), E>,
) -> Result<Hash, E> {
    fs::create_dir_all(state).map_err(cannot("create", state))?;
    let store = Arc::new(DiskStore::open(state).map_err(Error::from)?);
    let mut genesis = StateBuilder::new(store, catalogue, scratch).map_err(Error::from)?;
    genesis.limit_memory(super::fit_to_memory(Limits::default(), 1, 1)?.memory_bytes);
    for (member, &key) in (0..).zip(members) {
        genesis.add_key(member, key).map_err(Error::from)?;
    }
    first_rows(&mut genesis)?;
    Ok(genesis.finish().map_err(Error::from)?.tries())
}

fn add_sites<'a>(
    genesis: &mut StateBuilder,
    servers: impl Iterator<Item = (&'a PublicKey, &'a Option<String>)>,
) -> Result<(), Error> {
    let mut sites = servers.filter_map(|(&server, name)| Some(Site { server, name: name.clone()? }));
    Ok(sites.try_for_each(|site| genesis.add_site(&site))?)
}

fn new_key() -> SecretKey {
    SecretKey::from_seed(rand::rng().random())
}

/// Folders that are bound for other machines share the store's file by hard links, so that genesis needs room for one
/// state and not for twelve. A store makes its own copy of a shared file when it is opened.
pub fn copy_tree(from: &Path, to: &Path, is_local: bool) -> io::Result<()> {
    if !from.is_dir() {
        let may_share = !is_local && from.ends_with(DiskStore::FILE_NAME);
        return if may_share && fs::hard_link(from, to).is_ok() { Ok(()) } else { fs::copy(from, to).map(drop) };
    }
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from)? {
        let name = entry?.file_name();
        copy_tree(&from.join(&name), &to.join(&name), is_local)?;
    }
    Ok(())
}

pub fn sync_tree(path: &Path) -> io::Result<()> {
    if path.is_dir() {
        fs::read_dir(path)?.par_bridge().try_for_each(|entry| sync_tree(&entry?.path()))?;
    }
    File::open(path)?.sync_all()
}
