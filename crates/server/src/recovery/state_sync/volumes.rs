//! Replacing the state and setting the log aside, where either folder may be a mount point or a link to another volume.
//!
//! Such a folder can be neither renamed nor removed, and nothing can be renamed into it from `data`. So only its entries change.

use std::{
    ffi::OsString,
    fs,
    io::ErrorKind,
    path::{Path, PathBuf},
};
use troth_trie::DiskStore;

use super::{exists, ownership::LABEL, remove, sync};
use crate::{
    Error,
    folder::{DAMAGED_LOG, LOG, SNAPSHOT, STATE, cannot},
    genesis::{copy_tree, sync_tree},
};

/// Inside a log that cannot be renamed. For as long as this exists, the rest of the log counts as missing.
const SETTING_ASIDE: &str = "setting-aside";
/// What that is called once the new state is in place.
const SET_ASIDE: &str = "damaged";
/// An empty file in a log that was set aside after it had been compared with the fetched history, or kept elsewhere.
const DISPOSABLE: &str = ".disposable";
/// The new name of a damaged log without that file, such as one that release 0.1.0 has set aside.
const UNCOMPARED: &str = "damaged-uncompared";

/// Moves the state in the folder `new` to the folder `state`. The old one stays whole until a single rename replaces it.
pub fn replace_state(new: &Path, state: &Path) -> Result<(), Error> {
    let (from, to) = (new.join(DiskStore::FILE_NAME), state.join(DiskStore::FILE_NAME));
    if state.is_file() {
        // An operator may have copied a state's file to that name.
        let aside = unused_name(&state.with_file_name("state-uncompared"))?;
        tracing::warn!("{} was a file, and is now {}", state.display(), aside.display());
        fs::rename(state, aside).map_err(cannot("rename", state))?;
    }
    fs::create_dir_all(state).map_err(cannot("create", state))?;
    match fs::rename(&from, &to) {
        Err(cause) if cause.kind() == ErrorKind::CrossesDevices => {
            let copy = state.join(DiskStore::DRAFT_NAME);
            let copied = fs::copy(&from, &copy).map_err(cannot("copy the new state to", &copy));
            copied.and_then(|_| sync(&copy)).inspect_err(|_| drop(remove(&copy)))?;
            fs::rename(&copy, &to)
        }
        renamed => renamed,
    }
    .map_err(cannot("replace", &to))?;
    sync(state)?;
    sync(state.parent().expect("the state is inside the data folder"))
}

pub fn has_damaged_log(dir: &Path) -> Result<bool, Error> {
    exists(&dir.join(DAMAGED_LOG))
}

pub fn has_log(dir: &Path) -> Result<bool, Error> {
    let log = dir.join(LOG);
    Ok(exists(&log)? && !exists(&log.join(SETTING_ASIDE))?)
}

/// From here on the server is one that has lost its log, and so sits out the rounds in which it may have voted.
pub fn set_log_aside(dir: &Path) -> Result<(), Error> {
    if !has_log(dir)? {
        return Ok(());
    }
    let (log, aside) = (dir.join(LOG), dir.join(DAMAGED_LOG));
    clear_earlier_log(&aside)?;
    if !log.is_symlink() {
        match fs::rename(&log, &aside) {
            Err(cause) if matches!(cause.kind(), ErrorKind::ResourceBusy | ErrorKind::CrossesDevices) => {}
            renamed => return renamed.map_err(cannot("set aside", &log)).and_then(|()| mark_disposable(&aside)),
        }
    }
    // This one step loses the whole log, so that no crash can leave a part of it that passes for the whole.
    fs::create_dir(log.join(SETTING_ASIDE)).map_err(cannot("set aside", &log))?;
    sync(&log)?;
    clear_earlier_log(&log.join(SET_ASIDE))
}

/// Makes room for another damaged log at `aside`.
fn clear_earlier_log(aside: &Path) -> Result<(), Error> {
    if !exists(aside)? || exists(&aside.join(DISPOSABLE))? {
        return remove(aside);
    }
    let uncompared = unused_name(&aside.with_file_name(UNCOMPARED))?;
    tracing::warn!(
        "an earlier damaged log is now in {}. Delete it, unless the network has ever been started again from backups",
        uncompared.display()
    );
    fs::rename(aside, &uncompared).map_err(cannot("rename", aside))
}

/// Returns `path`, with a number after it if it exists.
fn unused_name(path: &Path) -> Result<PathBuf, Error> {
    let (mut name, mut number) = (path.to_owned(), 1);
    while exists(&name)? {
        number += 1;
        name = path.with_extension(number.to_string());
    }
    Ok(name)
}

fn is_uncompared(name: &OsString) -> bool {
    name.to_string_lossy().starts_with(UNCOMPARED)
}

/// Empties a log that could not be renamed. Call it once the new state is in place, and before the snapshot's folder is removed.
pub fn finish_setting_log_aside(dir: &Path) -> Result<(), Error> {
    let log = dir.join(LOG);
    let (work, aside) = (log.join(SETTING_ASIDE), log.join(SET_ASIDE));
    if !exists(&work)? {
        return Ok(());
    }
    clear_earlier_log(&aside)?;
    for name in entries_of_log(&log)?.iter().filter(|&name| name != SETTING_ASIDE && !is_uncompared(name)) {
        fs::rename(log.join(name), work.join(name)).map_err(cannot("set aside", &log.join(name)))?;
    }
    sync(&work)?;
    sync(&log)?;
    fs::rename(&work, &aside).map_err(cannot("rename", &work))?;
    mark_disposable(&aside)
}

