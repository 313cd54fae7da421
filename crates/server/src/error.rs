//! Why a network could not be founded, or a server could not start or had to stop.

use std::{io, net::SocketAddr, path::PathBuf, time::Duration};
use troth_database::StateBuilderError;
use troth_model::{Hash, Height, PublicKey, Restart};
use troth_trie::StoreError;
use troth_verify::Rejection;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Node(#[from] troth_node::Error),
    #[error(transparent)]
    Backup(#[from] BackupError),
    #[error("cannot {action} {}: {cause}", path.display())]
    File { action: &'static str, path: PathBuf, cause: io::Error },
    #[error("{}: {problem}", path.display())]
    BadFile { path: PathBuf, problem: String },
    #[error("`{0}` is not an address; write HOST:PORT, such as 10.0.0.7:7000 or db.example.org:7000")]
    BadAddress(String),
    #[error("the address {0} is given twice; each server needs two ports of its own")]
    RepeatedAddress(String),
    #[error("{0} is not a sound public key; give the one that `troth key show` prints")]
    WeakKey(PublicKey),
    #[error("the key {0} is given twice; each server and each member needs a key of its own")]
    RepeatedKey(PublicKey),
    #[error("this network.json is not the founding that was agreed on: it differs in {0}. Do not use it")]
    NotAgreed(&'static str),
    #[error("{} is not empty; name a new folder for a new network", .0.display())]
    NotEmpty(PathBuf),
    #[error("{} exists; the genesis state is built only in a folder without data", .0.display())]
    HasData(PathBuf),
    #[error("{} exists; move it away first, with the rest of the state and the log, and keep them until the chain has gone on", .0.display())]
    DataInTheWay(PathBuf),
    #[error("{} holds data that Troth did not put there, and Troth empties that folder for its work; rename it", .0.display())]
    ScratchInUse(PathBuf),
    #[error(
        "the backup's log has no final block that its state at height {0} can reach; put another backup's `log` beside that state, \
         have a quorum sign a new block with --signatures, or read its rows with `troth disk read`"
    )]
    NoBlockForState(Height),
    #[error(
        "{} now holds {found} of the {needed} signatures that the new block needs. Have other validators' operators run this \
         command with the same backup, gather their files in that folder, and run it again",
        path.display()
    )]
    TooFewSignatures { path: PathBuf, found: usize, needed: usize },
    #[error(
        "the backup reaches height {height} without entering the epoch {known} that this server knows of, so the server would not \
         vote after it. Use a later backup, or see \"If the validators have changed since\" in docs/backups.md"
    )]
    EpochOutOfReach { height: Height, known: u64 },
    #[error("these rows and members' keys do not make this network's genesis state; give those that it began with")]
    OtherGenesis,
    #[error("a server is already running in {}; stop it first (its process id is in the file `pid`)", .0.display())]
    AlreadyRunning(PathBuf),
    #[error(
        "this server's data is lost or damaged, and its network.json lists no peer to fetch a state from. Delete nothing: \
         `troth disk read` and `troth disk rebuild` recover what is intact. See docs/restoring.md"
    )]
    NoPeers,
    #[error("replaying the blocks that this server lacks would take about {} s, and a snapshot less", .0.as_secs())]
    LongReplay(Duration),
    #[error("{}", troth_client::Error::Restarted(*.0))]
    Restarted(Restart),
    #[error(
        "{0}, so this mirror has stopped. Its `data` may hold the last copy of confirmed writes. To follow, start it with a \
         network.json from `troth cluster export --accept-restart NAME`"
    )]
    MirrorLeftBehind(Restart),
    #[error("no server in reach proves a restart that begins the history {0}")]
    UnknownHistory(Hash),
    /// It never leaves this crate: the server starts again within its process.
    #[error("the committee has changed, so this server starts again")]
    NewRole,
    #[error("{0}")]
    Unanswered(String),
    #[error(
        "cannot tell who the validators are today, because no server has proven a recent header and too few validators answer: {0}"
    )]
    MaybeOutdated(String),
    #[error(
        "the validators of epoch {0} have forked: servers prove two different ends of that epoch, so its keys have been misused, \
         or a server was left behind in a restart. Get a newer network.json from the network's operators"
    )]
    RivalEpochs(u64),
    #[error("the key {0} is or was a validator's in this network; a new server needs a new key, from `troth key new`")]
    UsedKey(PublicKey),
    #[error("peers supply the snapshot too slowly")]
    SlowSnapshot,
    #[error(
        "the state at height {0} was being copied, but the servers now have another history, so the network was started again \
         from a backup. Start this again to copy the new history; a backup needs a new folder for that"
    )]
    SnapshotOfOtherHistory(Height),
    #[error("cannot listen on {address}: {cause}; free the port, or change `{setting}` in settings.toml")]
    Listen { setting: &'static str, address: SocketAddr, cause: io::Error },
    #[error("cannot listen on {address}: {cause}; free the port, or change --listen")]
    MirrorListen { address: SocketAddr, cause: io::Error },
    #[error("{} is a voter's folder; give the mirror one of its own", .0.display())]
    VotersFolder(PathBuf),
    #[error("{} is not a mirror's, and a mirror would replace it; give the mirror a folder of its own", .0.display())]
    NotMirrorsFile(PathBuf),
    #[error(transparent)]
    Upstreams(#[from] troth_client::SetupError),
    #[error("the state here is not this network's at height {0}")]
    Foreign(Height),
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
    /// A publisher could not start, or could not confirm the committee.
    #[error("{0}")]
    Publisher(String),
    #[error("the server stopped because a part of it failed: {0}")]
    Failed(String),
}

/// Why a backup could not be taken, checked or restored.
#[derive(Debug, thiserror::Error)]
pub enum BackupError {
    #[error("{} is neither empty nor a backup; name a new folder", .0.display())]
    OtherFolder(PathBuf),
    #[error("{} holds no backup; give a folder that `troth backup take` has filled", .0.display())]
    Missing(PathBuf),
    #[error("another command is using the backup in {}; wait until that has ended", .0.display())]
    InUse(PathBuf),
    #[error(
        "the backup was taken while the job for `{0}` ran; update it once `troth job run` has ended, and clone that"
    )]
    UnfinishedJob(String),
    #[error("the key {0} is or was a member's in the backup; a clone needs new keys, from `troth key new`")]
    UsedKey(PublicKey),
    #[error("the backup is unfinished; run `troth backup take` on it again")]
    Unfinished,
    #[error("the backup is damaged: {0}. Take a new one in another folder")]
    Damaged(String),
    #[error(
        "the backup's rows are sound, but {} is missing or damaged. Copy the network's file there, or run \
         `troth backup take` again",
        .0.display()
    )]
    DamagedNetworkFile(PathBuf),
    #[error(
        "the servers in reach have shown no new block for {} s, so their state may lack confirmed writes. See \
         `troth status`. To save the best state of a halted network all the same, give --allow-stale",
        .0.as_secs()
    )]
    NoNewBlock(std::time::Duration),
    #[error(
        "the backup is of a later history than network.json, since {0}. Check it with a file from \
         `troth cluster export --accept-restart NAME`"
    )]
    LaterHistory(Restart),
    #[error(
        "the backup is of a history that was given up, since {0}. Keep it, since it may hold the last copy of confirmed writes, \
         and check it with a network.json from before that restart"
    )]
    Abandoned(Restart),
    #[error("the backup is of another network")]
    OtherNetwork,
    #[error(
        "the servers' history lacks the backup's block {0}, so the backup may hold the last copy of confirmed writes. \
         Keep it, and take a new one in another folder"
    )]
    OtherHistory(Height),
    #[error(
        "the network has started again from before the backup's block {0}, as this server's file `executed` shows. Use a backup \
         of the present history, or none. Keep this one, since it may hold the last copy of confirmed writes"
    )]
    GivenUp(Height),
    #[error("the servers have not supplied {0} in time; see `troth status`, and run this again")]
    Stalled(&'static str),
    #[error(
        "the backup is of epoch {backup}, and this server knows of epoch {known}, so it would not vote after that backup. \
         Use a later backup, or see \"If the validators have changed since\" in docs/backups.md"
    )]
    EarlierEpoch { backup: u64, known: u64 },
}

