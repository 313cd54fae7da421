//! Where a folder's data stands: at the block to which its state and its whole log lead, across epochs.
//!
//! The saved state alone is some blocks short of that, and may be of an earlier epoch. Rebuilding and reading rows both begin
//! with [`Position::of_copy`]. A server that follows the chain takes the same two steps in place, [`saved_replica`] and then
//! [`BlockLog::replay`].

use std::{
    fs,
    io::ErrorKind,
    path::{Path, PathBuf},
    sync::Arc,
};
use troth_database::{Database, State};
use troth_model::{Genesis, HeaderId, Height, wire::Reader};
use troth_node::{Anchor, Epoch, Epochs, Limits, block::Block, execution::Replica, server::check_network};
use troth_trie::DiskStore;

use super::block_log::{Archives, BlockLog};
use crate::{Error, folder::cannot, genesis::copy_tree, host::file_headers};

pub struct Position {
    /// The state after the last block that could be executed.
    pub replica: Replica,
    pub epochs: Epochs,
    pub saved_height: Height,
    /// The highest block of the newest epoch at which an engine could begin.
    pub anchor: Option<(Anchor, Block)>,
    /// Whether the log has later blocks, which the state cannot reach or which are damaged.
    pub has_unread_blocks: bool,
    /// No block after this one has changed the rows of `replica`.
    pub last_write: Height,
    /// Whether the log has files of an epoch before the saved state's.
    pub has_earlier_log: bool,
    /// What ended the replay early, if anything did.
    pub failure: Option<Error>,
    /// The folder with the copy of the state.
    pub state_copy: PathBuf,
}

/// Checks that a saved state is the network's and matches its header. `epochs` gets the proofs that it holds.
pub fn saved_replica(founding: &Genesis, database: Database, state: State, epochs: &Epochs) -> Result<Replica, Error> {
    check_network(founding, &database, &state)?;
    let header = database.header().unwrap_or_else(|| founding.header());
    if header.state != state.root() || state.height() == Height(0) && header != founding.header() {
        return Err(Error::Foreign(state.height()));
    }
    epochs.recall(founding, &header, &state, database.certificate())?;
    Ok(Replica::new(founding, database, header, state)?)
}

impl Position {
    /// `data` holds a `state`, and perhaps a `log`. Opening either can change it, so both are first copied into `work`.
    pub fn of_copy(data: &Path, work: &Path, founding: &Genesis, limits: &Limits) -> Result<Self, Error> {
        let (state_copy, epochs) = (work.join("old-state"), Epochs::default());
        fs::create_dir_all(&state_copy).map_err(cannot("create", &state_copy))?;
        copy_writable(&data.join("state").join(DiskStore::FILE_NAME), &state_copy.join(DiskStore::FILE_NAME))
            .map_err(cannot("copy the state in", data))?;
        let (database, state) = Database::open(Arc::new(DiskStore::open(&state_copy)?), limits.memory_budget())?;
        let mut position = Self {
            saved_height: state.height(),
            replica: saved_replica(founding, database, state, &epochs)?,
            epochs,
            anchor: None,
            has_unread_blocks: false,
            last_write: Height(0),
            has_earlier_log: false,
            failure: None,
            state_copy,
        };
        let log = work.join("old-log");
        position.failure = position
            .copy_log(data, &log)
            .and_then(|()| position.replay(&BlockLog::find(&log, limits)?, founding))
            .err();
        Ok(position)
    }

    fn copy_log(&mut self, data: &Path, to: &Path) -> Result<(), Error> {
        let log = data.join("log");
        let folders = match fs::read_dir(&log) {
            // A link that leads nowhere is a volume that is not mounted.
            Err(cause) if cause.kind() == ErrorKind::NotFound && !log.is_symlink() => return Ok(()),
            folders => folders.map_err(cannot("read the log in", data))?,
        };
        for folder in folders {
            let folder = folder.map_err(cannot("read the log in", data))?;
            match troth_node::consensus::LogLayout::folder_for(0, &folder.file_name().to_string_lossy()) {
                Some((epoch, name)) if epoch >= self.epochs.newest_number() => {
                    let copy = to.join(name);
                    let copied = copy_writable(&folder.path(), &copy).and_then(|()| file_headers::replace_all(&copy));
                    copied.map_err(cannot("copy", &folder.path()))?;
                }
                earlier => self.has_earlier_log |= earlier.is_some(),
            }
        }
        Ok(())
    }

