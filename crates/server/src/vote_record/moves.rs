//! The trace that a rename leaves on `voted`, or on a folder above it.
//!
//! A rename sets a folder's change time and leaves its modification time, where a change to its entries sets both. A change
//! of its owner, mode or times leaves the same trace, and the entry points of containers make one before every start.
//! So the parent folder decides, whose entries a rename changes too.
//!
//! | The parent's entries have last changed | The trace counts as a rename |
//! |---|---|
//! | with the trace, or after it | always |
//! | since `voted` was last written | unless the machine's memory shows that no copy has run |
//! | before that | never |
//! | at a time that says nothing | unless the memory or a note shows that no copy has run |
//!
//! The last row is for a mount point, whose parent is out of sight, and for `voted` if the server may have changed its own folder.
//! The root of a whole file system cannot be renamed, so its trace never counts.

use std::{
    fs::{self, Metadata},
    io,
    os::unix::fs::MetadataExt,
    path::Path,
    thread,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

/// One rename sets the times of a folder and of its parent within this long.
const RENAME_TIME_MAX: Duration = Duration::from_millis(1);

/// What shows that no copy has taken a folder's place.
#[derive(Clone, Copy, PartialEq)]
pub enum Witness {
    /// A copy that had another home has left this as it was.
    Note,
    Memory,
}

/// When one of the folders may last have been renamed, or 0.
pub fn last_move(voted: &Path) -> io::Result<u64> {
    last_trace(voted, |_, _, _| true)
}

/// `since` is a result of [`last_move`].
pub fn is_moved(voted: &Path, since: u64, witness_for: impl Fn(&Path) -> Option<Witness>) -> io::Result<bool> {
    let last_written = fs::metadata(voted)?.modified()?;
    let is_rename = |path: &Path, folder: &Metadata, parent: Option<&Metadata>| {
        let trace = Trace {
            time: UNIX_EPOCH + Duration::from_nanos(change_time(folder)),
            parent_changed: parent.and_then(|parent| parent.modified().ok()),
            is_on_voted: path == voted,
        };
        trace.is_rename(last_written, witness_for(path)) && (parent.is_some() || !is_root_of_file_system(path))
    };
    if last_trace(voted, is_rename)? <= since {
        return Ok(false);
    }
    // A folder's two times are not read at once, so a busy one can seem moved for a moment.
    thread::sleep(Duration::from_millis(100));
    Ok(last_trace(voted, is_rename)? > since)
}

/// Whether a `chmod` of the server's folder could pass for a rename after a reboot, unless the server has left a note.
pub fn needs_note(voted: &Path) -> io::Result<bool> {
    let [own, folder, parent] = [".", "..", "../.."].map(|up| fs::metadata(voted.join(up)));
    Ok(has_trace(&own?) || folder?.dev() != parent?.dev())
}

struct Trace {
    time: SystemTime,
    /// It is `None` for a mount point.
    parent_changed: Option<SystemTime>,
    is_on_voted: bool,
}

impl Trace {
    fn is_rename(&self, last_written: SystemTime, witness: Option<Witness>) -> bool {
        match self.parent_changed {
            Some(changed) if changed + RENAME_TIME_MAX >= self.time => true,
            Some(changed) if changed < last_written => false,
            Some(_) if !self.is_on_voted => witness != Some(Witness::Memory),
            _ => witness.is_none(),
        }
    }
}

/// A folder of the host that is mounted in a container is none.
fn is_root_of_file_system(path: &Path) -> bool {
    let mounts = crate::host::control_group::mounts(Path::new("/proc/self"));
    mounts.iter().rfind(|mount| mount.mount_point == path).is_some_and(|mount| mount.root == "/")
}

fn has_trace(folder: &Metadata) -> bool {
    (folder.ctime(), folder.ctime_nsec()) != (folder.mtime(), folder.mtime_nsec())
}

/// The time of the newest trace that `counts`, which is given a folder's path, its metadata, and its parent's if that is in sight.
fn last_trace(voted: &Path, counts: impl Fn(&Path, &Metadata, Option<&Metadata>) -> bool) -> io::Result<u64> {
    let folders = voted.ancestors().map(fs::metadata).collect::<io::Result<Vec<_>>>()?;
    // The folders above a mount point may be made anew at each boot. The server's own folder counts even if it is one,
    // since a container's host can rename it.
    let below_mount = folders.windows(2).take_while(|pair| pair[0].dev() == pair[1].dev()).count();
    let movable = voted.ancestors().zip(&folders).enumerate().take(below_mount.max(2));
    let changes = movable.filter_map(|(depth, (path, folder))| {
        let parent = folders.get(depth + 1).filter(|_| depth < below_mount);
        (has_trace(folder) && counts(path, folder, parent)).then(|| change_time(folder))
    });
    Ok(changes.max().unwrap_or(0))
}

pub fn change_time(file: &Metadata) -> u64 {
    (file.ctime() as u64).wrapping_mul(1_000_000_000).wrapping_add(file.ctime_nsec() as u64)
}

/// A mount point that was renamed on the host and then given a `chmod` shows just what the `chmod` alone leaves.
#[cfg(test)]
mod known_issues {
    use super::*;

    fn is_taken_for_a_rename(witness: Option<Witness>) -> bool {
        Trace { time: SystemTime::now(), parent_changed: None, is_on_voted: false }.is_rename(UNIX_EPOCH, witness)
    }

    #[test]
    #[should_panic(expected = "G51:")]
    fn a_mounted_folder_that_is_put_back_beside_its_old_home_is_in_doubt() {
        assert!(is_taken_for_a_rename(Some(Witness::Note)), "G51: it is only suspect");
    }

    #[test]
    #[should_panic(expected = "G33:")]
    fn a_chmod_of_a_mounted_folder_needs_no_home_after_a_reboot() {
        assert!(!is_taken_for_a_rename(None), "G33: it is in doubt");
    }

    /// An old folder that is moved back and then given a `chmod` shows the same.
    #[test]
    #[should_panic(expected = "TC2:")]
    fn a_chmod_beside_a_new_file_is_no_rename_after_a_reboot() {
        let [last_vote, new_file, chmod] = [1, 2, 3].map(|seconds| UNIX_EPOCH + Duration::from_secs(seconds));
        let trace = Trace { time: chmod, parent_changed: Some(new_file), is_on_voted: false };
        assert!(!trace.is_rename(last_vote, Some(Witness::Note)), "TC2: it is in doubt");
    }
}