impl BackupError {
    pub(crate) fn damaged(why: impl ToString) -> Error {
        Self::Damaged(why.to_string()).into()
    }

    /// For a backup whose proofs or certificate were not believed.
    pub(crate) fn of_rejection(rejection: Rejection) -> Error {
        match rejection {
            Rejection::Restarted(restart) => Self::LaterHistory(restart).into(),
            Rejection::Abandoned(restart) => Self::Abandoned(restart).into(),
            other => Self::damaged(other),
        }
    }

    /// For a failure of the backup's own store.
    pub(crate) fn of_store(failure: StoreError) -> Error {
        match failure {
            StoreError::Damaged(why) => Self::damaged(why),
            other => other.into(),
        }
    }
}

impl Error {
    pub(crate) fn is_lack_of_room(&self) -> bool {
        use io::ErrorKind::{FileTooLarge, QuotaExceeded, StorageFull};
        match self {
            Self::File { cause, .. } => matches!(cause.kind(), StorageFull | QuotaExceeded | FileTooLarge),
            _ => matches!(self, Self::Node(troth_node::Error::Store(StoreError::Full(_)))),
        }
    }

    /// Whether the trouble lies in this server's data alone, which its peers can replace.
    pub(crate) fn calls_for_snapshot(&self) -> bool {
        match self {
            Self::Node(error) => error.calls_for_snapshot(),
            _ => matches!(self, Self::Foreign(_) | Self::LongReplay(_)),
        }
    }
}

impl From<troth_client::Error> for Error {
    fn from(error: troth_client::Error) -> Self {
        match error {
            troth_client::Error::Restarted(restart) => Self::Restarted(restart),
            other => Self::Unanswered(other.to_string()),
        }
    }
}

impl From<StoreError> for Error {
    fn from(error: StoreError) -> Self {
        Self::Node(error.into())
    }
}
