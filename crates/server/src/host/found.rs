//! Founding a network: its keys, its first state, and a folder for each server.

use rand::RngExt;
use rayon::prelude::*;
use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    sync::Arc,
    time::UNIX_EPOCH,
};
use troth_database::Genesis;
use troth_model::{Catalogue, Committee, Founding, Hash, Network, SecretKey, ServerAddress, Timestamp};
use troth_trie::DiskStore;

use super::{
    address::Address,
    folder::{self, Folder, Settings, cannot},
};
use crate::{Error, Limits, Timing, peer_keys};

pub struct Plan {
    pub catalogue: Catalogue,
    /// How many members there are. They are numbered from 0, and each gets a key.
    pub members: u16,
    /// What a member is called: with `school`, the keys are `keys/school-N.key`.
    pub member_name: String,
    pub servers: Vec<Addresses>,
}

/// Where others reach one server. Each is `HOST:PORT`, and the host may be a name.
#[derive(Clone, Debug)]
pub struct Addresses {
    pub peer: String,
    pub http: String,
}

/// Writes `network.json`, `keys/` and each `server-N/` into `dir`, which must be absent or empty.
///
/// All of it is made in a folder beside `dir` and then renamed, so a failure leaves nothing behind.
pub fn found<E: From<Error>>(
    dir: &Path,
    plan: Plan,
    first_rows: impl FnOnce(&mut Genesis) -> Result<(), E>,
) -> Result<Network, E> {
    let (peers, https) = parse_addresses(&plan.servers)?;
    let mut keys: Vec<_> = plan.servers.iter().map(|_| new_key()).collect();
    keys.sort_by_key(SecretKey::public);
    let committee = Committee(keys.iter().map(SecretKey::public).collect());
    peer_keys(&committee)?;

    let draft = Draft::beside(dir)?;
    let tries = first_state(&draft, &plan, first_rows)?;
    let time = Timestamp(0).after(UNIX_EPOCH.elapsed().unwrap_or_default());
    let founding = Founding { time, committee, catalogue: plan.catalogue.hash(), tries };
    let network = Network {
        id: founding.id(),
        servers: https.iter().map(|address| ServerAddress { url: format!("http://{address}") }).collect(),
        tls_roots: Vec::new(),
        founding,
        catalogue: plan.catalogue.bytes().to_vec(),
    };

    for (number, key) in keys.into_iter().enumerate() {
        let settings = Settings {
            http_listen: https[number].listen(),
            peer_listen: peers[number].listen(),
            peers: peers.clone(),
            tls: None,
            timing: Timing::default(),
            limits: Limits::default(),
        };
        Folder { settings, key, network: network.clone() }.write(&draft.server(number))?;
    }
    let state = |number| draft.server(number).join(folder::STATE);
    let is_local = peers.iter().any(|peer| peer.listen().ip().is_loopback());
    let copy = |number| copy_tree(&state(0), &state(number), is_local);
    let copied = (1..peers.len()).into_par_iter().try_for_each(copy);
    copied.map_err(cannot("copy the first state within", dir))?;
    folder::write_network(&draft.network(), &network)?;
    draft.publish()?;
    Ok(network)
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
    first_rows: impl FnOnce(&mut Genesis) -> Result<(), E>,
) -> Result<Hash, E> {
    let (keys, state) = (draft.network().join("keys"), draft.server(0).join(folder::STATE));
    for dir in [&keys, &state] {
        fs::create_dir_all(dir).map_err(cannot("create", dir))?;
    }
    let store = Arc::new(DiskStore::open(&state).map_err(Error::from)?);
    let mut genesis = Genesis::new(store, plan.catalogue.clone(), draft.temporary.path()).map_err(Error::from)?;
    genesis.limit_memory(super::fit_to_memory(Limits::default(), 1)?.memory_bytes);
    for member in 0..plan.members {
        let key = new_key();
        folder::write_key(&keys.join(format!("{}-{member}.key", plan.member_name)), &key)?;
        genesis.add_key(member.into(), key.public()).map_err(Error::from)?;
    }
    first_rows(&mut genesis)?;
    Ok(genesis.finish().map_err(Error::from)?.tries())
}

fn new_key() -> SecretKey {
    SecretKey::from_seed(rand::rng().random())
}

/// A network's folder in the making. It is removed unless it is published.
struct Draft<'a> {
    temporary: tempfile::TempDir,
    destination: &'a Path,
}

impl<'a> Draft<'a> {
    fn beside(destination: &'a Path) -> Result<Self, Error> {
        match fs::read_dir(destination).map(|mut entries| entries.next()) {
            Ok(Some(_)) => return Err(Error::NotEmpty(destination.into())),
            Err(cause) if cause.kind() != io::ErrorKind::NotFound => return Err(cannot("use", destination)(cause)),
            _ => {}
        }
        let create = || {
            let destination = std::path::absolute(destination)?;
            let parent = destination.parent().unwrap_or(&destination);
            fs::create_dir_all(parent)?;
            tempfile::Builder::new().prefix(".troth-founding-").tempdir_in(parent)
        };
        Ok(Self { temporary: create().map_err(cannot("create", destination))?, destination })
    }

    fn network(&self) -> PathBuf {
        self.temporary.path().join("network")
    }

    fn server(&self, number: usize) -> PathBuf {
        self.network().join(format!("server-{number}"))
    }

    /// Keys and the first state cannot be made again, so they are on disk before anyone is told of them.
    fn publish(self) -> Result<(), Error> {
        let publish = || {
            sync_tree(&self.network())?;
            fs::rename(self.network(), self.destination)?;
            File::open(self.destination.join(".."))?.sync_all()
        };
        publish().map_err(cannot("create", self.destination))
    }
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

fn sync_tree(path: &Path) -> io::Result<()> {
    if path.is_dir() {
        fs::read_dir(path)?.par_bridge().try_for_each(|entry| sync_tree(&entry?.path()))?;
    }
    File::open(path)?.sync_all()
}
