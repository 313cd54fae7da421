//! Makes a server read its log from the disk, and not from what an earlier process left in the system's cache.
//!
//! Linux marks the pages of a failed sync as clean. A start that read those would rely on votes and blocks that the disk lacks.
//! The process that met the failure may have been killed before it could act, so each start drops the pages too.

use std::{fs, io, path::Path};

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
    Ok(rustix::fs::fadvise(fs::File::open(file)?, 0, None, rustix::fs::Advice::DontNeed)?)
}

#[cfg(not(target_os = "linux"))]
fn drop_pages(_: &Path) -> io::Result<()> {
    Ok(())
}

/// It goes on after an error, and returns the first. A volume's `lost+found` is root's, and holds nothing of the server's.
fn for_each_file(path: &Path, act: &mut impl FnMut(&Path) -> io::Result<()>) -> io::Result<()> {
    match fs::metadata(path) {
        Ok(found) if found.is_file() => act(path),
        Ok(found) if found.is_dir() && !path.ends_with("lost+found") => {
            let outcomes = Vec::from_iter(fs::read_dir(path)?.map(|entry| for_each_file(&entry?.path(), act)));
            outcomes.into_iter().collect()
        }
        Err(cause) if cause.kind() != io::ErrorKind::NotFound => Err(cause),
        _ => Ok(()),
    }
}

#[test]
fn a_file_that_cannot_be_opened_spares_no_other() {
    let log = tempfile::tempdir().unwrap();
    for folder in ["blocks", "lost+found", "votes"].map(|name| log.path().join(name)) {
        fs::create_dir(&folder).unwrap();
        ["0", "1"].iter().for_each(|name| fs::write(folder.join(name), "").unwrap());
    }
    let mut tried = 0;
    let outcome = for_each_file(log.path(), &mut |_| {
        tried += 1;
        Err(io::ErrorKind::PermissionDenied.into())
    });
    assert_eq!((tried, outcome.is_err()), (4, true));
}
