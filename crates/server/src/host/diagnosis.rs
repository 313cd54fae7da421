//! Finding out why the engine stopped: a disk that fails or is full, a damaged log, or neither.
//!
//! The engine reports all three by panicking with a sentence. It keeps most of its files to itself, so their typed errors
//! cannot be had, and some sentences leave out the cause. So the disk is tried, and only then is the sentence read. The
//! engine's version is pinned, and the tests in `mending` damage each kind of file.

use std::{
    any::Any,
    io::{self, Write},
    panic::{self, AssertUnwindSafe},
    path::Path,
    sync::Once,
};

use crate::Error;

/// How Rust prints an error of the system. Damage is found by checks, and never has one.
const SYSTEM_ERRORS: [&str; 2] = ["(os error ", "Os { code"];
/// The log could not be read back, or lacks what it once held.
const SIGNS_OF_DAMAGE: [&str; 12] = [
    "cannot be opened",
    "cannot be read",
    "failed to initialize",
    "failed to get",
    "failed to check",
    "unable to open journal",
    "unable to replay journal",
    "backed by a stored block",
    "finalization missing",
    "block missing",
    "checksum",
    "corrupt",
];
/// A full disk may still have room for a few pages.
const TRIAL_BYTES: usize = 1 << 20;

/// Turns a panic in `engine` into an error. The engine's own are not printed, since most are its way to report a disk.
pub fn catch(engine: impl FnOnce()) -> Result<(), Error> {
    static HUSH: Once = Once::new();
    HUSH.call_once(|| {
        let print = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            if !panic.location().is_some_and(|place| place.file().contains("commonware-")) {
                print(panic);
            }
        }));
    });
    panic::catch_unwind(AssertUnwindSafe(engine)).map_err(|panic| Error::Failed(message(&*panic).into()))
}

/// Replaces a failure that has only words with its cause, if that lies in the folder `log`.
pub fn explain(failure: Error, log: &Path) -> Error {
    let Error::Failed(said) = failure else { return failure };
    let says = |words: &[&str]| words.iter().any(|word| said.contains(word));
    match try_disk(log) {
        Err(cause) => Error::Disk { path: log.into(), problem: cause.to_string() },
        Ok(()) if says(&SYSTEM_ERRORS) => Error::Disk { path: log.into(), problem: said },
        Ok(()) if says(&SIGNS_OF_DAMAGE) => Error::DamagedLog(said),
        Ok(()) => Error::Failed(said),
    }
}

fn try_disk(folder: &Path) -> io::Result<()> {
    let mut file = tempfile::tempfile_in(folder)?;
    file.write_all(&vec![0xa5; TRIAL_BYTES])?;
    file.sync_all()
}

fn message(panic: &(dyn Any + Send)) -> &str {
    let owned = panic.downcast_ref::<String>().map(String::as_str);
    owned.or_else(|| panic.downcast_ref::<&str>().copied()).unwrap_or("it gave no reason")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_failed_read_on_a_working_disk_is_damage() {
        let log = tempfile::tempdir().unwrap();
        let of = |said: &str, log: &Path| explain(Error::Failed(said.into()), log);
        let vague = "failed to initialize verified archive";
        assert!(matches!(of(vague, log.path()), Error::DamagedLog(_)));
        assert!(matches!(of(vague, &log.path().join("gone")), Error::Disk { .. }));

        let refused = io::Error::from_raw_os_error(5);
        assert!(matches!(of(&format!("failed to get block: {refused}"), log.path()), Error::Disk { .. }));
        assert!(matches!(of(&format!("unable to sync journal: {refused:?}"), log.path()), Error::Disk { .. }));
        assert!(matches!(of("leader not set", log.path()), Error::Failed(_)));
    }
}
