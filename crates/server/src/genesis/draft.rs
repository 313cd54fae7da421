//! Makes a new folder appear whole, or fills an empty one that cannot be replaced, such as a volume.

use std::{
    ffi::OsStr,
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

use super::sync_tree;
use crate::{
    Error,
    folder::{NETWORK, cannot},
};

const DRAFT_PREFIX: &str = ".troth-founding-";
/// The folder within a draft that becomes the network's.
const DRAFT_NETWORK: &str = "network";

/// A network's folder in the making. It is removed unless it is published.
pub struct Draft<'a> {
    pub temporary: tempfile::TempDir,
    /// Tells other foundings that this one is alive.
    _lock: File,
    destination: &'a Path,
    /// Whether the draft is inside its destination, and not beside it.
    is_inside: bool,
}

impl<'a> Draft<'a> {
    pub fn of(destination: &'a Path) -> Result<Self, Error> {
        let is_inside = match is_unused(destination) {
            Ok(false) => return Err(Error::NotEmpty(destination.into())),
            Ok(true) => !can_be_replaced(destination),
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => false,
            Err(cause) => return Err(cannot("use", destination)(cause)),
        };
        let create = || {
            let destination = std::path::absolute(destination)?;
            let parent = destination.parent().filter(|_| !is_inside).unwrap_or(&destination);
            create_synced(parent)?;
            remove_dead_drafts(parent);
            let temporary = tempfile::Builder::new().prefix(DRAFT_PREFIX).tempdir_in(parent)?;
            let lock = File::open(&temporary)?;
            lock.lock()?;
            fs::create_dir(temporary.path().join(DRAFT_NETWORK))?;
            Ok((temporary, lock))
        };
        let (temporary, _lock) = create().map_err(cannot("create", destination))?;
        Ok(Self { temporary, _lock, destination, is_inside })
    }

    pub fn network(&self) -> PathBuf {
        self.temporary.path().join(DRAFT_NETWORK)
    }

    pub fn server(&self, number: usize) -> PathBuf {
        self.network().join(format!("server-{number}"))
    }

    /// Keys and the first state cannot be made again, so they are on disk before anyone is told of them.
    pub fn publish(self) -> Result<(), Error> {
        let publish = || {
            sync_tree(&self.network())?;
            if self.is_inside {
                return self.fill_destination();
            }
            fs::rename(self.network(), self.destination)?;
            File::open(self.destination.join(".."))?.sync_all()
        };
        publish().map_err(cannot("create", self.destination))
    }

    /// `network.json` comes last, since no server starts without it.
    fn fill_destination(&self) -> io::Result<()> {
        // Two foundings at once would otherwise overwrite each other's keys.
        let destination = File::open(self.destination)?;
        destination.lock()?;
        if !is_unused(self.destination)? {
            return Err(io::ErrorKind::DirectoryNotEmpty.into());
        }
        let mut entries = fs::read_dir(self.network())?.collect::<io::Result<Vec<_>>>()?;
        entries.sort_by_key(|entry| entry.file_name() == NETWORK);
        entries.iter().try_for_each(|entry| {
            fs::rename(entry.path(), self.destination.join(entry.file_name()))?;
            destination.sync_all()
        })
    }
}

/// A new file system has a `lost+found`.
fn is_unused(folder: &Path) -> io::Result<bool> {
    for entry in fs::read_dir(folder)? {
        let name = entry?.file_name();
        if name != "lost+found" && !is_draft(&name) {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Whether a single rename can put another folder in the place of this one. Only a trial shows every kind of mount.
fn can_be_replaced(folder: &Path) -> bool {
    let is_link = folder.components().as_path().is_symlink();
    let is_empty = fs::read_dir(folder).is_ok_and(|mut entries| entries.next().is_none());
    let try_rename = || {
        let trial = tempfile::Builder::new().prefix(DRAFT_PREFIX).tempdir_in(folder.join(".."))?;
        let inside = folder.join(DRAFT_PREFIX);
        fs::rename(&trial, &inside).and_then(|()| fs::remove_dir(inside))
    };
    !is_link && is_empty && folder.file_name().is_some() && try_rename().is_ok()
}

fn is_draft(name: &OsStr) -> bool {
    name.to_string_lossy().starts_with(DRAFT_PREFIX)
}

/// Creates the missing folders of an absolute path, and syncs the name of each.
fn create_synced(path: &Path) -> io::Result<()> {
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else { return Ok(()) };
    create_synced(parent)?;
    fs::create_dir_all(path)?;
    File::open(parent)?.sync_all()
}

/// A founding that was killed leaves its draft, which may be large. One that cannot be removed hinders no other founding.
fn remove_dead_drafts(parent: &Path) {
    for entry in fs::read_dir(parent).into_iter().flatten().flatten() {
        // A draft is locked before anything is put into it.
        if is_draft(&entry.file_name())
            && entry.path().join(DRAFT_NETWORK).is_dir()
            && File::open(entry.path()).is_ok_and(|draft| draft.try_lock().is_ok())
        {
            drop(fs::remove_dir_all(entry.path()));
        }
    }
}
