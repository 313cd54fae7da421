//! Finding and running PostgreSQL, which Troth's answers and speed are compared with.

use rustix::process::geteuid;
use std::{
    env, fs, io,
    os::unix::{fs::chown, process::CommandExt},
    path::{Path, PathBuf},
    process::Command,
};

const NOT_INSTALLED: &str =
    "PostgreSQL is not installed; run `apt-get install postgresql`, or put the folder of its `initdb` on PATH";
/// PostgreSQL refuses to run as root.
const NOBODY: u32 = 65_534;

/// The folder of its programs. Debian keeps them off the path.
pub fn programs() -> io::Result<PathBuf> {
    let debian = fs::read_dir("/usr/lib/postgresql").into_iter().flatten().flatten();
    let newest = debian.map(|version| version.path().join("bin")).filter(|bin| bin.join("initdb").exists()).max();
    let path = env::var_os("PATH").unwrap_or_default();
    env::split_paths(&path)
        .find(|bin| bin.join("initdb").exists())
        .or(newest)
        .ok_or_else(|| io::Error::other(NOT_INSTALLED))
}

/// One of PostgreSQL's programs, for a database in `dir`. It runs as another user if this one is root.
pub fn command(program: &str, dir: &Path) -> io::Result<Command> {
    let mut command = Command::new(programs()?.join(program));
    command.current_dir(dir).args(["-D", "data"]);
    if geteuid().is_root() {
        chown(dir, Some(NOBODY), Some(NOBODY))?;
        command.uid(NOBODY).gid(NOBODY);
    }
    Ok(command)
}
