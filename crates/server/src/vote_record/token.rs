//! Something that a machine knows of a server and keeps on no disk, so that no rollback can bring it back.
//!
//! A token is an empty folder in shared memory, and its name says all. That holds the network, the key, the token's kind, a hash
//! of the entry of `voted` that it is about, and any contents. So a rename replaces it atomically. A server has at most one token
//! of each kind on a machine, whatever copies of its folder there are. One that is lost, as at a reboot, can only cause a wait.
//!
//! Every local user can write in shared memory. So a token's name ends in a random number, which nobody can occupy in advance.
//! And it is a folder, since another user might keep a hard link to a file and put that back.

use commonware_cryptography::{Blake3, Hasher};
use std::{
    env,
    fs::{self, DirBuilder},
    io::{self, ErrorKind},
    os::unix::{
        ffi::OsStrExt,
        fs::{DirBuilderExt, MetadataExt, lchown},
    },
    path::{Path, PathBuf},
    process::Command,
    sync::LazyLock,
};
use troth_model::Hash;

use super::mark::Fingerprint;

/// How many hex digits of the network's id and of the key a name shows. The hash in it covers all of them.
const SHOWN_DIGITS: usize = 16;
const KEY_DIGITS: usize = 64;

/// It is part of each token's hash, in case the folder for shared memory is on a disk after all.
static BOOT_ID: LazyLock<Vec<u8>> = LazyLock::new(|| {
    if cfg!(target_os = "linux") {
        return fs::read("/proc/sys/kernel/random/boot_id").unwrap_or_default();
    }
    // Other systems keep tokens on a disk, so there no token may outlast this process unless the boot is known.
    let boot = Command::new("/usr/sbin/sysctl").args(["-n", "kern.bootsessionuuid"]).output();
    boot.ok().filter(|boot| boot.status.success()).map_or_else(|| rand::random::<[u8; 16]>().into(), |boot| boot.stdout)
});

/// The folder that holds all tokens.
pub fn shared_memory() -> PathBuf {
    let default = if cfg!(target_os = "linux") { "/dev/shm" } else { "/tmp" };
    env::var_os("TROTH_MEMORY_DIR").filter(|dir| !dir.is_empty()).unwrap_or(default.into()).into()
}

/// Removes the tokens of all servers of `network`, as far as it can. It is for a network whose folders are being deleted.
pub fn erase_from_memory(network: Hash) {
    let prefix = format!("troth-{:.SHOWN_DIGITS$}-", network.to_string());
    let listed = fs::read_dir(shared_memory()).into_iter().flatten().flatten();
    let tokens = listed.filter(|found| found.file_name().as_bytes().starts_with(prefix.as_bytes()));
    tokens.for_each(|token| drop(fs::remove_dir(token.path())));
}

pub struct Token {
    /// How the path of each token of this kind and server begins.
    pub(super) prefix: String,
    server: String,
    /// The user who owns the server's folder.
    user: u32,
    /// The token that this process has last written.
    written: Option<PathBuf>,
}

impl Token {
    /// `server` is a key and then a network's id, as far as the canonical folder `dir` has them.
    pub fn of(kind: &str, server: &str, dir: &Path) -> io::Result<Self> {
        let server =
            if server.is_empty() { Blake3::hash(&[dir.as_os_str().as_bytes()]).to_string() } else { server.into() };
        let (key, network) = server.split_at(KEY_DIGITS);
        let name = format!("troth-{network:.SHOWN_DIGITS$}-{key:.SHOWN_DIGITS$}-{kind}-");
        let prefix = shared_memory().join(name).display().to_string();
        Ok(Self { prefix, server, user: fs::metadata(dir)?.uid(), written: None })
    }

    /// Replaces every token of this kind by one about `entry`.
    pub fn write(&mut self, entry: Fingerprint, contents: &str) -> io::Result<()> {
        let path = PathBuf::from(format!("{}{contents}-{:032x}", self.prefix_for(entry), rand::random::<u128>()));
        // The last one may be gone, since a system can clear a user's shared memory at any logout.
        if !self.written.as_ref().is_some_and(|last| self.is_genuine(last) && fs::rename(last, &path).is_ok()) {
            self.erase()?;
            DirBuilder::new().mode(0o700).create(&path).map_err(failure("write in", &shared_memory()))?;
            // Only its owner can remove it there, and the operator may be root.
            drop(lchown(&path, Some(self.user), None));
        }
        self.written = Some(path);
        Ok(())
    }

    /// The contents of the token about `entry`, if there is one.
    pub fn read(&self, entry: Fingerprint) -> Option<String> {
        let prefix = self.prefix_for(entry);
        let contents = |path: &PathBuf| Some(path.to_str()?.strip_prefix(&prefix)?.rsplit_once('-')?.0.to_owned());
        self.list().ok()?.iter().filter(|path| self.is_genuine(path)).find_map(contents)
    }

    pub fn names(&self, entry: &Path) -> bool {
        self.read(Fingerprint::of(entry)).is_some()
    }

    /// Removes every token of this kind. It fails if one may be left that a later start would believe.
    pub fn erase(&mut self) -> io::Result<()> {
        self.erase_own()?;
        self.list()?.iter().try_for_each(|path| self.remove(path))
    }

    /// Removes only the token that this process has written. Any other is that of a process that has replaced it.
    pub fn erase_own(&mut self) -> io::Result<()> {
        self.written.iter().try_for_each(|path| self.remove(path))?;
        self.written = None;
        Ok(())
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        match fs::remove_dir(path) {
            Err(cause) if self.is_genuine(path) => Err(failure("remove", path)(cause)),
            _ => Ok(()),
        }
    }

    /// All that is named like a token of this kind and server.
    fn list(&self) -> io::Result<Vec<PathBuf>> {
        let folder = shared_memory();
        let list = || fs::read_dir(&folder)?.map(|found| Ok(found?.path())).collect::<io::Result<Vec<_>>>();
        let mut paths = match list() {
            Err(cause) if matches!(cause.kind(), ErrorKind::NotFound | ErrorKind::PermissionDenied) => Vec::new(),
            listed => listed.map_err(failure("read", &folder))?,
        };
        paths.retain(|path| path.as_os_str().as_bytes().starts_with(self.prefix.as_bytes()));
        Ok(paths)
    }

    fn prefix_for(&self, entry: Fingerprint) -> String {
        let hash = Blake3::hash(&[&BOOT_ID, self.server.as_bytes(), &entry.0.to_le_bytes()]).to_string();
        format!("{}{hash:.32}-", self.prefix)
    }

    /// Any user can make a folder of that name, and can move another user's there if it is writable for them.
    fn is_genuine(&self, token: &Path) -> bool {
        let users = [self.user, rustix::process::geteuid().as_raw()];
        fs::symlink_metadata(token).is_ok_and(|it| it.is_dir() && users.contains(&it.uid()) && it.mode() & 0o077 == 0)
    }
}

fn failure(action: &'static str, path: &Path) -> impl FnOnce(io::Error) -> io::Error {
    move |cause| io::Error::new(cause.kind(), format!("cannot {action} {}: {cause}", path.display()))
}
