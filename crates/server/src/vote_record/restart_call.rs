//! The file that has a validator call for a new history. See [`troth_node::ordering::RestartCall`].
//!
//! The operator's word itself is used up by the first vote, which may come long before the naming block is final. This file outlasts
//! that vote and any crash, so that the validators never go on from old data under the old name.

use std::{
    fs,
    io::{ErrorKind, Write},
    path::Path,
    time::{SystemTime, UNIX_EPOCH},
};
use troth_model::Timestamp;
use troth_node::Server;

use crate::{
    Error,
    folder::{RESTART, cannot, exists, sync},
};

pub(super) fn make(dir: &Path) -> Result<(), Error> {
    let path = dir.join(RESTART);
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis();
    let write = || {
        let mut file = fs::File::create(&path)?;
        writeln!(file, "{now}")?;
        file.sync_all()
    };
    write().map_err(cannot("write", &path))?;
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
    let path = dir.join(RESTART);
    if exists(&path)? {
        // Without a date, only a restart that it takes part in answers the call.
        let since = fs::read_to_string(&path).ok().and_then(|text| text.strip_suffix('\n')?.parse().ok());
        let dir = dir.to_owned();
        server.call_for_restart(Timestamp(since.unwrap_or(u64::MAX)), move || {
            withdraw(&dir).unwrap_or_else(|failure| tracing::warn!("{failure}"))
        });
    }
    Ok(())
}
