//! Keeps the log and the state that a state sync could not compare with the history that it fetched.
//!
//! They go to `data/kept-N`, which has the form of a backup, so that `troth disk rebuild` reads it. The state is moved there.
//! The log's files get hard links, because the server still needs the votes in its log, and the chain may need its blocks.
//! The engine appends to files of blocks and removes them whole, so the links preserve every block.
//!
//! Nothing shows which of these folders matters, so only an operator deletes one. Their number has no limit, because
//! ordinary power cuts with damage leave them too, and a server must go on repairing itself unattended.

use std::{
    fs, io,
    path::{Path, PathBuf},
};
use troth_trie::DiskStore;

use super::{exists, sync, volumes};
use crate::{
    Error,
    folder::{DATA, KEPT, LOG, STATE, cannot},
    genesis::sync_tree,
    host::capacity,
};

/// It is written last, so a folder without it belongs to a state sync that has not ended.
const NOTE: &str = "README";
const ADVICE: &str = "Delete it once writes commit again, unless the network has been started again from backups since \
    this server last ran. It may then hold the last copy of confirmed writes, which `troth disk read` recovers from \
    that folder. See \"Data that a state sync has kept\" in docs/restoring.md";

/// The folder that the present state sync fills. Each step can be repeated after a crash.
pub struct KeptData {
    dir: PathBuf,
    folder: PathBuf,
}

impl KeptData {
    /// The one that has been begun and not finished, if there is any.
    pub fn unfinished(dir: &Path) -> Result<Option<Self>, Error> {
        for folder in folders(dir).map_err(cannot("read", &dir.join(DATA)))? {
            if !exists(&folder.join(NOTE))? {
                return Ok(Some(Self { dir: dir.into(), folder }));
            }
        }
        Ok(None)
    }

    /// Begins a folder, or goes on with the unfinished one.
    pub fn begin(dir: &Path) -> Result<Self, Error> {
        if let Some(unfinished) = Self::unfinished(dir)? {
            return Ok(unfinished);
        }
        let mut number = 1;
        while exists(&numbered(dir, number))? {
            number += 1;
        }
        let folder = numbered(dir, number);
        fs::create_dir(&folder).map_err(cannot("create", &folder))?;
        sync(&dir.join(DATA))?;
        Ok(Self { dir: dir.into(), folder })
    }

    pub fn keep_log(&self) -> Result<(), Error> {
        let contents = volumes::log_contents(&self.dir)?;
        if contents.is_empty() || !volumes::has_log(&self.dir)? {
            return Ok(());
        }
        let log = self.dir.join(LOG);
        let keep = || {
            let kept = self.folder_on_volume_of(&log, "log")?;
            contents.iter().try_for_each(|name| link_tree(&log.join(name), &kept.join(name)))?;
            sync_tree(&kept)
        };
        keep().map_err(cannot("keep", &log))
    }

    /// A state that has been compared holds no write that the new one lacks, and merely saves an operator from finding a
    /// backup on which to replay the log. So only the first folder takes one, and only if the next state sync still has room.
    pub fn has_room_for_compared_state(&self) -> bool {
        self.folder == numbered(&self.dir, 1) && capacity::state_sync_shortage(&self.dir).is_none()
    }

    /// Call it just before the new state is put in place.
    pub fn keep_state(&self) -> Result<(), Error> {
        let state = self.dir.join(STATE);
        let file = state.join(DiskStore::FILE_NAME);
        // If one has been kept already, this is the new state of an installation that was interrupted.
        if !exists(&file)? || exists(&self.folder.join("state").join(DiskStore::FILE_NAME))? {
            return Ok(());
        }
        let kept = self.folder_on_volume_of(&state, "state").map_err(cannot("keep", &state))?;
        fs::rename(&file, kept.join(DiskStore::FILE_NAME)).map_err(cannot("keep", &file))?;
        sync(&kept)?;
        sync(&state)
    }

