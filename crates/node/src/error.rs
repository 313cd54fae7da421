//! Why a server could not be founded or started, or had to stop.

use std::{io, net::SocketAddr, path::PathBuf, time::Duration};
use troth_database::StateBuilderError;
use troth_model::{Hash, Header, Height, PublicKey};
use troth_trie::StoreError;

use crate::{BadSetting, DiskError, execution::FinalBlock};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot {action} {}: {cause}", path.display())]
    File { action: &'static str, path: PathBuf, cause: io::Error },
    #[error("{}: {problem}", path.display())]
    BadFile { path: PathBuf, problem: String },
    #[error(transparent)]
    BadSetting(#[from] BadSetting),
    #[error("`{0}` is not an address; write HOST:PORT, such as 10.0.0.7:7000 or db.example.org:7000")]
    BadAddress(String),
    #[error("the address {0} is given twice; each server needs two ports of its own")]
    RepeatedAddress(String),
    #[error("a committee needs 1 to 65,535 servers, whose keys are valid, distinct and in order")]
    BadCommittee,
    #[error("{0} is not a sound public key; give the one that `troth key show` prints")]
    WeakKey(PublicKey),
    #[error("the key {0} is given twice; each server and each member needs a key of its own")]
    RepeatedKey(PublicKey),
    #[error("this network.json is not the founding that was agreed on: it differs in {0}. Do not use it")]
    NotAgreed(&'static str),
    #[error("the key {0} is not in this network's committee; use the key that was made for this server")]
    Outsider(PublicKey),
    #[error("{} is not empty; name a new folder for a new network", .0.display())]
    NotEmpty(PathBuf),
    #[error("{} exists; the genesis state is built only in a folder without data", .0.display())]
    HasData(PathBuf),
    #[error("{} exists; move it away first, with the rest of the state and the log, and keep them until the chain has gone on", .0.display())]
    DataInTheWay(PathBuf),
    #[error(
        "the backup's log has no final block that its state at height {0} can reach; put another backup's `log` beside that state"
    )]
    NoBlockForState(Height),
    #[error("these rows and members' keys do not make this network's genesis state; give those that it began with")]
    OtherGenesis,
    #[error("a server is already running in {}; stop it first (its process id is in the file `pid`)", .0.display())]
    AlreadyRunning(PathBuf),
    #[error("this server's data is lost or damaged, and its network.json lists no peer to fetch a state from")]
    NoPeers,
    #[error("no peer has supplied the block after {0}, which they may have trimmed")]
    FarBehind(Height),
    #[error("replaying the blocks that this server lacks would take about {} s, and a snapshot less", .0.as_secs())]
    LongReplay(Duration),
    #[error("peers supply the snapshot too slowly")]
    SlowSnapshot,
    #[error("cannot listen on {address}: {cause}; free the port, or change `{setting}` in settings.toml")]
    Listen { setting: &'static str, address: SocketAddr, cause: io::Error },
    #[error("cannot listen on {address}: {cause}; free the port, or change --listen")]
    MirrorListen { address: SocketAddr, cause: io::Error },
    #[error("{} is a voter's folder; give the mirror one of its own", .0.display())]
    VotersFolder(PathBuf),
    #[error(transparent)]
    Upstreams(#[from] troth_client::SetupError),
    #[error("the state here is not this network's at height {0}")]
    Foreign(Height),
    #[error(
        "the folder `data` belongs to another network than network.json does, and has been left as it is; \
         put the right one in its place, or move it away to fetch a state from peers"
    )]
    OtherNetwork,
    #[error("this network bears at most {0} servers that lie, so give no more than that")]
    TooManyLiars(usize),
    #[error(
        "a server needs at least {} MB of memory, and this one has {} MB; raise its limit",
        needed_bytes / 1_000_000,
        available_bytes / 1_000_000
    )]
    TooLittleMemory { needed_bytes: u64, available_bytes: u64 },
    #[error("a server needs at least {needed} open files, and this one may have {available}; raise its hard limit")]
    TooFewFiles { needed: u64, available: u64 },
    #[error("the system refused threads or signals: {0}")]
    System(io::Error),
    #[error("the first state cannot be built: {0}")]
    Genesis(#[from] StateBuilderError),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error("the disk of {} failed: {cause}; check it and its free space, then start again", path.display())]
    Disk { path: PathBuf, cause: DiskError },
    #[error("the log of blocks and votes is damaged: {0}")]
    DamagedLog(String),
    #[error(
        "the state at height {0} does not belong with the block log: they come from different copies, \
         or the disk lost writes that it had called synced"
    )]
    Mismatched(Height),
    #[error(
        "a quorum has signed the header {certified} at height {height}, but this server computed {own}; its data, its \
         memory or its version is wrong"
    )]
    Diverged { height: Height, own: Hash, certified: Hash },
    #[error(
        "the chain has forked: a quorum made the block {own} final at height {height}, and a quorum now certifies {certified} \
         there. The folder `data` may hold the last copy of confirmed writes, and all of those have been kept. To follow the \
         other history, move it away and keep it"
    )]
    Fork { height: Height, own: Hash, certified: Hash },
    #[error("the server stopped because a part of it failed: {0}")]
    Failed(String),
}

impl Error {
    /// Only final blocks are executed. So if a header that was computed here names another block than a `certified` one of
    /// the same height, that is no damage, and the peers cannot give back what a state sync would remove.
    pub fn unless_same_block(own: &Header, certified: Hash) -> Result<(), Self> {
        FinalBlock::of(own).map_or(Ok(()), |own| Self::unless_same_hash(own, certified))
    }

    pub fn unless_same_hash(own: FinalBlock, certified: Hash) -> Result<(), Self> {
        if own.hash == certified { Ok(()) } else { Err(Self::Fork { height: own.height, own: own.hash, certified }) }
    }

    /// Whether the trouble lies in this server's data alone, which its peers can replace.
    pub fn calls_for_snapshot(&self) -> bool {
        matches!(
            self,
            Self::Store(StoreError::Damaged(_))
                | Self::DamagedLog(_)
                | Self::Mismatched(_)
                | Self::Foreign(_)
                | Self::Diverged { .. }
                | Self::FarBehind(_)
                | Self::LongReplay(_)
        )
    }
}
