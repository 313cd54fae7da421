//! The file that has a validator call for a new history. See [`troth_node::ordering::RestartCall`].
//!
//! The operator's word itself is used up by the first vote, which may come long before the naming block is final. This file outlasts
//! that vote and any crash, so that the validators never go on from old data under the old name.

use std::{fs, io::ErrorKind, path::Path};
use troth_node::Server;

use crate::{
    Error,
    folder::{RESTART, cannot},
    recovery::state_sync::{exists, sync},
};

pub(super) fn make(dir: &Path) -> Result<(), Error> {
    let path = dir.join(RESTART);
    if !exists(&path)? {
        fs::write(&path, "").map_err(cannot("write", &path))?;
    }
    sync(dir)
}

pub(super) fn withdraw(dir: &Path) -> Result<(), Error> {
    let path = dir.join(RESTART);
    match fs::remove_file(&path) {
        Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed.map_err(cannot("remove", &path)).and_then(|()| sync(dir)),
    }
}

/// Has `server` call for a new history, if its folder `dir` says so.
pub fn pass_to(server: &mut Server, dir: &Path) -> Result<(), Error> {
    if exists(&dir.join(RESTART))? {
        let dir = dir.to_owned();
        server.call_for_restart(move || withdraw(&dir).unwrap_or_else(|failure| tracing::warn!("{failure}")));
    }
    Ok(())
}
