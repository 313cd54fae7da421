//! Keeps a server or a mirror from taking another network's data for damaged data of its own, and replacing it.
//!
//! A state names its network in its header. But it may be missing or damaged, and the log names none. So `data` and
//! `data/log` each get an empty file whose name holds the network's id. Damage to contents cannot change that.

use std::{
    fs::{self, File},
    path::Path,
    sync::Arc,
};
use troth_database::Database;
use troth_model::Genesis;
use troth_trie::DiskStore;

use crate::{
    Error,
    folder::{DATA, LOG, SHORTCUT, SNAPSHOT, STATE, cannot},
};
use troth_node::{Error as NodeError, Limits, server::check_network};

pub const LABEL: &str = "network-";

/// Fails if anything in `dir` shows that its data is another network's. It changes nothing.
///
/// A state is read only if `is_fetching`, when it would otherwise be replaced unread.
pub fn check(dir: &Path, founding: &Genesis, limits: &Limits, is_fetching: bool) -> Result<(), Error> {
    [SNAPSHOT, SHORTCUT].iter().try_for_each(|scratch| check_scratch(&dir.join(scratch), None))?;
    let own = label_of(founding);
    let entries = [DATA, LOG].into_iter().flat_map(|folder| fs::read_dir(dir.join(folder))).flatten().flatten();
    let mut names = entries.filter_map(|entry| entry.file_name().into_string().ok());
    if names.any(|name| name.starts_with(LABEL) && name != own)
        || super::planned_network(dir).is_some_and(|network| network != founding.id())
    {
        return Err(Error::Node(NodeError::OtherNetwork));
    }
    if is_fetching
        && dir.join(STATE).join(DiskStore::FILE_NAME).exists()
        && let Ok(store) = DiskStore::open(&dir.join(STATE))
        && let Ok((database, state)) = Database::open(Arc::new(store), limits.memory_budget())
    {
        check_network(founding, &database, &state)?;
    }
    Ok(())
}

/// Fails if the folder `scratch`, which is deleted without notice, holds `source` or has the form of an operator's copy of a
/// state, of `data` or of a whole folder.
pub fn check_scratch(scratch: &Path, source: Option<&Path>) -> Result<(), Error> {
    let is_inside = |source| Some(fs::canonicalize(source).ok()?.starts_with(fs::canonicalize(scratch).ok()?));
    let mut is_in_use = source.and_then(is_inside).unwrap_or(false);
    for name in [DiskStore::FILE_NAME, "log", crate::folder::NETWORK] {
        is_in_use |= super::exists(&scratch.join(name))?;
    }
    if is_in_use { Err(Error::ScratchInUse(scratch.into())) } else { Ok(()) }
}

/// Labels these folders of `dir`, once its state has been checked.
pub fn label(dir: &Path, founding: &Genesis, folders: &[&str]) -> Result<(), Error> {
    for folder in folders.iter().map(|folder| dir.join(folder)) {
        let label = folder.join(label_of(founding));
        if !label.exists() {
            let create = || {
                fs::create_dir_all(&folder)?;
                File::create(&label)?;
                File::open(&folder)?.sync_all()
            };
            create().map_err(cannot("create", &label))?;
        }
    }
    Ok(())
}

fn label_of(founding: &Genesis) -> String {
    format!("{LABEL}{}", founding.id())
}