    fn replay(&mut self, log: &BlockLog, founding: &Genesis) -> Result<(), Error> {
        log.replay(&mut self.replica, founding, &self.epochs, |_| true)?;
        let epoch = self.epochs.newest(founding);
        self.has_unread_blocks = log.epochs().last() > Some(&epoch.number());
        self.last_write = self.replica.header().height;
        self.anchor = log.read(epoch.chain()?, async |log| {
            // The blocks after the last of an epoch are void.
            let reached = self.replica.header();
            self.has_unread_blocks |= !epoch.is_ended_by(reached) && log.end() > reached.height;
            let anchor = last_anchor(&log, &self.replica, &epoch).await?;
            let anchored = anchor.as_ref().map_or(epoch.base().height, |(anchor, _)| anchor.header.height);
            while self.last_write > anchored
                && log.block(self.last_write).await.is_some_and(|block| block.transactions().is_empty())
            {
                self.last_write.0 -= 1;
            }
            Ok(anchor)
        })?;
        Ok(())
    }

    /// Whether the founding or a certificate vouches for the saved state. Its header has a root over all earlier ones, and a
    /// later header follows from it by execution.
    pub fn is_saved_state_proven(&self, founding: &Genesis) -> Result<bool, Error> {
        Ok(self.certified_height(founding)?.max(self.epochs.newest(founding).base().height) >= self.saved_height)
    }

    /// The height of the certificate that the state was saved with, if that has been reached, and otherwise 0. It fails if that
    /// is of another header, unless it is plainly of another history.
    fn certified_height(&self, founding: &Genesis) -> Result<Height, Error> {
        let certificate = self.replica.database().certificate();
        let Ok(id) = Reader(certificate).get::<HeaderId>("certificate") else { return Ok(Height(0)) };
        let is_genuine = (self.epochs.get(founding, id.epoch))
            .is_some_and(|epoch| epoch.validators().check_certificate(&id, certificate).is_ok());
        match self.replica.header_at(id.height)? {
            Some(own) if own.id() == id && is_genuine => Ok(id.height),
            // A server that replays saves its state with the newest certificate, which after a fork is of the other history.
            // A header takes its date from its block, so neither a wrong state nor a wrong execution can change that.
            Some(own) if is_genuine && id.height > self.saved_height && own.time != id.time => Ok(Height(0)),
            Some(_) => Err(Error::Foreign(id.height)),
            None => Ok(Height(0)),
        }
    }
}

/// A backup's files may well be read-only.
fn copy_writable(from: &Path, to: &Path) -> std::io::Result<()> {
    fn allow_writing(path: &Path) -> std::io::Result<()> {
        if path.is_dir() {
            return fs::read_dir(path)?.try_for_each(|entry| allow_writing(&entry?.path()));
        }
        fs::set_permissions(path, std::os::unix::fs::PermissionsExt::from_mode(0o600))
    }
    copy_tree(from, to, true).and_then(|()| allow_writing(to))
}

/// The highest block of `epoch` that is in the history of `replica`, and has a finalization.
async fn last_anchor(log: &Archives, replica: &Replica, epoch: &Epoch) -> Result<Option<(Anchor, Block)>, Error> {
    let saved = replica.database().anchor();
    for height in log.heights().filter(|&height| epoch.base().height < height && height <= replica.header().height) {
        let saved = saved.clone().filter(|(header, _)| header.height == height).map(|(_, finalization)| finalization);
        let (Some(header), Some(finalization), Some(block)) =
            (replica.header_at(height)?, log.finalization(height).await.or(saved), log.block(height).await)
        else {
            continue;
        };
        let anchor = Anchor { header, finalization };
        if block.head().hash() == anchor.header.block && anchor.is_final(epoch) {
            return Ok(Some((anchor, block)));
        }
    }
    Ok(None)
}
