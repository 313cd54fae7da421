//! What a validator's process needs of its machine, apart from its folder and its [`troth_client::Environment`].
//!
//! The code that chooses a role, finds peers, follows the chain and fetches a state runs unchanged on the real platform and on
//! the simulator's.

use futures::future::LocalBoxFuture;
use parking_lot::Mutex;
use std::{any::Any, io, sync::Arc, time::Duration};
use tokio::runtime::Runtime;
use troth_database::State;
use troth_model::{Genesis, PublicKey, SecretKey};
use troth_node::{Server, Step, VoteRecord};
use troth_trie::Store;

use crate::Error;
pub use crate::{
    api::{Endpoints, InProcess},
    folder::{DATA, KEY, LOG, NETWORK, RETIRED, SETTINGS, STATE},
    membership::{preflight::Preflight, roster::Roster},
    p2p::peers::PeerList,
    settings::{Advertise, Folder, Settings},
};

/// It lasts for one attempt to run a role.
pub trait Platform {
    /// It fetches snapshots and runs timers. Its tasks end with the attempt.
    fn runtime(&self) -> &Runtime;

    /// The first call uses up an operator's word, which then holds for as long as this process runs.
    fn vote_folder(&self) -> Result<SharedVoteFolder, Error>;

    /// Opens the state from which the validator is to vote.
    fn open_store(&self) -> Result<Arc<dyn Store>, Error>;

    /// Fails if the port for clients or the one for peers is taken.
    fn check_ports(&self) -> Result<(), Error>;

    /// What a candidate must check on this machine, if anything.
    fn preflight(&self) -> Option<Preflight> {
        None
    }

    fn listen(&self) -> Result<Port<'_>, Error>;

    /// Takes part in gossip, and refuses all else, until the result is dropped outside any async task.
    fn serve_gossip_alone(&self, roster: Roster) -> Box<dyn Any>;

    /// Runs a validator until it fails, or until `interruption` says how it is to end.
    fn vote(&self, validator: Validator, interruption: LocalBoxFuture<Result<(), Error>>) -> Result<(), Error>;
}

/// The port for clients. It serves the endpoints that it is given until the attempt ends.
pub type Port<'a> = Box<dyn FnOnce(Endpoints) + 'a>;

pub struct Validator<'a> {
    pub server: Server,
    pub key: &'a SecretKey,
    pub founding: &'a Genesis,
    pub peers: PeerList,
    /// How long it waits before it starts its engine.
    pub delay: Duration,
}

pub type SharedVoteFolder = Arc<Mutex<dyn VoteFolder>>;

/// The folder `voted`, as far as it is used outside the engine. `VoteRecordFolder` explains each method.
pub trait VoteFolder: Send {
    fn note_start(&mut self) -> io::Result<()>;

    fn is_suspect(&self) -> bool;

    fn prepare_for_admission(&mut self, committed: Option<u64>) -> io::Result<Option<u64>>;

    fn clear_if_announced(&mut self, key: PublicKey, state: &State) -> io::Result<()>;

    fn false_offers_max(&self) -> Option<usize>;

    fn allows_second_history(&self) -> bool;

    fn vote_record(&self) -> VoteRecord;

    fn binding_step(&self) -> Step;

    fn note_other_history(&mut self) -> io::Result<()>;
}
