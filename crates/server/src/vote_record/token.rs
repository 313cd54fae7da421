//! The half of an operator's word that is on no disk, so that no rollback can bring it back once a start has used it.
//!
//! A token is an empty folder in shared memory, whose name includes a hash of the entry of `voted` that the operator has made.
//! A server has at most one of each kind on a machine, whatever copies of its folder there are, and each of its starts removes them.
//! A token that is lost, as at a reboot, can only cause a wait.
//!
//! Every local user can write in shared memory. So a token's name ends in a random number, which nobody can occupy in advance.
//! And it is a folder, since another user might keep a hard link to a file and put that back.

use commonware_cryptography::{Blake3, Hasher};
use std::{
    fs::{self, DirBuilder},
    io,
    os::unix::{
        ffi::OsStrExt,
        fs::{DirBuilderExt, MetadataExt, lchown},
    },
    path::{Path, PathBuf},
};

pub const SHARED_MEMORY: &str = "/dev/shm";
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

pub struct Token {
    /// How the path of each token of this kind and server begins.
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
        let token = format!("{}{:032x}", self.prefix(Some(entry)), rand::random::<u128>());
        self.failure = DirBuilder::new().mode(0o700).create(&token).err();
        if self.failure.is_none() {
            // Only its owner can remove it there, and the operator may be root.
            drop(lchown(&token, Some(self.user), None));
        }
    }

    pub fn check(self) -> io::Result<()> {
        self.failure.map_or(Ok(()), Err)
    }

    pub fn names(&self, entry: &Path) -> bool {
        self.find(Some(entry)).iter().any(|token| self.is_genuine(token))
    }

    /// Uses the token up in any case, and returns whether it was for `entry`.
    pub fn take(&self, entry: Option<&Path>) -> bool {
        let named = entry.map(|entry| self.prefix(Some(entry)));
        let mut is_taken = false;
        for token in self.find(None) {
            let is_named = named.as_ref().is_some_and(|named| begins_with(&token, named)) && self.is_genuine(&token);
            is_taken |= fs::remove_dir(&token).is_ok() && is_named;
        }
        is_taken
    }

    pub fn remove(&self) {
        self.take(None);
    }

    /// All that is named like a token for `entry`, or for any entry.
    fn find(&self, entry: Option<&Path>) -> Vec<PathBuf> {
        let (prefix, listed) = (self.prefix(entry), fs::read_dir(SHARED_MEMORY).into_iter().flatten());
        listed.map_while(Result::ok).map(|found| found.path()).filter(|path| begins_with(path, &prefix)).collect()
    }

    fn prefix(&self, entry: Option<&Path>) -> String {
        let hash = |entry: &Path| format!("{}-", Blake3::hash(&[entry.file_name().unwrap_or_default().as_bytes()]));
        format!("{}-{}", self.path.display(), entry.map(hash).unwrap_or_default())
    }

    /// Any user can make a folder of that name, and can move another user's there if it is writable for them.
    fn is_genuine(&self, token: &Path) -> bool {
        let users = [self.user, rustix::process::geteuid().as_raw()];
        fs::symlink_metadata(token).is_ok_and(|it| it.is_dir() && users.contains(&it.uid()) && it.mode() & 0o077 == 0)
    }
}

fn begins_with(path: &Path, prefix: &str) -> bool {
    path.as_os_str().as_bytes().starts_with(prefix.as_bytes())
}