/// What the file system keeps at the top of a volume is not the server's.
fn entries_of_log(log: &Path) -> Result<Vec<OsString>, Error> {
    let names = fs::read_dir(log).and_then(|entries| entries.map(|entry| Ok(entry?.file_name())).collect());
    let mut names: Vec<_> = names.map_err(cannot("read", log))?;
    names.retain(|name| name.to_str().is_some_and(|name| !name.starts_with('.') && name != "lost+found"));
    Ok(names)
}

/// The names of the entries in the log that may hold blocks or votes.
pub fn log_contents(dir: &Path) -> Result<Vec<OsString>, Error> {
    let log = dir.join(LOG);
    let mut names = if exists(&log)? && log.is_dir() { entries_of_log(&log)? } else { Vec::new() };
    names.retain(|name| name != SET_ASIDE && !is_uncompared(name) && !name.to_string_lossy().starts_with(LABEL));
    Ok(names)
}

/// A part of a log, a state or a snapshot, if the folder `dir` has any.
pub fn any_data(dir: &Path) -> Result<Option<PathBuf>, Error> {
    let log = dir.join(LOG);
    let names = log_contents(dir)?;
    let others = [dir.join(STATE).join(DiskStore::FILE_NAME), dir.join(SNAPSHOT)];
    for path in names.iter().map(|name| log.join(name)).chain(others) {
        if exists(&path)? {
            return Ok(Some(path));
        }
    }
    Ok(None)
}

/// Gives `dir`, which has no data, the log and the state of the folder `new`. After a crash each is whole or counts as missing.
pub fn fill(new: &Path, dir: &Path) -> Result<(), Error> {
    let (new_log, log) = (new.join(LOG), dir.join(LOG));
    let unfinished = log.join(SETTING_ASIDE);
    fs::create_dir_all(&unfinished).map_err(cannot("create", &unfinished))?;
    sync(&log)?;
    for name in entries_of_log(&new_log)? {
        let copy = log.join(&name);
        copy_tree(&new_log.join(name), &copy, true).and_then(|()| sync_tree(&copy)).map_err(cannot("create", &copy))?;
    }
    sync(&log)?;
    replace_state(&new.join(STATE), &dir.join(STATE))?;
    remove(&unfinished)?;
    sync(&log)
}

/// While the chain stands still, the log may hold the last copy of a final block.
fn mark_disposable(aside: &Path) -> Result<(), Error> {
    tracing::warn!("the damaged log is now in {}, and may be deleted once writes commit again", aside.display());
    // Without the mark the log is merely kept for longer, so a full disk need not stop the state sync here.
    drop(fs::File::create(aside.join(DISPOSABLE)));
    sync(aside.parent().expect("the log is inside the data folder"))
}

#[test]
fn a_linked_log_is_missing_from_the_first_step_of_setting_it_aside_until_it_is_empty() {
    let dir = tempfile::tempdir().unwrap();
    let (dir, volume) = (dir.path(), dir.path().join("volume"));
    for folder in ["data", "volume/blocks", "volume/votes", "volume/lost+found", "volume/damaged/older"] {
        fs::create_dir_all(dir.join(folder)).unwrap();
    }
    std::os::unix::fs::symlink(&volume, dir.join(LOG)).unwrap();
    set_log_aside(dir).unwrap();
    // As after a crash half way.
    fs::rename(volume.join("votes"), volume.join(SETTING_ASIDE).join("votes")).unwrap();
    assert!(!has_log(dir).unwrap());
    set_log_aside(dir).unwrap();
    finish_setting_log_aside(dir).unwrap();
    assert!(has_log(dir).unwrap() && dir.join(LOG).is_symlink());
    let names = |folder: &Path| {
        std::collections::BTreeSet::from_iter(fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().file_name()))
    };
    assert_eq!(names(&volume), ["damaged".into(), UNCOMPARED.into(), "lost+found".into()].into());
    assert_eq!(names(&volume.join(SET_ASIDE)), [DISPOSABLE.into(), "blocks".into(), "votes".into()].into());

    // The next damaged log replaces that one, but not the one that nobody has compared.
    set_log_aside(dir).unwrap();
    finish_setting_log_aside(dir).unwrap();
    assert_eq!(names(&volume.join(SET_ASIDE)), [DISPOSABLE.into()].into());
    assert_eq!(names(&volume.join(UNCOMPARED)), ["older".into()].into());
}

#[test]
fn what_nobody_has_compared_is_renamed_and_never_deleted() {
    let dir = tempfile::tempdir().unwrap();
    let dir = dir.path();
    for text in ["first", "second"] {
        [DAMAGED_LOG, "new"].iter().for_each(|folder| fs::create_dir_all(dir.join(folder)).unwrap());
        remove(&dir.join(STATE)).unwrap();
        ["data/damaged/blocks", STATE, "new/segments"].iter().for_each(|file| fs::write(dir.join(file), text).unwrap());
        clear_earlier_log(&dir.join(DAMAGED_LOG)).unwrap();
        replace_state(&dir.join("new"), &dir.join(STATE)).unwrap();
    }
    let kept = ["damaged-uncompared/blocks", "state-uncompared", "damaged-uncompared.2/blocks", "state-uncompared.2"];
    let texts = kept.map(|file| fs::read_to_string(dir.join("data").join(file)).unwrap());
    assert_eq!(texts, ["first", "first", "second", "second"]);
}