    pub fn finish(self) -> Result<(), Error> {
        let links = ["log", "state"].map(|name| self.folder.join(name)).into_iter().filter(|path| path.is_symlink());
        let targets = links.flat_map(fs::canonicalize).map(|target| format!(", with {}", target.display()));
        let text = format!(
            "could not be compared with the history that was fetched, so it has been kept in {}{}. {ADVICE}",
            self.folder.display(),
            String::from_iter(targets)
        );
        tracing::warn!("this server's old data {text}");
        let note = self.folder.join(NOTE);
        fs::write(&note, format!("This data {text}.\n")).map_err(cannot("write", &note))?;
        sync(&note)?;
        sync(&self.folder)
    }

    /// Creates the subfolder `name`. If `source` is on another volume, that is a symbolic link to a hidden folder in `source`.
    fn folder_on_volume_of(&self, source: &Path, name: &str) -> io::Result<PathBuf> {
        let path = self.folder.join(name);
        if !path.try_exists()? {
            let hidden = format!(".kept-{:08x}", rand::random::<u32>());
            fs::create_dir(source.join(&hidden))?;
            match fs::rename(source.join(&hidden), &path) {
                Err(cause) if cause.kind() == io::ErrorKind::CrossesDevices => {
                    fs::File::open(source)?.sync_all()?;
                    std::os::unix::fs::symlink(Path::new("..").join(name).join(hidden), &path)
                }
                renamed => renamed,
            }?;
        }
        fs::File::open(&self.folder)?.sync_all()?;
        Ok(path)
    }
}

/// Reminds the operator at each start, since the folders take room.
pub fn warn_of_kept_data(dir: &Path) {
    for folder in folders(dir).unwrap_or_default().iter().filter(|folder| folder.join(NOTE).exists()) {
        tracing::warn!("an earlier state sync has left old data in {}. {ADVICE}", folder.display());
    }
}

fn numbered(dir: &Path, number: u64) -> PathBuf {
    dir.join(format!("{KEPT}{number}"))
}

/// An operator's own files, such as `kept-1.tar`, are not among them.
fn folders(dir: &Path) -> io::Result<Vec<PathBuf>> {
    let mut folders = Vec::new();
    for entry in fs::read_dir(dir.join(DATA))? {
        let path = entry?.path();
        let number = path.to_string_lossy().rsplit_once('-').and_then(|(_, number)| number.parse().ok());
        if number.is_some_and(|number| path == numbered(dir, number)) && path.is_dir() {
            folders.push(path);
        }
    }
    Ok(folders)
}

fn link_tree(from: &Path, to: &Path) -> io::Result<()> {
    if from.is_dir() {
        fs::create_dir_all(to)?;
        return fs::read_dir(from)?.try_for_each(|entry| {
            let name = entry?.file_name();
            link_tree(&from.join(&name), &to.join(&name))
        });
    }
    if to.try_exists()? || fs::hard_link(from, to).is_ok() {
        return Ok(());
    }
    // Some file systems have no hard links.
    let draft = to.with_extension("copy");
    fs::copy(from, &draft)?;
    fs::File::open(&draft)?.sync_all()?;
    fs::rename(draft, to)
}

#[cfg(target_os = "linux")]
#[test]
fn data_on_another_volume_is_kept_there_and_an_interrupted_installation_does_not_replace_it() {
    let dir = tempfile::tempdir().unwrap();
    let dir = dir.path();
    let volume = tempfile::tempdir_in("/dev/shm").unwrap();
    fs::create_dir(dir.join(DATA)).unwrap();
    let files = ["log/blocks/0", "state/segments"];
    for (name, file) in ["log", "state"].into_iter().zip(files.map(|file| volume.path().join(file))) {
        fs::create_dir_all(file.parent().unwrap()).unwrap();
        fs::write(file, "old").unwrap();
        std::os::unix::fs::symlink(volume.path().join(name), dir.join(DATA).join(name)).unwrap();
    }
    for _ in 0..2 {
        let kept = KeptData::begin(dir).unwrap();
        kept.keep_log().unwrap();
        kept.keep_state().unwrap();
        fs::write(volume.path().join("state/segments"), "new").unwrap();
    }
    KeptData::unfinished(dir).unwrap().unwrap().finish().unwrap();
    fs::remove_dir_all(volume.path().join("log/blocks")).unwrap();
    for file in files {
        assert_eq!(fs::read_to_string(dir.join("data/kept-1").join(file)).unwrap(), "old");
    }
    assert!(KeptData::unfinished(dir).unwrap().is_none() && !dir.join("data/kept-2").exists());
}
