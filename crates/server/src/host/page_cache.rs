//! Makes a server read its log from the disk, and not from what an earlier process left in the system's cache.
//!
//! Linux marks the pages of a failed sync as clean. A start that read those would rely on votes and blocks that the disk lacks.
//! The process that met the failure may have been killed before it could act, so each start drops the pages too.

use std::{io, path::Path};

use crate::folder::for_each_file;

/// Drops the clean pages of every file in `folder`.
pub fn drop_pages_of(folder: &Path) {
    if let Err(problem) = for_each_file(folder, &mut drop_pages) {
        tracing::warn!(
            "some cached pages of {} cannot be dropped ({problem}); reboot if its disk has failed since the last boot",
            folder.display()
        );
    }
}

#[cfg(target_os = "linux")]
fn drop_pages(file: &Path) -> io::Result<()> {
    Ok(rustix::fs::fadvise(std::fs::File::open(file)?, 0, None, rustix::fs::Advice::DontNeed)?)
}

#[cfg(not(target_os = "linux"))]
fn drop_pages(_: &Path) -> io::Result<()> {
    Ok(())
}
