//! Which mark has last taken over at one path of this machine, or among the copies of one folder. It is kept in the user's home, which does not move with
//! the server's folder.
//!
//! A server whose user has no home, or cannot write there, does without one. It then takes a `chmod` of its folder for a move.

use commonware_cryptography::{Blake3, Hasher};
use std::{
    env,
    fs::{self, File},
    io::{self, Write},
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
};
use troth_model::SecretKey;

use crate::folder::{KEY, parse};

#[derive(Clone)]
pub struct Note {
    path: PathBuf,
    key: String,
}

impl Note {
    /// `dir` is canonical. The key is part of the name, since machines can share a home and use the same path.
    pub fn of(dir: &Path) -> Option<Self> {
        let key = parse(&dir.join(KEY), SecretKey::from_hex).map(|key| key.public().to_string()).unwrap_or_default();
        let name = Blake3::hash(&[key.as_bytes(), dir.as_os_str().as_bytes()]);
        Some(Self { path: state_home()?.join("troth-servers").join(name.to_string()), key })
    }

    /// The note for all folders of this server that descend from one.
    pub fn of_family(&self, family: u64) -> Self {
        let name = Blake3::hash(&[self.key.as_bytes(), format!("family {family}").as_bytes()]);
        Self { path: self.path.with_file_name(name.to_string()), key: self.key.clone() }
    }

    /// The note of which process has last started as `server`, which is a key and a network.
    pub fn of_starts(&self, server: &str) -> Self {
        let name = Blake3::hash(&[server.as_bytes(), b" starts"]);
        Self { path: self.path.with_file_name(name.to_string()), key: self.key.clone() }
    }

    pub fn exists(&self) -> bool {
        self.path.exists()
    }

    pub fn is_outside(&self, folder: &Path) -> bool {
        self.path.canonicalize().is_ok_and(|path| !path.starts_with(folder))
    }

    pub fn names(&self, identity: (u64, u64)) -> bool {
        fs::read(&self.path).is_ok_and(|noted| noted == text(identity).as_bytes())
    }

    pub fn names_other_than(&self, identity: (u64, u64)) -> bool {
        fs::read(&self.path).is_ok_and(|noted| noted != text(identity).as_bytes())
    }

    /// Returns whether it could.
    pub fn write(&self, identity: (u64, u64)) -> bool {
        let write = || -> io::Result<()> {
            let (folder, draft) =
                (self.path.parent().expect("it has been joined to one"), self.path.with_extension("draft"));
            fs::create_dir_all(folder)?;
            let mut file = File::create(&draft)?;
            file.write_all(text(identity).as_bytes())?;
            file.sync_all()?;
            fs::rename(&draft, &self.path)?;
            super::sync(folder)
        };
        if let Err(cause) = write() {
            // An old note would put this mark in doubt at every start.
            self.remove();
            let path = self.path.display();
            tracing::warn!("cannot write {path}: {cause}. If an older folder is moved back here, declare it restored");
            return false;
        }
        true
    }

    pub fn remove(&self) {
        drop(fs::remove_file(&self.path));
    }
}

fn text((inode, birth): (u64, u64)) -> String {
    format!("{inode}-{birth}\n")
}

fn state_home() -> Option<PathBuf> {
    if cfg!(test) {
        return Some(env::temp_dir());
    }
    let state = env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|dir| dir.is_absolute());
    state.or_else(|| Some(env::home_dir()?.join(".local/state")))
}
