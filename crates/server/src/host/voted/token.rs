//! The half of an operator's word that is on no disk, so that no rollback can bring it back once a start has used it.
//!
//! A token is a file in shared memory, which names the entry of `voted` that the operator has made. A server has at most one
//! of each kind on a machine, whatever copies of its folder there are, and each of its starts removes them.
//! A token that is lost, as at a reboot, can only cause a wait.

use commonware_cryptography::{Blake3, Hasher};
use std::{
    fs::{self, OpenOptions},
    io::{self, Write},
    os::unix::{
        ffi::OsStrExt,
        fs::{MetadataExt, OpenOptionsExt, fchown},
    },
    path::{Path, PathBuf},
};

pub const SHARED_MEMORY: &str = "/dev/shm";
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

pub struct Token {
    pub(super) path: PathBuf,
    /// The user who owns the server's folder.
    user: u32,
    failure: Option<io::Error>,
}

impl Token {
    /// `dir` is canonical. The boot's id is part of the name, in case the folder for shared memory is on a disk after all.
    pub fn of(kind: &str, server: &str, dir: &Path) -> io::Result<Self> {
        let server = if server.is_empty() { dir.as_os_str().as_bytes() } else { server.as_bytes() };
        let name = Blake3::hash(&[&fs::read(BOOT_ID).unwrap_or_default(), server]);
        let path = Path::new(SHARED_MEMORY).join(format!("troth-{kind}-{name}"));
        Ok(Self { path, user: fs::metadata(dir)?.uid(), failure: None })
    }

    /// Most servers can do without a token, so a failure is kept for [`Self::check`].
    pub fn give(&mut self, entry: &Path) {
        self.remove();
        let file = OpenOptions::new().write(true).create_new(true).mode(0o644).open(&self.path);
        let write = |mut file: fs::File| {
            // Only a file's owner can remove it there, and the operator may be root.
            drop(fchown(&file, Some(self.user), None));
            file.write_all(name_of(entry))
        };
        self.failure = file.and_then(write).err();
    }

    pub fn check(self) -> io::Result<()> {
        self.failure.map_or(Ok(()), Err)
    }

    /// Any user can make a file of that name, so its owner matters.
    pub fn names(&self, entry: &Path) -> bool {
        let users = [self.user, rustix::process::geteuid().as_raw()];
        fs::symlink_metadata(&self.path).is_ok_and(|file| file.is_file() && users.contains(&file.uid()))
            && fs::read(&self.path).is_ok_and(|named| named == name_of(entry))
    }

    /// Uses the token up in any case, and returns whether it was for `entry`.
    pub fn take(&self, entry: Option<&Path>) -> bool {
        let is_named = entry.is_some_and(|entry| self.names(entry));
        fs::remove_file(&self.path).is_ok() && is_named
    }

    pub fn remove(&self) {
        self.take(None);
    }
}

fn name_of(entry: &Path) -> &[u8] {
    entry.file_name().unwrap_or_default().as_bytes()
}
