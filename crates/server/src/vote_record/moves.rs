//! The trace that a rename leaves on `voted`, or on a folder above it.
//!
//! A rename sets a folder's change time and leaves its modification time, where a change to its entries sets both. A change
//! of its owner, mode or times leaves the same trace, and the entry points of containers make one before every start.
//! So the trace is ignored if there is a witness that no copy has run, unless the parent folder bears a rename out.

use std::{
    fs::{self, Metadata},
    io,
    os::unix::fs::MetadataExt,
    path::Path,
    thread,
    time::{Duration, UNIX_EPOCH},
};

/// One rename sets the times of a folder and of its parent within this long.
const RENAME_TIME_MAX: Duration = Duration::from_millis(1);

/// When one of the folders may last have been renamed, or 0.
pub fn last_move(voted: &Path) -> io::Result<u64> {
    last_unexplained_change(voted, &|_| false)
}

/// `since` is a result of [`last_move`]. `has_witness` says whether anything shows that no copy has taken a folder's place.
pub fn is_moved(voted: &Path, since: u64, has_witness: impl Fn(&Path) -> bool) -> io::Result<bool> {
    if last_unexplained_change(voted, &has_witness)? <= since {
        return Ok(false);
    }
    // A folder's two times are not read at once, so a busy one can seem moved for a moment.
    thread::sleep(Duration::from_millis(100));
    Ok(last_unexplained_change(voted, &has_witness)? > since)
}

fn last_unexplained_change(voted: &Path, has_witness: &impl Fn(&Path) -> bool) -> io::Result<u64> {
    let folders = voted.ancestors().map(fs::metadata).collect::<io::Result<Vec<_>>>()?;
    // The folders above a mount point may be made anew at each boot. The server's own folder counts even if it is one,
    // since a container's host can rename it.
    let below_mount = folders.windows(2).take_while(|pair| pair[0].dev() == pair[1].dev()).count();
    let movable = voted.ancestors().zip(&folders).enumerate().take(below_mount.max(2));
    let changes = movable.filter_map(|(depth, (path, folder))| {
        let has_trace = (folder.ctime(), folder.ctime_nsec()) != (folder.mtime(), folder.mtime_nsec());
        let is_borne_out = depth < below_mount && has_changed_since(&folders[depth + 1], folder);
        (has_trace && (is_borne_out || !has_witness(path))).then(|| change_time(folder))
    });
    Ok(changes.max().unwrap_or(0))
}

/// A rename changes the parent's entries, and a `chmod` does not.
fn has_changed_since(parent: &Metadata, folder: &Metadata) -> bool {
    let changed = UNIX_EPOCH + Duration::from_nanos(change_time(folder));
    !parent.modified().is_ok_and(|modified| modified < changed - RENAME_TIME_MAX)
}

pub fn change_time(file: &Metadata) -> u64 {
    (file.ctime() as u64).wrapping_mul(1_000_000_000).wrapping_add(file.ctime_nsec() as u64)
}
